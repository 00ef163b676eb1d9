//! The codec's [`Kernels`] in AVX2, for the x86-64 processors that lack [AVX-512 with VBMI2](super::avx512).
//!
//! It uses no `pdep` or `pext`, which take hundreds of cycles on AMD's processors before Zen 3.

use std::arch::x86_64::{__m128i, __m256, __m256i};

use pulp::x86::V3;
use zerocopy::{FromBytes, Immutable, IntoBytes, transmute};

use super::grid::{Noise, OFFSET_UNIT};
use super::group::{Column, GROUP_ROWS, RowSet};
use super::kernels::{Kernels, Portable, Set, UnaryWords, is_allowed};
use super::rice::{MAX_ORDER, Runs};
use crate::simd::{LANES, ROUNDER, VECTOR, vector};

/// Puts the four words of a vector in order, after an instruction that has packed two vectors half by half.
const UNPACKED: i32 = 0b11_01_10_00;

/// How the low bits of 16 numbers of one order lie in the stream.
#[derive(Clone, Copy)]
struct Layout {
    /// For each number, the two bytes that hold it, and the factor that brings it to their top.
    from_stream: [u8; 2 * VECTOR],
    to_top: [u16; VECTOR],
    /// Indices that join the first `order` bytes of two words.
    to_stream: [u8; VECTOR],
}

static LAYOUTS: [Layout; MAX_ORDER as usize + 1] = {
    const fn of(order: usize) -> Layout {
        let (mut layout, mut i) = (Layout { from_stream: [0; _], to_top: [0; _], to_stream: [0; _] }, 0);
        while i < VECTOR {
            let (byte, bit) = (i * order / 8, i * order % 8);
            layout.from_stream[2 * i] = byte as u8;
            layout.from_stream[2 * i + 1] = byte as u8 + 1;
            layout.to_top[i] = (1u32 << (16 - order - bit)) as u16;
            layout.to_stream[i] = if i < order { i } else { 8 + i - order } as u8;
            i += 1;
        }
        layout
    }
    [of(0), of(1), of(2), of(3), of(4), of(5), of(6), of(7)]
};

/// Proof that this processor has the instructions.
#[derive(Clone, Copy)]
pub(super) struct Avx2(V3);

/// The first bytes of `items`, which must have enough.
#[inline(always)]
fn load<V: FromBytes, T: IntoBytes + Immutable>(items: &[T]) -> V {
    let Ok((vector, _)) = V::read_from_prefix(items.as_bytes()) else { panic!("a vector is cut short") };
    vector
}

#[inline(always)]
fn store<V: IntoBytes + Immutable, T: IntoBytes + FromBytes>(items: &mut [T], vector: V) {
    items.as_mut_bytes()[..size_of::<V>()].copy_from_slice(vector.as_bytes());
}

impl Avx2 {
    #[inline]
    pub fn detect() -> Option<Self> {
        V3::try_new().filter(|_| is_allowed(Set::Avx2)).map(Self)
    }

    /// Runs a `body` that is compiled for these instructions, if it is inlined.
    #[inline(always)]
    pub fn run<T>(self, body: impl FnOnce() -> T) -> T {
        self.0.vectorize(body)
    }

    /// The dithers of a row's floats from 8 times `at` on: the signs, and the offsets in units of [`OFFSET_UNIT`].
    /// That is a power of two, so fusing the product with it into a sum changes no bit.
    #[inline(always)]
    fn dithers(self, noise: Noise, at: usize) -> [__m256; 2] {
        let (V3 { avx, avx2, .. }, (bits, multipliers)) = (self.0, noise.factors_of_columns());
        let multipliers = load(&multipliers[at * LANES..]);
        let dithers = avx2._mm256_mullo_epi32(avx._mm256_set1_epi32(bits.cast_signed()), multipliers);
        let offsets = avx2._mm256_and_si256(dithers, avx._mm256_set1_epi32(i32::MAX));
        [transmute!(avx2._mm256_xor_si256(dithers, offsets)), avx._mm256_cvtepi32_ps(offsets)]
    }

    /// The numbers of the points nearest to the 8 floats at `at`, in the lower halves of the lanes.
    #[inline(always)]
    fn nearest(self, residual: &[f32], at: usize, scale: f32, noise: Noise) -> __m256i {
        let (V3 { avx, fma, .. }, [signs, offsets]) = (self.0, self.dithers(noise, at));
        let scaled = avx._mm256_mul_ps(load(&residual[at * LANES..]), avx._mm256_set1_ps(scale));
        let moved =
            fma._mm256_fmadd_ps(offsets, avx._mm256_set1_ps(OFFSET_UNIT), avx._mm256_xor_ps(scaled, signs));
        transmute!(avx._mm256_add_ps(moved, avx._mm256_set1_ps(ROUNDER)))
    }

