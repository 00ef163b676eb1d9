//! Which of two maps is the newer, when the store may have lost its map or been restored from a backup.
//!
//! Revisions cannot tell: a coordinator that starts on an old map counts up from it again. So a map also counts
//! the changes that rows depend on, those to the shards and the tables, and keeps a checksum of each. One map
//! continues another only if it has that one's last checksum, as a Git commit has its parent.

use embank_wire::frame;
use serde::{Deserialize, Serialize};

/// A map that is more changes behind than this is taken for an ancestor, unchecked.
const MAX_CHECKSUMS: usize = 512;

/// The changes to shards and tables that led to a map.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    changes: u64,
    /// Of the latest changes, newest first. Each covers the one before it.
    checksums: Vec<u32>,
}

/// Orders maps that do not conflict. A change to shards or tables outweighs any number of other revisions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MapVersion {
    /// How often the shards or the tables have changed.
    pub changes: u64,
    /// The map's revision.
    pub revision: u64,
}

/// How one map stands to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Relation {
    /// The other has all of its shards and tables, and more.
    Older,
    /// They have the same version.
    Same,
    /// It has all of the other's shards and tables, and more.
    Newer,
    /// Each has changes that the other lacks, so the same table id or epoch may mean two things.
    Conflicting,
}

impl Lineage {
    /// The version of the map that has this lineage and `revision`.
    pub(crate) fn version(&self, revision: u64) -> MapVersion {
        MapVersion { changes: self.changes, revision }
    }

    /// Whether the two have different changes at the latest point that both have reached.
    pub(crate) fn conflicts_with(&self, other: &Lineage) -> bool {
        let shared = self.changes.min(other.changes);
        self.checksum_of(shared).zip(other.checksum_of(shared)).is_some_and(|(ours, theirs)| ours != theirs)
    }

    /// Counts one more change, which led to these `shards_and_tables`.
    pub(crate) fn record(&mut self, shards_and_tables: &impl Serialize) {
        let mut bytes = Vec::new();
        frame::serialize(&(self.checksums.first(), shards_and_tables), &mut bytes);
        self.changes += 1;
        self.checksums.insert(0, frame::checksum(&bytes));
        self.checksums.truncate(MAX_CHECKSUMS);
    }

    fn checksum_of(&self, change: u64) -> Option<u32> {
        self.checksums.get(usize::try_from(self.changes - change).ok()?).copied()
    }
}
