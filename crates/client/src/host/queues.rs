//! The queues into a cache's lanes.

use std::sync::Arc;

use embank_cache::Command;
use embank_wire::Routes;
use tokio::sync::mpsc::UnboundedSender;

use super::event::{ConnectionId, ConnectionNews};

/// The queues need no bound of their own: the group gives one step at a time, and replies answer requests.
pub(super) struct Lanes(pub Vec<UnboundedSender<Message>>);

pub(super) enum Message {
    Commands(Arc<[Command]>),
    Routes(Arc<Routes>),
    Connection(ConnectionId, ConnectionNews),
    Stop,
}

impl Lanes {
    /// A lane is gone only when its cache is broken or stopped, which callers are told.
    pub fn tell(&self, lane: usize, message: Message) {
        let _ = self.0[lane].send(message);
    }

    pub fn tell_all(&self, message: impl Fn() -> Message) {
        (0..self.0.len()).for_each(|lane| self.tell(lane, message()));
    }
}
