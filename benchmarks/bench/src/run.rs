//! One run from its flags to its report.

use std::ffi::{OsStr, OsString};
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use embank_link::{Listener, Security, SecurityArgs};

use crate::cluster::{Children, Cluster, peer_command};
use crate::collector::Collector;
use crate::job::Job;
use crate::network::{self, Network};
use crate::options::{Options, Peer};
use crate::record::Record;
use crate::report::{Report, Setting};
use crate::store::EmbankStore;
use crate::verify::{self, Check};
use crate::{memory, protocol, synchronous, units, worker};

/// How to start more of this program.
pub struct Launcher {
    /// The executable.
    pub program: PathBuf,
    /// What stands between it and a subcommand, such as a Python script.
    pub prefix: Vec<OsString>,
    /// This run's own arguments, from `bench` on.
    pub arguments: Vec<OsString>,
}

impl Launcher {
    fn embank(&self) -> Command {
        let mut command = Command::new(&self.program);
        command.args(&self.prefix);
        command
    }

    fn python(&self) -> PathBuf {
        if self.prefix.is_empty() { "python3".into() } else { self.program.clone() }
    }

    fn worker(&self, collector: &str, options: &Options) -> Command {
        let mut command = self.embank();
        command.args(["bench", "--join", collector, "--workers", "1"]).args(security_flags(options));
        command
    }
}

/// Runs `embank bench` and prints its report. A failed version check is an error.
pub fn run(options: &Options, launcher: &Launcher) -> Result<()> {
    embank_node::host::allow_many_connections();
    let security = options.security.load()?;
    if let Some(collector) = &options.machines.join {
        return join(collector, options, launcher, &security);
    }
    let mut job = Job::new(options)?;
    let mut setting = setting(options);
    let report = match (options.servers.peer, &options.machines.cluster) {
        (Some(Peer::Synchronous), _) => synchronous::run(&job)?,
        (_, Some(address)) => {
            job.address.clone_from(address);
            let mut table = EmbankStore::open(&job, &security)?;
            let record =
                collect(&job, None, options, &security, &|collector| launcher.worker(collector, options));
            let report = record.and_then(|record| examine(&job, record, &mut table));
            let cleaned_up = table.servers().and_then(|servers| table.drop_table().map(|()| servers));
            let report = report?;
            setting.servers = cleaned_up?;
            report
        }
        (_, None) => run_here(job, options, launcher, &security)?,
    };

    let report = Report { setting, ..report };
    if options.json {
        println!("{}", serde_json::to_string(&report)?);
    } else {
        print!("{report}");
    }
    ensure!(report.verified, "the version check failed: {}", report.check);
    Ok(())
}

/// Lends workers to a run that is collected elsewhere.
fn join(collector: &str, options: &Options, launcher: &Launcher, security: &Security) -> Result<()> {
    if options.training.workers == 1 {
        return worker::work(collector, security, |job, _| EmbankStore::open(job, security));
    }
    let mut workers = Children::default();
    for _ in 0..options.training.workers {
        workers.spawn(&mut launcher.worker(collector, options))?;
    }
    // Waiting for a child closes its input, which would end it.
    let _inputs: Vec<_> = workers.0.iter_mut().map(|worker| worker.stdin.take()).collect();
    let codes = workers.0.iter_mut().map(|worker| Ok(worker.wait()?.code())).collect::<Result<Vec<_>>>()?;
    ensure!(codes.iter().flatten().all(|&code| code == 0), "some workers failed");
    Ok(())
}

