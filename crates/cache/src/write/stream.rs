//! The pushes that one shard has yet to acknowledge, and the writer that they are sent under.
//!
//! A push keeps its writer and sequence number through every retry, so the shard applies it once.
//! It takes new ones only when the shard has said for good that the old ones will never be applied.
//! Until it is acknowledged it is also where the cache finds its own updates that a fresh copy lacks.

use std::collections::VecDeque;
use std::time::Duration;

use embank_rows::TableSpec;
use embank_wire::{
    CacheReport, Error, Push, PushedRows, Refusal, RequestBody, RequestId, Sequence, Subject, Time, UpdateAt,
    WriterId,
};
use smallvec::SmallVec;

use crate::backoff::{Backoff, CongestionWindow};
use crate::directory::Slot;
use crate::stats::Stats;

/// A writer idle for this long may have been forgotten, which would leave the outcome of its next
/// push in doubt. A new one costs a round trip.
const LONGEST_IDLE: Duration = Duration::from_secs(20);

/// One row of an unacknowledged push.
#[derive(Clone, Copy)]
pub(crate) struct RowRef {
    pub slot: Slot,
    pub updates: u32,
    pub steps: u16,
    /// How many rows earlier the same row's previous update in flight was pushed, or 0 if it had none.
    pub rows_back: u32,
    pub at: UpdateAt,
}

/// What became of a push.
#[derive(Clone)]
pub(crate) enum Outcome {
    Acknowledged,
    Refused(Error),
    Unknown(Error),
}

/// Which of the cache's own pushes a shard applies before it answers a read.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum After {
    Nothing,
    /// Those up to the last one with hot rows. The cold rows of that step are sent behind the read.
    HotPushes,
    AllPushes,
}

/// Which writer a read was made under, if any.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Incarnation {
    ended: u64,
    is_open: bool,
}

#[derive(Default)]
pub(crate) struct PushStream {
    state: WriterState,
    /// How many writers came before this one.
    ended: u64,
    acknowledged: Sequence,
    /// In order of sequence, from the one after `acknowledged`.
    pushes: VecDeque<Unacknowledged>,
    /// How many of `pushes` are on their way now, and how many ever were under this writer.
    sent: usize,
    ever_sent: usize,
    /// The number that the next push's first row will get.
    next_row: u32,
    rows: usize,
    /// How many pushes have had their outcome.
    settled: u64,
    /// How many of `pushes` reach up to the last one that has hot rows.
    hot: usize,
    outcomes: VecDeque<(Vec<RowRef>, Outcome)>,
    /// An earlier writer that the shard may still take for open, and so for a second cache. Nothing waits
    /// for it to be closed, but the request is repeated with any others that may have been lost.
    retired: Option<WriterId>,
    is_close_sent: bool,
    backoff: Backoff,
    window: CongestionWindow,
    full_since: Option<Time>,
    last_answer: Time,
}

#[derive(Default)]
enum WriterState {
    #[default]
    Absent,
    Opening,
    Open(WriterId),
    /// The pushes that the shard turns out not to have will be reported as refused.
    Closing {
        id: WriterId,
        reason: Error,
        is_sent: bool,
    },
}

struct Unacknowledged {
    /// Made when the push is first sent, so that a retry is the same push.
    report: Option<CacheReport>,
    rows: PushedRows,
    first_row: u32,
    row_refs: Vec<RowRef>,
}

impl PushStream {
    pub fn id(&self) -> Option<WriterId> {
        match self.state {
            WriterState::Open(id) | WriterState::Closing { id, .. } => Some(id),
            WriterState::Absent | WriterState::Opening => None,
        }
    }

    pub fn incarnation(&self) -> Incarnation {
        Incarnation { ended: self.ended, is_open: self.id().is_some() }
    }

    /// Whether rows that were read under `then` and hold the pushes up to `applied` lack exactly the
    /// pushes after it, all of which are still here.
    pub fn can_replay_on(&self, then: Incarnation, applied: Sequence) -> bool {
        let knows_what_it_holds = then.is_open || self.ever_sent == 0;
        then.ended == self.ended && knows_what_it_holds && applied >= self.acknowledged
    }

    /// The sequence number that a read names to be answered `after` those pushes, once they are sent.
    pub fn last_sent(&self, after: After) -> Option<Sequence> {
        let count = self.count(after);
        (self.sent >= count).then_some(Sequence(if count == 0 {
            0
        } else {
            self.acknowledged.0 + count as u64
        }))
    }

    /// Whether a read that is answered `after` those pushes has the row numbered `number` in it.
    #[inline]
    pub fn includes(&self, after: After, number: u32) -> bool {
        let first_left_out = self.pushes.get(self.count(after)).map_or(self.next_row, |push| push.first_row);
        first_left_out.wrapping_sub(number).cast_signed() > 0
    }

    /// Notes that the pushes so far hold hot rows, and so go ahead of the next late read.
    pub fn mark_hot(&mut self) {
        self.hot = self.pushes.len();
    }

