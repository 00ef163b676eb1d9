//! A trainer's batch as the shards divide it.

use std::sync::Arc;

use embank_rows::{Batch, RowId, ShardId, Version, number};

use crate::config::{Handle, Table};

number! {
    /// Names a batch from its announcement to its step, so that its rows are searched for only once.
    BatchId(u64)
}

/// One table's batch, with its rows sorted by shard.
#[derive(Debug)]
pub(crate) struct SplitBatch {
    pub id: BatchId,
    pub table: Handle,
    pub batch: Arc<Batch>,
    dim: usize,
    /// Places in the batch's distinct rows, one shard's after another.
    positions: Vec<u32>,
    /// Where each shard's positions start, and where the last one's end.
    starts: Vec<u32>,
}

impl SplitBatch {
    pub fn new(id: BatchId, table: &Table, batch: Arc<Batch>, shards: u32) -> Self {
        let salt = table.info.shard_salt();
        let homes = Vec::from_iter(batch.distinct().iter().map(|id| id.shard(salt, shards).0 as usize));
        let mut starts = vec![0; shards as usize + 1];
        homes.iter().for_each(|&shard| starts[shard + 1] += 1);
        (1..starts.len()).for_each(|shard| starts[shard] += starts[shard - 1]);
        let (mut positions, mut next) = (vec![0; homes.len()], starts.clone());
        for (position, &shard) in (0..).zip(&homes) {
            positions[next[shard] as usize] = position;
            next[shard] += 1;
        }
        Self { id, table: table.handle, batch, dim: table.spec().dim, positions, starts }
    }

    /// How many distinct rows it has.
    pub fn rows(&self) -> usize {
        self.positions.len()
    }

    /// How many floats each has.
    pub fn dim(&self) -> usize {
        self.dim
    }

    pub fn shard_count(&self) -> usize {
        self.starts.len() - 1
    }

    /// The places in the batch of one shard's rows.
    #[inline]
    pub fn positions(&self, shard: ShardId) -> &[u32] {
        &self.positions[self.starts[shard.0 as usize] as usize..self.starts[shard.0 as usize + 1] as usize]
    }

    /// The ids of one shard's rows.
    pub fn ids(&self, shard: ShardId) -> impl ExactSizeIterator<Item = RowId> + Clone {
        self.positions(shard).iter().map(|&position| self.batch.distinct()[position as usize])
    }

    /// The shards that have any of its rows.
    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        (0..)
            .zip(self.starts.windows(2))
            .filter(|(_, range)| range[0] < range[1])
            .map(|(shard, _)| ShardId(shard))
    }

    /// Whether `batch` has the same rows, in the same order and as often.
    pub fn is_of(&self, batch: &Arc<Batch>) -> bool {
        let own = &self.batch;
        Arc::ptr_eq(own, batch) || (own.distinct() == batch.distinct() && own.counts() == batch.counts())
    }
}

/// Consecutive rows of one shard's share of a batch, whose values have been written.
#[derive(Debug)]
pub(crate) struct Piece {
    pub shard: ShardId,
    /// How many of that shard's rows come before these.
    pub offset: usize,
    pub versions: Vec<Version>,
}