/// Starts servers and workers on this machine.
fn run_here(mut job: Job, options: &Options, launcher: &Launcher, security: &Security) -> Result<Report> {
    let servers = &options.servers;
    if !servers.no_memory_check && servers.peer.is_none() {
        memory::check(&job, servers)?;
    }
    network::isolate(launcher.embank().args(&launcher.arguments))?;
    let network = Network::build(servers.count, servers.link_mbit)?;
    let node = |kind: &str| {
        let mut command = launcher.embank();
        command.arg(kind).args(security_flags(options));
        command
    };
    let mut cluster = match servers.peer {
        None => Cluster::of_embank(servers, network, &node)?,
        Some(_) => Cluster::of_torch_rpc(servers, network, job.training.workers, &launcher.python())?,
    };
    job.address.clone_from(&cluster.address);

    let worker = |collector: &str| match servers.peer {
        None => launcher.worker(collector, options),
        Some(_) => {
            let mut command = peer_command(&launcher.python(), network);
            command.args(["worker", collector]);
            command
        }
    };
    let report = collect(&job, Some(&mut cluster), options, security, &worker).and_then(|record| {
        let server_peak_memory_bytes = Some(cluster.peak_memory_bytes());
        let report = if servers.peer.is_some() {
            let check = Check::of_totals(&record, cluster.stop_torch_rpc()?);
            Report::of(record, check)
        } else {
            examine(&job, record, &mut EmbankStore::open(&job, security)?)?
        };
        Ok(Report { server_peak_memory_bytes, bytes_counted_at: Some(network.describe()), ..report })
    });
    report.map_err(|error| anyhow!("{error:#}{}", cluster.deaths()))
}

/// Starts the workers, unless they come from elsewhere, and records their run.
fn collect(
    job: &Job,
    cluster: Option<&mut Cluster>,
    options: &Options,
    security: &Security,
    worker: &dyn Fn(&str) -> Command,
) -> Result<Record> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let mut workers = Children::default();
    runtime.block_on(async {
        let address = options.machines.listen.as_deref().unwrap_or("127.0.0.1:0");
        let listener = Listener::bind(address, &protocol::security_for(address, security)).await?;
        if options.machines.listen.is_none() {
            let address = listener.local_addr().to_string();
            (0..job.training.workers).try_for_each(|_| workers.spawn(&mut worker(&address)).map(drop))?;
        }
        let mut collector = tokio::select! {
            collector = Collector::gather(job, listener) => collector?,
            error = first_failure(&mut workers) => return Err(error),
        };
        collector.prepare().await?;
        collector.train(cluster).await
    })
}

/// A worker that fails before it joins would otherwise be waited for for ever.
async fn first_failure(workers: &mut Children) -> anyhow::Error {
    loop {
        tokio::time::sleep(Duration::from_millis(200)).await;
        let mut ends = workers.0.iter_mut().filter_map(|worker| worker.try_wait().ok().flatten());
        if let Some(status) = ends.find(|status| !status.success()) {
            return anyhow!("a worker ended with {status} before the run began");
        }
    }
}

fn examine(job: &Job, record: Record, table: &mut EmbankStore) -> Result<Report> {
    let check = Check::of_table(&record, table).context("cannot check the versions")?;
    let score = verify::score(job, job.final_clock(record.samples), |batch| Ok(table.read(batch)?.0))?;
    Ok(Report { score, ..Report::of(record, check) })
}

/// Passes this process's security flags on to a child.
fn security_flags(options: &Options) -> impl Iterator<Item = &OsStr> {
    let SecurityArgs { token_file, worker_token_file, tls_ca, tls_cert, tls_key, .. } = &options.security;
    let flags = ["--token-file", "--worker-token-file", "--tls-ca", "--tls-cert", "--tls-key"].into_iter();
    let files = flags.zip([token_file, worker_token_file, tls_ca, tls_cert, tls_key]);
    files.filter_map(|(flag, file)| Some([flag.as_ref(), file.as_ref()?.as_os_str()])).flatten()
}

fn setting(options: &Options) -> Setting {
    let Options { workload, training, servers, table, cache, .. } = options;
    Setting {
        system: servers.peer.map_or("embank".to_owned(), units::name_of),
        workload: workload.name(),
        seed: workload.seed,
        servers: if servers.peer == Some(Peer::Synchronous) { 0 } else { servers.count },
        workers: training.workers,
        batch: training.batch,
        dim: table.dim,
        filled: table.fill,
        cache_bytes: if servers.peer.is_none() { cache.settings().bytes } else { 0 },
        wire: if servers.peer.is_none() { cache.wire } else { embank_rows::Format::F32 }.to_string(),
        link_mbit: servers.link_mbit,
    }
}
