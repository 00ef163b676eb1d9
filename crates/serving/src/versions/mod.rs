//! Follows the versions in a location, and answers for the last few.
//!
//! The tables have the newest rows. What a version replaces is kept in a [`Layer`] for as long as an earlier version is held,
//! so those are not disturbed by a version that is half applied, or that has failed halfway.
//!
//! Each shard stands at a position of its log, and takes those files of a version's chain that end after it. That one rule
//! starts a reader, keeps it up, and lets it skip versions. A shard whose position is not known takes the whole chain.

mod held;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::SeqCst};
use std::time::{Duration, SystemTime};

use embank_checkpoint::Location;
use embank_checkpoint::export::Part;
use embank_checkpoint::export::version::{ChainFile, Version};
use embank_checkpoint::row_file::{self, Block};
use embank_wire::{Cause, Error, FileFault, LogIndex, Result};
use parking_lot::{Mutex, RwLock};

pub use self::held::{DenseTensor, HeldVersion};
use crate::rows::Layer;
use crate::threads::{Guard, for_each_shard, guarded};
use crate::{Selection, Table};

/// A model's last few versions. Any number of threads may use them while another [advances](Self::advance).
pub struct Versions {
    selection: Selection,
    memory_bytes: u64,
    guard: Guard,
    /// Oldest first.
    held: RwLock<VecDeque<Arc<HeldVersion>>>,
    newest_rows: Mutex<NewestRows>,
    /// The process in which a thread is advancing, or 0. A forked child would never see a lock released.
    advancing_in: AtomicU32,
}

/// Where the rows stand that the next version will change.
#[derive(Default)]
struct NewestRows {
    tables: Arc<[Table]>,
    series: u64,
    positions: BTreeMap<usize, LogIndex>,
    /// The number and the time of the manifest that was last applied whole.
    manifest: Option<(u64, SystemTime)>,
    /// Whether the last attempt to advance failed.
    has_failed: bool,
    layers: u64,
}

impl Versions {
    /// Holds no version yet. It gives up those that it holds if keeping them would take it past `memory_bytes`.
    pub fn new(selection: Selection, memory_bytes: u64, guard: Guard) -> Self {
        let (held, newest_rows, advancing_in) = Default::default();
        Self { selection, memory_bytes, guard, held, newest_rows, advancing_in }
    }

    /// The versions that it answers for, oldest first.
    pub fn held(&self) -> Vec<Arc<HeldVersion>> {
        self.held.read().iter().cloned().collect()
    }

    /// Adds the next version in `location`, and returns whether there was one. An error leaves the held ones as they were.
    ///
    /// It takes the latest instead if it holds none, if the next has been pruned, or if the last attempt failed.
    pub fn advance(&self, location: &Location) -> Result<bool> {
        let _turn = Turn::take(&self.advancing_in, location)?;
        self.add_next(location, false)
    }

    /// As [`Self::advance`], but passes over all versions before the latest, and then holds at most `keep`.
    pub fn skip_to_latest(&self, location: &Location, keep: usize) -> Result<bool> {
        let _turn = Turn::take(&self.advancing_in, location)?;
        let is_new = self.add_next(location, true)?;
        let oldest_kept =
            guarded(self.guard, || self.held.read().iter().nth_back(keep - 1).map(|it| it.layer));
        self.release(|it| Some(it.layer) < oldest_kept);
        Ok(is_new)
    }

    /// Gives up the versions that are `unwanted`, and frees the rows that only they had.
    pub fn release(&self, unwanted: impl Fn(&HeldVersion) -> bool) {
        guarded(self.guard, || self.release_unguarded(&unwanted));
    }

