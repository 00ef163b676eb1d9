//! One table on one shard, and how its rows change.
//!
//! Where a row lies is this module's own business. Others have three operations: make some ids resident and look at them
//! (`resident.rs`), change resident rows (here, and `stored.rs`), and scan blocks (`scanning.rs`).

mod cold;
mod resident;
mod scanning;
mod stats;
mod stored;
mod tombstones;

use std::collections::VecDeque;

use embank_rows::{KeptGradient, Rounding, RowId, ShardSalt, Storage, TableId, TableSpec, Version, mix};
use embank_store::{Place, Row, RowHeader, RowMut, RowStore, Slot};
use embank_wire::{LogIndex, Retention, Staleness};
use zerocopy::{IntoBytes, transmute_mut, transmute_ref};

pub(crate) use self::cold::find_cold;
pub(crate) use self::resident::{ResidentId, RowBatch, fetch_headers};
pub(crate) use self::stats::PushStats;
pub(crate) use self::tombstones::{LoadedTombstones, Tombstone};
use crate::apply::lease::RowUsage;
use crate::config::ShardConfig;
use crate::persist::copy_on_write::CopyOnWrite;
use crate::retention::ages::changed_at;
use crate::retention::forgetting::Census;
use crate::retention::removed::RemovedIds;
use crate::tables::RestoreRole;

/// Where an entry stands in the log.
#[derive(Clone, Copy)]
pub(crate) struct ApplyContext {
    pub index: LogIndex,
    /// Whether rows from a fuzzy scan may contain the entry already.
    pub is_replay: bool,
}

pub(crate) struct ShardTable {
    pub id: TableId,
    /// See [`embank_wire::TableInfo::rows_id`]. Whatever outlasts an entry of the log must go by this.
    pub rows_id: TableId,
    /// These three are as the catalog has them. A table of candidates has none.
    pub salt: ShardSalt,
    pub revision: u64,
    pub is_loading: bool,
    pub in_restore: Option<RestoreRole>,
    pub spec: TableSpec,
    pub staleness: Staleness,
    /// A table of candidates has its owner's.
    pub retention: Retention,
    pub push_stats: PushStats,
    rows: RowStore,
    /// The sum of the rows' versions, each counted from the start of its era.
    pub versions: u64,
    /// Only in a table of candidates.
    pub census: Option<Census>,
    pub removed: RemovedIds,
    /// The tombstones that no extent has yet, oldest first. Every flush takes them, so the log bounds them.
    tombstones: VecDeque<Tombstone>,
    /// How many of those, from the oldest on, have been saved early.
    early_tombstones: usize,
    /// The floats of the row that is being changed, unless they are stored as such.
    decoded: Vec<f32>,
}

impl ShardTable {
    pub fn new(id: TableId, rows_id: TableId, spec: TableSpec, config: &ShardConfig) -> Self {
        Self {
            id,
            rows_id,
            salt: ShardSalt(0),
            revision: 0,
            is_loading: false,
            in_restore: None,
            spec,
            staleness: Staleness::default(),
            retention: Retention::default(),
            push_stats: PushStats::default(),
            rows: RowStore::new(spec.stored_words(), config.hash_seed).with_hash_bits(config.hash_bits),
            versions: 0,
            census: id.is_candidates().then(Census::default),
            removed: RemovedIds::default(),
            tombstones: VecDeque::new(),
            early_tombstones: 0,
            decoded: Vec::new(),
        }
    }

    pub fn bytes(&self) -> u64 {
        let removals = self.tombstones.len() * size_of::<Tombstone>() + self.removed.bytes();
        let census = self.census.as_ref().map_or(0, Census::bytes);
        self.rows.bytes() + (size_of::<Self>() + size_of_val(&self.decoded[..]) + removals + census) as u64
    }

