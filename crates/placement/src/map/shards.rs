//! Who holds one shard, and the two ways from one epoch to the next.

use embank_wire::{Epoch, LogIndex, ServerId};
use serde::{Deserialize, Serialize};

use super::servers::Member;

/// A log entry's identity. Two logs that share one are equal up to it. Ordered by epoch first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Position {
    /// The epoch whose primary logged the entry.
    pub epoch: Epoch,
    /// Its place in the log.
    pub index: LogIndex,
}

/// Who holds one shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Placement {
    /// The last epoch that was allowed to commit. Both its members logged every committed entry.
    pub active: Option<Pair>,
    /// Its intended successor, which commits and serves nothing until it is made active.
    pub forming: Option<Pair>,
    /// A third copy that catches up in the background, in order to take a holder's place.
    pub learner: Option<Learner>,
    /// Both holders have the rows and have caught up with the log, or did when they last reported.
    pub fully_replicated: bool,
    /// The backup has no room for the rows, so it takes only the log.
    pub lacks_room: bool,
    /// A loss was accepted with no rows left anywhere, so the forming primary starts an empty shard.
    pub from_scratch: bool,
    /// The backup lacks room, and another server may have rows that its log carries on from. So the primary keeps that
    /// log until writes need its room: without it, those rows can only be replaced.
    pub keeps_log: bool,
    /// The primary of the epoch before, if the active one came by a [switch](Self::switch) and its holders are not yet
    /// known to have its first entry. Until they hear of it, that epoch goes on.
    pub switched_from: Option<ServerId>,
    /// A loss was accepted, and the forming primary goes back to its [former](crate::FormerRows) rows.
    pub from_former: bool,
}

/// The members of one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Pair {
    /// No other pair ever has this epoch.
    pub epoch: Epoch,
    /// Orders the log and serves workers.
    pub primary: Member,
    /// Must log an entry before it commits. Absent only where `min_copies` is 1.
    pub backup: Option<Member>,
}

/// A third copy. No commit waits for it until it has caught up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Learner {
    /// Where it is.
    pub member: Member,
    /// The holder that it is to relieve.
    pub replaces: ServerId,
    /// From now until the epoch ends, commits and leases need it as they need the backup.
    pub is_awaited: bool,
}

impl Learner {
    /// One that has yet to catch up.
    pub fn new(member: Member, replaces: ServerId) -> Self {
        Self { member, replaces, is_awaited: false }
    }
}

impl Placement {
    /// The pair that servers should obey: the forming one, or else the active one.
    pub fn newest(&self) -> Option<Pair> {
        self.forming.or(self.active)
    }

    /// The highest epoch given out so far.
    pub fn epoch(&self) -> Epoch {
        self.newest().map_or(Epoch::default(), |pair| pair.epoch)
    }

    /// The newest pair's members, and the learner.
    pub fn members(&self) -> impl Iterator<Item = Member> + use<> {
        let pair = self.newest().into_iter().flat_map(|pair| pair.members());
        pair.chain(self.learner.map(|learner| learner.member))
    }

    /// Whether the holders are two, and both have had all of it.
    pub(crate) fn has_had_two_copies(&self) -> bool {
        self.fully_replicated && self.active.is_some_and(|pair| pair.backup.is_some())
    }

    /// The backup, if it has no room for the rows.
    pub fn log_only_backup(&self) -> Option<Member> {
        self.newest()?.backup.filter(|_| self.lacks_room)
    }

    /// Proposes the next epoch. `primary` must be one that [`crate::eligibility`] allows.
    pub fn form(&mut self, primary: Member, backup: Option<Member>) {
        self.forming = Some(Pair { epoch: self.epoch().next(), primary, backup });
        self.learner = None;
        (self.fully_replicated, self.lacks_room, self.from_scratch, self.from_former) = Default::default();
    }

    /// Notes that the newest epoch's primary has reported that its backup has caught up. A forming one may then commit.
    pub fn activate(&mut self) {
        self.active = self.forming.take().or(self.active);
        (self.from_scratch, self.from_former, self.switched_from) = (false, false, None);
    }

    /// Whether both members of the newest epoch are known to have its first entry.
    pub fn is_settled(&self) -> bool {
        self.forming.is_none() && self.switched_from.is_none()
    }

    /// Makes the next epoch active at once, so that a planned change needs no coordinator after this.
    ///
    /// The present epoch must be settled. Each of the two must have all that it has committed, and be needed for its
    /// commits and leases: that holds for its members, and for a learner that is reported level. And one of them must be
    /// its primary, whose lease could otherwise outlast the restarts of both.
    pub fn switch(&mut self, primary: Member, backup: Option<Member>) {
        let before = self.active.filter(|_| self.is_settled()).expect("only a settled epoch is switched");
        let pair = Pair { epoch: before.epoch.next(), primary, backup };
        assert!(pair.members().any(|member| member == before.primary), "a switch keeps the primary's copy");
        (self.active, self.switched_from) = (Some(pair), Some(before.primary.server));
        (self.learner, self.fully_replicated) = (None, false);
        self.lacks_room &= backup == before.backup;
    }

    /// Gives up the learner. If commits wait for it, that takes a new epoch.
    pub fn drop_learner(&mut self) {
        if let (Some(Learner { is_awaited: true, .. }), Some(pair)) = (self.learner.take(), self.active) {
            self.switch(pair.primary, pair.backup);
        }
    }
}

impl Pair {
    /// The primary, then the backup.
    pub fn members(&self) -> impl Iterator<Item = Member> + use<> {
        std::iter::once(self.primary).chain(self.backup)
    }
}
