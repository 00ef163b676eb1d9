//! Splits each trainer's time into loading, computing and waiting in embank, for `embank top`.

use std::collections::BTreeMap;

use embank_cache::{Control, Objection, Rank, WhyOut};
use embank_wire::activity::StepTimes;
use embank_wire::{Histogram, Stride, Time};

use crate::session::Operation;

/// One clock for each of a cache's trainers.
#[derive(Default)]
pub(super) struct StepClocks {
    clocks: BTreeMap<Rank, Clock>,
    /// See `Activity::step_wait_us`.
    pub step_wait_us: Histogram,
    /// That of the latest step, if it was in windows, and otherwise why it was not.
    pub windows: (Option<Stride>, Option<WhyOut>),
}

struct Clock {
    /// Since the last report.
    times: StepTimes,
    counted_until: Time,
    /// Several threads may be in calls at once.
    calls: u32,
    has_looked_up: bool,
    /// In the calls of its current step.
    waited_us: u64,
}

impl StepClocks {
    /// Whether a call belongs to a step.
    pub fn times(operation: &Operation) -> bool {
        matches!(
            operation,
            Operation::Prefetch { .. }
                | Operation::Lookup
                | Operation::Step(..)
                | Operation::Control(Control::Verdict | Control::HotRows { .. } | Control::Ages)
        )
    }

    pub fn begin_call(&mut self, rank: Rank, now: Time) {
        let new = Clock {
            times: StepTimes::default(),
            counted_until: now,
            calls: 0,
            has_looked_up: false,
            waited_us: 0,
        };
        let clock = self.clocks.entry(rank).or_insert(new);
        clock.count_until(now);
        clock.calls += 1;
    }

    pub fn end_call(&mut self, rank: Rank, now: Time, operation: &Operation, has_succeeded: bool) {
        let clock = self.clocks.get_mut(&rank).expect("the call has begun");
        clock.count_until(now);
        clock.calls -= 1;
        match operation {
            Operation::Lookup => clock.has_looked_up = true,
            Operation::Control(Control::Verdict) => clock.has_looked_up = false,
            Operation::Step(objection, window, why_out, _) if has_succeeded => {
                self.windows = (window.as_ref().map(|it| it.stride), why_out.filter(|_| window.is_none()));
                clock.times.steps += 1;
                // One that may be objected to comes from the backward pass. The model goes on until its verdict.
                clock.has_looked_up = *objection != Objection::None && window.is_none();
                self.step_wait_us.record(std::mem::take(&mut clock.waited_us));
            }
            _ => {}
        }
    }

    /// The times since the last call, of the trainer that the others are likeliest to have waited for.
    pub fn take_slowest(&mut self, now: Time) -> StepTimes {
        let take = |clock: &mut Clock| {
            clock.count_until(now);
            std::mem::take(&mut clock.times)
        };
        // Under DDP the others wait in the all-reduce, which passes for computing. So loading counts twice.
        let weight = |times: &StepTimes| 2 * times.loading_us + times.computing_us;
        self.clocks.values_mut().map(take).max_by_key(weight).unwrap_or_default()
    }
}

impl Clock {
    fn count_until(&mut self, now: Time) {
        let us = (now - self.counted_until).as_micros() as u64;
        self.counted_until = self.counted_until.max(now);
        if self.calls > 0 {
            self.times.waiting_us += us;
            self.waited_us += us;
        } else if self.has_looked_up {
            self.times.computing_us += us;
        } else {
            self.times.loading_us += us;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn the_all_reduce_after_an_early_push_is_not_loading() {
        let (mut clocks, at) = (StepClocks::default(), |us| Time::default() + Duration::from_micros(us));
        let calls = [
            (0, Operation::Lookup),
            (10, Operation::Step(Objection::Possible, None, None, Default::default())),
            (110, Operation::Control(Control::Verdict)),
        ];
        for (us, operation) in calls {
            clocks.begin_call(Rank(0), at(us));
            clocks.end_call(Rank(0), at(us), &operation, true);
        }
        let times = clocks.take_slowest(at(111));
        assert_eq!((times.computing_us, times.loading_us), (110, 1));
    }
}
