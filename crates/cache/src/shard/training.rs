//! Since when a host has trained a table, which its pushes say so that another process's load can shut it out.
//!
//! A state dict begins a new history of the table. A trainer of the old one that was paused, stuck or cut off sends just
//! what a sound one does, so all who took no part in the load are refused, until they open the table again.
//!
//! A synchronous job has begun only once a round has closed. Until then a host that is late may still load the same rows.
//! So hosts that have asked where the log was when they came go by the last of them, which the shard tells them.

use std::collections::BTreeMap;
use std::time::Duration;

use embank_wire::{LogIndex, Time};

use super::asking::{Occasion, Wanted};
use super::state::State;
use crate::command::JointStep;
use crate::config::Mode;
use crate::stream::ReadNumber;

/// Older news does not date a first step, which may have come long after a load. The shard's next word does.
const RECENT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Training {
    /// Answers to reads up to this one may be from before a load in which the host took part.
    earlier_reads: ReadNumber,
    /// The position of the latest answer, and when that came.
    news: Option<(LogIndex, Time)>,
    has_begun: bool,
    since: Option<LogIndex>,
    /// In a synchronous job: when the host came, until a round names that.
    arrival: Option<LogIndex>,
    /// Whether the round under way does.
    awaits_meeting: bool,
    /// What the group was last told of that.
    reported: Option<LogIndex>,
}

impl Training {
    pub fn begin_anew(&mut self, earlier_reads: ReadNumber) {
        *self = Self { earlier_reads, reported: self.reported, ..Self::default() };
    }

    /// The date, or the lack of one, if that has changed since this was last asked.
    pub fn take_change(&mut self) -> Option<Option<LogIndex>> {
        (std::mem::replace(&mut self.reported, self.since) != self.since).then_some(self.since)
    }

    /// Takes a position that a trainer has asked the shard for before its step, so that no pause can make it too late.
    pub fn note_date(&mut self, position: LogIndex) {
        self.since = Some(self.since.map_or(position, |since| since.min(position)));
    }

    /// Notes that a trainer has asked only other shards. What this one has said so far may be from before a load that
    /// their dates follow, and would shut the host out of a part of the table.
    pub fn forget_news(&mut self, earlier_reads: ReadNumber) {
        if !self.has_begun {
            (self.news, self.earlier_reads) = (None, earlier_reads);
        }
    }

    /// The same from one of several trainers, of which a later one may have loaded the same rows.
    pub fn note_arrival(&mut self, position: LogIndex, mode: Mode) {
        if !self.has_begun {
            let date = if mode == Mode::Synchronous { &mut self.arrival } else { &mut self.since };
            *date = (*date).max(Some(position));
        }
    }

    /// 0 if that is not known yet.
    pub fn since(&self) -> LogIndex {
        self.since.unwrap_or_default()
    }

    /// Returns whether this is a first step that only the shard's next word can date.
    fn note_step(&mut self, now: Time) -> bool {
        let is_first = !std::mem::replace(&mut self.has_begun, true);
        if is_first && self.since.is_none() {
            self.since = self.news.filter(|&(_, then)| now <= then + RECENT).map(|(position, _)| position);
        }
        is_first && self.since.is_none()
    }

    pub fn note_answer(&mut self, now: Time, read: ReadNumber, position: LogIndex) {
        if read > self.earlier_reads {
            self.news = Some((position, now));
            self.note_position(position);
        }
    }

    pub fn note_position(&mut self, position: LogIndex) {
        if self.has_begun {
            self.since.get_or_insert(position);
        }
    }
}

/// Has a synchronous host's next round say when it came to the tables that have no date.
pub(super) fn name_arrivals(state: &mut State) {
    let arrivals = state.tables.values_mut().filter_map(|known| {
        let arrival = known.training.arrival.take().filter(|_| known.training.since.is_none());
        known.training.awaits_meeting = arrival.is_some();
        Some((known.table.info.id, arrival?))
    });
    // Two handles may be of one table.
    let mut latest = BTreeMap::new();
    for (table, at) in arrivals {
        latest.entry(table).and_modify(|it: &mut LogIndex| *it = at.max(*it)).or_insert(at);
    }
    state.stream.pushes.name_arrivals(latest.into_iter().collect());
}

/// Takes the dates that have come of that, if any have.
pub(super) fn note_meeting(state: &mut State) {
    let Some(dates) = state.stream.pushes.dates.take().map(BTreeMap::from_iter) else { return };
    for known in state.tables.values_mut().filter(|known| known.training.awaits_meeting) {
        if let Some(&date) = dates.get(&known.table.info.id) {
            known.training.note_date(date);
        }
    }
}

/// Asks the shard for a word if a table's first step needs one. It might otherwise say nothing until after a load.
pub(super) fn note_step(step: &JointStep, state: &mut State) {
    let mut undated = Vec::new();
    for gradients in &step.tables {
        let Some(known) = state.tables.get_mut(&gradients.table.handle) else { continue };
        // Rows that were never looked up are pushed, which brings that word by itself. So does a round.
        let is_idle = || gradients.parts.iter().all(|it| it.0.positions(state.shard).is_empty());
        if known.training.note_step(state.now) && (known.heard.is_some() || is_idle()) {
            undated.push(gradients.table.handle);
        }
    }
    if !undated.is_empty() && state.mode != Mode::Synchronous {
        let mut wanted = Wanted::new(state.step, state);
        undated.into_iter().for_each(|table| wanted.add_table(table, state));
        wanted.ask(Occasion::Lookup, state);
    }
}
