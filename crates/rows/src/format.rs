//! How a row's values or its gradient are written on the wire and in the log.
//!
//! Under `int8`, a row whose largest float is over 3.5 times its root mean square is looked up with a correction, which
//! takes as many bytes again.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;

use crate::compact;
use crate::ids::mix;
use crate::invalid::Invalid;
use crate::simd::{ROUNDER, largest_of, random_bits, unit, vectorised, vectorised_row};

/// Rounding errs by 0.4 steps on average, as a root mean square. That is about 1% of floats that take so many steps.
const MIN_INT8_STEPS: usize = 36;
/// Of a scale, in its second byte.
const SIGN: u8 = 0x80;

/// The encoding of a row of floats. How shards keep it is the table's [`crate::Storage`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Format {
    /// Exact.
    #[default]
    F32,
    /// A two-byte scale, then a byte for each float, rounded up or down at random without bias.
    Int8,
    /// Predicted from its block, and rounded without bias to as few bits as a [`crate::Precision`] allows.
    Compact,
}

impl Format {
    /// The most bytes that a row of `dim` floats takes. Only a compact row can take fewer.
    #[inline]
    pub fn row_bytes(self, dim: usize) -> usize {
        match self.at_width(dim) {
            Self::F32 => 4 * dim,
            Self::Int8 => 2 + dim,
            Self::Compact => compact::max_row_bytes(dim),
        }
    }

    /// The same for a row's values, which may be followed by a [correction](crate::BlockBuilder::correct).
    #[inline]
    pub fn corrected_row_bytes(self, dim: usize) -> usize {
        self.row_bytes(dim) * if self.at_width(dim) == Self::Int8 { 2 } else { 1 }
    }

    /// The format that rows of `dim` floats really get.
    #[inline]
    pub(crate) fn at_width(self, dim: usize) -> Self {
        if self == Self::Compact && dim > compact::MAX_WIDTH { Self::Int8 } else { self }
    }

    /// Bytes in so many `floats` of optimizer state.
    #[inline]
    pub fn state_bytes(self, floats: usize) -> usize {
        floats * if self.is_lossy(floats) { 2 } else { 4 }
    }

    /// Appends a row's optimizer `state` to `out`. Sums of squares span too many magnitudes for one scale,
    /// so a lossy format keeps the upper half of each float.
    #[inline]
    pub fn encode_state(self, state: &[f32], out: &mut Vec<u8>) {
        if self.is_lossy(state.len()) {
            let upper_half = |x: &f32| ((x.clamp(-1e38, 1e38).to_bits() + 0x8000) >> 16) as u16;
            out.extend(state.iter().flat_map(|x| upper_half(x).to_le_bytes()));
        } else {
            out.extend_from_slice(state.as_bytes());
        }
    }

    /// Reads [`Self::state_bytes`] into `state`.
    #[inline]
    pub fn decode_state(self, bytes: &[u8], state: &mut [f32]) {
        if self.is_lossy(state.len()) {
            state
                .iter_mut()
                .zip(bytes.as_chunks().0)
                .for_each(|(x, &half)| *x = widen(u16::from_le_bytes(half)));
        } else {
            state.as_mut_bytes().copy_from_slice(bytes);
        }
    }

    /// Whether every float is finite in whole `states` of so many `floats`.
    pub fn is_state_finite(self, states: &[u8], floats: usize) -> bool {
        let width = self.state_bytes(floats) / floats.max(1);
        let upper_half = |float: &[u8]| widen(u16::from_le_bytes([float[width - 2], float[width - 1]]));
        floats == 0 || states.chunks_exact(width).all(|float| upper_half(float).is_finite())
    }

    /// Beside a row of `int8`, two bytes are not worth rounding a single sum of squares.
    #[inline]
    fn is_lossy(self, state_floats: usize) -> bool {
        self == Self::Compact || (self == Self::Int8 && state_floats > 1)
    }

    /// Whether every float in whole `rows` of `dim` is sure to be finite and within `limit`.
    pub fn is_within(self, rows: &[u8], dim: usize, limit: f32) -> bool {
        match self.at_width(dim) {
            Self::F32 => vectorised!({
                let magnitudes = rows.as_chunks().0.iter().map(|&x| f32::from_le_bytes(x).abs().to_bits());
                magnitudes.fold(0, u32::max) <= limit.to_bits()
            }),
            Self::Int8 => rows.chunks_exact(2 + dim).all(|row| scale_of(row).abs() * 128.0 <= limit),
            Self::Compact => compact::MAX_DECODED <= limit,
        }
    }
}

/// Appends a row of finite `floats` to `out` as [`Format::Int8`]. Give each row new random bits as its `noise`.
#[inline]
pub fn encode_int8(floats: &[f32], noise: u64, out: &mut Vec<u8>) {
    vectorised_row!(floats.len(), |dim| {
        let floats = &floats[..dim];
        // Rounded up, with room to spare, so that the largest float stays below 127 steps.
        let least = (largest_of(floats) / 126.99).max(f32::MIN_POSITIVE);
        let scale = ((least.to_bits() + 0xffff) >> 16) as u16;
        out.extend_from_slice(&scale.to_le_bytes());
        let inverse = widen(scale).recip();
        let start = out.len();
        out.extend(std::iter::repeat_n(0, dim));
        narrow_floats(&mut out[start..][..dim], floats, inverse, noise);
    });
}

