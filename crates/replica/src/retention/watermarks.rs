//! The writers that expiry waits for, and the cutoff that follows from their watermarks.
//!
//! This is only the primary's memory. A new primary knows the open writers from the log, and takes each watermark for 0
//! until it hears better. All times here are time in service, so an outage uses up nobody's patience.
//!
//! A cutoff is at least `ttl / 16` old. The primary stops waiting for a host that has been silent for `min(ttl, max(2 min,
//! ttl / 8))`, or whose watermark and count of calls have both stood still for `ttl`. No failover restarts either wait.
//! A silence is logged once half of it has passed, and by a new primary as soon as it has missed the host for a second.
//! A host that stands still [says since when](Progress::still_since).
//!
//! A checkpoint lacks the updates that hosts hold, so it saves the lowest watermark's time as the table's. Restored
//! rows can therefore outlive their `ttl` by an idle host's heartbeat.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embank_planted::planted;
use embank_rows::TableId;
use embank_shard::{LogEntry, Shard};
use embank_wire::status::ExpiryLag;
use embank_wire::{LogIndex, Progress, TableMap, TableSet, WriterId};

/// A silent writer is waited for during one part in this many of a long `ttl`.
const PATIENCE_PART: u32 = 8;
/// A writer whose list of tables takes more than this counts as training all, under one watermark.
const MAX_TRAINED_BYTES: usize = 64 << 10;
/// Silences are looked for this often, and only so many are logged at a time.
const SILENCE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_SILENCES: usize = 512;

#[derive(Default)]
pub(crate) struct Watermarks {
    reports: BTreeMap<WriterId, Report>,
    /// See [`crate::retention::service_time::ServiceTime::served`].
    now: Duration,
    /// What that will be if a lapse of the lease ends now. A writer that is heard in a lapse has not been silent for it.
    hearing_time: Duration,
    /// A silent writer is waited for at least this long, unless the `ttl` is shorter.
    least_patience: Duration,
    next_look_for_silences: Duration,
    /// The writers that the log calls silent, and that have been heard since.
    returned: BTreeSet<WriterId>,
}

#[derive(Default)]
struct Report {
    progress: Progress,
    heard_at: Duration,
    /// For how long it had been silent by then, under earlier primaries.
    inherited_silence: Duration,
    is_silence_logged: bool,
    /// Whether only earlier primaries have heard it.
    is_inherited: bool,
    /// When its count of calls or its lowest watermark last changed, and for how long they had stood still by then.
    moved_at: Duration,
    inherited_standstill: Duration,
}

impl Watermarks {
    pub fn new(least_patience: Duration) -> Self {
        Self { least_patience, ..Self::default() }
    }

    pub fn set_time(&mut self, served: Duration, withheld: Duration) {
        (self.now, self.hearing_time) = (served, served + withheld);
    }

    /// Waits for the writers that were opened under earlier primaries. Call it once their whole log is applied.
    pub fn inherit(&mut self, shard: &Shard) {
        planted!(Bug::NewPrimaryForgetsWriters, return);
        for writer in shard.writers() {
            self.reports.entry(writer).or_insert_with(|| Report {
                progress: Progress { trained: TableSet::all(()), ..Progress::default() },
                heard_at: self.now,
                inherited_silence: shard.logged_silence(writer).unwrap_or_default(),
                is_silence_logged: false,
                is_inherited: true,
                moved_at: self.now,
                inherited_standstill: Duration::ZERO,
            });
            let report = self.reports.get_mut(&writer).expect("it was just added");
            match (shard.logged_silence(writer), report.is_inherited) {
                (Some(_), true) => report.is_silence_logged = true,
                (Some(_), false) => _ = self.returned.insert(writer),
                (None, _) => {}
            }
        }
        self.next_look_for_silences = self.now + SILENCE_INTERVAL;
    }

    /// Takes what an open writer's request says.
    pub fn hear(&mut self, writer: WriterId, mut progress: Progress, shard: &Shard) {
        let report = match self.reports.entry(writer) {
            Entry::Vacant(_) if progress.serial == 0 => return,
            entry => entry.or_default(),
        };
        if progress.serial > report.progress.serial {
            if (progress.calls, progress.lowest_watermark())
                != (report.progress.calls, report.progress.lowest_watermark())
            {
                let since =
                    Some(progress.still_since).filter(|&it| it > LogIndex(0) && report.progress.serial == 0);
                report.moved_at = self.hearing_time;
                report.inherited_standstill = since.map_or(Duration::ZERO, |it| shard.time_since(it));
            }
            if progress.trained.max_bytes() > MAX_TRAINED_BYTES {
                progress.trained = TableSet::all(());
            }
            if progress.kept.max_bytes() > MAX_TRAINED_BYTES {
                progress.watermark = progress.lowest_watermark().unwrap_or_default();
                progress.kept = TableMap::default();
            }
            let known = report.progress.name.take();
            progress.name = match progress.name.take().filter(|name| Some(name) != known.as_ref()) {
                None => known,
                Some(name) => {
                    let shown = name.chars().filter(|it| !it.is_control()).take(Progress::MAX_NAME_CHARS);
                    Some(String::from_iter(shown).into())
                }
            };
            report.progress = progress;
        }
        self.note_alive(writer);
    }

    pub fn note_alive(&mut self, writer: WriterId) {
        let Some(report) = self.reports.get_mut(&writer) else { return };
        (report.heard_at, report.inherited_silence, report.is_inherited) =
            (self.hearing_time, Duration::ZERO, false);
        if std::mem::take(&mut report.is_silence_logged) {
            self.returned.insert(writer);
        }
    }

