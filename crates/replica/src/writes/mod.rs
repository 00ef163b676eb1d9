//! Writes: which reach the log, and what their callers are told once the log is applied.
//!
//! The [`Scheduler`] says whose turn it is. Every answer is read from the applied state, so it is a committed fact.
//!
//! The parts of rounds are counted by writer and sequence like any push. They wait in [`Rounds`], not in the queue.

pub(crate) mod byte_limits;
mod growth;
pub(crate) mod queue;
mod scheduler;
mod waiters;
mod whole_rows;
mod writers;

use std::collections::VecDeque;

use embank_planted::planted;
use embank_shard::{Admission, FetchWait, Growth, LogEntry, Shard, WriterState, is_repeated_push};
use embank_wire::{
    Full, JobId, LogIndex, OversizedStep, Progress, Push, PushAttempt, Refusal, RemovalCause, Sequence,
    Subject, Time, WriterId,
};

use crate::interface::{ConnectionId, Outbox, ReplicaConfig};
use crate::replication::primary::Primary;
use crate::retention::service_time::ServiceTime;
use crate::retention::sweeper::Sweeper;
use crate::retention::watermarks::Watermarks;
use crate::rounds::Rounds;
use crate::rounds::holders::Holders;
use crate::rounds::open_round::{Budget, OpenRound, tag_of};
use crate::rounds::timing::CommitTimer;
use crate::service::caller::{Caller, HOLD_TIMEOUTS};
use crate::writes::byte_limits::ByteLimits;
use crate::writes::queue::{Write, WriteQueue};
use crate::writes::scheduler::{Demands, Offer, Scheduler};
use crate::writes::waiters::{Waiters, answer};
use crate::writes::whole_rows::RecentWrites;
use crate::writes::writers::Writers;
use crate::{Core, MemoryShare};

#[derive(Default)]
pub(crate) struct Writes {
    pub held: WriteQueue,
    /// For the rows of its first write.
    rows_wait: FetchWait,
    /// Since when writes have been held and none has got through.
    stuck_since: Option<Time>,
    /// Parts of rounds that have not been looked at. They stay only while the shard is not open.
    arrived: VecDeque<ArrivedPart>,
    arrived_bytes: usize,
    pub rounds: Rounds,
    pub holders: Holders,
    pub byte_limits: ByteLimits,
    pub watermarks: Watermarks,
    recent_writes: RecentWrites,
    admission: Admission,
    pub time: ServiceTime,
    sweeper: Sweeper,
    /// The last entry in which a sweep removed rows.
    pub last_sweep: LogIndex,
    scheduler: Scheduler,
    commit_timer: CommitTimer,
    waiters: Waiters,
    writers: Writers,
}

struct ArrivedPart {
    caller: Caller,
    part: Push,
    attempt: PushAttempt,
    bytes: usize,
    came_at: Time,
}

enum Decision {
    Log,
    /// It repeats an entry that is logged and not yet applied.
    Wait,
    /// The applied state has the answer.
    Reply,
}

impl Writes {
    pub fn new(config: &ReplicaConfig) -> Self {
        Self { watermarks: Watermarks::new(config.writer_expiry), ..Self::default() }
    }

    pub fn hold(&mut self, write: Write, core: &mut Core) {
        let caller = write.caller;
        core.fetch_early(|shard, wait| shard.fetch_entry(&write.entry, wait));
        if let Err(refusal) = self.held.push(write, core.queue_limit(core.config.held_bytes)) {
            caller.refuse(refusal, &mut core.out);
        }
    }

    pub fn hold_part(&mut self, caller: Caller, part: Push, attempt: PushAttempt, core: &mut Core) {
        if self.arrived_bytes > 2 * core.queue_limit(core.config.held_bytes) {
            return caller.refuse(Refusal::Busy, &mut core.out);
        }
        let bytes = part.max_bytes() + attempt.max_bytes();
        core.wake_by(core.now);
        self.arrived_bytes += bytes;
        self.arrived.push_back(ArrivedPart { caller, part, attempt, bytes, came_at: core.now });
    }

