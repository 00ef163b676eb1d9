//! The state machine: what may be logged, what an entry does, and what a read returns.

use embank_rows::{Format, RowId, TableId, Version, mix};
use embank_store::RowStore;
use embank_wire::{
    Catalog, Feed, Full, History, LogIndex, MAX_ROWS_BYTES, Push, Read, Refusal, ReplyBody, Rows, Sequence,
    Subject, WriterId, frame,
};
use serde::{Deserialize, Serialize};

use crate::block::RowBlock;
use crate::config::ShardConfig;
use crate::copy_on_write::Snapshots;
use crate::entry::LogEntry;
use crate::table::{ApplyContext, ShardTable};
use crate::tables::Tables;
use crate::writers::{WriterState, Writers, is_repeated_push};

/// One push in this many gets a digest. Arithmetic that drifts does so on most rows, and stays drifted.
const DIGEST_ONE_IN: u64 = 32;
/// The digest covers so many of that push's rows at most.
const MAX_DIGEST_ROWS: usize = 256;

/// Budgets follow a new count of a table's workers after this many pushes, and whenever one comes or goes.
const RECOUNT_EVERY: u64 = 64;

/// The size of one table on one shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableStats {
    /// How many rows have been written.
    pub rows: u64,
    /// The number of updates applied to them: the sum of their versions, unless rows have been removed.
    pub versions: u64,
    /// The memory that the table takes.
    pub bytes: u64,
    /// How many workers have pushed to it lately.
    pub workers: u32,
}

/// One replica's state after some prefix of the committed log.
pub struct Shard {
    pub(crate) config: ShardConfig,
    pub(crate) applied: LogIndex,
    /// Until `applied` reaches this, some rows are ahead of the rest.
    pub(crate) consistent_at: LogIndex,
    pub(crate) catalog: Catalog,
    /// Exactly the catalog's tables.
    pub(crate) tables: Tables,
    pub(crate) writers: Writers,
    pub(crate) snapshots: Snapshots,
}

impl Shard {
    /// The state before the first entry.
    pub fn new(config: ShardConfig) -> Self {
        Self {
            config,
            applied: LogIndex(0),
            consistent_at: LogIndex(0),
            catalog: Catalog::default(),
            tables: Tables::default(),
            writers: Writers::default(),
            snapshots: Snapshots::default(),
        }
    }

    /// The last entry applied.
    pub fn applied(&self) -> LogIndex {
        self.applied
    }

    /// Whether the state is exactly that after [`Self::applied`]. A shard loaded from a fuzzy scan is not,
    /// until it has replayed the log to where the scan ended.
    pub fn is_consistent(&self) -> bool {
        self.applied >= self.consistent_at
    }

    /// The latest catalog applied.
    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    /// What is known of a writer.
    pub fn writer(&self, id: WriterId) -> WriterState {
        self.writers.state(id)
    }

    /// The open writers.
    pub fn writers(&self) -> impl Iterator<Item = WriterId> {
        self.writers_from(WriterId(0))
    }

    /// The open writers from `first` on, in order.
    pub fn writers_from(&self, first: WriterId) -> impl Iterator<Item = WriterId> {
        self.writers.open_ids(first)
    }

    /// The size of a table, if the shard has it.
    pub fn table_stats(&self, table: TableId) -> Option<TableStats> {
        let table = self.tables.get(&table)?;
        let (rows, workers) = (table.rows.count().into(), table.push_stats.training.trainers());
        Some(TableStats { rows, versions: table.versions, bytes: table.bytes(), workers })
    }

    /// How many caches have pushed to a table lately.
    pub fn caches(&self, table: TableId) -> u32 {
        self.tables.get(&table).map_or(0, |table| table.push_stats.training.caches)
    }

    /// A row's version, and how many of other caches' updates a copy of it may lack now. For checkers.
    pub fn budget_of(&self, table: TableId, id: RowId) -> Option<(Version, u32)> {
        Some(self.tables.get(&table)?.budget_of(id))
    }

