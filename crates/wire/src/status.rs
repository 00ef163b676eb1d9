//! A cluster as its operator sees it. `embank status --json` prints exactly this.

use embank_rows::ShardId;
use serde::{Deserialize, Serialize};

use crate::WriterId;
use crate::cluster::{ClusterId, Epoch, History, LogIndex, ServerId, TableInfo, ThirdRole};
use crate::retention::RetentionCounts;
use crate::round_times::RoundTimes;

/// What one coordinator knows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// Which cluster this is.
    pub cluster: ClusterId,
    /// The revision of the map.
    pub revision: u64,
    /// The current history.
    pub history: History,
    /// What an acknowledgement waits for: `disk` or `memory`.
    pub durability: String,
    /// Whether every shard serves, with all its copies whole.
    pub redundant: bool,
    /// What keeps this coordinator from changing the map. While it lasts, the rest may be out of date.
    pub trouble: Option<String>,
    /// What else an operator should know, in whole sentences.
    pub warnings: Vec<String>,
    /// In order of id.
    pub servers: Vec<ServerStatus>,
    /// In order of id.
    pub shards: Vec<ShardStatus>,
    /// In order of id.
    pub tables: Vec<TableInfo>,
    /// Whether `embank init` has placed the shards. Until then nothing is served.
    pub initialized: bool,
    /// The sum over the shards.
    pub updates_abandoned: u64,
    /// How many machines the cluster is set to lose without losing data: 1, or 2 with a third holder.
    pub tolerate: u32,
    /// How many it could lose at this moment: the least of any shard.
    pub tolerates_now: u32,
    /// What each shard's third holder keeps, if it is to have one.
    pub third_holder: Option<ThirdRole>,
    /// The most bytes of rows that each of these namespaces may have.
    pub byte_limits: std::collections::BTreeMap<crate::Namespace, u64>,
}

impl Status {
    /// The [`Self::trouble`] of a coordinator that knows its map to be out of date.
    pub const IS_BEHIND: &str =
        "a server has seen a newer map: if this lasts, the store has gone back in time";
}

/// One server.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ServerStatus {
    /// Its name in the map and in commands.
    pub id: ServerId,
    /// Where workers and peers reach it.
    pub address: String,
    /// The URL of its metrics.
    pub metrics: String,
    /// Its process id.
    pub pid: u32,
    /// Its data folder.
    pub data: String,
    /// A shard's copies never share one.
    pub machine: String,
    /// Whether it can be counted on.
    pub state: ServerCondition,
    /// How many shards it is the primary of.
    pub primaries: u32,
    /// How many shards it holds a copy of, those included.
    pub replicas: u32,
    /// What it last said of its room, if it is reporting.
    pub usage: Option<Usage>,
    /// Where the rounds of its primaries have spent their time since it started, if it has reported.
    pub round_times: Option<RoundTimes>,
    /// Whether this coordinator last succeeded in dialling its address. `None` if it is dead or has just joined.
    pub reachable: Option<bool>,
    /// For how long logs have waited for it beyond their usual waits, since this coordinator started.
    pub held_up_us: u64,
    /// Whether it has been found much slower than its peers, and is not trusted again yet.
    pub slow: bool,
}

/// How full a server is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// What its replicas take.
    pub memory_bytes: u64,
    /// What they may take before it refuses new rows.
    pub memory_budget_bytes: u64,
    /// What is left on its disk.
    pub disk_free_bytes: u64,
    /// Whether it refuses writes for lack of memory or disk.
    pub full: bool,
    /// What its present replicas have admitted and removed as primaries.
    pub retention: RetentionCounts,
    /// The rows that its memory has no room for.
    pub rows_on_disk: u64,
    /// How many its present replicas have read back for use.
    pub rows_fetched: u64,
    /// What its replicas would take if as many rows as may were left on disk.
    pub least_memory_bytes: u64,
    /// Its `--min-in-memory`, in millionths.
    pub min_in_memory_ppm: u32,
    /// It refuses writes unless more than this is left on its disk.
    pub disk_reserve_bytes: u64,
}

impl Usage {
    /// What restores and imports leave free on a disk with this reserve, so that other writes go on.
    pub fn reserve_against_loads(disk_reserve_bytes: u64) -> u64 {
        disk_reserve_bytes.saturating_add(disk_reserve_bytes / 4)
    }
}

/// Whether a server can be counted on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ServerCondition {
    /// It reports.
    Up,
    /// Its shards are being moved off it.
    Draining,
    /// It holds nothing that is needed, and may be stopped for good.
    Drained,
    /// It was asked to stop, and is handing its shards over.
    Leaving,
    /// It has been silent for too long.
    Dead,
}

/// One shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardStatus {
    /// Which one.
    pub id: ShardId,
    /// The server that workers send to.
    pub primary: Option<ServerId>,
    /// The running servers that hold all of it, the primary included.
    pub in_sync: Vec<ServerId>,
    /// How it is doing.
    pub state: ShardCondition,
    /// Its newest epoch.
    pub epoch: Epoch,
    /// How far its log was committed when its replicas last reported.
    pub committed: LogIndex,
    /// How many more entries its primary had logged by then, which were waiting for a disk or the backup.
    pub lag: u64,
    /// What its backup still has to do before it could take over at once.
    pub rebuild: Option<Rebuild>,
    /// The table whose expiry a host holds back the most, if any does.
    pub expiry_lag: Option<ExpiryLag>,
    /// What hosts still held for it when it closed their writers. One that was only paused may have delivered them since.
    pub updates_abandoned: u64,
    /// How many machines it could lose at this moment: one fewer than it has whole copies on running servers.
    pub tolerates_now: u32,
    /// The holder that keeps only files, and no rows in memory.
    pub archive: Option<ServerId>,
}

/// How far a table's expiry is behind, because a host may still have updates to deliver.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExpiryLag {
    /// The table's name.
    pub table: String,
    /// Its rows go this much later than they would without that host.
    pub lag_ms: u64,
    /// What the host calls itself. It is empty if no primary has named it to this coordinator.
    pub host: String,
    /// What the shard calls that host.
    pub writer: WriterId,
}

/// How far a backup is with catching up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rebuild {
    /// What it is doing.
    pub phase: RebuildPhase,
    /// How much of this phase is done.
    pub percent: u8,
    /// How long the rest of this phase will take at its pace so far, once that is known.
    pub seconds_left: Option<u32>,
}

/// The steps by which a backup catches up, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum RebuildPhase {
    /// It has the log, and the copy of the rows has not begun.
    Waiting,
    /// The primary is sending it the rows.
    Copying,
    /// It is reading the rows from its disk, or applying the log to them.
    Replaying,
}

/// How a shard is doing, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ShardCondition {
    /// It serves, and has all of its holders, and its backup could take over at once.
    Healthy,
    /// The same, while a further copy is made to even out the load.
    Moving,
    /// It serves, but its backup or its third holder is still getting the rows or replaying the log.
    Rebuilding,
    /// It serves, but its backup has only the log or it has no third holder, because no server has room for the rows.
    Degraded,
    /// It does not serve: it is starting, changing hands, or waiting for a second machine.
    Waiting,
    /// No running replica is known to hold all of it. Bring a missing server back, or accept the loss.
    Lost,
}
