//! The thread that owns a cache's sockets: it follows the routes, and keeps a connection to every primary.
//!
//! A shard's connection changes when it breaks, or when the routes move on from a server that may only be silent.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use embank_rows::ShardId;
use embank_wire::Routes;
use tokio::sync::mpsc;

use super::connection::{Connection, Connector};
use super::event::{ConnectionId, Event};
use super::route_watch::watch;
use super::shared::Shared;
use crate::options::backoff;

/// At this many unhandled events, their senders wait.
const MAX_EVENTS: usize = 1024;

/// Runs until the cache is stopped.
pub(super) async fn run(shared: Arc<Shared>, coordinators: Vec<String>, routes: Routes) {
    let (events, mut inbox) = mpsc::channel(MAX_EVENTS);
    tokio::spawn(watch(shared.clone(), coordinators, events.clone()));
    let links = vec![None; routes.primaries.len()];
    let connector = Arc::new(Connector { shared: shared.clone(), events });
    let mut router =
        Router { connector, routes: Routes::default(), servers: BTreeMap::new(), server_count: 0, links };
    router.follow(routes);
    loop {
        router.publish();
        tokio::select! {
            Some(event) = inbox.recv() => router.handle(event),
            () = shared.stop_router.notified() => return,
        }
    }
}

struct Router {
    connector: Arc<Connector>,
    routes: Routes,
    /// The servers that are some shard's primary.
    servers: BTreeMap<ConnectionId, Server>,
    /// How many those are once all are dialled.
    server_count: usize,
    /// For each shard, the connection that its partition was last given.
    links: Vec<Option<ConnectionId>>,
}

struct Server {
    address: String,
    connection: Connection,
    /// Connections in a row that ended before any reply.
    failures: u32,
    /// Why it is not connected, if it is not.
    trouble: Option<String>,
}

impl Router {
    fn handle(&mut self, event: Event) {
        match event {
            Event::Coordinator(trouble) => self.connector.shared.state.lock().coordinator_trouble = trouble,
            Event::Routes(routes) if routes.revision > self.routes.revision => self.follow(routes),
            Event::Routes(_) => {}
            Event::Connected(id) => _ = self.servers.entry(id).and_modify(|server| server.trouble = None),
            Event::Answered(id) => _ = self.servers.entry(id).and_modify(|server| server.failures = 0),
            Event::NotPrimary(id, shards) if !self.routes.successors.is_empty() => {
                let (mut routes, mut has_changed) = (self.routes.clone(), false);
                for shard in shards.into_iter().filter(|it| self.links.get(it.0 as usize) == Some(&Some(id)))
                {
                    has_changed |= routes.pass_to_successor(shard);
                }
                if has_changed {
                    self.follow(routes);
                }
            }
            Event::NotPrimary(..) => {}
            Event::Disconnected(id, why) => {
                let Some(server) = self.servers.remove(&id) else { return };
                tracing::debug!(why, "lost a server");
                self.dial(server.address, server.failures + 1, why);
            }
        }
    }

    /// Hangs up on servers that the routes no longer name, and dials those that are new in them.
    fn follow(&mut self, routes: Routes) {
        self.connector.shared.change(|state| state.group.handle_history(routes.history));
        let mut wanted: BTreeSet<&str> = self.shards().filter_map(|shard| routes.address(shard)).collect();
        self.server_count = wanted.len();
        self.servers.retain(|_, server| wanted.remove(server.address.as_str()));
        for address in wanted {
            self.dial(address.to_owned(), 0, format!("{address}: no answer yet"));
        }
        self.routes = routes;
    }

    fn dial(&mut self, address: String, failures: u32, why: String) {
        let connection = Connection::open(&self.connector, &address, self.server_count, backoff(failures));
        self.servers
            .insert(connection.outbox.id, Server { address, connection, failures, trouble: Some(why) });
    }

    /// Tells the partitions how each shard can be reached now, and callers why not.
    fn publish(&mut self) {
        let by_address: BTreeMap<_, _> = self.servers.values().map(|it| (it.address.as_str(), it)).collect();
        let mut trouble = Vec::new();
        for shard in self.shards() {
            let link = match self.routes.address(shard).map(|address| by_address[address]) {
                None => Err("it has no primary".to_owned()),
                Some(Server { trouble: Some(why), .. }) => Err(why.clone()),
                Some(server) => Ok(&server.connection.outbox),
            };
            let id = link.as_ref().ok().map(|outbox| outbox.id);
            if std::mem::replace(&mut self.links[shard.0 as usize], id) != id {
                self.connector.shared.partitions.set_link(shard, link.clone().ok().cloned());
            }
            trouble.push(link.err());
        }
        self.connector.shared.state.lock().link_trouble = trouble;
    }

    fn shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.links.len() as u32).map(ShardId)
    }
}
