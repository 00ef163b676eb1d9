//! Writing a compact block.

use super::basis::Basis;
use super::buffers::{Borrowed, Buffers};
use super::grid::{Noise, Precision, Step, zigzag};
use super::group::{Column, GROUP_ROWS, Group, columns, most_rows, prediction, stride};
use super::kernels::{Kernels, with_kernels};
use super::rice::Runs;
use super::{MAX_DIRECTIONS, MAX_FLOAT, max_row_bytes};
use crate::aligned::room;
use crate::simd::{
    VECTOR, combine, largest_magnitude, largest_of, one_by_one, sum_of_pairs, update, vector, vectors,
};

/// A residual takes a bit a float however small it is. So one whose root mean square is less than so many steps is
/// scaled up to that, and sent with a probability that keeps its mean.
const MIN_RESIDUAL_STEPS: f32 = 0.5;
/// The same where each row's error is bounded. Scaling up to this adds at most a tenth to the error of rounding.
const MIN_BOUNDED_RESIDUAL_STEPS: f32 = 0.125;
/// A row follows its key if that leaves less than this share of the squares that the directions would. It is well below 1
/// because the row then gets the key's error as well as its own.
const FOLLOWING_SHARE: f32 = 0.5;

#[derive(Debug)]
pub(crate) struct BlockEncoder {
    dim: usize,
    /// As they are in the header.
    direction_bytes: Vec<u8>,
    direction_count: usize,
    seed: u32,
    usual_step: Step,
    rows_written: usize,
    /// How many rows wait for their group to fill, and how many fill it.
    rows_waiting: usize,
    most_rows: usize,
    precisions: Column<Precision>,
    /// That of the last key, or infinite if no row may follow it.
    key_step: f32,
    /// See [`crate::BlockBuilder::bounding_each_error`].
    pub bounds_each_error: bool,
    /// Their key is as it was before rounding.
    buffers: Borrowed,
}

impl BlockEncoder {
    /// For a block of about so many `rows`.
    pub fn new(dim: usize, rows: usize, basis: &Basis) -> Self {
        let (chosen, stride, mut buffers) = (basis.worth_sending(rows), stride(dim), Borrowed::new(dim));
        for (padded, direction) in
            buffers.directions.first(chosen.len() * stride).chunks_mut(stride).zip(chosen)
        {
            padded[..dim].copy_from_slice(&direction.floats);
        }
        let most_rows = most_rows(dim);
        buffers.key_and_rows.first((1 + rows.min(most_rows)) * stride);
        Self {
            dim,
            direction_bytes: chosen.iter().flat_map(|it| &it.bytes).copied().collect(),
            direction_count: chosen.len(),
            seed: 0,
            usual_step: Step::default(),
            rows_written: 0,
            rows_waiting: 0,
            most_rows,
            precisions: [Precision::FINEST; GROUP_ROWS],
            key_step: f32::INFINITY,
            bounds_each_error: false,
            buffers,
        }
    }

    /// Adds finite `floats`, which reach `block` with the rest of their group. The first row's `noise` becomes the
    /// seed of all.
    #[inline]
    pub fn add(&mut self, floats: &[f32], precision: Precision, noise: u64, block: &mut Vec<u8>) {
        if block.is_empty() {
            self.start(floats, precision, noise as u32, block);
        }
        self.precisions[self.rows_waiting] = precision;
        self.rows_waiting += 1;
        let (start, stride) = (self.rows_waiting * stride(self.dim), stride(self.dim));
        self.buffers.key_and_rows.first(start + stride)[start..][..self.dim].copy_from_slice(floats);
        if self.rows_waiting == self.most_rows {
            self.flush(block);
        }
    }

    /// The most that the waiting rows will add to the block.
    #[inline]
    pub fn bytes_waiting(&self) -> usize {
        self.rows_waiting * max_row_bytes(self.dim)
    }

    /// Appends the waiting rows to `block`.
    pub fn flush(&mut self, block: &mut Vec<u8>) {
        if self.rows_waiting > 0 {
            with_kernels!(self.dim, |dim, kernels| { self.write_group(kernels, dim, block) });
        }
    }

    /// Writes the header. Most gradients of a step have the same absolute precision, which makes it the usual one.
    fn start(&mut self, first_row: &[f32], precision: Precision, seed: u32, block: &mut Vec<u8>) {
        let size =
            if precision.absolute.is_normal() { precision.absolute } else { largest_magnitude(first_row) };
        let relative = if precision.absolute.is_normal() { 1.0 } else { precision.relative / 2.0 };
        let code = Precision::relative(relative).step(size).code();
        (self.seed, self.usual_step) = (seed, Step::from_code(code));
        block.extend(seed.to_le_bytes().into_iter().chain(code.to_le_bytes()));
        block.push(self.direction_count as u8);
        block.extend_from_slice(&self.direction_bytes);
    }

