//! Caches of undeclared clients, shards and the messages between them.
//!
//! The table is a tally: SGD at rate 1 from zeroes, and each worker adds one to its own column.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use embank_cache::{
    CacheConfig, Call, Control, Gradients, Group, Handle, HostConfig, JobSpec, Lane, Outcome, PendingCall,
    Rank, Stats,
};
use embank_rows::{Batch, Format, Init, Optimizer, RowId, ShardId, TableId, TableSpec, Version};
use embank_shard::{Listener, LogEntry, Shard, ShardConfig, WriterState, is_repeated_push};
use embank_wire::{
    Author, Catalog, ClusterId, Contents, Error, Found, History, Landmark, LogIndex, News, OversizedStep,
    PerTable, Push, Read, ReadKind, Refusal, Reply, ReplyBody, Request, RequestBody, Shape, Staleness, Step,
    TableInfo, Time, WantedRowsBuilder,
};

pub const SHARDS: u32 = 2;
pub const DIM: usize = 4;
pub const SGD: Optimizer = Optimizer::sgd(1.0);
pub const ROWWISE: Optimizer =
    Optimizer::RowwiseAdagrad { lr: 0.05, eps: 1e-8, initial_accumulator: 0.0, weight_decay: 0.0 };
pub const TABLE: Handle = Handle(0);
const TABLE_NAME: &str = "tally";

pub struct Rig {
    pub now: Time,
    pub table: TableInfo,
    pub shards: Vec<Shard>,
    pub workers: Vec<Worker>,
    pub network: VecDeque<Packet>,
    /// Messages to and from these shards stay in the network.
    pub stalled: BTreeSet<ShardId>,
    /// Whether pushes stay in the network while everything else is delivered.
    pub holds_pushes: bool,
    /// Whether lanes put off the work that no trainer waits for, such as a step's last part.
    pub holds_chores: bool,
    /// What every shard says to pushes instead of applying them.
    pub refusal: Option<Refusal>,
    /// Every request that a worker has sent.
    pub sent: Vec<RequestBody>,
    /// The watermark that each worker has last delivered to each shard.
    pub watermarks: BTreeMap<(usize, ShardId), LogIndex>,
}

#[derive(Clone)]
pub struct Packet {
    pub worker: usize,
    pub shard: ShardId,
    pub message: Message,
    /// What a request has seen, or where a reply was made.
    pub landmark: Landmark,
    /// What a request says of its host's tables.
    pub listener: Listener,
}

#[derive(Clone)]
pub enum Message {
    Request(RequestBody),
    Reply(ReplyBody, News),
}

/// What a lookup or a read returned.
#[derive(Debug, PartialEq)]
pub struct Served {
    pub values: Vec<f32>,
    pub versions: Vec<Version>,
}

impl Served {
    pub fn of(batch: &Batch, outcome: Outcome) -> Self {
        let Outcome::Rows(fetched) = outcome else { panic!("{outcome:?}") };
        let mut versions = vec![Version(0); batch.distinct().len()];
        fetched[0].copy_versions_to(&mut versions);
        Self { values: fetched[0].values().to_vec(), versions }
    }
}

pub struct Worker {
    pub group: Group,
    pub lane: Lane,
    pub retries: u64,
    /// The shards that its last blocked call was waiting for.
    pub awaited: Vec<ShardId>,
}

impl Worker {
    pub fn new(cache: CacheConfig, job: Option<JobSpec>, seed: u64) -> Self {
        Self::with_pushes_of(embank_wire::MAX_ROWS_BYTES, cache, job, seed)
    }

    pub fn with_pushes_of(push_bytes: usize, cache: CacheConfig, job: Option<JobSpec>, seed: u64) -> Self {
        let timeout = Duration::from_secs(1);
        let config = HostConfig {
            cache,
            job,
            shards: SHARDS,
            leave_timeout: timeout,
            full_timeout: timeout,
            push_bytes,
            seed,
        };
        let mut lane = Lane::new(&config, ClusterId(0), (0..SHARDS).map(ShardId));
        (0..SHARDS).for_each(|shard| lane.handle_link(ShardId(shard), true));
        Self { group: Group::new(config), lane, retries: 0, awaited: Vec::new() }
    }

    pub fn stats(&self) -> Stats {
        self.group.all_stats().next().unwrap()
    }

    pub fn next_timer(&self) -> Option<Time> {
        self.lane.next_timer()
    }
}

