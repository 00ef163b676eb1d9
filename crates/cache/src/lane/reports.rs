//! What a lane has yet to tell the group, and its counts.

use std::sync::Arc;

use embank_rows::ShardId;

use crate::command::{Event, Report};
use crate::config::Handle;
use crate::stats::LaneCounts;

pub(crate) struct Reports {
    /// The shard that is named in a report about the whole lane.
    any_shard: ShardId,
    /// By handle.
    counts: Vec<Arc<LaneCounts>>,
    acknowledged: u64,
    moved: Vec<(ShardId, u64)>,
    outdated: Vec<Handle>,
    events: Vec<Event>,
}

impl Reports {
    pub fn new(any_shard: ShardId) -> Self {
        let (counts, moved, outdated, events) = Default::default();
        Self { any_shard, counts, acknowledged: 0, moved, outdated, events }
    }

    /// Begins to count for the table with the next handle.
    pub fn add_table(&mut self) {
        let (table, counts) = (Handle(self.counts.len() as u32), Arc::<LaneCounts>::default());
        self.add_for_lane(Report::Counting(table, counts.clone()));
        self.counts.push(counts);
    }

    #[inline]
    pub fn counts(&self, table: Handle) -> &LaneCounts {
        &self.counts[table.0 as usize]
    }

    #[inline]
    pub fn count_acknowledged(&mut self, table: Handle, updates: u64) {
        self.counts(table).updates_acknowledged.add(updates);
        self.acknowledged += updates;
    }

    /// Counts `rows` that were pulled or pushed.
    pub fn count_moved(&mut self, shard: ShardId, rows: u64) {
        match self.moved.last_mut() {
            Some((last, earlier)) if *last == shard => *earlier += rows,
            _ if rows > 0 => self.moved.push((shard, rows)),
            _ => {}
        }
    }

    /// Recalls the rows of a table that were gathered in advance.
    pub fn recall(&mut self, table: Handle) {
        if self.outdated.last() != Some(&table) {
            self.outdated.push(table);
        }
    }

    pub fn add(&mut self, shard: ShardId, report: Report) {
        self.events.push(Event(shard, report));
    }

    pub fn add_for_lane(&mut self, report: Report) {
        self.add(self.any_shard, report);
    }

    /// The counts and the recalls come first, so that a call's outcome is never ahead of them.
    pub fn take(&mut self) -> Vec<Event> {
        let has_counts = self.acknowledged > 0 || !self.moved.is_empty();
        let counted = has_counts.then(|| Report::Counted {
            acknowledged: std::mem::take(&mut self.acknowledged),
            moved: std::mem::take(&mut self.moved),
        });
        self.outdated.sort_unstable();
        self.outdated.dedup();
        let first = counted.into_iter().chain(self.outdated.drain(..).map(Report::Outdated));
        first.map(|report| Event(self.any_shard, report)).chain(self.events.drain(..)).collect()
    }
}
