//! How much a table has been trained since each entry of the log. Eviction measures a row's idleness by that.
//!
//! A host holds a row's updates for some steps, however long those take. So seconds are the wrong measure: any stall would
//! make a row in steady use look idle. The [`Odometer`] counts the rows that pushes bring the table, and no clock moves it.
//!
//! It starts at a restore or a first limit. A checkpoint keeps what it had counted, by the ages of the rows. Of any other
//! training before its start, the rows themselves are the only record: see [`Idleness`].

use embank_rows::{ShardId, TableId};
use embank_store::RowHeader;
use embank_wire::transfer::PastTraining;
use embank_wire::{LogIndex, Push};
use serde::{Deserialize, Serialize};

use crate::retention::ages::{Ages, changed_at, new_stamp, stamp_of};
use crate::shard::Shard;
use crate::table::ShardTable;

/// The marks are thinned out until their gaps are up to one part in this many of their age. That leaves about a hundred.
const GAPS_AN_AGE: u64 = 4;
/// They are thinned out whenever their number is a multiple of this.
const NEW_MARKS: usize = 32;
/// No checkpoint has more counts than this.
const MAX_PAST: usize = 512;

/// Counts the rows that are pushed to one table. It runs only while the table is open and can lose rows or candidates to a
/// limit.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Odometer {
    /// Some entries, oldest first, each with the count before it. The first is where the odometer started.
    marks: Vec<(LogIndex, u64)>,
    rows: u64,
    /// What a restore has brought, with the ages as of the table's time `past_ms`. It begins with age 0.
    past: PastTraining,
    past_ms: u64,
}

impl Odometer {
    /// Takes the `past` of a checkpoint in which the table's time was `time_ms`.
    pub fn resume(&mut self, past: &PastTraining, time_ms: u64) {
        let is_sound = past.len() <= MAX_PAST && past.is_sorted_by(|a, b| a.0 < b.0 && a.1 <= b.1);
        let past = past.iter().copied().filter(|&(age_ms, _)| is_sound && age_ms > 0);
        (self.past, self.past_ms) = (past.collect(), time_ms);
        if self.past.is_empty() {
            self.past_ms = 0;
        } else {
            self.past.insert(0, (0, 0));
        }
    }

    /// All that it knows, for a checkpoint of rows that have these `ages`.
    fn to_past(&self, ages: Ages<'_>) -> PastTraining {
        let age_ms = |changed_at| ages.idle_ms(&RowHeader { changed_at, ..RowHeader::default() }).0;
        let own =
            self.marks.iter().rev().map(|&(index, before)| (age_ms(index), self.rows.saturating_sub(before)));
        let earlier = self.past.iter().map(|&(ms, rows)| {
            (age_ms(new_stamp(self.past_ms.saturating_sub(ms))), self.rows.saturating_add(rows))
        });
        let mut past = PastTraining::new();
        for (age_ms, rows) in own.chain(earlier) {
            // Of the rows that have one age, each counts as the least idle.
            if past.last().is_none_or(|last| last.0 < age_ms) {
                // Many restores must not make it long. A gap in the counts of under a sixteenth needs no mark within it.
                if past.len() >= 2 && rows.saturating_sub(past[past.len() - 2].1) <= rows / (4 * GAPS_AN_AGE)
                {
                    past.pop();
                }
                past.push((age_ms, rows));
            }
        }
        past.truncate(MAX_PAST);
        past
    }

    /// The rows that its checkpoint had counted since a restored row's last change.
    fn rows_in_past(&self, header: &RowHeader) -> f64 {
        let Some(age_ms) = stamp_of(header).map(|it| self.past_ms.saturating_sub(it)) else { return 0.0 };
        let place = self.past.partition_point(|&(marked_ms, _)| marked_ms <= age_ms);
        let Some(&(from_ms, least)) = self.past[..place].last() else { return 0.0 };
        let share = |&(to_ms, most): &(u64, u64)| {
            (most as f64 - least as f64) * (age_ms as f64 - from_ms as f64) / (to_ms as f64 - from_ms as f64)
        };
        least as f64 + self.past.get(place).map_or(0.0, share)
    }

    /// Counts so many `rows` in the entry `index`. It starts there, unless it is running.
    pub fn count(&mut self, index: LogIndex, rows: u64) {
        if self.marks.last().is_none_or(|&(last, _)| last < index) {
            self.marks.push((index, self.rows));
            if self.marks.len().is_multiple_of(NEW_MARKS) {
                self.thin_out();
            }
        }
        self.rows = self.rows.saturating_add(rows);
    }

    #[inline]
    fn rows_since(&self, index: LogIndex) -> Option<f64> {
        let place = self.marks.partition_point(|&(marked, _)| marked <= index);
        let (previous, least) = self.marks[place.checked_sub(1)?];
        let (next, most) = self.marks.get(place).copied().unwrap_or((previous.next(), self.rows));
        let share = (index.min(next).0 - previous.0) as f64 / (next.0 - previous.0) as f64;
        Some(self.rows.saturating_sub(least) as f64 - share * most.saturating_sub(least) as f64)
    }

