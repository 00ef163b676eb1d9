//! The synchronous jobs that were taken for dead, and whose rows have expired for that reason.
//!
//! A job whose hosts have all hung up looks like one that has crashed, whose rows must go on time. If it comes back after
//! all, with updates that it has held meanwhile, it must not train on as if those rows had been new.

use std::collections::VecDeque;

use embank_rows::TableId;
use embank_wire::JobId;
use serde::{Deserialize, Serialize};

use crate::shard::Shard;

/// So many jobs are remembered. The oldest is forgotten first.
const MAX_JOBS: usize = 64;

/// A job for whose held updates a table has not waited.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct GivenUpJob {
    /// The job that was taken for dead.
    pub job: JobId,
    /// The table whose rows have expired.
    pub table: TableId,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct GivenUpJobs(VecDeque<GivenUpJob>);

impl GivenUpJobs {
    pub fn add(&mut self, new: GivenUpJob) {
        self.forget(new.job);
        self.0.push_back(new);
        self.0.drain(..self.0.len().saturating_sub(MAX_JOBS));
    }

    /// Call it when a job has had another round, which shows that none of its hosts had held anything.
    pub fn forget(&mut self, job: JobId) {
        self.0.retain(|it| it.job != job);
    }
}

impl Shard {
    /// Says whether a job may go on although a host of it has been cut off while it held updates.
    pub(crate) fn check_return(&self, job: JobId) -> Result<(), String> {
        let found = self.writers.given_up.0.iter().find(|it| it.job == job);
        let Some(table) = found.and_then(|it| self.catalog.table(it.table)) else { return Ok(()) };
        Err(format!(
            "this job had hung up on shard {} for so long that it was taken for dead, and rows of table {:?} have \
             since expired for which it may have held updates. Restore a checkpoint to get them back, or start a \
             new job to go on without them",
            self.config.shard, table.name
        ))
    }
}
