//! Saves a row's old value before a push changes it, for each snapshot that has yet to reach that row.
//!
//! Those values take up to a tenth of the shard's memory, and three tenths for all checkpoints and exports together.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};

use embank_planted::planted;
use embank_rows::{RowId, TableId, TableSpec};
use embank_store::{Row, RowCursor, Slot};
use embank_wire::LogIndex;
use parking_lot::Mutex;
use zerocopy::IntoBytes;

use crate::persist::block::{RowBlock, RowBlockBuilder};
use crate::retention::ages::changed_at;
use crate::table::{current_floats, current_header};

/// The size of a block, and so about the longest that taking one keeps a shard from serving: 0.1 ms.
pub(crate) const BLOCK_BYTES: usize = 1 << 20;

/// However many snapshots there are, together they hold at most so many times the bound of one.
pub(crate) const JOINT_BOUNDS: u64 = 3;

/// The snapshots that a shard has given out.
#[derive(Default)]
pub(crate) struct Snapshots(pub Vec<Weak<Mutex<SnapshotState>>>);

impl Snapshots {
    pub fn are_behind(&self) -> bool {
        self.0.iter().filter_map(Weak::upgrade).any(|state| state.lock().backlog() > 1.0)
    }

    /// Whether a committed entry waits for a reader to take the rows that have been saved for it.
    pub fn hold_up(&self, index: LogIndex) -> bool {
        let holds_up = |state: &SnapshotState| state.prepared.0 == index && state.backlog() > 1.0;
        self.0.iter().filter_map(Weak::upgrade).any(|state| holds_up(&state.lock()))
    }

    /// Notes that a `table` is dropped, and its rows live on under another id.
    pub fn hand_down(&self, table: TableId) {
        for state in self.0.iter().filter_map(Weak::upgrade) {
            if let Some(part) = state.lock().tables.get_mut(&table) {
                part.has_lost_rows = !part.cursor.is_done();
            }
        }
    }

    /// Runs `change`, which must show the guard each row before it changes it.
    #[inline]
    pub fn guard(&mut self, change: impl FnOnce(&mut CopyOnWrite<'_>)) {
        self.0.retain(|state| state.strong_count() > 0);
        let alive: Vec<_> = self.0.iter().filter_map(Weak::upgrade).collect();
        let mut guard = CopyOnWrite { states: alive.iter().map(|state| state.lock()).collect() };
        change(&mut guard);
        guard.states.sort_by_key(|state| state.saved_bytes);
        let mut total_bytes = 0;
        for state in &mut guard.states {
            total_bytes += state.saved_bytes;
            if state.saved_bytes > 2 * state.max_bytes
                || (state.saved_bytes > 0 && total_bytes > JOINT_BOUNDS * state.max_bytes)
            {
                **state = SnapshotState { overran: true, ..SnapshotState::default() };
            }
        }
    }
}

pub(crate) struct CopyOnWrite<'a> {
    states: Vec<parking_lot::MutexGuard<'a, SnapshotState>>,
}

impl CopyOnWrite<'_> {
    #[inline]
    pub fn before_change<'r>(&mut self, table: TableId, slot: Slot, row: impl Fn() -> Row<'r>) {
        for state in &mut self.states {
            state.save(table, slot, row());
        }
    }
}

#[derive(Default)]
pub(crate) struct SnapshotState {
    pub tables: BTreeMap<TableId, TableSnapshot>,
    /// The ids that were removed since the tables' positions, and that the reader has not taken yet.
    pub removed: VecDeque<(TableId, Arc<[RowId]>)>,
    pub saved_bytes: u64,
    pub max_bytes: u64,
    /// What it may hold for now, which is less than `max_bytes` while other snapshots need room too.
    pub allowed_bytes: u64,
    pub overran: bool,
    /// The last entry whose rows were saved ahead of it, and how many of them have been looked at.
    pub prepared: (LogIndex, usize),
    /// Room for one row's floats.
    pub decoded: Vec<f32>,
}

impl SnapshotState {
    pub fn backlog(&self) -> f32 {
        (self.saved_bytes as f64 / self.allowed_bytes.max(1) as f64) as f32
    }

    /// Saves a row now, so that neither the scan nor a change has to. It does not, and says so, if it is past its bound.
    pub fn save_early(&mut self, table: TableId, slot: Slot, row: Row<'_>) -> bool {
        if self.tables.get(&table).is_some_and(|part| part.wants(row) && part.cursor.will_visit(slot)) {
            if self.backlog() > 1.0 {
                return false;
            }
            self.save(table, slot, row);
        }
        true
    }

    fn save(&mut self, table: TableId, slot: Slot, row: Row<'_>) {
        let Some(part) = self.tables.get_mut(&table) else { return };
        if !part.wants(row) || !part.cursor.skip(slot) {
            return;
        }
        planted!(Bug::CheckpointMissesRows if embank_rows::mix(row.header.id.0) % 16 == 15, return);
        let row_bytes = RowBlock::row_bytes(part.spec.row_floats());
        if part.saved.back().is_none_or(|block| block.bytes() >= BLOCK_BYTES) {
            part.saved.push_back(new_block(row_bytes));
        }
        let floats = current_floats(&part.spec, part.state_reset_at, row, &mut self.decoded);
        part.saved
            .back_mut()
            .expect("just made sure")
            .add(&current_header(part.usage_reset_at, row.header), floats.as_bytes());
        self.saved_bytes += row_bytes as u64;
    }
}

/// One table's part of a snapshot.
pub(crate) struct TableSnapshot {
    pub since: LogIndex,
    pub until: LogIndex,
    /// The table's latest reset of its optimizer's state, up to `until`.
    pub state_reset_at: LogIndex,
    pub usage_reset_at: LogIndex,
    pub spec: TableSpec,
    /// How far the scan has come.
    pub cursor: RowCursor,
    /// Rows as they were before a push changed them. All blocks but the last are full.
    pub saved: VecDeque<RowBlockBuilder>,
    /// Whether an heir has taken rows that the scan had yet to reach. Its changes are not saved, and may bring the scan to an end.
    pub has_lost_rows: bool,
}

impl TableSnapshot {
    pub fn is_finished(&self) -> bool {
        self.cursor.is_done() && self.saved.is_empty() && !self.has_lost_rows
    }

    /// A row that changed after `until` is not wanted as it is: it was saved before that change.
    #[inline]
    pub fn wants(&self, row: Row<'_>) -> bool {
        let changed_at = changed_at(row.header);
        self.since < changed_at && changed_at <= self.until
    }
}

pub(crate) fn new_block(row_bytes: usize) -> RowBlockBuilder {
    RowBlockBuilder::new(BLOCK_BYTES + row_bytes)
}
