//! Rice codes, which give small numbers few bits.
//!
//! A *run* is some numbers that share an *order*. Each number's `order` low bits are written as they are, and the rest
//! in *unary*: so many zeros and then a one. The low bits of all runs are one stream, in which each run starts at a whole
//! byte, and the unary parts are another. So eight numbers are handled at once, and no loop ends where a row does, which
//! the processor could not foresee. Bits fill each byte from its lowest.

pub(super) mod portable;

use std::ops::Range;

use zerocopy::IntoBytes;

use super::kernels::{Kernels, UnaryWords};
use crate::aligned::room;
use crate::simd::one_by_one;

/// Eight numbers' low bits must fit in a word.
pub(super) const MAX_ORDER: u16 = 7;
/// The most bits that can be added to a word that holds part of a byte.
pub(super) const WORD_BITS: u32 = 56;

/// How runs lie in memory: `count` numbers at the start of every `stride`, which is a multiple of 16.
#[derive(Clone, Copy)]
pub(super) struct Runs {
    pub count: usize,
    pub stride: usize,
}

impl Runs {
    #[inline(always)]
    pub fn low_bytes(self, order: u16) -> usize {
        usize::from((self.count as u16 * order + 7) >> 3)
    }

    #[inline(always)]
    fn all_low_bytes(self, orders: &[u16]) -> usize {
        let mut bytes = 0;
        for order in orders {
            bytes += self.low_bytes(order & MAX_ORDER) as u32;
        }
        bytes as usize
    }

    /// The order that is best for the ranks of normal floats, or as much more as makes each unary part fit in a byte.
    /// The `numbers` must be below 2^15, and 0 after the run's end.
    #[inline(always)]
    pub fn best_order(self, numbers: &[u16]) -> u16 {
        let pairs = numbers.as_bytes().as_chunks().0.iter().map(|&pair| u32::from_le_bytes(pair));
        let sum: u32 = pairs.map(|pair| (pair & 0xffff) + (pair >> 16)).sum();
        let mean = (sum + self.count as u32 / 2) / self.count.max(1) as u32;
        // In a shorter run, no number is so far above the mean.
        let all_bits = if self.stride > 128 { numbers.iter().fold(0, |all, x| all | x) } else { 0 };
        ((mean | u32::from(all_bits) >> 7 | 1).ilog2() as u16).min(MAX_ORDER)
    }
}

/// Writes the two streams.
#[derive(Debug, Default)]
pub(super) struct RiceWriter {
    lows: Vec<u8>,
    /// The unary parts, as numbers.
    highs: Vec<u8>,
    /// How much of each is written.
    low_bytes: usize,
    high_count: usize,
    scratch: Vec<u64>,
}

impl RiceWriter {
    /// Starts new streams.
    #[inline(always)]
    pub fn start(&mut self) {
        (self.low_bytes, self.high_count) = (0, 0);
    }

    /// Adds a run for each of the `orders`. The numbers after each run's end must be 0.
    #[inline(always)]
    pub fn put(&mut self, kernels: impl Kernels, runs: Runs, numbers: &[u16], orders: &[u16]) {
        let (low_at, high_at) = (self.low_bytes, self.high_count);
        self.low_bytes += runs.all_low_bytes(orders);
        self.high_count += orders.len() * runs.count;
        let lows = &mut room(&mut self.lows, self.low_bytes + spare(runs.stride))[low_at..];
        let highs = &mut room(&mut self.highs, self.high_count + spare(runs.stride))[high_at..];
        kernels.split_runs(runs, numbers, orders, lows, highs, &mut self.scratch);
    }

    /// Adds runs, each after the order that suits it. There may be eight at most.
    #[inline(always)]
    pub fn put_with_orders(&mut self, kernels: impl Kernels, runs: Runs, numbers: &[u16]) {
        let mut orders = [0; 8];
        let orders = &mut orders[..numbers.len() / runs.stride];
        let highs = &mut room(&mut self.highs, self.high_count + orders.len())[self.high_count..];
        for ((order, high), numbers) in
            one_by_one(orders.iter_mut().zip(highs).zip(numbers.chunks_exact(runs.stride)))
        {
            *order = runs.best_order(numbers);
            *high = *order as u8;
        }
        self.high_count += orders.len();
        self.put(kernels, runs, numbers, orders);
    }

