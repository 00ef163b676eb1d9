//! Servers and coordinators as the map names them, and their runs.

use embank_rows::ShardId;
use embank_wire::ServerId;
use serde::{Deserialize, Serialize};

/// Names a coordinator. It should stay the same when the coordinator restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CoordinatorId(pub u64);

/// Names one run of a server's or a coordinator's process. It is drawn at random at every start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnation(pub u64);

/// One run of one server. Epochs name these, so a restart leaves every epoch, whatever its disk says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Member {
    /// The server.
    pub server: ServerId,
    /// Its run.
    pub incarnation: Incarnation,
}

/// A server as the map knows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerEntry {
    /// Its latest known run.
    pub incarnation: Incarnation,
    /// Where it is.
    pub contact: Contact,
    /// What the leader last made of it.
    pub state: ServerState,
    /// An operator has asked that it hold no shards.
    pub drained: bool,
    /// An operator has said that it will never return, so no shard waits for it.
    pub forgotten: bool,
    /// The shards whose copies this run may delete, since all of their holders have just vouched for better ones.
    pub spare: Vec<ShardId>,
}

/// Where a server is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contact {
    /// `host:port`, for workers and peers.
    pub address: String,
    /// A shard's copies never share one.
    pub machine: String,
    /// The URL of its metrics.
    pub metrics: String,
    /// Its process id.
    pub pid: u32,
    /// Its data folder.
    pub data: String,
    /// The same for processes that see the same process ids and files. 0 if that is not known.
    pub host: u64,
}

/// Whether a server can be counted on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ServerState {
    /// It reports.
    Up,
    /// It was asked to stop, and is handing its shards over.
    Leaving,
    /// It has been silent for too long.
    Dead,
}
