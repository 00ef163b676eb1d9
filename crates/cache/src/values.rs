//! The floats of the rows in use: for each slot a copy of the row, and a buffer for the steps held back.

use embank_rows::{TableSpec, prefetch};

use crate::directory::{SPARE_SLOTS, Slot};
use crate::pages::Pages;

/// Both are as wide as a row with its optimizer state.
pub(crate) struct Values {
    copies: RowArray,
    buffers: RowArray,
}

struct RowArray {
    width: usize,
    floats: Pages<f32>,
}

impl Values {
    pub fn bytes_per_row(spec: &TableSpec) -> usize {
        2 * spec.row_floats() * size_of::<f32>()
    }

    /// No slots yet. There will be about `capacity`, and with none no step is ever held back.
    pub fn new(spec: &TableSpec, capacity: usize) -> Self {
        let rows = |width| RowArray { width, floats: Pages::new((capacity + SPARE_SLOTS) * width) };
        Self {
            copies: rows(spec.row_floats()),
            buffers: rows(if capacity > 0 { spec.row_floats() } else { 0 }),
        }
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.copies.floats) + size_of_val(&*self.buffers.floats)
    }

    pub fn slack_bytes(&self) -> usize {
        self.copies.floats.slack_bytes() + self.buffers.floats.slack_bytes()
    }

    pub fn grow(&mut self, slots: usize) {
        for RowArray { width, floats } in [&mut self.copies, &mut self.buffers] {
            floats.grow(slots * *width, 0.0);
        }
    }

    pub fn truncate(&mut self, slots: usize) {
        for RowArray { width, floats } in [&mut self.copies, &mut self.buffers] {
            floats.truncate(slots * *width);
        }
    }

    pub fn move_row(&mut self, from: Slot, to: Slot) {
        for RowArray { width, floats } in [&mut self.copies, &mut self.buffers] {
            let from = from as usize * *width;
            floats.copy_within(from..from + *width, to as usize * *width);
        }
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

impl RowArray {
    #[inline]
    fn get(&self, slot: Slot) -> &[f32] {
        &self.floats[slot as usize * self.width..][..self.width]
    }

    #[inline]
    fn get_mut(&mut self, slot: Slot) -> &mut [f32] {
        &mut self.floats[slot as usize * self.width..][..self.width]
    }
}
