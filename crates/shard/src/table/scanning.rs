//! The third of a table's operations: walk over its rows, a block at a time. Also the counts that walks are planned by.

use embank_store::{ExtentId, Place, Row, RowCursor, RowHeader, SavedRows, Selection, Slot, SpareSlots};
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

    pub fn count_free(&self) -> u32 {
        self.rows.count_free()
    }

    /// Starts a walk, which visits each row of the `selection` once however the rows move.
    pub fn begin_walk(&self, selection: Selection) -> RowCursor {
        self.rows.begin_walk(selection)
    }

    /// Starts a walk over the headers. It may leave out those that have changed no earlier than one which is not `is_old`.
    pub fn begin_walk_of_old_rows(&self, is_old: impl Fn(&RowHeader) -> bool) -> RowCursor {
        self.rows.begin_walk_of_old_rows(Selection::Headers, is_old)
    }

    /// Starts a walk over the headers of about so many `rows`, chosen evenly at random.
    pub fn begin_sample(&self, rows: u32, seed: u64) -> RowCursor {
        self.rows.begin_sample(rows, seed)
    }

    pub fn has_begun(&self, cursor: &RowCursor) -> bool {
        self.rows.has_made(cursor)
    }

    /// Shows `visit` a walk's next rows, until it returns false. There may be none although the cursor is not done. If that
    /// [is waiting](RowCursor::is_waiting) for the disk, come back in a later turn.
    #[inline]
    pub fn walk(&self, cursor: &mut RowCursor, mut visit: impl FnMut(Row<'_>) -> bool) {
        self.rows.walk(cursor, |_, row| visit(row));
    }

    /// Takes a walk's next rows, until the block has about `max_bytes`.
    pub fn copy(&self, cursor: &mut RowCursor, max_bytes: usize, mut on_row: impl FnMut(Place)) -> RowBlock {
        let most_bytes = (cursor.rows_left() * self.row_bytes()) as usize;
        let mut block =
            RowBlockBuilder::new(most_bytes.min(max_bytes.saturating_add(self.row_bytes() as usize)));
        self.rows.walk(cursor, |place, Row { header, words }| {
            block.add(header, words.as_bytes());
            on_row(place);
            block.bytes() < max_bytes
        });
        block.finish()
    }

    /// The rows in these `slots`.
    pub fn copy_slots(&self, slots: &[Slot]) -> RowBlock {
        let mut block = RowBlockBuilder::new(slots.len() * self.row_bytes() as usize);
        for Row { header, words } in slots.iter().map(|&slot| self.rows.row(slot)) {
            block.add(header, words.as_bytes());
        }
        block.finish()
    }

    /// Notes where the `rows` are saved that have just been copied from these `places`.
    pub fn mark_saved(&mut self, places: &[Place], rows: SavedRows<'_>) {
        self.rows.add_block(rows, |store, i, row, home| store.mark_saved(row, places[i], home));
    }

    /// Visits all rows at once. Only an [inspection](embank_store::ExtentReads::inspect) can, if some are cold.
    pub(super) fn inspect_all(&self, mut visit: impl FnMut(Place, Row<'_>)) {
        let mut cursor = self.begin_walk(Selection::All);
        while !cursor.is_done() {
            self.rows.walk(&mut cursor, |place, row| {
                visit(place, row);
                true
            });
        }
    }
}
