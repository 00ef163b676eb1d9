//! One optimizer step for each of many rows.
//!
//! A step of row-wise Adagrad is one long chain of operations on single floats: a sum, a hash, a root and a division.
//! Here that chain is taken for many rows at once, a row in each lane of a vector, to the same bits.

use crate::decay::Uses;
use crate::optimizer::{Optimizer, add_squares, rowwise_scale, square};
use crate::simd::{LANES, VECTOR, one_by_one, sums_by_lane, update, vector};
use crate::vectorised_row;

/// The most rows that take their steps together.
pub const ROWS_AT_ONCE: usize = 32;

/// The rows of [`Optimizer::step_many`], which may lie anywhere. No two may be the same.
pub trait SteppedRows<'a> {
    /// How many there are, up to [`ROWS_AT_ONCE`].
    fn count(&self) -> usize;

    /// The gradient of row `i`.
    fn gradient(&self, i: usize) -> &'a [f32];

    /// The steps whose weight decay row `i` has yet to get.
    fn uses(&self, i: usize) -> Uses;

    /// The values and state of row `i`. It is called once for each row, to change it.
    fn row(&mut self, i: usize) -> &mut [f32];
}

/// What [`Optimizer::step_many`] needs to know of its rows before it changes them, a column for each thing.
#[derive(Clone, Copy, Default)]
pub struct StepColumns {
    /// Each row's learning rate.
    pub rates: [f32; ROWS_AT_ONCE],
    /// Under row-wise Adagrad the last float is the sum of squares, and the first decides how that is rounded.
    first_floats: [f32; ROWS_AT_ONCE],
    last_floats: [f32; ROWS_AT_ONCE],
}

impl StepColumns {
    /// Notes the values and state of row `i`, and its learning `rate`.
    #[inline(always)]
    pub fn set(&mut self, i: usize, row: &[f32], rate: f32) {
        (self.rates[i], self.first_floats[i], self.last_floats[i]) = (rate, row[0], row[row.len() - 1]);
    }
}

impl Optimizer {
    /// [Decays](Self::decayed) and [steps](Self::step) each of some `rows` of `dim` values, which are in the `columns`.
    #[inline]
    pub fn step_many<'a>(
        &self,
        rows: &mut impl SteppedRows<'a>,
        dim: usize,
        columns: &StepColumns,
        scratch: &mut Vec<f32>,
    ) {
        match *self {
            // With fewer rows, most of the vectors' lanes would be wasted.
            Self::RowwiseAdagrad { eps, .. } if !self.decays() && rows.count() > 2 => {
                vectorised_row!(dim, |dim| { rowwise_steps(rows, dim, columns, eps) });
            }
            _ => {
                for (i, &rate) in columns.rates[..rows.count()].iter().enumerate() {
                    let (uses, gradient, row) = (rows.uses(i), rows.gradient(i), rows.row(i));
                    let gradient = self.decayed(gradient, row, uses, scratch);
                    self.step(row, gradient, rate);
                }
            }
        }
    }
}

