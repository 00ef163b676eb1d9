//! Serves an exported table without a cluster, and keeps it fresh with deltas.
//!
//! For each shard, a [`Reader`] holds exactly the rows of one log position. A delta has the rows that changed between
//! two positions, as they were at the second. So it fits a reader that stands *anywhere* between the two, and one
//! sequence of deltas serves readers that started from different full exports.
//!
//! A delta is read and checked whole before any of it is applied, and nothing can fail after that. Each shard has a lock
//! of its own, so several are changed at once, and a lookup holds up only the one that it is reading.

mod rows;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::thread;

use bytes::Bytes;
use embank_checkpoint::Location;
use embank_checkpoint::export::{
    Cursor, Dtype, ExportIndex, ExportPart, INDEX, Part, delta_index, delta_numbers, split_index_url,
};
use embank_checkpoint::interrupt::INTERRUPT_CHECK_INTERVAL;
use embank_planted::planted;
use embank_rows::{RowId, ShardSalt, TableSpec};
use embank_wire::{Cause, DeltaFault, Error, LogIndex, Result};
use hashbrown::HashSet;
use parking_lot::{Mutex, RwLock, RwLockWriteGuard};

use crate::rows::Rows;

/// A delta lets the lookups that wait go first after this many rows, which take about 0.1 ms.
const ROWS_PER_TURN: usize = 512;

/// One table's rows. Any number of threads may look them up while another applies deltas.
pub struct Reader {
    table: String,
    spec: TableSpec,
    dtype: Dtype,
    /// Where [`Self::refresh`] looks. It is opened anew each time, so that a forked process can do so too.
    deltas_url: String,
    shards: Vec<RwLock<Rows>>,
    /// Locked while a delta changes the rows, so that deltas take turns, but not while it is read.
    cursor: Mutex<Cursor>,
    latest: Mutex<Latest>,
    guard: Guard,
}

/// Runs one of those steps of a delta that hold a reader's locks. None waits for a file or asks for an interrupt.
pub type Guard = fn(&mut dyn FnMut());

/// The export or delta that a reader applied last.
#[derive(Clone, Debug)]
pub struct Latest {
    /// The URL of its index. A delta since this one fits the reader.
    pub url: String,
    /// When it began, in seconds since 1970.
    pub created: f64,
}

impl Reader {
    /// Maps and checks the full export at `url`, and applies no delta yet. From S3 or a network's folder it reads the rows into memory.
    ///
    /// Deltas will be looked for at `deltas_url`.
    pub fn open(url: &str, deltas_url: &str, interrupted: fn() -> bool) -> Result<Self> {
        let location = Location::open(url)?.interrupted_by(interrupted);
        let index = ExportIndex::read(&location, INDEX)?;
        if index.since.is_some() {
            return Err(location.damaged(INDEX, "it is the index of a delta"));
        }
        let count = index.cursor.positions.len();
        let map = |name: &str| location.check_interrupt().and_then(|()| location.map(name));
        let shards = for_each_shard(Some(&location), count, |shard| {
            let parts = parts_of(&location, &index, shard, map)?;
            Ok(RwLock::new(Rows::new(index.spec, index.dtype, count, parts)))
        })?;
        Ok(Self {
            table: index.table,
            spec: index.spec,
            dtype: index.dtype,
            deltas_url: Location::open(deltas_url)?.to_string(),
            shards,
            cursor: Mutex::new(index.cursor),
            latest: Mutex::new(Latest { url: location.path(INDEX), created: index.created }),
            guard: |step| step(),
        })
    }

    /// Has `guard` run those steps of [`Self::refresh`] and [`Self::apply`] that a fork must not fall into.
    pub fn guarded_by(self, guard: Guard) -> Self {
        Self { guard, ..self }
    }

    /// The table's name.
    pub fn table(&self) -> &str {
        &self.table
    }

    /// The values in a row.
    pub fn dim(&self) -> usize {
        self.spec.dim
    }

    /// How many rows it holds.
    pub fn count(&self) -> u64 {
        self.shards.iter().map(|rows| rows.read().count()).sum()
    }

    /// What it applied last.
    pub fn latest(&self) -> Latest {
        self.latest.lock().clone()
    }

    /// Writes a row of `values` for each id. One that it does not hold gets its first values, as from the cluster.
    pub fn lookup(&self, ids: &[RowId], values: &mut [f32]) {
        assert_eq!(values.len(), ids.len() * self.dim(), "there is one row for each id");
        self.by_shard(ids, |rows, places| rows.read(ids, places, values));
    }

    /// Whether it holds a row for each id.
    pub fn contains(&self, ids: &[RowId]) -> Vec<bool> {
        let mut is_held = vec![false; ids.len()];
        self.by_shard(ids, |rows, places| places.iter().for_each(|&it| is_held[it] = rows.contains(ids[it])));
        is_held
    }

