//! Telling a shard what the next two steps will do, so that only the rows that both have are peeked at.
//! [`embank_wire::Forecast`] has the idea.

use std::iter::repeat;

use embank_rows::Format;
use embank_wire::{Forecast, Marks, ReadKind};

use super::copies::Flags;
use super::index::Slot;
use super::room::Room;
use super::state::State;
use crate::ahead::{AHEAD, ahead};

/// The urgent rows that the shard has been told to expect in the next round.
#[derive(Default)]
pub(super) struct ExpectedPushes {
    /// It pins them.
    pub slots: Vec<Slot>,
    /// Those that some host will peek at, once the shard has said so.
    pub peeked: Marks,
}

impl ExpectedPushes {
    /// Adds a forecast to the last part that was just made, unless that leaves no `room` for it. The next step
    /// pushes some of the rows in these `lists`, and the reads for the step after it have just been made too.
    pub fn announce<'a>(lists: impl Iterator<Item = &'a [Slot]>, room: Room, state: &mut State) -> Self {
        let slots = urgent_and_due(lists, state);
        let of_tables =
            slots.chunk_by(|&a, &b| state.copies[a].table == state.copies[b].table).flat_map(|slots| {
                let (copies, known) = (&state.copies, state.tables.get(&state.copies[slots[0]].table));
                let table = known.map(|known| known.table.info.shard_salt().0).unwrap_or_default();
                slots.iter().map(move |&slot| (table, copies[slot].id))
            });
        let pushes = of_tables.collect();
        let ahead = state.stream.reads.pending().filter(|it| matches!(it.kind, ReadKind::Ahead { .. }));
        let sections = ahead.flat_map(|question| &question.sections);
        let reads = sections.flat_map(|it| repeat(it.table.info.shard_salt().0).zip(it.rows.ids())).collect();
        let is_compact = state.tables.values().any(|known| known.table.format == Format::Compact);
        let forecast = Forecast { pushes, reads, is_compact };
        if room.holds(0, forecast.bytes()) {
            state.stream.pushes.add_forecast(forecast);
            state.stream.reads.place_in_forecast(state.config.job.as_ref().expect("only a job has rounds"));
        }
        Self { slots, peeked: Marks::default() }
    }

    /// Lets the rows that nobody will peek at go in the last part of the step that `state` is about to take.
    pub fn settle(self, state: &mut State) {
        for (i, &slot) in self.slots.iter().enumerate() {
            ahead(&self.slots, i, AHEAD).for_each(|&slot| state.copies.prefetch_entry(slot));
            let entry = &mut state.copies[slot];
            if !self.peeked.has(i) && entry.due() <= state.step {
                entry.flags -= Flags::URGENT;
            }
            state.copies.unpin(slot);
        }
    }
}

/// Pins and lists once each row that may go in the next first part. A row that is still being read may turn out to.
fn urgent_and_due<'a>(lists: impl Iterator<Item = &'a [Slot]>, state: &mut State) -> Vec<Slot> {
    let mut listed = Vec::new();
    for slots in lists {
        for (i, &slot) in slots.iter().enumerate() {
            ahead(slots, i, AHEAD).for_each(|&slot| state.copies.prefetch_entry(slot));
            let held_until = state.copies.held_until(slot);
            let entry = &mut state.copies[slot];
            let is_due = entry.due().min(held_until) <= state.step;
            let may_be_first = entry.is(Flags::ASKED) || (entry.is(Flags::URGENT) && is_due);
            if may_be_first && listed.get(entry.place as usize) != Some(&slot) {
                (entry.place, entry.pins) = (listed.len() as u32, entry.pins + 1);
                listed.push(slot);
            }
        }
    }
    listed.sort_by_key(|&slot| state.copies[slot].table);
    listed
}
