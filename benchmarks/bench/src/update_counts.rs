//! Counts updates row by row, for a slice of the rows that is small enough to read back.
//!
//! The shards' count of updates would not notice one update lost and another repeated, and it is the
//! shards' own word. So each worker also counts its updates of the ids whose hash starts with `level` zero
//! bits, and raises the level when it holds too many. Slices nest: the narrowest is exact for all.
//!
//! A row's version counts optimizer steps, each of which applies one update or more. So it must be at least 1 and at
//! most the row's count, which is an exact check of the many rows that were updated once.

use embank_rows::RowId;
use hashbrown::HashMap;
use serde::{Deserialize, Serialize};

/// All the workers' counters together hold at most this many ids.
const JOB_IDS: usize = 2_000_000;
/// So that one worker's counter stays in its processor's cache and in one frame.
const WORKER_IDS: usize = 30_000;

/// One worker's count.
pub(crate) struct UpdateCounter {
    max_ids: usize,
    level: u32,
    updates: HashMap<RowId, u32>,
}

/// A [`UpdateCounter`] as it is sent to the collector.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct UpdateCounts {
    level: u32,
    updates: Vec<(RowId, u32)>,
}

/// The versions that the rows of a slice may have, given every worker's count.
#[derive(Default)]
pub(crate) struct ExpectedVersions {
    level: u32,
    versions: HashMap<RowId, (u64, u64)>,
}

impl UpdateCounter {
    pub(crate) fn new(workers: u32) -> Self {
        Self { max_ids: WORKER_IDS.min(JOB_IDS / workers as usize), level: 0, updates: HashMap::new() }
    }

    pub(crate) fn count(&mut self, ids: &[RowId]) {
        for &id in ids.iter().filter(|&&id| is_in_slice(id, self.level)) {
            *self.updates.entry(id).or_default() += 1;
        }
        while self.updates.len() > self.max_ids {
            self.level += 1;
            self.updates.retain(|&id, _| is_in_slice(id, self.level));
        }
    }

    pub(crate) fn ids(&self) -> Vec<RowId> {
        self.updates.keys().copied().collect()
    }

    pub(crate) fn counts(&self) -> UpdateCounts {
        UpdateCounts {
            level: self.level,
            updates: self.updates.iter().map(|(&id, &count)| (id, count)).collect(),
        }
    }
}

impl ExpectedVersions {
    /// `acknowledged` is false for a worker that was killed: any number of
    /// its updates may have been applied, but none twice.
    pub(crate) fn add(&mut self, counts: &UpdateCounts, acknowledged: bool) {
        self.level = self.level.max(counts.level);
        for &(id, count) in counts.updates.iter().filter(|&&(id, _)| is_in_slice(id, self.level)) {
            let (least, most) = self.versions.entry(id).or_default();
            *least = u64::from(acknowledged).max(*least);
            *most += u64::from(count);
        }
    }

    /// The rows that every worker counted.
    pub(crate) fn ids(&self) -> Vec<RowId> {
        self.versions.keys().copied().filter(|&id| is_in_slice(id, self.level)).collect()
    }

    pub(crate) fn allows(&self, id: RowId, version: u64) -> bool {
        self.versions.get(&id).is_some_and(|(least, most)| (least..=most).contains(&&version))
    }
}

/// One multiplication, since this runs for every row of every step.
fn is_in_slice(id: RowId, level: u32) -> bool {
    id.0.wrapping_mul(0xd6e8_feb8_6659_fd93).leading_zeros() >= level
}

#[cfg(test)]
mod tests {
    use super::*;

    fn counts_of(ids: std::ops::Range<u64>) -> UpdateCounts {
        let mut update_counter = UpdateCounter::new(1000);
        ids.for_each(|id| update_counter.count(&[RowId(id)]));
        update_counter.counts()
    }

    #[test]
    fn counts_of_different_levels_are_exact_on_the_narrowest_slice() {
        let mut expected = ExpectedVersions::default();
        expected.add(&counts_of(0..1000), true);
        expected.add(&counts_of(0..20_000), true);
        assert!((1000..=2000).contains(&expected.ids().len()));
        for id in expected.ids() {
            assert_eq!(
                [0, 1, 2, 3].map(|version| expected.allows(id, version)),
                [false, true, id.0 < 1000, false]
            );
        }
    }

    #[test]
    fn a_killed_worker_s_update_may_be_missing_but_not_repeated() {
        let mut expected = ExpectedVersions::default();
        expected.add(&counts_of(5..6), true);
        expected.add(&counts_of(5..6), false);
        assert_eq!(
            [0, 1, 2, 3].map(|version| expected.allows(RowId(5), version)),
            [false, true, true, false]
        );
    }
}
