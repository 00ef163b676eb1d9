//! Foresees how much memory a run on one machine needs, so that it is refused before it starts and
//! not killed by the kernel minutes later.

use anyhow::{Result, ensure};
use embank_node::host;
use indicatif::HumanBytes;

use crate::job::Job;
use crate::options::ServerArgs;
use crate::workload::Reader;

/// A row's header and its index entry, beside its floats.
const SERVER_BYTES_PER_ROW: f64 = 56.0;
const LOG_BYTES_PER_ROW: f64 = 16.0;
const SERVER_BASE_BYTES: f64 = 40e6;
const WORKER_BASE_BYTES: f64 = 8e6;
/// The kernel's and both ends' buffers.
const CONNECTION_BYTES: f64 = 100e3;
/// Values and gradients in the trainer, in prefetch and on their way.
const COPIES_OF_A_BATCH: f64 = 6.0;
/// The share of the rows that a worker sees which it sees again soon enough to cache.
const CACHED_SHARE: f64 = 0.3;
/// What a timed run is assumed to reach.
const SAMPLES_PER_SECOND: f64 = 1e6;
const TMPFS_MAGIC: u64 = 0x0102_1994;

/// Fails with the sum and a remedy if the run will not fit. A trace's rows cannot be foreseen.
pub(crate) fn check(job: &Job, servers: &ServerArgs) -> Result<()> {
    let unused = host::kilobytes_in("/proc/meminfo", "MemAvailable:").unwrap_or(u64::MAX);
    let available = unused.min(host::default_memory_budget());
    let stream = job.workload.open(Reader::Worker(0))?;
    let rows_in = |samples| stream.expected_rows(samples).unwrap_or(0.0);
    let (workers, batch) = (f64::from(job.training.workers), f64::from(job.training.batch));
    let samples = match job.steps(stream.length()) {
        Some(steps) => steps as f64 * batch * workers,
        None => job.training.seconds.unwrap_or_default().as_secs_f64() * SAMPLES_PER_SECOND,
    };

    let rows = if job.table.fill { job.workload.row_count()? as f64 } else { rows_in(samples) };
    let row_bytes = 4.0 * job.spec().stored_words() as f64 + SERVER_BYTES_PER_ROW;
    let copies = f64::from(servers.count.min(2));
    let table = copies * rows * row_bytes;
    let folder = servers.data.clone().unwrap_or_else(std::env::temp_dir);
    let is_in_memory = rustix::fs::statfs(&folder).is_ok_and(|disk| disk.f_type as u64 == TMPFS_MAGIC);
    // A log is cut once it outgrows its table, and the table is written beside it.
    let pushed = samples / batch * rows_in(batch) + if job.table.fill { rows } else { 0.0 };
    let logs = copies * pushed * (job.wire().row_bytes(job.table.dim) as f64 + LOG_BYTES_PER_ROW);
    let holders = copies + f64::from(servers.tolerate - 1);
    let files = if is_in_memory { logs.min(2.0 * table) * holders / copies } else { 0.0 };

    let row_bytes = 4.0 * job.table.dim as f64;
    let cache =
        (rows_in(samples / workers) * CACHED_SHARE * 2.0 * row_bytes).min(job.cache.settings().bytes as f64);
    let worker = WORKER_BASE_BYTES + cache + COPIES_OF_A_BATCH * rows_in(batch) * row_bytes;
    let processes =
        workers * worker + f64::from(servers.count) * (SERVER_BASE_BYTES + workers * CONNECTION_BYTES);

    let [table, files, processes, all] =
        [table, files, processes, table + files + processes].map(|bytes| HumanBytes(bytes as u64));
    ensure!(
        all.0 <= available,
        "this run needs about {all} of memory, but {} is free: {table} for the table's copies, {files} for \
         files on a RAM disk and {processes} for the processes and their caches. Try fewer --steps, a smaller \
         --dim, --rows or --cache-bytes, no --fill, or --data on a real disk; or pass --no-memory-check",
        HumanBytes(available),
    );
    Ok(())
}