    /// Stages a part at once. It asks for a turn only if there is then more to do than to wait for other hosts.
    pub fn take_part(
        &mut self,
        caller: Caller,
        part: Push,
        attempt: PushAttempt,
        primary: &Primary,
        core: &mut Core,
    ) {
        core.is_current = primary.has_lease(core);
        let (job, progress) = (tag_of(&part).job, self.rounds.progress);
        let is_staged = self.stage(caller, part, attempt, primary, core);
        let (spare_bytes, _) = primary.least_spare_memory(core);
        if !is_staged
            || self.rounds.progress != progress
            || self.rounds.needs_turn(job, spare_bytes, max_staged_bytes(spare_bytes, core))
        {
            core.wake_by(core.now);
        }
    }

    pub fn disconnect(&mut self, connection: ConnectionId, now: Time) {
        self.arrived.retain(|it| !it.caller.is_on(connection));
        self.arrived_bytes = self.arrived.iter().map(|it| it.bytes).sum();
        self.rounds.disconnect(connection, now);
        self.holders.disconnect(connection, now);
    }

    /// Refuses the open rounds, whose writers are about to be forgotten.
    pub fn end_history(&mut self, out: &mut Outbox) {
        // After an accepted loss, the log that these knew may be gone.
        (self.admission, self.sweeper, self.holders, self.recent_writes) = Default::default();
        self.time.end_history();
        self.watermarks.end_history();
        self.scheduler.end_history();
        std::mem::take(&mut self.rounds)
            .callers()
            .for_each(|caller| caller.refuse(Refusal::HistoryChanged, out));
    }

    /// Whether a writer's push is staged or logged, and so will be applied without being sent again.
    pub fn has_taken(&self, writer: WriterId, sequence: Sequence) -> bool {
        self.rounds.staged(writer).or(self.writers.logged(writer)) >= Some(sequence)
    }

    pub fn held_bytes(&self) -> usize {
        self.held.bytes + self.arrived_bytes + self.rounds.bytes()
    }

    /// Notes that a writer's host is alive, and how far it has come.
    pub fn hear(&mut self, id: WriterId, connection: ConnectionId, progress: Progress, core: &Core) {
        self.rounds.absences.hear(id, connection);
        if let Some(writer) = self.writers.get_mut(id) {
            writer.last_seen = core.now;
            writer.connection = writer.connection.max(Some(connection));
            if writer.is_closing {
                return;
            }
        }
        if let Some(shard) = core.state.shard()
            && let WriterState::Open { .. } = shard.writer(id)
        {
            // A first report may count calls from long ago.
            if self.watermarks.of(id).is_some_and(|known| known.serial > 0 && known.calls < progress.calls) {
                self.time.note_training(&progress.trained.difference(&progress.resting), shard);
            }
            self.watermarks.hear(id, progress, shard);
        }
    }

    /// The frame may hold a push of any writer on its `connection`, which must not expire meanwhile.
    pub fn note_slow_frame(&mut self, connection: ConnectionId, now: Time) {
        for (id, writer) in self.writers.on(connection) {
            writer.last_seen = now;
            self.watermarks.note_alive(id);
        }
    }

    /// Goes on with the search for rows that have expired, or are too many.
    pub fn sweep(&mut self, primary: &mut Primary, core: &mut Core) {
        if !self.may_log(Offer::Sweep, primary, core) {
            return;
        }
        if let Some(shard) = core.state.shard() {
            let jobs =
                std::iter::successors(self.rounds.next_job(None), |&job| self.rounds.next_job(Some(job)));
            self.scheduler.overflow.update(shard, jobs);
        }
        if self.sweeper.is_due(core) {
            self.forget_candidates(primary, core);
        }
        self.sweeper.shorten_leases(&mut self.time, primary, core);
        self.sweeper.await_open_rounds(&self.rounds, &self.holders, core);
        for entry in self.sweeper.advance(
            self.scheduler.overflow.table(),
            &mut self.time,
            &self.watermarks,
            primary,
            core,
        ) {
            self.log(entry, primary, core);
            self.last_sweep = core.log.tip();
        }
    }

    fn forget_candidates(&mut self, primary: &mut Primary, core: &mut Core) {
        for entry in core.state.shard().map(|it| self.admission.entries_to_forget(it)).unwrap_or_default() {
            self.log(entry, primary, core);
        }
    }

