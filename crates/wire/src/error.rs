//! Why a call failed, sorted by what the caller should do next.

use embank_rows::Invalid;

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
    /// The caller ended the wait, as with Ctrl-C.
    #[error("interrupted")]
    Interrupted,
    /// The call came after the client or the table was closed.
    #[error("the client or the table is closed")]
    Closed,
}

/// Updates that were accepted and will never be acknowledged. Each is reported once.
#[derive(Clone, Debug, Default, PartialEq, Eq, thiserror::Error)]
#[error("{refused} updates were refused and {unknown} are of unknown outcome: {reason}")]
pub struct Lost {
    /// How many were certainly not applied.
    pub refused: u64,
    /// How many were applied once or not at all.
    pub unknown: u64,
    /// The first cause.
    pub reason: String,
}

impl From<Invalid> for Error {
    fn from(Invalid(why): Invalid) -> Self {
        Self::Invalid(why)
    }
}
