//! `embank agent`, which trainers start by themselves.

use anyhow::{Context, Result};

use crate::Respawn;

/// Hold one cache for the trainers of this host. The first of them starts it
#[derive(clap::Args)]
#[command(
    hide = true,
    after_help = "\
Examples:
  embank agent NAME    as a trainer runs it, with one end of a socket pair as standard input"
)]
pub(crate) struct Args {
    /// The name of the socket on which the other trainers find it
    name: String,
    // Off by default, so that the agent is nobody's child and outlives its trainer. The command itself turns
    // it on for the process that it starts. Gain not measured. No journal entry.
    /// Serve in this process, instead of starting one that is nobody's child
    #[arg(long)]
    detached: bool,
}

#[cfg(target_os = "linux")]
pub(crate) fn run(args: Args, respawn: &Respawn) -> Result<()> {
    if args.detached {
        return embank_client::agent::serve(args.name).context("the agent cannot serve");
    }
    let mut agent = respawn.command();
    agent.args(["agent", &args.name, "--detached"]);
    embank_client::agent::detach(agent).context("cannot start the agent")
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn run(_: Args, _: &Respawn) -> Result<()> {
    None.context("a shared cache needs Linux")
}
