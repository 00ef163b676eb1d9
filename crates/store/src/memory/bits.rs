//! A set of small numbers, as one bit for each. Long stretches that have never had a member cost neither memory nor time.

use std::ops::Range;

const CHUNK_WORDS: usize = 128;

#[derive(Default)]
pub(super) struct Bits {
    /// Each reaches as far as its highest member so far.
    chunks: Vec<Vec<u64>>,
    words: usize,
    count: u64,
}

impl Bits {
    pub fn count(&self) -> u64 {
        self.count
    }

    /// No word from this one on has a member.
    pub fn words(&self) -> usize {
        self.words
    }

    /// The first word from this one on that has a member.
    pub fn next_word(&self, from: usize) -> Option<usize> {
        self.chunks.iter().enumerate().skip(from / CHUNK_WORDS).find_map(|(number, chunk)| {
            let passed = from.saturating_sub(number * CHUNK_WORDS);
            Some(number * CHUNK_WORDS + passed + chunk.get(passed..)?.iter().position(|&word| word != 0)?)
        })
    }

    #[inline(always)]
    pub fn word(&self, word: usize) -> u64 {
        self.chunks
            .get(word / CHUNK_WORDS)
            .and_then(|chunk| chunk.get(word % CHUNK_WORDS))
            .copied()
            .unwrap_or(0)
    }

    #[inline(always)]
    pub fn has(&self, number: u32) -> bool {
        self.word(number as usize / 64) >> (number % 64) & 1 == 1
    }

    /// Returns whether `number` was a member.
    #[inline(always)]
    pub fn set(&mut self, number: u32, is_member: bool) -> bool {
        let (word, was_member) = (number as usize / 64, self.has(number));
        if was_member != is_member {
            self.set_word(word, self.word(word) ^ 1 << (number % 64));
        }
        was_member
    }

    #[inline(always)]
    pub fn set_word(&mut self, word: usize, bits: u64) {
        let (number, place) = (word / CHUNK_WORDS, word % CHUNK_WORDS);
        if self.chunks.get(number).is_none_or(|chunk| place >= chunk.len()) {
            self.grow_to(word);
        }
        let before = std::mem::replace(&mut self.chunks[number][place], bits);
        self.count = self.count + u64::from(bits.count_ones()) - u64::from(before.count_ones());
    }

    /// The members in some words, lowest first.
    pub fn members(&self, words: Range<usize>) -> impl Iterator<Item = u32> {
        words.flat_map(|word| members_of(word, self.word(word)))
    }

    /// At most.
    pub fn bytes(&self) -> u64 {
        (self.words * size_of::<u64>()) as u64
    }

    #[cold]
    fn grow_to(&mut self, word: usize) {
        // Most tables are so small that a whole chunk would be a waste.
        let (number, words) = (word / CHUNK_WORDS, CHUNK_WORDS.min((word + 1).next_power_of_two()));
        self.chunks.resize_with(self.chunks.len().max(number + 1), Vec::new);
        self.chunks[number].resize(words, 0);
        self.words = self.words.max(number * CHUNK_WORDS + words);
    }
}

/// The numbers that the `bits` of one word stand for.
#[inline(always)]
pub(super) fn members_of(word: usize, mut bits: u64) -> impl Iterator<Item = u32> {
    std::iter::from_fn(move || {
        let lowest = (bits != 0).then(|| bits.trailing_zeros())?;
        bits &= bits - 1;
        Some(word as u32 * 64 + lowest)
    })
}
