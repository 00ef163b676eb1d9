//! One table on one shard, and the loops that change its rows. This is a server's hot path.
//!
//! Where a row lies is this module's own business. Others have three operations: make some ids resident and look at them
//! (`resident.rs`, `reading.rs`), change resident rows (here, and `stored.rs`), and scan blocks (`scanning.rs`).

mod reading;
mod resident;
mod scanning;
mod stored;

use std::borrow::Cow;
use std::collections::VecDeque;

use embank_planted::planted;
use embank_rows::{KeptGradient, RowId, RowUpdate, TableSpec, Version, mix};
use embank_store::{Row, RowHeader, RowMut, RowStore, Slot, SlotGuesses};
use embank_wire::transfer::{Origin, RoundHistory};
use embank_wire::{LogIndex, PushedRows, Retention, RetentionCounts, Retired, Staleness, Verdict};
use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;

pub(crate) use self::stored::Tombstone;
use crate::apply::lease::RowUsage;
use crate::apply::round::{RoundTerms, Stepper};
use crate::apply::sums::Sums;
use crate::config::ShardConfig;
use crate::retention::ages::changed_at;
use crate::retention::cuts::LoggedCut;
use crate::retention::removed::RemovedIds;
use crate::writers::authors::LastWrites;
use crate::writers::generations::Generations;

/// What the log has brought a table, apart from its rows.
///
/// All of it follows from the log alone and never from a row, since a replay may find rows missing or ahead.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PushStats {
    /// How many updates have been applied, or counted as not admitted.
    pub updates: u64,
    /// See [`embank_wire::TableRows::Found`].
    pub clock: u64,
    pub history: RoundHistory,
    /// No row has had a higher version.
    pub version_bound: Version,
    /// The version of every id that has no row: above any row that has been removed.
    pub first_version: Version,
    /// The latest entry that removed rows.
    pub removed_at: LogIndex,
    pub retention: RetentionCounts,
    /// See [`crate::retention::ages::Ages::offset_ms`].
    pub time_offset_ms: i64,
    /// See [`crate::retention::ages::Ages::loaded_at`].
    pub loaded_at: LogIndex,
    retired_ttl_shortened_ms: Retired,
    retired_holds: Retired,
    /// How many of the `updates` have set a row's values.
    pub overwrites: u64,
    /// The shard's time when the table last went from no `max_rows` to one while it was in use, or got short leases.
    pub limited_ms: Option<u64>,
    retired_fenced_at: Retired,
    retired_shut_out_before: Retired,
    retired_expiries: Retired,
    pub generations: Generations,
    /// A row that has not changed since this entry has its optimizer's first state, whatever is stored.
    pub state_reset_at: LogIndex,
    pub last_writes: LastWrites,
    /// See [`Self::moment`].
    pub moment_offset: u64,
    pub cut: LoggedCut,
    /// The sum of all [`PushedRows::new_steps`].
    pub plain_steps: u64,
    pub origin: Origin,
}

impl PushStats {
    #[inline]
    fn raise_version_bound(&mut self, steps: u16) {
        self.version_bound.0 = self.version_bound.0.saturating_add(steps.into());
    }
}

/// Where an entry stands in the log.
#[derive(Clone, Copy)]
pub(crate) struct ApplyContext {
    pub index: LogIndex,
    /// Whether rows from a fuzzy scan may contain the entry already.
    pub is_replay: bool,
}

pub(crate) struct ShardTable {
    pub spec: TableSpec,
    pub staleness: Staleness,
    /// A table of candidates has its owner's.
    pub retention: Retention,
    pub push_stats: PushStats,
    rows: RowStore,
    /// The sum of the rows' versions, each counted from the start of its era.
    pub versions: u64,
    pub removed: RemovedIds,
    /// Those that no extent has yet, oldest first. Every flush takes them, so the log bounds them.
    tombstones: VecDeque<Tombstone>,
}

impl ShardTable {
    pub fn new(spec: TableSpec, config: &ShardConfig) -> Self {
        Self {
            spec,
            staleness: Staleness::default(),
            retention: Retention::default(),
            push_stats: PushStats::default(),
            rows: RowStore::new(spec.row_floats(), config.hash_seed),
            versions: 0,
            removed: RemovedIds::default(),
            tombstones: VecDeque::new(),
        }
    }

    pub fn bytes(&self) -> u64 {
        let removals = self.tombstones.len() * size_of::<Tombstone>() + self.removed.bytes();
        self.rows.bytes() + (size_of::<Self>() + removals) as u64
    }

