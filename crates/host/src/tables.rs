//! All of a host's tables, and which of them need attention.
//!
//! A model may have a thousand tables and look them up one by one, so no call walks over all of them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Index, IndexMut};
use std::sync::Arc;
use std::time::Duration;

use embank_cache::{CacheConfig, share_bytes};
use embank_rows::ShardId;
use embank_wire::{Error, History, Reply, ReplyBody, RequestBody, Target, Time};

use crate::partitions::{NUMBERS_A_TABLE, Partitions, Recipe};
use crate::right_of_way::RightOfWay;
use crate::table::Table;
use crate::threads::{Spread, Threads};
use crate::{Handle, TrainerId};

/// How often the memory is divided anew among the caches.
const SHARE_INTERVAL: Duration = Duration::from_millis(200);

pub(crate) struct Tables {
    /// By handle. A table that has been freed keeps its place and its counts.
    all: Vec<Table>,
    pub threads: Arc<Threads>,
    /// For each shard, whether it can be reached.
    connected: Vec<bool>,
    /// Those that have been changed since they were last asked for their requests and timers.
    touched: BTreeSet<Handle>,
    /// Those with replies to handle, and about how many rows these hold.
    answered: (BTreeSet<Handle>, usize),
    timers: BTreeSet<(Time, Handle)>,
    timer_of: BTreeMap<Handle, Time>,
    right_of_way: RightOfWay,
    /// The memory for all of them, and when it is next divided if any is in use.
    bytes: u64,
    share_at: Time,
}

impl Tables {
    pub fn new(shards: u32, config: &CacheConfig, threads: Arc<Threads>) -> Self {
        let (all, touched, answered, timers, timer_of) = Default::default();
        Self {
            all,
            threads,
            connected: vec![false; shards as usize],
            touched,
            answered,
            timers,
            timer_of,
            right_of_way: RightOfWay::new(config.flush_interval),
            bytes: config.bytes,
            share_at: Time(0),
        }
    }

    /// Finds the table that is cached just like this, or else makes its cache.
    pub fn open(&mut self, recipe: Recipe, history: History) -> Result<Handle, Error> {
        let is_alike = |it: &Table| {
            (&it.partitions.recipe.table, it.history) == (&recipe.table, history)
                && it.check_readable().is_ok()
        };
        let i = self.all.iter().position(is_alike).unwrap_or(self.all.len());
        if i == self.all.len() {
            let recipe = Recipe { seed: recipe.seed.wrapping_add(i as u64), ..recipe };
            self.all.push(Table::new(history, Partitions::new(recipe, &self.connected)?));
            self.share_at = Time(0);
        }
        Ok(Handle(i as u32))
    }

    pub fn iter(&self) -> impl Iterator<Item = &Table> {
        self.all.iter()
    }

    pub fn handles(&self) -> impl Iterator<Item = Handle> + use<> {
        (0..self.all.len() as u32).map(Handle)
    }

    /// Any table that the host has opened.
    pub fn get(&mut self, handle: Handle) -> Result<&mut Table, Error> {
        self.all.get_mut(handle.0 as usize).ok_or(Error::Closed)
    }

    /// A table that the trainer has open.
    pub fn of(&mut self, trainer: TrainerId, handle: Handle) -> Result<&mut Table, Error> {
        self.get(handle)?.accounts.get(trainer)?;
        Ok(&mut self[handle])
    }

    /// Notes that a trainer is about to give the table a batch of so many `rows`. The first one divides it.
    pub fn begin_use(&mut self, handle: Handle, rows: usize) {
        let table = &mut self.all[handle.0 as usize];
        if !std::mem::replace(&mut table.is_in_use, true) && table.reads == 0 {
            table.partitions.divide(rows * table.accounts.trainers(), &self.threads, &self.connected);
            if table.partitions.all.len() > 1 {
                self.share_at = Time(0);
            }
        }
    }

    /// Does `work` on each of the tables, which are in ascending order, and which have so many `rows` in all.
    pub fn each<T: Send, R: Send>(
        &mut self,
        tables: impl IntoIterator<Item = (Handle, T)>,
        rows: usize,
        work: impl Fn(&mut Table, T, Spread) -> R + Sync + Send,
    ) -> Vec<R> {
        let (mut rest, mut next) = (self.all.iter_mut(), 0);
        let chosen = Vec::from_iter(tables.into_iter().map(|(handle, item)| {
            self.touched.insert(handle);
            let skipped = handle.0 - std::mem::replace(&mut next, handle.0 + 1);
            (rest.nth(skipped as usize).expect("the table exists"), item)
        }));
        self.threads.run(rows, |spread| spread.map(chosen, |(table, item)| work(table, item, spread)))
    }

