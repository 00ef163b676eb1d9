//! The state machine: what an entry does.

use std::time::Duration;

use embank_planted::planted;
use embank_rows::{RowId, TableId, mix};
use embank_wire::transfer::{ResumedTable, RoundHistory, TableStats};
use embank_wire::{
    Catalog, History, Lineage, LogIndex, Push, Refusal, RemovalCause, ReplyBody, Sequence, Subject, TableSet,
    WriterId, frame,
};

use crate::apply::entry::LogEntry;
use crate::apply::histories::Histories;
use crate::apply::overlaps::Overlaps;
use crate::apply::sums::Sums;
use crate::catalog::Overview;
use crate::config::ShardConfig;
use crate::persist::block::RowBlock;
use crate::persist::copy_on_write::Snapshots;
use crate::read::clocks::JobRounds;
use crate::read::news::Newest;
use crate::retention::ages::{Ages, Timeline};
use crate::retention::pauses::Pauses;
use crate::table::{ApplyContext, RowBatch};
use crate::tables::Tables;
use crate::tier::Tier;
use crate::windows::hot_lists::{HotLists, LastAnswer};
use crate::writers::seats::Loss;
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
    pub(crate) histories: Histories,
    pub(crate) overview: Overview,
    pub(crate) news: Newest,
    pub(crate) job_rounds: JobRounds,
    pub(crate) writers: Writers,
    pub(crate) overlaps: Overlaps,
    pub(crate) hot_lists: HotLists,
    pub(crate) last_answer: LastAnswer,
    pub(crate) timeline: Timeline,
    pub(crate) lineage: Lineage,
    pub(crate) trail: Trail,
    pub(crate) snapshots: Snapshots,
    pub(crate) tier: Tier,
    /// These two are kept between entries only for their memory.
    pub(crate) sums: Sums,
    pub(crate) batch: RowBatch,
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
            histories: Histories::default(),
            overview: Overview::default(),
            news: Newest::default(),
            job_rounds: JobRounds::default(),
            writers: Writers::default(),
            overlaps: Overlaps::default(),
            hot_lists: HotLists::default(),
            last_answer: LastAnswer::default(),
            timeline: Timeline::default(),
            lineage: Lineage::default(),
            trail: Trail::default(),
            snapshots: Snapshots::default(),
            tier: Tier::new(&config),
            sums: Sums::new(config.hash_seed),
            batch: RowBatch::default(),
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

    /// Whether an open writer's host held updates for this shard at its last push, or has gone on in windows since.
    pub fn is_holding(&self, id: WriterId) -> bool {
        self.writers.is_holding(id)
    }

    /// What hosts of synchronous jobs held when their writers were closed. One that was only paused may have delivered
    /// it since, outside a round.
    pub fn losses(&self) -> impl Iterator<Item = Loss<'_>> {
        self.writers.seats.losses()
    }

    /// Whether an open writer may have trained a `table` in a synchronous job.
    pub fn may_have_stepped(&self, id: WriterId, table: TableId) -> bool {
        self.writers.may_have_stepped(id, table)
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
            steps: self
                .histories
                .get(id)
                .map_or(0, |it| it.rounds)
                .saturating_add(table.push_stats.plain_steps),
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
        self.histories.get(table)
    }

    /// The memory that the tables and the writers take.
    pub fn memory_bytes(&self) -> u64 {
        self.tables.footprint().memory_bytes + self.writers.bytes() + self.tier.loading_bytes
    }

    /// Gives back a little of the memory of removed rows, and says whether to call again at once. It changes no result.
    pub fn shrink(&mut self) -> bool {
        self.tables.shrink(embank_store::SpareSlots::Usual)
    }

    /// As [`Self::shrink`], but it keeps no room for new rows in any table.
    pub fn shrink_fully(&mut self) -> bool {
        self.tables.shrink(embank_store::SpareSlots::None)
    }

    /// Forgets the older half of the removed ids of the table that has most. Returns whether any had enough for that.
    pub fn forget_removed_ids(&mut self) -> bool {
        let able = self.tables.values().filter(|table| table.removed.can_forget());
        let largest = able.max_by_key(|table| table.removed.bytes()).map(|table| table.id);
        let Some(table) = largest.and_then(|id| self.tables.get_mut(&id)) else { return false };
        table.removed.forget_older_half();
        true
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
        match entry {
            LogEntry::Push(_) | LogEntry::Round(_) | LogEntry::EarlierPush(_) | LogEntry::EarlierRound(_) => {
                self.last_trained = index
            }
            LogEntry::Epoch | LogEntry::Mark(_) | LogEntry::Tick { .. } => {}
            LogEntry::Open
            | LogEntry::Close { .. }
            | LogEntry::RefuseRound { .. }
            | LogEntry::ForgetCandidates { .. }
            | LogEntry::Remove { cause: RemovalCause::Forgotten, .. }
            | LogEntry::Silence { .. } => {}
            _ => self.news.note(index),
        }
        let at = ApplyContext { index, is_replay: index <= self.consistent_at };
        // An entry that an earlier one has made invalid since it was logged changes nothing.
        match entry {
            LogEntry::Epoch => {}
            LogEntry::Mark(mark) => self.lineage.add(index, *mark),
            LogEntry::Catalog(catalog) => self.adopt(catalog),
            LogEntry::CatalogChange(change) => self.change_catalog(change),
            LogEntry::EarlierPush(push) => self.push(at, &self.upgrade_push(push)),
            LogEntry::EarlierRound(round) => self.take_round(at, &self.upgrade_round(round)),
            LogEntry::Open => self.writers.open(index),
            LogEntry::Push(push) => self.push(at, push),
            LogEntry::Round(round) => self.take_round(at, round),
            LogEntry::Close { writer } => self.writers.close(*writer, index, self.config.tombstones),
            LogEntry::RefuseRound { writers, oversized } => {
                for &writer in writers {
                    self.writers.refuse(writer, *oversized, index, self.config.tombstones);
                }
            }
            LogEntry::Silence { writer, lasted } => {
                self.writers.note_silence(*writer, self.timeline.now_ms(), *lasted)
            }
            LogEntry::Resume(tables) => tables.iter().for_each(|table| self.resume(table)),
            LogEntry::Load { table, rows } => self.load(at, *table, rows),
            LogEntry::Remove { table, ids, cause: RemovalCause::Undone, .. } => self.undo(at, *table, ids),
            LogEntry::Remove { table, ids, cause, cutoff } => {
                self.remove(at, *table, ids, *cause);
                match cause {
                    RemovalCause::Evicted => self.note_eviction_cutoff(*table, *cutoff),
                    _ => self.note_cutoff(*table, *cutoff),
                }
            }
            LogEntry::Tick { elapsed_ms, idle } => self.tick(index, *elapsed_ms, idle),
            LogEntry::Delete(deletion) => self.delete(at, deletion),
            LogEntry::ShortenLeases(table) => self.shorten_leases(*table),
            LogEntry::CountSteps { tables, steps } => {
                for id in tables {
                    let Some(table) = self.tables.get_mut(id) else { continue };
                    table.push_stats.plain_steps =
                        table.push_stats.plain_steps.saturating_add((*steps).into());
                }
            }
            LogEntry::ForgetCandidates { table, before } => self.forget_candidates(*table, *before),
            LogEntry::Fence(fence) => self.fence(fence),
            LogEntry::Supersede { tables, run, attempt, forgets } => {
                self.supersede(tables, *run, *attempt, *forgets)
            }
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
            (_, WriterState::Closed { applied }) => Ok(self.closed_reply(writer, applied)),
            // A later primary opened it: this replica has been deposed and does not know it yet.
            (_, WriterState::Unknown) if writer.0 > self.applied.0 => Err(Refusal::NotPrimary),
            (_, WriterState::Unknown) if self.disowns(writer) => Err(Refusal::GoneBack),
            (_, WriterState::Unknown) => Err(Refusal::UnknownWriter),
        }
    }

    /// What the host is told of a `writer` that was closed with so many pushes `applied`.
    pub fn closed_reply(&self, writer: WriterId, applied: Sequence) -> ReplyBody {
        ReplyBody::Closed { writer, applied, oversized: self.writers.oversized.get(&writer).copied() }
    }

    /// A checksum of all replicated state. It reads every row, so it is for tests and simulations.
    pub fn digest(&self) -> u64 {
        self.tables
            .values()
            .fold(frame::checksum(&self.header_with(Trail::default())).into(), |hash, table| {
                mix(hash ^ self.tier.reads.inspect(|| table.whole_digest()))
            })
    }

    /// Panics if the state contradicts itself. It reads every row, so it is for tests and simulations.
    pub fn check_invariants(&self) {
        let listed = || self.catalog.tables.iter().map(|table| table.id);
        let (hidden, own): (Vec<_>, Vec<_>) =
            self.tables.values().map(|it| it.id).partition(|id| id.is_candidates());
        assert!(
            listed().eq(own) && listed().eq(self.histories.tables()),
            "a shard has exactly the catalog's tables"
        );
        assert!(
            hidden.iter().all(|id| self.tables.contains_key(&id.owner())),
            "candidates go with their table"
        );
        self.tables.check_invariants();
        self.writers.check_invariants(self.applied, self.config.tombstones);
        assert_eq!(self.overview, self.survey(), "the overview is that of the tables");
        for table in self.tables.values() {
            self.tier
                .reads
                .inspect(|| table.check_invariants(self.applied, self.applied.max(self.consistent_at)));
        }
    }

    /// Whether the entry that names an unknown writer has opened none, so that its worker has known another log.
    pub(crate) fn disowns(&self, writer: WriterId) -> bool {
        writer.0 <= self.applied.0 && self.writers.was_never_opened(writer, self.config.tombstones)
    }

    pub(crate) fn ages(&self, table: TableId) -> Ages<'_> {
        let stats = self.tables.get(&table.owner()).map(|it| &it.push_stats);
        let (offset_ms, loaded_at) = stats.map(|it| (it.time_offset_ms, it.loaded_at)).unwrap_or_default();
        let pauses = stats.map_or(Pauses::NONE, |it| &it.pauses);
        Ages { timeline: &self.timeline, pauses, offset_ms, loaded_at, rewinds: stats.map(|it| &it.rewinds) }
    }

    /// The time of a table that is idle, or is being loaded, stands still.
    fn tick(&mut self, index: LogIndex, elapsed_ms: u32, idle: &TableSet) {
        let then_ms = self.timeline.now_ms();
        self.timeline.tick(index, elapsed_ms);
        self.sums.trim();
        self.last_answer = LastAnswer::default();
        let now_ms = self.timeline.now_ms();
        for listed in &self.catalog.tables {
            let stats = self.tables.stats_at(self.tables.place(listed.id).expect("a listed table exists"));
            let trained_ms = stats.pauses.time_ms(then_ms);
            if idle.contains(listed.id) && !listed.loading {
                stats.pauses.note_idle(then_ms);
            } else {
                stats.pauses.note_training(now_ms, listed.retention.time_to_live());
            }
            if listed.loading {
                let passed_ms = stats.pauses.time_ms(now_ms).saturating_sub(trained_ms);
                stats.time_offset_ms = stats.time_offset_ms.saturating_sub_unsigned(passed_ms);
            }
        }
    }

    /// A checksum of the first rows of `pushes`.
    fn digest_of(&self, pushes: &[Push]) -> u64 {
        let (mut hash, mut rows_left) = (0, MAX_DIGEST_ROWS);
        for run in pushes.iter().flat_map(|push| push.rows.runs()) {
            if let Some(table) = self.tables.get(&run.table) {
                hash = mix(hash ^ table.digest(run.ids().take(rows_left)));
                rows_left = rows_left.saturating_sub(run.count());
            }
            if rows_left == 0 {
                break;
            }
        }
        hash
    }

    fn resume(&mut self, resumed: &ResumedTable) {
        let ResumedTable { table, updates, history, retention, time_ms, moment, steps, origin, runs, past } =
            resumed;
        if let Ok(listed) = self.listed(*table, true) {
            // Only a restore sends one before the rows, which has no origin. A copy of that may come at any time.
            let is_last = listed.heartbeats == 0 || *origin != Default::default();
            let stats = &mut self.tables.get_mut(table).expect("a listed table exists").push_stats;
            if stats.is_filled && !is_last {
                return;
            }
            stats.is_filled = is_last;
            (stats.updates, stats.retention, stats.news_at) = (*updates, *retention, self.applied);
            self.histories.change(*table, |ours| *ours = history.clone());
            stats.time_offset_ms =
                time_ms.wrapping_sub(stats.pauses.time_ms(self.timeline.now_ms())).cast_signed();
            stats.plain_steps = steps.saturating_sub(history.rounds);
            stats.restore_moment(*moment);
            stats.origin = *origin;
            stats.odometer.resume(past, *time_ms);
            if runs.is_bounded() {
                stats.runs.clone_from(runs);
            }
        }
    }

    pub(crate) fn remove(&mut self, at: ApplyContext, id: TableId, ids: &[RowId], cause: RemovalCause) {
        // Losing counts of candidates changes no row, but it does change how the table trains. So hosts hear of it too.
        let Some(owner) = self.tables.get_mut(&id.owner()) else { return };
        if cause != RemovalCause::Forgotten && owner.begin_era(at.index).is_none() {
            return;
        }
        if !id.is_candidates() {
            owner.push_stats.retention.add_removed(cause, ids.len());
        }
        self.tables.note_removal(id);
        if let Some(table) = self.tables.get_mut(&id) {
            self.snapshots.guard(|guard| table.remove(at, ids, guard));
        }
    }

    fn load(&mut self, at: ApplyContext, id: TableId, rows: &RowBlock) {
        planted!(Bug::LateLoadReachesNextTwin, let id = crate::planted_bugs::next_twin(self, id));
        let now_ms = self.time_ms(id);
        if self.listed(id.owner(), true).is_ok()
            && let Some(table) = self.tables.get_mut(&id)
        {
            // A malformed block fails before it changes a row, and in the same way on every replica.
            let _ = table.load(at, rows, now_ms);
        }
    }
}
