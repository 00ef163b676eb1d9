//! `embank init`.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use crate::flags::{ClusterArgs, ToleranceArgs};
use crate::print_line;

const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Create a new cluster on a coordinator and its empty servers
///
/// It waits for the coordinator, and for as many servers as that was given in --servers. It then places the shards,
/// and returns once they all serve. It refuses if the coordinator or any running server has a cluster already.
///
/// Run it once, by hand, and never from a start script. A cluster whose map is lost looks just like a new one
/// until one of its servers is back. `embank up` needs no such call.
///
/// Trainers that connect earlier wait for it. Until it has run, you can change --servers and --shards by
/// restarting the coordinators and then the servers.
#[derive(clap::Args)]
#[command(mut_arg("timeout", |flag| flag.default_value("60")))]
#[command(after_help = "\
Examples:
  embank init 127.0.0.1:7400
  embank init 127.0.0.1:7400 --tolerate 2                            any two machines may be lost
  embank init coordinator-0:7400,coordinator-1:7400 --timeout 600    while machines are still starting")]
pub(crate) struct Args {
    #[command(flatten)]
    cluster: ClusterArgs,
    #[command(flatten)]
    tolerance: ToleranceArgs,
}

pub(crate) fn run(Args { cluster, tolerance }: Args) -> Result<()> {
    let third_holder = tolerance.third_holder()?;
    let operator = cluster.operator()?;
    tolerance.init(&operator, third_holder)?;
    let created = Instant::now();
    loop {
        let status = operator.status()?;
        if status.redundant {
            let (shards, servers) = (status.shards.len(), status.servers.len());
            print_line(format!(
                "created cluster {}; shards: {shards}; servers: {servers}; losses tolerated: {}",
                status.cluster, status.tolerates_now
            ));
            return Ok(());
        }
        ensure!(
            created.elapsed() < cluster.timeout,
            "the cluster is created, but not every shard serves yet; `embank status {}` says why",
            cluster.address
        );
        std::thread::sleep(POLL_INTERVAL);
    }
}