/// Appends a second row to `out`, which ends with these `floats` as [`Format::Int8`], if they were rounded too coarsely
/// for their length, as when one column dwarfs the others. That *correction* has a negative scale, and is to be added.
///
/// The choice does not depend on how the rounding fell, so the sum stays unbiased.
#[inline]
pub fn correct_int8(floats: &[f32], noise: u64, out: &mut Vec<u8>) {
    let start = out.len();
    let row = &out[start - Format::Int8.row_bytes(floats.len())..];
    let per_step = scale_of(row).recip();
    let squares: u32 = vectorised!({ floats.iter().map(|x| ((x * per_step) as i32).pow(2) as u32).sum() });
    if squares == 0 || squares as usize >= floats.len() * MIN_INT8_STEPS.pow(2) {
        return;
    }
    let mut excess = vec![0.0; floats.len()];
    decode_int8(row, &mut excess);
    excess.iter_mut().zip(floats).for_each(|(rounded, x)| *rounded -= x);
    encode_int8(&excess, mix(noise), out);
    out[start + 1] |= SIGN;
}

/// Whether a `row` of [`Format::Int8`] was made by [`correct_int8`].
#[inline]
pub(crate) fn is_int8_correction(row: &[u8]) -> bool {
    row.get(1).is_some_and(|byte| byte & SIGN != 0)
}

/// As arguments, the slices are known not to overlap, without which the loop would not be vectorised.
#[inline(always)]
fn narrow_floats(bytes: &mut [u8], floats: &[f32], inverse_scale: f32, noise: u64) {
    for (lane, (byte, x)) in bytes.iter_mut().zip(floats).enumerate() {
        let nudge = unit(random_bits(noise, lane)) - 0.5;
        *byte = (x * inverse_scale + nudge + ROUNDER).to_bits() as u8;
    }
}

/// Reads one whole `row` of [`Format::Int8`].
#[inline]
pub fn decode_int8(row: &[u8], floats: &mut [f32]) {
    assert_eq!(row.len(), Format::Int8.row_bytes(floats.len()));
    vectorised_row!(floats.len(), |dim| { widen_bytes(&mut floats[..dim], &row[2..][..dim], scale_of(row)) });
}

#[inline(always)]
fn widen_bytes(floats: &mut [f32], bytes: &[u8], scale: f32) {
    floats.iter_mut().zip(bytes).for_each(|(x, &byte)| *x = f32::from(byte as i8) * scale);
}

const _: () = assert!(cfg!(target_endian = "little"), "floats are copied to the wire as they lie in memory");

#[inline]
fn scale_of(row: &[u8]) -> f32 {
    widen(u16::from_le_bytes([row[0], row[1]]))
}

#[inline]
fn widen(upper_half: u16) -> f32 {
    f32::from_bits(u32::from(upper_half) << 16)
}

impl FromStr for Format {
    type Err = Invalid;

    fn from_str(name: &str) -> Result<Self, Invalid> {
        match name {
            "f32" => Ok(Self::F32),
            "int8" => Ok(Self::Int8),
            "compact" => Ok(Self::Compact),
            _ => Err(Invalid(format!("wire must be \"f32\", \"int8\" or \"compact\"; got {name:?}"))),
        }
    }
}

impl fmt::Display for Format {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::F32 => "f32",
            Self::Int8 => "int8",
            Self::Compact => "compact",
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{Basis, Block, BlockBuilder, Precision};

    fn round_trip(format: Format, floats: &[f32], noise: u64) -> Vec<f32> {
        let mut builder = BlockBuilder::new(format, floats.len(), 1, &Basis::default());
        builder.add(floats, Precision::FINEST, noise);
        let mut decoded = vec![f32::NAN; floats.len()];
        Block { format, bytes: &builder.finish() }.reader(floats.len()).decode(0, &mut decoded);
        decoded
    }

    proptest! {
        #[test]
        fn f32_is_exact_and_int8_is_within_one_step(
            floats in prop::collection::vec(-1.0..1.0f32, 1..100), exponent in -30..30, noise: u64,
        ) {
            let floats: Vec<_> = floats.iter().map(|x| x * 10f32.powi(exponent)).collect();
            prop_assert_eq!(&round_trip(Format::F32, &floats, noise), &floats);
            let step = largest_of(&floats) / 125.0;
            for (found, sent) in round_trip(Format::Int8, &floats, noise).iter().zip(&floats) {
                prop_assert!((found - sent).abs() <= step);
            }
        }
    }

    #[test]
    fn int8_rounds_without_bias() {
        let floats = [1.0, 0.001, -0.0021, 0.0, -1.0];
        let mut sums = [0.0; 5];
        for draw in 0..100_000 {
            let decoded = round_trip(Format::Int8, &floats, mix(draw));
            sums.iter_mut().zip(decoded).for_each(|(sum, x)| *sum += f64::from(x));
        }
        for (sum, sent) in sums.iter().zip(floats) {
            assert!((sum / 1e5 - f64::from(sent)).abs() < 5e-5, "{sums:?}");
        }
    }

    #[test]
    fn lines_that_are_not_finite_are_noticed() {
        assert!(Format::F32.is_within([1.0f32, -2.0].as_bytes(), 2, 2.0));
        assert!(!Format::F32.is_within([1.0, f32::NAN].as_bytes(), 2, 2.0));
        assert!(!Format::Int8.is_within(&[0xc0, 0x7f, 0, 0], 2, 2.0));
    }
}