    /// Rows in unacknowledged pushes.
    pub fn rows(&self) -> usize {
        self.rows
    }

    pub fn row_refs(&self) -> impl Iterator<Item = &RowRef> {
        self.pushes.iter().flat_map(|push| &push.row_refs)
    }

    pub fn slots_mut(&mut self) -> impl Iterator<Item = &mut Slot> {
        self.pushes.iter_mut().flat_map(|push| &mut push.row_refs).map(|row| &mut row.slot)
    }

    pub fn bytes(&self) -> usize {
        self.pushes.iter().map(|push| push.rows.bytes() + size_of_val(push.row_refs.as_slice())).sum()
    }

    /// Rows in the pushes that are not sent yet, and that no late read waits for.
    pub fn cold_rows(&self) -> usize {
        self.pushes.range(self.sent.max(self.hot)..).map(|push| push.row_refs.len()).sum()
    }

    /// How many pushes have had their outcome, and how many were ever made.
    pub fn progress(&self) -> (u64, u64) {
        (self.settled, self.settled + self.pushes.len() as u64)
    }

    pub fn next_row(&self) -> u32 {
        self.next_row
    }

    pub fn push(&mut self, now: Time, rows: PushedRows, row_refs: Vec<RowRef>) {
        if now - self.last_answer > LONGEST_IDLE {
            self.retire();
        }
        let first_row = self.next_row;
        self.next_row = first_row.wrapping_add(row_refs.len() as u32);
        self.rows += row_refs.len();
        self.pushes.reserve_exact(1);
        self.pushes.push_back(Unacknowledged { report: None, rows, first_row, row_refs });
    }

