//! Holds writes back while a table is far over its limit, so that eviction keeps up whatever the traffic does.
//!
//! A table that was far over its limit already, as when that is lowered, is not stopped until it fits. It may gain one row
//! for every two that it loses.
//!
//! The first write that gets through may fill the table again. So whenever there is room, all who have waited get one turn.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use embank_rows::TableId;
use embank_shard::{LogEntry, Shard};
use embank_wire::{JobId, LogIndex};

/// A table may pass its limit by half, or by so many rows if that is more.
const MIN_MARGIN_ROWS: u64 = 1 << 16;

/// A job's rounds, or else plain pushes, whose writers take turns among themselves.
pub(crate) type Source = Option<JobId>;

/// The tables that are over their limits, or have pushes that are not yet applied.
#[derive(Default)]
pub(crate) struct Overflow {
    watched: BTreeMap<TableId, Watch>,
    overflowing: Option<TableId>,
    /// Those who may log one entry even so.
    turns: BTreeSet<Source>,
}

#[derive(Default)]
struct Watch {
    /// The lowest limit that it has had, and how far it may be over that besides the margin.
    limit: u64,
    inherited_rows: u64,
    /// Each pushed row may be a new one, until its entry is applied.
    pending: VecDeque<(LogIndex, u64)>,
    pending_rows: u64,
}

impl Overflow {
    /// A table for which writes have to wait.
    pub fn table(&self) -> Option<TableId> {
        self.overflowing
    }

    /// Whether rows from `source` may be logged now.
    pub fn admits(&self, source: Source) -> bool {
        self.overflowing.is_none() || self.turns.contains(&source)
    }

    pub fn end_turn(&mut self, source: Source) {
        self.turns.remove(&source);
    }

    /// Notes an entry that has just been logged at `index`.
    pub fn note(&mut self, index: LogIndex, entry: &LogEntry, shard: &Shard) {
        // Only a table that is swept has a limit.
        let pushes = if shard.swept_tables().next().is_some() { entry.pushes() } else { &[] };
        for run in pushes.iter().flat_map(|push| push.rows.runs()) {
            for id in [run.table, run.table.candidates()] {
                let Some((stored, limit)) = shard.rows_and_limit(id) else { continue };
                let watch = self.watched.entry(id).or_insert(Watch { limit: u64::MAX, ..Watch::default() });
                watch.pending.push_back((index, run.count() as u64));
                watch.pending_rows += run.count() as u64;
                if watch.overflows(stored, limit) {
                    self.overflowing.get_or_insert(id);
                }
            }
        }
        for (table, ids, _) in entry.removals() {
            if let Some(watch) = self.watched.get_mut(&table) {
                watch.inherited_rows = watch.inherited_rows.saturating_sub(ids.len() as u64 / 2);
            }
        }
    }

    /// Takes in what has been applied, and which jobs have open rounds.
    pub fn update(&mut self, shard: &Shard, jobs: impl Iterator<Item = JobId>) {
        let was_overflowing = self.overflowing.take().is_some();
        self.watched.retain(|&id, watch| {
            let Some((stored, limit)) = shard.rows_and_limit(id) else { return false };
            while let Some((_, rows)) = watch.pending.pop_front_if(|(index, _)| *index <= shard.applied()) {
                watch.pending_rows -= rows;
            }
            if watch.overflows(stored, limit) {
                self.overflowing.get_or_insert(id);
            }
            stored > limit || !watch.pending.is_empty()
        });
        if was_overflowing && self.overflowing.is_none() {
            self.turns = jobs.map(Some).chain([None]).collect();
        }
    }
}

impl Watch {
    fn overflows(&mut self, stored: u64, limit: u64) -> bool {
        if limit < self.limit {
            (self.limit, self.inherited_rows) = (limit, stored.saturating_sub(limit));
        }
        let margin = self.inherited_rows + MIN_MARGIN_ROWS.max(limit / 2);
        stored + self.pending_rows > limit.saturating_add(margin)
    }
}
