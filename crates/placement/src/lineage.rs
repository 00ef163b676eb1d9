//! Which of two maps is the newer, when the store may have lost its map or been restored from a backup.
//!
//! Revisions cannot tell: a coordinator that starts on an old map counts up from it again. So a map also counts
//! the changes that rows depend on, those to the shards and the tables, and keeps a checksum of each. One map
//! continues another only if it has that one's last checksum, as a Git commit has its parent.
//!
//! The checksums reach back only so far. Beyond them the authors tell: one run of a coordinator never goes back to an
//! older map, so a map that has one of that run's changes has all of its earlier ones.

use embank_wire::frame;
use serde::{Deserialize, Serialize};

use crate::map::Incarnation;

const MAX_CHECKSUMS: usize = 512;
/// A map that is more runs of coordinators behind than this cannot be shown to be an ancestor, and so conflicts.
const MAX_AUTHORS: usize = 512;

/// The changes to shards and tables that led to a map.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    changes: u64,
    /// Of the latest changes, newest first. Each covers the one before it.
    checksums: Vec<u32>,
    /// The latest runs of coordinators to make a change, newest first.
    authors: Vec<Author>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Author {
    run: Incarnation,
    last_change: u64,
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
        let (behind, ahead) = if self.changes <= other.changes { (self, other) } else { (other, self) };
        match (behind.checksums.first(), ahead.checksum_of(behind.changes)) {
            (Some(&last), Some(theirs)) => last != theirs,
            // A map from before there were authors is taken for an ancestor.
            _ => behind.authors.first().is_some_and(|last| {
                !ahead.authors.iter().any(|it| it.run == last.run && it.last_change >= last.last_change)
            }),
        }
    }

    /// Counts one more change, by which that `run` of a coordinator came to these `shards_and_tables`.
    pub(crate) fn record(&mut self, run: Incarnation, shards_and_tables: &impl Serialize) {
        let mut bytes = Vec::new();
        frame::serialize(&(self.checksums.first(), shards_and_tables), &mut bytes);
        self.changes += 1;
        self.checksums.insert(0, frame::checksum(&bytes));
        self.checksums.truncate(MAX_CHECKSUMS);
        self.authors.retain(|it| it.run != run);
        self.authors.insert(0, Author { run, last_change: self.changes });
        self.authors.truncate(MAX_AUTHORS);
    }

    fn checksum_of(&self, change: u64) -> Option<u32> {
        self.checksums.get(usize::try_from(self.changes - change).ok()?).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MANY: usize = 2 * MAX_CHECKSUMS;

    /// `from`, after `count` more changes that these `runs` made in turn.
    fn after(from: &Lineage, runs: &[u64], count: usize) -> Lineage {
        let mut lineage = from.clone();
        runs.iter().cycle().take(count).for_each(|&run| lineage.record(Incarnation(run), &(run,)));
        lineage
    }

    fn conflict(one: &Lineage, other: &Lineage) -> bool {
        assert_eq!(one.conflicts_with(other), other.conflicts_with(one));
        one.conflicts_with(other)
    }

    #[test]
    fn an_ancestor_does_not_conflict_however_far_behind_it_is() {
        let old = after(&Lineage::default(), &[1, 2], 5);
        for runs in [&[1][..], &[2], &[3], &[1, 2, 3]] {
            assert!(!conflict(&old, &after(&old, runs, MANY)));
        }
        let earlier_build = Lineage { authors: Vec::new(), ..old };
        let new = after(&earlier_build, &[3], MANY);
        assert!(!conflict(&earlier_build, &new) && !conflict(&Lineage::default(), &new));
    }

    #[test]
    fn two_lines_conflict_however_long_either_is() {
        let backup = after(&Lineage::default(), &[1, 2], 5);
        // Those that were running when the backup was taken may go on with either line.
        for (one, other) in [(1, 2), (1, 3), (3, 1), (3, 4)] {
            for (short, long) in [(1, 1), (1, MANY), (MANY, 3 * MANY)] {
                assert!(conflict(&after(&backup, &[one], short), &after(&backup, &[other], long)));
            }
        }
    }

    #[test]
    fn a_map_whose_author_is_forgotten_is_not_taken_for_an_ancestor() {
        let old = after(&Lineage::default(), &[0], 1);
        let restarted = |times: usize| after(&old, &Vec::from_iter(1..=times as u64), MANY);
        assert!(!conflict(&old, &restarted(MAX_AUTHORS - 1)));
        assert!(conflict(&old, &restarted(MAX_AUTHORS)));
    }
}
