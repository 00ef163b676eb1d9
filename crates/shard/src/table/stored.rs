//! How whole rows enter and leave a table: as blocks for an extent, a peer or a restore, and by removal.

use embank_planted::planted;
use embank_rows::{Rounding, RowId, Storage, Version};
use embank_store::{ExtentId, RowHeader, Slot, SpareSlots};
use embank_wire::{LogIndex, Malformed};
use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;

use super::{ApplyContext, RowBatch, ShardTable};
use crate::apply::lease::RowUsage;
use crate::persist::block::{BlockRow, RowBlock};
use crate::persist::copy_on_write::CopyOnWrite;
use crate::retention::ages::{changed_at, position_and_age, stamp_of};

/// About a millisecond of moving rows.
const SHRINK_STEP_BYTES: u64 = 512 << 10;
/// Few enough rows that they and their buckets are still in the processor's cache when they are removed.
const REMOVED_AT_ONCE: usize = 256;

/// Says that the copies of a row from before some entry are void.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Tombstone {
    id: RowId,
    removed_at: LogIndex,
}

impl ShardTable {
    /// What one of its rows takes as it is stored: in memory, in an extent, and in a copy to a peer.
    pub fn row_bytes(&self) -> u64 {
        RowBlock::row_bytes(self.spec.stored_words()) as u64
    }

    /// What one takes as floats: in a snapshot, and in a load.
    pub fn decoded_row_bytes(&self) -> u64 {
        RowBlock::row_bytes(self.spec.row_floats()) as u64
    }

    /// Sets the rows of `block` exactly as [`Self::copy`] found them, in place of any earlier copies.
    pub fn load_saved(&mut self, block: &RowBlock, extent: ExtentId) -> Result<(), Malformed> {
        let rows = rows_of(block, self.spec.stored_words())?;
        let probe = self.rows.probe(rows.clone().map(|row| row.header.id));
        for (i, given) in rows.enumerate() {
            let (slot, _) = self.rows.find_or_insert(&probe, i, given.header.id);
            self.overwrite(slot, *given.header, given.floats);
            self.rows.mark_saved(slot, extent);
        }
        Ok(())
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
            let (slot, is_new) = self.rows.find_or_insert(&batch.0, i, given.header.id);
            if is_new || { given.header.version } > { self.rows.row(slot).header.version } {
                let usage = RowUsage::of(given.header).checked().into();
                let changed_at = match stamp_of(given.header) {
                    Some(_) if self.rows_id == self.id => given.header.changed_at,
                    Some(stamp) => position_and_age(at.index, now_ms.saturating_sub(stamp)),
                    None => at.index,
                };
                let stored = match self.spec.storage {
                    Storage::F32 => given.floats,
                    Storage::Int16 => {
                        floats.as_mut_bytes().copy_from_slice(given.floats);
                        self.spec.encode(&floats, Rounding::Nearest, &mut words);
                        words.as_bytes()
                    }
                };
                self.overwrite(slot, RowHeader { changed_at, usage, ..*given.header }, stored);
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

    /// Gives back some of the memory of removed rows. Returns false if it has to wait for a scan to end.
    pub fn shrink(&mut self, spare: SpareSlots) -> bool {
        let slots = SHRINK_STEP_BYTES.div_ceil(self.row_bytes());
        self.rows.shrink(slots as u32, spare)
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
        let taken = oldest.take(at_most).collect();
        if self.tombstones.len() < self.tombstones.capacity() / 4 {
            self.tombstones.shrink_to_fit();
        }
        taken
    }

    /// Removes the rows that earlier extents brought and `tombstones` make void.
    pub fn load_tombstones(&mut self, tombstones: &[Tombstone]) {
        for &Tombstone { id, removed_at } in tombstones {
            if let Some(slot) = self.rows.search(id).filter(|&slot| self.is_older(slot, removed_at)) {
                self.remove_row(slot);
            }
        }
    }

    /// Whether a row is from before the entry `index`. A scan may have seen a removed row come back.
    fn is_older(&self, slot: Slot, index: LogIndex) -> bool {
        changed_at(self.rows.row(slot).header) < index
    }

    fn remove_row(&mut self, slot: Slot) {
        let version = self.rows.row(slot).header.version;
        self.versions = self.versions.wrapping_sub(version.age());
        self.rows.remove(slot);
    }

    #[inline]
    fn overwrite(&mut self, slot: Slot, header: RowHeader, words: &[u8]) {
        self.rows.note_change(slot, changed_at(&header));
        let row = self.rows.row_mut(slot);
        self.versions =
            self.versions.wrapping_sub(row.header.version.age()).wrapping_add(header.version.age());
        *row.header = header;
        row.words.as_mut_bytes().copy_from_slice(words);
    }
}

fn rows_of(block: &RowBlock, words: usize) -> Result<impl Iterator<Item = BlockRow<'_>> + Clone, Malformed> {
    let rows = block.rows(words)?;
    if rows.clone().any(|row| Version(0) == { row.header.version }) {
        return Err(Malformed::Content("a stored row has had no update"));
    }
    Ok(rows)
}
