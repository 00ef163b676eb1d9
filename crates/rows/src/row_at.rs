//! The place of a row in a block, from which it can be decoded without the rows before it.

/// Where a row lies in its block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(Rust, packed(2))]
pub struct RowAt {
    offset: u32,
    /// How many bytes earlier the compact row starts that this one is predicted from, or 0.
    key_distance: u16,
}

impl RowAt {
    #[inline(always)]
    pub(crate) fn new(offset: usize, key_distance: u16) -> Self {
        Self { offset: offset as u32, key_distance }
    }

    #[inline(always)]
    pub(crate) fn offset(self) -> usize {
        self.offset as usize
    }

    #[inline(always)]
    pub(crate) fn key_offset(self) -> usize {
        self.offset() - usize::from(self.key_distance)
    }
}
