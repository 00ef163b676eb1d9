//! Delivering a host's pushes to one shard: what to send next, and what each reply means for them.
//!
//! A push keeps its writer and sequence number through every retry, so the shard applies it once.
//! It takes new ones only when the shard has said for good that the old ones will never be applied.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use embank_rows::TableId;
use embank_wire::timings::{WRITER_EXPIRY, WRITER_HEARTBEAT};
use embank_wire::{
    Error, JobId, OversizedStep, Push, PushAttempt, Refusal, RequestBody, RequestId, Sequence, Step, Subject,
    Time, WriterId,
};

use super::backoff::Backoff;
use super::event::{Fate, StreamEvent};
use super::queue::{Outgoing, Queue};
use super::round::Inquiry;
use super::writer::{Incarnation, Writer};

/// A writer that has missed so many heartbeats may have been forgotten, which would leave the outcome of its next push
/// in doubt. So that push waits for the shard's word on the writer.
const LONGEST_SILENCE: Duration = Duration::from_secs(45);
const _: () = assert!(LONGEST_SILENCE.as_millis() > WRITER_HEARTBEAT.as_millis());
const _: () = assert!(LONGEST_SILENCE.as_millis() < WRITER_EXPIRY.as_millis());

/// A late refusal may tell of a gap before the oldest push. This many in a row are a reason to ask the shard.
const MAX_GAPS: u32 = 4;

#[derive(Default)]
pub(crate) struct Pushes {
    pub(super) writer: Writer,
    pub(super) queue: Queue,
    pub(super) inquiry: Inquiry,
    pub(super) events: VecDeque<StreamEvent>,
    /// Whether a writer stays open with nothing to push, so that the shard waits for this host's watermark.
    keeps_writer: bool,
    /// When the shard last showed that it knows the writer.
    confirmed_at: Time,
    /// How often in a row the shard has said that it lacks a push which it has acknowledged.
    gaps: u32,
    backoff: Backoff,
    /// A refused push takes all those behind it along. If they were all sent again at once, an overloaded shard would
    /// spend its time refusing them. So after a loss only this many go, and one more for each acknowledgement.
    window: Option<usize>,
    pub(super) full_since: Option<Time>,
    /// See [`PushAttempt::is_last_try`].
    is_last_try: bool,
    /// The parts of a synchronous round cannot keep to a window. These were on their way behind the last one that was
    /// refused, and are being sent again anyway. The gaps that they will find are no reason for yet another copy of all.
    behind_refused: Range<Sequence>,
    /// The latest round that was too large, and the error for its updates.
    pub(super) refused_round: Option<(JobId, Step, Error)>,
}

impl Pushes {
    pub fn add(&mut self, push: Outgoing) {
        let refusal = self.refusal_of(&push);
        self.queue.pushes.push_back(push);
        // A writer that is still closing takes it along.
        if let Some(reason) = refusal.filter(|_| self.pending().len() == 1 && !self.writer.is_closing()) {
            self.settle(1, &Fate::Refused(reason));
        }
    }

    /// Has a writer open from now on, until the host [gives up](Self::give_up).
    pub fn keep_writer(&mut self) {
        self.keeps_writer = true;
    }

    /// The pushes that have not met their fate, oldest first.
    pub fn pending(&self) -> impl DoubleEndedIterator<Item = &Outgoing> + ExactSizeIterator {
        self.queue.pushes.iter()
    }

    /// How many pushes have met their fate.
    pub fn settled(&self) -> u64 {
        self.queue.settled
    }

    /// How many pushes were ever added.
    pub fn count(&self) -> u64 {
        self.settled() + self.pending().len() as u64
    }

    /// Takes a table's rows out of all pushes.
    pub fn remove_table(&mut self, table: TableId, reason: &Error) {
        let ever_sent = self.queue.ever_sent;
        let fate = |place, _: &_| {
            Some(if place < ever_sent { Fate::Unknown } else { Fate::Refused }(reason.clone()))
        };
        self.queue.remove_table(table, fate, &mut self.events);
    }

