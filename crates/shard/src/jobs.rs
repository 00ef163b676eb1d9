//! Which synchronous jobs still have hosts, so that a job in a pause is told from one that has ended.
//!
//! It follows from the log, so a new primary knows it too. A host is there until the writer of its last round is closed.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use embank_rows::TableId;
use embank_wire::{JobId, LogIndex, Step, WriterId};
use serde::{Deserialize, Serialize};

use crate::shard::Shard;

/// So many jobs are remembered. Those that have ended are forgotten first.
const MAX_JOBS: usize = 16;
/// After a long pause hosts close their writers, and go on under new ones. Their job has not ended in between.
const REOPENING_MS: u64 = 5000;

/// The latest job comes last.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Jobs(VecDeque<Job>);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Job {
    id: JobId,
    step: Step,
    /// Those of its latest round that are still open, in order.
    writers: Vec<WriterId>,
    /// The entry that last closed one of them.
    closed_at: LogIndex,
}

impl Jobs {
    pub fn note_round(&mut self, id: JobId, step: Step, writers: impl Iterator<Item = WriterId>) {
        let mut writers = Vec::from_iter(writers);
        writers.sort_unstable();
        writers.dedup();
        self.0.retain(|job| job.id != id);
        if self.0.len() >= MAX_JOBS {
            self.0.remove(self.0.iter().position(|job| job.writers.is_empty()).unwrap_or(0));
        }
        self.0.push_back(Job { id, step, writers, closed_at: LogIndex(0) });
    }

    /// The step of a job's latest round, if the job is remembered.
    pub fn step_of(&self, id: JobId) -> Option<Step> {
        self.0.iter().find(|job| job.id == id).map(|job| job.step)
    }

    pub fn note_close(&mut self, writer: WriterId, index: LogIndex) {
        for job in &mut self.0 {
            if let Ok(place) = job.writers.binary_search(&writer) {
                job.writers.remove(place);
                job.closed_at = index;
            }
        }
    }
}

impl Shard {
    /// The synchronous jobs that have trained a table, and have neither drained nor ended.
    pub fn undrained_jobs(&self, table: TableId) -> impl Iterator<Item = JobId> {
        let since_ms = |index| self.timeline.now_ms() - self.timeline.span_ms(index).1;
        let is_there = move |job: &&Job| !job.writers.is_empty() || since_ms(job.closed_at) < REOPENING_MS;
        let holds = self.tables.get(&table).map(|it| &it.push_stats.holds);
        let is_holding = move |job: &&Job| holds.is_some_and(|it| it.is_undrained(job.id, job.step));
        self.writers.jobs.0.iter().filter(is_there).filter(is_holding).map(|job| job.id)
    }

    /// The writers of each synchronous job's latest round that are still open.
    pub fn writers_of_jobs(&self) -> impl Iterator<Item = (JobId, &[WriterId])> {
        self.writers.jobs.0.iter().map(|job| (job.id, &job.writers[..]))
    }

    /// Tells whether a writer's host may hold an update that keeps a row from expiring, and under how long a `ttl`.
    pub fn ttl_of_held_updates(&self) -> impl Fn(WriterId) -> Option<Duration> {
        let mut ttls = BTreeMap::new();
        for table in self.tables.values() {
            let (Some(ttl), holds) = (table.retention.time_to_live(), &table.push_stats.holds) else {
                continue;
            };
            for (place, job) in self.writers.jobs.0.iter().enumerate() {
                if holds.is_undrained(job.id, job.step) && holds.has_round_within(job.id, ttl, &self.timeline)
                {
                    ttls.entry(place).and_modify(|longest| *longest = ttl.max(*longest)).or_insert(ttl);
                }
            }
        }
        move |writer| {
            let has_it = |place: usize| self.writers.jobs.0[place].writers.binary_search(&writer).is_ok();
            ttls.iter().filter(|&(&place, _)| has_it(place)).map(|(_, &ttl)| ttl).max()
        }
    }
}
