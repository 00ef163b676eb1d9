//! Servers pass a map on to each other if a [switch](crate::Placement::switch) in it does not get under way.
//!
//! A coordinator may fail when it has told only one of the servers. That one leaves the old epoch, which stops it, and
//! the new epoch cannot open until both of its members have heard.

use std::collections::BTreeSet;
use std::time::Duration;

use embank_rows::ShardId;
use embank_wire::{Epoch, ServerId, Time};

use crate::map::ClusterMap;
use crate::report::ReplicaReport;

/// The first gap, in heartbeats. A switch is usually over by then.
const FIRST_GAP_HEARTBEATS: u32 = 2;
/// The gaps double up to this many failure timeouts, since a server that is not in the new pair never sees it open.
const LONGEST_GAP_TIMEOUTS: u32 = 8;

#[derive(Debug, Default)]
pub(crate) struct MapRelay {
    /// The switches that we have a replica in, and have not seen to commit.
    unopened: BTreeSet<(ShardId, Epoch)>,
    due: Time,
    gap: Duration,
}

impl MapRelay {
    /// The servers to send `map` to now, `me` perhaps among them.
    pub fn poll(&mut self, now: Time, map: &ClusterMap, replicas: &[ReplicaReport]) -> BTreeSet<ServerId> {
        let unopened = BTreeSet::from_iter(replicas.iter().filter_map(|replica| {
            let placement = map.shards.get(replica.shard.0 as usize)?;
            let is_switching = placement.switched_from.is_some() && placement.forming.is_none();
            (is_switching && replica.committed.epoch < placement.epoch())
                .then(|| (replica.shard, placement.epoch()))
        }));
        if !unopened.is_subset(&self.unopened) {
            self.gap = map.settings.heartbeat() * FIRST_GAP_HEARTBEATS;
            self.due = now + self.gap;
        }
        self.unopened = unopened;
        if now < self.due {
            return BTreeSet::new();
        }
        self.gap = (self.gap * 2).min(map.settings.failure_timeout * LONGEST_GAP_TIMEOUTS);
        self.due = now + self.gap;
        self.unopened
            .iter()
            .flat_map(|&(shard, _)| map.placement(shard).members())
            .map(|it| it.server)
            .collect()
    }
}
