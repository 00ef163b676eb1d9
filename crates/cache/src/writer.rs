//! The pushes that one shard has yet to acknowledge, and the writer that they are sent under.
//!
//! A push keeps its writer and sequence number through every retry, so the shard applies it once.
//! It takes new ones only when the shard has said for good that the old ones will never be applied.
//! Until it is acknowledged it is also where previews find the gradients that a fresh copy lacks.

use std::collections::VecDeque;
use std::time::Duration;

use embank_wire::{Push, PushedRows, Refusal, RequestBody, RequestId, Sequence, Subject, Time, WriterId};

use crate::entry::{Entry, Slot};
use crate::pace::{Pace, Window};
use crate::stats::Stats;

/// A writer idle for this long may have been forgotten, which would leave the outcome of its next
/// push in doubt. A new one costs a round trip.
const LONGEST_IDLE: Duration = Duration::from_secs(20);

/// One row of an unacknowledged push.
#[derive(Clone, Copy)]
pub(crate) struct Line {
    pub slot: Slot,
    pub updates: u32,
    /// The number of the same row's line before this one.
    pub previous: u32,
}

/// What became of a push.
#[derive(Clone)]
pub(crate) enum Outcome {
    Acknowledged,
    Refused(String),
    Unknown(String),
}

/// Which writer a read was made under, if any.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Incarnation {
    ended: u64,
    is_open: bool,
}

#[derive(Default)]
pub(crate) struct Writer {
    state: State,
    /// How many writers came before this one.
    ended: u64,
    acknowledged: Sequence,
    /// In order of sequence, from the one after `acknowledged`.
    pushes: VecDeque<Unacknowledged>,
    /// How many of `pushes` are on their way now, and how many ever were under this writer.
    sent: usize,
    ever_sent: usize,
    /// The number that the next push's first line will get.
    next_line: u32,
    rows: usize,
    /// How many pushes have had their outcome.
    settled: u64,
    outcomes: VecDeque<(Vec<Line>, Outcome)>,
    /// A writer to close, without waiting for the answer.
    farewell: Option<WriterId>,
    pace: Pace,
    window: Window,
    full_since: Option<Time>,
    last_answer: Time,
}

#[derive(Default)]
enum State {
    #[default]
    Absent,
    Opening,
    Open(WriterId),
    /// The pushes that the shard turns out not to have will be reported as refused.
    Closing {
        id: WriterId,
        reason: String,
        is_sent: bool,
    },
}

struct Unacknowledged {
    rate: f32,
    rows: PushedRows,
    first_line: u32,
    lines: Vec<Line>,
}

impl Writer {
    pub fn id(&self) -> Option<WriterId> {
        match self.state {
            State::Open(id) | State::Closing { id, .. } => Some(id),
            State::Absent | State::Opening => None,
        }
    }

    pub fn incarnation(&self) -> Incarnation {
        Incarnation { ended: self.ended, is_open: self.id().is_some() }
    }

    /// Whether rows that were read under `then` and hold the pushes up to `applied` lack exactly the
    /// pushes after it, all of which are still here.
    pub fn can_preview_on(&self, then: Incarnation, applied: Sequence) -> bool {
        let knows_what_it_holds = then.is_open || self.ever_sent == 0;
        then.ended == self.ended && knows_what_it_holds && applied >= self.acknowledged
    }

    /// The sequence number of the last push, once all are sent.
    pub fn last_sent(&self) -> Option<Sequence> {
        let last = if self.pushes.is_empty() { 0 } else { self.acknowledged.0 + self.sent as u64 };
        (self.sent == self.pushes.len()).then_some(Sequence(last))
    }

    /// Rows in unacknowledged pushes.
    pub fn rows(&self) -> usize {
        self.rows
    }

    pub fn bytes(&self) -> usize {
        self.pushes.iter().map(|push| push.rows.bytes() + size_of_val(push.lines.as_slice())).sum()
    }

    /// How many pushes have had their outcome, and how many were ever made.
    pub fn progress(&self) -> (u64, u64) {
        (self.settled, self.settled + self.pushes.len() as u64)
    }

    pub fn next_line(&self) -> u32 {
        self.next_line
    }

    pub fn push(&mut self, now: Time, rate: f32, rows: PushedRows, lines: Vec<Line>) {
        if now - self.last_answer > LONGEST_IDLE {
            self.retire();
        }
        let first_line = self.next_line;
        self.next_line = first_line.wrapping_add(lines.len() as u32);
        self.rows += lines.len();
        self.pushes.push_back(Unacknowledged { rate, rows, first_line, lines });
    }