    /// Adds the points with these `numbers` to the 8 floats at `at`.
    #[inline(always)]
    fn add_vector(self, row: &mut [f32], at: usize, numbers: __m128i, step: f32, noise: Noise) {
        let (V3 { avx, avx2, fma, .. }, [signs, offsets]) = (self.0, self.dithers(noise, at));
        let numbers = avx._mm256_cvtepi32_ps(avx2._mm256_cvtepi16_epi32(numbers));
        let points = fma._mm256_fnmadd_ps(offsets, avx._mm256_set1_ps(OFFSET_UNIT), numbers);
        let added = avx._mm256_mul_ps(avx._mm256_xor_ps(points, signs), avx._mm256_set1_ps(step));
        let floats = &mut row[at * LANES..];
        store(floats, avx._mm256_add_ps(load(floats), added));
    }

    /// The sums of neighbouring lanes, within each half of the vectors.
    #[inline(always)]
    fn add_lanes(self, a: __m256, b: __m256) -> __m256 {
        let avx = self.0.avx;
        avx._mm256_add_ps(avx._mm256_shuffle_ps::<0x88>(a, b), avx._mm256_shuffle_ps::<0xdd>(a, b))
    }

    /// The sum of the lanes of one `half` of each of eight vectors.
    #[inline(always)]
    fn add_eight(self, eight: &[[f32; VECTOR]; LANES], half: usize) -> __m256 {
        let (avx, of) = (self.0.avx, |row: usize| load(&eight[row][half * LANES..]));
        let first = self.add_lanes(self.add_lanes(of(0), of(1)), self.add_lanes(of(2), of(3)));
        let second = self.add_lanes(self.add_lanes(of(4), of(5)), self.add_lanes(of(6), of(7)));
        avx._mm256_add_ps(
            avx._mm256_permute2f128_ps::<0x20>(first, second),
            avx._mm256_permute2f128_ps::<0x31>(first, second),
        )
    }

    /// The bits of each of 32 numbers that the `mask` keeps, as bytes.
    #[inline(always)]
    fn bytes_of(self, [first, second]: [__m256i; 2], mask: u16) -> __m256i {
        let (avx2, mask) = (self.0.avx2, self.0.avx._mm256_set1_epi16(mask.cast_signed()));
        let (first, second) = (avx2._mm256_and_si256(first, mask), avx2._mm256_and_si256(second, mask));
        avx2._mm256_permute4x64_epi64::<UNPACKED>(avx2._mm256_packus_epi16(first, second))
    }

    /// Writes the low bits and the unary parts of 32 `numbers`, and up to 16 more bytes after the former.
    #[inline(always)]
    fn split(self, numbers @ [first, second]: [__m256i; 2], order: u16, lows: &mut [u8], highs: &mut [u8]) {
        let V3 { sse2, avx, avx2, .. } = self.0;
        let shift = sse2._mm_cvtsi32_si128(order.into());
        let shifted = [avx2._mm256_srl_epi16(first, shift), avx2._mm256_srl_epi16(second, shift)];
        store(highs, self.bytes_of(shifted, u8::MAX.into()));

        // Multiplying and adding neighbours closes the gaps between two numbers, and then between two pairs.
        let factors = avx._mm256_set1_epi16((1u16 | 1 << (8 + order)).cast_signed());
        let twos = avx2._mm256_maddubs_epi16(factors, self.bytes_of(numbers, (1 << order) - 1));
        let fours = avx2._mm256_madd_epi16(twos, avx._mm256_set1_epi32(1 | 1 << (16 + 2 * order)));
        let upper = avx2._mm256_srli_epi64::<32>(fours);
        let eights = avx2._mm256_or_si256(
            avx2._mm256_and_si256(fours, avx._mm256_set1_epi64x(u32::MAX.into())),
            avx2._mm256_sllv_epi64(upper, avx._mm256_set1_epi64x((4 * order).into())),
        );
        let to_stream = avx2._mm256_broadcastsi128_si256(transmute!(LAYOUTS[usize::from(order)].to_stream));
        let [first, second]: [__m128i; 2] = transmute!(avx2._mm256_shuffle_epi8(eights, to_stream));
        store(lows, first);
        store(&mut lows[2 * usize::from(order)..], second);
    }

