//! A run's figures, as JSON and as a summary for people.

use std::fmt;

use hdrhistogram::Histogram;
use indicatif::{HumanBytes, HumanCount};
use serde::Serialize;

use crate::network::ByteCounts;
use crate::protocol::{Counters, RowsMoved, UNREPEATABLE_EVENTS};
use crate::record::Record;
use crate::score::Score;
use crate::verify::Check;

/// What `--json` prints. Everything but `timeline`, `rows_by_step` and the checks leaves out the warm-up.
#[derive(Default, Serialize)]
pub(crate) struct Report {
    pub setting: Setting,
    pub samples_per_s: f64,
    pub samples: u64,
    pub seconds: f64,
    pub warmup_s: f64,
    /// The final drain, which the time, CPU, frames and bytes leave out.
    pub drain_s: f64,
    pub drain_bytes: Option<u64>,
    pub wait_ms: Percentiles,
    pub lookup_ms: Percentiles,
    /// From when a host's last worker starts to hand over its gradients until all have their next rows.
    pub handover_ms: Percentiles,
    pub lookups: u64,
    pub distinct_rows: u64,
    /// Each host's distinct rows of each step. With no cache, so many would be pulled and so many pushed.
    pub host_rows: u64,
    pub rows_pulled: u64,
    pub rows_pushed: u64,
    /// Those of `rows_pushed` that the final drain sent.
    pub rows_flushed: u64,
    /// The urgent rows that were requested while the workers waited.
    pub rows_peeked: u64,
    /// Of each worker's measured steps, those that it took in windows.
    pub steps_in_windows: u64,
    /// The rows that workers stepped themselves, as the mean of those steps.
    pub hot_rows: Option<f64>,
    /// What hosts sent each other to sum those rows' gradients, without headers. `bytes_per_sample` includes it.
    pub all_reduce_bytes: u64,
    /// Twice `host_rows`, over the rows pulled and pushed.
    pub saving: Option<f64>,
    pub bytes_per_sample: Option<f64>,
    /// The part of `bytes_per_sample` that went through the servers' capped links, in each direction.
    pub server_bytes_per_sample: Option<Directions>,
    /// The same as a share of what the links can carry. Headers that the kernel adds late make 0.95 full.
    pub server_link_use: Option<Directions>,
    pub bytes_counted_at: Option<&'static str>,
    /// What the servers wrote to logs and extents, unless those were on a RAM disk.
    pub disk_bytes_per_sample: Option<f64>,
    pub server_cpu_s: Option<f64>,
    pub worker_cpu_s: f64,
    /// The part of `worker_cpu_s` that made samples and gradients.
    pub model_cpu_s: f64,
    pub server_peak_memory_bytes: Option<u64>,
    pub worker_peak_memory_bytes: u64,
    pub verified: bool,
    pub check: Check,
    /// A hash of the final rows: all of a small table's, and of a large one a sample that depends on the ids alone.
    /// It is empty with `--free-rows`.
    pub digest: String,
    /// With `--barrier`, the same flags give the same digest if this is 0.
    pub unrepeatable_events: u64,
    #[serde(flatten)]
    pub score: Option<Score>,
    /// The mean loss of the measured steps, on the rows as each worker was served them.
    pub training_log_loss: Option<f64>,
    pub server_killed_at_s: Option<f64>,
    /// Every counter of the hosts' caches, summed.
    pub counters: Counters,
    pub timeline: Vec<Second>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub rows_by_step: Vec<RowsMoved>,
}

/// What was run.
#[derive(Default, Serialize)]
pub(crate) struct Setting {
    pub system: String,
    pub workload: String,
    pub seed: u64,
    pub servers: u32,
    /// The losses that embank's servers are set to tolerate.
    pub tolerate: Option<u32>,
    pub workers: u32,
    pub hosts: Option<u32>,
    /// As many as `workers` if no cache is shared.
    pub caches: u32,
    /// Each worker's, with the warm-up. `None` if the clock or a trace's end decided.
    pub steps: Option<u64>,
    pub batch: u32,
    pub dim: usize,
    pub lr: f32,
    pub slack: Option<f32>,
    pub barrier: bool,
    pub stride: Option<u32>,
    /// A run without the ramp is for timing only, and says nothing about the loss.
    pub no_ramp: bool,
    pub filled: bool,
    pub cache_bytes: u64,
    pub wire: String,
    pub link_mbit: Option<u32>,
}

/// A figure for each direction of the servers' links.
#[derive(Clone, Copy, Serialize)]
pub(crate) struct Directions {
    inward: f64,
    outward: f64,
}

#[derive(Default, Serialize)]
pub(crate) struct Percentiles {
    mean: f64,
    p50: f64,
    p99: f64,
    max: f64,
}

