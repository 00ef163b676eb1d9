//! The accounts of a shard's extents: how much of each is garbage, which can go, and which to compact.
//!
//! A row is *live* in the extent that has its latest copy, and its older copies are *garbage*. An extent with no
//! live rows can go. A tombstone has to stay for as long as any older extent does, which may hold its row, and until
//! replay starts after its removal. An early tombstone stays only for the second reason.

use std::collections::BTreeSet;

use bytes::Bytes;
use embank_store::{ExtentId, ExtentPlace, ExtentReads, SavedRows};
use embank_wire::{LogIndex, Malformed};

use crate::persist::scan::Block;
use crate::shard::Shard;

/// An extent counts as at least one part in this many of the rows. That bounds the number of files.
const SMALLEST_PART: u64 = 1024;
/// Once tombstones take one part in this many of the rows, the extents that keep them alive are compacted.
const TOMBSTONES_PART: u64 = 32;

#[derive(Default)]
pub(crate) struct Extents {
    /// Oldest first.
    all: Vec<Extent>,
    /// The extents that the next manifest drops. Their ids are not free until then.
    forgotten: Vec<ExtentId>,
    /// The latest removal whose tombstone has gone with its extent. Only damage or a low disk takes one that a salvage needs.
    pub lost_through: LogIndex,
}

struct Extent {
    id: ExtentId,
    bytes: u64,
    /// The bytes of its rows, live or not.
    rows_bytes: u64,
    has_tombstones: bool,
    /// The latest entry that any of its tombstones names, early ones included.
    latest_removal: LogIndex,
    /// Where its next block goes, unless it has ended.
    next_block: Option<ExtentPlace>,
    /// Written since the latest flush began. Until the next, only overwritten rows count as its garbage: it may
    /// be small because a compaction has just ended with it, and compacting it again would get nowhere.
    is_recent: bool,
    /// It has to go, however little garbage it has, because it or a later one is damaged.
    is_condemned: bool,
}

impl Extent {
    fn new(id: ExtentId) -> Self {
        let (has_tombstones, is_recent, is_condemned) = (false, true, false);
        Self {
            id,
            bytes: 0,
            rows_bytes: 0,
            has_tombstones,
            latest_removal: LogIndex(0),
            next_block: None,
            is_recent,
            is_condemned,
        }
    }

    fn count(&mut self, block: &Block, bytes: usize) {
        self.bytes += bytes as u64;
        self.rows_bytes += block.rows_bytes() as u64;
        self.has_tombstones |= matches!(block, Block::Tombstones(..));
        self.latest_removal = self.latest_removal.max(block.latest_removal());
    }
}

/// Tells `reads` of a `block` that lies at `place`, and was decoded from these `encoded` bytes. Returns its rows.
pub(crate) fn place_block<'a>(
    reads: &'a ExtentReads,
    place: ExtentPlace,
    block: &Block,
    encoded: &'a Bytes,
) -> SavedRows<'a> {
    let start = if let Block::Rows(_, rows) = block { rows.start_in(encoded) } else { 0 };
    let (number, bytes) = (reads.add_block(place, encoded.clone()), &encoded[start..][..block.rows_bytes()]);
    SavedRows { reads, block: number, place: place.plus(start), bytes }
}

impl Extents {
    fn ids(&self) -> Vec<ExtentId> {
        self.all.iter().map(|extent| extent.id).collect()
    }

    /// Ends the newest extent, and returns the ids for a manifest.
    pub fn list(&mut self) -> Vec<ExtentId> {
        self.close();
        self.forgotten.clear();
        self.ids()
    }

    /// The bytes of their rows, live or not.
    pub fn rows_bytes(&self) -> u64 {
        self.all.iter().map(|extent| extent.rows_bytes).sum()
    }

    /// The start of a new extent.
    pub fn new_extent(&self) -> ExtentPlace {
        let used = BTreeSet::from_iter(self.ids().into_iter().chain(self.forgotten.iter().copied()));
        ExtentId::all()
            .find(|id| !used.contains(id))
            .map(ExtentPlace::first_block)
            .expect("compaction leaves a few thousand extents at most")
    }

    /// The end of the newest extent, if that is open and smaller than `bytes`.
    pub fn open_below(&self, bytes: u64) -> Option<ExtentPlace> {
        self.all.last().filter(|newest| newest.bytes < bytes)?.next_block
    }

    /// Ends the newest extent.
    pub fn close(&mut self) {
        self.all.last_mut().into_iter().for_each(|newest| newest.next_block = None);
    }

