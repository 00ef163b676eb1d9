//! Which call dates each update, unless [its lookup](super::lookup_dates) gives it an earlier date. That is its trainer's
//! first call with it, however long the call is blocked and however often it is repeated. The lanes note where their
//! shards' logs were at that moment.

use std::collections::BTreeMap;

use embank_rows::ShardId;
use embank_wire::Time;

use super::Orders;
use crate::command::{Calls, Order, Ticket};
use crate::config::Rank;

/// The dates that are in use. Each is known by the ticket of the trainer's call for which it was noted.
#[derive(Default)]
pub(super) struct Dates {
    shards: u32,
    /// The first date that was noted since the last step. Later calls share it, since too early a date is safe.
    latest: Option<Ticket>,
    /// The shards for which no call has had updates since. The first that has some dates them.
    undated: Vec<ShardId>,
    /// For each call that waits to be accepted.
    waiting: BTreeMap<Ticket, Ticket>,
    /// For each trainer whose next call takes over an earlier one's date.
    inherited: BTreeMap<Rank, Ticket>,
    /// The earliest among what is handed over of the next step.
    handed_over: Option<Ticket>,
    /// The same for each shard, among the calls with updates for it. A call that has waited for the last step to be taken
    /// shares that step's date, and must not pass it on to other trainers' updates elsewhere.
    by_shard: Vec<Option<Ticket>>,
}

impl Dates {
    pub fn new(shards: u32) -> Self {
        Self { shards, by_shard: vec![None; shards as usize], ..Self::default() }
    }

    /// Dates a `call` with gradients, on the shards that it `touches`.
    pub fn begin(
        &mut self,
        at: Time,
        rank: Rank,
        call: Ticket,
        touches: impl Fn(ShardId) -> bool,
        out: &mut Orders,
    ) {
        let latest = *self.latest.get_or_insert(call);
        if latest == call {
            self.undated.splice(.., (0..self.shards).map(ShardId));
        }
        let count = self.undated.len();
        self.undated.retain(|&shard| !touches(shard));
        if latest == call || self.undated.len() < count {
            out.send(Order::Date { call, at, except: self.undated.clone() });
        }
        self.waiting.insert(call, self.inherited.remove(&rank).unwrap_or(latest));
    }

    /// Gives a trainer's next step this date. Any shard may get some of its rows.
    pub fn date_next_step(&mut self, at: Time, rank: Rank, out: &mut Orders) {
        let call = out.ticket();
        self.begin(at, rank, call, |_| true, out);
        self.end(rank, call);
    }

    /// Makes a `call` part of the next step, which it dates on the shards that it `touches`.
    pub fn accept(&mut self, call: Ticket, touches: impl Fn(ShardId) -> bool) {
        let Some(date) = self.waiting.remove(&call) else { return };
        self.handed_over = self.handed_over.into_iter().chain([date]).min();
        for (shard, earliest) in (0..).map(ShardId).zip(&mut self.by_shard) {
            if earliest.is_none_or(|earliest| date < earliest) && touches(shard) {
                *earliest = Some(date);
            }
        }
    }

    /// Ends a call. Unless it was accepted, the trainer's next one takes over its date.
    pub fn end(&mut self, rank: Rank, call: Ticket) {
        if let Some(date) = self.waiting.remove(&call) {
            self.inherited.entry(rank).and_modify(|earlier| *earlier = date.min(*earlier)).or_insert(date);
        }
    }

    /// The [calls](crate::command::JointStep::calls) of the step that is taken now.
    pub fn take_step(&mut self, out: &mut Orders) -> Calls {
        self.latest = None;
        let unfinished = self.waiting.values().chain(self.inherited.values()).min().copied();
        let first = self.handed_over.take().expect("a step has a call");
        let dates = (0..).map(ShardId).zip(&mut self.by_shard);
        let later =
            dates.filter_map(|(shard, date)| Some((shard, date.take().filter(|&date| date > first)?)));
        Calls { all: first..unfinished.unwrap_or_else(|| out.ticket()), later: later.collect() }
    }
}