    /// Has all rows that are pending sent as merged updates, since the copies behind them may be wrong.
    pub fn merge_whole_rows(&mut self) {
        self.queue.merge_whole_rows();
    }

    /// Stops trying, and settles every push as far as can be known without the shard.
    pub fn give_up(&mut self, reason: &Error) {
        self.settle(self.queue.ever_sent, &Fate::Unknown(reason.clone()));
        self.settle(self.queue.pushes.len(), &Fate::Refused(reason.clone()));
        self.keeps_writer = false;
        self.writer.retire();
        self.begin_anew();
    }

    /// Gives up on a shard that has forgotten all writers.
    pub fn end_history(&mut self) {
        self.give_up(&Error::HistoryChanged);
        self.writer.end_history();
    }

    /// Whether the shard may still take a writer of this host's for open.
    pub fn has_writer(&self) -> bool {
        self.writer.may_be_open()
    }

    /// The sequence number that a read names to be answered after the first `count` pushes, once those are sent.
    pub(super) fn sequence_of(&self, count: u64) -> Option<Sequence> {
        match count.saturating_sub(self.settled()) {
            0 => Some(Sequence(0)),
            pending if pending <= self.queue.sent as u64 => {
                Some(Sequence(self.writer.acknowledged.0 + pending))
            }
            _ => None,
        }
    }

    /// Whether rows that were read under `then`, and hold the pushes up to `applied`, hold just those that are settled.
    pub(super) fn are_settled_in(&self, then: Incarnation, applied: Sequence) -> bool {
        let knows_what_it_holds = then.writer.is_some() || self.queue.ever_sent == 0;
        let is_same_writer = then.ended == self.writer.incarnation().ended;
        is_same_writer && knows_what_it_holds && applied == self.writer.acknowledged
    }

    pub(super) fn poll(&mut self, now: Time) -> Option<(RequestBody, bool)> {
        if self.backoff.gives_up(now) {
            self.rewind();
            self.window = Some(1);
        }
        if !self.backoff.may_send(now) {
            return None;
        } else if let Some(close) = self.writer.poll_retired() {
            return Some((close, false));
        }
        let is_retry = self.queue.sent < self.queue.ever_sent;
        let request = match self.writer.open_id() {
            None => self.writer.poll(self.keeps_writer || !self.queue.pushes.is_empty())?,
            Some(_) if self.awaits_word_on_writer(now) => return None,
            Some(id) if self.queue.may_send_next(self.window) => {
                if self.inquiry == Inquiry::Made {
                    self.inquiry = Inquiry::Due;
                }
                self.queue.sent += 1;
                self.queue.ever_sent = self.queue.ever_sent.max(self.queue.sent);
                self.request(id, self.queue.sent - 1)
            }
            Some(id) => {
                let has_open_round = self.queue.sent > 0 && self.queue.pushes[0].tag.is_some();
                if self.inquiry != Inquiry::Due || !has_open_round {
                    return None;
                }
                self.inquiry = Inquiry::Made;
                return Some((self.request(id, 0), true));
            }
        };
        self.backoff.sent(now, request.row_bytes());
        Some((request, is_retry))
    }

    /// Whether a push is held up by the [`LONGEST_SILENCE`].
    pub(super) fn awaits_word_on_writer(&self, now: Time) -> bool {
        let is_due = self.queue.ever_sent == 0 && !self.queue.pushes.is_empty();
        is_due && self.writer.open_id().is_some() && now - self.confirmed_at > LONGEST_SILENCE
    }

    pub(super) fn handle_opened(
        &mut self,
        now: Time,
        request: RequestId,
        id: WriterId,
        at: embank_wire::LogIndex,
    ) {
        if self.writer.awaits(Subject::Open(request)) {
            let has_gone_back = self.writer.open(id, at);
            self.events.extend(has_gone_back.then_some(StreamEvent::GoneBack));
            self.made_progress(now);
        }
    }

