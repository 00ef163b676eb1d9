//! What each job's forecasts had in common in its last round, for the reads that follow that round.
//!
//! It is kept by job and host, since a host may have a new writer by the time that it asks again.

use std::collections::VecDeque;

use embank_wire::{JobId, Overlap};
use serde::{Deserialize, Serialize};

/// A job that dies leaves its last overlaps behind, so the oldest go at this size. A large job's take about 40 kB.
const MAX_BYTES: usize = 2 << 20;
/// So many jobs are remembered at most, also once their overlaps have gone, so that a live one can be told of that.
const MAX_JOBS: usize = 1024;

/// One round's, by host.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct JobOverlaps {
    /// Whose round it is.
    pub job: JobId,
    /// Empty unless every host has made a forecast.
    pub hosts: Vec<Overlap>,
}

/// Oldest first. One without hosts has been forgotten.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Overlaps(VecDeque<JobOverlaps>);

impl JobOverlaps {
    /// About its size, in memory or in the log.
    pub fn bytes(&self) -> usize {
        self.hosts.iter().map(|it| it.bytes() + size_of::<Overlap>()).sum()
    }
}

impl Overlaps {
    pub fn get(&self, job: JobId, host: u32) -> Option<&Overlap> {
        self.0.iter().rfind(|it| it.job == job)?.hosts.get(host as usize)
    }

    pub fn has_forgotten(&self, job: JobId) -> bool {
        self.0.iter().rfind(|it| it.job == job).is_some_and(|it| it.hosts.is_empty())
    }

    /// Takes those of a job's latest round in place of the ones before.
    pub fn replace(&mut self, latest: &JobOverlaps) {
        self.0.retain(|it| it.job != latest.job);
        if !latest.hosts.is_empty() {
            let mut bytes = latest.bytes() + self.0.iter().map(JobOverlaps::bytes).sum::<usize>();
            for oldest in &mut self.0 {
                if bytes > MAX_BYTES {
                    bytes -= oldest.bytes();
                    oldest.hosts = Vec::new();
                }
            }
            self.0.drain(..self.0.len().saturating_sub(MAX_JOBS - 1));
            self.0.push_back(JobOverlaps { job: latest.job, hosts: Overlap::copies(&latest.hosts) });
        }
    }
}
