//! Finds a row's slot from 32 bits of the hash of its id, its *tag*.
//!
//! This is extendible hashing. The top bits of a tag pick a partition and the bottom bits a bucket of
//! one cache line. A full partition splits by itself, in microseconds and without reading any row, so
//! the index grows with no pause and no second copy. Ids live only in the rows: the caller tells a true
//! match from a false one, on a cache line that it is about to read anyway.
//!
//! A small table has one partition, which starts as a single bucket and doubles until it has the full size.

use std::hint::select_unpredictable;

use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use super::slab::Slab;

/// Stands for a tag that is not in the index.
pub(super) const NO_SLOT: u32 = u32::MAX;
/// Set in an entry that has the address of a cold row in place of a slot.
pub(super) const COLD: u32 = 1 << 31;

const LANES: usize = 8;
const BUCKETS: usize = 256;

/// A partition grows or splits at three quarters full. That halves its load, so an id costs 15 bytes on average. In a
/// fuller one, the search for a new id often goes beyond the two buckets that were prefetched.
const MAX_LANES_USED: usize = LANES - 2;
/// The index is nearly all that a cold row costs. This brings it to 13 bytes.
const DENSE_LANES_USED: usize = LANES - 1;

/// Part of an id's hash. Never zero, which marks a free lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
pub(crate) struct Tag(u32);

impl Tag {
    /// Low tags are made twice as likely as high ones, as in spiral storage. With even tags all partitions
    /// would split at about the same time, and the index would double in a moment.
    #[inline(always)]
    pub fn from_hash(hash: u64) -> Self {
        let even = hash >> 32;
        Self((((2 * even + ((even * even) >> 32)) / 3) as u32).max(1))
    }

    /// Its bucket, in a partition of so many `buckets`.
    #[inline(always)]
    fn home(self, buckets: usize) -> usize {
        self.0 as usize & (buckets - 1)
    }
}

/// Lanes fill from the first, and a full bucket spills into the next.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C, align(64))]
struct Bucket {
    tags: [u32; LANES],
    slots: [u32; LANES],
}

const EMPTY: Bucket = Bucket { tags: [0; LANES], slots: [0; LANES] };

/// A power of two of buckets, of which at least one is not full.
type Partition = [Bucket];

/// Where the search for a tag begins.
#[derive(Clone, Copy)]
pub(super) struct Place<'a> {
    partition: &'a Partition,
    tag: Tag,
}

#[derive(Clone, Copy, Default)]
struct Occupancy {
    entries: u16,
    /// How many top bits all of the partition's tags share.
    depth: u8,
}

pub(crate) struct Index {
    /// The partition for each value of a tag's top `depth` bits. It is empty until the first split.
    directory: Vec<u32>,
    depth: u8,
    max_lanes_used: u8,
    /// The one partition until then.
    only: (Box<Partition>, Occupancy),
    partitions: Slab,
    occupancy: Vec<Occupancy>,
}

impl Index {
    pub fn new() -> Self {
        Self {
            directory: Vec::new(),
            depth: 0,
            max_lanes_used: MAX_LANES_USED as u8,
            only: (Box::new([EMPTY]), Occupancy::default()),
            partitions: Slab::new(BUCKETS * size_of::<Bucket>()),
            occupancy: Vec::new(),
        }
    }

