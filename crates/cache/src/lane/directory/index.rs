//! From a row's hash to its slot.
//!
//! It is written here because no library map lets a batch prefetch its buckets. A bucket is one cache line, with
//! seven slots and 32 bits of the hash of each, which are compared without a branch. Those bits alone place a slot,
//! so a miss, a removal and growth never touch an entry. A full bucket passes slots on to the next and counts them,
//! so removal leaves no tombstones to pile up under an endless stream of new ids.

use embank_rows::{lanes_holding, prefetch};

use crate::lane::values::Pages;

/// A row's place among the entries.
pub(crate) type Slot = u32;

const WAYS: usize = 7;
/// The index doubles at this many slots to a bucket. One bucket in twenty is then too full.
const MAX_LOAD: usize = 4;

pub(crate) struct Index {
    buckets: Pages<Bucket>,
    len: usize,
}

/// The part of a row's hash that the index keeps. It is never 0, which marks a free way.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Tag(u32);

/// Each array has one spare way, which makes it as long as a vector.
#[derive(Clone, Copy, Default)]
#[repr(C, align(64))]
struct Bucket {
    /// The spare one counts the slots that found this bucket full, and lie further on.
    tags: [u32; WAYS + 1],
    /// The spare one is always 0.
    slots: [Slot; WAYS + 1],
}

impl Tag {
    #[inline]
    pub fn new(hash: u32) -> Self {
        Self(hash | 1)
    }
}

impl Bucket {
    /// A bit for each way that has this tag.
    #[inline]
    fn ways(&self, tag: u32) -> u32 {
        lanes_holding(&self.tags, tag) & !(1 << WAYS)
    }

    #[inline]
    fn find(&self, tag: Tag, is_match: impl Fn(Slot) -> bool) -> Option<usize> {
        let mut ways = self.ways(tag.0);
        while ways != 0 && !is_match(self.slots[first(ways)]) {
            ways &= ways - 1;
        }
        (ways != 0).then(|| first(ways))
    }
}

/// The first of these ways, or else the spare one.
#[inline]
fn first(ways: u32) -> usize {
    (ways | 1 << WAYS).trailing_zeros() as usize
}

impl Index {
    pub fn new() -> Self {
        Self { buckets: Pages::filled(2, Bucket::default()), len: 0 }
    }

    #[inline]
    pub fn prefetch(&self, tag: Tag) {
        prefetch(&self.buckets[self.home(tag)..][..1]);
    }

    /// Nearly always the slot that is filed under `tag`, if there is one. Otherwise some other slot, or 0.
    #[inline]
    pub fn guess(&self, tag: Tag) -> Slot {
        let bucket = &self.buckets[self.home(tag)];
        bucket.slots[first(bucket.ways(tag.0))]
    }

    /// The first slot filed under `tag` that `is_match` accepts.
    #[inline]
    pub fn find(&self, tag: Tag, is_match: impl Fn(Slot) -> bool) -> Option<Slot> {
        let mut at = self.home(tag);
        for _ in 0..self.buckets.len() {
            let bucket = &self.buckets[at];
            match bucket.find(tag, &is_match) {
                Some(way) => return Some(bucket.slots[way]),
                None if bucket.tags[WAYS] == 0 => break,
                None => at = self.next(at),
            }
        }
        None
    }

    #[inline]
    pub fn insert(&mut self, tag: Tag, slot: Slot) {
        if self.len >= MAX_LOAD * self.buckets.len() {
            self.grow();
        }
        self.place(tag, slot);
        self.len += 1;
    }

    #[inline]
    pub fn remove(&mut self, tag: Tag, slot: Slot) {
        let mut at = self.home(tag);
        loop {
            let bucket = &mut self.buckets[at];
            if let Some(way) = bucket.find(tag, |candidate| candidate == slot) {
                (bucket.tags[way], self.len) = (0, self.len - 1);
                return;
            }
            bucket.tags[WAYS] = bucket.tags[WAYS].checked_sub(1).expect("the slot is in the index");
            at = self.next(at);
        }
    }

    #[cold]
    fn grow(&mut self) {
        let larger = Pages::filled(2 * self.buckets.len(), Bucket::default());
        for Bucket { tags, slots } in std::mem::replace(&mut self.buckets, larger).iter() {
            let filed = tags[..WAYS].iter().zip(slots).filter(|(tag, _)| **tag != 0);
            filed.for_each(|(&tag, &slot)| self.place(Tag(tag), slot));
        }
    }

    #[inline]
    fn place(&mut self, tag: Tag, slot: Slot) {
        let mut at = self.home(tag);
        loop {
            let bucket = &mut self.buckets[at];
            if let way @ ..WAYS = first(bucket.ways(0)) {
                (bucket.tags[way], bucket.slots[way]) = (tag.0, slot);
                return;
            }
            bucket.tags[WAYS] += 1;
            at = self.next(at);
        }
    }

    #[inline]
    fn home(&self, tag: Tag) -> usize {
        ((u64::from(tag.0) * self.buckets.len() as u64) >> 32) as usize
    }

    #[inline]
    fn next(&self, at: usize) -> usize {
        (at + 1) & (self.buckets.len() - 1)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// Few tags, next to the table's end, so that runs collide and wrap round.
        #[test]
        fn finds_exactly_what_was_inserted_and_not_removed(toggles in prop::collection::vec(0..64u32, 0..400)) {
            let tag = |slot: Slot| Tag::new((slot % 7 * 2).wrapping_sub(8));
            let mut index = Index::new();
            let mut present = [false; 64];
            for slot in toggles {
                match present[slot as usize] {
                    true => index.remove(tag(slot), slot),
                    false => index.insert(tag(slot), slot),
                }
                present[slot as usize] ^= true;
                for slot in 0..64 {
                    let found = index.find(tag(slot), |candidate| candidate == slot);
                    prop_assert_eq!(found.is_some(), present[slot as usize]);
                }
            }
        }
    }
}
