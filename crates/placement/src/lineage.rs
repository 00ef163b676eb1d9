//! Which of two maps is the newer, when the store may have lost its map or been restored from a backup.
//!
//! Revisions cannot tell: a coordinator that starts on an old map counts up from it again. So a map also counts
//! the changes that rows depend on, those to the shards and the tables, and keeps a checksum of each. One map
//! continues another only if it has that one's last checksum, as a Git commit has its parent.

use std::cmp::Ordering;

use embank_wire::frame;
use serde::{Deserialize, Serialize};

use crate::map::ClusterMap;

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

impl ClusterMap {
    /// What to compare with the version of a map that is not at hand.
    pub fn version(&self) -> MapVersion {
        MapVersion { changes: self.lineage.changes, revision: self.revision }
    }

    /// Whether no shard was ever placed, so that nothing is lost by replacing this map.
    pub fn is_blank(&self) -> bool {
        self.shards.iter().all(|placement| placement.newest().is_none())
    }

    /// How this map stands to `other`. A blank map is older than that of any cluster with data, because it is
    /// what a coordinator creates when the store has lost the real one.
    pub fn relation_to(&self, other: &ClusterMap) -> Relation {
        if self.cluster != other.cluster {
            return match (self.is_blank(), other.is_blank()) {
                (true, false) => Relation::Older,
                (false, true) => Relation::Newer,
                _ => Relation::Conflicting,
            };
        }
        let shared = self.lineage.changes.min(other.lineage.changes);
        let checksums = self.lineage.checksum_of(shared).zip(other.lineage.checksum_of(shared));
        match self.version().cmp(&other.version()) {
            _ if checksums.is_some_and(|(ours, theirs)| ours != theirs) => Relation::Conflicting,
            Ordering::Less => Relation::Older,
            Ordering::Equal => Relation::Same,
            Ordering::Greater => Relation::Newer,
        }
    }

    /// Whether the two differ in anything that rows depend on.
    pub(crate) fn changes_shards_or_tables_of(&self, previous: &ClusterMap) -> bool {
        self.shards != previous.shards || self.catalog != previous.catalog
    }

    /// Makes this edited copy of `previous` its next revision.
    pub(crate) fn succeed(&mut self, previous: &ClusterMap) {
        self.revision += 1;
        if self.changes_shards_or_tables_of(previous) {
            let mut bytes = Vec::new();
            frame::serialize(&(self.lineage.checksums.first(), &self.shards, &self.catalog), &mut bytes);
            self.lineage.changes += 1;
            self.lineage.checksums.insert(0, frame::checksum(&bytes));
            self.lineage.checksums.truncate(MAX_CHECKSUMS);
        }
    }
}

impl Lineage {
    fn checksum_of(&self, change: u64) -> Option<u32> {
        self.checksums.get(usize::try_from(self.changes - change).ok()?).copied()
    }
}
