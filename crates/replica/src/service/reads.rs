//! Reads. A deposed primary cannot commit, but it could still answer with stale rows, so every read
//! needs the lease, or else the backup's word from after the read arrived.
//!
//! A free-running host's reads are answered at once, and include the step that the open round would take so far. Only
//! in a table's first rounds do they wait for the round.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use embank_planted::planted;
use embank_shard::{FetchWait, Listener, Preview, Shard, WriterState};
use embank_wire::{LogIndex, Read, ReadKind, Refusal, Sequence, Time};

use crate::Core;
use crate::interface::{ConnectionId, Output, ReserveReply};
use crate::replication::primary::Primary;
use crate::retention::notices::Notices;
use crate::rounds::Rounds;
use crate::service::caller::{Caller, HOLD_TIMEOUTS};
use crate::service::fingerprints::Fingerprints;
use crate::writes::Writes;

/// How soon a read that found no room for its reply asks again.
const REPLY_ROOM_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// After so long it is refused. Only a caller that is running asks again, so paused ones do not each get a turn at the room.
const LONGEST_WAIT_FOR_ROOM: Duration = Duration::from_secs(1);

/// In a table's first rounds every row changes a lot, so free-running hosts wait for each of them to close.
const ROUNDS_IN_STEP: u64 = 10;

#[derive(Default)]
pub(crate) struct Reads {
    /// In order of arrival.
    held: VecDeque<HeldRead>,
    /// For each kind of [`Awaited`].
    held_bytes: [usize; 5],
    /// The [`Rounds::stalls`] that the kinds are up to date with.
    stalls: u64,
    /// The last read that needed the backup's word.
    pub unconfirmed: u64,
    last_pass: Option<Pass>,
    /// No read is overdue before this.
    next_deadline: Time,
    pub notices: Notices,
    fingerprints: Fingerprints,
}

/// What the held reads were waiting for when they were last looked at. Until some of that changes, only newer
/// reads can be answered. Every request causes a pass, and a large job has thousands of reads waiting.
#[derive(Clone, Copy)]
struct Pass {
    last_read: u64,
    applied: LogIndex,
    rounds_progress: u64,
    fetch_progress: u64,
    has_lease: bool,
    first_unconfirmed: Option<u64>,
}

struct HeldRead {
    number: u64,
    caller: Caller,
    read: Read,
    listener: Listener,
    bytes: usize,
    awaited: Awaited,
    until: Time,
    /// The latest free-running round that was logged before it came.
    last_free_round: LogIndex,
    rows_wait: FetchWait,
    lacks_room_since: Option<Time>,
}

/// What a read has to wait for. Each kind has a bound of its own, since one host's read of an earlier kind
/// may be all that other hosts' reads of a later kind are waiting for.
#[derive(Clone, Copy, PartialEq)]
enum Awaited {
    NoPush,
    FirstParts,
    Commit,
    /// A slow or dead host. Other jobs' reads must not find their room taken by these.
    StalledRound,
    /// Room for its reply, which a slow reader may lack for long.
    ReplyRoom,
}

impl Awaited {
    /// Moves a read's `bytes` to another `kind`. If that is over its `limit`, they are given back, and this returns false.
    fn change_to(&mut self, kind: Self, bytes: usize, held_bytes: &mut [usize], limit: usize) -> bool {
        held_bytes[*self as usize] -= bytes;
        let has_room = *self == kind || held_bytes[kind as usize] <= limit;
        if has_room {
            held_bytes[kind as usize] += bytes;
            *self = kind;
        }
        has_room
    }
}

enum Readiness<'a> {
    Wait,
    /// Its writer was closed without the pushes that it waits for.
    Never,
    /// It can be answered, with this open round's step on top.
    Now(Option<&'a mut Preview>),
}

