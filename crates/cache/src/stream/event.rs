//! All that a stream tells its owner, apart from answers.

use embank_rows::TableId;
use embank_wire::{Claim, Error, Full};

use super::queue::Receipt;

pub(crate) enum StreamEvent {
    Settled(Receipt, Fate),
    /// A part of a round was given up, for this reason. It may have had no rows.
    PartLost(Error),
    /// A synchronous round has closed.
    RoundClosed,
    /// The open round waits for these `hosts`, of which some may have `gone`.
    Waiting {
        hosts: Vec<u32>,
        gone: Vec<u32>,
        waited_ms: u32,
    },
    /// The open round is sent again under these generations, on which the job's hosts agree.
    Agreed(Vec<(TableId, Claim)>),
    /// Another host has objected to the step whose first part is pending.
    Objected,
    /// Somebody else has changed this table, so its rows go as merged updates.
    NotAlone(TableId),
    /// A server has no room for a push.
    Full(Full),
    Dropped(TableId),
    HistoryOver,
    /// The shard lacks some of what it had committed.
    GoneBack,
    /// A read can never be answered, or a push is refused for good. That push may hold no update to report as lost.
    Invalid(String),
}

/// What became of some pushed rows.
#[derive(Clone)]
pub(crate) enum Fate {
    Acknowledged,
    Refused(Error),
    Unknown(Error),
}
