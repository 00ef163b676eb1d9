//! Serves an exported table without a cluster, and keeps it fresh with deltas.
//!
//! For each shard, an [`Export`] holds exactly the rows of one log position. A delta has the rows that changed between
//! two positions, as they were at the second. So it fits a reader that stands *anywhere* between the two, and one
//! sequence of deltas serves readers that started from different full exports.
//!
//! A delta is read and checked whole before any of it is applied, and nothing can fail after that.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use bytes::Bytes;
use embank_checkpoint::Location;
use embank_checkpoint::export::version::ServedTable;
use embank_checkpoint::export::{
    Cursor, ExportIndex, ExportPart, INDEX, Part, delta_index, delta_numbers_among, split_index_url,
};
use embank_wire::{Cause, DeltaFault, Error, LogIndex, Result};
use parking_lot::Mutex;

use crate::freshness::{Arrivals, warn_of_silence};
use crate::table::SpecialIds;
use crate::threads::{Guard, for_each_shard, guarded};
use crate::{Selection, Table};

/// One table's rows. Any number of threads may look them up while another applies deltas.
pub struct Export {
    table: Table,
    /// Where [`Self::refresh`] looks. It is opened anew each time, so that a forked process can do so too.
    deltas_url: String,
    /// Locked while a delta changes the rows, so that deltas take turns, but not while it is read.
    cursor: Mutex<Cursor>,
    latest: Mutex<Latest>,
    arrivals: Mutex<Arrivals>,
    /// Whether the last refresh failed.
    has_failed: AtomicBool,
    /// Whether it found no file in a folder that once had an index, as when a mount is lost.
    has_gone: AtomicBool,
    guard: Guard,
}

/// The export or delta that a reader applied last.
#[derive(Clone, Debug)]
pub struct Latest {
    /// The URL of its index. A delta since this one fits the reader.
    pub url: String,
    /// When it began, in seconds since 1970.
    pub created: f64,
}

impl Export {
    /// Maps and checks the full export at `url`, and applies no delta yet. From S3 or a network's folder it reads the rows into memory.
    ///
    /// Deltas will be looked for at `deltas_url`.
    pub fn open(
        url: &str,
        deltas_url: &str,
        selection: &Selection,
        interrupted: fn() -> bool,
    ) -> Result<Self> {
        let location = Location::open(url)?.interrupted_by(interrupted);
        let index = ExportIndex::read(&location, INDEX)?;
        if index.since.is_some() {
            return Err(location.damaged(INDEX, "it is the index of a delta"));
        }
        let (&ExportIndex { spec, rows, dtype, .. }, salt) = (&index, index.shard_salt());
        let served = ServedTable {
            name: index.table.clone(),
            id: index.cursor.table,
            dim: spec.dim,
            init: spec.init,
            salt,
            rows,
            padding: index.padding.map(|it| it.id),
            padding_yields_to_row: index.padding.is_some_and(|it| it.yields_to_row),
            num_embeddings: index.num_embeddings,
        };
        selection.choose(&[&served.name], &location)?;
        let table = Table::new(&served, dtype, index.cursor.positions.len(), selection, 1);
        let map = |name: &str| location.check_interrupt().and_then(|()| location.map(name));
        for_each_shard(Some(&location), table.shards(), |shard| {
            parts_of(&location, &index, shard, map)?
                .into_iter()
                .for_each(|part| table.add_exported(shard, part));
            Ok(())
        })?;
        Ok(Self {
            table,
            deltas_url: Location::open(deltas_url)?.to_string(),
            cursor: Mutex::new(index.cursor),
            latest: Mutex::new(Latest { url: location.path(INDEX), created: index.created }),
            arrivals: Mutex::default(),
            has_failed: false.into(),
            has_gone: false.into(),
            guard: |step| step(),
        })
    }

    /// Has `guard` run those steps of [`Self::refresh`] and [`Self::apply`] that a fork must not fall into.
    pub fn guarded_by(self, guard: Guard) -> Self {
        Self { guard, ..self }
    }

    /// Its rows.
    pub fn table(&self) -> &Table {
        &self.table
    }

    /// What it applied last.
    pub fn latest(&self) -> Latest {
        self.latest.lock().clone()
    }

    /// Applies the deltas that are new in its folder, and returns how many. It stops at the first that is bad.
    pub fn refresh(&self, interrupted: fn() -> bool) -> Result<usize> {
        let outcome = self.apply_new_deltas(interrupted);
        self.has_failed.store(outcome.is_err(), SeqCst);
        outcome
    }

    /// Whether the next delta cannot be looked for or applied, or is long overdue.
    pub fn is_stale(&self) -> bool {
        self.has_failed.load(SeqCst) || self.has_gone.load(SeqCst) || self.arrivals.lock().is_overdue()
    }

    fn apply_new_deltas(&self, interrupted: fn() -> bool) -> Result<usize> {
        let location = Location::open(&self.deltas_url)?.interrupted_by(interrupted);
        let files = location.list("")?;
        let is_index = |name: &str| name == INDEX || name.starts_with("delta-") && name.ends_with(".json");
        let indexes = || files.iter().filter(|it| is_index(&it.name));
        self.has_gone
            .store(files.is_empty() && guarded(self.guard, || self.arrivals.lock().are_any()), SeqCst);
        if guarded(self.guard, || self.arrivals.lock().note(indexes())) {
            warn_of_silence(&location);
        }
        let cursor = &self.cursor();
        // Walking back from the latest never meets the old ones, which may have been deleted.
        let mut due = Vec::new();
        for name in delta_numbers_among(&files).into_iter().rev().map(delta_index) {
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

    fn cursor(&self) -> Cursor {
        guarded(self.guard, || self.cursor.lock().clone())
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
        let checked = for_each_shard(Some(location), self.table.shards(), |shard| {
            is_ahead(&before, shard).then(|| parts_of(location, &delta, shard, read)).transpose()
        })
        .map_err(advise)?;

        // Other deltas may have been applied meanwhile. They leave this one less to do, or nothing, or make it foreign.
        let since = &delta.since.as_ref().expect("it fits, so it is a delta").positions;
        let found = guarded(self.guard, || {
            let mut cursor = self.cursor.lock();
            let found = cursor.clone();
            if delta.cursor.mismatch(&found).is_some() {
                return Ok(found);
            }
            let changed = for_each_shard(None, self.table.shards(), |shard| {
                let parts =
                    checked[shard - self.table.shards().start].as_ref().filter(|_| is_ahead(&found, shard));
                let change = |parts: &Vec<_>| {
                    let mut change = self.table.change(shard, since[shard] == LogIndex(0));
                    change.remove(parts.iter().flat_map(Part::removed));
                    parts.iter().for_each(|part| _ = change.set_part(part, None));
                    change.finish(None);
                };
                Ok(parts.map(change).is_some())
            });
            if changed?.contains(&true) {
                cursor.advance_to(&delta.cursor);
                *self.table.special_ids.write() =
                    SpecialIds { padding: delta.padding, num_embeddings: delta.num_embeddings };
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
        if (delta.dtype, delta.spec.dim) != (self.table.shape.dtype, self.table.dim()) {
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
        format!(
            "catch up with a delta from `embank export --since {}`",
            guarded(self.guard, || self.latest()).url
        )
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
