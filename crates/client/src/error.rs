//! Why a call failed, sorted by what the caller should do next.

use std::time::Duration;

use embank_cache::Lost;
use embank_rows::Invalid;
use embank_wire::Refusal;

/// The result of a call on a cluster.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a call failed. An update that fails has accepted none of its rows.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Mend the argument. Nothing changed.
    #[error("{0}")]
    Invalid(String),
    /// Try again: the cluster did not answer within the timeout.
    #[error("{0}")]
    Unavailable(String),
    /// The cluster said no, and will again until the cause is mended.
    #[error("{0}")]
    Refused(String),
    /// Mend the token, the certificate or the release.
    #[error("{0}")]
    Denied(String),
    /// Open the table again, and reload whatever was trained along with it.
    #[error("the cluster has started a new history, by a restore or an accepted loss: open the table again")]
    HistoryChanged,
    /// Earlier updates will never be acknowledged. The next call may succeed.
    #[error(transparent)]
    UpdatesLost(#[from] Lost),
    /// [`crate::Options::interrupted`] ended the wait.
    #[error("interrupted")]
    Interrupted,
    /// The call came after the client or the table was closed.
    #[error("the client or the table is closed")]
    Closed,
}

impl Error {
    pub(crate) fn timed_out(timeout: Duration, trouble: &str) -> Self {
        Self::Unavailable(format!("timed out after {timeout:?}: {trouble}"))
    }

    /// What the failure of a connection to `address` means for a call.
    pub(crate) fn at(address: &str, error: embank_link::Error) -> Self {
        match error {
            embank_link::Error::Settings(why) => Self::Invalid(why),
            embank_link::Error::Denied(why) => Self::Denied(why),
            other => Self::Unavailable(format!("{address}: {other}")),
        }
    }
}

impl From<Invalid> for Error {
    fn from(Invalid(why): Invalid) -> Self {
        Self::Invalid(why)
    }
}

impl From<embank_cache::Error> for Error {
    fn from(error: embank_cache::Error) -> Self {
        match error {
            embank_cache::Error::Invalid(invalid) => invalid.into(),
            embank_cache::Error::Lost(lost) => lost.into(),
            embank_cache::Error::Refused(Refusal::HistoryChanged) => Self::HistoryChanged,
            embank_cache::Error::Refused(refusal @ Refusal::BoundsChanged) => {
                Self::Refused(format!("{refusal}: open it again"))
            }
            embank_cache::Error::Refused(refusal) => Self::Refused(refusal.to_string()),
            embank_cache::Error::Closed => Self::Closed,
        }
    }
}