    fn add_next(&self, location: &Location, may_skip: bool) -> Result<bool> {
        let mut listed = Version::list(location)?;
        loop {
            let (last, has_failed) = self.with_rows(|rows| (rows.manifest, rows.has_failed));
            let next = listed
                .iter()
                .find(|(number, _)| !(may_skip || has_failed) && last.is_some_and(|it| it.0 + 1 == *number));
            let next = next.or(listed.last()).map(|(number, manifest)| (*number, manifest.modified));
            let Some((number, _)) = next.filter(|_| next != last) else { return Ok(false) };
            let outcome = Version::read(location, number).and_then(|version| self.add(location, version));
            self.with_rows(|rows| {
                (rows.manifest, rows.has_failed) =
                    (if outcome.is_ok() { next } else { last }, outcome.is_err())
            });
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

    /// Adds this very `version`, unless it is past that, as it may be when a listing has missed the latest.
    fn add(&self, location: &Location, version: Version) -> Result<bool> {
        let is_past = |it: &Arc<HeldVersion>| {
            let Version { series, number, created, .. } = it.version;
            series == version.series && number >= version.number && created >= version.created
        };
        if guarded(self.guard, || self.held.read().back().is_some_and(is_past)) {
            return Ok(false);
        }
        let names = Vec::from_iter(version.tables.iter().map(|table| &*table.name));
        let chosen = self.selection.choose(&names, location)?;
        let (dense, tables) = (held::read_dense(location, &version)?, self.tables_for(&version, &chosen));
        let (extra_bytes, max_extra_bytes) =
            guarded(self.guard, || self.extra_bytes(&version, &chosen, &tables));
        let step = Step {
            versions: self,
            location,
            tables: &tables,
            chosen: &chosen,
            extra_bytes: extra_bytes.into(),
            max_extra_bytes,
        };
        for_each_shard(Some(location), self.selection.part.shards(version.shards.len()), |shard| {
            let chain = &version.shards[shard];
            let position = self.with_rows(|rows| rows.positions.get(&shard).copied());
            let position = position.filter(|&ours| chain.iter().any(|it| it.position >= ours));
            let mut due = chain.iter().enumerate().filter(|(_, file)| Some(file.position) > position);
            due.try_for_each(|(place, file)| step.apply(shard, file, place == 0))
        })?;

        let layer = self.with_rows(|rows| {
            rows.layers += 1;
            Layer(rows.layers)
        });
        // Numbers begin again in a location that has been emptied.
        let number = version.number;
        let newest = Arc::new(HeldVersion { version, dense, tables, layer, is_released: false.into() });
        guarded(self.guard, || self.held.write().push_back(newest.clone()));
        self.release(|it| it.layer < layer && it.version.number >= number);
        Ok(true)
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

    /// The tables to which `version` is applied: those of the one before, unless their names or shapes have changed.
    fn tables_for(&self, version: &Version, chosen: &[usize]) -> Arc<[Table]> {
        let (wanted, shards) = (|| chosen.iter().map(|&place| &version.tables[place]), version.shards.len());
        self.with_rows(|rows| {
            let fits = rows.tables.len() == chosen.len()
                && rows.tables.iter().zip(wanted()).all(|(table, it)| table.fits(it, version.dtype, shards));
            if !fits {
                rows.tables = wanted()
                    .map(|it| Table::new(it, version.dtype, shards, &self.selection, chosen.len()))
                    .collect();
            }
            if std::mem::replace(&mut rows.series, version.series) != version.series || !fits {
                rows.positions.clear();
            }
            rows.tables.clone()
        })
    }

    /// What is known in advance of [`Step::extra_bytes`] for the `tables` of `version`, and how many there may be.
    fn extra_bytes(&self, version: &Version, chosen: &[usize], tables: &Arc<[Table]>) -> (u64, u64) {
        let held = self.held.read().back().map(|it| it.tables.clone()).unwrap_or_default();
        let mut extra_bytes = held.iter().map(Table::replaced_bytes).sum::<u64>();
        if !Arc::ptr_eq(&held, tables) {
            let bytes = |(&place, table): (&usize, &Table)| {
                version.tables[place].rows as f64 * table.shape.row_bytes() as f64
            };
            extra_bytes += (chosen.iter().zip(&**tables).map(bytes).sum::<f64>() as i64
                / i64::from(self.selection.part.count)) as u64;
        }
        let held_bytes = held.iter().map(|table| table.count() * table.shape.row_bytes()).sum();
        // Giving up the earlier versions is no help with rows that fill the memory by themselves.
        (extra_bytes, self.memory_bytes.saturating_sub(held_bytes).max(self.memory_bytes / 16))
    }

    fn with_rows<T>(&self, mut step: impl FnMut(&mut NewestRows) -> T) -> T {
        guarded(self.guard, || step(&mut self.newest_rows.lock()))
    }
}

/// The way from the rows as they stand to one version.
struct Step<'a> {
    versions: &'a Versions,
    location: &'a Location,
    tables: &'a Arc<[Table]>,
    /// What the files call them, which is in order too.
    chosen: &'a [usize],
    /// About the memory that it takes to answer for the earlier versions as well.
    extra_bytes: AtomicU64,
    max_extra_bytes: u64,
}

impl Step<'_> {
    fn apply(&self, shard: usize, file: &ChainFile, is_whole: bool) -> Result<()> {
        let Self { versions, location, .. } = self;
        let begin = || Vec::from_iter(self.tables.iter().map(|it| it.change(shard, is_whole)));
        let mut changes = guarded(versions.guard, begin);
        let leave_position = || versions.with_rows(|rows| _ = rows.positions.remove(&shard));
        row_file::read_blocks(location, &file.file, |table, block| {
            location.check_interrupt()?;
            let Ok(table) = self.chosen.binary_search(&(table.0 as usize)) else { return Ok(()) };
            match block {
                Block::Removed(ids) => changes[table].remove(ids),
                Block::Rows(bytes) => {
                    let shape = self.tables[table].shape;
                    let part = Part::of_block(bytes, shape.dtype, shape.dim);
                    let part = part.map_err(|why| location.damaged(&file.file.name, why))?;
                    leave_position();
                    self.change(|keep_in| changes[table].set_part(&part, keep_in));
                }
            }
            Ok(())
        })?;
        leave_position();
        self.change(|keep_in| changes.iter_mut().map(|change| change.finish(keep_in)).sum());
        versions.with_rows(|rows| rows.positions.insert(shard, file.position));
        Ok(())
    }

    /// Makes a `change` that the held versions do not see, or else gives those up.
    fn change(&self, mut change: impl FnMut(Option<Layer>) -> u64) {
        guarded(self.versions.guard, || {
            let newest = self.versions.held.read().back().cloned();
            let bytes =
                change(newest.as_ref().filter(|it| Arc::ptr_eq(&it.tables, self.tables)).map(|it| it.layer));
            if newest.is_some() && self.extra_bytes.fetch_add(bytes, SeqCst) + bytes > self.max_extra_bytes {
                tracing::warn!(
                    "the next version does not fit in memory beside the last: serving none until it is in"
                );
                self.versions.release_unguarded(|_| true);
            }
        });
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
