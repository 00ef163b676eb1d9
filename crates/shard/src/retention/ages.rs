//! How long ago each row was last updated, at no cost in memory for a row.
//!
//! A row already names the log entry that last changed it. The primary logs how much time has passed, about once a
//! second. The [`Timeline`] remembers those entries, and so dates every other. A shard's time passes only while it is in
//! service, and a table's only once it is loaded: neither an outage nor a restore makes a row older.
//!
//! Log positions mean nothing after a restore. So a checkpoint replaces each row's position with a *stamp* of its time,
//! and a restored row keeps that until its next update.

use std::time::Duration;

use embank_store::RowHeader;
use embank_wire::LogIndex;
use serde::{Deserialize, Serialize};

/// With so many marks, even a timeline of years dates an entry to within a few percent of its age.
const MAX_MARKS: usize = 1024;
/// Set in a stamp, and in no log index.
const STAMP: u64 = 1 << 63;

/// The entry that last changed a row. A restored row counts as having been there from the start of the log.
#[inline]
pub(crate) fn changed_at(header: &RowHeader) -> LogIndex {
    if stamp_of(header).is_some() { LogIndex(1) } else { header.changed_at }
}

/// The table's time when a row was last changed, if the row has that in place of a log position.
#[inline]
pub(crate) fn stamp_of(header: &RowHeader) -> Option<u64> {
    (header.changed_at.0 & STAMP != 0).then_some(header.changed_at.0 & !STAMP)
}

/// Makes a row's stamp later, if it has one.
pub(crate) fn advance_stamp(header: &mut RowHeader, by_ms: u64) {
    if let Some(stamp) = stamp_of(header) {
        header.changed_at = LogIndex(STAMP | stamp.saturating_add(by_ms));
    }
}

/// Some entries of the log, oldest first, each with the shard's time in milliseconds when it was logged.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Timeline(Vec<(LogIndex, u64)>);

impl Timeline {
    pub fn now_ms(&self) -> u64 {
        self.0.last().map_or(0, |&(_, time)| time)
    }

    /// The time was at least this when the entry `index` was logged.
    pub fn time_ms(&self, index: LogIndex) -> u64 {
        let place = self.0.partition_point(|&(marked, _)| marked <= index);
        self.0[..place].last().map_or(0, |&(_, time)| time)
    }

    /// The latest marked entry that was logged at least this long `ago`, or 0.
    pub fn entry_before(&self, ago: Duration) -> LogIndex {
        let is_that_old =
            |&(_, time): &(_, u64)| u128::from(self.now_ms().saturating_sub(time)) >= ago.as_millis();
        self.0[..self.0.partition_point(is_that_old)].last().map_or(LogIndex(0), |&(index, _)| index)
    }

    /// Marks the entry `index`. The older a stretch of the log is, the fewer marks it keeps.
    pub fn tick(&mut self, index: LogIndex, elapsed_ms: u32) {
        let now = self.now_ms().saturating_add(elapsed_ms.into());
        self.0.push((index, now));
        if self.0.len() > MAX_MARKS {
            let gap_for_its_age = |&i: &usize| {
                let (before, after) = (self.0[i - 1].1, self.0[i + 1].1);
                (u128::from(after.saturating_sub(before)) << 32) / (u128::from(now.saturating_sub(after)) + 1)
            };
            let least_missed = (1..self.0.len() - 1).min_by_key(gap_for_its_age).expect("there are many");
            self.0.remove(least_missed);
        }
    }
}

/// One table's view of the timeline. A restore makes the table's time go on from where it was saved.
#[derive(Clone, Copy)]
pub(crate) struct Ages<'a> {
    pub timeline: &'a Timeline,
    /// The table's time, less the shard's.
    pub offset_ms: i64,
    /// The entry that ended the table's load. A row that came without a stamp counts as changed by it.
    pub loaded_at: LogIndex,
}

impl Ages<'_> {
    pub fn now_ms(self) -> u64 {
        self.timeline.now_ms().saturating_add_signed(self.offset_ms)
    }

    /// How long a row has gone without an update: at least, and most likely.
    #[inline]
    pub fn idle_ms(self, header: &RowHeader) -> (u64, f64) {
        if let Some(stamp) = stamp_of(header) {
            let idle = self.now_ms().saturating_sub(stamp);
            return (idle, idle as f64);
        }
        let (marks, index) = (&self.timeline.0, self.loaded_at.max(header.changed_at));
        let place = marks.partition_point(|&(marked, _)| marked < index);
        let Some(&(next, latest)) = marks.get(place) else { return (0, 0.0) };
        let (previous, earliest) = place.checked_sub(1).map_or((LogIndex(0), latest), |it| marks[it]);
        let share = next.0.saturating_sub(index.0) as f64 / next.0.saturating_sub(previous.0).max(1) as f64;
        let least = self.timeline.now_ms().saturating_sub(latest);
        (least, least as f64 + share * latest.saturating_sub(earliest) as f64)
    }

    /// Replaces a row's log position with its time.
    pub fn stamp(self, header: &mut RowHeader) {
        header.changed_at = LogIndex(STAMP | self.now_ms().saturating_sub(self.idle_ms(header).0));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_timeline_stays_small_and_never_takes_a_row_for_older_than_it_is() {
        let (mut timeline, seconds) = (Timeline::default(), 30_000);
        (1..=seconds).for_each(|second| timeline.tick(LogIndex(2 * second), 1000));
        assert_eq!(timeline.0.len(), MAX_MARKS);
        for second in 1..=seconds {
            let header = RowHeader { changed_at: LogIndex(2 * second - 1), ..RowHeader::default() };
            let (least, _) =
                Ages { timeline: &timeline, offset_ms: 0, loaded_at: LogIndex(0) }.idle_ms(&header);
            let age = (seconds - second) * 1000;
            assert!(least <= age && least >= age / 100 * 97, "{least} ms for {age}");
        }
    }
}
