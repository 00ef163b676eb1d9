//! A drain: all the empty steps that it takes until every lease has ended, in one round trip.
//!
//! No empty step depends on what a shard answers to the one before. So the host makes them all at once, with one
//! [`Part::Drain`] for each step in which rows fall due. Each row is pushed, rounded and stepped as in its due step, so
//! it gets the bits that the steps would give it one by one.
//!
//! Only the `compact` wire may round a row differently. A shard logs a step as soon as every host has sent that one or
//! a later one, so a drain waits for one commit. The later steps of a large drain follow as the earlier ones are acknowledged.

use embank_planted::planted;
use embank_wire::Part;

use super::Shard;
use crate::lane::answers;
use crate::lane::blocks::sort_by_table;
use crate::lane::common::Common;
use crate::lane::policy::leased;
use crate::lane::writing::{self, Round};

impl Shard {
    /// Takes so many empty `steps`. The last round must be over.
    pub(super) fn drain(&mut self, lane: &mut Common, round: Round<'_>, steps: u32) {
        // The step may have been prepared, which does this too. No later read may depend on whether there was time for that.
        self.expected.settle(lane, self.step);
        // Rows that were read ahead are good only together with a peek.
        answers::void(lane, self, |_| true);
        // It ends all announcements too.
        self.joints.iter_mut().for_each(|joint| joint.step = None);
        std::mem::take(&mut self.parked).into_iter().for_each(|arrived| arrived.install(lane, self));
        std::mem::take(&mut self.expected).release(lane, &mut self.share);
        (self.has_peeked, self.windows) = (false, None);

        for steps_left in (0..steps).rev() {
            let mut plan = leased::plan(lane, self, &[], self.step);
            let due = leased::record(lane, self, &plan, self.step);
            self.step += 1;
            plan.last.append(&mut plan.first);
            if !plan.last.is_empty() || steps_left == 0 {
                planted!(Bug::DrainLeavesRows if steps_left % 2 == 1, plan.last.clear());
                sort_by_table(&mut plan.last, |row| row.table);
                writing::push_part(lane, self, round, plan.last, Part::Drain { steps_left });
            }
            lane.unpin_all(&mut self.share, &due, |&slot| slot);
        }
        self.share.budget.forget_peak();
        self.stream.pushes.pace_drain(lane.job().hosts);
    }
}
