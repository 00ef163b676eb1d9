//! Finds a row's slot from 32 bits of the hash of its id, its *tag*.
//!
//! This is extendible hashing. The top bits of a tag pick a partition and the bottom bits a bucket of
//! one cache line. A full partition splits by itself, in microseconds and without reading any row, so
//! the index grows with no pause and no second copy. Ids live only in the rows: the caller tells a true
//! match from a false one, on a cache line that it is about to read anyway.

use std::hint::select_unpredictable;

use embank_rows::prefetch_at;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use super::BURST;
use super::slab::Slab;

/// Stands for a tag that is not in the index.
pub(super) const NO_SLOT: u32 = u32::MAX;

const LANES: usize = 8;
const BUCKETS: usize = 256;

/// Seven eighths full. A split halves that, so an id costs 13 bytes on average.
const SPLIT_AT: u16 = (BUCKETS * LANES * 7 / 8) as u16;

/// Part of an id's hash. Never zero, which marks a free lane.
#[derive(Clone, Copy)]
pub(crate) struct Tag(u32);

impl Tag {
    /// Low tags are made twice as likely as high ones, as in spiral storage. With even tags all partitions
    /// would split at about the same time, and the index would double in a moment.
    #[inline(always)]
    pub fn from_hash(hash: u64) -> Self {
        let even = hash >> 32;
        Self((((2 * even + ((even * even) >> 32)) / 3) as u32).max(1))
    }

    #[inline(always)]
    fn home(self) -> usize {
        self.0 as usize % BUCKETS
    }
}

/// Lanes fill from the first, and a full bucket spills into the next.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Bucket {
    tags: [u32; LANES],
    slots: [u32; LANES],
}

type Partition = [Bucket; BUCKETS];

#[derive(Clone, Copy)]
struct Occupancy {
    entries: u16,
    /// How many top bits all of the partition's tags share.
    depth: u8,
}

pub(crate) struct Index {
    /// The partition for each value of a tag's top `depth` bits.
    directory: Vec<u32>,
    depth: u8,
    partitions: Slab,
    occupancy: Vec<Occupancy>,
}

impl Index {
    pub fn new() -> Self {
        let mut partitions = Slab::new(size_of::<Partition>());
        let first = partitions.push();
        Self {
            directory: vec![first],
            depth: 0,
            partitions,
            occupancy: vec![Occupancy { entries: 0, depth: 0 }],
        }
    }

    /// Appends the first slot that is filed under each of `tags`, or [`NO_SLOT`].
    ///
    /// A burst's buckets are asked for before the previous burst's are read, so there is no wait in between.
    #[inline(always)]
    pub fn guess_all(&self, tags: &[Tag], slots: &mut Vec<u32>) {
        let mut bursts = tags.chunks(BURST);
        let mut next = [self.partition(0); BURST];
        self.prefetch(bursts.next().unwrap_or_default(), &mut next);
        for tags in tags.chunks(BURST) {
            let partitions = next;
            self.prefetch(bursts.next().unwrap_or_default(), &mut next);
            slots.extend(tags.iter().zip(partitions).map(|(&tag, partition)| guess(partition, tag)));
        }
    }

    /// Starts loading the bucket that `tag` would be filed in.
    #[inline(always)]
    pub fn prefetch_bucket(&self, tag: Tag) {
        prefetch_at(std::ptr::from_ref(&self.partition(self.partition_of(tag))[tag.home()]).cast(), 1);
    }

    #[inline(always)]
    fn prefetch<'a>(&'a self, tags: &[Tag], partitions: &mut [&'a Partition; BURST]) {
        for (partition, &tag) in partitions.iter_mut().zip(tags) {
            *partition = self.partition(self.partition_of(tag));
        }
        // With the next bucket, into which many spill.
        for spill in 0..2 {
            for (partition, tag) in partitions.iter().zip(tags) {
                prefetch_at(std::ptr::from_ref(&partition[(tag.home() + spill) % BUCKETS]).cast(), 1);
            }
        }
    }