    /// Appends the streams to `out`, and returns their lengths.
    #[inline(always)]
    pub fn finish(&mut self, kernels: impl Kernels, out: &mut Vec<u8>) -> [usize; 2] {
        let count = self.high_count;
        room(&mut self.highs, count + 64)[count..].fill(0);
        let highs = self.highs[..count.next_multiple_of(64)].as_chunks::<64>().0;
        let zeros: u32 = highs.as_flattened().iter().map(|&high| u32::from(high)).sum();
        let lengths = [self.low_bytes, (count + zeros as usize).div_ceil(8)];
        out.extend_from_slice(&self.lows[..self.low_bytes]);

        // The numbers that fill up the last 64 are coded too, and most of their bits are then cut off.
        let start = out.len();
        out.resize(start + lengths[1] + 24, 0);
        let (stream, mut end) = (&mut out[start..], End::default());
        for numbers in highs {
            let UnaryWords { codes, bits } = kernels.unary_words(numbers);
            for (i, numbers) in numbers.as_chunks::<16>().0.iter().enumerate() {
                end = match bits[i] as u32 {
                    bits @ ..=WORD_BITS => end.put(stream, codes[i], bits),
                    _ => end.put_one_by_one(stream, numbers),
                };
            }
        }
        out.truncate(start + lengths[1]);
        // The format has ones there only up to a whole 16 numbers.
        let bits = count.next_multiple_of(16) + zeros as usize;
        if let Some(last) = out.get_mut(start + bits / 8) {
            *last &= (1 << (bits % 8)) - 1;
        }
        lengths
    }
}

/// The bytes that follow a stream in memory, so that the last run of this `stride` is handled in whole vectors too.
#[inline(always)]
fn spare(stride: usize) -> usize {
    stride + 64
}

/// The end of a stream of bits: its whole bytes, the bits after those, and their number.
#[derive(Clone, Copy, Default)]
struct End {
    bytes: usize,
    word: u64,
    bits: u32,
}

impl End {
    /// The `stream` must have eight bytes to spare.
    #[inline(always)]
    fn put(self, stream: &mut [u8], word: u64, bits: u32) -> Self {
        let (word, bits) = (self.word | word << self.bits, self.bits + bits);
        stream[self.bytes..self.bytes + 8].copy_from_slice(&word.to_le_bytes());
        Self { bytes: self.bytes + bits as usize / 8, word: word >> (bits & !7), bits: bits % 8 }
    }

    #[inline(always)]
    fn put_one_by_one(mut self, stream: &mut [u8], numbers: &[u8]) -> Self {
        std::hint::cold_path();
        for mut number in numbers.iter().map(|&number| u32::from(number)) {
            while number >= WORD_BITS {
                (self, number) = (self.put(stream, 0, WORD_BITS), number - WORD_BITS);
            }
            self = self.put(stream, 1 << number, number + 1);
        }
        self
    }
}

/// Reads the two streams, whose bytes may be anything.
#[derive(Debug, Default)]
pub(super) struct RiceReader {
    /// Both are followed by [`spare`] bytes.
    lows: Vec<u8>,
    /// The position before the unary stream, and then that of each of its ones, all modulo 256.
    ends: Vec<u8>,
    /// What is left to read of each.
    lows_left: Range<usize>,
    ends_left: Range<usize>,
    scratch: Vec<u64>,
}

