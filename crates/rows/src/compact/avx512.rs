//! The codec's [`Kernels`] in AVX-512 with VBMI2, which Intel's processors have since Ice Lake and AMD's since Zen 4.
//!
//! This is the only `unsafe` code of the crate, and it is sound for two reasons.
//!
//! - An instruction may run only on a processor that has it. Each is used through an [`Avx512`], which only
//!   [`Avx512::detect`] makes, after it has found every feature that [`Avx512::run`] enables.
//! - Only [`Avx512::load`] and [`Avx512::store`] use pointers, and they mask off every byte beyond the slice that they
//!   are given. All other instructions go from registers to registers. So no input, however damaged, is trusted.
#![allow(unsafe_code, reason = "the compiler does not find these instructions")]

use std::arch::x86_64::*;
use std::sync::LazyLock;

use zerocopy::{FromBytes, Immutable, IntoBytes, transmute};

use super::grid::{Noise, OFFSET_UNIT};
use super::group::{Column, RowSet};
use super::kernels::{Kernels, Set, UnaryWords, is_allowed};
use super::rice::{MAX_ORDER, Runs};
use crate::simd::{ROUNDER, VECTOR, vector};

/// Bytes in a vector, and so the numbers of a run that are coded at once.
const BYTES: usize = 64;

/// A vector in which the byte at `$i` is `$byte`.
macro_rules! bytes {
    (|$i:ident| $byte:expr) => {{
        let (mut bytes, mut $i) = ([0u8; BYTES], 0);
        while $i < BYTES {
            bytes[$i] = $byte as u8;
            $i += 1;
        }
        let vector: __m512i = transmute!(bytes);
        vector
    }};
}

const COUNTING: __m512i = bytes!(|i| i);
/// Indices that take the lower half of each lane of two vectors, for lanes of 16 bits and of 32.
const LOW_BYTES: __m512i = bytes!(|i| 2 * i);
const LOW_HALVES: __m512i = bytes!(|i| i / 2 * 4 + i % 2);

/// How the low bits of 64 numbers of one order lie. Eight numbers fill `order` bytes, and get a word of the vector.
#[derive(Clone, Copy)]
struct Layout {
    /// Indices that take each word's bytes from the stream, and that put them back.
    from_stream: __m512i,
    to_stream: __m512i,
    /// Where each number starts in its word.
    first_bits: __m512i,
    low_mask: __m512i,
}

static LAYOUTS: [Layout; MAX_ORDER as usize + 1] = {
    const fn of(order: usize) -> Layout {
        let divisor = if order == 0 { 1 } else { order };
        Layout {
            from_stream: bytes!(|i| i / 8 * order + i % 8),
            to_stream: bytes!(|i| i / divisor * 8 + i % divisor),
            first_bits: bytes!(|i| i % 8 * order),
            low_mask: bytes!(|i| (1 << order) - 1),
        }
    }
    [of(0), of(1), of(2), of(3), of(4), of(5), of(6), of(7)]
};

/// Proof that this processor has the instructions.
#[derive(Clone, Copy)]
pub(super) struct Avx512(());

