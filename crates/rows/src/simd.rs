//! Loops that the compiler can vectorise without changing their result.

use std::cell::Cell;

/// Runs a block compiled for the widest vectors that this processor has.
///
/// Rust never fuses or reorders floating-point operations, so every width gives the same bits.
#[macro_export]
macro_rules! vectorised {
    ($body:block) => {
        $crate::dispatch(
            #[inline(always)]
            || $body,
        )
    };
}
pub(crate) use vectorised;

/// Like [`vectorised`], for a block that works on one row of `$dim` floats.
///
/// A row is only a few vectors long, so a loop over it is mostly overhead. The block is therefore compiled once more
/// for each of the usual widths, in which `$width` is a constant. It should cut its slices to that length.
#[macro_export]
macro_rules! vectorised_row {
    ($dim:expr, |$width:ident| $body:block) => {
        $crate::for_width!($dim, |$width| $crate::vectorised!({
            let $width = $width();
            $body
        }))
    };
}
pub(crate) use vectorised_row;

/// Repeats `$work` for each usual width and once for all others. `$width` is a closure that returns `$dim`, so that a
/// usual width is still a constant inside a function that is not inlined.
#[doc(hidden)]
#[macro_export]
macro_rules! for_width {
    ($dim:expr, |$width:ident| $work:expr) => {
        $crate::for_width!($dim, |$width| $work, 8, 16, 32, 64, 128)
    };
    ($dim:expr, |$width:ident| $work:expr, $($usual:literal),+) => {
        match $dim {
            $($usual => {
                let $width = || -> usize { $usual };
                $work
            })+
            other => {
                let $width = move || other;
                $work
            }
        }
    };
}

/// The bound makes the closure a plain `FnOnce`. Any other kind is called through a shim, and a large one is then
/// not inlined, and so is compiled without the wide vectors.
#[doc(hidden)]
#[inline(always)]
pub fn dispatch<T>(body: impl FnOnce() -> T) -> T {
    #[cfg(test)]
    let arch = ARCH.get();
    #[cfg(not(test))]
    let arch = pulp::Arch::new();
    arch.dispatch(body)
}

#[cfg(test)]
thread_local! {
    /// Lets a test use narrower vectors than its processor has.
    pub(crate) static ARCH: Cell<pulp::Arch> = pulp::Arch::new().into();
}

/// Every width of vectors that this processor has.
#[cfg(test)]
pub(crate) fn all_widths() -> Vec<pulp::Arch> {
    #[allow(unused_mut, reason = "only x86-64 adds to them")]
    let mut archs = vec![pulp::Arch::Scalar, pulp::Arch::new()];
    #[cfg(target_arch = "x86_64")]
    archs.extend(pulp::x86::V3::try_new().map(pulp::Arch::V3));
    archs
}

/// For a loop over `rows` whose body works on one row's vectors. The compiler would otherwise put a row in each lane, and
/// gather their floats at several times the cost.
#[inline(always)]
pub(crate) fn one_by_one<I: Iterator>(rows: I) -> impl Iterator<Item = I::Item> {
    rows.inspect(|_| std::hint::black_box(()))
}

/// Floats in the widest vector.
pub(crate) const VECTOR: usize = 16;

/// The whole vectors of `items`. A loop that works out a [`vector`] and then stores it is vectorised even if it is short,
/// and whatever its slices might overlap.
#[inline(always)]
pub(crate) fn vectors<T>(items: &[T]) -> impl Iterator<Item = &[T; VECTOR]> {
    items.as_chunks().0.iter()
}

#[inline(always)]
pub(crate) fn vectors_mut<T>(items: &mut [T]) -> impl Iterator<Item = &mut [T; VECTOR]> {
    one_by_one(items.as_chunks_mut().0.iter_mut())
}

/// Like [`std::array::from_fn`], which is not always inlined, and is then compiled without the wide vectors.
#[inline(always)]
pub(crate) fn vector<T: Copy + Default, const N: usize>(lane: impl Fn(usize) -> T) -> [T; N] {
    let mut lanes = [T::default(); N];
    #[allow(clippy::needless_range_loop)]
    for i in 0..N {
        lanes[i] = lane(i);
    }
    lanes
}

/// Sets each item of `out` from its old value and the same item of `other`, which is as long.
#[inline(always)]
pub(crate) fn update<T: Copy + Default, U: Copy>(out: &mut [T], other: &[U], new: impl Fn(T, U) -> T) {
    let other = &other[..out.len()];
    let ((out, out_rest), (other, other_rest)) = (out.as_chunks_mut::<VECTOR>(), other.as_chunks::<VECTOR>());
    for i in one_by_one(0..out.len()) {
        out[i] = vector(|lane| new(out[i][lane], other[i][lane]));
    }
    let ((halves, out_rest), (other, other_rest)) =
        (out_rest.as_chunks_mut::<LANES>(), other_rest.as_chunks::<LANES>());
    for (out, other) in halves.iter_mut().zip(other) {
        *out = vector(|lane| new(out[lane], other[lane]));
    }
    out_rest.iter_mut().zip(other_rest).for_each(|(out, &other)| *out = new(*out, other));
}

