//! A host's conversation with one shard: what it has asked, and what it must ask again.
//!
//! Nothing here knows what a row is. Pushes are applied exactly once, in order. Answers to reads are taken only in
//! the order of the log, and only if they hold exactly the pushes that are acknowledged so far. So versions only
//! rise, and no copy has one of the host's own updates twice.

mod backoff;
mod event;
mod heartbeat;
mod pushes;
mod queue;
mod reads;
mod round;
mod writer;

use std::time::Duration;

use embank_planted::planted;
use embank_wire::{History, Landmark, Refusal, ReplyBody, RequestBody, Rows, Subject, Time};

pub(crate) use self::event::{Fate, StreamEvent};
use self::heartbeat::Heartbeat;
pub(crate) use self::pushes::Pushes;
pub(crate) use self::queue::{Outgoing, PushedEntry, PushedRun, Receipt, WholeRows};
pub(crate) use self::reads::{Answered, Question, ReadNumber, Reads};
use crate::ahead::prefetch_first;

pub(crate) struct Stream<D> {
    pub pushes: Pushes,
    pub reads: Reads<D>,
    pub is_connected: bool,
    /// The history of the host's tables, and the latest entry of that which the shard has named.
    pub seen: Landmark,
    heartbeat: Heartbeat,
}

impl<D> Stream<D> {
    pub fn new() -> Self {
        let (pushes, reads, seen, heartbeat) = Default::default();
        Self { pushes, reads, is_connected: false, seen, heartbeat }
    }

    /// The next request to send, and whether it was sent before. It has yet to be given its author and progress.
    pub fn poll(&mut self, now: Time) -> Option<(RequestBody, bool)> {
        if !self.is_connected {
            return None;
        }
        self.heartbeat.is_urgent = self.pushes.awaits_word_on_writer(now);
        // A read goes as soon as the pushes that it waits for have gone, and ahead of any later ones.
        let request = match self.reads.poll(now, &self.pushes).or_else(|| self.pushes.poll(now)) {
            Some(request) => request,
            None if self.heartbeat.deadline(self.seen)? <= now => {
                (RequestBody::Read(Heartbeat::read(self.pushes.writer.incarnation())), false)
            }
            None => return None,
        };
        if matches!(request.0, RequestBody::Read(_) | RequestBody::Push(..)) {
            self.heartbeat.spoke_at = Some(now);
        }
        Some(request)
    }

    /// Asks memory for what is unanswered.
    pub fn prefetch(&self) {
        prefetch_first(self.pushes.queue.pushes.as_slices().0);
        prefetch_first(self.pushes.events.as_slices().0);
        self.reads.prefetch();
    }

    /// The next thing that has happened, in order.
    pub fn poll_event(&mut self) -> Option<StreamEvent> {
        self.pushes.events.pop_front()
    }

    /// Has the shard hear from the host at least once in every `interval`.
    pub fn set_heartbeat(&mut self, interval: Option<Duration>) {
        planted!(Bug::IdleHostIsSilent, let interval = None);
        self.heartbeat.interval = interval;
    }

    /// `host` is this host's number in its job. A server may be full for `full_timeout` before that is final.
    ///
    /// If the reply is an answer to take, it is returned. The events that it has caused come before it.
    pub fn handle_reply(
        &mut self,
        now: Time,
        reply: ReplyBody,
        at: Landmark,
        host: u32,
        full_timeout: Duration,
    ) -> Option<Answered<D>> {
        let is_ours = at.history == self.seen.history;
        match &reply {
            _ if !is_ours => {}
            ReplyBody::Refused { refusal: Refusal::GoneBack, .. } => self.tell(StreamEvent::GoneBack),
            // Whatever it refuses, a shard may not have compared its log with ours yet.
            ReplyBody::Refused { .. } => {}
            ReplyBody::Rows(rows) if Heartbeat::is_one(rows.id) => self.see(at),
            _ => {
                self.heartbeat.relied_on = self.heartbeat.relied_on.max(at.position);
                self.see(at);
            }
        }
        match reply {
            ReplyBody::Opened { id, writer } => {
                self.pushes.handle_opened(now, id, writer, at.position);
                // The shard knows no watermark of a new writer.
                self.heartbeat.spoke_at = None;
            }
            ReplyBody::Acknowledged { writer, applied } => self.pushes.handle_applied(now, writer, applied),
            ReplyBody::Closed { writer, applied, oversized } => {
                self.pushes.handle_closed(now, writer, applied, oversized)
            }
            ReplyBody::Rows(rows) => return self.handle_rows(now, rows),
            ReplyBody::Waiting { writer, staged, hosts, gone, waited_ms }
                if self.pushes.handle_staged(now, writer, staged) =>
            {
                // A round that waits for this very host may be waiting for a peek that was lost.
                if !hosts.contains(&host) {
                    self.reads.handle_waiting(now);
                }
                self.tell(StreamEvent::Waiting { hosts, gone, waited_ms });
            }
            ReplyBody::Waiting { .. } | ReplyBody::Routes(_) => {}
            ReplyBody::Refused { subject, refusal } => {
                self.handle_refusal(now, subject, refusal, full_timeout)
            }
        }
        None
    }

