//! The state that all calls share, and its side towards the network and the clock.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use embank_planted::planted;
use embank_rows::{Invalid, RowId, ShardId, TableSpec, mix};
use embank_staleness::{CachePolicy, Staleness};
use embank_wire::{
    Error, Lost, PushedRowsBuilder, Refusal, ReplyBody, RequestBody, Subject, TableInfo, Time,
};

use crate::config::CacheConfig;
use crate::entry::{Entries, Slot};
use crate::eviction::Eviction;
use crate::flush_timer::FlushTimer;
use crate::oscillation::Oscillation;
use crate::reader::{CallId, Gathered, ReadOptions, ReadStream};
use crate::stats::{PushCause, Stats};
use crate::steps::Steps;
use crate::writer::PushStream;

/// How many of the largest batch may be in flight, and the fewest rows that may be.
const BATCHES_IN_FLIGHT: usize = 8;
const MIN_ROWS_IN_FLIGHT: usize = 1 << 14;
/// The slots to set aside, in batches, for steps under way and for pushes with their payload.
const BATCHES_RESERVED: usize = 4 + BATCHES_IN_FLIGHT * 3 / 2;

/// One worker's state for one table.
///
/// Shards start out connected. After every call, send what [`Self::poll_request`] yields, and then
/// arrange for [`Self::handle_timer`] to be called at [`Self::next_timer`].
pub struct Cache {
    table_name: String,
    pub(crate) spec: TableSpec,
    pub(crate) staleness: Staleness,
    pub(crate) config: CacheConfig,
    pub(crate) policy: CachePolicy,
    pub(crate) seed: u64,
    read_options: ReadOptions,
    pub(crate) max_pushed_rows: usize,
    /// How many slots fit in `bytes`.
    pub(crate) capacity: usize,
    /// The most workers that a shard has lately counted.
    pub(crate) workers: u32,

    pub(crate) entries: Entries,
    pub(crate) eviction: Eviction,
    pub(crate) steps: Steps,
    pub(crate) exact_reads: BTreeMap<CallId, Gathered>,
    pub(crate) flush_timer: FlushTimer,
    pub(crate) oscillation: Oscillation,
    /// Whether the last lookup had rows that tolerate no delay, as the next then probably will.
    pub(crate) had_late_rows: bool,
    /// The rate at which gradients are pushed.
    pub(crate) lr: f32,

    pub(crate) shards: Vec<ShardStreams>,
    /// The shards that may have something to send.
    pub(crate) ready_shards: BTreeSet<ShardId>,
    retry_at: Option<Time>,
    full_timeout: Duration,
    now: Time,
    last_call: CallId,

    pub(crate) is_closing: bool,
    /// Why the cache is of no more use, or of none for reading.
    failure: Option<Error>,
    read_failure: Option<Error>,
    /// What has not been reported yet.
    pub(crate) lost: Option<Lost>,
    pub(crate) stats: Stats,
}

/// The worker's dealings with one shard.
#[derive(Default)]
pub(crate) struct ShardStreams {
    pub reader: ReadStream,
    pub writer: PushStream,
    /// Rows whose buffered gradients go as soon as there is room in flight. Each is pinned.
    pub due: VecDeque<(Slot, PushCause)>,
    /// How many rows have left `due`.
    pub dequeued: u64,
    pub workers: u32,
    is_disconnected: bool,
}

impl Cache {
    /// An empty cache of a `table` that lies on so many `shards`. Each worker needs its own `seed`.
    pub fn new(table: &TableInfo, shards: u32, config: CacheConfig, seed: u64) -> Result<Self, Invalid> {
        let TableInfo { spec, staleness, revision, .. } = *table;
        spec.check()?;
        staleness.check()?;
        config.check(spec.dim)?;
        if shards == 0 {
            return Err(Invalid("a cluster has at least one shard".into()));
        }
        let (capacity, seed) = (config.rows(spec.dim), mix(seed));
        Ok(Self {
            table_name: table.name.clone(),
            spec,
            staleness,
            config,
            policy: CachePolicy::new(&spec, &staleness, 1),
            seed,
            read_options: ReadOptions {
                revision,
                follows_feed: config.feed && capacity > 0,
                confirms: config.max_read_delay.is_zero(),
            },
            max_pushed_rows: PushedRowsBuilder::max_rows(config.wire, spec.dim),
            capacity,
            workers: 1,
            entries: Entries::new(spec.dim, capacity, seed),
            eviction: Eviction::new(capacity, seed),
            steps: Steps::default(),
            exact_reads: BTreeMap::new(),
            oscillation: Oscillation::new(table.spec.optimizer.is_linear(), config.wire, staleness.tuning),
            had_late_rows: false,
            flush_timer: FlushTimer::new(config.flush_interval),
            lr: if spec.optimizer.is_linear() { 1.0 } else { spec.optimizer.lr() },
            shards: (0..shards).map(|_| ShardStreams::default()).collect(),
            ready_shards: BTreeSet::new(),
            retry_at: None,
            full_timeout: Duration::from_secs(1),
            now: Time(0),
            last_call: CallId(0),
            is_closing: false,
            failure: None,
            read_failure: None,
            lost: None,
            stats: Stats { rows_moved: vec![0; shards as usize], ..Stats::default() },
        })
    }