    /// The first slot filed under `tag` that `is_match` accepts.
    #[inline(always)]
    pub fn find(&self, tag: Tag, mut is_match: impl FnMut(u32) -> bool) -> Option<u32> {
        let partition = self.partition(self.partition_of(tag));
        let mut at = tag.home();
        loop {
            let bucket = &partition[at];
            let mut lanes = bucket.lanes_holding(tag.0);
            while lanes != 0 {
                let slot = bucket.slots[lanes.trailing_zeros() as usize % LANES];
                if is_match(slot) {
                    return Some(slot);
                }
                lanes &= lanes - 1;
            }
            if !bucket.is_full() {
                return None;
            }
            at = (at + 1) % BUCKETS;
        }
    }

    /// Files `slot` under `tag`, beside any others that have this tag.
    #[inline(always)]
    pub fn insert(&mut self, tag: Tag, slot: u32) {
        while self.occupancy[self.partition_of(tag) as usize].entries >= SPLIT_AT {
            self.split(tag);
        }
        self.file_under(tag, slot);
    }

    /// Takes `slot` out from under `tag`, and moves back any entries that had spilled past its bucket.
    pub fn remove(&mut self, tag: Tag, slot: u32) {
        let number = self.partition_of(tag);
        self.occupancy[number as usize].entries -= 1;
        let partition = self.partition_mut(number);
        let (mut gap, lane) = (tag.home()..tag.home() + BUCKETS)
            .map(|at| at % BUCKETS)
            .find_map(|at| {
                Some((at, partition[at].first_lane(|entry| (entry.0 == tag.0) & (entry.1 == slot))?))
            })
            .expect("the slot is filed under its tag");
        let (mut at, mut may_have_spilled) = (gap, partition[gap].is_full());
        partition[gap].take(lane);
        while may_have_spilled {
            at = (at + 1) % BUCKETS;
            may_have_spilled = partition[at].is_full();
            let distance_from = |bucket: usize| (at + BUCKETS - bucket) % BUCKETS;
            let passed_gap = |(tag, _)| (tag != 0) & (distance_from(Tag(tag).home()) >= distance_from(gap));
            if let Some(lane) = partition[at].first_lane(passed_gap) {
                (partition[gap].tags[LANES - 1], partition[gap].slots[LANES - 1]) = partition[at].take(lane);
                gap = at;
            }
        }
    }

    pub fn bytes(&self) -> u64 {
        self.partitions.bytes() + (size_of_val(&self.directory[..]) + size_of_val(&self.occupancy[..])) as u64
    }

    #[inline(always)]
    fn file_under(&mut self, tag: Tag, slot: u32) {
        let number = self.partition_of(tag);
        self.occupancy[number as usize].entries += 1;
        let partition = self.partition_mut(number);
        let mut at = tag.home();
        while partition[at].is_full() {
            at = (at + 1) % BUCKETS;
        }
        let bucket = &mut partition[at];
        let lane = bucket.lanes_holding(0).trailing_zeros() as usize % LANES;
        (bucket.tags[lane], bucket.slots[lane]) = (tag.0, slot);
    }

    /// Shares the entries of the partition that `tag` falls in between it and a new one.
    #[cold]
    fn split(&mut self, tag: Tag) {
        let old = self.partition_of(tag);
        let depth = self.occupancy[old as usize].depth + 1;
        assert!(u32::from(depth) + BUCKETS.ilog2() <= u32::BITS, "too many ids share one hash");
        if depth > self.depth {
            self.directory = self.directory.iter().flat_map(|&partition| [partition; 2]).collect();
            self.depth = depth;
        }
        let new = self.partitions.push();
        self.occupancy[old as usize] = Occupancy { entries: 0, depth };
        self.occupancy.push(Occupancy { entries: 0, depth });

        let half = 1 << (self.depth - depth);
        let start = self.prefix(tag) / (2 * half) * (2 * half);
        self.directory[start + half..start + 2 * half].fill(new);

        let buckets = *self.partition(old);
        self.partitions.get_mut(old).fill(0);
        for bucket in &buckets {
            for (tag, slot) in bucket.entries() {
                self.file_under(Tag(tag), slot);
            }
        }
    }

