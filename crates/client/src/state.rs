//! What lies behind a cache's lock: the host's state machine, and how each shard can be reached.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;

use embank_host::{Host, Shares, TrainerId};
use embank_rows::ShardId;
use embank_wire::{Cause, ClusterId, Outage, Reply, Request, RequestBody, Routes, Target, Time};

use crate::connection::{NetworkStats, Outbox};
use crate::error::Result;
use crate::event::ConnectionId;

/// A timeout's message names this many shards at most.
const MAX_SHARDS_NAMED: usize = 3;

/// How a shard can be reached.
#[derive(Clone)]
pub(crate) enum ShardLink {
    Via(Outbox),
    /// Not at all, for this reason.
    Not(String),
}

pub(crate) struct ClientState {
    pub host: Host,
    pub traffic_shares: Shares<NetworkStats>,
    pub cpu_shares: Shares<u64>,
    cluster: ClusterId,
    /// For each shard.
    link: Vec<ShardLink>,
    is_closing: bool,
    /// The writers that were asked to close since then, and have not been heard from.
    closing_writers: BTreeSet<Target>,
    pub coordinator_trouble: Option<String>,
    /// When the router will next run of its own accord.
    pub router_due: Option<Time>,
    /// Whether a trainer has gone without closing, and so without hearing how its updates ended.
    pub has_orphans: bool,
    pub is_stopped: bool,
    /// The router found an invariant broken, so no cache can be trusted.
    pub is_broken: bool,
}

impl ClientState {
    pub fn new(host: Host, routes: &Routes) -> Self {
        Self {
            host,
            traffic_shares: Shares::default(),
            cpu_shares: Shares::default(),
            cluster: routes.cluster,
            link: vec![ShardLink::Not("not dialled yet".into()); routes.primaries.len()],
            is_closing: false,
            closing_writers: BTreeSet::new(),
            coordinator_trouble: None,
            router_due: None,
            has_orphans: false,
            is_stopped: false,
            is_broken: false,
        }
    }

    pub fn add_trainer(&mut self) -> TrainerId {
        let trainer = self.host.join();
        self.traffic_shares.add(trainer);
        self.cpu_shares.add(trainer);
        trainer
    }

    pub fn remove_trainer(&mut self, now: Time, trainer: TrainerId) {
        self.traffic_shares.remove(trainer);
        self.cpu_shares.remove(trainer);
        self.host.leave(now, trainer);
    }

    pub fn check_cluster(&self, routes: &Routes) -> Result<()> {
        if routes.cluster == self.cluster { Ok(()) } else { Err(Cause::ClusterReplaced.into()) }
    }

    pub fn usable_host(&mut self) -> Result<&mut Host> {
        match self.is_broken {
            true => {
                Err(Cause::Internal("the client has hit a bug: please report what it printed".into()).into())
            }
            false => Ok(&mut self.host),
        }
    }

    /// Refuses all further calls, and starts to deliver every update.
    pub fn begin_closing(&mut self, now: Time) {
        self.is_closing = true;
        self.host.close(now);
        self.send(now);
    }

    /// Whether the shards have confirmed that this cache is gone.
    pub fn poll_writers_closed(&mut self) -> bool {
        self.host.poll_closed() && self.closing_writers.is_empty()
    }

    /// Sends all that the host asks, in one list for each server.
    pub fn send(&mut self, now: Time) {
        let mut frames = BTreeMap::<ConnectionId, (&Outbox, Vec<Request>)>::new();
        self.host.poll_requests(now, |target, history, body| {
            let ShardLink::Via(outbox) = &self.link[target.shard.0 as usize] else {
                unreachable!("a cache asks nothing of a shard that was reset")
            };
            if self.is_closing && matches!(body, RequestBody::Close(_)) {
                self.closing_writers.insert(target);
            }
            let (_, requests) = frames.entry(outbox.id).or_insert((outbox, Vec::new()));
            requests.push(Request { target, cluster: self.cluster, history, body });
        });
        frames.into_values().for_each(|(outbox, requests)| outbox.send(requests));
    }

    pub fn queue_reply(&mut self, via: ConnectionId, reply: Reply) {
        self.closing_writers.remove(&reply.target);
        if self.link.get(reply.target.shard.0 as usize).and_then(ShardLink::connection) == Some(via) {
            self.host.queue_reply(reply);
        }
    }

    pub fn set_link(&mut self, now: Time, shard: ShardId, link: ShardLink) {
        let now_via = link.connection();
        if std::mem::replace(&mut self.link[shard.0 as usize], link).connection() != now_via {
            self.host.handle_link(now, shard, now_via.is_some());
        }
    }

    /// Which shards calls are still waiting for, and why.
    pub fn outage(&self) -> Outage {
        let awaited = self.host.awaited_shards();
        let mut text = format!("{} of {} shards have not answered", awaited.len(), self.link.len());
        for shard in awaited.iter().take(MAX_SHARDS_NAMED) {
            let why = match &self.link[shard.0 as usize] {
                ShardLink::Via(_) => "its server is connected, but silent, busy or full",
                ShardLink::Not(why) => why,
            };
            let _ = write!(text, "; shard {shard}: {why}");
        }
        if let Some(why) = &self.coordinator_trouble {
            let _ = write!(text, "; nor has any coordinator: {why}");
        }
        Outage { shards: awaited.into_iter().collect(), detail: text + ". `embank status` may say more" }
    }
}

impl ShardLink {
    fn connection(&self) -> Option<ConnectionId> {
        match self {
            Self::Via(outbox) => Some(outbox.id),
            Self::Not(_) => None,
        }
    }
}