    /// The memory that the tables and the writers take.
    pub fn memory_bytes(&self) -> u64 {
        self.tables.footprint().memory_bytes + self.writers.bytes()
    }

    /// Gives back a little of the memory of removed rows, and says whether to call again at once. It changes no result.
    pub fn shrink(&mut self) -> bool {
        self.tables.shrink()
    }

    /// Whether pushes have to wait for a snapshot to catch up.
    pub fn is_throttled(&self) -> bool {
        self.snapshots.are_behind()
    }

    /// Refuses a request that belongs to another history than the shard's.
    pub fn check_history(&self, history: History) -> Result<(), Refusal> {
        match history.cmp(&self.catalog.history) {
            std::cmp::Ordering::Less => Err(Refusal::HistoryChanged),
            std::cmp::Ordering::Equal => Ok(()),
            std::cmp::Ordering::Greater => Err(Refusal::Busy),
        }
    }

    /// Says whether `entry` may be logged. A bad entry would reach every replica, so this is the last
    /// place to stop it. Sequence numbers are the caller's to check, since it knows what is not yet applied.
    pub fn check(&self, entry: &LogEntry) -> Result<(), Refusal> {
        match entry {
            LogEntry::Epoch | LogEntry::Catalog(_) | LogEntry::Close { .. } => Ok(()),
            LogEntry::Open { table } => self.table(*table).and_then(|_| self.writers.check_capacity()),
            LogEntry::Push { table, push } => self.check_push(*table, push),
            LogEntry::Load { table, rows } => self.check_load(*table, rows),
            LogEntry::Remove { table, .. } => {
                match self.table(*table)?.1.push_stats.version_bound.next_generation() {
                    Some(_) => Ok(()),
                    None => {
                        Err(invalid("the table has used up its versions, so no more rows can be removed"))
                    }
                }
            }
        }
    }

    /// Applies the next committed entry, which passed [`Self::check`] on the primary that logged it.
    ///
    /// For a sample of pushes it returns a checksum of the rows as the push left them. Replicas that both have
    /// one for an index must have the same.
    pub fn apply(&mut self, index: LogIndex, entry: &LogEntry) -> Option<u64> {
        assert_eq!(index, self.applied.next(), "entries are applied in order");
        self.applied = index;
        let at = ApplyContext { index, is_replay: index <= self.consistent_at };
        // An entry that an earlier one has made invalid since it was logged changes nothing.
        match entry {
            LogEntry::Epoch => {}
            LogEntry::Catalog(catalog) => self.adopt(catalog),
            LogEntry::Open { table } => {
                if self.table(*table).is_ok() {
                    self.writers.open(index, *table);
                }
            }
            LogEntry::Push { table, push } => {
                self.push(at, *table, push);
                if !at.is_replay && mix(index.0).is_multiple_of(DIGEST_ONE_IN) {
                    return self
                        .tables
                        .get(table)
                        .map(|table| table.digest(push.rows.ids().take(MAX_DIGEST_ROWS)));
                }
            }
            LogEntry::Close { writer } => self.close(*writer),
            LogEntry::Load { table, rows } => self.load(at, *table, rows),
            LogEntry::Remove { table, ids } => self.remove(at, *table, ids),
        }
        None
    }

    /// The reply to a worker's open, push or close, once its entry at `index` is applied or if it needs none.
    ///
    /// The reply is read from the applied state, so it is a committed fact, and a retry gets the same one.
    pub fn reply(&self, history: History, subject: Subject, index: LogIndex) -> Result<ReplyBody, Refusal> {
        self.check_history(history)?;
        let writer = match subject {
            Subject::Push(writer, _) | Subject::Close(writer) => writer,
            Subject::Open(_) | Subject::Read(_) => WriterId(index.0),
        };
        match (subject, self.writer(writer)) {
            (Subject::Open(_), WriterState::Unknown) => Err(Refusal::Busy),
            (Subject::Open(id), _) => Ok(ReplyBody::Opened { id, writer }),
            (_, WriterState::Open { applied }) => Ok(ReplyBody::Acknowledged { writer, applied }),
            (_, WriterState::Closed { applied }) => Ok(ReplyBody::Closed { writer, applied }),
            // A later primary opened it: this replica has been deposed and does not know it yet.
            (_, WriterState::Unknown) if writer.0 > self.applied.0 => Err(Refusal::NotPrimary),
            (_, WriterState::Unknown) => Err(Refusal::UnknownWriter),
        }
    }

