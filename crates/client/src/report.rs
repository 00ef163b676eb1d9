//! Turns the caches' counts into the reports from which coordinators make the workers' metrics.

use std::time::Duration;

use embank_wire::Time;
use embank_wire::activity::{Activity, Holdings, WorkerReport};

use crate::shared::Shared;

/// Reports ride on the coordinator's heartbeats, so this makes one for every second heartbeat.
const BETWEEN_REPORTS: Duration = Duration::from_millis(750);

#[derive(Default)]
pub(crate) struct Reporter {
    reported: Activity,
    due: Time,
}

impl Reporter {
    /// What has happened since the last report, if the next is due.
    pub fn poll(&mut self, shared: &Shared) -> Option<WorkerReport> {
        if shared.now() < self.due {
            return None;
        }
        self.due = shared.now() + BETWEEN_REPORTS;
        let traffic = *shared.traffic.lock();
        let mut total = Activity {
            bytes_sent: traffic.bytes_sent,
            bytes_received: traffic.bytes_received,
            ..Activity::default()
        };
        let mut held = Holdings { workers: 1, ..Holdings::default() };
        for stats in shared.state.lock().all_stats() {
            let updates_lost = stats.updates_refused + stats.updates_unknown;
            held.unacknowledged += stats.updates_accepted - stats.updates_acknowledged - updates_lost;
            held.cache_bytes += stats.bytes;
            total = total.plus(&Activity {
                lookups: stats.lookups,
                rows_pulled: stats.rows_pulled,
                updates: stats.updates_accepted,
                rows_pushed: stats.rows_pushed,
                updates_lost,
                retries: stats.retries,
                oscillating_steps: stats.oscillating_steps,
                rows_moved: stats.rows_moved,
                staleness: stats.staleness,
                wait_us: stats.lookup_wait_us,
                ..Activity::default()
            });
        }
        let done = total.since(&self.reported);
        self.reported = total;
        Some(WorkerReport { done, held })
    }
}
