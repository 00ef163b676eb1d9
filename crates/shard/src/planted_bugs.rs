//! The planted bugs that need more than one line.

use embank_rows::RowUpdate;
use embank_wire::LogIndex;

/// Now and then, an update that moves nothing.
pub(crate) fn blunted(update: RowUpdate<'_>, index: LogIndex) -> RowUpdate<'_> {
    if !index.0.is_multiple_of(64) {
        return update;
    }
    RowUpdate::plain(update.gradient, 0.0)
}
