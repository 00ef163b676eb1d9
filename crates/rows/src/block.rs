//! Blocks: the floats of many rows in one [`Format`], as a push or an answer carries them.

use zerocopy::IntoBytes;

use crate::compact::{self, Basis, Precision};
use crate::format::{Format, decode_int8, encode_int8};
use crate::row_at::RowAt;

/// Writes a block.
#[derive(Debug)]
pub struct BlockBuilder {
    format: Format,
    bytes: Vec<u8>,
    compact: Option<Box<compact::BlockEncoder>>,
}

impl BlockBuilder {
    /// The most that a block takes besides [`Format::row_bytes`] for each row.
    pub const MAX_HEADER_BYTES: usize = compact::MAX_HEADER_BYTES;

    /// For about so many `rows` of `dim` floats. A compact block takes from `basis` what pays for that many.
    pub fn new(format: Format, dim: usize, rows: usize, basis: &Basis) -> Self {
        let format = format.at_width(dim);
        let is_compact = format == Format::Compact;
        Self {
            format,
            bytes: Vec::with_capacity(rows * if is_compact { dim / 2 + 4 } else { format.row_bytes(dim) }),
            compact: is_compact.then(|| Box::new(compact::BlockEncoder::new(dim, rows, basis))),
        }
    }

    /// Adds a row of finite `floats`. `noise` decides the rounding: give each row new random bits.
    #[inline(always)]
    pub fn add(&mut self, floats: &[f32], precision: Precision, noise: u64) -> RowAt {
        let at = RowAt::new(self.bytes.len(), 0);
        // A cache fills a block for every shard at once, which is more than the processor follows by itself.
        let row_bytes = self.format.row_bytes(floats.len());
        self.bytes
            .spare_capacity_mut()
            .get(2 * row_bytes..3 * row_bytes)
            .into_iter()
            .for_each(crate::prefetch);
        match &mut self.compact {
            Some(compact) => return compact.add(floats, precision, noise, &mut self.bytes),
            None if self.format == Format::Int8 => encode_int8(floats, noise, &mut self.bytes),
            None => self.bytes.extend_from_slice(floats.as_bytes()),
        }
        at
    }

    /// The rows so far.
    #[inline]
    pub fn block(&self) -> Block<'_> {
        Block { format: self.format, bytes: &self.bytes }
    }

    /// The block's bytes.
    pub fn finish(self) -> Vec<u8> {
        self.bytes
    }
}

/// Reads a block, whose bytes may be anything.
#[derive(Clone, Copy, Debug, PartialEq)]
#[allow(missing_docs)]
pub struct Block<'a> {
    pub format: Format,
    pub bytes: &'a [u8],
}

impl<'a> Block<'a> {
    /// Where each row of `dim` floats lies. Stops early where the block is malformed.
    #[inline]
    pub fn rows(self, dim: usize) -> BlockRows<'a> {
        let (row_bytes, header_bytes) = match self.format.at_width(dim) {
            Format::Compact => (None, compact::header_bytes(self.bytes, dim).unwrap_or(self.bytes.len())),
            format => (Some(format.row_bytes(dim)), 0),
        };
        BlockRows {
            row_bytes,
            block_bytes: self.bytes.len(),
            rest: &self.bytes[header_bytes..],
            key_offset: None,
        }
    }

    /// Whether it is so many `rows` of `dim` floats, and nothing else.
    pub fn is_whole(self, rows: usize, dim: usize) -> bool {
        let mut found = self.rows(dim);
        match found.row_bytes {
            Some(row_bytes) => self.bytes.len() == rows * row_bytes,
            None => found.by_ref().count() == rows && found.rest.is_empty(),
        }
    }

    /// Reads the row that [`Self::rows`] or [`BlockBuilder::add`] gave this place for.
    #[inline]
    pub fn decode(self, at: RowAt, floats: &mut [f32]) {
        let (dim, rest) = (floats.len(), &self.bytes[at.offset()..]);
        match self.format.at_width(dim) {
            Format::F32 => floats.as_mut_bytes().copy_from_slice(&rest[..Format::F32.row_bytes(dim)]),
            Format::Int8 => decode_int8(&rest[..Format::Int8.row_bytes(dim)], floats),
            Format::Compact => compact::decode(self.bytes, at, floats),
        }
    }
}

/// The iterator of [`Block::rows`].
#[derive(Clone, Debug)]
pub struct BlockRows<'a> {
    /// If all rows are of one length.
    row_bytes: Option<usize>,
    block_bytes: usize,
    rest: &'a [u8],
    key_offset: Option<usize>,
}

impl Iterator for BlockRows<'_> {
    type Item = RowAt;

    #[inline]
    fn next(&mut self) -> Option<RowAt> {
        let (offset, mut rest) = (self.block_bytes - self.rest.len(), self.rest);
        let key_distance = match self.row_bytes {
            Some(row_bytes) => rest.split_off(..row_bytes).map(|_| 0)?,
            None if compact::take_row(&mut rest)? => (offset - self.key_offset?).try_into().ok()?,
            None => {
                self.key_offset = Some(offset);
                0
            }
        };
        self.rest = rest;
        Some(RowAt::new(offset, key_distance))
    }
}
