//! For how long the hosts of a synchronous job may have been holding a row's gradients.
//!
//! Other hosts send what they hold by the clock. These go by steps alone, or a job would not repeat. So a row that they
//! train in every step can look idle for as long as a lease takes, and a `ttl` has to allow for that.

use std::collections::BTreeSet;
use std::time::Duration;

use embank_wire::{JobId, LogIndex, Step};
use serde::{Deserialize, Serialize};

use crate::ages::Timeline;
use crate::jobs::Jobs;

/// A table remembers so many jobs. It is rare for more than one to train it at a time.
const MAX_JOBS: usize = 4;
/// So many rounds are marked in the longest lease.
const MARKS_A_LEASE: u64 = 8;
/// A lease is given for a step that is up to so many ahead.
const STEPS_AHEAD: u64 = 2;

/// The recent rounds of each job that has trained one table. The latest job comes last.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Holds(Vec<JobRounds>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct JobRounds {
    job: JobId,
    /// Oldest first. No gradient that is still held is from before the first.
    marks: Vec<(Step, LogIndex)>,
    latest: (Step, LogIndex),
    /// By this step its hosts will have pushed all the gradients that they have had.
    drained_at: Step,
}

/// A job that has not drained, whether or not it is still there.
pub(crate) struct Undrained {
    pub job: JobId,
    /// That of its latest round, as [`Jobs`] has it.
    pub step: Option<Step>,
    /// The shard's times between which it has begun to hold whatever it still holds.
    pub from_ms: u64,
    pub until_ms: u64,
}

impl Holds {
    /// Notes that the entry `index` is a job's round of `step`, in which hosts may have begun to hold gradients.
    pub fn record(&mut self, job: JobId, step: Step, index: LogIndex, longest_lease: u32, adds_holds: bool) {
        let known = self.0.iter().position(|it| it.job == job).map(|place| self.0.remove(place));
        // A job that has started again holds nothing.
        let JobRounds { mut marks, drained_at, .. } =
            known.filter(|it| it.latest.0 < step).unwrap_or_default();
        let drained_at =
            if adds_holds { Step(step.0.saturating_add(longest_lease.into())) } else { drained_at };
        let held = u64::from(longest_lease) + STEPS_AHEAD;
        if marks.last().is_none_or(|(marked, _)| step.0 - marked.0 >= held.div_ceil(MARKS_A_LEASE)) {
            marks.push((step, index));
        }
        let outdated = marks.partition_point(|(marked, _)| step.0 - marked.0 >= held);
        marks.drain(..outdated.saturating_sub(1));
        self.0.push(JobRounds { job, marks, latest: (step, index), drained_at });
        self.0.drain(..self.0.len().saturating_sub(MAX_JOBS));
    }

    /// Whether a job that has taken `step` may still hold gradients.
    pub fn is_undrained(&self, job: JobId, step: Step) -> bool {
        self.0.iter().any(|it| it.job == job && step < it.drained_at)
    }

    pub fn undrained(&self, jobs: &Jobs, timeline: &Timeline) -> impl Iterator<Item = Undrained> {
        self.0.iter().filter_map(|JobRounds { job, marks, latest, drained_at }| {
            let (from_ms, until_ms) = (timeline.span_ms(marks.first()?.1).0, timeline.span_ms(latest.1).1);
            let step = jobs.step_of(*job);
            (step.unwrap_or(latest.0) < *drained_at).then_some(Undrained {
                job: *job,
                step,
                from_ms,
                until_ms,
            })
        })
    }

    pub fn has_round_within(&self, job: JobId, span: Duration, timeline: &Timeline) -> bool {
        let since = |index| Duration::from_millis(timeline.now_ms() - timeline.span_ms(index).1);
        self.0.iter().any(|it| it.job == job && since(it.latest.1) <= span)
    }

    /// The most time by which a leased row's last update can be later than its last change.
    ///
    /// A job that has had no round within `ttl_ms` does not count. Whatever it still holds is at least that old.
    /// Nothing comes from an `undrained` job while it pauses, so for that one the time since its last round counts too.
    pub fn longest_ms(&self, timeline: &Timeline, ttl_ms: u64, undrained: &BTreeSet<JobId>) -> u64 {
        let held_ms = |JobRounds { job, marks, latest, .. }: &JobRounds| {
            let (from, until) = (timeline.span_ms(marks.first()?.1).0, timeline.span_ms(latest.1).1);
            let held_until = if undrained.contains(job) { timeline.now_ms() } else { until };
            (timeline.now_ms() - until <= ttl_ms).then(|| held_until.saturating_sub(from))
        };
        self.0.iter().filter_map(held_ms).max().unwrap_or(0)
    }
}
