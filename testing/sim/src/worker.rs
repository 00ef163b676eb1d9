//! A worker's machine: a cache with its trainers, its connections, and the checks on what crosses them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use embank_cache::Rank;
use embank_placement::ClusterMap;
use embank_replica::ConnectionId;
use embank_rows::{ShardId, TableId};
use embank_shard::Listener;
use embank_wire::{
    Read, ReadKind, Refusal, Reply, ReplyBody, Request, RequestBody, RequestId, Time, WriterId,
};
use rand::Rng;

use crate::attempt::WorkerLife;
use crate::env::{Clock, Env, Event, Input, Message};
use crate::frames;
use crate::hosts::{CONNECTION_STRIDE, Host, host_of};
use crate::plan::{Objections, Trace, Training};
use crate::rules;
use crate::trainer::Trainer;

/// A server notices within this time that a connection has ended.
const LONGEST_HANGUP: Duration = Duration::from_millis(500);
/// No host has so much to do at one instant.
const MAX_TURNS: u32 = 100_000;

pub(crate) struct Worker {
    clock: Clock,
    map: Arc<ClusterMap>,
    /// The shards whose outgoing primaries in that map have refused a request.
    handed_over: BTreeSet<ShardId>,
    pub attempt: WorkerLife,
    pub trainers: Vec<Trainer>,
    /// All of the attempt's trainers have gone, and the one that is left closes the cache.
    is_closing: bool,
    is_done: bool,
    are_trainers_hung: bool,
    connections: BTreeMap<Host, ConnectionId>,
    last_connection: u64,
    /// Replies on this connection and earlier ones are for a cache that is gone.
    last_dead_connection: u64,
    /// Each read that was sent, with the true time when it was, and what the host had heard.
    reads: BTreeMap<(ShardId, RequestId), (Time, Read, Listener)>,
    /// The writer that each read has named.
    readers: BTreeMap<(ShardId, RequestId), WriterId>,
    /// For each table, the updates that earlier attempts gave up on or died with.
    lost: BTreeMap<TableId, LostUpdates>,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct LostUpdates {
    pub refused: u64,
    pub unknown: u64,
}

impl Worker {
    pub fn start(number: usize, map: Arc<ClusterMap>, env: &mut Env) -> Self {
        let mut worker = Self {
            clock: Clock::new(env),
            map,
            handed_over: BTreeSet::new(),
            attempt: WorkerLife::new(number, 0, env),
            trainers: Vec::new(),
            is_closing: false,
            is_done: false,
            are_trainers_hung: false,
            connections: BTreeMap::new(),
            last_connection: number as u64,
            last_dead_connection: 0,
            reads: BTreeMap::new(),
            readers: BTreeMap::new(),
            lost: BTreeMap::new(),
        };
        worker.begin_attempt(env);
        worker
    }

    pub fn is_done(&self) -> bool {
        self.is_done
    }

    /// For each table, the updates that were reported lost, or that died with a cache. A table may come several times.
    pub fn lost(&self) -> impl Iterator<Item = (TableId, LostUpdates)> {
        let lost = |it: embank_cache::Stats| LostUpdates {
            refused: it.updates_refused,
            unknown: it.updates_unknown,
        };
        let current = self.attempt.stats().map(move |(table, stats)| (table, lost(stats)));
        let void =
            self.attempt.taken_back().map(|(table, unknown)| (table, LostUpdates { refused: 0, unknown }));
        self.lost.iter().map(|(&table, &lost)| (table, lost)).chain(current).chain(void)
    }

    /// Drops the cache with all that it holds, and starts a new one.
    pub fn restart(&mut self, env: &mut Env) {
        self.attempt.end_job(env);
        self.end_attempt(env);
        env.launcher.iter_mut().for_each(|launcher| launcher.admit(self.attempt.worker, &mut env.rng));
        let number = match env.plan.training {
            Training::Synchronous if !env.plan.has_launcher => env.next_attempt,
            _ => self.attempt.number + 1,
        };
        let next = match self.attempt.has_saved {
            true => self.attempt.resume(env),
            false => WorkerLife::new(self.attempt.worker, number, env),
        };
        let old = std::mem::replace(&mut self.attempt, next);
        for (table, stats) in old.stats() {
            let lost = self.lost.entry(table).or_default();
            lost.refused += stats.updates_refused;
            lost.unknown += stats.updates_unknown + stats.updates_pending();
        }
        old.taken_back().for_each(|(table, count)| self.lost.entry(table).or_default().unknown += count);
        let attempt = &mut self.attempt;
        (attempt.steps, attempt.longest_wait, attempt.is_finishing) =
            (old.steps, old.longest_wait, old.is_finishing);
        attempt.promises = old.promises.for_next_attempt();
        self.begin_attempt(env);
    }

