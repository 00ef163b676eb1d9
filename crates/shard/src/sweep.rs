//! Expiry and eviction: which of a table's rows should go.
//!
//! A primary walks over the table a slice at a time, and logs the ids that it has chosen as a [`LogEntry::Remove`].
//! So the choice need not be the same on every replica, and nothing here is on the path of a push.

use std::collections::BTreeSet;
use std::time::Duration;

use embank_rows::{RowId, TableId, mix};
use embank_store::{RowCursor, RowHeader};
use embank_wire::{JobId, LogIndex, RemovalCause, Retention, Staleness};

use crate::ages::{Ages, Timeline, changed_at};
use crate::entry::LogEntry;
use crate::given_up::GivenUpJob;
use crate::holds::Undrained;
use crate::lease::{Calendar, RowUsage};
use crate::shard::Shard;
use crate::table::ShardTable;

/// A table that is over its limit loses the excess and one part in this many of the limit. Every removal makes the
/// hosts check their copies, so it pays to remove many rows at once and then none for a while.
const EVICTED_PART: u64 = 16;
/// The line between the rows that go and those that stay is drawn from a sample of so many.
const SAMPLED_ROWS: u32 = 4096;
/// The rows that one step looks at. That takes under a millisecond.
const SLICE_ROWS: usize = 1 << 13;
/// About the most rows that are removed at once. A snapshot that is under way may have to hold all of them.
const BATCH_BYTES: u64 = 4 << 20;
/// A table keeps count of so many candidates for each of its rows, and of [`MIN_CANDIDATES`] on each shard in any case.
const CANDIDATES_A_ROW: u64 = 4;
const MIN_CANDIDATES: u64 = 1 << 16;
/// A new or shorter `ttl` comes into force after one part in this many of it, within these limits. A worker
/// that holds updates hears from a shard within a second, and by default sends them within 30 in any case.
const NOTICE_PART: u32 = 4;
const MIN_NOTICE: Duration = Duration::from_secs(2);
const MAX_NOTICE: Duration = Duration::from_secs(30);

/// One walk over one table. No row of that table moves in memory until it is dropped.
pub struct Sweep {
    table: TableId,
    /// It ends if the table's change.
    settings: (Retention, Staleness),
    cursor: RowCursor,
    /// A row that has changed after this entry stays.
    began: LogIndex,
    /// Rows from this [`uselessness`] on are evicted, until there are no more `to_evict`.
    threshold: Option<Uselessness>,
    /// The time as it was when the threshold was set. By a later one more and more rows would be beyond it.
    timeline: Timeline,
    to_evict: u64,
    /// No row expires until so long after its `ttl`.
    grace_ms: u64,
    /// The synchronous jobs whose hosts may still hold updates of the table.
    undrained: BTreeSet<JobId>,
    /// The jobs that have not drained, each with whether one of the `expired` rows would have stayed for it. That can
    /// only be so if it is not among the `undrained`, having been taken for dead.
    may_return: Vec<(Undrained, bool)>,
    expired: Vec<RowId>,
    evicted: Vec<RowId>,
}

impl Sweep {
    /// The table that it walks over.
    pub fn table(&self) -> TableId {
        self.table
    }

    /// Spares the rows for which a worker may be holding an update that was made in time. The primary may know of
    /// `undrained` jobs that the log does not show.
    #[must_use]
    pub fn allowing_for_held_updates(mut self, undrained: BTreeSet<JobId>) -> Self {
        self.undrained.extend(undrained);
        let grace = self.settings.0.longest_hold().unwrap_or_default();
        Self { grace_ms: grace.as_millis().try_into().unwrap_or(u64::MAX), ..self }
    }

    /// Waits for the jobs that were taken for dead and have come back. Rows that were chosen at their cost are left to
    /// the next sweep, with the rest of their batch.
    pub fn note_returns(&mut self, is_back: impl Fn(JobId) -> bool) {
        self.take_back(|it| is_back(it.job));
    }

    /// These ids have updates that have come and are not logged yet, so their rows have not expired.
    pub fn spare(&mut self, ids: impl Iterator<Item = RowId>) {
        let mut ids = ids.peekable();
        if !self.expired.is_empty() && ids.peek().is_some() {
            self.expired.sort_unstable();
            let spared = BTreeSet::from_iter(ids.filter(|id| self.expired.binary_search(id).is_ok()));
            self.expired.retain(|id| !spared.contains(id));
        }
    }

