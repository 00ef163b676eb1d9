//! Writing a compact block.

use super::basis::{Basis, Direction, coefficient_order};
use super::bits::BitWriter;
use super::grid::{Noise, Precision, Step, zigzag};
use super::{MAX_DIRECTIONS, MAX_FLOAT, for_width, max_row_bytes};
use crate::row_at::RowAt;
use crate::simd::{add_scaled, dot, largest_magnitude, sum_of_pairs, vectorised};

/// A residual takes a bit a float however small it is. So one whose root mean square is less than so many steps is
/// scaled up to that, and sent with a probability that keeps its mean.
const MIN_RESIDUAL_STEPS: f32 = 0.5;
/// A row follows its key if that leaves less than this share of the squares that the directions would. It is well below 1
/// because the row then gets the key's error as well as its own.
const FOLLOWING_SHARE: f32 = 0.5;

#[derive(Debug)]
pub(crate) struct BlockEncoder {
    directions: Vec<Direction>,
    seed: u32,
    usual_step: Step,
    key: Key,
    /// One row's bits.
    scratch: Vec<u8>,
}

/// The last row that followed no other, as it was before rounding.
#[derive(Debug)]
struct Key {
    floats: Vec<f32>,
    offset: usize,
    /// Infinite if no row may follow it.
    step: f32,
}

impl BlockEncoder {
    /// For a block of about so many `rows`.
    pub fn new(dim: usize, rows: usize, basis: &Basis) -> Self {
        Self {
            directions: basis.worth_sending(rows),
            seed: 0,
            usual_step: Step::default(),
            key: Key { floats: vec![0.0; dim], offset: 0, step: f32::INFINITY },
            scratch: vec![0; max_row_bytes(dim) + 8],
        }
    }

    /// Appends finite `floats` to `block`. The first row's `noise` becomes the seed of all.
    #[inline]
    pub fn add(&mut self, floats: &[f32], precision: Precision, noise: u64, block: &mut Vec<u8>) -> RowAt {
        vectorised!({ self.add_portably(floats, precision, noise, block) })
    }

    #[inline(always)]
    pub(super) fn add_portably(
        &mut self,
        floats: &[f32],
        precision: Precision,
        noise: u64,
        block: &mut Vec<u8>,
    ) -> RowAt {
        if block.is_empty() {
            self.start(floats, precision, noise as u32, block);
        }
        let encoder = self;
        let (len, key_distance) = for_width!(floats.len(), encoder.write_row(floats, precision, block.len()));
        let (at, head) = (RowAt::new(block.len(), key_distance), len << 1 | usize::from(key_distance > 0));
        match head {
            ..0x80 => block.push(head as u8),
            _ => block.extend([head as u8 | 0x80, (head >> 7) as u8]),
        }
        block.extend_from_slice(&encoder.scratch[..len]);
        at
    }

    /// Writes the header. Most gradients of a step have the same absolute precision, which makes it the usual one.
    fn start(&mut self, first_row: &[f32], precision: Precision, seed: u32, block: &mut Vec<u8>) {
        let size =
            if precision.absolute.is_normal() { precision.absolute } else { largest_magnitude(first_row) };
        let relative = if precision.absolute.is_normal() { 1.0 } else { precision.relative / 2.0 };
        let code = Precision::relative(relative).step(size).code();
        (self.seed, self.usual_step) = (seed, Step::from_code(code));
        block.extend(seed.to_le_bytes().into_iter().chain(code.to_le_bytes()));
        block.push(self.directions.len() as u8);
        self.directions.iter().for_each(|direction| block.extend_from_slice(&direction.bytes));
    }

    /// Writes into the scratch the bits of the row that will be at `offset`. Returns their length in bytes, and the
    /// distance to its key or 0.
    #[inline(always)]
    fn write_row<const CAPACITY: usize>(
        &mut self,
        dim: usize,
        floats: &[f32],
        precision: Precision,
        offset: usize,
    ) -> (usize, u16) {
        let (mut row, mut saturated) = (&floats[..dim], Vec::new());
        let mut squares = dot(row, row);
        if squares > MAX_FLOAT * MAX_FLOAT {
            saturated.extend(row.iter().map(|x| x.clamp(-MAX_FLOAT, MAX_FLOAT)));
            row = &saturated[..dim];
            squares = dot(row, row);
        }
        let squares_from_key = sum_of_pairs(row, &self.key.floats[..dim], |x, key| (x - key) * (x - key));
        if squares == 0.0 {
            self.key.step = f32::INFINITY;
            return (0, 0);
        }
        let shift = self.usual_step.shift_to(precision.step((squares / dim as f32).sqrt()));
        let (step, noise) = (self.usual_step.shifted(shift), Noise::new(self.seed, offset));
        let per_step = step.0.recip();

        // The directions are nearly orthogonal, so no coefficient need wait for the one before.
        let (mut coefficients, mut residual) = ([0.0; MAX_DIRECTIONS], [0.0; CAPACITY]);
        let residual = &mut residual[..dim];
        residual.copy_from_slice(row);
        for (coefficient, direction) in coefficients.iter_mut().zip(&self.directions) {
            *coefficient = dot(row, &direction.floats[..dim]);
            add_scaled(residual, &direction.floats[..dim], -*coefficient);
        }
        let squares_left = dot(residual, residual);
        let key_distance = u16::try_from(offset - self.key.offset).unwrap_or(0);
        let follows = squares_from_key <= FOLLOWING_SHARE * squares_left
            && self.key.step <= 1.5 * step.0
            && key_distance > 0;
        if follows && squares_from_key == 0.0 {
            return (0, key_distance);
        }

        let mut bits = BitWriter::new(&mut self.scratch);
        bits.exp_golomb(zigzag(shift), 0);
        if follows {
            residual.copy_from_slice(row);
            add_scaled(residual, &self.key.floats[..dim], -1.0);
        } else {
            for (i, (coefficient, direction)) in coefficients.iter().zip(&self.directions).enumerate() {
                let rank = noise.of_coefficient(i).rank(coefficient * per_step);
                bits.exp_golomb(rank, coefficient_order(&direction.bytes, step));
            }
            self.key.floats[..dim].copy_from_slice(row);
            (self.key.offset, self.key.step) = (offset, step.0);
        }
        let squares = if follows { squares_from_key } else { squares_left };
        let chance = (squares / dim as f32).sqrt() * per_step / MIN_RESIDUAL_STEPS;
        if noise.draw() < chance {
            let (mut ranks, scale) = ([0; CAPACITY], per_step / chance.min(1.0));
            for ((rank, x), dither) in ranks.iter_mut().zip(&*residual).zip(noise.of_columns(dim)) {
                *rank = dither.rank(x * scale);
            }
            bits.ranks::<CAPACITY>(&ranks[..dim]);
        } else if follows {
            return (0, key_distance);
        } else if self.directions.is_empty() {
            return (0, 0);
        }
        (bits.len(), if follows { key_distance } else { 0 })
    }
}