    /// Adds to the occurrences of these candidates, and sets what they keep.
    pub fn count(
        &mut self,
        at: ApplyContext,
        sightings: &[(RowId, u32, KeptGradient)],
        guard: &mut CopyOnWrite<'_>,
    ) {
        // A replay has to judge all rows before it changes any, since an id may be named twice.
        let batch_ids = if at.is_replay { usize::MAX } else { RowBatch::BEST_IDS };
        let mut batch = RowBatch::default();
        for sightings in sightings.chunks(batch_ids) {
            let ids = sightings.iter().map(|&(id, ..)| id);
            batch.for_changing(ids.clone().map(|id| (&*self, id)));
            let done = self.already_applied(at, &batch, ids);
            for (i, &(id, occurrences, kept)) in sightings.iter().enumerate() {
                self.push_stats.raise_version_bound(1);
                if done.get(i) != Some(&true) {
                    let before = self.find(batch.at(i, id)).map(|(_, row)| *row.header);
                    let (is_forgotten, count) =
                        (before.is_some_and(|it| self.has_forgotten(&it)), self.row_count());
                    let slot = self.change(at, batch.at(i, id), 1, guard, |header, _| {
                        let usage = if is_forgotten { RowUsage::default() } else { RowUsage::of(header) };
                        header.usage = usage.after_plain_push(occurrences).keeping(kept).into();
                        Rounding::Nearest
                    });
                    // An id that an earlier sighting of this batch has made is not found, and is in the census already.
                    if before.is_some() || self.row_count() > count {
                        let census = self.census.as_mut().expect("they are candidates");
                        before.inspect(|it| census.remove(it));
                        census.add(self.rows.row(slot).header);
                    }
                }
            }
        }
    }

    /// A checksum of these rows that is the same on every replica, in whatever order they are named.
    pub fn digest(&self, ids: impl Iterator<Item = RowId> + Clone) -> u64 {
        let probe = self.rows.probe(ids.clone());
        let slots = ids.enumerate().filter_map(|(i, id)| self.rows.find(&probe, i, id));
        slots.fold(0, |sum, slot| sum.wrapping_add(digest_of(self.rows.row(slot))))
    }

    /// A checksum of all rows.
    pub fn whole_digest(&self) -> u64 {
        let mut sum = 0u64;
        self.inspect_all(|_, row| sum = sum.wrapping_add(digest_of(row)));
        sum
    }

    /// Panics if the table contradicts itself, or holds a change from after entry `newest`.
    pub fn check_invariants(&self, applied: LogIndex, newest: LogIndex) {
        let (mut versions, mut census) = (0u64, self.id.is_candidates().then(Census::default));
        self.inspect_all(|place, row| {
            let (RowHeader { id, version, .. }, changed_at) = (*row.header, changed_at(row.header));
            assert!(version > Version(0), "row {id} is stored, so it has had an update");
            assert!(changed_at <= newest, "an applied entry last changed row {id}");
            versions = versions.wrapping_add(version.age());
            census.iter_mut().for_each(|it| it.add(row.header));
            // A restored row does not say which entry loaded it.
            let may_be_ahead = changed_at > applied || (self.is_loading && applied < newest);
            assert!(may_be_ahead || version <= self.push_stats.version_bound, "row {id} is in bounds");
            let slot = self.rows.search_memory(id);
            assert_eq!(slot.map(Place::Memory), Some(place).filter(|it| matches!(it, Place::Memory(_))));
            assert!(
                slot.is_none_or(|it| self.rows.knows_of_change(it)),
                "a snapshot would find every changed row"
            );
        });
        assert_eq!(versions, self.versions, "the table knows the sum of its rows' versions");
        assert_eq!(census, self.census, "the table knows how recent its candidates are");
    }

