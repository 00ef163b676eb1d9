//! Reading a compact block.

use std::ops::Range;

use super::basis::{direction_bytes, scale};
use super::buffers::{Borrowed, Buffers};
use super::grid::{Noise, Step, unzigzag};
use super::group::{Column, GROUP_ROWS, Group, RowSet, columns, prediction, stride};
use super::kernels::{Kernels, with_kernels};
use super::rice::Runs;
use super::{FIXED_HEADER_BYTES, MAX_DECODED, MAX_DIRECTIONS};
use crate::aligned::room;
use crate::simd::{largest_of, update, vector};

/// With no larger steps, no codes bring a row near [`MAX_DECODED`], or change a key that is there.
const HARMLESS_STEP: f32 = 1e5;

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

#[derive(Debug)]
pub(crate) struct BlockDecoder<'a> {
    dim: usize,
    header: Header<'a>,
    groups_left: &'a [u8],
    /// The numbers of the current group's rows.
    numbers: Range<usize>,
    /// Where the last key is in the buffers.
    key: usize,
    /// Their directions lack their scales.
    buffers: Borrowed,
}

impl<'a> BlockDecoder<'a> {
    pub fn new(block: &'a [u8], dim: usize) -> Self {
        let ((header, groups_left), mut buffers) =
            (Header::split(block, dim).unwrap_or_default(), Borrowed::new(dim));
        let (encoded, stride) = (header.directions.chunks_exact(direction_bytes(dim)), stride(dim));
        for (floats, bytes) in
            buffers.directions.first(encoded.len() * stride).chunks_mut(stride).zip(encoded)
        {
            floats.iter_mut().zip(&bytes[2..]).for_each(|(x, &code)| *x = f32::from(code as i8));
        }
        Self { dim, header, groups_left, numbers: 0..0, key: 0, buffers }
    }

    /// The row with this `number`, which [`count_rows`] must have counted. No earlier one can be read afterwards.
    #[inline(always)]
    pub fn row(&mut self, number: usize) -> &[f32] {
        while number >= self.numbers.end {
            self.next_group();
        }
        let place = number.checked_sub(self.numbers.start).expect("rows are read in order");
        let start = (1 + place) * stride(self.dim);
        &self.buffers.key_and_rows.all()[start..][..self.dim]
    }

    #[inline(never)]
    fn next_group(&mut self) {
        with_kernels!(self.dim, |dim, kernels| { self.read_group(kernels, dim) });
    }

    /// Leaves the rows at zero if their codes are cut short.
    #[inline(always)]
    fn read_group(&mut self, kernels: impl Kernels, dim: usize) -> Option<()> {
        let group = Group::take(&mut self.groups_left, dim).expect("the block has the row");
        let (count, stride, key) = (group.rows, stride(dim), std::mem::take(&mut self.key));
        self.numbers = self.numbers.end..self.numbers.end + count;
        let Buffers { key_and_rows, directions, ranks, reader, .. } = &mut *self.buffers;
        key_and_rows.first((1 + key.max(count)) * stride).copy_within(key * stride..(key + 1) * stride, 0);
        let key_and_rows = key_and_rows.first((1 + count) * stride);
        let rows = &mut key_and_rows[stride..];
        rows.fill(0.0);

        // Read the codes.
        let mut about_rows = [[0; GROUP_ROWS]; 3];
        reader.start(kernels, group.lows, group.unary, stride.max(GROUP_ROWS));
        reader.take_with_orders(kernels, columns(count), about_rows.as_flattened_mut())?;
        let [predictions, shifts, orders] = &about_rows;
        let keys = kernels.rows_holding(predictions, prediction::DIRECTIONS, count);
        let encoded = self.header.directions.chunks_exact(direction_bytes(dim));
        let mut coefficient_ranks = [[0; GROUP_ROWS]; MAX_DIRECTIONS];
        let coefficient_ranks = &mut coefficient_ranks[..encoded.len()];
        reader.take_with_orders(kernels, columns(keys.len()), coefficient_ranks.as_flattened_mut())?;
        let sent = kernels.rows_holding(orders, 0, count).others(count);
        let (ranks, orders) =
            (room(ranks, sent.len() * stride), kernels.pick(sent, &vector(|i| orders[i].wrapping_sub(1))));
        reader.take(kernels, Runs { count: dim, stride }, ranks, &orders[..sent.len()])?;

        // Add up the keys' parts along the directions, and the residuals.
        let noises = Noise::of_rows(self.header.seed, self.numbers.start);
        let steps: Column<f32> = vector(|i| self.header.usual_step.shifted(unzigzag(shifts[i])).0);
        let directions = directions.first(encoded.len() * stride).chunks_exact(stride);
        for (d, ((direction, bytes), ranks)) in directions.zip(encoded).zip(&*coefficient_ranks).enumerate() {
            let (direction, scale, ranks) = (&direction[..stride], scale(bytes), kernels.place(keys, ranks));
            let factors: Column<f32> =
                vector(|i| noises[i].of_coefficient(d).point(ranks[i]) * steps[i] * scale);
            for i in keys {
                let factor = factors[i];
                update(&mut rows[i * stride..][..stride], direction, |x, along| x + factor * along);
            }
        }
        for (i, ranks) in sent.zip(ranks.chunks_exact(stride)) {
            kernels.add_points(&mut rows[i * stride..][..stride], ranks, steps[i], noises[i]);
        }

        // Add each key to the rows that follow it.
        self.key = keys.end();
        for i in kernels.rows_holding(predictions, prediction::KEY, count) {
            let ((earlier, row), key) =
                (key_and_rows.split_at_mut((1 + i) * stride), (keys & RowSet::first(i)).end());
            update(&mut row[..stride], &earlier[key * stride..][..stride], |x, key| key + x);
        }
        if largest_of(&steps[..count]) > HARMLESS_STEP {
            key_and_rows.iter_mut().for_each(|x| *x = x.clamp(-MAX_DECODED, MAX_DECODED));
        }
        Some(())
    }
}
