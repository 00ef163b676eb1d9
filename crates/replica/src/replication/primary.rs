//! The primary of one epoch: it opens the epoch, commits entries, and holds the lease.
//!
//! An epoch opens in three steps. The primary waits out any lease that it granted as a backup, and
//! logs the epoch's first entry. The other holders save the log up to that entry. A coordinator, told so,
//! makes the epoch active. Only then is anything committed, or any worker answered.
//! A planned change is active from the start, and needs only the first two steps.

use std::time::Duration;

use embank_placement::{Durability, FollowerStatus, Member, Pair, Placement, RowsHeld, Waits};
use embank_planted::planted;
use embank_shard::LogEntry;
use embank_store::Record;
use embank_wire::status::Rebuild;
use embank_wire::{Epoch, Full, LogIndex, Mark, Refusal, ServerId, Time};

use crate::Core;
use crate::replication::copy::Copying;
use crate::replication::interrupted::InterruptedCopies;
use crate::replication::message::Headroom;
use crate::replication::message::Message;
use crate::replication::progress::Progress;
use crate::replication::returning::ReturnWait;
use crate::storage::state::OtherCopy;

/// The primary trusts this much of a lease, in tenths, which allows for clocks that run apart by 10%.
const LEASE_TRUSTED: u32 = 9;

/// After so many failure timeouts without a turn, a primary goes on under a new mark.
const PAUSE_TIMEOUTS: u32 = 2;
/// So it does once the wall clock has gained this much on its own, from one turn to the next.
const WALL_CLOCK_LEAP: Duration = Duration::from_secs(1);

pub(crate) struct Primary {
    pub epoch: Epoch,
    is_active: bool,
    /// A log without rows may be paired with a retiring replica on its own machine, but only to hand over.
    is_spread: bool,
    /// The epoch's first entry, once it is logged.
    start: Option<LogIndex>,
    /// When it last had a turn.
    ran_at: Time,
    /// The last reading of our clock and of the wall clock, and whether that has leapt since the last turn.
    clocks: Option<(Time, Duration)>,
    has_clock_leapt: bool,
    return_wait: ReturnWait,
    backup: Option<Progress>,
    /// The backup has no room for the rows, so it is sent only the log.
    is_backup_log_only: bool,
    /// The map says that no other server can have rows to go with the log. See [`Placement::keeps_log`].
    is_log_unclaimed: bool,
    /// It had the rows when it joined. If it loses them, the coordinators soon end the epoch.
    third: Option<Progress>,
    learner: Option<Progress>,
    /// Commits and leases need the learner too. That lasts until the epoch ends.
    awaits_learner: bool,
    /// The learner is to be the third holder, so like a new backup it gets no rows while the last one may return.
    learner_succeeds_absent: bool,
    pub interrupted: InterruptedCopies,
}

/// The fields of these names in a [report](embank_placement::ReplicaReport).
#[derive(Default)]
pub(crate) struct FollowerStatuses {
    pub backup: Option<FollowerStatus>,
    pub third: Option<FollowerStatus>,
    pub learner: Option<(Member, FollowerStatus)>,
    pub interrupted_copy: Option<Member>,
}

impl Primary {
    /// `previous` is the last active pair. The copies are those that this replica has [resigned](Self::resign) with.
    pub fn new(
        pair: Pair,
        previous: Option<Pair>,
        is_spread: bool,
        mut interrupted: InterruptedCopies,
        core: &mut Core,
    ) -> Self {
        let is_kept = |old: Member| pair.members().any(|member| member.server == old.server);
        let may_return = previous.is_some_and(|previous| !previous.members().all(is_kept));
        let mut progress = |member| Progress::new(member, pair.epoch, interrupted.copier_for(member), core);
        let (backup, third) = (pair.backup.map(&mut progress), pair.third.map(|it| progress(it.member)));
        Self {
            epoch: pair.epoch,
            is_active: false,
            is_spread,
            start: None,
            ran_at: core.now,
            clocks: None,
            has_clock_leapt: false,
            return_wait: ReturnWait::new(may_return, core),
            backup,
            is_backup_log_only: false,
            is_log_unclaimed: false,
            third,
            learner: None,
            awaits_learner: false,
            learner_succeeds_absent: false,
            interrupted,
        }
    }

