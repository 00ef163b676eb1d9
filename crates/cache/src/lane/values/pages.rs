//! Growing arrays in pages of their own.
//!
//! An array from the allocator leaves holes behind as it doubles, and a thousand tables then took half as much
//! again as `bytes`. A mapping takes only the pages that have been written, and gives all of them back.
//!
//! # Why it is sound
//!
//! - `start` points to the beginning of `map`, which is aligned to a page, belongs to this array alone and never
//!   moves. Without a map it dangles, and `len` is 0.
//! - The first `len` items fit in the map, and each has been written.
//! - Items are `Copy`, so none has to be dropped.

#![allow(unsafe_code)]

use std::ops::{Deref, DerefMut};
use std::ptr::NonNull;

use memmap2::{MmapMut, MmapOptions, UncheckedAdvice};

const SMALL_PAGE_BYTES: usize = 4 << 10;
/// As on some ARM systems. Advice that began in the middle of a page would take the whole page.
const LARGEST_SMALL_PAGE_BYTES: usize = 64 << 10;

/// Address space costs nothing, so even a small array gets this much.
const FIRST_BYTES: usize = 256 << 10;
/// At this size an array moves for the last time, to all the address space that it is expected to need. Moving a
/// larger one would pause the trainer, and for a moment hold it twice. From then on it asks for huge pages, without
/// which finding a row's page takes longer than reading the row.
const LARGE_BYTES: usize = 2 << 20;
/// A huge page takes all of its 2 MiB at once. An array that will stay smaller than this would waste too much of one.
const HUGE_PAGES_FROM_BYTES: usize = 16 << 20;

/// An array that is expected to reach some length, and may go beyond it.
pub(crate) struct Pages<T> {
    map: Option<MmapMut>,
    start: NonNull<T>,
    len: usize,
    expected: usize,
}

// SAFETY: it owns its items, as a `Vec` does.
unsafe impl<T: Send> Send for Pages<T> {}
// SAFETY: the same.
unsafe impl<T: Sync> Sync for Pages<T> {}

impl<T: Copy> Pages<T> {
    pub fn new(expected: usize) -> Self {
        const { assert!(size_of::<T>() > 0 && align_of::<T>() <= SMALL_PAGE_BYTES) };
        Self { map: None, start: NonNull::dangling(), len: 0, expected }
    }

    /// Exactly so many copies of `item`.
    pub fn filled(len: usize, item: T) -> Self {
        let mut pages = Self::new(len);
        pages.grow(len, item);
        pages
    }

    /// Makes it at least `len` long.
    #[inline]
    pub fn grow(&mut self, len: usize, filler: T) {
        if len > self.capacity() {
            self.remap(len);
        }
        for i in self.len..len {
            // SAFETY: `i` is below the capacity.
            unsafe { self.start.add(i).write(filler) };
        }
        self.len = self.len.max(len);
    }

    /// Makes it at most `len` long, and gives the pages beyond that back.
    pub fn truncate(&mut self, len: usize) {
        self.len = self.len.min(len);
        let kept = (self.len * size_of::<T>()).next_multiple_of(LARGEST_SMALL_PAGE_BYTES);
        if let Some(map) = self.map.as_ref().filter(|map| kept < map.len()) {
            // SAFETY: those pages hold no item, and `grow` writes each new one. If it fails they merely stay.
            let _ = unsafe { map.unchecked_advise_range(UncheckedAdvice::DontNeed, kept, map.len() - kept) };
        }
    }

    #[inline]
    fn capacity(&self) -> usize {
        self.map.as_ref().map_or(0, |map| map.len() / size_of::<T>())
    }

    /// Moves the items to a mapping with room for at least `len`, which is no fewer than there are.
    #[cold]
    fn remap(&mut self, len: usize) {
        let bytes_of = |items: usize| items.checked_mul(size_of::<T>()).expect("out of address space");
        let (needed, expected) = (bytes_of(len), bytes_of(self.expected));
        let map_anon = |bytes: usize| MmapOptions::new().len(bytes).no_reserve_swap().map_anon();
        let map = match () {
            () if needed <= FIRST_BYTES => map_anon(FIRST_BYTES),
            () if needed <= LARGE_BYTES => map_anon(LARGE_BYTES),
            // A system may refuse to promise so much.
            () if needed <= expected => map_anon(expected).or_else(|_| map_anon(expected.min(2 * needed))),
            () => map_anon(needed.saturating_mul(2)),
        };
        let mut map = map.expect("out of address space");
        // Either kind of page works, so the advice may fail.
        #[cfg(target_os = "linux")]
        let _ = map.advise(if needed > LARGE_BYTES && needed.max(expected) >= HUGE_PAGES_FROM_BYTES {
            memmap2::Advice::HugePage
        } else {
            memmap2::Advice::NoHugePage
        });
        let start = NonNull::from(&mut map[..]).cast::<T>();
        // SAFETY: the new map has room for the items, and does not overlap the old one.
        unsafe { start.copy_from_nonoverlapping(self.start, self.len) };
        (self.map, self.start) = (Some(map), start);
    }
}

impl<T> Deref for Pages<T> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        // SAFETY: see the top of this file.
        unsafe { std::slice::from_raw_parts(self.start.as_ptr(), self.len) }
    }
}

impl<T> DerefMut for Pages<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut [T] {
        // SAFETY: see the top of this file.
        unsafe { std::slice::from_raw_parts_mut(self.start.as_ptr(), self.len) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn items_survive_every_move() {
        let (mut pages, mut plain) = (Pages::new(2 << 20), Vec::new());
        for (round, len) in (1u64..).zip([0, 3, 40_000, 1 << 20, 5 << 20]) {
            pages.grow(len, round);
            plain.resize(len, round);
            assert!(*pages == *plain, "at length {len}");
        }
    }
}
