//! Gives the log a sense of time, from which the ages of all rows follow.
//!
//! The time is logged whether or not a table has a retention, since any table may get one. Only time in service counts:
//! while nobody can update a row, it must not come nearer to its end. Each tick also says which tables no host has
//! trained, since a shard may get none of the rows of a table that is in use. A host's word counts for nothing while the
//! shard has no room for its updates.

use std::time::Duration;

use embank_planted::planted;
use embank_rows::TableId;
use embank_shard::{LogEntry, Shard};
use embank_wire::{LogIndex, TableSet, Time};

use crate::Core;
use crate::replication::primary::Primary;
use crate::service::caller::HOLD_TIMEOUTS;

/// The time is logged this often while the log moves.
const BUSY_TICK: Duration = Duration::from_secs(1);
/// A failover forgets the time that is not logged. So an idle shard logs it once that is one part in this many of its
/// youngest row's age, and at least every [`IDLE_TICK`].
const IDLE_PART: u32 = 8;
const IDLE_TICK: Duration = Duration::from_secs(60);
/// However long the failure timeout is, no more than this counts of a wait for a commit, or of a stop of the process.
const LONGEST_HITCH: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct ServiceTime {
    /// When the shard was last looked at, if it was in service then.
    seen: Option<Time>,
    /// The time in service that no [`LogEntry::Tick`] has yet.
    unlogged: Duration,
    /// If only the lease is wanting: since when, and what was taken off `unlogged` in case that is an outage.
    lapse: Option<(Time, Duration)>,
    last_tick: LogIndex,
    /// The time that has been logged since the last entry of any other kind.
    idle: Duration,
    /// The time in service that has been logged, or left out while the shard had no rows.
    settled: Duration,
    /// The last entry applied, and since when the next has been waiting.
    progress: (LogIndex, Time),
    /// The tables that hosts have trained since the last tick.
    trained: TableSet,
    /// The tables of the hosts whose pushes have been refused for room, until one of them gets rows through.
    refused: TableSet,
    /// What was applied when the last tick was logged. Later gradients count for the next.
    counted_to: Option<LogIndex>,
}

impl ServiceTime {
    /// Counts the time since the last call, if the shard could take writes all through it.
    pub fn observe(&mut self, primary: &Primary, core: &mut Core) {
        let (now, timeout) = (core.now, core.settings.failure_timeout);
        let applied = core.state.applied().unwrap_or_default();
        if applied != self.progress.0 || applied == core.log.tip() {
            self.progress = (applied, now);
        }
        // After so long a shard that commits nothing refuses its writes. If that is under a hitch, it may only be slow.
        let (stalled, patience) = (now - self.progress.1, (timeout * HOLD_TIMEOUTS).max(LONGEST_HITCH));
        let is_open = primary.is_open(core) && stalled < patience;
        let is_serving = is_open && primary.has_lease(core);
        planted!(Bug::OutageAgesRows, let is_serving = true);
        core.wake_by(now + LONGEST_HITCH / 2);
        match std::mem::replace(&mut self.seen, is_serving.then_some(now)) {
            // The process was stopped for long enough to count as down. A replica runs ten times in a failure timeout.
            Some(then) if now - then > timeout => {}
            Some(_) if is_serving && stalled > LONGEST_HITCH => {}
            Some(then) if is_serving => self.unlogged += (now - then).min(LONGEST_HITCH),
            // An outage begins a while before it shows.
            Some(then) => {
                let taken = self.unlogged.min(stalled.max(timeout));
                (self.unlogged, self.lapse) = (self.unlogged - taken, Some((then, taken)));
            }
            None => {}
        }
        // A heartbeat that waits behind a burst of the log is no outage. The lease has hidden the wait's first part.
        let longest_lapse = timeout.min(LONGEST_HITCH) * 3 / 4;
        self.lapse =
            self.lapse.filter(|it| is_open && stalled <= LONGEST_HITCH && now - it.0 <= longest_lapse);
        if is_serving {
            (self.unlogged, self.lapse) = (self.unlogged + self.withheld(now), None);
        }
        if core.state.shard().is_some_and(|shard| shard.rows_bytes() == 0) {
            self.settled += std::mem::take(&mut self.unlogged);
        }
    }

    /// The time that will count after all, if a lapse of the lease ends `now`.
    pub fn withheld(&self, now: Time) -> Duration {
        // Rows that were updated meanwhile get this time too, so it must be short.
        self.lapse.map_or(Duration::ZERO, |(since, taken)| taken.min(BUSY_TICK) + (now - since))
    }

    /// Notes that a host has trained these `tables`, of which the `shard` may have only some.
    pub fn note_training(&mut self, tables: &TableSet, shard: &Shard) {
        self.trained = bounded(self.trained.union(tables), shard);
    }

    /// Notes that there was no room for the updates of a host that trains these `tables`.
    pub fn note_refusal(&mut self, tables: &TableSet, shard: &Shard) {
        self.refused = bounded(self.refused.union(tables), shard);
    }

    pub fn has_refusals(&self) -> bool {
        !self.refused.is_empty()
    }

    /// Notes that there was room for them.
    pub fn note_room(&mut self, tables: &TableSet) {
        self.refused = self.refused.difference(tables);
    }

    /// Whether anybody has trained `table` since the last tick.
    pub fn is_trained(&self, table: TableId, shard: &Shard) -> bool {
        (self.trained.contains(table) && !self.refused.contains(table))
            || shard.is_trained_since(table, self.counted_to)
    }

    /// All of this primary's time in service.
    pub fn served(&self) -> Duration {
        self.settled + self.unlogged
    }

    /// Forgets the log that it knew, which may be gone after an accepted loss.
    pub fn end_history(&mut self) {
        (self.last_tick, self.counted_to) = (LogIndex(0), None);
    }

    /// Whether a tick is still to be applied. The next should wait for that, since an outage may have begun.
    pub fn is_pending(&self, core: &Core) -> bool {
        core.state.applied() < Some(self.last_tick.min(core.log.tip()))
    }

    pub fn is_tick_due(&self, core: &Core) -> bool {
        let idle = if self.last_tick == core.log.tip() { self.idle } else { Duration::ZERO };
        self.unlogged >= (idle / IDLE_PART).min(IDLE_TICK).max(BUSY_TICK) && !self.is_pending(core)
    }

    /// Logs the time that has been counted, if any.
    pub fn tick(&mut self, primary: &mut Primary, core: &mut Core) {
        let elapsed_ms: u32 = self.unlogged.as_millis().try_into().unwrap_or(u32::MAX);
        if elapsed_ms == 0 {
            return;
        }
        let elapsed = Duration::from_millis(elapsed_ms.into());
        self.idle = if self.last_tick == core.log.tip() { self.idle + elapsed } else { Duration::ZERO };
        self.unlogged -= elapsed;
        self.settled += elapsed;
        if let Some(shard) = core.state.shard() {
            let listed = shard.catalog().tables.iter().map(|table| table.id);
            self.trained = listed.filter(|&table| self.is_trained(table, shard)).collect();
            self.counted_to = Some(shard.applied());
        }
        let idle = TableSet::all(()).difference(&std::mem::take(&mut self.trained));
        self.last_tick = primary.log(&LogEntry::Tick { elapsed_ms, idle }, core);
    }
}

/// A host may name any number of `tables` that do not exist.
fn bounded(tables: TableSet, shard: &Shard) -> TableSet {
    if tables.runs().len() <= shard.catalog().tables.len() {
        return tables;
    }
    shard.catalog().tables_in(&tables).map(|(table, ())| table.id).collect()
}
