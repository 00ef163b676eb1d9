//! The pushes that have not met their fate, in order of sequence, and how many of them have been sent.

use std::collections::VecDeque;

use embank_rows::TableId;
use embank_wire::{Claim, LogIndex, Part, PerTable, PushedRows, PushedRowsBuilder, RoundTag};

use super::event::{Fate, StreamEvent};
use crate::config::{Handle, Rank};
use crate::date::Date;

/// A push before it has a writer and a sequence number.
#[derive(Default)]
pub(crate) struct Outgoing {
    pub tag: Option<RoundTag>,
    pub rows: PushedRows,
    /// What is sent in place of those `rows`, for as long as the shard would take it.
    pub whole: Option<Box<WholeRows>>,
    pub receipt: Receipt,
    /// The date of the oldest update. An overwrite has none, since it does not build on the row.
    pub date: Option<Date>,
    /// The generations that its updates were accepted under.
    pub claims: PerTable<Claim>,
    /// See [`embank_wire::Push::held`].
    pub held: u64,
    pub positions: embank_wire::Positions,
    /// The write bound allows no step after this one while the push is unacknowledged.
    pub last_step: u64,
    /// The memory that it holds on to.
    pub bytes: usize,
    /// It is not sent before so many pushes have met their fate.
    pub awaits: u64,
}

/// What the cache has to know of some pushed rows once their fate is.
#[derive(Default)]
pub(crate) struct Receipt {
    pub runs: Vec<PushedRun>,
    /// The entries that wait for the acknowledgement: a solo host's, and no others.
    pub entries: Vec<PushedEntry>,
}

/// Some of one table's rows in a push.
#[derive(Clone, Copy)]
pub(crate) struct PushedRun {
    pub handle: Handle,
    pub table: TableId,
    pub updates: u64,
    /// How many of a solo host's steps it tells the shard of.
    pub new_steps: u32,
    /// As for the push.
    pub date: Option<Date>,
    /// The trainer whose overwrite they are. Gradients are nobody's, since those of all trainers are added up.
    pub overwriter: Option<Rank>,
}

#[derive(Clone, Copy)]
pub(crate) struct PushedEntry {
    pub slot: u32,
    pub table: TableId,
    /// By how much the version of the row's cached copy rises.
    pub steps: u16,
}

/// A push in which a lone writer's copies, as its steps have left them, stand for the merged updates of some tables.
pub(crate) struct WholeRows {
    pub rows: PushedRows,
    /// The copies have in them all that others have written up to here.
    pub alone_since: PerTable<LogIndex>,
}

#[derive(Default)]
pub(super) struct Queue {
    pub pushes: VecDeque<Outgoing>,
    /// How many of them are on their way now, and how many ever were under the present writer.
    pub sent: usize,
    pub ever_sent: usize,
    /// How many pushes have met their fate.
    pub settled: u64,
}

impl Outgoing {
    pub fn is_synchronous(&self) -> bool {
        self.tag.as_ref().is_some_and(|tag| tag.part != Part::Free)
    }

    fn has(&self, table: TableId) -> bool {
        self.receipt.runs.iter().any(|run| run.table == table)
    }

    /// Takes a table's rows and rate out.
    fn strike(&mut self, table: TableId) -> Option<Receipt> {
        if let Some(tag) = &mut self.tag {
            tag.rates = tag.rates.without(table);
            tag.window.iter_mut().for_each(|window| window.has_all_sums = false);
        }
        if !self.has(table) {
            return None;
        }
        self.rows = self.rows.without_tables(|it| it == table);
        if let Some(whole) = &mut self.whole {
            whole.rows = whole.rows.without_tables(|it| it == table);
        }
        let runs = self.receipt.runs.extract_if(.., |run| run.table == table).collect();
        let entries = self.receipt.entries.extract_if(.., |entry| entry.table == table).collect();
        self.date = self.receipt.runs.iter().filter_map(|run| run.date).min();
        Some(Receipt { runs, entries })
    }

    /// Has one table's rows sent as merged updates.
    fn merge(&mut self, table: TableId) {
        if self.has(table)
            && let Some(whole) = &mut self.whole
        {
            let mut builder = PushedRowsBuilder::default();
            whole.rows.blocks().for_each(|block| builder.copy_block(block, |it| it != table));
            self.rows.blocks().for_each(|block| builder.copy_block(block, |it| it == table));
            whole.rows = builder.finish();
        }
    }
}

impl Queue {
    /// Takes the first so many pushes off.
    pub fn settle(&mut self, count: usize, fate: &Fate, events: &mut VecDeque<StreamEvent>) {
        let has_parts = self.pushes.iter().take(count).any(|push| push.tag.is_some());
        let receipts = self.pushes.drain(..count).map(|push| push.receipt).filter(|it| !it.runs.is_empty());
        events.extend(receipts.map(|receipt| StreamEvent::Settled(receipt, fate.clone())));
        self.settled += count as u64;
        self.sent = self.sent.saturating_sub(count);
        self.ever_sent = self.ever_sent.saturating_sub(count);
        if let Fate::Refused(reason) | Fate::Unknown(reason) = fate
            && count > 0
        {
            // Later whole rows have the lost updates in them.
            self.merge_whole_rows();
            events.extend(has_parts.then(|| StreamEvent::PartLost(reason.clone())));
        }
    }

    /// Takes a table's rows and rates out of the pushes that get a `fate`, given their place.
    pub fn remove_table(
        &mut self,
        table: TableId,
        fate: impl Fn(usize, &Outgoing) -> Option<Fate>,
        events: &mut VecDeque<StreamEvent>,
    ) {
        for (place, push) in self.pushes.iter_mut().enumerate() {
            match fate(place, push) {
                Some(fate) => events.extend(push.strike(table).map(|it| StreamEvent::Settled(it, fate))),
                None => push.merge(table),
            }
        }
    }

    /// Has all rows sent as merged updates from now on.
    pub fn merge_whole_rows(&mut self) {
        self.pushes.iter_mut().for_each(|push| push.whole = None);
    }

    /// The size of the rows that are on their way.
    pub fn sent_bytes(&self) -> usize {
        self.pushes.iter().take(self.sent).map(|push| push.rows.bytes()).sum()
    }

    /// A shard stages the parts of a round and queues plain pushes, so one kind waits until the other is acknowledged.
    /// No `window` applies to the parts of a synchronous round, which would never close without all of them.
    pub fn may_send_next(&self, window: Option<usize>) -> bool {
        self.pushes.get(self.sent).is_some_and(|next| {
            let is_like_the_first = next.tag.is_some() == self.pushes[0].tag.is_some();
            is_like_the_first
                && next.awaits <= self.settled
                && (next.is_synchronous() || window.is_none_or(|window| self.sent < window))
        })
    }
}
