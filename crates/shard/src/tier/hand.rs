//! Chooses the rows that become cold, by CLOCK: a hand goes round the slots of all tables, and takes the rows that have not been
//! used since it last came by.
//!
//! It goes round at most once while a fetch is under way. So whoever waits for some rows finds the others still there.

use embank_rows::TableId;
use embank_store::Slot;

use crate::shard::Shard;

/// The most slots that it passes in one step, so that it keeps nobody waiting.
const MAX_SLOTS: u32 = 1 << 17;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Hand {
    lap: u64,
    /// A place among the shard's tables.
    table: usize,
    slot: u32,
}

impl Shard {
    /// Moves the hand on until it has found about so many `bytes` of unused rows. Those that are saved become cold at once.
    /// If it `takes_unsaved` ones too, it returns them, all of one table.
    pub(crate) fn turn_hand(&mut self, mut bytes: u64, takes_unsaved: bool) -> Option<(TableId, Vec<Slot>)> {
        let hand = &mut self.tier.hand;
        let (from, laps) = self.tier.fetches.get_mut().oldest().map_or((*hand, 2), |asked_at| (asked_at, 1));
        let (last, mut slots_left) = (Hand { lap: from.lap + laps, ..from }, MAX_SLOTS);
        while *hand < last && bytes > 0 && slots_left > 0 {
            let Some(id) = self.tables.values().nth(hand.table).map(|table| table.id) else {
                *hand = Hand { lap: hand.lap + 1, ..Hand::default() };
                continue;
            };
            let table = self.tables.get_mut(&id).expect("it was just found");
            let (slots, mut unsaved) = (table.movable_slots(), Vec::new());
            while hand.slot < slots && *hand < last && bytes > 0 && slots_left > 0 {
                if let Some(slot) = table.pass(hand.slot) {
                    let is_cold = table.forget(slot);
                    unsaved.extend((takes_unsaved && !is_cold).then_some(slot));
                    bytes =
                        bytes.saturating_sub(if is_cold || takes_unsaved { table.row_bytes() } else { 0 });
                }
                (hand.slot, slots_left) = (hand.slot + 1, slots_left - 1);
            }
            self.tables.note_removal(id);
            if hand.slot >= slots {
                *hand = Hand { table: hand.table + 1, slot: 0, ..*hand };
            }
            if !unsaved.is_empty() {
                return Some((id, unsaved));
            }
        }
        None
    }
}
