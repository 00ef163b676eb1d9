//! What lies behind a client's lock: its caches, and how each shard can be reached.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::time::Duration;

use embank_cache::{AwaitedReply, Cache, CacheConfig, Lost, Stats};
use embank_rows::{ShardId, TableId};
use embank_wire::{
    Cause, ClusterId, History, Outage, Refusal, Reply, Request, RequestBody, Routes, TableInfo, Target, Time,
};

use crate::connection::Outbox;
use crate::error::{Error, Result};
use crate::event::ConnectionId;

/// How long an update's pushes wait for the next step's reads, so that both share a frame.
const LINGER: Duration = Duration::from_millis(1);
/// A timeout's message names this many shards at most.
const MAX_SHARDS_NAMED: usize = 3;

/// Tells a client's open tables apart. Never reused.
pub(crate) type Handle = u32;

/// How a shard can be reached.
#[derive(Clone)]
pub(crate) enum ShardLink {
    Via(Outbox),
    /// Not at all, for this reason.
    Not(String),
}

pub(crate) struct ClientState {
    cluster: ClusterId,
    history: History,
    /// For each shard.
    link: Vec<ShardLink>,
    open: BTreeMap<Handle, Open>,
    /// What is remembered of tables that were closed.
    closed: BTreeMap<Handle, Stats>,
    closed_cost: f64,
    /// Nothing is sent before this, unless a caller needs an answer.
    lingering_until: Option<Time>,
    is_closing: bool,
    /// The writers that were asked to close since then, and have not been heard from.
    closing_writers: BTreeSet<Target>,
    /// For each caller that sleeps, the one answer that it needs first, or `None` if any may help.
    pub sleepers: Vec<Option<(Handle, AwaitedReply)>>,
    /// What the poll in progress has found that it needs.
    pub needed: Option<(Handle, AwaitedReply)>,
    pub coordinator_trouble: Option<String>,
    /// When the router will next run of its own accord.
    pub router_due: Option<Time>,
    pub is_stopped: bool,
    /// The router found an invariant broken, so no cache can be trusted.
    pub is_broken: bool,
}

struct Open {
    table: TableInfo,
    history: History,
    config: CacheConfig,
    cache: Cache,
}

impl ClientState {
    pub fn new(routes: &Routes) -> Self {
        Self {
            cluster: routes.cluster,
            history: routes.history,
            link: vec![ShardLink::Not("not dialled yet".into()); routes.primaries.len()],
            open: BTreeMap::new(),
            closed: BTreeMap::new(),
            closed_cost: 0.0,
            lingering_until: None,
            is_closing: false,
            closing_writers: BTreeSet::new(),
            sleepers: Vec::new(),
            needed: None,
            coordinator_trouble: None,
            router_due: None,
            is_stopped: false,
            is_broken: false,
        }
    }

    /// Makes a cache for `table`, which came with `routes`, unless there is one just like it.
    pub fn open(&mut self, table: &TableInfo, routes: &Routes, config: CacheConfig) -> Result<Handle> {
        if self.is_closing {
            return Err(Error::Closed);
        }
        if routes.cluster != self.cluster {
            return Err(Cause::ClusterReplaced.into());
        }
        let is_alike = |it: &Open| (&it.table, it.history, it.config) == (table, routes.history, config);
        if let Some((&handle, _)) = self.open.iter().find(|(_, it)| is_alike(it)) {
            return Ok(handle);
        }
        let mut cache = Cache::new(table, self.link.len() as u32, config, rand::random())?;
        for (shard, _) in (0..).zip(&self.link).filter(|(_, link)| link.connection().is_none()) {
            cache.handle_reset(ShardId(shard));
        }
        let handle = (self.open.len() + self.closed.len()) as Handle;
        self.open.insert(handle, Open { table: table.clone(), history: routes.history, config, cache });
        self.handle_history(routes.history);
        Ok(handle)
    }

    /// Refuses all further calls, and starts to deliver every update.
    pub fn begin_closing(&mut self, now: Time) {
        self.is_closing = true;
        self.open.values_mut().for_each(|open| open.cache.close(now));
    }

    /// Whether every update has had its outcome since closing began.
    pub fn is_settled(&self) -> bool {
        self.open.values().all(|open| open.cache.is_closed())
    }

    /// Whether the shards have confirmed that this worker is gone.
    pub fn has_no_writers(&self) -> bool {
        self.closing_writers.is_empty()
    }

    /// Frees a cache, and says what it had yet to deliver or report.
    pub fn abandon(&mut self, handle: Handle) -> Result<(), Lost> {
        let Some(Open { mut cache, .. }) = self.open.remove(&handle) else { return Ok(()) };
        let lost = cache.abandon();
        self.closed_cost += cache.metered_cost();
        self.closed.insert(handle, Stats { cached_rows: 0, dirty_rows: 0, bytes: 0, ..cache.stats() });
        lost
    }

