//! Who holds one shard, and the two ways from one epoch to the next.

use embank_wire::{Epoch, LogIndex, ServerId, ThirdRole};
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
    /// The last epoch that was allowed to commit. All its members logged every committed entry.
    pub active: Option<Pair>,
    /// Its intended successor, which commits and serves nothing until it is made active.
    pub forming: Option<Pair>,
    /// A further copy that catches up in the background, in order to take a holder's place or to become the third.
    pub learner: Option<Learner>,
    /// All holders have the rows and have caught up with the log, or did when they last reported.
    pub fully_replicated: bool,
    /// The backup has no room for the rows, so it takes only the log.
    pub lacks_room: bool,
    /// A loss was accepted with no rows left anywhere, so the forming primary starts an empty shard.
    pub from_scratch: bool,
    /// The shard is not fully replicated, and another server may have rows that its log carries on from. So while the
    /// backup has no rows, both holders keep that log, even on a full disk: with those rows it is the second copy.
    pub keeps_log: bool,
    /// The primary of the epoch before, if the active one came by a [switch](Self::switch) and its holders are not yet
    /// known to have its first entry. Until they hear of it, that epoch goes on.
    pub switched_from: Option<ServerId>,
    /// A loss was accepted, and the forming primary goes back to its [former](crate::FormerRows) rows.
    pub from_former: bool,
    /// The shard is short of a copy, and a former holder is restarting with its rows. So the primary keeps the log for
    /// that server, and for a while sends no rows to another.
    #[serde(default)]
    pub awaits_return: bool,
}

/// The members of one epoch: a pair, and a third holder in a cluster that tolerates two losses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Pair {
    /// No other pair ever has this epoch.
    pub epoch: Epoch,
    /// Orders the log and serves workers.
    pub primary: Member,
    /// Must log an entry before it commits. Absent only where `min_copies` is 1.
    pub backup: Option<Member>,
    /// Commits and leases need it as they need the backup. It joins only with the rows, so it is absent for a while
    /// after each loss.
    pub third: Option<Third>,
}

/// A shard's third holder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Third {
    /// Where it is.
    pub member: Member,
    /// What it keeps.
    pub role: ThirdRole,
}

/// A further copy. No commit waits for it until it has caught up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Learner {
    /// Where it is.
    pub member: Member,
    /// The holder that it is to relieve. One that is to become the third holder names its own server.
    pub replaces: ServerId,
    /// From now until the epoch ends, commits and leases need it as they need the backup.
    pub is_awaited: bool,
    /// It is to be the archive, so it keeps only files from the start.
    pub is_archive: bool,
}

impl Learner {
    /// A learner that has yet to catch up.
    pub fn new(member: Member, replaces: ServerId) -> Self {
        Self { member, replaces, is_awaited: false, is_archive: false }
    }

    /// One that is to become the third holder in this `role`, and so relieves nobody.
    pub fn third(member: Member, role: ThirdRole) -> Self {
        Self { is_archive: role == ThirdRole::Archive, ..Self::new(member, member.server) }
    }

    /// What it will be, if it joins as the third holder.
    pub fn as_third(&self) -> Third {
        Third {
            member: self.member,
            role: if self.is_archive { ThirdRole::Archive } else { ThirdRole::Copy },
        }
    }

