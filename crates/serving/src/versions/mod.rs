//! Follows the versions in a location, and answers for the last few.
//!
//! The tables have the newest rows. What a version replaces is kept in a [`Layer`] for as long as an earlier version is held,
//! so those are not disturbed by a version that is half applied, or that has failed halfway.
//!
//! Each shard stands at a position of its log, and takes those files of a version's chain that end after it. That one rule
//! starts a reader, keeps it up, and lets it skip versions. A shard whose position is not known takes the whole chain,
//! newest file first, so that no row is set back on the way.
//!
//! While a version is pinned, by the reader's owner or [in the location](embank_checkpoint::export::pin), it is the only
//! one that the reader takes.

mod held;
mod step;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};
use std::time::{Duration, SystemTime};

use embank_checkpoint::export::pin::{pinned_among, read_named};
use embank_checkpoint::export::version::{ChainFile, ServedTable, Version};
use embank_checkpoint::{FileInfo, Location, row_file};
use embank_wire::transfer::RowFile;
use embank_wire::{Cause, Error, FileFault, Result};
use parking_lot::{Mutex, RwLock};

pub use self::held::{DenseTensor, HeldVersion};
use self::step::Step;
use crate::freshness::{Arrivals, warn_of_silence};
use crate::rows::Layer;
use crate::threads::{Guard, for_each_shard, guarded};
use crate::{Selection, Table};

const MAX_SUSPECTS: usize = 64;

/// A version's number and id.
pub(crate) type VersionKey = (u64, u64);

/// A model's last few versions. Any number of threads may use them while another [advances](Self::advance).
pub struct Versions {
    selection: Selection,
    memory_bytes: u64,
    guard: Guard,
    /// It overrules the location's pin.
    own_pin: Option<u64>,
    /// The pin that was in force at the last attempt to advance.
    pin: RwLock<Option<u64>>,
    /// Oldest first.
    held: RwLock<VecDeque<Arc<HeldVersion>>>,
    newest_rows: Mutex<NewestRows>,
    /// Every answer reads these two, so they are not under the lock above.
    arrivals: RwLock<Arrivals>,
    /// Whether the last attempt to advance failed.
    has_failed: AtomicBool,
    /// Whether the last attempt could not list the location, or found that it has lost all its versions.
    is_cut_off: AtomicBool,
    /// The process in which a thread is advancing, or 0. A forked child would never see a lock released.
    advancing_in: AtomicU32,
}

/// Where the rows stand that the next version will change.
#[derive(Default)]
struct NewestRows {
    tables: Arc<[Table]>,
    /// The last file that each shard has taken, and the series of its version.
    positions: BTreeMap<usize, (ChainFile, u64)>,
    /// Files that could not be read. No row changes for a version that needs one, until that is sound.
    suspects: VecDeque<RowFile>,
    loading: Option<VersionKey>,
    /// The number and the time of the manifest that was last applied whole.
    manifest: Option<(u64, SystemTime)>,
    layers: u64,
    /// See [`Versions::note_in_use`].
    in_use: Option<u64>,
}

impl Versions {
    /// Holds no version yet. It gives up those that it holds if keeping them would take it past `memory_bytes`.
    pub fn new(selection: Selection, memory_bytes: u64, guard: Guard) -> Self {
        let (held, newest_rows, has_failed, advancing_in) = Default::default();
        let arrivals = Arrivals::of_versions().into();
        let (own_pin, pin, is_cut_off) = Default::default();
        Self {
            selection,
            memory_bytes,
            guard,
            own_pin,
            pin,
            held,
            newest_rows,
            arrivals,
            has_failed,
            is_cut_off,
            advancing_in,
        }
    }

    /// Has it take only the version with this `number`, if one is given.
    pub fn pinned_to(self, number: Option<u64>) -> Self {
        Self { own_pin: number, ..self }
    }

    /// The number of the version that it holds to, or is trying to load for that reason.
    pub fn pin(&self) -> Option<u64> {
        *self.pin.read()
    }