pub fn shard_of(id: RowId) -> ShardId {
    id.shard(embank_rows::ShardSalt::of_table(TABLE_NAME), SHARDS)
}

pub fn batch(ids: impl IntoIterator<Item = u64>) -> Arc<Batch> {
    Arc::new(Batch::new(&ids.into_iter().map(RowId).collect::<Vec<_>>()))
}

pub fn uncached() -> CacheConfig {
    CacheConfig { bytes: 0, ..CacheConfig::default() }
}

/// Bounds that every row has from the start.
pub fn fixed(read_bound: u32, write_bound: u32) -> Staleness {
    Staleness { read_bound, write_bound, adaptive: false, ..Staleness::default() }
}

/// Gradients that add one to the worker's column.
pub fn tally(worker: usize, batch: &Batch) -> Vec<f32> {
    (0..batch.distinct().len() * DIM).map(|i| if i % DIM == worker { -1.0 } else { 0.0 }).collect()
}

impl Rig {
    pub fn new(optimizer: Optimizer, staleness: Staleness, workers: &[CacheConfig]) -> Self {
        let spec = TableSpec::new(DIM, optimizer, Init::Zeros);
        let table = TableInfo {
            id: TableId(1),
            name: TABLE_NAME.into(),
            spec,
            staleness,
            revision: 1,
            loading: false,
            retention: Default::default(),
            is_imported: false,
            starts_with_short_leases: false,
            inherits: None,
            salt: None,
            closed_by: 0,
            cursor_id: None,
            branch_history: None,
            heartbeats: 0,
            imported_over: None,
            is_operators: None,
            num_embeddings: None,
            padding: None,
        };
        let catalog =
            Catalog { revision: 1, last_table: table.id, tables: vec![table.clone()], ..Catalog::default() };
        // So few tombstones that writers are forgotten.
        let shard =
            |id| Shard::new(ShardConfig { tombstones: 2, ..ShardConfig::new(ShardId(id), SHARDS, 0) });
        let mut rig = Self {
            now: Time(0) + Duration::from_secs(100),
            shards: (0..SHARDS).map(shard).collect(),
            workers: (0..).zip(workers).map(|(seed, &config)| Worker::new(config, None, seed)).collect(),
            table,
            network: VecDeque::new(),
            stalled: BTreeSet::new(),
            holds_pushes: false,
            holds_chores: false,
            refusal: None,
            sent: Vec::new(),
            watermarks: BTreeMap::new(),
        };
        (0..SHARDS).for_each(|shard| drop(rig.commit(ShardId(shard), LogEntry::Catalog(catalog.clone()))));
        for worker in 0..workers.len() {
            rig.call(worker, Call::Control(Control::Open { table: rig.table.clone(), history: History(0) }))
                .unwrap()
                .unwrap();
        }
        rig
    }

    /// One worker, which is host 0 of a synchronous job of two. These shards have no rounds: they apply a part at once.
    pub fn in_job(staleness: Staleness) -> Self {
        Self::in_job_of(2, true, staleness, CacheConfig::default())
    }

    /// The same for any job.
    pub fn in_job_of(hosts: u32, is_synchronous: bool, staleness: Staleness, cache: CacheConfig) -> Self {
        let (name, first_step) = ("job".into(), Step(0));
        let job = JobSpec {
            name,
            host: 0,
            hosts,
            trainers: 1,
            is_synchronous,
            first_step,
            host_timeout: None,
            term: None,
        };
        Self::as_host_of(job, staleness, cache)
    }

    pub fn as_host_of(job: JobSpec, staleness: Staleness, cache: CacheConfig) -> Self {
        let mut rig = Self::new(SGD, staleness, &[]);
        rig.add_worker(cache, Some(job));
        rig
    }

    /// One of two hosts that hold no gradients back, and put at most so many `bytes` of rows in a push.
    pub fn with_pushes_of(bytes: usize, is_synchronous: bool) -> Self {
        let cache = CacheConfig { wire: Some(Format::F32), ..CacheConfig::default() };
        let mut rig = Self::in_job_of(2, is_synchronous, fixed(0, 64), cache);
        rig.workers[0] = Worker::with_pushes_of(bytes, cache, rig.workers[0].group.job().cloned(), 0);
        let open = Control::Open { table: rig.table.clone(), history: History(0) };
        rig.call(0, open.into()).unwrap().unwrap();
        rig
    }

