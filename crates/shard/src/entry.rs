//! The entries that a shard's log holds.

use bytes::Bytes;
use embank_rows::{RowId, TableId};
use embank_wire::{Catalog, Malformed, Push, WriterId, frame};
use serde::{Deserialize, Serialize};

use crate::block::RowBlock;

/// Room for all of an entry that is not rows, unless it is a catalog.
const ENVELOPE_BYTES: usize = 64;

/// One change to a shard. Logs on disk hold these, so new variants go at the end.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum LogEntry {
    /// The first entry of an epoch. It changes nothing.
    Epoch,
    /// Makes, changes and drops tables to match. An older revision changes nothing.
    Catalog(Catalog),
    /// Opens a writer, which is named by this entry's index.
    Open { table: TableId },
    /// Gradients, as they came off the wire.
    Push { table: TableId, push: Push },
    /// Settles for good which of the writer's pushes count.
    Close { writer: WriterId },
    /// Whole rows for a table that is being restored or imported. Of two copies of a row the higher version
    /// stays, so loads may be repeated or reordered.
    Load { table: TableId, rows: RowBlock },
    /// Removes rows, and frees their memory and disk. A row that is pushed to later starts anew, from the first
    /// version of a later generation.
    Remove { table: TableId, ids: Vec<RowId> },
}

impl LogEntry {
    /// The payload of its log record.
    pub fn encode(&self) -> Bytes {
        let rows_bytes = match self {
            Self::Push { push, .. } => push.rows.bytes(),
            Self::Load { rows, .. } => rows.bytes(),
            _ => 0,
        };
        let mut payload = Vec::with_capacity(rows_bytes + ENVELOPE_BYTES);
        frame::serialize(self, &mut payload);
        payload.into()
    }

    /// Reads the payload of a log record.
    pub fn decode(payload: &Bytes) -> Result<Self, Malformed> {
        frame::deserialize_shared(payload)
    }
}