    fn take_back(&mut self, is_back: impl Fn(&Undrained) -> bool) {
        for (Undrained { job, .. }, is_harmed) in self.may_return.extract_if(.., |(it, _)| is_back(it)) {
            self.undrained.insert(job);
            if is_harmed {
                self.expired.clear();
            }
        }
        if self.expired.is_empty() {
            self.may_return.iter_mut().for_each(|(_, is_harmed)| *is_harmed = false);
        }
    }
}

/// The higher, the sooner a row goes. The second part breaks ties: it is how many entries ago the row changed. The third is
/// a hash, or else a line drawn through many equal rows would take all of them, in place of those that are above it.
type Uselessness = (f64, u64, u64);

/// What a [`Sweep`] needs next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SweepState {
    /// Another [`Shard::advance_sweep`].
    Walking,
    /// [`Shard::take_victims`].
    HasVictims,
    /// Nothing.
    Done,
}

impl Shard {
    /// The tables that may have rows to remove: those with a retention, and all tables of candidates.
    pub fn swept_tables(&self) -> impl Iterator<Item = TableId> {
        let is_live = |id: TableId| self.listed(id.owner(), false).is_ok();
        let swept = self.tables.iter().filter(|(id, it)| !it.retention.keeps_all() || id.is_candidates());
        swept.map(|(&id, _)| id).filter(move |&id| is_live(id))
    }

    /// Whether one of [`Self::swept_tables`] has more rows on this shard than it may keep.
    pub fn is_over_limit(&self, table: TableId) -> bool {
        self.limit(table).is_some_and(|limit| u64::from(self.tables[&table].rows.count()) > limit)
    }

    /// How many rows a table has on this shard and how many it may keep, if a sweep would remove any beyond that.
    pub fn rows_and_limit(&self, id: TableId) -> Option<(u64, u64)> {
        let rows = self.tables.get(&id)?.rows.count().into();
        let limit = self.limit(id).filter(|&limit| limit > 0 && !self.is_limit_new(id))?;
        self.check_removal(id).is_ok().then_some((rows, limit))
    }

    /// Whether workers may not have heard of a table's `max_rows` yet. Until they do, they hold more than an eviction allows for.
    pub fn is_limit_new(&self, table: TableId) -> bool {
        let since = |at| Duration::from_millis(self.timeline.now_ms().saturating_sub(at));
        let limited_ms = self.tables.get(&table).and_then(|it| it.push_stats.limited_ms);
        limited_ms.is_some_and(|at| since(at) < MIN_NOTICE) || self.needs_short_leases(table)
    }

    /// Whether a table's first eviction is due, and has to wait for a [`LogEntry::ShortenLeases`].
    pub fn needs_short_leases(&self, id: TableId) -> bool {
        let has_long_leases = |ShardTable { spec, staleness, push_stats, .. }: &ShardTable| {
            let are_fixed = !staleness.adaptive && staleness.longest_lease(&spec.optimizer) > 1;
            are_fixed && !push_stats.history.has_short_leases
        };
        !id.is_candidates() && self.tables.get(&id).is_some_and(has_long_leases) && self.is_over_limit(id)
    }

    /// Applies a [`LogEntry::ShortenLeases`].
    pub(crate) fn shorten_leases(&mut self, id: TableId) {
        let Some(ShardTable { push_stats, .. }) = self.tables.get_mut(&id) else { return };
        let were_short = std::mem::replace(&mut push_stats.history.has_short_leases, true);
        // Without a job nobody has a lease to give back.
        if !were_short && push_stats.history.rounds > 0 {
            push_stats.limited_ms = Some(self.timeline.now_ms());
        }
    }

    /// Starts a sweep of one of [`Self::swept_tables`]. An eviction goes by the ages as of the latest [`LogEntry::Tick`].
    pub fn begin_sweep(&self, id: TableId) -> Sweep {
        let (table, ages, began) = (&self.tables[&id], self.ages(id), self.applied);
        let rows = u64::from(table.rows.count());
        let exceeded = self.limit(id).filter(|&limit| rows > limit);
        let to_evict = exceeded.map_or(0, |_| self.excess(id, rows));
        let sample = table.rows.sample(SAMPLED_ROWS, began.0).take_while(|_| to_evict > 0);
        // All are read before any is dated, so that the waits for memory overlap.
        let headers = Vec::from_iter(sample.map(|row| *row.header));
        let mut sample = Vec::from_iter(headers.iter().map(|row| uselessness(table, ages, began, row)));
        sample.sort_unstable_by(|a, b| b.0.total_cmp(&a.0).then((b.1, b.2).cmp(&(a.1, a.2))));
        let last = (to_evict * sample.len() as u64).div_ceil(rows.max(1)).saturating_sub(1);
        let threshold = exceeded
            .map(|_| sample.get(last as usize).copied().filter(|_| to_evict < rows).unwrap_or_default());
        let (cursor, expired, evicted) = (table.rows.scan(), Vec::new(), Vec::new());
        let holds = &table.push_stats.holds;
        let (settings, timeline) = ((table.retention, table.staleness), self.timeline.clone());
        Sweep {
            table: id,
            settings,
            cursor,
            began,
            threshold,
            timeline,
            to_evict,
            grace_ms: 0,
            undrained: self.undrained_jobs(id).collect(),
            may_return: Vec::from_iter(
                holds.undrained(&self.writers.jobs, &self.timeline).map(|it| (it, false)),
            ),
            expired,
            evicted,
        }
    }

