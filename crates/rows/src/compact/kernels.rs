//! The codec's inner loops, for which some processors have instructions that the compiler does not find by itself.
//!
//! The rest of the codec is written once, for any [`Kernels`]. [`Portable`] defines what each kernel computes, and
//! any other set must give the same bits for every input, since replicas on different processors decode the same bytes.

use super::grid::Noise;
use super::group::{Column, GROUP_ROWS, RowSet};
use super::rice::{self, Runs};
use crate::simd::{VECTOR, one_by_one, vector};

/// Runs a block that works on rows of `$dim` floats with the fastest [`Kernels`] of this processor. As in
/// [`crate::simd::vectorised_row`], `$width` is a constant for the usual widths.
macro_rules! with_kernels {
    ($dim:expr, |$width:ident, $kernels:ident| $body:block) => {
        'chosen: {
            #[cfg(target_arch = "x86_64")]
            $crate::compact::kernels::with_kernels!(@if 'chosen avx512::Avx512, $dim, |$width, $kernels| $body);
            #[cfg(target_arch = "x86_64")]
            $crate::compact::kernels::with_kernels!(@if 'chosen avx2::Avx2, $dim, |$width, $kernels| $body);
            let $kernels = $crate::compact::kernels::Portable;
            break 'chosen $crate::vectorised_row!($dim, |$width| $body);
        }
    };
    (@if $chosen:lifetime $module:ident::$set:ident, $dim:expr, |$width:ident, $kernels:ident| $body:block) => {
        if let Some($kernels) = $crate::compact::$module::$set::detect() {
            break $chosen $crate::for_width!($dim, |$width| $kernels.run(
                #[inline(always)]
                || {
                    let $width = $width();
                    $body
                }
            ));
        }
    };
}
pub(super) use with_kernels;

/// The sets of [`Kernels`], from the slowest to the fastest.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
#[allow(dead_code, reason = "only tests and fuzzers name them all")]
pub(super) enum Set {
    Portable,
    Avx2,
    Avx512,
}

#[cfg(any(test, fuzzing))]
thread_local! {
    pub(super) static FASTEST_ALLOWED: std::cell::Cell<Set> = const { std::cell::Cell::new(Set::Avx512) };
}

/// Whether a test or a fuzzer lets a set be used.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
pub(super) fn is_allowed(_set: Set) -> bool {
    #[cfg(any(test, fuzzing))]
    if _set > FASTEST_ALLOWED.get() {
        return false;
    }
    true
}

/// Runs `work` with each set of the codec's kernels that this processor has, and panics unless all give one result.
#[cfg(any(test, fuzzing))]
pub fn with_each_codec<T: PartialEq>(work: impl Fn() -> T) -> T {
    let [portable, avx2, avx512] = [Set::Portable, Set::Avx2, Set::Avx512].map(|set| {
        FASTEST_ALLOWED.set(set);
        work()
    });
    assert!(avx2 == portable, "the kernels for AVX2 differ from the portable ones");
    assert!(avx512 == portable, "the kernels for AVX-512 differ from the portable ones");
    portable
}

/// The unary codes of 64 numbers, as four words of 16 numbers each.
pub(super) struct UnaryWords {
    pub codes: [u64; 4],
    /// Each word's length. If that is over [`rice::WORD_BITS`], its code is of no use.
    pub bits: [u64; 4],
}

/// One way to run the codec's inner loops.
pub(super) trait Kernels: Copy {
    /// Those of the first `count` rows whose entry in the `column` is `wanted`.
    fn rows_holding(self, column: &Column<u16>, wanted: u16, count: usize) -> RowSet;

    /// The entries of these `rows`, and then zeros.
    fn pick(self, rows: RowSet, column: &Column<u16>) -> Column<u16>;

    /// Undoes [`Self::pick`]. The other rows get 0.
    fn place(self, rows: RowSet, picked: &Column<u16>) -> Column<u16>;

    /// The sum of the lanes of each of the first `count` vectors, and then zeros. Neighbours are added first, then
    /// neighbouring pairs, and so on. It may overwrite the `vectors`.
    fn totals(self, vectors: &mut Column<[f32; VECTOR]>, count: usize) -> Column<f32>;

    /// Writes the rank of each float of `residual` times `scale`.
    fn round(self, ranks: &mut [u16], residual: &[f32], scale: f32, noise: Noise);

    /// Adds the points of these `ranks` to the `row`.
    fn add_points(self, row: &mut [f32], ranks: &[u16], step: f32, noise: Noise);

    /// Writes the low bits and the unary parts of a run for each of the `orders`. Both outputs must have a stride to
    /// spare, and get anything after their ends.
    fn split_runs(
        self,
        runs: Runs,
        numbers: &[u16],
        orders: &[u16],
        lows: &mut [u8],
        highs: &mut [u8],
        scratch: &mut Vec<u64>,
    );

    /// Reads a run for each of the `orders` from its low bits and the `ends` of its unary parts, after the end before
    /// them. Both inputs must have a stride to spare. What follows each run in `numbers` is of no use.
    fn join_runs(
        self,
        runs: Runs,
        numbers: &mut [u16],
        orders: &[u16],
        lows: &[u8],
        ends: &[u8],
        scratch: &mut Vec<u64>,
    );

    /// Codes these `numbers` in unary. Another set of kernels may give up on other words than the portable one.
    fn unary_words(self, numbers: &[u8; 64]) -> UnaryWords;

    /// Writes the `positions` of the ones in a `word` that starts at this bit, and then anything.
    fn find_ones(self, word: u64, first_bit: u8, positions: &mut [u8; 64]);
}

/// Plain loops, which the compiler vectorises for any processor.
#[derive(Clone, Copy)]
pub(super) struct Portable;

impl Kernels for Portable {
    #[inline(always)]
    fn rows_holding(self, column: &Column<u16>, wanted: u16, count: usize) -> RowSet {
        let mut bits = 0;
        for (row, &entry) in column.iter().enumerate() {
            bits |= u32::from(entry == wanted) << row;
        }
        RowSet(bits) & RowSet::first(count)
    }

    #[inline(always)]
    fn pick(self, rows: RowSet, column: &Column<u16>) -> Column<u16> {
        let mut picked = [0; GROUP_ROWS];
        picked.iter_mut().zip(rows).for_each(|(picked, row)| *picked = column[row]);
        picked
    }

    #[inline(always)]
    fn place(self, rows: RowSet, picked: &Column<u16>) -> Column<u16> {
        let mut column = [0; GROUP_ROWS];
        picked.iter().zip(rows).for_each(|(&picked, row)| column[row] = picked);
        column
    }

    #[inline(always)]
    fn totals(self, vectors: &mut Column<[f32; VECTOR]>, count: usize) -> Column<f32> {
        // Adding up neighbours, over all rows at once, takes fewer shuffles than adding up each row's lanes.
        let mut len = count * VECTOR;
        for _ in 0..VECTOR.ilog2() {
            len /= 2;
            for half in one_by_one(0..len.div_ceil(VECTOR).min(GROUP_ROWS / 2)) {
                let pairs = [vectors[2 * half], vectors[2 * half + 1]];
                vectors[half] = vector(|i| pairs.as_flattened()[2 * i] + pairs.as_flattened()[2 * i + 1]);
            }
        }
        vector(|i| if i < count { vectors.as_flattened()[i] } else { 0.0 })
    }

    #[inline(always)]
    fn round(self, ranks: &mut [u16], residual: &[f32], scale: f32, noise: Noise) {
        for ((rank, x), dither) in ranks.iter_mut().zip(residual).zip(noise.of_columns(residual.len())) {
            *rank = dither.rank(x * scale);
        }
    }

    #[inline(always)]
    fn add_points(self, row: &mut [f32], ranks: &[u16], step: f32, noise: Noise) {
        for ((x, &rank), dither) in row.iter_mut().zip(ranks).zip(noise.of_columns(ranks.len())) {
            *x += dither.point(rank) * step;
        }
    }

    #[inline(always)]
    fn split_runs(
        self,
        runs: Runs,
        numbers: &[u16],
        orders: &[u16],
        lows: &mut [u8],
        highs: &mut [u8],
        scratch: &mut Vec<u64>,
    ) {
        rice::portable::split_runs(runs, numbers, orders, lows, highs, scratch);
    }

    #[inline(always)]
    fn join_runs(
        self,
        runs: Runs,
        numbers: &mut [u16],
        orders: &[u16],
        lows: &[u8],
        ends: &[u8],
        scratch: &mut Vec<u64>,
    ) {
        rice::portable::join_runs(runs, numbers, orders, lows, ends, scratch);
    }

    #[inline(always)]
    fn unary_words(self, numbers: &[u8; 64]) -> UnaryWords {
        rice::portable::unary_words(numbers)
    }

    #[inline(always)]
    fn find_ones(self, word: u64, first_bit: u8, positions: &mut [u8; 64]) {
        rice::portable::find_ones(word, first_bit, positions);
    }
}
