//! Passes the warnings of a checkpoint or a restore to Python's logger `embank`.
//!
//! They are not Python's warnings, which a filter could make an exception of a call that has succeeded.

use std::cell::RefCell;
use std::io;
use std::sync::LazyLock;

use embank_wire::Error;
use pyo3::prelude::*;
use tracing::{Dispatch, Level};

use crate::errors::detached;

thread_local! {
    static LINES: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

/// It is not the process's default, which is left for the `embank` command to set.
static COLLECTOR: LazyLock<Dispatch> = LazyLock::new(|| {
    let lines = tracing_subscriber::fmt().with_writer(|| Lines).with_max_level(Level::WARN);
    lines.without_time().with_level(false).with_target(false).with_ansi(false).finish().into()
});

/// As [`detached`], and then logs what `call` has warned of on this thread, whether or not it failed.
pub(crate) fn with_warnings<T: Send>(
    py: Python<'_>,
    call: impl FnOnce() -> Result<T, Error> + Send,
) -> PyResult<T> {
    // Made under the GIL, so that no fork copies it half made.
    let collector = &*COLLECTOR;
    let outcome = detached(py, || tracing::dispatcher::with_default(collector, call));
    for line in String::from_utf8_lossy(&LINES.take()).lines() {
        py.import("logging")?
            .call_method1("getLogger", ("embank",))?
            .call_method1("warning", (line.trim(),))?;
    }
    outcome
}

struct Lines;

impl io::Write for Lines {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        LINES.with_borrow_mut(|lines| lines.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
