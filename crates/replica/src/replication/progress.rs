//! A primary's dealings with one follower: probing it, streaming the log, and judging how it does.

use std::collections::VecDeque;
use std::time::Duration;

use embank_placement::{Member, RowsHeld};
use embank_planted::planted;
use embank_wire::status::RebuildPhase;
use embank_wire::{Epoch, LogIndex, Time};

use crate::replication::copy::{ArchiveSize, Copier, Copying};
use crate::replication::estimate::Estimator;
use crate::replication::fragments;
use crate::replication::lag::Lag;
use crate::replication::log::{LogCursor, record_bytes};
use crate::replication::mending::Mender;
use crate::replication::message::Headroom;
use crate::replication::message::{Ack, Append, LeaseStamp, LogProbe, Message};
use crate::replication::waits::WaitTimer;
use crate::{Core, DISK_TIMEOUTS};

/// The follower may get the new map a moment after us, so the first probes come quickly.
const FIRST_PROBE_GAP: Duration = Duration::from_millis(2);

/// A follower is told at once when so much has been applied. Otherwise it hears with the next entry, which then has to wait
/// while it applies the last.
const WORTH_TELLING_BYTES: usize = 16 << 10;

pub(crate) struct Progress {
    pub member: Member,
    epoch: Epoch,
    session: u64,
    phase: Phase,
    /// When the next probe or heartbeat is due.
    due: Time,
    /// How many reads the last heartbeat covered.
    reads_covered: u64,
    /// The end of a batch that is [worth telling](WORTH_TELLING_BYTES) of, if nothing has been sent since.
    large_batch: Option<LogIndex>,
    /// What it last said.
    pub saved: LogIndex,
    pub stamp: Option<LeaseStamp>,
    /// About the longest that it has lately taken to answer.
    round_trip: Duration,
    pub rows: RowsHeld,
    pub is_archive: bool,
    archive_size: ArchiveSize,
    needs_copy: bool,
    pub headroom: Headroom,
    pub is_flush_overdue: bool,
    pub pauses_loads: bool,
    pub has_unreadable_rows: bool,
    pub knows_it_is_awaited: bool,
    pub spare_bytes: u64,
    pub reached: LogIndex,
    joined_bytes: u64,
    /// While it lags, `spare_bytes` allows for our rows up to here, since it has answered an [`Append::memory_bytes`].
    allowed_for: LogIndex,
    /// When an unanswered one of those was sent, and how far our rows were then.
    memory_told: Option<(Time, LogIndex)>,
    /// Since when it has owed us any answer, and since when a higher `saved`.
    silent_since: Option<Time>,
    unsaved_since: Option<Time>,
    pub wait_timer: WaitTimer,
    pub lag: Lag,
    pub estimator: Estimator,
    pub cursor: LogCursor,
    /// See [`Append::released`].
    pub released: LogIndex,
    copier: Copier,
    pub mender: Mender,
}

enum Phase {
    Probing {
        gap: Duration,
    },
    /// `in_flight` has the last index and the bytes of each batch that is sent and not saved.
    Streaming {
        sent: LogIndex,
        in_flight: VecDeque<(LogIndex, usize)>,
        in_flight_bytes: usize,
    },
}

impl Progress {
    pub fn new(member: Member, epoch: Epoch, copier: Copier, core: &mut Core) -> Self {
        Self {
            member,
            epoch,
            session: core.next_serial(),
            phase: Phase::Probing { gap: FIRST_PROBE_GAP },
            due: core.now,
            reads_covered: 0,
            large_batch: None,
            saved: LogIndex(0),
            stamp: None,
            round_trip: Duration::ZERO,
            rows: RowsHeld::Missing,
            is_archive: false,
            archive_size: ArchiveSize::default(),
            needs_copy: true,
            headroom: Headroom::AMPLE,
            is_flush_overdue: false,
            pauses_loads: false,
            has_unreadable_rows: false,
            knows_it_is_awaited: false,
            spare_bytes: u64::MAX,
            reached: LogIndex(0),
            joined_bytes: 0,
            allowed_for: LogIndex(0),
            memory_told: None,
            silent_since: None,
            unsaved_since: None,
            wait_timer: WaitTimer::default(),
            lag: Lag::new(core),
            estimator: Estimator::default(),
            cursor: LogCursor::default(),
            released: LogIndex(0),
            copier,
            mender: Mender::default(),
        }
    }

    pub fn handle(&mut self, message: Message, core: &mut Core) {
        match message {
            Message::Ack(ack) if ack.session == self.session && ack.received <= core.log.tip() => {
                self.handle_ack(&ack, core);
            }
            Message::Lost(session) if session == self.session => self.start_session(core),
            Message::Proofread(number, wanted) => self.mender.handle_request(number, wanted, core),
            Message::Findings(number, findings) => self.mender.handle_findings(number, findings),
            _ => {}
        }
    }

    fn start_session(&mut self, core: &mut Core) {
        self.session = core.next_serial();
        (self.phase, self.cursor) = (Phase::Probing { gap: FIRST_PROBE_GAP }, LogCursor::default());
        self.due = core.now;
    }