    #[inline(always)]
    fn prefix(&self, tag: Tag) -> usize {
        (u64::from(tag.0) << self.depth >> u32::BITS) as usize
    }

    #[inline(always)]
    fn partition_of(&self, tag: Tag) -> u32 {
        self.directory[self.prefix(tag)]
    }

    #[inline(always)]
    fn partition(&self, number: u32) -> &Partition {
        Partition::ref_from_bytes(self.partitions.get(number)).expect("a slot is one partition")
    }

    #[inline(always)]
    fn partition_mut(&mut self, number: u32) -> &mut Partition {
        Partition::mut_from_bytes(self.partitions.get_mut(number)).expect("a slot is one partition")
    }
}

/// Whether the tag is there cannot be predicted, so only a spill takes a branch.
#[inline(always)]
fn guess(partition: &Partition, tag: Tag) -> u32 {
    let mut at = tag.home();
    loop {
        let bucket = &partition[at];
        let lanes = bucket.lanes_holding(tag.0);
        if lanes | u32::from(!bucket.is_full()) != 0 {
            return select_unpredictable(
                lanes != 0,
                bucket.slots[lanes.trailing_zeros() as usize % LANES],
                NO_SLOT,
            );
        }
        at = (at + 1) % BUCKETS;
    }
}

impl Bucket {
    /// One bit for each lane that holds `tag`. Compiles to vector compares, with no branch.
    #[inline(always)]
    fn lanes_holding(&self, tag: u32) -> u32 {
        (0..LANES).fold(0, |lanes, lane| lanes | u32::from(self.tags[lane] == tag) << lane)
    }

    /// The first lane, in use or not, whose tag and slot are wanted. It asks about all, with no branch to mispredict.
    #[inline(always)]
    fn first_lane(&self, is_wanted: impl Fn((u32, u32)) -> bool) -> Option<usize> {
        let bit = |lane: usize| u32::from(is_wanted((self.tags[lane], self.slots[lane]))) << lane;
        let lanes = (0..LANES).map(bit).fold(0, |lanes, bit| lanes | bit);
        (lanes != 0).then(|| lanes.trailing_zeros() as usize)
    }

    #[inline(always)]
    fn is_full(&self) -> bool {
        self.tags[LANES - 1] != 0
    }

    /// The tag and the slot in each lane that is in use.
    fn entries(&self) -> impl Iterator<Item = (u32, u32)> {
        self.tags.into_iter().zip(self.slots).take_while(|&(tag, _)| tag != 0)
    }

    /// Takes an entry out, and closes the gap.
    fn take(&mut self, lane: usize) -> (u32, u32) {
        let (entry, last) =
            ((self.tags[lane], self.slots[lane]), self.first_lane(|(tag, _)| tag == 0).unwrap_or(LANES) - 1);
        (self.tags[lane], self.slots[lane]) = (self.tags[last], self.slots[last]);
        self.tags[last] = 0;
        entry
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slots_that_share_a_tag_are_all_found_across_splits_and_removals() {
        let tag = |slot: u32| Tag::from_hash(u64::from(slot / 20).wrapping_mul(0x9e37_79b9_7f4a_7c15));
        let mut index = Index::new();
        for slot in 0..100_000 {
            index.insert(tag(slot), slot);
        }
        for slot in 0..100_000 {
            assert_eq!(index.find(tag(slot), |found| found == slot), Some(slot));
        }
        assert_eq!(index.find(tag(7), |_| false), None);

        (0..100_000).step_by(3).for_each(|slot| index.remove(tag(slot), slot));
        for slot in 0..100_000 {
            assert_eq!(index.find(tag(slot), |found| found == slot).is_some(), slot % 3 != 0);
        }
    }
}
