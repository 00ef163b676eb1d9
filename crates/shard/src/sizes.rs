//! Upper bounds on the memory that a request can come to, which is often far more than its own size.
//!
//! A read names a row in nine bytes and may get 256 KiB back. A byte of an `int8` push may become 16 bytes of
//! row, optimizer state and sum. So a server asks here before it answers a read or logs a write.

use embank_store::RowStore;
use embank_wire::{Push, Read, ReadKind, TablePush, TableRead, WantedRows};

use crate::entry::LogEntry;
use crate::shard::Shard;

/// A row's share of the index, or of a round's.
const ROW_OVERHEAD_BYTES: usize = 32;

impl Shard {
    /// About the most that the rows in the reply to `read` can take.
    pub fn max_reply_bytes(&self, read: &Read) -> usize {
        let bytes = |TableRead { table, rows, .. }: &TableRead| {
            Some(rows.ids().len() * WantedRows::max_row_bytes(rows.format(), &self.tables.get(table)?.spec))
        };
        let overlap = match read.kind {
            ReadKind::Ahead { forecast: Some(it), .. } if it.place == 0 => self.overlaps.get(it.job, it.host),
            _ => None,
        };
        read.tables.iter().filter_map(bytes).sum::<usize>() + overlap.map_or(0, |it| it.pushes.bytes())
    }

    /// The most memory that applying `entry` can take: as if all its rows were new.
    pub fn max_growth_bytes(&self, entry: &LogEntry) -> u64 {
        let LogEntry::Load { table, rows } = entry else {
            return entry.pushes().iter().map(|push| self.max_push_growth_bytes(push)).sum();
        };
        self.tables.get(table).map_or(0, |table| {
            let count = rows.bytes() / RowStore::row_bytes(table.spec.row_floats());
            (rows.bytes() + count * ROW_OVERHEAD_BYTES) as u64
        })
    }

    /// The same for one push. A part of a round also needs room for its sums.
    pub fn max_push_growth_bytes(&self, push: &Push) -> u64 {
        let bytes = |TablePush { table, rows }: &TablePush| {
            let spec = &self.tables.get(table)?.spec;
            let sum_floats = if push.tag.is_some() { spec.dim } else { 0 };
            Some(
                rows.ids().len()
                    * (RowStore::row_bytes(spec.row_floats() + sum_floats) + 2 * ROW_OVERHEAD_BYTES),
            )
        };
        push.tables.iter().filter_map(bytes).sum::<usize>() as u64
    }
}