    /// Starts on a `history`, of whose log nothing is known.
    pub fn begin_history(&mut self, history: History) {
        self.seen = Landmark { history, ..Landmark::default() };
        self.heartbeat = Heartbeat::default();
        // The refusal of a read from the last history says nothing of this one.
        self.reads.handle_reset();
    }

    /// The connection behind the shard has changed, so all that is unanswered is sent again.
    pub fn handle_link(&mut self, is_connected: bool) {
        self.is_connected = is_connected;
        self.heartbeat.spoke_at = None;
        self.pushes.handle_reset();
        self.reads.handle_reset();
    }

    /// What is unanswered may still be on its way, and a second copy would only queue behind it.
    pub fn handle_slow_link(&mut self, now: Time) {
        self.pushes.handle_slow_link(now);
        self.reads.handle_slow_link(now);
    }

    pub fn deadline(&self) -> Option<Time> {
        let all = [self.pushes.deadline(), self.reads.deadline(), self.heartbeat.deadline(self.seen)];
        all.into_iter().flatten().min().filter(|_| self.is_connected)
    }

    fn handle_rows(&mut self, now: Time, rows: Rows) -> Option<Answered<D>> {
        let present = self.pushes.writer.incarnation();
        if let Some(writer) = present.writer.filter(|_| rows.id == Heartbeat::id(present)) {
            self.pushes.handle_applied(now, writer, rows.applied);
        }
        if Heartbeat::is_one(rows.id) { None } else { self.reads.handle_rows(now, rows, &mut self.pushes) }
    }

    fn handle_refusal(&mut self, now: Time, subject: Subject, refusal: Refusal, full_timeout: Duration) {
        let is_news = match subject {
            Subject::Read(id) if id == Heartbeat::id(self.pushes.writer.incarnation()) => {
                if refusal == Refusal::UnknownWriter {
                    self.pushes.handle_forgotten();
                }
                false
            }
            Subject::Read(id) => self.reads.handle_refusal(now, id, &refusal, &mut self.pushes).is_some(),
            _ => self.pushes.handle_refusal(now, subject, &refusal, full_timeout),
        };
        match refusal {
            _ if !is_news => {}
            Refusal::HistoryChanged => self.tell(StreamEvent::HistoryOver),
            Refusal::Invalid(why) => self.tell(StreamEvent::Invalid(why)),
            _ if matches!(subject, Subject::Read(_)) => {}
            Refusal::Full(full) => self.tell(StreamEvent::Full(full)),
            Refusal::Dropped(table) => self.tell(StreamEvent::Dropped(table)),
            Refusal::NotAlone(table) => self.tell(StreamEvent::NotAlone(table)),
            Refusal::Objected { .. } => self.tell(StreamEvent::Objected),
            Refusal::Disagreed(claims) => self.tell(StreamEvent::Agreed(claims)),
            _ => {}
        }
    }

    fn see(&mut self, at: Landmark) {
        if at.position > self.seen.position {
            self.seen = at;
        }
    }

    fn tell(&mut self, event: StreamEvent) {
        self.pushes.events.push_back(event);
    }
}