    /// Stages the parts that have come, and logs the rounds that are due.
    pub fn advance_rounds(&mut self, primary: &mut Primary, core: &mut Core) {
        self.log_rounds(primary, core);
        while let Some(ArrivedPart { caller, part, attempt, bytes, .. }) = self.arrived.pop_front() {
            self.arrived_bytes -= bytes;
            if self.stage(caller, part, attempt, primary, core) {
                self.log_rounds(primary, core);
            }
        }
        // A primary that may have been deposed must not ask hosts to go on waiting for it.
        if primary.has_lease(core) {
            self.rounds.send_notices(core);
        }
    }

    /// Returns whether the part is now in its round.
    fn stage(
        &mut self,
        caller: Caller,
        part: Push,
        attempt: PushAttempt,
        primary: &Primary,
        core: &mut Core,
    ) -> bool {
        if let (Caller::Worker { connection, .. }, Ok(shard)) = (caller, shard_for(caller, core)) {
            self.holders.note(connection, &part, shard);
        }
        match self.decide_push(caller, &part, core) {
            Ok(Decision::Log) => {
                let logged = self.writers.logged(part.writer).expect("it was just seen");
                match self.rounds.stage(caller, part, attempt, logged, primary, core) {
                    Ok(()) => return true,
                    Err(refusal) => self.refuse(caller, refusal, core),
                }
            }
            Ok(Decision::Wait) => {
                self.waiters.add(caller, part.max_bytes() + attempt.max_bytes(), core.log.tip())
            }
            Ok(Decision::Reply) => answer(caller, LogIndex(0), core),
            Err(refusal) => caller.refuse(refusal, &mut core.out),
        }
        false
    }

    fn log_rounds(&mut self, primary: &mut Primary, core: &mut Core) {
        while let Some((round, oversized)) = self.rounds.take_oversized(core.now) {
            self.refuse_round(&round, oversized, primary, core);
        }
        let Some(shard) = core.state.shard() else { return };
        let (spare_bytes, fullest) = primary.least_spare_memory(core);
        let budget = Budget { shard, admission: &self.admission, tip: core.log.tip(), spare_bytes };
        let full = Refusal::Full(Full::Memory(fullest));
        let max_bytes = max_staged_bytes(spare_bytes, core);
        // All hosts of a round are refused, so none is left waiting for the others.
        for (round, refusal) in self.rounds.make_room(budget, max_bytes, &full, core.now, &mut core.out.stats)
        {
            self.refuse_parts(round, &refusal, core);
        }
        let mut previous = None;
        while let Some(job) = self.rounds.next_job(previous) {
            previous = Some(job);
            if !self.rounds.is_due(job, core) || !self.may_log(Offer::Round(job), primary, core) {
                continue;
            }
            let Some(shard) = core.state.shard().filter(|shard| self.rounds.fetch(job, shard)) else {
                continue;
            };
            let ready_bytes = spare_bytes.min(core.ready_bytes());
            let budget =
                Budget { shard, admission: &self.admission, tip: core.log.tip(), spare_bytes: ready_bytes };
            let growth = self.rounds.growth_bytes(job, budget);
            if let Some(refusals) = self.rounds.refusals(job, shard) {
                let round = self.rounds.take(job, core.now);
                round.callers().zip(refusals).for_each(|(it, refusal)| it.refuse(refusal, &mut core.out));
            } else if growth > spare_bytes {
                let round = self.rounds.take(job, core.now);
                self.refuse_parts(round, &full, core);
            } else if let Err(refusal) = self.byte_limits.admit(self.rounds.tables(job), growth, shard) {
                let round = self.rounds.take(job, core.now);
                self.refuse_parts(round, &refusal, core);
            } else if !self.scheduler.growth.delays(growth, ready_bytes) {
                self.log_round(job, growth, primary, core);
            }
        }
    }

    fn log_round(&mut self, job: JobId, growth_bytes: u64, primary: &mut Primary, core: &mut Core) {
        self.forget_candidates(primary, core);
        let mut round = self.rounds.take_to_log(job, core.now);
        let rest = round.split_off_early_parts(core.now);
        // One acknowledgement covers all of a host's parts.
        let callers = Vec::from_iter(round.members().values().map(|it| round.caller(it, it.staged)));
        let (share, step, stopwatch) = (round.bytes.div_ceil(callers.len()), round.step, round.stopwatch);
        for entry in round.close(core.state.shard().expect("the round was checked against it")) {
            self.log(entry, primary, core);
            core.out.stats.rounds += 1;
        }
        let index = core.log.tip();
        callers.into_iter().for_each(|caller| self.waiters.add(caller, share, index));
        match step {
            Some(_) => self.commit_timer.start(index, stopwatch, core),
            None => self.rounds.last_free_round = index,
        }
        self.scheduler.overflow.end_turn(Some(job));
        self.scheduler.growth.add(index, growth_bytes);
        rest.into_iter().for_each(|rest| self.rounds.put_back(job, rest));
    }

