//! Some shards' rows, of all of a host's tables. Partitions share nothing, so each can have a thread of its own.

use std::collections::BTreeMap;
use std::sync::Arc;

use embank_rows::ShardId;
use embank_wire::{Fingerprint, Landmark, Reply, RequestBody, Time};

use crate::command::{Command, Event};
use crate::config::HostConfig;
use crate::shard::ShardCache;

/// The caches of some shards. No result depends on how the shards are dealt out to partitions.
///
/// A driver feeds it through the `handle_*` methods. After each burst of them, and at [`Self::next_timer`], it calls
/// [`Self::advance`] and then [`Self::finish_a_step`], each until it returns false. It passes on the requests and events.
pub struct Partition {
    shards: BTreeMap<ShardId, ShardCache>,
    requests: Vec<(ShardId, Landmark, Fingerprint, RequestBody, bool)>,
    events: Vec<Event>,
}

impl Partition {
    /// The partition that owns these `shards`, none of which is connected yet.
    pub fn new(config: &HostConfig, shards: impl IntoIterator<Item = ShardId>) -> Self {
        let config = Arc::new(config.clone());
        let shards = shards.into_iter().map(|shard| (shard, ShardCache::new(shard, config.clone())));
        Self { shards: shards.collect(), requests: Vec::new(), events: Vec::new() }
    }

    /// Takes all the commands that the group has given out together.
    pub fn handle_commands(&mut self, now: Time, commands: &[Command]) {
        for shard in self.shards.values_mut() {
            commands.iter().for_each(|Command(order)| shard.handle_order(now, order));
        }
    }

    /// Takes a reply that has come on the shard's current connection.
    pub fn handle_reply(&mut self, now: Time, reply: Reply) {
        if let Some(shard) = self.shards.get_mut(&reply.shard) {
            shard.handle_reply(now, reply);
        }
    }

    /// Notes that a shard has a new connection, or none. All that is unanswered is sent again.
    pub fn handle_link(&mut self, shard: ShardId, is_connected: bool) {
        if let Some(shard) = self.shards.get_mut(&shard) {
            shard.handle_link(is_connected);
        }
    }

    /// Notes that a shard's connection is still carrying requests or answers, so that they are not taken for lost.
    pub fn handle_slow_link(&mut self, now: Time, shard: ShardId) {
        if let Some(shard) = self.shards.get_mut(&shard) {
            shard.handle_slow_link(now);
        }
    }

    /// Does what trainers may be waiting for, and returns whether there was anything to look at.
    ///
    /// It stops after the first shard that has requests, so that its server can work while the others' are encoded.
    pub fn advance(&mut self, now: Time) -> bool {
        let mut has_worked = false;
        for shard in self.shards.values_mut().filter(|shard| shard.is_due(now)) {
            has_worked = true;
            shard.advance(now);
            if shard.take_output(&mut self.requests, &mut self.events) {
                break;
            }
        }
        has_worked
    }

    /// Does the second half of one shard's step, and returns whether there was one to do.
    ///
    /// Pass the events on after every call, and hand in whatever has arrived before the next. Then no trainer waits
    /// behind more than one shard's bulk work.
    pub fn finish_a_step(&mut self, now: Time) -> bool {
        let finished =
            self.shards.values_mut().find_map(|shard| shard.finish_step_if_due(now).then_some(shard));
        finished.map(|shard| shard.take_output(&mut self.requests, &mut self.events)).is_some()
    }

    /// Hands over the requests to send, each with what has been seen of its shard, in its history, the fingerprint of its
    /// tables, and whether it is a retry. Only connected shards have any.
    pub fn take_requests(&mut self, mut send: impl FnMut(ShardId, Landmark, Fingerprint, RequestBody, bool)) {
        for (shard, seen, fingerprint, body, is_retry) in self.requests.drain(..) {
            send(shard, seen, fingerprint, body, is_retry);
        }
    }

    /// What the group must be told, in order.
    pub fn take_events(&mut self) -> Vec<Event> {
        std::mem::take(&mut self.events)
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
