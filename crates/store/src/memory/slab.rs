//! Fixed-size slots that never move, on huge pages.
//!
//! The first touch of a huge page costs from 0.1 ms, to zero it, up to 20 ms on a virtual machine whose host has
//! to find it. A shard must not wait for that, so chunks are touched beforehand on other threads.

use std::collections::VecDeque;
use std::thread::JoinHandle;

use memmap2::{MmapMut, MmapOptions};

/// Two huge pages, and room for several of the widest slots.
const CHUNK_BYTES: usize = 4 << 20;
const SMALL_PAGE_BYTES: usize = 4096;

/// The most chunks that are made ready before they are needed.
const MAX_CHUNKS_AHEAD: usize = 4;

/// A growing array of zeroed slots, each aligned to the largest power of two that divides its size.
pub(crate) struct Slab {
    slot_bytes: usize,
    slots_a_chunk: u32,
    len: u32,
    chunks: Vec<MmapMut>,
    ahead: VecDeque<JoinHandle<MmapMut>>,
}

impl Slab {
    pub fn new(slot_bytes: usize) -> Self {
        let slots_a_chunk = (CHUNK_BYTES / slot_bytes) as u32;
        Self { slot_bytes, slots_a_chunk, len: 0, chunks: Vec::new(), ahead: VecDeque::new() }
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
            self.grow();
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

    /// The memory in use, leaving out the few chunks that wait for slots.
    pub fn bytes(&self) -> u64 {
        u64::from(self.len) * self.slot_bytes as u64
    }

    #[inline(always)]
    fn locate(&self, slot: u32) -> (usize, usize) {
        debug_assert!(slot < self.len);
        ((slot / self.slots_a_chunk) as usize, (slot % self.slots_a_chunk) as usize * self.slot_bytes)
    }

    #[cold]
    fn grow(&mut self) {
        // A small table stays on small pages, and pays only for those that it touches.
        if self.chunks.is_empty() {
            return self.chunks.push(map(false));
        }
        // The lead grows while chunks are needed before they are ready, and shrinks back to one otherwise.
        let is_late = self.ahead.front().is_some_and(|next| !next.is_finished());
        let lead = if is_late { self.ahead.len() + 2 } else { self.ahead.len().saturating_sub(1) };
        let next = self.ahead.pop_front();
        for _ in self.ahead.len()..lead.clamp(1, MAX_CHUNKS_AHEAD) {
            // Mapped here, one after the other, so that the kernel can merge the mappings.
            let chunk = map(true);
            self.ahead.extend(std::thread::Builder::new().name("touch-pages".into()).spawn(|| touch(chunk)));
        }
        self.chunks.push(next.and_then(|next| next.join().ok()).unwrap_or_else(|| map(true)));
    }
}

fn map(on_huge_pages: bool) -> MmapMut {
    // Linux aligns a mapping to huge pages if its length is a multiple of them.
    let chunk =
        MmapOptions::new().len(CHUNK_BYTES).no_reserve_swap().map_anon().expect("out of address space");
    // Either size of page works, so the advice may fail.
    #[cfg(target_os = "linux")]
    let _ = chunk.advise(if on_huge_pages { memmap2::Advice::HugePage } else { memmap2::Advice::NoHugePage });
    chunk
}

fn touch(mut chunk: MmapMut) -> MmapMut {
    chunk.iter_mut().step_by(SMALL_PAGE_BYTES).for_each(|byte| *std::hint::black_box(byte) = 0);
    chunk
}
