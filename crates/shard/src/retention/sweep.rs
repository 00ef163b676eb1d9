//! Expiry and eviction: which of a table's rows should go.
//!
//! A primary walks over the table a slice at a time, and logs the ids that it has chosen as a [`LogEntry::Remove`].
//! So the choice need not be the same on every replica, and nothing here is on the path of a push.

use std::time::Duration;

use embank_planted::planted;
use embank_rows::{RowId, TableId, mix};
use embank_store::{Row, RowCursor, RowHeader};
use embank_wire::timings::NEWS_INTERVAL;
use embank_wire::{LogIndex, RemovalCause, Retention, Staleness};

use crate::apply::entry::LogEntry;
use crate::apply::lease::RowUsage;
use crate::retention::ages::{Ages, Timeline, age_when_loaded, changed_at, stamp_of};
use crate::retention::odometer::Idleness;
use crate::retention::pauses::Pauses;
use crate::shard::Shard;
use crate::table::{ShardTable, fetch_headers};
use crate::tier::fetching::FetchWait;

/// A table that is over its limit loses the excess and one part in this many of the limit. Every removal makes the
/// hosts check their copies, so it pays to remove many rows at once and then none for a while.
pub(super) const EVICTED_PART: u64 = 16;
/// The line between the rows that go and those that stay is drawn from a sample of so many.
const SAMPLED_ROWS: u32 = 4096;
/// A sweep stops once it has enough victims, so the sample's error can spare the rows that it comes to last, however old.
/// One that is to take over a quarter of the rows therefore leaves one part in this many of them to the next sweep.
const DEFERRED_PART: u64 = 12;
/// The rows that one step looks at. That takes under a millisecond.
const SLICE_ROWS: usize = 1 << 13;
/// About the most rows that are removed at once. A snapshot that is under way may have to hold all of them.
const BATCH_BYTES: u64 = 4 << 20;
/// A first `max_rows` comes into force after this long, by which time every host that holds updates has heard of it.
const LIMIT_NOTICE: Duration = Duration::from_secs(2);
const _: () = assert!(LIMIT_NOTICE.as_millis() >= 2 * NEWS_INTERVAL.as_millis());

/// One walk over one table.
pub struct Sweep {
    table: TableId,
    /// It ends if the table's change.
    settings: (Retention, Staleness),
    cursor: RowCursor,
    /// While `cursor` goes over the sample that the threshold is drawn from.
    sample: Option<Vec<RowHeader>>,
    /// A row that has changed after this entry stays.
    began: LogIndex,
    /// Rows from this [`uselessness`] on are evicted, until there are no more `to_evict`.
    threshold: Option<Uselessness>,
    /// The time and the training as they were when the threshold was set. By later ones more and more rows would be beyond it.
    timeline: Timeline,
    pauses: Pauses,
    idleness: Idleness,
    to_evict: u64,
    /// A row expires if it was older than its `ttl` at this position.
    cutoff: LogIndex,
    expired: Vec<RowId>,
    evicted: Vec<RowId>,
    victims_wait: FetchWait,
}

impl Sweep {
    /// The table that it walks over.
    pub fn table(&self) -> TableId {
        self.table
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
    /// [`Shard::fetch_victims`], and then [`Shard::take_victims`].
    HasVictims,
    /// Nothing.
    Done,
}

/// All that decides which of a table's unchanged rows have expired: its time, the age of the cutoff, and its settings.
#[derive(Debug, PartialEq)]
pub struct ExpiryBasis(u64, Duration, Option<(Retention, Staleness)>);

impl Shard {
    /// What a sweep of `table` with this `cutoff` would go by.
    pub fn expiry_basis(&self, table: TableId, cutoff: LogIndex) -> ExpiryBasis {
        let settings = self.tables.get(&table).map(|it| (it.retention, it.staleness));
        ExpiryBasis(self.ages(table).now_ms(), self.aged_since(table, cutoff), settings)
    }

    /// Whether `table` has had gradients after a position, by default the last [`LogEntry::Tick`]'s.
    pub fn is_trained_since(&self, table: TableId, since: Option<LogIndex>) -> bool {
        let since = since.unwrap_or_else(|| self.timeline.entry_before(Duration::ZERO));
        self.tables.get(&table).is_some_and(|it| it.push_stats.trained_at > since)
    }

    /// The tables that may have rows to remove: those with a retention, and all tables of candidates.
    pub fn swept_tables(&self) -> impl Iterator<Item = TableId> {
        self.overview.swept.iter().copied()
    }

