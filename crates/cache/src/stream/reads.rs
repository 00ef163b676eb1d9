//! The reads that one shard has yet to answer.

use std::collections::VecDeque;

use embank_rows::{TableId, number};
use embank_wire::{
    InForecast, LogIndex, Read, ReadKind, Refusal, RequestBody, RequestId, Rows, Sequence, Time, WantedRow,
    WantedRows, WantedRowsBuilder,
};

use super::backoff::Backoff;
use super::event::StreamEvent;
use super::pushes::Pushes;
use super::writer::Incarnation;

number! {
    /// Counts a stream's reads, from 1.
    ReadNumber(u64)
}

/// A read, until it is answered. Its `destination` is its owner's note of where the rows go.
pub(crate) struct Question<D> {
    pub kind: ReadKind,
    /// The answer must hold the first so many of the stream's pushes.
    pub after: u64,
    pub confirm: bool,
    pub rows: WantedRows,
    pub destination: D,
}

/// A question with what the shard has said, which holds `as_of` some time.
pub(crate) struct Answered<D> {
    pub question: Question<D>,
    pub answer: Rows,
    pub as_of: Time,
}

pub(crate) struct Reads<D> {
    /// In order of number.
    pending: VecDeque<Pending<D>>,
    last_number: ReadNumber,
    last_request: RequestId,
    /// The writer that the last request named, and the last request that named another.
    last_writer: Option<Incarnation>,
    earlier_writers: RequestId,
    backoff: Backoff,
    /// The position of the newest answer taken, and the time as of which that holds.
    position: LogIndex,
    as_of: Time,
}

struct Pending<D> {
    number: ReadNumber,
    question: Question<D>,
    /// The most that the answer takes.
    answer_bytes: usize,
    attempt: Option<LastSend>,
    was_sent: bool,
}

/// How things stood when a read was last sent.
#[derive(Clone, Copy)]
struct LastSend {
    id: RequestId,
    sent_at: Time,
    writer: Incarnation,
    /// No answer can be from earlier in the log, or hold fewer of the writer's pushes.
    position: LogIndex,
    acknowledged: Sequence,
}

impl<D> Default for Reads<D> {
    fn default() -> Self {
        let (pending, last_number, last_request, backoff, position, as_of) = Default::default();
        let (last_writer, earlier_writers) = Default::default();
        Self { pending, last_number, last_request, last_writer, earlier_writers, backoff, position, as_of }
    }
}

impl<D> Reads<D> {
    /// Gives the question the next number.
    pub fn add(&mut self, question: Question<D>) {
        self.last_number = self.last_number.next();
        let (number, answer_bytes) = (self.last_number, question.rows.max_answer_bytes());
        self.pending.push_back(Pending { number, question, answer_bytes, attempt: None, was_sent: false });
    }

    /// Notes in the reads ahead, which were just added, that a forecast has listed their rows in order.
    pub fn place_in_forecast(&mut self, mut next: InForecast) {
        for Pending { question, .. } in &mut self.pending {
            if let ReadKind::Ahead { forecast, .. } = &mut question.kind {
                *forecast = Some(next);
                next.place += question.rows.count() as u32;
            }
        }
    }

    /// Has no read say any more that the host has a copy of a row of the tables that `is_meant`.
    pub fn forget_versions(&mut self, is_meant: impl Fn(TableId) -> bool) {
        let mut builder = WantedRowsBuilder::default();
        for Pending { question, .. } in &mut self.pending {
            for block in question.rows.blocks() {
                builder.begin_block(block.shape);
                for row in block.iter() {
                    builder.add(WantedRow { held: row.held.filter(|_| !is_meant(row.table)), ..row });
                }
            }
            question.rows = builder.finish();
        }
    }

    pub(super) fn prefetch(&self) {
        crate::ahead::prefetch_first(self.pending.as_slices().0);
    }

    pub fn last_number(&self) -> ReadNumber {
        self.last_number
    }

    /// Whether this read and all before it are answered or cancelled.
    pub fn are_done_through(&self, number: ReadNumber) -> bool {
        self.pending.front().is_none_or(|oldest| oldest.number > number)
    }

    /// The same for just those that `matter`.
    pub fn are_some_done_through(&self, number: ReadNumber, matter: impl Fn(&Question<D>) -> bool) -> bool {
        !self.pending.iter().take_while(|it| it.number <= number).any(|it| matter(&it.question))
    }

    /// Whether this read is answered or cancelled, whatever has become of earlier ones.
    pub fn is_done(&self, number: ReadNumber) -> bool {
        self.pending.binary_search_by_key(&number, |it| it.number).is_err()
    }

    pub fn pending(&self) -> impl Iterator<Item = &Question<D>> {
        self.pending.iter().map(|pending| &pending.question)
    }

    pub fn destinations(&mut self) -> impl Iterator<Item = &mut D> {
        self.pending.iter_mut().map(|pending| &mut pending.question.destination)
    }

    /// Removes some reads. Their answers will be ignored.
    pub fn cancel(&mut self, is_unwanted: impl Fn(&Question<D>) -> bool) -> Vec<Question<D>> {
        if !self.pending().any(&is_unwanted) {
            return Vec::new();
        }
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
        if self.last_writer.replace(writer) != Some(writer) {
            self.earlier_writers = RequestId(id.0 - 1);
        }
        pending.attempt = Some(LastSend {
            id,
            sent_at: now,
            writer,
            position: self.position,
            acknowledged: pushes.writer.acknowledged,
        });
        let Question { kind, confirm, ref rows, .. } = pending.question;
        self.backoff.sent(now, pending.answer_bytes);
        let read =
            Read { id, writer: writer.writer, after, confirm, kind, rows: rows.clone(), ..Read::default() };
        Some((RequestBody::Read(read), std::mem::replace(&mut pending.was_sent, true)))
    }

    /// Takes an answer, unless it is unwanted or out of date.
    pub(super) fn handle_rows(&mut self, now: Time, rows: Rows, pushes: &mut Pushes) -> Option<Answered<D>> {
        let Some(i) = self.position_of(rows.id) else {
            // It may be the only acknowledgement that the shard sends.
            let present = pushes.writer.incarnation();
            let is_about_it = self.last_writer == Some(present) && rows.id > self.earlier_writers;
            if let Some(writer) = present.writer.filter(|_| is_about_it) {
                pushes.handle_applied(now, writer, rows.applied);
            }
            return None;
        };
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
        Some(Answered { question: self.pending.remove(i)?.question, answer: rows, as_of: self.as_of })
    }

    /// The shard is alive, so nothing need be sent again yet.
    pub(super) fn handle_waiting(&mut self, now: Time) {
        let awaited = self.pending.iter().filter(|pending| pending.attempt.is_some());
        self.backoff.answered(now, awaited.map(|pending| pending.answer_bytes).reduce(|a, b| a + b));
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

    pub fn handle_reset(&mut self) {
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
