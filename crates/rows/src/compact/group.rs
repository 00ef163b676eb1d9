//! A group of rows: its header, and the columns that hold something about each row.

use std::num::NonZero;
use std::ops::BitAnd;

use super::rice::Runs;
use crate::simd::VECTOR;

/// The most rows in a group.
pub(super) const GROUP_ROWS: usize = 32;
/// A group of wide rows is smaller, so that it stays in the processor's first cache.
const GROUP_FLOATS: usize = 4096;
/// The most that a group takes besides its rows: its header, and its columns' orders and last bytes.
pub(super) const MAX_GROUP_BYTES: usize = 24;
/// How many bits a stream's length takes in the header.
const LENGTH_BITS: usize = 13;

/// Something about each row of a group.
pub(super) type Column<T> = [T; GROUP_ROWS];

/// What a row is predicted from.
pub(super) mod prediction {
    /// The block's directions, if it has any. Such a row is a key.
    pub const DIRECTIONS: u16 = 0;
    /// The last key.
    pub const KEY: u16 = 1;
    /// The row is all zeros.
    pub const NONE: u16 = 2;
}

/// Rows are padded with zeros to whole vectors.
#[inline(always)]
pub(super) fn stride(dim: usize) -> usize {
    dim.next_multiple_of(VECTOR)
}

#[inline(always)]
pub(super) fn most_rows(dim: usize) -> usize {
    (GROUP_FLOATS / stride(dim)).min(GROUP_ROWS)
}

/// Columns, of which the first so many `rows` count.
#[inline(always)]
pub(super) fn columns(rows: usize) -> Runs {
    Runs { count: rows, stride: GROUP_ROWS }
}

/// A group as it lies in a block.
pub(super) struct Group<'a> {
    pub rows: usize,
    pub lows: &'a [u8],
    pub unary: &'a [u8],
}

impl<'a> Group<'a> {
    pub fn header(rows: usize, [lows, unary]: [usize; 2]) -> [u8; 4] {
        assert!((lows | unary) >> LENGTH_BITS == 0, "no float takes two bytes");
        (((rows << LENGTH_BITS | unary) << LENGTH_BITS | lows) as u32).to_le_bytes()
    }

    /// Takes a group of rows of `dim` floats from the front of `bytes`, unless it is malformed.
    #[inline]
    pub fn take(bytes: &mut &'a [u8], dim: usize) -> Option<Self> {
        let (&header, rest) = bytes.split_first_chunk()?;
        let field = |i| (u32::from_le_bytes(header) as usize >> (i * LENGTH_BITS)) % (1 << LENGTH_BITS);
        let rows = Some(field(2)).filter(|rows| (1..=most_rows(dim)).contains(rows))?;
        let (lows, rest) = rest.split_at_checked(field(0))?;
        let (unary, rest) = rest.split_at_checked(field(1))?;
        *bytes = rest;
        Some(Self { rows, lows, unary })
    }
}

/// Some of a group's rows, a bit for each. It iterates over them in order.
#[derive(Clone, Copy)]
pub(super) struct RowSet(pub u32);

impl RowSet {
    #[inline(always)]
    pub fn first(count: usize) -> Self {
        Self(((1u64 << count.min(GROUP_ROWS)) - 1) as u32)
    }

    /// The others among the first `count` rows.
    #[inline(always)]
    pub fn others(self, count: usize) -> Self {
        Self(!self.0) & Self::first(count)
    }

    #[inline(always)]
    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    /// One more than the last of these rows, or 0 if there is none.
    #[inline(always)]
    pub fn end(self) -> usize {
        (u32::BITS - self.0.leading_zeros()) as usize
    }
}

impl BitAnd for RowSet {
    type Output = Self;

    #[inline(always)]
    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl Iterator for RowSet {
    type Item = usize;

    #[inline(always)]
    fn next(&mut self) -> Option<usize> {
        let row = NonZero::new(self.0)?.trailing_zeros();
        self.0 &= self.0 - 1;
        Some(row as usize)
    }
}