    /// Keeps the first mark and the last.
    fn thin_out(&mut self) {
        let mut kept = 1;
        for i in 1..self.marks.len() {
            let leaves_a_long_gap = |&(_, next): &(_, u64)| {
                next.saturating_sub(self.marks[kept - 1].1) > self.rows.saturating_sub(next) / GAPS_AN_AGE
            };
            if self.marks.get(i + 1).is_none_or(leaves_a_long_gap) {
                self.marks[kept] = self.marks[i];
                kept += 1;
            }
        }
        self.marks.truncate(kept);
    }
}

/// How many rows a table has been sent since each of its rows last changed, as of one moment.
///
/// For a row from before the odometer's start, that is the odometer's whole count, and what its checkpoint had counted.
/// If that is less, or there is none, each other such row that changed after it counts as one. Ages only put those rows in
/// order, so the length of a pause between them makes no difference.
#[derive(Default)]
pub(crate) struct Idleness {
    odometer: Odometer,
    /// The ages of the sampled rows from before the odometer's start, lowest first.
    earlier_ages_ms: Vec<f64>,
    /// How many rows each of those stands for.
    rows_a_sample: f64,
}

impl Idleness {
    /// It knows nothing of earlier rows until it has had [a sample](Self::take_sample).
    pub fn new(odometer: Odometer) -> Self {
        Self { odometer, ..Self::default() }
    }

    /// Takes a `sample` of a table that has so many `rows`.
    pub fn take_sample(&mut self, ages: Ages<'_>, sample: &[RowHeader], rows: u64) {
        let earlier = sample.iter().filter(|row| self.odometer.rows_since(changed_at(row)).is_none());
        self.earlier_ages_ms = earlier.map(|row| ages.idle_ms(row).1).collect();
        self.earlier_ages_ms.sort_unstable_by(f64::total_cmp);
        self.rows_a_sample = rows as f64 / sample.len().max(1) as f64;
    }

    /// One more than the rows that have been pushed since a row last changed, those of its own entry included.
    #[inline]
    pub fn of(&self, ages: Ages<'_>, header: &RowHeader) -> f64 {
        let rows = self.odometer.rows_since(changed_at(header)).unwrap_or_else(|| {
            let age_ms = ages.idle_ms(header).1;
            let younger = self.earlier_ages_ms.partition_point(|&other_ms| other_ms < age_ms);
            let (counted, later_rows) =
                (self.odometer.rows_in_past(header), younger as f64 * self.rows_a_sample);
            // The last term orders the rows from before the checkpoint's oldest count.
            self.odometer.rows as f64 + counted.max(later_rows) + later_rows / 1024.0
        });
        rows + 1.0
    }
}

impl Shard {
    /// See [`embank_wire::transfer::SnapshotInfo::pasts`].
    pub fn past_training(&self, id: TableId) -> PastTraining {
        let table = self
            .tables
            .get(&id)
            .filter(|it| it.retention.max_rows.is_some() && self.config.shard == ShardId(0));
        table.map(|it| it.push_stats.odometer.to_past(self.ages(id))).unwrap_or_default()
    }

    /// Moves the odometers of the tables that these `pushes` of the entry `index` have rows for.
    pub(crate) fn count_training(&mut self, index: LogIndex, pushes: &[&Push]) {
        if self.overview.swept.is_empty() {
            return;
        }
        for run in pushes.iter().flat_map(|push| push.rows.runs()).filter(|run| run.count() > 0) {
            if let Some(place) = self.tables.place(run.table).filter(|&it| self.tables.at(it).has_odometer())
            {
                self.tables.stats_at(place).odometer.count(index, run.count() as u64);
            }
        }
    }
}

impl ShardTable {
    /// Whether its [`Odometer`] runs.
    pub(crate) fn has_odometer(&self) -> bool {
        !self.is_loading && (self.retention.max_rows.is_some() || self.retention.has_admission())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_run_takes_few_marks_and_dates_every_entry_closely_whatever_else_the_log_has() {
        let (mut odometer, steps) = (Odometer::default(), 100_000);
        // Every hundredth step follows a stall, in which other tables have filled the log.
        let index = |step: u64| LogIndex(1 + step + step / 100 * 1_000_000);
        (0..steps).for_each(|step| odometer.count(index(step), 1000));
        assert!(odometer.marks.len() < 128, "{}", odometer.marks.len());
        assert_eq!(odometer.rows_since(LogIndex(0)), None);
        let mut last = f64::MAX;
        for step in 0..steps {
            let (rows, truth) = (odometer.rows_since(index(step)).unwrap(), (steps - step) as f64 * 1000.0);
            assert!(rows <= last && (rows - truth).abs() <= truth / 4.0, "{rows} for {truth}");
            last = rows;
        }
    }
}