    /// Kills one trainer. Its job ends, but its host still delivers what it has handed over.
    pub fn kill_trainer(&mut self, env: &mut Env) {
        if !self.is_closing && !self.trainers.is_empty() {
            env.count("trainers killed", 1);
            let trainer = self.trainers.remove(env.rng.random_range(0..self.trainers.len()));
            trainer.end(self.clock.read(env), &mut self.attempt, env);
            self.attempt.cache.pass_on(env);
            env.wake(self.host(), Duration::ZERO);
        }
    }

    pub fn hang_trainers(&mut self, are_hung: bool, env: &mut Env) {
        self.are_trainers_hung = are_hung;
        env.wake(self.host(), Duration::ZERO);
    }

    pub fn handle(&mut self, input: Input, env: &mut Env) {
        match input {
            _ if self.is_done => return,
            Input::Message(from, Message::Replies(via, replies)) if via.0 > self.last_dead_connection => {
                replies.into_iter().for_each(|reply| self.handle_reply(from, reply, env));
            }
            Input::Message(_, Message::Map(map))
                if map.cluster == self.map.cluster && map.revision > self.map.revision =>
            {
                self.attempt.is_in_later_history |= map.catalog.history.0 > 0;
                self.attempt.cache.group.handle_history(map.catalog.history);
                self.attempt.cache.pass_on(env);
                self.reroute(env, |worker| (worker.map, worker.handed_over) = (map, BTreeSet::new()));
            }
            Input::Disconnected(server) => self.reconnect(env, |it| it == Host::Server(server)),
            Input::Wake => {}
            _ => return,
        }
        self.run(env);
    }

    /// Treats the connections to some servers as broken and made anew.
    pub fn reconnect(&mut self, env: &mut Env, is_broken: impl Fn(Host) -> bool) {
        self.hang_up(env, &is_broken);
        self.relink(env, |_, route| route.is_some_and(&is_broken));
    }

    fn host(&self) -> Host {
        Host::Worker(self.attempt.worker)
    }

    fn handle_reply(&mut self, from: Host, reply: Reply, env: &mut Env) {
        env.trace_at(Trace::Messages, format_args!("{:?} hears {reply:?}", self.host()));
        self.check_reply(&reply, env);
        let outgoing = self.map.outgoing_primary(reply.shard).map(host_of);
        let refused = Some(reply.shard).filter(|_| reply.is_not_primary() && outgoing == Some(from));
        self.attempt.cache.handle_reply(reply, env);
        if let Some(shard) = refused {
            self.reroute(env, |worker| _ = worker.handed_over.insert(shard));
        }
    }

    fn begin_attempt(&mut self, env: &mut Env) {
        self.attempt.open_tables(self.clock.read(env), &self.map.catalog, env);
        let ranks = (0..env.plan.trainers(self.attempt.worker)).map(Rank);
        self.trainers = ranks.map(|rank| Trainer::new(rank, &self.attempt, env)).collect();
        self.trainers.extend(env.plan.has_readers.then(|| Trainer::reader(&self.attempt, env)));
        (self.is_closing, self.is_done) = (false, false);
        self.relink(env, |_, _| true);
        env.wake(self.host(), Duration::ZERO);
    }

    fn end_attempt(&mut self, env: &mut Env) {
        self.hang_up(env, |_| true);
        self.last_dead_connection = self.last_connection;
        let taken_back = self.attempt.taken_back().map(|(_, count)| count).sum();
        env.count("updates taken back for lack of a verdict", taken_back);
        assert!(
            taken_back == 0
                || self.attempt.is_in_later_history
                || (env.plan.objections == Objections::Raised && env.plan.script.is_none()),
            "dropped: {taken_back} updates were accepted, and count nowhere"
        );
        self.reads.clear();
        self.readers.clear();
        for (_, stats) in self.attempt.stats() {
            env.count("rows peeked", stats.rows_peeked);
            env.count("rows without slack", stats.rows_without_slack);
            env.count("rows pushed early", stats.pushed_early);
            env.count("rows evicted", stats.evictions);
            env.count("foreign writes noticed", stats.foreign_writes);
            env.count("updates reported as overtaken", stats.updates_overtaken);
            env.count("unrepeatable events", stats.unrepeatable_events);
            env.count("updates lost", stats.updates_refused + stats.updates_unknown);
        }
    }