    fn refuse(&mut self, caller: Caller, refusal: Refusal, core: &mut Core) {
        if let (Refusal::Full(_), Caller::Worker { subject: Subject::Push(writer, _), .. }) =
            (&refusal, caller)
            && let (Some(progress), Some(shard)) = (self.watermarks.of(writer), core.state.shard())
        {
            self.time.note_refusal(&progress.trained, shard);
        }
        caller.refuse(refusal, &mut core.out);
    }

    /// Refuses a `round` that was just taken away. If that is to be for good, it stays until all of its hosts have come.
    fn refuse_parts(&mut self, mut round: OpenRound, refusal: &Refusal, core: &mut Core) {
        match *refusal {
            Refusal::Full(full) if round.is_last_try() => {
                round.give_up(full, &mut core.out.stats);
                self.rounds.put_back(round.job(), round);
                core.wake_by(core.now);
            }
            _ => round.callers().for_each(|it| self.refuse(it, refusal.clone(), core)),
        }
    }

    /// Its hosts hear of this only once it is committed, so none can deliver what another was refused.
    fn refuse_round(
        &mut self,
        round: &OpenRound,
        oversized: OversizedStep,
        primary: &mut Primary,
        core: &mut Core,
    ) {
        let writers = round.members().values().map(|it| it.writer).collect();
        self.log(LogEntry::RefuseRound { writers, oversized }, primary, core);
        match oversized.full {
            Some(_) => core.out.stats.refused_full += 1,
            None => core.out.stats.invalid += 1,
        }
        for member in round.members().values() {
            self.waiters.add(round.caller(member, member.staged), 0, core.log.tip());
        }
    }

    fn may_log(&self, offer: Offer<'_>, primary: &Primary, core: &Core) -> bool {
        let demands = Demands {
            uncommitted_bytes: self.waiters.bytes(),
            sweep_has_victims: self.sweeper.needs_quiet_log(),
            is_deletion_next: self.held.peek().is_some_and(|next| matches!(next.entry, LogEntry::Delete(_))),
        };
        self.scheduler.blocker(offer, demands, primary, core).is_none()
    }

    /// Logs the held writes, as far as it is their turn, and closes the writers that have fallen silent.
    pub fn admit(&mut self, primary: &mut Primary, core: &mut Core) {
        let (spare_bytes, fullest) = primary.least_spare_memory(core);
        let ready_bytes = spare_bytes.min(core.ready_bytes());
        while let Some(next) = self.held.peek() {
            let growth = core.state.shard().map_or(0, |shard| shard.max_growth_bytes(&next.entry));
            if !self.may_log(Offer::Queued(&next.entry), primary, core)
                || self.scheduler.growth.delays(growth, ready_bytes)
                || core
                    .state
                    .shard()
                    .is_some_and(|shard| !shard.fetch_entry(&next.entry, &mut self.rows_wait))
            {
                break;
            }
            let write = self.held.pop().expect("it was just seen");
            self.stuck_since = None;
            let growth = match (&write.entry, core.state.shard()) {
                (LogEntry::Push(push), Some(shard)) if growth > ready_bytes => {
                    Growth::new(shard).add(shard, &self.admission, push)
                }
                _ => growth,
            };
            match self.decide(&write, primary, core) {
                Ok(Decision::Log) if growth > spare_bytes => {
                    self.refuse(write.caller, Refusal::Full(Full::Memory(fullest)), core);
                }
                Ok(Decision::Log) => self.log_write(write, growth, primary, core),
                Ok(Decision::Wait) => self.waiters.add(write.caller, write.bytes, core.log.tip()),
                Ok(Decision::Reply) => answer(write.caller, LogIndex(0), core),
                Err(refusal) => self.refuse(write.caller, refusal, core),
            }
        }
        let is_waiting = |id| self.held.holds(id) || self.rounds.staged(id).is_some();
        for entry in self.writers.search(is_waiting, &mut self.watermarks, core) {
            core.out.stats.writers_expired += 1;
            self.log(entry, primary, core);
            self.writers.last_expiry = core.log.tip();
        }
        for entry in core.state.shard().map(|shard| self.watermarks.take_silences(shard)).unwrap_or_default()
        {
            // A silence goes on from the log's time, which must not lag.
            self.time.tick(primary, core);
            self.log(entry, primary, core);
        }
    }

