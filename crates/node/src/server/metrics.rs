//! What a server tells Prometheus and its probes. All is counted by the frame or the sync, never by the row.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use embank_placement::{ClusterMap, CoordinatorId, Member};
use embank_rows::ShardId;
use embank_store::{Purpose, ReadCounts};
use embank_wire::RoundTimes;
use parking_lot::Mutex;
use prometheus_client::metrics::MetricType::{self, Counter, Gauge};
use prometheus_client::metrics::histogram::Histogram;

use super::Server;
use super::replica::Summary;
use crate::metrics::{MetricsPage, Observable, durations};
use crate::open_files::OpenFiles;

type PerShard = (MetricType, &'static str, &'static str, fn(&Summary) -> u64);

#[rustfmt::skip]
const PER_SHARD: &[PerShard] = &[
    (Gauge, "embank_shard_serving", "1 on the primary, while it serves.", |it| it.is_serving.into()),
    (Gauge, "embank_shard_epoch", "The newest epoch that the replica knows.", |it| it.report.epoch.0),
    (Gauge, "embank_shard_committed_index", "How far the log is committed.", |it| it.report.committed.index.0),
    (Gauge, "embank_shard_unapplied_entries", "Entries logged and not yet applied.", |it| it.stats.unapplied_entries),
    (Gauge, "embank_shard_held_bytes", "Requests that have to wait.", |it| it.stats.held_bytes),
    (Gauge, "embank_shard_memory_bytes", "What the rows take.", |it| it.memory_bytes),
    (Gauge, "embank_shard_rows_bytes", "What they take on disk, without garbage.", |it| it.report.rows_bytes),
    (Gauge, "embank_shard_rows_on_disk", "Rows that memory has no room for.", |it| it.stats.cold_rows),
    (Counter, "embank_rows_fetched", "Such rows that were read back for use.", |it| it.stats.rows_fetched),
    (Counter, "embank_delayed_peeks", "Times that a step had to wait for them.", |it| it.stats.peeks_delayed),
    (Counter, "embank_unreadable_rows", "Times that one could not be read.", |it| it.stats.unreadable_rows),
    (Counter, "embank_reads", "Reads answered.", |it| it.stats.reads),
    (Counter, "embank_rows_read", "Rows in those reads.", |it| it.stats.rows_read),
    (Counter, "embank_pushes", "Pushes logged as the primary.", |it| it.stats.pushes),
    (Counter, "embank_rows_pushed", "Rows in those pushes.", |it| it.stats.rows_pushed),
    (Counter, "embank_rounds", "Rounds logged as the primary.", |it| it.stats.rounds),
    (Counter, "embank_rows_admitted", "Rows stored on reaching min_count.", |it| it.stats.retention.rows_admitted),
    (Counter, "embank_updates_not_admitted", "Updates before that.", |it| it.stats.retention.updates_not_admitted),
    (Counter, "embank_rows_expired", "Rows removed after their ttl.", |it| it.stats.retention.rows_expired),
    (Counter, "embank_rows_evicted", "Rows removed to keep max_rows.", |it| it.stats.retention.rows_evicted),
    (Counter, "embank_rows_deleted", "Rows removed on request.", |it| it.stats.retention.rows_deleted),
    (Counter, "embank_duplicate_pushes", "Pushes that had come already.", |it| it.stats.duplicates),
    (Counter, "embank_invalid_requests", "Malformed requests, and gradients not finite.", |it| it.stats.invalid),
    (Counter, "embank_refused_full", "Writes refused for lack of memory or disk.", |it| it.stats.refused_full),
    (Counter, "embank_refused_busy", "Requests that could not be held any longer.", |it| it.stats.refused_busy),
    (Counter, "embank_writers_expired", "Writers closed for their silence.", |it| it.stats.writers_expired),
    (Counter, "embank_digests_compared", "Results compared with the primary's.", |it| it.stats.digests_compared),
    (Counter, "embank_digests_mismatched", "Results that differed.", |it| it.stats.digests_mismatched),
    (Counter, "embank_saved_bytes", "Bytes of rows written to extents.", |it| it.stats.bytes_saved),
    (Counter, "embank_scrubbed_bytes", "Read back from the disk and found sound.", |it| it.stats.bytes_scrubbed),
    (Counter, "embank_copied_bytes", "Rows sent to new replicas.", |it| it.stats.bytes_copied),
    (Counter, "embank_resumed_copies", "Interrupted copies that went on.", |it| it.stats.copies_resumed),
    (Counter, "embank_logged_bytes", "Added to the log.", |it| it.stats.bytes_logged),
];

