//! Updates that were made while their rows were there, and that come after those have expired.
//!
//! No shard can keep such a row, since it has not heard of the update. But the worker must not train on in silence.

use std::collections::BTreeSet;
use std::time::Duration;

use embank_wire::{LogIndex, Refusal, TablePush};

use crate::shard::Shard;

/// A row that expires within this time after an update may have lost an ordinary race with it, however short its `ttl`.
const RACE_MS: u64 = 2000;
/// The error ends a job. Under a `ttl` of seconds some row expires in any hitch, which must not do that.
const HITCH_MS: u64 = 60_000;

fn is_long(waited_ms: u64, longest_hold: Duration) -> bool {
    waited_ms > HITCH_MS && Duration::from_millis(waited_ms) > longest_hold
}

impl Shard {
    /// The shard's time by which some updates were made, if they have taken longer than a row waits for them.
    fn made_long_ago(&self, TablePush { table, rows }: &TablePush) -> Option<u64> {
        let (position, later_ms) = rows.made_by?;
        let hold = self.tables.get(table)?.retention.longest_hold()?;
        let heard_ms = self.timeline.span_ms(LogIndex(position.0.saturating_add(1))).1;
        let made_ms = heard_ms.saturating_add(later_ms.into());
        let waited_ms = self.timeline.now_ms().saturating_sub(made_ms);
        is_long(waited_ms, hold).then_some(made_ms)
    }

    /// Whether some updates have taken longer than a row waits for them.
    pub fn is_late(&self, block: &TablePush) -> bool {
        self.made_long_ago(block).is_some()
    }

    /// Whether rows have gone so lately that an update from before that would not count as late yet. The shard's time
    /// must then go on, even if it has no row left.
    pub fn awaits_late_updates(&self) -> bool {
        self.tables.values().filter(|it| it.push_stats.retention.rows_expired > 0).any(|table| {
            let removed_ms = self.timeline.span_ms(table.push_stats.removed_at).0;
            let since_ms = self.timeline.now_ms().saturating_sub(removed_ms);
            table.retention.longest_hold().is_some_and(|hold| !is_long(since_ms, hold))
        })
    }

    pub(crate) fn check_in_time(&self, block: &TablePush) -> Result<(), Refusal> {
        let Some(made_ms) = self.made_long_ago(block) else { return Ok(()) };
        let (listed, table) = self.table(block.table)?;
        let is_since = |entry| self.timeline.span_ms(entry).0 > made_ms.saturating_add(RACE_MS);
        let ids = BTreeSet::from_iter(block.rows.ids());
        let mut expired = table.removed.expired().take_while(|(entry, _)| is_since(*entry));
        // Of older removals the ids are forgotten. Any id without a row may then have been among them.
        let may_be_forgotten = table.push_stats.retention.rows_expired > 0
            && is_since(table.removed.complete_after().min(table.push_stats.removed_at));
        let lacks_rows = || {
            let ids = Vec::from_iter(ids.iter().copied());
            self.unchanged_rows(block.table, &ids, self.applied).len() < ids.len()
        };
        if expired.any(|(_, gone)| gone.iter().any(|id| ids.contains(id)))
            || (may_be_forgotten && lacks_rows())
        {
            return Err(Refusal::Outlived(format!(
                "updates took so long to reach shard {} that rows of table {:?} expired meanwhile. They were applied, \
                 but some may have started new rows. Restore a checkpoint to get the old ones back, or go on without them",
                self.config.shard, listed.name
            )));
        }
        Ok(())
    }
}