    /// Lets the cache's threads and the trainers get as far as they can at this instant.
    fn run(&mut self, env: &mut Env) {
        let (now, mut requests) = (self.clock.read(env), Vec::new());
        for turns in 0.. {
            assert!(turns < MAX_TURNS, "stuck: {:?} is busy for ever", self.host());
            let has_run = self.attempt.cache.take_turns(now, &mut requests, env);
            self.send(std::mem::take(&mut requests), env);
            if !(self.give_a_trainer_its_turn(now, env) || has_run) {
                break;
            }
        }
        if self.trainers.iter().all(|it| it.is_reader) {
            self.trainers.drain(..).for_each(|reader| reader.end(now, &mut self.attempt, env));
            self.attempt.cache.pass_on(env);
            return self.close(env);
        }
        let trainers = self.trainers.iter().filter(|_| !self.are_trainers_hung);
        let turns = trainers.map(|it| it.wakes_at).chain(self.attempt.cache.next_turn());
        let timer = self.attempt.cache.next_timer().map(|timer| self.clock.until(timer, env));
        turns.map(|at| at - env.now).chain(timer).min().inspect(|&delay| env.wake(self.host(), delay));
    }

    fn give_a_trainer_its_turn(&mut self, now: Time, env: &mut Env) -> bool {
        if self.attempt.cache.group.take_news() {
            self.trainers.iter_mut().for_each(|trainer| trainer.handle_news(env));
        }
        if env.all_reduces.take_news(self.attempt.worker) {
            self.trainers.iter_mut().for_each(|trainer| trainer.handle_sum(env));
        }
        let is_due = |it: &Trainer| it.wakes_at <= env.now && !self.are_trainers_hung;
        let Some(i) = self.trainers.iter().position(is_due) else { return false };
        if self.attempt.must_reopen && !self.is_closing {
            self.attempt.open_tables(now, &self.map.catalog, env);
        }
        let (earlier, later) = self.trainers.split_at_mut(i);
        let first_thread = earlier.iter_mut().find(|it| later[0].is_reader && it.has_the_reader());
        later[0].take_turn(now, first_thread, &mut self.attempt, env);
        if self.trainers[i].is_done() {
            self.trainers.remove(i).end(now, &mut self.attempt, env);
        }
        self.attempt.cache.pass_on(env);
        true
    }

    /// Goes on once no trainer is left: first by closing the cache, and then by starting another.
    fn close(&mut self, env: &mut Env) {
        if !std::mem::replace(&mut self.is_closing, true) {
            self.trainers.push(Trainer::closer(&self.attempt, env));
            env.wake(self.host(), Duration::ZERO);
        } else if self.attempt.has_saved && !env.transcript.is_cut {
            self.restart(env);
        } else if self.attempt.is_finishing || env.plan.script.is_some() {
            self.end_attempt(env);
            self.is_done = true;
            // A close that had timed out before the end of the run may have left some in doubt.
            for (table, stats) in self.attempt.stats() {
                self.lost.entry(table).or_default().unknown += stats.updates_pending();
            }
        } else {
            env.count("jobs started again", 1);
            self.restart(env);
        }
    }

    /// Where requests for `shard` go.
    fn route(&self, shard: ShardId) -> Option<Host> {
        let outgoing = self.map.outgoing_primary(shard).filter(|_| !self.handed_over.contains(&shard));
        outgoing.or(self.map.primary(shard)).map(host_of)
    }

    fn routes(&self) -> Vec<Option<Host>> {
        self.map.placements().map(|(shard, _)| self.route(shard)).collect()
    }

    fn reroute(&mut self, env: &mut Env, change: impl FnOnce(&mut Self)) {
        let old = self.routes();
        change(self);
        self.relink(env, |shard, route| route != old[shard.0 as usize]);
        let routes = self.routes();
        self.hang_up(env, |server| !routes.contains(&Some(server)));
    }

    fn relink(&mut self, env: &mut Env, is_changed: impl Fn(ShardId, Option<Host>) -> bool) {
        for (shard, route) in
            (0..).map(ShardId).zip(self.routes()).filter(|&(shard, it)| is_changed(shard, it))
        {
            self.attempt.cache.handle_link(shard, route.is_some(), env);
        }
    }

    fn hang_up(&mut self, env: &mut Env, is_ended: impl Fn(Host) -> bool) {
        for (server, connection) in self.connections.extract_if(.., |&server, _| is_ended(server)) {
            env.connections.close(connection);
            let delay = env.up_to(LONGEST_HANGUP);
            env.schedule(delay, Event::Input(server, Input::Hangup(connection)));
        }
    }

