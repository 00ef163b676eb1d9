//! `embank bench` runs a separate program, `embank-bench`, so that the product holds no benchmark.

use std::ffi::OsString;
use std::io::ErrorKind;
use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::{Context, Result, bail};

use crate::Respawn;
use crate::logs::LogArgs;

const PROGRAM: &str = "embank-bench";

/// Measure speed, traffic and model quality (needs the embank-bench development package)
#[derive(clap::Args)]
#[command(
    disable_help_flag = true,
    after_help = "\
Examples:
  embank bench --help
  embank bench --workload clicks --servers 4 --workers 16"
)]
pub(crate) struct Args {
    /// Passed on to embank-bench
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    flags: Vec<OsString>,
}

/// Replaces this process with the benchmark, which it looks for beside this program and then on the `PATH`.
/// The benchmark is told how to run this very `embank`, so that its servers are the build that was asked.
pub(crate) fn run(args: Args, respawn: Respawn, logs: LogArgs) -> Result<()> {
    let sibling = respawn.program.with_file_name(PROGRAM);
    let mut command = Command::new(if sibling.exists() { sibling } else { PROGRAM.into() });
    for word in std::iter::once(respawn.program.into()).chain(respawn.args) {
        command.arg("--embank").arg(word);
    }
    let error = command.args(logs.flags()).args(args.flags).exec();
    if error.kind() == ErrorKind::NotFound {
        bail!(
            "`embank bench` needs {PROGRAM}, which is not installed. In a clone of embank's repository, run \
             `make setup`, or `cargo build --release -p {PROGRAM}` and put the program on the PATH"
        );
    }
    Err(error).with_context(|| format!("cannot run {PROGRAM}"))
}