    pub fn shards(&self) -> u32 {
        self.connected.len() as u32
    }

    pub fn set_connected(&mut self, shard: ShardId, is_connected: bool) {
        self.connected[shard.0 as usize] = is_connected;
        for handle in self.handles() {
            for cache in self[handle].partitions.caches() {
                cache.handle_reset(shard);
                if is_connected {
                    cache.handle_connected(shard);
                }
            }
        }
    }

    pub fn queue_reply(&mut self, Reply { target, body }: Reply) {
        let handle = Handle(target.handle / NUMBERS_A_TABLE);
        if let Some(table) = self.all.get_mut(handle.0 as usize) {
            self.answered.0.insert(handle);
            if let ReplyBody::Rows(rows) = &body {
                self.answered.1 += rows.rows.bytes() / (16 + table.partitions.recipe.table.spec.dim);
            }
            table.partitions.queue_reply(target.handle % NUMBERS_A_TABLE, target.shard, body);
        }
    }

    /// Handles the queued replies. Says whether there were any, and whether they ended a lookup.
    pub fn handle_replies(&mut self, now: Time) -> (bool, bool) {
        let (answered, rows) = std::mem::take(&mut self.answered);
        let rows = rows + answered.iter().map(|&it| self[it].lookups.rows_being_served()).sum::<usize>();
        let ended = self.each(answered.into_iter().map(|it| (it, ())), rows, |table, (), spread| {
            table.partitions.handle_replies(now, spread);
            table.advance(now, spread)
        });
        (!ended.is_empty(), ended.contains(&true))
    }

    /// Moves on the lookups of the tables that calls have changed, and says whether any has ended. One that
    /// relied on the reads of a call that was cancelled would otherwise wait for a reply that never comes.
    pub fn advance_touched(&mut self, now: Time) -> bool {
        let serving = self.touched.iter().filter(|&&it| self[it].lookups.rows_being_served() > 0);
        let serving = Vec::from_iter(serving.map(|&handle| (handle, ())));
        self.each(serving, 0, |table, (), spread| table.advance(now, spread)).contains(&true)
    }

    /// Whether late reads are about to be sent ahead of everything else.
    pub fn has_late_reads_to_send_first(&self) -> bool {
        RightOfWay::is_wanted(&self.all, &self.touched)
    }

    /// Runs the timers that are due, and hands every request to `send`.
    pub fn poll_requests(&mut self, now: Time, mut send: impl FnMut(Target, History, RequestBody)) {
        if !self.touched.is_empty() && self.share_at <= now {
            self.share_at = now + SHARE_INTERVAL;
            self.touched.extend(self.handles());
            share_bytes(
                self.bytes,
                &mut Vec::from_iter(self.all.iter_mut().flat_map(|it| it.partitions.caches())),
            );
        }
        self.touched.extend(self.timers.iter().take_while(|it| it.0 <= now).map(|it| it.1));
        for &scope in self.right_of_way.scopes(now, &self.all, &mut self.touched) {
            for handle in &self.touched {
                let Table { partitions, history, .. } = &mut self.all[handle.0 as usize];
                let table = partitions.recipe.table.id;
                partitions.caches().for_each(|cache| cache.handle_timer(now));
                partitions.poll_requests(now, scope, |number, shard, request| {
                    send(
                        Target { shard, table, handle: handle.0 * NUMBERS_A_TABLE + number },
                        *history,
                        request,
                    );
                });
            }
        }
        for handle in std::mem::take(&mut self.touched) {
            let partitions = &mut self.all[handle.0 as usize].partitions;
            if let Some(timer) = self.timer_of.remove(&handle) {
                self.timers.remove(&(timer, handle));
            }
            if let Some(timer) = partitions.caches().filter_map(|cache| cache.next_timer()).min() {
                self.timer_of.insert(handle, timer);
                self.timers.insert((timer, handle));
            }
        }
    }

    pub fn next_timer(&self) -> Option<Time> {
        self.timers.first().map(|&(timer, _)| timer).into_iter().chain(self.right_of_way.deadline()).min()
    }
}

impl Index<Handle> for Tables {
    type Output = Table;

    fn index(&self, handle: Handle) -> &Table {
        &self.all[handle.0 as usize]
    }
}

impl IndexMut<Handle> for Tables {
    fn index_mut(&mut self, handle: Handle) -> &mut Table {
        self.touched.insert(handle);
        &mut self.all[handle.0 as usize]
    }
}
