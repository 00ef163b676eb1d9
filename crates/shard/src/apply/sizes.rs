//! Upper bounds on the memory that a request can come to, which is often far more than its own size.
//!
//! A byte of an `int8` push may become 16 bytes of row, optimizer state and sum. So a server asks here before it logs a write.

use embank_rows::{RowId, TableId};
use embank_store::RowStore;
use embank_wire::{Push, PushedBlock, Shape};
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;

use crate::apply::entry::LogEntry;
use crate::apply::mentions::hash_of_row;
use crate::retention::admission::{Admission, CANDIDATE_BYTES, counts_as, sighting_bytes};
use crate::shard::Shard;
use crate::table::RowBatch;

/// A row's share of the index, or of a round's.
const ROW_OVERHEAD_BYTES: usize = 32;

impl Shard {
    /// The most memory that applying `entry` can take: as if all its rows were new.
    pub fn max_growth_bytes(&self, entry: &LogEntry) -> u64 {
        let LogEntry::Load { table, rows } = entry else {
            return entry.pushes().iter().map(|push| self.max_push_growth_bytes(push)).sum();
        };
        self.tables.get(table).map_or(0, |table| {
            let count = rows.bytes() / RowStore::row_bytes(table.spec.row_floats());
            count as u64 * (table.row_bytes() + ROW_OVERHEAD_BYTES as u64)
        })
    }

    /// The same for one push. A part of a round also needs room for its sums.
    pub fn max_push_growth_bytes(&self, push: &Push) -> u64 {
        let bytes = |block: PushedBlock<'_>| {
            let Shape { dim, state_floats, .. } = block.shape;
            let sum_floats = if push.tag.is_some() { dim } else { 0 };
            block.count() * (RowStore::row_bytes(dim + state_floats + sum_floats) + 2 * ROW_OVERHEAD_BYTES)
        };
        push.rows.blocks().map(bytes).sum::<usize>() as u64
    }
}

/// The memory that the pushes of one entry can come to, by looking at each row. That is slower than
/// [`Shard::max_push_growth_bytes`], which is too high by the number of hosts when all of them push the same rows.
pub struct Growth {
    hash_seed: u64,
    /// The ids so far, each with its count if it is a candidate that they do not admit.
    seen: HashTable<(TableId, RowId, Option<u32>)>,
    bytes: u64,
}

impl Growth {
    /// The growth before any push is added.
    pub fn new(shard: &Shard) -> Self {
        Self { hash_seed: shard.config.hash_seed, seen: HashTable::new(), bytes: 0 }
    }

    /// How many bytes all pushes so far would add to the shard.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Counts one more push, and returns [`Self::bytes`].
    pub fn add(&mut self, shard: &Shard, admission: &Admission, push: &Push) -> u64 {
        let hash = |table, id| hash_of_row(self.hash_seed, table, id);
        let bytes_of = |floats| RowStore::row_bytes(floats) + ROW_OVERHEAD_BYTES;
        for block in push.rows.blocks() {
            let rows = block.iter().filter_map(|(row, at)| Some((shard.tables.get(&at.table())?, row)));
            let mut batch = RowBatch::default();
            batch.for_reading(rows.clone().map(|(table, row)| (table, row.id)));
            for (i, (table, row)) in rows.enumerate() {
                // A cold row needs as much memory as a new one.
                let (table_id, is_new) = (table.id, !table.has_in_memory(batch.at(i, row.id)));
                let (row_bytes, sighting_bytes) =
                    (bytes_of(table.spec.stored_words()), sighting_bytes(&table.spec));
                let sum_bytes = if push.tag.is_some() { bytes_of(table.spec.dim) } else { 0 };
                let is_candidate = is_new && table.retention.has_admission();
                let mut bytes = if is_candidate { sighting_bytes } else { 0 };
                let is_same = |it: &(_, _, _)| (it.0, it.1) == (table_id, row.id);
                let (.., count) =
                    match self.seen.entry(hash(table_id, row.id), is_same, |it| hash(it.0, it.1)) {
                        Entry::Occupied(entry) => entry.into_mut(),
                        Entry::Vacant(entry) => {
                            bytes += match is_candidate {
                                // Its sum is made only for peeks, and is gone before it is sighted.
                                true => CANDIDATE_BYTES + sum_bytes.saturating_sub(sighting_bytes),
                                false => sum_bytes + row_bytes * usize::from(is_new),
                            };
                            let count = is_candidate.then(|| admission.count(shard, table_id, row.id));
                            entry.insert((table_id, row.id, count)).into_mut()
                        }
                    };
                *count = count.map(|count| count.saturating_add(counts_as(block.contents, row)));
                if count.take_if(|count| Some(*count) >= table.retention.min_count).is_some() {
                    bytes += row_bytes + sum_bytes.min(sighting_bytes);
                }
                self.bytes += bytes as u64;
            }
        }
        self.bytes
    }
}
