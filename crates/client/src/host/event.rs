//! What the router's tasks tell it.

use std::collections::BTreeSet;

use embank_rows::ShardId;
use embank_wire::Routes;

/// News of the coordinators, or of one connection to a server.
pub(crate) enum Event {
    Routes(Routes),
    /// Why no coordinator is being followed, or `None` once one is.
    Coordinator(Option<String>),
    Connected(ConnectionId),
    /// The first reply has come.
    Answered(ConnectionId),
    /// The server says that it is not the primary of these shards.
    NotPrimary(ConnectionId, BTreeSet<ShardId>),
    Disconnected(ConnectionId, String),
}

/// Names a connection, and so tells its news from a predecessor's. Never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ConnectionId(pub u64);
