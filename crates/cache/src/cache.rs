//! A cache's parts, and its side towards the network and the clock.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use embank_planted::planted;
use embank_rows::{Batch, Invalid, ShardId, mix};
use embank_staleness::{CachePolicy, CacheReport, ShardReport};
use embank_wire::{Error, Refusal, ReplyBody, RequestBody, Rows, Subject, TableInfo, Time};

use crate::config::CacheConfig;
use crate::core::Core;
use crate::directory::{AHEAD, Directory};
use crate::eviction::Eviction;
use crate::meter::{Meter, Readings};
use crate::oscillation::Oscillation;
use crate::read::{self, ExactReads, Purpose, ReadOptions, ReadPath};
use crate::stats::{PushCause, Stats};
use crate::steps::{Step, Steps};
use crate::traffic::Traffic;
use crate::values::Values;
use crate::write::{After, PushStream, WritePath};

/// One worker's state for one table.
///
/// Shards start out connected. After every call, send what [`Self::poll_requests`] yields, and then
/// arrange for [`Self::handle_timer`] to be called at [`Self::next_timer`].
pub struct Cache {
    pub(crate) core: Core,
    pub(crate) steps: Steps,
    pub(crate) reads: ReadPath,
    pub(crate) exact_reads: ExactReads,
    pub(crate) writes: WritePath,
    pub(crate) eviction: Eviction,
    pub(crate) meter: Meter,
    pub(crate) oscillation: Oscillation,
    pub(crate) traffic: Traffic,
    pub(crate) is_closing: bool,

    table_name: String,
    shards: Vec<ShardContact>,
    retry_at: Option<Time>,
    full_timeout: Duration,
    now: Time,
    /// Why the cache is of no more use, or of none for reading.
    failure: Option<Error>,
    read_failure: Option<Error>,
}

/// Which of a cache's requests to send now. Each scope takes in those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    /// The reads that calls are waiting for, and the pushes that those wait for.
    Urgent,
    /// Prefetches and the meter's probes too.
    Reads,
    /// The pushes of cold rows too.
    All,
}

/// What the cache and one shard have told each other.
#[derive(Clone, Default)]
struct ShardContact {
    is_disconnected: bool,
    report: Option<ShardReport>,
    readings_sent: Readings,
}

impl Cache {
    /// An empty cache of a `table` that lies on so many `shards`. Each worker needs its own `seed`.
    pub fn new(table: &TableInfo, shards: u32, config: CacheConfig, seed: u64) -> Result<Self, Invalid> {
        let TableInfo { spec, staleness, revision, .. } = *table;
        spec.check()?;
        staleness.check()?;
        config.check(&spec)?;
        if shards == 0 {
            return Err(Invalid("a cluster has at least one shard".into()));
        }
        let (capacity, seed) = (config.rows(&spec), mix(seed));
        let core = Core {
            spec,
            config,
            policy: CachePolicy::new(&spec, staleness),
            typical_gradient: Default::default(),
            seed,
            shards,
            shard_salt: table.shard_salt(),
            capacity,
            directory: Directory::new(capacity, seed),
            values: Values::new(&spec, capacity),
            ready_shards: BTreeSet::new(),
            stats: Stats { rows_moved: vec![0; shards as usize], ..Stats::default() },
        };
        let row_bytes = spec.dim * size_of::<f32>();
        let (follows_feed, confirms) = (config.feed && capacity > 0, config.max_read_delay.is_zero());
        Ok(Self {
            steps: Steps::default(),
            reads: ReadPath::new(shards, ReadOptions { revision, follows_feed, confirms, row_bytes }),
            exact_reads: ExactReads::default(),
            writes: WritePath::new(&core),
            eviction: Eviction::new(seed),
            meter: Meter::default(),
            oscillation: Oscillation::new(spec.optimizer.is_linear(), config.wire, staleness.tuning),
            core,
            traffic: Traffic::default(),
            is_closing: false,
            table_name: table.name.clone(),
            shards: vec![ShardContact::default(); shards as usize],
            retry_at: None,
            full_timeout: Duration::from_secs(1),
            now: Time(0),
            failure: None,
            read_failure: None,
        })
    }

    /// Sets how long a full server is given to make room before its pushes are reported as refused.
    /// It starts at one second.
    pub fn set_full_timeout(&mut self, timeout: Duration) {
        self.full_timeout = timeout;
    }

    /// Sets how many trainers take steps of their own, and so how many steps may wait for their update.
    pub fn set_trainers(&mut self, trainers: usize) {
        self.steps.trainers = trainers;
    }

