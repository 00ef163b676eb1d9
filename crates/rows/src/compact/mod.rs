//! The `compact` format: a row is rotated at random, and then quantised to between 1 and 8 bits a float.
//!
//! The quantiser adds a random dither before it rounds, and the decoder takes the same dither off again. Both
//! derive it from the row's `noise`. The error is then uniform within half a level whatever the row holds, so
//! the format is unbiased by construction. The rotation only makes the error smaller.
//!
//! | Byte | Holds |
//! |---|---|
//! | 0 | The exponent of the largest rotated float. 0 stands for a row of zeros, and nothing follows |
//! | 1 | Five bits of that float's mantissa, rounded up; then the bits a float, less one |
//! | 2.. | The codes |

mod packing;
mod rotation;
#[cfg(test)]
mod tests;

use self::packing::{pack, packed_bytes, unpack};
use self::rotation::{rotate, rotate_back};
use crate::format::ROUNDER;
use crate::ids::mix;
use crate::optimizer::MAX_PUSHED_GRADIENT;
use crate::simd::{largest_magnitude, mean_of, random_bits, unit, vectorised};

const HEADER_BYTES: usize = 2;
/// The bits of an `f32` that the header leaves out.
const CUT_MANTISSA_BITS: u32 = 18;

/// Larger floats saturate, so that no sum overflows. It is above the sum of 64 of the largest gradients.
const MAX_FLOAT: f32 = 1e14;
/// What a rotation of the widest row can make of that, rounded up to a power of two.
const MAX_RANGE: f32 = (1u64 << 55) as f32;
/// Smaller rows are quantised as if they were this large, which keeps the arithmetic clear of subnormals.
const MIN_RANGE: f32 = 1e-30;
/// No row that [`encoded_bytes`] accepts decodes to a larger float: twice its range, rotated back.
pub(crate) const MAX_DECODED: f32 = 2.0 * MAX_RANGE * (crate::MAX_DIM.isqrt() + 1) as f32;
const _: () = assert!(MAX_DECODED <= MAX_PUSHED_GRADIENT);

/// How finely [`crate::Format::Compact`] encodes a row. The other formats have one precision.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Precision {
    /// So many bits a float, from 1 to 8.
    Bits(u32),
    /// A row whose root mean square is `s` times `unit` gets `1 + floor(log2 s)` bits, up to 8. Large and small
    /// rows then have about the same absolute error.
    #[allow(missing_docs, reason = "the variant's comment covers it")]
    Variable {
        unit: f32,
        /// The fewest bits that a row is sent with.
        least_bits: u32,
        /// A row that is due fewer is sent only with a probability in proportion to its size, and scaled
        /// up to make up for that. Otherwise it is sent as zeros.
        may_skip: bool,
    },
}

impl Precision {
    /// As fine as `int8`.
    pub const FINEST: Self = Self::Bits(8);

    /// The bits for `floats` and the factor to scale them by, or nothing if they are skipped.
    #[inline(always)]
    fn choose(self, floats: &[f32], noise: u64) -> Option<(u32, f32)> {
        let (size, least_bits, may_skip) = match self {
            Self::Bits(bits) => return Some((bits.clamp(1, 8), 1.0)),
            Self::Variable { unit, least_bits, may_skip } => {
                (mean_of(floats, |x| x * x).sqrt() / unit, least_bits.clamp(1, 8), may_skip)
            }
        };
        let chance = size / (1 << (least_bits - 1)) as f32;
        if may_skip && chance < 1.0 {
            // The draw has 24 bits, so no chance is really smaller than this.
            let scale = chance.max(f32::EPSILON / 2.0).recip();
            return (unit(mix(noise) as u32) < chance).then_some((least_bits, scale));
        }
        // A size that is not finite, as when there is no unit yet, has the largest exponent.
        let exponent = size.abs().to_bits() >> 23;
        Some((exponent.saturating_sub(126).clamp(least_bits, 8), 1.0))
    }
}

/// The most that a row of `dim` floats takes.
#[inline]
pub(crate) fn max_bytes(dim: usize) -> usize {
    HEADER_BYTES + dim
}

/// The length of the row that `bytes` start with, unless its header is cut short or out of range.
#[inline]
pub(crate) fn encoded_bytes(bytes: &[u8], dim: usize) -> Option<usize> {
    if *bytes.first()? == 0 {
        return Some(1);
    }
    let Grid { range, bits } = Grid::from_header(*bytes.first_chunk()?);
    (range <= MAX_RANGE).then(|| HEADER_BYTES + packed_bytes(dim, bits))
}

/// Appends finite `floats` to `out`.
#[inline]
pub(crate) fn encode(floats: &[f32], precision: Precision, noise: u64, out: &mut Vec<u8>) {
    vectorised!({ encode_portably(floats, precision, noise, out) })
}

/// Reads a row of [`encoded_bytes`], with the `noise` that it was encoded with.
#[inline]
pub(crate) fn decode(row: &[u8], noise: u64, floats: &mut [f32]) {
    vectorised!({ decode_portably(row, noise, floats) })
}