impl Reads {
    pub fn hold(
        &mut self,
        caller: Caller,
        bytes: usize,
        read: Read,
        listener: Listener,
        rounds: &Rounds,
        core: &mut Core,
    ) {
        let applied = match read.writer.zip(core.state.shard()).map(|(writer, shard)| shard.writer(writer)) {
            Some(WriterState::Open { applied }) => applied,
            // A new primary may not have applied the entry that opened it yet.
            _ => Sequence(0),
        };
        let awaited = match read.kind {
            _ if applied >= read.after => Awaited::NoPush,
            _ if is_stalled(&read, rounds) => Awaited::StalledRound,
            ReadKind::Peek { .. } => Awaited::FirstParts,
            _ => Awaited::Commit,
        };
        if self.held_bytes[awaited as usize] > core.queue_limit(core.config.held_bytes) {
            return caller.refuse(Refusal::Busy, &mut core.out);
        }
        let is_peek = matches!(read.kind, ReadKind::Peek { .. });
        if !read.writer.is_some_and(|writer| rounds.awaits_parts(writer, read.after, is_peek)) {
            core.wake_by(core.now);
        }
        core.reads += 1;
        self.held_bytes[awaited as usize] += bytes;
        let until = core.now + core.settings.failure_timeout * HOLD_TIMEOUTS;
        let (number, last_free_round) = (core.reads, rounds.last_free_round);
        // Most reads wait for a round, in which time their cold rows can come.
        core.fetch_early(|shard, wait| shard.fetch_read(&read, wait));
        let rows_wait = FetchWait::yielding_beyond(core.share.fetching_bytes());
        self.held.push_back(HeldRead {
            number,
            caller,
            read,
            listener,
            bytes,
            awaited,
            until,
            last_free_round,
            rows_wait,
            lacks_room_since: None,
        });
        self.next_deadline = self.next_deadline.min(until);
    }

    pub fn disconnect(&mut self, connection: ConnectionId) {
        self.held.retain(|read| !read.caller.is_on(connection));
        self.held_bytes = self.count_bytes();
    }