    pub fn cache(&mut self, handle: Handle) -> Result<&mut Cache> {
        if self.is_broken {
            return Err(
                Cause::Internal("the client has hit a bug: please report what it printed".into()).into()
            );
        }
        self.open.get_mut(&handle).map(|open| &mut open.cache).ok_or(Error::Closed)
    }

    pub fn stats(&self, handle: Handle) -> Stats {
        self.open.get(&handle).map_or_else(|| self.closed[&handle].clone(), |open| open.cache.stats())
    }

    /// What staleness has added to the loss, over every table that was ever opened.
    pub fn metered_cost(&self) -> f64 {
        self.closed_cost + self.open.values().map(|open| open.cache.metered_cost()).sum::<f64>()
    }

    /// The counts of every table that was ever opened.
    pub fn all_stats(&self) -> impl Iterator<Item = Stats> {
        self.open.values().map(|open| open.cache.stats()).chain(self.closed.values().cloned())
    }

    /// The open tables of the current history.
    pub fn current(&self) -> impl Iterator<Item = Handle> {
        self.open.iter().filter(|(_, open)| open.history == self.history).map(|(&handle, _)| handle)
    }

    pub fn has_failed(&self, handle: Handle) -> bool {
        self.open[&handle].cache.has_failed()
    }

    pub fn handles(&self) -> Vec<Handle> {
        self.open.keys().copied().collect()
    }

    pub fn handles_of(&self, table: TableId) -> Vec<Handle> {
        self.open.iter().filter(|(_, open)| open.table.id == table).map(|(&handle, _)| handle).collect()
    }

    /// Sends all that the caches ask, in one list for each server.
    pub fn send(&mut self, now: Time) {
        self.lingering_until = None;
        let mut frames = BTreeMap::<ConnectionId, (&Outbox, Vec<Request>)>::new();
        for (&handle, Open { table, history, cache, .. }) in &mut self.open {
            while let Some((shard, ask)) = cache.poll_request(now) {
                let ShardLink::Via(outbox) = &self.link[shard.0 as usize] else {
                    unreachable!("a cache asks nothing of a shard that was reset")
                };
                let target = Target { shard, table: table.id, handle };
                if self.is_closing && matches!(ask, RequestBody::Close(_)) {
                    self.closing_writers.insert(target);
                }
                let (_, requests) = frames.entry(outbox.id).or_insert((outbox, Vec::new()));
                requests.push(Request { target, cluster: self.cluster, history: *history, body: ask });
            }
        }
        frames.into_values().for_each(|(outbox, requests)| outbox.send(requests));
    }

    /// Has [`Self::handle_timers`] send shortly, unless a call does so first.
    pub fn send_soon(&mut self, now: Time) {
        self.lingering_until.get_or_insert(now + LINGER);
    }

    pub fn handle_timers(&mut self, now: Time) {
        if self.lingering_until.is_none_or(|until| until <= now) {
            self.open.values_mut().for_each(|open| open.cache.handle_timer(now));
            self.send(now);
        }
    }

    pub fn next_timer(&self) -> Option<Time> {
        self.lingering_until.or_else(|| self.open.values().filter_map(|open| open.cache.next_timer()).min())
    }

    pub fn handle_reply(&mut self, now: Time, via: ConnectionId, Reply { target, body: answer }: Reply) {
        self.closing_writers.remove(&target);
        let is_current = self.link.get(target.shard.0 as usize).and_then(ShardLink::connection) == Some(via);
        if is_current && let Ok(cache) = self.cache(target.handle) {
            cache.handle_reply(now, target.shard, answer);
        }
    }

    /// Ends the caches of older histories at once, rather than when a shard next refuses them.
    pub fn handle_history(&mut self, history: History) {
        self.history = self.history.max(history);
        for open in self.open.values_mut().filter(|open| open.history < self.history) {
            open.cache.fail(Refusal::HistoryChanged);
        }
    }

    pub fn set_link(&mut self, shard: ShardId, link: ShardLink) {
        let now_via = link.connection();
        if std::mem::replace(&mut self.link[shard.0 as usize], link).connection() != now_via {
            for Open { cache, .. } in self.open.values_mut() {
                cache.handle_reset(shard);
                if now_via.is_some() {
                    cache.handle_connected(shard);
                }
            }
        }
    }

    /// Whether to wake the callers. With a hundred servers, waking them for every frame adds up.
    pub fn should_wake_callers(&mut self) -> bool {
        let is_answered = |(handle, it): (Handle, AwaitedReply)| {
            self.open.get(&handle).is_none_or(|open| open.cache.is_answered(it))
        };
        let wake = self.sleepers.iter().any(|sleeper| sleeper.is_none_or(is_answered));
        if wake {
            self.sleepers.clear();
        }
        wake
    }

    /// Which shards calls are still waiting for, and why.
    pub fn outage(&self) -> Outage {
        let awaited: BTreeSet<_> = self.open.values().flat_map(|open| open.cache.awaited_shards()).collect();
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
