//! Why a call failed. A call that merely cannot finish yet is pending, not failed.

use embank_rows::Invalid;
pub use embank_wire::Lost;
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

impl From<Error> for embank_wire::Error {
    fn from(error: Error) -> Self {
        match error {
            Error::Invalid(invalid) => invalid.into(),
            Error::Lost(lost) => lost.into(),
            Error::Refused(Refusal::HistoryChanged) => Self::HistoryChanged,
            Error::Refused(refusal @ Refusal::BoundsChanged) => {
                Self::Refused(format!("{refusal}: open it again"))
            }
            Error::Refused(refusal) => Self::Refused(refusal.to_string()),
            Error::Closed => Self::Closed,
        }
    }
}
