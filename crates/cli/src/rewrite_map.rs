//! `embank rewrite-map`.

use anyhow::Result;
use embank_wire::ServerId;

use crate::flags::ClusterArgs;
use crate::print_line;

/// Write the servers' map back into a store that was emptied or restored from a backup
///
/// Every server saves the cluster's map, so a coordinator notices when etcd, or its own folder, has lost the map
/// or holds an old one. It then changes nothing: servers that kept running go on serving, but failover and
/// restarted servers wait. This command ends the wait, and loses nothing. Start every server first, since any of
/// them may have the newest map.
///
/// Check first that the coordinator was not simply given the wrong --data, --etcd or --etcd-prefix. A cluster
/// must never have its map in two stores.
///
/// To start a new cluster instead, start the servers on empty folders, and then restart the coordinators.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  embank status 127.0.0.1:7400                     says when it is needed
  embank rewrite-map 127.0.0.1:7400
  embank rewrite-map 127.0.0.1:7400 --without 3    if server 3 is gone for good")]
pub(crate) struct Args {
    // Off by default. Gain: the map can be written back although some servers are missing. Not measured.
    // Why off: a missing server may have the newest map.
    // Turn on: for a server that is gone for good.
    // Journal: journal/design/lost-map.md covers the command, but not this flag.
    /// Do not wait for these servers. One that returns with a newer map than the others had is refused
    #[arg(long, value_name = "IDS", value_delimiter = ',')]
    without: Vec<u32>,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub(crate) fn run(args: Args) -> Result<()> {
    let was_needed =
        args.cluster.operator()?.rewrite_map(args.without.into_iter().map(ServerId).collect())?;
    print_line(match was_needed {
        true => "wrote the servers' newest map into the store",
        false => "nothing was written: no running server has a newer map than the store",
    });
    Ok(())
}