/// The statistics that no replica keeps.
pub(super) struct ServerMetrics {
    pub workers: LinkCounters,
    pub peers: LinkCounters,
    pub frame_seconds: Histogram,
    pub sync_seconds: Histogram,
    round_times: Mutex<RoundTimes>,
    work_us: AtomicU64,
    /// For rows in use, and for walks.
    disk_reads: Mutex<[ReadCounts; 2]>,
    /// It outlasts each replica, since a damaged one may be deleted before the next scrape.
    damaged_files: Mutex<BTreeMap<ShardId, u64>>,
    connections_refused: AtomicU64,
    last_refusal: Mutex<Option<Instant>>,
    has_caught_up: AtomicBool,
    is_leaving: AtomicBool,
    /// The coordinators that have dialled this server, each with why it last failed, if it did.
    dials: Mutex<BTreeMap<CoordinatorId, Option<String>>>,
}

#[derive(Default)]
pub(super) struct LinkCounters {
    frames_received: AtomicU64,
    bytes_received: AtomicU64,
    frames_sent: AtomicU64,
    bytes_sent: AtomicU64,
}

impl Default for ServerMetrics {
    fn default() -> Self {
        let (workers, peers, has_caught_up, is_leaving) = Default::default();
        Self {
            workers,
            peers,
            frame_seconds: durations(),
            sync_seconds: durations(),
            round_times: Mutex::default(),
            work_us: 0.into(),
            disk_reads: Mutex::default(),
            damaged_files: Mutex::default(),
            connections_refused: 0.into(),
            last_refusal: Mutex::default(),
            has_caught_up,
            is_leaving,
            dials: Mutex::default(),
        }
    }
}

impl ServerMetrics {
    /// A rolling update stops the next server as soon as this one is ready, so this one is not until no
    /// shard anywhere is short of a copy. After that, another's failure does not make it unready.
    pub fn note_map(&self, map: &ClusterMap, me: Member) {
        self.has_caught_up.fetch_or(map.is_running(me) && map.is_redundant(), Relaxed);
    }

    pub fn note_dialled(&self, by: CoordinatorId, failure: Option<String>) {
        self.dials.lock().insert(by, failure);
    }

    /// A count of 0 only has the shard listed.
    pub fn count_damaged_files(&self, shard: ShardId, files: usize) {
        *self.damaged_files.lock().entry(shard).or_default() += files as u64;
    }

    pub fn count_rounds(&self, times: &RoundTimes) {
        self.round_times.lock().add(times);
    }

    pub fn count_disk_reads(&self, purpose: Purpose, ReadCounts { reads, bytes }: ReadCounts) {
        let counts = &mut self.disk_reads.lock()[usize::from(purpose == Purpose::Walk)];
        (counts.reads, counts.bytes) = (counts.reads + reads, counts.bytes + bytes);
    }

    /// Counts one turn of a primary.
    pub fn count_work(&self, time: Duration) {
        self.work_us.fetch_add(time.as_micros() as u64, Relaxed);
    }

    pub fn round_times(&self) -> RoundTimes {
        RoundTimes { work_us: self.work_us.load(Relaxed), ..self.round_times.lock().clone() }
    }

    pub fn count_refused_connection(&self, OpenFiles(open_files): OpenFiles) {
        *self.last_refusal.lock() = Some(Instant::now());
        if self.connections_refused.fetch_add(1, Relaxed).wrapping_add(1).is_power_of_two() {
            tracing::error!(
                open_files,
                "refusing workers: raise the hard limit on open files, or else --memory"
            );
        }
    }

    /// A worker that was refused dials again within seconds, for as long as it waits.
    pub fn refuses_workers(&self) -> bool {
        self.last_refusal.lock().is_some_and(|at| at.elapsed() < Duration::from_secs(30))
    }

    pub fn note_leaving(&self) {
        self.is_leaving.store(true, Relaxed);
    }
}

impl LinkCounters {
    pub fn count_received(&self, bytes: u64) {
        self.frames_received.fetch_add(1, Relaxed);
        self.bytes_received.fetch_add(bytes, Relaxed);
    }

    pub fn count_sent(&self, bytes: usize) {
        self.frames_sent.fetch_add(1, Relaxed);
        self.bytes_sent.fetch_add(bytes as u64, Relaxed);
    }
}

