//! The real cache, driven as a client drives it, except that chance takes the place of the operating system's scheduler.
//!
//! The shards are dealt at random to some lanes. Each lane takes its mail, and has its events passed on, after
//! delays of its own. Only the order within one queue is kept.

use std::collections::VecDeque;
use std::sync::Arc;

use embank_cache::{Command, Event, Group, HostConfig, Lane};
use embank_rows::ShardId;
use embank_wire::{Reply, Request, Time};
use rand::Rng;

use crate::env::Env;

pub(crate) struct Cache {
    pub group: Group,
    threads: Vec<Thread>,
    /// For each shard, its thread.
    owners: Vec<usize>,
}

struct Thread {
    lane: Lane,
    inbox: VecDeque<Mail>,
    /// The true time at which it next runs, if it has work.
    runs_at: Option<Time>,
    /// What it has reported, with the true time at which the group hears of it.
    events: VecDeque<(Time, Vec<Event>)>,
}

enum Mail {
    Commands(Arc<[Command]>),
    Reply(Reply),
    Link(ShardId, bool),
}

impl Cache {
    pub fn new(config: &HostConfig, env: &mut Env) -> Self {
        let count = env.rng.random_range(1..=config.shards as usize);
        let owners = Vec::from_iter((0..config.shards).map(|_| env.rng.random_range(0..count)));
        let threads = (0..count).map(|thread| {
            let shards = (0..config.shards).filter(|&shard| owners[shard as usize] == thread);
            let mut lane = Lane::new(config, env.cluster(), shards.map(ShardId));
            lane.make_all_rows_ahead();
            Thread { lane, inbox: VecDeque::new(), runs_at: None, events: VecDeque::new() }
        });
        Self { group: Group::new(config.clone()), threads: threads.collect(), owners }
    }

    pub fn handle_reply(&mut self, reply: Reply, env: &mut Env) {
        self.threads[self.owners[reply.shard.0 as usize]].post(Mail::Reply(reply), env);
    }

    pub fn handle_link(&mut self, shard: ShardId, is_connected: bool, env: &mut Env) {
        self.threads[self.owners[shard.0 as usize]].post(Mail::Link(shard, is_connected), env);
    }

    /// Sends the group's commands off. Call it after anything that the group has handled.
    pub fn pass_on(&mut self, env: &mut Env) {
        let commands = Arc::<[_]>::from(self.group.take_commands());
        if !commands.is_empty() {
            self.threads.iter_mut().for_each(|thread| thread.post(Mail::Commands(commands.clone()), env));
        }
    }

    /// Gives each thread that is due one turn, and returns whether any was. The host's clock reads `now`.
    pub fn take_turns(&mut self, now: Time, requests: &mut Vec<Request>, env: &mut Env) -> bool {
        let mut has_run = false;
        for i in 0..self.threads.len() {
            has_run |= self.threads[i].take_turn(now, requests, env);
            if let Some((_, events)) = self.threads[i].events.pop_front_if(|(at, _)| *at <= env.now) {
                events.into_iter().for_each(|event| self.group.handle_event(now, event));
                self.pass_on(env);
                has_run = true;
            }
        }
        has_run
    }

    /// The true time at which a thread that has been delayed goes on.
    pub fn next_turn(&self) -> Option<Time> {
        let turns = |it: &Thread| it.runs_at.into_iter().chain(it.events.front().map(|(at, _)| *at));
        self.threads.iter().flat_map(turns).min()
    }

    /// When, on the host's clock, an idle thread has to wake.
    pub fn next_timer(&self) -> Option<Time> {
        self.threads.iter().filter(|it| it.runs_at.is_none()).filter_map(|it| it.lane.next_timer()).min()
    }
}

impl Thread {
    fn post(&mut self, mail: Mail, env: &mut Env) {
        self.inbox.push_back(mail);
        self.runs_at.get_or_insert_with(|| env.after_scheduling());
    }

    fn take_turn(&mut self, now: Time, requests: &mut Vec<Request>, env: &mut Env) -> bool {
        let is_timer_due = || self.lane.next_timer().is_some_and(|at| at <= now);
        if !self.runs_at.map_or_else(is_timer_due, |at| at <= env.now) {
            return false;
        }
        // The rest of the mail may as well have come a moment later.
        let count = if env.chance(0.3) { self.inbox.len().min(1) } else { self.inbox.len() };
        for mail in self.inbox.drain(..count) {
            match mail {
                Mail::Commands(commands) => self.lane.handle_commands(now, &commands),
                Mail::Reply(reply) => self.lane.handle_reply(now, reply),
                Mail::Link(shard, is_connected) => self.lane.handle_link(shard, is_connected),
            }
        }
        if self.lane.advance(now) {
            self.report(requests, env);
        }
        let has_done_chore = self.lane.do_a_chore(now);
        if has_done_chore {
            self.report(requests, env);
        }
        self.lane.check_invariants();
        self.runs_at = (has_done_chore || !self.inbox.is_empty()).then(|| env.after_scheduling());
        true
    }

    fn report(&mut self, requests: &mut Vec<Request>, env: &mut Env) {
        requests.extend(self.lane.take_requests().map(|(request, _)| request));
        env.count("last parts made ahead", self.lane.take_rows_ahead().is_some().into());
        let events = self.lane.take_events();
        if !events.is_empty() {
            self.events.push_back((env.after_scheduling(), events));
        }
    }
}
