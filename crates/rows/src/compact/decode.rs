//! Reading a compact block.

use super::basis::{coefficient_order, direction_bytes, scale};
use super::bits::BitReader;
use super::grid::{Noise, Step, unzigzag};
use super::{FIXED_HEADER_BYTES, MAX_DECODED, MAX_DIRECTIONS, for_width};
use crate::row_at::RowAt;
use crate::simd::vectorised;

/// Where the first row starts, unless the header is cut short or has too many directions.
#[inline]
pub(crate) fn header_bytes(block: &[u8], dim: usize) -> Option<usize> {
    let directions = usize::from(*block.get(FIXED_HEADER_BYTES - 1)?);
    let bytes = FIXED_HEADER_BYTES + directions * direction_bytes(dim);
    (directions <= MAX_DIRECTIONS && bytes <= block.len()).then_some(bytes)
}

/// Takes a row from the front of `rows` unless it is cut short, and says whether it follows a key.
#[inline(always)]
pub(crate) fn take_row(rows: &mut &[u8]) -> Option<bool> {
    let (len, follows, rest) = split_head(rows)?;
    *rows = rest.get(len..)?;
    Some(follows)
}

/// Reads the row that [`take_row`] found `at` this place.
#[inline]
pub(crate) fn decode(block: &[u8], at: RowAt, floats: &mut [f32]) {
    vectorised!({ decode_portably(block, at, floats) })
}

#[inline(always)]
pub(super) fn decode_portably(block: &[u8], at: RowAt, floats: &mut [f32]) {
    for_width!(floats.len(), decode_row(block, at, floats));
}

#[inline(always)]
fn decode_row<const CAPACITY: usize>(dim: usize, block: &[u8], at: RowAt, floats: &mut [f32]) {
    let (&[s0, s1, s2, s3, u0, u1, count], directions) =
        block.split_first_chunk().expect("a row has a header");
    let (seed, usual_step) =
        (u32::from_le_bytes([s0, s1, s2, s3]), Step::from_code(u16::from_le_bytes([u0, u1])));
    let mut sum = [0.0; CAPACITY];
    let sum = &mut sum[..dim];
    let mut offset = at.key_offset();
    loop {
        let (len, follows, bytes) = split_head(&block[offset..]).expect("a row is whole");
        if len > 0 {
            let (mut bits, noise) = (BitReader::new(bytes, len), Noise::new(seed, offset));
            let step = usual_step.shifted(unzigzag(bits.exp_golomb(0)));
            let directions = directions.chunks_exact(direction_bytes(dim));
            for (i, direction) in directions.take(if follows { 0 } else { count.into() }).enumerate() {
                let rank = bits.exp_golomb(coefficient_order(direction, step));
                let factor = noise.of_coefficient(i).point(rank) * step.0 * scale(direction);
                sum.iter_mut()
                    .zip(&direction[3..])
                    .for_each(|(x, &code)| *x += factor * f32::from(code as i8));
            }
            let mut ranks = [0; CAPACITY];
            if bits.ranks::<CAPACITY>(&mut ranks[..dim]) {
                for ((x, &rank), dither) in sum.iter_mut().zip(&ranks).zip(noise.of_columns(dim)) {
                    *x += dither.point(rank) * step.0;
                }
            }
        }
        if std::mem::replace(&mut offset, at.offset()) == at.offset() {
            break;
        }
    }
    floats[..dim].iter_mut().zip(sum).for_each(|(float, x)| *float = x.clamp(-MAX_DECODED, MAX_DECODED));
}

/// A row's length, whether it follows a key, and the bytes from its bits on.
#[inline(always)]
fn split_head(row: &[u8]) -> Option<(usize, bool, &[u8])> {
    let (head, rest) = match *row {
        [low @ ..0x80, ref rest @ ..] => (usize::from(low), rest),
        [low, high, ref rest @ ..] => (usize::from(low & 0x7f) | usize::from(high) << 7, rest),
        _ => return None,
    };
    Some((head >> 1, head & 1 == 1, rest))
}