    /// Sets how many of them have lately taken one. An idle trainer does not make a round longer.
    pub fn set_active_trainers(&mut self, trainers: usize) {
        self.core.policy.set_turns(trainers);
    }

    /// The requests that are due, as far as `scope` takes them in. Those for one shard must be sent in this order.
    pub fn poll_requests(&mut self, now: Time, scope: Scope) -> Vec<(ShardId, RequestBody)> {
        let (mut requests, mut next) = (Vec::new(), ShardId(0));
        while let Some(&shard) = self.core.ready_shards.range(next..).next() {
            requests.extend(std::iter::from_fn(|| Some((shard, self.poll_shard(now, shard, scope)?))));
            if scope == Scope::All {
                self.core.ready_shards.remove(&shard);
            }
            next = ShardId(shard.0 + 1);
        }
        self.core.stats.requests += requests.len() as u64;
        requests
    }

    /// For each late read that a reachable shard has yet to answer, whether it has been sent.
    pub fn late_reads(&self) -> impl Iterator<Item = bool> {
        let reachable = self.core.shard_ids().filter(|it| !self.shards[it.0 as usize].is_disconnected);
        reachable.flat_map(|shard| self.reads.stream(shard).late_reads())
    }

    /// How many rows [`Scope::All`] would push, and a late read would not wait for.
    pub fn cold_rows(&self) -> usize {
        self.writes.streams().map(PushStream::cold_rows).sum()
    }

    /// Takes an answer from a shard's primary. Answers may be late, repeated or out of order.
    pub fn handle_reply(&mut self, now: Time, shard: ShardId, reply: ReplyBody) {
        let now = self.tick(now);
        if shard.0 >= self.core.shards {
            return;
        }
        let pushes = self.writes.stream_mut(shard);
        match reply {
            ReplyBody::Opened { id, writer } => pushes.handle_opened(now, id, writer),
            ReplyBody::Acknowledged { writer, applied } => pushes.handle_applied(now, writer, applied),
            ReplyBody::Closed { writer, applied } => pushes.handle_closed(now, writer, applied),
            ReplyBody::Rows(rows) => self.handle_rows(now, shard, &rows),
            ReplyBody::Refused { subject, refusal } => self.handle_refusal(now, shard, subject, refusal),
            ReplyBody::Remembers { .. } => {}
        }
        self.writes.settle(&mut self.core, shard);
        self.core.ready_shards.insert(shard);
    }

    /// Whatever was sent to this shard may be lost. Nothing is sent until [`Self::handle_connected`].
    pub fn handle_reset(&mut self, shard: ShardId) {
        planted!(Bug::FailoverForgetsCopies, crate::planted_bugs::forget_copies(&mut self.core.directory));
        self.shards[shard.0 as usize].is_disconnected = true;
        self.reads.stream_mut(shard).handle_reset();
        self.writes.stream_mut(shard).handle_reset();
    }

    /// The shard can be reached again. Everything unanswered is sent anew.
    pub fn handle_connected(&mut self, shard: ShardId) {
        self.shards[shard.0 as usize].is_disconnected = false;
        self.core.ready_shards.insert(shard);
    }

    /// Ends the cache's use because its table was dropped or its history is over. Every later call
    /// fails, and [`Self::abandon`] says what was lost.
    pub fn fail(&mut self, refusal: Refusal) {
        let error = refusal.into_error(Some(&self.table_name));
        self.writes.give_up(&mut self.core, &error);
        self.failure.get_or_insert(error);
    }

    /// Whether the cache's use has been ended by [`Self::fail`].
    pub fn has_failed(&self) -> bool {
        self.failure.is_some()
    }

    /// When [`Self::handle_timer`] is due. Calling it early or often does no harm.
    pub fn next_timer(&self) -> Option<Time> {
        let flush = (self.core.directory.dirty_rows() > 0).then(|| self.writes.deadline());
        flush.into_iter().chain(self.retry_at).min()
    }

    /// Queues the buffers that have waited long enough, and the retries that are due.
    pub fn handle_timer(&mut self, now: Time) {
        let now = self.tick(now);
        if self.writes.deadline() <= now {
            self.writes.queue_aged(&mut self.core, now);
        }
        if self.retry_at.take_if(|at| *at <= now).is_some() {
            self.core.ready_shards.extend(self.core.shard_ids());
        }
    }

