//! The blocks of pushes that have crossed a connection before those pushes.
//!
//! A host has the floats of a round's last part long before it may send that part. So it sends them while the link is idle,
//! and the push then only points to them. Like a [short name](crate::IdShortener) this is the connection's own business:
//! no shard sees the blocks before their push, and on a new connection the push has them in full.

use std::collections::BTreeMap;

use bytes::Bytes;
use embank_rows::ShardId;

use crate::short_ids::RingSize;

/// The room, for each id that the connection's ring holds.
const BYTES_FOR_AN_ID: usize = 4;
/// What each shard's blocks count for besides their bytes.
const OVERHEAD_BYTES: usize = 128;

/// Both ends keep the same. It has the latest blocks for each shard, and by default no room.
#[derive(Default)]
pub(super) struct SentAhead {
    blocks: BTreeMap<ShardId, Bytes>,
    free_bytes: usize,
}

impl SentAhead {
    /// For a connection with a `ring` of this size. A host's may be smaller than its server's.
    pub fn new(ring: RingSize) -> Self {
        Self { blocks: BTreeMap::new(), free_bytes: ring.ids() * BYTES_FOR_AN_ID }
    }

    /// Keeps `blocks` in place of a shard's earlier ones. If there is no room, it says so and changes nothing.
    pub fn keep(&mut self, shard: ShardId, blocks: Bytes) -> bool {
        let room = self.free_bytes + self.blocks.get(&shard).map_or(0, cost);
        let Some(left) = room.checked_sub(cost(&blocks)) else { return false };
        self.free_bytes = left;
        self.blocks.insert(shard, blocks);
        true
    }

    /// Whether these very `blocks` are kept.
    pub fn has(&self, shard: ShardId, blocks: &Bytes) -> bool {
        self.blocks.get(&shard).is_some_and(|kept| std::ptr::eq::<[u8]>(&kept[..], &blocks[..]))
    }

    pub fn take(&mut self, shard: ShardId) -> Option<Bytes> {
        self.blocks.remove(&shard).inspect(|blocks| self.free_bytes += cost(blocks))
    }
}

fn cost(blocks: &Bytes) -> usize {
    blocks.len() + OVERHEAD_BYTES
}
