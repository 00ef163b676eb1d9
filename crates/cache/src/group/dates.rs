//! Which call dates each update. An update is made when its trainer first calls with it, however long the call is
//! blocked and however often it is repeated. The lanes note where their shards' logs were at that moment.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use embank_rows::{ShardId, TableId};
use embank_wire::Time;

use super::Orders;
use super::by_table::ByTable;
use super::lingering::{Kept, Lingering, Place};
use crate::call::Aside;
use crate::command::{JointStep, Order, Ticket};
use crate::config::{Handle, Rank, Table};

/// A date goes by the ticket of the call for which it was noted.
#[derive(Default)]
pub(super) struct Dates {
    shards: u32,
    trained: ByTable<bool>,
    /// No step that has been taken needs the date of this call, or of a later one.
    first_since_step: Option<Ticket>,
    /// The first date that was noted since gradients were last stepped or discarded. Later calls share it, since too
    /// early a date is safe.
    latest: Option<Ticket>,
    /// The shards for which no call has had updates since. The first that has some dates them.
    undated: Vec<ShardId>,
    /// For each call that waits to be accepted.
    waiting: BTreeMap<Ticket, Ticket>,
    /// For each trainer whose last call has failed, and may be repeated.
    failed: BTreeMap<Rank, Ticket>,
    /// The tables that each trainer has got gradients for since its last call, and the calls that date them.
    announced: BTreeMap<Rank, BTreeMap<Handle, RangeInclusive<Ticket>>>,
    /// The first of those dates since any was taken back. In a job, the step's other tables share it unannounced.
    first_announced: BTreeMap<Rank, Kept>,
    /// For each table with a `ttl` whose gradients a trainer keeps: the calls that date them, and their time. They
    /// outlast steps of other tables, as when two optimizers take turns.
    kept: BTreeMap<(Rank, Handle), Kept>,
    /// The same for gradients that have missed their step, by their trainer's number, with their tables. No step inherits
    /// them unasked.
    aside: BTreeMap<(Rank, u64), (Kept, Vec<Handle>)>,
    /// Those of both kinds that are older than `shortest_ttl`.
    lingering: Lingering,
    ids: BTreeMap<Handle, TableId>,
    /// Each table's `ttl`, as it was first opened or as a shard has last told.
    ttls: BTreeMap<Handle, Option<Duration>>,
    /// Among the trained tables. They share a watermark, so a gradient that is never stepped holds all back for so long.
    shortest_ttl: Option<Duration>,
    /// The earliest among what is handed over of the next step.
    handed_over: Option<Ticket>,
}

impl Dates {
    pub fn new(shards: u32) -> Self {
        Self { shards, ..Self::default() }
    }

