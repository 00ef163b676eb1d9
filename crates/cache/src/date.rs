//! When an update was made.

use embank_wire::{LogIndex, Time};

/// The clocks of hosts and shards cannot be compared, so an update is dated by a position in its shard's log. Too early
/// a date is safe: it keeps rows longer, or brings a report of a loss that did not happen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Date {
    /// The last that the host had heard from the shard when a trainer first called with the update.
    pub position: LogIndex,
    /// The host's own time then.
    pub time: Time,
}
