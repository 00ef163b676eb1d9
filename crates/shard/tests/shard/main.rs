//! A shard, driven through its log as a replica would drive it.

mod changes;
mod extents;
mod forecasts;
mod formats;
mod leases;
mod moments;
mod pushes;
mod retention;
mod rounds;
mod scans;

use embank_rows::{Format, Init, Optimizer, RowId, ShardId, TableId, TableSpec};
use embank_shard::{Admission, LogEntry, Preview, Round, Shard, ShardConfig, WriterState};
use embank_wire::transfer::TableStats;
use embank_wire::{
    Catalog, Fence, FenceStage, Found, Generation, History, JobId, Part, Push, PushedRow, PushedRowsBuilder,
    Read, ReadKind, Refusal, ReplyBody, RequestId, RoundTag, RowLease, Sequence, Staleness, Step, Subject,
    TableInfo, TablePush, TableRead, TableRows, WantedRow, WantedRowsBuilder, WriterId,
};

const TABLE: TableId = TableId(1);
const SGD: Optimizer = Optimizer::sgd(1.0);
const ADAGRAD: Optimizer =
    Optimizer::RowwiseAdagrad { lr: 0.1, eps: 1e-8, initial_accumulator: 0.0, weight_decay: 0.0 };

fn config() -> ShardConfig {
    ShardConfig::new(ShardId(0), 1, 0)
}

fn table(id: TableId, optimizer: Optimizer, staleness: Staleness) -> TableInfo {
    let spec = TableSpec { dim: 2, optimizer, init: Init::Zeros };
    TableInfo { staleness, ..TableInfo::new(id, format!("table-{id}"), spec) }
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

    fn apply(&mut self, mut entry: LogEntry) {
        Admission::default().decide(&self.shard, self.shard.applied().next(), &mut entry);
        self.log.push(LogEntry::decode(&entry.encode()).unwrap());
        self.shard.apply(self.shard.applied().next(), &entry);
    }

    /// Applies the entry of a worker of the first history, and returns what that worker is told.
    fn request(&mut self, entry: LogEntry) -> Result<ReplyBody, Refusal> {
        let subject = match &entry {
            LogEntry::Open => Subject::Open(RequestId(0)),
            LogEntry::Push(push) => Subject::Push(push.writer, push.sequence),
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

    fn open(&mut self) -> WriterId {
        match self.request(LogEntry::Open) {
            Ok(ReplyBody::Opened { writer, .. }) => writer,
            other => panic!("{other:?}"),
        }
    }

    fn applied(&self, writer: WriterId) -> u64 {
        let WriterState::Open { applied } = self.shard.writer(writer) else { panic!("it is not open") };
        applied.0
    }

    /// The next push of `writer`, as the one part of a host at `rate`.
    fn part(&self, writer: WriterId, rate: Option<f32>, tables: Vec<TablePush>) -> Push {
        let rates = rate.into_iter().map(|rate| (TABLE, rate)).collect();
        let tag = RoundTag { job: JobId(1), hosts: 1, part: Part::First, rates, ..RoundTag::default() };
        Push {
            writer,
            sequence: Sequence(self.applied(writer) + 1),
            tag: Some(tag),
            tables,
            author: Default::default(),
            held: 0,
        }
    }

    /// Applies a round of a job of so many `hosts`, of which one brings these rows.
    fn round(&mut self, writer: WriterId, (step, hosts): (u64, u32), rate: Option<f32>, rows: TablePush) {
        let part = self.part(writer, rate, vec![rows]);
        self.apply(LogEntry::Round(Round::new(Some(Step(step)), hosts, vec![part])));
    }

    /// What a reader that holds some version is told of one row of [`TABLE`].
    fn ask(&self, kind: ReadKind, id: u64, held: Option<u64>, open: Option<&mut Preview>) -> Answer {
        let mut wanted = WantedRowsBuilder::default();
        let held = held.map(embank_rows::Version);
        wanted.add(WantedRow { id: RowId(id), held, with_state: false, is_kept: false });
        let rows = self.shard.read(&read(kind, wanted, Format::F32), open).unwrap();
        let [TableRows::Found { rows, .. }] = &rows.tables[..] else { panic!("{rows:?}") };
        let spec = self.shard.catalog().tables[0].spec;
        match rows.iter(Format::F32, &spec).next().unwrap() {
            Found::Deferred => Answer::Deferred,
            Found::Unwritten { lease } => Answer::Unwritten(lease),
            Found::Unchanged { lease } => Answer::Unchanged(lease),
            Found::Row { version, lease, values, .. } => {
                let mut floats = [0.0; 2];
                rows.reader(Format::F32, &spec).decode(values, RowId(id), &mut floats);
                Answer::Row(version.0, floats, lease)
            }
        }
    }

    /// A row's version and first value.
    fn row(&self, id: u64) -> (u64, f32) {
        match self.ask(ReadKind::Plain, id, None, None) {
            Answer::Row(version, floats, _) => (version, floats[0]),
            _ => (0, 0.0),
        }
    }

    /// A table's statistics, but for its moment.
    fn counts(&self, table: TableId) -> Option<TableStats> {
        Some(TableStats { moment: Default::default(), ..self.shard.table_stats(table)? })
    }

    fn clock(&self) -> u64 {
        let rows = self.shard.read(&read(ReadKind::Plain, Default::default(), Format::F32), None).unwrap();
        let [TableRows::Found { clock, .. }] = rows.tables[..] else { panic!("{rows:?}") };
        clock
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Answer {
    Deferred,
    Unwritten(RowLease),
    Unchanged(RowLease),
    /// With its version.
    Row(u64, [f32; 2], RowLease),
}

impl Answer {
    fn lease(self) -> RowLease {
        match self {
            Self::Unwritten(lease) | Self::Unchanged(lease) | Self::Row(.., lease) => lease,
            Self::Deferred => panic!("it has none"),
        }
    }
}

fn read(kind: ReadKind, wanted: WantedRowsBuilder, format: Format) -> Read {
    let tables = vec![TableRead { table: TABLE, revision: 1, rows: wanted.finish(format) }];
    Read { id: RequestId(1), kind, tables, ..Read::default() }
}

/// One update at rate 1 for each `(id, gradient)`, from so many `occurrences`.
fn block(table: TableId, occurrences: u32, rows: &[(u64, f32)]) -> TablePush {
    let mut builder = PushedRowsBuilder::new(Format::F32, 2, 1.0, rows.len());
    for &(id, gradient) in rows {
        builder.add(PushedRow { id: RowId(id), updates: 1, occurrences }, &[gradient, 1.0], 0);
    }
    TablePush { table, rows: builder.finish() }
}

/// A plain push of one such block.
fn push(table: TableId, writer: WriterId, sequence: u64, rows: &[(u64, f32)]) -> LogEntry {
    let tables = vec![block(table, 1, rows)];
    LogEntry::Push(Push { writer, sequence: Sequence(sequence), tables, ..Push::default() })
}

fn fence(generation: u64, stage: FenceStage) -> LogEntry {
    LogEntry::Fence(Fence {
        history: History(0),
        tables: vec![TABLE],
        generation: Generation(generation),
        stage,
    })
}

fn removal(table: TableId, ids: Vec<RowId>) -> LogEntry {
    LogEntry::Remove { table, ids, cause: Default::default(), cut: Default::default() }
}
