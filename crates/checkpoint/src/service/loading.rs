//! A server's side of restores and imports, and of reading rows with their state.

use embank_rows::{RowId, TableId};
use embank_shard::{LogEntry, RowBlock};
use embank_wire::transfer::{Progress, TableBlock};
use embank_wire::{History, LogIndex, Mark};

use super::{PrimaryReplica, refused, submit, visit};
use crate::Result;
use crate::row_file::{LOAD_BYTES, OnProgress};

/// Removes the rows of closed `tables` that changed after the position given with each.
pub(super) fn undo(
    primary: &dyn PrimaryReplica,
    tables: &[(TableId, LogIndex)],
    mark: Mark,
    on_progress: OnProgress<'_>,
) -> Result<()> {
    let mut progress = Progress::default();
    for &(table, position) in tables {
        let mut undo = visit(primary, |shard| shard.begin_undo(table, position, mark).map_err(refused))?;
        while let Some(undo) = undo.as_mut().filter(|undo| !undo.is_done()) {
            let rows_left = undo.rows_left();
            let entry = visit(primary, |shard| shard.advance_undo(undo).map_err(refused))?;
            entry.map_or(Ok(()), |entry| submit(primary, entry))?;
            progress.bytes += (rows_left - undo.rows_left()) * size_of::<RowId>() as u64;
            on_progress(progress)?;
            // Other tables of the shard may be in training, and its lock is not fair.
            std::thread::yield_now();
        }
    }
    Ok(())
}

pub(super) fn load(primary: &dyn PrimaryReplica, table: TableId, rows: &RowBlock) -> Result<()> {
    let entry = visit(primary, |shard| shard.load_entry(table, rows).map_err(refused))?;
    entry.map_or(Ok(()), |entry| submit(primary, entry))
}

pub(super) fn fetch(
    primary: &dyn PrimaryReplica,
    history: History,
    table: TableId,
    ids: &[RowId],
) -> Result<TableBlock> {
    // Only the true primary can commit, and by then it has applied all that was ever acknowledged.
    primary.submit(LogEntry::Epoch).map_err(refused)?;
    let rows = visit(primary, |shard| {
        shard
            .check_history(history)
            .and_then(|()| shard.rows_with_state(table, ids, LOAD_BYTES))
            .map_err(refused)
    })?;
    Ok(TableBlock(table, rows.into_bytes()))
}
