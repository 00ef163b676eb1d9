//! A shard, driven through its log as a replica would drive it.

mod changes;
mod columns;
mod extents;
mod forecasts;
mod formats;
mod heirs;
mod leases;
mod moments;
mod news;
mod pushes;
mod retention;
mod rounds;
mod runs;
mod scans;
mod tier;
mod watch;
mod windows;

use embank_rows::{Format, Init, Optimizer, RowId, ShardId, TableId, TableSpec};
use embank_shard::{Admission, Listener, LogEntry, Preview, Round, Shard, ShardConfig, WriterState};
use embank_wire::transfer::TableStats;
use embank_wire::{
    Author, Catalog, Contents, Fence, FenceStage, Found, Generation, History, JobId, LogIndex, OpenTables,
    Part, Push, PushedRow, PushedRows, PushedRowsBuilder, Read, ReadKind, Refusal, ReplyBody, RequestId,
    RoundTag, RowLease, Rows, Sequence, Shape, Staleness, Step, Subject, TableInfo, WantedRow,
    WantedRowsBuilder, WriterId,
};

const TABLE: TableId = TableId(1);
const SGD: Optimizer = Optimizer::sgd(1.0);
const ADAGRAD: Optimizer =
    Optimizer::RowwiseAdagrad { lr: 0.1, eps: 1e-8, initial_accumulator: 0.0, weight_decay: 0.0 };

fn config() -> ShardConfig {
    ShardConfig::new(ShardId(0), 1, 0)
}

fn table(id: TableId, optimizer: Optimizer, staleness: Staleness) -> TableInfo {
    let spec = TableSpec::new(2, optimizer, Init::Zeros);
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
    fn part(&self, writer: WriterId, rate: Option<f32>, tables: Vec<PushedRows>) -> Push {
        let rates = rate.into_iter().map(|rate| (TABLE, rate)).collect();
        let tag = RoundTag { job: JobId(1), hosts: 1, part: Part::First, rates, ..RoundTag::default() };
        Push {
            writer,
            sequence: Sequence(self.applied(writer) + 1),
            tag: Some(tag),
            rows: joined(&tables),
            ..Push::default()
        }
    }

    /// Applies a round of a job of so many `hosts`, of which one brings these rows.
    fn round(&mut self, writer: WriterId, (step, hosts): (u64, u32), rate: Option<f32>, rows: PushedRows) {
        let part = self.part(writer, rate, vec![rows]);
        self.apply(LogEntry::Round(round(Some(Step(step)), hosts, vec![part])));
    }

    /// What a reader that holds some version is told of one row of [`TABLE`].
    fn ask(&self, kind: ReadKind, id: u64, held: Option<u64>, open: Option<&mut Preview>) -> Answer {
        let held = held.map(embank_rows::Version);
        let read = self.read(kind, Format::F32, [WantedRow { held, ..wanted(id) }]);
        let rows = self.shard.read(&read, &Listener::default(), open).unwrap();
        let (_, rows) = rows.found.blocks(&read.rows).next().unwrap();
        match rows.iter().next().unwrap() {
            Found::Deferred => Answer::Deferred,
            Found::Unwritten { lease, .. } => Answer::Unwritten(lease),
            Found::Unchanged { lease } => Answer::Unchanged(lease),
            Found::Row { version, lease, values, .. } => {
                let mut floats = [0.0; 2];
                rows.reader().decode(values, &Init::Zeros, RowId(id), &mut floats);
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

    /// For an outsider.
    fn clock(&self) -> u64 {
        let rows = self.hear(Author(u64::MAX), LogIndex(0));
        rows.rounds + rows.changed[0].outside_clock
    }

    /// What a host that has all tables open is told, if it has last `heard` of them there.
    fn hear(&self, author: Author, heard: LogIndex) -> Rows {
        let listener = Listener { tables: OpenTables::of(&self.shard.catalog().tables), heard };
        self.shard.read(&Read { author, ..Read::default() }, &listener, None).unwrap()
    }

    /// Of rows of the first table's shape.
    fn read(&self, kind: ReadKind, format: Format, rows: impl IntoIterator<Item = WantedRow>) -> Read {
        read(&self.shard, kind, format, rows)
    }

    fn answer(&self, read: &Read) -> Result<Rows, Refusal> {
        self.shard.read(read, &Listener::default(), None)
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

fn read(shard: &Shard, kind: ReadKind, format: Format, rows: impl IntoIterator<Item = WantedRow>) -> Read {
    let mut wanted = WantedRowsBuilder::default();
    wanted.begin_block(Shape::of(format, &shard.catalog().tables[0].spec));
    rows.into_iter().for_each(|row| wanted.add(row));
    Read { id: RequestId(1), kind, rows: wanted.finish(), ..Read::default() }
}

fn wanted(id: u64) -> WantedRow {
    WantedRow { table: TABLE, id: RowId(id), held: None, with_state: false, is_kept: false }
}

fn round(step: Option<Step>, hosts: u32, pushes: Vec<Push>) -> Round {
    Round::new(step, hosts, pushes, &Catalog::default())
}

/// That of a table under SGD. Only the check of a push minds if its optimizer is another.
fn shape(dim: usize) -> Shape {
    Shape { format: Format::F32, dim, state_floats: 0 }
}

/// Takes rows of one table, at rate 1.
fn builder(table: TableId, shape: Shape, contents: Contents) -> PushedRowsBuilder {
    let mut rows = PushedRowsBuilder::default();
    rows.begin_block(shape, contents, 0, &Default::default());
    rows.begin_table(table, 1.0, 0);
    rows
}

fn joined(parts: &[PushedRows]) -> PushedRows {
    let mut rows = PushedRowsBuilder::default();
    parts.iter().flat_map(PushedRows::blocks).for_each(|block| rows.copy_block(block, |_| true));
    rows.finish()
}

/// One update at rate 1 for each `(id, gradient)`, from so many `occurrences`.
fn block(table: TableId, occurrences: u32, rows: &[(u64, f32)]) -> PushedRows {
    let mut builder = builder(table, shape(2), Contents::Updates);
    for &(id, gradient) in rows {
        builder.add(PushedRow { id: RowId(id), updates: 1, occurrences }, &[gradient, 1.0], 0);
    }
    builder.finish()
}

/// A plain push of one such block.
fn push(table: TableId, writer: WriterId, sequence: u64, rows: &[(u64, f32)]) -> LogEntry {
    let rows = block(table, 1, rows);
    LogEntry::Push(Push { writer, sequence: Sequence(sequence), rows, ..Push::default() })
}

fn fence(generation: u64, stage: FenceStage) -> LogEntry {
    LogEntry::Fence(Fence {
        history: History(0),
        tables: vec![TABLE],
        generation: Generation(generation),
        stage,
        renews_usage: true,
    })
}

fn removal(table: TableId, ids: Vec<RowId>) -> LogEntry {
    LogEntry::Remove { table, ids, cause: Default::default(), cutoff: Default::default() }
}
