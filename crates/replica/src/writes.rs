//! Writes: which reach the log, and what their callers are told once the log is applied.
//!
//! The applied state knows each writer's last applied push. Here we add what is logged and not yet
//! applied. That needs no rebuilding after a failover, because a new primary admits nothing until
//! its whole log is applied. Every answer is read from the applied state, so it is a committed fact.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use embank_shard::{LogEntry, Shard, WriterState, is_repeated_push};
use embank_wire::{Full, LogIndex, Refusal, Sequence, Time, WriterId};

use crate::Core;
use crate::caller::{Caller, HOLD_TIMEOUTS};
use crate::growth::PendingGrowth;
use crate::interface::Output;
use crate::primary::Primary;
use crate::queue::{Write, WriteQueue};

/// Writes are batched until there are enough for this many commits to take one from every writer.
const COMMITS_PER_ROUND: usize = 16;
/// The same, once so many caches push.
const CROWDED_COMMITS_PER_ROUND: usize = 4;
const MANY_CACHES: u32 = 32;

/// The search for silent writers looks at this many at a time, and pauses in between, because it holds up every
/// request meanwhile. It goes through the 400,000 writers of a very large job in a few seconds.
const EXPIRY_SLICE: usize = 512;
const EXPIRY_PAUSE: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(crate) struct Writes {
    pub held: WriteQueue,
    /// Since when writes have been held and none has got through.
    stuck_since: Option<Time>,
    batching_since: Option<Time>,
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
}

enum Admission {
    Log,
    /// It repeats an entry that is logged and not yet applied.
    Wait,
    /// The applied state has the answer.
    Reply,
}

impl Writes {
    pub fn hold(&mut self, write: Write, core: &mut Core) {
        let caller = write.caller;
        if let Err(refusal) = self.held.push(write, core.queue_limit(core.config.held_bytes)) {
            caller.refuse(refusal, &mut core.out);
        }
    }

    /// Notes that a writer's worker is alive.
    pub fn note_alive(&mut self, writer: WriterId, now: Time) {
        if let Some(writer) = self.writers.get_mut(&writer) {
            writer.last_seen = now;
        }
    }

    /// Whether the held writes should wait for a few more, to share a commit.
    ///
    /// A commit costs about as much as a hundred rows, which is all that a push holds when there are many
    /// shards. The wait is a small part of a round of pushes, so with few writers there is none.
    ///
    /// A read may be waiting for these writes, as one does in every step of a cache with hot rows. That ends the wait
    /// at once, unless so many caches push that their commits would take much of the server's time.
    pub fn is_batching(&mut self, are_reads_waiting: bool, core: &mut Core) -> bool {
        let since = self.batching_since.take().unwrap_or(core.now);
        let Some(next) = self.held.peek() else { return false };
        let is_crowded = caches_of(next, core) >= MANY_CACHES;
        let commits_per_round = if is_crowded { CROWDED_COMMITS_PER_ROUND } else { COMMITS_PER_ROUND };
        let is_enough = self.held.count() >= self.writers.len() / commits_per_round
            || self.held.bytes >= core.config.batch_bytes / 4;
        let delay = match (are_reads_waiting, is_crowded) {
            (true, false) => Duration::ZERO,
            // Behind a commit that is under way, the writes would wait for the disks anyway.
            (true, true) if core.log.committed == core.log.tip() => core.config.group_commit_delay / 4,
            _ => core.config.group_commit_delay,
        };
        if !is_enough && core.now < since + delay {
            self.batching_since = Some(since);
            core.wake_by(since + delay);
        }
        self.batching_since.is_some()
    }

