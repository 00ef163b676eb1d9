//! Reading a compact block.

use std::ops::Range;

use super::basis::{direction_bytes, scale};
use super::grid::{Noise, Step, unzigzag};
use super::group::{Column, Floats, GROUP_ROWS, Group, RowList, columns, prediction, room, stride};
use super::rice::{RiceReader, Runs};
use super::{FIXED_HEADER_BYTES, MAX_DECODED, MAX_DIRECTIONS};
use crate::simd::{update, vector, vectorised_row};

/// How many rows of `dim` floats the whole groups at the start of a `block` have, and whether nothing follows them.
pub(crate) fn count_rows(block: &[u8], dim: usize) -> (usize, bool) {
    let Some((_, mut groups)) = Header::split(block, dim) else { return (0, block.is_empty()) };
    let rows = std::iter::from_fn(|| Group::take(&mut groups, dim)).map(|group| group.rows).sum();
    (rows, groups.is_empty())
}

#[derive(Debug, Default)]
struct Header<'a> {
    seed: u32,
    usual_step: Step,
    directions: &'a [u8],
}

impl<'a> Header<'a> {
    /// Also returns what follows it.
    fn split(block: &'a [u8], dim: usize) -> Option<(Self, &'a [u8])> {
        let (&[s0, s1, s2, s3, u0, u1, count], rest) = block.split_first_chunk::<FIXED_HEADER_BYTES>()?;
        let count = Some(usize::from(count)).filter(|&count| count <= MAX_DIRECTIONS)?;
        let (directions, groups) = rest.split_at_checked(count * direction_bytes(dim))?;
        let (seed, usual_step) = (u32::from_le_bytes([s0, s1, s2, s3]), u16::from_le_bytes([u0, u1]));
        Some((Self { seed, usual_step: Step::from_code(usual_step), directions }, groups))
    }
}

#[derive(Debug, Default)]
pub(crate) struct BlockDecoder<'a> {
    dim: usize,
    header: Header<'a>,
    /// Without their scales.
    directions: Floats,
    groups_left: &'a [u8],
    /// The last key before the current group, and then that group's rows.
    rows: Floats,
    numbers: Range<usize>,
    /// Which of them is the last key.
    key: usize,
    ranks: Vec<u16>,
    codes: RiceReader,
}

impl<'a> BlockDecoder<'a> {
    pub fn new(block: &'a [u8], dim: usize) -> Self {
        let ((header, groups_left), mut directions) =
            (Header::split(block, dim).unwrap_or_default(), Floats::default());
        let encoded = header.directions.chunks_exact(direction_bytes(dim));
        for (floats, bytes) in
            directions.first(encoded.len() * stride(dim)).chunks_mut(stride(dim)).zip(encoded)
        {
            floats.iter_mut().zip(&bytes[2..]).for_each(|(x, &code)| *x = f32::from(code as i8));
        }
        Self { dim, header, directions, groups_left, ..Self::default() }
    }

    /// Reads the row with this `number`, which [`count_rows`] must have counted. No earlier one can be read afterwards.
    #[inline]
    pub fn decode(&mut self, number: usize, floats: &mut [f32]) {
        while number >= self.numbers.end {
            self.next_group();
        }
        let place = number.checked_sub(self.numbers.start).expect("rows are read in order");
        let (start, stride) = ((1 + place) * stride(self.dim), stride(self.dim));
        floats.copy_from_slice(&self.rows.first(start + stride)[start..][..self.dim]);
    }

    #[inline(never)]
    fn next_group(&mut self) {
        vectorised_row!(self.dim, |dim| { self.read_group(dim) }, 16, 32, 64, 128);
    }

    /// Leaves the rows at zero if their codes are cut short.
    #[inline(always)]
    pub(super) fn read_group(&mut self, dim: usize) -> Option<()> {
        let group = Group::take(&mut self.groups_left, dim).expect("the block has the row");
        let (count, stride) = (group.rows, stride(dim));
        self.numbers = self.numbers.end..self.numbers.end + count;
        let key = std::mem::take(&mut self.key);
        self.rows.first((1 + key.max(count)) * stride).copy_within(key * stride..(key + 1) * stride, 0);
        let key_and_rows = self.rows.first((1 + count) * stride);
        let rows = &mut key_and_rows[stride..];
        rows.fill(0.0);

        let mut about_rows = [[0; GROUP_ROWS]; 3];
        self.codes.start(group.lows, group.unary, stride.max(GROUP_ROWS));
        self.codes.take_with_orders(columns(count), about_rows.as_flattened_mut())?;
        let [predictions, shifts, orders] = &about_rows;
        let keys = RowList::of(count, |i| predictions[i] == prediction::DIRECTIONS);
        let encoded = self.header.directions.chunks_exact(direction_bytes(dim));
        let mut coefficient_ranks = [[0; GROUP_ROWS]; MAX_DIRECTIONS];
        let coefficient_ranks = &mut coefficient_ranks[..encoded.len()];
        self.codes.take_with_orders(columns(keys.len()), coefficient_ranks.as_flattened_mut())?;
        let sent = RowList::of(count, |i| orders[i] > 0);
        let (ranks, orders) =
            (room(&mut self.ranks, sent.len() * stride), sent.pick(orders).map(|it| it.wrapping_sub(1)));
        self.codes.take(Runs { count: dim, stride }, ranks, &orders[..sent.len()])?;

        let noises = Noise::of_rows(self.header.seed, self.numbers.start);
        let steps: Column<f32> = vector(|i| self.header.usual_step.shifted(unzigzag(shifts[i])).0);
        let (key_noises, key_steps) = (keys.pick(&noises), keys.pick(&steps));
        let directions = self.directions.first(encoded.len() * stride).chunks_exact(stride);
        for (d, ((direction, bytes), ranks)) in directions.zip(encoded).zip(&*coefficient_ranks).enumerate() {
            let scale = scale(bytes);
            let factors: Column<f32> =
                vector(|i| key_noises[i].of_coefficient(d).point(ranks[i]) * key_steps[i] * scale);
            for (i, &factor) in keys.iter().zip(&factors) {
                update(&mut rows[i * stride..][..stride], direction, |x, along| x + factor * along);
            }
        }
        for (i, ranks) in sent.iter().zip(ranks.chunks_exact(stride)) {
            add_points(&mut rows[i * stride..][..stride], ranks, steps[i], noises[i]);
        }

        let mut last_keys = [0; GROUP_ROWS];
        for (i, last_key) in last_keys.iter_mut().enumerate().take(count) {
            self.key = if predictions[i] == prediction::DIRECTIONS { i + 1 } else { self.key };
            *last_key = self.key;
        }
        for i in RowList::of(count, |i| predictions[i] == prediction::KEY).iter() {
            let (earlier, row) = key_and_rows.split_at_mut((1 + i) * stride);
            let key = &earlier[last_keys[i] * stride..][..stride];
            update(&mut row[..stride], key, |x, key| key + x);
        }
        key_and_rows.iter_mut().for_each(|x| *x = x.clamp(-MAX_DECODED, MAX_DECODED));
        Some(())
    }
}

#[inline(always)]
fn add_points(row: &mut [f32], ranks: &[u16], step: f32, noise: Noise) {
    for ((x, &rank), dither) in row.iter_mut().zip(ranks).zip(noise.of_columns(ranks.len())) {
        *x += dither.point(rank) * step;
    }
}
