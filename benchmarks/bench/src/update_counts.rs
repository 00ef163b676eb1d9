//! Counts updates row by row, for a slice of the rows that is small enough to read back.
//!
//! The shards' count of updates would not notice one update lost and another repeated, and it is the
//! shards' own word. So each worker also counts its updates of the ids whose hash starts with `level` zero
//! bits, and raises the level when it holds too many. Slices nest: the narrowest is exact for all.
//!
//! A row's version counts optimizer steps. In a job that trains exactly, it is the number of steps in which any worker
//! had the row. Workers list a row's first few steps, so that is known for all but the hot rows. In other jobs an
//! optimizer step applies at least one update, and at most `write_bound` of each worker's.

use std::collections::BTreeSet;

use embank_rows::RowId;
use hashbrown::HashMap;
use serde::{Deserialize, Serialize};

/// All the workers' counters together hold at most this many ids.
const JOB_IDS: usize = 2_000_000;
/// So that one worker's counter stays in its processor's cache and in one frame.
const WORKER_IDS: usize = 30_000;
const LISTED_STEPS: usize = 6;

/// One worker's count.
pub(crate) struct UpdateCounter {
    max_ids: usize,
    level: u32,
    updates: HashMap<RowId, RowUpdates>,
}

/// A [`UpdateCounter`] as it is sent to the collector.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct UpdateCounts {
    level: u32,
    updates: Vec<(RowId, RowUpdates)>,
}

/// One worker's updates of one row.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct RowUpdates {
    count: u32,
    first_steps: [u32; LISTED_STEPS],
}

/// The versions that the rows of a slice may have, given every worker's count.
#[derive(Default)]
pub(crate) struct ExpectedVersions {
    level: u32,
    rows: HashMap<RowId, ExpectedRow>,
}

#[derive(Default)]
struct ExpectedRow {
    updates: u64,
    /// The most that one worker has had acknowledged.
    most_of_one_worker: u64,
    listed_steps: BTreeSet<u32>,
    /// The updates whose steps are not listed.
    unlisted: u64,
}

/// Which updates of a row a job applies in one optimizer step.
#[derive(Clone, Copy)]
pub(crate) enum Merging {
    /// Those of one training step.
    ByStep,
    /// Any, but at most so many of each worker's.
    UpTo(u32),
}

impl UpdateCounter {
    pub(crate) fn new(workers: u32) -> Self {
        Self { max_ids: WORKER_IDS.min(JOB_IDS / workers as usize), level: 0, updates: HashMap::new() }
    }

    /// Training steps count from 1, and filling the table is step 0.
    pub(crate) fn count(&mut self, ids: &[RowId], step: u32) {
        for &id in ids.iter().filter(|&&id| is_in_slice(id, self.level)) {
            let row = self.updates.entry(id).or_default();
            if let Some(listed) = row.first_steps.get_mut(row.count as usize) {
                *listed = step;
            }
            row.count += 1;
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
            updates: self.updates.iter().map(|(&id, &row)| (id, row)).collect(),
        }
    }
}

impl ExpectedVersions {
    /// `acknowledged` is false for a worker that was killed: any number of
    /// its updates may have been applied, but none twice.
    pub(crate) fn add(&mut self, counts: &UpdateCounts, acknowledged: bool) {
        self.level = self.level.max(counts.level);
        for (id, own) in counts.updates.iter().filter(|(id, _)| is_in_slice(*id, self.level)) {
            let (row, count) = (self.rows.entry(*id).or_default(), u64::from(own.count));
            row.updates += count;
            row.most_of_one_worker = row.most_of_one_worker.max(if acknowledged { count } else { 0 });
            row.listed_steps.extend(own.first_steps.iter().take(own.count as usize));
            row.unlisted += count.saturating_sub(LISTED_STEPS as u64);
        }
    }

    /// The rows that every worker counted.
    pub(crate) fn ids(&self) -> Vec<RowId> {
        self.rows.keys().copied().filter(|&id| is_in_slice(id, self.level)).collect()
    }

    pub(crate) fn allows(&self, id: RowId, version: u64, merging: Merging) -> bool {
        self.rows.get(&id).is_some_and(|row| {
            let listed = row.listed_steps.len() as u64;
            let versions = match merging {
                Merging::ByStep => listed.max(row.most_of_one_worker)..=listed + row.unlisted,
                Merging::UpTo(most) => row.most_of_one_worker.div_ceil(most.into())..=row.updates,
            };
            versions.contains(&version)
        })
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
        ids.for_each(|id| update_counter.count(&[RowId(id)], 1));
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
                [0, 1, 2, 3].map(|version| expected.allows(id, version, Merging::UpTo(64))),
                [false, true, id.0 < 1000, false]
            );
        }
    }

    #[test]
    fn a_row_has_a_version_for_each_step_of_an_exact_job_and_for_each_write_bound_of_another() {
        let allowed = |steps_of_workers: &[std::ops::Range<u32>], merging| {
            let mut expected = ExpectedVersions::default();
            for steps in steps_of_workers {
                let mut counter = UpdateCounter::new(2);
                steps.clone().for_each(|step| counter.count(&[RowId(5)], step));
                expected.add(&counter.counts(), true);
            }
            Vec::from_iter((0..200).filter(|&version| expected.allows(RowId(5), version, merging)))
        };
        assert_eq!(allowed(&[1..4, 3..6], Merging::ByStep), [5]);
        assert_eq!(allowed(&[1..101, 2..3], Merging::ByStep), [100]);
        assert_eq!(allowed(&[1..9, 1..9], Merging::ByStep), [8, 9, 10]);
        assert_eq!(allowed(&[1..6, 1..2], Merging::UpTo(2)), [3, 4, 5, 6]);
    }

    #[test]
    fn a_killed_worker_s_update_may_be_missing_but_not_repeated() {
        let mut expected = ExpectedVersions::default();
        expected.add(&counts_of(5..6), true);
        expected.add(&counts_of(5..6), false);
        assert_eq!(
            [0, 1, 2, 3].map(|version| expected.allows(RowId(5), version, Merging::UpTo(64))),
            [false, true, true, false]
        );
    }
}
