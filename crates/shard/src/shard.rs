//! The state machine: what an entry does, and what a read returns.

use std::time::Duration;

use embank_rows::{RowId, TableId, mix};
use embank_wire::transfer::{ResumedTable, RoundHistory, TableStats};
use embank_wire::{
    Catalog, History, InForecast, Lineage, LogIndex, MAX_ROWS_BYTES, Marks, Push, Read, ReadKind, Refusal,
    RemovalCause, ReplyBody, Rows, Sequence, Subject, TableInfo, TablePush, TableRead, TableRows, WriterId,
    frame,
};

use crate::apply::checks::invalid;
use crate::apply::entry::{LogEntry, blocks_by_table};
use crate::apply::overlaps::Overlaps;
use crate::apply::preview::Preview;
use crate::apply::sums::Sums;
use crate::config::ShardConfig;
use crate::persist::block::RowBlock;
use crate::persist::copy_on_write::Snapshots;
use crate::retention::admission::CANDIDATES;
use crate::retention::ages::{Ages, Timeline};
use crate::table::{ApplyContext, ShardTable};
use crate::tables::Tables;
use crate::writers::trail::Trail;
use crate::writers::{WriterState, Writers};

/// One push or round in this many gets a digest. Arithmetic that drifts does so on most rows, and stays drifted.
const DIGEST_ONE_IN: u64 = 32;
/// The digest covers so many of its rows at most.
const MAX_DIGEST_ROWS: usize = 256;