    /// Sets how long a full server is given to make room before its pushes are reported as refused.
    /// It starts at one second.
    pub fn set_full_timeout(&mut self, timeout: Duration) {
        self.full_timeout = timeout;
    }

    /// The next request to send. Requests for one shard must be sent in the order yielded.
    pub fn poll_request(&mut self, now: Time) -> Option<(ShardId, RequestBody)> {
        while let Some(&id) = self.ready_shards.first() {
            if let Some(ask) = self.poll_shard(now, id) {
                self.stats.requests += 1;
                return Some((id, ask));
            }
            self.ready_shards.pop_first();
        }
        None
    }

    /// Takes an answer from a shard's primary. Answers may be late, repeated or out of order.
    pub fn handle_reply(&mut self, now: Time, shard: ShardId, answer: ReplyBody) {
        let now = self.tick(now);
        let Some(ShardStreams { writer, .. }) = self.shards.get_mut(shard.0 as usize) else { return };
        match answer {
            ReplyBody::Opened { id, writer: opened } => writer.handle_opened(now, id, opened),
            ReplyBody::Acknowledged { writer: id, applied } => writer.handle_applied(now, id, applied),
            ReplyBody::Closed { writer: id, applied } => writer.handle_closed(now, id, applied),
            ReplyBody::Rows(rows) => self.handle_rows(now, shard, &rows),
            ReplyBody::Refused { subject, refusal } => self.handle_refusal(now, shard, subject, refusal),
        }
        self.settle_pushes(shard);
        self.ready_shards.insert(shard);
    }

    /// Whatever was sent to this shard may be lost. Nothing is sent until [`Self::handle_connected`].
    pub fn handle_reset(&mut self, shard: ShardId) {
        planted!(Bug::FailoverForgetsCopies, crate::planted_bugs::forget_copies(&mut self.entries));
        let shard = &mut self.shards[shard.0 as usize];
        shard.is_disconnected = true;
        shard.reader.handle_reset();
        shard.writer.handle_reset();
    }

    /// The shard can be reached again. Everything unanswered is sent anew.
    pub fn handle_connected(&mut self, shard: ShardId) {
        self.shards[shard.0 as usize].is_disconnected = false;
        self.ready_shards.insert(shard);
    }

    /// Ends the cache's use because its table was dropped or its history is over. Every later call
    /// fails, and [`Self::abandon`] says what was lost.
    pub fn fail(&mut self, refusal: Refusal) {
        let error = refusal.into_error(Some(&self.table_name));
        self.give_up(&error);
        self.failure.get_or_insert(error);
    }

    /// Whether the cache's use has been ended by [`Self::fail`].
    pub fn has_failed(&self) -> bool {
        self.failure.is_some()
    }

    /// When [`Self::handle_timer`] is due. Calling it early or often does no harm.
    pub fn next_timer(&self) -> Option<Time> {
        let flush_timer = (self.entries.dirty_rows() > 0).then(|| self.flush_timer.deadline());
        flush_timer.into_iter().chain(self.retry_at).min()
    }

    /// Queues the gradients that have waited long enough, and the retries that are due.
    pub fn handle_timer(&mut self, now: Time) {
        let now = self.tick(now);
        if self.flush_timer.deadline() <= now {
            self.queue_aged(now);
        }
        if self.retry_at.take_if(|at| *at <= now).is_some() {
            self.ready_shards.extend(self.shard_ids());
        }
    }