/// Names the features once, so that none is enabled without being detected.
macro_rules! needs {
    ($($feature:tt),+) => {
        static IS_PRESENT: LazyLock<bool> = LazyLock::new(|| $(is_x86_feature_detected!($feature))&&+);

        $(#[target_feature(enable = $feature)])+
        fn with_features<T>(body: impl FnOnce() -> T) -> T {
            body()
        }
    };
}
#[rustfmt::skip]
needs!(
    "avx512f", "avx512bw", "avx512cd", "avx512dq", "avx512vl", "avx512vbmi", "avx512vbmi2",
    "bmi1", "bmi2", "lzcnt", "popcnt"
);

impl Avx512 {
    #[inline]
    pub fn detect() -> Option<Self> {
        (*IS_PRESENT && is_allowed(Set::Avx512)).then_some(Self(()))
    }

    /// Runs a `body` that is compiled for these instructions, if it is inlined.
    #[inline(always)]
    pub fn run<T>(self, body: impl FnOnce() -> T) -> T {
        // SAFETY: `self` proves that the processor has the features.
        unsafe { with_features(body) }
    }

    /// The first 64 bytes of `items`, or all of them and then zeros.
    #[inline(always)]
    fn load<T: IntoBytes + Immutable>(self, items: &[T]) -> __m512i {
        let bytes = items.as_bytes();
        // A masked load would wait until the stores to those bytes have reached the cache.
        if let Ok(half) = <[u8; BYTES / 2]>::try_from(bytes) {
            return transmute!([half, [0; BYTES / 2]]);
        }
        match bytes.first_chunk::<BYTES>() {
            Some(whole) => transmute!(*whole),
            // SAFETY: `self` proves the features, and the mask covers only the slice's bytes.
            None => unsafe { _mm512_maskz_loadu_epi8((1 << bytes.len()) - 1, bytes.as_ptr().cast()) },
        }
    }

    /// Writes as much of the `vector` as fits in `items`.
    #[inline(always)]
    fn store<T: IntoBytes + FromBytes>(self, items: &mut [T], vector: __m512i) {
        let bytes = items.as_mut_bytes();
        if let Ok(half) = <&mut [u8; BYTES / 2]>::try_from(&mut *bytes) {
            let halves: [[u8; BYTES / 2]; 2] = transmute!(vector);
            *half = halves[0];
            return;
        }
        let len = bytes.len();
        match bytes.first_chunk_mut::<BYTES>() {
            Some(whole) => *whole = transmute!(vector),
            // SAFETY: `self` proves the features, and the mask covers only the slice's bytes.
            None => unsafe { _mm512_mask_storeu_epi8(bytes.as_mut_ptr().cast(), (1 << len) - 1, vector) },
        }
    }

    /// The dithers of a row's floats from 16 times `at` on: a vector whose top bits flip signs, and the offsets in
    /// units of [`OFFSET_UNIT`]. That is a power of two, so fusing the product with it into a sum changes no bit.
    #[inline(always)]
    fn dithers(self, noise: Noise, at: usize) -> (__m512i, __m512) {
        let (bits, multipliers) = noise.factors_of_columns();
        // SAFETY: `self` proves the features.
        unsafe {
            let multipliers = self.load(&multipliers[at * VECTOR..][..VECTOR]);
            let dithers = _mm512_mullo_epi32(_mm512_set1_epi32(bits.cast_signed()), multipliers);
            (dithers, _mm512_cvtepi32_ps(_mm512_and_si512(dithers, _mm512_set1_epi32(i32::MAX))))
        }
    }

    #[inline(always)]
    fn signed(self, x: __m512, dithers: __m512i) -> __m512 {
        // SAFETY: `self` proves the features.
        unsafe { _mm512_xor_ps(x, transmute!(_mm512_and_si512(dithers, _mm512_set1_epi32(i32::MIN)))) }
    }

    /// The numbers of the points nearest to the 16 floats at `at`, in the lower halves of the lanes.
    #[inline(always)]
    fn nearest(self, residual: &[[f32; VECTOR]], at: usize, scale: f32, noise: Noise) -> __m512i {
        let (dithers, offsets) = self.dithers(noise, at);
        // SAFETY: `self` proves the features.
        unsafe {
            let x = self.signed(_mm512_mul_ps(transmute!(residual[at]), _mm512_set1_ps(scale)), dithers);
            let moved = _mm512_fmadd_ps(offsets, _mm512_set1_ps(OFFSET_UNIT), x);
            transmute!(_mm512_add_ps(moved, _mm512_set1_ps(ROUNDER)))
        }
    }

    /// Adds the points with these `numbers` to the 16 floats at `at`.
    #[inline(always)]
    fn add_vector(self, row: &mut [[f32; VECTOR]], at: usize, numbers: __m256i, step: f32, noise: Noise) {
        let (dithers, offsets) = self.dithers(noise, at);
        // SAFETY: `self` proves the features.
        row[at] = transmute!(unsafe {
            let numbers = _mm512_cvtepi32_ps(_mm512_cvtepi16_epi32(numbers));
            let points =
                self.signed(_mm512_fnmadd_ps(offsets, _mm512_set1_ps(OFFSET_UNIT), numbers), dithers);
            _mm512_add_ps(transmute!(row[at]), _mm512_mul_ps(points, _mm512_set1_ps(step)))
        });
    }

    /// The sums of neighbouring lanes, within each quarter of the vectors.
    #[inline(always)]
    fn add_lanes(self, a: __m512, b: __m512) -> __m512 {
        // SAFETY: `self` proves the features.
        unsafe { _mm512_add_ps(_mm512_shuffle_ps::<0x88>(a, b), _mm512_shuffle_ps::<0xdd>(a, b)) }
    }

    /// The sums of neighbouring quarters.
    #[inline(always)]
    fn add_quarters(self, a: __m512, b: __m512) -> __m512 {
        // SAFETY: `self` proves the features.
        unsafe { _mm512_add_ps(_mm512_shuffle_f32x4::<0x88>(a, b), _mm512_shuffle_f32x4::<0xdd>(a, b)) }
    }

    /// In each quarter, the sums of that quarter of four vectors.
    #[inline(always)]
    fn add_four(self, four: &[[f32; VECTOR]; 4]) -> __m512 {
        let [a, b, c, d]: [__m512; 4] = transmute!(*four);
        self.add_lanes(self.add_lanes(a, b), self.add_lanes(c, d))
    }

    /// The stream of low bits and the unary parts of up to 64 `numbers`.
    #[inline(always)]
    fn split(self, numbers: &[u16], order: u16) -> [__m512i; 2] {
        let (first, layout) = (self.load(numbers), &LAYOUTS[usize::from(order)]);
        let second = if numbers.len() > BYTES / 2 { self.load(&numbers[BYTES / 2..]) } else { first };
        // SAFETY: `self` proves the features.
        unsafe {
            let shift = _mm512_set1_epi16(order.cast_signed());
            let (first_highs, second_highs) =
                (_mm512_srlv_epi16(first, shift), _mm512_srlv_epi16(second, shift));
            let lows = _mm512_and_si512(_mm512_permutex2var_epi8(first, LOW_BYTES, second), layout.low_mask);
            // Multiplying and adding neighbours closes the gaps between two numbers, and then between two pairs.
            let twos = _mm512_maddubs_epi16(_mm512_set1_epi16((1u16 | 1 << (8 + order)).cast_signed()), lows);
            let fours = _mm512_madd_epi16(twos, _mm512_set1_epi32(1 | 1 << (16 + 2 * order)));
            let upper =
                _mm512_sllv_epi64(_mm512_srli_epi64::<32>(fours), _mm512_set1_epi64((4 * order).into()));
            let eights = _mm512_or_si512(_mm512_and_si512(fours, _mm512_set1_epi64(u32::MAX.into())), upper);
            [
                _mm512_permutexvar_epi8(layout.to_stream, eights),
                _mm512_permutex2var_epi8(first_highs, LOW_BYTES, second_highs),
            ]
        }
    }

    /// Undoes [`Self::split`], from the `ends` of the unary parts.
    #[inline(always)]
    fn join(self, numbers: &mut [u16], order: u16, lows: &[u8], ends: &[u8]) {
        let layout = &LAYOUTS[usize::from(order)];
        // SAFETY: `self` proves the features.
        unsafe {
            let words = _mm512_permutexvar_epi8(layout.from_stream, self.load(lows));
            let lows =
                _mm512_and_si512(_mm512_multishift_epi64_epi8(layout.first_bits, words), layout.low_mask);
            let gaps = _mm512_sub_epi8(self.load(&ends[1..]), self.load(ends));
            let highs = _mm512_sub_epi8(gaps, _mm512_set1_epi8(1));
            let [lows, highs]: [[__m256i; 2]; 2] = transmute!([lows, highs]);
            for (half, numbers) in numbers.chunks_mut(BYTES / 2).enumerate() {
                let highs = _mm512_sllv_epi16(
                    _mm512_cvtepu8_epi16(highs[half]),
                    _mm512_set1_epi16(order.cast_signed()),
                );
                self.store(numbers, _mm512_or_si512(highs, _mm512_cvtepu8_epi16(lows[half])));
            }
        }
    }
}

impl Kernels for Avx512 {
    #[inline(always)]
    fn rows_holding(self, column: &Column<u16>, wanted: u16, count: usize) -> RowSet {
        // SAFETY: `self` proves the features.
        let bits =
            unsafe { _mm512_cmpeq_epi16_mask(transmute!(*column), _mm512_set1_epi16(wanted.cast_signed())) };
        RowSet(bits) & RowSet::first(count)
    }

    #[inline(always)]
    fn pick(self, rows: RowSet, column: &Column<u16>) -> Column<u16> {
        // SAFETY: `self` proves the features.
        transmute!(unsafe { _mm512_maskz_compress_epi16(rows.0, transmute!(*column)) })
    }

    #[inline(always)]
    fn place(self, rows: RowSet, picked: &Column<u16>) -> Column<u16> {
        // SAFETY: `self` proves the features.
        transmute!(unsafe { _mm512_maskz_expand_epi16(rows.0, transmute!(*picked)) })
    }

    #[inline(always)]
    fn totals(self, vectors: &mut Column<[f32; VECTOR]>, count: usize) -> Column<f32> {
        let (mut totals, rows) = ([[0f32; VECTOR]; 2], RowSet::first(count).0);
        for (half, fours) in vectors.as_chunks().0.as_chunks().0.iter().enumerate() {
            if half * VECTOR < count {
                let [a, b, c, d] = fours;
                let first = self.add_quarters(self.add_four(a), self.add_four(b));
                let sums = self.add_quarters(first, self.add_quarters(self.add_four(c), self.add_four(d)));
                let rows = (rows >> (half * VECTOR)) as u16;
                // SAFETY: `self` proves the features.
                totals[half] = transmute!(unsafe { _mm512_maskz_mov_ps(rows, sums) });
            }
        }
        transmute!(totals)
    }

    #[inline(always)]
    fn round(self, ranks: &mut [u16], residual: &[f32], scale: f32, noise: Noise) {
        let residual = residual.as_chunks().0;
        for (pair, ranks) in ranks.chunks_mut(2 * VECTOR).enumerate() {
            let first = self.nearest(residual, 2 * pair, scale, noise);
            let second =
                if ranks.len() > VECTOR { self.nearest(residual, 2 * pair + 1, scale, noise) } else { first };
            // SAFETY: `self` proves the features.
            self.store(ranks, unsafe {
                let numbers = _mm512_permutex2var_epi8(first, LOW_HALVES, second);
                let negated = _mm512_sub_epi16(_mm512_setzero_si512(), numbers);
                _mm512_xor_si512(_mm512_add_epi16(negated, negated), _mm512_srai_epi16::<15>(negated))
            });
        }
    }

    #[inline(always)]
    fn add_points(self, row: &mut [f32], ranks: &[u16], step: f32, noise: Noise) {
        let row = row.as_chunks_mut::<VECTOR>().0;
        for pair in 0..row.len().div_ceil(2) {
            // SAFETY: `self` proves the features.
            let [first, second]: [__m256i; 2] = transmute!(unsafe {
                let (ranks, zeros) = (self.load(&ranks[2 * VECTOR * pair..]), _mm512_setzero_si512());
                let sizes = _mm512_avg_epu16(ranks, zeros);
                _mm512_mask_sub_epi16(
                    sizes,
                    _mm512_testn_epi16_mask(ranks, _mm512_set1_epi16(1)),
                    zeros,
                    sizes,
                )
            });
            self.add_vector(row, 2 * pair, first, step, noise);
            if 2 * pair + 1 < row.len() {
                self.add_vector(row, 2 * pair + 1, second, step, noise);
            }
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
        _: &mut Vec<u64>,
    ) {
        let mut low_at = 0;
        for (run, (numbers, order)) in numbers.chunks_exact(runs.stride).zip(orders).enumerate() {
            let order = order & MAX_ORDER;
            for (part, numbers) in numbers.chunks(BYTES).enumerate() {
                let [part_lows, part_highs] = self.split(numbers, order);
                self.store(&mut lows[low_at + part * 8 * usize::from(order)..], part_lows);
                self.store(&mut highs[run * runs.count + part * BYTES..], part_highs);
            }
            low_at += runs.low_bytes(order);
        }
    }

    #[inline(always)]
    fn join_runs(
        self,
        runs: Runs,
        numbers: &mut [u16],
        orders: &[u16],
        lows: &[u8],
        ends: &[u8],
        _: &mut Vec<u64>,
    ) {
        let mut low_at = 0;
        for (run, (numbers, order)) in numbers.chunks_exact_mut(runs.stride).zip(orders).enumerate() {
            let order = order & MAX_ORDER;
            for (part, numbers) in numbers.chunks_mut(BYTES).enumerate() {
                let lows = &lows[low_at + part * 8 * usize::from(order)..];
                self.join(numbers, order, lows, &ends[run * runs.count + part * BYTES..]);
            }
            low_at += runs.low_bytes(order);
        }
    }

    /// Joins the codes of neighbours in lanes of 16 bits, then 32, 64 and 128. It gives up on a word in which two
    /// neighbours do not fit in the first of those.
    #[inline(always)]
    fn unary_words(self, numbers: &[u8; BYTES]) -> UnaryWords {
        // SAFETY: `self` proves the features.
        let [codes, bits]: [[u64; 8]; 2] = transmute!(unsafe {
            let (numbers, ones) = (transmute!(*numbers), _mm512_set1_epi16(1));
            let last = _mm512_add_epi16(_mm512_maddubs_epi16(numbers, _mm512_set1_epi8(1)), ones);
            let first = _mm512_and_si512(numbers, _mm512_set1_epi16(0xff));
            let codes = _mm512_or_si512(_mm512_sllv_epi16(ones, first), _mm512_sllv_epi16(ones, last));
            let fits = _mm512_cmplt_epu16_mask(last, _mm512_set1_epi16(16));
            let bits = _mm512_mask_add_epi16(_mm512_set1_epi16(64), fits, last, ones);

            let lower = _mm512_set1_epi32(u16::MAX.into());
            let upper = _mm512_sllv_epi32(_mm512_srli_epi32::<16>(codes), _mm512_and_si512(bits, lower));
            let (codes, bits) =
                (_mm512_or_si512(_mm512_and_si512(codes, lower), upper), _mm512_madd_epi16(bits, ones));

            let lower = _mm512_set1_epi64(u32::MAX.into());
            let upper = _mm512_sllv_epi64(_mm512_srli_epi64::<32>(codes), _mm512_and_si512(bits, lower));
            let codes = _mm512_or_si512(_mm512_and_si512(codes, lower), upper);
            let bits = _mm512_add_epi64(_mm512_and_si512(bits, lower), _mm512_srli_epi64::<32>(bits));

            let upper = _mm512_sllv_epi64(_mm512_bsrli_epi128::<8>(codes), bits);
            [_mm512_or_si512(codes, upper), _mm512_add_epi64(bits, _mm512_bsrli_epi128::<8>(bits))]
        });
        // Through memory, the words reach the scalar registers without the shuffles that the vectors are short of.
        let [codes, bits] = *std::hint::black_box(&[codes, bits]);
        UnaryWords { codes: vector(|i| codes[2 * i]), bits: vector(|i| bits[2 * i]) }
    }

    #[inline(always)]
    fn find_ones(self, word: u64, first_bit: u8, positions: &mut [u8; BYTES]) {
        // SAFETY: `self` proves the features.
        *positions = transmute!(unsafe {
            let all = _mm512_add_epi8(COUNTING, _mm512_set1_epi8(first_bit.cast_signed()));
            _mm512_mask_compress_epi8(all, word, all)
        });
    }
}
