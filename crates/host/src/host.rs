//! A host's parts, who comes and goes, and its side towards the network and the clock.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use embank_cache::{CacheConfig, Stats};
use embank_rows::{ShardId, TableId};
use embank_wire::{Error, History, Lost, Refusal, Reply, RequestBody, TableInfo, Target, Time};

use crate::lockstep::{Lockstep, Signal};
use crate::partitions::Recipe;
use crate::step::Step;
use crate::tables::Tables;
use crate::threads::Threads;
use crate::{Handle, TrainerId};

/// How long a lone trainer's pushes and prefetches wait for its next lookup, so that all share a frame.
const LINGER: Duration = Duration::from_millis(1);
/// The longest that rows are looked up before their trainer asks.
const MAX_EARLY: Duration = Duration::from_millis(200);

/// How a host caches, and how long it waits.
#[derive(Clone, Copy, Debug)]
pub struct HostConfig {
    /// For all tables together.
    pub cache: CacheConfig,
    /// How long a numbered step waits for a trainer that says nothing, before it is taken without it.
    pub step_timeout: Duration,
    /// How long a full server is given to make room before its pushes are reported as refused.
    pub full_timeout: Duration,
}

/// The cache of one host's trainers, for all their tables.
///
/// Shards start out disconnected. After every call, send what [`Self::poll_requests`] yields, and then arrange
/// for [`Self::advance`] to be called at [`Self::next_timer`].
pub struct Host {
    pub(crate) tables: Tables,
    pub(crate) lockstep: Lockstep<Step<'static>>,
    /// The tables with batches that have not been handed to the caches yet.
    pub(crate) gathering: BTreeSet<Handle>,
    /// Until then nothing is sent, unless a call is waiting for it. Then every batch goes ahead as it is.
    pub(crate) held_until: Option<Time>,
    pub(crate) is_urgent: bool,
    /// Whether prefetches are to be started by the timer, as soon as it can.
    pub(crate) is_prefetch_due: bool,
    /// Whether a pending lookup may have become ready.
    pub(crate) has_news: bool,
    /// Whether some other pending call would gain by any reply.
    pub(crate) wants_replies: bool,
    /// How long before a call its rows may be looked up. The caches make up for it by asking sooner.
    pub(crate) early: Duration,

    config: HostConfig,
    history: History,
    seed: u64,
    last_trainer: TrainerId,
    is_closing: bool,
}

impl Host {
    /// A host with no trainers, for a cluster of so many `shards`. Each host needs its own `seed`.
    pub fn new(mut config: HostConfig, shards: u32, threads: Arc<Threads>, seed: u64) -> Self {
        let early = MAX_EARLY.min(config.cache.max_read_delay / 5);
        // Rather more, since the host's clock may run slow.
        config.cache.max_read_delay -= early * 9 / 8;
        Self {
            tables: Tables::new(shards, &config.cache, threads),
            lockstep: Lockstep::new(config.step_timeout),
            gathering: BTreeSet::new(),
            held_until: None,
            is_urgent: false,
            is_prefetch_due: false,
            has_news: false,
            wants_replies: false,
            early,
            config,
            history: History::default(),
            seed,
            last_trainer: TrainerId(0),
            is_closing: false,
        }
    }

    /// Adds a trainer.
    pub fn join(&mut self) -> TrainerId {
        self.last_trainer = self.last_trainer.next();
        self.lockstep.add(self.last_trainer);
        self.last_trainer
    }

    /// Hears of a trainer's numbered steps, and returns how many of its group's have been inexact.
    pub fn signal(&mut self, now: Time, trainer: TrainerId, signal: Signal) -> u64 {
        let inexact_steps = self.lockstep.signal(trainer, signal);
        self.take_complete_steps(now);
        self.has_news |= self.lockstep.deadline().is_some();
        inexact_steps
    }

    /// Removes a trainer, for whatever reason. The updates that it had accepted are still delivered.
    pub fn leave(&mut self, now: Time, trainer: TrainerId) {
        for handle in self.tables.handles() {
            let table = &mut self.tables[handle];
            table.lookups.remove(trainer, &mut table.partitions);
            table.accounts.remove(trainer);
            if table.accounts.trainers() == 0 && table.has_failed() {
                table.free();
            }
        }
        self.lockstep.remove(trainer);
        self.take_complete_steps(now);
        self.start_batches(now, true);
    }

