//! The exact scan: every row as it was at one log position, taken while pushes go on. Checkpoints use it.
//!
//! A scan emits the rows that have not changed since that position. A row that a push is about to change
//! ahead of the scan is saved first, and saved rows go out before the scan goes on. So each row is emitted
//! once, and memory holds only what the reader has not yet taken.
//!
//! Saved rows are bounded. At the bound the shard refuses pushes as busy, until the reader catches up or drops
//! its snapshot. An entry that is logged already, and would take them far past the bound, waits to be applied while its
//! rows are saved and taken a part at a time. At twice the bound, which only an entry that did not wait can reach, the
//! snapshot fails.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};

use embank_planted::planted;
use embank_rows::{RowId, TableId};
use embank_store::Selection;
use embank_wire::LogIndex;
use parking_lot::Mutex;
use zerocopy::IntoBytes;

use crate::apply::entry::LogEntry;
use crate::persist::block::{RowBlock, RowBlockBuilder};
use crate::persist::copy_on_write::{BLOCK_BYTES, JOINT_BOUNDS, SnapshotState, TableSnapshot, new_block};
use crate::retention::ages::changed_at;
use crate::shard::Shard;
use crate::table::{current_floats, current_header};

/// The most rows looked at for one block, since the shard serves nobody while a block is being taken.
const MAX_ROWS_SCANNED: usize = 1 << 14;

/// Why a snapshot cannot be finished.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SnapshotError {
    /// The shard does not have one of the tables, or no longer.
    #[error("the table was dropped or replaced")]
    Dropped,
    /// The replica has been rebuilt since the snapshot began.
    #[error("the shard was reloaded")]
    Reloaded,
    /// Pushes changed rows much faster than the reader took them.
    #[error("rows changed faster than they could be written")]
    Overrun,
}

/// A shard's tables as they were at one position. Dropping it ends its cost to the shard.
pub struct Snapshot {
    state: Arc<Mutex<SnapshotState>>,
    is_whole: bool,
}

impl Snapshot {
    /// Whether it has all rows, and so takes the place of earlier snapshots instead of adding to them.
    pub fn is_whole(&self) -> bool {
        self.is_whole
    }

    /// More of the ids that were removed after their table's position. Those that have come back are among the rows.
    pub fn next_removed(&self) -> Option<(TableId, Vec<RowId>)> {
        self.state.lock().removed.pop_front().map(|(table, ids)| (table, ids.to_vec()))
    }

    /// Goes on without the unfinished tables that `shard` has dropped, which would fail it, and returns them.
    pub fn leave_out_dropped(&self, shard: &Shard) -> Vec<TableId> {
        let state = &mut *self.state.lock();
        let is_lost =
            |id: &TableId, part: &mut TableSnapshot| !part.is_finished() && !shard.tables.contains_key(id);
        let mut dropped = Vec::new();
        for (id, part) in state.tables.extract_if(.., is_lost) {
            state.saved_bytes -= part.saved.iter().map(|block| block.bytes() as u64).sum::<u64>();
            dropped.push(id);
        }
        dropped
    }

    /// How many rows the scan has still to look at.
    pub fn rows_left(&self) -> u64 {
        self.state.lock().tables.values().map(|part| part.cursor.rows_left()).sum()
    }

    /// The most that is still to be taken.
    pub fn most_bytes_left(&self) -> u64 {
        let state = self.state.lock();
        let unscanned = |part: &TableSnapshot| {
            part.cursor.rows_left() * RowBlock::row_bytes(part.spec.row_floats()) as u64
        };
        let removed = state.removed.iter().map(|(_, ids)| size_of_val(&**ids) as u64);
        state.tables.values().map(unscanned).chain(removed).sum::<u64>() + state.saved_bytes
    }

    /// Whether the scan can get no further until the disk has answered.
    pub fn is_waiting(&self) -> bool {
        self.state
            .lock()
            .tables
            .values()
            .find(|part| !part.is_finished())
            .is_some_and(|part| part.cursor.is_waiting())
    }

    /// The saved rows that wait to be taken, as a share of their bound. Above 1, the shard refuses pushes.
    pub fn backlog(&self) -> f32 {
        self.state.lock().backlog()
    }
}

