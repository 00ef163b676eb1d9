//! The `embank` command. It is a library so that the Python package can ship it without a second binary.
//!
//! Each command has a file: its flags, and a `run` that takes them.

mod accept_loss;
mod agent;
mod bench;
mod checkpoint;
mod checkpoints;
mod children;
mod columns;
mod coordinator;
mod drain;
mod export;
mod flags;
mod forget;
mod import;
mod init;
mod logs;
mod namespace;
mod pin;
mod restore;
mod rewrite_map;
mod salvage;
mod serve;
mod server;
mod shutdown;
mod status;
mod tables;
mod token;
mod tolerate;
mod top;
mod up;

use std::ffi::OsString;
use std::io::Write;
use std::path::PathBuf;

use clap::Parser;

pub use crate::children::{Children, Flags};
pub use crate::flags::seconds;
pub use crate::logs::LogArgs;

/// How to start `embank` again, as commands that run several processes must.
#[derive(Clone, Debug)]
pub struct Respawn {
    /// The executable.
    pub program: PathBuf,
    /// The arguments that come before the command's name.
    pub args: Vec<OsString>,
}

impl Respawn {
    /// A command that runs the program, to which the caller adds a subcommand or flags.
    pub fn command(&self) -> std::process::Command {
        let mut command = std::process::Command::new(&self.program);
        command.args(&self.args);
        command
    }
}

/// A parameter server for huge embedding tables
#[derive(Parser)]
#[command(name = "embank", bin_name = "embank", version, max_term_width = 110, after_help = EXAMPLES)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    logs: LogArgs,
}

const EXAMPLES: &str = "\
Examples:
  embank up --servers 4 --shards 8 --data ./cluster    a cluster on this machine; prints its ADDRESS
  embank status ADDRESS                                how it is doing
  embank help server                                   the flags of one command";

#[derive(clap::Subcommand)]
enum Command {
    Up(up::Args),
    Server(server::Args),
    Coordinator(coordinator::Args),
    Init(init::Args),
    Status(status::Args),
    Top(top::Args),
    Tables(tables::Args),
    Namespace(namespace::Args),
    Token(token::Args),
    Checkpoint(checkpoint::Args),
    Checkpoints(checkpoints::Args),
    Restore(restore::Args),
    Export(export::Args),
    Serve(serve::Args),
    Pin(pin::Args),
    Import(import::Args),
    Drain(drain::Args),
    Tolerate(tolerate::Args),
    Forget(forget::Args),
    AcceptLoss(accept_loss::Args),
    RewriteMap(rewrite_map::Args),
    Salvage(salvage::Args),
    Bench(bench::Args),
    Agent(agent::Args),
}

/// Runs the command in `args`, which begin with the program's name, and returns its exit code.
pub fn run(args: impl IntoIterator<Item = OsString>, respawn: Respawn) -> u8 {
    let Cli { command, logs } = match Cli::try_parse_from(args) {
        Ok(cli) => cli,
        Err(usage) => {
            let _ = usage.print();
            return usage.exit_code() as u8;
        }
    };
    logs.start();
    let outcome = match command {
        Command::Up(args) => up::run(args, &respawn, logs),
        Command::Server(args) => server::run(args),
        Command::Coordinator(args) => coordinator::run(args),
        Command::Init(args) => init::run(args),
        Command::Status(args) => status::run(args),
        Command::Top(args) => top::run(args),
        Command::Tables(args) => tables::run(args),
        Command::Namespace(args) => namespace::run(args),
        Command::Token(args) => token::run(args),
        Command::Checkpoint(args) => checkpoint::run(args),
        Command::Checkpoints(args) => checkpoints::run(args),
        Command::Restore(args) => restore::run(args),
        Command::Export(args) => export::run(args),
        Command::Serve(args) => serve::run(args),
        Command::Pin(args) => pin::run(args),
        Command::Import(args) => import::run(args),
        Command::Drain(args) => drain::run(args),
        Command::Tolerate(args) => tolerate::run(args),
        Command::Forget(args) => forget::run(args),
        Command::AcceptLoss(args) => accept_loss::run(args),
        Command::RewriteMap(args) => rewrite_map::run(args),
        Command::Salvage(args) => salvage::run(args),
        Command::Agent(args) => agent::run(args, &respawn),
        Command::Bench(args) => bench::run(args, respawn, logs),
    };
    outcome.inspect_err(|error| logs.report(error)).is_err().into()
}

/// Prints a line. A reader that has gone, as `head` does, is no failure of ours.
fn print_line(line: impl std::fmt::Display) {
    let mut out = std::io::stdout().lock();
    let _ = writeln!(out, "{line}").and_then(|()| out.flush());
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    use super::*;

    #[test]
    fn the_flags_are_consistent_and_every_command_has_examples() {
        Cli::command().debug_assert();
        for command in Cli::command().get_subcommands() {
            let has_examples = |text: &clap::builder::StyledStr| text.to_string().contains("  embank ");
            assert!(command.get_after_help().is_some_and(has_examples), "{}", command.get_name());
        }
    }
}