    /// Applies a row's unacknowledged updates to `row` as its shard will, up to the one numbered `newest`.
    pub fn replay(&self, newest: u32, spec: &TableSpec, row: &mut [f32], scratch: &mut [f32]) {
        let mut updates = SmallVec::<[_; 8]>::new();
        let mut number = newest;
        'pushes: for push in self.pushes.iter().rev() {
            while let Some(pushed) = push.row_refs.get(number.wrapping_sub(push.first_row) as usize) {
                updates.push((&push.rows, pushed.at));
                if pushed.rows_back == 0 {
                    break 'pushes;
                }
                number = number.wrapping_sub(pushed.rows_back);
            }
        }
        for (rows, at) in updates.into_iter().rev() {
            spec.optimizer.apply(row, rows.decode(at, spec.dim, scratch));
        }
    }

    /// Whether a row numbered `number` or later has had its outcome.
    pub fn has_settled_from(&self, number: u32) -> bool {
        let first_unsettled = self.pushes.front().map_or(self.next_row, |push| push.first_row);
        first_unsettled.wrapping_sub(number).cast_signed() > 0
    }

    /// The rows of a push whose outcome has become known.
    pub fn take_outcome(&mut self) -> Option<(Vec<RowRef>, Outcome)> {
        self.outcomes.pop_front()
    }

    /// The next request to send, if it is among those that a read `after` them would wait for.
    pub fn poll(
        &mut self,
        now: Time,
        after: After,
        new_report: impl FnOnce() -> CacheReport,
        stats: &mut Stats,
    ) -> Option<RequestBody> {
        if self.backoff.gives_up(now) {
            self.window.lost(self.sent);
            self.rewind();
        }
        if !self.backoff.may_send(now) {
            return None;
        }
        if let Some(id) = self.retired
            && !std::mem::replace(&mut self.is_close_sent, true)
        {
            return Some(RequestBody::Close(id));
        }
        let limit = self.count(after);
        let ask = match &mut self.state {
            WriterState::Absent if !self.pushes.is_empty() => {
                self.state = WriterState::Opening;
                RequestBody::Open(RequestId(self.ended))
            }
            WriterState::Open(id) if self.sent < limit && self.window.can_accept(self.sent) => {
                let Unacknowledged { report, rows, .. } = self.pushes.get_mut(self.sent)?;
                stats.retries += u64::from(self.sent < self.ever_sent);
                self.sent += 1;
                self.ever_sent = self.ever_sent.max(self.sent);
                let sequence = Sequence(self.acknowledged.0 + self.sent as u64);
                RequestBody::Push(Push {
                    writer: *id,
                    sequence,
                    report: *report.get_or_insert_with(new_report),
                    rows: rows.clone(),
                })
            }
            WriterState::Closing { id, is_sent: is_sent @ false, .. } => {
                *is_sent = true;
                RequestBody::Close(*id)
            }
            _ => return None,
        };
        self.backoff.sent(now, if let RequestBody::Push(push) = &ask { push.rows.bytes() } else { 0 });
        Some(ask)
    }

    pub fn handle_opened(&mut self, now: Time, request: RequestId, id: WriterId) {
        // A late answer to an earlier request may name a writer that has been used already.
        if self.id().is_none() && request == RequestId(self.ended) {
            self.state = WriterState::Open(id);
            self.made_progress(now);
        }
    }

    pub fn handle_applied(&mut self, now: Time, id: WriterId, applied: Sequence) {
        if self.id() != Some(id) || applied <= self.acknowledged {
            return;
        }
        let count = self.ever_sent.min((applied.0 - self.acknowledged.0) as usize);
        self.acknowledged.0 += count as u64;
        self.settle(count, &Outcome::Acknowledged);
        self.window.acknowledged(count);
        self.full_since = None;
        self.made_progress(now);
    }

    pub fn handle_closed(&mut self, now: Time, id: WriterId, applied: Sequence) {
        self.retired.take_if(|retired| *retired == id);
        if self.id() != Some(id) {
            return;
        }
        self.handle_applied(now, id, applied);
        // A writer that merely expired loses nothing: its pushes go again under the next.
        if let WriterState::Closing { reason, .. } = std::mem::take(&mut self.state) {
            self.settle(self.pushes.len(), &Outcome::Refused(reason));
        }
        self.end();
    }

    /// A server that stays full for longer than `timeout` has its refusals taken as final.
    pub fn handle_refusal(&mut self, now: Time, subject: Subject, refusal: &Refusal, timeout: Duration) {
        let is_current = match subject {
            Subject::Open(request) => self.id().is_none() && request == RequestId(self.ended),
            Subject::Push(id, sequence) => self.id() == Some(id) && sequence > self.acknowledged,
            Subject::Close(id) => self.id() == Some(id),
            Subject::Read(_) => false,
        };
        if !is_current {
            return;
        }
        let is_final = match refusal {
            Refusal::UnknownWriter => return self.handle_forgotten(refusal),
            Refusal::Full(_) => now - *self.full_since.get_or_insert(now) >= timeout,
            Refusal::Invalid(_) => true,
            _ => false,
        };
        self.window.lost(self.sent);
        self.rewind();
        self.backoff.refused(now);
        let reason = refusal.clone().into_error(None);
        match self.state {
            // An earlier copy of the push may yet be applied. Only closing the writer rules that out.
            WriterState::Open(id) if is_final => {
                self.state = WriterState::Closing { id, reason, is_sent: false }
            }
            WriterState::Absent if is_final => self.give_up(&reason),
            _ => {}
        }
    }

    /// The shard no longer knows the writer. The pushes that were never sent can go under the next.
    pub fn handle_forgotten(&mut self, refusal: &Refusal) {
        self.settle(self.ever_sent, &Outcome::Unknown(refusal.clone().into_error(None)));
        self.end();
    }

    pub fn handle_reset(&mut self) {
        self.rewind();
        (self.backoff, self.window) = Default::default();
    }

    /// Stops trying, and settles every push as far as can be known without the shard.
    pub fn give_up(&mut self, reason: &Error) {
        self.settle(self.ever_sent, &Outcome::Unknown(reason.clone()));
        self.settle(self.pushes.len(), &Outcome::Refused(reason.clone()));
        (self.retired, self.is_close_sent) = (self.id(), false);
        self.end();
    }

    /// Lets the writer go if it has nothing to do, so that the shard need not wait for it to expire.
    pub fn retire(&mut self) {
        if self.pushes.is_empty() && self.id().is_some() {
            (self.retired, self.is_close_sent) = (self.id(), false);
            self.end();
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.backoff.deadline()
    }

    #[inline]
    fn count(&self, after: After) -> usize {
        match after {
            After::Nothing => 0,
            After::HotPushes => self.hot,
            After::AllPushes => self.pushes.len(),
        }
    }

    fn made_progress(&mut self, now: Time) {
        self.last_answer = now;
        let is_awaiting = self.sent > 0 || matches!(self.state, WriterState::Closing { .. });
        let bytes = self.pushes.iter().take(self.sent).map(|push| push.rows.bytes()).sum();
        self.backoff.answered(now, is_awaiting.then_some(bytes));
    }

    /// Takes everything unanswered for lost.
    fn rewind(&mut self) {
        (self.sent, self.is_close_sent) = (0, false);
        match &mut self.state {
            WriterState::Opening => self.state = WriterState::Absent,
            WriterState::Closing { is_sent, .. } => *is_sent = false,
            WriterState::Absent | WriterState::Open(_) => {}
        }
    }

    fn settle(&mut self, count: usize, outcome: &Outcome) {
        self.outcomes.reserve_exact(count);
        for push in self.pushes.drain(..count) {
            self.rows -= push.row_refs.len();
            self.outcomes.push_back((push.row_refs, outcome.clone()));
        }
        self.settled += count as u64;
        self.hot = self.hot.saturating_sub(count);
        self.sent = self.sent.saturating_sub(count);
        self.ever_sent = self.ever_sent.saturating_sub(count);
    }

    fn end(&mut self) {
        self.state = WriterState::Absent;
        self.ended += 1;
        (self.acknowledged, self.sent, self.ever_sent) = (Sequence(0), 0, 0);
        self.backoff = Backoff::default();
        self.full_since = None;
    }
}
