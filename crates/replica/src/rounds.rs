//! The rounds that are open on a primary: one for each job that is in the middle of a step.
//!
//! A part is *staged* here: checked and kept in memory, but neither logged nor acknowledged. So nothing here is
//! replicated, and any part may be dropped, since its host sends it again. Parts stay out of the queue of writes,
//! where one that waits for another host would hold up everybody. No timer ends a synchronous round.

use std::collections::BTreeMap;
use std::time::Duration;

use embank_shard::Shard;
use embank_wire::{JobId, LogIndex, Part, Push, Refusal, ReplyBody, Sequence, Time, WriterId};

use crate::Core;
use crate::caller::Caller;
use crate::interface::{ConnectionId, Outbox};
use crate::open_round::{LONGEST_TIMER, Member, OpenRound, StagedPart, tag_of};
use crate::primary::Primary;

/// How often the hosts of an open round are told whom it waits for.
const NOTICE_INTERVAL: Duration = Duration::from_secs(1);
/// A free-running host's usual step is a moving average over about so many.
const STEPS_AVERAGED: u32 = 4;

#[derive(Default)]
pub(crate) struct Rounds {
    open: BTreeMap<JobId, OpenRound>,
    /// The job and host of each writer that has staged parts.
    staged: BTreeMap<WriterId, (JobId, u32)>,
    /// When each open round's hosts were last told that it waits, if they have been.
    noticed_at: BTreeMap<JobId, Time>,
    /// The open writers that have sent free-running parts.
    free_hosts: BTreeMap<WriterId, FreeHost>,
    /// The latest free-running round in the log.
    pub last_free_round: LogIndex,
    /// Rises whenever a read that waits for parts may have got them.
    pub progress: u64,
}

struct FreeHost {
    job: JobId,
    /// `None` until its second part.
    step_time: Option<Duration>,
    step_began: Time,
    /// Its last push before those that are staged.
    logged: Sequence,
}

impl Rounds {
    /// Stages a part that follows the writer's last `logged` push, or repeats one that is staged.
    pub fn stage(
        &mut self,
        caller: Caller,
        push: Push,
        logged: Sequence,
        primary: &Primary,
        core: &mut Core,
    ) -> Result<(), Refusal> {
        let (Caller::Worker { connection, history, .. }, Some(shard)) = (caller, core.state.shard()) else {
            return Err(Refusal::Busy);
        };
        let (writer, tag) = (push.writer, tag_of(&push));
        let (job, host, part) = (tag.job, tag.host, tag.part);
        let place = self.staged.get(&writer).copied();
        let member = self.member(writer).copied();
        let last = member.map_or(logged, |member| member.staged);
        if let Some((job, host)) = place.filter(|_| push.sequence <= last) {
            let round = self.open.get_mut(&job).expect("a staged part has a round");
            round.reconnect(host, connection);
            core.out.stats.duplicates += 1;
            notify(round, &round.members()[&host], round.missing_hosts(), &mut core.out);
            return Ok(());
        }
        // A last part alone is a late copy, whose first part has since come as a plain push.
        if push.sequence > last.next() || (part == Part::Last && member.is_none()) {
            return Err(Refusal::Gap);
        }
        // It belongs to the writer's next round, and so has to wait for this one.
        if member.is_some_and(|it| place != Some((job, host)) || it.has_last_part || part == Part::First) {
            return Err(Refusal::Busy);
        }
        shard.check_push(&push)?;
        match self.open.get(&job) {
            Some(round) => match round.disagreement(&push, shard) {
                Some(why) if primary.has_lease(core) => return Err(Refusal::Invalid(why)),
                // The job may have gone on under another primary.
                Some(_) => return Err(Refusal::Busy),
                None if !round.has_room_for(&push) || round.has_other_writer(&push) => {
                    return Err(Refusal::Busy);
                }
                None => {}
            },
            // An open round is never refused a part for lack of memory, since only its closing frees any.
            None if self.bytes() > core.queue_limit(core.config.held_bytes) => return Err(Refusal::Busy),
            None => primary.check_headroom(core)?,
        }
        let step_time =
            if part == Part::Free { self.time_step(writer, job, logged, core.now) } else { Duration::ZERO };
        let round = self.open.entry(job).or_insert_with(|| OpenRound::new(tag, history, core.now));
        round.add(StagedPart {
            growth_bytes: shard.max_push_growth_bytes(&push),
            push,
            connection,
            step_time,
        });
        self.staged.insert(writer, (job, host));
        let ends_first_parts = part == Part::First && round.has_all_first_parts();
        self.progress += u64::from(part == Part::Free || ends_first_parts);
        if ends_first_parts || (part == Part::Last && round.is_complete()) {
            round.stopwatch.count_wait_for(host, ends_first_parts, core);
        }
        Ok(())
    }

    /// The first job after `previous` that has an open round.
    pub fn next_job(&self, previous: Option<JobId>) -> Option<JobId> {
        self.open.range(previous.unwrap_or_default()..).map(|(&job, _)| job).find(|&job| Some(job) > previous)
    }

    /// The most memory that a job's open round can come to.
    pub fn growth_bytes(&mut self, job: JobId, shard: &Shard, spare_bytes: u64) -> u64 {
        self.open.get_mut(&job).expect("the job has an open round").growth_bytes(shard, spare_bytes)
    }

