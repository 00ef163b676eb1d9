//! One lane's connections: one to each server that is the primary of any of its shards.
//!
//! For each shard a lane sees one ordered stream at a time. A shard's connection changes when it breaks, or when the routes
//! move on from a server that may only be silent. The lane then sends again what is unanswered, and late replies on the old
//! connection are dropped.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use embank_cache::Lane;
use embank_link::SendProgress;
use embank_rows::ShardId;
use embank_wire::{Reply, ReplyBody, Request, Routes, Time};

use super::connection::{Connection, TimedOut};
use super::event::{ConnectionId, ConnectionNews, Event};
use super::shared::Shared;
use crate::options::backoff;

/// A link is slow if what was written takes longer than this to arrive.
const SLOW_AFTER: Duration = Duration::from_millis(500);

pub(super) struct Servers {
    shared: Arc<Shared>,
    lane: usize,
    shards: Vec<ShardId>,
    routes: Arc<Routes>,
    servers: BTreeMap<ConnectionId, Server>,
    /// How many those are once all are dialled.
    server_count: usize,
    /// For each of the cluster's shards, the connection that the lane was last told of.
    links: Vec<Option<ConnectionId>>,
    /// The shards that have been handed over to a server which is still being dialled for the first time.
    handed_over: BTreeSet<ShardId>,
    /// The requests that are about to go out on each connection, and the size of their rows. The last was last added to.
    frames: Vec<(ConnectionId, Vec<Request>, usize)>,
    /// When [`Self::find_slow_links`] last looked.
    looked_at: Time,
}

struct Server {
    address: String,
    connection: Connection,
    /// Connections in a row that ended before any reply.
    failures: u32,
    /// Why it is not connected, if it is not.
    trouble: Option<String>,
    progress: SendProgress,
    /// As of [`Servers::looked_at`].
    written_bytes: u64,
}

impl Servers {
    /// For the `lane` with this number and these `shards`. Nothing is dialled until there are routes.
    pub fn new(shared: &Arc<Shared>, lane: usize, shards: Vec<ShardId>) -> Self {
        let (routes, servers, handed_over, frames) = Default::default();
        let links = vec![None; shared.config.shards as usize];
        Self {
            shared: shared.clone(),
            lane,
            shards,
            routes,
            servers,
            server_count: 0,
            links,
            handed_over,
            frames,
            looked_at: Time::default(),
        }
    }

    /// Hangs up on servers that the `routes` no longer name, and dials those that are new in them.
    pub fn follow(&mut self, routes: Arc<Routes>, lane: &mut Lane) {
        let mut wanted = BTreeSet::from_iter(self.shards.iter().filter_map(|&shard| routes.address(shard)));
        self.server_count = wanted.len();
        self.servers.retain(|_, server| wanted.remove(server.address.as_str()));
        for address in wanted {
            self.dial(address.to_owned(), 0, None, format!("{address}: no answer yet"));
        }
        for &shard in self.shards.iter().filter(|&&it| routes.address(it) != self.routes.address(it)) {
            let successor = self.routes.successors.iter().find(|it| it.0 == shard);
            let successor = successor.and_then(|it| self.routes.addresses.get(it.1 as usize));
            if self.links[shard.0 as usize].is_some()
                && successor.is_some_and(|it| routes.address(shard) == Some(it))
            {
                self.handed_over.insert(shard);
            } else if self.handed_over.remove(&shard) {
                lane.handle_link(shard, false);
            }
        }
        self.routes = routes;
        self.publish(lane);
    }

    pub fn handle(&mut self, id: ConnectionId, news: ConnectionNews, lane: &mut Lane) {
        let Some(server) = self.servers.get_mut(&id) else { return };
        match news {
            ConnectionNews::Connected(progress) => {
                (server.trouble, server.progress) = (None, progress);
                self.publish(lane);
            }
            ConnectionNews::Replies(replies) => {
                server.failures = 0;
                self.handle_replies(id, replies, lane);
            }
            ConnectionNews::Slow => self.tell_of_slow_link(id, lane),
            ConnectionNews::Disconnected { why, timed_out } => {
                let server = self.servers.remove(&id).expect("it was just found");
                tracing::debug!(why, "lost a server");
                self.dial(server.address, server.failures + 1, timed_out, why);
                std::mem::take(&mut self.handed_over).into_iter().for_each(|it| lane.handle_link(it, false));
                self.publish(lane);
            }
        }
    }

    /// Call it before the lane's timers run: a request sent again behind bytes that have yet to arrive could only wait.
    pub fn find_slow_links(&mut self, now: Time, lane: &mut Lane) {
        if now < self.looked_at + SLOW_AFTER {
            return;
        }
        // A lane writes only when it is awake, and would then have looked.
        let is_all_old = std::mem::replace(&mut self.looked_at, now) + 2 * SLOW_AFTER <= now;
        let mut slow = Vec::new();
        for (&id, server) in &mut self.servers {
            let (arrived, written) = server.progress.arrived_and_written_bytes();
            let written_before = std::mem::replace(&mut server.written_bytes, written);
            slow.extend((arrived < if is_all_old { written } else { written_before }).then_some(id));
        }
        slow.into_iter().for_each(|id| self.tell_of_slow_link(id, lane));
    }

