//! Fixed-size slots that never move, on huge pages.
//!
//! Each chunk is twice the size of the one before, so a tiny table costs a few hundred bytes and a
//! huge one a few dozen mappings. Mapped memory is only paid for once it is touched.

use std::ops::{Deref, DerefMut};

use memmap2::{MmapMut, MmapOptions};

const LINE_BYTES: usize = 64;
const HUGE_PAGE_BYTES: usize = 2 << 20;

/// A growing array of zeroed slots. Slots are aligned to the largest power of two, up to a cache line,
/// that divides their size.
pub(crate) struct Slab {
    slot_bytes: usize,
    chunks: Vec<Chunk>,
    len: u32,
}

impl Slab {
    pub fn new(slot_bytes: usize) -> Self {
        Self { slot_bytes, chunks: Vec::new(), len: 0 }
    }

    pub fn len(&self) -> u32 {
        self.len
    }

    /// Adds a slot of zeroes and returns its number.
    #[inline]
    pub fn push(&mut self) -> u32 {
        let slot = self.len;
        self.len = slot.checked_add(1).expect("a slab holds fewer than 2^32 slots");
        if self.len.is_power_of_two() {
            self.chunks.push(Chunk::zeroed(self.len as usize * self.slot_bytes));
        }
        slot
    }

    #[inline]
    pub fn get(&self, slot: u32) -> &[u8] {
        let (chunk, offset) = self.locate(slot);
        &self.chunks[chunk][offset..offset + self.slot_bytes]
    }

    #[inline]
    pub fn get_mut(&mut self, slot: u32) -> &mut [u8] {
        let (chunk, offset) = self.locate(slot);
        &mut self.chunks[chunk][offset..offset + self.slot_bytes]
    }

    /// The memory in use, leaving out the untouched rest of the last huge page.
    pub fn bytes(&self) -> u64 {
        u64::from(self.len) * self.slot_bytes as u64
    }

    #[inline]
    fn locate(&self, slot: u32) -> (usize, usize) {
        debug_assert!(slot < self.len);
        let place = slot as usize + 1;
        let chunk = place.ilog2() as usize;
        (chunk, (place - (1 << chunk)) * self.slot_bytes)
    }
}

enum Chunk {
    /// Too small for a huge page. Its first `start` bytes are padding up to a cache line.
    Heap {
        bytes: Vec<u8>,
        start: usize,
    },
    Mapped(MmapMut),
}

impl Chunk {
    fn zeroed(length: usize) -> Self {
        if length < HUGE_PAGE_BYTES {
            let bytes = vec![0; length + LINE_BYTES];
            let start = bytes.as_ptr().addr().wrapping_neg() % LINE_BYTES;
            return Self::Heap { bytes, start };
        }
        // Linux aligns a mapping to huge pages if its length is a multiple of them.
        let length = length.next_multiple_of(HUGE_PAGE_BYTES);
        let pages =
            MmapOptions::new().len(length).no_reserve_swap().map_anon().expect("out of address space");
        // Small pages work too, only more slowly.
        #[cfg(target_os = "linux")]
        let _ = pages.advise(memmap2::Advice::HugePage);
        Self::Mapped(pages)
    }
}

impl Deref for Chunk {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match self {
            Self::Heap { bytes, start } => &bytes[*start..],
            Self::Mapped(pages) => pages,
        }
    }
}

impl DerefMut for Chunk {
    #[inline]
    fn deref_mut(&mut self) -> &mut [u8] {
        match self {
            Self::Heap { bytes, start } => &mut bytes[*start..],
            Self::Mapped(pages) => pages,
        }
    }
}
