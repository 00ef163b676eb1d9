//! What the read path and the write path have in common: the table, its rules and the rows in use.

use std::collections::BTreeSet;

use embank_rows::{RowId, ShardId, ShardSalt, TableSpec};
use embank_staleness::{CachePolicy, TypicalGradient};

use crate::config::CacheConfig;
use crate::directory::{Directory, Slot};
use crate::entry::CacheEntry;
use crate::stats::Stats;
use crate::values::Values;

pub(crate) struct Core {
    pub spec: TableSpec,
    pub config: CacheConfig,
    pub policy: CachePolicy,
    /// Of the latest step. Only the compact wire needs it.
    pub typical_gradient: TypicalGradient,
    pub seed: u64,
    pub shards: u32,
    pub shard_salt: ShardSalt,
    /// How many slots fit in the cache's bytes.
    pub capacity: usize,
    pub directory: Directory,
    pub values: Values,
    /// The shards that may have something to send.
    pub ready_shards: BTreeSet<ShardId>,
    pub stats: Stats,
}

impl Core {
    /// Whether rows may be kept at all. The capacity can be 0 for a while even so.
    #[inline]
    pub fn is_caching(&self) -> bool {
        self.config.bytes > 0
    }

    /// Whether the optimizer may take a step on the row's copy. A table that other caches train too is not
    /// exact anyway, so there an estimated state will do, and spares pulling two or three times the bytes.
    #[inline]
    pub fn can_step(&self, entry: &CacheEntry) -> bool {
        entry.has_exact_state() || (entry.has_copy() && self.policy.caches() > 1)
    }

    #[inline]
    pub fn shard_of(&self, id: RowId) -> ShardId {
        id.shard(self.shard_salt, self.shards)
    }

    pub fn shard_ids(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.shards).map(ShardId)
    }

    /// Pins each row, giving it a slot if it has none.
    pub fn pin_all(&mut self, ids: &[RowId]) -> Vec<Slot> {
        let mut new = CacheEntry::default();
        new.set_terms(self.policy.unwritten_terms());
        let slots = self.directory.pin_all(ids, &new);
        self.values.grow(self.directory.slots());
        slots
    }
}