/// Sets each float of `out` from the same floats of `a` and `b`. All are whole vectors.
#[inline(always)]
pub(crate) fn combine(out: &mut [f32], a: &[f32], b: &[f32], new: impl Fn(f32, f32) -> f32) {
    let (a, b) = (a[..out.len()].as_chunks::<VECTOR>().0, b[..out.len()].as_chunks::<VECTOR>().0);
    let out = out.as_chunks_mut::<VECTOR>().0;
    for i in one_by_one(0..out.len()) {
        out[i] = vector(|lane| new(a[i][lane], b[i][lane]));
    }
}

/// Adding this to a small float rounds it to an integer, which is then the low bits of the sum.
pub(crate) const ROUNDER: f32 = 1.5 * (1 << 23) as f32;

/// Sums over a row's floats are kept in so many lanes, whatever the processor has.
pub(crate) const LANES: usize = 8;
const CACHE_LINE_BYTES: usize = 64;

/// `sum += scale * addend`.
#[inline]
pub fn accumulate(sum: &mut [f32], addend: &[f32], scale: f32) {
    vectorised_row!(sum.len(), |dim| { add_scaled(&mut sum[..dim], &addend[..dim], scale) })
}

/// `to = from + addend`, but no further from zero than `limit`. `to` may be `from`, and both are as long as `addend`.
/// Call it in [`vectorised`] code.
#[inline(always)]
pub fn add_within(to: &[Cell<f32>], from: &[Cell<f32>], addend: &[f32], limit: f32) {
    #[inline(always)]
    fn add<const N: usize>(to: &[Cell<f32>], from: &[Cell<f32>], addend: &[f32], limit: f32) {
        let (to, from, addend) = (to.as_chunks::<N>().0, from.as_chunks::<N>().0, addend.as_chunks::<N>().0);
        for i in 0..addend.len() {
            // As in `one_by_one`, which would keep the loop from being unrolled.
            std::hint::black_box(());
            let sums: [f32; N] = vector(|lane| (from[i][lane].get() + addend[i][lane]).clamp(-limit, limit));
            for lane in 0..N {
                to[i][lane].set(sums[lane]);
            }
        }
    }
    let (to, from, len) = (&to[..addend.len()], &from[..addend.len()], addend.len());
    let (whole, halves) = (len / VECTOR * VECTOR, len / LANES * LANES);
    add::<VECTOR>(to, from, addend, limit);
    add::<LANES>(&to[whole..], &from[whole..], &addend[whole..], limit);
    add::<1>(&to[halves..], &from[halves..], &addend[halves..], limit);
}

/// The largest absolute value: NaN if there is one, and 0 for no floats.
#[inline]
pub fn largest_magnitude(floats: &[f32]) -> f32 {
    vectorised!({ largest_of(floats) })
}

/// [`largest_magnitude`], for code that is [`vectorised`] already.
#[inline(always)]
pub(crate) fn largest_of(floats: &[f32]) -> f32 {
    // Without their signs, floats sort as their bits do, with NaN above infinity.
    let mut most = 0;
    for x in floats {
        most = most.max(x.abs().to_bits());
    }
    f32::from_bits(most)
}

/// The mean of the floats' squares.
#[inline]
pub fn mean_square(floats: &[f32]) -> f32 {
    vectorised!({ mean_of(floats, |x| x * x) })
}

/// One bit for each of the `lanes` that is `wanted`. The compiler does not vectorise this by itself.
#[inline(always)]
pub fn lanes_holding(lanes: &[u32; 8], wanted: u32) -> u32 {
    #[cfg(target_arch = "x86_64")]
    if let Some(sse) = pulp::core_arch::x86::Sse2::try_new() {
        let (wanted, [low, high]) = (sse._mm_set1_epi32(wanted.cast_signed()), pulp::cast(*lanes));
        let words = sse._mm_packs_epi32(sse._mm_cmpeq_epi32(low, wanted), sse._mm_cmpeq_epi32(high, wanted));
        return sse._mm_movemask_epi8(sse._mm_packs_epi16(words, sse._mm_setzero_si128())).cast_unsigned();
    }
    (0..lanes.len()).fold(0, |bits, lane| bits | u32::from(lanes[lane] == wanted) << lane)
}