    /// Whether a job's open round should be logged now.
    pub fn is_due(&self, job: JobId, core: &mut Core) -> bool {
        let round = &self.open[&job];
        let deadline = round.deadline();
        deadline.filter(|&deadline| core.now < deadline).inspect(|&deadline| core.wake_by(deadline));
        round.is_complete() || deadline.is_some_and(|deadline| core.now >= deadline)
    }

    /// Takes a job's open round away.
    pub fn take(&mut self, job: JobId, now: Time) -> OpenRound {
        let round = self.open.remove(&job).expect("the job has an open round");
        self.noticed_at.remove(&job);
        for Member { writer, .. } in round.members().values() {
            self.staged.remove(writer);
            // A host may have been waiting for the timer. Counting that as its step would make each timer longer.
            if let Some(host) = self.free_hosts.get_mut(writer).filter(|_| !round.is_complete()) {
                host.step_began = now;
            }
        }
        round
    }

    /// Drops a writer's staged parts.
    pub fn unstage(&mut self, writer: WriterId) {
        let Some((job, host)) = self.staged.remove(&writer) else { return };
        let round = self.open.get_mut(&job).expect("a staged part has a round");
        round.remove(host);
        if round.members().is_empty() {
            self.open.remove(&job);
            self.noticed_at.remove(&job);
        }
    }

    /// Drops all that is known of a writer that is closing.
    pub fn forget(&mut self, writer: WriterId) {
        self.unstage(writer);
        self.free_hosts.remove(&writer);
    }

    /// Drops the parts that came on a `connection` that has ended.
    pub fn disconnect(&mut self, connection: ConnectionId) {
        let members = self.open.values().flat_map(|round| round.members().values());
        let gone: Vec<_> = members.filter(|it| it.connection == connection).map(|it| it.writer).collect();
        gone.into_iter().for_each(|writer| self.unstage(writer));
    }

    /// Tells the hosts of each round that has been open for a while whom it waits for.
    pub fn send_notices(&mut self, core: &mut Core) {
        for (&job, round) in &mut self.open {
            let due = self.noticed_at.get(&job).copied().unwrap_or(round.opened_at) + NOTICE_INTERVAL;
            if core.now < due {
                core.wake_by(due);
                continue;
            }
            if self.noticed_at.insert(job, core.now).is_none() {
                round.release_frames();
            }
            let missing = round.missing_hosts();
            // A host that never comes must show too.
            if let Some(&host) = missing.first().filter(|_| round.step.is_some()) {
                let is_first_part = !round.has_all_first_parts();
                round.stopwatch.count_wait_for(host, is_first_part, core);
            }
            round.members().values().for_each(|member| notify(round, member, missing.clone(), &mut core.out));
        }
    }

    /// The writer's latest staged part, if it has any.
    pub fn staged(&self, writer: WriterId) -> Option<Sequence> {
        Some(self.member(writer)?.staged)
    }

    /// The synchronous round that holds the writer's push `after`, once that has every host's first part.
    pub fn peek(&mut self, writer: WriterId, after: Sequence) -> Option<&mut OpenRound> {
        self.staged(writer).filter(|&staged| staged >= after)?;
        self.open.get_mut(&self.staged[&writer].0).filter(|round| round.has_all_first_parts())
    }

    /// Whether a free-running writer's pushes up to `after` are all either `applied` or staged.
    pub fn shows_all(&self, writer: WriterId, applied: Sequence, after: Sequence) -> bool {
        self.staged(writer) >= Some(after)
            && self.free_hosts.get(&writer).is_some_and(|it| it.logged <= applied)
    }

    /// The open round of the free-running job that the writer pushes to.
    pub fn free_round(&mut self, writer: WriterId) -> Option<&mut OpenRound> {
        self.open.get_mut(&self.free_hosts.get(&writer)?.job).filter(|round| round.step.is_none())
    }

    pub fn bytes(&self) -> usize {
        self.open.values().map(|round| round.bytes).sum()
    }

    pub fn callers(&self) -> impl Iterator<Item = Caller> {
        self.open.values().flat_map(OpenRound::callers)
    }

    pub fn check_invariants(&self) {
        self.open.values().for_each(OpenRound::check_invariants);
        let members = self.open.iter().flat_map(|(&job, round)| {
            round.members().iter().map(move |(&host, member)| (member.writer, (job, host)))
        });
        assert_eq!(self.staged, members.collect(), "a writer is one host of one open round");
    }

    fn member(&self, writer: WriterId) -> Option<&Member> {
        let (job, host) = self.staged.get(&writer)?;
        Some(&self.open[job].members()[host])
    }

    /// Notes that a free-running host has ended a step, and returns how long one usually takes.
    fn time_step(&mut self, writer: WriterId, job: JobId, logged: Sequence, now: Time) -> Duration {
        let step_time = self.free_hosts.get(&writer).map(|host| {
            let latest = (now - host.step_began).min(LONGEST_TIMER);
            host.step_time.map_or(latest, |usual| (usual * (STEPS_AVERAGED - 1) + latest) / STEPS_AVERAGED)
        });
        self.free_hosts.insert(writer, FreeHost { job, step_time, step_began: now, logged });
        step_time.unwrap_or(LONGEST_TIMER)
    }
}

fn notify(round: &OpenRound, member: &Member, hosts: Vec<u32>, out: &mut Outbox) {
    let Member { writer, staged, .. } = *member;
    round.caller(member, staged).answer(ReplyBody::Waiting { writer, staged, hosts }, out);
}
