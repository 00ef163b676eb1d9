//! The floats of the rows in use: for each slot a copy of the row, and a buffer for the steps held back.

use embank_rows::{TableSpec, prefetch};

use crate::directory::{SPARE_SLOTS, Slot};
use crate::pages::RowArray;

/// Both are as wide as a row with its optimizer state.
pub(crate) struct Values {
    copies: RowArray,
    buffers: RowArray,
}

impl Values {
    pub fn bytes_per_row(spec: &TableSpec) -> usize {
        2 * spec.row_floats() * size_of::<f32>()
    }

    /// No slots yet. There will be about `capacity`, and with none no step is ever held back.
    pub fn new(spec: &TableSpec, capacity: usize) -> Self {
        let rows = |floats| RowArray::new(floats, capacity + SPARE_SLOTS);
        Self {
            copies: rows(spec.row_floats()),
            buffers: rows(if capacity > 0 { spec.row_floats() } else { 0 }),
        }
    }

    pub fn bytes(&self) -> usize {
        self.copies.bytes() + self.buffers.bytes()
    }

    pub fn grow(&mut self, slots: usize) {
        self.copies.grow(slots);
        self.buffers.grow(slots);
    }

    pub fn truncate(&mut self, slots: usize) {
        self.copies.truncate(slots);
        self.buffers.truncate(slots);
    }

    pub fn move_row(&mut self, from: Slot, to: Slot) {
        self.copies.move_row(from, to);
        self.buffers.move_row(from, to);
    }

    #[inline]
    pub fn copy(&self, slot: Slot) -> &[f32] {
        self.copies.get(slot)
    }

    #[inline]
    pub fn buffer(&self, slot: Slot) -> &[f32] {
        self.buffers.get(slot)
    }

    /// The copy and the buffer.
    #[inline]
    pub fn both_mut(&mut self, slot: Slot) -> (&mut [f32], &mut [f32]) {
        (self.copies.get_mut(slot), self.buffers.get_mut(slot))
    }

    #[inline]
    pub fn prefetch_copy(&self, slot: Option<&Slot>) {
        if let Some(&slot) = slot {
            prefetch(self.copy(slot));
        }
    }
}