    /// Whether one of [`Self::swept_tables`] has more rows on this shard than it may keep, or candidates that it has
    /// [forgotten](super::forgetting).
    pub fn is_over_limit(&self, table: TableId) -> bool {
        if table.is_candidates() {
            return self.tables[&table].forgotten().next().is_some();
        }
        self.limit(table).is_some_and(|limit| u64::from(self.tables[&table].row_count()) > limit)
    }

    /// How many rows a table has on this shard and how many it may keep, if a sweep would remove any beyond that.
    pub fn rows_and_limit(&self, id: TableId) -> Option<(u64, u64)> {
        let rows = self.tables.get(&id)?.row_count().into();
        let limit = self.limit(id).filter(|&limit| limit > 0 && !self.is_limit_new(id))?;
        self.check_removal(id).is_ok().then_some((rows, limit))
    }

    /// Whether workers may not have heard of a table's `max_rows` yet. Until they do, they hold more than an eviction allows for.
    pub fn is_limit_new(&self, table: TableId) -> bool {
        let since = |at| Duration::from_millis(self.timeline.now_ms().saturating_sub(at));
        let limited_ms = self.tables.get(&table).and_then(|it| it.push_stats.limited_ms);
        limited_ms.is_some_and(|at| since(at) < LIMIT_NOTICE) || self.needs_short_leases(table)
    }

    /// Whether a table's first eviction is due, and has to wait for a [`LogEntry::ShortenLeases`].
    pub fn needs_short_leases(&self, id: TableId) -> bool {
        let has_long_leases = |ShardTable { spec, staleness, .. }: &ShardTable| {
            let are_fixed = !staleness.adaptive && staleness.longest_lease(&spec.optimizer) > 1;
            are_fixed && self.histories.get(id).is_some_and(|history| !history.has_short_leases)
        };
        !id.is_candidates() && self.tables.get(&id).is_some_and(has_long_leases) && self.is_over_limit(id)
    }

    /// Applies a [`LogEntry::ShortenLeases`].
    pub(crate) fn shorten_leases(&mut self, id: TableId) {
        let Some(ShardTable { push_stats, .. }) = self.tables.get_mut(&id) else { return };
        push_stats.news_at = self.applied;
        // Without a job nobody has a lease to give back.
        let has_long_leases = self.histories.get(id).is_some_and(|it| !it.has_short_leases && it.rounds > 0);
        self.histories.change(id, |history| history.has_short_leases = true);
        if has_long_leases {
            push_stats.limited_ms = Some(self.timeline.now_ms());
        }
    }

    /// Starts a sweep of one of [`Self::swept_tables`]. An eviction goes by the training so far, and an expiry by the
    /// ages at the position `cutoff`.
    pub fn begin_sweep(&self, id: TableId, cutoff: LogIndex) -> Sweep {
        let (table, began) = (&self.tables[&id], self.applied);
        let to_evict = if self.is_over_limit(id) && !id.is_candidates() {
            self.excess(id, table.row_count().into())
        } else {
            0
        };
        let mut sweep = Sweep {
            table: id,
            settings: (table.retention, table.staleness),
            cursor: table.begin_sample(if to_evict > 0 { SAMPLED_ROWS } else { 0 }, began.0),
            sample: Some(Vec::new()),
            began,
            threshold: None,
            timeline: self.timeline.clone(),
            pauses: self.ages(id).pauses.clone(),
            idleness: Idleness::new(self.tables[&id.owner()].push_stats.odometer.clone()),
            to_evict,
            cutoff,
            expired: Vec::new(),
            evicted: Vec::new(),
            victims_wait: FetchWait::default(),
        };
        self.sample(table, &mut sweep);
        sweep
    }

