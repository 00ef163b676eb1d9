//! A replica's rows that were too old to catch up, which its server keeps until the copy that replaces them is whole.
//!
//! Should both holders be lost meanwhile, they are all that is left, and an accepted loss starts from them. But they should
//! not keep the new copy out, so their room is reported as free. They give it up only once the shard's primary has read
//! all of its own rows back. Until then the new copy is paused.
//!
//! A loss starts from them only if no running server has better rows, and if they prove sound when all of them are
//! read. Damaged files are kept in the same way, but with no `tip`: they are only for a salvage.

use embank_rows::ShardId;
use embank_wire::{Epoch, ServerId};

use crate::map::{ClusterMap, Position};
use crate::report::ReplicaReport;

/// Decides what becomes of such rows.
#[derive(Clone, Copy, Debug)]
pub struct FormerRows {
    /// Their shard.
    pub shard: ShardId,
    /// Where their log ends, unless they are damaged or the run that left them could not note that.
    pub tip: Option<Position>,
    /// Without a `tip`: an epoch that their log is known to have reached. A loss from before that cannot be about them.
    pub reached: Epoch,
}

impl FormerRows {
    /// Whether it is time for the server `me` to give them up, now that its new `copy` is as reported.
    ///
    /// `may_make_room` says that the disk needs their room, and that another server has since read its own copy whole.
    pub fn are_due(
        &self,
        me: ServerId,
        copy: Option<&ReplicaReport>,
        map: Option<&ClusterMap>,
        may_make_room: bool,
    ) -> bool {
        let is_ready = copy.is_some_and(|copy| copy.rows.is_whole(copy.is_archive) && copy.tip.index.0 > 0);
        // Damaged files may give way to a log from its first entry on, and such a copy is ready long before it is whole.
        let placement = map.and_then(|map| map.shards.get(self.shard.0 as usize));
        if is_ready && (self.tip.is_some() || placement.is_some_and(|it| it.fully_replicated)) {
            return true;
        }
        // The saved map may lack the choice of these rows, and no new one arrives before this run has a map.
        let Some(map) = map else { return false };
        // Until a shard has started from former rows, its loss may have to be accepted again, from these or others.
        match self.chosen_server(map) {
            Some(chosen) => may_make_room && chosen != me,
            None => may_make_room || self.were_given_up(map),
        }
    }

    /// Whether they may have what an accepted loss went on without. Then they are set aside, and never deleted.
    pub fn were_given_up(&self, map: &ClusterMap) -> bool {
        map.given_up.get(&self.shard).is_some_and(|given_up| {
            self.tip.map_or(self.reached < given_up.before, |tip| given_up.includes(tip))
        })
    }

    /// The server whose former rows the shard is yet to start from.
    fn chosen_server(&self, map: &ClusterMap) -> Option<ServerId> {
        let placement = map.shards.get(self.shard.0 as usize).filter(|it| it.from_former)?;
        Some(placement.forming?.primary.server)
    }
}