    fn log_write(&mut self, write: Write, growth_bytes: u64, primary: &mut Primary, core: &mut Core) {
        match write.entry {
            // A checkpoint begins with this entry, and must find the rows' ages up to date.
            LogEntry::Epoch => self.time.tick(primary, core),
            LogEntry::Push(_) => self.scheduler.overflow.end_turn(None),
            _ => {}
        }
        if let Caller::Operator { .. } = write.caller {
            self.held.end_operators_turn();
        }
        self.log(write.entry, primary, core);
        self.scheduler.growth.add(core.log.tip(), growth_bytes);
        self.waiters.add(write.caller, write.bytes, core.log.tip());
    }

    fn decide(&mut self, write: &Write, primary: &Primary, core: &mut Core) -> Result<Decision, Refusal> {
        if let LogEntry::Push(push) = &write.entry
            && let repeated @ (Decision::Wait | Decision::Reply) =
                self.decide_push(write.caller, push, core)?
        {
            return Ok(repeated);
        }
        let shard = shard_for(write.caller, core)?;
        match &write.entry {
            LogEntry::Push(push) => {
                is_repeated_push(push.sequence, self.writers.logged(push.writer).expect("it was just seen"))?;
                shard.check(&write.entry)?;
                shard.check_claims(push, &write.attempt.claims)?;
                self.recent_writes.check(push, &write.attempt.alone_since, shard)?;
                primary.check_headroom(core)?;
                let tables = push.rows.runs().map(|run| run.table);
                self.byte_limits.admit(tables, shard.max_push_growth_bytes(push), shard)?;
            }
            LogEntry::Close { writer } => match self.writers.see(shard, *writer, core.now) {
                None => return Ok(Decision::Reply),
                Some((_, writer)) if writer.is_closing => return Ok(Decision::Wait),
                Some(_) => {}
            },
            LogEntry::Load { table, rows } => {
                shard.check(&write.entry)?;
                self.byte_limits.admit([*table].into_iter(), rows.bytes() as u64, shard)?;
                primary.check_headroom(core)?;
                primary.check_room_for_loads(core)?;
            }
            LogEntry::Open => shard.check(&write.entry).and_then(|()| primary.check_headroom(core))?,
            LogEntry::Delete(deletion) if shard.has_settled(deletion) => return Ok(Decision::Reply),
            LogEntry::Fence(fence) if shard.is_repeated_fence(fence) => return Ok(Decision::Reply),
            other => shard.check(other)?,
        }
        Ok(Decision::Log)
    }

    /// Whether a push is still to be logged. Its tag makes no difference, so it counts once in whichever form it comes.
    fn decide_push(&mut self, caller: Caller, push: &Push, core: &mut Core) -> Result<Decision, Refusal> {
        let Some((applied, writer)) = self.writers.see(shard_for(caller, core)?, push.writer, core.now)
        else {
            return Ok(Decision::Reply);
        };
        writer.connection = writer.connection.max(caller.connection());
        if writer.is_closing {
            return Ok(Decision::Wait);
        } else if is_repeated_push(push.sequence, writer.logged) == Ok(true) {
            core.out.stats.duplicates += 1;
            return Ok(if push.sequence <= applied { Decision::Reply } else { Decision::Wait });
        }
        Ok(Decision::Log)
    }

