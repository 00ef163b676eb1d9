//! A copy of the rows goes on where it stopped, as long as both of its ends keep running and the primary stays.
//!
//! A receiver that is paused or cut off soon loses its place in the map. Its primary then keeps the scan and the log for
//! a while, and the receiver keeps what has arrived. If that is further on than any copy since, the primary tells the
//! coordinators, who take the receiver back as the learner.
//!
//! None of this is a new way to get rows. No two scans share a [`CopyId`], a scan's chunks are taken only in order, and
//! the receiver's log is compared with the primary's like any follower's. If either end has lost its part, the copy starts again.

use embank_placement::{Member, RowsHeld};
use embank_wire::{LogIndex, ServerId, Time};

use crate::Core;
use crate::replication::copy::Copier;
use crate::replication::message::CopyId;
use crate::replication::progress::Progress;

/// For how many failure timeouts either end waits for the other.
const KEPT_TIMEOUTS: u32 = 60;
/// Each has up to a window of chunks in memory.
const MOST_KEPT: usize = 2;

/// A primary's copies to servers that are no longer its followers. Those that are most worth finishing come first.
#[derive(Default)]
pub(crate) struct InterruptedCopies(Vec<InterruptedCopy>);

struct InterruptedCopy {
    to: Member,
    /// Otherwise it is an archive's next base.
    is_first: bool,
    copier: Copier,
}

impl InterruptedCopies {
    /// Keeps the copy to a follower that has left, if it has taken any of one.
    pub fn keep(&mut self, follower: Progress) {
        let (to, is_first) = (follower.member, follower.rows == RowsHeld::Missing);
        let copier = follower.into_copier();
        if copier.last_taken().is_none() {
            return;
        }
        self.0.push(InterruptedCopy { to, is_first, copier });
        self.0.sort_by_key(|it| (!it.is_first, it.copier.rows_left()));
        self.0.truncate(MOST_KEPT);
    }

    /// The copier for a new follower.
    pub fn copier_for(&mut self, follower: Member) -> Copier {
        let kept = self.0.iter().position(|it| it.to == follower);
        kept.map(|at| self.0.remove(at).copier.resumed()).unwrap_or_default()
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }

    /// Forgets those that are too old, whose rows or log have gone, or that have been overtaken by a `rival`: a present
    /// follower's first copy with so many rows left. Call it in each turn.
    pub fn review(&mut self, rival: Option<u64>, core: &Core) {
        let may_go_on = |(at, saved): (Time, LogIndex)| {
            core.now < at + core.settings.failure_timeout * KEPT_TIMEOUTS && saved >= core.log.base()
        };
        self.0.retain(|it| {
            let is_overtaken = it.is_first && rival.is_some() && rival <= it.copier.rows_left();
            !is_overtaken && core.state.shard().is_some() && it.copier.last_taken().is_some_and(may_go_on)
        });
    }

    /// The log after this entry is kept for them, unless the disk needs its room.
    pub fn log_kept_after(&self, core: &Core) -> Option<LogIndex> {
        let saved = self.0.iter().filter_map(|it| it.copier.last_taken()).map(|(_, saved)| saved);
        saved.min().filter(|_| core.headroom.disk && !core.state.pauses_loads())
    }

    /// The receiver that is nearest to having the rows.
    pub fn best(&self) -> Option<Member> {
        self.0.first().filter(|it| it.is_first).map(|it| it.to)
    }
}

/// How far a receiver has come with the latest copy that it has heard of. It outlives the epoch.
#[derive(Default)]
pub(crate) struct IncomingCopy {
    pub id: CopyId,
    /// How many chunks have come, and where the scan ended if the last has.
    pub chunks: u64,
    pub end: Option<LogIndex>,
    sender: Option<ServerId>,
    /// Since when the map has not named this server.
    unnamed_since: Option<Time>,
}

impl IncomingCopy {
    pub fn begin(&mut self, id: CopyId, sender: ServerId) {
        *self = Self { id, sender: Some(sender), unnamed_since: self.unnamed_since, ..Self::default() };
    }

    pub fn is_from(&self, server: ServerId) -> bool {
        self.sender == Some(server)
    }

    /// Notes whether the map names this server as a follower.
    pub fn note_map(&mut self, now: Time, follows: bool) {
        self.unnamed_since = (!follows).then(|| self.unnamed_since.unwrap_or(now));
    }

    /// Whether what has arrived should be given up, because nobody asks for it, and it is old or in the way.
    pub fn is_forsaken(&self, core: &Core) -> bool {
        let is_old = |since| core.now >= since + core.settings.failure_timeout * KEPT_TIMEOUTS;
        self.unnamed_since.is_some_and(|since| is_old(since) || !core.headroom.memory || !core.headroom.disk)
    }
}
