//! A shard's part in a restore in place.
//!
//! The restore replaces a table by a closed *heir*, which has a new id and the same rows. To everybody who knew the old
//! id, the table has been dropped: to trainers, to snapshots, and to the late loads of an earlier restore.
//!
//! The primary then logs the removal of the rows that have changed since the checkpoint, and after that those of the
//! checkpoint's rows that the table lacks. Both are ordinary changes, which the next delta carries.
//!
//! All rows are removed if the checkpoint's position is of another log, table or number of shards, or if the
//! optimizer's state has been reset since. An heir with another width, optimizer, initialiser or storage inherits
//! nothing. Extents and the cursors of deltas name the line's first id, and so go on, but the next checkpoint has all
//! of an heir's rows. The simulator's mode `roll-backs` attacks all this.

use embank_planted::planted;
use embank_rows::{RowId, TableId};
use embank_store::{RowCursor, Selection};
use embank_wire::{LogIndex, Mark, Refusal, RemovalCause, TableInfo};

use crate::apply::checks::invalid;
use crate::apply::entry::LogEntry;
use crate::persist::block::{RowBlock, RowBlockBuilder};
use crate::retention::ages::changed_at;
use crate::shard::Shard;
use crate::table::{ApplyContext, PushStats, fetch_headers};
use crate::tier::fetching::FetchWait;

/// The rows that one step looks at. That takes under a millisecond.
const SLICE_ROWS: usize = 1 << 13;
/// An undo's tombstones may take one part in this many of their table's memory, and so many bytes in any case.
const TOMBSTONES_PART: u64 = 128;
const MIN_TOMBSTONE_BYTES: u64 = 256 << 10;

/// A walk over an heir, in search of the rows that have changed since a checkpoint.
pub struct Undo {
    table: TableId,
    since: LogIndex,
    cursor: RowCursor,
    found: Vec<RowId>,
}

impl Undo {
    /// How many rows it has still to look at.
    pub fn rows_left(&self) -> u64 {
        self.cursor.rows_left()
    }

    /// Whether it can get no further until the disk has answered.
    pub fn is_waiting(&self) -> bool {
        self.cursor.is_waiting()
    }

    /// Whether it has given all its entries.
    pub fn is_done(&self) -> bool {
        self.cursor.is_done()
    }
}

impl Shard {
    /// Starts to undo what a closed table, or its candidates, took after the `position` of a log with that `mark`.
    /// If that says nothing about its rows, all of them go.
    pub fn begin_undo(&self, id: TableId, position: LogIndex, mark: Mark) -> Result<Option<Undo>, Refusal> {
        let is_heir = self.listed(id.owner(), true)?.inherits.is_some();
        let Some(table) = self.tables.get(&id).filter(|_| is_heir) else { return Ok(None) };
        let PushStats { loaded_at, state_reset_at, closed_at, .. } = self.tables[&id.owner()].push_stats;
        let is_known = (loaded_at.max(state_reset_at)..closed_at).contains(&position)
            && self.lineage.mark_at(position) == Some(mark);
        let since = if is_known { position } else { LogIndex(0) };
        Ok(Some(Undo {
            table: id,
            since,
            cursor: table.begin_walk(Selection::ChangedAfter(since)),
            found: Vec::new(),
        }))
    }

    /// Looks at the next slice of the rows, and returns an entry once it has found enough for one.
    pub fn advance_undo(&self, undo: &mut Undo) -> Result<Option<LogEntry>, Refusal> {
        self.listed(undo.table.owner(), true)?;
        let table = self.tables.get(&undo.table).filter(|it| it.has_begun(&undo.cursor));
        let table = table.ok_or(Refusal::NotPrimary)?;
        let undone = undo.since.next()..self.tables[&undo.table.owner()].push_stats.closed_at;
        let mut rows_left = SLICE_ROWS;
        table.walk(&mut undo.cursor, |row| {
            let is_undone = undone.contains(&changed_at(row.header));
            planted!(Bug::HigherVersionStays, let is_undone = is_undone && { row.header.version }.age() == 1);
            planted!(Bug::UndoSparesNewRows, let is_undone = is_undone && { row.header.version }.age() > 1);
            if is_undone {
                undo.found.push(row.header.id);
            }
            rows_left -= 1;
            rows_left > 0
        });
        let is_enough = undo.found.len() >= if undo.is_done() { 1 } else { SLICE_ROWS };
        Ok(is_enough.then(|| LogEntry::Remove {
            table: undo.table,
            ids: std::mem::take(&mut undo.found),
            cause: RemovalCause::Undone,
            cut: LogIndex(0),
        }))
    }

