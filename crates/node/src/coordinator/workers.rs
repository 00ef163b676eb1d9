//! The sum of the workers' reports, and the metrics made of it.

use std::collections::HashMap;
use std::fmt;
use std::net::SocketAddr;

use embank_wire::activity::{Activity, Holdings, WorkerReport};
use parking_lot::Mutex;

use crate::metrics::MetricsPage;

/// What the workers that follow this coordinator have reported.
#[derive(Default)]
pub(super) struct Workers {
    done: Mutex<Activity>,
    held: Mutex<HashMap<SocketAddr, Holdings>>,
}

/// One worker's place in the sum. What it holds stops counting when this is dropped.
pub(super) struct Reporting<'a> {
    workers: &'a Workers,
    peer: SocketAddr,
}

impl Workers {
    pub fn join(&self, peer: SocketAddr) -> Reporting<'_> {
        Reporting { workers: self, peer }
    }

    pub fn sum(&self) -> WorkerReport {
        let held = self.held.lock().values().copied().fold(Holdings::default(), Holdings::plus);
        WorkerReport { done: self.done.lock().clone(), held }
    }

    pub fn describe(&self, page: &mut MetricsPage) -> fmt::Result {
        let WorkerReport { done, held } = self.sum();
        page.gauge("embank_workers", "Workers that report to this coordinator.", held.workers)?;
        page.gauge("embank_worker_caches", "Their caches: one for each host that shares.", held.caches)?;
        page.gauge("embank_worker_updates_unacknowledged", "Updates not yet saved.", held.unacknowledged)?;
        page.gauge("embank_worker_cache_bytes", "Memory in workers' caches.", held.cache_bytes)?;
        page.counter("embank_worker_lookups", "Ids looked up, duplicates included.", done.lookups)?;
        page.counter("embank_worker_rows_pulled", "Rows that came from shards.", done.rows_pulled)?;
        page.counter("embank_worker_updates", "Updates accepted.", done.updates)?;
        page.counter("embank_worker_rows_pushed", "Gradients sent, after merging.", done.rows_pushed)?;
        page.counter("embank_worker_updates_lost", "Refused, or of unknown outcome.", done.updates_lost)?;
        page.counter("embank_worker_retries", "Requests sent again.", done.retries)?;
        let help = "A trainer's time in all of a step's calls.";
        page.histogram("embank_worker_step_wait_seconds", help, &done.step_wait_us, 1e6)?;
        page.histogram("embank_worker_wait_seconds", "A lookup's wait for its rows.", &done.wait_us, 1e6)
    }
}

impl Reporting<'_> {
    pub fn add(&self, mut report: WorkerReport, shards: u32) {
        report.done.rows_moved.truncate(shards as usize);
        self.workers.held.lock().insert(self.peer, report.held);
        let mut done = self.workers.done.lock();
        *done = done.plus(&report.done);
    }
}

impl Drop for Reporting<'_> {
    fn drop(&mut self) {
        self.workers.held.lock().remove(&self.peer);
    }
}