    /// Dates a `call` that has gradients for these `tables`, on the shards that it `touches`.
    pub fn begin<'a>(
        &mut self,
        at: Time,
        rank: Rank,
        call: Ticket,
        tables: impl Iterator<Item = &'a Table> + Clone,
        touches: impl Fn(ShardId) -> bool,
        out: &mut Orders,
    ) {
        let announced = self.announced.remove(&rank).unwrap_or_default().into_values();
        let kept = tables.clone().filter_map(|table| Some(self.kept.remove(&(rank, table.handle))?.0));
        let inherited = announced.chain(kept).map(|it| *it.start()).chain(self.failed.remove(&rank)).min();
        let latest = self.note(at, call, tables.clone(), touches, out);
        let date = inherited.unwrap_or(latest);
        self.waiting.insert(call, date);
        tables.for_each(|table| self.lingering.note_call(rank, table.handle, date));
    }

    /// Has the lanes note a date for a `call` where it cannot share the latest, and returns that.
    fn note<'a>(
        &mut self,
        at: Time,
        call: Ticket,
        tables: impl Iterator<Item = &'a Table>,
        touches: impl Fn(ShardId) -> bool,
        out: &mut Orders,
    ) -> Ticket {
        self.first_since_step.get_or_insert(call);
        let mut new = Vec::new();
        for table in tables {
            if !std::mem::replace(&mut self.trained[table.handle], true) {
                new.push(table.handle);
            }
        }
        if !new.is_empty() {
            self.find_shortest_ttl();
            out.send(Order::Train(new));
        }
        let latest = *self.latest.get_or_insert(call);
        if latest == call {
            self.undated.splice(.., (0..self.shards).map(ShardId));
        }
        let count = self.undated.len();
        self.undated.retain(|&shard| !touches(shard));
        if latest == call || self.undated.len() < count {
            out.send(Order::Date { call, at, except: self.undated.clone() });
        }
        latest
    }

    /// Gives a trainer's next step this date. Any shard may get some of its rows.
    pub fn date_next_step(&mut self, at: Time, rank: Rank, tables: &[&Table], out: &mut Orders) {
        let call = out.ticket();
        let calls = self.note(at, call, tables.iter().copied(), |_| true, out)..=call;
        let announced = self.announced.entry(rank).or_default();
        if announced.is_empty() || !self.first_announced.contains_key(&rank) {
            self.first_announced.insert(rank, (calls.clone(), at));
        }
        for table in tables {
            announced.entry(table.handle).or_insert(calls.clone());
            if self.ttls[&table.handle].is_some() {
                self.kept.entry((rank, table.handle)).or_insert((calls.clone(), at));
            }
        }
    }

    /// Has a trainer's gradients for these `tables` keep the date of its next step beyond that step.
    pub fn keep(&mut self, rank: Rank, tables: &[Handle]) {
        for &table in tables {
            if let Some(date) = self.date_of(rank, table).cloned() {
                self.kept.insert((rank, table), date);
            }
        }
    }

    /// That of the gradients which a trainer has for a `table`, if that has a `ttl`.
    fn date_of(&self, rank: Rank, table: Handle) -> Option<&Kept> {
        let is_announced = self.announced.get(&rank).is_some_and(|it| !it.is_empty());
        let may_expire = self.ttls.get(&table).is_some_and(Option::is_some);
        self.kept
            .get(&(rank, table))
            .or(self.first_announced.get(&rank).filter(|_| is_announced && may_expire))
    }

    /// Takes the dates back for the `tables` whose gradients the trainer has discarded.
    pub fn discard(&mut self, rank: Rank, tables: &[Handle], out: &mut Orders) {
        self.first_announced.remove(&rank);
        let announced = self.announced.entry(rank).or_default();
        for &table in tables {
            announced.remove(&table);
            self.kept.remove(&(rank, table));
            self.lingering.remove(rank, Place::Unstepped, table);
            self.lingering.remove(rank, Place::Back, table);
        }
        self.latest = None;
        if let Some(first) = self.first_since_step {
            let calls = first..self.first_unfinished(out);
            out.send(Order::Undate { calls, kept_calls: self.kept_calls() });
        }
    }

    pub fn handle_aside(&mut self, now: Time, rank: Rank, tables: &[Handle], number: u64, news: Aside) {
        let place = Place::Aside(number);
        match news {
            Aside::Kept => {
                let dates = tables.iter().filter_map(|&table| self.date_of(rank, table));
                if let Some(date) = dates.min_by_key(|(calls, _)| calls.start()) {
                    self.aside.insert((rank, number), (date.clone(), tables.to_vec()));
                }
                for &table in tables {
                    if let Some(date) = self.lingering.get(rank, Place::Unstepped, table) {
                        self.lingering.add(rank, place, table, date);
                    }
                }
            }
            Aside::PutBack | Aside::MayBeBack => {
                for &table in tables {
                    let ttl = self.ttls.get(&table).copied().flatten();
                    let is_inherited = |(_, at): &Kept| news == Aside::PutBack || Some(now - *at) < ttl;
                    if let Some(date) = self.lingering.get(rank, place, table).filter(is_inherited) {
                        self.lingering.add(rank, Place::Back, table, date);
                    }
                    let shared = self.aside.get(&(rank, number)).map(|(date, _)| date);
                    let Some((calls, _)) = shared.filter(|date| is_inherited(date)) else { continue };
                    let announced =
                        self.announced.entry(rank).or_default().entry(table).or_insert(calls.clone());
                    if calls.start() < announced.start() {
                        *announced = calls.clone();
                    }
                }
            }
            Aside::Dropped => {
                self.aside.remove(&(rank, number));
                tables.iter().for_each(|&table| self.lingering.remove(rank, place, table));
            }
        }
    }

    pub fn open(&mut self, table: &Table) {
        self.ids.insert(table.handle, table.info.id);
        self.ttls.entry(table.handle).or_insert(table.info.retention.time_to_live());
    }

    pub fn handle_ttl(&mut self, table: Handle, ttl: Option<Duration>) {
        self.ttls.insert(table, ttl);
        self.find_shortest_ttl();
    }

    fn find_shortest_ttl(&mut self) {
        self.shortest_ttl = self.ttls.iter().filter(|it| self.trained[*it.0]).filter_map(|it| *it.1).min();
    }

    pub fn accept(&mut self, call: Ticket) {
        self.handed_over = self.handed_over.into_iter().chain(self.waiting.remove(&call)).min();
    }

    /// Ends a call. Unless it was accepted, the trainer's next one takes over its date.
    pub fn end(&mut self, rank: Rank, call: Ticket) {
        if let Some(date) = self.waiting.remove(&call) {
            self.failed.entry(rank).and_modify(|earlier| *earlier = date.min(*earlier)).or_insert(date);
        }
    }

    /// Gives the `step` that is taken `now` its calls.
    pub fn take_step(&mut self, now: Time, step: &mut JointStep, out: &mut Orders) {
        (self.latest, self.first_since_step) = (None, None);
        step.calls = self.handed_over.take().expect("a step has a call")..self.first_unfinished(out);
        let is_old = |(_, at): &Kept| self.shortest_ttl.is_none_or(|ttl| now - *at >= ttl);
        for ((rank, table), date) in self.kept.extract_if(.., |_, date| is_old(date)) {
            self.lingering.add(rank, Place::Unstepped, table, date);
        }
        for ((rank, number), (date, tables)) in self.aside.extract_if(.., |_, (date, _)| is_old(date)) {
            tables
                .into_iter()
                .for_each(|table| self.lingering.add(rank, Place::Aside(number), table, date.clone()));
        }
        step.kept_calls = self.kept_calls();
        self.lingering.take_step(now, step, |table| Some((*self.ids.get(&table)?, self.ttls[&table]?)));
    }

    fn first_unfinished(&self, out: &mut Orders) -> Ticket {
        let unfinished = self.waiting.values().chain(self.failed.values()).chain(&self.handed_over);
        unfinished.min().copied().unwrap_or_else(|| out.ticket())
    }

    fn kept_calls(&self) -> Vec<RangeInclusive<Ticket>> {
        let announced = self.announced.values().flat_map(BTreeMap::values);
        let kept =
            self.kept.values().chain(self.aside.values().map(|(date, _)| date)).map(|(calls, _)| calls);
        let mut calls = Vec::from_iter(kept.chain(announced).cloned());
        calls.dedup();
        calls
    }
}