    /// How many trainers there are.
    pub fn trainers(&self) -> usize {
        self.lockstep.trainers()
    }

    /// How many numbered steps were taken without a trainer that did not hand over within `step_timeout`.
    pub fn overdue_steps(&self) -> u64 {
        self.lockstep.overdue_steps
    }

    /// How many numbered steps differed from one step on their group's joint batch.
    pub fn inexact_steps(&self) -> u64 {
        self.lockstep.inexact_steps
    }

    /// Opens a table of this `history` for a trainer. Opening it again with the same settings gives the same cache.
    pub fn open(
        &mut self,
        now: Time,
        trainer: TrainerId,
        table: &TableInfo,
        history: History,
    ) -> Result<Handle, Error> {
        if self.is_closing {
            return Err(Error::Closed);
        }
        let HostConfig { cache: config, full_timeout, .. } = self.config;
        let (shards, seed) = (self.tables.shards(), self.seed);
        let handle =
            self.tables.open(Recipe { table: table.clone(), shards, config, full_timeout, seed }, history)?;
        self.tables[handle].accounts.open(trainer);
        if history < self.history {
            self.fail(now, handle, Refusal::HistoryChanged);
        }
        self.handle_history(now, history);
        Ok(handle)
    }

    /// The tables that the trainer has open.
    pub fn handles(&mut self, trainer: TrainerId) -> Vec<Handle> {
        self.tables.handles().filter(|&handle| self.tables.of(trainer, handle).is_ok()).collect()
    }

    /// Whether a restore or an import has replaced the table behind `handle` with that behind `successor`.
    pub fn is_superseded(&mut self, handle: Handle, successor: Handle) -> bool {
        let mut identity =
            |it| self.tables.get(it).map(|it| (it.partitions.recipe.table.id, it.history)).ok();
        let (old, new) = (identity(handle), identity(successor));
        old != new || old.is_some_and(|(_, history)| history < self.history)
    }

    /// Ends a trainer's use of a table, and reports each of its updates that was neither acknowledged nor reported.
    pub fn abandon(&mut self, trainer: TrainerId, handle: Handle) -> Option<Lost> {
        self.has_news = true;
        self.tables.of(trainer, handle).ok()?.abandon(trainer)
    }

    /// Notes that a trainer has dropped a table from the cluster, and so given up its updates to it.
    pub fn handle_dropped(&mut self, trainer: TrainerId, table: TableId) {
        for handle in self.tables.handles() {
            if self.tables[handle].partitions.recipe.table.id == table {
                // The other trainers hear of it from the shards, so that none can end their use of a live table.
                self.abandon(trainer, handle);
            }
        }
    }

    /// Ends the caches of older histories at once, rather than when a shard next refuses them.
    pub fn handle_history(&mut self, now: Time, history: History) {
        if history > self.history {
            self.history = history;
            for handle in self.tables.handles() {
                if self.tables[handle].history < history {
                    self.fail(now, handle, Refusal::HistoryChanged);
                }
            }
        }
    }

    /// The trainer's counts for a table that it has opened. Those of the cache's traffic are its share.
    pub fn stats(&mut self, trainer: TrainerId, handle: Handle) -> Result<Stats, Error> {
        self.tables.get(handle)?.stats(trainer)
    }

    /// How many of the trainer's updates to a table are acknowledged, reported as lost, or given up.
    pub fn updates_settled(&mut self, trainer: TrainerId, handle: Handle) -> u64 {
        let Ok(table) = self.tables.get(handle) else { return 0 };
        table.collect_losses();
        table.accounts.updates_settled(trainer, table.updates_pending())
    }

    /// The counts of all trainers together, for every table that was ever opened.
    pub fn totals(&self) -> impl Iterator<Item = Stats> {
        self.tables.iter().map(|table| table.partitions.stats())
    }

    /// The counts of all trainers together, for one table.
    pub fn total(&mut self, handle: Handle) -> Option<Stats> {
        Some(self.tables.get(handle).ok()?.partitions.stats())
    }

    /// Refuses all further calls, sends every update, and then lets the writers go.
    pub fn close(&mut self, now: Time) {
        self.lockstep.stop_waiting();
        self.take_complete_steps(now);
        (self.is_closing, self.held_until) = (true, None);
        self.tables.handles().for_each(|it| self.tables[it].partitions.caches().for_each(|it| it.close(now)));
    }

