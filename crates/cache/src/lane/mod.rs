//! A lane: the rows of some servers' shards, of all of a host's tables, and the conversation with those shards.
//!
//! A lane has one [directory] of rows, one pool of [floats](values) for each width, one list of [tables] and one heap of
//! timers. A [shard] keeps its conversation and the lists of its rows in a step. The [policy] says what a step does with each
//! row, and loops over such lists then do it. Nothing looks at a shard or a table that has no news.

mod answers;
mod asking;
mod blocks;
mod cohorts;
mod common;
mod directory;
mod encoding;
mod joint;
mod lookups;
mod orders;
mod planted_bugs;
mod policy;
mod reports;
mod schedule;
mod shard;
mod spare;
mod tables;
mod values;
mod writing;

use std::collections::VecDeque;
use std::sync::Arc;

use embank_planted::planted;
use embank_rows::ShardId;
use embank_wire::{ClusterId, Reply, Request, Time};

use self::cohorts::Cohorts;
use self::common::Common;
use self::schedule::Schedule;
use self::shard::{Chore, Shard, Step};
use crate::command::{Command, Event, Order, Report};
use crate::config::HostConfig;

/// [`Lane::advance`] stops once it has so many bytes of rows to send, so that servers can work while it encodes more.
const SENDS_AT_BYTES: usize = 16 << 10;

/// Lanes share no rows, so each can have a thread of its own. No result depends on how the shards are dealt out to them.
///
/// A driver feeds it through the `handle_*` methods. After each burst of them, and at [`Self::next_timer`], it calls
/// [`Self::advance`] and then [`Self::do_a_chore`], each until it returns false. It passes on the requests and events.
pub struct Lane {
    common: Common,
    shards: Vec<Shard>,
    /// For each of the cluster's shards, its place among those if it is this lane's.
    places: Vec<Option<u32>>,
    schedule: Schedule,
    /// The shard that had the last turn.
    last_place: usize,
    cohorts: Cohorts,
    /// The orders that wait for the step under way to be finished on all shards.
    orders: VecDeque<Arc<Order>>,
    step: Option<Arc<Step>>,
    /// The number of a job's next step, and whether the job has ended before it.
    next_step: u64,
    has_left: bool,
    /// Whether the shards have been woken to take in the verdict on that step.
    has_told_verdict: bool,
    /// Whether a shard may have a flush with rows left to send.
    has_unsent_flush: bool,
}

impl Lane {
    /// The lane that owns these `shards` of a `cluster`, none of which is connected yet. It takes them in this order, so those
    /// of one server should be together.
    pub fn new(config: &HostConfig, cluster: ClusterId, shards: impl IntoIterator<Item = ShardId>) -> Self {
        let (ids, mut places) = (Vec::from_iter(shards), vec![None; config.shards as usize]);
        (0..).zip(&ids).for_each(|(place, id)| places[id.0 as usize] = Some(place));
        Self {
            common: Common::new(config, cluster, &ids),
            shards: ids.iter().map(|&id| Shard::new(id, config)).collect(),
            places,
            schedule: Schedule::new(ids.len()),
            last_place: 0,
            cohorts: Cohorts::default(),
            orders: VecDeque::new(),
            step: None,
            next_step: config.first_step(),
            has_left: false,
            has_told_verdict: false,
            has_unsent_flush: false,
        }
    }

    /// Takes a reply that has come on the shard's current connection.
    pub fn handle_reply(&mut self, now: Time, reply: Reply) {
        if let Some(place) = self.place_of(reply.shard) {
            self.common.now = now;
            self.prefetch_from(place);
            self.shards[place].handle_reply(&mut self.common, reply);
            self.schedule.wake(place);
        }
    }

    /// Notes that a shard has a new connection, or none. All that is unanswered is sent again.
    pub fn handle_link(&mut self, id: ShardId, is_connected: bool) {
        if self.common.config.job.is_some() && self.place_of(id).is_some() {
            self.common.reports.add(id, Report::Link(is_connected));
        }
        self.handle_handover(id, is_connected);
    }

    /// The same if its primary has handed it over. No server was down, so a wait for a missing host goes on counting.
    pub fn handle_handover(&mut self, id: ShardId, is_connected: bool) {
        let Some(place) = self.place_of(id) else { return };
        let shard = &mut self.shards[place];
        planted!(Bug::FailoverForgetsCopies, shard.spoiled.extend(self.common.tables.handles()));
        shard.stream.handle_link(is_connected);
        shard.has_untried_link = is_connected && self.common.config.job.is_some();
        self.schedule.wake(place);
    }

    /// Notes that a shard's connection is still carrying requests or answers, so that they are not taken for lost.
    pub fn handle_slow_link(&mut self, now: Time, shard: ShardId) {
        if let Some(place) = self.place_of(shard) {
            self.shards[place].stream.handle_slow_link(now);
        }
    }

    /// Takes all the commands that the group has given out together.
    pub fn handle_commands(&mut self, now: Time, commands: &[Command]) {
        self.common.now = now;
        commands.iter().for_each(|Command(order)| self.handle_order(order));
    }

