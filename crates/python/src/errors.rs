//! The client's errors as Python's, and Ctrl-C.

use std::cell::Cell;

use embank_client::Departure;
use embank_wire::{Cause, DeltaFault, Error, FileFault, Full};
use pyo3::exceptions::{PyKeyboardInterrupt, PyValueError};
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyString};

pub(crate) use crate::unforked::Unforked;

/// Each try that a handler cuts short uses up a pending signal, and there are no more kinds than this.
const TRIES_TO_PROTECT: usize = 64;

thread_local! {
    /// What a signal handler raised, on its way up through the client as [`Error::Interrupted`].
    static INTERRUPTION: Cell<Option<PyErr>> = const { Cell::new(None) };
    /// Whether the call that this thread is in is a close.
    static IS_CLOSING: Cell<bool> = const { Cell::new(false) };
}

/// Runs Python's signal handlers, and says whether one has raised something that ends this thread's call.
pub(crate) fn interrupted() -> bool {
    // A handler may make calls of its own, which must not take what an earlier one has raised.
    let (is_closing, mut raised) = (IS_CLOSING.replace(false), INTERRUPTION.take());
    let ends_call = Python::try_attach(|py| {
        let Err(error) = py.check_signals() else { return false };
        raised.insert(error).is_instance_of::<PyKeyboardInterrupt>(py) || !is_closing
    });
    IS_CLOSING.set(is_closing);
    INTERRUPTION.set(raised);
    ends_call == Some(true)
}

/// Has the [`detached`] call that this thread is in raise `error`, which the user's own code has raised within it.
pub(crate) fn interrupt_with(error: PyErr) -> Error {
    INTERRUPTION.set(Some(error));
    Error::Interrupted
}

/// [`detached`] for a `close`. It is the last chance to deliver, so only Ctrl-C ends it before its timeout. What other
/// signals' handlers raise, as at a second notice of pre-emption, is raised afterwards.
pub(crate) fn closing(
    py: Python<'_>,
    at_once: bool,
    close: impl FnOnce(Departure) -> Result<(), Error> + Send,
) -> PyResult<()> {
    IS_CLOSING.set(true);
    let closed = detached(py, || close(if at_once { Departure::AtOnce } else { Departure::Orderly }));
    IS_CLOSING.set(false);
    closed
}

/// Runs `call` without the GIL, and raises its error.
pub(crate) fn detached<T: Send>(
    py: Python<'_>,
    call: impl FnOnce() -> Result<T, Error> + Send,
) -> PyResult<T> {
    match (py.detach(call), INTERRUPTION.take()) {
        (Ok(result), None) => Ok(result),
        // A handler's exception is never swallowed, even if it came too late to stop the call.
        (Ok(_) | Err(Error::Interrupted), Some(interruption)) => Err(interruption),
        (Err(Error::Interrupted), None) => Err(PyKeyboardInterrupt::new_err(())),
        (Err(error), mut interruption) => {
            let is_loss = matches!(
                error,
                Error::UpdatesLost(_) | Error::HistoryChanged | Error::Refused(Cause::TableDropped { .. })
            );
            let raised = to_python(py, error).unwrap_or_else(|failure| failure);
            // A loss is told only once. Handlers that ran while it was on its way up could take its place.
            if is_loss {
                let tries = (0..TRIES_TO_PROTECT).map_while(|_| protect(py, &raised).err());
                interruption = tries.last().or(interruption);
            }
            // Setting no cause would hide the exception that was being handled.
            if interruption.is_some() {
                raised.set_cause(py, interruption);
            }
            Err(raised)
        }
    }
}

/// Runs the handlers that are pending, and keeps later ones from replacing `loss`. Fails with what one has raised.
fn protect(py: Python<'_>, loss: &PyErr) -> PyResult<()> {
    py.import("embank._losses")?.call_method1("protect", (loss.value(py),))?;
    py.check_signals()
}