    /// Takes in what can change within an epoch.
    pub fn handle_map(&mut self, placement: &Placement, core: &mut Core) {
        (self.is_active, self.is_backup_log_only) = (placement.forming.is_none(), placement.lacks_room);
        self.is_log_unclaimed = !placement.fully_replicated && !placement.keeps_log;
        self.return_wait.note_map(placement.awaits_return);
        if self.is_backup_log_only {
            // A log that starts at the beginning would give it the rows.
            core.log.anchor = core.log.anchor.max(core.log.committed.min(LogIndex(1)));
        }
        let learner = placement.learner.map(|learner| learner.member);
        if self.learner.as_ref().map(|progress| progress.member) != learner {
            let next = learner.map(|it| Progress::new(it, self.epoch, self.interrupted.copier_for(it), core));
            if let Some(former) = std::mem::replace(&mut self.learner, next) {
                self.interrupted.keep(former);
            }
            self.awaits_learner = false;
            let relieved = placement.learner.and_then(|learner| learner.relieves());
            let relieves_backup = self.backup.as_ref().is_some_and(|it| Some(it.member.server) == relieved);
            self.return_wait.note_learner(relieves_backup, core);
        }
        self.awaits_learner |= placement.learner.is_some_and(|learner| learner.is_awaited);
        self.learner_succeeds_absent = placement.learner.is_some_and(|learner| learner.relieves().is_none());
    }

    /// Ends the epoch, and tells the followers that they need not wait out the lease. Returns the unfinished copies.
    pub fn resign(mut self, core: &mut Core) -> InterruptedCopies {
        for follower in [self.backup, self.third, self.learner].into_iter().flatten() {
            core.out.send(follower.member.server, self.epoch, Message::Release);
            self.interrupted.keep(follower);
        }
        self.interrupted
    }

    pub fn handle(&mut self, from: ServerId, message: Message, core: &mut Core) {
        if let Some(progress) = self.followers().find(|progress| progress.member.server == from) {
            progress.handle(message, core);
        }
    }

    pub fn followers(&mut self) -> impl Iterator<Item = &mut Progress> {
        self.backup.iter_mut().chain(&mut self.third).chain(&mut self.learner)
    }

    /// The other members of the epoch: the backup, and then the third holder.
    fn holders(&self) -> impl Iterator<Item = &Progress> {
        self.backup.iter().chain(&self.third)
    }

    /// Those of them that keep the rows in memory.
    fn holders_with_room(&self) -> impl Iterator<Item = &Progress> {
        self.backup.iter().filter(|_| !self.is_backup_log_only).chain(&self.third)
    }

    pub fn note_wall_clock(&mut self, now: Time, wall: Duration) {
        let last = self.clocks.replace((now, wall));
        self.has_clock_leapt |= last.is_some_and(|(then, was)| wall > was + (now - then) + WALL_CLOCK_LEAP);
    }

    /// The followers that commits and leases need.
    fn awaited(&self) -> impl Iterator<Item = &Progress> {
        let awaits_learner = self.awaits_learner;
        planted!(Bug::NoWaitForLearner, let awaits_learner = false);
        self.holders().chain(self.learner.iter().filter(move |_| awaits_learner))
    }

    /// The followers whose word a read needs.
    fn grantors(&self) -> impl Iterator<Item = &Progress> {
        let most = usize::MAX;
        planted!(Bug::ThirdGrantsNoLease, let most = if self.third.is_some() { 1 } else { most });
        self.awaited().take(most)
    }

