//! The client's errors as Python's, and Ctrl-C.

use std::cell::Cell;

use embank_client::Error;
use pyo3::exceptions::{PyKeyboardInterrupt, PyValueError};
use pyo3::prelude::*;

mod raised {
    pyo3::import_exception!(embank, Denied);
    pyo3::import_exception!(embank, Error);
    pyo3::import_exception!(embank, HistoryChanged);
    pyo3::import_exception!(embank, Refused);
    pyo3::import_exception!(embank, Unavailable);
    pyo3::import_exception!(embank, UpdatesLost);
}

thread_local! {
    /// What a signal handler raised, on its way up through the client as [`Error::Interrupted`].
    static INTERRUPTION: Cell<Option<PyErr>> = const { Cell::new(None) };
}

/// Runs Python's signal handlers, and says whether one raised.
pub(crate) fn interrupted() -> bool {
    let raised = Python::try_attach(|py| py.check_signals().err()).flatten();
    raised.map(|error| INTERRUPTION.set(Some(error))).is_some()
}

/// Runs `call` without the GIL, and raises its error.
pub(crate) fn detached<T: Send>(
    py: Python<'_>,
    call: impl FnOnce() -> Result<T, Error> + Send,
) -> PyResult<T> {
    py.detach(call).map_err(|error| {
        let interruption = INTERRUPTION.take();
        let message = error.to_string();
        let raised = match error {
            Error::Interrupted => return interruption.unwrap_or_else(|| PyKeyboardInterrupt::new_err(())),
            Error::Invalid(_) => PyValueError::new_err(message),
            Error::Unavailable(_) => raised::Unavailable::new_err(message),
            Error::Refused(_) => raised::Refused::new_err(message),
            Error::Denied(_) => raised::Denied::new_err(message),
            Error::HistoryChanged => raised::HistoryChanged::new_err(message),
            Error::UpdatesLost(lost) => raised::UpdatesLost::new_err((message, lost.refused, lost.unknown)),
            Error::Closed => raised::Error::new_err(message),
        };
        raised.set_cause(py, interruption);
        raised
    })
}

/// A value that works only in the process that made it.
///
/// A forked child has the client's memory and sockets but not its thread, and its locks may be held
/// for ever. So the child gets an error instead, and never runs the destructor.
pub(crate) struct Unforked<T> {
    pid: u32,
    value: Option<T>,
}

impl<T> Unforked<T> {
    pub fn new(value: T) -> Self {
        Self { pid: std::process::id(), value: Some(value) }
    }

    pub fn get(&self) -> PyResult<&T> {
        self.value.as_ref().filter(|_| self.pid == std::process::id()).ok_or_else(|| {
            raised::Error::new_err(
                "this client was made before a fork and cannot be used in the child: \
                 call embank.connect there, or start the child with the \"spawn\" method",
            )
        })
    }
}

impl<T> Drop for Unforked<T> {
    fn drop(&mut self) {
        if self.pid != std::process::id() {
            std::mem::forget(self.value.take());
        }
    }
}
