//! The callers whose writes are in the log, and who are answered once those are applied.

use std::collections::VecDeque;

use embank_wire::{LogIndex, Refusal};

use crate::Core;
use crate::interface::Output;
use crate::service::caller::Caller;

/// In the order of their entries.
#[derive(Default)]
pub(crate) struct Waiters {
    queue: VecDeque<Waiter>,
    bytes: usize,
}

struct Waiter {
    index: LogIndex,
    caller: Caller,
    bytes: usize,
}

impl Waiters {
    /// Adds the `caller` of a write of so many `bytes`, who is answered once the log is applied up to `index`.
    pub fn add(&mut self, caller: Caller, bytes: usize, index: LogIndex) {
        self.bytes += bytes;
        self.queue.push_back(Waiter { index, caller, bytes });
    }

    /// The next caller whose entry is `applied`, with that entry's index.
    pub fn pop(&mut self, applied: LogIndex) -> Option<(Caller, LogIndex)> {
        let waiter = self.queue.pop_front_if(|waiter| waiter.index <= applied)?;
        self.bytes -= waiter.bytes;
        Some((waiter.caller, waiter.index))
    }

    /// The size of their writes.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn callers(&self) -> impl Iterator<Item = Caller> {
        self.queue.iter().map(|waiter| waiter.caller)
    }

    pub fn check_invariants(&self, tip: LogIndex) {
        assert_eq!(self.bytes, self.queue.iter().map(|waiter| waiter.bytes).sum::<usize>());
        let indices = self.queue.iter().map(|waiter| waiter.index);
        assert!(indices.chain([tip]).is_sorted(), "callers wait for logged entries, in order");
    }
}

/// Tells a caller what has become of its write, whose entry, if it has one, is at `index`.
pub(crate) fn answer(caller: Caller, index: LogIndex, core: &mut Core) {
    let (history, subject) = match caller {
        Caller::Worker { history, subject, .. } => (history, subject),
        Caller::Operator { ticket } => return core.out.push(Output::Submitted(ticket, Ok(()))),
    };
    let Some(shard) = core.state.shard() else { return caller.refuse(Refusal::Busy, &mut core.out) };
    match shard.reply(history, subject, index) {
        Ok(answer) => caller.answer(answer, &mut core.out),
        Err(refusal) => caller.refuse(refusal, &mut core.out),
    }
}
