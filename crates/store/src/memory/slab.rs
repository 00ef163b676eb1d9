//! Fixed-size slots that never move.

use super::pages::{CHUNK_BYTES, Chunk, ChunkAllocator, SMALL_PAGE_BYTES};

/// A growing array of zeroed slots, each aligned to the largest power of two that divides its size.
pub(crate) struct Slab {
    slot_bytes: usize,
    slots_a_chunk: u32,
    /// 2^64 / `slots_a_chunk`, rounded up: multiplying by it divides any slot exactly, and several times as fast.
    reciprocal: u64,
    len: u32,
    chunks: Vec<Chunk>,
    allocator: ChunkAllocator,
}

impl Slab {
    pub fn new(slot_bytes: usize) -> Self {
        let slots_a_chunk = (CHUNK_BYTES / slot_bytes) as u32;
        let reciprocal = u64::MAX / u64::from(slots_a_chunk) + 1;
        Self {
            slot_bytes,
            slots_a_chunk,
            reciprocal,
            len: 0,
            chunks: Vec::new(),
            allocator: ChunkAllocator::default(),
        }
    }

    pub fn len(&self) -> u32 {
        self.len
    }

    /// Adds a slot of zeroes and returns its number.
    #[inline(always)]
    pub fn push(&mut self) -> u32 {
        let slot = self.len;
        self.len = slot.checked_add(1).expect("a slab holds fewer than 2^32 slots");
        if slot.is_multiple_of(self.slots_a_chunk) {
            self.chunks.push(self.allocator.next(&self.chunks));
        }
        slot
    }

    /// Takes the last slot away, and its chunk too if that is now empty.
    pub fn pop(&mut self) {
        self.get_mut(self.len - 1).fill(0);
        self.len -= 1;
        if self.len.is_multiple_of(self.slots_a_chunk) {
            self.chunks.pop();
        }
    }

    #[inline(always)]
    pub fn get(&self, slot: u32) -> &[u8] {
        let (chunk, offset) = self.locate(slot);
        &self.chunks[chunk][offset..offset + self.slot_bytes]
    }

    #[inline(always)]
    pub fn get_mut(&mut self, slot: u32) -> &mut [u8] {
        let (chunk, offset) = self.locate(slot);
        &mut self.chunks[chunk][offset..offset + self.slot_bytes]
    }

    /// Where a slot starts, for prefetching.
    #[inline(always)]
    pub fn address(&self, slot: u32) -> *const u8 {
        let (chunk, offset) = self.locate(slot);
        self.chunks[chunk].as_ptr().wrapping_add(offset)
    }

    #[inline(always)]
    pub fn slot_bytes(&self) -> usize {
        self.slot_bytes
    }

    /// The memory taken, with the chunks that wait for slots.
    pub fn bytes(&self) -> u64 {
        u64::from(self.len) * self.slot_bytes as u64 + self.spare_bytes()
    }

    /// The part of [`Self::bytes`] that holds no slots.
    pub fn spare_bytes(&self) -> u64 {
        let unused_slots = self.chunks.len() * self.slots_a_chunk as usize - self.len as usize;
        let used_bytes = self.len as usize * self.slot_bytes;
        let rest_of_page = used_bytes.next_multiple_of(SMALL_PAGE_BYTES) - used_bytes;
        // The kernel needs a page of its own to map even one slot, which tells with thousands of tiny tables.
        let page_table_bytes = self.chunks.len() * SMALL_PAGE_BYTES;
        (rest_of_page + page_table_bytes + self.allocator.spare_bytes(unused_slots * self.slot_bytes)) as u64
    }

    #[inline(always)]
    fn locate(&self, slot: u32) -> (usize, usize) {
        debug_assert!(slot < self.len);
        let chunk = ((u128::from(slot) * u128::from(self.reciprocal)) >> u64::BITS) as u32;
        (chunk as usize, (slot - chunk * self.slots_a_chunk) as usize * self.slot_bytes)
    }
}
