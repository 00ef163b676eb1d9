//! Decides whose entry the primary logs next.
//!
//! Three sources want the log, and are asked in this order in each turn: the sweep, the rounds that are due, and the
//! queue of other writes. Each makes an [`Offer`], and [`Scheduler::blocker`] alone says whether it has to wait.
//!
//! The rule for fairness: a removal picks its rows from the applied state, so it needs a *quiet* log, of which all is
//! applied. Once a sweep has its victims, or a deletion is at the head of the queue, everything else waits for it.
//! But of two deletions in a row, the second lets sweeps and rounds go first.

use embank_shard::{LogEntry, Shard};
use embank_wire::{JobId, LogIndex};

use super::growth::PendingGrowth;
use crate::Core;
use crate::replication::primary::Primary;
use crate::retention::overflow::Overflow;

/// What a source would log.
#[derive(Clone, Copy)]
pub(crate) enum Offer<'a> {
    /// The sweep's next step, which may remove rows.
    Sweep,
    Round(JobId),
    /// The head of the queue.
    Queued(&'a LogEntry),
}

/// Why an offer has to wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Blocker {
    /// Too much of the log is uncommitted.
    Uncommitted,
    /// A fence is not applied yet, and generations are checked against the applied state.
    Fence,
    /// A follower has to catch up, or a holder has to save its rows.
    Throttled,
    Sweep,
    Deletion,
    /// A checkpoint needs a moment to catch up. That is no reason to have rows sent twice.
    Checkpoint,
    /// A table is far over its limit, and eviction has to catch up.
    Overflow,
}

/// What the sources are waiting for.
#[derive(Clone, Copy)]
pub(crate) struct Demands {
    /// The size of the writes that are logged and not yet answered.
    pub uncommitted_bytes: usize,
    pub sweep_has_victims: bool,
    pub is_deletion_next: bool,
}

#[derive(Default)]
pub(crate) struct Scheduler {
    pub overflow: Overflow,
    pub growth: PendingGrowth,
    /// The last [`LogEntry::Fence`].
    last_fence: LogIndex,
    /// Whether the latest write in the log is a deletion.
    has_just_deleted: bool,
}

impl Scheduler {
    pub fn blocker(
        &self,
        offer: Offer<'_>,
        demands: Demands,
        primary: &Primary,
        core: &Core,
    ) -> Option<Blocker> {
        let is_deletions_turn = demands.is_deletion_next && !self.has_just_deleted;
        let (yields_to_deletion, changes_rows, is_admitted) = match offer {
            // Its walk takes no room in the log, and its victims are all that the others wait for.
            Offer::Sweep => {
                return (is_deletions_turn && !demands.sweep_has_victims).then_some(Blocker::Deletion);
            }
            Offer::Round(job) => (is_deletions_turn, true, self.overflow.admits(Some(job))),
            Offer::Queued(LogEntry::Push(_)) => (false, true, self.overflow.admits(None)),
            Offer::Queued(entry) => (false, matches!(entry, LogEntry::Delete(_)), true),
        };
        let (shard, tip) = (core.state.shard(), core.log.tip());
        let is_quiet = shard.is_some_and(|shard| shard.applied() == tip);
        if demands.uncommitted_bytes >= core.queue_limit(core.config.uncommitted_bytes) {
            Some(Blocker::Uncommitted)
        } else if core.state.applied() < Some(self.last_fence.min(tip)) {
            Some(Blocker::Fence)
        } else if primary.is_throttled(core) {
            Some(Blocker::Throttled)
        } else if demands.sweep_has_victims {
            Some(Blocker::Sweep)
        } else if yields_to_deletion || (demands.is_deletion_next && !is_quiet) {
            Some(Blocker::Deletion)
        } else if changes_rows && shard.is_some_and(Shard::is_throttled) {
            Some(Blocker::Checkpoint)
        } else if !is_admitted {
            Some(Blocker::Overflow)
        } else {
            None
        }
    }

    /// Notes a write that is about to be logged at `index`.
    pub fn note(&mut self, index: LogIndex, entry: &LogEntry, shard: &Shard) {
        self.has_just_deleted = matches!(entry, LogEntry::Delete(_));
        if let LogEntry::Fence(_) | LogEntry::Supersede { .. } = entry {
            self.last_fence = index;
        }
        self.overflow.note(index, entry, shard);
    }

    /// Forgets the log that it knew, which may be gone after an accepted loss.
    pub fn end_history(&mut self) {
        self.overflow = Overflow::default();
        self.last_fence = LogIndex(0);
    }
}
