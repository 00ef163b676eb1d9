//! When updates were made, which pushes say so that a shard can tell whether their rows have expired since.
//!
//! The clocks of hosts and shards cannot be compared, and a shard's stands still while it is out of service. So a date
//! is a position in the shard's log, and the time since the host was told of that.

use std::time::Duration;

use embank_wire::{LogIndex, ReadKind, Time};

use super::state::State;
use crate::command::JointStep;
use crate::config::Mode;
use crate::stream::{Question, ReadNumber};

/// No row's fate turns on a shorter wait, so pushes do not name it.
const SHORTEST_WAIT: Duration = Duration::from_secs(1);

/// See [`embank_wire::PushedRows::made_by`]. It also has the host's own time. The default is none.
#[derive(Clone, Copy, Default)]
#[repr(Rust, packed(4))]
pub(super) struct Date(LogIndex, u32, Time);

impl Date {
    fn after(answer: Option<(LogIndex, Time)>, now: Time) -> Self {
        let later_ms = |as_of: Time| (now - as_of).as_millis().try_into().unwrap_or(u32::MAX);
        let never_heard = Self(LogIndex(0), u32::MAX, now);
        answer.map_or(never_heard, |(position, as_of)| Self(position, later_ms(as_of), now))
    }

    #[inline]
    pub fn known(self) -> Option<(LogIndex, u32)> {
        Some((self.0, self.1)).filter(|&it| it != (LogIndex(0), 0))
    }

    pub fn time(self) -> Time {
        self.2
    }

    #[inline]
    pub fn or_earlier(self, other: Self) -> Self {
        let Some((own, others)) = self.known().zip(other.known()) else {
            return if self.known().is_some() { self } else { other };
        };
        let (position, later_ms) = own.min(others);
        Self(position, later_ms, self.time().min(other.time()))
    }
}

#[derive(Default)]
pub(super) struct Dating {
    /// Where the shard's log ended in its latest answer, and as of when.
    answered: Option<(LogIndex, Time)>,
    /// The same at the latest step, to date a call that has waited while more answers came.
    at_step: Option<(LogIndex, Time)>,
    /// When a lookup was last answered, and the same then.
    at_lookup: (Time, Option<(LogIndex, Time)>),
    /// When the trainers gave their latest step.
    given: Date,
    /// Whether the connection has been lost or replaced since then.
    pub was_cut_off: bool,
    /// That of the step under way. A synchronous host has one only until the round has closed: from then on the shard
    /// keeps the rows whose updates it holds, or gives its job up as a whole.
    pub step: Date,
    /// See [`embank_wire::PushedRows::waited_ms`].
    pub waited_ms: u32,
}

impl Dating {
    /// Notes that the log has ended at this `position`, no sooner than `as_of`.
    pub fn note_answer(&mut self, position: LogIndex, as_of: Time) {
        let (known, known_as_of) = self.answered.unwrap_or_default();
        self.answered = Some((position.max(known), as_of.max(known_as_of)));
    }

    pub fn note_lookup(&mut self, now: Time) {
        self.at_lookup = (now, self.answered);
    }

    /// A synchronous step whose call had to wait has the date of that call, since no round has kept its rows meanwhile.
    pub fn note_given_step(&mut self, step: &JointStep, mode: Mode, is_connected: bool) {
        self.given = match step.called_at {
            Some(at) if mode == Mode::Synchronous && step.given_at - at >= SHORTEST_WAIT => {
                let before = self.at_step.max(self.at_lookup.1.filter(|_| self.at_lookup.0 <= at));
                Date::after(before.or(self.answered), at)
            }
            _ => Date::after(self.answered, step.given_at),
        };
        (self.at_step, self.was_cut_off) = (self.answered, !is_connected);
    }

    /// Dates a half of a step by when it was given. A synchronous host may have waited for other hosts since. Any cut
    /// ends that excuse: a row that was spared may go at its very start, and the host cannot tell when that was.
    pub fn begin_half(&mut self, now: Time, mode: Mode) {
        let waited = now - self.given.time();
        let has_waited = mode == Mode::Synchronous && !self.was_cut_off && waited >= SHORTEST_WAIT;
        self.waited_ms = if has_waited { waited.as_millis().try_into().unwrap_or(u32::MAX) } else { 0 };
        self.step = self.given;
    }
}

/// Asks the shard where its log ends, unless it has said so or is about to. The first update may need that.
pub(super) fn ask_for_position(state: &mut State) {
    if state.dating.answered.is_none() && state.stream.reads.pending().next().is_none() {
        state.stream.reads.add(Question {
            number: ReadNumber::default(),
            kind: ReadKind::Plain,
            after: 0,
            confirm: false,
            step: state.step,
            sections: Vec::new(),
            answer_bytes: 0,
        });
    }
}
