//! When a primary looks for rows to remove.
//!
//! One table is swept at a time: at once if it is over its limit, and otherwise several times in each `ttl`.
//! A new primary simply starts again, since all that a sweep has done is in the log.

use std::collections::BTreeMap;
use std::time::Duration;

use embank_rows::TableId;
use embank_shard::{ExpiryBasis, LogEntry, Shard, Sweep, SweepState};
use embank_wire::{LogIndex, Time};

use crate::Core;
use crate::replication::primary::Primary;
use crate::retention::service_time::ServiceTime;
use crate::retention::watermarks::Watermarks;
use crate::rounds::Rounds;
use crate::rounds::holders::Holders;

/// A row outlives its table's `ttl` by up to one part in this many, besides the lag of the cutoff.
const SWEEPS_A_TTL: u32 = 16;
/// The pause between two slices of a sweep, in which the shard serves its hosts.
const SLICE_PAUSE: Duration = Duration::from_millis(2);
/// A busy shard compares its tables with their limits this often.
const CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// After a round has closed, its hosts have this long to send what they hold.
const SENDING_TIME: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Sweeper {
    stage: Stage,
    /// A sweep that has given way to that of a table for which writes wait.
    interrupted: Option<Sweep>,
    next_step: Time,
    /// The latest look found more tables to sweep than the one that it chose.
    is_busy: bool,
    /// When each table's latest sweep began.
    swept: BTreeMap<TableId, Time>,
    /// What that sweep went by. While nobody trains the table, another would find nothing.
    swept_by: BTreeMap<TableId, ExpiryBasis>,
    postponed: BTreeMap<TableId, Postponement>,
    /// The latest [`LogEntry::ShortenLeases`].
    shortened_at: LogIndex,
}

/// A delay of the first eviction from a table with fixed leases.
#[derive(Default)]
struct Postponement {
    /// When its limit was last seen to be new.
    new_at: Time,
    until: Time,
}

#[derive(Default)]
enum Stage {
    #[default]
    Idle,
    /// The table's sweep begins once this tick is applied.
    Dating(TableId, LogIndex),
    Walking(Sweep),
    /// Its victims are on their way from the disk.
    Fetching(Sweep),
    /// Its victims are logged once all that is in the log is applied.
    Removing(Sweep),
}

impl Stage {
    fn with_victims(mut sweep: Sweep, shard: &Shard) -> Self {
        if shard.fetch_victims(&mut sweep) { Self::Removing(sweep) } else { Self::Fetching(sweep) }
    }
}

impl Sweeper {
    /// Whether other writes must wait, so that the applied state catches up with the log.
    pub fn needs_quiet_log(&self) -> bool {
        matches!(self.stage, Stage::Removing(_))
    }

    /// Whether it is time to look at the tables again, and entries may be logged for that.
    pub fn is_due(&self, core: &Core) -> bool {
        core.now >= self.next_step && !self.needs_quiet_log()
    }

    /// A first limit has hosts with fixed leases send what they hold. One that waits for others in a round cannot, so the
    /// eviction waits for those of their rounds that were open while the limit was new.
    pub fn await_open_rounds(&mut self, rounds: &Rounds, holders: &Holders, core: &Core) {
        let Some(shard) = core.state.shard().filter(|_| core.now >= self.next_step) else { return };
        let is_fixed =
            |&table: &TableId| shard.catalog().table(table).is_some_and(|it| !it.staleness.adaptive);
        for table in shard.swept_tables().filter(|&table| shard.is_limit_new(table)).filter(is_fixed) {
            self.postponed.entry(table).or_default().new_at = core.now;
        }
        self.postponed.retain(|&table, it| {
            if holders.waiting_since(table, rounds).is_some_and(|opened_at| opened_at <= it.new_at) {
                it.until = core.now + SENDING_TIME;
            }
            core.now < it.until
        });
    }

    /// Logs what has to come before the first eviction from a table with fixed leases.
    pub fn shorten_leases(&mut self, time: &mut ServiceTime, primary: &mut Primary, core: &mut Core) {
        let is_pending = core.state.applied() < Some(self.shortened_at.min(core.log.tip()));
        let Some(shard) = core.state.shard().filter(|_| self.is_due(core) && !is_pending) else { return };
        for table in Vec::from_iter(shard.swept_tables().filter(|&table| shard.needs_short_leases(table))) {
            // The hosts' notice must not count the time before it.
            time.tick(primary, core);
            self.shortened_at = primary.log(&LogEntry::ShortenLeases(table), core);
        }
    }

