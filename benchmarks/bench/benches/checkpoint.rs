//! What checkpoints cost, on real processes: `make bench-checkpoint ARGS="--data DIR"`.
//!
//! It fills a table, times checkpoints and a restore on the idle cluster against a copy of a file of that size,
//! and then takes checkpoints while workers train on `standin`. Logs and checkpoints share the disk of DIR,
//! unless `--to` names another.

use std::fs::{self, DirEntry};
use std::io::{self, BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use embank_admin::{ImportOptions, Location, Operator, RestoreOptions, SaveOptions, Transfers};
use embank_bench::workload::{Kind, Reader, Workload};
use embank_client::{CacheConfig, Client, Options, Table};
use embank_rows::{Batch, Optimizer, RowId};

const TABLE: &str = "ads";
const BATCH: usize = 512;
const MIB: f64 = (1 << 20) as f64;

#[derive(Parser)]
struct Args {
    /// Where the servers keep their files
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    data: PathBuf,
    /// Where the checkpoints go [default: beside the servers' files]
    #[arg(long)]
    to: Option<PathBuf>,
    #[arg(long, default_value_t = 20_000_000)]
    rows: u64,
    #[arg(long, default_value_t = 64)]
    dim: usize,
    #[arg(long, default_value_t = 2)]
    servers: u32,
    #[arg(long, default_value_t = 4)]
    workers: u32,
    /// How often to take each figure
    #[arg(long, default_value_t = 5)]
    repeats: u32,
    // Off by default: see `SaveOptions` in crates/admin/src/save.rs.
    /// Have the rows pass through this process
    #[arg(long)]
    relay: bool,
    /// The `embank` command
    #[arg(long, default_value = "embank")]
    embank: PathBuf,
    /// Cargo passes this
    #[arg(long, hide = true)]
    bench: bool,
}

struct Bench {
    args: Args,
    address: String,
    operator: Operator,
    cluster: Transfers,
    folder: PathBuf,
    workload: Workload,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let data = tempfile::tempdir_in(&args.data)?;
    let to = tempfile::tempdir_in(args.to.as_ref().unwrap_or(&args.data))?;
    let (mut up, address) = start_cluster(&args, data.path(), to.path())?;
    let operator = Operator::new(&address, Options::default())?;
    let workload = Workload { kind: Some(Kind::Standin), rows: Some(args.rows), ..Workload::default() };
    let (cluster, folder) = (operator.transfers(true)?, to.path().join("checkpoints"));
    let bench = Bench { args, address, operator, cluster, folder, workload };
    let outcome = bench.idle().and_then(|()| bench.under_load());
    // The cluster stops when its input closes.
    up.wait()?;
    outcome
}

fn start_cluster(args: &Args, data: &Path, root: &Path) -> Result<(Child, String)> {
    let mut command = Command::new(&args.embank);
    command.args(["up", "--until-stdin-closes", "--servers", &args.servers.to_string()]);
    command.arg("--data").arg(data).arg("--checkpoint-root").arg(root);
    let mut up = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
    let mut line = String::new();
    BufReader::new(up.stdout.as_mut().expect("it is piped")).read_line(&mut line)?;
    Ok((up, line.trim().strip_prefix("ready ").context("the cluster did not start")?.into()))
}

impl Bench {
    fn idle(&self) -> Result<()> {
        let ids: Vec<RowId> = self.workload.share_of_ids(0, 1)?.collect();
        let optimizer = Some(Optimizer::RowwiseAdagrad {
            lr: 0.05,
            eps: 1e-10,
            initial_accumulator: 0.1,
            weight_decay: 0.0,
        });
        let (dim, options) = (self.args.dim, ImportOptions { optimizer, ..ImportOptions::default() });
        let (listed, weights) = (embank_admin::Ids::Listed(&ids), &vec![0.0; ids.len() * dim]);
        let matrix = embank_admin::Matrix { table: 0, ids: listed, weights, state: Default::default() };
        let table = options.table(TABLE, dim, None)?;
        self.cluster
            .import_alone(&[table], options.overwrite, |import| import.add(&self.cluster, &[matrix]))?;
        self.wait_until_idle()?;

        self.show_memory("filled")?;
        let full = self.checkpoint(true)?;
        println!("{} rows of {dim} floats: {:.0} MiB", ids.len(), full as f64 / MIB);

        let (client, table) = self.open()?;
        for changed in ids.iter().copied().step_by(100).collect::<Vec<_>>().chunks(10_000) {
            table.update(&Arc::new(Batch::new(changed)), &vec![1.0; changed.len() * dim], None)?;
        }
        client.close()?;
        let (added, adding) = timed(|| self.checkpoint(false))?;
        println!(
            "after 1% changed   {:.2}% of the bytes, in {adding:.2} s",
            100.0 * added as f64 / full as f64
        );

        (0..self.args.repeats).try_for_each(|_| self.race_a_copy())
    }

    fn race_a_copy(&self) -> Result<()> {
        fs::remove_dir_all(&self.folder)?;
        let (bytes, saving) = timed(|| self.checkpoint(true))?;
        let copying = self.copy_files()?;
        self.operator.drop_table(TABLE)?;
        forget_cached(&self.folder.join("rows"))?;
        let options = RestoreOptions { relay: self.args.relay, ..RestoreOptions::default() };
        let (_, restoring) = timed(|| Ok(self.cluster.restore(&self.location()?, options)?))?;
        let speed = |seconds| format!("{:.0} ({:.2})", bytes as f64 / MIB / seconds, copying / seconds);
        let [copy, save, restore] = [copying, saving, restoring].map(speed);
        println!("idle, in MiB/s     copy {copy}, checkpoint {save}, restore {restore}");
        self.wait_until_idle()
    }

    fn under_load(&self) -> Result<()> {
        let (samples, stop) = (AtomicU64::new(0), AtomicBool::new(false));
        let pace = |during: &dyn Fn() -> Result<u64>| {
            let before = samples.load(Relaxed);
            timed(during).map(|(_, seconds)| ((samples.load(Relaxed) - before) as f64 / seconds, seconds))
        };
        let rest = |seconds| {
            let wait = || {
                sleep(Duration::from_secs(seconds));
                Ok(0)
            };
            pace(&wait).map(|(pace, _)| pace)
        };
        let measure = || {
            rest(15)?;
            let mut before = rest(8)?;
            self.show_memory("training")?;
            let (mut all_during, mut all_around) = (0.0, 0.0);
            for _ in 0..self.args.repeats {
                fs::remove_dir_all(&self.folder)?;
                let memory = self.server_memory()?;
                let ((during, seconds), peak) = self.with_peak_memory(|| pace(&|| self.checkpoint(true)))?;
                let after = rest(8)?;
                println!(
                    "under load         {seconds:.1} s; samples/s {before:.0} before, {during:.0} during, {after:.0} after: \
                     {:.0}% kept; server memory +{:.1}%",
                    200.0 * during / (before + after),
                    100.0 * (peak / memory - 1.0),
                );
                (all_during, all_around) = (all_during + during, all_around + (before + after) / 2.0);
                before = after;
            }
            // Single figures swing, as the servers' own flushes come and go.
            println!("under load         {:.0}% kept over all", 100.0 * all_during / all_around);
            anyhow::Ok(())
        };
        std::thread::scope(|scope| {
            let (samples, stop) = (&samples, &stop);
            let workers: Vec<_> =
                (0..self.args.workers).map(|n| scope.spawn(move || self.train(n, samples, stop))).collect();
            let outcome = measure();
            stop.store(true, Relaxed);
            workers
                .into_iter()
                .try_for_each(|worker| worker.join().expect("a worker does not panic"))
                .and(outcome)
        })
    }

    fn train(&self, worker: u32, samples: &AtomicU64, stop: &AtomicBool) -> Result<()> {
        let (client, table) = self.open()?;
        let mut stream = self.workload.open(Reader::Worker(worker))?;
        let mut draw = || stream.take(BATCH, 0).map(|samples| Arc::new(samples.batch()));
        let (mut batch, mut values) = (draw()?, Vec::new());
        while !stop.load(Relaxed) {
            let next = draw()?;
            table.prefetch(&next, 1)?;
            values.resize(batch.distinct().len() * self.args.dim, 0.0);
            table.lookup(&batch, &mut values, None)?;
            values.iter_mut().for_each(|value| *value += 0.01);
            table.update(&batch, &values, None)?;
            samples.fetch_add(BATCH as u64, Relaxed);
            batch = next;
        }
        Ok(client.close()?)
    }

    fn open(&self) -> Result<(Client, Table)> {
        let (client, found) = (
            Client::connect(&self.address, Options::default(), CacheConfig::default())?,
            self.operator.table(TABLE)?,
        );
        let table = client.table(TABLE, found.spec, found.staleness)?;
        Ok((client, table))
    }

    fn location(&self) -> Result<Location> {
        Ok(Location::open(&self.folder.to_string_lossy())?)
    }

    fn checkpoint(&self, full: bool) -> Result<u64> {
        Ok(self
            .cluster
            .checkpoint(
                &self.location()?,
                SaveOptions { full, relay: self.args.relay, ..SaveOptions::default() },
            )?
            .bytes_written)
    }

    /// The seconds that it takes to copy the checkpoint's files durably, through the page cache or past it,
    /// whichever is faster.
    fn copy_files(&self) -> Result<f64> {
        let copy_with = |flags: &[&str]| {
            forget_cached(&self.folder.join("rows"))?;
            let copies = tempfile::tempdir_in(&self.folder)?;
            let copy = |file: io::Result<DirEntry>| {
                let file = file?;
                let to = format!("of={}", copies.path().join(file.file_name()).display());
                dd(&file.path(), &[&[&to, "bs=16M", "conv=fsync"], flags].concat())
            };
            timed(|| fs::read_dir(self.folder.join("rows"))?.try_for_each(copy)).map(|((), seconds)| seconds)
        };
        Ok(copy_with(&[])?.min(copy_with(&["iflag=direct", "oflag=direct"])?))
    }

    /// Servers go on saving rows for a while after a load, and that would slow whatever came next.
    fn wait_until_idle(&self) -> Result<()> {
        let mut written = f64::MIN;
        while self.servers_total("io", "wchar:")? - written > 4.0 * MIB {
            written = self.servers_total("io", "wchar:")?;
            sleep(Duration::from_secs(2));
        }
        Ok(())
    }

    fn with_peak_memory<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<(T, f64)> {
        // Writing 5 here makes Linux start its record of the peak afresh.
        for server in self.operator.status()?.servers {
            fs::write(format!("/proc/{}/clear_refs", server.pid), "5")?;
        }
        Ok((work()?, self.servers_total("status", "VmHWM:")?))
    }

    /// All that the servers' processes hold, buffers and windows included.
    fn show_memory(&self, when: &str) -> Result<()> {
        let copies = self.args.rows as f64 * f64::from(self.args.servers.min(2));
        println!(
            "memory, {when:10} {:.1} bytes for each copy of a row",
            self.server_memory()? * 1024.0 / copies
        );
        Ok(())
    }

    fn server_memory(&self) -> Result<f64> {
        self.servers_total("status", "VmRSS:")
    }

    fn servers_total(&self, file: &str, field: &str) -> Result<f64> {
        let servers = self.operator.status()?.servers;
        servers.iter().try_fold(0.0, |total, server| {
            let text = fs::read_to_string(format!("/proc/{}/{file}", server.pid))?;
            let figure = text.lines().find_map(|line| line.strip_prefix(field)?.split_whitespace().next());
            Ok(total + figure.context("Linux reports it")?.parse::<f64>()?)
        })
    }
}

fn forget_cached(folder: &Path) -> Result<()> {
    fs::read_dir(folder)?.try_for_each(|file| dd(&file?.path(), &["iflag=nocache", "count=0"]))
}

fn dd(input: &Path, flags: &[&str]) -> Result<()> {
    let status =
        Command::new("dd").arg(format!("if={}", input.display())).args(flags).arg("status=none").status()?;
    ensure!(status.success(), "GNU dd failed");
    Ok(())
}

fn timed<T>(work: impl FnOnce() -> Result<T>) -> Result<(T, f64)> {
    let began = Instant::now();
    Ok((work()?, began.elapsed().as_secs_f64()))
}