#[inline(always)]
fn encode_portably(floats: &[f32], precision: Precision, noise: u64, out: &mut Vec<u8>) {
    let Some((bits, scale)) = precision.choose(floats, noise) else { return out.push(0) };
    with_scratch(
        floats.len(),
        noise,
        #[inline(always)]
        |rotated, random, codes| {
            for (rotated, x) in rotated.iter_mut().zip(floats) {
                *rotated = (x * scale).clamp(-MAX_FLOAT, MAX_FLOAT);
            }
            rotate(rotated, random);
            let largest = largest_magnitude(rotated);
            if largest == 0.0 {
                return out.push(0);
            }
            let grid = Grid::covering(largest, bits);
            let (per_level, top) = (grid.level().recip(), grid.top_code());
            for ((code, x), &bits) in codes.as_flattened_mut().iter_mut().zip(&*rotated).zip(random) {
                let position = x * per_level + (top / 2.0 + dither(bits));
                *code = (position.clamp(0.0, top) + ROUNDER).to_bits() as u8;
            }
            let end = out.len() + HEADER_BYTES + packed_bytes(floats.len(), bits);
            out.extend_from_slice(&grid.header());
            pack(codes, bits, out);
            out.truncate(end);
        },
    );
}

#[inline(always)]
fn decode_portably(row: &[u8], noise: u64, floats: &mut [f32]) {
    let Some((&header, packed)) = row.split_first_chunk() else { return floats.fill(0.0) };
    let grid = Grid::from_header(header);
    with_scratch(
        floats.len(),
        noise,
        #[inline(always)]
        |rotated, random, codes| {
            unpack(packed, grid.bits, codes);
            let (level, top) = (grid.level(), grid.top_code());
            for ((x, &code), &bits) in rotated.iter_mut().zip(codes.as_flattened()).zip(random) {
                *x = (f32::from(code) - (top / 2.0 + dither(bits))) * level;
            }
            rotate_back(rotated, random);
            floats.copy_from_slice(rotated);
        },
    );
}

/// `1 << bits` evenly spaced values from `-range` to `range`.
#[derive(Clone, Copy)]
struct Grid {
    range: f32,
    bits: u32,
}

impl Grid {
    /// The narrowest grid that reaches `largest` and that a header can describe.
    #[inline(always)]
    fn covering(largest: f32, bits: u32) -> Self {
        let range = largest.max(MIN_RANGE).to_bits().next_multiple_of(1 << CUT_MANTISSA_BITS);
        Self { range: f32::from_bits(range), bits }
    }

    #[inline(always)]
    fn from_header(header: [u8; HEADER_BYTES]) -> Self {
        let header = u32::from(u16::from_be_bytes(header));
        Self { range: f32::from_bits(header >> 3 << CUT_MANTISSA_BITS), bits: (header & 7) + 1 }
    }

    #[inline(always)]
    fn header(self) -> [u8; HEADER_BYTES] {
        ((self.range.to_bits() >> CUT_MANTISSA_BITS << 3 | (self.bits - 1)) as u16).to_be_bytes()
    }

    #[inline(always)]
    fn top_code(self) -> f32 {
        ((1 << self.bits) - 1) as f32
    }

    /// The distance between two neighbouring values.
    #[inline(always)]
    fn level(self) -> f32 {
        2.0 * self.range / self.top_code()
    }
}

/// Uniform between -1/2 and 1/2. It leaves the lowest bits to the rotation.
#[inline(always)]
fn dither(random: u32) -> f32 {
    unit(random) - 0.5
}

/// Lends `body` a row of floats, each lane's random bits, and zeroed codes in groups of eight.
///
/// The usual widths get arrays, whose known length lets the compiler unroll everything and keep it in registers.
#[inline(always)]
fn with_scratch(dim: usize, noise: u64, body: impl FnOnce(&mut [f32], &[u32], &mut [[u8; 8]])) {
    macro_rules! on_stack {
        ($capacity:expr, $dim:expr) => {{
            let (mut floats, mut random, mut codes) =
                ([0.0; $capacity], [0; $capacity], [[0; 8]; $capacity / 8]);
            fill_random(&mut random[..$dim], noise);
            body(&mut floats[..$dim], &random[..$dim], &mut codes[..usize::div_ceil($dim, 8)])
        }};
    }
    match dim {
        16 => on_stack!(16, 16),
        32 => on_stack!(32, 32),
        64 => on_stack!(64, 64),
        128 => on_stack!(128, 128),
        ..128 => on_stack!(128, dim),
        _ => {
            let mut random = vec![0; dim];
            fill_random(&mut random, noise);
            body(&mut vec![0.0; dim], &random, &mut vec![[0; 8]; dim.div_ceil(8)]);
        }
    }
}

#[inline(always)]
fn fill_random(random: &mut [u32], noise: u64) {
    random.iter_mut().enumerate().for_each(|(lane, bits)| *bits = random_bits(noise, lane));
}