    fn tell_of_slow_link(&self, id: ConnectionId, lane: &mut Lane) {
        let shards = self.shards.iter().filter(|shard| self.links[shard.0 as usize] == Some(id));
        shards.for_each(|&shard| lane.handle_slow_link(self.shared.now(), shard));
    }

    /// Takes the lane's requests.
    pub fn collect(&mut self, lane: &mut Lane) {
        for (request, is_retry) in lane.take_requests() {
            let Some(id) = self.links[request.shard.0 as usize] else { continue };
            if self.frames.last().is_none_or(|frame| frame.0 != id) {
                let earlier =
                    self.frames.iter().position(|frame| frame.0 == id).map(|it| self.frames.remove(it));
                self.frames.push(earlier.unwrap_or((id, Vec::new(), 0)));
            }
            let (_, requests, bytes) = self.frames.last_mut().expect("it was just added");
            *bytes += request.body.row_bytes();
            requests.push(request);
            if is_retry {
                self.shared.traffic.lock().retries += 1;
            }
        }
    }

    /// The size of their rows.
    pub fn unsent_bytes(&self) -> usize {
        self.frames.iter().map(|frame| frame.2).sum()
    }

    /// Sends them, except for the latest frame if it has under so many `bytes` of rows. Returns whether there were any.
    pub fn send(&mut self, bytes: usize) -> bool {
        let count = self.frames.len() - usize::from(self.frames.last().is_some_and(|frame| frame.2 < bytes));
        for (id, requests, _) in self.frames.drain(..count) {
            if let Some(server) = self.servers.get(&id) {
                server.connection.send(requests);
            }
        }
        count > 0
    }

    fn handle_replies(&mut self, id: ConnectionId, replies: Vec<Reply>, lane: &mut Lane) {
        let (now, mut refused) = (self.shared.now(), BTreeSet::new());
        for reply in replies {
            match reply.body {
                ReplyBody::Routes(routes) if routes.cluster == self.shared.cluster => {
                    self.shared.tell_router(Event::Routes(*routes))
                }
                ReplyBody::Routes(_) => {}
                _ if self.links.get(reply.shard.0 as usize) == Some(&Some(id)) => {
                    refused.extend(reply.is_not_primary().then_some(reply.shard));
                    if let ReplyBody::Refused { refusal: embank_wire::Refusal::Closed, .. } = reply.body {
                        self.shared.state.lock().heard_closed = Some(std::time::Instant::now());
                    }
                    lane.handle_reply(now, reply);
                }
                _ => {}
            }
        }
        if !refused.is_empty() {
            self.shared.tell_router(Event::NotPrimary(self.servers[&id].address.clone(), refused));
        }
    }

    fn dial(&mut self, address: String, failures: u32, last: Option<TimedOut>, why: String) {
        let config = &self.shared.config;
        let named_ids =
            config.cache.named_ids() * self.shards.len() / config.shards as usize / self.server_count.max(1);
        let connection =
            Connection::open(&self.shared, self.lane, &address, named_ids, backoff(failures), last);
        let (trouble, progress) = (Some(why), SendProgress::default());
        let server = Server { address, connection, failures, trouble, progress, written_bytes: 0 };
        self.servers.insert(server.connection.id, server);
    }

    /// Tells the lane how each shard can be reached now, and callers why not.
    fn publish(&mut self, lane: &mut Lane) {
        let by_address: BTreeMap<_, _> = self.servers.values().map(|it| (it.address.as_str(), it)).collect();
        let mut troubles = Vec::new();
        for &shard in &self.shards {
            let link = match self.routes.address(shard).map(|address| by_address[address]) {
                None => Err("it has no primary".to_owned()),
                Some(Server { trouble: Some(why), .. }) => Err(why.clone()),
                Some(server) => Ok(server.connection.id),
            };
            let id = link.as_ref().ok().copied();
            if std::mem::replace(&mut self.links[shard.0 as usize], id) != id {
                let is_handover = if id.is_some() {
                    self.handed_over.remove(&shard)
                } else {
                    self.handed_over.contains(&shard)
                };
                match is_handover {
                    true => lane.handle_handover(shard, id.is_some()),
                    false => lane.handle_link(shard, id.is_some()),
                }
            }
            troubles.push((shard, link.err()));
        }
        let known = &mut self.shared.state.lock().link_trouble;
        if troubles.iter().any(|(_, why)| why.is_some()) {
            self.shared.link_failed.notify_one();
        }
        troubles.into_iter().for_each(|(shard, why)| known[shard.0 as usize] = why);
    }
}