    /// Returns the entries that remove rows, which must be logged before any other write. Writes may be waiting for
    /// an `overflowing` table.
    pub fn advance(
        &mut self,
        overflowing: Option<TableId>,
        time: &mut ServiceTime,
        watermarks: &Watermarks,
        primary: &mut Primary,
        core: &mut Core,
    ) -> Vec<LogEntry> {
        let Some(shard) = core.state.shard() else { return Vec::new() };
        let mut removals = Vec::new();
        let (is_quiet, is_due) = (shard.applied() == core.log.tip(), core.now >= self.next_step);
        let urgent = overflowing.filter(|&table| shard.is_over_limit(table));
        self.stage = match std::mem::take(&mut self.stage) {
            Stage::Idle if urgent.is_none() && self.interrupted.is_some() => {
                self.interrupted.take().map_or(Stage::Idle, Stage::Walking)
            }
            Stage::Idle if is_due && !time.is_pending(core) => {
                self.plan(urgent, time, watermarks, primary, core)
            }
            Stage::Walking(sweep)
                if urgent.is_some_and(|it| it != sweep.table()) && self.interrupted.is_none() =>
            {
                self.interrupted = Some(sweep);
                Stage::Idle
            }
            Stage::Dating(table, tick) if tick <= shard.applied() => {
                match shard.swept_tables().any(|it| it == table) && !shard.is_limit_new(table) {
                    true => {
                        let cutoff = watermarks.cutoff(shard, table);
                        self.swept_by.insert(table, shard.expiry_basis(table, cutoff));
                        Stage::Walking(shard.begin_sweep(table, cutoff))
                    }
                    false => Stage::Idle,
                }
            }
            // A checkpoint that has fallen behind would have to hold on to the victims.
            Stage::Walking(mut sweep) if is_due && !shard.is_throttled() && !primary.is_throttled(core) => {
                self.next_step = core.now + SLICE_PAUSE;
                match shard.advance_sweep(&mut sweep) {
                    SweepState::Walking => Stage::Walking(sweep),
                    SweepState::HasVictims => Stage::with_victims(sweep, shard),
                    SweepState::Done => Stage::Idle,
                }
            }
            Stage::Fetching(sweep) | Stage::Removing(sweep) => match Stage::with_victims(sweep, shard) {
                Stage::Removing(mut sweep) if is_quiet => {
                    let cutoff = watermarks.cutoff(shard, sweep.table());
                    removals = shard.take_victims(&mut sweep, cutoff);
                    self.next_step = core.now + SLICE_PAUSE;
                    Stage::Walking(sweep)
                }
                waiting => waiting,
            },
            waiting => waiting,
        };
        match self.stage {
            Stage::Idle if urgent.is_none() && self.interrupted.is_none() && !self.is_busy => {}
            Stage::Removing(_) if is_quiet => core.wake_by(core.now),
            _ => core.wake_by(core.now + SLICE_PAUSE),
        }
        // A long sweep must not leave a long stretch of the log undated.
        if !self.needs_quiet_log() && time.is_tick_due(core) {
            time.tick(primary, core);
        }
        removals
    }

    /// Chooses the `urgent` table, or else the one that has waited longest of those that need a sweep.
    fn plan(
        &mut self,
        urgent: Option<TableId>,
        time: &mut ServiceTime,
        watermarks: &Watermarks,
        primary: &mut Primary,
        core: &mut Core,
    ) -> Stage {
        let Some(shard) = core.state.shard() else { return Stage::Idle };
        (self.next_step, self.is_busy) = (core.now + CHECK_INTERVAL, false);
        self.swept.retain(|table, _| shard.catalog().table(table.owner()).is_some());
        self.swept_by.retain(|table, _| self.swept.contains_key(table));
        let may_have_aged = |table: TableId| {
            time.is_trained(table.owner(), shard)
                || self.swept_by.get(&table)
                    != Some(&shard.expiry_basis(table, watermarks.cutoff(shard, table)))
        };
        let due = Vec::from_iter(
            shard.swept_tables().filter(|&table| self.needs_sweep(shard, table, core.now, may_have_aged)),
        );
        if due.len() > 1 {
            (self.next_step, self.is_busy) = (core.now, true);
        }
        let Some(table) = urgent.or_else(|| due.into_iter().min_by_key(|table| self.swept.get(table))) else {
            return Stage::Idle;
        };
        time.tick(primary, core);
        self.swept.insert(table, core.now);
        Stage::Dating(table, core.log.tip())
    }

    fn needs_sweep(
        &self,
        shard: &Shard,
        table: TableId,
        now: Time,
        may_have_aged: impl Fn(TableId) -> bool,
    ) -> bool {
        let ttl = shard.time_to_live(table);
        let is_time = |ttl: Duration| self.swept.get(&table).is_none_or(|&at| now - at >= ttl / SWEEPS_A_TTL);
        let has_rows = || shard.table_stats(table).is_some_and(|stats| stats.rows > 0);
        let is_postponed = shard.is_limit_new(table) || self.postponed.contains_key(&table);
        !is_postponed
            && (shard.is_over_limit(table)
                || (ttl.is_some_and(is_time) && has_rows() && may_have_aged(table)))
    }
}
