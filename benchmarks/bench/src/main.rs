//! `embank-bench` as a binary of its own, for machines without Python.

use std::process::ExitCode;

use embank_cli::Respawn;

fn main() -> ExitCode {
    let program = std::env::current_exe().unwrap_or_else(|_| "embank-bench".into());
    embank_bench::run(std::env::args_os(), Respawn { program, args: Vec::new() }).into()
}
