//! `embank up`: a whole cluster on this machine, as child processes.

use std::ffi::OsString;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use embank_admin::{Operator, Options};
use embank_link::SecurityArgs;
use embank_node::coordinator::NewClusterConfig;
use embank_node::{LockedDir, RunState, RunStateReceiver, run_state_reaches};
use embank_wire::ThirdRole;
use embank_wire::status::{ServerCondition, ServerStatus, ShardCondition, ShardStatus, Status};

use crate::Respawn;
use crate::children::{Children, Flags};
use crate::flags::{EtcdArgs, NewClusterArgs, ToleranceArgs};
use crate::logs::LogArgs;
use crate::server::ResourceArgs;
use crate::shutdown::{ShutdownArgs, print_ready};

/// Holds the cluster's last address, and marks the folder as one of this command's.
const ADDRESS_FILE: &str = "address";
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Longer than a shard looks lost while its servers settle in.
const STUCK_AFTER: Duration = Duration::from_secs(2);
const NOTICE_INTERVAL: Duration = Duration::from_secs(5);

/// Run a whole cluster on this machine, until Ctrl-C
///
/// Prints "ready ADDRESS" once every shard serves. Run it again on the same folder to carry on, at the same
/// address. Each server counts as a machine of its own, and one that dies is not restarted. Logs are in
/// DIR/logs.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  embank up --servers 4 --shards 8 --data ./cluster
  embank up --servers 6 --data ./cluster --tolerate 2
  embank up --servers 4 --data ./cluster --etcd http://127.0.0.1:2379 --coordinators 2")]
pub(crate) struct Args {
    /// The folder for all the cluster's data
    #[arg(long, env = "EMBANK_DATA", value_name = "DIR")]
    data: PathBuf,
    /// Where the coordinator listens. The other nodes take free ports on the same host [default: 127.0.0.1:0]
    #[arg(long, env = "EMBANK_LISTEN", value_name = "HOST:PORT")]
    listen: Option<String>,
    /// The name by which other machines reach this one
    #[arg(long, env = "EMBANK_ADVERTISE", value_name = "HOST")]
    advertise: Option<String>,
    /// How many coordinators to run. More than one needs --etcd
    #[arg(long, default_value_t = 1, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=9))]
    coordinators: u32,
    // Off by default, so that "ready" means that every shard serves. Only `embank.local` turns it on, and so
    // does not hang on a damaged folder, nor do jobs that are closed after its end. Gain not measured. Journal:
    // journal/bugs/cluster/local-hangs-on-a-damaged-folder.md and journal/bugs/jobs/ranks-outlived-a-local-cluster.md.
    /// Print "ready" also if some shards cannot serve until a person acts. For `embank.local`, which has no other way to
    /// give out the address. Clients are told that the cluster ends with a program
    #[arg(long, hide = true)]
    local: bool,
    #[command(flatten)]
    new_cluster: NewClusterArgs,
    #[command(flatten)]
    tolerance: ToleranceArgs,
    #[command(flatten)]
    resources: ResourceArgs,
    #[command(flatten)]
    etcd: EtcdArgs,
    #[command(flatten)]
    security: SecurityArgs,
    #[command(flatten)]
    shutdown: ShutdownArgs,
}

pub(crate) fn run(args: Args, respawn: &Respawn, logs: LogArgs) -> Result<()> {
    ensure!(args.coordinators == 1 || !args.etcd.etcd.is_empty(), "several coordinators need --etcd");
    args.tolerance.third_holder()?;
    let folder = LockedDir::open(&args.data, ADDRESS_FILE)?.with_spare();
    let last_address = folder.read(ADDRESS_FILE)?.unwrap_or_default();
    folder.replace(ADDRESS_FILE, &last_address)?;
    args.shutdown.run(async |run_state: RunStateReceiver| {
        let mut children = Children::new(respawn, folder.path().join("logs"), args.common_flags(logs))?;
        let outcome = tokio::select! {
            failure = args.supervise(&folder, &last_address, &mut children) => failure,
            () = run_state_reaches(&run_state, RunState::HandOver) => Ok(()),
        };
        children.stop().await;
        outcome
    })
}

