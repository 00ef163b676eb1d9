//! `embank._native`: the client and the command line, for the typed package in `python/embank`.
//!
//! That package converts arguments that are not plain arrays. This module does all that a step does for each table or id,
//! converts settings and errors, and lets go of the GIL for anything that computes or waits.

mod all_reduce;
mod arrays;
mod bags;
mod batch;
mod checkpoints;
mod client;
mod config;
mod errors;
mod fork_gate;
mod hashing;
mod imports;
mod inputs;
mod job;
mod logs;
mod lookups;
mod named;
mod pack;
mod packed;
mod saves;
mod serving;
mod spread;
mod table;
mod unforked;
mod updates;

use std::ffi::OsString;
use std::path::PathBuf;

use pyo3::prelude::*;

/// Runs the `embank` command. It starts further processes as `program`, with `leading` arguments.
#[pyfunction]
fn run_command(py: Python<'_>, args: Vec<OsString>, program: PathBuf, leading: Vec<OsString>) -> u8 {
    py.detach(|| embank_cli::run(args, embank_cli::Respawn { program, args: leading }))
}

#[pymodule]
mod _native {
    /// A misspelt bug must not pass for one that the checkers missed.
    #[pymodule_init]
    fn check_planted_bug(_module: &pyo3::Bound<'_, pyo3::types::PyModule>) -> pyo3::PyResult<()> {
        #[cfg(feature = "planted")]
        embank_planted::from_environment().map_err(pyo3::exceptions::PyImportError::new_err)?;
        Ok(())
    }

    #[pymodule_export]
    #[allow(non_upper_case_globals, reason = "Python's name for it")]
    const __version__: &str = env!("CARGO_PKG_VERSION");

    #[pymodule_export]
    use crate::{
        arrays::{Slot, adjoin, slot_of},
        bags::{pool, sum_rows},
        batch::{Batch, start_numpy},
        checkpoints::{
            Advances, Transfers, checkpoint_heights, checkpoint_tables, list_checkpoints, prune_checkpoints,
            verify_checkpoint,
        },
        client::{Client, Listing},
        config::{check_lr, default_table, defaults, round_as_stored},
        fork_gate::{after_fork_in_child, after_fork_in_parent, before_fork},
        hashing::hash_strings,
        imports::Import,
        inputs::{bag_lengths, fingerprint},
        job::Job,
        named::{fetch, prefetch},
        packed::{
            OpenTables, Packed, add_up, announce, fetch_packed, join, merge, pack, packed_updates,
            stack_indices,
        },
        run_command,
        saves::{Files, absolute_url, label_process, remove_checkpoints, tagged_checkpoints},
        serving::Reader,
        table::{Table, counters, flush, harmed, hold_expiry},
        updates::{Updates, check_step, count_updates, update},
    };
}