    /// Answers every read that need not wait. None waits behind another.
    /// The shard `lacks_change` if some table has a new retention that it has yet to log.
    pub fn answer(
        &mut self,
        primary: &Primary,
        rounds: &mut Rounds,
        reserve_reply: ReserveReply<'_>,
        lacks_change: bool,
        core: &mut Core,
    ) {
        let has_lease = primary.has_lease(core);
        planted!(Bug::NoLease, let has_lease = true);
        let Some(shard) = core.state.shard() else { return };
        let (applied, rounds_progress, fetch_progress) =
            (shard.applied(), rounds.progress, shard.fetch_progress());
        let unchanged = self.last_pass.filter(|pass| {
            (pass.applied, pass.rounds_progress, pass.has_lease) == (applied, rounds_progress, has_lease)
                && pass.fetch_progress == fetch_progress
                && pass.first_unconfirmed.is_none_or(|read| !primary.has_confirmed(read))
        });
        let (last_read, mut first_unconfirmed) =
            unchanged.map_or((0, None), |pass| (pass.last_read, pass.first_unconfirmed));
        let mut reads = self.held.split_off(self.held.partition_point(|read| read.number <= last_read));
        let mut lacks_room = false;
        let limit = core.queue_limit(core.config.held_bytes);
        reads.retain_mut(
            |HeldRead {
                 number,
                 caller,
                 read,
                 listener,
                 bytes,
                 awaited,
                 last_free_round,
                 rows_wait,
                 lacks_room_since,
                 ..
             }| {
                if (read.confirm || !has_lease) && !primary.has_confirmed(*number) {
                    self.unconfirmed = self.unconfirmed.max(*number);
                    first_unconfirmed.get_or_insert(*number);
                    return true;
                }
                let (connection, history, seen) = match *caller {
                    Caller::Worker { connection, history, seen, .. } => (connection, history, seen),
                    Caller::Operator { ticket } => {
                        core.out.push(Output::Submitted(ticket, Ok(())));
                        self.held_bytes[*awaited as usize] -= *bytes;
                        return false;
                    }
                };
                let open_round = match readiness(shard, rounds, read, *last_free_round) {
                    Readiness::Wait => return true,
                    Readiness::Never => {
                        caller.refuse(Refusal::Busy, &mut core.out);
                        self.held_bytes[*awaited as usize] -= *bytes;
                        return false;
                    }
                    Readiness::Now(open_round) => open_round,
                };
                let had_waited = rows_wait.has_waited();
                if !shard.fetch_read(read, rows_wait) {
                    let is_peek = matches!(read.kind, ReadKind::Peek { .. });
                    core.out.stats.peeks_delayed +=
                        u64::from(is_peek && !had_waited && rows_wait.has_waited());
                    return true;
                }
                if !reserve_reply(connection, shard.max_reply_bytes(read)) {
                    core.wake = core.wake.min(core.now + REPLY_ROOM_POLL_INTERVAL);
                    lacks_room = true;
                    let is_in_time =
                        core.now < *lacks_room_since.get_or_insert(core.now) + LONGEST_WAIT_FOR_ROOM;
                    if !is_in_time {
                        self.held_bytes[*awaited as usize] -= *bytes;
                    }
                    let is_kept = is_in_time
                        && awaited.change_to(Awaited::ReplyRoom, *bytes, &mut self.held_bytes, limit);
                    if !is_kept {
                        caller.refuse(Refusal::Busy, &mut core.out);
                    }
                    return is_kept;
                }
                match shard
                    .check_history(history)
                    .and_then(|()| shard.check_seen(seen, true))
                    .and_then(|()| self.fingerprints.check(shard.catalog(), &listener.tables))
                    .and_then(|()| shard.read(read, listener, open_round))
                {
                    // The worker has seen a newer catalog, which is on its way here.
                    Err(Refusal::Busy) => return true,
                    Err(refusal) => caller.refuse(refusal, &mut core.out),
                    Ok(mut rows) => {
                        rows.may_lack_min_count = lacks_change;
                        if read.kind == ReadKind::Plain && !lacks_change {
                            self.notices.note_answer(&listener.tables.ids, shard, core.now);
                        }
                        core.out.stats.reads += 1;
                        core.out.stats.rows_read += read.rows.count() as u64;
                        caller.answer_read(read, rows, &mut core.out);
                        // Expiry waits for the host again only once it has opened another.
                        if let Some(writer) = read.writer.filter(|_| read.progress.serial > 0)
                            && let WriterState::Closed { applied } = shard.writer(writer)
                        {
                            caller.answer(shard.closed_reply(writer, applied), &mut core.out);
                        }
                    }
                }
                self.held_bytes[*awaited as usize] -= *bytes;
                false
            },
        );
        self.held.append(&mut reads);
        // Nothing tells us when there is room again.
        self.last_pass = (!lacks_room).then_some(Pass {
            last_read: core.reads,
            applied,
            rounds_progress,
            fetch_progress,
            has_lease,
            first_unconfirmed,
        });
    }

    /// Moves the reads whose round has stalled to the room for such, and refuses those that do not fit there.
    pub fn note_stalls(&mut self, rounds: &Rounds, core: &mut Core) {
        if std::mem::replace(&mut self.stalls, rounds.stalls) == rounds.stalls {
            return;
        }
        let limit = core.queue_limit(core.config.held_bytes);
        self.held.retain_mut(|HeldRead { caller, read, bytes, awaited, .. }| {
            let has_stalled =
                matches!(awaited, Awaited::FirstParts | Awaited::Commit) && is_stalled(read, rounds);
            let is_kept =
                !has_stalled || awaited.change_to(Awaited::StalledRound, *bytes, &mut self.held_bytes, limit);
            if !is_kept {
                caller.refuse(Refusal::Busy, &mut core.out);
            }
            is_kept
        });
    }

