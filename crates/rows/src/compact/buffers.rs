//! The memory in which a block is encoded or decoded.

use std::cell::Cell;
use std::ops::{Deref, DerefMut};

use super::group::stride;
use super::rice::{RiceReader, RiceWriter};
use crate::aligned::AlignedFloats;

/// No result depends on what an earlier block has left in them. They take at most about 300 kB.
#[derive(Debug, Default)]
pub(super) struct Buffers {
    /// The last key before the current group, and then that group's rows.
    pub key_and_rows: AlignedFloats,
    pub directions: AlignedFloats,
    pub residuals: AlignedFloats,
    /// A vector for each row of a group, whose lanes are then added up.
    pub lanes: AlignedFloats,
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
    /// For rows of `dim` floats. The key is zeros, and so is whatever pads a row or a direction.
    pub fn new(dim: usize) -> Self {
        let mut buffers = SPARE.take().unwrap_or_default();
        if dim == stride(dim) {
            buffers.key_and_rows.first(dim).fill(0.0);
        } else {
            buffers.key_and_rows.clear();
            buffers.directions.clear();
        }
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
