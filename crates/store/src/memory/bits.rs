//! A set of small numbers, as one bit for each.

use std::ops::Range;

#[derive(Default)]
pub(super) struct Bits {
    words: Vec<u64>,
    count: u64,
}

impl Bits {
    pub fn from_words(words: impl Iterator<Item = u64>) -> Self {
        let words = Vec::from_iter(words);
        Self { count: words.iter().map(|word| u64::from(word.count_ones())).sum(), words }
    }

    pub fn count(&self) -> u64 {
        self.count
    }

    /// No word from this one on has a member.
    pub fn words(&self) -> usize {
        self.words.len()
    }

    #[inline(always)]
    pub fn word(&self, word: usize) -> u64 {
        self.words.get(word).copied().unwrap_or(0)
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
        if word >= self.words.len() {
            self.words.resize(word + 1, 0);
        }
        let before = std::mem::replace(&mut self.words[word], bits);
        self.count = self.count + u64::from(bits.count_ones()) - u64::from(before.count_ones());
    }

    /// The members in some words, lowest first.
    pub fn members(&self, words: Range<usize>) -> impl Iterator<Item = u32> {
        words.flat_map(|word| members_of(word, self.word(word)))
    }

    pub fn bytes(&self) -> u64 {
        size_of_val(&self.words[..]) as u64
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