    /// Opens the epoch if it is time, and commits what all holders have saved.
    pub fn commit(&mut self, core: &mut Core) {
        // A machine that has stood still may have been resumed from a snapshot of its memory, and not for the first time.
        let has_paused = core.now > self.ran_at + core.settings.failure_timeout * PAUSE_TIMEOUTS;
        self.ran_at = core.now;
        if (std::mem::take(&mut self.has_clock_leapt) || has_paused) && self.start.is_some() {
            let seed = embank_rows::mix(core.config.mark_seed ^ self.epoch.0);
            let (_, wall) = self.clocks.unwrap_or_default();
            self.log(
                &LogEntry::Mark(Mark(embank_rows::mix(seed ^ core.now.0) ^ wall.as_nanos() as u64)),
                core,
            );
        }
        if self.start.is_none() {
            let granted_lease = core.grants.end(core.now);
            planted!(Bug::NoLeaseWait, let granted_lease = None);
            match granted_lease {
                Some(until) => core.wake_by(until),
                // So whoever finds this entry in a log knows that all earlier leases are over.
                None => {
                    let mark = Mark(embank_rows::mix(core.config.mark_seed ^ self.epoch.0));
                    self.start = Some(self.log(&LogEntry::Mark(mark), core));
                }
            }
        }
        if self.is_active && self.is_caught_up(core) {
            let saved = self.awaited().map(|follower| follower.saved).fold(core.log.saved, LogIndex::min);
            planted!(Bug::NoWaitForBackup, let saved = core.log.saved);
            planted!(Bug::NoWaitForThird, let saved = self.third.as_ref().and(self.backup.as_ref()).map_or(saved, |it| it.saved.min(core.log.saved)));
            core.log.commit(saved);
            self.release_logs(core);
        }
    }

    /// Lets each holder trim what no absent server needs.
    ///
    /// While the backup has no rows, the log since another server last had them is a second copy together with that
    /// server's disk. So it stays even if writes are refused for its room, unless the map says that there is no such server.
    fn release_logs(&mut self, core: &mut Core) {
        let Some(backup) = self.backup.as_mut().filter(|backup| backup.rows == RowsHeld::Missing) else {
            if !self.return_wait.keeps_log(core) {
                core.log.anchor = core.log.committed;
            }
            self.backup.iter_mut().for_each(|backup| backup.released = LogIndex(0));
            return;
        };
        let is_unclaimed = self.is_log_unclaimed;
        planted!(Bug::GivesUpKeptLog, let is_unclaimed = true);
        // With room to spare it stays all the same, since it may yet help a salvage.
        if is_unclaimed && (!core.headroom.disk || core.state.pauses_loads()) {
            core.log.anchor = core.log.committed;
        }
        if is_unclaimed && !backup.headroom.disk {
            // If we crash, the backup's log must still carry on from our disk.
            backup.released = match core.settings.durability {
                Durability::Memory => core.state.saved(),
                _ => core.state.applied().unwrap_or_default(),
            };
        }
    }

    pub fn log(&mut self, entry: &LogEntry, core: &mut Core) -> LogIndex {
        let index = core.log.tip().next();
        core.log.append(Record { epoch: self.epoch, index, payload: entry.encode() });
        index
    }

    /// Sends the followers what is due. `reads_waiting` is the last read that needs confirming.
    pub fn replicate(&mut self, reads_waiting: u64, core: &mut Core) {
        // So that nobody is told that it serves once its lease has run out.
        self.awaited()
            .filter_map(lease_end)
            .filter(|&end| core.now < end)
            .min()
            .inspect(|&end| core.wake_by(end));
        // A scan that began sooner could be older than an archive's present base.
        let is_open = self.is_open(core);
        let is_held_back = self.return_wait.holds_copy_back(self.learner.as_ref(), core);
        let is_last_copy = self.holders().all(|holder| holder.rows == RowsHeld::Missing);
        let copying = |may_copy| match (may_copy, is_last_copy) {
            (false, _) => Copying::HeldBack,
            (true, false) => Copying::Spare,
            (true, true) => Copying::LastCopy,
        };
        let without_rows = self.holders().chain(&self.learner).filter(|it| it.rows == RowsHeld::Missing);
        self.interrupted.review(without_rows.filter_map(Progress::rows_left).min(), core);
        if let Some(backup) = &mut self.backup {
            // One of the two is enough, and two copies would each go at half the pace.
            let is_overtaken = self.learner.as_ref().is_some_and(|it| it.resumes_ahead_of(backup, core));
            let is_due = !self.is_backup_log_only && !is_held_back && !is_overtaken;
            let needs_copy = if backup.is_archive { is_open } else { is_due };
            backup.advance(copying(self.is_active && needs_copy), reads_waiting, core);
        }
        if let Some(third) = &mut self.third {
            third.advance(copying(is_open), reads_waiting, core);
        }
        if let Some(learner) = &mut self.learner {
            let waits = self.learner_succeeds_absent && is_held_back && !learner.is_being_copied_to();
            if waits {
                // Two holders have the rows, so a log without any would only fill this server's disk.
                learner.released = core.state.applied().unwrap_or_default();
            }
            learner.advance(
                copying(self.is_active && !waits),
                if self.awaits_learner { reads_waiting } else { 0 },
                core,
            );
        }
    }

