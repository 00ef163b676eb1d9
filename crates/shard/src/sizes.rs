//! Upper bounds on the memory that a request can come to, which is often far more than its own size.
//!
//! A read names a row in nine bytes and may get 256 KiB back. A byte of an `int8` push may become 28 bytes of
//! row, optimizer state and window. So a server asks here before it answers a read or logs a write.

use embank_rows::TableId;
use embank_staleness::window_floats;
use embank_store::RowStore;
use embank_wire::{MAX_ROWS_BYTES, Read, WantedRows};

use crate::entry::LogEntry;
use crate::shard::Shard;

/// A row's share of the index and of the feed, or the header of its window.
const ROW_OVERHEAD_BYTES: usize = 32;

impl Shard {
    /// The most that the reply to `read` can take.
    pub fn max_reply_bytes(&self, table: TableId, read: &Read) -> usize {
        let Some(table) = self.tables.get(&table) else { return 0 };
        let row_bytes = MAX_ROWS_BYTES.div_ceil(WantedRows::max_rows(read.rows.format(), &table.spec));
        let feed_bytes = read.cursor.map_or(0, |cursor| table.feed.bytes_since(cursor));
        (read.rows.ids().len() * row_bytes).min(MAX_ROWS_BYTES) + feed_bytes
    }

    /// The most that applying `entry` can add to [`Self::memory_bytes`]: as if all its rows were new.
    pub fn max_growth_bytes(&self, entry: &LogEntry) -> u64 {
        let bytes = match entry {
            LogEntry::Push { table, push } => self.tables.get(table).map(|table| {
                let spec = &table.spec;
                let window_floats = if spec.optimizer.is_linear() { 0 } else { window_floats(spec) };
                let row_bytes = RowStore::row_bytes(spec.row_floats() + window_floats);
                push.rows.ids().len() * (row_bytes + 2 * ROW_OVERHEAD_BYTES)
            }),
            LogEntry::Load { table, rows } => self.tables.get(table).map(|table| {
                rows.bytes()
                    + rows.bytes() / RowStore::row_bytes(table.spec.row_floats()) * ROW_OVERHEAD_BYTES
            }),
            _ => None,
        };
        bytes.unwrap_or(0) as u64
    }
}
