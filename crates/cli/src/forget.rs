//! `embank forget`.

use anyhow::Result;
use embank_wire::ServerId;
use embank_wire::status::ShardCondition;

use crate::flags::ClusterArgs;
use crate::print_line;

/// Stop waiting for a dead server whose machine will never return
///
/// After a power cut, a shard waits for all its servers, since any may have come back with an old disk. This
/// command vouches for the disks of those that are back. The shard then serves again, in the same history, and
/// running trainers carry on. A disk that is damaged, or that lacks updates which the cluster had on record a
/// minute before the cut, is still refused: that needs `embank accept-loss`.
///
/// Nothing is deleted. If the server does return and is shown as drained, `embank drain --undo` puts it back to work.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  embank status 127.0.0.1:7400      says which servers are dead
  embank forget 127.0.0.1:7400 3")]
pub(crate) struct Args {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// The server's id, as `embank status` shows it
    #[arg(help_heading = None)]
    server: u32,
}

pub(crate) fn run(Args { cluster, server }: Args) -> Result<()> {
    let operator = cluster.operator()?;
    operator.forget(ServerId(server))?;
    print_line(format_args!("server {server} is forgotten"));
    for shard in operator.status()?.shards.iter().filter(|shard| shard.state == ShardCondition::Lost) {
        print_line(format_args!(
            "shard {} is still lost: no running server has a copy that can be trusted",
            shard.id
        ));
    }
    Ok(())
}
