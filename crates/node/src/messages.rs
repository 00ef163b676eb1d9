//! What nodes say to each other, on links that have proved [`embank_wire::Role::Node`].
//!
//! A server sends a coordinator one [`Join`] and then [`ServerMessage`]s, and gets [`CoordinatorMessage`]. It sends a
//! peer one [`PeerHello`] and then a replica's messages, and gets nothing: replies have their own link.

use std::sync::Arc;

use embank_placement::{ClusterMap, CommitMark, CoordinatorId, HeartbeatAck, Incarnation, MapChange, Report};
use embank_rows::ShardId;
use embank_wire::status::{ExpiryLag, Usage};
use embank_wire::{ClusterId, RoundTimes, ServerId};
use serde::{Deserialize, Serialize};

/// Whose a data folder is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub cluster: ClusterId,
    pub server: ServerId,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Join {
    /// `None` asks for one, for a new data folder.
    pub identity: Option<Identity>,
    pub incarnation: Incarnation,
    /// The newest map that it has, which shows whether the coordinator's is old or was lost.
    #[serde(deserialize_with = "embank_wire::strict")]
    pub newest_map: Option<Arc<ClusterMap>>,
    /// If there are any, this asks for nothing. It says that the server is still reading its copies of these shards,
    /// and is repeated for as long as it is answered with `true`.
    pub opening: Vec<ShardId>,
    /// It has just started, with no replica and no map but a blank one. If its cluster is not the coordinator's, it
    /// takes a new identity.
    pub is_empty: bool,
    /// With `opening`: the marks that it has saved.
    pub marks: Vec<CommitMark>,
    pub coordinators: embank_wire::CoordinatorNames,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Joined {
    pub identity: Identity,
    /// How many shards the cluster has, which a replica must know before there is a map to obey.
    pub shards: u32,
    /// How many copies the server is to expect, if one of the others dies.
    pub copies: u32,
    /// Whether there are others, to whom each copy has links.
    pub has_peers: bool,
    /// How many copies it gets without being asked, since the shards have yet to be placed.
    pub first_copies: u32,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum ServerMessage {
    Heartbeat(Box<Report>, Box<Figures>),
    /// Answers a map that is older than the server's own, or conflicts with it.
    OwnMap(#[serde(deserialize_with = "embank_wire::strict")] Arc<ClusterMap>),
}

/// What a server tells for people's sake. No decision rests on it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Figures {
    pub usage: Usage,
    /// It has an entry for each host, so most heartbeats leave it out.
    pub round_times: Option<RoundTimes>,
    pub expiry_lags: Vec<(ShardId, ExpiryLag)>,
    /// Of the replicas that have counted any.
    pub updates_abandoned: Vec<(ShardId, u64)>,
    /// Whether it has lately had no room for a worker's connection.
    pub refuses_workers: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum CoordinatorMessage {
    /// Answers a [`Join`].
    Joined(Joined),
    /// Answers a [`Join`] that will never succeed.
    Refused(String),
    /// Answers a heartbeat.
    HeartbeatAck(HeartbeatAck),
    /// Sent after joining.
    Map(#[serde(deserialize_with = "embank_wire::strict")] Arc<ClusterMap>),
    /// Sent after each [`Purpose::Probe`], with why it failed if it did.
    Dialled { by: CoordinatorId, failure: Option<String> },
    /// Stands for a [`Self::Map`], by what it changes in the last one on this link.
    MapChange(#[serde(deserialize_with = "embank_wire::strict")] Arc<MapChange>),
    /// The same, for a map that only adds tables. More may follow, so the server takes it only if the link ends before
    /// the next map. See [`embank_placement::MapPace`].
    HeldMapChange(#[serde(deserialize_with = "embank_wire::strict")] Arc<MapChange>),
}

/// The first message on a link that another node has opened to a server.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct PeerHello {
    /// Another process may have taken over the address that was dialled.
    pub to: Identity,
    pub purpose: Purpose,
}

/// What such a link is for.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Purpose {
    /// The messages of one replica follow.
    Replicate { from: ServerId, shard: ShardId },
    /// A coordinator checks that the server can be dialled. The answer is `true`.
    Probe,
    /// Passes a map on: a coordinator may have failed before it had told both servers.
    RelayMap(#[serde(deserialize_with = "embank_wire::strict")] Arc<ClusterMap>),
    /// Hands marks to a witness.
    StoreMarks { marks: Vec<CommitMark> },
    /// Asks for a witness's marks, since the map may not have its address. They are the answer.
    FetchMarks(Witness),
    /// A primary checks that the path carries large packets. The answer is the same bytes.
    Echo(Vec<u8>),
}

/// A server that asks for its marks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Witness {
    pub server: ServerId,
    /// Its `--coordinator`. Only this tells it from a server that runs on a snapshot of its folder, in a copy of the
    /// cluster.
    pub coordinators: Vec<String>,
}
