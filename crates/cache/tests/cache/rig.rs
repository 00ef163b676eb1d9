//! Workers, shards and the messages between them.
//!
//! The table is a tally: SGD at rate 1 from zeroes, and each worker adds one to its own column.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use embank_cache::{Cache, CacheConfig, Error, Scope};
use embank_rows::{Batch, Format, Init, Optimizer, RowId, ShardId, TableId, TableSpec, Version};
use embank_shard::{LogEntry, Shard, WriterState, is_repeated_push};
use embank_staleness::Staleness;
use embank_wire::WantedRowsBuilder;
use embank_wire::{
    Catalog, Found, Read, Refusal, ReplyBody, RequestBody, RequestId, Sequence, TableInfo, Time,
};

pub const SHARDS: u32 = 2;
const TABLE_NAME: &str = "tally";
pub const DIM: usize = 4;
pub const SGD: Optimizer = Optimizer::Sgd { lr: 1.0 };

pub struct Rig {
    pub now: Time,
    pub table: TableInfo,
    pub shards: Vec<Shard>,
    pub workers: Vec<Cache>,
    pub network: VecDeque<Packet>,
    /// Messages to and from these shards stay in the network.
    pub stalled: BTreeSet<ShardId>,
    /// Whether pushes stay in the network while everything else is delivered.
    pub holds_pushes: bool,
    /// What every shard says to pushes instead of applying them.
    pub refusal: Option<Refusal>,
    /// Every request that a worker has sent.
    pub sent: Vec<RequestBody>,
}

#[derive(Clone)]
pub struct Packet {
    pub worker: usize,
    pub shard: ShardId,
    pub message: Message,
}

#[derive(Clone)]
pub enum Message {
    Request(RequestBody),
    Reply(ReplyBody),
}

/// What a lookup or a read returned.
#[derive(Debug, PartialEq)]
pub struct Served {
    pub values: Vec<f32>,
    pub versions: Vec<Version>,
}

impl Served {
    pub fn blank(batch: &Batch) -> Self {
        let rows = batch.distinct().len();
        Self { values: vec![f32::NAN; rows * DIM], versions: vec![Version(0); rows] }
    }
}

pub fn shard_of(id: RowId) -> ShardId {
    id.shard(embank_rows::ShardSalt::of_table(TABLE_NAME), SHARDS)
}

