//! A shard, driven through its log as a replica would drive it.

mod extents;
mod pushes;
mod scans;

use embank_rows::{Format, Init, Optimizer, RowId, ShardId, TableId, TableSpec, Version};
use embank_shard::{LogEntry, Shard, ShardConfig};
use embank_staleness::Staleness;
use embank_wire::{
    Catalog, History, Push, PushedRow, PushedRowsBuilder, Refusal, ReplyBody, RequestId, Sequence, Subject,
    TableInfo, WriterId,
};

const TABLE: TableId = TableId(1);
const SGD: Optimizer = Optimizer::Sgd { lr: 1.0 };
const ADAGRAD: Optimizer = Optimizer::RowwiseAdagrad { lr: 0.1, eps: 1e-8, initial_accumulator: 0.0 };

fn config() -> ShardConfig {
    ShardConfig::new(ShardId(0), 1, 0)
}

fn table(id: TableId, optimizer: Optimizer, staleness: Staleness) -> TableInfo {
    let spec = TableSpec { dim: 2, optimizer, init: Init::Zeros };
    TableInfo { id, name: format!("table-{id}"), spec, staleness, revision: 1, loading: false }
}

/// A shard and the log that made it.
struct Logged {
    shard: Shard,
    log: Vec<LogEntry>,
}

impl Logged {
    fn new(config: ShardConfig, optimizer: Optimizer, staleness: Staleness) -> Self {
        let mut logged = Self { shard: Shard::new(config), log: Vec::new() };
        logged.change_catalog(|catalog| catalog.tables.push(table(TABLE, optimizer, staleness)));
        logged
    }

    fn apply(&mut self, entry: LogEntry) {
        self.log.push(LogEntry::decode(&entry.encode()).unwrap());
        self.shard.apply(self.shard.applied().next(), &entry);
    }

    /// Applies the entry of a worker of the first history, and returns what that worker is told.
    fn request(&mut self, entry: LogEntry) -> Result<ReplyBody, Refusal> {
        let subject = match &entry {
            LogEntry::Open { .. } => Subject::Open(RequestId(0)),
            LogEntry::Push { push, .. } => Subject::Push(push.writer, push.sequence),
            LogEntry::Close { writer } => Subject::Close(*writer),
            other => panic!("no worker asks for {other:?}"),
        };
        self.apply(entry);
        self.shard.check_invariants();
        self.shard.reply(History(0), subject, self.shard.applied())
    }

    fn change_catalog(&mut self, change: impl FnOnce(&mut Catalog)) {
        let mut catalog = self.shard.catalog().clone();
        change(&mut catalog);
        catalog.revision += 1;
        catalog.last_table =
            catalog.tables.iter().map(|table| table.id).fold(catalog.last_table, TableId::max);
        self.apply(LogEntry::Catalog(catalog));
    }

    fn open(&mut self, table: TableId) -> WriterId {
        match self.request(LogEntry::Open { table }) {
            Ok(ReplyBody::Opened { writer, .. }) => writer,
            other => panic!("{other:?}"),
        }
    }
}

/// A push at rate 1 of one update to each `(id, version read, gradient)`.
fn push(table: TableId, writer: WriterId, sequence: u64, rows: &[(u64, u64, f32)]) -> LogEntry {
    let mut builder = PushedRowsBuilder::new(Format::F32, 2, 1.0, rows.len());
    for &(id, read_at, gradient) in rows {
        let row = PushedRow { id: RowId(id), updates: 1, samples: 1, read_at: Version(read_at) };
        builder.add(row, &[gradient, 1.0], 0);
    }
    LogEntry::Push {
        table,
        push: Push {
            writer,
            sequence: Sequence(sequence),
            report: Default::default(),
            rows: builder.finish(),
        },
    }
}