    pub fn add_worker(&mut self, cache: CacheConfig, job: Option<JobSpec>) {
        let worker = self.workers.len();
        self.workers.push(Worker::new(cache, job, worker as u64));
        self.call(worker, Call::Control(Control::Open { table: self.table.clone(), history: History(0) }))
            .unwrap()
            .unwrap();
    }

    /// Makes a call, delivering messages meanwhile. Returns `None` if it needs those that are held back.
    pub fn call(&mut self, worker: usize, call: Call) -> Option<Result<Outcome, Error>> {
        self.call_as(worker, Rank(0), call)
    }

    pub fn call_as(&mut self, worker: usize, rank: Rank, call: Call) -> Option<Result<Outcome, Error>> {
        self.drive(worker, PendingCall::new(self.now, rank, call))
    }

    pub fn drive(&mut self, worker: usize, mut pending: PendingCall) -> Option<Result<Outcome, Error>> {
        loop {
            let polled = self.workers[worker].group.poll(self.now, &mut pending);
            let has_moved = self.settle() | self.workers[worker].group.take_news();
            match polled {
                Poll::Ready(result) => return Some(result),
                Poll::Pending if has_moved => {}
                Poll::Pending => break,
            }
        }
        self.workers[worker].awaited = self.workers[worker].group.cancel(pending).shards;
        None
    }

    pub fn try_lookup(&mut self, worker: usize, batch: &Arc<Batch>) -> Option<Result<Served, Error>> {
        Some(self.call(worker, Call::Lookup(vec![(TABLE, batch.clone())]))?.map(|it| Served::of(batch, it)))
    }

    pub fn read(&mut self, worker: usize, batch: &Arc<Batch>) -> Served {
        self.try_read(worker, batch).expect("the read blocked")
    }

    pub fn try_read(&mut self, worker: usize, batch: &Arc<Batch>) -> Option<Served> {
        Some(Served::of(batch, self.call(worker, Call::Read(vec![(TABLE, batch.clone())]))?.unwrap()))
    }

    pub fn prefetch(&mut self, worker: usize, batch: &Arc<Batch>) {
        self.call(worker, Call::Prefetch { batches: vec![(TABLE, batch.clone())], steps_ahead: 1 })
            .unwrap()
            .unwrap();
    }

    /// How many ids the workers have sent since this was last asked.
    pub fn take_ids_sent(&mut self) -> usize {
        let ids = |request| match request {
            RequestBody::Read(read) => read.rows.count(),
            RequestBody::Push(push, _) => push.rows.count(),
            RequestBody::Open(_) | RequestBody::Close(_) => 0,
        };
        self.sent.drain(..).map(ids).sum()
    }

    pub fn try_update(&mut self, worker: usize, batch: &Arc<Batch>) -> Option<Result<(), Error>> {
        Some(self.call(worker, self.tally_step(worker, batch))?.map(drop))
    }

    /// An update whose requests are lost.
    pub fn update_unheard(&mut self, worker: usize, batch: &Arc<Batch>) {
        let mut pending = PendingCall::new(self.now, Rank(0), self.tally_step(worker, batch));
        assert!(self.workers[worker].group.poll(self.now, &mut pending).is_ready());
        self.collect();
        self.network.clear();
    }

    pub fn tally_step(&self, worker: usize, batch: &Arc<Batch>) -> Call {
        let lr = self.table.spec.optimizer.lr();
        Call::Step(vec![Gradients::new(TABLE, batch.clone(), tally(worker, batch), lr).unwrap()])
    }

    pub fn try_flush(&mut self, worker: usize) -> Option<Result<(), Error>> {
        Some(self.call(worker, Call::Control(Control::Flush(None)))?.map(drop))
    }

    /// Has a worker give up on all that is unacknowledged. Returns how many of its updates are refused and unknown.
    pub fn stop(&mut self, worker: usize) -> (u64, u64) {
        self.call(worker, Call::Stop(Error::Closed));
        let stats = self.workers[worker].stats();
        (stats.updates_refused, stats.updates_unknown)
    }