    /// 16 numbers, from their low bits and the `ends` of their unary parts.
    #[inline(always)]
    fn join(self, order: u16, lows: &[u8], ends: &[u8]) -> __m256i {
        let (V3 { sse2, avx2, .. }, layout) = (self.0, &LAYOUTS[usize::from(order)]);
        let stream = avx2._mm256_broadcastsi128_si256(load(lows));
        let pairs = avx2._mm256_shuffle_epi8(stream, transmute!(layout.from_stream));
        let at_top = avx2._mm256_mullo_epi16(pairs, transmute!(layout.to_top));
        // The upper half of a product with 2^order is the `order` bits at the top.
        let power = self.0.avx._mm256_set1_epi16(1 << order);
        let gaps = sse2._mm_sub_epi8(load(&ends[1..]), load(ends));
        let highs = avx2._mm256_cvtepu8_epi16(sse2._mm_sub_epi8(gaps, sse2._mm_set1_epi8(1)));
        avx2._mm256_or_si256(avx2._mm256_mullo_epi16(highs, power), avx2._mm256_mulhi_epu16(at_top, power))
    }

    /// The unary codes of each half of 32 `numbers` and their lengths, in the first word of that half.
    #[inline(always)]
    fn unary_halves(self, numbers: __m256i) -> [__m256i; 2] {
        let V3 { avx, avx2, .. } = self.0;
        let each = |number: u32| avx._mm256_set1_epi32(number.cast_signed());
        // Where each code ends among the four of its lane. No byte has carried if none of the numbers is large.
        let sums = avx2._mm256_add_epi32(numbers, avx2._mm256_slli_epi32::<8>(numbers));
        let sums = avx2._mm256_add_epi32(sums, avx2._mm256_slli_epi32::<16>(sums));
        let ends = avx2._mm256_add_epi32(sums, each(0x0302_0100));
        let one_at = |ends| avx2._mm256_sllv_epi32(each(1), avx2._mm256_and_si256(ends, each(0xff)));
        let last = avx2._mm256_srli_epi32::<24>(ends);
        let codes = avx2._mm256_or_si256(
            avx2._mm256_or_si256(one_at(ends), one_at(avx2._mm256_srli_epi32::<8>(ends))),
            avx2._mm256_or_si256(one_at(avx2._mm256_srli_epi32::<16>(ends)), one_at(last)),
        );
        let large = avx2._mm256_and_si256(avx2._mm256_or_si256(numbers, ends), each(0xe0e0_e0e0));
        let fits = avx2._mm256_cmpeq_epi32(large, each(0));
        let bits = avx2._mm256_add_epi32(last, each(1));
        let bits = avx2._mm256_or_si256(bits, avx2._mm256_andnot_si256(fits, each(u64::BITS)));

        let lower = avx._mm256_set1_epi64x(u32::MAX.into());
        let lower_bits = avx2._mm256_and_si256(bits, lower);
        let upper = avx2._mm256_sllv_epi64(avx2._mm256_srli_epi64::<32>(codes), lower_bits);
        let codes = avx2._mm256_or_si256(avx2._mm256_and_si256(codes, lower), upper);
        let bits = avx2._mm256_add_epi64(lower_bits, avx2._mm256_srli_epi64::<32>(bits));

        let upper = avx2._mm256_sllv_epi64(avx2._mm256_bsrli_epi128::<8>(codes), bits);
        [avx2._mm256_or_si256(codes, upper), avx2._mm256_add_epi64(bits, avx2._mm256_bsrli_epi128::<8>(bits))]
    }
}

impl Kernels for Avx2 {
    #[inline(always)]
    fn rows_holding(self, column: &Column<u16>, wanted: u16, count: usize) -> RowSet {
        let (avx2, wanted) = (self.0.avx2, self.0.avx._mm256_set1_epi16(wanted.cast_signed()));
        let [first, second] = transmute!(*column);
        let (first, second) =
            (avx2._mm256_cmpeq_epi16(first, wanted), avx2._mm256_cmpeq_epi16(second, wanted));
        let bytes = avx2._mm256_permute4x64_epi64::<UNPACKED>(avx2._mm256_packs_epi16(first, second));
        RowSet(avx2._mm256_movemask_epi8(bytes).cast_unsigned()) & RowSet::first(count)
    }

    #[inline(always)]
    fn pick(self, rows: RowSet, column: &Column<u16>) -> Column<u16> {
        Portable.pick(rows, column)
    }

    #[inline(always)]
    fn place(self, rows: RowSet, picked: &Column<u16>) -> Column<u16> {
        Portable.place(rows, picked)
    }

