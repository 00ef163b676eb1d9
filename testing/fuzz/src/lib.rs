//! What the fuzzers share.

mod host;

use std::path::Path;
use std::sync::LazyLock;

use embank_rows::{Basis, Format, Init, Optimizer, RowId, ShardId, Storage, TableId, TableSpec};
use embank_shard::{LogEntry, Round, Shard, ShardConfig, WriterState};
use embank_wire::{
    Author, Catalog, Contents, Push, PushedRow, PushedRowsBuilder, Retention, Sequence, Shape, Staleness,
    Step, TableInfo, WriterId,
};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tempfile::TempDir;

pub use crate::host::Host;

static CATALOG: LazyLock<Catalog> = LazyLock::new(catalog);

/// The values at the start of `data`, one after the other, for as long as they decode.
pub fn values<T: DeserializeOwned>(mut data: &[u8]) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || {
        let value;
        (value, data) = postcard::take_from_bytes(data).ok()?;
        Some(value)
    })
}

/// Adds an input to the corpus of a `target`: some `first` bytes, and then [`values`]. Unlike a file, it follows their types.
pub fn seed<T: Serialize>(target: &str, name: &str, first: &[u8], values: impl IntoIterator<Item = T>) {
    let bytes = values.into_iter().fold(first.to_vec(), |bytes, it| postcard::to_extend(&it, bytes).unwrap());
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(target);
    std::fs::create_dir_all(&folder).unwrap();
    std::fs::write(folder.join(name), bytes).unwrap();
}

/// One narrow table for each optimizer, so that short inputs can be whole rows. The last two have a retention, and
/// the last is being loaded. That one and the second keep their rows in 16 bits.
pub fn catalog() -> Catalog {
    let optimizers = [
        Optimizer::RowwiseAdagrad { lr: 0.1, eps: 1e-10, initial_accumulator: 0.0, weight_decay: 0.0 },
        Optimizer::Adagrad { lr: 0.1, eps: 1e-10, initial_accumulator: 0.0, weight_decay: 0.0 },
        Optimizer::Adam {
            lr: 0.1,
            beta1: 0.9,
            beta2: 0.999,
            eps: 1e-8,
            weight_decay: 0.0,
            corrects_eps: false,
            decays_first: false,
            skips_correction: false,
        },
        Optimizer::sgd(0.1),
        Optimizer::sgd(0.1),
    ];
    let bounded = Retention { min_count: Some(2), ttl: Some(1.0), max_rows: Some(3) };
    let tables = (0..).zip(optimizers).map(|(id, optimizer)| TableInfo {
        id: TableId(id),
        name: format!("table-{id}"),
        spec: TableSpec {
            dim: 1,
            optimizer,
            init: Init::Zeros,
            storage: if id % 3 == 1 { Storage::Int16 } else { Storage::F32 },
        },
        staleness: Staleness { read_bound: 8, write_bound: 6, adaptive: id != 1, ..Staleness::default() },
        revision: 0,
        loading: id == 4,
        retention: if id < 3 { Retention::default() } else { bounded },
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
    });
    Catalog { revision: 1, last_table: TableId(4), tables: tables.collect(), ..Catalog::default() }
}

/// A shard with the tables of [`catalog`], and four open writers.
pub fn shard() -> Shard {
    let mut shard = Shard::new(settings());
    let opens = (0..4).map(|_| LogEntry::Open);
    for entry in [LogEntry::Catalog(catalog())].into_iter().chain(opens) {
        shard.apply(shard.applied().next(), &entry);
    }
    shard
}

/// With bounds small enough to be reached.
pub fn settings() -> ShardConfig {
    ShardConfig { tombstones: 2, ..ShardConfig::new(ShardId(0), 1, 0) }
}

/// One row of one table, as `(table, id, updates, occurrences)`.
pub type Row = (u8, u8, u32, u32);

/// The next push of one of the writers that [`shard`] has opened.
pub fn push(
    shard: &Shard,
    writer: u8,
    (table, id, updates, occurrences): Row,
    gradient: f32,
    lr: f32,
) -> Push {
    let writer = WriterId(u64::from(writer % 4) + 2);
    let sequence =
        if let WriterState::Open { applied } = shard.writer(writer) { applied.next() } else { Sequence(1) };
    let mut rows = rows_of(table, Contents::Updates, lr);
    rows.add(PushedRow { id: RowId(u64::from(id % 8)), updates, occurrences }, &[gradient], 0);
    Push { writer, sequence, rows: rows.finish(), author: Author(writer.0), ..Push::default() }
}

/// A builder that is ready for rows of one of the first four tables.
pub fn rows_of(table: u8, contents: Contents, lr: f32) -> PushedRowsBuilder {
    let (table, mut rows) = (&CATALOG.tables[usize::from(table % 4)], PushedRowsBuilder::default());
    rows.begin_block(Shape::of(Format::F32, &table.spec), contents, 1, &Basis::default());
    rows.begin_table(table.id, lr, 0);
    rows
}

/// A round of these pushes, at one rate for all tables.
pub fn round(step: Option<Step>, pushes: Vec<Push>, lr: f32) -> LogEntry {
    let rates = (0..4).map(|table| (TableId(table), lr)).collect();
    LogEntry::Round(Round {
        rates,
        is_exact: false,
        ..Round::new(step, pushes.len() as u32, pushes, &CATALOG)
    })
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
