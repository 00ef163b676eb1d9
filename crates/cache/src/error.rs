//! Why a call failed. A call that merely cannot finish yet is pending, not failed.

use embank_rows::Invalid;
use embank_wire::Refusal;

/// What went wrong, sorted by what the caller should do.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// A bad argument. Nothing changed.
    #[error(transparent)]
    Invalid(#[from] Invalid),
    /// Earlier updates did not reach the table. This call did nothing, and the next one may succeed.
    #[error(transparent)]
    Lost(#[from] Lost),
    /// This cache is of no more use: the table has to be opened again, if it still exists.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// The call came after [`crate::Cache::close`].
    #[error("the table is closed")]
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
