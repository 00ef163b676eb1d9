//! One table on one shard: the loops that push and read its rows. This is a server's hot path.

mod stored;

use std::collections::VecDeque;

use embank_planted::planted;
use embank_rows::{RowId, RowUpdate, TableSpec, Version, mix};
use embank_staleness::{
    Budgets, Overlap, PullPrecision, ShardReport, Staleness, Training, join_window, open_window,
    window_floats,
};
use embank_store::{Row, RowHeader, RowStore, Slot, SlotGuesses, WindowHeader, WindowSlot, Windows};
use embank_wire::{
    FoundRows, FoundRowsBuilder, FoundState, LogIndex, Push, PushedRow, WantedRow, WantedRows,
};
use serde::{Deserialize, Serialize};

pub(crate) use self::stored::Tombstone;
use crate::config::ShardConfig;
use crate::feed::FeedRing;

/// What the log has brought a table, apart from its rows.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PushStats {
    pub training: Training,
    /// The rows in all pushes: the clock by which windows lapse.
    pub rows_pushed: u64,
    /// No row has had a higher version. It follows from the log alone, since a replay may find rows missing.
    pub version_bound: Version,
    /// Where new rows start: above any row that has been removed.
    pub first_version: Version,
    /// The latest entry that removed rows.
    pub removed_at: LogIndex,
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
    pub push_stats: PushStats,
    pub rows: RowStore,
    pub feed: FeedRing,
    /// The sum of the rows' versions, each counted from the start of its generation.
    pub versions: u64,
    windows: Windows,
    /// Those that no extent has yet, oldest first. Every flush takes them, so the log bounds them.
    tombstones: VecDeque<Tombstone>,
}

impl ShardTable {
    pub fn new(spec: TableSpec, staleness: Staleness, config: &ShardConfig) -> Self {
        Self {
            spec,
            staleness,
            push_stats: PushStats::default(),
            rows: RowStore::new(spec.row_floats(), config.hash_seed),
            feed: FeedRing::new(config.feed_ids),
            versions: 0,
            tombstones: VecDeque::new(),
            windows: Windows::new(window_floats(&spec)),
        }
    }

    pub fn bytes(&self) -> u64 {
        size_of::<Self>() as u64
            + self.rows.bytes()
            + self.windows.bytes()
            + self.feed.bytes()
            + (self.tombstones.len() * size_of::<Tombstone>()) as u64
    }

    pub fn budgets(&self) -> Budgets {
        Budgets::new(&self.spec, &self.staleness, &self.push_stats.training)
    }

    /// What a reader is told of the table's training.
    pub fn report(&self) -> ShardReport {
        let Training { caches, rounds, steering, .. } = self.push_stats.training;
        let (scale, prefetch_from) = (self.budgets().scale(), steering.prefetch_from());
        ShardReport { caches, rounds, scale, cost: steering.cost(), prefetch_from }
    }

    /// Changes what the budgets follow from, at entry `index`. If that lowers any, the feed lapses, so that
    /// caches check the copies that they got under the old ones.
    pub fn change_training(&mut self, index: LogIndex, change: impl FnOnce(&mut Training, &Staleness)) {
        let before = self.budgets();
        change(&mut self.push_stats.training, &self.staleness);
        planted!(Bug::CopyOutlivesBudget, return);
        if self.budgets().are_tighter_than(&before) {
            self.feed.lapse(index);
        }
    }