/// Asks the processor to start loading `items`, so that a batch's cache misses overlap.
#[inline(always)]
pub fn prefetch<T>(items: &[T]) {
    // An empty slice may point to no page, and the processor then searches its page tables anew each time.
    if !items.is_empty() {
        prefetch_lines::<true>(items.as_ptr().cast(), size_of_val(items));
    }
}

/// Asks for so many `bytes` at any address, valid or not, that are probably in no cache.
///
/// They go to the second-level cache, which can wait for three times as many lines at once as the first.
#[inline(always)]
pub fn prefetch_at(start: *const u8, bytes: usize) {
    prefetch_lines::<false>(start, bytes);
}

/// The number of instructions does not depend on the address, since a branch on it would be mispredicted.
#[inline(always)]
fn prefetch_lines<const TO_FIRST_LEVEL: bool>(start: *const u8, bytes: usize) {
    #[cfg(target_arch = "x86_64")]
    if let Some(sse) = pulp::core_arch::x86::Sse::try_new() {
        use std::arch::x86_64::{_MM_HINT_T0, _MM_HINT_T1};
        let line = |offset| match TO_FIRST_LEVEL {
            true => sse._mm_prefetch::<_MM_HINT_T0>(start.wrapping_add(offset).cast()),
            false => sse._mm_prefetch::<_MM_HINT_T1>(start.wrapping_add(offset).cast()),
        };
        let (mut offset, last) = (0, bytes.saturating_sub(1));
        while offset < last {
            line(offset);
            offset += CACHE_LINE_BYTES;
        }
        line(last);
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = (start, bytes, CACHE_LINE_BYTES);
}

/// The mean of `term` over the floats, summed in an order that is the same on every processor.
#[inline(always)]
pub(crate) fn mean_of(floats: &[f32], term: impl Fn(f32) -> f32 + Copy) -> f32 {
    let (sums, rest) = (sums_by_lane(floats, term), floats.as_chunks::<LANES>().1);
    // As in `sum_of_pairs`.
    std::hint::black_box(&sums).iter().copied().chain(rest.iter().map(|&x| term(x))).sum::<f32>()
        / floats.len() as f32
}

/// The sum of `term` in each lane, over the floats that fill all lanes.
#[inline(always)]
pub(crate) fn sums_by_lane(floats: &[f32], term: impl Fn(f32) -> f32) -> [f32; LANES] {
    let mut sums = [0.0; LANES];
    for group in floats.as_chunks::<LANES>().0 {
        sums = vector(|i| sums[i] + term(group[i]));
    }
    sums
}

/// The sum of the floats' products. Call it in [`vectorised`] code.
#[inline(always)]
pub(crate) fn dot(a: &[f32], b: &[f32]) -> f32 {
    sum_of_pairs(a, b, |a, b| a * b)
}

/// The sum of `term` over pairs of floats, in an order that is the same on every processor.
#[inline(always)]
pub(crate) fn sum_of_pairs(a: &[f32], b: &[f32], term: impl Fn(f32, f32) -> f32) -> f32 {
    let ((a, a_rest), (b, b_rest)) = (a.as_chunks::<LANES>(), b.as_chunks::<LANES>());
    let mut sums = [-0.0; LANES];
    for (a, b) in a.iter().zip(b) {
        sums = std::array::from_fn(|i| sums[i] + term(a[i], b[i]));
    }
    // Without this, the compiler works on vectors as narrow as the last of the additions below.
    let [s0, s1, s2, s3, s4, s5, s6, s7] = *std::hint::black_box(&sums);
    let sum = ((s0 + s4) + (s2 + s6)) + ((s1 + s5) + (s3 + s7));
    a_rest.iter().zip(b_rest).fold(sum, |sum, (&a, &b)| sum + term(a, b))
}

/// [`accumulate`], for code that is [`vectorised`] already.
#[inline(always)]
pub(crate) fn add_scaled(sum: &mut [f32], addend: &[f32], scale: f32) {
    debug_assert_eq!(sum.len(), addend.len());
    update(sum, addend, |sum, addend| sum + scale * addend);
}

/// The `lane`th of a stream of random bits named by `key`.
#[inline(always)]
pub(crate) fn random_bits(key: u64, lane: usize) -> u32 {
    let x = (key as u32).wrapping_add((lane as u32).wrapping_mul(0x9e37_79b9));
    let x = (x ^ (x >> 16)).wrapping_mul(0x7feb_352d) ^ (key >> 32) as u32;
    let x = (x ^ (x >> 15)).wrapping_mul(0x846c_a68b);
    x ^ (x >> 16)
}

/// Random bits as a float in [0, 1).
#[inline(always)]
pub(crate) fn unit(bits: u32) -> f32 {
    (bits >> 8) as i32 as f32 / (1 << 24) as f32
}