impl Shard {
    /// Starts a snapshot at [`Self::applied`] of each table's rows that changed after the position given
    /// with it. Position 0 takes all rows.
    ///
    /// If any table no longer knows which rows it has lost since its position, or has been restored since, all rows of
    /// all tables are taken.
    pub fn snapshot(&mut self, wanted: &[(TableId, LogIndex)]) -> Result<Snapshot, SnapshotError> {
        assert!(self.is_consistent(), "only an exact state is scanned");
        let is_too_old = |&(id, since): &(TableId, LogIndex)| {
            let has_forgotten = self.tables.get(&id).is_some_and(|it| it.removed.after(since).is_none());
            since > LogIndex(0) && (has_forgotten || since < self.loaded_at(id))
        };
        let is_whole = wanted.iter().any(is_too_old) || wanted.iter().all(|it| it.1 == LogIndex(0));
        let (mut tables, mut removed) = (BTreeMap::new(), VecDeque::new());
        for &(id, since) in wanted {
            let since = if is_whole { LogIndex(0) } else { since };
            let table = self.listed(id.owner(), false).ok().and(self.tables.get(&id));
            let table = table.ok_or(SnapshotError::Dropped)?;
            let lost = table.removed.after(since).filter(|_| since > LogIndex(0));
            removed.extend(lost.into_iter().flatten().map(|ids| (id, ids)));
            let state_reset_at = table.push_stats.state_reset_at;
            // A reset has changed every row.
            let since = if since < state_reset_at { LogIndex(0) } else { since };
            let cursor = table.begin_walk(if since > LogIndex(0) {
                Selection::ChangedAfter(since)
            } else {
                Selection::All
            });
            tables.insert(
                id,
                TableSnapshot {
                    since,
                    state_reset_at,
                    usage_reset_at: table.push_stats.usage_reset_at,
                    spec: table.spec,
                    until: self.applied,
                    cursor,
                    saved: VecDeque::new(),
                    has_lost_rows: false,
                },
            );
        }
        let max_bytes = self.config.snapshot_bytes.max(self.memory_bytes() / 10);
        planted!(Bug::CheckpointKeepsRemovedRows, removed.clear());
        let state =
            SnapshotState { tables, removed, max_bytes, allowed_bytes: max_bytes, ..Default::default() };
        let state = Arc::new(Mutex::new(state));
        self.snapshots.0.push(Arc::downgrade(&state));
        Ok(Snapshot { state, is_whole })
    }

    /// The entry that ended a table's restore or import, or 0. An earlier position is of the table that it replaced.
    pub fn loaded_at(&self, id: TableId) -> LogIndex {
        planted!(Bug::LoadedRowLooksUnchanged, return LogIndex(0));
        self.tables.get(&id.owner()).map(|table| table.push_stats.loaded_at).unwrap_or_default()
    }

    /// Makes a `snapshot` of all rows, of which none has been taken, one of the `wanted` tables' changes. Rows that have
    /// been saved since it began stay in it.
    ///
    /// It stays whole if a table has forgotten which rows it has lost since its position, or has been reset or restored
    /// since.
    pub fn narrow(
        &self,
        snapshot: &mut Snapshot,
        wanted: &[(TableId, LogIndex)],
    ) -> Result<(), SnapshotError> {
        self.check_own(snapshot)?;
        let (state, wanted) = (&mut *snapshot.state.lock(), BTreeMap::from_iter(wanted.iter().copied()));
        for (_, part) in state.tables.extract_if(.., |id, _| !wanted.contains_key(id)) {
            state.saved_bytes -= part.saved.iter().map(|block| block.bytes() as u64).sum::<u64>();
        }
        let with_base = state.tables.iter().filter(|(id, _)| wanted[id] > LogIndex(0));
        let removed = Option::<Vec<_>>::from_iter(with_base.map(|(&id, part)| {
            let table = self
                .tables
                .get(&id)
                .filter(|_| wanted[&id] >= part.state_reset_at.max(self.loaded_at(id)))?;
            Some(table.removed.between(wanted[&id], part.until)?.map(move |ids| (id, ids)))
        }));
        if let Some(removed) = removed.filter(|tables| !tables.is_empty()) {
            (state.removed, snapshot.is_whole) = (removed.into_iter().flatten().collect(), false);
            for (id, part) in &mut state.tables {
                part.since = wanted[id];
                if let Some(table) = self.tables.get(id).filter(|_| part.since > LogIndex(0)) {
                    part.cursor.keep_only(&table.begin_walk(Selection::ChangedAfter(part.since)));
                }
            }
        }
        Ok(())
    }

