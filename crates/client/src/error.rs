//! How timeouts and broken connections become a call's error.

use std::time::Duration;

use embank_wire::Outage;
pub use embank_wire::{Error, Result};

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
