//! How long ago each row was last updated, at no cost in memory for a row.
//!
//! A row already names the log entry that last changed it. The primary logs how much time has passed, about once a
//! second. The [`Timeline`] remembers those entries, and so dates every other. A shard's time passes only while it is in
//! service, and a table's only while it is [trained](super::pauses): no outage, restore or pause makes a row older.
//!
//! Log positions mean nothing after a restore. So a checkpoint replaces each row's position with a *stamp* of its time,
//! and a restored row keeps that until its next update.
//!
//! A restore in place sets the table's time back, and [`Rewinds`] date the rows that stay. The rows that it loads need
//! their position too, for the next delta, so they hold that together with their age.

use std::time::Duration;

use embank_store::RowHeader;
use embank_wire::LogIndex;
use serde::{Deserialize, Serialize};

use crate::retention::pauses::Pauses;

/// With so many marks, even a timeline of years dates an entry to within a few percent of its age.
const MAX_MARKS: usize = 1024;
const KIND: u64 = RowHeader::KIND;
const STAMP: u64 = RowHeader::STAMP;
const POSITION_AND_AGE: u64 = RowHeader::POSITION_AND_AGE;
/// That age is a float: a shift of five bits, and then its digits.
const AGE_BITS: u32 = RowHeader::AGE_BITS;
const DIGIT_BITS: u32 = 17;
/// Beyond so many, the rows from before the oldest count as younger than they are.
const MAX_REWINDS: usize = 64;

/// The entry that last changed a row. A row with a stamp counts as having been there from the start of the log.
#[inline]
pub(crate) fn changed_at(header: &RowHeader) -> LogIndex {
    header.last_entry()
}

/// The table's time when a row was last changed, if the row has that in place of a log position.
#[inline]
pub(crate) fn stamp_of(header: &RowHeader) -> Option<u64> {
    (header.changed_at.0 & KIND == STAMP).then_some(header.changed_at.0 & !KIND)
}

/// What a row holds that the entry `index` loads in place. Its age is rounded down, by at most one part in 65,536.
pub(crate) fn position_and_age(index: LogIndex, age_ms: u64) -> LogIndex {
    if index.0 > !KIND >> AGE_BITS {
        return index;
    }
    let age_ms = age_ms.min((1 << (DIGIT_BITS + 31)) - 1);
    let shift = (u64::BITS - age_ms.leading_zeros()).saturating_sub(DIGIT_BITS);
    LogIndex(POSITION_AND_AGE | index.0 << AGE_BITS | u64::from(shift) << DIGIT_BITS | age_ms >> shift)
}

/// The age that [`position_and_age`] was given, if the row has not changed since.
#[inline]
pub(crate) fn age_when_loaded(header: &RowHeader) -> Option<u64> {
    let age = header.changed_at.0 % (1 << AGE_BITS);
    (header.changed_at.0 & KIND == POSITION_AND_AGE).then(|| (age % (1 << DIGIT_BITS)) << (age >> DIGIT_BITS))
}

pub(crate) fn new_stamp(time_ms: u64) -> LogIndex {
    LogIndex(STAMP | time_ms.min(!KIND))
}

/// Makes a row's stamp later, if it has one.
pub(crate) fn advance_stamp(header: &mut RowHeader, by_ms: u64) {
    if let Some(stamp) = stamp_of(header) {
        header.changed_at = new_stamp(stamp.saturating_add(by_ms));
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
            let gap = |&i: &usize| gap_for_its_age(self.0[i - 1].1, self.0[i + 1].1, now);
            let least_missed = (1..self.0.len() - 1).min_by_key(gap).expect("there are many");
            self.0.remove(least_missed);
        }
    }
}

/// How much it would cost to know nothing of the time between `before` and `after`.
pub(super) fn gap_for_its_age(before: u64, after: u64, now: u64) -> u128 {
    (u128::from(after.saturating_sub(before)) << 32) / (u128::from(now.saturating_sub(after)) + 1)
}

/// The restores in place that a table's rows have been through, oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Rewinds(Vec<Rewind>);

/// It dates the entries after the one before it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Rewind {
    /// [`Ages::offset_ms`] before the restore.
    offset_ms: i64,
    /// The entry that opened the table again, and the table's time then. No earlier entry counts as later than that.
    opened: Option<(LogIndex, u64)>,
}

impl Rewinds {
    pub fn is_pending(&self) -> bool {
        self.0.last().is_some_and(|last| last.opened.is_none())
    }

