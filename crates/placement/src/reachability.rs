//! Tells a slow or lossy link to a follower from a broken one.
//!
//! A follower's answers come over TCP, which can stand still for many seconds after a few lost packets. Pings
//! do not: each is a datagram of its own, and one of the twenty in a failure timeout is enough. So a primary
//! complains of a follower that answers pings only after much longer. A new pair would be no better off on
//! the same congested network, and its copy would make the congestion worse.

use std::collections::BTreeMap;
use std::time::Duration;

use embank_rows::ShardId;
use embank_wire::Time;

use crate::map::{ClusterMap, Member, Pair};
use crate::report::{FollowerStatus, ReplicaReport};

/// For how many failure timeouts answered pings excuse the silence of a connection.
pub(crate) const EXCUSED_TIMEOUTS: u32 = 30;

#[derive(Debug, Default)]
pub(crate) struct Reachability {
    /// The followers of this server's primaries, with when each last answered a ping.
    followers: BTreeMap<Member, Option<Time>>,
    /// The epochs that this server leads.
    led: BTreeMap<ShardId, Pair>,
    stalled_since: BTreeMap<(ShardId, Member), Time>,
}

impl Reachability {
    pub fn handle_map(&mut self, map: &ClusterMap, me: Member) {
        let before = std::mem::take(&mut self.followers);
        self.led.clear();
        for (shard, placement) in map.placements() {
            if let Some(pair) = placement.newest().filter(|pair| pair.primary == me) {
                self.led.insert(shard, pair);
                let followers = placement.members().skip(1);
                self.followers.extend(followers.map(|it| (it, before.get(&it).copied().flatten())));
            }
        }
    }

    pub fn followers(&self) -> impl Iterator<Item = Member> {
        self.followers.keys().copied()
    }

    pub fn handle_pong(&mut self, at: Time, from: Member) {
        self.followers.entry(from).and_modify(|last| *last = Some(at));
    }

    /// Withdraws the complaints about followers that can be reached, or that we were not awake to hear.
    pub fn excuse(
        &mut self,
        replicas: &mut [ReplicaReport],
        now: Time,
        awake_since: Time,
        timeout: Duration,
    ) {
        let before = std::mem::take(&mut self.stalled_since);
        for ReplicaReport { shard, backup, third, learner, .. } in replicas {
            let holders = self.led.get(shard).into_iter().flat_map(Pair::followers);
            let learner = learner.as_mut().map(|(member, status)| (*member, status));
            for (follower, status) in holders.zip(backup.iter_mut().chain(third)).chain(learner) {
                if *status != FollowerStatus::Stalled {
                    continue;
                }
                let since = before.get(&(*shard, follower)).copied().unwrap_or(now);
                self.stalled_since.insert((*shard, follower), since);
                let answered = self.followers.get(&follower).copied().flatten().unwrap_or_default();
                if now < answered.max(awake_since) + timeout && now < since + timeout * EXCUSED_TIMEOUTS {
                    *status = FollowerStatus::Behind;
                }
            }
        }
    }
}