    /// The encoded gradient and the rate of each of the row's unacknowledged pushes, newest first.
    pub fn in_flight(&self, entry: &Entry, dim: usize) -> impl Iterator<Item = (&[u8], f32)> + use<'_> {
        let (mut number, mut updates) = (entry.last_pushed, entry.in_flight);
        let mut pushes = self.pushes.iter().rev();
        std::iter::from_fn(move || {
            let place_in = |push: &Unacknowledged| number.wrapping_sub(push.first_line) as usize;
            let push = (updates > 0).then(|| pushes.find(|push| place_in(push) < push.lines.len()))??;
            let place = place_in(push);
            (number, updates) = (push.lines[place].previous, updates - push.lines[place].updates);
            Some((push.rows.line(place, dim), push.rate))
        })
    }

    /// The lines of a push whose outcome has become known.
    pub fn take_outcome(&mut self) -> Option<(Vec<Line>, Outcome)> {
        self.outcomes.pop_front()
    }

    /// The next request to send.
    pub fn poll(&mut self, now: Time, stats: &mut Stats) -> Option<RequestBody> {
        if let Some(id) = self.farewell.take() {
            return Some(RequestBody::Close(id));
        }
        if self.pace.gives_up(now) {
            self.window.lost(self.sent);
            self.rewind();
        }
        if !self.pace.may_send(now) {
            return None;
        }
        let ask = match &mut self.state {
            State::Absent if !self.pushes.is_empty() => {
                self.state = State::Opening;
                RequestBody::Open(RequestId(self.ended))
            }
            State::Open(id) if self.window.has_room(self.sent) => {
                let Unacknowledged { rate, rows, .. } = self.pushes.get(self.sent)?;
                stats.retries += u64::from(self.sent < self.ever_sent);
                self.sent += 1;
                self.ever_sent = self.ever_sent.max(self.sent);
                let sequence = Sequence(self.acknowledged.0 + self.sent as u64);
                RequestBody::Push(Push { writer: *id, sequence, rate: *rate, rows: rows.clone() })
            }
            State::Closing { id, is_sent: is_sent @ false, .. } => {
                *is_sent = true;
                RequestBody::Close(*id)
            }
            _ => return None,
        };
        self.pace.sent(now);
        Some(ask)
    }

    pub fn handle_opened(&mut self, now: Time, request: RequestId, id: WriterId) {
        // A late answer to an earlier request may name a writer that has been used already.
        if self.id().is_none() && request == RequestId(self.ended) {
            self.state = State::Open(id);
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
        if self.id() != Some(id) {
            return;
        }
        self.handle_applied(now, id, applied);
        // A writer that merely expired loses nothing: its pushes go again under the next.
        if let State::Closing { reason, .. } = std::mem::take(&mut self.state) {
            self.settle(self.pushes.len(), &Outcome::Refused(reason));
        }
        self.end();
    }

    /// A server that stays full for longer than `patience` has its refusals taken as final.
    pub fn handle_refusal(&mut self, now: Time, subject: Subject, refusal: &Refusal, patience: Duration) {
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
            Refusal::Full(_) => now - *self.full_since.get_or_insert(now) >= patience,
            Refusal::Invalid(_) => true,
            _ => false,
        };
        self.window.lost(self.sent);
        self.rewind();
        self.pace.refused(now);
        let reason = refusal.to_string();
        match self.state {
            // An earlier copy of the push may yet be applied. Only closing the writer rules that out.
            State::Open(id) if is_final => self.state = State::Closing { id, reason, is_sent: false },
            State::Absent if is_final => self.give_up(&reason),
            _ => {}
        }
    }

    /// The shard no longer knows the writer. The pushes that were never sent can go under the next.
    pub fn handle_forgotten(&mut self, refusal: &Refusal) {
        self.settle(self.ever_sent, &Outcome::Unknown(refusal.to_string()));
        self.end();
    }

    pub fn handle_reset(&mut self) {
        self.rewind();
        (self.pace, self.window) = Default::default();
    }

    /// Stops trying, and settles every push as far as can be known without the shard.
    pub fn give_up(&mut self, reason: &str) {
        self.settle(self.ever_sent, &Outcome::Unknown(reason.to_owned()));
        self.settle(self.pushes.len(), &Outcome::Refused(reason.to_owned()));
        self.farewell = self.id();
        self.end();
    }

    /// Lets the writer go if it has nothing to do, so that the shard need not wait for it to expire.
    pub fn retire(&mut self) {
        if self.pushes.is_empty() && self.id().is_some() {
            self.farewell = self.id();
            self.end();
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.pace.deadline()
    }

    fn made_progress(&mut self, now: Time) {
        self.last_answer = now;
        self.pace.answered(now, self.sent > 0 || matches!(self.state, State::Closing { .. }));
    }

    /// Takes everything unanswered for lost.
    fn rewind(&mut self) {
        self.sent = 0;
        match &mut self.state {
            State::Opening => self.state = State::Absent,
            State::Closing { is_sent, .. } => *is_sent = false,
            State::Absent | State::Open(_) => {}
        }
    }

    fn settle(&mut self, count: usize, outcome: &Outcome) {
        for push in self.pushes.drain(..count) {
            self.rows -= push.lines.len();
            self.outcomes.push_back((push.lines, outcome.clone()));
        }
        self.settled += count as u64;
        self.sent = self.sent.saturating_sub(count);
        self.ever_sent = self.ever_sent.saturating_sub(count);
    }

    fn end(&mut self) {
        self.state = State::Absent;
        self.ended += 1;
        (self.acknowledged, self.sent, self.ever_sent) = (Sequence(0), 0, 0);
        self.pace = Pace::default();
        self.full_since = None;
    }
}
