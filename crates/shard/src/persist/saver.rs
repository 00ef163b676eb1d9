//! Keeps a shard's extents in step with its rows, a block at a time, while entries are applied.
//!
//! A **flush** begins at some position P, and writes the tombstones of the rows removed until then and every row
//! that has changed since it was last saved. Once it ends, replay can start at P, so the log before P can go.
//!
//! A **compaction** writes anew the live rows of the extents with the most garbage, so that those can go. It
//! reads only the cold ones from the disk.
//!
//! A **spill** writes the changed rows that have to leave memory, into whichever extent is open. It needs no manifest, since the
//! log still has their changes.
//!
//! All take rows as they find them, which is safe at any moment, because a replay skips the entries that a row
//! already contains. So every extent ends with a manifest, and gives back the space of those that it replaces.
//! Saving therefore needs room for about one extent, however large the shard is.
//!
//! A row that is removed before a flush or a compaction comes to it is not written, and yet the log or the extent with its
//! latest value goes. So a manifest that lets either go is preceded by **early tombstones** for all such rows, and a salvage
//! whose log ends before their removal cannot take an older copy for the latest. They are kept apart from a flush's own, in
//! extents that go after the next flush: that many lasting ones would have all rows compacted again and again.
//!
//! A disk that is short of room neither writes nor keeps any, since it must get room back first. Each manifest says which are missing.

use bytes::Bytes;
use embank_planted::planted;
use embank_store::{Damaged, ExtentId, ExtentPlace, Manifest, Place, Selection};
use embank_wire::LogIndex;

use crate::config::SaveConfig;
use crate::persist::extents::{Extents, place_block};
use crate::persist::loader::decode_header;
use crate::persist::scan::{Block, LatestRemovals, Walk};
use crate::shard::Shard;
use crate::table::{ShardTable, Tombstone};
use crate::tables::Footprint;

/// On a disk that is short of room, garbage may take only this share of what it otherwise may.
const LOW_DISK_GARBAGE_SHARE: f64 = 0.0625;

/// So many times as much garbage is allowed for a cold row as for another.
const COLD_GARBAGE_WEIGHT: u64 = 4;

/// A compaction looks at the whole table, so it takes one part in this many of the rows at once. Its victims
/// go only when it ends, so on a disk that is short of room it takes just one extent's worth.
const BATCH_PART: u64 = 48;

/// What the disk should do next.
#[derive(Debug)]
pub enum SaveStep {
    /// Add a block to an extent.
    Block(ExtentId, Bytes),
    /// Replace the manifest.
    Manifest(Manifest),
    /// Nothing: this step found no rows to save.
    Nothing,
    /// Nothing, and no step will until the disk has answered a fetch.
    Waiting,
}

/// Decides what one shard writes to its disk. The caller decides when, and must carry out every step in order.
pub struct Saver {
    config: SaveConfig,
    pub(super) extents: Extents,
    /// Where replay starts, and the header of that position.
    position: LogIndex,
    header: Bytes,
    flush: Option<Flush>,
    compaction: Option<Compaction>,
    /// What the newest extent is being filled with. Each has one kind, so rows that outlive a compaction, which
    /// seldom change, lie apart from those that have just changed.
    filling: Option<Contents>,
    is_manifest_due: bool,
    /// Whether the next manifest lets an extent or some of the log go, and whether the latest did.
    will_free: bool,
    has_freed: bool,
    /// The last entry that had been applied when an extent or some of the log was last found to be needless.
    pub(super) freed_at: LogIndex,
    /// The live bytes, and whether the disk was low, when nothing was found to need compacting.
    found_compact: Option<(u64, bool)>,
    is_log_in_the_way: bool,
}

struct Flush {
    position: LogIndex,
    header: Bytes,
    walk: Walk,
    rows: u64,
}

impl Flush {
    fn bytes_left(&self, shard: &Shard) -> u64 {
        let tombstones: u64 = shard.tables.values().map(|it| it.tombstone_bytes(self.position)).sum();
        tombstones + self.walk.bytes_left(shard, ShardTable::count_unsaved)
    }
}

struct Compaction {
    victims: Vec<ExtentId>,
    walk: Walk,
}