    /// Does some of what trainers may be waiting for, and returns whether there was anything to look at.
    ///
    /// All shards that can begin a step do so before any serves a lookup, and the call returns in between, so that their
    /// requests are on their way meanwhile.
    pub fn advance(&mut self, now: Time) -> bool {
        self.common.now = now;
        let has_orders = self.carry_out_orders();
        self.schedule.wake_those_due(now, &self.shards);
        if !self.has_told_verdict && self.step.as_ref().is_some_and(|step| step.joint.verdict().is_some()) {
            self.has_told_verdict = true;
            self.schedule.wake_all();
        }
        let (mut has_worked, mut bytes, mut counted) = (has_orders, 0, self.common.requests.len());
        let mut has_begun = false;
        while bytes < SENDS_AT_BYTES {
            if let Some(place) = self.schedule.next_woken() {
                self.prefetch_from(place);
                self.shards[place].heed_verdict(&mut self.common);
                self.leave_if_due(place);
                let shard = &mut self.shards[place];
                if shard.begin_step(&mut self.common) {
                    shard.poll_requests(&mut self.common);
                    has_begun = true;
                }
                self.schedule.defer(place);
            } else if let Some(place) = (!has_begun).then(|| self.schedule.next_deferred()).flatten() {
                self.advance_shard(place);
            } else {
                break;
            }
            has_worked = true;
            bytes += self.common.requests[counted..].iter().map(|it| it.0.body.row_bytes()).sum::<usize>();
            counted = self.common.requests.len();
        }
        has_worked
    }

    /// Does one shard's work that no trainer waits for, and returns whether there was any: the second half of its step, or
    /// else preparing the next.
    ///
    /// Pass the events on after every call, and hand in whatever has arrived before the next. Then no trainer waits
    /// behind more than one shard's bulk work.
    pub fn do_a_chore(&mut self, now: Time) -> bool {
        self.common.now = now;
        if let Some(place) = self.schedule.next_with_chore() {
            self.prefetch_from(place);
            self.shards[place].heed_verdict(&mut self.common);
            self.leave_if_due(place);
            let shard = &mut self.shards[place];
            match shard.chore(&self.common) {
                Some(Chore::Finish) => shard.finish_step(&mut self.common),
                Some(Chore::Prepare) => shard.prepare(&mut self.common),
                None => {}
            }
            self.leave_if_due(place);
            self.advance_shard(place);
            self.pack_if_wasteful();
            return true;
        }
        false
    }

    /// Hands over the requests to send, each with whether it is a retry. Only connected shards have any.
    pub fn take_requests(&mut self) -> impl Iterator<Item = (Request, bool)> {
        self.common.requests.drain(..)
    }

    /// What the group must be told, in order.
    pub fn take_events(&mut self) -> Vec<Event> {
        self.common.reports.take()
    }

    /// When to call [`Self::advance`] if nothing arrives.
    pub fn next_timer(&self) -> Option<Time> {
        let has_orders =
            self.common.unfinished_shards == 0 && (self.step.is_some() || !self.orders.is_empty());
        if has_orders { Some(Time::default()) } else { self.schedule.next_timer() }
    }

    /// Panics if it contradicts itself. It looks at every row, so it is for tests and simulations.
    pub fn check_invariants(&self) {
        self.shards.iter().for_each(|shard| shard.check_invariants(&self.common));
        let (entries, loose) =
            (self.common.directory.entries(), self.shards.iter().map(Shard::count_loose_buffers));
        let (copies, held) = loose.fold((0, 0), |all, own| (all.0 + own.0, all.1 + own.1));
        let in_entries = entries.iter().filter(|entry| entry.copy.exists()).count();
        assert_eq!(self.common.copies.count(), in_entries + copies, "no copy is lost");
        let in_entries = entries.iter().filter(|entry| entry.held.exists()).count();
        assert_eq!(self.common.held.count(), in_entries + held, "no buffer is lost");
    }

    fn place_of(&self, shard: ShardId) -> Option<usize> {
        self.places.get(shard.0 as usize).copied().flatten().map(|place| place as usize)
    }

    /// Shards mostly have their turns in order, so the next ones are asked for too.
    fn prefetch_from(&mut self, place: usize) {
        let last = std::mem::replace(&mut self.last_place, place);
        if last == place {
            return;
        }
        let follows = last + 1 == place;
        self.shards[place..].iter().take(3).skip(if follows { 2 } else { 0 }).for_each(Shard::prefetch_self);
        self.shards[place..].iter().take(2).skip(follows.into()).for_each(Shard::prefetch_lists);
    }

    fn advance_shard(&mut self, place: usize) {
        let shard = &mut self.shards[place];
        shard.advance(&mut self.common);
        self.schedule.note(place, shard.chore(&self.common), &self.shards);
    }

    fn leave_if_due(&mut self, place: usize) {
        let shard = &mut self.shards[place];
        // With a regroup to come, it is the term that has yet to begin which is being left.
        if shard.leaves_at.is_some()
            && !self.orders.iter().any(|order| matches!(**order, Order::Regroup { .. }))
        {
            let mut before_leaving = self.orders.iter().take_while(|order| !matches!(***order, Order::Leave));
            let has_step_to_come =
                !self.has_left && before_leaving.any(|order| matches!(**order, Order::Step(_)));
            shard.leave_if_due(&mut self.common, has_step_to_come);
        }
    }

    /// Frees the memory that rows of one width have left and those of another cannot use.
    fn pack_if_wasteful(&mut self) {
        let Common { directory, copies, held, .. } = &mut self.common;
        if held.is_wasteful() {
            let loose = self.shards.iter_mut().flat_map(|shard| shard.loose_buffers().1);
            held.pack(directory.entries_mut().iter_mut().map(|entry| &mut entry.held).chain(loose));
        }
        if copies.is_wasteful() {
            let loose = self.shards.iter_mut().flat_map(|shard| shard.loose_buffers().0);
            copies.pack(directory.entries_mut().iter_mut().map(|entry| &mut entry.copy).chain(loose));
        }
    }
}
