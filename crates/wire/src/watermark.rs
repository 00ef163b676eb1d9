//! What hosts and shards tell each other so that no row expires under an update that was made in time.
//!
//! A host *dates* each update with the last position that it had heard from the shard when its rows were looked up. Its
//! *watermark* is the date of its oldest unacknowledged update. A primary's *cutoff* is the lowest watermark of the writers
//! that it waits for, and a row's age counts only up to there. Each expiry logs its cutoff and acknowledgements return it,
//! so a host that was not waited for learns that it was overtaken.

use std::sync::Arc;

use embank_rows::TableId;
use serde::{Deserialize, Serialize};

use crate::cluster::LogIndex;
use crate::table_map::{TableMap, TableSet};

/// How far a writer's host has delivered its updates. A primary keeps the latest, in memory only.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// Never falls, and rises whenever anything else here changes, so that a late request cannot undo a newer one.
    /// A request with 0 says nothing of its host's progress.
    pub serial: u64,
    /// The tables that the host trains. The expiry of any other does not wait for it.
    pub trained: TableSet,
    /// For all of those: the date of the host's oldest unacknowledged update, or else the latest position that it has
    /// heard. Too low a watermark is safe.
    pub watermark: LogIndex,
    /// Counts its trainers' calls. A host whose watermark and count both stand still for a `ttl` is taken to hang.
    pub calls: u64,
    /// What the status calls the host. Without one, the last holds.
    pub name: Option<Arc<str>>,
    /// Those of the `trained` that its latest steps had no gradients for. Its calls make the rows of the others age.
    pub resting: TableSet,
    /// Whether it is in a synchronous job, and may have held gradients when its latest round closed.
    pub is_undrained: bool,
    /// Watermarks that count only for their own tables, besides the shared one. They date the lookups whose
    /// gradients are still to come.
    pub kept: TableMap<LogIndex>,
    /// A position that the host has heard since its count of calls and its watermarks last changed, or 0. It tells a new
    /// primary for how long they have stood still.
    pub still_since: LogIndex,
}

impl Progress {
    /// A primary keeps so many characters of a name.
    pub const MAX_NAME_CHARS: usize = 96;

    /// The watermark, if the host trains `table`.
    pub fn watermark_of(&self, table: TableId) -> Option<LogIndex> {
        self.trained
            .contains(table)
            .then(|| self.watermark.min(self.kept.get(table).unwrap_or(self.watermark)))
    }

    /// The lowest watermark, if the host trains any table.
    pub fn lowest_watermark(&self) -> Option<LogIndex> {
        (!self.trained.is_empty())
            .then(|| self.kept.runs().map(|(_, own)| own).fold(self.watermark, LogIndex::min))
    }

    /// The most that its lists take in a frame.
    pub fn max_bytes(&self) -> usize {
        self.trained.max_bytes()
            + self.resting.max_bytes()
            + self.kept.max_bytes()
            + self.name.as_ref().map_or(0, |name| name.len())
    }
}