    #[inline(always)]
    fn write_group(&mut self, kernels: impl Kernels, dim: usize, block: &mut Vec<u8>) {
        let (count, stride) = (std::mem::take(&mut self.rows_waiting), stride(dim));
        let Buffers { key_and_rows, directions, residuals, lanes, ranks, writer, .. } = &mut *self.buffers;
        let (key_and_rows, residuals) =
            (key_and_rows.first((1 + count) * stride), residuals.first(count * stride));
        let noises = Noise::of_rows(self.seed, self.rows_written);
        self.rows_written += count;
        let lanes = lanes
            .first(GROUP_ROWS * VECTOR)
            .as_chunks_mut()
            .0
            .first_chunk_mut()
            .expect("that is their number");
        let adder = &mut Adder { kernels, lanes, count };

        // Choose each row's step.
        let squares = saturate(adder, &mut key_and_rows[stride..], stride);
        let (mut shifts, mut steps) = ([0; GROUP_ROWS], [0.0; GROUP_ROWS]);
        for i in 0..GROUP_ROWS {
            shifts[i] = self.usual_step.shift_to(self.precisions[i].step((squares[i] / dim as f32).sqrt()));
            steps[i] = self.usual_step.shifted(shifts[i]).0;
        }
        let per_step: Column<f32> = vector(|i| steps[i].recip());

        // Predict it.
        let directions = directions.first(self.direction_count * stride);
        let coefficients = take_directions(adder, &key_and_rows[stride..], directions, residuals, stride);
        let squares_left =
            if directions.is_empty() { squares } else { adder.sums_of_squares(residuals, stride) };
        let mut left = Residuals { floats: residuals, squares: squares_left, stride };
        let (predictions, least_steps) = if self.bounds_each_error {
            (left.follow_no_keys(&squares), MIN_BOUNDED_RESIDUAL_STEPS)
        } else {
            (left.follow_keys(adder, key_and_rows, &squares, &steps, &mut self.key_step), MIN_RESIDUAL_STEPS)
        };

        // Round what is left, if that is sent.
        let (mut scales, mut is_sent) = ([0.0; GROUP_ROWS], [0; GROUP_ROWS]);
        for i in 0..GROUP_ROWS {
            let chance = (left.squares[i] / dim as f32).sqrt() * per_step[i] / least_steps;
            (is_sent[i], scales[i]) = (u16::from(noises[i].draw() < chance), per_step[i] / chance.min(1.0));
        }
        let sent = kernels.rows_holding(&is_sent, 1, count);
        let (ranks, runs) = (room(ranks, sent.len() * stride), Runs { count: dim, stride });
        for (ranks, i) in ranks.chunks_exact_mut(stride).zip(sent) {
            kernels.round(ranks, &left.floats[i * stride..][..stride], scales[i], noises[i]);
        }
        let mut orders = [0; GROUP_ROWS];
        for (order, ranks) in one_by_one(orders.iter_mut().zip(ranks.chunks_exact(stride))) {
            *order = runs.best_order(ranks);
        }
        let orders_by_row = kernels.place(sent, &vector(|i| orders[i] + 1));

        // Round the keys' coefficients.
        let is_key = |i: usize| (i < count) & (predictions[i] == prediction::DIRECTIONS);
        let keys = kernels.rows_holding(&predictions, prediction::DIRECTIONS, count);
        let mut coefficient_ranks = [[0; GROUP_ROWS]; MAX_DIRECTIONS];
        let coefficient_ranks = &mut coefficient_ranks[..self.direction_count];
        for (d, (ranks, coefficients)) in coefficient_ranks.iter_mut().zip(&coefficients).enumerate() {
            *ranks = kernels
                .pick(keys, &vector(|i| noises[i].of_coefficient(d).rank(coefficients[i] * per_step[i])));
        }
        let needs_step = |i: usize| (is_sent[i] == 1) | is_key(i) & (self.direction_count > 0);
        let shifts = vector(|i| if needs_step(i) { zigzag(shifts[i]) } else { 0 });

        writer.start();
        writer.put_with_orders(kernels, columns(count), [predictions, shifts, orders_by_row].as_flattened());
        writer.put_with_orders(kernels, columns(keys.len()), coefficient_ranks.as_flattened());
        writer.put(kernels, runs, ranks, &orders[..sent.len()]);
        let start = block.len();
        block.extend([0; 4]);
        let header = Group::header(count, writer.finish(kernels, block));
        block[start..][..4].copy_from_slice(&header);
    }
}

