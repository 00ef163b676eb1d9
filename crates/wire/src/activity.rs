//! The figures that workers send to a coordinator, which adds them up.
//!
//! Workers are many and short-lived, so nobody should have to find and scrape them. The figures are
//! only for people: they may have gaps, and no decision rests on them.

use std::collections::BTreeMap;

use embank_rows::TableId;
use serde::{Deserialize, Serialize};

use crate::histogram::Histogram;
use crate::{JobId, Stride};

/// From one worker, or the sum of several.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerReport {
    /// What a worker did since its last report.
    pub done: Activity,
    /// What it holds now.
    pub held: Holdings,
    /// Where its time went meanwhile, if it is a host of a job. A sum has each host that is still connected.
    pub hosts: Vec<HostSteps>,
    /// What it did with each table.
    pub tables: BTreeMap<TableId, TableTraffic>,
    /// The rounds of its job's present term, and its number as their host. A sum has none.
    pub seat: Option<(JobId, u32)>,
}

/// One host of one job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostSteps {
    /// The start of the job's name.
    pub job: String,
    /// The host's number in it.
    pub host: u32,
    /// The times of the host's slowest trainer.
    pub times: StepTimes,
    /// The stride of the host's latest step, if that was in windows.
    pub stride: Option<Stride>,
    /// Otherwise why not, if its job has several hosts.
    pub why_out: String,
}

/// A trainer's steps, and all of its time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StepTimes {
    /// Steps that it handed over.
    pub steps: u64,
    /// From each to the next one's first lookup, which is where a loop waits for its data.
    pub loading_us: u64,
    /// From there to the step's end, any all-reduce included.
    pub computing_us: u64,
    /// In prefetches, lookups and steps. The other two leave that out.
    pub waiting_us: u64,
}

/// One table's share of an [`Activity`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "described where they are counted")]
pub struct TableTraffic {
    pub lookups: u64,
    pub rows_pulled: u64,
    pub rows_pushed: u64,
}

/// Counts that only rise, for all tables together. `crates/cache/src/stats.rs` says what goes into each.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "described where they are counted")]
pub struct Activity {
    pub lookups: u64,
    pub rows_pulled: u64,
    pub updates: u64,
    pub rows_pushed: u64,
    pub updates_lost: u64,
    pub retries: u64,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub rows_moved: Vec<u64>,
    pub wait_us: Histogram,
    /// For each trainer and step, its time in prefetches, lookups and the handing over of its gradients.
    pub step_wait_us: Histogram,
}

/// Amounts that rise and fall.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holdings {
    /// Trainers.
    pub workers: u64,
    /// 1, until reports are added up. The workers of a host may share a cache, which then reports for them all.
    pub caches: u64,
    /// Updates that would die with the worker.
    pub unacknowledged: u64,
    /// Memory in caches.
    pub cache_bytes: u64,
}

impl WorkerReport {
    /// What was done after `earlier`, and is held now. Both are one coordinator's sums.
    pub fn since(&self, earlier: &Self) -> Self {
        let before = BTreeMap::from_iter(earlier.hosts.iter().map(|it| ((&it.job, it.host), it.times)));
        let host = |it: &HostSteps| {
            let times = it.times.since(before.get(&(&it.job, it.host)).copied().unwrap_or_default());
            HostSteps { times, ..it.clone() }
        };
        let table = |(&id, it): (&TableId, &TableTraffic)| {
            (id, it.since(earlier.tables.get(&id).copied().unwrap_or_default()))
        };
        Self {
            seat: None,
            done: self.done.since(&earlier.done),
            held: self.held,
            hosts: self.hosts.iter().map(host).collect(),
            tables: self.tables.iter().map(table).collect(),
        }
    }

    /// Both together.
    pub fn plus(mut self, other: Self) -> Self {
        (self.done, self.held) = (self.done.plus(&other.done), self.held.plus(other.held));
        self.hosts.extend(other.hosts);
        other.tables.into_iter().for_each(|(id, it)| self.tables.entry(id).or_default().add(it));
        self
    }
}

impl Activity {
    /// Both together. The largest value in a histogram is not kept.
    pub fn plus(&self, other: &Self) -> Self {
        self.zip(other, u64::saturating_add)
    }

    /// What was counted after `earlier`.
    pub fn since(&self, earlier: &Self) -> Self {
        self.zip(earlier, u64::saturating_sub)
    }

    fn zip(&self, other: &Self, join: fn(u64, u64) -> u64) -> Self {
        let histograms = |a: &Histogram, b: &Histogram| Histogram {
            buckets: std::array::from_fn(|bucket| join(a.buckets[bucket], b.buckets[bucket])),
            sum: join(a.sum, b.sum),
            max: u64::MAX,
        };
        let moved = |it: &Self, shard| it.rows_moved.get(shard).copied().unwrap_or(0);
        let shards = 0..self.rows_moved.len().max(other.rows_moved.len());
        Self {
            lookups: join(self.lookups, other.lookups),
            rows_pulled: join(self.rows_pulled, other.rows_pulled),
            updates: join(self.updates, other.updates),
            rows_pushed: join(self.rows_pushed, other.rows_pushed),
            updates_lost: join(self.updates_lost, other.updates_lost),
            retries: join(self.retries, other.retries),
            bytes_sent: join(self.bytes_sent, other.bytes_sent),
            bytes_received: join(self.bytes_received, other.bytes_received),
            rows_moved: shards.map(|shard| join(moved(self, shard), moved(other, shard))).collect(),
            wait_us: histograms(&self.wait_us, &other.wait_us),
            step_wait_us: histograms(&self.step_wait_us, &other.step_wait_us),
        }
    }
}

impl HostSteps {
    const MAX_NAME_CHARS: usize = 96;
    const MAX_REASON_CHARS: usize = 128;

    /// Cuts a long name short.
    pub fn new(job: &str, host: u32, times: StepTimes) -> Self {
        Self {
            job: job.chars().take(Self::MAX_NAME_CHARS).collect(),
            host,
            times,
            stride: None,
            why_out: String::new(),
        }
    }

    /// Says how it stands with windows, and cuts a long reason short.
    pub fn in_windows(self, stride: Option<Stride>, why_out: &str) -> Self {
        Self { stride, why_out: why_out.chars().take(Self::MAX_REASON_CHARS).collect(), ..self }
    }
}

/// Gives a struct of counts that only rise its `add` and `since`.
macro_rules! counts {
    ($counts:ident { $($field:ident),* }) => {
        impl $counts {
            /// Adds `other`.
            pub fn add(&mut self, other: Self) {
                $(self.$field = self.$field.saturating_add(other.$field);)*
            }

            /// What was counted after `earlier`.
            pub fn since(self, earlier: Self) -> Self {
                Self { $($field: self.$field.saturating_sub(earlier.$field)),* }
            }
        }
    };
}
counts!(StepTimes { steps, loading_us, computing_us, waiting_us });
counts!(TableTraffic { lookups, rows_pulled, rows_pushed });

impl StepTimes {
    /// All three times together.
    pub fn total_us(&self) -> u64 {
        self.loading_us.saturating_add(self.computing_us).saturating_add(self.waiting_us)
    }
}

impl Holdings {
    /// Both together.
    pub fn plus(self, other: Self) -> Self {
        Self {
            workers: self.workers.saturating_add(other.workers),
            caches: self.caches.saturating_add(other.caches),
            unacknowledged: self.unacknowledged.saturating_add(other.unacknowledged),
            cache_bytes: self.cache_bytes.saturating_add(other.cache_bytes),
        }
    }
}