    /// Goes on with a sweep's sample, if it is at that. Once it has all, it sets the threshold and starts over the rows.
    fn sample(&self, table: &ShardTable, sweep: &mut Sweep) {
        let Some(headers) = &mut sweep.sample else { return };
        while !sweep.cursor.is_done() {
            if sweep.cursor.is_waiting() {
                return;
            }
            table.walk(&mut sweep.cursor, |row| {
                headers.push(*row.header);
                true
            });
        }
        let ages = Ages { timeline: &sweep.timeline, pauses: &sweep.pauses, ..self.ages(sweep.table) };
        sweep.idleness.take_sample(ages, headers, table.row_count().into());
        let judge = |row| uselessness(table, ages, &sweep.idleness, sweep.began, row);
        let mut sample = Vec::from_iter(headers.iter().map(judge));
        sample.sort_unstable_by(|a, b| b.0.total_cmp(&a.0).then((b.1, b.2).cmp(&(a.1, a.2))));
        let (rows, to_evict) = (u64::from(table.row_count()), sweep.to_evict);
        let sampled = sample.len() as u64;
        let mut last = (to_evict * sampled).div_ceil(rows.max(1)).saturating_sub(1);
        if sampled < rows && last > sampled / 4 {
            last -= sampled / DEFERRED_PART;
        }
        let threshold = sample.get(last as usize).copied().filter(|_| to_evict < rows).unwrap_or_default();
        (sweep.threshold, sweep.sample) = ((to_evict > 0).then_some(threshold), None);
        // There may be a million groups of rows on disk, which is too many to date each.
        let latest = latest_entry(sweep.began, self.may_go(table, sweep));
        let latest_stamp = {
            let may_go = self.may_go(table, sweep);
            latest_entry(LogIndex(!RowHeader::KIND), move |ms| may_go(LogIndex(RowHeader::STAMP | ms.0)))
        };
        sweep.cursor = table.begin_walk_of_old_rows(|oldest| {
            planted!(Bug::SweepSkipsColdRows, return false);
            stamp_of(oldest).map_or(changed_at(oldest) <= latest, |stamp| stamp <= latest_stamp.0)
        });
    }

    /// Tells whether even the rarest row could be a victim, if its header said this of its last change.
    fn may_go<'a>(&'a self, table: &'a ShardTable, sweep: &'a Sweep) -> impl Fn(LogIndex) -> bool {
        let has_expired = self.expiry_test(sweep.table, sweep.cutoff);
        let first_ages = Ages { timeline: &sweep.timeline, pauses: &sweep.pauses, ..self.ages(sweep.table) };
        move |changed_at| {
            let rarest = RowHeader { changed_at, ..RowHeader::default() };
            let (idle, entries, _) = uselessness(table, first_ages, &sweep.idleness, sweep.began, &rarest);
            has_expired(&rarest)
                || table.may_have_forgotten(&rarest)
                || sweep.threshold.is_some_and(|it| (idle, entries, u64::MAX) >= it)
        }
    }

    /// Looks at the next slice of the rows.
    pub fn advance_sweep(&self, sweep: &mut Sweep) -> SweepState {
        let Some(table) = self.swept_table(sweep) else { return SweepState::Done };
        self.sample(table, sweep);
        if sweep.sample.is_some() {
            return SweepState::Walking;
        }
        let Sweep { began, threshold, .. } = *sweep;
        // Dating a row takes several times as long as reading it. Most are so recent that even a rare one would stay.
        let latest = latest_entry(began, self.may_go(table, sweep));
        let has_expired = self.expiry_test(sweep.table, sweep.cutoff);
        let first_ages = Ages { timeline: &sweep.timeline, pauses: &sweep.pauses, ..self.ages(sweep.table) };
        let is_useless = |row: &RowHeader| {
            threshold.is_some_and(|it| uselessness(table, first_ages, &sweep.idleness, began, row) >= it)
        };
        let (batch_rows, mut rows_left) = (BATCH_BYTES.div_ceil(table.row_bytes()) as usize, SLICE_ROWS);
        let Sweep { cursor, expired, evicted, to_evict, .. } = sweep;
        while rows_left > 0 && !cursor.is_done() && !cursor.is_waiting() {
            table.walk(cursor, |Row { header: row, .. }| {
                let is_old = changed_at(row) <= latest || age_when_loaded(row).is_some();
                if is_old && table.has_forgotten(row) {
                    evicted.push(row.id);
                } else if is_old && has_expired(row) {
                    expired.push(row.id);
                    *to_evict = to_evict.saturating_sub(1);
                } else if is_old && *to_evict > 0 && is_useless(row) {
                    evicted.push(row.id);
                    *to_evict -= 1;
                }
                rows_left -= 1;
                rows_left > 0 && expired.len() + evicted.len() < batch_rows
            });
            if expired.len() + evicted.len() >= batch_rows {
                return SweepState::HasVictims;
            }
        }
        match (sweep.cursor.is_done(), sweep.expired.len() + sweep.evicted.len()) {
            (false, _) => SweepState::Walking,
            (true, 0) => SweepState::Done,
            (true, _) => SweepState::HasVictims,
        }
    }

    /// As [`Self::fetch`], for the rows that a sweep has chosen.
    pub fn fetch_victims(&self, Sweep { table, expired, evicted, victims_wait, .. }: &mut Sweep) -> bool {
        self.fetch([(*table, expired.iter().chain(&*evicted).copied())], victims_wait)
    }

