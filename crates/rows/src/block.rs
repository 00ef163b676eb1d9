//! Blocks: the floats of many rows in one [`Format`], as a push or an answer carries them.

use zerocopy::IntoBytes;

use crate::compact::{self, Basis, Precision};
use crate::format::{Format, correct_int8, decode_int8, encode_int8, is_int8_correction};

/// Writes a block.
#[derive(Debug)]
pub struct BlockBuilder {
    format: Format,
    bytes: Vec<u8>,
    compact: Option<compact::BlockEncoder>,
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
            bytes: Vec::with_capacity(if is_compact {
                rows * (dim * 3 / 4 + 4) + 48
            } else {
                rows * format.row_bytes(dim)
            }),
            compact: is_compact.then(|| compact::BlockEncoder::new(dim, rows, basis)),
        }
    }

    /// Keeps every compact row near its [`Precision`], as a lookup needs. Gradients take fewer bytes without this, but a
    /// few of them get two or three times the error.
    #[must_use]
    pub fn bounding_each_error(mut self) -> Self {
        self.compact.iter_mut().for_each(|compact| compact.bounds_each_error = true);
        self
    }

    /// Adds a row of finite `floats`. `noise` decides the rounding: give each row new random bits.
    #[inline(always)]
    pub fn add(&mut self, floats: &[f32], precision: Precision, noise: u64) {
        if let Some(compact) = &mut self.compact {
            return compact.add(floats, precision, noise, &mut self.bytes);
        }
        // A cache fills a block for every shard at once, which is more than the processor follows by itself.
        let row_bytes = self.format.row_bytes(floats.len());
        self.bytes
            .spare_capacity_mut()
            .get(2 * row_bytes..3 * row_bytes)
            .into_iter()
            .for_each(crate::prefetch);
        match self.format {
            Format::Int8 => encode_int8(floats, noise, &mut self.bytes),
            _ => self.bytes.extend_from_slice(floats.as_bytes()),
        }
    }

    /// Follows the row of `floats` that was just added with a correction, if it would err by much more than 1% of
    /// its length. That counts as a row of the block: see [`Block::is_correction`]. Only `int8` ever needs one.
    #[inline]
    pub fn correct(&mut self, floats: &[f32], noise: u64) {
        if self.format == Format::Int8 {
            correct_int8(floats, noise, &mut self.bytes);
        }
    }

    /// The size so far. The last few compact rows are not encoded yet, and count as the most that they can take.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.bytes.len() + self.compact.as_ref().map_or(0, |compact| compact.bytes_waiting())
    }

    /// The block's bytes.
    pub fn finish(mut self) -> Vec<u8> {
        if let Some(compact) = &mut self.compact {
            compact.flush(&mut self.bytes);
        }
        self.bytes
    }
}

/// A block, whose bytes may be anything.
#[derive(Clone, Copy, Debug, PartialEq)]
#[allow(missing_docs)]
pub struct Block<'a> {
    pub format: Format,
    pub bytes: &'a [u8],
}

impl<'a> Block<'a> {
    /// How many rows of `dim` floats it has, up to where it is malformed.
    pub fn rows(self, dim: usize) -> usize {
        self.count_rows(dim).0
    }

    /// Whether it is so many `rows` of `dim` floats, and nothing else.
    pub fn is_whole(self, rows: usize, dim: usize) -> bool {
        self.count_rows(dim) == (rows, true)
    }

    /// Whether there is a row with this `number`, which is to be added to the one before it.
    #[inline]
    pub fn is_correction(self, number: usize, dim: usize) -> bool {
        self.format.at_width(dim) == Format::Int8
            && self.bytes.get(number * Format::Int8.row_bytes(dim)..).is_some_and(is_int8_correction)
    }

    /// Decodes its rows of `dim` floats.
    pub fn reader(self, dim: usize) -> BlockReader<'a> {
        BlockReader(match self.format.at_width(dim) {
            Format::F32 => Reader::F32(self.bytes),
            Format::Int8 => Reader::Int8(self.bytes),
            Format::Compact => Reader::Compact(compact::BlockDecoder::new(self.bytes, dim)),
        })
    }

    /// Also says whether nothing follows them.
    fn count_rows(self, dim: usize) -> (usize, bool) {
        match self.format.at_width(dim) {
            Format::Compact => compact::count_rows(self.bytes, dim),
            format => (
                self.bytes.len() / format.row_bytes(dim),
                self.bytes.len().is_multiple_of(format.row_bytes(dim)),
            ),
        }
    }
}

/// Decodes a block from its first row to its last. Rows may be left out.
#[derive(Debug)]
pub struct BlockReader<'a>(Reader<'a>);

#[derive(Debug)]
enum Reader<'a> {
    F32(&'a [u8]),
    Int8(&'a [u8]),
    Compact(compact::BlockDecoder<'a>),
}

impl BlockReader<'_> {
    /// As [`Self::decode`], but it writes to `scratch` only if it does not have the floats anyway.
    #[inline(always)]
    pub fn row<'a>(&'a mut self, number: usize, scratch: &'a mut [f32]) -> &'a [f32] {
        match self {
            Self(Reader::Compact(decoder)) => decoder.row(number),
            other => {
                other.decode(number, scratch);
                scratch
            }
        }
    }

    /// Writes the `floats` of the row with this `number`, which must be below [`Block::rows`].
    #[inline]
    pub fn decode(&mut self, number: usize, floats: &mut [f32]) {
        let dim = floats.len();
        let range = |format: Format| number * format.row_bytes(dim)..(number + 1) * format.row_bytes(dim);
        match &mut self.0 {
            Reader::F32(bytes) => floats.as_mut_bytes().copy_from_slice(&bytes[range(Format::F32)]),
            Reader::Int8(bytes) => decode_int8(&bytes[range(Format::Int8)], floats),
            Reader::Compact(decoder) => floats.copy_from_slice(decoder.row(number)),
        }
    }
}
