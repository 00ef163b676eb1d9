//! A host's conversation with one shard: what it has asked, and what it must ask again.
//!
//! Nothing here knows what a row is. Pushes are applied exactly once, in order. Answers to reads are taken only in
//! the order of the log, and only if they hold exactly the pushes that are acknowledged so far. So versions only
//! rise, and no copy has one of the host's own updates twice.

mod backoff;
mod heard;
mod pushes;
mod reads;

use std::time::Duration;

use embank_rows::TableId;
use embank_wire::{Full, Refusal, ReplyBody, RequestBody, Rows, Subject, Time};

pub(crate) use self::pushes::{Block, Fate, Outgoing, Pushes};
pub(crate) use self::reads::{Destination, Question, ReadNumber, Reads, Section};

#[derive(Default)]
pub(crate) struct Stream {
    pub pushes: Pushes,
    pub reads: Reads,
    pub is_connected: bool,
}

/// What a reply means, besides the fates of pushes.
pub(crate) enum News {
    /// An answer, which holds as of the given time.
    Answer(Question, Rows, Time),
    /// The open round waits for these hosts.
    Waiting(Vec<u32>),
    /// A server has no room for a push.
    Full(Full),
    Dropped(TableId),
    HistoryOver,
    /// A read can never be answered, or a push is refused for good. That push may hold no update to report as lost.
    Invalid(String),
}

impl Stream {
    /// The next request to send, and whether it was sent before.
    pub fn poll(&mut self, now: Time) -> Option<(RequestBody, bool)> {
        if !self.is_connected {
            return None;
        }
        // A read goes as soon as the pushes that it waits for have gone, and ahead of any later ones.
        self.reads.poll(now, &self.pushes).or_else(|| self.pushes.poll(now))
    }

    /// `host` is this host's number in its job. A server may be full for `full_timeout` before that is final.
    pub fn handle_reply(
        &mut self,
        now: Time,
        reply: ReplyBody,
        host: u32,
        full_timeout: Duration,
    ) -> Option<News> {
        match reply {
            ReplyBody::Opened { id, writer } => self.pushes.handle_opened(now, id, writer),
            ReplyBody::Acknowledged { writer, applied } => self.pushes.handle_applied(now, writer, applied),
            ReplyBody::Closed { writer, applied } => self.pushes.handle_closed(now, writer, applied),
            ReplyBody::Rows(rows) => {
                let (question, as_of) = self.reads.handle_rows(now, &rows, &mut self.pushes)?;
                self.pushes.heard.note(rows.position);
                return Some(News::Answer(question, rows, as_of));
            }
            ReplyBody::Waiting { writer, staged, hosts, .. }
                if self.pushes.handle_staged(now, writer, staged) =>
            {
                // A round that waits for this very host may be waiting for a peek that was lost.
                if !hosts.contains(&host) {
                    self.reads.handle_waiting(now);
                }
                return Some(News::Waiting(hosts));
            }
            ReplyBody::Waiting { .. } | ReplyBody::Remembers { .. } | ReplyBody::Routes(_) => {}
            ReplyBody::Refused { subject: Subject::Read(id), refusal } => {
                self.reads.handle_refusal(now, id, &refusal, &mut self.pushes)?;
                return match refusal {
                    Refusal::HistoryChanged => Some(News::HistoryOver),
                    Refusal::Invalid(why) => Some(News::Invalid(why)),
                    _ => None,
                };
            }
            ReplyBody::Refused { subject, refusal } => {
                self.pushes.handle_refusal(now, subject, &refusal, full_timeout)?;
                return match refusal {
                    Refusal::HistoryChanged => Some(News::HistoryOver),
                    Refusal::Full(full) => Some(News::Full(full)),
                    Refusal::Dropped(table) => Some(News::Dropped(table)),
                    Refusal::Invalid(why) => Some(News::Invalid(why)),
                    _ => None,
                };
            }
        }
        None
    }

    /// Whether the shard has shown, since this was last asked, that it has lost some of what it had committed.
    pub fn take_gone_back(&mut self) -> bool {
        std::mem::take(&mut self.pushes.has_gone_back)
    }

    /// The connection behind the shard has changed, so all that is unanswered is sent again.
    pub fn handle_link(&mut self, is_connected: bool) {
        self.is_connected = is_connected;
        self.pushes.heard.note_outage();
        self.pushes.handle_reset();
        self.reads.handle_reset();
    }

    /// What is unanswered may still be on its way, and a second copy would only queue behind it.
    pub fn handle_slow_link(&mut self, now: Time) {
        self.pushes.handle_slow_link(now);
        self.reads.handle_slow_link(now);
    }

    pub fn deadline(&self) -> Option<Time> {
        self.pushes.deadline().into_iter().chain(self.reads.deadline()).min()
    }
}