impl RiceReader {
    /// Starts on these streams, whose runs will have at most this `stride`.
    #[inline(always)]
    pub fn start(&mut self, kernels: impl Kernels, lows: &[u8], unary: &[u8], stride: usize) {
        room(&mut self.lows, lows.len() + spare(stride))[..lows.len()].copy_from_slice(lows);
        let ends = room(&mut self.ends, 1 + 8 * unary.len() + spare(stride));
        let (words, rest) = unary.as_chunks();
        let last = rest.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte));
        let (mut found, mut first_bit) = (0, 0);
        ends[0] = u8::MAX;
        for i in 0..words.len() + 1 {
            let word = words.get(i).map_or(last, |&word| u64::from_le_bytes(word));
            kernels.find_ones(word, first_bit, ends[1 + found..].first_chunk_mut().expect("there is room"));
            (found, first_bit) = (found + word.count_ones() as usize, first_bit.wrapping_add(64));
        }
        (self.lows_left, self.ends_left) = (0..lows.len(), 0..found);
    }

    /// Reads a run for each of the `orders`, unless a stream ends too soon. What follows each run is of no use.
    #[inline(always)]
    pub fn take(
        &mut self,
        kernels: impl Kernels,
        runs: Runs,
        numbers: &mut [u16],
        orders: &[u16],
    ) -> Option<()> {
        let low_at = advance(&mut self.lows_left, runs.all_low_bytes(orders))?;
        let end_at = advance(&mut self.ends_left, orders.len() * runs.count)?;
        kernels.join_runs(
            runs,
            numbers,
            orders,
            &self.lows[low_at..],
            &self.ends[end_at..],
            &mut self.scratch,
        );
        Some(())
    }

    /// Reads what [`RiceWriter::put_with_orders`] wrote.
    #[inline(always)]
    pub fn take_with_orders(&mut self, kernels: impl Kernels, runs: Runs, numbers: &mut [u16]) -> Option<()> {
        let mut orders = [0; 8];
        let orders = &mut orders[..numbers.len() / runs.stride];
        let at = advance(&mut self.ends_left, orders.len())?;
        for (order, ends) in orders.iter_mut().zip(self.ends[at..].windows(2)) {
            *order = unary_part(ends[0], ends[1]);
        }
        self.take(kernels, runs, numbers, orders)
    }
}

/// Takes so many from the front of what is `left`, and says where they start.
#[inline(always)]
fn advance(left: &mut Range<usize>, count: usize) -> Option<usize> {
    let start = left.start;
    left.start += count;
    (left.start <= left.end).then_some(start)
}

#[inline(always)]
fn unary_part(end_before: u8, end: u8) -> u16 {
    end.wrapping_sub(end_before).wrapping_sub(1).into()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::compact::kernels::Portable;

    proptest! {
        #[test]
        fn runs_come_back_unless_a_stream_is_cut_short(
            numbers in prop::collection::vec((0..1u16 << 15, 0..400u16), 3 * 1024),
            rarity in prop::sample::select(vec![40, 400]),
            count in prop_oneof![0..=144usize, Just(1024)],
            smallness in 0..15u16,
        ) {
            let runs @ Runs { stride, .. } = Runs { count, stride: count.max(1).next_multiple_of(16) };
            // Most are small, and a few are far larger than the others.
            let small = |&(x, luck): &(u16, u16)| x >> smallness.min(15 * (luck % rarity));
            let mut numbers = Vec::from_iter(numbers[..3 * stride].iter().map(small));
            numbers.chunks_mut(stride).for_each(|run| run[count..].fill(0));
            let (mut writer, mut bytes) = (RiceWriter::default(), Vec::new());
            writer.put_with_orders(Portable, runs, &numbers[..stride]);
            writer.put_with_orders(Portable, runs, &numbers[stride..]);
            let [low_bytes, _] = writer.finish(Portable, &mut bytes);
            let read = |lows, unary| {
                let (mut reader, mut found) = (RiceReader::default(), vec![0; 3 * stride]);
                reader.start(Portable, lows, unary, stride);
                reader.take_with_orders(Portable, runs, &mut found[..stride])?;
                reader.take_with_orders(Portable, runs, &mut found[stride..])?;
                found.chunks_mut(stride).for_each(|run| run[count..].fill(0));
                Some(found)
            };
            let (lows, unary) = bytes.split_at(low_bytes);
            prop_assert_eq!(read(lows, unary), Some(numbers));
            prop_assert_eq!(read(lows, &unary[..unary.len() - 1]), None);
            prop_assert!(lows.is_empty() || read(&lows[1..], unary).is_none());
        }
    }
}