#[inline(always)]
fn rowwise_steps<'a>(rows: &mut impl SteppedRows<'a>, dim: usize, columns: &StepColumns, eps: f32) {
    let count = rows.count().min(ROWS_AT_ONCE);
    let (mut sums, mut scales) = ([0.0; ROWS_AT_ONCE], [0.0; ROWS_AT_ONCE]);
    for part in 0..count.div_ceil(VECTOR) {
        let (first, mut lanes) = (part * VECTOR, [[0.0; LANES]; VECTOR]);
        for i in one_by_one(0..(count - first).min(VECTOR)) {
            lanes[i] = sums_by_lane(&rows.gradient(first + i)[..dim], square);
        }
        // The squares are added in the order of `mean_of`.
        let mut squares = [-0.0; VECTOR];
        #[allow(clippy::needless_range_loop)]
        for lane in 0..LANES {
            squares = vector(|i| squares[i] + lanes[i][lane]);
        }
        if !dim.is_multiple_of(LANES) {
            for (squares, i) in squares.iter_mut().zip(first..count) {
                let rest = &rows.gradient(i)[dim / LANES * LANES..dim];
                *squares = rest.iter().fold(*squares, |squares, &x| squares + square(x));
            }
        }
        let of_part = |column: &[f32; ROWS_AT_ONCE]| column.as_chunks::<VECTOR>().0[part];
        let (old, salts, rates) =
            (of_part(&columns.last_floats), of_part(&columns.first_floats), of_part(&columns.rates));
        let new: [f32; VECTOR] = vector(|i| add_squares(old[i], squares[i] / dim as f32, salts[i]));
        scales.as_chunks_mut::<VECTOR>().0[part] = vector(|i| rowwise_scale(new[i], rates[i], eps));
        sums.as_chunks_mut().0[part] = new;
    }
    for i in one_by_one(0..count) {
        let (gradient, row, scale) = (rows.gradient(i), rows.row(i), scales[i]);
        row[dim] = sums[i];
        update(&mut row[..dim], gradient, |value, g| value - scale * g);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::simd::{ARCH, all_widths};
    use crate::{Init, MAX_PUSHED_GRADIENT, RowId, mix};

    struct Rows<'a>(&'a mut [Vec<f32>], &'a [Vec<f32>]);

    impl<'a> SteppedRows<'a> for Rows<'a> {
        fn count(&self) -> usize {
            self.0.len()
        }

        fn gradient(&self, i: usize) -> &'a [f32] {
            &self.1[i]
        }

        fn uses(&self, i: usize) -> Uses {
            Uses(i as u64)
        }

        fn row(&mut self, i: usize) -> &mut [f32] {
            &mut self.0[i]
        }
    }

    fn normal(count: usize, std: f32, id: u64) -> Vec<f32> {
        let mut floats = vec![0.0; count];
        Init::Normal { mean: 0.0, std: 1.0, seed: 1 }.fill(RowId(id), &mut floats);
        Vec::from_iter(floats.iter().map(|x| (x * std).clamp(-MAX_PUSHED_GRADIENT, MAX_PUSHED_GRADIENT)))
    }

    #[test]
    fn rows_that_step_together_get_the_bits_of_rows_that_step_alone() {
        let decaying =
            Optimizer::RowwiseAdagrad { lr: 0.1, eps: 1e-8, initial_accumulator: 0.1, weight_decay: 0.01 };
        let optimizers = [Optimizer::rowwise_adagrad(0.1), decaying, Optimizer::adam(0.1)];
        for (arch, optimizer) in all_widths().into_iter().flat_map(|arch| optimizers.map(|it| (arch, it))) {
            ARCH.set(arch);
            for dim in (1..=130).chain([1000]) {
                let new_row = |id| {
                    let mut row = normal(dim + optimizer.state_floats(dim), 1.0, id);
                    optimizer.reset(&mut row[dim..]);
                    row
                };
                let mut together = Vec::from_iter((0..=mix(dim as u64) % ROWS_AT_ONCE as u64).map(new_row));
                let mut alone = together.clone();
                for step in 0..6 {
                    let (mut columns, mut gradients) = (StepColumns::default(), Vec::new());
                    for (i, row) in alone.iter_mut().enumerate() {
                        let (id, rate) = (mix(step << 32 | i as u64), 0.01 * i as f32);
                        gradients.push(normal(dim, [0.0, 1e-25, 1e-3, 1.0, 1.0, 1e20][id as usize % 6], id));
                        columns.set(i, &together[i], rate);
                        let decayed =
                            optimizer.decayed(&gradients[i], row, Uses(i as u64), &mut Vec::new()).to_vec();
                        optimizer.step(row, &decayed, rate);
                    }
                    optimizer.step_many(&mut Rows(&mut together, &gradients), dim, &columns, &mut Vec::new());
                }
                let bits = |rows: &[Vec<f32>]| Vec::from_iter(rows.iter().flatten().map(|x| x.to_bits()));
                assert!(bits(&together) == bits(&alone), "{optimizer:?} at {dim} floats, with {arch:?}");
            }
        }
    }
}