    /// Has it keep this version even if an earlier one takes its place, which its owner may yet refuse.
    pub fn note_in_use(&self, number: Option<u64>) {
        self.with_rows(|rows| rows.in_use = number);
    }

    /// The versions that it answers for, oldest first.
    pub fn held(&self) -> Vec<Arc<HeldVersion>> {
        self.held.read().iter().cloned().collect()
    }

    /// Adds the next version in `location`, and returns whether there was one. An error leaves the held ones as they were.
    ///
    /// It takes the latest instead if it holds none, if the next has been pruned, or if the last attempt failed.
    pub fn advance(&self, location: &Location) -> Result<bool> {
        self.advance_to(location, |_, next| next)
    }

    /// As [`Self::advance`], but has `choose` say which, given the numbers that are ahead and the one that it would take.
    pub(crate) fn advance_to(
        &self,
        location: &Location,
        choose: impl Fn(&[u64], Option<u64>) -> Option<u64>,
    ) -> Result<bool> {
        let _turn = Turn::take(&self.advancing_in, location)?;
        self.add_next(location, choose)
    }

    /// Adds an earlier `version`, and gives up those after it.
    pub(crate) fn go_back(&self, location: &Location, version: Version) -> Result<()> {
        let (_turn, number) = (Turn::take(&self.advancing_in, location)?, version.number);
        self.add(location, version)?;
        self.with_rows(|rows| rows.manifest = Some((number, SystemTime::UNIX_EPOCH)));
        self.has_failed.store(false, SeqCst);
        Ok(())
    }

    /// Whether the next version cannot be looked for or loaded, or is long overdue.
    pub fn is_stale(&self) -> bool {
        self.has_failed.load(SeqCst)
            || self.is_cut_off.load(SeqCst)
            || self.pin().is_none() && self.arrivals.read().is_overdue()
    }

    /// The version that it is loading, and whether the last attempt failed.
    pub(crate) fn progress(&self) -> (Option<VersionKey>, bool) {
        (self.with_rows(|rows| rows.loading), self.has_failed.load(SeqCst))
    }

    /// As [`Self::advance`], but passes over all versions before the latest, and then holds at most `keep`.
    pub fn skip_to_latest(&self, location: &Location, keep: usize) -> Result<bool> {
        let _turn = Turn::take(&self.advancing_in, location)?;
        let is_new = self.add_next(location, |ahead, next| ahead.last().copied().or(next))?;
        let oldest_kept =
            guarded(self.guard, || self.held.read().iter().nth_back(keep - 1).map(|it| it.layer));
        self.release(|it| Some(it.layer) < oldest_kept);
        Ok(is_new)
    }

    /// Gives up the versions that are `unwanted`, and frees the rows that only they had.
    pub fn release(&self, unwanted: impl Fn(&HeldVersion) -> bool) {
        guarded(self.guard, || self.release_unguarded(&unwanted));
    }

