//! A coordinator, and the compare-and-swap register that stands for etcd.

use std::sync::Arc;
use std::time::Duration;

use embank_placement::{
    Change, ClusterMap, Coordinator, CoordinatorId, Incarnation, Placement, Relation, RowsHeld,
};
use embank_rows::ShardId;
use embank_wire::Time;

use crate::env::{Clock, Env, Input, Message};
use crate::hosts::Host;

const TICK: Duration = Duration::from_millis(100);
const RELOAD_INTERVAL: Duration = Duration::from_millis(250);
/// How long an answer from the store is waited for. The swap may still take effect afterwards.
const STORE_TIMEOUT: Duration = Duration::from_millis(400);

pub(crate) struct Process {
    number: usize,
    clock: Clock,
    /// `None` until the map has been loaded.
    pub core: Option<Coordinator>,
    /// Every call so far, with the time at which it was made.
    calls: Vec<(Time, Change)>,
    /// The call to make next. A duplicate has the time of its original, and a caller that waits asks anew.
    call: Option<(Option<Time>, Change)>,
    /// An operator has asked for the map to be written back.
    pub should_rewrite: bool,
    /// What the store last answered with.
    stored: Option<Arc<ClusterMap>>,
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
            calls: Vec::new(),
            call: None,
            should_rewrite: false,
            stored: None,
            busy_until: Time(0),
            next_load: Time(0),
        }
    }

    pub fn ask(&mut self, change: Change, env: &Env) {
        self.calls.push((self.clock.read(env), change.clone()));
        self.call = Some((None, change));
    }

    pub fn repeat_call(&mut self, age: usize) {
        self.call = self.calls.iter().nth_back(age).map(|(asked, change)| (Some(*asked), change.clone()));
    }

    pub fn handle(&mut self, input: Input, env: &mut Env) {
        let (host, now) = (Host::Coordinator(self.number), self.clock.read(env));
        match (input, &mut self.core) {
            (Input::Message(from, Message::Report(report)), Some(core)) => {
                if report.revision < core.map().revision || report.newest_map > core.map().version() {
                    env.send(host, from, Message::Map(core.map().clone()));
                }
                // A real server is not admitted to a cluster that is not its own.
                if core.map().cluster != env.cluster() {
                    return;
                }
                let member = report.member;
                core.handle_report(now, *report);
                let is_reached = !env.cuts.contains(&(host, from)) && !env.undiallable.contains(&from);
                env.count("dials that failed", (!is_reached).into());
                core.handle_dialled(member, is_reached);
                env.send(host, from, Message::HeartbeatAck(core.heartbeat_ack(now)));
                env.wake(host, Duration::from_millis(5));
            }
            (Input::Message(_, Message::Starting(member, shards, marks)), Some(core)) => {
                core.handle_starting(now, member, shards, &marks);
            }
            (Input::Message(from, Message::Ping(member)), Some(core)) => {
                core.handle_ping(now, member, !env.cuts.contains(&(host, from)));
            }
            (Input::Message(_, Message::Refused(member)), Some(core)) => {
                core.handle_refused(now, member);
                // A real coordinator decides every 10 ms.
                env.wake(host, Duration::from_millis(10));
            }
            (Input::Message(Host::Server(_), Message::Map(map)), Some(core)) => {
                let is_news = core.handle_offered(now, map);
                if is_news {
                    publish(host, core.map(), env);
                }
            }
            (Input::Message(Host::Etcd, Message::Map(map)), core) => {
                self.stored = Some(map.clone());
                let id = CoordinatorId(self.number as u64);
                let run = Incarnation(now.0 << 8 | id.0);
                let core = core.get_or_insert_with(|| Coordinator::new(id, run, map.clone(), now));
                let is_news = map.relation_to(core.map()) == Relation::Newer;
                core.handle_stored(now, map);
                if is_news {
                    publish(host, core.map(), env);
                } else {
                    (0..env.plan.workers)
                        .for_each(|to| env.send(host, Host::Worker(to), Message::Map(core.map().clone())));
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
        if let Some(stored) = self.stored.as_ref().filter(|_| std::mem::take(&mut self.should_rewrite))
            && stored.relation_to(core.map()) == Relation::Older
            && core.check_newest(now, &[]).is_ok()
        {
            env.count("maps rewritten", 1);
            return Some(Message::Swap {
                expected: stored.clone(),
                next: core.map_to_rewrite(stored.revision).into(),
            });
        }
        let requested = self.call.take().and_then(|(asked, change)| {
            let decision = core.change_asked_at(now, asked.unwrap_or(now), &change).ok()?;
            if !decision.is_made && asked.is_none() {
                self.call = Some((None, change));
            }
            decision.next
        });
        // The operator's call is repeated until a scenario ends it, and must never create a cluster over a map that was lost.
        let init = Change::Init { cluster: env.cluster(), third_holder: env.plan.settings.third_holder };
        let created = if core.map().is_blank() && env.calls_init {
            core.change(now, &init).ok().flatten()
        } else {
            None
        };
        let decide = || core.decide(now).inspect(|next| core.check_copies_kept(next));
        let Some(next) = requested.or(created).or_else(decide) else {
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
        Some(Message::Swap { expected: core.map().clone(), next: Arc::new(next) })
    }
}

fn publish(from: Host, map: &Arc<ClusterMap>, env: &mut Env) {
    for to in (0..env.plan.servers()).map(Host::Server).chain((0..env.plan.workers).map(Host::Worker)) {
        env.send(from, to, Message::Map(map.clone()));
    }
}

/// Answers a call to the store, which holds `map`.
pub(crate) fn serve_store(map: &mut Arc<ClusterMap>, input: Input, env: &mut Env) {
    let Input::Message(from, message) = input else { return };
    if let Message::Swap { expected, next } = message
        && expected == *map
    {
        if map.is_blank() && !next.is_blank() && next.cluster == map.cluster {
            assert!(env.calls_init, "created: a cluster that nobody has asked for");
            env.count("clusters created", 1);
        }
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
        if !placement.fully_replicated && !placement.keeps_log {
            env.unclaimed_logs.insert((shard, placement.epoch()));
        }
        env.count("epochs formed", (placement.epoch() > before.epoch()).into());
        let has_switched = placement.forming.is_none() && placement.epoch() > before.epoch();
        env.count("planned switches", has_switched.into());
        env.count("copies without room", (placement.lacks_room && !before.lacks_room).into());
        env.count("third holders added", (placement.has_third() && !before.has_third()).into());
        let leads = placement.newest().map(|pair| pair.primary.server);
        let archive = before.newest().and_then(|pair| pair.archive()).map(|it| it.server);
        env.count("archives made primary", (archive.is_some() && leads == archive).into());
        env.count("learners added", (placement.learner.is_some() && before.learner.is_none()).into());
        env.trace(format_args!("map {}: {}", new.revision, summary(shard, placement)));
    }
}

pub(crate) fn summary(shard: ShardId, placement: &Placement) -> String {
    let pair = |pair: Option<embank_placement::Pair>| {
        pair.map(|pair| (pair.epoch.0, pair.members().map(|member| member.server.0).collect::<Vec<_>>()))
    };
    let learner =
        placement.learner.map(|learner| (learner.member.server.0, learner.replaces.0, learner.is_awaited));
    let archive = placement.newest().and_then(|pair| pair.archive()).map(|it| it.server.0);
    let (active, forming, fully_replicated) =
        (pair(placement.active), pair(placement.forming), placement.fully_replicated);
    format!(
        "shard {shard} active {active:?} forming {forming:?} archive {archive:?} learner {learner:?} fully replicated {fully_replicated}"
    )
}
