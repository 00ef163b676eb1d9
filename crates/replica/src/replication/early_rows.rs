//! Rows of an open round that go to the backup while other hosts' parts are still arriving.
//!
//! A round can be logged only once it is whole, and would take as long again to reach the backup. So its rows travel
//! early, and its entry then only [refers](super::short_ids) to them. This is a matter between the two ends of one
//! connection, which keep the same rows by the same rule. The backup's replica gets whole entries, as ever.

use std::collections::BTreeMap;

use bytes::Bytes;
use embank_wire::{Push, Sequence, WriterId};
use serde::{Deserialize, Serialize};

/// Less than this takes no time to send, and is not worth a frame.
pub(crate) const WORTH_SENDING_BYTES: usize = 64 << 10;
/// Each end keeps at most so much. Further rows travel with their entry.
const MAX_KEPT_BYTES: usize = 8 << 20;
/// A part may never be logged. It is forgotten after so many appends, heartbeats included.
const KEPT_APPENDS: u64 = 64;

pub(crate) type PartId = (WriterId, Sequence);

/// The two columns of one part.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct EarlyRows {
    pub part: PartId,
    /// If so, the connection carries the ids' short names.
    pub is_compact: bool,
    #[serde(with = "embank_wire::zero_copy")]
    pub ids: Bytes,
    #[serde(with = "embank_wire::zero_copy")]
    pub blocks: Bytes,
}

impl EarlyRows {
    pub fn of(push: &Push) -> Self {
        let [ids, blocks] = push.rows.columns().map(Bytes::clone);
        Self {
            part: (push.writer, push.sequence),
            is_compact: push.rows.compact_ids().is_some(),
            ids,
            blocks,
        }
    }

    pub fn bytes(&self) -> usize {
        size_of::<Self>() + self.ids.len() + self.blocks.len()
    }
}

/// The early rows that one end of a connection has, each with the count of appends when it came.
#[derive(Default)]
pub(crate) struct KeptRows {
    parts: BTreeMap<PartId, (EarlyRows, u64)>,
    bytes: usize,
    appends: u64,
}

impl KeptRows {
    /// Returns false, and changes nothing, if there is no room.
    pub fn keep(&mut self, rows: &EarlyRows) -> bool {
        let has_room = self.bytes + rows.bytes() <= MAX_KEPT_BYTES;
        if has_room {
            self.take(rows.part);
            self.bytes += rows.bytes();
            self.parts.insert(rows.part, (rows.clone(), self.appends));
        }
        has_room
    }

    /// Whether it has these very rows. After an objection, a host sends others under the same number.
    pub fn has(&self, push: &Push) -> bool {
        let kept = self.parts.get(&(push.writer, push.sequence));
        kept.is_some_and(|(rows, _)| [&rows.ids, &rows.blocks] == push.rows.columns())
    }

    pub fn take(&mut self, part: PartId) -> Option<EarlyRows> {
        let (rows, _) = self.parts.remove(&part)?;
        self.bytes -= rows.bytes();
        Some(rows)
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn note_append(&mut self) {
        self.appends += 1;
        let is_old = |_: &PartId, (_, came): &mut (EarlyRows, u64)| *came + KEPT_APPENDS <= self.appends;
        self.bytes -= self.parts.extract_if(.., is_old).map(|(_, (rows, _))| rows.bytes()).sum::<usize>();
    }
}