    /// Sends each server what the routes now have there.
    fn send(&mut self, requests: Vec<Request>, env: &mut Env) {
        let mut bursts = BTreeMap::<_, Vec<_>>::new();
        for request in requests {
            self.note_request(&request, env);
            let Some(server) = self.route(request.shard) else { continue };
            let via = *self.connections.entry(server).or_insert_with(|| {
                self.last_connection += CONNECTION_STRIDE;
                env.connections.open(ConnectionId(self.last_connection));
                ConnectionId(self.last_connection)
            });
            if let RequestBody::Read(read) = &request.body {
                env.oracle.ask(via, request.shard, read);
            }
            rules::send(self.attempt.id(), via, &request, env);
            bursts.entry((via, server)).or_default().push(request);
        }
        bursts.into_iter().for_each(|((via, server), burst)| frames::send_requests(via, server, burst, env));
    }

    fn note_request(&mut self, request: &Request, env: &mut Env) {
        env.trace_at(Trace::Messages, format_args!("{:?} asks {request:?}", self.host()));
        match &request.body {
            RequestBody::Push(push, _) => {
                if let (Some(launcher), Some(membership), Some(tag)) =
                    (&mut env.launcher, &self.attempt.membership, &push.tag)
                {
                    launcher.check_part(membership.begun, request.shard, tag);
                }
                env.count("continued parts", push.tag.as_ref().is_some_and(|tag| tag.is_continued).into());
                if let Some(window) = push.tag.as_ref().and_then(|tag| tag.window.as_ref()) {
                    env.count("moves sent", window.moves.count() as u64);
                    env.count("window parts that lack sums", (!window.has_all_sums).into());
                }
                let rows = env.oracle.send(self.attempt.worker, request.shard, push);
                self.attempt.promises.note_push(request.shard, request.history, push, rows);
            }
            RequestBody::Read(read) => {
                self.readers.extend(read.writer.map(|writer| ((request.shard, read.id), writer)));
                let listener = Listener { tables: request.tables.clone(), heard: request.heard };
                self.reads.insert((request.shard, read.id), (env.now, read.clone(), listener));
            }
            RequestBody::Open(_) | RequestBody::Close(_) => {}
        }
    }

    /// Whatever the cache makes of it, a shard's answer must hold all that was acknowledged before the question.
    fn check_reply(&mut self, reply: &Reply, env: &mut Env) {
        let is_fatal = match &reply.body {
            ReplyBody::Refused { refusal: Refusal::Invalid(why), .. } => {
                self.attempt.is_declared_differently(why, env)
            }
            body => {
                matches!(
                    body,
                    ReplyBody::Refused {
                        refusal: Refusal::Full(_) | Refusal::UnknownWriter | Refusal::ShutOut { .. },
                        ..
                    } | ReplyBody::Closed { oversized: Some(_), .. }
                )
            }
        };
        self.attempt.is_in_later_history |=
            matches!(reply.body, ReplyBody::Refused { refusal: Refusal::HistoryChanged, .. });
        self.attempt.may_have_ended |= is_fatal && env.plan.has_rounds();
        let (cache, promises) = (self.attempt.id(), &mut self.attempt.promises);
        let (applied, read) = match reply.body {
            ReplyBody::Acknowledged { writer, applied } | ReplyBody::Closed { writer, applied, .. } => {
                (Some((writer, applied)), None)
            }
            ReplyBody::Rows(ref rows) => {
                // Heartbeats share one id, and each answer counts. Even a second answer to a read acknowledges pushes.
                let key = (reply.shard, rows.id);
                let has_rows = self.reads.get(&key).is_some_and(|it| it.1.rows.count() > 0);
                let read = if has_rows { self.reads.remove(&key) } else { self.reads.get(&key).cloned() };
                (self.readers.get(&key).map(|&writer| (writer, rows.applied)), read)
            }
            _ => (None, None),
        };
        rules::hear(cache, reply, read.as_ref().map(|it| (&it.1, &it.2)), env);
        if let Some((writer, applied)) = applied {
            promises.note_applied(reply.shard, writer, applied);
            rules::hear_applied(cache, reply.shard, writer, applied, env);
        }
        let (ReplyBody::Rows(rows), Some((asked, read, _))) = (&reply.body, read) else { return };
        env.count("reads checked", 1);
        if let (ReadKind::Window { turn, .. }, Some(answer), Some(_)) =
            (read.kind, &rows.window, env.plan.script)
        {
            env.transcript.hot.told.entry((reply.shard, turn.0)).or_insert_with(|| answer.hot.clone());
        }
        env.oracle.check_answer(&read, rows, asked);
    }
}
