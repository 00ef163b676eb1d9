//! The few directions in which most of a table's rows or gradients lie: their leading principal components.
//!
//! A gradient is mostly the sample's error times something that all samples share, and rows are sums of gradients.
//! On click data one direction holds a third to five sixths of the gradients' squares.

use zerocopy::IntoBytes;

use super::{MAX_DIRECTIONS, MAX_FLOAT, MAX_WIDTH};
use crate::simd::{add_scaled, dot, largest_magnitude, vectorised};

/// From fewer rows, the directions would be mostly chance.
const MIN_SAMPLE_ROWS: usize = 16;
/// Halving a residual's squares saves half a bit a float in theory, and less where few bits are spent anyway.
const BITS_SAVED_BY_HALVING: f32 = 0.35;
const COEFFICIENT_BITS: f32 = 7.0;
/// The unit of a direction's scale.
const SCALE_UNIT: f32 = 1.0 / (1 << 22) as f32;

/// What [`crate::Format::Compact`] predicts rows from. The default has no directions.
#[derive(Clone, Debug, Default)]
pub struct Basis(Vec<Direction>);

#[derive(Clone, Debug)]
pub(super) struct Direction {
    /// As it is sent.
    pub bytes: Vec<u8>,
    /// As it is decoded. Its length is about 1.
    pub floats: Vec<f32>,
    bits_saved_a_row: f32,
}

impl Basis {
    /// More rows than this make no better directions.
    pub const SAMPLE_ROWS: usize = 128;

    /// Finds the directions of a `sample` of rows of `dim` floats.
    pub fn fit<'a>(sample: impl Iterator<Item = &'a [f32]>, dim: usize) -> Self {
        vectorised!({
            let (mut sample, mut directions) =
                (Sample::new(sample.filter(|_| dim <= MAX_WIDTH), dim), Vec::new());
            while directions.len() < MAX_DIRECTIONS
                && sample.count >= MIN_SAMPLE_ROWS
                && let Some(direction) = sample.take_direction()
            {
                directions.push(direction);
            }
            Self(directions)
        })
    }

    /// The directions that save more than they take, in a block of so many `rows`.
    pub(super) fn worth_sending(&self, rows: usize) -> &[Direction] {
        let pays = |it: &&Direction| it.bits_saved_a_row * rows as f32 > 8.0 * it.bytes.len() as f32;
        &self.0[..self.0.iter().take_while(pays).count()]
    }
}

/// What a direction takes in a block: a scale, and a byte for each float.
pub(super) const fn direction_bytes(dim: usize) -> usize {
    2 + dim
}

/// The factor for the floats of the `direction` that starts with these bytes.
#[inline(always)]
pub(super) fn scale(direction: &[u8]) -> f32 {
    f32::from(u16::from_le_bytes([direction[0], direction[1]])) * SCALE_UNIT
}

/// Rows that are scaled to a length of 1, so that none outweighs the others, less their parts along the directions so far.
struct Sample {
    dim: usize,
    rows: Vec<f32>,
    count: usize,
}

impl Sample {
    #[inline(always)]
    fn new<'a>(sample: impl Iterator<Item = &'a [f32]>, dim: usize) -> Self {
        let (mut rows, mut count) = (Vec::with_capacity(Basis::SAMPLE_ROWS * dim.min(MAX_WIDTH)), 0);
        for row in sample {
            let length = dot(row, row).sqrt();
            if (MAX_FLOAT.recip()..MAX_FLOAT).contains(&length) {
                let inverse = length.recip();
                rows.extend(row.iter().map(|x| x * inverse));
                count += 1;
            }
        }
        Self { dim, rows, count }
    }

    /// Takes the strongest direction out of the rows, if it would save anything.
    #[inline(always)]
    fn take_direction(&mut self) -> Option<Direction> {
        let (bytes, floats) = round(&self.strongest_direction())?;
        let (all, mut along) = (dot(&self.rows, &self.rows), 0.0);
        for row in self.rows.chunks_exact_mut(self.dim) {
            let coefficient = dot(row, &floats);
            add_scaled(row, &floats, -coefficient);
            along += coefficient * coefficient;
        }
        // Even rows of pure noise have a direction with this share.
        let by_chance = (self.count as f32).sqrt().recip() + (self.dim as f32).sqrt().recip();
        let left = (1.0 - along / all).max(1e-4) / (1.0 - by_chance * by_chance).max(0.0);
        let bits_saved_a_row =
            -BITS_SAVED_BY_HALVING * self.dim as f32 * libm::log2f(left) - COEFFICIENT_BITS;
        let is_left_enough = all > 1e-3 * self.count as f32;
        (bits_saved_a_row > 0.0 && is_left_enough).then_some(Direction { bytes, floats, bits_saved_a_row })
    }

    /// Adds up the rows, each turned to agree with the sum so far, and improves that by one power iteration.
    #[inline(always)]
    fn strongest_direction(&self) -> Vec<f32> {
        let (mut guess, mut better) = (vec![0.0; self.dim], vec![0.0; self.dim]);
        for row in self.rows.chunks_exact(self.dim) {
            let sign = dot(row, &guess).signum();
            add_scaled(&mut guess, row, sign);
        }
        for row in self.rows.chunks_exact(self.dim) {
            add_scaled(&mut better, row, dot(row, &guess));
        }
        better
    }
}

/// The bytes of a `direction`, and the floats that they decode to.
fn round(direction: &[f32]) -> Option<(Vec<u8>, Vec<f32>)> {
    let to_code = Some(127.0 / largest_magnitude(direction)).filter(|factor| factor.is_normal())?;
    let codes: Vec<_> = direction.iter().map(|x| (x * to_code + 0.5f32.copysign(*x)) as i8).collect();
    let length = codes.iter().map(|&code| f32::from(code) * f32::from(code)).sum::<f32>().sqrt();
    let bytes = [&((length.recip() / SCALE_UNIT) as u16).to_le_bytes()[..], codes.as_bytes()].concat();
    let scale = scale(&bytes);
    Some((bytes, codes.iter().map(|&code| f32::from(code) * scale).collect()))
}