    /// The shards that have yet to answer something: the ones to blame when a call stays pending.
    pub fn awaited_shards(&self) -> impl Iterator<Item = ShardId> {
        let is_awaited =
            |&shard: &_| self.writes.stream(shard).rows() > 0 || !self.reads.stream(shard).is_idle();
        self.core.shard_ids().filter(is_awaited)
    }

    /// What the cache has done so far.
    pub fn stats(&self) -> Stats {
        let Core { directory, values, stats, .. } = &self.core;
        let in_flight: usize = self.writes.streams().map(|stream| stream.bytes()).sum();
        Stats {
            cached_rows: self.eviction.cached_rows() as u64,
            dirty_rows: directory.dirty_rows() as u64,
            bytes: (directory.bytes() + values.bytes() + self.eviction.bytes() + in_flight) as u64,
            staleness_cost: self.staleness_cost(),
            staleness_scale: self.mean_of_shards(|report| Some(report.scale)),
            ..stats.clone()
        }
    }

    /// The share of the loss that all the job's stale copies have lately cost, if the trainer passes its loss.
    pub(crate) fn staleness_cost(&self) -> Option<f64> {
        // A lone cache is exact, and one that keeps nothing has no stale copies.
        let measured = self.mean_of_shards(|report| report.cost).filter(|_| self.meter.is_on(&self.core));
        self.meter.has_loss().then(|| measured.unwrap_or(0.0))
    }

    fn mean_of_shards(&self, figure: fn(ShardReport) -> Option<f32>) -> Option<f64> {
        let figures = self.shards.iter().filter_map(|shard| figure(shard.report?));
        let (sum, count) = figures.fold((0.0, 0.0), |(sum, count), it| (sum + f64::from(it), count + 1.0));
        (count > 0.0).then(|| sum / count)
    }

    /// A clock that never gives the same reading twice, so that times also say what happened first.
    pub(crate) fn tick(&mut self, now: Time) -> Time {
        self.now = now.max(Time(self.now.0 + 32));
        self.now
    }

    /// Fails if the cache takes no more updates.
    pub fn check_usable(&self) -> Result<(), Error> {
        match &self.failure {
            Some(error) => Err(error.clone()),
            None if self.is_closing => Err(Error::Closed),
            None => Ok(()),
        }
    }

    /// Fails if the cache serves no more rows.
    pub fn check_readable(&self) -> Result<(), Error> {
        self.check_usable()?;
        self.read_failure.clone().map_or(Ok(()), Err)
    }

    pub(crate) fn failure(&self) -> Option<&Error> {
        self.failure.as_ref()
    }

    /// Pins the batch's rows.
    pub(crate) fn begin_step(&mut self, batch: &Arc<Batch>) -> Step {
        self.steps.note_size(batch);
        self.writes.window = self.steps.max_rows_in_flight().div_ceil(self.shards.len());
        Step::new(self.steps.next_call(), batch.clone(), self.core.pin_all(batch.distinct()))
    }

    pub(crate) fn release_abandoned(&mut self) {
        while let Some(step) = self.steps.take_abandoned() {
            self.reads.release(&mut self.core, step);
        }
    }

    /// Counts the step's use of its rows, which decides which of them stay.
    pub(crate) fn record_uses(&mut self, step: &Step) {
        let core = &mut self.core;
        if !core.is_caching() {
            return;
        }
        self.eviction.fit_sightings(core.capacity);
        let target_rows = self.steps.cacheable_rows(core.capacity);
        let uncached = self.eviction.record_uses(&mut core.directory, &step.slots);
        let ids = step.batch.distinct();
        for (n, &i) in uncached.iter().enumerate() {
            uncached
                .get(n + 2 * AHEAD)
                .into_iter()
                .for_each(|&later| self.eviction.prefetch(ids[later as usize]));
            let entry = &mut core.directory[step.slots[i as usize]];
            self.eviction.consider(entry, core.policy.caches_on_first_use(entry.terms()), target_rows);
        }
        self.evict();
    }

    /// Takes rows out of the cache until no more are in it than may be.
    pub(crate) fn evict(&mut self) {
        let core = &mut self.core;
        while let Some(slot) =
            self.eviction.evict(&mut core.directory, self.steps.cacheable_rows(core.capacity))
        {
            core.stats.evictions += 1;
            self.writes.make_due(core, slot, PushCause::Evicted);
            core.directory.free_if_idle(slot);
        }
    }

