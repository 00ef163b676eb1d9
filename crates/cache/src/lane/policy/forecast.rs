//! Telling a shard what the next two steps will do, so that only the rows that both have are peeked at.
//! [`embank_wire::Forecast`] has the idea.
//!
//! A leased row that is pushed unforeseen is merely served a step late. A row of an exact table must never be. So a host
//! that pushes one says that it has broken its forecast, and all hosts read those rows again once the round is over.

use embank_wire::{Forecast, InForecast, ReadKind, RowMarks};

use crate::config::Handle;
use crate::lane::blocks::sort_by_table;
use crate::lane::cohorts::CohortId;
use crate::lane::common::Common;
use crate::lane::directory::{Flags, Share, Slot};
use crate::lane::joint::Joint;
use crate::lane::shard::Shard;

/// The urgent rows that the shard has been told to expect in the next round.
#[derive(Default)]
pub(crate) struct ExpectedPushes {
    /// It pins them.
    pub rows: Vec<(Slot, Handle)>,
    /// The rows that some host will peek at, once the shard has said so.
    pub peeked: RowMarks,
    /// The cohorts that have all of their exact rows among them.
    cohorts: Vec<CohortId>,
}

impl ExpectedPushes {
    /// Adds a forecast to the last part that was just made, unless its push has no room for it or the next step is not
    /// announced. The reads for the step after that have just been made too.
    pub fn announce(lane: &mut Common, shard: &mut Shard) -> Self {
        let joints = shard.joints.of_step(shard.step);
        let sections = joints.clone().flat_map(|it| &it.cohort.packs).flat_map(|it| &it.sections);
        if !{ sections }.any(|it| lane.tables[it.table].is_read_ahead) {
            return Self::default();
        }
        let mut expected = Self::default();
        for joint in joints {
            if expected.add_urgent(lane, &joint.rows, |row| row.slot, shard.step) {
                expected.cohorts.push(joint.cohort.id);
            }
        }
        expected.add_urgent(lane, shard.calendar.due_in(shard.step), |&slot| slot, shard.step);
        sort_by_table(&mut expected.rows, |it| it.1);

        for &(slot, table) in &expected.rows {
            lane.listed.add(lane.tables[table].id, lane.directory[slot].id);
        }
        let pushes = lane.listed.finish();
        let ahead = shard.stream.reads.pending().filter(|it| matches!(it.kind, ReadKind::Ahead { .. }));
        ahead.for_each(|question| lane.listed.add_read(&question.rows));
        let (reads, is_compact) = (lane.listed.finish(), lane.tables.summary().has_compact);
        let forecast = Forecast { pushes, reads, is_compact };
        if shard.stream.pushes.add_forecast(forecast, lane.config.push_bytes) {
            let (job, host) = (lane.signature.job, lane.job().host);
            shard.stream.reads.place_in_forecast(InForecast { job, host, place: 0 });
        }
        expected
    }

    /// Lets the rows that nobody will peek at go in the last part of this `step`. A repeat changes nothing.
    pub fn settle(&self, lane: &mut Common, step: u64) {
        for (i, &(slot, table)) in self.rows.iter().enumerate() {
            lane.directory.prefetch_ahead(&self.rows, i, |it| it.0);
            let entry = &mut lane.directory[slot];
            if lane.tables[table].is_exact {
                entry.flags.set(Flags::URGENT, self.peeked.has(i));
            } else if !self.peeked.has(i) && entry.due() <= step {
                entry.flags -= Flags::URGENT;
            }
        }
    }

    /// Whether a step with gradients for a `joint` pushes rows of exact tables that are not among these.
    pub fn is_broken_by(&self, lane: &mut Common, joint: &Joint) -> bool {
        if !lane.tables.summary().has_exact || self.cohorts.contains(&joint.cohort.id) {
            return false;
        }
        (0..).zip(&self.rows).for_each(|(place, &(slot, _))| lane.directory[slot].place = place);
        let mut exact = joint.rows.iter().filter(|row| lane.tables[row.table].is_exact);
        exact.any(|row| !self.has(lane, row.slot))
    }

    pub fn release(self, lane: &mut Common, share: &mut Share) {
        lane.unpin_all(share, &self.rows, |it| it.0);
    }

    /// Pins and lists once each of the `rows` that may go in the first part of this `step`. A row that is still being read
    /// may turn out to. Returns whether that includes all rows of exact tables.
    fn add_urgent<T>(
        &mut self,
        lane: &mut Common,
        rows: &[T],
        slot_of: impl Fn(&T) -> Slot,
        step: u64,
    ) -> bool {
        let mut has_all = true;
        for (i, slot) in rows.iter().map(&slot_of).enumerate() {
            lane.directory.prefetch_ahead(rows, i, &slot_of);
            let entry = &lane.directory[slot];
            let known = &lane.tables[entry.table];
            let is_due = || entry.due() <= step || lane.held_until(slot) <= step;
            let may_be_first =
                known.is_exact || entry.is(Flags::ASKED) || (entry.is(Flags::URGENT) && is_due());
            if !known.is_read_ahead {
                has_all = false;
            } else if may_be_first && !self.has(lane, slot) {
                let entry = &mut lane.directory[slot];
                (entry.place, entry.pins) = (self.rows.len() as u32, entry.pins + 1);
                self.rows.push((slot, entry.table));
            }
        }
        has_all
    }

    #[inline]
    fn has(&self, lane: &Common, slot: Slot) -> bool {
        self.rows.get(lane.directory[slot].place as usize).is_some_and(|it| it.0 == slot)
    }
}
