//! Rice codes, which give small numbers few bits.
//!
//! A *run* is some numbers that share an *order*. Each number's `order` low bits are written as they are, and the rest
//! in *unary*: so many zeros and then a one. The low bits of all runs are one stream, in which each run starts at a whole
//! byte, and the unary parts are another. So eight numbers are handled at once, and no loop ends where a row does, which
//! the processor could not foresee. Bits fill each byte from its lowest.

use std::ops::Range;

use zerocopy::IntoBytes;

use super::buffers::room;
use crate::simd::{one_by_one, vector, vectors, vectors_mut};

/// Eight numbers' low bits must fit in a word.
pub(super) const MAX_ORDER: u16 = 7;
/// The most bits that can be added to a word that holds part of a byte.
const WORD_BITS: u32 = 56;

/// How runs lie in memory: `count` numbers at the start of every `stride`, which is a multiple of 16.
#[derive(Clone, Copy)]
pub(super) struct Runs {
    pub count: usize,
    pub stride: usize,
}

impl Runs {
    #[inline(always)]
    fn low_bytes(self, order: u16) -> usize {
        (self.count * usize::from(order)).div_ceil(8)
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
    scratch: Vec<u64>,
}

impl RiceWriter {
    /// Starts new streams.
    #[inline(always)]
    pub fn start(&mut self) {
        self.lows.clear();
        self.highs.clear();
    }

    /// Adds a run for each of the `orders`. The numbers after each run's end must be 0.
    #[inline(always)]
    pub fn put(&mut self, runs @ Runs { count, stride }: Runs, numbers: &[u16], orders: &[u16]) {
        let (mut high_at, mut low_at) = (self.highs.len(), self.lows.len());
        self.highs.resize(high_at + orders.len() * count + stride, 0);
        self.lows.resize(low_at + orders.len() * stride, 0);
        let (highs, lows) = (&mut self.highs[..], &mut self.lows[..]);
        let octets = room(&mut self.scratch, orders.len() * stride / 8);
        for ((numbers, octets), &order) in
            numbers.chunks_exact(stride).zip(octets.chunks_exact_mut(stride / 8)).zip(orders)
        {
            split(numbers, order & MAX_ORDER, octets.as_mut_bytes(), &mut highs[high_at..][..stride]);
            high_at += count;
        }
        for (octets, &order) in one_by_one(octets.chunks_exact_mut(stride / 8).zip(orders)) {
            octets.iter_mut().for_each(|octet| *octet = squeeze(*octet, order & MAX_ORDER));
        }
        for (octets, &order) in octets.chunks_exact(stride / 8).zip(orders) {
            let lows = &mut lows[low_at..][..stride];
            for (i, octet) in octets.iter().enumerate() {
                lows[i * usize::from(order & MAX_ORDER)..][..8].copy_from_slice(&octet.to_le_bytes());
            }
            low_at += runs.low_bytes(order);
        }
        self.highs.truncate(high_at);
        self.lows.truncate(low_at);
    }

    /// Adds runs, each after the order that suits it. There may be eight at most.
    #[inline(always)]
    pub fn put_with_orders(&mut self, runs: Runs, numbers: &[u16]) {
        let mut orders = [0; 8];
        let orders = &mut orders[..numbers.len() / runs.stride];
        for (order, numbers) in one_by_one(orders.iter_mut().zip(numbers.chunks_exact(runs.stride))) {
            *order = runs.best_order(numbers);
            self.highs.push(*order as u8);
        }
        self.put(runs, numbers, orders);
    }

