//! What a shard is told when it starts.

use embank_rows::ShardId;

/// Which shard this is, and the bounds on what it remembers.
#[derive(Clone, Copy, Debug)]
pub struct ShardConfig {
    /// Which shard.
    pub shard: ShardId,
    /// Out of how many.
    pub shards: u32,
    /// Keys the index. It changes no result, and should be random so that nobody can choose ids that collide.
    pub hash_seed: u64,
    /// How many closed writers are remembered. Replicas must agree on it.
    pub tombstones: usize,
    /// For how many of the latest entries the log's checksum is kept, and for how many milestones.
    pub checksums: usize,
    /// A [`crate::Snapshot`] may hold this many bytes of rows, or a tenth of the shard if that is more.
    pub snapshot_bytes: u64,
    /// How many bits of an id's hash the index goes by. Tests take few, so that many ids share a tag.
    pub hash_bits: u32,
    /// For tests: it keeps a copy of all that it saves, so that [`crate::Shard::digest`] and its like can see cold rows.
    pub is_inspected: bool,
}

impl ShardConfig {
    /// The usual settings for `shard` out of `shards`.
    pub fn new(shard: ShardId, shards: u32, hash_seed: u64) -> Self {
        Self {
            shard,
            shards,
            hash_seed,
            tombstones: 1 << 16,
            checksums: 1 << 16,
            snapshot_bytes: 16 << 20,
            hash_bits: u64::BITS,
            is_inspected: false,
        }
    }
}

/// How a shard's rows are laid out on its disk. It changes no result, so replicas may differ in it.
#[derive(Clone, Copy, Debug)]
pub struct SaveConfig {
    /// About the size of a block of rows.
    pub block_bytes: usize,
    /// A full extent holds a 256th of the rows, or this much if that is more.
    pub min_extent_bytes: u64,
    /// Extents are compacted while their outdated copies of rows take more than this share of the rows' size.
    /// Cold rows count four times, since compacting them takes reads too.
    pub garbage_share: f64,
}

impl Default for SaveConfig {
    fn default() -> Self {
        Self { block_bytes: 1 << 20, min_extent_bytes: 16 << 20, garbage_share: 0.4 }
    }
}

impl SaveConfig {
    pub(crate) fn extent_bytes(&self, rows_bytes: u64) -> u64 {
        (rows_bytes / 256).max(self.min_extent_bytes)
    }
}
