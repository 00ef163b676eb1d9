//! `embank coordinator`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use embank_link::SecurityArgs;
use embank_node::coordinator::{CoordinatorConfig, MapLocation};

use crate::flags::{EtcdArgs, ListenArgs, NewClusterArgs};
use crate::shutdown::{ShutdownArgs, print_ready};

/// Run a coordinator, which watches the servers and keeps the cluster's map
///
/// Workers and operators connect to it first. It is off the data path: training goes on while it is down,
/// and only failover waits. It never creates a cluster by itself: for a new one, run `embank init` once.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  embank coordinator --data ./map --listen 127.0.0.1:7400 --servers 3 --shards 12
  embank coordinator --etcd https://etcd:2379 --etcd-ca etcd.pem --servers 120 --shards 480 \\
      --listen 0.0.0.0:7400 --token-file token --tls-ca ca.pem --tls-cert node.pem --tls-key node.key")]
pub(crate) struct Args {
    /// Keep the map in this folder, for a cluster with one coordinator and no etcd
    #[arg(long, env = "EMBANK_DATA", value_name = "DIR")]
    data: Option<PathBuf>,
    // Off by default: see `Args` in crates/cli/src/up.rs.
    /// Tell clients that the cluster ends with a program. For `embank.local`
    #[arg(long, hide = true, action = clap::ArgAction::Set, default_value_t = false)]
    local: bool,
    #[command(flatten)]
    new_cluster: NewClusterArgs,
    #[command(flatten)]
    listen: ListenArgs,
    #[command(flatten)]
    etcd: EtcdArgs,
    #[command(flatten)]
    security: SecurityArgs,
    #[command(flatten)]
    shutdown: ShutdownArgs,
}

pub(crate) fn run(args: Args) -> Result<()> {
    let map_location = match args.etcd.etcd.is_empty() {
        true => {
            MapLocation::Folder(args.data.context("say where to keep the map: --data DIR or --etcd URLS")?)
        }
        false => MapLocation::Etcd(args.etcd.load(args.security.insecure)?),
    };
    let (new_cluster, addresses) = ((&args.new_cluster).into(), args.listen.into());
    let settings = CoordinatorConfig {
        map_location,
        new_cluster,
        addresses,
        security: args.security.load()?,
        is_local: args.local,
    };
    args.shutdown.run(async |run_state| embank_node::coordinator::run(settings, run_state, print_ready).await)
}