    #[inline(always)]
    fn totals(self, vectors: &mut Column<[f32; VECTOR]>, count: usize) -> Column<f32> {
        let mut totals = [0.0; GROUP_ROWS];
        for (at, eight) in vectors.as_chunks().0.iter().enumerate() {
            if at * LANES < count {
                let sums = self.0.avx._mm256_add_ps(self.add_eight(eight, 0), self.add_eight(eight, 1));
                store(&mut totals[at * LANES..], sums);
            }
        }
        vector(|i| if (i as u32) < count as u32 { totals[i] } else { 0.0 })
    }

    #[inline(always)]
    fn round(self, ranks: &mut [u16], residual: &[f32], scale: f32, noise: Noise) {
        let (V3 { avx, avx2, .. }, ranks) = (self.0, ranks.as_chunks_mut::<VECTOR>().0);
        let lower = avx._mm256_set1_epi32(u16::MAX.into());
        #[allow(clippy::needless_range_loop, reason = "an iterator may not be inlined")]
        for at in 0..ranks.len() {
            let first = avx2._mm256_and_si256(self.nearest(residual, 2 * at, scale, noise), lower);
            let second = avx2._mm256_and_si256(self.nearest(residual, 2 * at + 1, scale, noise), lower);
            let numbers = avx2._mm256_permute4x64_epi64::<UNPACKED>(avx2._mm256_packus_epi32(first, second));
            let negated = avx2._mm256_sub_epi16(avx._mm256_setzero_si256(), numbers);
            let doubled = avx2._mm256_add_epi16(negated, negated);
            ranks[at] = transmute!(avx2._mm256_xor_si256(doubled, avx2._mm256_srai_epi16::<15>(negated)));
        }
    }

    #[inline(always)]
    fn add_points(self, row: &mut [f32], ranks: &[u16], step: f32, noise: Noise) {
        let V3 { avx, avx2, .. } = self.0;
        for at in 0..row.len() / VECTOR {
            let ranks = load(&ranks[at * VECTOR..]);
            let sizes = avx2._mm256_avg_epu16(ranks, avx._mm256_setzero_si256());
            // An odd rank is a positive number, and an even one is not.
            let signs = avx2._mm256_sub_epi16(avx2._mm256_slli_epi16::<15>(ranks), avx._mm256_set1_epi16(1));
            let [first, second]: [__m128i; 2] = transmute!(avx2._mm256_sign_epi16(sizes, signs));
            self.add_vector(row, 2 * at, first, step, noise);
            self.add_vector(row, 2 * at + 1, second, step, noise);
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
            let (order, numbers) = (order & MAX_ORDER, numbers.as_chunks::<VECTOR>().0);
            let lows_of_run = &mut lows[low_at..][..runs.stride + 2 * VECTOR];
            let highs = &mut highs[run * runs.count..][..runs.stride + VECTOR];
            for pair in 0..numbers.len().div_ceil(2) {
                let both = [numbers[2 * pair], numbers[(2 * pair + 1).min(numbers.len() - 1)]];
                let lows = &mut lows_of_run[pair * 4 * usize::from(order)..];
                self.split(transmute!(both), order, lows, &mut highs[pair * 2 * VECTOR..]);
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
            let (order, numbers) = (order & MAX_ORDER, numbers.as_chunks_mut::<VECTOR>().0);
            let (lows, ends) = (&lows[low_at..][..runs.stride], &ends[run * runs.count..][..runs.stride + 1]);
            for at in 0..numbers.len() {
                let joined = self.join(order, &lows[at * 2 * usize::from(order)..], &ends[at * VECTOR..]);
                numbers[at] = transmute!(joined);
            }
            low_at += runs.low_bytes(order);
        }
    }

    #[inline(always)]
    fn unary_words(self, numbers: &[u8; 64]) -> UnaryWords {
        let [first, second] = transmute!(*numbers);
        let ([a, a_bits], [b, b_bits]) = (self.unary_halves(first), self.unary_halves(second));
        // As in the kernel for AVX-512, the words reach the scalar registers through memory.
        let [codes, bits]: [[u64; 8]; 2] = *std::hint::black_box(&transmute!([a, b, a_bits, b_bits]));
        UnaryWords { codes: vector(|i| codes[2 * i]), bits: vector(|i| bits[2 * i]) }
    }

    #[inline(always)]
    fn find_ones(self, word: u64, first_bit: u8, positions: &mut [u8; 64]) {
        Portable.find_ones(word, first_bit, positions);
    }
}