    /// Logs the held writes, as far as the uncommitted log may grow.
    pub fn admit(&mut self, primary: &mut Primary, core: &mut Core) {
        let max_bytes = core.queue_limit(core.config.uncommitted_bytes);
        let spare = (self.held.count() > 0).then(|| primary.least_spare_memory(core));
        while let Some((spare_bytes, fullest)) = spare
            && self.waiting_bytes < max_bytes
            && !primary.is_throttled(core)
            && let Some(next) = self.held.peek().filter(|write| !awaits_checkpoint(write, core))
            && let growth = core.state.shard().map_or(0, |shard| shard.max_growth_bytes(&next.entry))
            && !self.growth.delays(growth, spare_bytes)
            && let Some(write) = self.held.pop()
        {
            self.stuck_since = None;
            match self.decide(&write, primary, core) {
                Ok(Admission::Log) if growth > spare_bytes => {
                    write.caller.refuse(Refusal::Full(Full::Memory(fullest)), &mut core.out);
                }
                Ok(Admission::Log) => {
                    self.log(&write.entry, primary, core);
                    self.growth.add(core.log.tip(), growth);
                    self.wait(&write, core.log.tip());
                }
                Ok(Admission::Wait) => self.wait(&write, core.log.tip()),
                Ok(Admission::Reply) => answer(write.caller, LogIndex(0), core),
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

    fn decide(&mut self, write: &Write, primary: &Primary, core: &mut Core) -> Result<Admission, Refusal> {
        let Some(shard) = core.state.shard() else { return Err(Refusal::Busy) };
        if let Caller::Worker { history, .. } = write.caller {
            shard.check_history(history)?;
        }
        match &write.entry {
            LogEntry::Push { push, .. } => {
                let Some((applied, writer)) = self.open_writer(shard, push.writer, core.now) else {
                    return Ok(Admission::Reply);
                };
                if writer.is_closing {
                    return Ok(Admission::Wait);
                } else if is_repeated_push(push.sequence, writer.logged)? {
                    core.out.stats.duplicates += 1;
                    return Ok(if push.sequence <= applied { Admission::Reply } else { Admission::Wait });
                }
                shard.check(&write.entry)?;
                primary.check_headroom(core)?;
            }
            LogEntry::Close { writer } => match self.open_writer(shard, *writer, core.now) {
                None => return Ok(Admission::Reply),
                Some((_, writer)) if writer.is_closing => return Ok(Admission::Wait),
                Some(_) => {}
            },
            LogEntry::Load { .. } | LogEntry::Open { .. } => {
                shard.check(&write.entry).and_then(|()| primary.check_headroom(core))?
            }
            other => shard.check(other)?,
        }
        Ok(Admission::Log)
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
        });
        writer.last_seen = now;
        Some((applied, writer))
    }

    fn log(&mut self, entry: &LogEntry, primary: &mut Primary, core: &mut Core) {
        primary.log(entry, core);
        match entry {
            LogEntry::Push { push, .. } => {
                core.out.stats.pushes += 1;
                core.out.stats.rows_pushed += push.rows.ids().len() as u64;
                self.writers
                    .entry(push.writer)
                    .and_modify(|writer| writer.logged = writer.logged.max(push.sequence));
            }
            LogEntry::Close { writer } => {
                self.writers.entry(*writer).and_modify(|writer| writer.is_closing = true);
            }
            _ => {}
        }
    }

    fn wait(&mut self, write: &Write, index: LogIndex) {
        self.waiting_bytes += write.bytes;
        self.waiting.push_back(Waiter { index, caller: write.caller, bytes: write.bytes });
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

        let mut silent = Vec::new();
        for id in slice {
            if !matches!(shard.writer(id), WriterState::Open { .. }) {
                self.writers.remove(&id);
                continue;
            }
            // A writer that waits for its turn is not silent.
            match self.writers.get(&id).filter(|_| !self.held.holds(id)) {
                None => drop(self.open_writer(shard, id, core.now)),
                Some(writer) if writer.is_closing => {}
                Some(writer) if core.now < writer.last_seen + core.config.writer_expiry => {}
                Some(_) => silent.push(id),
            }
        }
        for writer in silent {
            core.out.stats.writers_expired += 1;
            self.log(&LogEntry::Close { writer }, primary, core);
            self.last_expiry = core.log.tip();
        }
    }

    pub fn answer_applied(&mut self, primary: &Primary, core: &mut Core) {
        let Some(applied) = core.state.shard().map(Shard::applied) else { return };
        self.growth.forget_through(primary.applied_by_backup().map_or(applied, |other| other.min(applied)));
        while let Some(waiter) = self.waiting.pop_front_if(|waiter| waiter.index <= applied) {
            self.waiting_bytes -= waiter.bytes;
            answer(waiter.caller, waiter.index, core);
        }
    }

    /// Refuses what is held if the shard is stuck. If it is merely slow, a retry would only add to its work.
    pub fn give_up_if_stuck(&mut self, core: &mut Core) {
        self.stuck_since = self.held.peek().map(|_| self.stuck_since.unwrap_or(core.now));
        if self
            .stuck_since
            .is_some_and(|since| core.now >= since + core.settings.failure_timeout * HOLD_TIMEOUTS)
        {
            while let Some(write) = self.held.pop() {
                write.caller.refuse(Refusal::Busy, &mut core.out);
            }
        }
    }

    pub fn check_invariants(&self, core: &Core) {
        self.held.check_invariants();
        assert_eq!(self.waiting_bytes, self.waiting.iter().map(|waiter| waiter.bytes).sum::<usize>());
        let indices = self.waiting.iter().map(|waiter| waiter.index);
        assert!(indices.chain([core.log.tip()]).is_sorted(), "callers wait for logged entries, in order");
    }

    pub fn into_callers(mut self) -> impl Iterator<Item = Caller> {
        let held = std::iter::from_fn(move || self.held.pop()).map(|write| write.caller);
        self.waiting.into_iter().map(|waiter| waiter.caller).chain(held)
    }
}

/// How many caches push to the table that `write` is for.
fn caches_of(write: &Write, core: &Core) -> u32 {
    let (LogEntry::Push { table, .. }, Some(shard)) = (&write.entry, core.state.shard()) else { return 0 };
    shard.caches(*table)
}

/// Whether a checkpoint needs a moment to catch up. That is no reason to have rows sent twice.
fn awaits_checkpoint(write: &Write, core: &Core) -> bool {
    matches!(write.entry, LogEntry::Push { .. }) && core.state.shard().is_some_and(Shard::is_throttled)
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
