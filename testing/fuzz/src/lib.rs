//! What the fuzzers share.

use std::path::Path;
use std::sync::LazyLock;

use embank_rows::{Format, Init, Optimizer, RowId, ShardId, TableId, TableSpec, Version};
use embank_shard::{LogEntry, Shard, ShardConfig, WriterState};
use embank_wire::{Catalog, Push, PushedRow, PushedRowsBuilder, Sequence, Staleness, TableInfo, WriterId};
use serde::de::DeserializeOwned;
use tempfile::TempDir;

/// The values at the start of `data`, one after the other, for as long as they decode.
pub fn values<T: DeserializeOwned>(mut data: &[u8]) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || {
        let value;
        (value, data) = postcard::take_from_bytes(data).ok()?;
        Some(value)
    })
}

/// One narrow table for each optimizer, so that short inputs can be whole rows. The last is being loaded.
pub fn catalog() -> Catalog {
    let optimizers = [
        Optimizer::RowwiseAdagrad { lr: 0.1, eps: 1e-10, initial_accumulator: 0.0 },
        Optimizer::Adagrad { lr: 0.1, eps: 1e-10, initial_accumulator: 0.0 },
        Optimizer::Adam { lr: 0.1, beta1: 0.9, beta2: 0.999, eps: 1e-8 },
        Optimizer::Sgd { lr: 0.1 },
        Optimizer::Sgd { lr: 0.1 },
    ];
    let tables = (0..).zip(optimizers).map(|(id, optimizer)| TableInfo {
        id: TableId(id),
        name: format!("table-{id}"),
        spec: TableSpec { dim: 1, optimizer, init: Init::Zeros },
        staleness: Staleness { window_rows: 4, ..Staleness::default() },
        revision: 0,
        loading: id == 4,
    });
    Catalog { revision: 1, last_table: TableId(4), tables: tables.collect(), ..Catalog::default() }
}

/// A shard with the tables of [`catalog`], and a writer on each that is open.
pub fn shard() -> Shard {
    let mut shard = Shard::new(settings());
    let opens = (0..4).map(|table| LogEntry::Open { table: TableId(table) });
    for entry in [LogEntry::Catalog(catalog())].into_iter().chain(opens) {
        shard.apply(shard.applied().next(), &entry);
    }
    shard
}

/// With bounds small enough to be reached.
pub fn settings() -> ShardConfig {
    ShardConfig { feed_ids: 4, tombstones: 2, ..ShardConfig::new(ShardId(0), 1, 0) }
}

/// The next push of the writer that [`shard`] opened on `table`, of one row: `(id, updates, samples, read_at)`.
pub fn push(shard: &Shard, table: u8, row: (u8, u32, u32, u64), gradient: f32, lr: f32) -> LogEntry {
    let table = TableId(u32::from(table % 4));
    let writer = WriterId(u64::from(table.0) + 2);
    let sequence =
        if let WriterState::Open { applied } = shard.writer(writer) { applied.next() } else { Sequence(1) };
    let (id, updates, samples, read_at) = (RowId(u64::from(row.0 % 8)), row.1, row.2, Version(row.3));
    let mut rows = PushedRowsBuilder::new(Format::F32, 1, lr, 1);
    rows.add(PushedRow { id, updates, samples, read_at }, &[gradient], 0);
    LogEntry::Push { table, push: Push { writer, sequence, report: Default::default(), rows: rows.finish() } }
}

/// A folder that now holds these files.
pub fn folder_with(files: &[(&str, &[u8])]) -> &'static Path {
    static FOLDER: LazyLock<TempDir> = LazyLock::new(|| tempfile::tempdir().unwrap());
    for (name, contents) in files {
        let path = FOLDER.path().join(name);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, contents).unwrap();
    }
    FOLDER.path()
}
