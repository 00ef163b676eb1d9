//! The caches of one table, each with the rows of some of its shards.

use std::sync::Arc;
use std::time::Duration;

use embank_cache::{Cache, CacheConfig, Combine, Scope, Stats};
use embank_rows::{Batch, Invalid, ShardId, mix};
use embank_wire::{ReplyBody, RequestBody, TableInfo, Time};

use crate::TrainerId;
use crate::joint::JointBatch;
use crate::threads::{Spread, Threads};

const MAX_PARTITIONS: usize = 16;
/// How many numbers a table sets aside to tell its caches' replies apart: its first cache's, and its successors'.
pub(crate) const NUMBERS_A_TABLE: u32 = 2 * MAX_PARTITIONS as u32;

/// All that it takes to make a table's caches.
#[derive(Clone)]
pub(crate) struct Recipe {
    pub table: TableInfo,
    pub shards: u32,
    pub config: CacheConfig,
    pub full_timeout: Duration,
    pub seed: u64,
}

/// A table starts with one partition, and is divided when its first batch shows whether that pays.
pub(crate) struct Partitions {
    pub recipe: Recipe,
    /// Empty once the table has been freed.
    pub all: Vec<Partition>,
    /// The number of the first of them.
    first: u32,
    /// The counts of the caches that are gone.
    retired: Stats,
}

pub(crate) struct Partition {
    pub cache: Cache,
    /// Where a joint step's gradients are added up.
    pub sums: Vec<f32>,
    replies: Vec<(ShardId, ReplyBody)>,
}

impl Recipe {
    fn make(&self, number: u32, connected: &[bool]) -> Result<Partition, Invalid> {
        let mut cache =
            Cache::new(&self.table, self.shards, self.config, mix(self.seed) ^ u64::from(number))?;
        cache.set_full_timeout(self.full_timeout);
        (0..)
            .zip(connected)
            .filter(|(_, is)| !**is)
            .for_each(|(shard, _)| cache.handle_reset(ShardId(shard)));
        Ok(Partition { cache, sums: Vec::new(), replies: Vec::new() })
    }
}

impl Partitions {
    /// `connected` says for each shard whether it can be reached.
    pub fn new(recipe: Recipe, connected: &[bool]) -> Result<Self, Invalid> {
        let all = vec![recipe.make(0, connected)?];
        Ok(Self { recipe, all, first: 0, retired: Stats::default() })
    }

    /// Replaces a cache that holds nothing with as many as suit steps of so many `rows`.
    pub fn divide(&mut self, rows: usize, threads: &Threads, connected: &[bool]) {
        let most = (rows / threads.rows_a_partition)
            .min(threads.count())
            .min(MAX_PARTITIONS)
            .min(connected.len())
            .max(1);
        // The busiest partition sets the pace, so more of them help only if it then has fewer shards.
        let count = connected.len().div_ceil(connected.len().div_ceil(most));
        let made = (1..=count as u32).map(|number| self.recipe.make(number, connected));
        if let (2.., Ok(all)) = (count, made.collect()) {
            self.free();
            (self.all, self.first) = (all, 1);
        }
    }

    /// Drops the caches, and keeps their counts.
    pub fn free(&mut self) {
        self.retired = Stats { cached_rows: 0, dirty_rows: 0, bytes: 0, ..self.stats() };
        self.all.clear();
    }

    pub fn caches(&mut self) -> impl Iterator<Item = &mut Cache> {
        self.all.iter_mut().map(|partition| &mut partition.cache)
    }

    pub fn join(&self, parts: Vec<(TrainerId, Arc<Batch>)>, spread: Spread) -> Arc<JointBatch> {
        let (salt, shards, count) = (self.recipe.table.shard_salt(), self.recipe.shards, self.all.len());
        let owners: Vec<_> = (0..shards as usize).map(|shard| shard % count).collect();
        Arc::new(JointBatch::new(parts, count, |id| owners[id.shard(salt, shards).0 as usize], spread))
    }

    /// Hands each request to `send`, with the number of the cache that makes it.
    pub fn poll_requests(
        &mut self,
        now: Time,
        scope: Scope,
        mut send: impl FnMut(u32, ShardId, RequestBody),
    ) {
        for (number, cache) in (self.first..).zip(self.caches()) {
            for (shard, request) in cache.poll_requests(now, scope) {
                send(number, shard, request);
            }
        }
    }

    /// Keeps a reply for [`Self::handle_replies`].
    pub fn queue_reply(&mut self, number: u32, shard: ShardId, reply: ReplyBody) {
        if let Some(partition) = number.checked_sub(self.first).and_then(|i| self.all.get_mut(i as usize)) {
            partition.replies.push((shard, reply));
        }
    }

    pub fn handle_replies(&mut self, now: Time, spread: Spread) {
        spread.map(self.all.iter_mut().filter(|it| !it.replies.is_empty()), |partition| {
            for (shard, reply) in partition.replies.drain(..) {
                partition.cache.handle_reply(now, shard, reply);
            }
        });
    }

    /// The counts of all the caches that the table has had.
    pub fn stats(&self) -> Stats {
        let stats = self.all.iter().map(|partition| partition.cache.stats());
        stats.fold(self.retired.clone(), |sum, stats| stats.combine(&sum, &u64::saturating_add))
    }
}