    /// As [`Self::fetch`], for the rows that a `block` has of a table.
    pub fn fetch_block(&self, id: TableId, block: &RowBlock, wait: &mut FetchWait) -> bool {
        let rows = self.tables.get(&id).and_then(|table| block.rows(table.spec.row_floats()).ok());
        self.fetch(rows.map(|rows| (id, rows.map(|row| row.header.id))), wait)
    }

    /// The entry that loads a `block`, once that is fetched for. An heir takes only the rows that it lacks, so it has to be given the newest copy
    /// of each first, and only once its undo is done.
    pub fn load_entry(&self, id: TableId, block: &RowBlock) -> Result<Option<LogEntry>, Refusal> {
        let is_heir = self.listed(id.owner(), true).is_ok_and(|listed| listed.inherits.is_some());
        let Some(table) = self.tables.get(&id).filter(|_| is_heir) else {
            return Ok(Some(LogEntry::Load { table: id, rows: block.clone() }));
        };
        let given = block.rows(table.spec.row_floats()).map_err(invalid)?;
        let stored = fetch_headers(given.clone().map(|row| (table, row.header.id)));
        let rows = Vec::from_iter(given.zip(stored).filter(|(_, stored)| stored.is_none()));
        let mut lacking = RowBlockBuilder::new(rows.len() * RowBlock::row_bytes(table.spec.row_floats()));
        rows.iter().for_each(|(row, _)| lacking.add(row.header, row.floats));
        Ok((lacking.bytes() > 0).then(|| LogEntry::Load { table: id, rows: lacking.finish() }))
    }

    /// Whether the tombstones of an undo take so much memory that a flush should free them.
    pub fn has_undone_much(&self) -> bool {
        let mut closed = self.tables.sparse().filter(|table| table.is_loading);
        closed.any(|it| {
            it.tombstone_bytes(self.applied) > MIN_TOMBSTONE_BYTES.max(it.bytes() / TOMBSTONES_PART)
        })
    }

    /// Applies a removal that an [`Undo`] has made. It counts as part of the closing, so that one which comes late spares
    /// the rows that have been loaded since.
    pub(crate) fn undo(&mut self, at: ApplyContext, id: TableId, ids: &[RowId]) {
        if self.listed(id.owner(), true).is_err() {
            return;
        }
        let at = ApplyContext { index: self.tables[&id.owner()].push_stats.closed_at, ..at };
        self.tables.note_removal(id);
        if let Some(table) = self.tables.get_mut(&id) {
            self.snapshots.guard(|guard| table.remove(at, ids, guard));
        }
    }

    /// Prepares the table whose rows a new `heir` inherits, and returns the ids of both. After an accepted loss, a
    /// shard may first hear of the heir when it is open again. It inherits all the same, since its extents name those rows.
    pub(crate) fn hand_down_rows(&mut self, heir: &TableInfo) -> Option<(TableId, TableId)> {
        let table = self.tables.of_rows_mut(heir.inherits?);
        let table = table.filter(|it| it.id != heir.id && it.spec.fixed_part() == heir.spec.fixed_part())?;
        table.push_stats = std::mem::take(&mut table.push_stats).for_heir(table.is_loading, self.applied);
        self.snapshots.hand_down(table.id);
        Some((table.id, heir.id))
    }
}
