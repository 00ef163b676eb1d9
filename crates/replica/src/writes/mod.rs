//! Writes: which reach the log, and what their callers are told once the log is applied.
//!
//! The applied state knows each writer's last applied push. Here we add what is logged and not yet
//! applied. That needs no rebuilding after a failover, because a new primary admits nothing until
//! its whole log is applied. Every answer is read from the applied state, so it is a committed fact.
//!
//! The parts of rounds are counted by writer and sequence like any push. They wait in [`Rounds`], not in the queue.

pub(crate) mod growth;
pub(crate) mod queue;
pub(crate) mod whole_rows;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use embank_planted::planted;
use embank_shard::{Admission, Growth, LogEntry, Shard, WriterState, is_repeated_push};
use embank_wire::{
    Claim, Full, LogIndex, PerTable, Progress, Push, Refusal, Sequence, Subject, Time, WriterId,
};

use crate::interface::{ConnectionId, Outbox, Output, ReplicaConfig};
use crate::replication::primary::Primary;
use crate::retention::service_time::ServiceTime;
use crate::retention::sweeper::Sweeper;
use crate::retention::watermarks::Watermarks;
use crate::rounds::Rounds;
use crate::rounds::holders::Holders;
use crate::rounds::open_round::Budget;
use crate::rounds::timing::CommitTimer;
use crate::service::caller::{Caller, HOLD_TIMEOUTS};
use crate::writes::growth::PendingGrowth;
use crate::writes::queue::{Write, WriteQueue};
use crate::writes::whole_rows::RecentWrites;
use crate::{Core, MIN_QUEUE_BYTES};

/// The search for silent writers looks at this many at a time, and pauses in between, because it holds up every
/// request meanwhile.
const EXPIRY_SLICE: usize = 512;
const EXPIRY_PAUSE: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(crate) struct Writes {
    pub held: WriteQueue,
    /// Since when writes have been held and none has got through.
    stuck_since: Option<Time>,
    /// Parts of rounds that have not been looked at. They stay only while the shard is not open.
    arrived: VecDeque<ArrivedPart>,
    arrived_bytes: usize,
    pub rounds: Rounds,
    pub holders: Holders,
    pub watermarks: Watermarks,
    recent_writes: RecentWrites,
    admission: Admission,
    pub time: ServiceTime,
    sweeper: Sweeper,
    /// The last entry in which a sweep removed rows.
    pub last_sweep: LogIndex,
    /// The last [`LogEntry::Fence`].
    last_fence: LogIndex,
    /// Whether the latest write in the log is a deletion.
    has_just_deleted: bool,
    commit_timer: CommitTimer,
    /// Callers that are answered once the log is applied up to an index.
    waiting: VecDeque<Waiter>,
    waiting_bytes: usize,
    growth: PendingGrowth,
    writers: BTreeMap<WriterId, WriterProgress>,
    next_expiry_check: Time,
    /// Where the search for silent writers goes on, if one is under way.
    expiry_cursor: Option<WriterId>,
    /// The last entry that the search logged.
    last_expiry: LogIndex,
}

struct ArrivedPart {
    caller: Caller,
    part: Push,
    claims: PerTable<Claim>,
    bytes: usize,
    came_at: Time,
}

struct Waiter {
    index: LogIndex,
    caller: Caller,
    bytes: usize,
}