#[derive(Serialize)]
pub(crate) struct Second {
    samples: u64,
    wait_ms: Percentiles,
}

impl Percentiles {
    fn of(microseconds: &Histogram<u64>) -> Self {
        let [p50, p99, max] =
            [0.5, 0.99, 1.0].map(|share| microseconds.value_at_quantile(share) as f64 / 1e3);
        Self { mean: microseconds.mean() / 1e3, p50, p99, max }
    }
}

impl Report {
    pub(crate) fn of(record: Record, check: Check) -> Self {
        let (opening, closing) = (record.opening, record.closing);
        let (samples, seconds) = (closing.samples - opening.samples, closing.seconds - opening.seconds);
        let per_sample = |count: fn(ByteCounts) -> u64| {
            Some((count(closing.bytes?) - count(opening.bytes?)) as f64 / samples as f64)
        };
        let count = |name: &str| record.counters.get(name).copied().unwrap_or_default();
        let moved = count("rows_pulled") + count("rows_pushed");
        let second = |second: &crate::record::Second| Second {
            samples: second.samples,
            wait_ms: Percentiles::of(&second.waits_us),
        };
        Self {
            samples_per_s: samples as f64 / seconds,
            samples,
            seconds,
            warmup_s: opening.seconds,
            drain_s: record.drained.seconds - closing.seconds,
            drain_bytes: record
                .drained
                .bytes
                .zip(closing.bytes)
                .map(|(after, before)| after.all - before.all),
            wait_ms: Percentiles::of(&record.waits_us),
            lookup_ms: Percentiles::of(&record.lookups_us),
            handover_ms: Percentiles::of(&record.handovers_us),
            lookups: count("lookups"),
            distinct_rows: count("distinct_rows"),
            rows_pulled: count("rows_pulled"),
            rows_pushed: count("rows_pushed"),
            rows_flushed: count("rows_flushed"),
            host_rows: count("host_rows"),
            rows_peeked: count("rows_peeked"),
            hot_rows: (count("steps_in_windows") > 0)
                .then(|| count("hot_row_steps") as f64 / count("steps_in_windows") as f64),
            all_reduce_bytes: count("all_reduce_bytes"),
            saving: (moved > 0).then(|| 2.0 * count("host_rows") as f64 / moved as f64),
            unrepeatable_events: count(UNREPEATABLE_EVENTS),
            bytes_per_sample: per_sample(|bytes| bytes.all),
            server_bytes_per_sample: per_sample(|bytes| bytes.into_servers)
                .zip(per_sample(|bytes| bytes.out_of_servers))
                .map(|(inward, outward)| Directions { inward, outward }),
            disk_bytes_per_sample: closing
                .disk_bytes
                .zip(opening.disk_bytes)
                .map(|(after, before)| after.saturating_sub(before) as f64 / samples as f64),
            server_cpu_s: closing
                .server_cpu_s
                .zip(opening.server_cpu_s)
                .map(|(after, before)| after - before),
            worker_cpu_s: closing.workers.process_s - opening.workers.process_s,
            model_cpu_s: closing.workers.model_s - opening.workers.model_s,
            worker_peak_memory_bytes: record.worker_peak_memory_bytes,
            verified: check.passed(),
            check,
            training_log_loss: (record.loss.1 > 0).then(|| record.loss.0 / record.loss.1 as f64),
            server_killed_at_s: record.server_killed_at_s,
            timeline: record.timeline.iter().map(second).collect(),
            rows_by_step: record.rows_by_step,
            counters: record.counters,
            ..Self::default()
        }
    }