    /// Answers a read at the last entry applied. Holding it for `after` and `confirm` is the caller's job.
    pub fn read(&self, id: TableId, read: &Read) -> Result<Rows, Refusal> {
        assert!(self.is_consistent(), "a shard serves nothing while it replays over a fuzzy scan");
        let (listed, table) = self.table(id)?;
        if read.revision != listed.revision {
            return Err(if read.revision < listed.revision { Refusal::BoundsChanged } else { Refusal::Busy });
        }
        read.rows.check(&table.spec).map_err(invalid)?;
        let applied = match read.writer.map(|writer| (writer, self.writer(writer))) {
            None => Sequence(0),
            Some((_, WriterState::Open { applied } | WriterState::Closed { applied })) => applied,
            Some((writer, WriterState::Unknown)) => return Err(self.writers.refuse_unknown(writer)),
        };
        let cursor = read.cursor.filter(|&cursor| cursor <= self.applied && table.budgets().has_feed());
        Ok(Rows {
            id: read.id,
            position: self.applied,
            applied,
            report: table.report(),
            feed: cursor.map_or(Feed::Lapsed, |cursor| table.feed.since(cursor)),
            rows: table.read(&read.rows, mix(self.applied.0 ^ mix(read.id.0))),
        })
    }

    /// A checksum of all replicated state. It reads every row, so it is for tests and simulations.
    pub fn digest(&self) -> u64 {
        self.tables.values().fold(frame::checksum(&self.header()).into(), |hash, table| {
            mix(hash ^ table.digest(table.rows.iter().map(|row| row.header.id)))
        })
    }

    /// Panics if the state contradicts itself. It reads every row, so it is for tests and simulations.
    pub fn check_invariants(&self) {
        let listed = self.catalog.tables.iter().map(|table| &table.id);
        assert!(listed.eq(self.tables.keys()), "a shard has exactly the catalog's tables");
        self.tables.check_invariants();
        self.writers.check_invariants(self.applied, self.config.tombstones);
        for table in self.tables.values() {
            table.check_invariants(self.applied, self.applied.max(self.consistent_at));
        }
    }

    /// Makes the tables match `catalog`, if it is newer than ours.
    pub(crate) fn adopt(&mut self, catalog: &Catalog) {
        if catalog.revision <= self.catalog.revision {
            return;
        }
        if catalog.history != self.catalog.history {
            self.writers.begin_history(self.applied);
        }
        self.tables.retain(|id| catalog.table(id).is_some());
        for listed in &catalog.tables {
            if !self.tables.contains_key(&listed.id) {
                self.tables.insert(listed.id, ShardTable::new(listed.spec, listed.staleness, &self.config));
            }
            if self.catalog.table(listed.id) != Some(listed) {
                let table = self.tables.get_mut(&listed.id).expect("a listed table exists");
                table.staleness = listed.staleness;
                table.feed.lapse(self.applied);
            }
        }
        self.catalog = catalog.clone();
    }

    fn table(&self, id: TableId) -> Result<(&embank_wire::TableInfo, &ShardTable), Refusal> {
        self.listed(id, false).map(|listed| (listed, &self.tables[&id]))
    }

    /// The catalog's word on a table that must be `loading`, or must not.
    fn listed(&self, id: TableId, loading: bool) -> Result<&embank_wire::TableInfo, Refusal> {
        match self.catalog.table(id) {
            Some(listed) if listed.loading == loading => Ok(listed),
            Some(_) if loading => Err(invalid("the table is no longer being loaded")),
            None if id <= self.catalog.last_table => Err(Refusal::Dropped),
            _ => Err(Refusal::Busy),
        }
    }

