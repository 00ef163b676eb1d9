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
//! block  seed: u32 | usual step: u16 | number of directions: u8 | directions | rows
//! row    its length x 2, plus 1 if it follows a key, in one or two bytes. With length 0 it is zeros, or its key.
//!        Then bits: its step against the usual one | a coefficient for each direction | the residual, if sent
//! ```
//!
//! Decoding cannot fail: any bytes give floats within [`MAX_DECODED`], and the same ones on every processor.

mod basis;
mod bits;
mod decode;
mod encode;
mod grid;
#[cfg(test)]
mod tests;

pub use self::basis::Basis;
use self::basis::direction_bytes;
pub(crate) use self::decode::{decode, header_bytes, take_row};
pub(crate) use self::encode::BlockEncoder;
pub use self::grid::Precision;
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
pub(crate) const MAX_HEADER_BYTES: usize = FIXED_HEADER_BYTES + MAX_DIRECTIONS * direction_bytes(MAX_WIDTH);

/// The most that a row of `dim` floats takes: ten bits for each, and its length, step and coefficients.
#[inline]
pub(crate) const fn max_row_bytes(dim: usize) -> usize {
    dim * 5 / 4 + 24
}

/// Calls `$function::<CAPACITY>(dim, ...)`, where the capacity is at least `dim` and a multiple of eight.
///
/// For the usual widths `dim` is then a constant, which lets the compiler unroll everything and keep it in registers.
macro_rules! for_width {
    ($dim:expr, $($function:ident).+($($argument:expr),*)) => {
        match $dim {
            16 => $($function).+::<16>(16, $($argument),*),
            32 => $($function).+::<32>(32, $($argument),*),
            64 => $($function).+::<64>(64, $($argument),*),
            128 => $($function).+::<128>(128, $($argument),*),
            dim @ ..128 => $($function).+::<128>(dim, $($argument),*),
            dim => $($function).+::<{ $crate::compact::MAX_WIDTH }>(dim, $($argument),*),
        }
    };
}
use for_width;
