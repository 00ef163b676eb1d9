//! The writes that wait for the log, in an order that is fair between writers.
//!
//! Under overload a plain queue collapses: it refuses whoever comes last, they all send their whole
//! windows again, and the copies crowd out new work. Here writers take turns, a copy takes the place of
//! its original, and a full queue refuses only those who are in it already.

use std::collections::BTreeMap;
use std::ops::Bound;

use embank_shard::LogEntry;
use embank_wire::zero_copy::MIN_SHARED_BYTES;
use embank_wire::{PushAttempt, Refusal, WriterId};

use crate::service::caller::Caller;

/// Requests to open a writer are filed under this id, and go first. No real writer is named 0.
const OPENING: WriterId = WriterId(0);
/// Operators take their turns as one writer.
const OPERATORS: WriterId = WriterId(u64::MAX);
/// A close goes after the writer's pushes.
const CLOSE: u64 = u64::MAX;

pub(crate) struct Write {
    pub caller: Caller,
    pub entry: LogEntry,
    /// What came with the write, if it is a push.
    pub attempt: PushAttempt,
    pub bytes: usize,
}

#[derive(Default)]
pub(crate) struct WriteQueue {
    /// By writer, and then by sequence or by arrival.
    writes: BTreeMap<(WriterId, u64), Write>,
    /// The writes that came since [`Self::release_frames`].
    newest: Vec<(WriterId, u64)>,
    arrivals: u64,
    last_turn: WriterId,
    pub bytes: usize,
}

impl WriteQueue {
    /// Takes a write, unless that would exceed `max_bytes`, or twice that for a writer's only one.
    pub fn push(&mut self, write: Write, max_bytes: usize) -> Result<(), Refusal> {
        self.arrivals += 1;
        let (writer, order) = match &write.entry {
            LogEntry::Push(push) => (push.writer, push.sequence.0),
            LogEntry::Close { writer } => (*writer, CLOSE),
            LogEntry::Open => (OPENING, self.arrivals),
            _ => (OPERATORS, self.arrivals),
        };
        let earlier = self.writes.range((writer, 0)..(writer, order)).next_back().map(|(key, _)| key.1);
        if matches!(write.entry, LogEntry::Push(_)) && earlier.is_some_and(|earlier| earlier + 1 < order) {
            return Err(Refusal::Gap);
        }
        let limit = if earlier.is_some() && writer != OPENING { max_bytes } else { 2 * max_bytes };
        if self.bytes > limit && !self.writes.contains_key(&(writer, order)) {
            return Err(Refusal::Busy);
        }
        self.newest.push((writer, order));
        self.bytes += write.bytes;
        self.bytes -= self.writes.insert((writer, order), write).map_or(0, |original| original.bytes);
        Ok(())
    }

    /// Copies the new writes that still wait out of the frames that they came in. A write is a view of its
    /// frame, and would keep all of that in memory, however little of it is the write's.
    pub fn release_frames(&mut self) {
        for key in self.newest.drain(..) {
            if let Some(write) = self.writes.get_mut(&key).filter(|write| write.bytes >= MIN_SHARED_BYTES) {
                write.entry = LogEntry::decode(&write.entry.encode()).expect("it was just encoded");
            }
        }
    }

    /// Whether any of a writer's writes waits here.
    pub fn holds(&self, writer: WriterId) -> bool {
        self.writes.range((writer, 0)..=(writer, CLOSE)).next().is_some()
    }

    /// The write whose turn it is.
    pub fn peek(&self) -> Option<&Write> {
        self.writes.get(&self.next()?)
    }

    /// Removes the write whose turn it is.
    pub fn pop(&mut self) -> Option<Write> {
        let key = self.next()?;
        let write = self.writes.remove(&key)?;
        self.bytes -= write.bytes;
        match key.0 {
            OPENING => {}
            OPERATORS => self.last_turn = WriterId(OPERATORS.0 - 1),
            writer => self.last_turn = writer,
        }
        Some(write)
    }

    /// Call it when an operator's write is logged. Their turn lasts until then, or the copies of calls that have timed
    /// out would pile up faster than turns come.
    pub fn end_operators_turn(&mut self) {
        self.last_turn = OPERATORS;
    }

    pub fn check_invariants(&self) {
        assert_eq!(self.bytes, self.writes.values().map(|write| write.bytes).sum::<usize>());
    }

    fn next(&self) -> Option<(WriterId, u64)> {
        let first = *self.writes.keys().next()?;
        let mut later = self.writes.range((Bound::Excluded((self.last_turn, CLOSE)), Bound::Unbounded));
        Some(later.next().filter(|_| first.0 != OPENING).map_or(first, |(&key, _)| key))
    }
}

#[cfg(test)]
mod tests {
    use embank_wire::{Push, Sequence};

    use super::*;

    fn offer(queue: &mut WriteQueue, writer: u64, sequence: u64) -> Result<(), Refusal> {
        let push = Push { writer: WriterId(writer), sequence: Sequence(sequence), ..Push::default() };
        let entry = LogEntry::Push(push);
        queue.push(
            Write {
                caller: Caller::Operator { ticket: 0 },
                entry,
                attempt: PushAttempt::default(),
                bytes: 100,
            },
            250,
        )
    }

    fn drain(queue: &mut WriteQueue) -> Vec<(u64, u64)> {
        let name = |write: Write| match write.entry {
            LogEntry::Push(push) => (push.writer.0, push.sequence.0),
            other => panic!("{other:?}"),
        };
        std::iter::from_fn(|| queue.pop()).map(name).collect()
    }

    #[test]
    fn a_writer_that_fills_the_queue_does_not_keep_others_out_or_waiting() {
        let mut queue = WriteQueue::default();
        let answers: Vec<_> = (1..=5).map(|sequence| offer(&mut queue, 7, sequence)).collect();
        assert_eq!(answers, [Ok(()), Ok(()), Ok(()), Err(Refusal::Busy), Err(Refusal::Gap)]);
        assert_eq!((offer(&mut queue, 9, 1), offer(&mut queue, 8, 1)), (Ok(()), Ok(())));
        assert_eq!(drain(&mut queue), [(7, 1), (8, 1), (9, 1), (7, 2), (7, 3)]);
    }

    #[test]
    fn a_window_that_is_sent_again_takes_no_more_room() {
        let mut queue = WriteQueue::default();
        for sequence in [1, 2, 3, 1, 2, 3] {
            assert_eq!(offer(&mut queue, 7, sequence), Ok(()));
        }
        assert_eq!((queue.bytes, drain(&mut queue).len(), queue.bytes), (300, 3, 0));
    }

    #[test]
    fn even_first_pushes_are_bounded() {
        let mut queue = WriteQueue::default();
        assert_eq!((1..100).filter(|&writer| offer(&mut queue, writer, 1).is_ok()).count(), 6);
    }
}
