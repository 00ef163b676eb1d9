//! What a row costs one replica, stage by stage: `cargo bench -p embank-shard --bench hot_path -- [ROWS] [int16]`.
//!
//! Rows have 64 floats under row-wise Adagrad. Ids are uniform, so nearly every access misses the caches.
//! 100 ns a row is 0.1 CPU-seconds per million rows.

use std::hint::black_box;
use std::ops::Range;
use std::time::Instant;

use embank_rows::{Format, Init, Optimizer, RowId, ShardId, TableId, TableSpec, Version, mix};
use embank_shard::{Loader, LogEntry, Preview, RowBlock, Shard, ShardConfig, WriterState};
use embank_wire::{
    Catalog, LogIndex, Push, PushedRow, PushedRowsBuilder, Read, ReadKind, RequestId, Sequence, Shape, Step,
    TableInfo, WantedRow, WantedRowsBuilder, WriterId,
};

const TABLE: TableId = TableId(1);
const WRITER: WriterId = WriterId(2);
const DIM: usize = 64;
const BATCH: u64 = 2048;
const BATCHES: u64 = 500;
/// A round's rows come in this many parts.
const HOSTS: u64 = 8;

fn main() {
    let rows = std::env::args().find_map(|arg| arg.parse().ok()).unwrap_or(10_000_000) / BATCH * BATCH;
    let config = ShardConfig::new(ShardId(0), 1, 1);
    let mut shard = Shard::new(config);
    let optimizer =
        Optimizer::RowwiseAdagrad { lr: 0.05, eps: 1e-10, initial_accumulator: 0.0, weight_decay: 0.0 };
    let storage = std::env::args().find_map(|arg| arg.parse().ok()).unwrap_or_default();
    let spec =
        TableSpec { dim: DIM, optimizer, init: Init::Normal { mean: 0.0, std: 0.01, seed: 0 }, storage };
    let table = TableInfo::new(TABLE, "t".into(), spec);
    shard.apply(
        LogIndex(1),
        &LogEntry::Catalog(Catalog { revision: 1, tables: vec![table], ..Catalog::default() }),
    );
    shard.apply(LogIndex(2), &LogEntry::Open);

    println!("{:36} {:>6} {:>6} {:>6} {:>6}   ns a row", "push", "check", "encode", "decode", "apply");
    pushes("new rows, f32", &mut shard, rows / BATCH, Format::F32, 1, |n| n);
    let bytes_a_row = shard.memory_bytes() as f64 / rows as f64;
    for format in [Format::F32, Format::Int8, Format::Compact] {
        pushes(&format!("any row, {format}"), &mut shard, BATCHES, format, 1, |n| mix(n) % rows);
        pushes(&format!("round, any row, {format}"), &mut shard, BATCHES, format, HOSTS, |n| mix(n) % rows);
        pushes(&format!("round, same rows, {format}"), &mut shard, BATCHES, format, HOSTS, |n| {
            n % (BATCH / HOSTS)
        });
        // The shares are those of `standin` with four caches.
        pushes(
            &format!("round, as in training, {format}"),
            &mut shard,
            BATCHES,
            format,
            HOSTS,
            |n| match mix(!n) % 100 {
                0..18 => u64::MAX - n,
                18..46 => mix(n) % rows.min(50_000),
                _ => mix(n) % rows,
            },
        );
    }
    let (plain, step) = (ReadKind::Plain, Step(1));
    for format in [Format::F32, Format::Int8, Format::Compact] {
        reads(&format!("read any row, {format}"), &shard, format, plain, None, None, |n| mix(n) % rows);
        let leased = ReadKind::Current { step };
        reads(&format!("read with leases, {format}"), &shard, format, leased, None, None, |n| mix(n) % rows);
    }
    reads("read, mostly unchanged", &shard, Format::F32, plain, None, Some(Version(1)), |n| mix(n) % rows);
    reads("read, never written", &shard, Format::F32, plain, None, None, |n| rows + n);
    let mut preview = Preview::new(Some(Step(0)), 1);
    preview.add(&shard, &push(Format::F32, Sequence(0), 0..BATCH, |n| n));
    for (name, open) in [("read hot rows, f32", None), ("peek at them", Some(&mut preview))] {
        reads(name, &shard, Format::F32, ReadKind::Peek { step }, open, None, |n| n % BATCH);
    }

    let (mut scan, mut spent) = (shard.scan(), [0.0; 2]);
    let header = shard.next_block(&mut scan, 0).expect("a scan starts with its header");
    let mut loader = Loader::new(config, Default::default(), header).expect("the header is sound");
    while let Some(block) = timed(&mut spent[0], || shard.next_block(&mut scan, 1 << 20)) {
        timed(&mut spent[1], || loader.add_copied(&block)).expect("the block is sound");
    }
    println!("{:36} {:6.1}\n{:36} {:6.1}", "scan", spent[0] / rows as f64, "load", spent[1] / rows as f64);
    println!("{bytes_a_row:.1} bytes a row at {rows} rows");
    [0, 1, 10, 100, 1000].into_iter().for_each(|batches| delta(&mut shard, rows, batches));
}