    fn add_next(
        &self,
        location: &Location,
        choose: impl Fn(&[u64], Option<u64>) -> Option<u64>,
    ) -> Result<bool> {
        let files = self.list(location).inspect_err(|_| self.is_cut_off.store(true, SeqCst))?;
        let (pin, mut listed) = (self.own_pin.or(pinned_among(&files)), Version::among(files));
        // No prune removes the last version. So the folder has gone, or is no longer mounted, and its pin is unknown.
        let has_gone = listed.is_empty() && guarded(self.guard, || !self.held.read().is_empty());
        if !self.is_cut_off.swap(has_gone, SeqCst) && has_gone {
            tracing::warn!("{location} no longer has any version: has it been removed, or its mount lost?");
        }
        if has_gone {
            return Ok(false);
        }
        let was_pinned = guarded(self.guard, || std::mem::replace(&mut *self.pin.write(), pin)).is_some();
        // The versions between a pin and the latest are those that somebody has taken back.
        if let Some(number) = pin.or(listed.last().filter(|_| was_pinned).map(|it| it.0)) {
            return self.jump_to(location, number);
        }
        if guarded(self.guard, || self.arrivals.write().note(listed.iter().map(|it| &it.1))) {
            warn_of_silence(location);
        }
        loop {
            let (last, has_failed) = (self.with_rows(|rows| rows.manifest), self.has_failed.load(SeqCst));
            let numbers = Vec::from_iter(listed.iter().map(|it| it.0));
            let (passed, ahead) =
                numbers.split_at(numbers.partition_point(|&it| Some(it) <= last.map(|it| it.0)));
            let follows = |first, (last, _)| Version::read(location, first).is_ok_and(|it| it.follows(last));
            let keeps_up = |&&first: &&u64| {
                !has_failed && (!passed.is_empty() || last.is_some_and(|last| follows(first, last)))
            };
            let chosen = choose(ahead, ahead.first().filter(keeps_up).or(numbers.last()).copied());
            let next = listed
                .iter()
                .find(|it| Some(it.0) == chosen)
                .map(|(number, manifest)| (*number, manifest.modified));
            let Some((number, _)) = next.filter(|_| next != last) else { return Ok(false) };
            let outcome = Version::read(location, number).and_then(|version| match self.is_past(&version) {
                true => Ok(false),
                false => self.add(location, version).map(|()| true),
            });
            self.with_rows(|rows| rows.manifest = if outcome.is_ok() { next } else { last });
            self.has_failed.store(outcome.is_err(), SeqCst);
            let Err(Error::Refused(Cause::File { fault: FileFault::Missing, .. })) = outcome else {
                return outcome;
            };
            listed = Version::list(location)?;
            let was_pruned = listed.first().is_some_and(|&(oldest, _)| oldest > number);
            if !was_pruned {
                return outcome;
            }
        }
    }

    /// It takes a second listing to believe that a pin has been cleared.
    fn list(&self, location: &Location) -> Result<Vec<FileInfo>> {
        let files = location.list("")?;
        let has_no_pin = self.own_pin.or(pinned_among(&files)).is_none();
        if has_no_pin && guarded(self.guard, || self.pin()).is_some() { location.list("") } else { Ok(files) }
    }

    /// Makes that version the newest, whether it is earlier or later.
    fn jump_to(&self, location: &Location, number: u64) -> Result<bool> {
        let is_there = guarded(self.guard, || self.held.read().back().is_some_and(|it| it.key().0 == number));
        let outcome = match is_there {
            true => Ok(false),
            false => read_named(location, number).and_then(|it| self.add(location, it)).map(|()| true),
        };
        self.with_rows(|rows| rows.manifest = outcome.is_ok().then_some((number, SystemTime::UNIX_EPOCH)));
        self.has_failed.store(outcome.is_err(), SeqCst);
        outcome
    }

    /// It may be, when a listing has missed the latest.
    fn is_past(&self, version: &Version) -> bool {
        let is_past = |it: &Arc<HeldVersion>| {
            let Version { series, number, created, .. } = it.version;
            series == version.series && number >= version.number && created >= version.created
        };
        guarded(self.guard, || self.held.read().back().is_some_and(is_past))
    }

    fn add(&self, location: &Location, version: Version) -> Result<()> {
        for suspect in self.with_rows(|rows| rows.suspects.clone()) {
            if version.files().any(|it| *it == suspect) {
                row_file::read_blocks(location, &suspect, |_, _| location.check_interrupt())?;
                self.with_rows(|rows| rows.suspects.retain(|it| *it != suspect));
            }
        }
        let names = Vec::from_iter(version.tables.iter().map(|table| &*table.name));
        let chosen = self.selection.choose(&names, location)?;
        let ((dense, uses), tables) =
            (held::read_dense(location, &version)?, self.tables_for(&version, &chosen));
        let step = guarded(self.guard, || Step::new(self, location, &version, &chosen, &tables));
        self.with_rows(|rows| rows.loading = Some((version.number, version.id)));
        let shards = self.selection.part.shards(version.shards.len());
        for_each_shard(Some(location), shards, |shard| step.take(shard))
            .inspect_err(|_| self.with_rows(|rows| rows.loading = None))?;

        let layer = self.with_rows(|rows| {
            rows.layers += 1;
            Layer(rows.layers)
        });
        let number = version.number;
        let newest = Arc::new(HeldVersion { version, dense, uses, tables, layer, is_released: false.into() });
        guarded(self.guard, || self.held.write().push_back(newest.clone()));
        let in_use = self.with_rows(|rows| rows.in_use).filter(|&it| it != number);
        self.release(|it| {
            it.layer < layer && it.version.number >= number && Some(it.version.number) != in_use
        });
        self.with_rows(|rows| rows.loading = None);
        Ok(())
    }

