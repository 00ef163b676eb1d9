//! One run from its flags to its report.

use std::ffi::OsString;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use clap::Parser;
use embank_cli::{Flags, Respawn};
use embank_client::agent::{AgentCommand, Credentials};
use embank_link::{Listener, Security};

use crate::cluster::{Cluster, peer_command};
use crate::collector::Collector;
use crate::interface::Store;
use crate::job::Job;
use crate::network::{self, Machine, Network};
use crate::options::{Options, Peer};
use crate::processes::{HOST_NAME, Processes};
use crate::protocol::Examination;
use crate::record::Record;
use crate::report::{Report, Setting};
use crate::store::EmbankStore;
use crate::verify::{self, Check};
use crate::wire::Wire;
use crate::{memory, protocol, synchronous, units, worker};

/// How to start the other processes of a run.
struct Launcher {
    bench: Respawn,
    embank: Respawn,
    /// This run's own command line, without the program's name.
    arguments: Vec<OsString>,
}

impl Launcher {
    fn python(&self) -> PathBuf {
        if self.bench.args.is_empty() { "python3".into() } else { self.bench.program.clone() }
    }

    fn worker(&self, collector: &str, options: &Options) -> Command {
        let mut command = self.bench.command();
        command.args(["--join", collector, "--workers", "1"]);
        command.args(Flags::default().with_any("embank", &options.embank).with_security(&options.security).0);
        command
    }
}

/// Runs the command in `args`, which begin with the program's name, and returns its exit code.
/// `bench` is how to start this program again.
pub fn run(args: impl IntoIterator<Item = OsString>, bench: Respawn) -> u8 {
    let args: Vec<_> = args.into_iter().collect();
    let options = match Options::try_parse_from(&args) {
        Ok(options) => options,
        Err(usage) => {
            let _ = usage.print();
            return usage.exit_code() as u8;
        }
    };
    options.logs.start();
    let embank = Respawn { program: options.embank[0].clone().into(), args: options.embank[1..].to_vec() };
    let launcher = Launcher { bench, embank, arguments: args[1..].to_vec() };
    measure(&options, &launcher).inspect_err(|error| options.logs.report(error)).is_err().into()
}

/// Does the run and prints its report. A failed check of the updates is an error.
fn measure(options: &Options, launcher: &Launcher) -> Result<()> {
    embank_node::host::allow_many_connections();
    let security = options.security.load()?;
    if let Some(collector) = &options.machines.join {
        return join(collector, options, launcher, &security);
    }
    let mut job = Job::new(options)?;
    let mut setting = setting(options, &job);
    let report = match (options.servers.peer, &options.machines.cluster) {
        (Some(Peer::Synchronous), _) => synchronous::run(&job)?,
        _ if options.training.free_rows && options.machines.listen.is_some() => {
            let worker = |collector: &str| launcher.worker(collector, options);
            Report::of(collect(&job, None, options, &security, &worker)?, Check::default())
        }
        (_, Some(address)) if !options.training.free_rows => {
            job.address.clone_from(address);
            let mut table = EmbankStore::create(&mut job, &security)?;
            let record =
                collect(&job, None, options, &security, &|collector| launcher.worker(collector, options));
            let report = record.and_then(|record| examine(&job, record, &mut table));
            let cleaned_up = table.servers().and_then(|servers| table.drop_table().map(|()| servers));
            let report = report?;
            (setting.servers, setting.tolerate) = cleaned_up?;
            report
        }
        _ => run_here(job, options, launcher, &security)?,
    };

    let report = report.with_setting(setting);
    if options.json {
        println!("{}", serde_json::to_string(&report)?);
    } else {
        print!("{report}");
    }
    ensure!(report.verified, "the updates do not add up: {}", report.check);
    Ok(())
}