    /// Whether a primary that is an archive should load its rows. If the backup has some, it only passes on its log and
    /// is then relieved, which spares its server's memory.
    pub fn needs_own_rows(&self) -> bool {
        let cannot_relieve =
            |it: &Progress| it.rows == RowsHeld::Missing || it.is_archive || it.has_unreadable_rows;
        self.backup.as_ref().is_none_or(|it| it.sent().is_some() && cannot_relieve(it))
    }

    /// Whether the rows hold all that any primary has acknowledged.
    pub fn is_open(&self, core: &Core) -> bool {
        let applied = core.state.shard().map(|shard| shard.applied());
        self.is_active && self.is_spread && self.start.is_some() && applied >= self.start
    }

    /// Whether no other primary can have committed anything yet, going by the clock.
    pub fn has_lease(&self, core: &Core) -> bool {
        self.grantors().all(|follower| lease_end(follower).is_some_and(|end| core.now < end))
    }

    /// Whether no other primary had committed anything when read number `read` arrived, by the
    /// followers' word.
    pub fn has_confirmed(&self, read: u64) -> bool {
        self.grantors().all(|follower| follower.stamp.is_some_and(|stamp| stamp.reads >= read))
    }

    /// Whether writes must wait for a follower to catch up, or for a holder to save its rows or to get a new base.
    pub fn is_throttled(&self, core: &Core) -> bool {
        let is_moving = |it: &Progress| !it.is_silent(core) && !it.is_stuck(core) && !it.has_unreadable_rows;
        core.state.is_flush_overdue()
            || self.holders().any(|it| (it.is_flush_overdue || it.is_base_overdue(core)) && is_moving(it))
            || self.holders().chain(&self.learner).any(|it| it.lag.throttles_writes(core) && is_moving(it))
    }

    /// Refuses if any holder is short of memory or disk.
    pub fn check_headroom(&self, core: &Core) -> Result<(), Refusal> {
        let backup = self.backup.iter().map(|backup| {
            let memory = backup.headroom.memory || self.is_backup_log_only;
            (backup.member.server, Headroom { memory, ..backup.headroom })
        });
        let learner = self.learner.iter().filter(|_| self.awaits_learner);
        let others = self.third.iter().chain(learner).map(|it| (it.member.server, it.headroom));
        for (server, Headroom { memory, disk }) in
            backup.chain(others).chain([(core.me.server, core.headroom)])
        {
            if !memory {
                return Err(Refusal::Full(Full::Memory(server)));
            }
            if !disk {
                return Err(Refusal::Full(Full::Disk(server)));
            }
        }
        Ok(())
    }

    /// Refuses the rows of a restore or an import while any holder keeps its disk for other writes.
    pub fn check_room_for_loads(&self, core: &Core) -> Result<(), Refusal> {
        if let Some(holder) = self.holders().find(|it| it.pauses_loads) {
            return Err(Refusal::Full(Full::Disk(holder.member.server)));
        }
        if core.state.pauses_loads() {
            return Err(Refusal::Full(Full::Disk(core.me.server)));
        }
        Ok(())
    }

    /// The holder whose rows may grow the least, and by how much.
    pub fn least_spare_memory(&self, core: &Core) -> (u64, ServerId) {
        let others = self.holders_with_room().map(|holder| (holder.spare_bytes, holder.member.server));
        others.fold((core.spare_bytes(), core.me.server), Ord::min)
    }

