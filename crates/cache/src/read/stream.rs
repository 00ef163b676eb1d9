//! The reads that are on their way to one shard, and what its feed guarantees.
//!
//! Answers are taken only in the order of the log: one from behind the cursor is dropped and asked
//! again. So versions only rise, and no copy can slip in behind its own announcement.

use std::collections::VecDeque;

use embank_planted::planted;
use embank_wire::{LogIndex, Read, RequestId, Rows, Time, WantedRows};

use crate::backoff::Backoff;
use crate::directory::{Directory, Slot};
use crate::entry::{CacheEntry, CopyState, Flags};
use crate::stats::Stats;
use crate::steps::{CallId, Ticket};
use crate::write::{After, Incarnation, PushStream};

/// A read, until it is answered.
pub(crate) struct PendingRead {
    pub call: CallId,
    pub purpose: Purpose,
    pub rows: WantedRows,
}

pub(crate) enum Purpose {
    /// To refresh the copies in these slots, which the read pins.
    Copies { slots: Vec<Slot>, after: After },
    /// To fill these places of an exact read.
    Exact { positions: Vec<u32> },
    /// For the meter's probes of one step, which began before the row numbered `next_row` was pushed.
    Probes { step: u64, next_row: u32 },
}

impl Purpose {
    fn after(&self) -> After {
        if let Self::Copies { after, .. } = self { *after } else { After::Nothing }
    }
}

/// How every read of a table is made.
#[derive(Clone, Copy, Default)]
pub(crate) struct ReadOptions {
    pub revision: u64,
    pub follows_feed: bool,
    pub confirms: bool,
    /// About the most that a row takes in an answer.
    pub row_bytes: usize,
}

#[derive(Default)]
pub(crate) struct ReadStream {
    options: ReadOptions,
    /// In order of ticket.
    pending: VecDeque<Pending>,
    last_ticket: Ticket,
    /// The last read that a call has waited for.
    awaited: Ticket,
    last_request: RequestId,
    backoff: Backoff,
    /// The position of the newest answer taken.
    cursor: Option<LogIndex>,
    heard: Heard,
    /// The feed has been followed without a gap for all copies checked at this time or later.
    unbroken_since: Time,
    /// The feed has announced all the marks that were acknowledged by this time.
    current_as_of: Time,
}

struct Pending {
    ticket: Ticket,
    read: PendingRead,
    attempt: Option<Attempt>,
    was_sent: bool,
}

/// How things stood when a read was last sent.
#[derive(Clone, Copy)]
struct Attempt {
    id: RequestId,
    sent_at: Time,
    heard: Heard,
    writer: Incarnation,
}

/// A place in the feed, counted in announcements since it last lapsed.
#[derive(Clone, Copy, Default)]
struct Heard {
    lapses: u64,
    ids: usize,
}

impl ReadStream {
    pub fn new(options: ReadOptions) -> Self {
        Self { options, ..Self::default() }
    }

    pub fn slots_mut(&mut self) -> impl Iterator<Item = &mut Slot> {
        self.pending.iter_mut().flat_map(|pending| match &mut pending.read.purpose {
            Purpose::Copies { slots, .. } => &mut slots[..],
            Purpose::Exact { .. } | Purpose::Probes { .. } => &mut [],
        })
    }

    pub fn is_idle(&self) -> bool {
        self.pending.is_empty()
    }

    pub fn ask(&mut self, read: PendingRead) {
        self.last_ticket = self.last_ticket.next();
        self.pending.reserve_exact(1);
        self.pending.push_back(Pending { ticket: self.last_ticket, read, attempt: None, was_sent: false });
    }

    pub fn last_ticket(&self) -> Ticket {
        self.last_ticket
    }

    /// Whether this read and all before it are answered or cancelled.
    pub fn is_done_with(&self, ticket: Ticket) -> bool {
        self.pending.front().is_none_or(|oldest| oldest.ticket > ticket)
    }

    /// Removes one of a call's reads. Its answer will be ignored.
    pub fn cancel_one(&mut self, call: CallId) -> Option<PendingRead> {
        let i = self.pending.iter().position(|pending| pending.read.call == call)?;
        self.pending.remove(i).map(|pending| pending.read)
    }

    /// Whether the feed would have announced it, had this copy outlived its budget.
    #[inline]
    pub fn is_watching(&self, entry: &CacheEntry) -> bool {
        entry.copy == CopyState::Valid && entry.is(Flags::WATCHED) && entry.checked_at >= self.unbroken_since
    }

    /// Whether the copy was within its budget and the read bound at some time since `horizon`.
    #[inline]
    pub fn is_fresh(&self, entry: &CacheEntry, horizon: Time) -> bool {
        (self.is_watching(entry) && self.current_as_of >= horizon)
            || (entry.has_copy() && entry.checked_at >= horizon)
    }

    /// Notes that a call is waiting for this read, and so for all before it.
    pub fn hurry(&mut self, ticket: Ticket) {
        self.awaited = self.awaited.max(ticket);
    }

    /// Which pushes have to go for the reads to be answered.
    pub fn pushes_awaited(&self) -> After {
        let needs_all = |it: &Pending| it.attempt.is_none() && it.read.purpose.after() == After::AllPushes;
        if self.pending.iter().any(needs_all) { After::AllPushes } else { After::HotPushes }
    }