pub fn batch(ids: impl IntoIterator<Item = u64>) -> Arc<Batch> {
    Arc::new(Batch::new(&ids.into_iter().map(RowId).collect::<Vec<_>>()))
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
        let spec = TableSpec { dim: DIM, optimizer, init: Init::Zeros };
        let table = TableInfo {
            id: TableId(1),
            name: TABLE_NAME.into(),
            spec,
            staleness,
            revision: 1,
            loading: false,
        };
        let catalog =
            Catalog { revision: 1, last_table: table.id, tables: vec![table.clone()], ..Catalog::default() };
        let shard = |id| {
            // Small enough that feeds lapse and writers are forgotten.
            let config = embank_shard::ShardConfig::new(ShardId(id), SHARDS, 0);
            Shard::new(embank_shard::ShardConfig { feed_ids: 64, tombstones: 2, ..config })
        };
        let worker = |(seed, &config)| Cache::new(&table, SHARDS, config, seed).unwrap();
        let mut rig = Self {
            now: Time(0) + Duration::from_secs(100),
            shards: (0..SHARDS).map(shard).collect(),
            workers: (0..).zip(workers).map(worker).collect(),
            table,
            network: VecDeque::new(),
            stalled: BTreeSet::new(),
            holds_pushes: false,
            refusal: None,
            sent: Vec::new(),
        };
        (0..SHARDS).for_each(|shard| drop(rig.commit(ShardId(shard), LogEntry::Catalog(catalog.clone()))));
        rig
    }

    /// A lookup, or `None` if it cannot finish without the messages that are held back.
    pub fn try_lookup(&mut self, worker: usize, batch: &Arc<Batch>) -> Option<Result<Served, Error>> {
        let mut lookup = self.workers[worker].begin_lookup(self.now, batch);
        let mut served = Served::blank(batch);
        let Served { values, versions } = &mut served;
        let result =
            self.drive(worker, |cache, now| cache.poll_lookup(now, &mut lookup, values, Some(versions)));
        self.workers[worker].end_lookup(lookup);
        Some(result?.map(|()| served))
    }

    pub fn lookup(&mut self, worker: usize, batch: &Arc<Batch>) -> Served {
        self.try_lookup(worker, batch).expect("the lookup blocked").unwrap()
    }

    pub fn read(&mut self, worker: usize, batch: &Arc<Batch>) -> Served {
        let read = self.workers[worker].begin_read(self.now, batch);
        let mut served = Served::blank(batch);
        let result = self
            .drive(worker, |cache, _| cache.poll_read(&read, &mut served.values, Some(&mut served.versions)));
        result.expect("the read blocked").unwrap();
        served
    }

    pub fn try_update(&mut self, worker: usize, batch: &Arc<Batch>) -> Option<Result<(), Error>> {
        self.drive(worker, |cache, now| cache.poll_update(now, batch, &tally(worker, batch), None))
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

    pub fn try_flush(&mut self, worker: usize) -> Option<Result<(), Error>> {
        let mut flush = self.workers[worker].begin_flush(self.now);
        self.drive(worker, |cache, _| cache.poll_flush(&mut flush))
    }

    pub fn flush(&mut self, worker: usize) {
        self.try_flush(worker).expect("the flush blocked").unwrap();
    }

    /// Polls a call, delivering messages in between, until it is ready or nothing more can happen.
    pub fn drive<T>(
        &mut self,
        worker: usize,
        mut call: impl FnMut(&mut Cache, Time) -> Poll<T>,
    ) -> Option<T> {
        loop {
            let polled = call(&mut self.workers[worker], self.now);
            let has_moved = self.settle();
            match polled {
                Poll::Ready(result) => return Some(result),
                Poll::Pending if has_moved => {}
                Poll::Pending => return None,
            }
        }
    }

    /// Lets time pass, waking workers only when they have asked for it.
    pub fn wait(&mut self, duration: Duration) {
        let end = self.now + duration;
        self.settle();
        while let Some(timer) =
            self.workers.iter().filter_map(Cache::next_timer).min().filter(|&at| at <= end)
        {
            self.now = self.now.max(timer);
            self.workers.iter_mut().for_each(|worker| worker.handle_timer(self.now));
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

    /// Moves the workers' requests into the network.
    pub fn collect(&mut self) {
        for (worker, cache) in self.workers.iter_mut().enumerate() {
            for (shard, request) in cache.poll_requests(self.now, Scope::All) {
                self.sent.push(request.clone());
                self.network.push_back(Packet { worker, shard, message: Message::Request(request) });
            }
        }
    }

    pub fn can_deliver(&self, packet: &Packet) -> bool {
        let is_held = match &packet.message {
            Message::Request(RequestBody::Push(_)) => self.holds_pushes,
            Message::Request(RequestBody::Read(Read { writer: Some(writer), after, .. })) => {
                let writer = self.shards[packet.shard.0 as usize].writer(*writer);
                matches!(writer, WriterState::Open { applied } if applied < *after)
            }
            _ => false,
        };
        !is_held && !self.stalled.contains(&packet.shard)
    }

    pub fn deliver(&mut self, Packet { worker, shard, message }: Packet) {
        match message {
            Message::Reply(answer) => self.workers[worker].handle_reply(self.now, shard, answer),
            Message::Request(request) => {
                let subject = request.subject();
                let answer = self
                    .answer(shard, request)
                    .unwrap_or_else(|refusal| ReplyBody::Refused { subject, refusal });
                self.network.push_back(Packet { worker, shard, message: Message::Reply(answer) });
            }
        }
    }

    /// Closes every writer of a shard, as its primary does with those that stay silent.
    pub fn expire_writers(&mut self, shard: ShardId) {
        let writers: Vec<_> = self.shards[shard.0 as usize].writers().collect();
        writers.into_iter().for_each(|writer| drop(self.commit(shard, LogEntry::Close { writer })));
    }

    /// A row's version, and how many of other workers' updates a copy of it may lack now.
    pub fn budget_of(&self, id: RowId) -> (Version, u32) {
        self.shards[shard_of(id).0 as usize].budget_of(self.table.id, id).unwrap()
    }

    /// A row as its shard has it.
    pub fn truth(&self, id: RowId) -> ([f32; DIM], Version) {
        let mut rows = WantedRowsBuilder::new(1);
        rows.add_id(id);
        let read = Read {
            id: RequestId(0),
            revision: self.table.revision,
            writer: None,
            after: Sequence(0),
            cursor: None,
            confirm: false,
            rows: rows.finish(Format::F32),
        };
        let found = self.shards[shard_of(id).0 as usize].read(self.table.id, &read).unwrap().rows;
        let mut values = [0.0; DIM];
        let Some(Found::Row { version, values: encoded, .. }) =
            found.iter(Format::F32, &self.table.spec).next()
        else {
            return (values, Version(0));
        };
        encoded.decode(&self.table.spec.init, id, &mut values);
        (values, version)
    }

    pub fn commit(&mut self, shard: ShardId, entry: LogEntry) -> Result<(), Refusal> {
        let shard = &mut self.shards[shard.0 as usize];
        shard.check(&entry)?;
        shard.apply(shard.applied().next(), &entry);
        Ok(())
    }

    /// Answers as a primary would whose entries commit at once.
    fn answer(&mut self, id: ShardId, request: RequestBody) -> Result<ReplyBody, Refusal> {
        let (table, subject, shard) = (self.table.id, request.subject(), &self.shards[id.0 as usize]);
        let entry = match request {
            RequestBody::Read(read) => return shard.read(table, &read).map(ReplyBody::Rows),
            RequestBody::Push(_) if self.refusal.is_some() => return Err(self.refusal.clone().unwrap()),
            RequestBody::Push(push) => match shard.writer(push.writer) {
                WriterState::Open { applied } if !is_repeated_push(push.sequence, applied)? => {
                    Some(LogEntry::Push { table, push })
                }
                _ => None,
            },
            RequestBody::Close(writer) => Some(LogEntry::Close { writer }),
            RequestBody::Open(_) => Some(LogEntry::Open { table }),
        };
        entry.map_or(Ok(()), |entry| self.commit(id, entry))?;
        let shard = &self.shards[id.0 as usize];
        shard.reply(shard.catalog().history, subject, shard.applied())
    }
}
