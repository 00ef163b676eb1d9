//! Whether a step counts. One objection makes it void for all trainers of all hosts.
//!
//! A synchronous job's hosts learn that in the step's round. In any other, the host's own trainers decide it.
//!
//! The objector's host sends first parts without gradients, marked as skipped. A shard then refuses the other hosts'
//! first parts, and those take the step back. A host learns that nobody has objected from any answered peek, and adds
//! nothing to its sums before that. So the rows get the bits of a step that all skipped.

use std::task::Poll;

use super::Group;
use crate::call::{Outcome, Progress};
use crate::command::{JointStep, Objection};
use crate::config::{Handle, Mode, Rank};

#[derive(Default)]
pub(super) struct Verdicts {
    /// The step that awaits its verdict, and how many updates it has for each table.
    open: Option<(u64, Vec<(Handle, u64)>)>,
    was_void: bool,
}

impl Group {
    /// Settles the step of this `number`, which has these `updates`, as far as the host can.
    pub(super) fn judge(&mut self, number: u64, step: &mut JointStep, updates: Vec<(Handle, u64)>) {
        // A step is accepted only once the lanes are done with the last.
        assert!(self.verdicts.open.is_none(), "the last step has had its verdict");
        let is_in_rounds = self.config.mode() == Mode::Synchronous
            && !self.terms.has_left
            && self.steps.check_open().is_ok();
        self.verdicts.open = Some((number, updates));
        let has_others = self.config.mode() == Mode::Synchronous
            && self.config.job.as_ref().is_some_and(|it| it.hosts > 1);
        let is_void = match step.objection {
            Objection::None => Some(false),
            Objection::Possible if is_in_rounds => None,
            // A host that has left its rounds cannot hear whether another has objected.
            Objection::Possible => Some(has_others),
            Objection::Raised => Some(true),
        };
        if is_void == Some(true) {
            (step.parts, step.tables) = Default::default();
        }
        is_void.into_iter().for_each(|is_void| self.handle_verdict(number, is_void));
        if !is_in_rounds {
            step.objection = Objection::None;
        }
    }

    pub(super) fn handle_verdict(&mut self, step: u64, is_void: bool) {
        if let Some((_, updates)) = self.verdicts.open.take_if(|open| open.0 == step) {
            if is_void {
                updates.into_iter().for_each(|(table, count)| self.tables.take_back(table, count));
            }
            (self.verdicts.was_void, self.has_news) = (is_void, true);
        }
    }

    pub(super) fn await_verdict(&self, rank: Rank, progress: &mut Progress) -> Poll<Outcome> {
        if self.steps.is_waiting(rank) {
            return Poll::Pending;
        } else if self.verdicts.open.is_some() {
            *progress = Progress::Judging;
            return Poll::Pending;
        }
        Poll::Ready(Outcome::Verdict { is_void: self.verdicts.was_void })
    }
}