    /// For each late read that has not been answered, whether it was ever sent.
    pub fn late_reads(&self) -> impl Iterator<Item = bool> {
        self.pending.iter().filter(|it| it.read.purpose.after() == After::HotPushes).map(|it| it.was_sent)
    }

    /// The next read to send. A prefetch that no call is waiting for yet is not urgent.
    pub fn poll(
        &mut self,
        now: Time,
        only_urgent: bool,
        writer: &PushStream,
        stats: &mut Stats,
    ) -> Option<Read> {
        if self.backoff.gives_up(now) {
            self.pending.iter_mut().for_each(|pending| pending.attempt = None);
        }
        if !self.backoff.may_send(now) {
            return None;
        }
        let (pending, after) = self.pending.iter_mut().find_map(|pending| {
            let is_due = pending.attempt.is_none() && (!only_urgent || pending.ticket <= self.awaited);
            let after = writer.last_sent(pending.read.purpose.after()).filter(|_| is_due)?;
            Some((pending, after))
        })?;
        self.last_request = self.last_request.next();
        let (id, heard) = (self.last_request, self.heard);
        pending.attempt = Some(Attempt { id, sent_at: now, heard, writer: writer.incarnation() });
        stats.retries += u64::from(std::mem::replace(&mut pending.was_sent, true));
        self.backoff.sent(now, pending.read.rows.ids().len() * self.options.row_bytes);
        Some(Read {
            id,
            revision: self.options.revision,
            writer: writer.id(),
            after,
            cursor: self.cursor.filter(|_| self.options.follows_feed),
            confirm: self.options.confirms || matches!(pending.read.purpose, Purpose::Exact { .. }),
            rows: pending.read.rows.clone(),
        })
    }

    /// Takes an answer and its feed, unless it is unwanted or out of date. Returns what was asked,
    /// and the time as of which the answer holds.
    pub fn handle_rows(
        &mut self,
        now: Time,
        rows: &Rows,
        writer: &PushStream,
        directory: &mut Directory,
        stats: &mut Stats,
    ) -> Option<(PendingRead, Time)> {
        let i = self.position_of(rows.id)?;
        let attempt = self.pending[i].attempt.take()?;
        let awaited = self.pending.iter().filter(|pending| pending.attempt.is_some());
        let ids = awaited.map(|pending| pending.read.rows.ids().len()).reduce(|a, b| a + b);
        self.backoff.answered(now, ids.map(|ids| ids * self.options.row_bytes));
        if Some(rows.position) < self.cursor || !writer.can_replay_on(attempt.writer, rows.applied) {
            return None;
        }
        if self.pending[i].read.purpose.after() == After::HotPushes {
            stats.late_read_us.record((now - attempt.sent_at).as_micros() as u64);
        }
        self.follow_feed(rows, attempt, directory, stats);
        self.cursor = Some(rows.position);
        // The answer is from no earlier in the log than any before it, so it inherits their times.
        self.current_as_of = self.current_as_of.max(self.unbroken_since).max(attempt.sent_at);
        Some((self.pending.remove(i)?.read, self.current_as_of))
    }

    /// Asks again after a pause. Returns the writer that the refused read named.
    pub fn handle_refusal(&mut self, now: Time, id: RequestId) -> Option<Incarnation> {
        let i = self.position_of(id)?;
        self.backoff.refused(now);
        self.pending[i].attempt.take().map(|attempt| attempt.writer)
    }

    pub fn handle_reset(&mut self) {
        self.pending.iter_mut().for_each(|pending| pending.attempt = None);
        self.backoff = Backoff::default();
    }

    pub fn deadline(&self) -> Option<Time> {
        self.backoff.deadline().filter(|_| !self.pending.is_empty())
    }

    fn position_of(&self, id: RequestId) -> Option<usize> {
        self.pending.iter().position(|pending| pending.attempt.is_some_and(|attempt| attempt.id == id))
    }

    fn follow_feed(&mut self, rows: &Rows, attempt: Attempt, directory: &mut Directory, stats: &mut Stats) {
        if Some(rows.position) == self.cursor {
            return;
        }
        let Some(announced) = rows.feed.announced() else {
            stats.feed_lapses += u64::from(self.heard.ids > 0);
            self.heard = Heard { lapses: self.heard.lapses + 1, ids: 0 };
            // Later than the check of every copy so far.
            self.unbroken_since = Time(self.current_as_of.0 + 1);
            return;
        };
        // Other answers may have moved the cursor since this read named it, and told part of its news.
        let known =
            if attempt.heard.lapses == self.heard.lapses { self.heard.ids - attempt.heard.ids } else { 0 };
        let news = announced.skip(known);
        stats.ids_announced += news.len() as u64;
        if attempt.heard.lapses == self.heard.lapses {
            self.heard.ids += news.len();
        } else {
            self.heard = Heard { lapses: self.heard.lapses + 1, ids: 0 };
        }
        planted!(Bug::SkippedAnnouncement, return);
        directory.visit(&Vec::from_iter(news), |entry| {
            if self.is_watching(entry) {
                // Until this answer the copy was good, so steps that have already asked may use it
                // for as long as that news is fresh. Otherwise each would need a second round trip.
                entry.checked_at = self.current_as_of;
                entry.copy = CopyState::Invalidated;
            }
        });
    }
}
