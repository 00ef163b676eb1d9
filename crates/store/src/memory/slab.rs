//! Fixed-size slots that never move.

use memmap2::MmapMut;

use super::pages::{CHUNK_BYTES, ChunkAllocator};

const MAX_CHUNKS_FREED_IN_PLACE: usize = 16;

/// A growing array of zeroed slots, each aligned to the largest power of two that divides its size.
pub(crate) struct Slab {
    slot_bytes: usize,
    slots_a_chunk: u32,
    len: u32,
    chunks: Vec<MmapMut>,
    allocator: ChunkAllocator,
}

impl Drop for Slab {
    /// Giving gigabytes back to the kernel takes seconds, for which whoever drops a table must not be held up.
    fn drop(&mut self) {
        if self.chunks.len() > MAX_CHUNKS_FREED_IN_PLACE {
            let chunks = std::mem::take(&mut self.chunks);
            // If no thread is to be had, they are freed here instead.
            let _ = std::thread::Builder::new().name("free-pages".into()).spawn(move || drop(chunks));
        }
    }
}

impl Slab {
    pub fn new(slot_bytes: usize) -> Self {
        let slots_a_chunk = (CHUNK_BYTES / slot_bytes) as u32;
        Self { slot_bytes, slots_a_chunk, len: 0, chunks: Vec::new(), allocator: ChunkAllocator::default() }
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
            self.chunks.push(self.allocator.next(self.chunks.len()));
        }
        slot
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

    /// The memory taken, with the chunks that wait for slots.
    pub fn bytes(&self) -> u64 {
        let unused_slots = self.chunks.len() * self.slots_a_chunk as usize - self.len as usize;
        (self.len as usize * self.slot_bytes + self.allocator.spare_bytes(unused_slots * self.slot_bytes))
            as u64
    }

    #[inline(always)]
    fn locate(&self, slot: u32) -> (usize, usize) {
        debug_assert!(slot < self.len);
        ((slot / self.slots_a_chunk) as usize, (slot % self.slots_a_chunk) as usize * self.slot_bytes)
    }
}