    /// Looks at the next slice of the rows.
    pub fn advance_sweep(&self, sweep: &mut Sweep) -> SweepState {
        let Some(table) = self.swept_table(sweep) else { return SweepState::Done };
        let (ages, ttl) = (self.ages(sweep.table), self.time_to_live(sweep.table));
        let Sweep { began, threshold, grace_ms, .. } = *sweep;
        let ttl_ms = ttl.and_then(|ttl| ttl.as_millis().try_into().ok()).unwrap_or(u64::MAX);
        let ShardTable { spec, staleness, push_stats, .. } = table;
        let calendar = Calendar::new(spec, staleness, &push_stats.history);
        let held_ms = push_stats.holds.longest_ms(&self.timeline, ttl_ms, &sweep.undrained);
        let is_idle = |row: &RowHeader| ages.idle_ms(row).0 > ttl_ms;
        let has_expired = |row: &RowHeader| {
            let held_ms = if calendar.may_be_held(RowUsage::of(row)) { held_ms } else { 0 };
            ttl.is_some() && ages.idle_ms(row).0 > ttl_ms.saturating_add(held_ms.max(grace_ms))
        };
        let first_ages = Ages { timeline: &sweep.timeline, ..ages };
        let is_useless =
            |row: &RowHeader| threshold.is_some_and(|it| uselessness(table, first_ages, began, row) >= it);
        // Dating a row takes several times as long as reading it. Most are so recent that even a rare one would stay.
        let latest = latest_entry(began, |changed_at| {
            let rarest = RowHeader { changed_at, ..RowHeader::default() };
            let (idle, entries, _) = uselessness(table, first_ages, began, &rarest);
            is_idle(&rarest) || threshold.is_some_and(|it| (idle, entries, u64::MAX) >= it)
        });
        let batch_rows = BATCH_BYTES.div_ceil(table.row_bytes()) as usize;
        for row in table.rows.resume_headers(&mut sweep.cursor).take(SLICE_ROWS) {
            if changed_at(row) > latest {
                continue;
            } else if has_expired(row) {
                sweep.expired.push(row.id);
                for (it, is_harmed) in
                    sweep.may_return.iter_mut().filter(|it| !sweep.undrained.contains(&it.0.job))
                {
                    let since = |at_ms| self.timeline.now_ms().saturating_sub(at_ms);
                    *is_harmed = *is_harmed
                        || (since(it.until_ms) <= ttl_ms
                            && calendar.may_be_held(RowUsage::of(row))
                            && ages.idle_ms(row).0 <= ttl_ms.saturating_add(since(it.from_ms)));
                }
            } else if sweep.to_evict > 0 && is_useless(row) {
                sweep.evicted.push(row.id);
            } else {
                continue;
            }
            sweep.to_evict = sweep.to_evict.saturating_sub(1);
            if sweep.expired.len() + sweep.evicted.len() >= batch_rows {
                return SweepState::HasVictims;
            }
        }
        match (sweep.cursor.is_done(), sweep.expired.len() + sweep.evicted.len()) {
            (false, _) => SweepState::Walking,
            (true, 0) => SweepState::Done,
            (true, _) => SweepState::HasVictims,
        }
    }