    /// Whether every update has had its outcome since [`Self::close`]. If not, any reply is news.
    pub fn poll_closed(&mut self) -> bool {
        self.wants_replies = true;
        self.tables.iter().flat_map(|it| &it.partitions.all).all(|partition| partition.cache.is_closed())
    }

    /// Hands `send` all that is to be sent now. Requests for one shard must be sent in that order.
    /// There may be news afterwards.
    pub fn poll_requests(&mut self, now: Time, send: impl FnMut(Target, History, RequestBody)) {
        if std::mem::take(&mut self.is_urgent) || self.held_until.is_none() {
            self.has_news |= self.tables.advance_touched(now);
            self.tables.poll_requests(now, send);
        }
    }

    /// Keeps an answer from a shard's primary for [`Self::advance`]. Answers may be late, repeated or out of order.
    pub fn queue_reply(&mut self, reply: Reply) {
        self.tables.queue_reply(reply);
    }

    /// Whatever was sent to this shard may be lost. If it `is_connected` anew, all that is unanswered is sent again.
    pub fn handle_link(&mut self, now: Time, shard: ShardId, is_connected: bool) {
        self.handle_replies(now);
        self.tables.set_connected(shard, is_connected);
    }

    /// Handles the queued replies, and whatever has waited long enough. Calling it early or often does no harm.
    pub fn advance(&mut self, now: Time) {
        self.handle_replies(now);
        self.take_complete_steps(now);
        if std::mem::take(&mut self.is_prefetch_due) {
            self.start_batches(now, true);
            self.is_urgent = true;
            self.held_until.take_if(|_| self.gathering.is_empty() && !self.lockstep.is_expecting());
        }
        if self.held_until.take_if(|until| *until <= now).is_some() {
            self.start_batches(now, true);
            if self.lockstep.is_expecting() || !self.gathering.is_empty() {
                self.stop_gathering(now);
            }
        }
    }

    /// When [`Self::advance`] is due.
    pub fn next_timer(&self) -> Option<Time> {
        let sending = self.held_until.or(self.tables.next_timer());
        [sending, self.lockstep.deadline(), self.is_prefetch_due.then_some(Time(0))]
            .into_iter()
            .flatten()
            .min()
    }

    /// Says, once, whether pending calls should be polled again.
    pub fn take_news(&mut self) -> bool {
        std::mem::take(&mut self.has_news)
    }

    /// The shards that have yet to answer something: the ones to blame when a call stays pending.
    pub fn awaited_shards(&self) -> BTreeSet<ShardId> {
        let partitions = self.tables.iter().flat_map(|table| &table.partitions.all);
        partitions.flat_map(|partition| partition.cache.awaited_shards()).collect()
    }

    /// Panics if a cache's invariants do not hold. It is slow, and meant for the simulator.
    pub fn check_invariants(&self) {
        self.tables.iter().flat_map(|it| &it.partitions.all).for_each(|it| it.cache.check_invariants());
    }

    /// Holds requests back for as long as the trainer's next call, or its group's, is worth waiting for.
    pub(crate) fn hold(&mut self, now: Time, trainer: TrainerId) {
        if self.lockstep.group().contains(&trainer) {
            let until = now + self.lockstep.hold().min(LINGER.max(self.config.cache.flush_interval / 16));
            self.held_until = Some(self.held_until.map_or(until, |earlier| earlier.min(until)));
        } else {
            self.held_until.get_or_insert(now + LINGER);
        }
    }

    fn stop_gathering(&mut self, now: Time) {
        // A group whose step is still open is not late: its hold begins when the step is complete. But a lookup
        // cannot wait for that, since the step may be waiting for its trainer.
        let is_step_open = self.lockstep.group().iter().any(|&trainer| self.lockstep.is_waiting(trainer));
        if !is_step_open || self.gathering.iter().any(|&it| self.tables[it].lookups.is_holding_a_lookup()) {
            self.lockstep.disband();
            self.start_batches(now, true);
        }
    }

    fn handle_replies(&mut self, now: Time) {
        let (had_replies, has_served) = self.tables.handle_replies(now);
        self.has_news |= has_served || (had_replies && std::mem::take(&mut self.wants_replies));
    }

    fn fail(&mut self, now: Time, handle: Handle, refusal: Refusal) {
        self.has_news = true;
        self.tables.each([(handle, refusal)], 0, |table, refusal, spread| {
            table.partitions.caches().for_each(|cache| cache.fail(refusal.clone()));
            table.advance(now, spread);
        });
    }
}
