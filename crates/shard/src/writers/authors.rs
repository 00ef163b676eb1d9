//! Who has written to a table, and the moment that those writes have brought it to.
//!
//! A table remembers its last author, and the last write by any other. All terms of a job have one author.
//!
//! Each shard keeps one part of a table's moment, and the parts are added up. Every write, deletion and reset adds a
//! hash of its log entry's position and random mark. Expiry and eviction add nothing. A restore gives the saved sum to
//! shard 0, which works for any number of shards.

use embank_planted::planted;
use embank_rows::{TableId, mix};
use embank_wire::{Author, LogIndex, Moment};
use serde::{Deserialize, Serialize};

use crate::shard::Shard;
use crate::table::{PushStats, ShardTable};

/// Enough of a table's writes to tell any author when somebody else last wrote.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LastWrites {
    author: Author,
    latest: LogIndex,
    latest_by_another: LogIndex,
}

impl LastWrites {
    /// Notes a write in the entry `index`.
    pub fn add(&mut self, author: Author, index: LogIndex) {
        if author != self.author {
            self.author = author;
            self.latest_by_another = self.latest;
        }
        self.latest = index;
    }

    /// The position of the latest write that was not this author's, or 0.
    pub fn outside(&self, author: Author) -> LogIndex {
        planted!(Bug::BlamesOwnWrite, return self.latest);
        planted!(Bug::ForgetsForeignWrite if author == self.author, return LogIndex(0));
        if author == self.author { self.latest_by_another } else { self.latest }
    }
}

/// The writes of one entry to one table.
#[derive(Clone, Copy, Default)]
pub(crate) struct EntryWrites {
    last: Author,
    /// Somebody else who wrote before the last.
    other: Author,
    names: u64,
}

impl EntryWrites {
    /// By how much each of an author's writes in an entry moves a table's moment.
    pub fn name(entry_name: u64, author: Author) -> u64 {
        mix(entry_name ^ author.0)
    }

    #[inline]
    pub fn add(&mut self, author: Author, name: u64) {
        // Earlier formats name none. Replicas replay more or less of such a log, and must end up the same.
        if author == Author(0) {
            return;
        }
        if author != self.last {
            self.other = std::mem::replace(&mut self.last, author);
        }
        self.names = self.names.wrapping_add(name);
    }
}

impl Shard {
    /// The position of the latest push to `table` that was not this author's, or 0.
    pub fn outside_write(&self, table: TableId, author: Author) -> LogIndex {
        self.tables.get(&table).map_or(LogIndex(0), |table| table.push_stats.last_writes.outside(author))
    }

    /// Whether nothing but this author's pushes has changed `table` after a position, and no retention may.
    pub fn is_alone(&self, table: TableId, author: Author, since: LogIndex) -> bool {
        self.tables.get(&table).is_some_and(|ShardTable { push_stats: stats, retention, .. }| {
            let changed_at =
                stats.last_writes.outside(author).max(stats.removed_at).max(stats.state_reset_at);
            retention.keeps_all() && changed_at <= since
        })
    }

    /// A number for the entry that is being applied, which no entry of any other log has. Marks are random.
    pub(crate) fn entry_name(&self) -> u64 {
        let mark = self.lineage.mark_at(self.applied).unwrap_or_default();
        mix(mix(mark.0 ^ u64::from(self.config.shard.0)) ^ self.applied.0)
    }
}

impl PushStats {
    #[inline]
    pub fn note_writes(&mut self, writes: EntryWrites, index: LogIndex) {
        for author in [writes.other, writes.last].into_iter().filter(|&author| author != Author(0)) {
            self.last_writes.add(author, index);
        }
        self.move_moment(writes.names);
    }

    pub fn moment(&self) -> Moment {
        planted!(Bug::MomentOutlivesWrite, return Moment(0));
        Moment(self.moment_offset.wrapping_add(self.moment_of_counts()))
    }

    /// Call it once the counts are restored.
    pub fn restore_moment(&mut self, moment: Moment) {
        if moment != Moment(0) {
            self.moment_offset = moment.0.wrapping_sub(self.moment_of_counts());
        }
    }

    pub fn move_moment(&mut self, by: u64) {
        self.moment_offset = self.moment_offset.wrapping_add(by);
    }

    /// All that tells the states of an earlier format's table apart. It is linear, so any shards add up to the same.
    fn moment_of_counts(&self) -> u64 {
        self.updates
            .wrapping_mul(mix(1) | 1)
            .wrapping_add(self.retention.rows_deleted.wrapping_mul(mix(2) | 1))
    }
}