    /// The shards that have yet to answer something: the ones to blame when a call stays pending.
    pub fn awaited_shards(&self) -> impl Iterator<Item = ShardId> {
        let is_awaited = |ShardStreams { reader, writer, .. }: &ShardStreams| {
            writer.rows() > 0 || !reader.is_done_with(reader.last_ticket())
        };
        self.shard_ids().zip(&self.shards).filter(move |(_, shard)| is_awaited(shard)).map(|(id, _)| id)
    }

    /// What the cache has done so far.
    pub fn stats(&self) -> Stats {
        let in_flight: usize = self.shards.iter().map(|shard| shard.writer.bytes()).sum();
        Stats {
            cached_rows: self.eviction.cached_rows() as u64,
            dirty_rows: self.entries.dirty_rows() as u64,
            bytes: (self.entries.bytes() + self.eviction.bytes() + in_flight) as u64,
            ..self.stats.clone()
        }
    }

    /// A clock that never gives the same reading twice, so that times also say what happened first.
    pub(crate) fn tick(&mut self, now: Time) -> Time {
        self.now = now.max(Time(self.now.0 + 32));
        self.now
    }

    pub(crate) fn next_call(&mut self) -> CallId {
        self.last_call = self.last_call.next();
        self.last_call
    }

    #[inline]
    pub(crate) fn shard_of(&self, id: RowId) -> ShardId {
        id.shard(self.shards.len() as u32)
    }

    pub(crate) fn shard_ids(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.shards.len() as u32).map(ShardId)
    }

    pub(crate) fn follows_feed(&self) -> bool {
        self.read_options.follows_feed
    }

    /// How many rows may be cached, next to those that are only passing through.
    pub(crate) fn target_rows(&self) -> usize {
        self.capacity - (BATCHES_RESERVED * self.steps.largest).min(self.capacity / 2)
    }

    /// How many unacknowledged rows one shard may have before updates to it wait.
    pub(crate) fn window(&self) -> usize {
        (BATCHES_IN_FLIGHT * self.steps.largest).max(MIN_ROWS_IN_FLIGHT).div_ceil(self.shards.len())
    }

    pub(crate) fn check_usable(&self) -> Result<(), Error> {
        match &self.failure {
            Some(error) => Err(error.clone()),
            None if self.is_closing => Err(Error::Closed),
            None => Ok(()),
        }
    }

    pub(crate) fn check_readable(&self) -> Result<(), Error> {
        self.check_usable()?;
        self.read_failure.clone().map_or(Ok(()), Err)
    }

    pub(crate) fn failure(&self) -> Option<&Error> {
        self.failure.as_ref()
    }

    fn poll_shard(&mut self, now: Time, id: ShardId) -> Option<RequestBody> {
        if self.shards[id.0 as usize].is_disconnected || self.failure.is_some() {
            return None;
        }
        let now = self.tick(now);
        self.push_due(now, id);
        let ShardStreams { reader, writer, .. } = &mut self.shards[id.0 as usize];
        if self.is_closing {
            writer.retire();
        }
        let mut ask = writer.poll(now, &mut self.stats);
        let mut deadlines = [self.retry_at, writer.deadline(), None];
        if ask.is_none() && self.read_failure.is_none() {
            ask = reader.poll(now, self.read_options, writer, &mut self.stats).map(RequestBody::Read);
            deadlines[2] = reader.deadline();
        }
        self.retry_at = deadlines.into_iter().flatten().min();
        ask
    }

    fn handle_refusal(&mut self, now: Time, shard: ShardId, subject: Subject, refusal: Refusal) {
        let ShardStreams { reader, writer, .. } = &mut self.shards[shard.0 as usize];
        match (subject, &refusal) {
            (_, Refusal::Dropped | Refusal::HistoryChanged) => self.fail(refusal),
            // What is buffered can still be flushed.
            (Subject::Read(_), Refusal::BoundsChanged | Refusal::Invalid(_)) => self.fail_reads(refusal),
            (Subject::Read(id), _) => {
                let asked_under = reader.handle_refusal(now, id);
                if refusal == Refusal::UnknownWriter && asked_under == Some(writer.incarnation()) {
                    writer.handle_forgotten(&refusal);
                }
            }
            _ => writer.handle_refusal(now, subject, &refusal, self.full_timeout),
        }
    }

    pub(crate) fn fail_reads(&mut self, refusal: Refusal) {
        self.read_failure.get_or_insert(refusal.into_error(Some(&self.table_name)));
    }
}
