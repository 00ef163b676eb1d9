//! Writing a compact block.

use super::basis::Basis;
use super::grid::{Noise, Precision, Step, zigzag};
use super::group::{
    Column, Floats, GROUP_ROWS, Group, RowList, columns, most_rows, prediction, room, stride,
};
use super::rice::{RiceWriter, Runs};
use super::{MAX_DIRECTIONS, MAX_FLOAT, max_row_bytes};
use crate::simd::{
    VECTOR, largest_magnitude, one_by_one, sum_of_pairs, update, vector, vectorised_row, vectors,
};

/// A residual takes a bit a float however small it is. So one whose root mean square is less than so many steps is
/// scaled up to that, and sent with a probability that keeps its mean.
const MIN_RESIDUAL_STEPS: f32 = 0.5;
/// A row follows its key if that leaves less than this share of the squares that the directions would. It is well below 1
/// because the row then gets the key's error as well as its own.
const FOLLOWING_SHARE: f32 = 0.5;

#[derive(Debug)]
pub(crate) struct BlockEncoder {
    dim: usize,
    /// As they are in the header, and as they are decoded.
    direction_bytes: Vec<u8>,
    directions: Floats,
    direction_count: usize,
    seed: u32,
    usual_step: Step,
    rows_written: usize,
    /// The last key that was written, as it was before rounding, and then the rows that wait for their group to fill.
    rows: Floats,
    rows_waiting: usize,
    precisions: Column<Precision>,
    /// Infinite if no row may follow that key.
    key_step: f32,
    residuals: Floats,
    ranks: Vec<u16>,
    codes: RiceWriter,
}

impl BlockEncoder {
    /// For a block of about so many `rows`.
    pub fn new(dim: usize, rows: usize, basis: &Basis) -> Self {
        let (chosen, mut directions, mut floats) =
            (basis.worth_sending(rows), Floats::default(), Floats::default());
        for (padded, direction) in
            directions.first(chosen.len() * stride(dim)).chunks_mut(stride(dim)).zip(chosen)
        {
            padded[..dim].copy_from_slice(&direction.floats);
        }
        floats.first((1 + rows.min(most_rows(dim))) * stride(dim));
        Self {
            dim,
            direction_bytes: chosen.iter().flat_map(|it| &it.bytes).copied().collect(),
            directions,
            direction_count: chosen.len(),
            seed: 0,
            usual_step: Step::default(),
            rows_written: 0,
            rows: floats,
            rows_waiting: 0,
            precisions: [Precision::FINEST; GROUP_ROWS],
            key_step: f32::INFINITY,
            residuals: Floats::default(),
            ranks: Vec::new(),
            codes: RiceWriter::default(),
        }
    }