    /// Applies the deltas that are new in its folder, and returns how many. It stops at the first that is bad.
    pub fn refresh(&self, interrupted: fn() -> bool) -> Result<usize> {
        let location = Location::open(&self.deltas_url)?.interrupted_by(interrupted);
        let cursor = &self.cursor();
        // Walking back from the latest never meets the old ones, which may have been deleted.
        let mut due = Vec::new();
        for name in delta_numbers(&location)?.into_iter().rev().map(delta_index) {
            location.check_interrupt()?;
            match ExportIndex::read(&location, &name).map(|delta| self.fault(cursor, &delta)) {
                Ok(Some((DeltaFault::Repeated, _))) => break,
                Ok(None) => {
                    due.push(name);
                    break;
                }
                // If it is still bad when its turn comes, the caller hears why.
                _ => due.push(name),
            }
        }
        let mut applied = 0;
        for name in due.iter().rev() {
            location.check_interrupt()?;
            match self.advance(&location, name) {
                // Another thread was quicker.
                Err(Error::Refused(Cause::Delta { fault: DeltaFault::Repeated, .. })) => {}
                outcome => applied += outcome.map(|()| 1)?,
            }
        }
        Ok(applied)
    }

    /// Applies the delta whose index is at `url`. If that fails, nothing has changed.
    pub fn apply(&self, url: &str, interrupted: fn() -> bool) -> Result<()> {
        match split_index_url(url, interrupted)? {
            (location, Some(name)) => self.advance(&location, name),
            _ => Err(Error::Invalid(format!("name a delta's index, such as {}; got {url}", delta_index(1)))),
        }
    }

    fn guarded<T>(&self, step: impl Fn() -> T) -> T {
        let mut outcome = None;
        (self.guard)(&mut || outcome = Some(step()));
        outcome.expect("a guard runs its step")
    }

    fn cursor(&self) -> Cursor {
        self.guarded(|| self.cursor.lock().clone())
    }

    fn advance(&self, location: &Location, name: &str) -> Result<()> {
        let advise = |error: Error| {
            error.reword_file_error(|why| format!("{why}. Copy it again, or {}", self.how_to_catch_up()))
        };
        let (delta, path) = (ExportIndex::read(location, name).map_err(advise)?, location.path(name));
        let check = |cursor: &Cursor| match self.fault(cursor, &delta) {
            Some((fault, why)) => {
                Err(Error::from(Cause::Delta { detail: format!("{path} {why}"), path: path.clone(), fault }))
            }
            None => Ok(()),
        };
        let before = self.cursor();
        check(&before)?;
        // The reader may be past the delta's end on some shards, if its full export was taken at the same time.
        let is_ahead =
            |cursor: &Cursor, shard: usize| delta.cursor.positions[shard] > cursor.positions[shard];
        let read = |name: &str| location.read(name, 0..location.size(name)?);
        let checked = for_each_shard(Some(location), self.shards.len(), |shard| {
            is_ahead(&before, shard).then(|| parts_of(location, &delta, shard, read)).transpose()
        })
        .map_err(advise)?;

        // Other deltas may have been applied meanwhile. They leave this one less to do, or nothing, or make it foreign.
        let since = &delta.since.as_ref().expect("it fits, so it is a delta").positions;
        let found = self.guarded(|| {
            let mut cursor = self.cursor.lock();
            let found = cursor.clone();
            if delta.cursor.mismatch(&found).is_some() {
                return Ok(found);
            }
            let changed = for_each_shard(None, self.shards.len(), |shard| {
                let parts = checked[shard].as_ref().filter(|_| is_ahead(&found, shard));
                let change =
                    |parts: &Vec<_>| change_rows(&self.shards[shard], parts, since[shard] == LogIndex(0));
                Ok(parts.map(change).is_some())
            });
            if changed?.contains(&true) {
                cursor.advance_to(&delta.cursor);
                *self.latest.lock() = Latest { url: path.clone(), created: delta.created };
            }
            Ok::<_, Error>(found)
        })?;
        check(&found)
    }