impl Compaction {
    fn bytes_left(&self, shard: &Shard) -> u64 {
        self.walk.bytes_left(shard, |rows| self.victims.iter().map(|&it| rows.count_saved_in(it)).sum())
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Contents {
    Tombstones,
    EarlyTombstones,
    ChangedRows,
    CompactedRows,
}

impl Saver {
    /// The saver of a `shard` that has applied nothing yet.
    pub fn new(config: SaveConfig, shard: &Shard) -> Self {
        Self::resume(config, Extents::default(), shard.applied, shard.header())
    }

    pub(crate) fn resume(config: SaveConfig, extents: Extents, position: LogIndex, header: Bytes) -> Self {
        Self {
            config,
            extents,
            position,
            header,
            flush: None,
            compaction: None,
            filling: None,
            is_manifest_due: false,
            will_free: false,
            has_freed: false,
            freed_at: position,
            found_compact: None,
            is_log_in_the_way: false,
        }
    }

    /// Begins a flush at [`Shard::applied`]. None may be under way.
    pub fn begin_flush(&mut self, shard: &Shard) {
        assert!(self.flush.is_none(), "flushes do not overlap");
        let walk = Walk::new(shard, Selection::Unsaved, |_| true);
        self.flush =
            Some(Flush { position: shard.applied, header: shard.header(), rows: walk.rows_left(), walk });
        self.extents.age();
        self.found_compact = None;
    }

    /// Says whether a full disk waits for the end of a flush that is under way, or about to begin. No compaction that has
    /// more to write than that flush then starts ahead of it, since it could take the last room and not finish.
    pub fn set_log_in_the_way(&mut self, is_in_the_way: bool) {
        if std::mem::replace(&mut self.is_log_in_the_way, is_in_the_way) != is_in_the_way {
            self.found_compact = None;
        }
    }

    /// Has a file written anew, unless it is the log: that goes with the next flush.
    pub fn repair(&mut self, file: Damaged) {
        match file {
            Damaged::Manifest => self.is_manifest_due = true,
            Damaged::Extent(id) => self.extents.condemn(id),
            Damaged::Log => {}
        }
        self.found_compact = None;
    }

    /// How far the flush has come, from 0 to 1, if one is under way.
    pub fn flush_progress(&self) -> Option<f64> {
        self.flush.as_ref().map(|flush| 1.0 - flush.walk.rows_left() as f64 / flush.rows.max(1) as f64)
    }

    /// How much the extents would grow if all rows were saved now, on a disk that is short of room. A changed row
    /// leaves garbage, of which compaction takes back all beyond a share.
    pub fn growth_bytes(&self, shard: &Shard) -> u64 {
        let Footprint { rows_bytes, saved_bytes, unsaved_bytes, .. } = shard.tables.footprint();
        let garbage_bytes = self.extents.rows_bytes().saturating_sub(saved_bytes);
        let more_garbage_bytes =
            self.max_garbage_bytes(shard, rows_bytes, true).saturating_sub(garbage_bytes);
        unsaved_bytes.min(rows_bytes.saturating_sub(saved_bytes) + more_garbage_bytes)
    }

    /// Whether the latest manifest gives room back. One that only ends an extent does not.
    pub fn has_freed(&self) -> bool {
        self.has_freed
    }

    /// About how much a compaction writes at most, before its victims go.
    pub fn batch_bytes(&self, shard: &Shard, is_disk_low: bool) -> u64 {
        let extent_bytes = self.config.extent_bytes(shard.rows_bytes());
        if is_disk_low { extent_bytes } else { extent_bytes.max(shard.saved_bytes() / BATCH_PART) }
    }

    /// Turns to whatever gives room back soonest, once the disk has refused a step. Returns at most how many bytes the
    /// steps until then will take. The flush counts only if that is at most `log_bytes`, which its end lets go.
    ///
    /// The refused steps must still be carried out, even if their rows have gone: they count as saved.
    pub fn make_room(&mut self, shard: &Shard, log_bytes: u64) -> Option<u64> {
        if self.drop_unneeded(shard, true) {
            return Some(0);
        }
        // One that would not begin now is given up. The rows that it has moved stay where they are.
        let is_too_long = |it: &Compaction| {
            let bytes = it.bytes_left(shard);
            self.must_wait(shard, bytes) || (it.victims.len() > 1 && bytes > self.batch_bytes(shard, true))
        };
        if self.compaction.as_ref().is_some_and(is_too_long) {
            self.compaction = None;
        }
        if self.compaction.is_none() {
            // A compaction begins with an extent, and its victims may include the one that ends here.
            let victims = self.choose_victims(shard, true);
            if !victims.is_empty() {
                self.found_compact = None;
                self.is_manifest_due |= self.filling.is_some();
                return Some(victims.into_iter().map(|it| shard.bytes_saved_in(it)).sum());
            }
        }
        match (&self.compaction, &self.flush) {
            (Some(compaction), _) => Some(compaction.bytes_left(shard)),
            (None, Some(flush)) => Some(flush.bytes_left(shard)).filter(|&it| it <= log_bytes),
            (None, None) => None,
        }
    }

    /// Has up to so many `bytes` of unused rows leave memory. Unless it `may_write`, it takes only saved ones. The shard need not
    /// be consistent: a replay treats a row alike whether it finds it in memory or on disk.
    pub fn spill(&mut self, shard: &mut Shard, bytes: u64, may_write: bool) -> SaveStep {
        if may_write && (self.is_manifest_due || self.filling == Some(Contents::Tombstones)) {
            return self.step(shard, false).expect("it has work");
        }
        let bytes = bytes.min(self.config.block_bytes as u64);
        let Some((id, slots)) = shard.turn_hand(bytes, may_write) else { return SaveStep::Nothing };
        let block = Block::Rows(shard.tables[&id].rows_id, shard.tables[&id].copy_slots(&slots));
        let place = self.next_place(shard);
        // Garbage has grown since the last extent.
        self.found_compact.take_if(|_| place == ExtentPlace::first_block(place.extent()));
        let step =
            self.write(shard, place, &block, &Vec::from_iter(slots.iter().copied().map(Place::Memory)));
        let table = shard.tables.get_mut(&id).expect("its rows were just taken");
        slots.into_iter().for_each(|slot| _ = table.forget(slot));
        step
    }

    /// Does a block's worth of work, unless there is none to do.
    pub fn step(&mut self, shard: &mut Shard, is_disk_low: bool) -> Option<SaveStep> {
        assert!(shard.is_consistent(), "only an exact state is saved");
        // Any sooner, the compaction would wait for the unreadable row, and hold up every flush.
        while let Some(extent) = shard.tier.repairable.pop() {
            self.repair(Damaged::Extent(extent));
        }
        if self.filling.is_none() && self.compaction.is_none() {
            self.plan_compaction(shard, is_disk_low);
        }
        if self.is_manifest_due {
            return Some(self.advance_to_manifest(shard, is_disk_low));
        }
        let contents = match (self.filling, &self.compaction, &self.flush) {
            (Some(contents), ..) => contents,
            (None, Some(_), _) => Contents::CompactedRows,
            (None, None, Some(flush)) if shard.has_tombstones(flush.position) => Contents::Tombstones,
            (None, None, Some(_)) => Contents::ChangedRows,
            (None, None, None) => return None,
        };
        let place = match self.filling {
            None => self.extents.new_extent(),
            Some(_) => match self.extents.open_below(self.config.extent_bytes(shard.rows_bytes())) {
                Some(place) => place,
                None => return Some(self.advance_to_manifest(shard, is_disk_low)),
            },
        };
        let mut places = Vec::new();
        Some(match self.next_block(shard, contents, &mut places) {
            Some(Block::Rows(..)) if places.is_empty() => {
                let is_waiting = self.compaction.as_ref().is_some_and(|it| it.walk.is_waiting());
                if is_waiting && contents == Contents::CompactedRows {
                    SaveStep::Waiting
                } else {
                    SaveStep::Nothing
                }
            }
            Some(block) => {
                self.filling = Some(contents);
                self.write(shard, place, &block, &places)
            }
            None => self.advance_to_manifest(shard, is_disk_low),
        })
    }

    /// Where a block goes that needs no manifest.
    pub(super) fn next_place(&self, shard: &Shard) -> ExtentPlace {
        let open = self.extents.open_below(self.config.extent_bytes(shard.rows_bytes()));
        open.unwrap_or_else(|| self.extents.new_extent())
    }

    /// The manifest of all blocks so far, which ends the open extent.
    pub(super) fn list_extents(&mut self, consistent_at: LogIndex) -> Manifest {
        Manifest {
            position: self.position,
            consistent_at,
            header: self.header.clone(),
            extents: self.extents.list(),
        }
    }

    /// Has `block` go to `place`. Its rows, which were at these `places`, count as saved there from now on.
    fn write(&mut self, shard: &mut Shard, place: ExtentPlace, block: &Block, places: &[Place]) -> SaveStep {
        let encoded = block.encode();
        self.extents.record(place, block, encoded.len());
        let saved = place_block(
            &shard.tier.reads,
            place,
            &Block::decode(&encoded).expect("it was just encoded"),
            &encoded,
        );
        if let Block::Rows(id, _) = block {
            shard.tables.of_rows_mut(*id).expect("its rows were just taken").mark_saved(places, saved);
        }
        SaveStep::Block(place.extent(), encoded)
    }

    /// More of `contents`, perhaps an empty block, and the `places` of its rows. If there is no more, ends the job that they
    /// belong to.
    fn next_block(
        &mut self,
        shard: &mut Shard,
        contents: Contents,
        places: &mut Vec<Place>,
    ) -> Option<Block> {
        let max_bytes = self.config.block_bytes;
        let mut next_rows = |walk: &mut Walk, shard: &Shard| {
            walk.next_rows(shard, max_bytes, |place| places.push(place))
                .map(|(id, rows)| Block::Rows(id, rows))
        };
        match contents {
            Contents::Tombstones => {
                let block = shard.take_tombstones(self.flush.as_ref()?.position, max_bytes);
                planted!(Bug::RemovedRowReturns, return None);
                block
            }
            Contents::EarlyTombstones => shard.copy_early_tombstones(self.freed_at, max_bytes),
            Contents::ChangedRows => {
                let block = next_rows(&mut self.flush.as_mut()?.walk, shard);
                if let Some(flush) = self.flush.take_if(|_| block.is_none()) {
                    (self.position, self.header, self.will_free) = (flush.position, flush.header, true);
                    self.freed_at = shard.applied;
                }
                block
            }
            Contents::CompactedRows => {
                let block = next_rows(&mut self.compaction.as_mut()?.walk, shard);
                self.compaction.take_if(|_| block.is_none());
                block
            }
        }
    }

    fn plan_compaction(&mut self, shard: &Shard, is_disk_low: bool) {
        let live_bytes = shard.saved_bytes();
        if self.found_compact == Some((live_bytes, is_disk_low)) {
            return;
        }
        if self.drop_unneeded(shard, is_disk_low) {
            return;
        }
        let victims = self.choose_victims(shard, is_disk_low);
        if victims.is_empty() {
            self.found_compact = Some((live_bytes, is_disk_low));
        } else {
            let has_rows = |rows: &ShardTable| victims.iter().any(|&it| rows.count_saved_in(it) > 0);
            let walk = Walk::new(shard, Selection::saved_in(&victims), has_rows);
            self.compaction = Some(Compaction { victims, walk });
            // Spills may have been going to one of the victims.
            self.extents.close();
        }
    }

    fn choose_victims(&self, shard: &Shard, is_disk_low: bool) -> Vec<ExtentId> {
        let live_bytes = shard.saved_bytes();
        let max_garbage_bytes = self.max_garbage_bytes(shard, live_bytes, is_disk_low);
        let batch_bytes = self.batch_bytes(shard, is_disk_low);
        let victims = self.extents.choose_victims(shard, max_garbage_bytes, batch_bytes, is_disk_low);
        let bytes = victims.iter().map(|&it| shard.bytes_saved_in(it)).sum();
        if self.must_wait(shard, bytes) { Vec::new() } else { victims }
    }

    /// Whether a compaction that has so many `bytes` to write must let the flush go first.
    fn must_wait(&self, shard: &Shard, bytes: u64) -> bool {
        self.is_log_in_the_way && self.flush.as_ref().is_none_or(|flush| flush.bytes_left(shard) < bytes)
    }

    fn max_garbage_bytes(&self, shard: &Shard, live_bytes: u64, is_disk_low: bool) -> u64 {
        let live_bytes = live_bytes + (COLD_GARBAGE_WEIGHT - 1) * shard.tables.footprint().cold_bytes;
        let share = self.config.garbage_share * if is_disk_low { LOW_DISK_GARBAGE_SHARE } else { 1.0 };
        (live_bytes as f64 * share) as u64 + self.config.block_bytes as u64
    }

    /// Forgets the extents that nothing needs. Returns whether a manifest is due that gives room back.
    fn drop_unneeded(&mut self, shard: &Shard, is_disk_low: bool) -> bool {
        if self.extents.drop_unneeded(shard, if is_disk_low { shard.applied } else { self.position }) {
            (self.will_free, self.freed_at) = (true, shard.applied);
        }
        self.is_manifest_due |= self.will_free;
        self.will_free
    }

    /// The manifest, or the next block of early tombstones that has to come before it.
    fn advance_to_manifest(&mut self, shard: &mut Shard, is_disk_low: bool) -> SaveStep {
        self.drop_unneeded(shard, is_disk_low);
        planted!(Bug::RowsGoBeforeTheirTombstones, self.freed_at = LogIndex(0));
        if !is_disk_low
            && let Some(block) = self.next_block(shard, Contents::EarlyTombstones, &mut Vec::new())
        {
            if self.filling.replace(Contents::EarlyTombstones) != Some(Contents::EarlyTombstones) {
                self.extents.close();
            }
            self.is_manifest_due = true;
            return self.write(shard, self.next_place(shard), &block, &[]);
        }
        self.has_freed = std::mem::take(&mut self.will_free);
        (self.filling, self.is_manifest_due, self.found_compact) = (None, false, None);
        if self.position < shard.applied {
            let mut head = decode_header(&self.header).expect("it was made or loaded here");
            head.removals = LatestRemovals::of(shard, self.freed_at, self.extents.lost_through);
            self.header = Block::Header(head).encode();
        }
        let consistent_at = shard.applied;
        planted!(Bug::ReplaysOverNewerRows, let consistent_at = self.position);
        SaveStep::Manifest(self.list_extents(consistent_at))
    }
}

impl Shard {
    /// The bytes that its rows take in blocks.
    pub fn rows_bytes(&self) -> u64 {
        self.tables.footprint().rows_bytes
    }

    /// The same, of the rows that have a copy in any extent.
    pub(crate) fn saved_bytes(&self) -> u64 {
        self.tables.footprint().saved_bytes
    }

    /// The same, of the rows whose latest copy is in `extent`.
    pub(crate) fn bytes_saved_in(&self, extent: ExtentId) -> u64 {
        self.tables.values().map(|it| u64::from(it.count_saved_in(extent)) * it.row_bytes()).sum()
    }

    /// Whether any row that was removed by entry `until` takes memory until the next flush.
    pub fn has_tombstones(&self, until: LogIndex) -> bool {
        self.tables.values().any(|table| table.has_tombstones(until))
    }

    fn copy_early_tombstones(&mut self, until: LogIndex, max_bytes: usize) -> Option<Block> {
        let id = self.tables.values().find(|table| table.lacks_early_tombstones(until))?.rows_id;
        let at_most = max_bytes.div_ceil(size_of::<Tombstone>());
        Some(Block::EarlyTombstones(id, self.tables.of_rows_mut(id)?.copy_early_tombstones(until, at_most)))
    }

    fn take_tombstones(&mut self, until: LogIndex, max_bytes: usize) -> Option<Block> {
        let id = self.tables.values().find(|table| table.has_tombstones(until))?.rows_id;
        let table = self.tables.of_rows_mut(id)?;
        Some(Block::Tombstones(id, table.take_tombstones(until, max_bytes.div_ceil(size_of::<Tombstone>()))))
    }
}