/// Writes what the `directions` leave of the `rows`, and returns their coefficients.
#[inline(always)]
fn take_directions(
    adder: &mut Adder<impl Kernels>,
    rows: &[f32],
    directions: &[f32],
    residuals: &mut [f32],
    stride: usize,
) -> [Column<f32>; MAX_DIRECTIONS] {
    let mut coefficients = [[0.0; GROUP_ROWS]; MAX_DIRECTIONS];
    if directions.is_empty() {
        residuals.copy_from_slice(rows);
    }
    // They are nearly orthogonal, so each coefficient is that of the whole row.
    for d in 0..directions.len() / stride {
        let (direction, row) = (&directions[d * stride..][..stride], |i| &rows[i * stride..][..stride]);
        coefficients[d] = adder.sums(|i| [row(i), direction], |x, y| x * y);
        for i in 0..adder.count.min(GROUP_ROWS) {
            let (residual, coefficient) = (&mut residuals[i * stride..][..stride], coefficients[d][i]);
            match d {
                0 => combine(residual, row(i), direction, |x, along| x - coefficient * along),
                _ => update(residual, direction, |x, along| x - coefficient * along),
            }
        }
    }
    coefficients
}

/// What is left of a group's rows once they are predicted.
struct Residuals<'a> {
    floats: &'a mut [f32],
    squares: Column<f32>,
    stride: usize,
}

impl Residuals<'_> {
    /// The [`prediction`]s of rows that must not get a key's error.
    #[inline(always)]
    fn follow_no_keys(&mut self, squares: &Column<f32>) -> Column<u16> {
        self.squares = vector(|i| if squares[i] == 0.0 { 0.0 } else { self.squares[i] });
        vector(|i| if squares[i] == 0.0 { prediction::NONE } else { prediction::DIRECTIONS })
    }

    /// Lets each row follow the last key if that is better than the directions, and returns the [`prediction`]s. The
    /// group's last key takes the place of the one before it.
    #[inline(always)]
    fn follow_keys(
        &mut self,
        adder: &mut Adder<impl Kernels>,
        key_and_rows: &mut [f32],
        squares: &Column<f32>,
        steps: &Column<f32>,
        key_step: &mut f32,
    ) -> Column<u16> {
        let (stride, mut predictions, mut key) = (self.stride, [prediction::DIRECTIONS; GROUP_ROWS], 0);
        let slot = |i| &key_and_rows[i * stride..][..stride];
        // Mostly the key is the row before, and then no row need wait for that one's choice.
        let from_previous = adder.sums(|i| [slot(i + 1), slot(i)], squared_difference);
        for i in 0..adder.count.min(GROUP_ROWS) {
            let (row, key_row) = (slot(i + 1), slot(key));
            let from_key =
                if key == i { from_previous[i] } else { sum_of_pairs(row, key_row, squared_difference) };
            if squares[i] == 0.0 {
                (predictions[i], self.squares[i], *key_step) = (prediction::NONE, 0.0, f32::INFINITY);
            } else if from_key <= FOLLOWING_SHARE * self.squares[i] && *key_step <= 1.5 * steps[i] {
                (predictions[i], self.squares[i]) = (prediction::KEY, from_key);
                combine(&mut self.floats[i * stride..][..stride], row, key_row, |x, key| x - key);
            } else {
                (key, *key_step) = (i + 1, steps[i]);
            }
        }
        key_and_rows.copy_within(key * stride..(key + 1) * stride, 0);
        predictions
    }
}

/// Brings the floats within [`MAX_FLOAT`], and returns each row's squares.
#[inline(always)]
fn saturate(adder: &mut Adder<impl Kernels>, rows: &mut [f32], stride: usize) -> Column<f32> {
    let squares = adder.sums_of_squares(rows, stride);
    if largest_of(&squares) <= MAX_FLOAT * MAX_FLOAT {
        return squares;
    }
    rows.iter_mut().for_each(|x| *x = x.clamp(-MAX_FLOAT, MAX_FLOAT));
    adder.sums_of_squares(rows, stride)
}

/// Adds up something over the floats of each row of a group.
struct Adder<'a, K> {
    kernels: K,
    lanes: &'a mut Column<[f32; VECTOR]>,
    count: usize,
}

impl<K: Kernels> Adder<'_, K> {
    #[inline(always)]
    fn sums_of_squares(&mut self, rows: &[f32], stride: usize) -> Column<f32> {
        self.sums(|i| [&rows[i * stride..][..stride]; 2], |x, y| x * y)
    }

    /// The sum of `term` over the floats of the `pair` that belongs to each row.
    #[inline(always)]
    fn sums<'a>(
        &mut self,
        pair: impl Fn(usize) -> [&'a [f32]; 2],
        term: impl Fn(f32, f32) -> f32,
    ) -> Column<f32> {
        for row in one_by_one(0..self.count.min(GROUP_ROWS)) {
            let ([a, b], mut sums) = (pair(row), [-0.0; VECTOR]);
            for (a, b) in vectors(a).zip(vectors(b)) {
                sums = vector(|i| sums[i] + term(a[i], b[i]));
            }
            self.lanes[row] = sums;
        }
        self.kernels.totals(self.lanes, self.count)
    }
}

#[inline(always)]
fn squared_difference(x: f32, y: f32) -> f32 {
    (x - y) * (x - y)
}