    pub(super) fn handle_applied(&mut self, now: Time, id: WriterId, applied: Sequence) {
        if self.writer.id() != Some(id) {
            return;
        }
        self.confirmed_at = now;
        if applied <= self.writer.acknowledged {
            return;
        }
        let count = self.queue.ever_sent.min((applied.0 - self.writer.acknowledged.0) as usize);
        self.writer.acknowledged.0 += count as u64;
        if self.pending().take(count).any(Outgoing::is_synchronous) {
            self.events.push_back(StreamEvent::RoundClosed);
        }
        self.settle(count, &Fate::Acknowledged);
        self.window = self.window.map(|window| window + count);
        (self.full_since, self.is_last_try) = (None, false);
        self.made_progress(now);
    }

    /// Waiting for other hosts is no reason to send anything again. Returns whether the news is about this writer.
    pub(super) fn handle_staged(&mut self, now: Time, id: WriterId, staged: Sequence) -> bool {
        let is_current = self.writer.awaits(Subject::Push(id, staged));
        let has_all = staged.0 >= self.writer.acknowledged.0 + self.queue.sent as u64;
        if is_current && has_all && self.backoff.may_send(now) {
            self.made_progress(now);
        }
        is_current
    }

    pub(super) fn handle_closed(
        &mut self,
        now: Time,
        id: WriterId,
        applied: Sequence,
        oversized: Option<OversizedStep>,
    ) {
        let is_current = self.writer.id() == Some(id);
        let acknowledged = self.writer.take_retired(id).or(is_current.then_some(self.writer.acknowledged));
        if acknowledged.is_some_and(|acknowledged| applied < acknowledged) {
            self.events.push_back(StreamEvent::GoneBack);
        }
        if is_current {
            self.handle_applied(now, id, applied);
            let refusal = oversized.and_then(|oversized| self.note_oversized(oversized));
            // A writer that merely expired loses nothing: its pushes go again under the next.
            if let Some(reason) = self.writer.end().or(refusal) {
                self.settle(self.queue.pushes.len(), &Fate::Refused(reason));
            }
            self.begin_anew();
        }
    }

    /// Returns whether the refusal is still news.
    pub(super) fn handle_refusal(
        &mut self,
        now: Time,
        subject: Subject,
        refusal: &Refusal,
        full_timeout: Duration,
    ) -> bool {
        if let Subject::Close(id) = subject {
            self.writer.take_retired(id);
        }
        if !self.writer.awaits(subject) {
            return false;
        }
        if let Subject::Push(_, sequence) = subject
            && self.pending().next().is_some_and(Outgoing::is_synchronous)
        {
            if *refusal == Refusal::Gap && self.behind_refused.contains(&sequence) {
                self.behind_refused.start = sequence.next();
                self.backoff.renew(now);
                return false;
            }
            let newest = Sequence(self.writer.acknowledged.0 + self.queue.ever_sent as u64);
            self.behind_refused = sequence.next()..newest.next();
        }
        let (reason, mut is_final) = (refusal.clone().into_error(None), false);
        match *refusal {
            Refusal::UnknownWriter => {
                self.handle_forgotten();
                return true;
            }
            Refusal::Dropped(table) => self.remove_table(table, &reason),
            Refusal::ShutOut { table, .. } | Refusal::Superseded { table, .. } => {
                // Earlier pushes may have been logged before the load. This one was not, and so no later one was.
                let Subject::Push(_, sequence) = subject else { return false };
                let first = (sequence.0 - self.writer.acknowledged.0 - 1) as usize;
                let fate = |place, push: &Outgoing| {
                    let is_shut_out = match *refusal {
                        Refusal::ShutOut { enforced, .. } => {
                            push.claims.get(table).generation() < Some(enforced)
                        }
                        Refusal::Superseded { run, attempt, .. } => push
                            .positions
                            .iter()
                            .any(|it| it.run == run && (1..attempt.0).contains(&it.attempt.0)),
                        _ => false,
                    };
                    (place >= first && is_shut_out).then(|| Fate::Refused(reason.clone()))
                };
                self.queue.remove_table(table, fate, &mut self.events);
            }
            // The stranger may train hundreds of tables, and a refusal names only one.
            Refusal::NotAlone(_) => {
                self.merge_whole_rows();
                // Nothing is amiss with the shard, so there is no reason to pause.
                self.handle_reset();
                return true;
            }
            // It stays as it is until its owner replaces it.
            Refusal::Objected { .. } => return self.is_first_part_unskipped(),
            Refusal::Full(_) => {
                let is_overdue = now - *self.full_since.get_or_insert(now) >= full_timeout;
                let gives_up = is_overdue && !self.has_only_empty_parts();
                self.is_last_try = gives_up && self.awaits_room() && self.writer.id().is_some();
                is_final = gives_up && !self.is_last_try;
            }
            Refusal::Invalid(_) => is_final = true,
            Refusal::Gap => {
                let oldest = self.writer.acknowledged.next();
                self.gaps += u32::from(matches!(subject, Subject::Push(_, sequence) if sequence == oldest));
            }
            _ => {}
        }
        self.rewind();
        self.window = Some(1);
        self.backoff.refused_with(now, self.queue.pushes.front().map_or(0, |push| push.rows.bytes()));
        if is_final && self.writer.id().is_none() {
            self.give_up(&reason);
        } else if is_final || self.gaps >= MAX_GAPS {
            // An earlier copy of the push may yet be applied. Only closing the writer rules that out.
            self.writer.close(is_final.then_some(reason));
        }
        true
    }

