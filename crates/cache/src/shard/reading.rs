//! Serving lookups: reading ahead for the batches that are announced, and the lookups that wait for their rows.

use std::sync::Arc;

use embank_planted::planted;
use embank_wire::{TableRows, Time};

use super::asking::{Arrived, Occasion, Wanted, decode_exact, renew_leases};
use super::batches::Batches;
use super::execute::gather;
use super::index::Slot;
use super::state::State;
use super::writing::push_held;
use crate::arena::BatchRows;
use crate::batch::{BatchId, SplitBatch};
use crate::command::{Report, Ticket};
use crate::config::Mode;
use crate::stream::{Destination, Question, ReadNumber, Section};

#[derive(Default)]
pub(super) struct Reader {
    pub batches: Batches,
    lookups: Vec<Lookup>,
    /// Answers for the next step. Copies change only between steps, so that no lookup depends on when one came.
    parked: Vec<Arrived>,
    /// The latest peek.
    peek: ReadNumber,
    /// A synchronous job's batches that are announced, and their steps.
    upcoming: Vec<(u64, BatchId)>,
}

struct Lookup {
    ticket: Ticket,
    rows: Arc<BatchRows>,
    step: u64,
    horizon: Time,
    /// The first clock that was heard since the horizon, and when. Later ones would be a moving target.
    bound: Option<(u64, Time)>,
    awaits: ReadNumber,
}

impl Reader {
    /// Reads what these batches will lack in the steps that use them. They are in order of step.
    pub fn prefetch(&mut self, announced: &[(u64, Arc<SplitBatch>)], state: &mut State) {
        // News that will be too old by the time of the lookup is renewed now.
        let half_delay = state.config.cache.max_read_delay / 2;
        self.upcoming.retain(|&(step, _)| step >= state.step);
        let may_be_urgent =
            |batch: &SplitBatch| state.tables.get(&batch.table).is_some_and(|it| it.table.longest_lease > 0);
        let upcoming = announced.iter().filter(|it| may_be_urgent(&it.1));
        if state.mode == Mode::Synchronous {
            self.upcoming.extend(upcoming.map(|(step, batch)| (*step, batch.id)));
        }
        for of_one_step in announced.chunk_by(|a, b| a.0 == b.0) {
            let mut wanted = Wanted::new(of_one_step[0].0, state);
            let batches = || of_one_step.iter().map(|(_, batch)| batch);
            for batch in batches() {
                let Some(pinned) = self.batches.pin(batch, state) else { continue };
                let known = &state.tables[&batch.table];
                let is_news_old = known.heard.is_none_or(|(as_of, _)| as_of + half_delay < state.now);
                wanted.add_lacking(batch.table, &pinned.slots, known.oldest_good_clock(known.clock), state);
                if is_news_old && !half_delay.is_zero() {
                    wanted.add_table(batch.table, state);
                }
            }
            wanted.ask(Occasion::Announcement, state);
            let awaits = state.stream.reads.last_number();
            for batch in batches() {
                if let Some(pinned) = self.batches.all.get_mut(&batch.id) {
                    pinned.awaits = awaits;
                }
            }
        }
    }

    /// The entries of each batch that is announced for `step`, unless none is.
    pub fn batches_of(&self, step: u64) -> Option<impl Iterator<Item = &[Slot]>> {
        let mut ids = self.upcoming.iter().filter(move |it| it.0 == step).peekable();
        ids.peek()?;
        Some(ids.filter_map(|(_, id)| Some(&self.batches.all.get(id)?.slots[..])))
    }

    pub fn begin_lookup(&mut self, ticket: Ticket, rows: &Arc<BatchRows>, horizon: Time, state: &State) {
        if !rows.batch().positions(state.shard).is_empty() {
            let (rows, step) = (rows.clone(), state.step);
            self.lookups.push(Lookup { ticket, rows, step, horizon, bound: None, awaits: self.peek });
        }
    }

    pub fn cancel(&mut self, ticket: Ticket, state: &mut State) {
        self.lookups.retain(|lookup| lookup.ticket != ticket);
        let is_its = |to: &Destination| matches!(to, Destination::Trainer { ticket: own, .. } | Destination::Generations(Some(own)) if *own == ticket);
        state.stream.reads.cancel(|question| question.sections.iter().any(|it| is_its(&it.destination)));
    }

    /// Cancels the reads whose rows nobody wants any more. Otherwise each batch that a trainer gives up on during an
    /// outage would stay in memory until the shard is back.
    pub fn cancel_unwanted_reads(&mut self, state: &mut State) {
        let State { stream, copies, .. } = state;
        let is_unwanted = |section: &Section| match &section.destination {
            Destination::Copies(slots) => {
                !slots.is_empty() && slots.iter().all(|&slot| copies[slot].pins == 1)
            }
            _ => false,
        };
        for question in stream.reads.cancel(|question| question.sections.iter().all(is_unwanted)) {
            self.handle_answer(question, &[], state.now, state);
        }
    }

    /// Puts the answers that were read for the new step in their entries, and peeks at the rows that they left out.
    /// Returns whether there were any.
    pub fn begin_step(&mut self, state: &mut State) -> bool {
        let mut deferred = Wanted::new(state.step, state);
        self.parked.drain(..).for_each(|arrived| arrived.install(Some(&mut deferred), state));
        let peeks = !deferred.is_empty();
        if peeks {
            deferred.ask(Occasion::Peek, state);
            self.peek = state.stream.reads.last_number();
        }
        peeks
    }

    /// Forgets the steps of the term that has ended. A lookup that another thread has begun is served in the new one.
    pub fn begin_term(&mut self, state: &State) {
        self.upcoming.clear();
        self.lookups.iter_mut().for_each(|lookup| lookup.step = state.step);
    }

