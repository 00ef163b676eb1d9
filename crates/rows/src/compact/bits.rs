//! Codes that give small numbers few bits. Bits fill each byte from its lowest.
//!
//! A *unary* code is so many zeros and then a one. A *Rice* code is a number's `order` low bits as they are, and the
//! rest in unary. A row's ranks have their low bits together and then their unary parts, so that eight can be
//! handled at once. Single numbers get an *Exp-Golomb* code, which also copes with one that is far larger than expected.

/// The highest order of a Rice code: eight numbers' low bits must fit in one write.
const MAX_ORDER: u32 = 7;
/// The most bits that are written or read at once.
const WORD_BITS: u32 = 56;
/// Exp-Golomb codes hold numbers of at most so many bits.
const NUMBER_BITS: u32 = 24;

/// Writes into `bytes`, which must have eight to spare.
pub(super) struct BitWriter<'a> {
    bytes: &'a mut [u8],
    whole_bytes: usize,
    /// The bits after those bytes, and their number.
    word: u64,
    count: u32,
}

impl<'a> BitWriter<'a> {
    #[inline(always)]
    pub fn new(bytes: &'a mut [u8]) -> Self {
        Self { bytes, whole_bytes: 0, word: 0, count: 0 }
    }

    /// How many bytes have been written. Zeros fill up the last.
    #[inline(always)]
    pub fn len(&self) -> usize {
        self.whole_bytes + usize::from(self.count > 0)
    }

    #[inline(always)]
    pub fn exp_golomb(&mut self, number: u32, order: u32) {
        let number = u64::from(number) + (1 << order);
        let width = number.ilog2();
        let zeros = width - order;
        self.put(((number ^ 1 << width) << 1 | 1) << zeros, zeros + 1 + width);
    }

    /// Writes the order that suits `ranks`, and then them. They must be below 2^15.
    #[inline(always)]
    pub fn ranks<const CAPACITY: usize>(&mut self, ranks: &[u32]) {
        let order = best_order(ranks);
        self.put(1 << order, order + 1);
        let (mut lows, mut highs) = ([0; CAPACITY], [0; CAPACITY]);
        for ((low, high), rank) in lows.iter_mut().zip(&mut highs).zip(ranks) {
            (*low, *high) = ((rank & ((1 << order) - 1)) as u8, (rank >> order) as u8);
        }
        if order > 0 {
            for (&group, ranks) in lows.as_chunks().0.iter().zip(ranks.chunks(8)) {
                self.put(squeeze(group, order), ranks.len() as u32 * order);
            }
        }
        let (groups, rest) = highs[..ranks.len()].as_chunks::<8>();
        for group in groups {
            // No byte of the product carries if none of the numbers is large.
            let numbers = u64::from_le_bytes(*group);
            let ends = numbers.wrapping_mul(0x0101_0101_0101_0101).wrapping_add(0x0706_0504_0302_0100);
            let ends = ends.to_le_bytes().map(u32::from);
            if numbers & 0xf0f0_f0f0_f0f0_f0f0 == 0 && ends[7] < WORD_BITS {
                self.put(ends.iter().fold(0, |word, &end| word | 1u64.wrapping_shl(end)), ends[7] + 1);
            } else {
                group.iter().for_each(|&high| self.unary(high.into()));
            }
        }
        rest.iter().for_each(|&high| self.unary(high.into()));
    }

    #[inline(always)]
    fn unary(&mut self, mut number: u32) {
        while number >= WORD_BITS {
            self.put(0, WORD_BITS);
            number -= WORD_BITS;
        }
        self.put(1 << number, number + 1);
    }

    #[inline(always)]
    fn put(&mut self, bits: u64, count: u32) {
        self.word |= bits << self.count;
        self.count += count;
        self.bytes[self.whole_bytes..][..8].copy_from_slice(&self.word.to_le_bytes());
        self.whole_bytes += self.count as usize / 8;
        self.word >>= self.count & !7;
        self.count &= 7;
    }
}

/// Reads the first `len` of `bytes`. Codes that are cut short or malformed give small numbers, never an error.
pub(super) struct BitReader<'a> {
    /// What follows the codes saves a check for their end in every read.
    bytes: &'a [u8],
    len: usize,
    position: usize,
}

impl<'a> BitReader<'a> {
    #[inline(always)]
    pub fn new(bytes: &'a [u8], len: usize) -> Self {
        Self { bytes, len, position: 0 }
    }

    #[inline(always)]
    pub fn exp_golomb(&mut self, order: u32) -> u32 {
        let word = self.peek();
        let zeros = word.trailing_zeros().min(NUMBER_BITS - order);
        let width = zeros + order;
        self.position += (zeros + 1 + width) as usize;
        ((word >> (zeros + 1) & ones(width)) + (1 << width) - (1 << order)) as u32
    }

    /// Reads what [`BitWriter::ranks`] wrote, and says whether it had.
    #[inline(always)]
    pub fn ranks<const CAPACITY: usize>(&mut self, ranks: &mut [u32]) -> bool {
        let order = self.peek().trailing_zeros().min(MAX_ORDER);
        self.position += order as usize + 1;
        if self.position + ranks.len() > 8 * self.len {
            return false;
        }
        let mut lows = [0; CAPACITY];
        if order > 0 {
            for (group, ranks) in lows.as_chunks_mut().0.iter_mut().zip(ranks.chunks(8)) {
                *group = spread(self.peek(), order);
                self.position += ranks.len() * order as usize;
            }
        }
        let mut highs = [[0; CAPACITY]; 2];
        self.unary_to_the_end(&mut highs.as_flattened_mut()[..ranks.len() + 8]);
        for ((rank, &low), &high) in ranks.iter_mut().zip(&lows).zip(&highs[0]) {
            *rank = u32::from(high) << order | u32::from(low);
        }
        true
    }