    fn handle_ack(&mut self, ack: &Ack, core: &mut Core) {
        if let Phase::Probing { .. } = self.phase {
            self.phase =
                Phase::Streaming { sent: ack.received, in_flight: VecDeque::new(), in_flight_bytes: 0 };
            self.saved = self.saved.min(ack.saved);
            self.copier.restart(core);
            self.due = core.now;
        }
        if ack.saved > self.saved {
            self.saved = ack.saved.min(ack.received);
            self.unsaved_since = None;
        }
        if ack.joined_bytes > std::mem::replace(&mut self.joined_bytes, ack.joined_bytes) {
            self.unsaved_since = None;
        }
        if let Phase::Streaming { in_flight, in_flight_bytes, .. } = &mut self.phase {
            while let Some((_, bytes)) = in_flight.pop_front_if(|(last, _)| *last <= self.saved) {
                *in_flight_bytes -= bytes;
            }
        }
        if let Some(stamp) = ack.stamp.filter(|&stamp| Some(stamp) > self.stamp) {
            self.round_trip = (core.now - stamp.sent).max(self.round_trip * 7 / 8);
            self.stamp = Some(stamp);
        }
        (self.rows, self.headroom, self.silent_since) = (ack.rows, ack.headroom, None);
        (self.spare_bytes, self.reached) = (ack.spare_bytes, ack.reached);
        if let Some((_, applied)) = self.memory_told.take_if(|it| ack.stamp.is_some_and(|at| at.sent >= it.0))
        {
            self.allowed_for = applied;
        }
        (self.is_flush_overdue, self.knows_it_is_awaited) = (ack.is_flush_overdue, ack.is_awaited);
        self.pauses_loads = ack.pauses_loads;
        self.has_unreadable_rows = ack.has_unreadable_rows;
        self.lag.handle_ack(ack, core);
        (self.is_archive, self.needs_copy) = (ack.is_archive, self.copier.is_needed(ack, core));
        self.archive_size = ArchiveSize { base_bytes: ack.base_bytes, log_bytes: ack.log_bytes };
        self.copier.handle_ack(ack, core);
    }

    /// Sends what is due. A heartbeat is, if the last one did not cover `reads_waiting`.
    pub fn advance(&mut self, copying: Copying, reads_waiting: u64, core: &mut Core) {
        if matches!(self.phase, Phase::Streaming { sent, .. } if sent < core.log.base()) {
            self.start_session(core);
        }
        if let Phase::Probing { gap } = &mut self.phase {
            if core.now >= self.due {
                self.due = core.now + *gap;
                *gap = core.settings.heartbeat().min(*gap * 2);
                let anchor = core.has_rows().then(|| core.log.position(core.log.anchor));
                self.send(
                    Message::LogProbe(LogProbe {
                        session: self.session,
                        outline: core.log.outline.clone(),
                        anchor,
                        copy: self.copier.id(),
                    }),
                    core,
                );
            }
        } else {
            self.stream(reads_waiting, core);
            while copying != Copying::HeldBack
                && self.needs_copy
                && let Some(chunk) = self.copier.poll_chunk(self.epoch, copying, self.archive_size, core)
            {
                core.out.send(self.member.server, self.epoch, Message::Chunk(chunk));
            }
        }
        self.mender.advance(self.member.server, self.epoch, core);
        let is_owed = self.silent_since.or(self.unsaved_since).is_some();
        self.wait_timer.note(core.now, is_owed, self.saved, core.log.last_large);
        self.estimator.update(core.now, self.work_left(core));
        core.wake_by(self.due);
    }

    /// What it has to do before it could take over, and how many rows or entries of that are left.
    fn work_left(&self, core: &Core) -> Option<(RebuildPhase, u64)> {
        match (self.rows, self.copier.rows_left()) {
            (RowsHeld::Missing, None) => Some((RebuildPhase::Waiting, 0)),
            (RowsHeld::Missing, Some(rows)) => Some((RebuildPhase::Copying, rows)),
            _ if self.is_archive => None,
            (RowsHeld::Ready, _) if self.lag.could_take_over(core) => None,
            _ => Some((RebuildPhase::Replaying, core.log.committed.0.saturating_sub(self.reached.0))),
        }
    }

