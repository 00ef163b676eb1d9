//! One coordinator: it hears every server, and acts if it is the leader.
//!
//! Compare-and-swap makes any number of coordinators safe. The leader exists only so that two with
//! different views of the network do not undo each other's work. The servers elect it, in effect: a
//! standby takes over when most of them say that the leader no longer answers, or cannot reach the store.

use std::sync::Arc;

use embank_rows::ShardId;
use embank_wire::{Cause, ServerId, Time};

use crate::change::{self, Change};
use crate::map::{ClusterMap, CoordinatorId};
use crate::monitor::Monitor;
use crate::report::{HeartbeatAck, ReplicaReport, Report};
use crate::{balance, repair};

/// How many failure timeouts a standby waits before it takes over on the word of a minority.
const MINORITY_TIMEOUTS: u32 = 10;

/// Turns servers' reports and operators' changes into the next map.
#[derive(Debug)]
pub struct Coordinator {
    id: CoordinatorId,
    map: Arc<ClusterMap>,
    store_reached: Time,
    monitor: Monitor,
    /// Since when every server that we hear has found the leader silent.
    unanimous_since: Option<Time>,
}

impl Coordinator {
    /// A coordinator that has just loaded `map`.
    pub fn new(id: CoordinatorId, map: Arc<ClusterMap>, now: Time) -> Self {
        Self {
            id,
            monitor: Monitor::new(map.settings.failure_timeout, now),
            map,
            store_reached: now,
            unanimous_since: None,
        }
    }

    /// The newest map known to be stored.
    pub fn map(&self) -> &Arc<ClusterMap> {
        &self.map
    }

    /// Lets time pass. Call it every heartbeat at least: a longer gap is taken for a pause of this
    /// process, during which the servers' silence was not their fault.
    pub fn tick(&mut self, now: Time) {
        self.monitor.tick(now);
    }

    /// Takes a server's report. Answer it with [`Self::heartbeat_ack`], and with the map if that is newer.
    pub fn handle_report(&mut self, now: Time, report: Report) {
        self.tick(now);
        self.monitor.handle_report(&self.map, report);
    }

    /// Takes the result of every load or swap that succeeded. An older map than ours is ignored.
    pub fn handle_stored(&mut self, now: Time, map: Arc<ClusterMap>) {
        if map.revision >= self.map.revision {
            self.map = map;
            self.store_reached = now;
        }
    }

    /// The answer to a report.
    pub fn heartbeat_ack(&self, now: Time) -> HeartbeatAck {
        HeartbeatAck {
            coordinator: self.id,
            reaches_store: now < self.store_reached + self.map.settings.failure_timeout,
        }
    }

    /// Whether a server has seen a newer map than ours. If it lasts, the store has gone back in time.
    pub fn is_behind(&self) -> bool {
        self.monitor.reports().any(|report| report.revision > self.map.revision)
    }

    /// The map that should replace [`Self::map`], if any.
    pub fn decide(&mut self, now: Time) -> Option<ClusterMap> {
        self.tick(now);
        if self.is_behind() || !self.should_lead(now) {
            return None;
        }
        let mut next = ClusterMap::clone(&self.map);
        next.leader = Some(self.id);
        self.monitor.update_servers(&mut next);
        balance::place_initial_shards(&mut next, &self.monitor);
        repair::repair(&mut next, &self.monitor);
        balance::balance(&mut next, &self.monitor);
        self.propose(next)
    }

    /// The map with an operator's or worker's change made, or `None` if it holds already.
    /// Any coordinator may make one.
    pub fn change(&mut self, now: Time, change: &Change) -> Result<Option<ClusterMap>, Cause> {
        self.tick(now);
        let mut next = ClusterMap::clone(&self.map);
        change::apply(&mut next, &self.monitor, change)?;
        Ok(self.propose(next))
    }

    /// What the servers that have reported lately say about their replicas of `shard`.
    pub fn shard_reports(&self, shard: ShardId) -> Vec<(ServerId, ReplicaReport)> {
        let of = |report: &Report| Some((report.member.server, *self.monitor.replica(report.member, shard)?));
        self.monitor.reports().filter_map(of).collect()
    }

    /// Whether `shard` is down until a missing server returns, or an operator accepts the loss.
    pub fn is_lost(&self, shard: ShardId) -> bool {
        change::is_lost(&self.map, &self.monitor, shard)
    }

    fn should_lead(&mut self, now: Time) -> bool {
        let Some(leader) = self.map.leader.filter(|&leader| leader != self.id) else { return true };
        self.monitor.stand_by();
        let against = self.monitor.reports().filter(|report| report.silent_leader == Some(leader)).count();
        let is_unanimous = against > 0 && against == self.monitor.reports().count();
        self.unanimous_since = is_unanimous.then(|| self.unanimous_since.unwrap_or(now));
        // The servers that we cannot hear may be content with the leader, or dead along with it.
        let timeout = self.map.settings.failure_timeout * MINORITY_TIMEOUTS;
        2 * against > self.map.servers.len()
            || self.unanimous_since.is_some_and(|since| now >= since + timeout)
    }

    fn propose(&self, mut next: ClusterMap) -> Option<ClusterMap> {
        (next != *self.map).then(|| {
            next.revision += 1;
            next
        })
    }
}