    /// Takes a byte at a time, and writes eight numbers for each, so `numbers` needs that many to spare.
    #[inline(always)]
    fn unary_to_the_end(&self, numbers: &mut [u8]) {
        let (bytes, skipped) = (self.bytes.get(self.position / 8..self.len), self.position as u8 % 8);
        let (mut count, mut zeros, mut mask) = (0, skipped.wrapping_neg(), 0xff << skipped);
        for byte in bytes.unwrap_or_default() {
            let byte = byte & std::mem::replace(&mut mask, 0xff);
            let Some(room) = numbers.get_mut(count..count + 8) else { break };
            let runs = RUNS_OF_ZEROS[usize::from(byte)];
            room.copy_from_slice(&runs);
            room[0] = runs[0].wrapping_add(zeros);
            count += byte.count_ones() as usize;
            zeros = if byte == 0 { zeros.wrapping_add(8) } else { byte.leading_zeros() as u8 };
        }
    }

    /// At least the next [`WORD_BITS`].
    #[inline(always)]
    fn peek(&self) -> u64 {
        let rest = self.bytes.get(self.position / 8..).unwrap_or_default();
        let word = match rest.first_chunk() {
            Some(&word) => u64::from_le_bytes(word),
            None => rest.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte)),
        };
        word >> (self.position % 8)
    }
}

/// For each byte, the number of zeros before each of its ones.
static RUNS_OF_ZEROS: [[u8; 8]; 256] = {
    let (mut table, mut byte) = ([[0; 8]; 256], 0);
    while byte < 256 {
        let (mut rest, mut run) = (byte, 0);
        while rest != 0 {
            table[byte][run] = rest.trailing_zeros() as u8;
            (rest, run) = (rest >> (rest.trailing_zeros() + 1), run + 1);
        }
        byte += 1;
    }
    table
};

/// The order that is best for the ranks of normal floats, or as much more as makes each unary part fit in a byte.
#[inline(always)]
fn best_order(ranks: &[u32]) -> u32 {
    // A loop of unknown length is vectorised, where one that can be unrolled takes the ranks one by one.
    let (sum, all_bits) =
        std::hint::black_box(ranks).iter().fold((0, 0), |(sum, all), rank| (sum + rank, all | rank));
    let mean = (sum + ranks.len() as u32 / 2) / ranks.len() as u32;
    (mean | all_bits >> 7 | 1).ilog2().min(MAX_ORDER)
}

/// Eight numbers of so many `bits`, without gaps.
#[inline(always)]
fn squeeze(group: [u8; 8], bits: u32) -> u64 {
    let x = u64::from_le_bytes(group);
    let x = (x & 0x00ff_00ff_00ff_00ff) | (x & 0xff00_ff00_ff00_ff00) >> (8 - bits);
    let x = (x & 0x0000_ffff_0000_ffff) | (x & 0xffff_0000_ffff_0000) >> (16 - 2 * bits);
    (x & 0x0000_0000_ffff_ffff) | (x & 0xffff_ffff_0000_0000) >> (32 - 4 * bits)
}

/// Undoes [`squeeze`], and ignores the bits above.
#[inline(always)]
fn spread(x: u64, bits: u32) -> [u8; 8] {
    let (quads, pairs, singles) =
        (ones(4 * bits), ones(2 * bits) * 0x1_0000_0001, ones(bits) * 0x1_0001_0001_0001);
    let x = (x & quads) | (x >> (4 * bits) & quads) << 32;
    let x = (x & pairs) | (x >> (2 * bits) & pairs) << 16;
    ((x & singles) | (x >> bits & singles) << 8).to_le_bytes()
}

#[inline(always)]
fn ones(count: u32) -> u64 {
    (1 << count) - 1
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn numbers_come_back_whatever_follows_them(
            number in 0..1u32 << 20,
            order in 0..16u32,
            ranks in prop::collection::vec((0..1u32 << 15, 0..40u32), 0..70),
            smallness in 0..15u32,
            next_byte: u8,
        ) {
            // Most are small, and a few are far larger than the others.
            let ranks: Vec<_> = ranks.iter().map(|&(rank, luck)| rank >> smallness.min(15 * luck)).collect();
            let mut bytes = [0; 3000];
            let mut writer = BitWriter::new(&mut bytes);
            writer.exp_golomb(number, order);
            if !ranks.is_empty() {
                writer.ranks::<72>(&ranks);
            }
            let len = writer.len();
            bytes[len..].fill(next_byte);
            for bytes in [&bytes[..len], &bytes] {
                let (mut reader, mut found) = (BitReader::new(bytes, len), vec![0; ranks.len().max(1)]);
                prop_assert_eq!(reader.exp_golomb(order), number);
                prop_assert_eq!(reader.ranks::<72>(&mut found), !ranks.is_empty());
                prop_assert_eq!(&found[..ranks.len()], &ranks);
            }
        }
    }
}