    #[inline(always)]
    pub(super) fn place(&self, tag: Tag) -> Place<'_> {
        let partition = match self.directory.get(self.prefix(tag)) {
            Some(&number) => Partition::ref_from_bytes(self.partitions.get(number)).expect("it is aligned"),
            None => &self.only.0,
        };
        Place { partition, tag }
    }

    /// Asks memory for what [`Self::place`] reads of a small index.
    #[inline]
    pub fn prefetch(&self) {
        embank_rows::prefetch(&self.directory[..self.directory.len().min(32)]);
        self.partitions.prefetch();
    }

    /// The first slot filed under `tag` that `is_match` accepts.
    #[inline(always)]
    pub fn find(&self, tag: Tag, is_match: impl FnMut(u32) -> bool) -> Option<u32> {
        self.place(tag).find(is_match)
    }

    /// Every tag, with what is filed under it.
    pub fn entries(&self) -> impl Iterator<Item = (Tag, u32)> {
        let partition =
            |number| Partition::ref_from_bytes(self.partitions.get(number)).expect("it is aligned");
        let buckets = (0..self.partitions.len()).flat_map(partition).chain(&self.only.0);
        buckets.flat_map(Bucket::entries).map(|(tag, slot)| (Tag(tag), slot))
    }

    /// From now on, partitions get fuller before they split, and no memory waits for more of them.
    pub fn pack_densely(&mut self) {
        if std::mem::replace(&mut self.max_lanes_used, DENSE_LANES_USED as u8) != self.max_lanes_used {
            self.partitions.give_back_spare();
        }
    }

    /// Puts `to` in the place of `from`, which is filed under `tag`.
    #[inline]
    pub fn replace(&mut self, tag: Tag, from: u32, to: u32) {
        let (partition, _) = self.partition_mut(tag);
        let (bucket, lane) = lane_of(partition, tag, from);
        partition[bucket].slots[lane] = to;
    }

    /// For a planted bug: takes an entry out of a small index, whatever its tag is.
    pub fn lose(&mut self, slot: u32) {
        let found = self.only.0.iter().flat_map(Bucket::entries).find(|entry| entry.1 == slot);
        found.inspect(|&(tag, _)| self.remove(Tag(tag), slot));
    }

    /// Files `slot` under `tag`, beside any others that have this tag.
    #[inline(always)]
    pub fn insert(&mut self, tag: Tag, slot: u32) {
        let max_lanes_used = usize::from(self.max_lanes_used);
        loop {
            let (partition, occupancy) = self.partition_mut(tag);
            if usize::from(occupancy.entries) < partition.len() * max_lanes_used {
                occupancy.entries += 1;
                return file_under(partition, tag, slot);
            }
            self.make_room(tag);
        }
    }

    /// Takes `slot` out from under `tag`, and moves back any entries that had spilled past its bucket.
    pub fn remove(&mut self, tag: Tag, slot: u32) {
        let (partition, occupancy) = self.partition_mut(tag);
        occupancy.entries -= 1;
        let buckets = partition.len();
        let (mut gap, lane) = lane_of(partition, tag, slot);
        let (mut at, mut may_have_spilled) = (gap, partition[gap].is_full());
        partition[gap].take(lane);
        while may_have_spilled {
            at = after(at, partition);
            may_have_spilled = partition[at].is_full();
            let distance_from = |bucket: usize| (at + buckets - bucket) & (buckets - 1);
            let passed_gap =
                |(tag, _)| (tag != 0) & (distance_from(Tag(tag).home(buckets)) >= distance_from(gap));
            if let Some(lane) = partition[at].first_lane(passed_gap) {
                (partition[gap].tags[LANES - 1], partition[gap].slots[LANES - 1]) = partition[at].take(lane);
                gap = at;
            }
        }
    }

    pub fn bytes(&self) -> u64 {
        let lists = size_of_val(&self.directory[..]) + size_of_val(&self.occupancy[..]);
        self.partitions.bytes() + (size_of_val(&self.only.0[..]) + lists) as u64
    }

    /// Doubles or splits the partition that `tag` falls in.
    #[cold]
    fn make_room(&mut self, tag: Tag) {
        if self.directory.is_empty() {
            let only = std::mem::take(&mut self.only.0);
            if only.len() < BUCKETS {
                self.only.0 = vec![EMPTY; 2 * only.len()].into();
                let entries = only.iter().flat_map(Bucket::entries);
                return entries.for_each(|(tag, slot)| file_under(&mut self.only.0, Tag(tag), slot));
            }
            let first = self.partitions.push();
            self.partitions.get_mut(first).copy_from_slice(only.as_bytes());
            (self.directory, self.occupancy) = (vec![first], vec![self.only.1]);
        }
        self.split(tag);
    }

    /// Shares the entries of the partition that `tag` falls in between it and a new one.
    fn split(&mut self, tag: Tag) {
        let old = self.directory[self.prefix(tag)];
        let depth = self.occupancy[old as usize].depth + 1;
        assert!(u32::from(depth) + BUCKETS.ilog2() <= u32::BITS, "too many ids share one hash");
        if depth > self.depth {
            self.directory = self.directory.iter().flat_map(|&partition| [partition; 2]).collect();
            self.depth = depth;
        }
        let new = self.partitions.push();
        self.occupancy.push(Occupancy::default());

        let half = 1 << (self.depth - depth);
        let start = self.prefix(tag) / (2 * half) * (2 * half);
        self.directory[start + half..start + 2 * half].fill(new);

        // The halves are counted apart from their buckets, so that filing an entry need not wait for the last one.
        let (mut halves, mut filled) = ([[EMPTY; BUCKETS]; 2], [[0u8; BUCKETS]; 2]);
        let buckets = Partition::ref_from_bytes(self.partitions.get(old)).expect("it is aligned");
        for (tag, slot) in buckets.iter().flat_map(Bucket::entries) {
            let (half, mut at) =
                ((tag >> (u32::BITS - u32::from(depth))) as usize & 1, Tag(tag).home(BUCKETS));
            while usize::from(filled[half][at]) == LANES {
                at = (at + 1) % BUCKETS;
            }
            let (bucket, lane) = (&mut halves[half][at], usize::from(filled[half][at]) % LANES);
            (bucket.tags[lane], bucket.slots[lane]) = (tag, slot);
            filled[half][at] += 1;
        }
        for ((number, half), filled) in [old, new].into_iter().zip(&halves).zip(filled) {
            self.partitions.get_mut(number).copy_from_slice(half.as_bytes());
            self.occupancy[number as usize] =
                Occupancy { entries: filled.map(u16::from).iter().sum(), depth };
        }
    }

    #[inline(always)]
    fn prefix(&self, tag: Tag) -> usize {
        (u64::from(tag.0) << self.depth >> u32::BITS) as usize
    }

    #[inline(always)]
    fn partition_mut(&mut self, tag: Tag) -> (&mut Partition, &mut Occupancy) {
        match self.directory.get(self.prefix(tag)) {
            Some(&number) => (
                Partition::mut_from_bytes(self.partitions.get_mut(number)).expect("it is aligned"),
                &mut self.occupancy[number as usize],
            ),
            None => (&mut self.only.0, &mut self.only.1),
        }
    }
}

