//! How whole rows enter and leave a table: as blocks for an extent, a peer or a restore, and by removal.

use embank_planted::planted;
use embank_rows::{Rounding, RowId, Storage, Version};
use embank_store::{Place, RowHeader, RowStore, SavedRows, Slot, SpareSlots};
use embank_wire::{LogIndex, Malformed};
use zerocopy::IntoBytes;

use super::{ApplyContext, LoadedTombstones, RowBatch, ShardTable, Tombstone};
use crate::apply::lease::RowUsage;
use crate::persist::block::{BlockRow, RowBlock};
use crate::persist::copy_on_write::CopyOnWrite;
use crate::retention::ages::{changed_at, position_and_age, stamp_of};
use crate::retention::forgetting::Census;

/// About a millisecond of moving rows.
const SHRINK_STEP_BYTES: u64 = 512 << 10;
/// Few enough rows that they and their buckets are still in the processor's cache when they are removed.
const REMOVED_AT_ONCE: usize = 256;

impl ShardTable {
    /// What one of its rows takes as it is stored: in memory, in an extent, and in a copy to a peer.
    pub fn row_bytes(&self) -> u64 {
        RowBlock::row_bytes(self.spec.stored_words()) as u64
    }

    /// What one takes as floats: in a snapshot, and in a load.
    pub fn decoded_row_bytes(&self) -> u64 {
        RowBlock::row_bytes(self.spec.row_floats()) as u64
    }

    /// Sets the rows of a peer's `block` exactly as [`Self::copy`] found them, in place of any others. Their ids must be resident.
    pub fn load_copied(&mut self, block: &RowBlock, saved: SavedRows<'_>) -> Result<(), Malformed> {
        let probe = self.rows.probe(rows_of(block, self.spec.stored_words())?.rev().map(|row| row.header.id));
        let (versions, census, mut numbers) = (&mut self.versions, &mut self.census, 0..);
        self.rows.add_block(saved, |store, _, row, home| {
            let (slot, _) = store.find_or_insert(&probe, numbers.next().unwrap_or(0), RowHeader::of(row).id);
            overwrite(store, (versions, census), slot, *RowHeader::of(row), &row[size_of::<RowHeader>()..]);
            store.mark_saved(row, Place::Memory(slot), home);
        });
        Ok(())
    }

