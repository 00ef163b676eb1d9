//! The read of nothing with which an idle host stays in touch with a shard.
//!
//! It reports the host's watermark, keeps its writer open, and brings the position by which the next update is dated.
//! It also keeps a reader able to notice that the shard's memory was put back: a shard soon forgets the checksum of an
//! ordinary entry and keeps those of milestones, so a host asks until it has seen one that covers all that it was told.

use std::time::Duration;

use embank_wire::{Landmark, LogIndex, Read, RequestId, Retention, Time};

use super::writer::Incarnation;

/// No other read has this bit in its number. The rest says which writer was named, so no heartbeat is remembered.
const MARK: u64 = 1 << 63;
/// How often to ask while a push waits for the answer.
const URGENT_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Heartbeat {
    /// How often the host's tables need one, if any do.
    pub interval: Option<Duration>,
    pub is_urgent: bool,
    /// When a read or a push last went out on this connection, under the present writer.
    pub spoke_at: Option<Time>,
    /// The latest entry that any other reply has named.
    pub relied_on: LogIndex,
}

impl Heartbeat {
    pub fn is_one(id: RequestId) -> bool {
        id.0 & MARK != 0
    }

    pub fn id(under: Incarnation) -> RequestId {
        RequestId(MARK | under.writer.map_or(0, |writer| writer.0))
    }

    pub fn read(under: Incarnation) -> Read {
        Read { id: Self::id(under), writer: under.writer, ..Read::default() }
    }

    pub fn deadline(&self, seen: Landmark) -> Option<Time> {
        let milestone = seen.position.0 - seen.position.0 % Landmark::MILESTONE_ENTRIES;
        let interval = match self.interval {
            Some(interval) if self.is_urgent => interval.min(URGENT_INTERVAL),
            Some(interval) => interval,
            None if self.is_urgent => URGENT_INTERVAL,
            None if seen.checksums != 0 && milestone < self.relied_on.0 => Retention::default().heartbeat(),
            None => return None,
        };
        Some(self.spoke_at.map_or(Time::default(), |at| at + interval))
    }
}
