//! The `compact` format: a row is predicted, and what is left is rounded on a grid and entropy coded.
//!
//! The prediction is either the row's part along a few [directions](Basis) that travel once with the block, or an
//! earlier *key* row that it resembles, as the gradients of one bag do. What is left is the *residual*.
//!
//! The encoder adds a random dither before it rounds, and the decoder takes the same dither off again. The error is
//! then uniform within half a step of the grid, whatever the row holds. A residual that is too small to be worth its
//! bits is sent only now and then, and scaled up to make up for that. Predictions are subtracted as the encoder
//! knows them, before any rounding. So every part is unbiased by construction, and a poor prediction only costs bytes.
//!
//! ```text
//! block  seed: u32 | usual step: u16 | number of directions: u8 | directions | groups of up to 32 rows
//! group  its rows, and the lengths of its two streams: u32 | Rice codes, as a stream of low bits and one of unary parts
//! codes  for every row: what it is predicted from | its step against the usual one | its residual's order, if sent
//!        for every key: a coefficient for each direction
//!        the residuals that are sent
//! ```
//!
//! One row's work is a long chain in which each operation waits for the last. So both sides take a whole group through
//! one stage after another. Each stage is a short loop whose rows the processor overlaps. The compiler vectorises
//! most of them, and the others are [`kernels`], which are chosen for the processor at run time.
//!
//! Decoding cannot fail: any bytes give floats within [`MAX_DECODED`], and the same ones on every processor.

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
mod basis;
mod buffers;
mod decode;
mod encode;
mod grid;
mod group;
mod kernels;
mod rice;
#[cfg(test)]
mod tests;

pub use self::basis::Basis;
use self::basis::direction_bytes;
pub(crate) use self::decode::{BlockDecoder, count_rows};
pub(crate) use self::encode::BlockEncoder;
pub use self::grid::Precision;
#[cfg(any(test, fuzzing))]
pub use self::kernels::with_each_codec;
use crate::optimizer::MAX_PUSHED_GRADIENT;

/// Wider rows are sent as `int8`.
pub(crate) const MAX_WIDTH: usize = 1024;
/// More directions seldom pay for their coefficients.
const MAX_DIRECTIONS: usize = 4;
/// Larger floats saturate, so that no sum of squares overflows. It is above the sum of 64 of the largest gradients.
const MAX_FLOAT: f32 = 1e14;
/// Decoded floats saturate here, which only damaged rows reach.
pub(crate) const MAX_DECODED: f32 = 1e18;
const _: () = assert!(MAX_DECODED <= MAX_PUSHED_GRADIENT);

/// The part of a block's header that comes before its directions.
const FIXED_HEADER_BYTES: usize = 7;
/// The most that a block takes besides its rows.
pub(crate) const MAX_HEADER_BYTES: usize =
    FIXED_HEADER_BYTES + MAX_DIRECTIONS * direction_bytes(MAX_WIDTH) + group::MAX_GROUP_BYTES;

/// The most that a row of `dim` floats takes: ten bits for each, and its step and coefficients.
#[inline]
pub(crate) const fn max_row_bytes(dim: usize) -> usize {
    dim * 5 / 4 + 24
}
