//! A coordinator, and the compare-and-swap register that stands for etcd.

use std::sync::Arc;
use std::time::Duration;

use embank_placement::{Change, ClusterMap, Coordinator, CoordinatorId, Placement, RowsHeld};
use embank_rows::ShardId;
use embank_wire::Time;

use crate::env::{Clock, Env, Input, Message};
use crate::fault::Host;

const TICK: Duration = Duration::from_millis(100);
const RELOAD_INTERVAL: Duration = Duration::from_millis(250);
/// How long an answer from the store is waited for. The swap may still take effect afterwards.
const STORE_TIMEOUT: Duration = Duration::from_millis(400);

pub(crate) struct Process {
    number: usize,
    clock: Clock,
    /// `None` until the map has been loaded.
    pub core: Option<Coordinator>,
    pub changes: Vec<Change>,
    busy_until: Time,
    next_load: Time,
}

impl Process {
    pub fn start(number: usize, env: &mut Env) -> Self {
        env.wake(Host::Coordinator(number), Duration::ZERO);
        Self {
            number,
            clock: Clock::new(env),
            core: None,
            changes: Vec::new(),
            busy_until: Time(0),
            next_load: Time(0),
        }
    }

    pub fn handle(&mut self, input: Input, env: &mut Env) {
        let (host, now) = (Host::Coordinator(self.number), self.clock.read(env));
        match (input, &mut self.core) {
            (Input::Message(from, Message::Report(report)), Some(core)) => {
                if report.revision < core.map().revision {
                    env.send(host, from, Message::Map(core.map().clone()));
                }
                core.handle_report(now, report);
                env.send(host, from, Message::HeartbeatAck(core.heartbeat_ack(now)));
                env.wake(host, Duration::from_millis(5));
            }
            (Input::Message(_, Message::Map(map)), core) => {
                let id = CoordinatorId(self.number as u64);
                let core = core.get_or_insert_with(|| Coordinator::new(id, map.clone(), now));
                let servers = if map.revision > core.map().revision { env.plan.servers() } else { 0 };
                core.handle_stored(now, map);
                for to in (0..servers).map(Host::Server).chain((0..env.plan.workers).map(Host::Worker)) {
                    env.send(host, to, Message::Map(core.map().clone()));
                }
                self.busy_until = now;
                env.wake(host, Duration::ZERO);
            }
            (Input::Wake, _) => {
                if let Some(core) = &mut self.core {
                    core.tick(now);
                }
                if now >= self.busy_until
                    && let Some(message) = self.next_call(now, env)
                {
                    (self.busy_until, self.next_load) = (now + STORE_TIMEOUT, now + RELOAD_INTERVAL);
                    env.send(host, Host::Etcd, message);
                }
                env.wake(host, TICK);
            }
            _ => {}
        }
    }

    fn next_call(&mut self, now: Time, env: &mut Env) -> Option<Message> {
        let Some(core) = &mut self.core else { return Some(Message::Load) };
        let requested = self.changes.pop().and_then(|change| core.change(now, &change).ok().flatten());
        let Some(next) = requested.or_else(|| core.decide(now)) else {
            return (now >= self.next_load).then_some(Message::Load);
        };
        for (shard, placement) in
            next.placements().filter(|(shard, p)| p.epoch() > core.map().placement(*shard).epoch())
        {
            let primary = placement.newest().map(|pair| pair.primary.server);
            let is_rowless = |(server, report): &(_, embank_placement::ReplicaReport)| {
                Some(*server) == primary && report.rows == RowsHeld::Missing
            };
            env.count(
                "primaries without rows proposed",
                core.shard_reports(shard).iter().any(is_rowless).into(),
            );
        }
        next.check_invariants();
        Some(Message::Swap(Arc::new(next)))
    }
}

/// Answers a call to the store, which holds `map`.
pub(crate) fn serve_store(map: &mut Arc<ClusterMap>, input: Input, env: &mut Env) {
    let Input::Message(from, message) = input else { return };
    if let Message::Swap(next) = message
        && next.revision == map.revision + 1
    {
        describe(map, &next, env);
        *map = next;
    }
    env.send(Host::Etcd, from, Message::Map(map.clone()));
}

fn describe(old: &ClusterMap, new: &ClusterMap, env: &mut Env) {
    if old.leader != new.leader {
        env.count("leaders elected", 1);
        env.trace(format_args!("map {}: leader {:?}", new.revision, new.leader));
    }
    env.count("losses accepted", new.catalog.history.0 - old.catalog.history.0);
    for (id, entry) in new.servers.iter().filter(|(id, entry)| old.servers.get(id) != Some(entry)) {
        env.trace(format_args!(
            "map {}: server {id} {:?}, drained: {}",
            new.revision, entry.state, entry.drained
        ));
    }
    for (shard, placement) in
        new.placements().filter(|(shard, placement)| old.placement(*shard) != *placement)
    {
        let before = old.placement(shard);
        env.count("epochs formed", (placement.epoch() > before.epoch()).into());
        env.count("learners added", (placement.learner.is_some() && before.learner.is_none()).into());
        env.trace(format_args!("map {}: {}", new.revision, summary(shard, placement)));
    }
}

pub(crate) fn summary(shard: ShardId, placement: &Placement) -> String {
    let pair = |pair: Option<embank_placement::Pair>| {
        pair.map(|pair| (pair.epoch.0, pair.members().map(|member| member.server.0).collect::<Vec<_>>()))
    };
    let learner = placement.learner.map(|learner| (learner.member.server.0, learner.replaces.0));
    let (active, forming, fully_replicated) =
        (pair(placement.active), pair(placement.forming), placement.fully_replicated);
    format!(
        "shard {shard} active {active:?} forming {forming:?} learner {learner:?} fully replicated {fully_replicated}"
    )
}
