//! The background thread's loop: it hands replies to the caches, runs their timers and follows the routes.
//!
//! For each shard a cache sees one ordered stream at a time. Whenever the connection behind a shard
//! changes, because it broke or because the routes moved on from a server that may only be silent,
//! the cache is told to send again what is unanswered, and late replies on the old one are dropped.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use embank_rows::ShardId;
use embank_wire::{Routes, Time};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use crate::connection::{Connection, Connector};
use crate::event::{ConnectionId, Event};
use crate::options::backoff;
use crate::route_watch::watch;
use crate::shared::Shared;
use crate::state::{ClientState, ShardLink};

/// At this many unhandled events, connections stop reading.
const MAX_EVENTS: usize = 1024;
const MAX_SLEEP: Duration = Duration::from_secs(1);

/// Runs until the client is closed.
pub(crate) async fn run(shared: Arc<Shared>, coordinators: Vec<String>, routes: Routes) {
    let (events, mut inbox) = mpsc::channel(MAX_EVENTS);
    let security = shared.options.security.clone();
    tokio::spawn(watch(shared.clone(), coordinators, routes.cluster, events.clone()));
    let connector = Arc::new(Connector { security, events, traffic: shared.traffic.clone() });
    let mut router = Router { connector, routes: None, servers: BTreeMap::new(), server_count: 0 };
    let mut heard = vec![Event::Routes(routes)];
    let mut timer = std::pin::pin!(sleep(MAX_SLEEP));
    let mut timer_at = None;
    while let Some(due) = router.turn(&shared, &mut heard) {
        if timer_at.replace(due) != Some(due) || timer.is_elapsed() {
            timer.as_mut().reset(Instant::now() + (due - shared.now()));
        }
        tokio::select! {
            biased;
            _ = inbox.recv_many(&mut heard, MAX_EVENTS) => {}
            // The call that woke it may have left frames to write, which should not wait for the next turn.
            () = shared.wake_router.notified() => tokio::task::yield_now().await,
            () = &mut timer => {}
        }
    }
}

struct Router {
    connector: Arc<Connector>,
    routes: Option<Routes>,
    /// The servers that are some shard's primary.
    servers: BTreeMap<ConnectionId, Server>,
    /// How many those are once all are dialled.
    server_count: usize,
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
    /// Handles what was heard and sends what is due. Returns when to run again, unless closed.
    fn turn(&mut self, shared: &Shared, heard: &mut Vec<Event>) -> Option<Time> {
        let mut state = shared.state.lock();
        let now = shared.now();
        heard.drain(..).for_each(|event| self.handle(&mut state, now, event));
        state.host.advance(now);
        state.send(shared.now());
        // Waking too early is harmless, and saves callers from having to wake us for every step.
        let planned = state.router_due.filter(|&planned| planned > now).unwrap_or(now + MAX_SLEEP);
        let due = state.host.next_timer().map_or(planned, |due| due.min(planned));
        state.router_due = Some(due);
        let (is_stopped, wake) = (state.is_stopped, state.host.take_news());
        drop(state);
        if wake {
            shared.wake_callers.notify_all();
        }
        (!is_stopped).then_some(due)
    }

    fn handle(&mut self, state: &mut ClientState, now: Time, event: Event) {
        match event {
            Event::Replies(id, replies) => {
                let Some(server) = self.servers.get_mut(&id) else { return };
                server.failures = 0;
                return replies.into_iter().for_each(|reply| state.queue_reply(id, reply));
            }
            Event::Coordinator(trouble) => return state.coordinator_trouble = trouble,
            Event::Routes(routes) => {
                if self.routes.as_ref().is_some_and(|known| known.revision >= routes.revision) {
                    return;
                }
                state.host.handle_history(now, routes.history);
                self.follow(routes);
            }
            Event::Connected(id) => {
                let Some(server) = self.servers.get_mut(&id) else { return };
                server.trouble = None;
            }
            Event::Disconnected(id, why) => {
                let Some(server) = self.servers.remove(&id) else { return };
                tracing::debug!(why, "lost a server");
                self.dial(server.address, server.failures + 1, why);
            }
        }
        self.publish(state, now);
    }

    /// Hangs up on servers that the routes no longer name, and dials those that are new in them.
    fn follow(&mut self, routes: Routes) {
        let mut wanted: BTreeSet<&str> = shards(&routes).filter_map(|shard| routes.address(shard)).collect();
        self.server_count = wanted.len();
        self.servers.retain(|_, server| wanted.remove(server.address.as_str()));
        for address in wanted {
            self.dial(address.to_owned(), 0, format!("{address}: no answer yet"));
        }
        self.routes = Some(routes);
    }

    fn dial(&mut self, address: String, failures: u32, why: String) {
        let connection = Connection::open(&self.connector, &address, self.server_count, backoff(failures));
        self.servers
            .insert(connection.outbox.id, Server { address, connection, failures, trouble: Some(why) });
    }

    /// Tells the caches how each shard can be reached now.
    fn publish(&self, state: &mut ClientState, now: Time) {
        let Some(routes) = &self.routes else { return };
        let by_address: BTreeMap<_, _> = self.servers.values().map(|it| (it.address.as_str(), it)).collect();
        for shard in shards(routes) {
            let link = match routes.address(shard).map(|address| by_address[address]) {
                None => ShardLink::Not("it has no primary".into()),
                Some(Server { trouble: Some(why), .. }) => ShardLink::Not(why.clone()),
                Some(server) => ShardLink::Via(server.connection.outbox.clone()),
            };
            state.set_link(now, shard, link);
        }
    }
}

fn shards(routes: &Routes) -> impl Iterator<Item = ShardId> {
    (0..routes.primaries.len() as u32).map(ShardId)
}