    /// The shard no longer knows the writer. The pushes that were never sent can go under the next.
    pub(super) fn handle_forgotten(&mut self) {
        self.settle(self.queue.ever_sent, &Fate::Unknown(Refusal::UnknownWriter.into_error(None)));
        self.writer.end();
        self.begin_anew();
    }

    pub(super) fn handle_slow_link(&mut self, now: Time) {
        self.backoff.renew(now);
    }

    pub(super) fn handle_reset(&mut self) {
        self.rewind();
        (self.backoff, self.window) = Default::default();
    }

    pub(super) fn deadline(&self) -> Option<Time> {
        self.backoff.deadline()
    }

    /// The push at this `place` in the queue. The stream signs it.
    fn request(&self, writer: WriterId, place: usize) -> RequestBody {
        let Outgoing { tag, rows, whole, claims, held, positions, .. } = &self.queue.pushes[place];
        let push = Push {
            writer,
            sequence: Sequence(self.writer.acknowledged.0 + place as u64 + 1),
            tag: tag.clone(),
            rows: whole.as_ref().map_or(rows, |whole| &whole.rows).clone(),
            held: *held,
            positions: positions.clone(),
            ..Push::default()
        };
        let alone_since = whole.as_ref().map(|whole| whole.alone_since.clone()).unwrap_or_default();
        let (claims, is_last_try) = (claims.clone(), self.is_last_try);
        RequestBody::Push(push, PushAttempt { claims, alone_since, is_last_try, ..PushAttempt::default() })
    }

    fn made_progress(&mut self, now: Time) {
        (self.confirmed_at, self.gaps) = (now, 0);
        let is_awaiting = self.queue.sent > 0 || self.writer.is_closing();
        self.backoff.answered(now, is_awaiting.then(|| self.queue.sent_bytes()));
    }

    /// Takes everything unanswered for lost.
    fn rewind(&mut self) {
        self.queue.sent = 0;
        self.writer.rewind();
    }

    fn settle(&mut self, count: usize, fate: &Fate) {
        self.queue.settle(count, fate, &mut self.events);
    }

    /// Forgets how things stood under the writer that has just ended.
    fn begin_anew(&mut self) {
        (self.queue.sent, self.queue.ever_sent, self.is_last_try) = (0, 0, false);
        (self.backoff, self.full_since, self.gaps, self.behind_refused) = Default::default();
    }
}