impl Observable for Server {
    fn describe(&self, page: &mut MetricsPage) -> fmt::Result {
        let (usage, metrics) = (self.capacity.usage(), &self.metrics);
        page.gauge("embank_server_id", "The id by which commands know this server.", self.member.server.0)?;
        page.gauge("embank_memory_bytes", "What all replicas take.", usage.memory_bytes)?;
        page.gauge(
            "embank_memory_budget_bytes",
            "What they may take: --memory, less all else.",
            usage.memory_budget_bytes,
        )?;
        page.gauge(
            "embank_least_memory_bytes",
            "What they need, with as many rows on disk as may be.",
            self.capacity.least_memory_bytes(),
        )?;
        let reads = || ["use", "walk"].into_iter().zip(*metrics.disk_reads.lock());
        let (count, size) = (
            ("embank_disk_reads", "Reads of rows on disk."),
            ("embank_disk_read_bytes", "Bytes in those reads."),
        );
        page.family(Counter, count, "purpose", reads().map(|(purpose, it)| (purpose, it.reads)))?;
        page.family(Counter, size, "purpose", reads().map(|(purpose, it)| (purpose, it.bytes)))?;
        page.gauge("embank_disk_free_bytes", "What is left on the disk.", usage.disk_free_bytes)?;
        page.gauge("embank_full", "1 while writes are refused for lack of room.", usage.full)?;
        page.gauge("embank_worker_connections", "Workers connected.", self.workers.count())?;
        let refused = metrics.connections_refused.load(Relaxed);
        page.counter(
            "embank_refused_connections",
            "Workers turned away for lack of memory or open files.",
            refused,
        )?;
        page.gauge("embank_buffer_bytes", "Requests and replies in transit.", self.buffers.bytes())?;
        page.single("embank_frame_seconds", "Handling one frame of a worker's.", &metrics.frame_seconds)?;
        page.single(
            "embank_sync_seconds",
            "Writing and syncing one group of entries.",
            &metrics.sync_seconds,
        )?;

        let mut traffic = |name, help, count: fn(&LinkCounters) -> &AtomicU64| {
            let links = [("worker", &metrics.workers), ("peer", &metrics.peers)];
            page.family(
                Counter,
                (name, help),
                "link",
                links.map(|(link, it)| (link, count(it).load(Relaxed))),
            )
        };
        traffic("embank_received_frames", "Frames received.", |it| &it.frames_received)?;
        traffic("embank_received_bytes", "Bytes in those frames.", |it| &it.bytes_received)?;
        traffic("embank_sent_frames", "Frames sent.", |it| &it.frames_sent)?;
        traffic("embank_sent_bytes", "Bytes in those frames.", |it| &it.bytes_sent)?;

        describe_rounds(metrics.round_times(), page)?;

        let damaged = metrics.damaged_files.lock().clone();
        page.family(
            Counter,
            ("embank_damaged_files", "Files found damaged, and written anew."),
            "shard",
            damaged,
        )?;
        let summaries: Vec<_> = self.all_replicas().iter().map(|hosted| hosted.summary()).collect();
        PER_SHARD.iter().try_for_each(|&(kind, name, help, value)| {
            page.family(kind, (name, help), "shard", summaries.iter().map(|it| (it.report.shard, value(it))))
        })
    }

    fn readiness(&self) -> Result<(), String> {
        if self.metrics.is_leaving.load(Relaxed) {
            return Err("handing over".into());
        }
        let leader = self.map().and_then(|map| map.leader).ok_or("not yet in the cluster's map")?;
        match self.metrics.dials.lock().get(&leader) {
            None => Err("not yet dialled by the leading coordinator".into()),
            Some(Some(why)) => Err(format!("the leading coordinator cannot dial this server: {why}")),
            Some(None) if self.metrics.has_caught_up.load(Relaxed) => Ok(()),
            Some(None) => Err("waiting until every shard has all its copies".into()),
        }
    }
}

fn describe_rounds(times: RoundTimes, page: &mut MetricsPage) -> fmt::Result {
    fn in_seconds<K>((key, microseconds): (K, u64)) -> (K, f64) {
        (key, microseconds as f64 / 1e6)
    }
    let stages = [
        ("first_parts", times.first_parts_us),
        ("last_parts", times.last_parts_us),
        ("held", times.held_us),
        ("commit", times.commit_us),
    ];
    let by_stage = ("embank_round_seconds", "Synchronous rounds' time in each of their stages.");
    page.family(Counter, by_stage, "stage", stages.map(in_seconds))?;
    let by_host = ("embank_round_late_host_seconds", "Their waits for parts, by the host that came last.");
    page.family(Counter, by_host, "host", times.hosts_us.into_iter().map(in_seconds))?;
    page.family(Counter, ("embank_round_saves", "Those rounds, by who saved them."), "holder", times.saves)?;
    let by_holder = ("embank_round_save_seconds", "From their logging until that server had saved them.");
    page.family(Counter, by_holder, "holder", times.saves_us.into_iter().map(in_seconds))?;
    page.counter("embank_primary_work_seconds", "The primaries' own work.", times.work_us as f64 / 1e6)
}