    /// What has to be logged now, so that the next primary knows who is silent, and since when.
    pub fn take_silences(&mut self, shard: &Shard) -> Vec<LogEntry> {
        let returned = std::iter::from_fn(|| self.returned.pop_first()).take(MAX_SILENCES);
        let mut silences = Vec::from_iter(returned.map(|writer| (writer, Duration::ZERO)));
        if self.now >= self.next_look_for_silences {
            self.next_look_for_silences = self.now + SILENCE_INTERVAL;
            silences.extend(self.unlogged_silences(shard).take(MAX_SILENCES));
        }
        for (writer, lasted) in &silences {
            self.reports.entry(*writer).and_modify(|it| it.is_silence_logged = !lasted.is_zero());
        }
        silences.into_iter().map(|(writer, lasted)| LogEntry::Silence { writer, lasted }).collect()
    }

    pub fn forget(&mut self, writer: WriterId) {
        self.reports.remove(&writer);
        self.returned.remove(&writer);
    }

    pub fn end_history(&mut self) {
        self.reports.clear();
        self.returned.clear();
    }

    /// What a writer has last said.
    pub fn of(&self, writer: WriterId) -> Option<&Progress> {
        Some(&self.reports.get(&writer)?.progress)
    }

    /// The position up to which the ages of a table's rows count.
    pub fn cutoff(&self, shard: &Shard, table: TableId) -> LogIndex {
        let latest = shard.latest_cutoff(table);
        planted!(Bug::ExpiryIgnoresWatermarks, return latest);
        self.slowest(shard, table).map_or(latest, |(watermark, _)| watermark.min(latest))
    }

    /// How far back the updates may go that hosts have yet to deliver. A checkpoint lacks those, so it puts the table's
    /// time back by as much. Otherwise rows in use would look idle once they are restored.
    pub fn undelivered_time(&self, shard: &Shard, table: TableId) -> Duration {
        let Some((watermark, _)) = self.slowest(shard, table) else { return Duration::ZERO };
        let time = shard.aged_since(table, watermark.max(shard.logged_cutoff(table.owner()).position));
        match shard.time_to_live(table) {
            // That only says that the host has yet to be heard.
            Some(ttl) if watermark == LogIndex(0) => time.min(ttl),
            _ => time,
        }
    }

    /// The table whose expiry is held back the most.
    pub fn longest_lag(&self, shard: &Shard) -> Option<ExpiryLag> {
        let lowest = self.reports.values().filter_map(|report| report.progress.lowest_watermark()).min()?;
        let held_back = shard.expiring_tables().iter().filter(|&&table| lowest < shard.latest_cutoff(table));
        let lags = held_back.filter_map(|&table| {
            let (watermark, writer) = self.slowest(shard, table)?;
            let lag =
                shard.time_since(watermark).saturating_sub(shard.time_since(shard.latest_cutoff(table)));
            (!lag.is_zero()).then_some((lag, table, writer))
        });
        let (lag, table, writer) = lags.max_by_key(|&(lag, ..)| lag)?;
        Some(ExpiryLag {
            table: shard.catalog().table(table)?.name.clone(),
            lag_ms: lag.as_millis() as u64,
            host: self.reports[&writer].progress.name.as_deref().unwrap_or_default().into(),
            writer,
        })
    }

    /// Whether the expiry of any table waits for a writer.
    pub fn is_awaited(&self, shard: &Shard, writer: WriterId) -> bool {
        let Some(report) = self.reports.get(&writer) else { return false };
        shard.expiring_tables().iter().any(|&table| self.awaited(report, shard, table).is_some())
    }

    /// The writers of tables with a `ttl` whose silences are long enough to be logged, and have not been.
    fn unlogged_silences(&self, shard: &Shard) -> impl Iterator<Item = (WriterId, Duration)> {
        let reports = self.reports.iter().take(if shard.ttls_ms().is_empty() { 0 } else { usize::MAX });
        reports.filter(|(_, it)| !it.is_silence_logged).filter_map(|(&writer, report)| {
            let lasted = Some(self.silence(report)).filter(|&it| it >= SILENCE_INTERVAL)?;
            let ttls_ms = shard.ttls_ms().zip(&report.progress.trained, |ms, trained| trained.and(ms));
            let ttl = Duration::from_millis(ttls_ms.runs().map(|(_, ms)| ms).min()?);
            (report.is_inherited || lasted > self.patience(ttl) / 2).then_some((writer, lasted))
        })
    }

    fn patience(&self, ttl: Duration) -> Duration {
        (ttl / PATIENCE_PART).max(self.least_patience).min(ttl)
    }

    /// The lowest watermark among the writers that a table's expiry waits for.
    fn slowest(&self, shard: &Shard, table: TableId) -> Option<(LogIndex, WriterId)> {
        shard.time_to_live(table)?;
        let awaited =
            self.reports.iter().filter_map(|(&id, it)| Some((self.awaited(it, shard, table.owner())?, id)));
        awaited.min_by_key(|&(watermark, _)| watermark)
    }

    /// A writer's watermark, if the table's expiry waits for it.
    fn awaited(&self, report: &Report, shard: &Shard, table: TableId) -> Option<LogIndex> {
        let (watermark, ttl) = (report.progress.watermark_of(table)?, shard.time_to_live(table)?);
        let is_dead = self.silence(report) > self.patience(ttl);
        planted!(Bug::WaitsForSilentHost if is_dead, return Some(watermark));
        let standstill = self.now.saturating_sub(report.moved_at).saturating_add(report.inherited_standstill);
        let hangs = standstill > ttl && shard.time_since(watermark) > ttl;
        planted!(Bug::WaitsForHungHost, let hangs = false);
        (!is_dead && !hangs).then_some(watermark)
    }

    fn silence(&self, report: &Report) -> Duration {
        self.now.saturating_sub(report.heard_at).saturating_add(report.inherited_silence)
    }
}
