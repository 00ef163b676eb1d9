//! The ids that a table has lately lost, so that a snapshot of its changes can name them.
//!
//! Both replicas remember about as many as the table has rows, in memory, or fewer if that is short.
//! A cursor from before them has expired.

use std::collections::VecDeque;
use std::sync::Arc;

use embank_rows::RowId;
use embank_wire::LogIndex;

/// Even an empty table remembers so many ids.
const MIN_IDS: usize = 1 << 16;
/// A batch becomes one block of a checkpoint, and several go in one frame.
const MAX_BATCH_IDS: usize = 1 << 17;
/// About what a batch takes besides its ids.
const BATCH_OVERHEAD_IDS: usize = 6;

/// It is only in memory. A replica that loads its rows knows of the removals that it replays, and of no earlier ones.
#[derive(Default)]
pub(crate) struct RemovedIds {
    /// Oldest first.
    batches: VecDeque<(LogIndex, Arc<[RowId]>)>,
    size_ids: usize,
    /// No removal after this entry is missing.
    complete_after: LogIndex,
}

impl RemovedIds {
    pub fn starting_after(complete_after: LogIndex) -> Self {
        Self { complete_after, ..Self::default() }
    }

    /// Adds the ids of one entry. It keeps no more than the table has `rows`: beyond that, little of the table is
    /// unchanged, and a whole snapshot costs about as much.
    pub fn add(&mut self, index: LogIndex, ids: &[RowId], rows: u32) {
        for ids in ids.chunks(MAX_BATCH_IDS) {
            self.batches.push_back((index, ids.into()));
            self.size_ids += ids.len() + BATCH_OVERHEAD_IDS;
        }
        self.keep(rows as usize);
    }

    /// Whether it has more than an empty table would keep.
    pub fn can_forget(&self) -> bool {
        self.size_ids > MIN_IDS
    }

    pub fn forget_older_half(&mut self) {
        self.keep(self.size_ids / 2);
    }

    fn keep(&mut self, ids: usize) {
        while self.size_ids > MIN_IDS.max(ids) {
            let (index, ids) = self.batches.pop_front().expect("they have a size");
            (self.complete_after, self.size_ids) = (index, self.size_ids - ids.len() - BATCH_OVERHEAD_IDS);
        }
    }

    /// How many ids the latest entry has removed, if that is `index`.
    pub fn count_at(&self, index: LogIndex) -> usize {
        self.batches.iter().rev().take_while(|batch| batch.0 == index).map(|(_, ids)| ids.len()).sum()
    }

    /// The ids that were removed after `position`, unless some of them are forgotten.
    pub fn after(&self, position: LogIndex) -> Option<impl Iterator<Item = Arc<[RowId]>>> {
        self.between(position, LogIndex(u64::MAX))
    }

    /// The same, up to and including the entry `until`.
    pub fn between(&self, position: LogIndex, until: LogIndex) -> Option<impl Iterator<Item = Arc<[RowId]>>> {
        let first = self.batches.partition_point(|&(index, _)| index <= position);
        let batches = self.batches.range(first..).take_while(move |&&(index, _)| index <= until);
        (position >= self.complete_after).then(|| batches.map(|(_, ids)| ids.clone()))
    }

    pub fn bytes(&self) -> usize {
        self.size_ids * size_of::<RowId>()
    }
}