    /// Applies a push, showing each row to `before_change` first.
    pub fn push(&mut self, at: ApplyContext, push: &Push, mut before_change: impl FnMut(Slot, Row<'_>)) {
        let budgets = self.budgets();
        // A replay skips rows, so it cannot tell which marks they passed.
        let has_feed = budgets.has_feed() && !at.is_replay;
        planted!(Bug::AcknowledgedButDropped if at.index.0.is_multiple_of(64), return);
        let probe = self.rows.probe(push.rows.ids());
        let done = self.already_applied(at, &probe, push.rows.ids());
        let mut scratch = vec![0.0; self.spec.row_floats()];
        let mut marked = Vec::new();
        let writer = mix(push.writer.0);

        for (i, (pushed, update_at)) in push.rows.iter(&self.spec).enumerate() {
            self.push_stats.rows_pushed += 1;
            self.push_stats.version_bound.0 =
                self.push_stats.version_bound.0.saturating_add(pushed.updates.into());
            if done.get(i) == Some(&true) {
                continue;
            }
            self.rows.prefetch_for_change(&probe, i, &self.windows);
            let (slot, is_new) = self.rows.find_or_insert(&probe, i, pushed.id);
            if is_new {
                self.rows.row_mut(slot).header.version = self.push_stats.first_version;
                self.spec.create(pushed.id, self.rows.row_mut(slot).floats);
            } else {
                before_change(slot, self.rows.row(slot));
            }
            let update = push.rows.decode(update_at, self.spec.dim, &mut scratch);
            planted!(Bug::HalfAppliedPush, let update = crate::planted_bugs::blunted(update, at.index));
            // It differs by row, so that two writers are never taken for one on all the rows of a shard.
            let writer_hash = mix(writer ^ pushed.id.0) as u8;
            self.step(slot, pushed, update, writer_hash);

            let header = self.rows.row_mut(slot).header;
            let (from, to) =
                (header.version, Version(header.version.0.saturating_add(pushed.updates.into())));
            (header.version, header.changed_at) = (to, at.index);
            // A copy, because reading all of it back just after writing its bytes would stall.
            let mut usage = header.usage;
            usage.record_push(&self.staleness.tuning, writer_hash, pushed.updates, pushed.samples, to);
            if budgets.passes_mark(pushed.id, from, to, &mut usage) {
                marked.push(pushed.id);
            }
            header.usage = usage;
            self.versions = self.versions.wrapping_add(to.age()).wrapping_sub(from.age());
        }

        if has_feed {
            self.feed.announce(at.index, &marked);
        } else {
            self.feed.lapse(at.index);
        }
    }

    /// Answers a read. `noise` decides the rounding of a lossy format.
    pub fn read(&self, wanted: &WantedRows, noise: u64) -> FoundRows {
        let budgets = self.budgets();
        let probe = self.rows.probe(wanted.ids());
        let precision =
            PullPrecision::new(&self.staleness.tuning, &self.spec, self.push_stats.training.caches);
        let mut found = FoundRowsBuilder::new(wanted.format(), &self.spec, wanted.ids().len());
        for (i, WantedRow { id, held, with_state, is_used_once }) in wanted.iter().enumerate() {
            let Some(slot) = self.rows.find(&probe, i, id) else {
                found.unwritten();
                continue;
            };
            let Row { header, floats } = self.rows.row(slot);
            let RowHeader { version, usage, .. } = *header;
            if let Some(terms) = held.and_then(|held| budgets.renew(id, held, version, usage)) {
                found.still_good(version, terms);
            } else {
                let (values, state) = floats.split_at(self.spec.dim);
                let state = match with_state || state.len() <= 1 {
                    true => FoundState::Whole(state),
                    false => FoundState::MeanSquare(self.spec.optimizer.squares(state)),
                };
                let terms = budgets.terms(version, usage);
                let precision = precision.of_row(usage, terms, is_used_once);
                found.row((id, version), terms, values, state, precision, mix(noise ^ id.0));
            }
        }
        found.finish()
    }

    /// A checksum of these rows that is the same on every replica, in whatever order they are named.
    pub fn digest(&self, ids: impl Iterator<Item = RowId> + Clone) -> u64 {
        let probe = self.rows.probe(ids.clone());
        let slots = ids.enumerate().filter_map(|(i, id)| self.rows.find(&probe, i, id));
        slots.fold(0, |sum, slot| {
            let Row { header, floats } = self.rows.row(slot);
            let window = self.window(slot).map_or([0; 4], |(header, floats)| {
                [header.opened.0, header.lapses_at, header.lr.to_bits().into(), weighted_sum(floats)]
            });
            let row = [
                header.id.0,
                header.version.0,
                zerocopy::transmute!(header.usage),
                header.changed_at.0,
                weighted_sum(floats),
            ];
            sum.wrapping_add(row.into_iter().chain(window).fold(0, |hash, part| mix(hash ^ part)))
        })
    }

    /// A row's version, and how many of other caches' updates a copy of it may lack now.
    pub fn budget_of(&self, id: RowId) -> (Version, u32) {
        let slot = self.rows.search(id);
        let RowHeader { version, usage, .. } =
            slot.map_or(RowHeader::default(), |slot| *self.rows.row(slot).header);
        (version, self.budgets().of_row(id, version, usage))
    }

    /// Panics if the table contradicts itself, or holds a change from after entry `newest`.
    pub fn check_invariants(&self, applied: LogIndex, newest: LogIndex) {
        let mut versions = 0u64;
        for row in self.rows.iter() {
            let RowHeader { id, version, changed_at, .. } = *row.header;
            assert!(version > Version(0), "row {id} is stored, so it has had an update");
            assert!(changed_at <= newest, "an applied entry last changed row {id}");
            versions = versions.wrapping_add(version.age());
            assert!(
                changed_at > applied || version <= self.push_stats.version_bound,
                "row {id} is in bounds"
            );
        }
        assert_eq!(versions, self.versions, "the table knows the sum of its rows' versions");
        self.feed.check_invariants(newest);
    }

    /// Changes a row's floats by one update, alone or in a window.
    #[inline]
    fn step(&mut self, slot: Slot, pushed: PushedRow, update: RowUpdate<'_>, writer_hash: u8) {
        let Self { spec, windows, staleness, push_stats: PushStats { training, rows_pushed, .. }, .. } = self;
        let row = self.rows.row_mut(slot);
        let from = row.header.version;
        let open = windows.get(row.header.window, slot, *rows_pushed);
        // A trainer's steps follow each other, however much its copy lacks. Among many caches the hash
        // would be wrong too often, and some fresh copy soon ends the window anyway.
        let follows_own_push = training.caches <= staleness.tuning.few_caches
            && !training.runs_freely
            && row.header.usage.was_last_pushed_by(writer_hash);
        // Adam's local steps are a finished move, which cannot be redone on a larger sum.
        let can_merge = staleness.window_rows > 0
            && !spec.optimizer.is_linear()
            && (update.state.is_empty() || spec.optimizer.is_adagrad());
        let overlap = match () {
            () if !can_merge => Overlap::Alone,
            () if pushed.read_at == from
                && training.expects_overlap(&staleness.tuning, from, pushed.samples, open.is_some()) =>
            {
                Overlap::Opens
            }
            () => Overlap::of(&staleness.tuning, pushed.read_at, update.lr, from, open.map(Into::into)),
        };
        match (overlap, open) {
            (Overlap::Joins, Some(open)) if !follows_own_push => {
                join_window(
                    &spec.optimizer,
                    row.floats,
                    windows.floats_mut(row.header.window),
                    update,
                    open.lr,
                );
            }
            (Overlap::Opens | Overlap::Joins, _) => {
                let lapses_at = *rows_pushed + u64::from(staleness.window_rows);
                let header = WindowHeader { opened: from, lapses_at, lr: update.lr };
                row.header.window = windows.open(row.header.window, slot, header, *rows_pushed);
                open_window(&spec.optimizer, row.floats, windows.floats_mut(row.header.window), update);
            }
            _ => {
                windows.close(row.header.window, slot);
                row.header.window = WindowSlot::NONE;
                spec.optimizer.apply(row.floats, update);
            }
        }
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
            .map(|slot| slot.is_some_and(|slot| at.index <= { self.rows.row(slot).header.changed_at }))
            .collect()
    }

    fn window(&self, slot: Slot) -> Option<(WindowHeader, &[f32])> {
        let at = self.rows.row(slot).header.window;
        self.windows
            .get(at, slot, self.push_stats.rows_pushed)
            .map(|header| (header, self.windows.floats(at)))
    }
}

/// Changes if any one of the floats does, or if two change places.
fn weighted_sum(floats: &[f32]) -> u64 {
    let weighted = floats
        .iter()
        .zip(0u32..)
        .map(|(x, i)| u64::from(x.to_bits()) * u64::from((2 * i + 1).wrapping_mul(0x9e37_79b9)));
    weighted.fold(0, u64::wrapping_add)
}
