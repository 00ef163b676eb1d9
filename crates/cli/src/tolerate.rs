//! `embank tolerate`.

use std::time::Duration;

use anyhow::{Result, ensure};
use embank_admin::Operator;
use embank_wire::ThirdRole;
use embank_wire::status::ShardStatus;
use indicatif::{ProgressBar, ProgressStyle};

use crate::flags::{ClusterArgs, third_holder};
use crate::print_line;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Change how many machines may be lost at once, while training goes on
///
/// With 2, every shard gets a third holder on a third machine, and writes wait for all three. With 1, every shard gives its
/// third holder up. The command returns once that is done, and the change goes on if it is interrupted.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  embank tolerate 127.0.0.1:7400 2
  embank tolerate 127.0.0.1:7400 2 --full-copies 3
  embank tolerate 127.0.0.1:7400 1")]
pub(crate) struct Args {
    /// How many servers keep each shard's rows in memory: 2, or 3 to fail over at once after two losses. With 2, a
    /// third holder keeps only files [default: 2]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(2..=3))]
    full_copies: Option<u32>,
    // Off by default, so that the new promise holds once the command returns. Turn it on to go on at once, and
    // watch `embank status` yourself. Gain not measured. No journal entry.
    /// Return as soon as the change has begun
    #[arg(long)]
    no_wait: bool,
    #[command(flatten)]
    cluster: ClusterArgs,
    /// How many machines: 1 or 2
    #[arg(help_heading = None, value_parser = clap::value_parser!(u32).range(1..=2))]
    losses: u32,
}

pub(crate) fn run(args: Args) -> Result<()> {
    let role = third_holder(Some(args.losses), args.full_copies)?;
    let operator = args.cluster.operator()?;
    operator.set_third_holder(role)?;
    let machines = if args.losses == 1 { "any one machine" } else { "any two machines" };
    if args.no_wait {
        print_line(format_args!("the cluster is set to tolerate the loss of {machines}"));
    } else {
        wait_until_changed(&operator, role)?;
        print_line(format_args!("the cluster tolerates the loss of {machines}"));
    }
    Ok(())
}

fn wait_until_changed(operator: &Operator, role: Option<ThirdRole>) -> Result<()> {
    let style = ProgressStyle::with_template("changing {bar:40} {pos}/{len} shards, {elapsed} {wide_msg}")?;
    let progress = ProgressBar::new(0).with_style(style);
    loop {
        let status = operator.status()?;
        if status.trouble.is_none() {
            ensure!(
                status.third_holder == role,
                "someone has set the cluster to tolerate {} meanwhile",
                status.tolerate
            );
            ensure!(
                status.servers.iter().any(|it| it.machine != status.servers[0].machine),
                "a cluster on one machine tolerates no loss: start a server on another"
            );
            let is_done = |shard: &&ShardStatus| {
                shard.in_sync.len() as u32 == status.tolerate + 1
                    && shard.archive.is_some() == (role == Some(ThirdRole::Archive))
            };
            let done = status.shards.iter().filter(is_done).count();
            if done == status.shards.len() && status.redundant {
                progress.finish_and_clear();
                return Ok(());
            }
            progress.set_length(status.shards.len() as u64);
            progress.set_position(done as u64);
        }
        progress.set_message(status.trouble.unwrap_or(status.warnings.join(" ")));
        std::thread::sleep(POLL_INTERVAL);
    }
}
