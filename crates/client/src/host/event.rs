//! What a cache's threads and tasks tell each other about servers.

use std::collections::BTreeSet;

use embank_rows::ShardId;
use embank_wire::{Reply, Routes};

/// For the router.
pub(crate) enum Event {
    Routes(Routes),
    /// Why no coordinator is being followed, or `None` once one is.
    Coordinator(Option<String>),
    /// A coordinator has sent the routes of another cluster, which has servers.
    Replaced,
    /// The server at this address says that it is not the primary of these shards.
    NotPrimary(String, BTreeSet<ShardId>),
}

/// From a connection, for its lane.
pub(super) enum ConnectionNews {
    Connected(embank_link::SendProgress),
    Replies(Vec<Reply>),
    /// Requests or replies are still crossing it, or waiting to.
    Slow,
    Disconnected {
        why: String,
        timed_out: Option<super::connection::TimedOut>,
    },
}

/// Names a connection, and so tells its news from a predecessor's. Never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ConnectionId(pub u64);
