//! What only applies to the pushes that are parts of a round.

use embank_wire::{Claim, Forecast, MAX_ROUND_ENTRY_BYTES, Part, PerTable, Push, Rates};

use super::pushes::Pushes;
use super::queue::Outgoing;

/// Whether to repeat an open round's first part, which a shard answers with whom it waits for.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Inquiry {
    #[default]
    Unwanted,
    Due,
    /// It has been repeated since the parts were last sent.
    Made,
}

impl Pushes {
    /// The question stands until it is taken back, through new primaries and rounds that have yet to open.
    pub fn ask_who_is_missing(&mut self, asks: bool) {
        self.inquiry = if asks { Inquiry::Due } else { Inquiry::Unwanted };
    }

    /// Adds a `forecast` to the last part that was just added.
    pub fn add_forecast(&mut self, forecast: Forecast) {
        if let Some(tag) = self.queue.pushes.iter_mut().rev().find_map(|push| push.tag.as_mut()) {
            tag.forecast = Some(forecast);
        }
    }

    /// Says that the part which was just added only continues the one before it, by naming no rates.
    pub fn mark_continuation(&mut self) {
        if let Some(tag) = self.queue.pushes.back_mut().and_then(|push| push.tag.as_mut()) {
            tag.rates = Rates::default();
        }
    }

    /// A shard stages no more of a drain than of any round. So this has one of so many `hosts` keep no more than its
    /// share on the way, and send the rest as that is acknowledged.
    pub fn keep_to_share(&mut self, hosts: u32) {
        let empty_bytes = Push::max_empty_bytes(&Rates::default());
        let bytes_of =
            |push: &Outgoing| empty_bytes + Push::max_rows_bytes(push.rows.count(), push.rows.bytes());
        let (pushes, mut first, mut bytes) = (&mut self.queue.pushes, 0, 0);
        for place in 0..pushes.len() {
            bytes += bytes_of(&pushes[place]);
            while bytes > MAX_ROUND_ENTRY_BYTES / hosts as usize && first < place {
                (bytes, first) = (bytes - bytes_of(&pushes[first]), first + 1);
            }
            pushes[place].awaits = self.queue.settled + first as u64;
        }
    }

    /// Gives the pushes that were made under the `old` claims the `new` ones, on which the round's hosts have agreed.
    pub fn replace_claims(&mut self, old: &PerTable<Claim>, new: &PerTable<Claim>) {
        self.queue
            .pushes
            .iter_mut()
            .filter(|push| push.claims == *old)
            .for_each(|push| push.claims = new.clone());
    }

    /// Puts another first `part` in the place of the one that was just added, under the same sequence number.
    pub fn replace_first_part(&mut self, part: Outgoing) {
        self.queue.pushes.pop_back_if(|push| push.tag.as_ref().is_some_and(|tag| tag.part == Part::First));
        self.add(part);
        self.handle_reset();
    }

    pub(super) fn is_first_part_unskipped(&self) -> bool {
        self.pending().next().and_then(|push| push.tag.as_ref()).is_some_and(|tag| !tag.is_skipped)
    }

    /// Sends the parts of rounds again as plain pushes, under the same sequence numbers.
    pub fn leave_rounds(&mut self) {
        if self.queue.pushes.iter_mut().filter_map(|push| push.tag.take()).count() > 0 {
            self.handle_reset();
        }
    }

    /// Giving up on those would end a synchronous job, although it has lost nothing.
    pub(super) fn has_only_empty_parts(&self) -> bool {
        self.pending().len() > 0 && self.pending().all(|push| push.is_synchronous() && push.rows.is_empty())
    }
}
