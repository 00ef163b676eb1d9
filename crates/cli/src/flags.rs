//! Groups of flags that several commands share.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use embank_admin::{Operator, Options};
use embank_link::{Security, SecurityArgs};
use embank_node::Addresses;
use embank_node::coordinator::{EtcdConfig, NewClusterConfig};
use embank_placement::Durability;
use embank_wire::{Namespace, ThirdRole};

/// The cluster that an operator's command is about.
#[derive(clap::Args)]
pub(crate) struct ClusterArgs {
    /// A coordinator's HOST:PORT, or several with commas
    pub address: String,
    /// How long to keep trying while the cluster does not answer
    #[arg(long, env = "EMBANK_TIMEOUT", default_value = "10", value_name = "SECONDS", value_parser = seconds)]
    pub timeout: Duration,
    /// Act on this namespace and those below it, and call tables by their names there
    #[arg(long, default_value = "/", value_name = "NAMESPACE")]
    pub namespace: Namespace,
    #[command(flatten)]
    pub security: SecurityArgs,
}

impl ClusterArgs {
    pub(crate) fn load_security(&self) -> Result<Security> {
        Ok(self.security.load()?.in_namespace(self.namespace.clone()))
    }

    pub(crate) fn operator(&self) -> Result<Operator> {
        let options =
            Options { timeout: self.timeout, security: self.load_security()?, ..Options::default() };
        Ok(Operator::new(&self.address, options)?)
    }
}

/// Where a node listens.
#[derive(clap::Args)]
#[command(next_help_heading = "Network")]
pub(crate) struct ListenArgs {
    /// Where to listen. Port 0 takes any free one
    #[arg(long, env = "EMBANK_LISTEN", default_value = "127.0.0.1:0", value_name = "HOST:PORT")]
    listen: String,
    /// What others should dial [default: the address listened on; for 0.0.0.0, the host's name]
    #[arg(long, env = "EMBANK_ADVERTISE", value_name = "HOST[:PORT]")]
    advertise: Option<String>,
    /// Where to serve /metrics, /healthz and /readyz, over plain HTTP [default: a free port beside --listen]
    #[arg(long, env = "EMBANK_METRICS_LISTEN", value_name = "HOST:PORT")]
    metrics_listen: Option<String>,
}

impl From<ListenArgs> for Addresses {
    fn from(ListenArgs { listen, advertise, metrics_listen }: ListenArgs) -> Addresses {
        Addresses { listen, advertise, metrics_listen }
    }
}

/// What is fixed when a cluster is created.
#[derive(clap::Args)]
#[command(next_help_heading = "A new cluster")]
pub(crate) struct NewClusterArgs {
    /// How many servers it starts with; more can join later. With 1, it keeps a single copy of each shard
    /// [default: 2]
    #[arg(long, env = "EMBANK_SERVERS", value_name = "N")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=2048))]
    pub servers: Option<u32>,
    /// How many shards, for good. Each uses about one core at most [default: four for each server]
    #[arg(long, env = "EMBANK_SHARDS", value_name = "N", value_parser = clap::value_parser!(u32).range(1..=4096))]
    pub shards: Option<u32>,
    // `memory` is off by default: see `Durability::Memory` in crates/placement/src/map/settings.rs.
    /// Acknowledge once all copies are on `disk`, or in `memory`. With `memory`, a shard whose servers
    /// all crash stays down until an operator accepts the loss [default: disk]
    #[arg(long, env = "EMBANK_DURABILITY", value_name = "WHERE", value_parser = ["disk", "memory"])]
    #[arg(hide_possible_values = true)]
    pub durability: Option<String>,
    /// How long a server may be silent before it is replaced [default: 1]
    #[arg(long, env = "EMBANK_FAILURE_TIMEOUT", value_name = "SECONDS", value_parser = failure_timeout)]
    pub failure_timeout: Option<Duration>,
}

impl From<&NewClusterArgs> for NewClusterConfig {
    fn from(args: &NewClusterArgs) -> NewClusterConfig {
        let durability = |name| if name == "memory" { Durability::Memory } else { Durability::Disk };
        NewClusterConfig {
            servers: args.servers,
            shards: args.shards,
            durability: args.durability.as_deref().map(durability),
            failure_timeout: args.failure_timeout,
        }
    }
}

/// How many machines may be lost.
#[derive(Clone, Copy, clap::Args)]
#[command(next_help_heading = "A new cluster")]
pub(crate) struct ToleranceArgs {
    // 2 is off by default on fewer than twelve machines. Gain: no shard is lost when two machines are. Why off: a third
    // holder takes half as much disk again. Turn on: wherever a restore costs more than that.
    // Journal: journal/design/third-holder.md.
    /// How many machines may be lost at once without losing data: 1 or 2. `embank tolerate` changes it later
    /// [default: 2 on twelve machines or more, and else 1]
    #[arg(long, env = "EMBANK_TOLERATE", value_name = "N", value_parser = clap::value_parser!(u32).range(1..=2))]
    tolerate: Option<u32>,
    /// How many servers keep each shard's rows in memory: 2, or 3 to fail over at once after two losses. With 2, a
    /// third holder keeps only files [default: 2]
    #[arg(long, env = "EMBANK_FULL_COPIES", value_name = "N", value_parser = clap::value_parser!(u32).range(2..=3))]
    full_copies: Option<u32>,
}

impl ToleranceArgs {
    /// Whether the flags settle on a third holder, or on none. Two full copies alone do not.
    fn is_given(&self) -> bool {
        self.tolerate.is_some() || self.full_copies == Some(3)
    }

