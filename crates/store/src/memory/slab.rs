//! Fixed-size slots. They lie on the heap while they are few, and from then on in chunks, where they never move.

use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::pages::{CHUNK_BYTES, Chunk, ChunkAllocator, SMALL_PAGE_BYTES};

/// A chunk costs a mapping and whole pages. A server has thousands of tables, of which most may be smaller than this.
/// Larger ones would leave holes in the heap as they grow, which nothing counts.
const MAX_SMALL_BYTES: usize = 16 << 10;

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C, align(64))]
struct Line([u8; 64]);

/// A growing array of zeroed slots, each aligned to the largest power of two, up to a cache line, that divides its size.
pub(crate) struct Slab {
    slot_bytes: usize,
    slots_a_chunk: u32,
    /// 2^64 / `slots_a_chunk`, rounded up: multiplying by it divides any slot exactly, and several times as fast.
    reciprocal: u64,
    len: u32,
    /// All slots, as long as there is no chunk.
    small: Vec<Line>,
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
            small: Vec::new(),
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
        if self.chunks.is_empty() {
            self.grow_small();
        } else if slot.is_multiple_of(self.slots_a_chunk) {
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
            self.small = Vec::new();
        }
    }

    /// Gives back the memory that waits for more slots, and keeps none from now on.
    pub fn give_back_spare(&mut self) {
        let in_last_chunk = self.len.saturating_sub(1) % self.slots_a_chunk + 1;
        self.allocator.give_back_spare(self.chunks.last_mut(), in_last_chunk as usize * self.slot_bytes);
    }

    #[inline(always)]
    pub fn get(&self, slot: u32) -> &[u8] {
        let (chunk, offset) = self.locate(slot);
        &self.chunk(chunk)[offset..offset + self.slot_bytes]
    }

    #[inline(always)]
    pub fn get_mut(&mut self, slot: u32) -> &mut [u8] {
        let (chunk, offset) = self.locate(slot);
        let bytes = self.chunks.get_mut(chunk).map_or(self.small.as_mut_bytes(), |chunk| &mut chunk[..]);
        &mut bytes[offset..offset + self.slot_bytes]
    }

    /// Where a slot starts, for prefetching. The first need not exist.
    #[inline(always)]
    pub fn address(&self, slot: u32) -> *const u8 {
        let (chunk, offset) = self.locate(slot);
        self.chunk(chunk).as_ptr().wrapping_add(offset)
    }

    /// Asks memory for its list of chunks.
    #[inline]
    pub fn prefetch(&self) {
        embank_rows::prefetch(self.chunks.get(..1).unwrap_or_default());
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
        if self.chunks.is_empty() {
            return (size_of_val(&self.small[..]) - self.len as usize * self.slot_bytes) as u64;
        }
        let unused_slots = self.chunks.len() * self.slots_a_chunk as usize - self.len as usize;
        let used_bytes = self.len as usize * self.slot_bytes;
        let rest_of_page = used_bytes.next_multiple_of(SMALL_PAGE_BYTES) - used_bytes;
        // The kernel needs a page of its own to map even one slot, which tells with thousands of tiny tables.
        let page_table_bytes = self.chunks.len() * SMALL_PAGE_BYTES;
        (rest_of_page + page_table_bytes + self.allocator.spare_bytes(unused_slots * self.slot_bytes)) as u64
    }

    /// Makes room for the slot that has just been counted, in a slab that has no chunk.
    #[cold]
    fn grow_small(&mut self) {
        let needed_bytes = self.len as usize * self.slot_bytes;
        if needed_bytes > MAX_SMALL_BYTES {
            let (mut chunk, small) = (self.allocator.next(&[]), std::mem::take(&mut self.small));
            let used_bytes = needed_bytes - self.slot_bytes;
            chunk[..used_bytes].copy_from_slice(&small.as_bytes()[..used_bytes]);
            self.chunks.push(chunk);
        } else if needed_bytes > size_of_val(&self.small[..]) {
            let lines = (2 * needed_bytes).min(MAX_SMALL_BYTES).div_ceil(size_of::<Line>());
            self.small.reserve_exact(lines - self.small.len());
            self.small.resize(lines, Line([0; _]));
        }
    }

    #[inline(always)]
    fn chunk(&self, number: usize) -> &[u8] {
        self.chunks.get(number).map_or(self.small.as_bytes(), |chunk| &chunk[..])
    }

    #[inline(always)]
    fn locate(&self, slot: u32) -> (usize, usize) {
        debug_assert!(slot < self.len.max(1));
        let chunk = ((u128::from(slot) * u128::from(self.reciprocal)) >> u64::BITS) as u32;
        (chunk as usize, (slot - chunk * self.slots_a_chunk) as usize * self.slot_bytes)
    }
}