/// What the primary knows of an open writer beyond the applied state.
struct WriterProgress {
    logged: Sequence,
    is_closing: bool,
    last_seen: Time,
    /// The last one that it was heard on.
    connection: Option<ConnectionId>,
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
        if let Err(refusal) = self.held.push(write, core.queue_limit(core.config.held_bytes)) {
            caller.refuse(refusal, &mut core.out);
        }
    }

    pub fn hold_part(&mut self, caller: Caller, part: Push, claims: PerTable<Claim>, core: &mut Core) {
        if self.arrived_bytes > 2 * core.queue_limit(core.config.held_bytes) {
            return caller.refuse(Refusal::Busy, &mut core.out);
        }
        let bytes = part.max_bytes() + claims.max_bytes();
        self.arrived_bytes += bytes;
        self.arrived.push_back(ArrivedPart { caller, part, claims, bytes, came_at: core.now });
    }

    pub fn disconnect(&mut self, connection: ConnectionId) {
        self.arrived.retain(|it| !it.caller.is_on(connection));
        self.arrived_bytes = self.arrived.iter().map(|it| it.bytes).sum();
        self.rounds.disconnect(connection);
        self.holders.disconnect(connection);
    }

    /// Refuses the open rounds, whose writers are about to be forgotten.
    pub fn end_history(&mut self, out: &mut Outbox) {
        // After an accepted loss, the log that these knew may be gone.
        (self.admission, self.sweeper, self.holders, self.recent_writes) = Default::default();
        self.time.end_history();
        self.watermarks.end_history();
        self.last_fence = LogIndex(0);
        std::mem::take(&mut self.rounds)
            .callers()
            .for_each(|caller| caller.refuse(Refusal::HistoryChanged, out));
    }

    /// Whether a writer's push is staged or logged, and so will be applied without being sent again.
    pub fn has_taken(&self, writer: WriterId, sequence: Sequence) -> bool {
        self.rounds.staged(writer).or(self.writers.get(&writer).map(|it| it.logged)) >= Some(sequence)
    }

    pub fn held_bytes(&self) -> usize {
        self.held.bytes + self.arrived_bytes + self.rounds.bytes()
    }

    /// Notes that a writer's host is alive, and how far it has come.
    pub fn hear(&mut self, id: WriterId, connection: ConnectionId, progress: Progress, core: &Core) {
        if let Some(writer) = self.writers.get_mut(&id) {
            writer.last_seen = core.now;
            writer.connection = writer.connection.max(Some(connection));
            if writer.is_closing {
                return;
            }
        }
        if let Some(WriterState::Open { .. }) = core.state.shard().map(|shard| shard.writer(id)) {
            self.watermarks.hear(id, progress);
        }
    }

    /// The frame may hold a push of any writer on its `connection`, which must not expire meanwhile.
    pub fn note_slow_frame(&mut self, connection: ConnectionId, now: Time) {
        for (&id, writer) in self.writers.iter_mut().filter(|(_, it)| it.connection == Some(connection)) {
            writer.last_seen = now;
            self.watermarks.note_alive(id);
        }
    }

    /// Goes on with the search for rows that have expired, or are too many.
    pub fn sweep(&mut self, primary: &mut Primary, core: &mut Core) {
        if self.is_deletions_turn() && !self.sweeper.needs_quiet_log() {
            return;
        }
        if let Some(shard) = core.state.shard() {
            let jobs =
                std::iter::successors(self.rounds.next_job(None), |&job| self.rounds.next_job(Some(job)));
            self.sweeper.overflow.update(shard, jobs);
        }
        self.sweeper.shorten_leases(&mut self.time, primary, core);
        self.sweeper.await_open_rounds(&self.rounds, core);
        for entry in self.sweeper.advance(&mut self.time, &self.watermarks, primary, core) {
            self.log(entry, primary, core);
            self.last_sweep = core.log.tip();
        }
    }

    /// Stages the parts that have come, and logs the rounds that are due.
    pub fn advance_rounds(&mut self, primary: &mut Primary, core: &mut Core) {
        self.log_rounds(primary, core);
        while let Some(ArrivedPart { caller, part, claims, bytes, .. }) = self.arrived.pop_front() {
            self.arrived_bytes -= bytes;
            if let (Caller::Worker { connection, .. }, Ok(shard)) = (caller, shard_for(caller, core)) {
                self.holders.note(connection, &part, shard);
            }
            match self.decide_push(caller, &part, core) {
                Ok(Decision::Log) => {
                    let logged = self.writers[&part.writer].logged;
                    match self.rounds.stage(caller, part, claims, logged, primary, core) {
                        Ok(()) => self.log_rounds(primary, core),
                        Err(refusal) => caller.refuse(refusal, &mut core.out),
                    }
                }
                Ok(Decision::Wait) => self.wait(caller, bytes, core.log.tip()),
                Ok(Decision::Reply) => answer(caller, LogIndex(0), core),
                Err(refusal) => caller.refuse(refusal, &mut core.out),
            }
        }
        // A primary that may have been deposed must not ask hosts to go on waiting for it.
        if primary.has_lease(core) {
            self.rounds.send_notices(core);
        }
    }

    fn log_rounds(&mut self, primary: &mut Primary, core: &mut Core) {
        let Some(shard) = core.state.shard() else { return };
        let (spare_bytes, fullest) = primary.least_spare_memory(core);
        let budget = Budget { shard, admission: &self.admission, tip: core.log.tip(), spare_bytes };
        let full = Refusal::Full(Full::Memory(fullest));
        // A part may keep more of its frame in memory than it counts for.
        let max_bytes = (spare_bytes as usize / 4).max(MIN_QUEUE_BYTES).min(core.config.open_rounds_bytes);
        // All hosts of a round are refused, so none is left waiting for the others.
        for (round, refusal) in self.rounds.make_room(budget, max_bytes, &full, core.now, &mut core.out.stats)
        {
            round.callers().for_each(|it| it.refuse(refusal.clone(), &mut core.out));
        }
        let mut previous = None;
        while let Some(job) = self.rounds.next_job(previous) {
            previous = Some(job);
            let is_its_turn = self.sweeper.overflow.admits(Some(job)) && !self.is_deletions_turn();
            if !self.rounds.is_due(job, core) || !self.may_log(primary, core) || !is_its_turn {
                continue;
            }
            let Some(shard) = core.state.shard().filter(|shard| !shard.is_throttled()) else { continue };
            let budget = Budget { shard, admission: &self.admission, tip: core.log.tip(), spare_bytes };
            let growth = self.rounds.growth_bytes(job, budget);
            if let Some(refusals) = self.rounds.refusals(job, shard) {
                let round = self.rounds.take(job, core.now);
                round.callers().zip(refusals).for_each(|(it, refusal)| it.refuse(refusal, &mut core.out));
            } else if growth > spare_bytes {
                self.rounds
                    .take(job, core.now)
                    .callers()
                    .for_each(|it| it.refuse(full.clone(), &mut core.out));
            } else if !self.growth.delays(growth, spare_bytes) {
                let (round, index) = (self.rounds.take_to_log(job, core.now), core.log.tip().next());
                // One acknowledgement covers all of a host's parts.
                let share = round.bytes.div_ceil(round.members().len());
                round.members().values().for_each(|it| self.wait(round.caller(it, it.staged), share, index));
                match round.step {
                    Some(_) => self.commit_timer.start(index, round.stopwatch, core),
                    None => self.rounds.last_free_round = index,
                }
                self.log(round.close(), primary, core);
                self.sweeper.overflow.end_turn(Some(job));
                self.growth.add(index, growth);
                core.out.stats.rounds += 1;
            }
        }
    }

    fn is_deleting(&self) -> bool {
        self.held.peek().is_some_and(|next| matches!(next.entry, LogEntry::Delete(_)))
    }

    /// A deletion needs a quiet log, and all other writes wait behind it. So sweeps and rounds must leave it one, and it
    /// must not take the next from them.
    fn is_deletions_turn(&self) -> bool {
        self.is_deleting() && !self.has_just_deleted
    }

    fn may_log(&self, primary: &Primary, core: &Core) -> bool {
        // Which rows a removal takes is worked out from the applied state, so that must first catch up with the log.
        let is_quiet = core.state.shard().is_some_and(|shard| shard.applied() == core.log.tip());
        // Generations are checked against the applied state too.
        let is_fencing = core.state.applied() < Some(self.last_fence.min(core.log.tip()));
        self.waiting_bytes < core.queue_limit(core.config.uncommitted_bytes)
            && !is_fencing
            && !primary.is_throttled(core)
            && !self.sweeper.needs_quiet_log()
            && (is_quiet || !self.is_deleting())
    }

    /// Logs the held writes, as far as the uncommitted log may grow.
    pub fn admit(&mut self, primary: &mut Primary, core: &mut Core) {
        let spare = (self.held.count() > 0).then(|| primary.least_spare_memory(core));
        while let Some((spare_bytes, fullest)) = spare
            && self.may_log(primary, core)
            && let Some(next) = self.held.peek().filter(|write| !awaits_checkpoint(write, core))
            && (next.entry.pushes().is_empty() || self.sweeper.overflow.admits(None))
            && let growth = core.state.shard().map_or(0, |shard| shard.max_growth_bytes(&next.entry))
            && !self.growth.delays(growth, spare_bytes)
            && let Some(write) = self.held.pop()
        {
            self.stuck_since = None;
            let growth = match (&write.entry, core.state.shard()) {
                (LogEntry::Push(push), Some(shard)) if growth > spare_bytes => {
                    Growth::new(shard).add(shard, &self.admission, push)
                }
                _ => growth,
            };
            match self.decide(&write, primary, core) {
                Ok(Decision::Log) if growth > spare_bytes => {
                    write.caller.refuse(Refusal::Full(Full::Memory(fullest)), &mut core.out);
                }
                Ok(Decision::Log) => {
                    // A checkpoint begins with this entry, and must find the rows' ages up to date.
                    if write.entry == LogEntry::Epoch {
                        self.time.tick(primary, core);
                    }
                    if !write.entry.pushes().is_empty() {
                        self.sweeper.overflow.end_turn(None);
                    }
                    if let Caller::Operator { .. } = write.caller {
                        self.held.end_operators_turn();
                    }
                    self.log(write.entry, primary, core);
                    self.growth.add(core.log.tip(), growth);
                    self.wait(write.caller, write.bytes, core.log.tip());
                }
                Ok(Decision::Wait) => self.wait(write.caller, write.bytes, core.log.tip()),
                Ok(Decision::Reply) => answer(write.caller, LogIndex(0), core),
                Err(refusal) => write.caller.refuse(refusal, &mut core.out),
            }
        }
        if core.now >= self.next_expiry_check {
            self.close_silent_writers(primary, core);
            let pause =
                if self.expiry_cursor.is_some() { EXPIRY_PAUSE } else { core.config.writer_expiry / 8 };
            self.next_expiry_check = core.now + pause;
        }
        if self.expiry_cursor.is_some() {
            core.wake_by(self.next_expiry_check);
        }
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
                is_repeated_push(push.sequence, self.writers[&push.writer].logged)?;
                shard.check(&write.entry)?;
                shard.check_claims(push, &write.attempt.claims)?;
                self.recent_writes.check(push, &write.attempt.alone_since, shard)?;
                primary.check_headroom(core)?;
            }
            LogEntry::Close { writer } => match self.open_writer(shard, *writer, core.now) {
                None => return Ok(Decision::Reply),
                Some((_, writer)) if writer.is_closing => return Ok(Decision::Wait),
                Some(_) => {}
            },
            LogEntry::Load { .. } | LogEntry::Open => {
                shard.check(&write.entry).and_then(|()| primary.check_headroom(core))?
            }
            LogEntry::Delete(deletion) if shard.has_settled(deletion) => return Ok(Decision::Reply),
            LogEntry::Fence(fence) if shard.is_repeated_fence(fence) => return Ok(Decision::Reply),
            other => shard.check(other)?,
        }
        Ok(Decision::Log)
    }

    /// Whether a push is still to be logged. Its tag makes no difference, so it counts once in whichever form it comes.
    fn decide_push(&mut self, caller: Caller, push: &Push, core: &mut Core) -> Result<Decision, Refusal> {
        let Some((applied, writer)) = self.open_writer(shard_for(caller, core)?, push.writer, core.now)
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

    /// The writer's last applied push and what we know beyond that, if it is open.
    fn open_writer(
        &mut self,
        shard: &Shard,
        id: WriterId,
        now: Time,
    ) -> Option<(Sequence, &mut WriterProgress)> {
        let WriterState::Open { applied } = shard.writer(id) else { return None };
        let writer = self.writers.entry(id).or_insert(WriterProgress {
            logged: applied,
            is_closing: false,
            last_seen: now,
            connection: None,
        });
        writer.last_seen = now;
        Some((applied, writer))
    }

    fn log(&mut self, mut entry: LogEntry, primary: &mut Primary, core: &mut Core) {
        let shard = core.state.shard().expect("the entry was checked against it");
        self.has_just_deleted = matches!(entry, LogEntry::Delete(_));
        if let LogEntry::Delete(deletion) = &mut entry {
            shard.find_deleted(deletion);
        }
        let decided = self.admission.decide(shard, core.log.tip().next(), &mut entry);
        core.out.stats.retention = core.out.stats.retention.plus(decided);
        self.sweeper.overflow.note(core.log.tip().next(), &entry, shard);
        self.recent_writes.note(core.log.tip().next(), &entry, shard);
        let index = primary.log(&entry, core);
        if let LogEntry::Fence(_) = entry {
            self.last_fence = index;
        }
        for push in entry.pushes() {
            core.out.stats.pushes += 1;
            core.out.stats.rows_pushed += push.row_count() as u64;
            let writer = self.writers.get_mut(&push.writer).expect("its sequence was checked");
            (writer.logged, writer.last_seen) = (writer.logged.max(push.sequence), core.now);
            planted!(Bug::PlainPushLeavesTwin, continue);
            // A host that leaves its job sends its parts again as plain pushes, and is no longer in the round.
            self.rounds.unstage(push.writer);
        }
        for (_, ids, cause) in entry.removals().filter(|(table, ..)| !table.is_candidates()) {
            core.out.stats.retention.add_removed(cause, ids.len());
        }
        if let LogEntry::Close { writer } = entry {
            self.writers.entry(writer).and_modify(|writer| writer.is_closing = true);
            self.rounds.forget(writer);
            self.watermarks.forget(writer);
        }
    }

    fn wait(&mut self, caller: Caller, bytes: usize, index: LogIndex) {
        self.waiting_bytes += bytes;
        self.waiting.push_back(Waiter { index, caller, bytes });
    }

    /// Looks at the next slice of the writers. Expiry goes through the log like any close, so that all replicas
    /// agree on which pushes came first.
    fn close_silent_writers(&mut self, primary: &mut Primary, core: &mut Core) {
        let Some(shard) = core.state.shard() else { return };
        // No push should have to wait behind more than one slice's entries.
        if self.expiry_cursor.is_some() && shard.applied() < self.last_expiry.min(core.log.tip()) {
            return;
        }
        let first = self.expiry_cursor.unwrap_or_default();
        let known = self.writers.range(first..).map(|(&id, _)| id).take(EXPIRY_SLICE + 1);
        let mut slice: Vec<_> = shard.writers_from(first).take(EXPIRY_SLICE + 1).chain(known).collect();
        slice.sort();
        slice.dedup();
        self.expiry_cursor = slice.get(EXPIRY_SLICE).copied();
        slice.truncate(EXPIRY_SLICE);

        let entries = Vec::from_iter(slice.into_iter().filter_map(|id| self.judge_silence(id, shard, core)));
        for entry in entries {
            core.out.stats.writers_expired += u64::from(matches!(entry, LogEntry::Close { .. }));
            self.log(entry, primary, core);
            self.last_expiry = core.log.tip();
        }
    }

    /// What has to be logged about a writer's silence, if anything.
    fn judge_silence(&mut self, id: WriterId, shard: &Shard, core: &Core) -> Option<LogEntry> {
        if !matches!(shard.writer(id), WriterState::Open { .. }) {
            self.writers.remove(&id);
            self.watermarks.forget(id);
            return None;
        }
        // A writer that waits for its turn, or for other hosts, is not silent.
        if !self.writers.contains_key(&id) || self.held.holds(id) || self.rounds.staged(id).is_some() {
            self.open_writer(shard, id, core.now);
        }
        let writer = self.writers.get(&id).filter(|writer| !writer.is_closing)?;
        let is_logged = shard.logged_silence(id).is_some();
        if core.now < writer.last_seen + core.config.writer_expiry {
            let is_back = is_logged && writer.connection.is_some();
            return is_back.then_some(LogEntry::Silence { writer: id, lasted: Duration::ZERO });
        }
        match self.watermarks.silence_if_awaited(shard, id) {
            None => Some(LogEntry::Close { writer: id }),
            Some(lasted) if !is_logged && !lasted.is_zero() => Some(LogEntry::Silence { writer: id, lasted }),
            Some(_) => None,
        }
    }

    pub fn answer_applied(&mut self, primary: &Primary, core: &mut Core) {
        self.commit_timer.advance(primary, core);
        let Some(applied) = core.state.shard().map(Shard::applied) else { return };
        self.growth.forget_through(primary.applied_by_backup().map_or(applied, |other| other.min(applied)));
        while let Some(waiter) = self.waiting.pop_front_if(|waiter| waiter.index <= applied) {
            self.waiting_bytes -= waiter.bytes;
            if let Caller::Worker { connection, subject: Subject::Open(_), .. } = waiter.caller
                && let Some(shard) = core.state.shard()
                && let Some((_, writer)) = self.open_writer(shard, WriterId(waiter.index.0), core.now)
            {
                writer.connection = Some(connection);
            }
            answer(waiter.caller, waiter.index, core);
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
        assert_eq!(self.waiting_bytes, self.waiting.iter().map(|waiter| waiter.bytes).sum::<usize>());
        let indices = self.waiting.iter().map(|waiter| waiter.index);
        assert!(indices.chain([core.log.tip()]).is_sorted(), "callers wait for logged entries, in order");
    }

    pub fn into_callers(mut self) -> Vec<Caller> {
        let held = std::iter::from_fn(|| self.held.pop()).map(|write| write.caller);
        let parts = self.rounds.callers().chain(self.arrived.iter().map(|it| it.caller));
        self.waiting.iter().map(|waiter| waiter.caller).chain(held).chain(parts).collect()
    }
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

/// Whether a checkpoint needs a moment to catch up. That is no reason to have rows sent twice.
fn awaits_checkpoint(write: &Write, core: &Core) -> bool {
    matches!(write.entry, LogEntry::Push(_) | LogEntry::Delete(_))
        && core.state.shard().is_some_and(Shard::is_throttled)
}

/// Tells a caller what has become of its write, whose entry, if it has one, is at `index`.
fn answer(caller: Caller, index: LogIndex, core: &mut Core) {
    let (history, subject) = match caller {
        Caller::Worker { history, subject, .. } => (history, subject),
        Caller::Operator { ticket } => return core.out.push(Output::Submitted(ticket, Ok(()))),
    };
    let Some(shard) = core.state.shard() else { return caller.refuse(Refusal::Busy, &mut core.out) };
    match shard.reply(history, subject, index) {
        Ok(answer) => caller.answer(answer, &mut core.out),
        Err(refusal) => caller.refuse(refusal, &mut core.out),
    }
}
