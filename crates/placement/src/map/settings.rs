//! What is chosen when a cluster is created, and the timings that follow from its failure timeout.

use std::time::Duration;

use embank_wire::ThirdRole;
use serde::{Deserialize, Serialize};

/// What is fixed for the life of a cluster. There are two exceptions: `min_copies` rises once the cluster has grown to
/// two machines, and an operator may change `third_holder`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterSettings {
    /// How many shards there are.
    pub shards: u32,
    /// How many servers must have joined before the shards can be placed.
    pub initial_servers: u32,
    /// 2, or 1 to let a primary go on alone until its shard has had two whole copies.
    pub min_copies: u8,
    /// What an acknowledgement waits for.
    pub durability: Durability,
    /// How long a server may be silent before it is replaced. Leases and heartbeats scale with it.
    pub failure_timeout: Duration,
    /// Whether each shard is to have a third holder, so that any two machines may be lost, and what that one keeps.
    pub third_holder: Option<ThirdRole>,
}

/// What an acknowledgement waits for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Durability {
    /// All copies are synced to disk.
    #[default]
    Disk,
    // Off by default. Gain: 6% more samples/s on a real disk, with a range from -5% to +17%
    // (journal/design/performance-of-0.2.md; at 248659a, an earlier design, and not measured since).
    // Why off: that is no reason to give up safety in a power cut.
    // Turn on: for a cluster whose rows you can afford to lose, as in the quality benchmarks.
    // Journal: journal/design/control-plane.md, journal/design/replication.md.
    /// All copies are in memory. If all their processes crash, an operator must accept the loss.
    Memory,
}

impl ClusterSettings {
    /// The defaults for a cluster that starts with `servers` servers.
    pub fn new(shards: u32, servers: u32) -> Self {
        Self {
            shards,
            initial_servers: servers,
            min_copies: if servers > 1 { 2 } else { 1 },
            durability: Durability::Disk,
            failure_timeout: Duration::from_secs(1),
            third_holder: None,
        }
    }

    /// How many holders each shard is to have, in a cluster of several machines.
    pub fn holders(&self) -> u32 {
        2 + u32::from(self.third_holder.is_some())
    }

    /// How often servers report, and primaries renew their leases.
    pub fn heartbeat(&self) -> Duration {
        self.failure_timeout / 10
    }

    /// How often servers ping. On a link that drops a fifth of its packets, all the pings of a failure timeout
    /// or their answers are lost once in a billion times.
    pub fn ping_interval(&self) -> Duration {
        self.failure_timeout / 20
    }

    /// The longest that a backup's grant lasts: it has run out by the time a silent primary is declared dead.
    pub fn longest_lease(&self) -> Duration {
        self.failure_timeout * 8 / 10
    }
}