/// Lends workers to a run that is collected elsewhere.
fn join(collector: &str, options: &Options, launcher: &Launcher, security: &Security) -> Result<()> {
    if options.training.workers == 1 {
        let embank_link::SecurityArgs { token_file, tls_ca, .. } = options.security.clone();
        let credentials = Credentials { token_file, tls_ca, ..Credentials::default() };
        let agent = AgentCommand { command: options.embank.clone(), credentials };
        return worker::work_with_all_reduce(collector, security, |job, index, all_reduce| {
            EmbankStore::join(job, index, all_reduce, &agent, security)
        });
    }
    let mut workers = Processes::default();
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
    if !servers.no_memory_check && servers.peer.is_none() && !job.training.free_rows {
        memory::check(&job, servers)?;
    }
    network::isolate(launcher.bench.command().args(&launcher.arguments))?;
    let network = Network::build(servers, job.training.hosts)?;
    let mut cluster = Cluster::new(servers, network, &launcher.embank, &options.security)?;
    match servers.peer {
        None if job.training.free_rows => {}
        None => cluster.start_embank(servers, &options.security)?,
        Some(_) => cluster.start_torch_rpc(servers, job.training.workers, &launcher.python())?,
    }
    job.address.clone_from(&cluster.address);

    let worker = |collector: &str| match servers.peer {
        None => launcher.worker(collector, options),
        Some(_) => {
            let mut command = peer_command(&launcher.python(), network);
            command.args(["worker", collector]);
            command
        }
    };
    let report = collect(&job, Some(&cluster), options, security, &worker).and_then(|mut record| {
        let server_peak_memory_bytes = Some(cluster.peak_memory_bytes());
        let report = if let Some(Examination { updates_applied, digest, score }) = record.examination.take() {
            let check = Check::of_totals(&record, updates_applied);
            Report { digest, score, ..Report::of(record, check) }
        } else if job.training.free_rows {
            Report::of(record, Check::default())
        } else {
            examine(&job, record, &mut EmbankStore::open(&job, security)?)?
        };
        Ok(Report { server_peak_memory_bytes, bytes_counted_at: Some(network.describe()), ..report })
    });
    report.map_err(|error| anyhow!("{error:#}{}", cluster.exits()))
}

/// Starts the workers, unless they come from elsewhere, and records their run.
fn collect(
    job: &Job,
    cluster: Option<&Cluster>,
    options: &Options,
    security: &Security,
    worker: &dyn Fn(&str) -> Command,
) -> Result<Record> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let mut workers = Processes::default();
    runtime.block_on(async {
        let network = cluster.map_or(Network::Shared, |cluster| cluster.network);
        let address =
            options.machines.listen.clone().unwrap_or_else(|| format!("{}:0", network.hub_address()));
        let listener = Listener::bind(&address, &protocol::security_for(&address, security)?).await?;
        if options.machines.listen.is_none() {
            for index in 0..job.training.workers {
                let mut command = worker(&listener.local_addr().to_string());
                if let Some(host) = job.host_of(index).map(Machine::Host) {
                    command = network.run_on(host, command);
                    command.env(HOST_NAME, host.to_string());
                }
                workers.spawn(&mut command)?;
            }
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
async fn first_failure(workers: &mut Processes) -> anyhow::Error {
    loop {
        tokio::time::sleep(Duration::from_millis(200)).await;
        let mut ends = workers.0.iter_mut().filter_map(|worker| worker.try_wait().ok().flatten());
        if let Some(status) = ends.find(|status| !status.success()) {
            return anyhow!("a worker ended with {status} before the run began");
        }
    }
}

fn examine(job: &Job, record: Record, table: &mut EmbankStore) -> Result<Report> {
    let check = Check::of_table(job, &record, table).context("cannot check the updates")?;
    let score = verify::score(job, job.final_clock(record.samples), |batch| table.read_values(batch))?;
    let digest = verify::digest(&record.expected.ids(), |batch| table.read_values(batch))?;
    Ok(Report { digest, score, ..Report::of(record, check) })
}

fn setting(options: &Options, job: &Job) -> Setting {
    let Options { workload, training, servers, table, cache, .. } = options;
    Setting {
        system: servers
            .peer
            .map_or(if training.free_rows { "free rows" } else { "embank" }.to_owned(), units::name_of),
        workload: workload.name(),
        seed: workload.seed,
        servers: if servers.peer == Some(Peer::Synchronous) || training.free_rows {
            0
        } else {
            servers.count
        },
        tolerate: (servers.peer.is_none() && !training.free_rows).then_some(servers.tolerate),
        workers: training.workers,
        hosts: training.hosts,
        caches: job.caches(),
        steps: job.steps(None).filter(|_| workload.trace.is_none()).or(training.steps),
        batch: training.batch,
        dim: table.dim,
        lr: job.spec().optimizer.lr(),
        slack: servers.peer.is_none().then(|| table.staleness().slack_under(&job.spec().optimizer)),
        barrier: training.barrier || servers.peer == Some(Peer::Synchronous),
        stride: table.stride,
        no_ramp: table.no_ramp,
        filled: table.fill,
        cache_bytes: if servers.peer.is_none() { cache.settings().bytes } else { 0 },
        wire: if servers.peer == Some(Peer::Synchronous) { Wire::F32 } else { job.wire() }.to_string(),
        link_mbit: servers.link_mbit,
    }
}