    /// Moves the workers' requests into the network.
    pub fn collect(&mut self) {
        for (worker, Worker { group, lane, retries, .. }) in self.workers.iter_mut().enumerate() {
            let mut has_worked = true;
            while has_worked {
                lane.handle_commands(self.now, &group.take_commands());
                has_worked = lane.advance(self.now) | (!self.holds_chores && lane.do_a_chore(self.now));
                lane.check_invariants();
                for (Request { shard, body, seen, tables, heard, .. }, is_retry) in lane.take_requests() {
                    *retries += u64::from(is_retry);
                    self.sent.push(body.clone());
                    let (message, listener) = (Message::Request(body), Listener { tables, heard });
                    self.network.push_back(Packet { worker, shard, message, landmark: seen, listener });
                }
                lane.take_events().into_iter().for_each(|event| group.handle_event(self.now, event));
            }
        }
    }

    /// A row as its shard has it.
    pub fn truth(&self, id: RowId) -> ([f32; DIM], Version) {
        let mut rows = WantedRowsBuilder::default();
        rows.begin_block(Shape::of(Format::F32, &self.table.spec));
        rows.add_id(self.table.id, id);
        let read = Read { rows: rows.finish(), ..Read::default() };
        let answer = self.shards[shard_of(id).0 as usize].read(&read, &Listener::default(), None).unwrap();
        let ((_, found), mut values) = (answer.found.blocks(&read.rows).next().unwrap(), [0.0; DIM]);
        let Some(Found::Row { version, values: encoded, .. }) = found.iter().next() else {
            return (values, Version(0));
        };
        found.reader().decode(encoded, &self.table.spec.init, id, &mut values);
        (values, version)
    }

    pub fn lookup(&mut self, worker: usize, batch: &Arc<Batch>) -> Served {
        self.try_lookup(worker, batch).expect("the lookup blocked").unwrap()
    }

    pub fn update(&mut self, worker: usize, batch: &Arc<Batch>) {
        self.try_update(worker, batch).expect("the update blocked").unwrap();
    }

    /// A lookup and an update.
    pub fn step(&mut self, worker: usize, batch: &Arc<Batch>) -> Served {
        let served = self.lookup(worker, batch);
        self.update(worker, batch);
        served
    }

    pub fn flush(&mut self, worker: usize) {
        self.try_flush(worker).expect("the flush blocked").unwrap();
    }

    /// Lets time pass, waking workers only when they have asked for it.
    pub fn wait(&mut self, duration: Duration) {
        let end = self.now + duration;
        self.settle();
        while let Some(timer) =
            self.workers.iter().filter_map(Worker::next_timer).min().filter(|&at| at <= end)
        {
            self.now = self.now.max(timer);
            self.settle();
        }
        self.now = end;
    }

    /// Delivers in order all that is not held back, and says whether there was anything.
    pub fn settle(&mut self) -> bool {
        let mut has_moved = false;
        loop {
            self.collect();
            let Some(i) = self.network.iter().position(|packet| self.can_deliver(packet)) else {
                return has_moved;
            };
            let packet = self.network.remove(i).unwrap();
            self.deliver(packet);
            has_moved = true;
        }
    }

    pub fn can_deliver(&self, packet: &Packet) -> bool {
        let is_held = match &packet.message {
            Message::Request(RequestBody::Push(..)) => self.holds_pushes,
            Message::Request(RequestBody::Read(Read { writer: Some(writer), after, .. })) => {
                let writer = self.shards[packet.shard.0 as usize].writer(*writer);
                matches!(writer, WriterState::Open { applied } if applied < *after)
            }
            _ => false,
        };
        !is_held && !self.stalled.contains(&packet.shard)
    }

    pub fn deliver(&mut self, Packet { worker, shard, message, landmark, listener }: Packet) {
        match message {
            Message::Reply(body, news) => {
                self.workers[worker].lane.handle_reply(self.now, Reply { shard, body, at: landmark, news })
            }
            Message::Request(request) => {
                let subject = request.subject();
                let (author, progress) = match &request {
                    RequestBody::Push(push, attempt) => (push.author, Some(&attempt.progress)),
                    RequestBody::Read(read) => (read.author, read.writer.and(Some(&read.progress))),
                    RequestBody::Open(_) | RequestBody::Close(_) => (Author(0), None),
                };
                if let Some(watermark) = progress.and_then(|it| it.watermark_of(self.table.id)) {
                    self.watermarks.insert((worker, shard), watermark);
                }
                let answer = (self.shards[shard.0 as usize].check_seen(landmark, true))
                    .and_then(|()| self.answer(shard, request, &listener))
                    .unwrap_or_else(|refusal| ReplyBody::Refused { subject, refusal });
                let news = self.news(shard, author, landmark, &listener);
                let landmark = self.shards[shard.0 as usize].landmark();
                self.network.push_back(Packet {
                    worker,
                    shard,
                    message: Message::Reply(answer, news),
                    landmark,
                    listener,
                });
            }
        }
    }

