//! What the map remembers of losses, and of changes that are under way.

use embank_rows::{ShardId, TableId};
use embank_wire::{Epoch, History, LogIndex, ServerId};
use serde::{Deserialize, Serialize};

use super::servers::CoordinatorId;
use super::shards::{Pair, Position};

/// A shard went on from a disk, since none of its holders had kept running.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ColdStart {
    /// The shard.
    pub shard: ShardId,
    /// The pair that had ended.
    pub ended: Pair,
    /// Where that disk's log ended.
    pub tip: Position,
    /// It matters only in this history: a restore or an accepted loss gives up updates on purpose.
    pub history: History,
    /// If the disk has proved old: the last entry that is known to have been committed.
    pub lost_through: Option<LogIndex>,
}

/// The part of a shard's log that accepted losses went on without. A server that was away may turn up with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GivenUp {
    /// The last entry that was salvaged.
    pub after: Position,
    /// The epoch that began without the rest.
    pub before: Epoch,
}

impl GivenUp {
    /// Whether a log that ends at `tip` may have some of it.
    pub fn includes(&self, tip: Position) -> bool {
        self.after < tip && tip.epoch < self.before
    }
}

/// A change of retention. Under the old one a shard would drop updates, or remove rows, that the new one keeps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetentionChange {
    /// The catalog that made it. A primary that has seen this writes nothing under an older one.
    pub catalog: u64,
    /// Some primary may not have seen it yet.
    pub is_pending: bool,
}

/// What a caller is about to change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Intent {
    /// A table's bounds or retention.
    Settings(TableId),
    /// Whether a table exists.
    Drop(TableId),
    /// Whether a server is drained or forgotten.
    Server(ServerId),
    /// Whether shards have a third holder.
    ThirdHolder,
}

/// An intent in the map. Each coordinator notes its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NotedIntent {
    /// What is about to change.
    pub intent: Intent,
    /// The revision that noted it.
    pub revision: u64,
    /// The only coordinator that may take the second step on the strength of it.
    pub by: CoordinatorId,
}
