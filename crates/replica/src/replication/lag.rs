//! Whether a follower keeps up, and the throttle on writes that makes sure that it will.
//!
//! Commits wait only for the backup to *save* the log. So a learner could chase the log for ever, and
//! so could a backup that replays it, which would make the next failover arbitrarily long. A follower
//! that stays behind therefore gets to take two entries for each new one.

use embank_wire::{LogIndex, Time};

use crate::Core;
use crate::replication::message::Ack;

/// How many failure timeouts a follower may lag before writes are slowed for it.
const LAG_TIMEOUTS: u32 = 5;

pub(crate) struct Lag {
    reached: LogIndex,
    /// It keeps up if it has reached `goal` when it answers a message that was sent after `due`.
    /// Going by that, and not by when the answer comes, a long round trip is not taken for lag.
    goal: LogIndex,
    due: Time,
    behind_since: Option<Time>,
    /// Whether it had all the rows when it last reached its goal.
    was_ready: bool,
    /// The log's tip, and how far the follower was, when throttling began.
    throttle: Option<(LogIndex, LogIndex)>,
}

impl Lag {
    pub fn new(core: &Core) -> Self {
        Self {
            reached: LogIndex(0),
            goal: core.log.committed,
            due: core.now,
            behind_since: Some(core.now),
            was_ready: false,
            throttle: None,
        }
    }

    pub fn handle_ack(&mut self, ack: &Ack, core: &Core) {
        if ack.reached < std::mem::replace(&mut self.reached, ack.reached) {
            // It has got its rows, and starts to replay.
            self.throttle = None;
        }
        if ack.stamp.is_none_or(|stamp| stamp.sent < self.due) {
            return;
        }
        if ack.reached >= self.goal {
            (self.behind_since, self.throttle) = (None, None);
            self.was_ready = ack.is_whole();
        } else if core.now
            >= *self.behind_since.get_or_insert(core.now) + core.settings.failure_timeout * LAG_TIMEOUTS
        {
            self.throttle.get_or_insert((core.log.tip(), ack.reached));
        }
        (self.goal, self.due) = (core.log.committed, core.now + core.settings.heartbeat());
    }

    pub fn is_small(&self) -> bool {
        self.behind_since.is_none()
    }

    /// Whether it has the rows, and has not been behind for longer than a burst of writes explains.
    pub fn could_take_over(&self, core: &Core) -> bool {
        self.was_ready
            && self.behind_since.is_none_or(|since| core.now < since + core.settings.failure_timeout)
    }

    pub fn throttles_writes(&self, core: &Core) -> bool {
        self.throttle
            .is_some_and(|(tip, reached)| 2 * (core.log.tip().0 - tip.0) > self.reached.0 - reached.0)
    }
}