    /// Adds the rows of a `block` of its own extents, but for those of which a later block had a copy or a tombstone.
    pub fn load_saved(
        &mut self,
        (block, saved): (&RowBlock, SavedRows<'_>),
        tombstones: &LoadedTombstones,
        is_memory_full: bool,
    ) -> Result<(), Malformed> {
        let probe = self.rows.probe(rows_of(block, self.spec.stored_words())?.rev().map(|row| row.header.id));
        let stay_cold = is_memory_full && self.is_movable();
        let last = (block.bytes() / self.row_bytes() as usize).saturating_sub(1);
        let (versions, census) = (&mut self.versions, &mut self.census);
        self.rows.keep_cold_ids(true);
        self.rows.add_block(saved, |store, i, row, home| {
            let header = RowHeader::of(row);
            if store.has_loaded(&probe, last - i, header.id) || tombstones.void(header) {
                return;
            }
            let slot = store.insert(header.id);
            overwrite(store, (versions, census), slot, *header, &row[size_of::<RowHeader>()..]);
            store.mark_saved(row, Place::Memory(slot), home);
            if stay_cold {
                store.forget(slot);
            }
        });
        Ok(())
    }

    /// Takes those rows of a saved `block` that are newer than its own and not void. No row may be cold.
    pub fn keep_newest(&mut self, block: &RowBlock, tombstones: &LoadedTombstones) -> Result<(), Malformed> {
        // A replica that takes a copy may save a row that its replay made before the true one arrived. That row has had
        // fewer updates, but its version is the higher one if any row was removed in between.
        let recency = |header: &RowHeader| (changed_at(header), header.version.age());
        for row in rows_of(block, self.spec.stored_words())?.filter(|row| !tombstones.void(row.header)) {
            let slot = match self.rows.search(row.header.id) {
                Some(slot) if recency(self.rows.row(slot).header) >= recency(row.header) => continue,
                Some(slot) => slot,
                None => self.rows.insert(row.header.id),
            };
            overwrite(&mut self.rows, (&mut self.versions, &mut self.census), slot, *row.header, row.floats);
        }
        Ok(())
    }

    /// Removes the rows that saved `tombstones` make void. No row may be cold.
    pub fn remove_void(&mut self, tombstones: &[Tombstone]) {
        for &Tombstone { id, removed_at } in tombstones {
            if let Some(slot) = self.rows.search(id).filter(|&slot| self.is_older(slot, removed_at)) {
                self.remove_row(slot);
            }
        }
    }

    /// The same for all `tombstones` of entries `after` this one, which no replay will come to.
    pub fn remove_void_after(&mut self, tombstones: &LoadedTombstones, after: LogIndex) {
        self.remove_void(&Vec::from_iter(tombstones.iter().filter(|it| it.removed_at > after)));
    }

    /// Notes that [`Self::load_saved`] has had all blocks.
    pub fn end_loading(&mut self) {
        self.rows.keep_cold_ids(false);
    }

    /// Sets the rows of a restore or an import, as changed by the entry `at`. The higher version of a row stays.
    pub fn load(&mut self, at: ApplyContext, block: &RowBlock, now_ms: u64) -> Result<(), Malformed> {
        let rows = rows_of(block, self.spec.row_floats())?;
        let (mut floats, mut words) = (vec![0.0; self.spec.row_floats()], vec![0; self.spec.stored_words()]);
        let ids = rows.clone().map(|row| row.header.id);
        let versions = rows.clone().map(|row| row.header.version);
        self.push_stats.version_bound = versions.fold(self.push_stats.version_bound, Version::max);
        let mut batch = RowBatch::default();
        batch.for_changing(ids.clone().map(|id| (&*self, id)));
        let done = self.already_applied(at, &batch, ids);
        for (i, given) in rows.enumerate().filter(|(i, _)| done.get(*i) != Some(&true)) {
            planted!(Bug::RestoreSkipsRows if i % 8 == 7 && stamp_of(given.header).is_some(), continue);
            let (slot, is_new) = self.rows.find_or_insert(&batch.0, i, given.header.id);
            let stored = match self.spec.storage {
                Storage::F32 => given.floats,
                Storage::Int16 => {
                    floats.as_mut_bytes().copy_from_slice(given.floats);
                    self.spec.encode(&floats, Rounding::Nearest, &mut words);
                    words.as_bytes()
                }
            };
            if is_new || { given.header.version } > { self.rows.row(slot).header.version } {
                let usage = RowUsage::of(given.header).checked().into();
                let changed_at = match stamp_of(given.header) {
                    Some(_) if self.rows_id == self.id => given.header.changed_at,
                    Some(stamp) => position_and_age(at.index, now_ms.saturating_sub(stamp)),
                    None => at.index,
                };
                let header = RowHeader { changed_at, usage, ..*given.header };
                overwrite(&mut self.rows, (&mut self.versions, &mut self.census), slot, header, stored);
            } else if stamp_of(given.header).is_none()
                && { self.rows.row(slot).header.version } == Version(1)
                && self.rows.row(slot).words.as_bytes() != stored
            {
                // An import has sent one id with two rows. This keeps it from finishing.
                self.push_stats.overwrites = 1;
            }
        }
        Ok(())
    }

    /// Puts all ids that have no row above any version that the table has had, unless it has no versions left.
    pub fn begin_era(&mut self, index: LogIndex) -> Option<()> {
        let stats = &mut self.push_stats;
        stats.first_version = stats.version_bound.next_era()?;
        (stats.version_bound, stats.news_at) = (stats.first_version, index);
        planted!(Bug::CopyOutlivesRow, return Some(()));
        // So every copy of the table's rows is checked before its next use.
        stats.raise_clock(u64::from(self.staleness.read_bound) + 1, None, index);
        Some(())
    }

    /// Removes rows at the entry `at`, showing each to the `guard` first.
    pub fn remove(&mut self, at: ApplyContext, ids: &[RowId], guard: &mut CopyOnWrite<'_>) {
        if ids.is_empty() {
            return;
        }
        for ids in ids.chunks(REMOVED_AT_ONCE) {
            let probe = self.rows.probe(ids.iter().copied());
            let found = ids.iter().enumerate().filter_map(|(i, &id)| self.rows.find(&probe, i, id));
            let mut slots = Vec::from_iter(found.filter(|&slot| self.is_older(slot, at.index)));
            slots.sort_unstable();
            slots.dedup();
            for slot in slots {
                let row = self.rows.row(slot);
                self.tombstones.push_back(Tombstone { id: row.header.id, removed_at: at.index });
                guard.before_change(self.id, slot, || row);
                self.remove_row(slot);
            }
        }
        self.push_stats.removed_at = at.index;
        // Most of the rows that a restore removes are about to come back.
        let undone = if self.is_loading { self.removed.count_at(at.index) + ids.len() } else { 0 };
        self.removed.add(at.index, ids, self.rows.count().saturating_add(undone as u32));
    }

    /// Gives back some of the memory of removed rows.
    pub fn shrink(&mut self, spare: SpareSlots) {
        let slots = SHRINK_STEP_BYTES.div_ceil(self.row_bytes());
        self.rows.shrink(slots as u32, spare);
    }

    /// Whether any row that was removed by entry `until` has no tombstone in an extent yet.
    pub fn has_tombstones(&self, until: LogIndex) -> bool {
        self.tombstones.front().is_some_and(|oldest| oldest.removed_at <= until)
    }

    /// The size of those tombstones.
    pub fn tombstone_bytes(&self, until: LogIndex) -> u64 {
        (self.tombstones.partition_point(|it| it.removed_at <= until) * size_of::<Tombstone>()) as u64
    }

    /// The oldest of those tombstones, for the caller to save.
    pub fn take_tombstones(&mut self, until: LogIndex, at_most: usize) -> Vec<Tombstone> {
        let oldest = std::iter::from_fn(|| self.tombstones.pop_front_if(|it| it.removed_at <= until));
        let taken = Vec::from_iter(oldest.take(at_most));
        self.early_tombstones = self.early_tombstones.saturating_sub(taken.len());
        if self.tombstones.len() < self.tombstones.capacity() / 4 {
            self.tombstones.shrink_to_fit();
        }
        taken
    }

    /// Whether any row that was removed by entry `until` has no tombstone in an extent yet, not even an early one.
    pub fn lacks_early_tombstones(&self, until: LogIndex) -> bool {
        self.tombstones.get(self.early_tombstones).is_some_and(|oldest| oldest.removed_at <= until)
    }

    /// The oldest of those tombstones, for the caller to save early. They stay, for the next flush.
    pub fn copy_early_tombstones(&mut self, until: LogIndex, at_most: usize) -> Vec<Tombstone> {
        let unsaved = self.tombstones.range(self.early_tombstones..).take_while(|it| it.removed_at <= until);
        let copied = Vec::from_iter(unsaved.take(at_most).copied());
        self.early_tombstones += copied.len();
        copied
    }

    /// The latest entry up to `until` that has removed a row which still lacks one, or 0.
    pub fn latest_removal_without_tombstone(&self, until: LogIndex) -> LogIndex {
        let end = self.tombstones.partition_point(|it| it.removed_at <= until);
        if end > self.early_tombstones { self.tombstones[end - 1].removed_at } else { LogIndex(0) }
    }

    /// Whether a row is from before the entry `index`. A scan may have seen a removed row come back.
    fn is_older(&self, slot: Slot, index: LogIndex) -> bool {
        changed_at(self.rows.row(slot).header) < index
    }

    fn remove_row(&mut self, slot: Slot) {
        let header = self.rows.row(slot).header;
        self.versions = self.versions.wrapping_sub({ header.version }.age());
        self.census.iter_mut().for_each(|it| it.remove(header));
        self.rows.remove(slot);
    }
}

/// Sets a row of a `store` whose rows' `versions` add up to so much, and which may have a `census`.
#[inline]
fn overwrite(
    store: &mut RowStore,
    (versions, census): (&mut u64, &mut Option<Census>),
    slot: Slot,
    header: RowHeader,
    words: &[u8],
) {
    store.note_change(slot, changed_at(&header));
    let row = store.row_mut(slot);
    *versions = versions.wrapping_sub(row.header.version.age()).wrapping_add(header.version.age());
    if let Some(census) = census {
        // A slot that was just made has no version yet.
        if { row.header.version } != Version(0) {
            census.remove(row.header);
        }
        census.add(&header);
    }
    *row.header = header;
    row.words.as_mut_bytes().copy_from_slice(words);
}

fn rows_of(
    block: &RowBlock,
    words: usize,
) -> Result<impl DoubleEndedIterator<Item = BlockRow<'_>> + Clone, Malformed> {
    let rows = block.rows(words)?;
    if rows.clone().any(|row| Version(0) == { row.header.version }) {
        return Err(Malformed::Content("a stored row has had no update"));
    }
    Ok(rows)
}
