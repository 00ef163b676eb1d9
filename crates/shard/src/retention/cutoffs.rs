//! Cutoffs: the positions in the log up to which the ages of a table's rows count. The primary chooses them from its
//! writers' [watermarks](embank_wire::Progress), and each expiry logs its own.
//!
//! An update was in time if it was made within `ttl` of its row's last change. If that row expires all the same, the
//! update was made before the cutoff was logged, so its date is below the cutoff. That is how its host can tell.
//!
//! An eviction waits for nobody, since writes would stall. A paused host may hold an update for any row, however
//! old, and the shard cannot know who is paused. So every eviction logs its own position as a cutoff, and all hosts are told.

use std::time::Duration;

use embank_rows::TableId;
use embank_wire::{LogIndex, TableMap};
use serde::{Deserialize, Serialize};

use crate::shard::Shard;
use crate::table::ShardTable;

/// The highest cutoff under which a table has lost rows.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LoggedCutoff {
    /// 0 if no row has expired.
    pub position: LogIndex,
    /// The table's at that time.
    pub ttl: Duration,
}

impl Shard {
    /// The `ttl` of a table, or of its candidates.
    pub fn time_to_live(&self, table: TableId) -> Option<Duration> {
        self.tables.get(&table)?.retention.time_to_live()
    }

    /// The tables that have a `ttl`, or have lost rows to one.
    pub fn expiring_tables(&self) -> &[TableId] {
        &self.overview.expiring
    }

    /// The `ttl` of each table that has one, in milliseconds.
    pub fn ttls_ms(&self) -> &TableMap<u64> {
        &self.overview.ttls_ms
    }

    /// The highest of all tables' [`LoggedCutoff`]s.
    pub fn highest_cutoff(&self) -> LogIndex {
        self.overview.highest_cutoff
    }

    /// For each table, the position of its latest eviction.
    pub fn eviction_cutoffs(&self) -> &TableMap<LogIndex> {
        &self.overview.eviction_cutoffs
    }

    /// See [`LoggedCutoff`].
    pub fn logged_cutoff(&self, table: TableId) -> LoggedCutoff {
        self.tables.get(&table).map(|table| table.push_stats.cutoff).unwrap_or_default()
    }

    /// A table's cutoff if no writer holds it back. See [`embank_wire::Retention::longest_hold`].
    pub fn latest_cutoff(&self, table: TableId) -> LogIndex {
        let hold = self.tables.get(&table).and_then(|table| table.retention.longest_hold());
        hold.map_or(LogIndex(0), |hold| self.timeline.entry_before(hold))
    }

    /// The most time in service that has passed since the log ended at `position`.
    pub fn time_since(&self, position: LogIndex) -> Duration {
        Duration::from_millis(self.timeline.now_ms().saturating_sub(self.timeline.time_ms(position)))
    }

    /// The most by which a table's rows have aged in that time.
    pub fn aged_since(&self, table: TableId, position: LogIndex) -> Duration {
        self.ages(table).aged_since(position)
    }

    pub(crate) fn note_eviction_cutoff(&mut self, table: TableId, position: LogIndex) {
        let is_new =
            |it: &&mut ShardTable| position > it.push_stats.eviction_cutoff && !table.is_candidates();
        if let Some(stored) = self.tables.get_mut(&table).filter(is_new) {
            stored.push_stats.eviction_cutoff = position;
            let cutoffs = &mut self.overview.eviction_cutoffs;
            *cutoffs = cutoffs.zip(&TableMap::from_iter([(table, position)]), Option::max);
        }
    }

    pub(crate) fn note_cutoff(&mut self, table: TableId, position: LogIndex) {
        let ttl = self.time_to_live(table).unwrap_or_default();
        if let Some(table) = self.tables.get_mut(&table).filter(|it| position > it.push_stats.cutoff.position)
        {
            table.push_stats.cutoff = LoggedCutoff { position, ttl };
            self.overview.note_cutoff(table.id, position);
        }
    }
}
