//! One step's ids with duplicates removed, worked out once for prefetch, lookup and update.

use crate::ids::{RowId, mix};
use crate::simd::prefetch;

/// The hash table for so many ids stays in the processor's nearest caches.
const IDS_IN_CACHE: usize = 1 << 14;
/// In a larger one, an id's slot is asked for so many ids ahead.
const IDS_AHEAD: usize = 24;

/// The distinct rows of a list of ids, in order of first occurrence.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Batch {
    distinct: Vec<RowId>,
    counts: Vec<u32>,
    inverse: Vec<u32>,
    occurrences: u64,
}

impl Batch {
    /// The most ids that a batch may hold.
    pub const MAX_IDS: usize = 1 << 30;

    /// Removes the duplicates from `ids`.
    ///
    /// # Panics
    /// If there are more than [`Self::MAX_IDS`].
    pub fn new(ids: &[RowId]) -> Self {
        assert!(ids.len() <= Self::MAX_IDS, "a batch holds at most {} ids", Self::MAX_IDS);
        // Open addressing, at most a quarter full: collisions cost a mispredicted branch each.
        let mask = (ids.len() * 4).next_power_of_two() - 1;
        let mut slots = vec![u32::MAX; mask + 1];
        let mut distinct = vec![RowId(0); ids.len()];
        let mut counts = vec![0; ids.len()];
        let mut found = 0;
        let mut later = if ids.len() > IDS_IN_CACHE { ids[IDS_AHEAD..].iter() } else { [].iter() };
        let inverse = ids.iter().map(|&id| {
            if let Some(later) = later.next() {
                prefetch(std::slice::from_ref(&slots[mix(later.0) as usize & mask]));
            }
            // Writing the id ahead makes "new" and "seen" the same case, with no branch between.
            distinct[found as usize] = id;
            let mut slot = mix(id.0) as usize & mask;
            while distinct[slots[slot].min(found) as usize] != id {
                slot = (slot + 1) & mask;
            }
            let i = slots[slot].min(found);
            slots[slot] = i;
            counts[i as usize] += 1;
            found += u32::from(i == found);
            i
        });
        let inverse = inverse.collect();
        distinct.truncate(found as usize);
        counts.truncate(found as usize);
        Self { distinct, counts, inverse, occurrences: ids.len() as u64 }
    }

    /// As [`Self::new`], but each of the `ids` stands for so many occurrences, unless those `counts` are impossible.
    pub fn counted(ids: &[RowId], counts: &[u32]) -> Option<Self> {
        let occurrences = counts.iter().map(|&count| u64::from(count)).sum();
        if ids.len() != counts.len() || counts.contains(&0) || occurrences > Self::MAX_IDS as u64 {
            return None;
        }
        let mut batch = Self { occurrences, ..Self::new(ids) };
        batch.inverse.iter().zip(counts).for_each(|(&row, count)| batch.counts[row as usize] += count - 1);
        Some(batch)
    }

    /// The batch that has these [`Self::distinct`] rows and [`Self::counts`], unless those do not go together. It has
    /// no [`Self::inverse`], and takes the rows to be distinct without looking.
    pub fn from_counts(distinct: Vec<RowId>, counts: Vec<u32>) -> Option<Self> {
        let occurrences = counts.iter().map(|&count| u64::from(count)).sum();
        let is_sound =
            distinct.len() == counts.len() && !counts.contains(&0) && occurrences <= Self::MAX_IDS as u64;
        is_sound.then(|| Self { distinct, counts, occurrences, ..Self::default() })
    }

    /// How many ids it was made from, duplicates included.
    pub fn occurrences(&self) -> u64 {
        self.occurrences
    }

    /// Each row once.
    pub fn distinct(&self) -> &[RowId] {
        &self.distinct
    }

    /// How often each distinct row occurs.
    pub fn counts(&self) -> &[u32] {
        &self.counts
    }

    /// For each of the original ids, its place in [`Self::distinct`].
    pub fn inverse(&self) -> &[u32] {
        &self.inverse
    }

    /// Copies one row of `width` per distinct row into one row per original id.
    pub fn expand<T: Copy>(&self, per_row: &[T], width: usize, per_id: &mut [T]) {
        assert_eq!((per_row.len(), per_id.len()), (self.distinct.len() * width, self.inverse.len() * width));
        for (row, &i) in per_id.chunks_exact_mut(width).zip(&self.inverse) {
            row.copy_from_slice(&per_row[i as usize * width..][..width]);
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn expanding_the_distinct_rows_gives_back_the_ids(
            ids in prop::collection::vec(prop_oneof![0..40u64, Just(u64::MAX), any::<u64>()], 0..300),
        ) {
            let ids: Vec<_> = ids.into_iter().map(RowId).collect();
            let batch = Batch::new(&ids);
            let mut expanded = vec![RowId(1); ids.len()];
            batch.expand(batch.distinct(), 1, &mut expanded);
            prop_assert_eq!(&expanded, &ids);
            for (id, &count) in batch.distinct().iter().zip(batch.counts()) {
                prop_assert_eq!(ids.iter().filter(|other| *other == id).count(), count as usize);
            }
        }
    }
}
