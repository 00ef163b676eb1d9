//! `embank drain`.

use std::time::Duration;

use anyhow::{Result, bail};
use embank_admin::Operator;
use embank_wire::ServerId;
use embank_wire::status::ServerCondition;
use indicatif::{ProgressBar, ProgressStyle};

use crate::flags::ClusterArgs;
use crate::print_line;

/// Move all shards off a server while training goes on, so that it can be removed
///
/// Returns once the server holds nothing that is needed. The move goes on if this command is interrupted.
/// A server that is dead already is forgotten. So is one that stops later, once all shards have all their copies without it.
/// Started again, it is back in service.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  embank drain 127.0.0.1:7400 3
  embank drain 127.0.0.1:7400 3 --undo")]
pub(crate) struct Args {
    // Off by default, since it is the opposite of a drain. Turn it on to use a drained server again. Gain not
    // measured. No journal entry.
    /// Let the server hold shards again
    #[arg(long)]
    undo: bool,
    // Off by default, so that the server may be stopped once the command returns. Turn it on to go on at
    // once, and watch `embank status` yourself. Gain not measured. No journal entry.
    /// Return as soon as the move has begun
    #[arg(long)]
    no_wait: bool,
    #[command(flatten)]
    cluster: ClusterArgs,
    /// The server's id, as `embank status` shows it
    #[arg(help_heading = None)]
    server: u32,
}

pub(crate) fn run(args: Args) -> Result<()> {
    let (operator, server) = (args.cluster.operator()?, ServerId(args.server));
    operator.drain(server, !args.undo)?;
    let outcome = match (args.undo, args.no_wait) {
        (true, _) => "is back in service",
        (false, true) => "is being drained",
        (false, false) => wait_until_drained(&operator, server).map(|()| "is drained, and may be stopped")?,
    };
    print_line(format_args!("server {server} {outcome}"));
    Ok(())
}

fn wait_until_drained(operator: &Operator, server: ServerId) -> Result<()> {
    let style = ProgressStyle::with_template("draining {bar:40} {pos}/{len} shards, {elapsed} {wide_msg}")?;
    let progress = ProgressBar::new(0).with_style(style);
    loop {
        std::thread::sleep(Duration::from_millis(100));
        let status = operator.status()?;
        match status
            .servers
            .iter()
            .find(|entry| entry.id == server)
            .map(|entry| (entry.state, entry.replicas))
        {
            Some((ServerCondition::Drained, _)) if status.trouble.is_none() => break,
            // An operator may have forgotten it, though it has the only second copy of a shard.
            None if status.redundant && status.trouble.is_none() => break,
            None => progress
                .set_message("the server is gone: waiting until every shard has all its copies without it"),
            Some((ServerCondition::Up, _)) if status.trouble.is_none() => bail!(
                "server {server} is in service again, since the drain was undone or the server has restarted: \
                 do not stop it, or drain it again"
            ),
            Some((ServerCondition::Up, _)) => {}
            Some((_, left)) => {
                let all = progress.length().unwrap_or(0).max(left.into());
                progress.set_message(status.warnings.join(" "));
                progress.set_length(all);
                progress.set_position(all - u64::from(left));
            }
        }
    }
    progress.finish_and_clear();
    Ok(())
}
