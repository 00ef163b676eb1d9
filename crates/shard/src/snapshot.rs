//! The exact scan: every row as it was at one log position, taken while pushes go on. Checkpoints use it.
//!
//! A scan emits the rows that have not changed since that position. A row that a push is about to change
//! ahead of the scan is saved first, and saved rows go out before the scan goes on. So each row is emitted
//! once, and memory holds only what the reader has not yet taken.
//!
//! Saved rows are bounded. At the bound the shard refuses pushes as busy, until the reader catches up or drops
//! its snapshot. At twice the bound, which only entries that were already logged can reach, the snapshot fails.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use embank_planted::planted;
use embank_rows::{RowId, TableId};
use embank_wire::LogIndex;
use parking_lot::Mutex;
use zerocopy::IntoBytes;

use crate::block::{RowBlock, RowBlockBuilder};
use crate::copy_on_write::{BLOCK_BYTES, SnapshotState, TableSnapshot, new_block};
use crate::shard::Shard;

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

    /// How many rows the scan has still to look at.
    pub fn rows_left(&self) -> u64 {
        self.state.lock().tables.values().map(|part| part.cursor.rows_left()).sum()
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
    /// If any table no longer knows which rows it has lost since its position, all rows of all tables are taken.
    pub fn snapshot(&mut self, wanted: &[(TableId, LogIndex)]) -> Result<Snapshot, SnapshotError> {
        assert!(self.is_consistent(), "only an exact state is scanned");
        let is_too_old = |&(id, since): &(TableId, LogIndex)| {
            since > LogIndex(0) && self.tables.get(&id).is_some_and(|it| it.removed.after(since).is_none())
        };
        let is_whole = wanted.iter().any(is_too_old) || wanted.iter().all(|it| it.1 == LogIndex(0));
        let (mut tables, mut removed) = (BTreeMap::new(), VecDeque::new());
        for &(id, since) in wanted {
            let since = if is_whole { LogIndex(0) } else { since };
            let table = self.listed(id.owner(), false).ok().and(self.tables.get(&id));
            let table = table.ok_or(SnapshotError::Dropped)?;
            let lost = table.removed.after(since).filter(|_| since > LogIndex(0));
            removed.extend(lost.into_iter().flatten().map(|ids| (id, ids)));
            let cursor = table.rows.scan();
            tables.insert(id, TableSnapshot { since, until: self.applied, cursor, saved: VecDeque::new() });
        }
        let max_bytes = self.config.snapshot_bytes.max(self.memory_bytes() / 10);
        planted!(Bug::CheckpointKeepsRemovedRows, removed.clear());
        let state = Arc::new(Mutex::new(SnapshotState { tables, removed, max_bytes, ..Default::default() }));
        self.snapshots.0.push(Arc::downgrade(&state));
        Ok(Snapshot { state, is_whole })
    }

    /// More rows of `snapshot`, in no particular order; perhaps none yet. `None` once all have been taken.
    pub fn next_rows(&self, snapshot: &Snapshot) -> Result<Option<(TableId, RowBlock)>, SnapshotError> {
        if !self.snapshots.0.iter().any(|ours| ours.as_ptr() == Arc::as_ptr(&snapshot.state)) {
            return Err(SnapshotError::Reloaded);
        }
        let state = &mut *snapshot.state.lock();
        if state.overran {
            return Err(SnapshotError::Overrun);
        }
        for (&id, part) in &mut state.tables {
            if let Some(block) = part
                .saved
                .pop_front_if(|block| block.bytes() >= BLOCK_BYTES || state.saved_bytes >= state.max_bytes)
            {
                state.saved_bytes -= block.bytes() as u64;
                return Ok(Some((id, self.stamped(id, block))));
            }
        }
        let unfinished = |part: &TableSnapshot| !part.cursor.is_done() || !part.saved.is_empty();
        let Some((&id, part)) = state.tables.iter_mut().find(|(_, part)| unfinished(part)) else {
            return Ok(None);
        };
        let table = self.tables.get(&id).ok_or(SnapshotError::Dropped)?;
        let mut block =
            part.saved.pop_front().unwrap_or_else(|| new_block(RowBlock::row_bytes(table.spec.row_floats())));
        state.saved_bytes -= block.bytes() as u64;
        for _ in 0..MAX_ROWS_SCANNED {
            table.rows.skip_unchanged(&mut part.cursor, part.since);
            let Some((_, row)) = table.rows.resume(&mut part.cursor).next() else { break };
            planted!(Bug::CheckpointMissesRows if embank_rows::mix(row.header.id.0) % 16 == 15, continue);
            if part.wants(row) {
                block.add(row.header, row.floats.as_bytes());
                if block.bytes() >= BLOCK_BYTES {
                    break;
                }
            }
        }
        Ok(Some((id, self.stamped(id, block))))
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