    /// Adds what was run, and the figures that follow from it.
    pub(crate) fn with_setting(self, setting: Setting) -> Self {
        let server_bytes_per_sample = setting.link_mbit.and(self.server_bytes_per_sample);
        let server_link_use = server_bytes_per_sample.zip(setting.link_mbit).map(|(bytes, mbit)| {
            let scale = self.samples_per_s * 8.0 / (f64::from(setting.servers) * f64::from(mbit) * 1e6);
            Directions { inward: bytes.inward * scale, outward: bytes.outward * scale }
        });
        let steps_in_windows =
            self.counters.get("steps_in_windows").map_or(0, |all| all / u64::from(setting.workers));
        Self { setting, steps_in_windows, server_bytes_per_sample, server_link_use, ..self }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}\n", self.setting)?;
        let mut line = |name: &str, text: fmt::Arguments| writeln!(f, "  {name:<10} {text}");
        let (rate, samples) = (HumanCount(self.samples_per_s as u64), HumanCount(self.samples));
        line("speed", format_args!("{rate} samples/s ({samples} in {:.1} s)", self.seconds))?;
        let Percentiles { p50, p99, max, .. } = self.wait_ms;
        line("wait", format_args!("p50 {p50:.2} ms, p99 {p99:.2} ms, longest {max:.2} ms a step"))?;
        let Percentiles { p50, p99, .. } = self.handover_ms;
        line(
            "handover",
            format_args!("p50 {p50:.2} ms, p99 {p99:.2} ms from a host's gradients to its next rows"),
        )?;
        let [distinct, pulled, pushed] = [self.distinct_rows, self.rows_pulled, self.rows_pushed]
            .map(|rows| rows as f64 / self.lookups as f64);
        line(
            "rows",
            format_args!("{distinct:.3} distinct, {pulled:.3} pulled, {pushed:.3} pushed for each id"),
        )?;
        if let Some(saving) = self.saving {
            let peeked = 100.0 * self.rows_peeked as f64 / self.host_rows as f64;
            line(
                "saving",
                format_args!(
                    "{saving:.2} times over each host's distinct rows, of which {peeked:.1}% were peeked"
                ),
            )?;
        }
        if self.setting.stride.is_some() {
            let (steps, hot_rows) = (HumanCount(self.steps_in_windows), self.hot_rows.unwrap_or(0.0));
            let bytes = self.all_reduce_bytes as f64 / self.samples as f64;
            line(
                "windows",
                format_args!(
                    "{steps} steps, with {hot_rows:.0} hot rows and {bytes:.0} bytes a sample in the all-reduce"
                ),
            )?;
        }
        if let (Some(bytes), Some(counted_at)) = (self.bytes_per_sample, self.bytes_counted_at) {
            line(
                "network",
                format_args!("{} bytes a sample, counted at {counted_at}", HumanCount(bytes as u64)),
            )?;
        }
        if let Some(Directions { inward, outward }) = self.server_link_use {
            let (inward, outward) = (100.0 * inward, 100.0 * outward);
            line(
                "links",
                format_args!("the servers' are {inward:.0}% used inward and {outward:.0}% outward"),
            )?;
        }
        let microseconds = |cpu_s: f64| cpu_s * 1e6 / self.samples as f64;
        let (workers, model) = (microseconds(self.worker_cpu_s), microseconds(self.model_cpu_s));
        let memory = HumanBytes(self.worker_peak_memory_bytes);
        line(
            "workers",
            format_args!("{workers:.2} CPU-us a sample ({model:.2} in the model), up to {memory} each"),
        )?;
        if let (Some(cpu_s), Some(memory)) = (self.server_cpu_s, self.server_peak_memory_bytes) {
            let (servers, memory) = (microseconds(cpu_s), HumanBytes(memory));
            line("servers", format_args!("{servers:.2} CPU-us a sample, up to {memory} each"))?;
        }
        if let Some(Score { log_loss, auc, calibration }) = self.score {
            line(
                "held out",
                format_args!("log loss {log_loss:.5}, AUC {auc:.5}, calibration {calibration:.4}"),
            )?;
        }
        if self.digest.is_empty() {
            return Ok(());
        }
        match self.unrepeatable_events {
            0 => line("digest", format_args!("{}", self.digest))?,
            events => line("digest", format_args!("{}, after {events} unrepeatable events", self.digest))?,
        }
        line(if self.verified { "verified" } else { "WRONG" }, format_args!("{}", self.check))
    }
}

impl fmt::Display for Setting {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { system, workload, servers, workers, batch, dim, lr, wire, .. } = self;
        let on_hosts = self.hosts.map(|hosts| format!(" on {hosts} hosts")).unwrap_or_default();
        write!(
            f,
            "{system} on {workload}: {servers} servers, {workers} workers{on_hosts}, batch {batch}, {dim} floats, lr {lr}, "
        )?;
        write!(f, "{}, ", if self.barrier { "a barrier" } else { "no barrier" })?;
        self.slack.map_or(Ok(()), |slack| write!(f, "slack {slack}, "))?;
        self.stride.map_or(Ok(()), |stride| write!(f, "stride {stride}, "))?;
        if self.no_ramp {
            write!(f, "NO RAMP (for timing only), ")?;
        }
        write!(f, "{} table, {wire}, ", if self.filled { "filled" } else { "new" })?;
        match self.cache_bytes {
            0 => write!(f, "no cache")?,
            bytes if self.caches == *workers => {
                write!(f, "a separate cache of {} in each worker", HumanBytes(bytes))?
            }
            bytes => write!(f, "{} shared caches of {}", self.caches, HumanBytes(bytes))?,
        }
        self.tolerate.map_or(Ok(()), |losses| write!(f, ", tolerate {losses}"))?;
        self.link_mbit.map_or(Ok(()), |mbit| write!(f, ", {mbit} Mbit/s links"))
    }
}
