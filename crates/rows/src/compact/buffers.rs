//! The memory in which a block is encoded or decoded.

use std::cell::Cell;
use std::ops::{Deref, DerefMut};

use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use super::rice::{RiceReader, RiceWriter};
use crate::simd::VECTOR;

/// No result depends on what an earlier block has left in them. They take at most about 300 kB.
#[derive(Debug, Default)]
pub(super) struct Buffers {
    /// The last key before the current group, and then that group's rows.
    pub key_and_rows: Floats,
    pub directions: Floats,
    pub residuals: Floats,
    /// A vector for each row of a group, whose lanes are then added up.
    pub lanes: Floats,
    pub ranks: Vec<u16>,
    pub writer: RiceWriter,
    pub reader: RiceReader,
}

thread_local! {
    static SPARE: Cell<Option<Box<Buffers>>> = const { Cell::new(None) };
}

/// The buffers that this thread's last block used. For a block of a few dozen rows, new ones would cost more than the rows.
#[derive(Debug)]
pub(super) struct Borrowed(Option<Box<Buffers>>);

impl Borrowed {
    pub fn new() -> Self {
        let mut buffers = SPARE.take().unwrap_or_default();
        buffers.key_and_rows.0.clear();
        buffers.directions.0.clear();
        Self(Some(buffers))
    }
}

impl Drop for Borrowed {
    fn drop(&mut self) {
        _ = SPARE.try_with(|spare| spare.set(self.0.take()));
    }
}

impl Deref for Borrowed {
    type Target = Buffers;

    #[inline(always)]
    fn deref(&self) -> &Buffers {
        self.0.as_ref().expect("they go back only when dropped")
    }
}

impl DerefMut for Borrowed {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut Buffers {
        self.0.as_mut().expect("they go back only when dropped")
    }
}

/// Rows of whole vectors, aligned so that none straddles two cache lines.
#[derive(Debug, Default)]
pub(super) struct Floats(Vec<Vector>);

#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C, align(64))]
struct Vector([f32; VECTOR]);

impl Floats {
    /// The first so many floats. Those that it did not have yet are 0.
    #[inline(always)]
    pub fn first(&mut self, floats: usize) -> &mut [f32] {
        let vectors = room(&mut self.0, floats / VECTOR).as_mut_bytes();
        &mut <[f32]>::mut_from_bytes(vectors).expect("vectors are floats")[..floats]
    }
}

/// The first so many items of a buffer that only grows.
#[inline(always)]
pub(super) fn room<T: Copy + Default>(buffer: &mut Vec<T>, len: usize) -> &mut [T] {
    #[cold]
    fn grow<T: Copy + Default>(buffer: &mut Vec<T>, len: usize) {
        buffer.resize(len, T::default());
    }
    if buffer.len() < len {
        grow(buffer, len);
    }
    &mut buffer[..len]
}