    /// Closes every writer of every shard, as a primary does with the hosts of an `oversized` step.
    pub fn refuse_rounds(&mut self, oversized: OversizedStep) {
        for shard in 0..self.shards.len() {
            let writers = self.shards[shard].writers().collect();
            self.commit(ShardId(shard as u32), LogEntry::RefuseRound { writers, oversized }).unwrap();
        }
    }

    /// Closes every writer of a shard, as its primary does with those that stay silent.
    pub fn expire_writers(&mut self, shard: ShardId) {
        let writers: Vec<_> = self.shards[shard.0 as usize].writers().collect();
        writers.into_iter().for_each(|writer| drop(self.commit(shard, LogEntry::Close { writer })));
    }

    pub fn commit(&mut self, shard: ShardId, entry: LogEntry) -> Result<(), Refusal> {
        let shard = &mut self.shards[shard.0 as usize];
        shard.check(&entry)?;
        shard.apply(shard.applied().next(), &entry);
        Ok(())
    }

    fn news(&self, shard: ShardId, author: Author, seen: Landmark, listener: &Listener) -> News {
        let (shard, table) = (&self.shards[shard.0 as usize], self.table.id);
        let cutoff = shard.logged_cutoff(table);
        let ttl = shard
            .time_to_live(table)
            .into_iter()
            .chain((cutoff.position > LogIndex(0)).then_some(cutoff.ttl))
            .min();
        News {
            evictions: shard.eviction_cutoffs().clone(),
            cutoffs: PerTable::all(cutoff.position),
            ttls_ms: PerTable::all(ttl.unwrap_or_default().as_millis() as u64),
            outside_writes: match author {
                Author(0) => Default::default(),
                _ => shard.outside_writes(&listener.tables.ids, listener.heard, author),
            },
            // These shards keep no checksums unless a test logs them.
            unvouched: (seen.checksums != 0 && !shard.vouches_for(seen)).then_some(seen.position),
        }
    }

    /// Answers as a primary would whose entries commit at once.
    fn answer(
        &mut self,
        id: ShardId,
        request: RequestBody,
        listener: &Listener,
    ) -> Result<ReplyBody, Refusal> {
        let (subject, shard) = (request.subject(), &self.shards[id.0 as usize]);
        let entry = match request {
            RequestBody::Read(read) => {
                let mut rows = shard.read(&read, listener, None)?;
                // Without rounds there is no election, and no row is hot.
                if matches!(read.kind, ReadKind::Window { hot_of: Some(_), .. }) {
                    rows.window.get_or_insert_default();
                }
                return Ok(ReplyBody::Rows(rows));
            }
            RequestBody::Push(Push { writer, tag: Some(tag), .. }, attempt)
                if let Some(Refusal::Full(full)) = self.refusal
                    && attempt.is_last_try =>
            {
                let oversized = OversizedStep { step: tag.step, bytes: 0, limit: 0, full: Some(full) };
                Some(LogEntry::RefuseRound { writers: vec![writer], oversized })
            }
            RequestBody::Push(..) if self.refusal.is_some() => return Err(self.refusal.clone().unwrap()),
            RequestBody::Push(push, attempt) => match shard.writer(push.writer) {
                WriterState::Open { applied } if !is_repeated_push(push.sequence, applied)? => {
                    shard.check_claims(&push, &attempt.claims)?;
                    let whole = push.rows.blocks().filter(|block| block.contents == Contents::WholeRows);
                    for block in whole.flat_map(|block| block.runs()) {
                        if !shard.is_alone(block.table, push.author, attempt.alone_since.get(block.table)) {
                            return Err(Refusal::NotAlone(block.table));
                        }
                    }
                    Some(LogEntry::Push(push))
                }
                _ => None,
            },
            RequestBody::Close(writer) => Some(LogEntry::Close { writer }),
            RequestBody::Open(_) => Some(LogEntry::Open),
        };
        entry.map_or(Ok(()), |entry| self.commit(id, entry))?;
        let shard = &self.shards[id.0 as usize];
        shard.reply(shard.catalog().history, subject, shard.applied())
    }
}
