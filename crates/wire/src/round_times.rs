//! Where the rounds of synchronous jobs spend their time, as their primaries see it.
//!
//! Each figure is a difference of two readings of one server's clock. They are only for people: no decision rests
//! on them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::cluster::ServerId;

/// Sums that only rise, over the shards of one server or of several. A round goes through the first four stages in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundTimes {
    /// Rounds that were committed.
    pub rounds: u64,
    /// From the quickest host's first part to the slowest host's. No peek is answered before that.
    pub first_parts_us: u64,
    /// From then until the last parts have come, which hosts send once their peeks are answered.
    pub last_parts_us: u64,
    /// From then until the round is logged, which waits if a holder is behind with applying or saving its rows.
    pub held_us: u64,
    /// From then until both holders have saved it.
    pub commit_us: u64,
    /// The primaries' own work, such as applying rounds and answering reads. It overlaps the stages.
    pub work_us: u64,
    /// The first two stages, each put down to the host that came last. Hosts go by their number in their job.
    pub hosts_us: BTreeMap<u32, u64>,
    /// For each primary and backup, how many of the rounds it has saved.
    pub saves: BTreeMap<ServerId, u64>,
    /// How long after they were logged it had saved them.
    pub saves_us: BTreeMap<ServerId, u64>,
}

impl RoundTimes {
    /// Adds `other`.
    pub fn add(&mut self, other: &Self) {
        self.join(other, u64::saturating_add);
    }

    /// What was counted after `earlier`.
    pub fn since(mut self, earlier: &Self) -> Self {
        self.join(earlier, u64::saturating_sub);
        self
    }

    fn join(&mut self, other: &Self, join: fn(u64, u64) -> u64) {
        fn join_maps<K: Copy + Ord>(
            map: &mut BTreeMap<K, u64>,
            other: &BTreeMap<K, u64>,
            join: fn(u64, u64) -> u64,
        ) {
            for (&key, &theirs) in other {
                let ours = map.entry(key).or_default();
                *ours = join(*ours, theirs);
            }
        }
        self.rounds = join(self.rounds, other.rounds);
        self.first_parts_us = join(self.first_parts_us, other.first_parts_us);
        self.last_parts_us = join(self.last_parts_us, other.last_parts_us);
        self.held_us = join(self.held_us, other.held_us);
        self.commit_us = join(self.commit_us, other.commit_us);
        self.work_us = join(self.work_us, other.work_us);
        join_maps(&mut self.hosts_us, &other.hosts_us, join);
        join_maps(&mut self.saves, &other.saves, join);
        join_maps(&mut self.saves_us, &other.saves_us, join);
    }
}
