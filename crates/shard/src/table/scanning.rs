//! The third of a table's operations: walk over its rows, a block at a time. Also the counts that walks are planned by.

use embank_store::{ExtentId, Row, RowCursor, RowHeader, Selection, Slot, SpareSlots};
use embank_wire::LogIndex;
use zerocopy::IntoBytes;

use super::ShardTable;
use crate::persist::block::{RowBlock, RowBlockBuilder};

impl ShardTable {
    pub fn row_count(&self) -> u32 {
        self.rows.count()
    }

    /// How many rows have a copy in any extent.
    pub fn count_saved(&self) -> u32 {
        self.rows.count_saved()
    }

    /// How many have their latest copy in `extent`.
    pub fn count_saved_in(&self, extent: ExtentId) -> u32 {
        self.rows.count_saved_in(extent)
    }

    /// How many are new, or have changed since they were saved.
    pub fn count_unsaved(&self) -> u32 {
        self.rows.count_unsaved()
    }

    /// Whether [`Self::shrink`] has anything to give back.
    pub fn is_sparse(&self, spare: SpareSlots) -> bool {
        self.rows.is_sparse(spare)
    }

    /// Starts a walk. No row moves until the cursor is dropped.
    pub fn begin_walk(&self) -> RowCursor {
        self.rows.scan()
    }

    /// How many are under way.
    pub fn walks(&self) -> usize {
        self.rows.walks()
    }

    pub fn has_begun(&self, cursor: &RowCursor) -> bool {
        self.rows.has_made(cursor)
    }

    /// The headers that a walk has still to visit. It moves past each one that is taken.
    pub fn next_headers(&self, cursor: &mut RowCursor) -> impl Iterator<Item = &RowHeader> {
        self.rows.resume_headers(cursor)
    }

    /// A walk's next row. It passes over most of those that have not changed after the entry `since`.
    #[inline]
    pub fn next_changed(&self, cursor: &mut RowCursor, since: LogIndex) -> Option<(Slot, Row<'_>)> {
        self.rows.skip_unchanged(cursor, since);
        self.rows.resume(cursor).next()
    }

    /// The headers of about so many `rows`, chosen evenly at random.
    pub fn sample(&self, rows: u32, seed: u64) -> impl Iterator<Item = &RowHeader> {
        self.rows.sample(rows, seed).map(|row| row.header)
    }

    /// Takes rows of `selection` until the block has about `max_bytes`.
    pub fn copy(
        &self,
        cursor: &mut RowCursor,
        selection: &Selection,
        max_bytes: usize,
        mut on_row: impl FnMut(Slot),
    ) -> RowBlock {
        let most_bytes = (cursor.rows_left() * self.row_bytes()) as usize;
        let mut block =
            RowBlockBuilder::new(most_bytes.min(max_bytes.saturating_add(self.row_bytes() as usize)));
        self.rows.select(cursor, selection, |slot, Row { header, words }| {
            block.add(header, words.as_bytes());
            on_row(slot);
            block.bytes() < max_bytes
        });
        block.finish()
    }

    /// Notes that `extent` has the rows that [`Self::copy`] has just taken from these `slots`.
    pub fn mark_saved(&mut self, slots: &[Slot], extent: ExtentId) {
        slots.iter().for_each(|&slot| self.rows.mark_saved(slot, extent));
    }
}
