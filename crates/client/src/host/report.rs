//! Turns the caches' counts into the reports from which coordinators make the workers' metrics.

use std::time::Duration;

use embank_wire::Time;
use embank_wire::activity::{Activity, Holdings, WorkerReport};

use super::shared::Shared;

/// Reports ride on the coordinator's heartbeats, so this makes one for every second heartbeat.
const REPORT_INTERVAL: Duration = Duration::from_millis(750);

#[derive(Default)]
pub(super) struct Reporter {
    reported: Activity,
    due: Time,
}

impl Reporter {
    /// What has happened since the last report, if the next is due.
    pub fn poll(&mut self, shared: &Shared) -> Option<WorkerReport> {
        if shared.now() < self.due {
            return None;
        }
        self.due = shared.now() + REPORT_INTERVAL;
        let mut total = Activity { step_wait_us: shared.step_wait_us.lock().clone(), ..Activity::default() };
        total.rows_moved = shared.state.lock().group.rows_moved().to_vec();
        shared.traffic.lock().add_to(&mut total);
        let workers = shared.config.job.as_ref().map_or(1, |job| job.trainers.into());
        let mut held = Holdings { workers, caches: 1, ..Holdings::default() };
        for stats in shared.state.lock().group.all_stats() {
            held.unacknowledged += stats.updates_pending();
            held.cache_bytes += stats.bytes;
            stats.add_to(&mut total);
        }
        let done = total.since(&self.reported);
        self.reported = total;
        Some(WorkerReport { done, held })
    }
}