    /// Finds or makes a row, shows it to the `guard`, and counts so many `steps` for it. `edit` takes them on its
    /// header and floats, and says how those are to be rounded. Returns where the row is.
    #[inline(always)]
    pub fn change(
        &mut self,
        at: ApplyContext,
        ResidentId { probe, number, id, is_distinct }: ResidentId<'_>,
        steps: u16,
        guard: &mut CopyOnWrite<'_>,
        edit: impl FnOnce(&mut RowHeader, &mut [f32]) -> Rounding,
    ) -> Slot {
        let (slot, is_new) = match is_distinct {
            true => self.rows.find_or_insert_distinct(probe, number, id),
            false => self.rows.find_or_insert(probe, number, id),
        };
        if !is_new {
            guard.before_change(self.id, slot, || self.rows.row(slot));
        }
        self.rows.note_change(slot, at.index);
        let RowMut { header, words } = self.rows.row_mut(slot);
        let is_encoded = self.spec.storage != Storage::F32;
        let floats: &mut [f32] = if is_encoded {
            self.decoded.resize(self.spec.row_floats(), 0.0);
            self.spec.decode(words, &mut self.decoded);
            &mut self.decoded
        } else {
            transmute_mut!(&mut *words)
        };
        if is_new {
            self.spec.create(id, floats);
        } else if changed_at(header) < self.push_stats.state_reset_at {
            self.spec.optimizer.reset(&mut floats[self.spec.dim..]);
            header.usage = RowUsage::since(self.push_stats.usage_reset_at, header).into();
        }
        let from = if is_new { self.push_stats.first_version } else { header.version };
        let to = Version(from.0.saturating_add(steps.into()));
        (header.version, header.changed_at) = (to, at.index);
        self.versions = self.versions.wrapping_add(to.age()).wrapping_sub(from.age());
        let rounding = edit(header, floats);
        if is_encoded {
            self.spec.encode(&self.decoded, rounding, words);
        }
        slot
    }

    /// The header and floats of a row that the current entry has [changed](Self::change), so that it can go on with
    /// that. The table must store its floats as such.
    #[inline(always)]
    pub fn changed_row(&mut self, slot: Slot) -> (&mut RowHeader, &mut [f32]) {
        debug_assert_eq!(self.spec.storage, Storage::F32);
        let RowMut { header, words } = self.rows.row_mut(slot);
        (header, transmute_mut!(words))
    }

    /// What one of its rows' calendar follows from.
    #[inline]
    pub fn usage(&self, header: &RowHeader) -> RowUsage {
        RowUsage::since(self.push_stats.usage_reset_at, header)
    }

    /// Whether the entry `at` is being replayed over a row that has it already.
    #[inline(always)]
    pub fn has_applied(&self, at: ApplyContext, id: ResidentId<'_>) -> bool {
        at.is_replay && self.find(id).is_some_and(|(_, row)| at.index <= changed_at(row.header))
    }

    /// The same for each of a batch, or else nothing if this is no replay.
    ///
    /// Decided for all rows before any changes, so an id that an entry names twice is treated alike in both.
    fn already_applied(
        &self,
        at: ApplyContext,
        batch: &RowBatch,
        ids: impl Iterator<Item = RowId>,
    ) -> Vec<bool> {
        let replayed = ids.enumerate().take_while(|_| at.is_replay);
        replayed.map(|(i, id)| self.has_applied(at, batch.at(i, id))).collect()
    }
}

/// A stored row's values and state, given its table's [`PushStats::state_reset_at`].
#[inline]
pub(crate) fn current_floats<'a>(
    spec: &TableSpec,
    state_reset_at: LogIndex,
    row: Row<'a>,
    scratch: &'a mut Vec<f32>,
) -> &'a [f32] {
    let is_reset = changed_at(row.header) < state_reset_at;
    if spec.storage == Storage::F32 && !is_reset {
        return transmute_ref!(row.words);
    }
    scratch.resize(spec.row_floats(), 0.0);
    spec.decode(row.words, scratch);
    if is_reset {
        spec.optimizer.reset(&mut scratch[spec.dim..]);
    }
    scratch
}

/// A stored row's header, given its table's [`PushStats::usage_reset_at`].
pub(crate) fn current_header(usage_reset_at: LogIndex, header: &RowHeader) -> RowHeader {
    RowHeader { usage: RowUsage::since(usage_reset_at, header).into(), ..*header }
}

fn digest_of(Row { header, words }: Row<'_>) -> u64 {
    let header = header.as_bytes().as_chunks().0.iter().map(|&word| u32::from_le_bytes(word).into());
    header.fold(weighted_sum(words), |hash, word: u64| mix(hash ^ word))
}

/// Changes if any one of the words does, or if two change places.
fn weighted_sum(words: &[u32]) -> u64 {
    let weighted = words
        .iter()
        .zip(0u32..)
        .map(|(&word, i)| u64::from(word) * u64::from((2 * i + 1).wrapping_mul(0x9e37_79b9)));
    weighted.fold(0, u64::wrapping_add)
}