/// What it costs the shard to give out the rows that so many `batches` have changed, at random places.
fn delta(shard: &mut Shard, rows: u64, batches: u64) {
    let (since, mut spent, mut bytes) = (shard.applied(), 0.0, 0);
    for _ in 0..batches {
        let WriterState::Open { applied } = shard.writer(WRITER) else { unreachable!("it is never closed") };
        let start = shard.applied().0 * BATCH;
        let push = push(Format::F32, applied.next(), start..start + BATCH, |n| mix(n) % rows);
        shard.apply(shard.applied().next(), &LogEntry::Push(push));
    }
    let snapshot = shard.snapshot(&[(TABLE, since)]).expect("the table exists");
    while let Some((_, block)) =
        timed(&mut spent, || shard.next_rows(&snapshot)).expect("nothing else happens")
    {
        bytes += block.bytes();
    }
    println!("a delta of {:7} rows takes {:6.1} ms", bytes / RowBlock::row_bytes(DIM + 1), spent / 1e6);
}

fn shape(format: Format) -> Shape {
    Shape { format, dim: DIM, state_floats: 1 }
}

fn push(format: Format, sequence: Sequence, numbers: Range<u64>, row: impl Fn(u64) -> u64) -> Push {
    let gradient: Vec<_> = (0..DIM).map(|lane| (lane as f32).sin()).collect();
    let mut rows = PushedRowsBuilder::default();
    rows.begin_block(shape(format), Default::default(), BATCH as usize, &Default::default());
    rows.begin_table(TABLE, 0.05, 0);
    numbers.for_each(|n| {
        rows.add(PushedRow { id: RowId(mix(row(n))), updates: 1, occurrences: 1 }, &gradient, n)
    });
    Push { writer: WRITER, sequence, rows: rows.finish(), ..Push::default() }
}

/// Each batch is a plain push, or a round if it has several `parts`.
fn pushes(name: &str, shard: &mut Shard, batches: u64, format: Format, parts: u64, row: impl Fn(u64) -> u64) {
    let mut spent = [0.0; 4];
    for _ in 0..batches {
        let WriterState::Open { applied } = shard.writer(WRITER) else { unreachable!("it is never closed") };
        let start_of = |part| (shard.applied().0 - 2) * BATCH + part * BATCH / parts;
        let part =
            |part| push(format, Sequence(applied.0 + 1 + part), start_of(part)..start_of(part + 1), &row);
        let entry = match parts {
            1 => LogEntry::Push(part(0)),
            _ => LogEntry::Round(shard.round_of(None, parts as u32, (0..parts).map(part).collect())),
        };
        timed(&mut spent[0], || shard.check(&entry)).expect("the push is sound");
        let payload = timed(&mut spent[1], || entry.encode());
        let entry = timed(&mut spent[2], || LogEntry::decode(&payload)).expect("the payload is sound");
        timed(&mut spent[3], || shard.apply(shard.applied().next(), &entry));
    }
    println!("{name:36}{}", spent.map(|ns| format!(" {:6.1}", ns / (batches * BATCH) as f64)).concat());
}

fn reads(
    name: &str,
    shard: &Shard,
    format: Format,
    kind: ReadKind,
    mut open: Option<&mut Preview>,
    held: Option<Version>,
    row: impl Fn(u64) -> u64,
) {
    let mut spent = 0.0;
    for batch in 0..BATCHES {
        let mut rows = WantedRowsBuilder::default();
        rows.begin_block(shape(format));
        (batch * BATCH..(batch + 1) * BATCH).for_each(|n| {
            rows.add(WantedRow {
                table: TABLE,
                id: RowId(mix(row(n))),
                held,
                with_state: false,
                is_kept: false,
            })
        });
        let read = Read { id: RequestId(batch), kind, rows: rows.finish(), ..Read::default() };
        timed(&mut spent, || shard.read(&read, &Default::default(), open.as_deref_mut()))
            .expect("the read is sound");
    }
    println!("{name:36} {:6.1}", spent / (BATCHES * BATCH) as f64);
}

fn timed<T>(spent_ns: &mut f64, work: impl FnOnce() -> T) -> T {
    let began = Instant::now();
    let result = black_box(work());
    *spent_ns += began.elapsed().as_nanos() as f64;
    result
}