    fn stream(&mut self, reads_waiting: u64, core: &mut Core) {
        self.cursor.max_bytes = core.share.reading_bytes();
        // Our rows can stand in for the entries that they have applied.
        let applied = core.state.shard().map(|shard| shard.applied());
        self.cursor.needs_every_entry = self.sent() >= applied || applied.is_none();
        let stamp = LeaseStamp { sent: core.now, reads: core.reads, lease: self.lease(core) };
        let mut wants_answer = core.now >= self.due || self.reads_covered < reads_waiting;
        wants_answer |= self.large_batch.take_if(|end| Some(*end) <= core.state.applied()).is_some();
        while let Phase::Streaming { sent, in_flight, in_flight_bytes } = &mut self.phase {
            let (after, mut records, mut bytes) = (*sent, Vec::new(), 0);
            while *sent < core.log.tip()
                && bytes < core.config.batch_bytes
                && *in_flight_bytes < core.config.window_bytes
                && let Some(record) = self.cursor.read(&core.log, sent.next(), &core.config, &mut core.out)
            {
                *sent = record.index;
                bytes += record_bytes(&record);
                records.push(record);
            }
            if bytes > 0 {
                in_flight.push_back((*sent, bytes));
                *in_flight_bytes += bytes;
                self.large_batch = (bytes >= WORTH_TELLING_BYTES).then_some(*sent);
            }
            if *sent > self.saved {
                self.unsaved_since.get_or_insert(core.now);
            }
            if bytes == 0 {
                // A heartbeat is answered without waiting for the disk, so a slow sync costs no lease.
                if !std::mem::take(&mut wants_answer) {
                    break;
                }
                (self.reads_covered, self.due) = (core.reads, core.now + core.settings.heartbeat());
            }
            let (committed, has_rows, digest) = (core.log.committed, core.has_rows(), core.state.digest);
            let append = Append {
                session: self.session,
                stamp,
                after,
                records,
                committed,
                has_rows,
                has_unreadable_rows: core.state.has_unreadable_rows(),
                digest,
                memory_bytes: self.tell_memory(core),
                released: self.released,
            };
            self.send(Message::Append(append), core);
        }
    }

    /// The value of [`Append::memory_bytes`] for a message that is sent now.
    fn tell_memory(&mut self, core: &Core) -> u64 {
        if self.keeps_up() {
            self.memory_told = None;
        } else if let Some(applied) = core.state.applied() {
            self.memory_told.get_or_insert((core.now, applied));
        }
        if self.keeps_up() && self.reached >= self.allowed_for { 0 } else { core.least_memory_bytes() }
    }

    /// How much of the log its `spare_bytes` allows for.
    pub fn counted(&self) -> LogIndex {
        self.reached.max(self.allowed_for)
    }

    /// The shortest lease that will probably be renewed in time, since a failover has to wait it out.
    /// If one lapses, reads only wait for the backup's word.
    fn lease(&self, core: &Core) -> Duration {
        (core.settings.heartbeat() * 3 / 2 + self.round_trip * 2).min(core.settings.longest_lease())
    }

    fn send(&mut self, message: Message, core: &mut Core) {
        if !matches!(&message, Message::Append(append) if !append.records.is_empty()) {
            self.silent_since.get_or_insert(core.now);
        }
        fragments::cut(message, &core.config, |it| core.out.send(self.member.server, self.epoch, it));
    }

    pub fn check_invariants(&self, core: &Core) {
        assert!(self.saved <= core.log.tip(), "a follower's log is a prefix of the primary's");
        if let Phase::Streaming { sent, in_flight, in_flight_bytes } = &self.phase {
            assert!(*sent <= core.log.tip(), "only logged entries are sent");
            assert_eq!(*in_flight_bytes, in_flight.iter().map(|(_, bytes)| bytes).sum::<usize>());
        }
    }

    /// The last entry sent, unless it is being probed.
    pub fn sent(&self) -> Option<LogIndex> {
        if let Phase::Streaming { sent, .. } = self.phase { Some(sent) } else { None }
    }

    pub fn is_being_copied_to(&self) -> bool {
        self.rows_left().is_some()
    }

    /// How many rows it is still to be sent, if a copy is under way.
    pub fn rows_left(&self) -> Option<u64> {
        self.copier.rows_left()
    }

    /// Whether it goes on with an interrupted copy that is further on than the `other`'s.
    pub fn resumes_ahead_of(&self, other: &Self, core: &Core) -> bool {
        self.copier.is_resuming(core) && other.rows_left().is_none_or(|rows| self.rows_left() < Some(rows))
    }

    pub fn into_copier(self) -> Copier {
        self.copier
    }

    /// Whether writes should wait for it to get a new base. That is of no use if no base can be read here or saved there.
    pub fn is_base_overdue(&self, core: &Core) -> bool {
        planted!(Bug::UnboundedArchiveLog, return false);
        self.is_archive
            && self.needs_copy
            && self.headroom.disk
            && !self.pauses_loads
            && !core.state.has_unreadable_rows()
            && self.copier.is_base_overdue(self.archive_size, core)
    }

    /// Whether it has the rows and keeps up with the log.
    pub fn keeps_up(&self) -> bool {
        self.rows.is_whole(self.is_archive) && self.lag.is_small()
    }

    /// Whether it has stopped answering. That takes longer than a coordinator waits, so that a dead
    /// follower is not taken for a broken link.
    pub fn is_silent(&self, core: &Core) -> bool {
        self.silent_since.is_some_and(|since| core.now >= since + core.settings.failure_timeout * 5 / 4)
    }

    /// Whether it has got nowhere for so long that even a learner, whom nobody waits for, is given up.
    pub fn is_stuck(&self, core: &Core) -> bool {
        let is_overdue = |since| core.now >= since + core.settings.failure_timeout * DISK_TIMEOUTS;
        self.silent_since.is_some_and(is_overdue) || self.unsaved_since.is_some_and(is_overdue)
    }
}