    fn check_push(&self, id: TableId, push: &Push) -> Result<(), Refusal> {
        let (_, table) = self.table(id)?;
        if self.writers.get(push.writer).is_some_and(|writer| writer.table != id) {
            return Err(invalid("the writer was opened for another table"));
        }
        if self.snapshots.are_behind() {
            return Err(Refusal::Busy);
        }
        push.rows.check(&table.spec).map_err(invalid)?;
        self.check_ids(id, push.rows.ids())
    }

    fn check_load(&self, id: TableId, block: &RowBlock) -> Result<(), Refusal> {
        let floats = self.listed(id, true)?.spec.row_floats();
        let rows = block.rows(floats).map_err(invalid)?;
        if block.bytes() > MAX_ROWS_BYTES {
            return Err(invalid("the block is too large"));
        }
        if let Some(row) = rows.clone().find(|row| {
            Version(0) == { row.header.version } || !Format::F32.is_within(row.floats, floats, f32::MAX)
        }) {
            return Err(invalid(format_args!("row {} has no version, or a value that is not finite", {
                row.header.id
            })));
        }
        self.check_ids(id, rows.map(|row| row.header.id))
    }

    fn check_ids(&self, id: TableId, mut ids: impl Iterator<Item = RowId>) -> Result<(), Refusal> {
        let (table, salt) = (&self.tables[&id], self.catalog.table(id).expect("it is listed").shard_salt());
        if table.rows.count() >= RowStore::MAX_ROWS {
            return Err(Refusal::Full(Full::Rows));
        }
        match ids.find(|id| id.shard(salt, self.config.shards) != self.config.shard) {
            Some(id) => Err(invalid(format_args!("row {id} belongs to another shard"))),
            None => Ok(()),
        }
    }

    fn push(&mut self, at: ApplyContext, id: TableId, push: &Push) {
        let Some(writer) = self.writers.get(push.writer) else { return };
        let Some(table) = self.tables.get_mut(&id) else { return };
        if is_repeated_push(push.sequence, writer.applied) != Ok(false) {
            return;
        }
        let pushes = table.push_stats.training.pushes + 1;
        let is_count_due = writer.applied == Sequence(0) || pushes.is_multiple_of(RECOUNT_EVERY);
        self.writers.record_push(push.writer, push.sequence, pushes);
        table.change_training(at.index, |training, staleness| {
            training.pushes = pushes;
            if is_count_due {
                self.writers.count(id, &staleness.tuning, training);
            }
            training.record(staleness, &push.report);
        });
        self.snapshots.guard(id, |guard| table.push(at, push, |slot, row| guard.before_change(slot, row)));
    }

    fn close(&mut self, id: WriterId) {
        if let Some(writer) = self.writers.close(id, self.config.tombstones)
            && let Some(table) = self.tables.get_mut(&writer.table)
        {
            table.change_training(self.applied, |training, staleness| {
                self.writers.count(writer.table, &staleness.tuning, training)
            });
        }
    }

    fn remove(&mut self, at: ApplyContext, id: TableId, ids: &[RowId]) {
        self.tables.note_removal(id);
        if let Some(table) = self.tables.get_mut(&id) {
            self.snapshots
                .guard(id, |guard| table.remove(at, ids, |slot, row| guard.before_change(slot, row)));
        }
    }

    fn load(&mut self, at: ApplyContext, id: TableId, rows: &RowBlock) {
        if self.listed(id, true).is_ok() {
            let table = self.tables.get_mut(&id).expect("a listed table exists");
            // A malformed block fails before it changes a row, and in the same way on every replica.
            let _ = table.load(at, rows);
        }
    }
}

fn invalid(why: impl ToString) -> Refusal {
    Refusal::Invalid(why.to_string())
}
