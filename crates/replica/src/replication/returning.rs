//! How long a primary holds back a copy of the rows for a former holder, which needs only the log that it missed.
//!
//! The shard is a copy short meanwhile. So each wait is in proportion to the copy that it would save, and a wrong
//! guess costs little.
//!
//! - If nothing is known of the server, the wait is half as long as the copy would take.
//! - While the coordinators say that it is [restarting](embank_placement::Placement::awaits_return), the wait goes on.
//! - So it does once such a server is the learner, for as long as it has its rows and gains on the log. Its disk is then
//!   a second copy, even while the rows are still loading. One that was only paused or cut off has nothing to load, and may
//!   be unwell, so it races the copy.

use std::time::Duration;

use embank_placement::RowsHeld;
use embank_planted::planted;
use embank_wire::{LogIndex, Time};

use crate::Core;
use crate::interface::time_for;
use crate::replication::progress::Progress;

/// The most failure timeouts for which a copy waits for a server of which nothing is known.
const UNHEARD_TIMEOUTS: u32 = 10;
/// No wait lasts longer than so many copies at the highest pace, or so many failure timeouts. A server whose start
/// hangs would otherwise be waited for without end.
const MOST_COPY_TIMES: u32 = 100;
const MOST_TIMEOUTS: u32 = 900;
/// A learner must gain on the log in each span of so many failure timeouts. Loading keeps its disk busy, so a single
/// sync may take a second.
const GAIN_TIMEOUTS: u32 = 5;

pub(crate) struct ReturnWait {
    began: Time,
    unheard_until: Time,
    /// Whether the map says that a former holder is restarting, and whether it has since the last such learner came.
    is_restarting: bool,
    was_restarting: bool,
    /// Present while the learner is one that would relieve the backup after that.
    catch_up: Option<CatchUp>,
}

/// Whether a learner gains on the log.
struct CatchUp {
    due: Time,
    /// The log's tip at the last judgement, and by how many entries the learner was behind, if it had answered.
    tip: LogIndex,
    behind: Option<u64>,
    is_gaining: bool,
}

impl ReturnWait {
    /// For a new epoch, which lacks a holder of the last if that one `may_return`.
    pub fn new(may_return: bool, core: &Core) -> Self {
        let delay = (copy_time(core) / 2).min(core.settings.failure_timeout * UNHEARD_TIMEOUTS);
        let unheard_until = core.now + if may_return { delay } else { Duration::ZERO };
        Self { began: core.now, unheard_until, is_restarting: false, was_restarting: false, catch_up: None }
    }

    /// Takes the map's word on whether a former holder `is_restarting`.
    pub fn note_map(&mut self, is_restarting: bool) {
        self.is_restarting = is_restarting;
        self.was_restarting |= is_restarting;
    }

    /// Takes a new learner, or none. It counts only if it `relieves_backup`, and one restart excuses only one learner.
    pub fn note_learner(&mut self, relieves_backup: bool, core: &Core) {
        let due = core.now + core.settings.failure_timeout * GAIN_TIMEOUTS;
        self.catch_up = (relieves_backup && std::mem::take(&mut self.was_restarting)).then_some(CatchUp {
            due,
            tip: core.log.tip(),
            behind: None,
            is_gaining: true,
        });
    }

    /// Whether the log since the last whole epoch is still wanted for a server that has yet to become the learner.
    pub fn keeps_log(&self, core: &Core) -> bool {
        self.is_restarting && !self.has_run_out(core)
    }

    /// Whether the server that takes the former holder's place should get no rows now. Call it in each turn.
    pub fn holds_copy_back(&mut self, learner: Option<&Progress>, core: &Core) -> bool {
        let is_catching_up =
            self.catch_up.as_mut().zip(learner).is_some_and(|(catch_up, it)| catch_up.goes_well(it, core));
        core.now < self.unheard_until || ((self.is_restarting || is_catching_up) && !self.has_run_out(core))
    }

    fn has_run_out(&self, core: &Core) -> bool {
        planted!(Bug::WaitsForeverForRestart, return false);
        let longest = copy_time(core).saturating_mul(MOST_COPY_TIMES);
        core.now >= self.began + longest.min(core.settings.failure_timeout * MOST_TIMEOUTS)
    }
}

impl CatchUp {
    fn goes_well(&mut self, learner: &Progress, core: &Core) -> bool {
        let behind = learner.sent().map(|_| core.log.tip().0 - learner.saved.0);
        self.behind = self.behind.or(behind);
        if core.now >= self.due {
            self.is_gaining = behind.is_some() && (learner.saved >= self.tip || behind < self.behind);
            self.due = core.now + core.settings.failure_timeout * GAIN_TIMEOUTS;
            (self.tip, self.behind) = (core.log.tip(), behind);
        }
        let has_rows = learner.rows != RowsHeld::Missing && !learner.has_unreadable_rows;
        let could_be_whole = has_rows && learner.headroom.memory;
        self.is_gaining && (behind.is_none() || could_be_whole)
    }
}

/// How long the copy to a new backup will take at least.
fn copy_time(core: &Core) -> Duration {
    let bytes = core.state.shard().map_or(0, |shard| shard.rows_bytes());
    time_for(bytes as usize, core.config.copy_bytes_per_s)
}
