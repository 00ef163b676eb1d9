//! The first of a table's three operations: make some ids resident, of one table or of many, and look at their rows.
//!
//! That only starts the processor on its waits for them. Cold rows must have been [fetched](crate::Shard::fetch) before.

use embank_rows::RowId;
use embank_store::{Row, RowHeader, Slot, SlotGuesses};

use super::ShardTable;

/// Some ids of any tables that have been made resident. Visit them in order, and remove no row meanwhile.
#[derive(Default)]
pub(crate) struct RowBatch(pub(super) SlotGuesses);

/// One id of a [`RowBatch`].
#[derive(Clone, Copy)]
pub(crate) struct ResidentId<'a> {
    pub(super) probe: &'a SlotGuesses,
    pub(super) number: usize,
    pub(super) id: RowId,
    /// Whether it is known to be in its batch only once.
    pub(super) is_distinct: bool,
}

impl RowBatch {
    /// Rows are changed quickest in batches of so many.
    pub const BEST_IDS: usize = SlotGuesses::CACHED_IDS;

    #[inline]
    pub fn for_reading<'a>(&mut self, rows: impl Iterator<Item = (&'a ShardTable, RowId)>) {
        self.0.for_reading(rows.map(|(table, id)| (&table.rows, id)));
    }

    #[inline]
    pub fn for_changing<'a>(&mut self, rows: impl Iterator<Item = (&'a ShardTable, RowId)>) {
        self.0.for_changing(rows.map(|(table, id)| (&table.rows, id)));
    }

    /// The `id` that has this `number` in the batch.
    #[inline(always)]
    pub fn at(&self, number: usize, id: RowId) -> ResidentId<'_> {
        ResidentId { probe: &self.0, number, id, is_distinct: false }
    }

    /// The same for an `id` that the batch has only once.
    #[inline(always)]
    pub fn distinct_at(&self, number: usize, id: RowId) -> ResidentId<'_> {
        ResidentId { is_distinct: true, ..self.at(number, id) }
    }
}

/// The header of each of these rows, if it is stored.
pub(crate) fn fetch_headers<'a>(
    rows: impl Iterator<Item = (&'a ShardTable, RowId)> + Clone,
) -> impl Iterator<Item = Option<&'a RowHeader>> {
    let mut batch = RowBatch::default();
    batch.for_reading(rows.clone());
    rows.enumerate().map(move |(i, (table, id))| table.find(batch.at(i, id)).map(|(_, row)| row.header))
}

impl ShardTable {
    /// Says that a batch is about to have some of its ids.
    #[inline]
    pub fn prefetch(&self) {
        self.rows.prefetch();
    }

    /// The row that an id had when it was made resident.
    #[inline(always)]
    pub fn find(&self, ResidentId { probe, number, id, .. }: ResidentId<'_>) -> Option<(Slot, Row<'_>)> {
        self.rows.find(probe, number, id).map(|slot| (slot, self.rows.row(slot)))
    }

    /// Whether `id` has a row in memory. It need not have been fetched.
    pub fn has_in_memory(&self, id: ResidentId<'_>) -> bool {
        if self.count_cold() == 0 {
            self.find(id).is_some()
        } else {
            self.rows.search_memory(id.id).is_some()
        }
    }

    /// One row. For many, a [`RowBatch`] is faster.
    pub fn fetch_one(&self, id: RowId) -> Option<(Slot, Row<'_>)> {
        self.rows.search(id).map(|slot| (slot, self.rows.row(slot)))
    }
}
