//! How timeouts and broken connections become a call's error.

use std::time::Duration;

pub use embank_wire::{Error, Result};
use embank_wire::{Lost, Outage};

pub(crate) fn timed_out(timeout: Duration, outage: Outage) -> Error {
    Outage { detail: format!("timed out after {timeout:?}: {outage}"), ..outage }.into()
}

/// What the failure of a connection to `address` means for a call.
pub(crate) fn link_error(address: &str, error: embank_link::Error) -> Error {
    match error {
        embank_link::Error::Settings(why) => Error::Invalid(why),
        embank_link::Error::Denied(why) => Error::Denied(why),
        other => Error::unavailable(format!("{address}: {other}")),
    }
}

/// Of two errors, the one that tells of lost updates, or one that counts those of both.
pub(crate) fn worse(first: Error, second: Error) -> Error {
    match (first, second) {
        (Error::UpdatesLost(a), Error::UpdatesLost(b)) => {
            Lost { refused: a.refused + b.refused, unknown: a.unknown + b.unknown, ..a }.into()
        }
        (_, lost @ Error::UpdatesLost(_)) => lost,
        (first, _) => first,
    }
}