    fn poll_shard(&mut self, now: Time, shard: ShardId, scope: Scope) -> Option<RequestBody> {
        if self.shards[shard.0 as usize].is_disconnected || self.failure.is_some() {
            return None;
        }
        let now = self.tick(now);
        if scope == Scope::All {
            self.writes.push_due(&mut self.core, now, shard);
        }
        let (reads, pushes) = (self.reads.stream_mut(shard), self.writes.stream_mut(shard));
        if self.is_closing {
            pushes.retire();
        }
        let readings_sent = &mut self.shards[shard.0 as usize].readings_sent;
        let report = || CacheReport {
            reading: readings_sent.advance_to(self.meter.readings()),
            ..self.core.policy.report()
        };
        let (can_read, stats) = (self.read_failure.is_none(), &mut self.core.stats);
        let after = if scope == Scope::All { After::AllPushes } else { reads.pushes_awaited() };
        let push = pushes.poll(now, after, report, stats);
        let request = push.or_else(|| {
            can_read.then(|| reads.poll(now, scope == Scope::Urgent, pushes, stats))?.map(RequestBody::Read)
        });
        let deadlines = [self.retry_at, pushes.deadline(), reads.deadline().filter(|_| can_read)];
        self.retry_at = deadlines.into_iter().flatten().min();
        request
    }

    fn handle_rows(&mut self, now: Time, shard: ShardId, rows: &Rows) {
        let (core, pushes) = (&mut self.core, self.writes.stream_mut(shard));
        let answered =
            self.reads.stream_mut(shard).handle_rows(now, rows, pushes, &mut core.directory, &mut core.stats);
        let Some((read, as_of)) = answered else { return };
        // What is applied is also saved, so the answer doubles as an acknowledgement.
        if let Some(writer) = pushes.id() {
            pushes.handle_applied(now, writer, rows.applied);
            self.writes.settle(core, shard);
        }
        self.handle_report(shard, rows.report);

        let (core, pushes, ids) = (&mut self.core, self.writes.stream(shard), read.rows.ids());
        let found = rows.rows.iter(read.rows.format(), &core.spec);
        let taken = match read.purpose {
            Purpose::Copies { ref slots, after } => {
                if after != After::Nothing {
                    read::drop_miscounted(core, slots, &read.rows);
                }
                read::refresh(core, pushes, shard, slots, found, as_of)
            }
            Purpose::Exact { ref positions } => {
                self.exact_reads.gather(core, read.call, positions, ids.clone().zip(found))
            }
            Purpose::Probes { step, next_row } => {
                let probes = self.meter.handle_rows(core, pushes, (step, next_row), ids.clone().zip(found));
                core.stats.probes += probes as u64;
                core.stats.rows_pulled += probes as u64;
                core.stats.rows_moved[shard.0 as usize] += probes as u64;
                probes
            }
        };
        if taken < ids.len() {
            self.fail_reads(Refusal::Invalid(format!("shard {shard} sent a malformed answer")));
        }
    }

    fn handle_report(&mut self, shard: ShardId, report: ShardReport) {
        let was_alone = self.core.policy.is_alone();
        let before = self.shards[shard.0 as usize].report.replace(report);
        let caches = match before.is_some_and(|before| before.caches == report.caches) {
            true => self.core.policy.caches(),
            false => {
                self.shards.iter().filter_map(|shard| shard.report).fold(0, |most, it| most.max(it.caches))
            }
        };
        self.core.policy.hear(caches, &report);
        if was_alone && caches > 1 {
            // It has held back far more than a shared table allows.
            self.writes.begin_flush(&mut self.core);
        }
    }

    fn handle_refusal(&mut self, now: Time, shard: ShardId, subject: Subject, refusal: Refusal) {
        let pushes = self.writes.stream_mut(shard);
        match (subject, &refusal) {
            (_, Refusal::Dropped | Refusal::HistoryChanged) => self.fail(refusal),
            // What is buffered can still be flushed.
            (Subject::Read(_), Refusal::BoundsChanged | Refusal::Invalid(_)) => self.fail_reads(refusal),
            (Subject::Read(id), _) => {
                let asked_under = self.reads.stream_mut(shard).handle_refusal(now, id);
                if refusal == Refusal::UnknownWriter && asked_under == Some(pushes.incarnation()) {
                    pushes.handle_forgotten(&refusal);
                }
            }
            _ => pushes.handle_refusal(now, subject, &refusal, self.full_timeout),
        }
    }

    fn fail_reads(&mut self, refusal: Refusal) {
        self.read_failure.get_or_insert(refusal.into_error(Some(&self.table_name)));
    }
}
