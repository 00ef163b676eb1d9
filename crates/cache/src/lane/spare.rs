//! The lists of one shard's step, kept for the next shard's.
//!
//! The allocator would hand out memory that has long left the processor's caches, or for a large list new pages.

use super::directory::Slot;
use super::joint::{Row, Source};
use super::values::kernels::HeldRow;

/// The list of one huge batch is not kept.
const MOST_BYTES: usize = 2 << 20;

/// One list of each kind.
#[derive(Default)]
pub(crate) struct SpareLists {
    pub joint_rows: Spare<Row>,
    pub sources: Spare<Source>,
    pub slots: Spare<Slot>,
    pub starts: Spare<u32>,
    pub held: Spare<HeldRow>,
    pub listed: Spare<(Slot, u64)>,
}

pub(crate) struct Spare<T>(Vec<T>);

impl<T> Default for Spare<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> Spare<T> {
    /// An empty list with room for so many `items`, and not for much more than twice that.
    #[inline]
    pub fn take(&mut self, items: usize) -> Vec<T> {
        let spare = std::mem::take(&mut self.0);
        match (items..=2 * items + 16).contains(&spare.capacity()) {
            true => spare,
            // Shards' lists differ a little, and this one should do for the next.
            false => Vec::with_capacity(items + (items / 2).min(4 * items.isqrt())),
        }
    }

    #[inline]
    pub fn keep(&mut self, mut list: Vec<T>) {
        list.clear();
        self.0 = if list.capacity() * size_of::<T>() <= MOST_BYTES { list } else { Vec::new() };
    }
}
