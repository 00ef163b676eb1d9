//! From a row's hash to its slot.
//!
//! Open addressing with linear probing, written here because no library map lets a batch prefetch
//! its buckets. A bucket holds a slot and 32 bits of the hash, and those bits alone place it. So a
//! miss, a removal and growth never touch an entry, and removal leaves no tombstones to pile up
//! under an endless stream of new ids.

use embank_rows::prefetch;

use crate::pages::Pages;

/// A row's place among the entries.
pub(crate) type Slot = u32;

/// The most that the index spends on one row: it doubles when half full.
pub(crate) const BYTES_PER_ROW: usize = 4 * size_of::<Bucket>();

pub(crate) struct Index {
    buckets: Pages<Bucket>,
    len: usize,
}

/// The part of a row's hash that the index keeps.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Tag(pub u32);

#[derive(Clone, Copy)]
struct Bucket {
    tag: Tag,
    slot: Slot,
}

const EMPTY: Bucket = Bucket { tag: Tag(0), slot: Slot::MAX };

impl Bucket {
    fn is_empty(self) -> bool {
        self.slot == EMPTY.slot
    }
}

impl Index {
    pub fn new() -> Self {
        Self { buckets: Pages::filled(16, EMPTY), len: 0 }
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.buckets)
    }

    pub fn slack_bytes(&self) -> usize {
        self.buckets.slack_bytes()
    }

    pub fn prefetch(&self, tag: Tag) {
        prefetch(&self.buckets[self.home(tag)..][..1]);
    }

    /// The first slot filed under `tag` that `is_match` accepts.
    pub fn find(&self, tag: Tag, is_match: impl Fn(Slot) -> bool) -> Option<Slot> {
        let at = self.probe(tag, |bucket| bucket.is_empty() || (bucket.tag == tag && is_match(bucket.slot)));
        let bucket = self.buckets[at];
        (!bucket.is_empty()).then_some(bucket.slot)
    }

    pub fn insert(&mut self, tag: Tag, slot: Slot) {
        if 2 * self.len >= self.buckets.len() {
            let larger = Pages::filled(2 * self.buckets.len(), EMPTY);
            for &bucket in std::mem::replace(&mut self.buckets, larger).iter() {
                if !bucket.is_empty() {
                    self.place(bucket);
                }
            }
        }
        self.place(Bucket { tag, slot });
        self.len += 1;
    }

    pub fn remove(&mut self, tag: Tag, slot: Slot) {
        let mask = self.buckets.len() - 1;
        let mut hole = self.probe(tag, |bucket| bucket.slot == slot || bucket.is_empty());
        assert!(!self.buckets[hole].is_empty(), "slot {slot} is not in the index");
        let mut next = (hole + 1) & mask;
        while !self.buckets[next].is_empty() {
            // A bucket may move back into the hole unless that puts it before its home.
            let from_home = next.wrapping_sub(self.home(self.buckets[next].tag)) & mask;
            if from_home >= next.wrapping_sub(hole) & mask {
                self.buckets[hole] = self.buckets[next];
                hole = next;
            }
            next = (next + 1) & mask;
        }
        self.buckets[hole] = EMPTY;
        self.len -= 1;
    }

    fn place(&mut self, bucket: Bucket) {
        let at = self.probe(bucket.tag, Bucket::is_empty);
        self.buckets[at] = bucket;
    }

    fn probe(&self, tag: Tag, stop: impl Fn(Bucket) -> bool) -> usize {
        let mut at = self.home(tag);
        while !stop(self.buckets[at]) {
            at = (at + 1) & (self.buckets.len() - 1);
        }
        at
    }

    fn home(&self, tag: Tag) -> usize {
        tag.0 as usize & (self.buckets.len() - 1)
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
            let tag = |slot: Slot| Tag((slot % 7).wrapping_sub(4));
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