    pub fn has_lookups(&self) -> bool {
        !self.lookups.is_empty()
    }

    pub fn is_peeking(&self, state: &State) -> bool {
        !state.stream.reads.are_done_through(self.peek)
    }

    /// Serves every lookup that can be. The others ask for what they lack, if they `may_ask`.
    pub fn serve(&mut self, may_ask: bool, state: &mut State) {
        let mut wanted = may_ask.then(|| Wanted::new(state.step, state));
        let mut lookups = std::mem::take(&mut self.lookups);
        lookups.retain_mut(|lookup| !self.try_to_serve(lookup, wanted.as_mut(), state));
        if let Some(wanted) = wanted {
            wanted.ask(Occasion::Lookup, state);
        }
        let last = state.stream.reads.last_number();
        lookups.iter_mut().for_each(|lookup| lookup.awaits = lookup.awaits.min(last));
        self.lookups = lookups;
        if may_ask && state.mode == Mode::Solo {
            let evicted = state.copies.evict(&mut state.reports);
            push_held(&evicted, state);
            state.copies.unpin_all(&evicted);
        }
        state.copies.pack_if_wasteful(self.parked.iter_mut().flat_map(Arrived::buffers));
    }

    /// Takes the answer to a read, which holds `as_of` some time. With no answer, it lets go of what the read pinned.
    pub fn handle_answer(
        &mut self,
        mut question: Question,
        answer: &[TableRows],
        as_of: Time,
        state: &mut State,
    ) {
        for (i, section) in std::mem::take(&mut question.sections).into_iter().enumerate() {
            let (handle, revision) = (section.table.handle, section.table.info.revision);
            let found = match answer.get(i) {
                Some(TableRows::Found { clock, rows }) => {
                    state.hear_clock(handle, *clock, rows, as_of).map(|it| (it, rows))
                }
                Some(refusal) => {
                    let is_dropped = *refusal == TableRows::Dropped;
                    let known = state
                        .tables
                        .get_mut(&handle)
                        .filter(|it| is_dropped || it.table.info.revision == revision);
                    if let Some(known) = known {
                        known.is_unreadable = true;
                    }
                    state.reports.add(if is_dropped {
                        Report::Dropped(handle)
                    } else {
                        Report::BoundsChanged(handle, revision)
                    });
                    None
                }
                None => None,
            };
            if let (&Destination::Trainer { ticket, ref rows, offset }, Some((_, found))) =
                (&section.destination, found)
            {
                // A malformed answer is as good as none, and the call times out.
                if let Some(piece) = decode_exact(&section, found, rows, offset, state) {
                    state.reports.add(Report::Rows { ticket, piece, as_of });
                }
                continue;
            }
            if let Destination::Leases(slots) = &section.destination {
                renew_leases(&question, &section, slots, found.map(|it| it.1), state);
                continue;
            }
            let arrived = Arrived::new(&question, section, found, state);
            if arrived.step > state.step && state.mode != Mode::Solo {
                self.parked.push(arrived);
            } else {
                // A row that was deferred to a step that has begun already is read by the lookup that lacks it.
                arrived.install(None, state);
            }
        }
    }

    /// How many copies wait for the next step.
    pub fn parked_copies(&self) -> usize {
        self.parked.iter().map(Arrived::count_buffers).sum()
    }

    /// Every slot that it pins, once for each pin.
    pub fn pinned(&self) -> impl Iterator<Item = Slot> {
        let parked = self.parked.iter().flat_map(|arrived| &arrived.slots);
        self.batches.all.values().flat_map(|pinned| &pinned.slots).chain(parked).copied()
    }

    /// Returns whether the lookup is over. It may add to `wanted` only if that is given.
    fn try_to_serve(&mut self, lookup: &mut Lookup, wanted: Option<&mut Wanted>, state: &mut State) -> bool {
        let batch = lookup.rows.batch();
        let table = batch.table;
        let pinned =
            if wanted.is_some() { self.batches.pin(batch, state) } else { self.batches.all.get(&batch.id) };
        // If the table has failed, the group ends the lookup.
        let (Some(pinned), Some(known)) = (pinned, state.tables.get(&table)) else { return false };
        let is_waiting = !state.stream.reads.are_done_through(lookup.awaits.max(pinned.awaits));
        planted!(Bug::DefaultRowOnTimeout if is_waiting, return super::planted_bugs::serve_zeroes(lookup.ticket, &lookup.rows, lookup.horizon, state));
        if is_waiting {
            return false;
        }
        lookup.bound = lookup.bound.or(known.bound(state.mode, lookup.step, lookup.horizon));
        let oldest_clock = known.oldest_good_clock(lookup.bound.map_or(known.clock, |(clock, _)| clock));
        planted!(Bug::IgnoresClock, let oldest_clock = 0);
        if let Some((_, as_of)) = lookup.bound
            && let Some((piece, read_at)) =
                gather(&pinned.slots, &lookup.rows, lookup.step, oldest_clock, state)
        {
            state.note_gathered(table, read_at);
            state.reports.add(Report::Rows { ticket: lookup.ticket, piece, as_of });
            return true;
        }
        // It keeps its bound while it waits. If no trainer has asked for it yet, later news must recall it.
        if lookup.bound.is_some() {
            state.note_gathered(table, oldest_clock);
        }
        if let Some(wanted) = wanted {
            wanted.add_lacking(table, &pinned.slots, oldest_clock, state);
            if lookup.bound.is_none() {
                wanted.add_table(table, state);
            }
            lookup.awaits = ReadNumber(u64::MAX);
        }
        false
    }
}