impl Place<'_> {
    /// See [`Index::find`].
    #[inline(always)]
    pub fn find(self, mut is_match: impl FnMut(u32) -> bool) -> Option<u32> {
        let Self { partition, tag } = self;
        let mut at = tag.home(partition.len());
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
            at = after(at, partition);
        }
    }

    /// For prefetching: the tag's own bucket, or one that is so many further on.
    #[inline(always)]
    pub fn address(self, further: usize) -> *const u8 {
        let at = (self.tag.0 as usize + further) & (self.partition.len() - 1);
        self.partition.as_ptr().wrapping_add(at).cast()
    }

    /// The first slot that is filed under the tag, or [`NO_SLOT`].
    ///
    /// Whether there is one cannot be predicted, so only a spill takes a branch.
    #[inline(always)]
    pub fn guess(self) -> u32 {
        let mut at = self.tag.home(self.partition.len());
        loop {
            let bucket = &self.partition[at];
            let lanes = bucket.lanes_holding(self.tag.0);
            if lanes | u32::from(!bucket.is_full()) != 0 {
                let slot = bucket.slots[lanes.trailing_zeros() as usize % LANES];
                return select_unpredictable(lanes != 0, slot, NO_SLOT);
            }
            at = after(at, self.partition);
        }
    }
}

/// The bucket and the lane of an entry.
#[inline(always)]
fn lane_of(partition: &Partition, tag: Tag, slot: u32) -> (usize, usize) {
    let buckets = partition.len();
    (tag.home(buckets)..tag.home(buckets) + buckets)
        .map(|at| at & (buckets - 1))
        .find_map(|at| Some((at, partition[at].first_lane(|entry| (entry.0 == tag.0) & (entry.1 == slot))?)))
        .expect("the slot is filed under its tag")
}

#[inline(always)]
fn after(bucket: usize, partition: &Partition) -> usize {
    (bucket + 1) & (partition.len() - 1)
}

#[inline(always)]
fn file_under(partition: &mut Partition, tag: Tag, slot: u32) {
    let mut at = tag.home(partition.len());
    while partition[at].is_full() {
        at = after(at, partition);
    }
    let bucket = &mut partition[at];
    let lane = bucket.lanes_holding(0).trailing_zeros() as usize % LANES;
    (bucket.tags[lane], bucket.slots[lane]) = (tag.0, slot);
}

impl Bucket {
    /// One bit for each lane that holds `tag`.
    #[inline(always)]
    fn lanes_holding(&self, tag: u32) -> u32 {
        embank_rows::lanes_holding(&self.tags, tag)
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
