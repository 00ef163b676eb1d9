//! Growing arrays that move only while they are small.
//!
//! Doubling a large one would pause the trainer, and for a moment hold half as much again as
//! `bytes`. They do not ask for huge pages: `journal/worker-speed.md` says why.

use std::ops::{Deref, DerefMut};

use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

/// At this size an array takes all the address space that it is expected to need.
const SMALL_BYTES: usize = 1 << 20;

/// An array that is expected to reach some length, and may go beyond it.
pub(crate) struct Pages<T> {
    items: Vec<T>,
    expected: usize,
}

impl<T: Copy> Pages<T> {
    pub fn new(expected: usize) -> Self {
        Self { items: Vec::new(), expected }
    }

    /// Makes it at least `len` long.
    #[inline]
    pub fn grow(&mut self, len: usize, filler: T) {
        if len > self.items.capacity() && len * size_of::<T>() >= SMALL_BYTES {
            // Address space costs nothing until it is touched, but a system may refuse to promise it.
            let mut larger = Vec::new();
            let _ = larger.try_reserve_exact(self.expected);
            larger.reserve_exact(len.max(2 * self.items.len()));
            larger.extend_from_slice(&self.items);
            self.items = larger;
        }
        if len > self.items.len() {
            self.items.resize(len, filler);
        }
    }

    /// Makes it at most `len` long, and frees the rest.
    pub fn truncate(&mut self, len: usize) {
        self.items.truncate(len);
        self.items.shrink_to_fit();
    }
}

impl<T> Deref for Pages<T> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        &self.items
    }
}

impl<T> DerefMut for Pages<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut [T] {
        &mut self.items
    }
}

/// Lines of `dim` floats, starting on a cache line.
pub(crate) struct RowArray {
    dim: usize,
    blocks: Pages<Block>,
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C, align(64))]
struct Block([f32; Block::FLOATS]);

impl Block {
    const FLOATS: usize = 16;
}

impl RowArray {
    pub fn new(dim: usize, expected: usize) -> Self {
        Self { dim, blocks: Pages::new((expected * dim).div_ceil(Block::FLOATS)) }
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.blocks)
    }

    #[inline]
    pub fn grow(&mut self, rows: usize) {
        self.blocks.grow((rows * self.dim).div_ceil(Block::FLOATS), Block([0.0; Block::FLOATS]));
    }

    pub fn truncate(&mut self, rows: usize) {
        self.blocks.truncate((rows * self.dim).div_ceil(Block::FLOATS));
    }

    pub fn move_row(&mut self, from: u32, to: u32) {
        let floats: &mut [f32] = zerocopy::transmute_mut!(&mut *self.blocks);
        floats.copy_within(from as usize * self.dim..(from as usize + 1) * self.dim, to as usize * self.dim);
    }

    #[inline]
    pub fn get(&self, row: u32) -> &[f32] {
        let floats: &[f32] = zerocopy::transmute_ref!(&*self.blocks);
        &floats[row as usize * self.dim..][..self.dim]
    }

    #[inline]
    pub fn get_mut(&mut self, row: u32) -> &mut [f32] {
        let floats: &mut [f32] = zerocopy::transmute_mut!(&mut *self.blocks);
        &mut floats[row as usize * self.dim..][..self.dim]
    }
}