    /// Counts a block, of so many `bytes` when encoded, that goes to a `place` from one of the calls above.
    pub fn record(&mut self, place: ExtentPlace, block: &Block, bytes: usize) {
        if self.all.last().is_none_or(|newest| newest.id != place.extent()) {
            self.close();
            self.all.push(Extent::new(place.extent()));
        }
        let newest = self.all.last_mut().expect("just made sure");
        newest.next_block = Some(place.next_block(bytes));
        newest.count(block, bytes);
    }

    /// The same for a block that lies before all others.
    pub fn record_older(&mut self, id: ExtentId, block: &Block, bytes: usize) -> Result<(), Malformed> {
        if self.all.first().is_none_or(|oldest| oldest.id != id) {
            if self.all.iter().any(|extent| extent.id == id) {
                return Err(Malformed::Content("two extents have one id"));
            }
            self.all.insert(0, Extent::new(id));
        }
        self.all[0].count(block, bytes);
        Ok(())
    }

    /// Notes that a flush begins.
    pub fn age(&mut self) {
        self.all.iter_mut().for_each(|extent| extent.is_recent = false);
    }

    /// Has a damaged extent replaced. Memory has no copy of tombstones, so those are made needless instead.
    pub fn condemn(&mut self, id: ExtentId) {
        let Some(at) = self.all.iter().position(|extent| extent.id == id) else { return };
        let first = if self.all[at].has_tombstones { 0 } else { at };
        self.all[first..=at].iter_mut().for_each(|extent| extent.is_condemned = true);
    }

    /// Forgets the extents that nothing needs, and says whether there were any. The tombstones of entries after `position`
    /// are kept for a salvage.
    pub fn drop_unneeded(&mut self, shard: &Shard, position: LogIndex) -> bool {
        let (before, mut keeps_older) = (self.all.len(), false);
        self.all.retain(|extent| {
            let is_needed = shard.bytes_saved_in(extent.id) > 0 || (extent.has_tombstones && keeps_older);
            keeps_older |= is_needed;
            if is_needed || (extent.latest_removal > position && !extent.is_condemned) {
                return true;
            }
            self.lost_through = self.lost_through.max(extent.latest_removal);
            self.forgotten.push(extent.id);
            false
        });
        self.all.len() < before
    }

    /// The extents whose live rows, about `batch_bytes` of them, should be written anew so that they can go.
    /// There are none unless some are damaged, garbage exceeds `max_garbage_bytes`, or tombstones have piled up.
    /// None goes before all are written, so a low disk gets no more than it takes to be rid of the excess.
    pub fn choose_victims(
        &self,
        shard: &Shard,
        max_garbage_bytes: u64,
        batch_bytes: u64,
        is_disk_low: bool,
    ) -> Vec<ExtentId> {
        let all_live = shard.saved_bytes();
        let counted_bytes = |extent: &Extent| match extent.is_recent && !extent.has_tombstones {
            true => extent.rows_bytes,
            false => extent.bytes.max(all_live / SMALLEST_PART),
        };
        // No compaction helps those before all rows, which only wait for the end of a flush.
        let after_rows = self.all.iter().skip_while(|it| it.latest_removal > LogIndex(0));
        let tombstones: u64 = after_rows.filter(|it| it.has_tombstones).map(counted_bytes).sum();
        let with_rows = self.all.iter().filter(|it| !it.has_tombstones && it.latest_removal == LogIndex(0));
        let is_repairing = with_rows.clone().any(|extent| extent.is_condemned);
        let with_rows = with_rows.filter(|extent| extent.is_condemned || !is_repairing);
        let mut candidates: Vec<_> =
            with_rows.map(|it| (it.id, shard.bytes_saved_in(it.id), counted_bytes(it))).collect();

        let mut garbage_bytes: u64 = candidates.iter().map(|(_, live, bytes)| bytes - live).sum();
        if garbage_bytes > max_garbage_bytes {
            candidates.retain(|(_, live, bytes)| live < bytes);
            candidates.sort_by_key(|&(_, live, bytes)| (u128::from(live) << 32) / u128::from(bytes));
            candidates.retain(|(_, live, bytes)| {
                let is_in_excess = garbage_bytes > max_garbage_bytes;
                garbage_bytes -= bytes - live;
                is_in_excess || !is_disk_low
            });
        } else if !is_repairing && tombstones <= all_live / TOMBSTONES_PART {
            return Vec::new();
        }
        // The emptiest first if there is too much garbage, and otherwise the oldest.
        let mut taken_bytes = 0;
        let fitting = candidates.into_iter().take_while(|(_, live, _)| {
            let is_first = taken_bytes == 0;
            taken_bytes += live;
            is_first || taken_bytes <= batch_bytes
        });
        fitting.map(|(id, ..)| id).collect()
    }
}
