//! What only applies to the pushes that are parts of a round.

use std::collections::BTreeSet;

use embank_wire::{Claim, Error, Forecast, MAX_ROUND_BYTES, OversizedStep, Part, PerTable, Push, Rates};

use super::event::{Fate, StreamEvent};
use super::pushes::Pushes;
use super::queue::Outgoing;

/// About how much of a drain all hosts together send ahead, which the shard has to keep in memory.
const DRAIN_WINDOW_BYTES: usize = MAX_ROUND_BYTES / 4;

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

    /// Adds a `forecast` to the last part that was just added, if its push then has at most `max_bytes`. Returns whether it did.
    pub fn add_forecast(&mut self, forecast: Forecast, max_bytes: usize) -> bool {
        let last = self.queue.pushes.iter_mut().rfind(|push| push.tag.is_some());
        let Some(Outgoing { tag: Some(tag), rows, .. }) = last else { return false };
        let fits = rows.bytes() + forecast.bytes() <= max_bytes;
        tag.forecast = fits.then_some(forecast);
        fits
    }

    /// The push that was just added.
    pub fn last_unsent(&mut self) -> Option<&mut Outgoing> {
        self.queue.pushes.iter_mut().skip(self.queue.ever_sent).next_back()
    }

    /// Has the steps of a drain wait for the acknowledgement of earlier ones, so that so many `hosts` keep to the
    /// [window](DRAIN_WINDOW_BYTES) together. A step's pushes go together, since none is acknowledged without the others.
    pub fn pace_drain(&mut self, hosts: u32) {
        let empty_bytes = Push::max_empty_bytes(&Rates::default());
        let bytes_of =
            |push: &Outgoing| empty_bytes + Push::max_rows_bytes(push.rows.count(), push.rows.bytes());
        let (pushes, mut first, mut step_start, mut bytes) = (&mut self.queue.pushes, 0, 0, 0);
        for place in 0..pushes.len() {
            bytes += bytes_of(&pushes[place]);
            if pushes[place].tag.as_ref().is_some_and(|tag| tag.is_continued) {
                continue;
            }
            while bytes > DRAIN_WINDOW_BYTES / hosts as usize && first < step_start {
                (bytes, first) = (bytes - bytes_of(&pushes[first]), first + 1);
            }
            let awaits = self.queue.settled + first as u64;
            pushes.range_mut(step_start..=place).for_each(|push| push.awaits = awaits);
            step_start = place + 1;
        }
    }

    /// Ends the job, since the shard has refused a step as `oversized`. Returns the error for all pending pushes, if
    /// they go with it.
    pub(super) fn note_oversized(&mut self, oversized: OversizedStep) -> Option<Error> {
        let reason = Error::from(oversized);
        let job = self.pending().find_map(|push| Some(push.tag.as_ref()?.job));
        self.refused_round = job.map(|job| (job, oversized.step, reason.clone()));
        self.events.push_back(StreamEvent::Invalid(reason.to_string()));
        let is_drain =
            self.pending().next().and_then(|it| it.tag.as_ref()).is_some_and(|it| it.part.is_drain());
        if !is_drain || oversized.full.is_some() {
            return Some(reason);
        }
        // A drain's other steps are held gradients like any, which a host delivers by itself when its job ends.
        let is_refused = |push: &Outgoing| push.tag.as_ref().is_some_and(|tag| tag.step == oversized.step);
        let runs = self.pending().filter(|push| is_refused(push)).flat_map(|push| &push.receipt.runs);
        for table in BTreeSet::from_iter(runs.map(|run| run.table)) {
            let fate = |_, push: &Outgoing| is_refused(push).then(|| Fate::Refused(reason.clone()));
            self.queue.remove_table(table, fate, &mut self.events);
        }
        self.events.push_back(StreamEvent::PartLost(reason));
        self.leave_rounds();
        None
    }

    /// Whether a `push` has more gradients of a step whose round was too large. They must not follow as a step of their own.
    pub(super) fn refusal_of(&self, push: &Outgoing) -> Option<Error> {
        let (job, step, reason) = self.refused_round.as_ref()?;
        let tag = push.tag.as_ref().filter(|tag| !tag.is_skipped)?;
        ((tag.job, tag.step) == (*job, *step)).then(|| reason.clone())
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

    /// Whether this host's rows in the open round have been refused for room, and have yet to be applied or given up.
    pub fn awaits_room(&self) -> bool {
        self.full_since.is_some()
            && !self.has_only_empty_parts()
            && self.pending().next().is_some_and(Outgoing::is_synchronous)
    }

    /// Giving up on those would end a synchronous job, although it has lost nothing.
    pub(super) fn has_only_empty_parts(&self) -> bool {
        self.pending().len() > 0 && self.pending().all(|push| push.is_synchronous() && push.rows.is_empty())
    }
}