    fn release_unguarded(&self, unwanted: impl Fn(&HeldVersion) -> bool) {
        let mut held = self.held.write();
        let (tables, after_all) =
            held.back().map(|it| (it.tables.clone(), Layer(it.layer.0 + 1))).unwrap_or_default();
        held.iter().filter(|it| unwanted(it)).for_each(|it| it.is_released.store(true, SeqCst));
        // Freeing whole tables takes long, and must not hold lookups up.
        let _until_unlocked = held.clone();
        held.retain(|it| !it.is_released.load(SeqCst));
        let oldest = held.front().map_or(after_all, |it| it.layer);
        drop(held);
        tables.iter().for_each(|table| table.forget_before(oldest));
    }

    /// The tables to which `version` is applied: each is that of the one before, unless it is new or its shape is.
    fn tables_for(&self, version: &Version, chosen: &[usize]) -> Arc<[Table]> {
        let (wanted, shards) = (|| chosen.iter().map(|&place| &version.tables[place]), version.shards.len());
        self.with_rows(|rows| {
            let before = std::mem::take(&mut rows.tables);
            let table_for = |it: &ServedTable| {
                let kept =
                    before.binary_search_by_key(&&*it.name, Table::name).ok().map(|place| &before[place]);
                kept.filter(|table| table.fits(it, version.dtype, shards)).cloned().unwrap_or_else(|| {
                    rows.positions.clear();
                    Table::new(it, version.dtype, shards, &self.selection, chosen.len())
                })
            };
            rows.tables = wanted().map(table_for).collect();
            rows.tables.clone()
        })
    }

    /// Whether the earlier versions take over half of the memory that they may.
    pub(crate) fn is_crowded(&self) -> bool {
        guarded(self.guard, || self.replaced_bytes() > self.spare_bytes() / 2)
    }

    fn newest_tables(&self) -> Arc<[Table]> {
        self.held.read().back().map(|it| it.tables.clone()).unwrap_or_default()
    }

    /// About the memory that it takes to answer for the earlier versions.
    fn replaced_bytes(&self) -> u64 {
        self.newest_tables().iter().map(Table::replaced_bytes).sum()
    }

    /// What the newest version's rows leave of the memory.
    fn spare_bytes(&self) -> u64 {
        let held_bytes =
            self.newest_tables().iter().map(|table| table.count() * table.shape.row_bytes()).sum();
        // Giving up the earlier versions is no help with rows that fill the memory by themselves.
        self.memory_bytes.saturating_sub(held_bytes).max(self.memory_bytes / 16)
    }

    fn with_rows<T>(&self, mut step: impl FnMut(&mut NewestRows) -> T) -> T {
        guarded(self.guard, || step(&mut self.newest_rows.lock()))
    }
}

/// The right to advance.
struct Turn<'a>(&'a AtomicU32);

impl<'a> Turn<'a> {
    fn take(advancing_in: &'a AtomicU32, location: &Location) -> Result<Self> {
        while advancing_in.swap(std::process::id(), SeqCst) == std::process::id() {
            location.check_interrupt()?;
            std::thread::sleep(Duration::from_millis(1));
        }
        Ok(Self(advancing_in))
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.0.store(0, SeqCst);
    }
}
