//! The pushes that have not met their fate, in order of sequence, and how many of them have been sent.

use std::collections::VecDeque;

use embank_rows::TableId;
use embank_wire::{Claim, LogIndex, Part, PerTable, PushedRows, RoundTag, TablePush};

use super::event::{Fate, StreamEvent};
use crate::config::Handle;
use crate::date::Date;

/// A push before it has a writer and a sequence number.
#[derive(Default)]
pub(crate) struct Outgoing {
    pub tag: Option<RoundTag>,
    pub blocks: Vec<Block>,
    /// The generations that its updates were accepted under.
    pub claims: PerTable<Claim>,
    /// The write bound allows no step after this one while the push is unacknowledged.
    pub last_step: u64,
    /// The memory that it holds on to.
    pub bytes: usize,
    /// See [`embank_wire::Push::held`].
    pub held: u64,
}

/// One table's rows in a push, and what the cache has to know once their fate is.
pub(crate) struct Block {
    pub handle: Handle,
    pub push: TablePush,
    /// What is sent in place of the merged updates in `push`, for as long as the shard would take it.
    pub whole: Option<Box<WholeRows>>,
    pub updates: u64,
    /// That of the oldest update. An overwrite has none, since it does not build on the row.
    pub date: Option<Date>,
    /// The entries that wait for the acknowledgement, each with the steps by which its copy's version then rises.
    pub entries: Vec<(u32, u16)>,
}

/// A lone writer's copies, as its steps have left them.
pub(crate) struct WholeRows {
    pub rows: PushedRows,
    /// They have in them all that others have written up to here.
    pub alone_since: LogIndex,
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
    pub(super) fn is_synchronous(&self) -> bool {
        self.tag.as_ref().is_some_and(|tag| tag.part != Part::Free)
    }
}

impl Queue {
    /// Takes the first so many pushes off.
    pub fn settle(&mut self, count: usize, fate: &Fate, events: &mut VecDeque<StreamEvent>) {
        let has_parts = self.pushes.iter().take(count).any(|push| push.tag.is_some());
        let blocks = self.pushes.drain(..count).flat_map(|push| push.blocks);
        events.extend(blocks.map(|block| StreamEvent::Settled(block, fate.clone())));
        self.settled += count as u64;
        self.sent = self.sent.saturating_sub(count);
        self.ever_sent = self.ever_sent.saturating_sub(count);
        if let Fate::Refused(reason) | Fate::Unknown(reason) = fate
            && count > 0
        {
            // Later whole rows have the lost updates in them.
            self.merge_whole_rows(|_| true);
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
            let Some(fate) = fate(place, push) else { continue };
            let removed = push.blocks.extract_if(.., |block| block.push.table == table);
            events.extend(removed.map(|block| StreamEvent::Settled(block, fate.clone())));
            if let Some(tag) = &mut push.tag {
                tag.rates.retain(|&(id, _)| id != table);
            }
        }
        self.merge_whole_rows(|id| id == table);
    }

    /// Has some tables' rows sent as merged updates from now on.
    pub fn merge_whole_rows(&mut self, is_meant: impl Fn(TableId) -> bool) {
        let blocks = self.pushes.iter_mut().flat_map(|push| &mut push.blocks);
        blocks.filter(|block| is_meant(block.push.table)).for_each(|block| block.whole = None);
    }

    /// The size of the rows that are on their way.
    pub fn sent_bytes(&self) -> usize {
        let blocks = self.pushes.iter().take(self.sent).flat_map(|push| &push.blocks);
        blocks.map(|block| block.push.rows.bytes()).sum()
    }

    /// A shard stages the parts of a round and queues plain pushes, so one kind waits until the other is acknowledged.
    /// No `window` applies to parts, whose round would never close without all of them.
    pub fn may_send_next(&self, window: Option<usize>) -> bool {
        self.pushes.get(self.sent).is_some_and(|next| {
            let is_like_the_first = next.tag.is_some() == self.pushes[0].tag.is_some();
            is_like_the_first && (next.tag.is_some() || window.is_none_or(|window| self.sent < window))
        })
    }
}
