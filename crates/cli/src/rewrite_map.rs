//! `embank rewrite-map`.

use anyhow::Result;

use crate::flags::ClusterArgs;
use crate::print_line;

/// Write the running servers' map back into an etcd that was emptied or restored from a backup
///
/// Coordinators do not follow a store that has gone back in time, so training goes on but failover does not.
/// This mends that, and loses nothing. It needs every server that was running then to be running still, since
/// any of them may have seen the newest map: restart none before it. If etcd was emptied, do not restart the
/// coordinators before it either.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  embank status 127.0.0.1:7400         says when it is needed
  embank rewrite-map 127.0.0.1:7400")]
pub(crate) struct Args {
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub(crate) fn run(args: Args) -> Result<()> {
    args.cluster.operator()?.rewrite_map()?;
    print_line("the store holds the newest map");
    Ok(())
}
