//! How a table's rows leave memory and return. `tier/` decides when.

use embank_rows::{RowId, TableId, Version};
use embank_store::{
    Address, BlockNumber, ExtentId, ExtentReads, Purpose, Row, RowStore, RowTags, Slot, Span,
};
use embank_wire::LogIndex;

use super::{ShardTable, current_floats};

/// See [`embank_store::find_cold`].
#[inline]
pub(crate) fn find_cold<'a>(
    rows: impl Iterator<Item = (&'a ShardTable, RowId)>,
    on_cold: impl FnMut(TableId, Address, Span),
) {
    embank_store::find_cold(rows.map(|(table, id)| (table.rows_id, &table.rows, id)), on_cold);
}

impl ShardTable {
    #[inline]
    pub fn count_cold(&self) -> u32 {
        self.rows.count_cold()
    }

    /// Whether any rows may become cold. Candidates are hardly larger than what a cold row leaves in memory.
    #[inline]
    pub fn is_movable(&self) -> bool {
        !self.id.is_candidates() && self.rows.count() <= RowStore::MAX_TIERED_ROWS
    }

    /// How many slots the hand has to pass.
    pub fn movable_slots(&self) -> u32 {
        if self.is_movable() { self.rows.slots() } else { 0 }
    }

    /// See [`RowStore::pass`].
    #[inline]
    pub fn pass(&mut self, slot: u32) -> Option<Slot> {
        self.rows.pass(slot)
    }

    /// See [`RowStore::forget`].
    pub fn forget(&mut self, slot: Slot) -> bool {
        self.rows.forget(slot)
    }

    pub fn is_cold(&self, address: Address, block: BlockNumber) -> bool {
        self.rows.is_cold(address, block)
    }

    pub fn note_unreadable(&self, address: Address) {
        self.rows.note_unreadable(address);
    }

    pub fn copy_on_disk(&self, id: RowId) -> Option<(Address, Span)> {
        self.rows.copy_on_disk(id).filter(|_| self.is_movable())
    }

    pub fn distrust_copy_on_disk(&mut self, id: RowId) {
        self.rows.distrust_copy_on_disk(id);
    }

    pub fn unreadable_rows(&self, at_most: usize) -> Vec<(Address, Span)> {
        self.rows.unreadable_rows(at_most)
    }

    pub fn unreadable_tags(&self, at_most: usize) -> Option<RowTags> {
        self.rows.unreadable_tags(at_most)
    }

    /// See [`RowStore::mend`].
    pub fn mend(&mut self, row: &[u8], seen_at: LogIndex) -> Option<ExtentId> {
        self.rows.mend(row, seen_at)
    }

    pub fn cold_rows(&self) -> impl Iterator<Item = (Address, Span)> {
        self.rows.cold_rows()
    }

    pub fn damaged_extents(&self) -> impl Iterator<Item = ExtentId> {
        self.rows.damaged_extents().into_iter()
    }

    pub fn bring_back(&mut self, address: Address, row: &[u8]) {
        self.rows.bring_back(address, row);
    }

    #[allow(dead_code, reason = "only a planted bug calls it")]
    pub fn lose(&mut self, address: Address) {
        self.rows.lose(address);
    }

    /// See [`crate::Shard::inspect_row`].
    pub fn inspect(&self, id: RowId, reads: &ExtentReads) -> (Version, Vec<f32>) {
        let fetch = reads.inspect(|| reads.ask(Purpose::Walk, self.rows.cold_rows_like(id)));
        let cold = fetch.spans().enumerate().filter_map(|(i, span)| fetch.row(i, 0, span.bytes));
        let in_memory = self.rows.search_memory(id).map(|slot| self.rows.row(slot));
        if let Some(row) = in_memory.or_else(|| cold.map(Row::from_bytes).find(|row| id == { row.header.id }))
        {
            return (
                row.header.version,
                current_floats(&self.spec, self.push_stats.state_reset_at, row, &mut Vec::new()).into(),
            );
        }
        let mut floats = vec![0.0; self.spec.row_floats()];
        self.spec.create(id, &mut floats);
        (self.push_stats.first_version, floats)
    }
}
