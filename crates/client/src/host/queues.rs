//! The queues into a cache's threads: to each partition, and to each connection.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::Sender;

use embank_cache::Command;
use embank_rows::ShardId;
use embank_wire::{Reply, Request};
use tokio::sync::mpsc::UnboundedSender;

use super::event::ConnectionId;

/// The queues need no bound of their own: the group gives one step at a time, and replies answer requests.
pub(super) struct Partitions {
    inboxes: Vec<Sender<Message>>,
    /// For each shard, its partition.
    owners: Vec<usize>,
}

pub(super) enum Message {
    Commands(Arc<[Command]>),
    Replies(ConnectionId, Vec<Reply>),
    Link(ShardId, Option<Outbox>),
    /// Requests or replies are still crossing this connection, or waiting to.
    Slow(ConnectionId),
    Stop,
}

impl Partitions {
    pub fn new(inboxes: Vec<Sender<Message>>, owned: &[Vec<ShardId>]) -> Self {
        let mut owners = vec![0; owned.iter().map(Vec::len).sum()];
        for (partition, shards) in owned.iter().enumerate() {
            shards.iter().for_each(|shard| owners[shard.0 as usize] = partition);
        }
        Self { inboxes, owners }
    }

    /// A partition is gone only when its cache is broken or stopped, which callers are told.
    pub fn tell_all(&self, message: impl Fn() -> Message) {
        self.inboxes.iter().for_each(|inbox| drop(inbox.send(message())));
    }

    pub fn set_link(&self, shard: ShardId, outbox: Option<Outbox>) {
        let _ = self.inboxes[self.owners[shard.0 as usize]].send(Message::Link(shard, outbox));
    }

    pub fn deliver(&self, via: ConnectionId, replies: Vec<Reply>) {
        let mut dealt = BTreeMap::<usize, Vec<Reply>>::new();
        for reply in replies {
            if let Some(&owner) = self.owners.get(reply.shard.0 as usize) {
                dealt.entry(owner).or_default().push(reply);
            }
        }
        dealt
            .into_iter()
            .for_each(|(owner, replies)| drop(self.inboxes[owner].send(Message::Replies(via, replies))));
    }
}

/// Where any thread leaves requests for a connection.
#[derive(Clone)]
pub(super) struct Outbox {
    pub id: ConnectionId,
    /// Unbounded here because the caches bound what they have in flight.
    pub queue: UnboundedSender<Vec<Request>>,
}

impl Outbox {
    /// Sends `requests`, in one frame unless they are large. If the connection has failed, an event will say so.
    pub fn send(&self, requests: Vec<Request>) {
        let _ = self.queue.send(requests);
    }
}
