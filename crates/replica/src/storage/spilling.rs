//! Keeps a replica within its share of memory, by leaving rows on disk.
//!
//! It holds a *margin* of the share free, for the rows that are on their way from the disk and for new ones. If the disk cannot
//! take the changed rows as fast as they have to leave, it is *behind*, and the shard's writes wait.
//!
//! An entry may pass the share by 64 MiB, since rows leave right after it. A larger one, of up to half the share, waits
//! until they have left. `--min-in-memory` of the rows stay, and at least 8 bytes' worth for each cold one.
//! Coordinators place copies by that least need. The log's length goes by the rows in memory.

use embank_shard::{SaveStep, Saver, Shard};

use crate::interface::{MemoryShare, ReplicaConfig};
use crate::storage::saving::SaveQueue;

impl MemoryShare {
    /// It grows with the share, so that of a server's replicas the largest gives way first.
    fn margin_bytes(self) -> u64 {
        (self.rows_bytes / 8).min(self.rows_bytes / 64 + (64 << 20))
    }

    /// Those who can wait ask for no more rows while this much is on its way.
    pub(crate) fn fetching_bytes(self) -> u64 {
        self.margin_bytes() / 4
    }

    /// How much of its files a replica reads at once. It holds a few such reads, and the allocator keeps as many again.
    pub(crate) fn reading_bytes(self) -> usize {
        usize::try_from(self.rows_bytes / 64).unwrap_or(usize::MAX)
    }

    /// Whether a shard with cold rows should give back its free slots. The rows that it fetches reuse a few.
    pub(crate) fn has_idle_slots(self, shard: &Shard) -> bool {
        shard.free_slots_bytes() > self.margin_bytes() / 8
    }

    /// The size of the rows that should leave memory now.
    pub(crate) fn excess_bytes(self, shard: &Shard, config: &ReplicaConfig) -> u64 {
        let used_bytes = shard.memory_bytes() - shard.free_slots_bytes();
        let over_bytes = used_bytes.saturating_sub(self.rows_bytes - self.margin_bytes());
        if over_bytes == 0 { 0 } else { over_bytes.min(shard.spillable_bytes(config.min_in_memory)) }
    }

    /// The size of the rows that should return now. A restore may have left more on disk than `--min-in-memory` allows.
    pub(crate) fn returning_bytes(self, shard: &Shard, config: &ReplicaConfig) -> u64 {
        let free_bytes = self.rows_bytes.saturating_sub(shard.memory_bytes() - shard.free_slots_bytes());
        shard.overspilled_bytes(config.min_in_memory).min(free_bytes).min(config.batch_bytes as u64)
    }

    /// Whether rows have to leave before more entries are applied.
    pub(crate) fn is_pressed(self, shard: &Shard, config: &ReplicaConfig) -> bool {
        self.excess_bytes(shard, config) > self.margin_bytes() / 2
    }
}

#[derive(Default)]
pub(crate) struct Spiller {
    pub is_behind: bool,
    /// The last turn found rows that had to leave.
    pub is_full: bool,
}

impl Spiller {
    /// Has some rows leave. Returns whether it wants another turn at once.
    pub fn advance(
        &mut self,
        (shard, saver): (&mut Shard, &mut Saver),
        queue: &mut SaveQueue,
        share: MemoryShare,
        config: &ReplicaConfig,
    ) -> bool {
        let (excess_bytes, margin_bytes) = (share.excess_bytes(shard, config), share.margin_bytes());
        (self.is_behind, self.is_full) = (false, excess_bytes > 0);
        if excess_bytes == 0 {
            return false;
        }
        // A turn frees a part of a block, which takes under a millisecond, unless the margin is running out.
        let usual_bytes = (config.batch_bytes as u64 / 4).min(margin_bytes / 8).max(1);
        let wanted_bytes = usual_bytes + excess_bytes.saturating_sub(margin_bytes / 8) / 2;
        let goal_bytes =
            shard.resident_rows_bytes() - wanted_bytes.min(shard.spillable_bytes(config.min_in_memory));
        while let Some(bytes @ 1..) = shard.resident_rows_bytes().checked_sub(goal_bytes) {
            let may_write = queue.has_room_to_spill();
            self.is_behind = !may_write && !queue.lacks_room && share.is_pressed(shard, config);
            // Taking only the saved rows would take some that are in use. But reads must go on, even on a full disk.
            if !may_write && !queue.lacks_room && excess_bytes < margin_bytes / 4 * 3 {
                return false;
            }
            match saver.spill(shard, bytes, may_write) {
                SaveStep::Nothing if shard.resident_rows_bytes() == goal_bytes + bytes => {
                    // The hand may be waiting for a fetch, whose end gives the replica a turn.
                    return may_write && shard.fetching_bytes() == 0;
                }
                step => queue.add_step(step, saver),
            }
        }
        share.excess_bytes(shard, config) > 0 || share.has_idle_slots(shard)
    }
}