impl Args {
    /// Returns only if the cluster cannot be started.
    async fn supervise(
        &self,
        folder: &LockedDir,
        last_address: &[u8],
        children: &mut Children,
    ) -> Result<()> {
        let last_address = String::from_utf8_lossy(last_address);
        let mut last_ports = last_address.trim().split(',').map(|one| one.rsplit(':').next()?.parse().ok());
        for number in 0..self.coordinators {
            let name =
                if self.coordinators == 1 { "coordinator".into() } else { format!("coordinator-{number}") };
            let flags = self.coordinator_flags(number, last_ports.next().flatten());
            children.spawn("coordinator", &name, flags.with("data", folder.path().join(&name)))?;
        }
        let address = children.addresses().await?.join(",");
        folder.replace(ADDRESS_FILE, format!("{address}\n").as_bytes())?;

        // Any server of an earlier run may hold shards, whatever the flags say now.
        let has_run = |number: &u32| folder.path().join(format!("server-{number}")).exists();
        let asked_for = NewClusterConfig::from(&self.new_cluster).servers();
        let servers = (0..2048).rfind(has_run).map_or(0, |last| last + 1).max(asked_for);
        ensure!(
            servers >= 3 || self.tolerance.third_holder()?.is_none(),
            "three holders of each shard need --servers 3 or more"
        );
        for name in (0..servers).map(|number| format!("server-{number}")) {
            let flags = Flags::default()
                .with("data", folder.path().join(&name))
                .with("coordinator", &address)
                .with("listen", format!("{}:0", self.host()))
                .with("machine", &name)
                .with("memory", self.resources.memory(servers).to_string())
                .with("threads", self.resources.threads(servers).to_string())
                .with_any("checkpoint-root", &self.resources.checkpoint_root)
                .with("min-in-memory", self.resources.min_in_memory.to_string())
                .with("copy-rate", self.resources.copy_rate.to_string())
                .with("log-share", self.resources.log_share.to_string())
                .with("max-replay", self.resources.max_replay.to_string())
                .with("disk-reserve", self.resources.disk_reserve.to_string());
            children.spawn("server", &name, flags)?;
        }
        children.addresses().await?;
        let own = (0..servers).map(|number| folder.path().join(format!("server-{number}")).canonicalize());
        let own = Vec::from_iter(own.flatten().map(|path| path.display().to_string()));
        self.wait_until_serving(&address, &own, children).await?;
        print_ready(&address);

        loop {
            tokio::time::sleep(POLL_INTERVAL * 5).await;
            while let Some(exit) = children.next_exit() {
                tracing::warn!("{exit}");
            }
        }
    }

