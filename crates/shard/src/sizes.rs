//! Upper bounds on the memory that a request can come to, which is often far more than its own size.
//!
//! A read names a row in nine bytes and may get 256 KiB back. A byte of an `int8` push may become 16 bytes of
//! row, optimizer state and sum. So a server asks here before it answers a read or logs a write.

use embank_rows::{RowId, TableId, mix};
use embank_store::RowStore;
use embank_wire::{MAX_ROWS_BYTES, Push, Read, ReadKind, TablePush, TableRead, WantedRows};
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;

use crate::entry::LogEntry;
use crate::shard::Shard;

/// A row's share of the index, or of a round's.
const ROW_OVERHEAD_BYTES: usize = 32;

impl Shard {
    /// About the most that the reply to `read` can take. One with too many rows is refused.
    pub fn max_reply_bytes(&self, read: &Read) -> usize {
        let overlap = match read.kind {
            ReadKind::Ahead { forecast: Some(it), .. } if it.place == 0 => self.overlaps.get(it.job, it.host),
            _ => None,
        };
        self.max_found_bytes(read).min(MAX_ROWS_BYTES) + overlap.map_or(0, |it| it.pushes.bytes())
    }

    /// The same for its rows alone, which is all that a host knows of when it cuts a read into pieces.
    pub(crate) fn max_found_bytes(&self, read: &Read) -> usize {
        let bytes = |TableRead { table, rows, .. }: &TableRead| {
            Some(rows.ids().len() * WantedRows::max_row_bytes(rows.format(), &self.tables.get(table)?.spec))
        };
        read.tables.iter().filter_map(bytes).sum()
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

/// The memory that the pushes of one entry can come to, by looking at each row. That is slower than
/// [`Shard::max_push_growth_bytes`], which is too high by the number of hosts when all of them push the same rows.
pub struct Growth {
    hash_seed: u64,
    /// The rows that have a sum in the round so far.
    summed: HashTable<(TableId, RowId)>,
    bytes: u64,
}

impl Growth {
    /// That of no pushes.
    pub fn new(shard: &Shard) -> Self {
        Self { hash_seed: shard.config.hash_seed, summed: HashTable::new(), bytes: 0 }
    }

    /// That of all pushes so far.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Counts one more push, and returns [`Self::bytes`].
    pub fn add(&mut self, shard: &Shard, push: &Push) -> u64 {
        let hash = |&(table, id): &(TableId, RowId)| mix(id.0 ^ mix(self.hash_seed ^ u64::from(table.0)));
        for TablePush { table: table_id, rows } in &push.tables {
            let Some(table) = shard.tables.get(table_id) else { continue };
            let bytes_of = |floats| (RowStore::row_bytes(floats) + ROW_OVERHEAD_BYTES) as u64;
            let (row_bytes, gradient_bytes) = (bytes_of(table.spec.row_floats()), bytes_of(table.spec.dim));
            let probe = table.rows.probe(rows.ids());
            for (place, id) in rows.ids().enumerate() {
                let is_new = table.rows.find(&probe, place, id).is_none();
                // Admission decodes every host's gradient of an id that has no row.
                self.bytes += gradient_bytes * u64::from(is_new && table.retention.has_admission());
                if push.tag.is_some() {
                    let key = (*table_id, id);
                    let Entry::Vacant(entry) = self.summed.entry(hash(&key), |it| *it == key, hash) else {
                        continue;
                    };
                    entry.insert(key);
                    self.bytes += gradient_bytes;
                }
                self.bytes += row_bytes * u64::from(is_new);
            }
        }
        self.bytes
    }
}