    /// Applies the `blocks` of a plain push, showing each row to `before_change` first.
    pub fn push(
        &mut self,
        at: ApplyContext,
        blocks: &[&PushedRows],
        mut before_change: impl FnMut(Slot, Row<'_>),
    ) {
        planted!(Bug::AcknowledgedButDropped if at.index.0.is_multiple_of(64), return);
        let mut ids = Vec::new();
        blocks.iter().for_each(|block| ids.extend(block.ids()));
        let probe = self.rows.probe(ids.iter().copied());
        let done = self.already_applied(at, &probe, ids.iter().copied());
        let (spec, mut places) = (self.spec, 0..);
        let (mut scratch, mut with_kept, mut decayed) =
            (vec![0.0; spec.row_floats()], Vec::new(), Vec::new());
        for block in blocks {
            let (mut reader, mut most_steps) = (block.reader(spec.dim), 0);
            for (((pushed, update_at), verdict), i) in
                block.iter(&spec).zip(block.verdicts()).zip(&mut places)
            {
                most_steps = update_at.steps().max(most_steps);
                if let Verdict::Count(_) = verdict {
                    continue;
                }
                self.push_stats.updates = self.push_stats.updates.wrapping_add(pushed.updates.into());
                if block.is_overwrite() {
                    self.push_stats.overwrites =
                        self.push_stats.overwrites.wrapping_add(pushed.updates.into());
                }
                self.push_stats.raise_version_bound(update_at.steps());
                if done.get(i) == Some(&true) {
                    continue;
                }
                let row = self.change(at, (&probe, i, pushed.id), update_at.steps(), &mut before_change);
                if block.is_overwrite() {
                    reader.decode_gradient(update_at, &mut row.floats[..spec.dim]);
                    continue;
                }
                let mut update = reader.decode(update_at, &mut scratch);
                row.header.usage = RowUsage::of(row.header).after_plain_push(pushed.occurrences).into();
                if block.has_whole_rows() {
                    let (values, state) = row.floats.split_at_mut(spec.dim);
                    values.copy_from_slice(update.gradient);
                    state.copy_from_slice(update.state);
                    continue;
                }
                if let Verdict::Admit(kept) = verdict {
                    update.gradient.clone_into(&mut with_kept);
                    kept.add_to(&mut with_kept);
                    update.gradient = &with_kept;
                }
                planted!(Bug::HalfAppliedPush, let update = crate::planted_bugs::blunted(update, at.index));
                let gradient = spec.optimizer.decayed(update.gradient, row.floats, update.uses, &mut decayed);
                match block.is_move(update_at) {
                    true => spec.optimizer.apply_move(row.floats, RowUpdate { gradient, ..update }),
                    false => spec.optimizer.apply(row.floats, RowUpdate { gradient, ..update }),
                }
            }
            self.push_stats.plain_steps = self.push_stats.plain_steps.saturating_add(block.new_steps.into());
            self.push_stats.clock += u64::from(most_steps);
            if block.is_overwrite() {
                // So every copy of the table's rows is checked before its next use.
                self.push_stats.clock += u64::from(self.staleness.read_bound);
            }
        }
    }

    /// Takes a round's step on each row that has one of the `sums`, showing it to `before_change` first.
    pub fn take_round(
        &mut self,
        at: ApplyContext,
        terms: RoundTerms,
        sums: &Sums,
        mut before_change: impl FnMut(Slot, Row<'_>),
    ) {
        planted!(Bug::AcknowledgedButDropped if at.index.0.is_multiple_of(64), return);
        let history = &mut self.push_stats.history;
        let mut stepper = Stepper::begin(&self.spec, &self.staleness, &self.retention, history, terms);
        if sums.is_empty() {
            return;
        }
        self.push_stats.updates = self.push_stats.updates.wrapping_add(sums.updates());
        self.push_stats.clock += 1;
        self.push_stats.raise_version_bound(1);
        let probe = self.rows.probe(sums.ids());
        let done = self.already_applied(at, &probe, sums.ids());
        for (i, sum) in sums.iter().enumerate().filter(|(i, _)| done.get(*i) != Some(&true)) {
            let row = self.change(at, (&probe, i, sum.id), 1, &mut before_change);
            planted!(Bug::HalfAppliedPush if at.index.0.is_multiple_of(64), continue);
            row.header.usage = stepper.step(row.floats, RowUsage::of(row.header), sum).into();
        }
    }

    /// Adds to the occurrences of these candidates and sets what they keep, showing each to `before_change` first.
    pub fn count(
        &mut self,
        at: ApplyContext,
        sightings: &[(RowId, u32, KeptGradient)],
        mut before_change: impl FnMut(Slot, Row<'_>),
    ) {
        let ids = sightings.iter().map(|&(id, ..)| id);
        let probe = self.rows.probe(ids.clone());
        let done = self.already_applied(at, &probe, ids);
        for (i, &(id, occurrences, kept)) in sightings.iter().enumerate() {
            self.push_stats.raise_version_bound(1);
            if done.get(i) != Some(&true) {
                let row = self.change(at, (&probe, i, id), 1, &mut before_change);
                row.header.usage =
                    RowUsage::of(row.header).after_plain_push(occurrences).keeping(kept).into();
            }
        }
    }

    /// A checksum of these rows that is the same on every replica, in whatever order they are named.
    pub fn digest(&self, ids: impl Iterator<Item = RowId> + Clone) -> u64 {
        let probe = self.rows.probe(ids.clone());
        let slots = ids.enumerate().filter_map(|(i, id)| self.rows.find(&probe, i, id));
        slots.fold(0, |sum, slot| {
            let Row { header, floats } = self.rows.row(slot);
            let words = header.as_bytes().as_chunks().0.iter().map(|&word| u32::from_le_bytes(word).into());
            sum.wrapping_add(words.fold(weighted_sum(floats), |hash, word: u64| mix(hash ^ word)))
        })
    }

    /// A checksum of all rows.
    pub fn whole_digest(&self) -> u64 {
        self.digest(self.rows.iter().map(|row| row.header.id))
    }

    /// Panics if the table contradicts itself, or holds a change from after entry `newest`.
    pub fn check_invariants(&self, applied: LogIndex, newest: LogIndex) {
        let mut versions = 0u64;
        for row in self.rows.iter() {
            let (RowHeader { id, version, .. }, changed_at) = (*row.header, changed_at(row.header));
            assert!(version > Version(0), "row {id} is stored, so it has had an update");
            assert!(changed_at <= newest, "an applied entry last changed row {id}");
            versions = versions.wrapping_add(version.age());
            assert!(
                changed_at > applied || version <= self.push_stats.version_bound,
                "row {id} is in bounds"
            );
        }
        assert!(self.rows.knows_all_changes(changed_at), "a snapshot would find every changed row");
        assert_eq!(versions, self.versions, "the table knows the sum of its rows' versions");
    }

    /// Finds or makes the row `id`, which is at `i` in the `probe`, and counts so many `steps` for it. The caller
    /// takes them.
    #[inline(always)]
    fn change(
        &mut self,
        at: ApplyContext,
        (probe, i, id): (&SlotGuesses, usize, RowId),
        steps: u16,
        before_change: &mut impl FnMut(Slot, Row<'_>),
    ) -> RowMut<'_> {
        self.rows.prefetch_for_change(probe, i);
        let (slot, is_new) = self.rows.find_or_insert(probe, i, id);
        if !is_new {
            before_change(slot, self.rows.row(slot));
        }
        self.rows.note_change(slot, at.index);
        let row = self.rows.row_mut(slot);
        if is_new {
            self.spec.create(id, row.floats);
        } else if changed_at(row.header) < self.push_stats.state_reset_at {
            self.spec.optimizer.reset(&mut row.floats[self.spec.dim..]);
        }
        let from = if is_new { self.push_stats.first_version } else { row.header.version };
        let to = Version(from.0.saturating_add(steps.into()));
        (row.header.version, row.header.changed_at) = (to, at.index);
        self.versions = self.versions.wrapping_add(to.age()).wrapping_sub(from.age());
        row
    }

    /// During a replay, whether each row has the entry `at` in it already. Otherwise empty.
    ///
    /// Decided for all rows before any changes, so an id that an entry names twice is treated alike in both.
    fn already_applied(
        &self,
        at: ApplyContext,
        probe: &SlotGuesses,
        ids: impl Iterator<Item = RowId>,
    ) -> Vec<bool> {
        if !at.is_replay {
            return Vec::new();
        }
        let slots = ids.enumerate().map(|(i, id)| self.rows.find(probe, i, id));
        slots
            .map(|slot| slot.is_some_and(|slot| at.index <= changed_at(self.rows.row(slot).header)))
            .collect()
    }
}

/// A stored row's values and state, given its table's [`PushStats::state_reset_at`].
#[inline]
pub(crate) fn current_floats<'a>(spec: &TableSpec, state_reset_at: LogIndex, row: Row<'a>) -> Cow<'a, [f32]> {
    let mut floats = Cow::Borrowed(row.floats);
    if changed_at(row.header) < state_reset_at {
        spec.optimizer.reset(&mut floats.to_mut()[spec.dim..]);
    }
    floats
}

/// Changes if any one of the floats does, or if two change places.
fn weighted_sum(floats: &[f32]) -> u64 {
    let weighted = floats
        .iter()
        .zip(0u32..)
        .map(|(x, i)| u64::from(x.to_bits()) * u64::from((2 * i + 1).wrapping_mul(0x9e37_79b9)));
    weighted.fold(0, u64::wrapping_add)
}
