//! A server's side of reading rows with their state.

use std::time::{Duration, Instant};

use embank_rows::{RowId, TableId};
use embank_shard::{FetchWait, LogEntry, Shard};
use embank_wire::transfer::TableBlock;
use embank_wire::{History, Refusal};

use super::job::DISK_POLL_INTERVAL;
use super::{PrimaryReplica, refused, visit};
use crate::Result;
use crate::row_file::LOAD_BYTES;

/// A shard with almost no memory may put rows back on its disk before another thread has seen them.
const FETCH_TIMEOUT: Duration = Duration::from_secs(2);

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
