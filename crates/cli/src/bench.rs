//! `embank bench`, whose flags and work are in the `bench` crate.

use std::ffi::OsString;

use anyhow::Result;
use embank_bench::{Launcher, Options};

use crate::Respawn;

/// `arguments` are all of the command line after the program's name.
pub(crate) fn run(options: &Options, respawn: Respawn, arguments: &[OsString]) -> Result<()> {
    let launcher = Launcher { program: respawn.program, prefix: respawn.args, arguments: arguments.to_vec() };
    embank_bench::run(options, &launcher)
}
