//! Serves an exported table without a cluster, and keeps it fresh with deltas.
//!
//! For each shard, a [`Reader`] holds exactly the rows of one log position. A delta has the rows that changed between
//! two positions, as they were at the second. So it fits a reader that stands *anywhere* between the two, and one
//! sequence of deltas serves readers that started from different full exports.
//!
//! A delta is read and checked whole before any of it is applied, and nothing can fail after that.

mod rows;

use embank_checkpoint::Location;
use embank_checkpoint::export::{
    Cursor, Dtype, ExportIndex, INDEX, Part, delta_index, delta_numbers, split_index_url,
};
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
    rows: RwLock<Rows>,
    /// Locked for the whole of a delta, so that deltas take turns.
    cursor: Mutex<Cursor>,
    latest: Mutex<Latest>,
}

/// The export or delta that a reader applied last.
#[derive(Clone, Debug)]
pub struct Latest {
    /// The URL of its index. A delta since this one fits the reader.
    pub url: String,
    /// When it began, in seconds since 1970.
    pub created: f64,
}

impl Reader {
    /// Maps and checks the full export at `url`, and applies no delta yet. From S3 it reads the rows into memory.
    ///
    /// Deltas will be looked for at `deltas_url`.
    pub fn open(url: &str, deltas_url: &str, interrupted: fn() -> bool) -> Result<Self> {
        let location = Location::open(url)?;
        let index = ExportIndex::read(&location, INDEX)?;
        if index.since.is_some() {
            return Err(location.damaged(INDEX, "it is the index of a delta"));
        }
        let parts = index.parts.iter().map(|listed| {
            let file = if interrupted() { Err(Error::Interrupted) } else { location.map(&listed.name) }?;
            Part::parse(&file, &index, listed).map_err(|why| location.damaged(&listed.name, why))
        });
        let rows = Rows::new(index.spec, index.dtype, parts.collect::<Result<_>>()?);
        Ok(Self {
            table: index.table,
            spec: index.spec,
            dtype: index.dtype,
            deltas_url: Location::open(deltas_url)?.to_string(),
            rows: RwLock::new(rows),
            cursor: Mutex::new(index.cursor),
            latest: Mutex::new(Latest { url: location.path(INDEX), created: index.created }),
        })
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
        self.rows.read().count()
    }

    /// What it applied last.
    pub fn latest(&self) -> Latest {
        self.latest.lock().clone()
    }

    /// Writes a row of `values` for each id. One that it does not hold gets its first values, as from the cluster.
    pub fn lookup(&self, ids: &[RowId], values: &mut [f32]) {
        assert_eq!(values.len(), ids.len() * self.dim(), "there is one row for each id");
        self.rows.read().read(ids, values);
    }

    /// Whether it holds a row for each id.
    pub fn contains(&self, ids: &[RowId]) -> Vec<bool> {
        let rows = self.rows.read();
        ids.iter().map(|&id| rows.contains(id)).collect()
    }

    /// Applies the deltas that are new in its folder, and returns how many. It stops at the first that is bad.
    pub fn refresh(&self, interrupted: fn() -> bool) -> Result<usize> {
        let (location, cursor) = (Location::open(&self.deltas_url)?, &mut *self.cursor.lock());
        // Walking back from the latest never meets the old ones, which may have been deleted.
        let mut due = Vec::new();
        for name in delta_numbers(&location)?.into_iter().rev().map(delta_index) {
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
        for name in due.iter().rev() {
            if interrupted() {
                return Err(Error::Interrupted);
            }
            self.advance(cursor, &location, name)?;
        }
        Ok(due.len())
    }

    /// Applies the delta whose index is at `url`. If that fails, nothing has changed.
    pub fn apply(&self, url: &str) -> Result<()> {
        match split_index_url(url)? {
            (location, Some(name)) => self.advance(&mut self.cursor.lock(), &location, name),
            _ => Err(Error::Invalid(format!("name a delta's index, such as {}; got {url}", delta_index(1)))),
        }
    }

    fn advance(&self, cursor: &mut Cursor, location: &Location, name: &str) -> Result<()> {
        let advise = |error: Error| {
            error.reword_file_error(|why| format!("{why}. Copy it again, or {}", self.how_to_catch_up()))
        };
        let (delta, path) = (ExportIndex::read(location, name).map_err(advise)?, location.path(name));
        if let Some((fault, why)) = self.fault(cursor, &delta) {
            return Err(Cause::Delta { detail: format!("{path} {why}"), path, fault }.into());
        }
        // The reader may be past the delta's end on some shards, if its full export was taken at the same time.
        let is_ahead = |shard: usize| delta.cursor.positions[shard] > cursor.positions[shard];
        let parts = delta.parts.iter().filter(|listed| is_ahead(listed.shard.0 as usize)).map(|listed| {
            let file = location.read(&listed.name, 0..location.size(&listed.name)?)?;
            Part::parse(&file, &delta, listed).map_err(|why| location.damaged(&listed.name, why))
        });
        let parts = parts.collect::<Result<Vec<_>>>().map_err(advise)?;

        let since = &delta.since.as_ref().expect("it fits, so it is a delta").positions;
        let is_whole =
            Vec::from_iter((0..since.len()).map(|shard| since[shard] == LogIndex(0) && is_ahead(shard)));
        self.change_rows(&parts, &is_whole);
        for (position, &until) in cursor.positions.iter_mut().zip(&delta.cursor.positions) {
            *position = until.max(*position);
        }
        *self.latest.lock() = Latest { url: path, created: delta.created };
        Ok(())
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
        format!("catch up with a delta from `embank export --since {}`", self.latest().url)
    }

    /// `is_whole` says for each shard whether `parts` have all of its rows.
    fn change_rows(&self, parts: &[Part], is_whole: &[bool]) {
        // Those of these that are among the new rows are only changed, so that no lookup finds them missing.
        let mut removed: HashSet<RowId> = parts.iter().flat_map(Part::removed).collect();
        if is_whole.contains(&true) {
            let (salt, shards) = (ShardSalt::of_table(&self.table), is_whole.len() as u32);
            removed.extend(self.rows.read().ids().filter(|id| is_whole[id.shard(salt, shards).0 as usize]));
        }
        let (mut rows, mut turns) = (self.rows.write(), (0..ROWS_PER_TURN).cycle());
        let mut take_turns = |rows: &mut RwLockWriteGuard<'_, Rows>| {
            if turns.next() == Some(0) {
                RwLockWriteGuard::bump(rows);
            }
        };
        for part in parts {
            for (number, id) in part.ids().enumerate() {
                removed.remove(&id);
                rows.set(id, part.row(number));
                take_turns(&mut rows);
            }
        }
        for id in removed {
            rows.remove(id);
            take_turns(&mut rows);
        }
    }
}
