//! A group of rows: its header, and the columns that hold something about each row.

use super::rice::Runs;
use crate::simd::VECTOR;

/// The most rows in a group.
pub(super) const GROUP_ROWS: usize = 32;
/// A group of wide rows is smaller, so that it stays in the processor's first cache.
const GROUP_FLOATS: usize = 4096;
/// The most that a group takes besides its rows: its header, and its columns' orders and last bytes.
pub(super) const MAX_GROUP_BYTES: usize = 24;
/// Of a stream's length in the header.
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

/// Some of a group's rows. It is made without a branch, since the processor could not foresee which they are.
#[derive(Default)]
pub(super) struct RowList {
    rows: Column<u8>,
    len: usize,
}

impl RowList {
    #[inline(always)]
    pub fn of(rows: usize, is_listed: impl Fn(usize) -> bool) -> Self {
        let mut list = Self::default();
        for row in 0..rows.min(GROUP_ROWS) {
            list.rows[list.len % GROUP_ROWS] = row as u8;
            list.len += usize::from(is_listed(row));
        }
        list
    }

    #[inline(always)]
    pub fn len(&self) -> usize {
        self.len
    }

    #[inline(always)]
    pub fn iter(&self) -> impl Iterator<Item = usize> {
        self.rows[..self.len].iter().map(|&row| usize::from(row) % GROUP_ROWS)
    }

    /// The listed rows' entries of a `column`, and then zeros.
    #[inline(always)]
    pub fn pick<T: Copy + Default>(&self, column: &Column<T>) -> Column<T> {
        let mut picked = [T::default(); GROUP_ROWS];
        picked.iter_mut().zip(self.iter()).for_each(|(picked, row)| *picked = column[row]);
        picked
    }
}
