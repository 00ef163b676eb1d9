//! The free buffers of a pool, which are handed out with their neighbours.
//!
//! A plain stack is shuffled after a few steps. Each row of an answer then lies on another page, and finding that page takes
//! longer than decoding the row (`journal/design/sockets-left-unwatched.md`).

use std::collections::VecDeque;

/// How many turns ahead a buffer is known.
const AHEAD: usize = 12;

#[derive(Default)]
pub(super) struct FreeList {
    /// The next ones to be taken.
    next: VecDeque<u32>,
    /// A bit for each of the others, and the numbers of the words that have any.
    bits: Vec<u64>,
    words: Vec<u32>,
    len: usize,
}

impl FreeList {
    pub fn len(&self) -> usize {
        self.len
    }

    #[inline]
    pub fn add(&mut self, index: u32) {
        let word = index / u64::BITS;
        if word as usize >= self.bits.len() {
            self.bits.resize(word as usize + 1, 0);
        }
        let bits = &mut self.bits[word as usize];
        if *bits == 0 {
            self.words.push(word);
        }
        *bits |= 1 << (index % u64::BITS);
        self.len += 1;
    }

    #[inline]
    pub fn take(&mut self) -> Option<u32> {
        while self.next.len() <= AHEAD
            && let Some(word) = self.words.pop()
        {
            let mut bits = std::mem::take(&mut self.bits[word as usize]);
            while bits != 0 {
                self.next.push_back(word * u64::BITS + bits.trailing_zeros());
                bits &= bits - 1;
            }
        }
        self.next.pop_front().inspect(|_| self.len -= 1)
    }

    /// One that will soon be taken.
    #[inline]
    pub fn later(&self) -> Option<u32> {
        self.next.get(AHEAD - 1).copied()
    }

    pub fn retain(&mut self, is_kept: impl Fn(&u32) -> bool) {
        let mut all = std::mem::take(self);
        std::iter::from_fn(|| all.take()).filter(is_kept).for_each(|index| self.add(index));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shuffled_buffers_come_back_once_each_and_beside_their_neighbours() {
        let mut free = FreeList::default();
        (0..1024).for_each(|i| free.add(i * 389 % 1024));
        let mut taken = Vec::from_iter(std::iter::from_fn(|| free.take()));
        assert!(taken.chunk_by(|a, b| a + 1 == *b).count() <= 16);
        taken.sort_unstable();
        assert!(taken.into_iter().eq(0..1024) && free.len() == 0);
    }
}
