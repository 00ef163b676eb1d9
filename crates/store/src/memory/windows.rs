//! The side table of open windows. Only contended rows have one, so it is kept out of the rows.
//!
//! Whether a window is open depends on its row and the log alone: it lapses once the log has carried a set
//! number of rows. Which slot it has, and when a lapsed slot is reused, can then differ between replicas
//! without their results differing. A CLOCK hand reuses lapsed slots, so the table stays within
//! about 8/7 of the most windows that were open at once.

use embank_rows::{Version, prefetch_at};
use embank_staleness::Window;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use super::slab::Slab;
use super::{MAX_PREFETCH_BYTES, Slot, for_each_wanted};

/// How many slots the hand tries before the table grows instead.
const CLOCK_TRIES: usize = 8;

/// Where a row's window may be: one more than its slot, or 0. Another row may have taken the slot since.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(transparent)]
pub struct WindowSlot(u32);

impl WindowSlot {
    /// The row has no window.
    pub const NONE: Self = Self(0);
    /// In a block, marks a row whose window travels with it.
    pub const IN_BLOCK: Self = Self(1);

    #[inline]
    fn slot(self) -> Option<u32> {
        self.0.checked_sub(1)
    }
}

/// All of a window but its floats.
#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C, packed)]
pub struct WindowHeader {
    /// The row's version before the window's first push.
    pub opened: Version,
    /// It is open until the log has carried this many rows for its table.
    pub lapses_at: u64,
    /// The learning rate of its step.
    pub lr: f32,
}

impl From<WindowHeader> for Window {
    fn from(header: WindowHeader) -> Self {
        Self { opened: header.opened, lr: header.lr }
    }
}

/// One table's windows.
pub struct Windows {
    /// Apart from the floats, so that the hand sweeps densely packed memory.
    headers: Vec<(Slot, WindowHeader)>,
    floats: Slab,
    hand: usize,
}

impl Windows {
    /// No windows yet, of `floats` each.
    pub fn new(floats: usize) -> Self {
        Self { headers: Vec::new(), floats: Slab::new(floats * size_of::<f32>()), hand: 0 }
    }

    /// The memory taken.
    pub fn bytes(&self) -> u64 {
        self.floats.bytes() + size_of_val(&self.headers[..]) as u64
    }

    /// The window of `row`, if it is still open now that the log has carried `rows_pushed` rows.
    #[inline]
    pub fn get(&self, at: WindowSlot, row: Slot, rows_pushed: u64) -> Option<WindowHeader> {
        let header = self.headers[self.owned(at, row)?].1;
        (rows_pushed < header.lapses_at).then_some(header)
    }

    /// Gives `row` a new window in place of any that it had `at`. The caller fills its floats.
    #[inline]
    pub fn open(&mut self, at: WindowSlot, row: Slot, header: WindowHeader, rows_pushed: u64) -> WindowSlot {
        let slot = self.owned(at, row).unwrap_or_else(|| self.vacant(rows_pushed));
        self.headers[slot] = (row, header);
        WindowSlot(slot as u32 + 1)
    }

    /// Closes the window of `row`, if it has one.
    #[inline]
    pub fn close(&mut self, at: WindowSlot, row: Slot) {
        if let Some(slot) = self.owned(at, row) {
            self.headers[slot].1.lapses_at = 0;
        }
    }

    /// Notes that a row, whose window may be `at` this slot, has moved.
    pub(super) fn follow_row(&mut self, at: WindowSlot, from: Slot, to: Slot) {
        if let Some(slot) = self.owned(at, from) {
            self.headers[slot].0 = to;
        }
    }

    /// The floats of an open window.
    #[inline]
    pub fn floats(&self, at: WindowSlot) -> &[f32] {
        FromBytes::ref_from_bytes(self.floats.get(at.0 - 1)).expect("slots are aligned")
    }

    /// The floats of an open window.
    #[inline]
    pub fn floats_mut(&mut self, at: WindowSlot) -> &mut [f32] {
        FromBytes::mut_from_bytes(self.floats.get_mut(at.0 - 1)).expect("slots are aligned")
    }

    /// Starts loading the windows of up to a burst of rows.
    #[inline]
    pub(super) fn prefetch_all(&self, windows: impl Iterator<Item = WindowSlot>) {
        for_each_wanted(windows.map(|WindowSlot(at)| (at.wrapping_sub(1), at != 0)), |slot| {
            self.prefetch(slot)
        });
    }

    #[inline(always)]
    fn prefetch(&self, slot: u32) {
        prefetch_at(
            std::ptr::from_ref(&self.headers[slot as usize]).cast(),
            size_of::<(Slot, WindowHeader)>(),
        );
        prefetch_at(self.floats.address(slot), self.floats.slot_bytes().min(MAX_PREFETCH_BYTES));
    }

    #[inline]
    fn owned(&self, at: WindowSlot, row: Slot) -> Option<usize> {
        at.slot().map(|slot| slot as usize).filter(|&slot| self.headers[slot].0 == row)
    }

    fn vacant(&mut self, rows_pushed: u64) -> usize {
        // Whether the hand finds a slot or the table grows, one of the next few is about to be filled.
        if self.hand + CLOCK_TRIES < self.headers.len()
            && self.headers[self.hand + CLOCK_TRIES].1.lapses_at <= rows_pushed
        {
            self.prefetch((self.hand + CLOCK_TRIES) as u32);
        }
        for _ in 0..CLOCK_TRIES.min(self.headers.len()) {
            self.hand = if self.hand + 1 < self.headers.len() { self.hand + 1 } else { 0 };
            if self.headers[self.hand].1.lapses_at <= rows_pushed {
                return self.hand;
            }
        }
        self.headers.push((Slot(0), WindowHeader::default()));
        self.floats.push() as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_endless_stream_of_windows_reuses_lapsed_slots_and_no_others() {
        let mut windows = Windows::new(1);
        let mut slots = Vec::new();
        for rows_pushed in 0..200_000u64 {
            let header =
                WindowHeader { opened: Version(rows_pushed), lapses_at: rows_pushed + 1000, lr: 1.0 };
            slots.push(windows.open(WindowSlot::NONE, Slot(rows_pushed as u32), header, rows_pushed));
            for (age, is_open) in [(999, true), (1000, false), (5000, false)] {
                if let Some(row) = rows_pushed.checked_sub(age) {
                    assert_eq!(
                        windows.get(slots[row as usize], Slot(row as u32), rows_pushed).is_some(),
                        is_open
                    );
                }
            }
        }
        assert!(windows.headers.len() <= 1200, "{}", windows.headers.len());
    }
}
