//! What a row costs one replica, stage by stage: `cargo bench -p embank-shard --bench hot_path [ROWS]`.
//!
//! Rows have 64 floats under row-wise Adagrad. Ids are uniform, so nearly every access misses the caches.
//! 100 ns a row is 0.1 CPU-seconds per million rows.

use std::hint::black_box;
use std::time::Instant;

use embank_rows::{Format, Init, Optimizer, RowId, ShardId, TableId, TableSpec, Version, mix};
use embank_shard::{Loader, LogEntry, Shard, ShardConfig};
use embank_staleness::HeldCopy;
use embank_staleness::Staleness;
use embank_wire::{
    Catalog, LogIndex, Push, PushedRow, PushedRowsBuilder, Read, RequestId, Sequence, TableInfo, WantedRow,
    WantedRowsBuilder, WriterId,
};

const TABLE: TableId = TableId(1);
const DIM: usize = 64;
const BATCH: u64 = 2048;
const BATCHES: u64 = 500;

fn main() {
    let rows = std::env::args().find_map(|arg| arg.parse().ok()).unwrap_or(10_000_000) / BATCH * BATCH;
    let config = ShardConfig::new(ShardId(0), 1, 1);
    let mut shard = Shard::new(config);
    let optimizer = Optimizer::RowwiseAdagrad { lr: 0.05, eps: 1e-10, initial_accumulator: 0.0 };
    let spec = TableSpec { dim: DIM, optimizer, init: Init::Normal { mean: 0.0, std: 0.01, seed: 0 } };
    let table = TableInfo {
        id: TABLE,
        name: "t".into(),
        spec,
        staleness: Staleness::default(),
        revision: 1,
        loading: false,
    };
    shard.apply(
        LogIndex(1),
        &LogEntry::Catalog(Catalog { revision: 1, tables: vec![table], ..Catalog::default() }),
    );
    shard.apply(LogIndex(2), &LogEntry::Open { table: TABLE });

    let (fresh, stale) = (Version(u64::MAX), Version(0));
    println!("{:36} {:>6} {:>6} {:>6} {:>6}   ns a row", "push", "check", "encode", "decode", "apply");
    pushes("new rows, f32", &mut shard, rows / BATCH, Format::F32, |n| (n, fresh));
    let bytes_a_row = shard.memory_bytes() as f64 / rows as f64;
    for format in [Format::F32, Format::Int8, Format::Compact] {
        pushes(&format!("any row, {format}"), &mut shard, BATCHES, format, |n| (mix(n) % rows, fresh));
        pushes(&format!("50,000 rows, all in windows, {format}"), &mut shard, BATCHES, format, |n| {
            (n * 7919 % 50_000, stale)
        });
        // The shares are those of `standin` with four caches.
        pushes(&format!("as in training, {format}"), &mut shard, BATCHES, format, |n| match mix(!n) % 100 {
            0..18 => (u64::MAX - n, fresh),
            18..46 => (mix(n) % rows.min(50_000), stale),
            _ => (mix(n) % rows, fresh),
        });
    }
    for format in [Format::F32, Format::Int8, Format::Compact] {
        reads(&format!("read any row, {format}"), &shard, format, None, |n| mix(n) % rows);
    }
    reads("read, still good", &shard, Format::F32, Some(Version(1)), |n| mix(n) % rows);
    reads("read, never written", &shard, Format::F32, None, |n| rows + n);

    let (mut scan, mut spent) = (shard.scan(), [0.0; 2]);
    let header = shard.next_block(&mut scan, 0).expect("a scan starts with its header");
    let mut loader = Loader::new(config, Default::default(), header).expect("the header is sound");
    while let Some(block) = timed(&mut spent[0], || shard.next_block(&mut scan, 1 << 20)) {
        timed(&mut spent[1], || loader.add_copied(&block)).expect("the block is sound");
    }
    println!("{:36} {:6.1}\n{:36} {:6.1}", "scan", spent[0] / rows as f64, "load", spent[1] / rows as f64);
    println!("{bytes_a_row:.1} bytes a row at {rows} rows");
}

fn pushes(
    name: &str,
    shard: &mut Shard,
    batches: u64,
    format: Format,
    row_and_read_at: impl Fn(u64) -> (u64, Version),
) {
    let gradient: Vec<_> = (0..DIM).map(|lane| (lane as f32).sin()).collect();
    let mut spent = [0.0; 4];
    for _ in 0..batches {
        let mut rows = PushedRowsBuilder::new(format, DIM, 0.05, BATCH as usize);
        let sequence = Sequence(shard.applied().0 - 1);
        for n in (sequence.0 - 1) * BATCH..sequence.0 * BATCH {
            let (row, read_at) = row_and_read_at(n);
            rows.add(PushedRow { id: RowId(mix(row)), updates: 1, samples: 1, read_at }, &gradient, n);
        }
        let push = Push { writer: WriterId(2), sequence, report: Default::default(), rows: rows.finish() };
        let entry = LogEntry::Push { table: TABLE, push };
        timed(&mut spent[0], || shard.check(&entry)).expect("the push is sound");
        let payload = timed(&mut spent[1], || entry.encode());
        let entry = timed(&mut spent[2], || LogEntry::decode(&payload)).expect("the payload is sound");
        timed(&mut spent[3], || shard.apply(shard.applied().next(), &entry));
    }
    println!("{name:36}{}", spent.map(|ns| format!(" {:6.1}", ns / (batches * BATCH) as f64)).concat());
}

fn reads(name: &str, shard: &Shard, format: Format, held: Option<Version>, row: impl Fn(u64) -> u64) {
    let mut spent = 0.0;
    for batch in 0..BATCHES {
        let mut rows = WantedRowsBuilder::new(BATCH as usize);
        let held = held.map(|version| HeldCopy { version, own_updates: 0 });
        (batch * BATCH..(batch + 1) * BATCH).for_each(|n| {
            rows.add(WantedRow { id: RowId(mix(row(n))), held, with_state: false, is_used_once: true })
        });
        let (id, after, rows) = (RequestId(batch), Sequence(0), rows.finish(format));
        let read = Read { id, revision: 1, writer: None, after, cursor: None, confirm: false, rows };
        timed(&mut spent, || shard.read(TABLE, &read)).expect("the read is sound");
    }
    println!("{name:36} {:6.1}", spent / (BATCHES * BATCH) as f64);
}

fn timed<T>(spent_ns: &mut f64, work: impl FnOnce() -> T) -> T {
    let began = Instant::now();
    let result = black_box(work());
    *spent_ns += began.elapsed().as_nanos() as f64;
    result
}