    async fn wait_until_serving(
        &self,
        address: &str,
        own_folders: &[String],
        children: &mut Children,
    ) -> Result<()> {
        let options =
            Options { timeout: NOTICE_INTERVAL, security: self.security.load()?, ..Options::default() };
        let (mut last_notice, mut last_hope) = (Instant::now(), Instant::now());
        let (mut is_new, tolerance, third_holder) = (false, self.tolerance, self.tolerance.third_holder()?);
        loop {
            if let Some(exit) = children.next_exit() {
                bail!(exit);
            }
            let (coordinators, options, owns_store) =
                (address.to_owned(), options.clone(), self.etcd.etcd.is_empty());
            let check = move || {
                let operator = Operator::new(&coordinators, options)?;
                let status = operator.status()?;
                if is_new && !status.initialized {
                    tolerance.init(&operator, third_holder)?;
                }
                // The map's one store and all the servers are in our folder, so there is nothing to ask a person.
                if owns_store && status.trouble.is_some() && operator.rewrite_map(Vec::new()).unwrap_or(false)
                {
                    tracing::warn!(
                        "the coordinator's map was lost or old, and has been rebuilt from the servers'"
                    );
                }
                Ok(status)
            };
            let status = match tokio::task::spawn_blocking(check).await? {
                Err(error @ embank_admin::Error::Unavailable(_)) => {
                    tracing::info!(%error, "still waiting for the cluster");
                    continue;
                }
                answer => answer?,
            };
            let have_reported = have_reported(&status, own_folders, children);
            ensure!(
                !(have_reported && status.initialized) || tolerance.agree_with(status.third_holder)?,
                "this cluster is set to tolerate {} with {} full copies: leave --tolerate and --full-copies out, and change that with \
                 `embank tolerate` once it runs",
                status.tolerate,
                2 + u32::from(status.third_holder == Some(ThirdRole::Copy))
            );
            // A server that has a cluster's map never reports under a blank one.
            is_new = have_reported && !status.initialized;
            let waiting = Vec::from_iter(status.shards.iter().filter(|shard| !serves(&status, shard)));
            if have_reported && waiting.is_empty() {
                return Ok(());
            }
            if !have_reported || !waiting.iter().all(|shard| is_stuck(&status, shard)) {
                last_hope = Instant::now();
            } else if self.local && last_hope.elapsed() >= STUCK_AFTER {
                return Ok(());
            }
            if last_notice.elapsed() >= NOTICE_INTERVAL {
                tracing::info!("not every shard serves yet; `embank status {address}` says why");
                last_notice = Instant::now();
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    fn host(&self) -> &str {
        self.listen.as_deref().map_or("127.0.0.1", |listen| listen.rsplit_once(':').map_or(listen, |it| it.0))
    }

    fn coordinator_flags(&self, number: u32, last_port: Option<u16>) -> Flags {
        let host = self.host();
        let is_free = |port: &u16| std::net::TcpListener::bind(format!("{host}:{port}")).is_ok();
        let chosen = self.listen.clone().filter(|listen| number == 0 && !listen.ends_with(":0"));
        let listen = chosen.unwrap_or_else(|| format!("{host}:{}", last_port.filter(is_free).unwrap_or(0)));
        let (new_cluster, etcd) = (&self.new_cluster, &self.etcd);
        Flags::default()
            .with("listen", listen)
            .with_any("local", self.local.then_some("true"))
            .with("servers", NewClusterConfig::from(new_cluster).servers().to_string())
            .with_any("shards", new_cluster.shards.map(|shards| shards.to_string()))
            .with_any("durability", &new_cluster.durability)
            .with_any("failure-timeout", new_cluster.failure_timeout.map(|it| it.as_secs_f64().to_string()))
            .with_any("etcd", &etcd.etcd)
            .with("etcd-prefix", &etcd.etcd_prefix)
            .with_any("etcd-user", &etcd.etcd_user)
            .with_any("etcd-password-file", &etcd.etcd_password_file)
            .with_any("etcd-ca", &etcd.etcd_ca)
            .with_any("etcd-cert", &etcd.etcd_cert)
            .with_any("etcd-key", &etcd.etcd_key)
    }

    fn common_flags(&self, logs: LogArgs) -> Flags {
        Flags(logs.flags().map(OsString::from).into())
            .with_any("advertise", &self.advertise)
            .with_security(&self.security)
    }
}

/// The map of an earlier run shows healthy shards too, until this run's servers have replaced that run's.
fn have_reported(status: &Status, own_folders: &[String], children: &Children) -> bool {
    // A server on another machine may have the same process id as one of ours.
    let is_ours = |server: &ServerStatus, pid| server.pid == pid && own_folders.contains(&server.data);
    children.pids("server").all(|pid| status.servers.iter().any(|it| it.usage.is_some() && is_ours(it, pid)))
}

/// Whether a shard serves from servers that report, be they ours or others, and has all the copies that it can get.
fn serves(status: &Status, shard: &ShardStatus) -> bool {
    let reports = |id| status.servers.iter().any(|server| server.id == id && server.usage.is_some());
    matches!(shard.state, ShardCondition::Healthy | ShardCondition::Moving | ShardCondition::Degraded)
        && shard.in_sync.iter().all(|&id| reports(id))
}

/// Whether a shard waits for a person: to accept a loss, mend the map or start a second server.
fn is_stuck(status: &Status, shard: &ShardStatus) -> bool {
    let running = status.servers.iter().filter(|server| server.state != ServerCondition::Dead).count();
    shard.state == ShardCondition::Lost
        || status.trouble.is_some()
        || (running < 2 && status.servers.len() > running)
}