/// The exception of `python/embank/_errors.py` that stands for `error`, with its cause as attributes.
fn to_python(py: Python<'_>, error: Error) -> PyResult<PyErr> {
    let (message, attributes) = (error.to_string(), PyDict::new(py));
    let class = match error {
        Error::Invalid(_) => return Ok(PyValueError::new_err(message)),
        Error::Unavailable(outage) => {
            attributes.set_item("shards", Vec::from_iter(outage.shards.iter().map(|shard| shard.0)))?;
            "Unavailable"
        }
        Error::HostMissing(absence) => {
            attributes.set_item("shards", Vec::from_iter(absence.shards.iter().map(|shard| shard.0)))?;
            attributes.set_item("hosts", absence.hosts)?;
            "HostMissing"
        }
        Error::Refused(cause) => describe(cause, &attributes)?,
        Error::Denied(_) => "Denied",
        Error::HistoryChanged => "HistoryChanged",
        Error::UpdatesLost(lost) => {
            attributes.set_item("refused", lost.refused)?;
            attributes.set_item("unknown", lost.unknown)?;
            attributes.set_item("reason", to_python(py, *lost.reason)?.into_value(py))?;
            "UpdatesLost"
        }
        Error::Interrupted | Error::Closed => "Error",
    };
    // This runs no Python code, not even `__init__`, so no signal's handler can raise in the middle of it.
    let class = py.import("embank")?.getattr(class)?;
    let error = class.call_method1("__new__", (&class, message))?;
    attributes.iter().try_for_each(|(name, value)| error.setattr(name.cast_into::<PyString>()?, value))?;
    // Unlike `from_value`, this chains it to any exception that is being handled, as `raise` does.
    Ok(PyErr::from_type(error.get_type(), error.unbind()))
}

/// Fills in the `attributes` of a refusal, and names its class.
fn describe(cause: Cause, attributes: &Bound<'_, PyDict>) -> PyResult<&'static str> {
    let about = |table: Option<String>, class| attributes.set_item("table", table).map(|()| class);
    match cause {
        Cause::TableNotFound { table } => about(Some(table), "TableNotFound"),
        Cause::TableExists { table } => about(Some(table), "TableExists"),
        Cause::TableMismatch { table, .. } => about(Some(table), "TableMismatch"),
        Cause::TableDropped { table } => about(table, "TableDropped"),
        Cause::StalenessChanged { table } => about(table, "StalenessChanged"),
        Cause::Full(full) | Cause::NoRoom { full, .. } => {
            let (resource, server) = match full {
                Full::Memory(server) => ("memory", Some(server.0)),
                Full::Disk(server) => ("disk", Some(server.0)),
                Full::Rows => ("rows", None),
                Full::Writers => ("writers", None),
                Full::Tables => ("tables", None),
                Full::Namespace => ("namespace", None),
            };
            attributes.set_item("resource", resource)?;
            attributes.set_item("server", server).map(|()| "Full")
        }
        Cause::CheckpointNotFound { url, checkpoint, .. } => {
            attributes.set_item("url", url)?;
            attributes.set_item("checkpoint", checkpoint).map(|()| "CheckpointNotFound")
        }
        Cause::CheckpointLocked { url, holder } => {
            attributes.set_item("url", url)?;
            attributes.set_item("holder", holder).map(|()| "CheckpointLocked")
        }
        Cause::File { path, fault, .. } => attributes.set_item("path", path).map(|()| match fault {
            FileFault::Missing => "FileMissing",
            FileFault::Damaged => "FileDamaged",
            FileFault::Inaccessible => "FileError",
        }),
        Cause::CursorExpired(_) => Ok("CursorExpired"),
        Cause::Delta { path, fault, .. } => {
            let reason = match fault {
                DeltaFault::Gap => "gap",
                DeltaFault::Repeated => "repeated",
                DeltaFault::Foreign => "foreign",
            };
            attributes.set_item("reason", reason)?;
            attributes.set_item("path", path).map(|()| "DeltaMismatch")
        }
        Cause::ClusterReplaced => Ok("ClusterReplaced"),
        Cause::AgentLost { .. } => Ok("AgentLost"),
        Cause::JobEnded { job, .. } => attributes.set_item("job", job).map(|()| "JobEnded"),
        Cause::CannotShare(_) => Ok("CannotShare"),
        Cause::Conflict(_) => Ok("Conflict"),
        Cause::Internal(_) => Ok("InternalError"),
        Cause::Other(_) => Ok("Refused"),
    }
}