    fn log(&mut self, mut entry: LogEntry, primary: &mut Primary, core: &mut Core) {
        let shard = core.state.shard().expect("the entry was checked against it");
        if let LogEntry::Delete(deletion) = &mut entry {
            shard.find_deleted(deletion);
        }
        if let LogEntry::Remove { cause: RemovalCause::Evicted, cutoff, .. } = &mut entry {
            *cutoff = core.log.tip().next();
        }
        let decided = self.admission.decide(shard, core.log.tip().next(), &mut entry);
        core.out.stats.retention = core.out.stats.retention.plus(decided);
        self.scheduler.note(core.log.tip().next(), &entry, shard);
        let index = primary.log(&entry, core);
        for push in entry.pushes() {
            core.out.stats.pushes += 1;
            core.out.stats.rows_pushed += push.rows.count() as u64;
            if self.time.has_refusals()
                && let Some(progress) = self.watermarks.of(push.writer).filter(|_| !push.rows.is_empty())
            {
                self.time.note_room(&progress.trained);
            }
            let writer = self.writers.get_mut(push.writer).expect("its sequence was checked");
            (writer.logged, writer.last_seen) = (writer.logged.max(push.sequence), core.now);
            planted!(Bug::PlainPushLeavesTwin, continue);
            // A host that leaves its job sends its parts again as plain pushes, and is no longer in the round.
            if push.tag.is_none() && self.rounds.staged(push.writer).is_some() {
                self.rounds.absences.note_leaving(push.writer, core.now);
            }
            self.rounds.unstage(push.writer);
        }
        for (_, ids, cause) in entry.removals().filter(|(table, ..)| !table.is_candidates()) {
            core.out.stats.retention.add_removed(cause, ids.len());
        }
        for &writer in entry.closed_writers() {
            if let Some(writer) = self.writers.get_mut(writer) {
                writer.is_closing = true;
            }
            self.rounds.forget(writer);
            self.watermarks.forget(writer);
        }
        self.recent_writes.note(index, entry, core.state.shard().expect("it is still there"));
    }

    pub fn answer_applied(&mut self, primary: &Primary, core: &mut Core) {
        self.commit_timer.advance(primary, core);
        let Some(applied) = core.state.shard().map(Shard::applied) else { return };
        self.scheduler
            .growth
            .forget_through(primary.counted_by_holders().map_or(applied, |other| other.min(applied)));
        self.recent_writes.forget_through(applied);
        while let Some((caller, index)) = self.waiters.pop(applied) {
            if let Caller::Worker { connection, subject: Subject::Open(_), .. } = caller
                && let Some(shard) = core.state.shard()
                && let Some((_, writer)) = self.writers.see(shard, WriterId(index.0), core.now)
            {
                writer.connection = Some(connection);
            }
            answer(caller, index, core);
        }
    }

    /// Refuses what is held if the shard is stuck. If it is merely slow, a retry would only add to its work.
    pub fn give_up_if_stuck(&mut self, core: &mut Core) {
        let longest_hold = core.settings.failure_timeout * HOLD_TIMEOUTS;
        while let Some(ArrivedPart { caller, bytes, .. }) =
            self.arrived.pop_front_if(|it| core.now >= it.came_at + longest_hold)
        {
            self.arrived_bytes -= bytes;
            caller.refuse(Refusal::Busy, &mut core.out);
        }
        self.stuck_since = self.held.peek().map(|_| self.stuck_since.unwrap_or(core.now));
        if self.stuck_since.is_some_and(|since| core.now >= since + longest_hold) {
            while let Some(write) = self.held.pop() {
                write.caller.refuse(Refusal::Busy, &mut core.out);
            }
        }
    }

    pub fn check_invariants(&self, core: &Core) {
        self.held.check_invariants();
        self.rounds.check_invariants();
        self.waiters.check_invariants(core.log.tip());
    }

    pub fn into_callers(mut self) -> Vec<Caller> {
        let held = std::iter::from_fn(|| self.held.pop()).map(|write| write.caller);
        let parts = self.rounds.callers().chain(self.arrived.iter().map(|it| it.caller));
        self.waiters.callers().chain(held).chain(parts).collect()
    }
}

/// How large the parts of all open rounds may be. A part may keep more of its frame in memory than it counts for.
fn max_staged_bytes(spare_bytes: u64, core: &Core) -> usize {
    let least_bytes = core.queue_limit(MemoryShare::BUSY_QUEUE_BYTES);
    (spare_bytes.min(core.ready_bytes()) as usize / 4).max(least_bytes).min(core.config.open_rounds_bytes)
}

/// The applied state, if `caller` may write to it.
fn shard_for(caller: Caller, core: &Core) -> Result<&Shard, Refusal> {
    let shard = core.state.shard().ok_or(Refusal::Busy)?;
    if let Caller::Worker { history, seen, .. } = caller {
        shard.check_history(history)?;
        shard.check_seen(seen, core.is_current)?;
    }
    Ok(shard)
}
