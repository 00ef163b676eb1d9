//! A server's side of restores and imports, and of reading rows with their state.

use std::time::{Duration, Instant};

use embank_rows::{RowId, TableId};
use embank_shard::{FetchWait, LogEntry, RowBlock, Shard};
use embank_wire::transfer::{Progress, TableBlock};
use embank_wire::{History, LogIndex, Mark, Refusal};

use super::job::DISK_POLL_INTERVAL;
use super::{PrimaryReplica, refused, submit, visit};
use crate::Result;
use crate::row_file::{LOAD_BYTES, OnProgress};

/// A shard with almost no memory may put rows back on its disk before another thread has seen them.
const FETCH_TIMEOUT: Duration = Duration::from_secs(2);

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
            if undo.is_waiting() { std::thread::sleep(DISK_POLL_INTERVAL) } else { std::thread::yield_now() }
        }
    }
    Ok(())
}

pub(super) fn load(primary: &dyn PrimaryReplica, table: TableId, rows: &RowBlock) -> Result<()> {
    let entry = once_fetched(primary, |shard, wait| {
        shard.fetch_block(table, rows, wait).then(|| shard.load_entry(table, rows))
    })?;
    // Rows that the table has already do no harm in the log.
    let entry = entry.unwrap_or_else(|| Some(LogEntry::Load { table, rows: rows.clone() }));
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
    let rows = once_fetched(primary, |shard, wait| {
        let read =
            || shard.check_history(history).and_then(|()| shard.rows_with_state(table, ids, LOAD_BYTES));
        shard.fetch([(table, ids.iter().copied())], wait).then(read)
    })?;
    Ok(TableBlock(table, rows.ok_or_else(|| refused(Refusal::Busy))?.into_bytes()))
}

/// Repeats a `look` until the rows that it needs have come from the disk, or that has taken too long.
fn once_fetched<T>(
    primary: &dyn PrimaryReplica,
    look: impl Fn(&Shard, &mut FetchWait) -> Option<Result<T, Refusal>>,
) -> Result<Option<T>> {
    let (mut wait, began) = (FetchWait::default(), Instant::now());
    loop {
        match visit(primary, |shard| Ok(look(shard, &mut wait)))? {
            None if began.elapsed() < FETCH_TIMEOUT => std::thread::sleep(DISK_POLL_INTERVAL),
            outcome => return outcome.transpose().map_err(refused),
        }
    }
}
