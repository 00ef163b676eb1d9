//! The rounds that are open on a primary: one for each job that is in the middle of a step.
//!
//! A part is *staged* here: checked and kept in memory, but neither logged nor acknowledged. So nothing here is
//! replicated, and any part may be dropped, since its host sends it again. Parts stay out of the queue of writes,
//! where one that waits for another host would hold up everybody. No timer ends a synchronous round.
//!
//! All open rounds share the shard's spare memory, the oldest first. But one that keeps waiting for a host is *set aside*
//! when another needs its room: its rows are dropped, and asked for again only when it can go on.
//!
//! A part is staged on the thread that read it. The shard runs only when it has all first parts, and again when the
//! round is complete. Other jobs' rounds and plain pushes go on meanwhile.
//!
//! - A peek needs the lease, but no disk and no backup.
//! - If a host objects to the step, the round's parts are discarded, and their hosts send parts that skip it. Nothing
//!   that was objected to is logged.
//! - A writer's parts go when its connection ends, or when its plain push or its closing is logged.
//! - While a synchronous host is slow, the round's writers do not expire, and each second the other hosts are told whom
//!   it waits for. A host whose trainer has used half of its `timeout` repeats its first part, and is told at once.
//! - If hosts disagree about the step, the stride, the learning rate, how many they are or which is which, the later part is
//!   refused with a message that names both.
//! - While memory is short no new round is opened, but an open one takes all its parts. If its rows might not fit on
//!   either holder, all of its hosts are refused together. If it is too large for one log entry, or finds no room at a
//!   host's last try, another entry closes all their writers, so that the refusal holds through a failover.

mod absences;
mod claims;
pub(crate) mod holders;
pub(crate) mod open_round;
pub(crate) mod timing;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embank_planted::planted;
use embank_shard::Shard;
use embank_wire::{
    Claim, Full, JobId, LogIndex, OversizedStep, Part, Push, PushAttempt, Refusal, ReplyBody, RoundTag,
    Sequence, Step, Time, WriterId,
};

use self::absences::Absences;
use crate::Core;
use crate::interface::{ConnectionId, ReplicaStats};
use crate::replication::primary::Primary;
use crate::rounds::open_round::{Budget, LONGEST_TIMER, Member, OpenRound, StagedPart, tag_of};
use crate::service::caller::Caller;

/// How often the hosts of an open round are told whom it waits for.
const NOTICE_INTERVAL: Duration = Duration::from_secs(1);
/// A round may be set aside once it has been open for this long. That doubles each time, so that hosts which are slow
/// to send their parts again still get them in together.
const FIRST_PATIENCE: Duration = Duration::from_secs(1);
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
    /// How often each writer has been asked again for the parts of its present step.
    times_recalled: BTreeMap<WriterId, u32>,
    pub absences: Absences,
    /// Rises whenever a round turns out to be slow.
    pub stalls: u64,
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
    /// The step of the host's latest part, if more of that part is to come.
    unfinished_step: Option<Step>,
    /// Its last push before those that are staged.
    logged: Sequence,
}

impl Rounds {
    /// When the round opened in which `writer` has staged parts.
    pub fn opened_at(&self, writer: WriterId) -> Option<Time> {
        Some(self.open.get(&self.staged.get(&writer)?.0)?.opened_at)
    }

