//! Leaving a job's rounds, and beginning those of its next term.

use embank_planted::planted;
use embank_wire::{ReadKind, Time};

use super::Shard;
use crate::command::StepVerdict;
use crate::config::Mode;
use crate::lane::common::Common;
use crate::lane::policy::leased::{self, Calendar};
use crate::lane::writing;

impl Shard {
    /// Gives the open round until this `time`, unless the host is to leave sooner, or is waiting for a verdict on room.
    pub fn leave_by(&mut self, time: Time) {
        if self.leaves_at.is_none_or(|at| time < at && Some(at) == self.leaves_at_first) {
            (self.leaves_at, self.leaves_at_first) = (Some(time), Some(time));
        }
    }

    /// Turns the host solo once its last round has closed, or has had its time. All that it holds goes as plain pushes.
    /// The lane may `have_step_to_come` that was complete before the job ended, and so belongs in a round.
    pub fn leave_if_due(&mut self, lane: &mut Common, has_step_to_come: bool) {
        // A round that lacks room is about to get its verdict. As a plain push, this host's part might fit by itself.
        let first = self.leaves_at_first.take_if(|at| *at <= lane.now);
        if first.is_some() && first == self.leaves_at && self.stream.pushes.awaits_room() {
            self.leaves_at = Some(lane.now + lane.config.leave_timeout / 2);
        }
        let has_step = has_step_to_come || self.queued.as_ref().is_some_and(|step| !step.is_after_leaving);
        let is_in_round = self.is_in_round() || has_step;
        if self.leaves_at.take_if(|at| !is_in_round || *at <= lane.now).is_none() || self.mode == Mode::Solo {
            return;
        }
        self.hear_verdict(lane, StepVerdict::Abandoned);
        self.heed_verdict(lane);
        self.leaves_at = None;
        self.finish_step(lane);
        let tables = Vec::from_iter(lane.tables.handles());
        let abrupt = if is_in_round { tables.clone() } else { self.dirty_tables(lane, &tables) };
        abrupt.into_iter().for_each(|table| self.count_unrepeatable(lane, table));
        let earlier_pushes = self.stream.pushes.count();
        writing::drop_copies(lane, self, &tables);
        // A shard must assume that a host in windows holds gradients, until a push outside them says otherwise.
        if self.windows.is_some() && self.stream.pushes.count() == earlier_pushes {
            writing::push_nothing(lane, self);
            self.flushes.always_await(self.stream.pushes.count());
        }
        std::mem::take(&mut self.expected).release(lane, &mut self.share);
        leased::end_leases(lane, self);
        self.stream.pushes.leave_rounds();
        (self.mode, self.prepared, self.windows) = (Mode::Solo, None, None);
        std::mem::take(&mut self.parked).into_iter().for_each(|arrived| arrived.install(lane, self));
        self.cancel_reads(lane, |_, question| question.kind != ReadKind::Plain);
        self.left_after = self.stream.pushes.count();
    }

    /// Drops all copies, since one may hold a step that was peeked at and never taken.
    pub fn end_term(&mut self, lane: &mut Common) {
        // Their answers would wait for a step of the old term, which the new one may have yet to reach.
        self.cancel_reads(lane, |_, question| !question.destination.purpose.rows().is_empty());
        planted!(Bug::CopyOutlivesTerm, return);
        writing::drop_copies(lane, self, &Vec::from_iter(lane.tables.handles()));
    }

    /// Begins the term that the lane is now configured for, in which the host may have a new author.
    pub fn begin_term(&mut self, lane: &mut Common, has_new_author: bool) {
        (self.mode, self.step, self.shared_until) = (lane.config.mode(), lane.config.first_step(), 0);
        (self.calendar, self.has_closed_round) = (Calendar::new(self.step), false);
        // An answer that is on its way has the clocks of the earlier author.
        self.stream.reads.handle_reset();
        self.news.forget_clocks();
        for table in lane.tables.handles() {
            self.news.take_untold_steps(&lane.tables[table]);
            if has_new_author {
                self.news.solitude(table).stop_watching();
            }
        }
        self.joints.iter_mut().for_each(|joint| joint.step = None);
        // A lookup that another thread has begun is served in the new term.
        self.lookups.iter_mut().for_each(|lookup| lookup.move_to(self.step));
    }
}