    pub fn third_holder(&self) -> Result<Option<ThirdRole>> {
        third_holder(self.tolerate, self.full_copies)
    }

    /// Whether the flags hold for a cluster that exists with this third holder.
    pub fn agree_with(&self, existing: Option<ThirdRole>) -> Result<bool> {
        Ok(match self.is_given() {
            true => existing == self.third_holder()?,
            false => self.full_copies.is_none() || existing != Some(ThirdRole::Copy),
        })
    }

    /// Creates the cluster.
    pub fn init(&self, operator: &Operator, third_holder: Option<ThirdRole>) -> embank_admin::Result<()> {
        match self.is_given() {
            true => operator.init(third_holder),
            false => operator.init_by_size(),
        }
    }
}

/// The third holder that it takes to `tolerate` so many losses with so many `full_copies`.
pub(crate) fn third_holder(tolerate: Option<u32>, full_copies: Option<u32>) -> Result<Option<ThirdRole>> {
    match (tolerate, full_copies) {
        (Some(1), Some(3)) => {
            bail!("three full copies tolerate two losses: ask for 2, or leave --full-copies out")
        }
        (_, Some(3)) => Ok(Some(ThirdRole::Copy)),
        (Some(2), _) => Ok(Some(ThirdRole::Archive)),
        _ => Ok(None),
    }
}

/// How to reach etcd. There is no flag for the password, since command lines are public.
#[derive(clap::Args)]
#[command(next_help_heading = "etcd")]
pub(crate) struct EtcdArgs {
    // Off by default. Gain: several coordinators, so that failover outlives one of them. That is not
    // measured. With 120 servers, the longest step when one was killed took 1.31 s with etcd and 1.15 s with
    // a file (one run each).
    // Why off: a laptop must not need a second program.
    // Turn on: for a cluster of several machines.
    // Journal: journal/design/control-plane.md.
    /// Keep the map in etcd, so that several coordinators can run: its client URLs, with commas
    #[arg(long, env = "EMBANK_ETCD", value_name = "URLS", value_delimiter = ',')]
    pub etcd: Vec<String>,
    /// What this cluster's keys begin with
    #[arg(long, env = "EMBANK_ETCD_PREFIX", default_value = "/embank", value_name = "PREFIX")]
    pub etcd_prefix: String,
    // Off by default. Gain: access to an etcd that asks for a login. Not measured.
    // Why off: it needs an account in etcd.
    // Turn on: if yours asks for one. Beyond loopback, give `--etcd-ca` too.
    // Journal: journal/bugs/cluster/etcd-password-in-the-clear.md.
    /// The user to log in as, whose password is in EMBANK_ETCD_PASSWORD or --etcd-password-file
    #[arg(long, env = "EMBANK_ETCD_USER", value_name = "NAME")]
    pub etcd_user: Option<String>,
    /// A file with that user's password
    #[arg(long, env = "EMBANK_ETCD_PASSWORD_FILE", value_name = "FILE", requires = "etcd_user")]
    pub etcd_password_file: Option<PathBuf>,
    // TLS to etcd is off by default. Gain: the map and the password do not travel in the clear. Not measured.
    // Why off: it needs the authority of your etcd.
    // Turn on: if etcd is on another machine. Add `--etcd-cert` and `--etcd-key` if it asks for a client
    // certificate.
    // Journal: journal/design/control-plane.md, journal/bugs/cluster/etcd-password-in-the-clear.md.
    /// The PEM certificate of the authority that signed etcd's. Turns TLS on
    #[arg(long, env = "EMBANK_ETCD_CA", value_name = "FILE")]
    pub etcd_ca: Option<PathBuf>,
    /// A PEM client certificate to show to etcd
    #[arg(long, env = "EMBANK_ETCD_CERT", value_name = "FILE", requires_all = ["etcd_key", "etcd_ca"])]
    pub etcd_cert: Option<PathBuf>,
    /// The PEM private key of that certificate
    #[arg(long, env = "EMBANK_ETCD_KEY", value_name = "FILE", requires = "etcd_cert")]
    pub etcd_key: Option<PathBuf>,
}

impl EtcdArgs {
    pub(crate) fn load(self, insecure: bool) -> Result<EtcdConfig> {
        let password = || match &self.etcd_password_file {
            Some(file) => {
                std::fs::read_to_string(file).with_context(|| format!("cannot read {}", file.display()))
            }
            None => (std::env::var("EMBANK_ETCD_PASSWORD").ok())
                .context("--etcd-user needs EMBANK_ETCD_PASSWORD or --etcd-password-file"),
        };
        let login = |user| {
            anyhow::Ok((
                user,
                password()?.trim_start_matches('\u{feff}').trim_end_matches(['\r', '\n']).to_owned(),
            ))
        };
        Ok(EtcdConfig {
            login: self.etcd_user.clone().map(login).transpose()?,
            urls: self.etcd,
            prefix: self.etcd_prefix,
            authority: self.etcd_ca,
            identity: self.etcd_cert.zip(self.etcd_key),
            insecure,
        })
    }
}

/// Reads a number of seconds.
pub fn seconds(text: &str) -> Result<Duration, String> {
    let duration =
        text.trim_end_matches('s').parse().ok().and_then(|it| Duration::try_from_secs_f64(it).ok());
    duration.ok_or_else(|| "expected a number of seconds, such as 2.5".into())
}

fn failure_timeout(text: &str) -> Result<Duration, String> {
    let sensible = Duration::from_millis(100)..=Duration::from_secs(600);
    Some(seconds(text)?)
        .filter(|it| sensible.contains(it))
        .ok_or_else(|| "expected 0.1 to 600 seconds".into())
}