    /// Appends the streams to `out`, and returns their lengths.
    #[inline(always)]
    pub fn finish(&mut self, out: &mut Vec<u8>) -> [usize; 2] {
        let Self { lows, highs, scratch } = self;
        let bits = highs.len() + highs.iter().map(|&high| u32::from(high)).sum::<u32>() as usize;
        let lengths = [lows.len(), bits.div_ceil(8)];
        out.extend_from_slice(lows);
        highs.resize(highs.len().next_multiple_of(16), 0);
        let (codes, code_bits) = room(scratch, highs.len() / 4).split_at_mut(highs.len() / 8);
        let quads =
            codes.as_mut_bytes().as_chunks_mut().0.iter_mut().zip(code_bits.as_mut_bytes().as_chunks_mut().0);
        for ((code, bits), &numbers) in quads.zip(highs.as_chunks().0) {
            [*code, *bits] = unary_codes(u32::from_le_bytes(numbers)).map(u32::to_le_bytes);
        }
        for (code, bits) in codes.iter_mut().zip(&mut *code_bits) {
            (*code, *bits) =
                (*code & 0xffff_ffff | (*code >> 32) << (*bits % 64), (*bits & 0xffff_ffff) + (*bits >> 32));
        }

        let start = out.len();
        out.resize(start + lengths[1] + 16, 0);
        let (stream, mut end) = (&mut out[start..], End::default());
        let pairs = codes.as_chunks().0.iter().zip(code_bits.as_chunks().0);
        for ((&[first, second], &[first_bits, second_bits]), numbers) in pairs.zip(highs.as_chunks::<16>().0)
        {
            end = match (first_bits + second_bits) as u32 {
                bits @ ..=WORD_BITS => end.put(stream, first | second << first_bits, bits),
                _ => end.put_one_by_one(stream, numbers),
            };
        }
        out.truncate(start + lengths[1]);
        lengths
    }
}

#[inline(always)]
fn split(numbers: &[u16], order: u16, lows: &mut [u8], highs: &mut [u8]) {
    for ((lows, highs), &numbers) in vectors_mut(lows).zip(vectors_mut(highs)).zip(vectors(numbers)) {
        *lows = vector(|i| numbers[i] as u8 & ((1 << order) - 1));
        *highs = vector(|i| (numbers[i] >> order) as u8);
    }
}

/// The unary codes of the four bytes of `numbers` and their length, which is over [`WORD_BITS`] if they do not fit.
#[inline(always)]
fn unary_codes(numbers: u32) -> [u32; 2] {
    let ends = numbers.wrapping_mul(0x0101_0101).wrapping_add(0x0302_0100);
    let codes = (0..4).fold(0, |codes, i| codes | 1u32.wrapping_shl(ends >> (8 * i)));
    // No byte of the product has carried if none of the numbers is large.
    [codes, if (numbers | ends) & 0xe0e0_e0e0 == 0 { (ends >> 24) + 1 } else { u64::BITS }]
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
    /// Both are followed by room for a whole stride.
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
    pub fn start(&mut self, lows: &[u8], unary: &[u8], stride: usize) {
        room(&mut self.lows, lows.len() + stride)[..lows.len()].copy_from_slice(lows);
        let ends = room(&mut self.ends, 8 * unary.len() + 65 + stride);
        let ((words, rest), mut last) = (unary.as_chunks(), [0; 8]);
        last[..rest.len()].copy_from_slice(rest);
        let (mut found, mut first_bit) = (0, 0);
        ends[0] = u8::MAX;
        for word in words {
            found += find_ones(word, first_bit, &mut ends[1 + found..][..64]);
            first_bit = first_bit.wrapping_add(64);
        }
        found += find_ones(&last, first_bit, &mut ends[1 + found..][..64]);
        (self.lows_left, self.ends_left) = (0..lows.len(), 0..found);
    }

    /// Reads a run for each of the `orders`, unless a stream ends too soon. What follows each run is of no use.
    #[inline(always)]
    pub fn take(
        &mut self,
        runs @ Runs { count, stride }: Runs,
        numbers: &mut [u16],
        orders: &[u16],
    ) -> Option<()> {
        let low_bytes = orders.iter().map(|order| runs.low_bytes(order & MAX_ORDER)).sum();
        let mut low_at = advance(&mut self.lows_left, low_bytes)?;
        let mut end_at = advance(&mut self.ends_left, orders.len() * count)?;
        let (lows, ends) = (&self.lows[..], &self.ends[..]);
        let octets = room(&mut self.scratch, orders.len() * stride / 8);
        for (octets, &order) in octets.chunks_exact_mut(stride / 8).zip(orders) {
            let lows = &lows[low_at..][..stride];
            for (i, octet) in octets.iter_mut().enumerate() {
                octet.as_mut_bytes().copy_from_slice(&lows[i * usize::from(order & MAX_ORDER)..][..8]);
            }
            low_at += runs.low_bytes(order & MAX_ORDER);
        }
        for (octets, &order) in one_by_one(octets.chunks_exact_mut(stride / 8).zip(orders)) {
            octets.iter_mut().for_each(|octet| *octet = spread(*octet, order & MAX_ORDER));
        }
        for ((numbers, octets), &order) in
            numbers.chunks_exact_mut(stride).zip(octets.chunks_exact(stride / 8)).zip(orders)
        {
            join(numbers, order & MAX_ORDER, octets.as_bytes(), &ends[end_at..][..stride + 1]);
            end_at += count;
        }
        Some(())
    }

    /// Reads what [`RiceWriter::put_with_orders`] wrote.
    #[inline(always)]
    pub fn take_with_orders(&mut self, runs: Runs, numbers: &mut [u16]) -> Option<()> {
        let mut orders = [0; 8];
        let orders = &mut orders[..numbers.len() / runs.stride];
        let at = advance(&mut self.ends_left, orders.len())?;
        for (order, ends) in orders.iter_mut().zip(self.ends[at..].windows(2)) {
            *order = unary_part(ends[0], ends[1]);
        }
        self.take(runs, numbers, orders)
    }
}

/// Takes so many from the front of what is `left`, and says where they start.
#[inline(always)]
fn advance(left: &mut Range<usize>, count: usize) -> Option<usize> {
    let start = left.start;
    left.start += count;
    (left.start <= left.end).then_some(start)
}

/// Writes the `positions` of the ones in a `word` that starts at this bit, and returns their number.
#[inline(always)]
fn find_ones(word: &[u8; 8], first_bit: u8, positions: &mut [u8]) -> usize {
    /// For each byte, the positions of its ones, a byte each.
    static ONES: [u64; 256] = {
        let (mut table, mut byte) = ([0; 256], 1);
        while byte < 256 {
            table[byte] = table[byte & (byte - 1)] << 8 | byte.trailing_zeros() as u64;
            byte += 1;
        }
        table
    };
    const EACH_BYTE: u64 = 0x0101_0101_0101_0101;
    let mut found = 0;
    for (i, &byte) in (0..).zip(word) {
        let ones = ONES[usize::from(byte)] + (u64::from(first_bit) + 8 * i) * EACH_BYTE;
        positions[found..][..8].copy_from_slice(&ones.to_le_bytes());
        found += byte.count_ones() as usize;
    }
    found
}

#[inline(always)]
fn join(numbers: &mut [u16], order: u16, lows: &[u8], ends: &[u8]) {
    for ((numbers, lows), (before, ends)) in
        vectors_mut(numbers).zip(vectors(lows)).zip(vectors(ends).zip(vectors(&ends[1..])))
    {
        *numbers =
            vector(|i| unary_part(before[i], ends[i]) << order | u16::from(lows[i] & ((1 << order) - 1)));
    }
}

#[inline(always)]
fn unary_part(end_before: u8, end: u8) -> u16 {
    end.wrapping_sub(end_before).wrapping_sub(1).into()
}

/// The eight bytes of `x`, which are numbers of so many `bits`, without gaps.
#[inline(always)]
fn squeeze(x: u64, bits: u16) -> u64 {
    let x = (x & 0x00ff_00ff_00ff_00ff) | (x & 0xff00_ff00_ff00_ff00) >> (8 - bits);
    let x = (x & 0x0000_ffff_0000_ffff) | (x & 0xffff_0000_ffff_0000) >> (16 - 2 * bits);
    (x & 0x0000_0000_ffff_ffff) | (x & 0xffff_ffff_0000_0000) >> (32 - 4 * bits)
}

/// Undoes [`squeeze`], but leaves anything in the bits above each number.
#[inline(always)]
fn spread(x: u64, bits: u16) -> u64 {
    let x = (x & 0x0000_0000_ffff_ffff) | (x << (32 - 4 * bits) & 0xffff_ffff_0000_0000);
    let x = (x & 0x0000_ffff_0000_ffff) | (x << (16 - 2 * bits) & 0xffff_0000_ffff_0000);
    (x & 0x00ff_00ff_00ff_00ff) | (x << (8 - bits) & 0xff00_ff00_ff00_ff00)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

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
            writer.put_with_orders(runs, &numbers[..stride]);
            writer.put_with_orders(runs, &numbers[stride..]);
            let [low_bytes, _] = writer.finish(&mut bytes);
            let read = |lows, unary| {
                let (mut reader, mut found) = (RiceReader::default(), vec![0; 3 * stride]);
                reader.start(lows, unary, stride);
                reader.take_with_orders(runs, &mut found[..stride])?;
                reader.take_with_orders(runs, &mut found[stride..])?;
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