    /// The entries that remove the rows that a sweep has chosen, but for those that were updated meanwhile.
    /// A writer may have come since the sweep began, so rows must have expired by the present `cutoff` too.
    /// An eviction's cutoff is its own position, which the caller fills in.
    ///
    /// No write may be logged and not yet applied, so that each of their ids has a row, and the counts are exact.
    pub fn take_victims(&self, sweep: &mut Sweep, cutoff: LogIndex) -> Vec<LogEntry> {
        let (expired, evicted) = (std::mem::take(&mut sweep.expired), std::mem::take(&mut sweep.evicted));
        let (table, began) = (sweep.table, sweep.began);
        let Some(rows) = self.swept_table(sweep).filter(|_| self.check_removal(table).is_ok()) else {
            return Vec::new();
        };
        let [mut expired, mut evicted] =
            [expired, evicted].map(|ids| self.unchanged_rows(table, &ids, began));
        if cutoff < sweep.cutoff {
            let has_expired = self.expiry_test(table, cutoff);
            expired.retain(|&id| rows.fetch_one(id).is_some_and(|(_, row)| has_expired(row.header)));
        }
        let cutoff = cutoff.min(sweep.cutoff);
        planted!(Bug::CutNotLogged, let cutoff = LogIndex(0));
        let mut cause = RemovalCause::Forgotten;
        if !table.is_candidates() {
            // Deletions may have made room since the sweep began.
            evicted.truncate(self.excess(table, u64::from(rows.row_count()) - expired.len() as u64) as usize);
            cause = RemovalCause::Evicted;
        }
        let batches = [(RemovalCause::Expired, expired, cutoff), (cause, evicted, LogIndex(0))];
        let batches = batches.into_iter().filter(|(_, ids, _)| !ids.is_empty());
        batches.map(|(cause, ids, cutoff)| LogEntry::Remove { table, ids, cause, cutoff }).collect()
    }

    /// Tells whether a row of `table` was older than its `ttl` at the position `cutoff`.
    fn expiry_test(&self, table: TableId, cutoff: LogIndex) -> impl Fn(&RowHeader) -> bool {
        let ttl = self.time_to_live(table).unwrap_or(Duration::MAX);
        let (ages, longest_ms) =
            (self.ages(table), ttl.saturating_add(self.aged_since(table, cutoff)).as_millis());
        move |row| u128::from(ages.idle_ms(row).0) > longest_ms
    }

    /// Those of `ids` that have a row which has not changed after some entry.
    pub(crate) fn unchanged_rows(&self, table: TableId, ids: &[RowId], after: LogIndex) -> Vec<RowId> {
        let Some(table) = self.tables.get(&table) else { return Vec::new() };
        let stored = fetch_headers(ids.iter().map(|&id| (table, id))).flatten();
        stored.filter(|header| changed_at(header) <= after).map(|header| header.id).collect()
    }

    /// The table of a sweep, unless it is gone or has other settings than those that the sweep has gone by.
    fn swept_table(&self, sweep: &Sweep) -> Option<&ShardTable> {
        let table = self.tables.get(&sweep.table).filter(|table| table.has_begun(&sweep.cursor))?;
        (sweep.settings == (table.retention, table.staleness)).then_some(table)
    }

    /// How many of so many `rows` an eviction should take.
    fn excess(&self, id: TableId, rows: u64) -> u64 {
        self.limit(id).map_or(0, |limit| rows.saturating_sub(limit - limit / EVICTED_PART))
    }

    /// The most rows that a table may keep on this shard.
    fn limit(&self, id: TableId) -> Option<u64> {
        match id.is_candidates() {
            true => Some(self.most_candidates(id)),
            false => {
                self.tables[&id].retention.max_rows.map(|all| (all / u64::from(self.config.shards)).max(1))
            }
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

/// However small the write bound is, a popular row may be idle this many times as long as one that was seen once.
const LEAST_FAVOUR: u32 = 64;

/// The least that the [training](Idleness) between a row's uses can be, going by its last update.
///
/// A host may be holding back as many updates as the row has had occurrences, up to the write bound. Dividing by that
/// keeps a row that is in steady use from looking idle, and favours frequent rows over those that were seen once.
#[inline]
fn uselessness(
    table: &ShardTable,
    ages: Ages<'_>,
    idleness: &Idleness,
    now: LogIndex,
    header: &RowHeader,
) -> Uselessness {
    let held =
        RowUsage::of(header).occurrences().min(table.staleness.write_bound.max(LEAST_FAVOUR) as f32).max(1.0);
    (
        idleness.of(ages, header) / f64::from(held),
        now.0.saturating_sub(changed_at(header).0),
        mix(header.id.0),
    )
}
