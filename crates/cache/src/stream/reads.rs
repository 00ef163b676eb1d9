//! The reads that one shard has yet to answer.

use std::collections::VecDeque;
use std::sync::Arc;

use embank_rows::number;
use embank_wire::{
    Author, InForecast, LogIndex, Progress, Read, ReadKind, Refusal, RequestBody, RequestId, Rows, Sequence,
    TableRead, Time, WantedRow, WantedRows, WantedRowsBuilder,
};

use super::backoff::Backoff;
use super::event::StreamEvent;
use super::pushes::Pushes;
use super::writer::Incarnation;
use crate::arena::BatchRows;
use crate::command::Ticket;
use crate::config::{Handle, JobSpec, Table};

number! {
    /// Counts a stream's reads, from 1.
    ReadNumber(u64)
}

/// A read, until it is answered.
pub(crate) struct Question {
    pub number: ReadNumber,
    pub kind: ReadKind,
    /// The answer must hold the first so many of the stream's pushes.
    pub after: u64,
    pub confirm: bool,
    /// The host's step that the rows are for.
    pub step: u64,
    pub sections: Vec<Section>,
    /// The most that the answer takes.
    pub answer_bytes: usize,
}

/// One table's rows in a read.
pub(crate) struct Section {
    pub table: Arc<Table>,
    pub rows: WantedRows,
    pub destination: Destination,
    /// The places of the rows whose gradients the host is holding back, each with the step in which it pushes those.
    pub held_until: Vec<(usize, u64)>,
}

/// Where the rows of an answer go.
pub(crate) enum Destination {
    /// Into these entries, as soon as they come.
    Copies(Vec<u32>),
    /// Into these entries, once the step that they are for has come.
    LaterCopies(Vec<u32>),
    /// Only their leases, into these entries.
    Leases(Vec<u32>),
    /// To a trainer's exact read, after so many of this shard's rows.
    Trainer { ticket: Ticket, rows: Arc<BatchRows>, offset: usize },
    /// It has none, and only asks for the table's generation. The call with this ticket waits for that.
    Generations(Option<Ticket>),
}

#[derive(Default)]
pub(crate) struct Reads {
    /// In order of number.
    pending: VecDeque<Pending>,
    last_number: ReadNumber,
    last_request: RequestId,
    backoff: Backoff,
    /// The position of the newest answer taken, and the time as of which that holds.
    position: LogIndex,
    as_of: Time,
}

struct Pending {
    question: Question,
    attempt: Option<Attempt>,
    was_sent: bool,
}

/// How things stood when a read was last sent.
#[derive(Clone, Copy)]
struct Attempt {
    id: RequestId,
    sent_at: Time,
    writer: Incarnation,
    /// No answer can be from earlier in the log, or hold fewer of the writer's pushes.
    position: LogIndex,
    acknowledged: Sequence,
}

impl Reads {
    /// Gives the question its number.
    pub fn add(&mut self, question: Question) {
        self.last_number = self.last_number.next();
        let question = Question { number: self.last_number, ..question };
        self.pending.push_back(Pending { question, attempt: None, was_sent: false });
    }

    /// Notes in the reads ahead, which were just added, that a forecast has listed their rows in order.
    pub fn place_in_forecast(&mut self, job: &JobSpec) {
        let mut place = 0;
        for Pending { question, .. } in &mut self.pending {
            if let ReadKind::Ahead { forecast, .. } = &mut question.kind {
                *forecast = Some(InForecast { job: job.id(), host: job.host, place });
                place += question.sections.iter().map(|it| it.rows.ids().len() as u32).sum::<u32>();
            }
        }
    }

    /// Has no read say any more that the host has a copy of a row of these `tables`.
    pub fn forget_versions(&mut self, tables: &[Handle]) {
        let sections = self.pending.iter_mut().flat_map(|pending| &mut pending.question.sections);
        for Section { rows, .. } in sections.filter(|section| tables.contains(&section.table.handle)) {
            let mut plain = WantedRowsBuilder::new(rows.ids().len());
            rows.iter().for_each(|row| plain.add(WantedRow { held: None, ..row }));
            *rows = plain.finish(rows.format());
        }
    }

    pub fn last_number(&self) -> ReadNumber {
        self.last_number
    }

    /// Whether this read and all before it are answered or cancelled.
    pub fn are_done_through(&self, number: ReadNumber) -> bool {
        self.pending.front().is_none_or(|oldest| oldest.question.number > number)
    }

    pub fn pending(&self) -> impl Iterator<Item = &Question> {
        self.pending.iter().map(|pending| &pending.question)
    }

    /// Removes some reads. Their answers will be ignored.
    pub fn cancel(&mut self, is_unwanted: impl Fn(&Question) -> bool) -> Vec<Question> {
        let (cancelled, kept): (VecDeque<_>, _) =
            self.pending.drain(..).partition(|it| is_unwanted(&it.question));
        self.pending = kept;
        if self.pending.is_empty() {
            self.backoff = Backoff::default();
        }
        cancelled.into_iter().map(|pending| pending.question).collect()
    }

