//! The portable [kernels](crate::compact::kernels::Kernels) of the Rice codes, which handle eight numbers as one word.

use zerocopy::{IntoBytes, transmute};

use super::{MAX_ORDER, Runs, unary_part};
use crate::aligned::room;
use crate::compact::kernels::UnaryWords;
use crate::simd::{one_by_one, vector, vectors, vectors_mut};

#[inline(always)]
pub fn split_runs(
    runs @ Runs { count, stride }: Runs,
    numbers: &[u16],
    orders: &[u16],
    lows: &mut [u8],
    highs: &mut [u8],
    scratch: &mut Vec<u64>,
) {
    let (octets, mut high_at, mut low_at) = (room(scratch, orders.len() * stride / 8), 0, 0);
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
}

#[inline(always)]
pub fn join_runs(
    runs @ Runs { count, stride }: Runs,
    numbers: &mut [u16],
    orders: &[u16],
    lows: &[u8],
    ends: &[u8],
    scratch: &mut Vec<u64>,
) {
    let (octets, mut low_at, mut end_at) = (room(scratch, orders.len() * stride / 8), 0, 0);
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
}

#[inline(always)]
pub fn unary_words(numbers: &[u8; 64]) -> UnaryWords {
    let (mut codes, mut bits) = ([0u32; 16], [0u32; 16]);
    for ((code, bits), &numbers) in codes.iter_mut().zip(&mut bits).zip(numbers.as_chunks().0) {
        [*code, *bits] = unary_codes(u32::from_le_bytes(numbers));
    }
    let (codes, bits): ([u64; 8], [u64; 8]) = (transmute!(codes), transmute!(bits));
    let codes: [u64; 8] = vector(|i| codes[i] & 0xffff_ffff | (codes[i] >> 32) << (bits[i] % 64));
    let bits: [u64; 8] = vector(|i| (bits[i] & 0xffff_ffff) + (bits[i] >> 32));
    UnaryWords {
        codes: vector(|i| codes[2 * i] | codes[2 * i + 1] << (bits[2 * i] % 64)),
        bits: vector(|i| bits[2 * i] + bits[2 * i + 1]),
    }
}

#[inline(always)]
pub fn find_ones(word: u64, first_bit: u8, positions: &mut [u8; 64]) {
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
    for (i, byte) in (0..).zip(word.to_le_bytes()) {
        let ones = ONES[usize::from(byte)] + (u64::from(first_bit) + 8 * i) * EACH_BYTE;
        positions[found..][..8].copy_from_slice(&ones.to_le_bytes());
        found += byte.count_ones() as usize;
    }
}

#[inline(always)]
fn split(numbers: &[u16], order: u16, lows: &mut [u8], highs: &mut [u8]) {
    for ((lows, highs), &numbers) in vectors_mut(lows).zip(vectors_mut(highs)).zip(vectors(numbers)) {
        *lows = vector(|i| numbers[i] as u8 & ((1 << order) - 1));
        *highs = vector(|i| (numbers[i] >> order) as u8);
    }
}

/// The unary codes of the four bytes of `numbers` and their length, which is over [`super::WORD_BITS`] if they do not fit.
#[inline(always)]
fn unary_codes(numbers: u32) -> [u32; 2] {
    let ends = numbers.wrapping_mul(0x0101_0101).wrapping_add(0x0302_0100);
    let codes = (0..4).fold(0, |codes, i| codes | 1u32.wrapping_shl(ends >> (8 * i)));
    // No byte of the product has carried if none of the numbers is large.
    [codes, if (numbers | ends) & 0xe0e0_e0e0 == 0 { (ends >> 24) + 1 } else { u64::BITS }]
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
