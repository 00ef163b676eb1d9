//! Some shards' rows, of all of a host's tables. Partitions share nothing, so each can have a thread of its own.

use std::collections::BTreeMap;
use std::sync::Arc;

use embank_rows::ShardId;
use embank_wire::{History, Reply, RequestBody, Time};

use crate::command::{Command, Event};
use crate::config::HostConfig;
use crate::shard::ShardCache;

/// The caches of some shards. No result depends on how the shards are dealt out to partitions.
///
/// A driver feeds it through the `handle_*` methods. After each burst of them, and at [`Self::next_timer`], it calls
/// [`Self::advance`] and then [`Self::finish_a_step`] until that returns false. It passes on the requests and events.
pub struct Partition {
    shards: BTreeMap<ShardId, ShardCache>,
}

impl Partition {
    /// The partition that owns these `shards`, none of which is connected yet.
    pub fn new(config: &HostConfig, shards: impl IntoIterator<Item = ShardId>) -> Self {
        let config = Arc::new(config.clone());
        Self {
            shards: shards.into_iter().map(|shard| (shard, ShardCache::new(shard, config.clone()))).collect(),
        }
    }

    /// Takes all the commands that the group has given out together.
    pub fn handle_commands(&mut self, now: Time, commands: &[Command]) {
        for shard in self.shards.values_mut() {
            commands.iter().for_each(|Command(order)| shard.handle_order(now, order));
        }
    }

    /// Takes a reply that has come on the shard's current connection.
    pub fn handle_reply(&mut self, now: Time, Reply { shard, body }: Reply) {
        if let Some(shard) = self.shards.get_mut(&shard) {
            shard.handle_reply(now, body);
        }
    }

    /// Notes that a shard has a new connection, or none. All that is unanswered is sent again.
    pub fn handle_link(&mut self, shard: ShardId, is_connected: bool) {
        if let Some(shard) = self.shards.get_mut(&shard) {
            shard.handle_link(is_connected);
        }
    }

    /// Does all that trainers may be waiting for. Returns whether there was anything to look at.
    pub fn advance(&mut self, now: Time) -> bool {
        self.shards.values_mut().filter(|shard| shard.is_due(now)).map(|shard| shard.advance(now)).count() > 0
    }

    /// Does the second half of one shard's step, and returns whether there was one to do.
    ///
    /// Pass the events on after every call, and hand in whatever has arrived before the next. Then no trainer waits
    /// behind more than one shard's bulk work.
    pub fn finish_a_step(&mut self, now: Time) -> bool {
        self.shards.values_mut().any(|shard| shard.finish_step_if_due(now))
    }

    /// Hands over the requests to send, each with its history and whether it is a retry. Only connected shards have any.
    pub fn take_requests(&mut self, mut send: impl FnMut(ShardId, History, RequestBody, bool)) {
        self.shards.values_mut().for_each(|shard| shard.take_requests(&mut send));
    }

    /// What the group must be told, in order.
    pub fn take_events(&mut self) -> Vec<Event> {
        self.shards.values_mut().flat_map(ShardCache::take_events).collect()
    }

    /// When to call [`Self::advance`] if nothing arrives.
    pub fn next_timer(&self) -> Option<Time> {
        self.shards.values().filter_map(ShardCache::next_timer).min()
    }

    /// Panics if it contradicts itself. It looks at every row, so it is for tests and simulations.
    pub fn check_invariants(&self) {
        self.shards.values().for_each(ShardCache::check_invariants);
    }
}