    /// The holder that leaves when this one joins, if any does.
    pub fn relieves(&self) -> Option<ServerId> {
        Some(self.replaces).filter(|&server| server != self.member.server)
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

    /// Whether the holders are two or more, and all have had all of it.
    pub(crate) fn has_had_two_copies(&self) -> bool {
        self.fully_replicated && self.active.is_some_and(|pair| pair.backup.is_some())
    }

    /// Whether the newest epoch has a third holder.
    pub fn has_third(&self) -> bool {
        self.newest().is_some_and(|pair| pair.third.is_some())
    }

    /// Whether `member` is to keep only files, as the newest epoch's third holder or as the learner.
    pub fn is_archive(&self, member: Member) -> bool {
        self.newest().and_then(|pair| pair.archive()) == Some(member)
            || self.learner.is_some_and(|learner| learner.member == member && learner.is_archive)
    }

    /// The backup, if it has no room for the rows.
    pub fn log_only_backup(&self) -> Option<Member> {
        self.newest()?.backup.filter(|_| self.lacks_room)
    }

    /// Proposes the next epoch. `primary` must be one that [`crate::eligibility`] allows.
    pub fn form(&mut self, primary: Member, backup: Option<Member>) {
        self.form_with_third(primary, backup, None);
    }

    /// The same, for an epoch that may have a third holder.
    pub fn form_with_third(&mut self, primary: Member, backup: Option<Member>, third: Option<Third>) {
        self.forming = Some(Pair { epoch: self.epoch().next(), primary, backup, third });
        self.learner = None;
        (self.fully_replicated, self.lacks_room, self.from_scratch, self.from_former) = Default::default();
    }

    /// Notes that the newest epoch's primary has reported that its followers have caught up. A forming one may then commit.
    pub fn activate(&mut self) {
        self.active = self.forming.take().or(self.active);
        (self.from_scratch, self.from_former, self.switched_from) = (false, false, None);
    }

    /// Whether all members of the newest epoch are known to have its first entry.
    pub fn is_settled(&self) -> bool {
        self.forming.is_none() && self.switched_from.is_none()
    }

    /// Makes the next epoch active at once, with the members of `next`, so that a planned change needs no coordinator
    /// after this.
    ///
    /// The present epoch must be settled. Each new member must have all that it has committed, and be needed for its
    /// commits and leases: that holds for its members, and for a learner that is reported level. And one of them must be
    /// its primary, whose lease could otherwise outlast the restarts of them all.
    pub fn switch(&mut self, next: Pair) {
        let before = self.active.filter(|_| self.is_settled()).expect("only a settled epoch is switched");
        let pair = Pair { epoch: before.epoch.next(), ..next };
        assert!(pair.members().any(|member| member == before.primary), "a switch keeps the primary's copy");
        (self.active, self.switched_from) = (Some(pair), Some(before.primary.server));
        (self.learner, self.fully_replicated) = (None, false);
        self.lacks_room &= pair.backup == before.backup;
    }

    /// Gives up the learner. If commits wait for it, that takes a new epoch.
    pub fn drop_learner(&mut self) {
        if let (Some(Learner { is_awaited: true, .. }), Some(pair)) = (self.learner.take(), self.active) {
            self.switch(pair);
        }
    }

    /// The primary of the epoch before, while it may not have heard that it has handed the shard over.
    pub(crate) fn outgoing_primary(&self) -> Option<Member> {
        self.active?.followers().find(|follower| Some(follower.server) == self.switched_from)
    }
}

impl Pair {
    /// The primary, then the backup, then the third holder.
    pub fn members(&self) -> impl Iterator<Item = Member> + use<> {
        std::iter::once(self.primary).chain(self.followers())
    }

    /// The backup, then the third holder.
    pub fn followers(&self) -> impl Iterator<Item = Member> + use<> {
        self.backup.into_iter().chain(self.third.map(|third| third.member))
    }

    /// The third holder, if it keeps only files.
    pub fn archive(&self) -> Option<Member> {
        self.third.filter(|third| third.role == ThirdRole::Archive).map(|third| third.member)
    }

    /// The same members, with this one of two followers as the third holder in that `role`.
    pub fn with_third(self, follower: Member, role: ThirdRole) -> Self {
        Self { third: Some(Third { member: follower, role }), ..self.without(follower) }
    }

    /// The same members, after `follower` and the primary have changed places.
    pub fn led_by(self, follower: Member) -> Self {
        Self { primary: follower, ..self.replacing(follower.server, self.primary) }
    }

    /// The members after `newcomer` has taken the place of the follower on the server `leaves`.
    pub fn replacing(self, leaves: ServerId, newcomer: Member) -> Self {
        let in_place_of = |member: Member| if member.server == leaves { newcomer } else { member };
        let third = self.third.map(|third| Third { member: in_place_of(third.member), ..third });
        Self { backup: self.backup.map(in_place_of), third, ..self }
    }

    /// The two members that are left of three, without the follower `leaves`.
    pub fn without(self, leaves: Member) -> Self {
        Self { backup: self.followers().find(|&follower| follower != leaves), third: None, ..self }
    }
}