    /// Adds finite `floats`, which reach `block` with the rest of their group. The first row's `noise` becomes the seed of all.
    #[inline]
    pub fn add(&mut self, floats: &[f32], precision: Precision, noise: u64, block: &mut Vec<u8>) {
        if block.is_empty() {
            self.start(floats, precision, noise as u32, block);
        }
        let stride = stride(self.dim);
        self.precisions[self.rows_waiting] = precision;
        self.rows_waiting += 1;
        let start = self.rows_waiting * stride;
        self.rows.first(start + stride)[start..][..self.dim].copy_from_slice(floats);
        if self.rows_waiting == GROUP_ROWS || self.rows_waiting == most_rows(self.dim) {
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
            vectorised_row!(self.dim, |dim| { self.write_group(dim, block) }, 16, 32, 64, 128);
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
    pub(super) fn write_group(&mut self, dim: usize, block: &mut Vec<u8>) {
        let (count, stride) = (std::mem::take(&mut self.rows_waiting), stride(dim));
        let noises = Noise::of_rows(self.seed, self.rows_written);
        self.rows_written += count;
        let key_and_rows = self.rows.first((1 + count) * stride);
        let squares = saturate(&mut key_and_rows[stride..], stride);
        let (mut shifts, mut steps) = ([0; GROUP_ROWS], [0.0; GROUP_ROWS]);
        for i in 0..count.min(GROUP_ROWS) {
            shifts[i] = self.usual_step.shift_to(self.precisions[i].step((squares[i] / dim as f32).sqrt()));
            steps[i] = self.usual_step.shifted(shifts[i]).0;
        }

        // The directions are nearly orthogonal, so no coefficient need wait for the one before.
        let (rows, residuals) = (&key_and_rows[stride..], self.residuals.first(count * stride));
        let mut coefficients = [[0.0; GROUP_ROWS]; MAX_DIRECTIONS];
        let directions = self.directions.first(self.direction_count * stride);
        residuals.copy_from_slice(rows);
        for (coefficients, direction) in coefficients.iter_mut().zip(directions.chunks_exact(stride)) {
            *coefficients = sums(rows.chunks_exact(stride).map(|row| (row, direction)), |x, y| x * y);
            for (residual, coefficient) in residuals.chunks_exact_mut(stride).zip(&*coefficients) {
                update(residual, direction, |x, along| x - coefficient * along);
            }
        }
        let mut squares_left = sums_of_squares(residuals, stride);

        let from_previous =
            sums(rows.chunks_exact(stride).zip(key_and_rows.chunks_exact(stride)), squared_difference);
        let (mut predictions, mut key) = ([0; GROUP_ROWS], 0);
        for (i, (row, residual)) in
            rows.chunks_exact(stride).zip(residuals.chunks_exact_mut(stride)).take(GROUP_ROWS).enumerate()
        {
            let key_row = &key_and_rows[key * stride..][..stride];
            let from_key =
                if key == i { from_previous[i] } else { sum_of_pairs(row, key_row, squared_difference) };
            if squares[i] == 0.0 {
                (predictions[i], squares_left[i], self.key_step) = (prediction::NONE, 0.0, f32::INFINITY);
            } else if from_key <= FOLLOWING_SHARE * squares_left[i] && self.key_step <= 1.5 * steps[i] {
                (predictions[i], squares_left[i]) = (prediction::KEY, from_key);
                residual.copy_from_slice(row);
                update(residual, key_row, |x, key| x - key);
            } else {
                (key, self.key_step) = (i + 1, steps[i]);
            }
        }
        key_and_rows.copy_within(key * stride..(key + 1) * stride, 0);

        let per_step: Column<f32> = vector(|i| steps[i].recip());
        let (mut scales, mut is_sent) = ([0.0; GROUP_ROWS], [false; GROUP_ROWS]);
        for i in 0..GROUP_ROWS {
            let chance = (squares_left[i] / dim as f32).sqrt() * per_step[i] / MIN_RESIDUAL_STEPS;
            (is_sent[i], scales[i]) = (noises[i].draw() < chance, per_step[i] / chance.min(1.0));
        }
        let sent = RowList::of(count, |i| is_sent[i]);
        let (ranks, runs) = (room(&mut self.ranks, sent.len() * stride), Runs { count: dim, stride });
        for (ranks, i) in ranks.chunks_exact_mut(stride).zip(sent.iter()) {
            round(ranks, &residuals[i * stride..][..stride], scales[i], noises[i]);
        }
        let (mut orders, mut orders_by_row) = ([0; GROUP_ROWS], [0; GROUP_ROWS]);
        for ((order, ranks), i) in
            one_by_one(orders.iter_mut().zip(ranks.chunks_exact(stride)).zip(sent.iter()))
        {
            *order = runs.best_order(ranks);
            orders_by_row[i] = *order + 1;
        }

        let keys = RowList::of(count, |i| predictions[i] == prediction::DIRECTIONS);
        let mut coefficient_ranks = [[0; GROUP_ROWS]; MAX_DIRECTIONS];
        let coefficient_ranks = &mut coefficient_ranks[..self.direction_count];
        for (d, (ranks, coefficients)) in coefficient_ranks.iter_mut().zip(&coefficients).enumerate() {
            *ranks = keys.pick(&vector(|i| noises[i].of_coefficient(d).rank(coefficients[i] * per_step[i])));
        }
        let has_coefficients =
            |i: usize| (predictions[i] == prediction::DIRECTIONS) & (self.direction_count > 0);
        let shifts = vector(|i| if is_sent[i] | has_coefficients(i) { zigzag(shifts[i]) } else { 0 });

        self.codes.put_with_orders(columns(count), [predictions, shifts, orders_by_row].as_flattened());
        self.codes.put_with_orders(columns(keys.len()), coefficient_ranks.as_flattened());
        self.codes.put(runs, ranks, &orders[..sent.len()]);
        let start = block.len();
        block.extend([0; 4]);
        let header = Group::header(count, self.codes.finish(block));
        block[start..][..4].copy_from_slice(&header);
    }
}

/// Brings the floats within [`MAX_FLOAT`], and returns each row's squares.
#[inline(always)]
fn saturate(rows: &mut [f32], stride: usize) -> Column<f32> {
    let squares = sums_of_squares(rows, stride);
    if squares.iter().all(|&squares| squares <= MAX_FLOAT * MAX_FLOAT) {
        return squares;
    }
    rows.iter_mut().for_each(|x| *x = x.clamp(-MAX_FLOAT, MAX_FLOAT));
    sums_of_squares(rows, stride)
}

#[inline(always)]
fn sums_of_squares(rows: &[f32], stride: usize) -> Column<f32> {
    sums(rows.chunks_exact(stride).map(|row| (row, row)), |x, y| x * y)
}

/// [`sum_of_pairs`] for each pair of rows.
#[inline(always)]
fn sums<'a>(
    pairs: impl Iterator<Item = (&'a [f32], &'a [f32])>,
    term: impl Fn(f32, f32) -> f32,
) -> Column<f32> {
    let mut lanes = [[0.0; VECTOR]; GROUP_ROWS];
    for (lanes, (a, b)) in one_by_one(lanes.iter_mut().zip(pairs)) {
        let mut sums = [-0.0; VECTOR];
        for (a, b) in vectors(a).zip(vectors(b)) {
            sums = vector(|i| sums[i] + term(a[i], b[i]));
        }
        *lanes = sums;
    }
    let lanes = add_neighbours::<{ 8 * GROUP_ROWS }>(lanes.as_flattened());
    add_neighbours(&add_neighbours::<{ 2 * GROUP_ROWS }>(&add_neighbours::<{ 4 * GROUP_ROWS }>(&lanes)))
}

#[inline(always)]
fn add_neighbours<const N: usize>(floats: &[f32]) -> [f32; N] {
    let pairs = &std::hint::black_box(floats).as_chunks::<2>().0[..N];
    vector(|i| pairs[i][0] + pairs[i][1])
}

#[inline(always)]
fn squared_difference(x: f32, y: f32) -> f32 {
    (x - y) * (x - y)
}

#[inline(always)]
fn round(ranks: &mut [u16], residual: &[f32], scale: f32, noise: Noise) {
    for ((rank, x), dither) in ranks.iter_mut().zip(residual).zip(noise.of_columns(residual.len())) {
        *rank = dither.rank(x * scale);
    }
}
