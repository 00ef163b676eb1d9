//! Turns the caches' counts into the reports from which coordinators make the workers' metrics.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use embank_rows::TableId;
use embank_wire::Time;
use embank_wire::activity::{Activity, Holdings, HostSteps, StepTimes, TableTraffic, WorkerReport};
use embank_wire::timings::ROUTES_HEARTBEAT;
use parking_lot::Mutex;

use super::shared::Shared;

/// Reports ride on the coordinator's heartbeats, so this makes one for every second heartbeat.
const REPORT_INTERVAL: Duration = Duration::from_millis(ROUTES_HEARTBEAT.as_millis() as u64 * 3 / 2);
/// A report has the traffic of so many tables at most. The others' waits until it is among the largest.
const MAX_TABLES: usize = 1024;

static LABEL: Mutex<String> = Mutex::new(String::new());

/// Puts `label` before the name under which `embank top` shows this process while it trains without a job.
pub fn label_process(label: String) {
    *LABEL.lock() = label;
}

#[derive(Default)]
pub(super) struct Reporter {
    reported: Activity,
    reported_tables: BTreeMap<TableId, TableTraffic>,
    /// Those of a trainer without a job, since its last report that had a step.
    solo_times: StepTimes,
    due: Time,
}

impl Reporter {
    /// What has happened since the last report, if the next is due.
    pub fn poll(&mut self, shared: &Shared) -> Option<WorkerReport> {
        (shared.now() >= self.due).then(|| self.take(shared))
    }

    /// The same at any time.
    pub fn take(&mut self, shared: &Shared) -> WorkerReport {
        self.due = shared.now() + REPORT_INTERVAL;
        let (times, step_wait_us, (stride, why_out)) = {
            let mut clocks = shared.step_clocks.lock();
            (clocks.take_slowest(shared.now()), clocks.step_wait_us.clone(), clocks.windows)
        };
        let rows_moved = shared.state.lock().group.rows_moved().to_vec();
        let mut total = Activity { step_wait_us, rows_moved, ..Activity::default() };
        shared.traffic.lock().add_to(&mut total);
        let job = shared.state.lock().group.job().cloned();
        let mut held = Holdings::default();
        let mut tables = BTreeMap::<TableId, TableTraffic>::new();
        for (table, stats) in shared.state.lock().group.stats_by_table() {
            held.unacknowledged += stats.updates_pending();
            held.cache_bytes += stats.bytes;
            stats.add_to(&mut total);
            let (lookups, rows_pulled, rows_pushed) = (stats.lookups, stats.rows_pulled, stats.rows_pushed);
            tables.entry(table).or_default().add(TableTraffic { lookups, rows_pulled, rows_pushed });
        }
        (held.workers, held.caches) = match &job {
            Some(job) => (job.trainers.into(), 1),
            // A job's trainer also has a cache of its own, for calls between jobs. Its host has counted it already.
            None if total.lookups == 0 && total.updates == 0 => (0, 0),
            None => (1, 1),
        };
        let done = total.since(&self.reported);
        self.reported = total;
        let hosts = match job {
            Some(job) => {
                let why_out = why_out.filter(|_| job.hosts > 1).map(|it| it.to_string()).unwrap_or_default();
                vec![HostSteps::new(&job.name, job.host, times).in_windows(stride, &why_out)]
            }
            None => Vec::from_iter(self.solo_steps(times)),
        };
        WorkerReport { done, held, hosts, tables: self.unreported(tables), seat: None }
    }

    /// A client without a job may only be a reader, or have finished training. So it is listed only while it takes steps.
    fn solo_steps(&mut self, times: StepTimes) -> Option<HostSteps> {
        self.solo_times.add(times);
        (self.solo_times.steps > 0).then(|| {
            let machine = rustix::system::uname();
            let name =
                format!("{}{}@{}", LABEL.lock(), std::process::id(), machine.nodename().to_string_lossy());
            HostSteps::new(&name, 0, std::mem::take(&mut self.solo_times))
        })
    }

    fn unreported(&mut self, totals: BTreeMap<TableId, TableTraffic>) -> BTreeMap<TableId, TableTraffic> {
        let since = |(table, total): (TableId, TableTraffic)| {
            (table, total.since(self.reported_tables.get(&table).copied().unwrap_or_default()))
        };
        let mut news =
            Vec::from_iter(totals.into_iter().map(since).filter(|it| it.1 != TableTraffic::default()));
        news.sort_by_key(|(_, it)| Reverse((it.rows_pulled + it.rows_pushed, it.lookups)));
        news.truncate(MAX_TABLES);
        for &(table, traffic) in &news {
            self.reported_tables.entry(table).or_default().add(traffic);
        }
        BTreeMap::from_iter(news)
    }
}
