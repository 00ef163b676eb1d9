//! What the two settings of the extents trade: bytes written against disk held.
//!
//! It counts the bytes that a saver asks for, with no disk, so only the last column depends on the machine.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use embank_rows::{Format, Init, Optimizer, RowId, ShardId, TableId, TableSpec, mix};
use embank_shard::{LogEntry, SaveConfig, SaveStep, Saver, Shard, ShardConfig};
use embank_store::ExtentId;
use embank_wire::{Catalog, Push, PushedRow, PushedRowsBuilder, Sequence, Shape, TableInfo, WriterId};

const TABLE: TableId = TableId(1);
const ROWS: u64 = 1 << 20;
const DIM: usize = 64;
const BATCH: u64 = 1024;

/// Turns a random number into an id.
type Ids = fn(u64) -> u64;

fn main() {
    let zipf: Ids = |random| mix((ROWS as f64).powf(random as f64 / u64::MAX as f64) as u64) % ROWS;
    println!(
        "ids   wire  log share  garbage share  B logged/update  B saved/update  peak extents/rows  ns/update"
    );
    for (name, ids) in [("zipf", zipf), ("even", |random| random % ROWS)] {
        for (wire, format) in [("f32", Format::F32), ("int8", Format::Int8)] {
            for (log_share, garbage_share) in [(0.2, 0.2), (0.2, 0.4), (0.2, 0.6), (0.1, 0.4), (0.4, 0.4)] {
                print!("{name:5} {wire:4} {log_share:10} {garbage_share:14} ");
                train(ids, format, log_share, garbage_share);
            }
        }
    }
}

fn train(ids: Ids, format: Format, log_share: f64, garbage_share: f64) {
    let mut run = Run::new(garbage_share);
    for first in (0..ROWS).step_by(BATCH as usize) {
        run.push(format, first..first + BATCH);
    }
    run.flush();
    let (rows_bytes, mut draws) = (run.shard.rows_bytes() as f64, (0..).map(mix));
    // The first pass lets garbage build up.
    for _ in 0..2 {
        run.totals = Totals::default();
        while run.totals.updates < 6 * ROWS {
            let flush_at = run.totals.logged_bytes + (log_share * rows_bytes) as u64;
            while run.totals.logged_bytes < flush_at {
                run.push(format, draws.by_ref().take(BATCH as usize).map(ids));
            }
            run.flush();
        }
    }
    let Totals { updates, logged_bytes, saved_bytes, peak_bytes, saving } = run.totals;
    let (logged, saved, peak) =
        (logged_bytes / updates, saved_bytes / updates, peak_bytes as f64 / rows_bytes);
    println!("{logged:16} {saved:15} {peak:18.2} {:10}", saving.as_nanos() / u128::from(updates));
}

struct Run {
    shard: Shard,
    saver: Saver,
    pushes: u64,
    extents: BTreeMap<ExtentId, u64>,
    totals: Totals,
}

#[derive(Default)]
struct Totals {
    updates: u64,
    logged_bytes: u64,
    saved_bytes: u64,
    peak_bytes: u64,
    saving: Duration,
}

impl Run {
    fn new(garbage_share: f64) -> Self {
        let mut shard = Shard::new(ShardConfig::new(ShardId(0), 1, 0));
        // As small beside this shard as the usual sizes are beside one of several gigabytes.
        let saver =
            Saver::new(SaveConfig { block_bytes: 64 << 10, min_extent_bytes: 0, garbage_share }, &shard);
        let optimizer =
            Optimizer::RowwiseAdagrad { lr: 0.01, eps: 1e-8, initial_accumulator: 0.1, weight_decay: 0.0 };
        let (spec, staleness) = (TableSpec::new(DIM, optimizer, Init::Zeros), Default::default());
        let tables = vec![TableInfo { staleness, ..TableInfo::new(TABLE, "t".into(), spec) }];
        let catalog = Catalog { revision: 1, last_table: TABLE, tables, ..Catalog::default() };
        for entry in [LogEntry::Catalog(catalog), LogEntry::Open] {
            shard.apply(shard.applied().next(), &entry);
        }
        Self { shard, saver, pushes: 0, extents: BTreeMap::new(), totals: Totals::default() }
    }

    fn push(&mut self, format: Format, ids: impl Iterator<Item = u64>) {
        let mut rows = PushedRowsBuilder::default();
        rows.begin_block(
            Shape { format, dim: DIM, state_floats: 1 },
            Default::default(),
            BATCH as usize,
            &Default::default(),
        );
        rows.begin_table(TABLE, 0.01, 0);
        for id in ids.collect::<std::collections::BTreeSet<_>>() {
            rows.add(PushedRow { id: RowId(id), updates: 1, occurrences: 1 }, &[0.5; DIM], id);
            self.totals.updates += 1;
        }
        self.pushes += 1;
        let (sequence, rows) = (Sequence(self.pushes), rows.finish());
        self.totals.logged_bytes += rows.bytes() as u64;
        let push = Push { writer: WriterId(2), sequence, rows, ..Push::default() };
        self.shard.apply(self.shard.applied().next(), &LogEntry::Push(push));
    }

    fn flush(&mut self) {
        let began = Instant::now();
        self.saver.begin_flush(&self.shard);
        while let Some(step) = self.saver.step(&mut self.shard, false) {
            match step {
                SaveStep::Block(extent, block) => {
                    *self.extents.entry(extent).or_default() += block.len() as u64;
                    self.totals.saved_bytes += block.len() as u64;
                    self.shard.extent_reads().note_written(1);
                }
                SaveStep::Manifest(manifest) => {
                    self.totals.peak_bytes = self.totals.peak_bytes.max(self.extents.values().sum());
                    self.extents = manifest.extents.iter().map(|id| (*id, self.extents[id])).collect();
                }
                SaveStep::Nothing | SaveStep::Waiting => {}
            }
        }
        self.totals.saving += began.elapsed();
    }
}
