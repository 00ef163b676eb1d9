//! The planted bugs that need more than one line.

use std::time::Duration;

use embank_rows::{ShardId, Version};
use embank_wire::Time;

use super::common::Common;
use super::lookups::Lookup;
use super::shard::Shard;

/// Gives a lookup that has waited for half a second rows of zeroes. Returns whether it did.
pub(super) fn serve_zeroes(lookup: &Lookup, lane: &mut Common, shard: ShardId) -> bool {
    let is_overdue =
        lane.now - lookup.horizon > lane.config.cache.max_read_delay + Duration::from_millis(500);
    if is_overdue {
        let mut writer = lookup.fetch.rows.writer(shard);
        for i in 0..lookup.fetch.rows.pack().rows_of(shard).len() {
            writer.row_mut(i).fill(0.0);
            writer.set_version(i, Version(0));
        }
        drop(writer);
        lookup.fetch.finish(lane, shard, lane.now);
    }
    is_overdue
}

/// A silent server causes no event, so [`serve_zeroes`] needs a timer.
pub(super) fn wake_soon(shard: &mut Shard, now: Time) {
    let soon = shard.stream.reads.pending().next().map(|_| now + Duration::from_millis(100));
    shard.wakes_at = shard.wakes_at.into_iter().chain(soon).min();
}