    /// The best copy that another holder has, for when our own reads fail.
    pub fn other_copy(&self, core: &Core) -> OtherCopy {
        let copy_of = |it: &Progress| {
            let could_take_over =
                it.rows == RowsHeld::Ready && !it.has_unreadable_rows && !it.is_silent(core);
            OtherCopy::of_partner(self.is_active && could_take_over, it.mender.is_partner_whole())
        };
        self.holders().map(copy_of).max().unwrap_or(OtherCopy::Absent)
    }

    /// The other holders, and how far each has saved the log.
    pub fn saved_by_holders(&self) -> impl Iterator<Item = (ServerId, LogIndex)> {
        self.holders().map(|holder| (holder.member.server, holder.saved))
    }

    /// How much of the log the other holders' spare memory allows for. One that has yet to get its rows is not waited for.
    pub fn counted_by_holders(&self) -> Option<LogIndex> {
        self.holders().filter(|holder| holder.rows == RowsHeld::Ready).map(Progress::counted).min()
    }

    /// The followers that are getting anywhere have been sent the log up to here.
    pub fn sent_to_all(&self, core: &Core) -> LogIndex {
        let moving = self.holders().chain(&self.learner).filter(|progress| !progress.is_stuck(core));
        moving.map(|progress| progress.sent().unwrap_or(progress.saved)).fold(core.log.tip(), LogIndex::min)
    }

    /// What the backup, or else the third holder, has to do before it could take over at once.
    pub fn rebuild(&self) -> Option<Rebuild> {
        self.holders().find_map(|holder| holder.estimator.latest)
    }

    /// How it has waited for the backup, the third holder and the learner.
    pub fn follower_waits(&self, now: Time) -> [Waits; 3] {
        [&self.backup, &self.third, &self.learner]
            .map(|it| it.as_ref().map(|it| it.wait_timer.waits(now)).unwrap_or_default())
    }

    /// What to tell the coordinators about the followers.
    pub fn follower_statuses(&self, core: &Core) -> FollowerStatuses {
        let status = |is_stalled, is_caught_up| match (is_stalled, is_caught_up) {
            (true, _) => FollowerStatus::Stalled,
            (false, true) => FollowerStatus::CaughtUp,
            (false, false) => FollowerStatus::Behind,
        };
        let of_holder = |it: Option<&Progress>| {
            status(it.is_some_and(|it| it.is_silent(core) || it.is_stuck(core)), self.is_caught_up(core))
        };
        let learner = self.learner.as_ref().map(|it| {
            let is_level = self.awaits_learner
                && it.knows_it_is_awaited
                && self.start.is_some_and(|start| it.saved >= start.max(core.log.committed));
            match status(it.is_stuck(core) || (self.awaits_learner && it.is_silent(core)), it.keeps_up()) {
                FollowerStatus::CaughtUp if is_level => (it.member, FollowerStatus::Level),
                status => (it.member, status),
            }
        });
        let third = self.third.as_ref().map(|third| of_holder(Some(third)));
        let interrupted_copy = self.interrupted.best();
        FollowerStatuses { backup: Some(of_holder(self.backup.as_ref())), third, learner, interrupted_copy }
    }

    pub fn check_invariants(&self, core: &Core) {
        self.holders().chain(&self.learner).for_each(|progress| progress.check_invariants(core));
        let has_begun = core.log.outline.tip.epoch == self.epoch;
        assert_eq!(has_begun, self.start.is_some(), "only this primary logs in its epoch");
    }

    /// Whether all holders have saved the epoch's first entry.
    fn is_caught_up(&self, core: &Core) -> bool {
        let saved = self.holders().map(|holder| holder.saved).fold(core.log.saved, LogIndex::min);
        self.start.is_some_and(|start| saved >= start)
    }
}

fn lease_end(follower: &Progress) -> Option<Time> {
    follower.stamp.map(|stamp| stamp.sent + stamp.lease * LEASE_TRUSTED / 10)
}
