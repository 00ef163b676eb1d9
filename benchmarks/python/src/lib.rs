//! `embank_bench._native`: the benchmark's command, its workloads, and the native halves of the peer.

mod peer_client;
mod peer_server;
mod stream;

use std::ffi::OsString;
use std::path::PathBuf;

use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;

/// Runs the `embank-bench` command. It starts its workers as `program`, with `leading` arguments.
#[pyfunction]
fn run_command(py: Python<'_>, args: Vec<OsString>, program: PathBuf, leading: Vec<OsString>) -> u8 {
    py.detach(|| embank_bench::run(args, embank_cli::Respawn { program, args: leading }))
}

fn to_python(error: anyhow::Error) -> PyErr {
    PyRuntimeError::new_err(format!("{error:#}"))
}

#[pymodule]
mod _native {
    #[pymodule_export]
    use crate::{peer_client::run_worker, peer_server::PeerTable, run_command, stream::Stream};
}