    /// Refuses the reads that have been held for too long, except those that wait for a round: that is no failure.
    pub fn give_up_overdue(&mut self, writes: &Writes, core: &mut Core) {
        if core.now < self.next_deadline {
            return;
        }
        let applied_by = |writer| core.state.shard().map(|shard| shard.writer(writer));
        let awaits_round = |read: &Read| {
            read.writer.is_some_and(|writer| {
                (read.kind != ReadKind::Plain || writes.rounds.staged(writer).is_some())
                    && writes.has_taken(writer, read.after)
                    && matches!(applied_by(writer), Some(WriterState::Open { applied }) if applied < read.after)
            })
        };
        let (now, longest_hold) = (core.now, core.settings.failure_timeout * HOLD_TIMEOUTS);
        let mut kept = BTreeSet::new();
        self.held.retain_mut(|HeldRead { caller, read, until, .. }| {
            if awaits_round(read) {
                *until = now + longest_hold;
                // A host may ask again meanwhile, and needs only one answer.
                return kept.insert((caller.connection(), read.id));
            }
            if *until <= now {
                caller.refuse(Refusal::Busy, &mut core.out);
            }
            *until > now
        });
        self.held_bytes = self.count_bytes();
        // Looking twice in each span gives a read whose round closes at least half a span more.
        let deadlines = self.held.iter().map(|read| read.until);
        self.next_deadline = deadlines.fold(now + longest_hold / 2, Time::min);
    }

    pub fn check_invariants(&self) {
        assert_eq!(self.held_bytes, self.count_bytes());
        assert!(self.held.iter().map(|read| read.number).is_sorted(), "reads are held in order of arrival");
    }

    pub fn callers(&self) -> impl Iterator<Item = Caller> {
        self.held.iter().map(|read| read.caller)
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes.iter().sum()
    }

    fn count_bytes(&self) -> [usize; 5] {
        let mut bytes = [0; 5];
        self.held.iter().for_each(|read| bytes[read.awaited as usize] += read.bytes);
        bytes
    }
}

fn is_stalled(read: &Read, rounds: &Rounds) -> bool {
    let is_peek = matches!(read.kind, ReadKind::Peek { .. });
    read.writer.is_some_and(|writer| rounds.is_stalled(writer, read.after, is_peek))
}

fn readiness<'a>(
    shard: &Shard,
    rounds: &'a mut Rounds,
    read: &Read,
    last_free_round: LogIndex,
) -> Readiness<'a> {
    let is_free = matches!(read.kind, ReadKind::Free { .. });
    if is_free && shard.applied() < last_free_round {
        return Readiness::Wait;
    }
    let Some(writer) = read.writer else { return Readiness::Now(None) };
    let applied = match shard.writer(writer) {
        WriterState::Open { applied } => applied,
        WriterState::Closed { applied } if applied < read.after && read.kind != ReadKind::Plain => {
            return Readiness::Never;
        }
        WriterState::Closed { .. } | WriterState::Unknown => return Readiness::Now(None),
    };
    let is_applied = applied >= read.after;
    if is_free {
        let is_staged = rounds.shows_all(writer, applied, read.after);
        let preview = rounds.free_round(writer).map(|round| round.preview(shard));
        let is_young = |table| {
            preview.as_ref().is_some_and(|preview| preview.trains(table))
                && shard.round_history(table).is_some_and(|history| history.rounds < ROUNDS_IN_STEP)
        };
        let is_ready = is_applied
            || (is_staged && preview.is_some() && !read.rows.runs().map(|run| run.table).any(is_young));
        return if is_ready { Readiness::Now(preview) } else { Readiness::Wait };
    }
    match read.kind {
        _ if is_applied => Readiness::Now(None),
        ReadKind::Peek { .. } => match rounds.peek(writer, read.after) {
            Some(round) => Readiness::Now(Some(round.preview(shard))),
            None => Readiness::Wait,
        },
        _ => Readiness::Wait,
    }
}