    /// Stages a part that follows the writer's last `logged` push, or repeats one that is staged.
    pub fn stage(
        &mut self,
        caller: Caller,
        mut push: Push,
        PushAttempt { claims, is_last_try, .. }: PushAttempt,
        logged: Sequence,
        primary: &Primary,
        core: &mut Core,
    ) -> Result<(), Refusal> {
        let lacks_room = is_last_try.then(|| self.lack_of_room(&push, primary, core)).flatten();
        if lacks_room.is_some() {
            push.rows = Default::default();
        }
        let (Caller::Worker { connection, history, seen, heard, .. }, Some(shard)) =
            (caller, core.state.shard())
        else {
            return Err(Refusal::Busy);
        };
        let (writer, tag) = (push.writer, tag_of(&push));
        let RoundTag { job, host, part, step, .. } = *tag;
        self.absences.note_part(writer, job, host, connection, core.now);
        if self.is_first_objection(&push, logged) {
            shard.check_push(&push)?;
            // Nothing that was objected to is ever logged. Its hosts send other parts under the same numbers.
            for other in self.take(job, core.now).callers().filter(|it| !it.is_about(writer)) {
                other.refuse(Refusal::Objected { host }, &mut core.out);
            }
        }
        let place = self.staged.get(&writer).copied();
        let member = self.member(writer).copied();
        let last = member.map_or(logged, |member| member.staged);
        if let Some((job, host)) = place.filter(|_| push.sequence <= last) {
            let round = self.open.get_mut(&job).expect("a staged part has a round");
            round.reconnect(host, connection);
            core.out.stats.duplicates += 1;
            // The other hosts may have left for the next primary.
            if primary.has_lease(core) {
                let missing = round.missing_hosts();
                let gone = self.absences.gone(job, &missing, core.now);
                notify(round, &round.members()[&host], missing, gone, core);
            }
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
        // This comes first, since checking a large part takes long, and its host will repeat it.
        if part == Part::Free && self.open.get(&job).is_some_and(OpenRound::is_full) {
            return Err(Refusal::Busy);
        }
        shard.check_push(&push)?;
        // A later host of its job may yet bring a higher generation.
        let is_final = |claim| part == Part::Free || !matches!(claim, Claim::Idle(_) | Claim::Proposed(_));
        shard.check_final_claims(&push, &claims, is_final)?;
        match self.open.get(&job) {
            Some(round) => match round.disagreement(&push, shard) {
                Some(why) if primary.has_lease(core) => return Err(Refusal::Invalid(why)),
                // The job may have gone on under another primary.
                Some(_) => return Err(Refusal::Busy),
                None if round.has_other_writer(&push) => {
                    return Err(Refusal::Busy);
                }
                None => check_objection(round, tag)?,
            },
            // A full server still takes the parts of an open round, since only its closing frees their memory.
            None if lacks_room.is_none() => primary.check_headroom(core)?,
            None => {}
        }
        let step_time =
            if part == Part::Free { self.time_step(&push, logged, core.now) } else { Duration::ZERO };
        core.fetch_early(|shard, wait| shard.fetch_pushes([&push], wait));
        let new = || OpenRound::new(tag, history, core.config.round_bytes, core.now);
        let round = self.open.entry(job).or_insert_with(new);
        let was_complete = round.has_all_first_parts() && round.is_complete();
        round.add(StagedPart {
            round_bytes: push.round_bytes(),
            growth_bytes: shard.max_push_growth_bytes(&push),
            push,
            claims,
            seen,
            heard,
            connection,
            step_time,
            is_last_try,
        });
        if let Some(full) = lacks_room {
            round.give_up(full, &mut core.out.stats);
        }
        if !round.is_set_aside() && round.step_too_large(step).is_some() {
            round.set_aside(&mut core.out.stats);
        }
        self.staged.insert(writer, (job, host));
        let ends_first_parts = part == Part::First && round.has_all_first_parts();
        self.progress += u64::from(part == Part::Free || ends_first_parts);
        if ends_first_parts || (part != Part::Free && !was_complete && round.is_complete()) {
            round.stopwatch.count_wait_for(host, ends_first_parts, core);
        }
        Ok(())
    }

    /// Whether a job's open round needs the primary's attention now, and not only further parts. The open rounds may have
    /// `spare_bytes` of memory together, with `max_bytes` of parts.
    pub fn needs_turn(&self, job: JobId, spare_bytes: u64, max_bytes: usize) -> bool {
        let is_ready = |round: &OpenRound| round.is_complete() || round.step.is_none();
        self.open.get(&job).is_some_and(is_ready)
            || self.most_bytes() > spare_bytes
            || self.bytes() > max_bytes
    }

    /// Whether a read that waits for the writer's push `after` cannot be answered before more parts come.
    pub fn awaits_parts(&self, writer: WriterId, after: Sequence, is_peek: bool) -> bool {
        let Some((job, host)) = self.staged.get(&writer) else { return false };
        let round = &self.open[job];
        let member = &round.members()[host];
        round.step.is_some()
            && (member.first..=member.staged).contains(&after)
            && !(is_peek && round.has_all_first_parts())
    }

    /// The first job after `previous` that has an open round.
    pub fn next_job(&self, previous: Option<JobId>) -> Option<JobId> {
        self.open.range(previous.unwrap_or_default()..).map(|(&job, _)| job).find(|&job| Some(job) > previous)
    }

    /// Takes away a round that is too large for one log entry or was given up, once all of its hosts have come.
    pub fn take_oversized(&mut self, now: Time) -> Option<(OpenRound, OversizedStep)> {
        let mut rounds = self.open.iter().filter(|(_, round)| round.could_go_on());
        let (job, oversized) = rounds.find_map(|(&job, round)| Some((job, round.too_large()?)))?;
        Some((self.take(job, now), oversized))
    }

    /// Sees to it that the open rounds fit in the spare memory together, with at most about `max_bytes` of parts.
    /// Takes away those that do not, and those that were set aside and could now go on, each with the refusal for its
    /// hosts. That is `full` if it would not fit even alone.
    pub fn make_room(
        &mut self,
        budget: Budget<'_>,
        max_bytes: usize,
        full: &Refusal,
        now: Time,
        stats: &mut ReplicaStats,
    ) -> Vec<(OpenRound, Refusal)> {
        let mut refused = Vec::new();
        for job in Vec::from_iter(self.open.iter().filter(|(_, it)| it.could_go_on()).map(|(&job, _)| job)) {
            let round = self.take(job, now);
            round.members().values().for_each(|it| *self.times_recalled.entry(it.writer).or_default() += 1);
            refused.push((round, Refusal::Busy));
        }
        let is_tight = self.most_bytes() > budget.spare_bytes;
        if !is_tight && self.bytes() <= max_bytes {
            return refused;
        }
        let rounds = self.open.iter().filter(|(_, round)| !round.is_set_aside());
        let mut by_age = Vec::from_iter(rounds.map(|(&job, round)| (round.opened_at, job)));
        by_age.sort();
        // What the older rounds claim, in memory and in parts, and which of them would give way.
        let (mut claimed, mut parts, mut yielding) = (0, 0, BTreeSet::new());
        for (_, job) in by_age {
            let has_outstayed = self.has_outstayed(job, now);
            let round = self.open.get_mut(&job).expect("it was just listed");
            let growth = if is_tight { round.count_growth_bytes(budget) } else { round.max_growth_bytes };
            let growth = growth.min(round.max_growth_bytes);
            if growth + round.unreserved_bytes() > budget.spare_bytes {
                // What the stalled rounds hold may be missing from the spare memory, and so it may fit when it comes again.
                for (freed, freed_parts, stalled) in std::mem::take(&mut yielding) {
                    self.open.entry(stalled).and_modify(|it| it.set_aside(stats));
                    (claimed, parts) = (claimed - freed, parts - freed_parts);
                }
                refused.push((self.take(job, now), full.clone()));
                continue;
            }
            let (claim, bytes) = (growth + round.held_bytes(), round.bytes);
            let fits = |claimed, parts| {
                claimed == 0 || (claimed + claim <= budget.spare_bytes && parts <= max_bytes)
            };
            while !fits(claimed, parts)
                && let Some((freed, freed_parts, largest)) = yielding.pop_last()
            {
                self.open.entry(largest).and_modify(|it| it.set_aside(stats));
                (claimed, parts) = (claimed - freed, parts - freed_parts);
            }
            if fits(claimed, parts) {
                (claimed, parts) = (claimed + claim, parts + bytes);
                yielding.extend(has_outstayed.then_some((claim, bytes, job)));
            } else if has_outstayed {
                self.open.entry(job).and_modify(|it| it.set_aside(stats));
            } else {
                refused.push((self.take(job, now), Refusal::Busy));
            }
        }
        refused
    }

    /// The most memory that logging a job's open round now can take.
    pub fn growth_bytes(&mut self, job: JobId, budget: Budget<'_>) -> u64 {
        self.open.get_mut(&job).expect("the job has an open round").final_growth_bytes(budget)
    }

    /// Whether a job's open round should be logged now.
    pub fn is_due(&self, job: JobId, core: &mut Core) -> bool {
        let round = &self.open[&job];
        if round.is_set_aside() {
            return false;
        }
        let deadline = round.deadline();
        deadline.filter(|&deadline| core.now < deadline).inspect(|&deadline| core.wake_by(deadline));
        round.is_complete() || deadline.is_some_and(|deadline| core.now >= deadline)
    }

    /// See [`OpenRound::fetch`].
    pub fn fetch(&mut self, job: JobId, shard: &Shard) -> bool {
        self.open.get_mut(&job).expect("the job has an open round").fetch(shard)
    }

    /// The table of each run of rows in a job's open round.
    pub fn tables(&self, job: JobId) -> impl Iterator<Item = embank_rows::TableId> {
        self.open[&job].tables()
    }

    /// See [`OpenRound::refusals`].
    pub fn refusals(&self, job: JobId, shard: &Shard) -> Option<Vec<Refusal>> {
        self.open[&job].refusals(shard)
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

    /// Takes a job's round away to be logged.
    pub fn take_to_log(&mut self, job: JobId, now: Time) -> OpenRound {
        let round = self.take(job, now);
        round.members().values().for_each(|it| _ = self.times_recalled.remove(&it.writer));
        round
    }

    /// Stages the `rest` of a job's round again, such as a drain whose earlier steps have just been logged.
    pub fn put_back(&mut self, job: JobId, rest: OpenRound) {
        self.staged.extend(rest.members().iter().map(|(&host, member)| (member.writer, (job, host))));
        self.open.insert(job, rest);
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
        self.times_recalled.remove(&writer);
    }

    /// Drops the parts that came on a `connection` that has ended.
    pub fn disconnect(&mut self, connection: ConnectionId, now: Time) {
        self.absences.disconnect(connection, now);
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
                self.stalls += 1;
            }
            let missing = round.missing_hosts();
            // A host that never comes must show too.
            if let Some(&host) = missing.first().filter(|_| round.step.is_some()) {
                let is_first_part = !round.has_all_first_parts();
                round.stopwatch.count_wait_for(host, is_first_part, core);
            }
            let gone = self.absences.gone(job, &missing, core.now);
            round.members().values().for_each(|it| notify(round, it, missing.clone(), gone.clone(), core));
        }
    }