/// One replica's state after some prefix of the committed log.
pub struct Shard {
    pub(crate) config: ShardConfig,
    pub(crate) applied: LogIndex,
    /// Until `applied` reaches this, some rows are ahead of the rest.
    pub(crate) consistent_at: LogIndex,
    pub(crate) catalog: Catalog,
    /// The catalog's tables, and the candidates of those that have ever had a `min_count`.
    pub(crate) tables: Tables,
    /// See [`Self::expiring_tables`].
    pub(crate) expiring: Vec<TableId>,
    pub(crate) writers: Writers,
    pub(crate) overlaps: Overlaps,
    pub(crate) timeline: Timeline,
    pub(crate) lineage: Lineage,
    pub(crate) trail: Trail,
    pub(crate) snapshots: Snapshots,
    /// Kept between rounds only for its memory.
    pub(crate) sums: Sums,
    /// It is not saved, and only sets the pace of checkpoints.
    pub(crate) last_trained: LogIndex,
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
            expiring: Vec::new(),
            writers: Writers::default(),
            overlaps: Overlaps::default(),
            timeline: Timeline::default(),
            lineage: Lineage::default(),
            trail: Trail::default(),
            snapshots: Snapshots::default(),
            sums: Sums::new(config.hash_seed),
            last_trained: LogIndex(0),
        }
    }

    /// The last entry applied.
    pub fn applied(&self) -> LogIndex {
        self.applied
    }

    /// The last push or round that this process has applied. The log of an idle shard moves too, with the time.
    pub fn last_trained(&self) -> LogIndex {
        self.last_trained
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

    /// The marks of the log so far.
    pub fn lineage(&self) -> &Lineage {
        &self.lineage
    }

    /// What is known of a writer.
    pub fn writer(&self, id: WriterId) -> WriterState {
        self.writers.state(id)
    }

    /// For how long a writer has been silent, as far as the log says.
    pub fn logged_silence(&self, id: WriterId) -> Option<Duration> {
        let &(logged_ms, lasted) = self.writers.silences.get(&id)?;
        Some(lasted.saturating_add(Duration::from_millis(self.timeline.now_ms().saturating_sub(logged_ms))))
    }

    /// How many updates hosts still held when their writers were closed, in this history. A host that was only paused
    /// may have delivered them since.
    pub fn updates_abandoned(&self) -> u64 {
        self.writers.updates_abandoned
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
    pub fn table_stats(&self, id: TableId) -> Option<TableStats> {
        let table = self.tables.get(&id)?;
        Some(TableStats {
            rows: table.row_count().into(),
            versions: table.versions,
            updates: table.push_stats.updates,
            candidates: self.tables.get(&id.candidates()).map_or(0, |it| it.row_count().into()),
            retention: table.push_stats.retention,
            overwrites: table.push_stats.overwrites,
            moment: table.push_stats.moment(),
            announced: table.push_stats.generations.announced,
            enforced: table.push_stats.generations.enforced,
            steps: table.push_stats.history.rounds.saturating_add(table.push_stats.plain_steps),
            origin: table.push_stats.origin,
            state_reset_at: table.push_stats.state_reset_at,
        })
    }

    /// Whether a table has taken any gradient here, if it is here.
    pub fn is_trained(&self, id: TableId) -> Option<bool> {
        self.tables.get(&id).map(|table| table.push_stats.updates != table.push_stats.overwrites)
    }

    /// The time against which the ages of a table's rows are measured.
    pub fn time_ms(&self, table: TableId) -> u64 {
        self.ages(table).now_ms()
    }

    /// What a table remembers of its rounds, if the shard has it.
    pub fn round_history(&self, table: TableId) -> Option<&RoundHistory> {
        Some(&self.tables.get(&table)?.push_stats.history)
    }

    /// The memory that the tables and the writers take.
    pub fn memory_bytes(&self) -> u64 {
        self.tables.footprint().memory_bytes + self.writers.bytes()
    }

    /// Gives back a little of the memory of removed rows, and says whether to call again at once. It changes no result.
    pub fn shrink(&mut self) -> bool {
        self.tables.shrink(embank_store::SpareSlots::Usual)
    }

    /// As [`Self::shrink`], but it keeps no room for new rows in any table.
    pub fn shrink_fully(&mut self) -> bool {
        self.tables.shrink(embank_store::SpareSlots::None)
    }

    /// Whether pushes have to wait for a snapshot to catch up.
    pub fn is_throttled(&self) -> bool {
        self.snapshots.are_behind()
    }

    /// Applies the next committed entry, which passed [`Self::check`] on the primary that logged it.
    ///
    /// For a sample of pushes and rounds it returns a checksum of the rows as they left them. Replicas that both have
    /// one for an index must have the same.
    pub fn apply(&mut self, index: LogIndex, entry: &LogEntry) -> Option<u64> {
        assert_eq!(index, self.applied.next(), "entries are applied in order");
        self.applied = index;
        if matches!(entry, LogEntry::Push(_) | LogEntry::Round(_)) {
            self.last_trained = index;
        }
        let at = ApplyContext { index, is_replay: index <= self.consistent_at };
        // An entry that an earlier one has made invalid since it was logged changes nothing.
        match entry {
            LogEntry::Epoch => {}
            LogEntry::Mark(mark) => self.lineage.add(index, *mark),
            LogEntry::Catalog(catalog) => self.adopt(catalog),
            LogEntry::Open => self.writers.open(index),
            LogEntry::Push(push) => self.push(at, push),
            LogEntry::Round(round) => self.take_round(at, round),
            LogEntry::Close { writer } => self.writers.close(*writer, index, self.config.tombstones),
            LogEntry::Silence { writer, lasted } => {
                self.writers.note_silence(*writer, self.timeline.now_ms(), *lasted)
            }
            LogEntry::Resume(tables) => tables.iter().for_each(|table| self.resume(table)),
            LogEntry::Load { table, rows } => self.load(at, *table, rows),
            LogEntry::Remove { table, ids, cause, cut } => {
                self.remove(at, *table, ids, *cause);
                self.note_cut(*table, *cut);
            }
            LogEntry::Tick { elapsed_ms } => self.tick(index, *elapsed_ms),
            LogEntry::Delete(deletion) => self.delete(at, deletion),
            LogEntry::ShortenLeases(table) => self.shorten_leases(*table),
            LogEntry::Fence(fence) => self.fence(fence),
            LogEntry::RetiredFence(_) | LogEntry::RetiredGiveUp(_) | LogEntry::RetiredShutOut(_) => {}
        }
        let is_sampled = !at.is_replay && mix(index.0).is_multiple_of(DIGEST_ONE_IN);
        (is_sampled && !entry.pushes().is_empty()).then(|| self.digest_of(entry.pushes()))
    }

    /// As [`Self::apply`], for an entry that the log holds as this `payload`. Landmarks then have checksums.
    pub fn apply_logged(&mut self, index: LogIndex, entry: &LogEntry, payload: &[u8]) -> Option<u64> {
        self.trail.add(index, entry, payload, self.config.checksums);
        self.apply(index, entry)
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
            (_, WriterState::Unknown) if self.disowns(writer) => Err(Refusal::GoneBack),
            (_, WriterState::Unknown) => Err(Refusal::UnknownWriter),
        }
    }

    /// Answers a read at the last entry applied, with the step of an `open` round on top for the rows that it has.
    /// Holding the read for `after` and `confirm` is the caller's job.
    pub fn read(&self, read: &Read, mut open: Option<&mut Preview>) -> Result<Rows, Refusal> {
        assert!(self.is_consistent(), "a shard serves nothing while it replays over a fuzzy scan");
        if self.max_found_bytes(read) > MAX_ROWS_BYTES {
            return Err(invalid("the read is too large"));
        }
        let applied = match read.writer.map(|writer| (writer, self.writer(writer))) {
            None => Sequence(0),
            Some((_, WriterState::Open { applied } | WriterState::Closed { applied })) => applied,
            Some((writer, WriterState::Unknown)) if self.disowns(writer) => return Err(Refusal::GoneBack),
            Some((writer, WriterState::Unknown)) => return Err(self.writers.refuse_unknown(writer)),
        };
        let (overlap, mut place, has_forgotten_forecast) = match read.kind {
            ReadKind::Ahead { forecast: Some(InForecast { job, host, place }), .. } => {
                let overlap = self.overlaps.get(job, host).cloned().unwrap_or_default();
                (overlap, place as usize, self.overlaps.has_forgotten(job))
            }
            _ => Default::default(),
        };
        let peeked = if place == 0 { overlap.pushes } else { Marks::default() };
        let mut answer = |wanted: &TableRead, place: usize| match self.table(wanted.table) {
            Err(Refusal::Dropped(_)) => Ok(TableRows::Dropped),
            Err(refusal) => Err(refusal),
            Ok((listed, _)) if wanted.revision < listed.revision => Ok(TableRows::BoundsChanged),
            Ok((listed, _)) if wanted.revision > listed.revision => Err(Refusal::Busy),
            Ok((_, table)) => {
                let open = open.as_mut().and_then(|preview| preview.of_table(wanted.table, self.applied));
                let may_be_pushed = |i| overlap.reads.has(place + i);
                let rows = table.read(&wanted.rows, read.kind, open, read.after > applied, may_be_pushed);
                Ok(TableRows::Found { clock: table.push_stats.clock, rows })
            }
        };
        let mut tables = Vec::with_capacity(read.tables.len());
        for wanted in &read.tables {
            tables.push(answer(wanted, place)?);
            place += wanted.rows.ids().len();
        }
        let generations =
            read.tables.iter().map(|wanted| (wanted.table, self.announced(wanted.table))).collect();
        Ok(Rows {
            id: read.id,
            position: self.applied,
            applied,
            tables,
            peeked,
            has_forgotten_forecast,
            generations,
        })
    }

    /// A checksum of all replicated state. It reads every row, so it is for tests and simulations.
    pub fn digest(&self) -> u64 {
        self.tables
            .values()
            .fold(frame::checksum(&self.header_with(Trail::default())).into(), |hash, table| {
                mix(hash ^ table.whole_digest())
            })
    }

    /// Panics if the state contradicts itself. It reads every row, so it is for tests and simulations.
    pub fn check_invariants(&self) {
        let listed = self.catalog.tables.iter().map(|table| &table.id);
        let (hidden, own): (Vec<&TableId>, Vec<_>) = self.tables.keys().partition(|id| id.is_candidates());
        assert!(listed.eq(own), "a shard has exactly the catalog's tables");
        assert!(
            hidden.iter().all(|id| self.tables.contains_key(&id.owner())),
            "candidates go with their table"
        );
        self.tables.check_invariants();
        self.writers.check_invariants(self.applied, self.config.tombstones);
        for table in self.tables.values() {
            table.check_invariants(self.applied, self.applied.max(self.consistent_at));
        }
    }

    /// Whether the entry that names an unknown writer has opened none, so that its worker has known another log.
    fn disowns(&self, writer: WriterId) -> bool {
        writer.0 <= self.applied.0 && self.writers.was_never_opened(writer, self.config.tombstones)
    }

    /// Makes the tables match `catalog`, if it is newer than ours.
    pub(crate) fn adopt(&mut self, catalog: &Catalog) {
        if catalog.revision <= self.catalog.revision {
            return;
        }
        if catalog.history != self.catalog.history {
            self.writers.begin_history(self.applied);
            self.restart_generations();
        }
        self.tables.retain(|id| catalog.table(id.owner()).is_some());
        for listed in &catalog.tables {
            if !self.tables.contains_key(&listed.id) {
                let mut table = ShardTable::new(listed.spec, &self.config);
                table.push_stats.history.has_short_leases = listed.starts_with_short_leases;
                self.tables.insert(listed.id, table);
            }
            if self.catalog.table(listed.id) != Some(listed) {
                self.change_settings(listed);
            }
        }
        self.catalog = catalog.clone();
        self.list_expiring_tables();
    }

    fn change_settings(&mut self, listed: &TableInfo) {
        let was_in_use = self.listed(listed.id, false).is_ok();
        let was_loading = self.listed(listed.id, true).is_ok();
        let table = self.tables.get_mut(&listed.id).expect("a listed table exists");
        if was_loading {
            table.push_stats.loaded_at = self.applied;
        }
        if was_in_use && listed.retention.max_rows.is_some() && table.retention.max_rows.is_none() {
            table.push_stats.limited_ms = Some(self.timeline.now_ms());
        }
        if listed.retention.has_admission() {
            if was_in_use && !table.retention.has_admission() {
                // Solo hosts may have stepped their copies of rows that will now not be admitted.
                table.begin_era();
            }
            self.add_candidates(listed.id);
        }
        for id in [listed.id, listed.id.candidates()] {
            if let Some(table) = self.tables.get_mut(&id) {
                (table.staleness, table.retention) = (listed.staleness, listed.retention);
            }
        }
    }

    /// Gives a table its hidden table of candidates, unless it has one. That then lasts as long as its owner.
    pub(crate) fn add_candidates(&mut self, id: TableId) {
        if let Some(owner) = self.tables.get(&id).filter(|_| !self.tables.contains_key(&id.candidates())) {
            let mut table = ShardTable::new(CANDIDATES, &self.config);
            (table.staleness, table.retention) = (owner.staleness, owner.retention);
            self.tables.insert(id.candidates(), table);
        }
    }

    pub(crate) fn ages(&self, table: TableId) -> Ages<'_> {
        let stats = self.tables.get(&table.owner()).map(|it| &it.push_stats);
        let (offset_ms, loaded_at) = stats.map(|it| (it.time_offset_ms, it.loaded_at)).unwrap_or_default();
        Ages { timeline: &self.timeline, offset_ms, loaded_at }
    }

    /// The time of a table that is being loaded stands still.
    fn tick(&mut self, index: LogIndex, elapsed_ms: u32) {
        self.timeline.tick(index, elapsed_ms);
        for listed in self.catalog.tables.iter().filter(|listed| listed.loading) {
            let stats = &mut self.tables.get_mut(&listed.id).expect("a listed table exists").push_stats;
            stats.time_offset_ms = stats.time_offset_ms.saturating_sub(elapsed_ms.into());
        }
    }

    fn push(&mut self, at: ApplyContext, push: &Push) {
        if !self.writers.take(push) {
            return;
        }
        self.note_author(push);
        for (id, blocks) in blocks_by_table(&[push]) {
            self.apply_verdicts(at, id, &blocks);
            if let Some(table) = self.tables.get_mut(&id) {
                self.snapshots
                    .guard(id, |guard| table.push(at, &blocks, |slot, row| guard.before_change(slot, row)));
            }
        }
    }

    /// A checksum of the first rows of `pushes`.
    fn digest_of(&self, pushes: &[Push]) -> u64 {
        let (mut hash, mut rows_left) = (0, MAX_DIGEST_ROWS);
        for TablePush { table, rows } in pushes.iter().flat_map(|push| &push.tables) {
            if let Some(table) = self.tables.get(table).filter(|_| rows_left > 0) {
                hash = mix(hash ^ table.digest(rows.ids().take(rows_left)));
                rows_left = rows_left.saturating_sub(rows.ids().len());
            }
        }
        hash
    }

    fn resume(&mut self, resumed: &ResumedTable) {
        let ResumedTable { table, updates, history, retention, time_ms, moment, steps, origin } = resumed;
        if self.listed(*table, true).is_ok() {
            let stats = &mut self.tables.get_mut(table).expect("a listed table exists").push_stats;
            (stats.updates, stats.history, stats.retention) = (*updates, history.clone(), *retention);
            stats.time_offset_ms = time_ms.wrapping_sub(self.timeline.now_ms()).cast_signed();
            stats.plain_steps = steps.saturating_sub(history.rounds);
            stats.restore_moment(*moment);
            stats.origin = *origin;
        }
    }

    pub(crate) fn remove(&mut self, at: ApplyContext, id: TableId, ids: &[RowId], cause: RemovalCause) {
        // Forgetting candidates changes no row, but it does change how the table trains. So hosts hear of it too.
        let Some(owner) = self.tables.get_mut(&id.owner()) else { return };
        let Some(()) = owner.begin_era() else { return };
        if !id.is_candidates() {
            owner.push_stats.retention.add_removed(cause, ids.len());
        }
        self.tables.note_removal(id);
        if let Some(table) = self.tables.get_mut(&id) {
            self.snapshots
                .guard(id, |guard| table.remove(at, ids, |slot, row| guard.before_change(slot, row)));
        }
    }

    fn load(&mut self, at: ApplyContext, id: TableId, rows: &RowBlock) {
        if self.listed(id.owner(), true).is_ok()
            && let Some(table) = self.tables.get_mut(&id)
        {
            // A malformed block fails before it changes a row, and in the same way on every replica.
            let _ = table.load(at, rows);
        }
    }
}