    /// Why `delta` does not fit a reader at `cursor`, if it does not. The text follows the delta's name.
    fn fault(&self, cursor: &Cursor, delta: &ExportIndex) -> Option<(DeltaFault, String)> {
        let foreign =
            |why: &str| Some((DeltaFault::Foreign, format!("{why}: open a new reader on its full export")));
        let Some(since) = &delta.since else { return foreign("is a full export, and not a delta") };
        if let Some(why) = delta.cursor.mismatch(cursor) {
            return foreign(why);
        }
        if (delta.dtype, delta.spec.dim) != (self.dtype, self.spec.dim) {
            return foreign(&format!("has rows of {} {}", delta.spec.dim, delta.dtype));
        }
        let is_ahead = |positions: &[_]| positions.iter().zip(&cursor.positions).any(|(it, ours)| it > ours);
        if is_ahead(&since.positions) {
            let why =
                "starts after the reader's rows, so an earlier delta is missing. Apply that one first, or";
            return Some((DeltaFault::Gap, format!("{why} {}", self.how_to_catch_up())));
        }
        let is_repeated = !is_ahead(&delta.cursor.positions);
        is_repeated.then(|| {
            (DeltaFault::Repeated, "is no newer than the reader's rows: go on with a later one".into())
        })
    }

    fn how_to_catch_up(&self) -> String {
        format!("catch up with a delta from `embank export --since {}`", self.guarded(|| self.latest()).url)
    }

    /// Calls `visit` with each shard's rows in turn, and the places in `ids` of those that belong there.
    fn by_shard(&self, ids: &[RowId], mut visit: impl FnMut(&Rows, &[usize])) {
        let (salt, count) = (ShardSalt::of_table(&self.table), self.shards.len());
        let shard_of = |id: &RowId| id.shard(salt, count as u32).0 as usize;
        let mut places = vec![Vec::new(); count];
        ids.iter().enumerate().for_each(|(place, id)| places[shard_of(id)].push(place));
        for (rows, places) in self.shards.iter().zip(places).filter(|(_, places)| !places.is_empty()) {
            visit(&rows.read(), &places);
        }
    }
}

/// Checks the parts that `index` lists for `shard`, which `fetch` reads or maps.
fn parts_of(
    location: &Location,
    index: &ExportIndex,
    shard: usize,
    fetch: impl Fn(&str) -> Result<Bytes>,
) -> Result<Vec<Part>> {
    let listed = index.parts.iter().filter(|listed| listed.shard.0 as usize == shard);
    let parse = |listed: &ExportPart| {
        Part::parse(&fetch(&listed.name)?, index, listed).map_err(|why| location.damaged(&listed.name, why))
    };
    listed.map(parse).collect()
}

/// Applies a delta's `parts` to one shard. If it `is_whole`, the rows that they lack have gone.
fn change_rows(rows: &RwLock<Rows>, parts: &[Part], is_whole: bool) {
    // Those of these that are among the new rows are only changed, so that no lookup finds them missing.
    let mut removed: HashSet<RowId> = parts.iter().flat_map(Part::removed).collect();
    if is_whole {
        removed.extend(rows.read().ids());
    }
    let mut rows = rows.write();
    for part in parts {
        let mut new_rows = (0..).map(|number| part.row(number));
        for ids in Vec::from_iter(part.ids()).chunks(ROWS_PER_TURN) {
            ids.iter().for_each(|id| _ = removed.remove(id));
            rows.set(ids, &mut new_rows);
            RwLockWriteGuard::bump(&mut rows);
        }
    }
    planted!(Bug::ReaderKeepsRemovedRows, return);
    for ids in Vec::from_iter(removed).chunks(ROWS_PER_TURN) {
        ids.iter().for_each(|&id| rows.remove(id));
        RwLockWriteGuard::bump(&mut rows);
    }
}

/// Runs `work` for each of so many `shards` on half of the cores, which leaves the others to lookups.
///
/// The caller's thread takes part, and the first failure ends the work.
fn for_each_shard<T: Send>(
    read_from: Option<&Location>,
    shards: usize,
    work: impl Fn(usize) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    let (next, done) = (AtomicUsize::new(0), Mutex::new(BTreeMap::new()));
    let take_shards = || {
        for shard in std::iter::repeat_with(|| next.fetch_add(1, Relaxed)).take_while(|&it| it < shards) {
            let outcome = work(shard).inspect_err(|_| next.store(shards, Relaxed));
            done.lock().insert(shard, outcome);
        }
    };
    let (at_work, workers) = channel::<()>();
    thread::scope(|scope| {
        for _ in 1..shards.min(thread::available_parallelism().map_or(1, |cores| cores.get() / 2)) {
            let (at_work, take_shards) = (at_work.clone(), &take_shards);
            let help = move || {
                let _until_done = at_work;
                take_shards();
            };
            // Without another thread, the work only takes longer.
            let _ = thread::Builder::new().name("embank-reader".into()).spawn_scoped(scope, help);
        }
        take_shards();
        drop(at_work);
        // Only this thread can hear of an interrupt, which ends the others' waits for files.
        while workers.recv_timeout(INTERRUPT_CHECK_INTERVAL) == Err(RecvTimeoutError::Timeout) {
            let _ = read_from.map(Location::check_interrupt);
        }
    });
    done.into_inner().into_values().collect()
}