    pub fn begin(mut self, offset_ms: i64) -> Self {
        if !self.is_pending() {
            self.0.push(Rewind { offset_ms, opened: None });
        }
        if self.0.len() > MAX_REWINDS {
            let oldest = self.0.remove(0);
            self.0[0].offset_ms = self.0[0].offset_ms.max(oldest.offset_ms);
        }
        self
    }

    pub fn end(&mut self, index: LogIndex, now_ms: u64) {
        for rewind in &mut self.0 {
            let (_, time_ms) = rewind.opened.get_or_insert((index, now_ms));
            *time_ms = now_ms.min(*time_ms);
        }
    }

    /// The offset under which the entry `index` was logged, and the table's time at the opening after it.
    fn after(&self, index: LogIndex) -> Option<(i64, u64)> {
        let rewind = self.0.get(self.0.partition_point(|it| it.opened.is_some_and(|(at, _)| at < index)))?;
        Some((rewind.offset_ms, rewind.opened?.1))
    }
}

/// One table's view of the timeline. A restore makes the table's time go on from where it was saved.
#[derive(Clone, Copy)]
pub(crate) struct Ages<'a> {
    pub timeline: &'a Timeline,
    pub pauses: &'a Pauses,
    /// The table's time, less its training time on this shard.
    pub offset_ms: i64,
    /// The entry that ended the table's load. A row that came without a stamp counts as changed by it.
    pub loaded_at: LogIndex,
    pub rewinds: Option<&'a Rewinds>,
}

impl Ages<'_> {
    pub fn now_ms(self) -> u64 {
        self.trained_ms().saturating_add_signed(self.offset_ms)
    }

    fn trained_ms(self) -> u64 {
        self.pauses.time_ms(self.timeline.now_ms())
    }

    /// The most by which rows have aged since the log ended at `position`.
    pub fn aged_since(self, position: LogIndex) -> Duration {
        let then_ms = self.pauses.least_time_ms(self.timeline.time_ms(position));
        Duration::from_millis(self.trained_ms().saturating_sub(then_ms))
    }

    /// How long a row has gone without an update: at least, and most likely.
    #[inline]
    pub fn idle_ms(self, header: &RowHeader) -> (u64, f64) {
        if let Some(stamp) = stamp_of(header) {
            let idle = self.now_ms().saturating_sub(stamp);
            return (idle, idle as f64);
        }
        let index = self.loaded_at.max(changed_at(header));
        let (least, likely) = self.time_since(index);
        let Some((offset_ms, opened_ms)) = self.rewinds.and_then(|it| it.after(index)) else {
            return (least, likely);
        };
        let (open_for, shift) =
            (self.now_ms().saturating_sub(opened_ms), self.offset_ms.saturating_sub(offset_ms));
        match age_when_loaded(header).map(|age| age.saturating_add(open_for)) {
            Some(idle) => (idle, idle as f64),
            None => (
                least.saturating_add_signed(shift).max(open_for),
                (likely + shift as f64).max(open_for as f64),
            ),
        }
    }

    /// As [`Self::idle_ms`] for the entry `index`, by the training time.
    #[inline]
    fn time_since(self, index: LogIndex) -> (u64, f64) {
        let marks = &self.timeline.0;
        let place = marks.partition_point(|&(marked, _)| marked < index);
        let Some(&(next, latest)) = marks.get(place) else { return (0, 0.0) };
        let (previous, earliest) = place.checked_sub(1).map_or((LogIndex(0), latest), |it| marks[it]);
        let share = next.0.saturating_sub(index.0) as f64 / next.0.saturating_sub(previous.0).max(1) as f64;
        let (earliest, latest) = (self.pauses.time_ms(earliest), self.pauses.time_ms(latest));
        let least = self.trained_ms().saturating_sub(latest);
        (least, least as f64 + share * latest.saturating_sub(earliest) as f64)
    }

    /// Replaces a row's log position with its time.
    pub fn stamp(self, header: &mut RowHeader) {
        header.changed_at = new_stamp(self.now_ms().saturating_sub(self.idle_ms(header).0));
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
            let (least, _) = Ages {
                timeline: &timeline,
                pauses: Pauses::NONE,
                offset_ms: 0,
                loaded_at: LogIndex(0),
                rewinds: None,
            }
            .idle_ms(&header);
            let age = (seconds - second) * 1000;
            assert!(least <= age && least >= age / 100 * 97, "{least} ms for {age}");
        }
    }
}