    /// A new history may come from an older log.
    pub fn end_history(&mut self) {
        self.position = LogIndex::default();
    }

    pub(super) fn poll(&mut self, now: Time, pushes: &Pushes) -> Option<(RequestBody, bool)> {
        if self.backoff.gives_up(now) {
            self.pending.iter_mut().for_each(|pending| pending.attempt = None);
        }
        if !self.backoff.may_send(now) {
            return None;
        }
        let mut unsent = self.pending.iter_mut().filter(|pending| pending.attempt.is_none());
        let (after, pending) = unsent.find_map(|it| Some((pushes.sequence_of(it.question.after)?, it)))?;
        self.last_request = self.last_request.next();
        let (id, writer) = (self.last_request, pushes.writer.incarnation());
        pending.attempt = Some(Attempt {
            id,
            sent_at: now,
            writer,
            position: self.position,
            acknowledged: pushes.writer.acknowledged,
        });
        let Question { kind, confirm, ref sections, answer_bytes, .. } = pending.question;
        self.backoff.sent(now, answer_bytes);
        let tables = sections.iter().map(|Section { table, rows, .. }| TableRead {
            table: table.info.id,
            revision: table.info.revision,
            rows: rows.clone(),
        });
        let (author, progress) = (Author::default(), Progress::default());
        let read = Read {
            id,
            writer: writer.writer,
            after,
            confirm,
            kind,
            tables: tables.collect(),
            author,
            progress,
        };
        Some((RequestBody::Read(read), std::mem::replace(&mut pending.was_sent, true)))
    }

    /// Takes an answer, unless it is unwanted or out of date. Returns its question, and the time as of which it holds.
    pub(super) fn handle_rows(
        &mut self,
        now: Time,
        rows: &Rows,
        pushes: &mut Pushes,
    ) -> Option<(Question, Time)> {
        let i = self.position_of(rows.id)?;
        let attempt = self.pending[i].attempt.take()?;
        if rows.position < attempt.position || rows.applied < attempt.acknowledged {
            pushes.events.push_back(StreamEvent::GoneBack);
        }
        // An earlier read may have been lost, and answers to later ones must not put off its retry for ever.
        if !self.pending.iter().filter_map(|it| it.attempt).any(|earlier| earlier.id < attempt.id) {
            self.handle_waiting(now);
        }
        if let Some(writer) = attempt.writer.writer {
            pushes.handle_applied(now, writer, rows.applied);
        }
        let Question { kind, after, .. } = self.pending[i].question;
        let is_peeking = matches!(kind, ReadKind::Peek { .. } | ReadKind::Free { .. });
        let is_complete = is_peeking || pushes.settled() >= after;
        if rows.position < self.position || !pushes.are_settled_in(attempt.writer, rows.applied) {
            return None;
        } else if !is_complete {
            // The writer has been closed, of which its pushes will hear too.
            self.backoff.refused(now);
            return None;
        }
        // The answer is from no earlier in the log than any before it, so it inherits their times.
        (self.position, self.as_of) = (rows.position, self.as_of.max(attempt.sent_at));
        Some((self.pending.remove(i)?.question, self.as_of))
    }

    /// The shard is alive, so nothing need be sent again yet.
    pub(super) fn handle_waiting(&mut self, now: Time) {
        let awaited = self.pending.iter().filter(|pending| pending.attempt.is_some());
        self.backoff.answered(now, awaited.map(|pending| pending.question.answer_bytes).reduce(|a, b| a + b));
    }

    /// Asks again after a pause. Returns `None` if the refusal is out of date.
    pub(super) fn handle_refusal(
        &mut self,
        now: Time,
        id: RequestId,
        refusal: &Refusal,
        pushes: &mut Pushes,
    ) -> Option<()> {
        let i = self.position_of(id)?;
        let attempt = self.pending[i].attempt.take()?;
        self.backoff.refused(now);
        if *refusal == Refusal::UnknownWriter && attempt.writer == pushes.writer.incarnation() {
            pushes.handle_forgotten();
        }
        Some(())
    }

    pub(super) fn handle_slow_link(&mut self, now: Time) {
        self.backoff.renew(now);
    }

    pub(super) fn handle_reset(&mut self) {
        self.pending.iter_mut().for_each(|pending| pending.attempt = None);
        self.backoff = Backoff::default();
    }

    pub(super) fn deadline(&self) -> Option<Time> {
        self.backoff.deadline().filter(|_| !self.pending.is_empty())
    }

    fn position_of(&self, id: RequestId) -> Option<usize> {
        self.pending.iter().position(|pending| pending.attempt.is_some_and(|attempt| attempt.id == id))
    }
}
