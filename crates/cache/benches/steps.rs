//! What a worker's cache costs in processor time, with no sockets: `cargo bench -p embank-cache`.
//!
//! Four workers take turns at batches of 512 x 26 ids from Zipf(1.02) over 200 million rows of 64
//! floats, prefetching one step ahead. Only the time inside the cache's calls is counted.
#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "it measures time")]

use std::sync::Arc;
use std::time::{Duration, Instant};

use embank_cache::{Cache, CacheConfig, Scope};
use embank_rows::{Batch, Format, Init, Optimizer, RowId, ShardId, TableId, TableSpec, mix};
use embank_shard::{LogEntry, Shard};
use embank_staleness::Staleness;
use embank_wire::{Catalog, ReplyBody, RequestBody, TableInfo, Time};

const WORKERS: u64 = 4;
const SHARDS: u32 = 4;
const STEPS: u64 = 250;
const IDS: u64 = 512 * 26;
const DIM: usize = 64;
const STEP_NANOS: u64 = 5_000_000;
const PHASES: [&str; 4] = ["prefetch", "lookup", "update", "replies"];

fn main() {
    let filter = std::env::args().skip(1).find(|argument| !argument.starts_with('-')).unwrap_or_default();
    println!("{:<14}{PHASES:>8?}  in CPU-s per million distinct rows", "");
    for wire in [Format::F32, Format::Int8, Format::Compact] {
        for (size, bytes) in [("none", 0), ("64MiB", 64 << 20), ("1GiB", 1 << 30)] {
            let name = format!("{wire}-{size}");
            if name.contains(&filter) {
                measure(&name, CacheConfig { wire, bytes, ..CacheConfig::default() });
            }
        }
    }
}

fn measure(name: &str, config: CacheConfig) {
    let optimizer = Optimizer::RowwiseAdagrad { lr: 0.05, eps: 1e-10, initial_accumulator: 0.1 };
    let spec = TableSpec { dim: DIM, optimizer, init: Init::Uniform { low: -0.01, high: 0.01, seed: 0 } };
    let table = TableInfo {
        id: TableId(1),
        name: name.into(),
        spec,
        staleness: Staleness::default(),
        revision: 1,
        loading: false,
    };
    let catalog =
        Catalog { revision: 1, last_table: table.id, tables: vec![table.clone()], ..Catalog::default() };
    let mut shards: Vec<_> =
        (0..SHARDS).map(|id| Shard::new(embank_shard::ShardConfig::new(ShardId(id), SHARDS, 0))).collect();
    shards.iter_mut().for_each(|shard| commit(shard, LogEntry::Catalog(catalog.clone())));
    let worker = |seed| (Cache::new(&table, SHARDS, config, seed).unwrap(), draw(seed));
    let mut workers: Vec<_> = (0..WORKERS).map(worker).collect();

    let mut spent = [Duration::ZERO; PHASES.len()];
    let (mut values, gradients) = (vec![0.0; IDS as usize * DIM], vec![0.01; IDS as usize * DIM]);
    for turn in 0..STEPS * WORKERS {
        let (cache, next) = &mut workers[(turn % WORKERS) as usize];
        let now = Time(turn * STEP_NANOS / WORKERS);
        let batch = std::mem::replace(next, draw(turn + WORKERS));
        let floats = batch.distinct().len() * DIM;
        let mut lookup = timed(&mut spent[1], || cache.begin_lookup(now, &batch));
        while timed(&mut spent[1], || cache.poll_lookup(now, &mut lookup, &mut values[..floats], None))
            .is_pending()
        {
            exchange(now, cache, &mut shards, &mut spent[3]);
        }
        timed(&mut spent[0], || cache.prefetch(now, next)).unwrap();
        assert!(
            timed(&mut spent[2], || cache.poll_update(now, &batch, &gradients[..floats], None)).is_ready()
        );
        exchange(now, cache, &mut shards, &mut spent[3]);
    }

    let stats = workers[0].0.stats();
    let per_million = spent.map(|spent| spent.as_secs_f64() * 1e6 / (stats.distinct_rows * WORKERS) as f64);
    let per_id = [stats.rows_pulled, stats.rows_pushed].map(|rows| rows as f64 / stats.lookups as f64);
    let all: f64 = per_million.iter().sum();
    println!("{name:<14}{per_million:>10.3?}  all {all:.3}  pulled and pushed per id {per_id:.3?}");
}

fn exchange(now: Time, cache: &mut Cache, shards: &mut [Shard], spent: &mut Duration) {
    for (id, request) in timed(spent, || cache.poll_requests(now, Scope::All)) {
        let (shard, table) = (&mut shards[id.0 as usize], TableId(1));
        let subject = request.subject();
        let mut write = |entry| {
            commit(shard, entry);
            shard.reply(Default::default(), subject, shard.applied()).unwrap()
        };
        let answer = match request {
            RequestBody::Open(_) => write(LogEntry::Open { table }),
            RequestBody::Push(push) => write(LogEntry::Push { table, push }),
            RequestBody::Read(read) => ReplyBody::Rows(shard.read(table, &read).unwrap()),
            RequestBody::Close(_) => continue,
        };
        timed(spent, || cache.handle_reply(now, id, answer));
    }
}

fn commit(shard: &mut Shard, entry: LogEntry) {
    shard.apply(shard.applied().next(), &entry);
}

fn timed<T>(spent: &mut Duration, call: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = call();
    *spent += start.elapsed();
    result
}

fn draw(number: u64) -> Arc<Batch> {
    let power = 1.0 - 1.02;
    let (first, last) = (0.5f64.powf(power), 200e6f64.powf(power));
    let rank =
        |i| (first + mix(number * IDS + i) as f64 / u64::MAX as f64 * (last - first)).powf(1.0 / power);
    Arc::new(Batch::new(&(0..IDS).map(|i| RowId(rank(i).round() as u64)).collect::<Vec<_>>()))
}
