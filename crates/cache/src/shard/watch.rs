//! Keeps an idle host able to notice that its shard's memory was put back.
//!
//! A shard soon forgets the checksum of an ordinary entry, and keeps those of milestones. So a host asks where the log
//! ends until it has seen a milestone that covers all that it was told.

use std::time::Duration;

use embank_wire::{Landmark, LogIndex, Read, ReadKind, ReplyBody, RequestBody, RequestId, Sequence, Time};

const INTERVAL: Duration = Duration::from_secs(30);
/// No other read has this number, so the stream ignores the answer and never asks again.
const REQUEST: RequestId = RequestId(0);

#[derive(Default)]
pub(super) struct Watch {
    /// The latest entry that any other reply has named.
    relied_on: LogIndex,
    quiet_since: Time,
}

impl Watch {
    /// Notes a `reply` from this `position` in the log.
    pub fn note_reply(&mut self, now: Time, reply: &ReplyBody, position: LogIndex) {
        if !matches!(reply, ReplyBody::Rows(rows) if rows.id == REQUEST) {
            (self.relied_on, self.quiet_since) = (self.relied_on.max(position), now);
        }
    }

    pub fn deadline(&self, seen: Landmark) -> Option<Time> {
        let milestone = seen.position.0 - seen.position.0 % Landmark::MILESTONE_ENTRIES;
        (seen.checksums != 0 && milestone < self.relied_on.0).then(|| self.quiet_since + INTERVAL)
    }

    /// A read of nothing, if one is due. It names no writer, which it would keep from expiring.
    pub fn poll(&mut self, now: Time, seen: Landmark) -> Option<RequestBody> {
        self.deadline(seen).filter(|&due| due <= now)?;
        self.quiet_since = now;
        let (after, kind, tables) = (Sequence(0), ReadKind::Plain, Vec::new());
        Some(RequestBody::Read(Read { id: REQUEST, writer: None, after, confirm: false, kind, tables }))
    }
}
