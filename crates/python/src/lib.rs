//! `embank._native`: the client and the command line, for the typed package in `python/embank`.
//!
//! That package checks shapes and dtypes and passes flat arrays. This module converts settings and
//! errors, and lets go of the GIL for anything that computes or waits.

mod batch;
mod client;
mod errors;
mod settings;
mod table;

use pyo3::prelude::*;

#[pymodule]
mod _native {
    #[pymodule_export]
    #[allow(non_upper_case_globals, reason = "Python's name for it")]
    const __version__: &str = env!("CARGO_PKG_VERSION");

    #[pymodule_export]
    use crate::{
        batch::Batch,
        client::Client,
        table::{Table, lookup, prefetch, read},
    };
}