    /// Whether the snapshots have room for the rows that the next `entry` changes. If they lack it, this saves as many of
    /// those as fit: call it again once the shard no longer [waits](Self::awaits_snapshot) for their readers.
    pub fn make_room_for(&self, entry: &LogEntry) -> bool {
        if self.snapshots.0.is_empty() {
            return true;
        }
        let runs = || entry.pushes().iter().flat_map(|push| push.rows.runs());
        let removed = || entry.removals().map(|(table, ids, _)| (table, ids));
        // A pushed id may change its count among the candidates instead of a row.
        let stores = |id: TableId| {
            [id.owner(), id.candidates()].into_iter().filter_map(|id| Some((id, self.tables.get(&id)?)))
        };
        let counts =
            runs().map(|it| (it.table, it.count())).chain(removed().map(|(id, ids)| (id, ids.len())));
        let most_bytes = Vec::from_iter(counts.flat_map(|(id, rows)| {
            stores(id).map(move |(id, it)| (id, it.decoded_row_bytes() * rows as u64))
        }));
        let most_after = |state: &SnapshotState| {
            let ours = most_bytes.iter().filter(|(id, _)| state.tables.contains_key(id));
            state.saved_bytes + ours.map(|(_, bytes)| bytes).sum::<u64>()
        };

        let alive = Vec::from_iter(self.snapshots.0.iter().filter_map(Weak::upgrade));
        let mut states = Vec::from_iter(alive.iter().map(|it| it.lock()).filter(|it| !it.overran));
        // Each gets an equal share of what those that need less have left of their joint bound.
        states.sort_by_cached_key(|state| most_after(state));
        let mut bytes_left = JOINT_BOUNDS * states.iter().map(|it| it.max_bytes).min().unwrap_or_default();
        let mut has_room = true;
        for (sharers, state) in (1..=states.len() as u64).rev().zip(&mut states) {
            let (state, share) = (&mut **state, bytes_left / sharers);
            let (needed, limit) = (most_after(state), share.min(state.max_bytes + state.max_bytes / 2));
            bytes_left -= needed.min(limit);
            if needed <= limit {
                state.allowed_bytes = state.max_bytes;
                continue;
            }
            state.allowed_bytes = limit / 3 * 2;
            if state.prepared.0 != self.applied.next() {
                state.prepared = (self.applied.next(), 0);
            }
            let pushed = runs().flat_map(|it| it.ids().map(move |id| (it.table, id)));
            let ids = pushed.chain(removed().flat_map(|(table, ids)| ids.iter().map(move |&id| (table, id))));
            has_room &= ids.skip(state.prepared.1).all(|(table, id)| {
                let is_saved = stores(table).all(|(table, it)| {
                    it.fetch_one(id).is_none_or(|(slot, row)| state.save_early(table, slot, row))
                });
                state.prepared.1 += usize::from(is_saved);
                is_saved
            });
            has_room &= state.saved_bytes <= limit;
        }
        has_room
    }

    /// Whether the next entry has found no room, and no reader has made any since.
    pub fn awaits_snapshot(&self) -> bool {
        self.snapshots.hold_up(self.applied.next())
    }

    /// More rows of `snapshot`, in no particular order; perhaps none yet. `None` once all have been taken.
    pub fn next_rows(&self, snapshot: &Snapshot) -> Result<Option<(TableId, RowBlock)>, SnapshotError> {
        self.check_own(snapshot)?;
        let state = &mut *snapshot.state.lock();
        if state.overran {
            return Err(SnapshotError::Overrun);
        }
        for (&id, part) in &mut state.tables {
            if let Some(block) = part.saved.pop_front_if(|block| {
                block.bytes() >= BLOCK_BYTES || state.saved_bytes >= state.allowed_bytes
            }) {
                state.saved_bytes -= block.bytes() as u64;
                return Ok(Some((id, self.stamped(id, block))));
            }
        }
        let Some((&id, part)) = state.tables.iter_mut().find(|(_, part)| !part.is_finished()) else {
            return Ok(None);
        };
        let table = self.tables.get(&id).ok_or(SnapshotError::Dropped)?;
        let mut block =
            part.saved.pop_front().unwrap_or_else(|| new_block(RowBlock::row_bytes(table.spec.row_floats())));
        state.saved_bytes -= block.bytes() as u64;
        let mut rows_left = MAX_ROWS_SCANNED;
        table.walk(&mut part.cursor, |row| {
            planted!(Bug::CheckpointMissesRows if embank_rows::mix(row.header.id.0) % 16 == 15, return true);
            if (part.since.next()..=part.until).contains(&changed_at(row.header)) {
                block.add(
                    &current_header(part.usage_reset_at, row.header),
                    current_floats(&part.spec, part.state_reset_at, row, &mut state.decoded).as_bytes(),
                );
            }
            rows_left -= 1;
            block.bytes() < BLOCK_BYTES && rows_left > 0
        });
        Ok(Some((id, self.stamped(id, block))))
    }

    fn check_own(&self, snapshot: &Snapshot) -> Result<(), SnapshotError> {
        let is_own = self.snapshots.0.iter().any(|ours| ours.as_ptr() == Arc::as_ptr(&snapshot.state));
        is_own.then_some(()).ok_or(SnapshotError::Reloaded)
    }

    /// Rows take their ages along, since any table may yet get a retention.
    fn stamped(&self, id: TableId, mut block: RowBlockBuilder) -> RowBlock {
        if let Some(table) = self.tables.get(&id) {
            let ages = self.ages(id);
            block.change_headers(table.spec.row_floats(), |header| ages.stamp(header));
        }
        block.finish()
    }
}