    /// The writer's latest staged part, if it has any.
    pub fn staged(&self, writer: WriterId) -> Option<Sequence> {
        Some(self.member(writer)?.staged)
    }

    /// The synchronous round that holds the writer's push `after`, once that has every host's first part.
    pub fn peek(&mut self, writer: WriterId, after: Sequence) -> Option<&mut OpenRound> {
        self.staged(writer).filter(|&staged| staged >= after)?;
        let round = self.open.get_mut(&self.staged[&writer].0).filter(|round| round.has_all_first_parts())?;
        round.is_wanted |= round.is_set_aside();
        (!round.is_set_aside()).then_some(round)
    }

    /// Whether a read that waits for the writer's push `after` has to wait for a slow host, perhaps for ever.
    pub fn is_stalled(&self, writer: WriterId, after: Sequence, is_peek: bool) -> bool {
        self.staged(writer) >= Some(after)
            && self.staged.get(&writer).is_some_and(|(job, _)| {
                self.noticed_at.contains_key(job) && !(is_peek && self.open[job].has_all_first_parts())
            })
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

    /// The most memory that all open rounds can come to.
    fn most_bytes(&self) -> u64 {
        self.open.values().map(|it| it.max_growth_bytes + it.held_bytes()).sum()
    }

    /// What has run out, if a synchronous `part` would be refused for that.
    fn lack_of_room(&self, part: &Push, primary: &Primary, core: &Core) -> Option<Full> {
        let tag = Some(tag_of(part)).filter(|tag| tag.part != Part::Free)?;
        let has_headroom =
            || if self.open.contains_key(&tag.job) { Ok(()) } else { primary.check_headroom(core) };
        match core.state.shard()?.check_push(part).and_then(|()| has_headroom()) {
            Err(Refusal::Full(full)) => Some(full),
            _ => None,
        }
    }

    /// Whether `push` skips a step whose round has parts that do not. It must follow its writer's last `logged` push.
    fn is_first_objection(&self, push: &Push, logged: Sequence) -> bool {
        planted!(Bug::AppliesObjectedPart, return false);
        let tag = tag_of(push);
        let is_unskipped = |round: &OpenRound| round.step == Some(tag.step) && round.objector().is_none();
        tag.is_skipped
            && tag.part == Part::First
            && push.sequence == logged.next()
            && self.open.get(&tag.job).is_some_and(is_unskipped)
    }

    /// Whether a synchronous round has waited for its hosts for so long that it has to give way.
    fn has_outstayed(&self, job: JobId, now: Time) -> bool {
        let round = &self.open[&job];
        let times = round.members().values().filter_map(|it| self.times_recalled.get(&it.writer)).max();
        let patience = FIRST_PATIENCE * (1 << times.map_or(0, |&times| times.min(16)));
        round.step.is_some() && !round.is_complete() && now >= round.opened_at + patience
    }

    fn member(&self, writer: WriterId) -> Option<&Member> {
        let (job, host) = self.staged.get(&writer)?;
        Some(&self.open[job].members()[host])
    }

    /// Notes that a free-running host has sent a `part`, and returns how long its steps usually take.
    fn time_step(&mut self, part: &Push, logged: Sequence, now: Time) -> Duration {
        let (writer, &RoundTag { job, step, is_continued, .. }) = (part.writer, tag_of(part));
        let unfinished_step = is_continued.then_some(step);
        if let Some(host) = self.free_hosts.get_mut(&writer).filter(|it| it.unfinished_step == Some(step)) {
            (host.logged, host.unfinished_step) = (logged, unfinished_step);
            return host.step_time.unwrap_or(LONGEST_TIMER);
        }
        let step_time = self.free_hosts.get(&writer).map(|host| {
            let latest = (now - host.step_began).min(LONGEST_TIMER);
            host.step_time.map_or(latest, |usual| (usual * (STEPS_AVERAGED - 1) + latest) / STEPS_AVERAGED)
        });
        self.free_hosts.insert(writer, FreeHost { job, step_time, step_began: now, unfinished_step, logged });
        step_time.unwrap_or(LONGEST_TIMER)
    }
}

/// Refuses a part that skips its step unless the round's others do, or the other way round.
fn check_objection(round: &OpenRound, tag: &RoundTag) -> Result<(), Refusal> {
    planted!(Bug::AppliesObjectedPart, return Ok(()));
    match (round.objector(), tag.is_skipped) {
        (Some(host), false) => Err(Refusal::Objected { host }),
        // The first part that goes with it has yet to replace the one that is staged.
        (None, true) => Err(Refusal::Gap),
        _ => Ok(()),
    }
}

fn notify(round: &OpenRound, member: &Member, hosts: Vec<u32>, gone: Vec<u32>, core: &mut Core) {
    let Member { writer, staged, .. } = *member;
    let waited_ms = u32::try_from((core.now - round.opened_at).as_millis()).unwrap_or(u32::MAX);
    let notice = ReplyBody::Waiting { writer, staged, hosts, gone, waited_ms };
    round.caller(member, staged).answer(notice, &mut core.out);
}