    /// The entries that remove the rows that a sweep has chosen, but for those that were updated meanwhile.
    ///
    /// No write may be logged and not yet applied, so that each of their ids has a row, and the counts are exact.
    pub fn take_victims(&self, sweep: &mut Sweep) -> Vec<LogEntry> {
        sweep.take_back(|it| self.writers.jobs.step_of(it.job) != it.step);
        let harmed = sweep.may_return.extract_if(.., |(_, is_harmed)| *is_harmed);
        let harmed = Vec::from_iter(harmed.map(|(it, _)| it.job));
        let (expired, evicted) = (std::mem::take(&mut sweep.expired), std::mem::take(&mut sweep.evicted));
        let (table, began) = (sweep.table, sweep.began);
        let Some(ShardTable { rows, .. }) =
            self.swept_table(sweep).filter(|_| self.check_removal(table).is_ok())
        else {
            return Vec::new();
        };
        let [expired, mut evicted] = [expired, evicted].map(|ids| self.unchanged_rows(table, &ids, began));
        // Deletions may have made room since the sweep began.
        let excess = self.excess(table, u64::from(rows.count()) - expired.len() as u64);
        evicted.truncate(excess as usize);
        let has_expired = !expired.is_empty();
        let batches = [(RemovalCause::Expired, expired), (RemovalCause::Evicted, evicted)].into_iter();
        let batches = batches.filter(|(_, ids)| !ids.is_empty());
        let given_up =
            harmed.into_iter().filter(|_| has_expired).map(|job| LogEntry::GiveUp(GivenUpJob { job, table }));
        given_up.chain(batches.map(|(cause, ids)| LogEntry::Remove { table, ids, cause })).collect()
    }

    /// The `ttl` that a table's rows are held to now.
    ///
    /// Workers have to hear of a new one first, and send what they hold. Until then rows in use may look idle.
    pub fn time_to_live(&self, id: TableId) -> Option<Duration> {
        let ShardTable { retention, push_stats, .. } = self.tables.get(&id.owner())?;
        let since = |at| Duration::from_millis(self.timeline.now_ms().saturating_sub(at));
        let notice = |ttl: Duration| (ttl / NOTICE_PART).clamp(MIN_NOTICE, MAX_NOTICE);
        let is_known = |ttl| push_stats.ttl_shortened_ms.is_none_or(|at| since(at) >= notice(ttl));
        retention.time_to_live().filter(|&ttl| is_known(ttl))
    }

    /// Those of `ids` that have a row which has not changed after some entry.
    pub(crate) fn unchanged_rows(&self, table: TableId, ids: &[RowId], after: LogIndex) -> Vec<RowId> {
        let Some(ShardTable { rows, .. }) = self.tables.get(&table) else { return Vec::new() };
        let probe = rows.probe(ids.iter().copied());
        let is_unchanged = |&(i, id): &(usize, RowId)| {
            rows.find(&probe, i, id).is_some_and(|slot| changed_at(rows.row(slot).header) <= after)
        };
        ids.iter().copied().enumerate().filter(is_unchanged).map(|(_, id)| id).collect()
    }

    /// The table of a sweep, unless it is gone or has other settings than those that the sweep has gone by.
    fn swept_table(&self, sweep: &Sweep) -> Option<&ShardTable> {
        let table = self.tables.get(&sweep.table).filter(|table| table.rows.has_made(&sweep.cursor))?;
        (sweep.settings == (table.retention, table.staleness)).then_some(table)
    }

    /// How many of so many `rows` an eviction should take.
    fn excess(&self, id: TableId, rows: u64) -> u64 {
        self.limit(id).map_or(0, |limit| rows.saturating_sub(limit - limit / EVICTED_PART))
    }

    /// The most rows that a table may keep on this shard.
    fn limit(&self, id: TableId) -> Option<u64> {
        let ShardTable { retention, rows, .. } = &self.tables[&id.owner()];
        match (id.is_candidates(), retention.has_admission()) {
            (false, _) => retention.max_rows.map(|all| (all / u64::from(self.config.shards)).max(1)),
            (true, true) => Some(MIN_CANDIDATES.max(CANDIDATES_A_ROW * u64::from(rows.count()))),
            (true, false) => Some(0),
        }
    }
}

/// The latest entry up to `last` that `is_old`, or else the first, which is what restored rows count as.
fn latest_entry(last: LogIndex, is_old: impl Fn(LogIndex) -> bool) -> LogIndex {
    let steps = (0..u64::BITS - last.0.leading_zeros()).rev().map(|bit| 1 << bit);
    steps.fold(LogIndex(1), |found, step| {
        Some(LogIndex(found.0 + step)).filter(|&next| next <= last && is_old(next)).unwrap_or(found)
    })
}

/// The least that the time between a row's uses can be, going by its last update.
///
/// A host may be holding back as many updates as the row has had occurrences, up to the write bound. Dividing by that
/// keeps a row that is in steady use from looking idle, and favours frequent rows over those that were seen once.
#[inline]
fn uselessness(table: &ShardTable, ages: Ages<'_>, now: LogIndex, header: &RowHeader) -> Uselessness {
    let held = RowUsage::of(header).occurrences().min(table.staleness.write_bound as f32).max(1.0);
    // The added millisecond tells apart rows whose ages are not known yet.
    (
        (ages.idle_ms(header).1 + 1.0) / f64::from(held),
        now.0.saturating_sub(changed_at(header).0),
        mix(header.id.0),
    )
}
