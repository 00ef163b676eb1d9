//! The host's half of expiry: the date of its oldest update that the shard has not acknowledged.
//!
//! A shard ages rows only up to the lowest watermark of the hosts that it waits for, so no row expires under an update
//! that was made in time. An update counts from its lookup on: while its gradient is computed, while the trainer's call
//! is blocked, while a row holds it, and while its push is on the way.
//! A host that was silent for too long learns that it was [overtaken](ExpiryCutoff).

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use embank_planted::planted;
use embank_rows::TableId;
use embank_wire::{LogIndex, Progress, TableMap, TableSet, Time};

use super::evictions::Evictions;
use super::table_dates::TableDates;
use crate::command::{JointStep, Ticket};
use crate::date::{Date, Holds, Made, Stamp};
use crate::stream::Pushes;

/// An overtaken update that is younger than this only brings a warning, so that a hitch ends no job.
const HITCH: Duration = Duration::from_secs(60);
/// A shorter wait between two calls is not worth a word to the shard.
const STANDSTILL: Duration = Duration::from_secs(1);

/// All tables that the host trains share one watermark, so a request does not grow with their number. Only a table
/// with a `ttl` whose lookup is older than that gets one of its own.
#[derive(Default)]
pub(crate) struct Watermark {
    /// The dates of the trainers' calls whose steps are not finished, in order of ticket.
    calls: Vec<(Ticket, Date)>,
    table_dates: TableDates,
    evictions: Evictions,
    /// By number: a date, and how many rows hold updates of which the first has it. So a row's loop searches nothing.
    dates: Vec<(Date, u32)>,
    numbers: BTreeMap<Date, DateNumber>,
    free: Vec<DateNumber>,
    /// Whether the date that was last [opened](Self::open_date) is before that of some held row.
    pub is_backdated: bool,
    /// How many updates all rows hold.
    pub held_updates: u64,
    /// What was last reported, and whether something besides the watermark has changed since.
    progress: Progress,
    has_changed: bool,
    /// When a report last had a change, and the position that the host had seen by then.
    moved_at: (Time, LogIndex),
    /// The tables that the latest calls have stepped, and whether a request has told of those calls.
    stepped: TableSet,
    are_steps_reported: bool,
    /// How many empty steps it would take to end all leases.
    steps_to_drain: u64,
}

/// Stands for a date for as long as a row holds updates of it.
#[derive(Clone, Copy, Default)]
pub(crate) struct DateNumber(u32);

/// The highest position up to which a table's rows have been aged by an expiry.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct ExpiryCutoff {
    position: LogIndex,
    /// When the host first heard of it.
    heard_at: Time,
    ttl: Duration,
}

/// What a removal may have done to an update that the shard has now applied.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Verdict {
    InTime,
    /// Its row may have been evicted first. Or it may have expired, but in a mere hitch, or when it would have gone anyway.
    Overtaken,
    /// Its row may have expired first, and would be alive if the update had come in time.
    Lost,
}

impl Watermark {
    /// Asks memory for the dates of the calls.
    pub fn prefetch(&self) {
        crate::ahead::prefetch_first(&self.calls);
    }

    /// A call has a `date` if it may have updates for this shard.
    pub fn note_call(&mut self, call: Ticket, date: Option<Date>, pushes: &Pushes, now: Time) {
        self.evictions.note_call(pushes, now);
        if let Some(date) = date {
            self.calls.insert(self.calls.partition_point(|it| it.0 < call), (call, date));
        }
        // Its gradients may yet be discarded, so only its step makes rows age.
        self.count_call(&TableSet::default());
    }

    /// Has the next request show that the host is at work, and that it has stepped these `tables`.
    fn count_call(&mut self, tables: &TableSet) {
        (self.progress.calls, self.has_changed) = (self.progress.calls + 1, true);
        let is_first = std::mem::take(&mut self.are_steps_reported);
        self.stepped = if is_first { tables.clone() } else { self.stepped.union(tables) };
    }

    /// Whether a table has been stepped since the last request.
    pub fn has_unreported_steps(&self) -> bool {
        !self.are_steps_reported && !self.stepped.is_empty()
    }

    /// Notes that all rounds so far are closed, in a host that `is_synchronous` or has left them.
    pub fn note_closed_rounds(&mut self, is_synchronous: bool) {
        if !is_synchronous {
            self.steps_to_drain = 0;
        }
        self.progress.is_undrained = self.steps_to_drain > 0;
    }

    /// Notes that a `step` has begun. It may yet be void, so it makes no row age.
    pub fn note_step(&mut self, step: &JointStep) {
        self.steps_to_drain = match step.tables.is_empty() {
            true => self.steps_to_drain.saturating_sub(step.steps()),
            false => step.steps_to_drain.into(),
        };
    }

    /// Notes that a step counts, and had gradients for these `tables`, on whichever shards.
    pub fn note_training(&mut self, tables: &TableSet) {
        self.count_call(tables);
    }

    /// Notes the `date` of a lookup that has just returned.
    pub fn note_lookup(&mut self, date: Date, holds: &Holds, now: Time) {
        self.table_dates.mark(date, holds, now);
    }

    /// Gives the step that has these `calls` the dates of its gradients' lookups.
    pub fn backdate(&mut self, calls: &Range<Ticket>, made: &TableMap<Made<Stamp>>) {
        let Some((call, step_date)) = self.calls.iter_mut().find(|it| it.0 >= calls.start) else { return };
        let date_at = |time| match time < step_date.time {
            true => self.table_dates.date_at(time).min(*step_date),
            false => *step_date,
        };
        let made =
            made.filter_map(|it| Some(Made { looked_up: date_at(it.looked_up), held: date_at(it.held) }));
        // Most often all tables were looked up together, and then none needs a date of its own. A call that is not
        // accepted yet may share the step's, and must not get an earlier one.
        if *call < calls.end {
            *step_date = made.runs().map(|it| it.1.held).max().unwrap_or(*step_date);
        }
        self.table_dates.note_step(*step_date, &made);
    }

    pub fn hear_of_evictions(&mut self, cutoffs: &TableMap<LogIndex>, pushes: &Pushes, now: Time) {
        self.evictions.hear(cutoffs, pushes, now);
    }

    /// Judges the updates of a `table` that were pushed under this `date`, given what `expiry` has done to each date.
    pub fn judge(&self, table: TableId, date: Date, expiry: impl Fn(Date) -> Verdict) -> Verdict {
        let judge = |date: Date| match self.evictions.has_overtaken(table, date) {
            true => expiry(date).max(Verdict::Overtaken),
            false => expiry(date),
        };
        let earlier = self.table_dates.late_dates(table, date, |it| judge(it) != Verdict::InTime);
        // Nobody has promised to wait for a gradient before it was held, so that is never worth an error.
        let verdicts = earlier.map(|it| judge(it.held).max(judge(it.looked_up).min(Verdict::Overtaken)));
        verdicts.fold(judge(date), Verdict::max)
    }

    pub fn first_date_from(&self, call: Ticket) -> Option<Date> {
        self.calls.iter().find(|it| it.0 >= call).map(|it| it.1)
    }

    /// Notes that the updates of a `step` are held or pushed.
    pub fn finish_calls_of(&mut self, step: &JointStep) {
        self.calls.retain(|it| it.0 >= step.calls.all.end);
    }

    /// A number for a `date`, which is good until it is [closed](Self::close_date) and no row holds it.
    pub fn open_date(&mut self, date: Date) -> DateNumber {
        self.is_backdated = self.numbers.last_key_value().is_some_and(|(&latest, _)| date < latest);
        let number = *self.numbers.entry(date).or_insert_with(|| {
            self.free.pop().unwrap_or_else(|| {
                self.dates.push((date, 0));
                DateNumber(self.dates.len() as u32 - 1)
            })
        });
        self.dates[number.0 as usize].0 = date;
        self.hold(number, 1);
        number
    }

    pub fn close_date(&mut self, number: DateNumber) {
        self.release(number);
    }

    #[inline]
    pub fn date(&self, number: DateNumber) -> Date {
        self.dates[number.0 as usize].0
    }

    #[inline]
    pub fn hold(&mut self, number: DateNumber, rows: u32) {
        self.dates[number.0 as usize].1 += rows;
    }

    /// Notes that a row no longer holds updates from that date on.
    #[inline]
    pub fn release(&mut self, number: DateNumber) {
        let (date, rows) = &mut self.dates[number.0 as usize];
        *rows = rows.checked_sub(1).expect("every held row is counted");
        if *rows == 0 {
            self.numbers.remove(date);
            self.free.push(number);
        }
    }

    pub fn holds_any(&self) -> bool {
        !self.numbers.is_empty()
    }

    pub fn held_rows(&self) -> usize {
        self.dates.iter().map(|it| it.1 as usize).sum()
    }

    /// The next history's positions mean something else.
    pub fn end_history(&mut self) {
        self.calls.iter_mut().for_each(|it| it.1.position = LogIndex(0));
        (self.table_dates, self.evictions, self.progress.still_since, self.moved_at) = Default::default();
    }

    /// What a request says that is sent now, by a host that has `seen` this position and has `trained` these tables.
    pub fn progress(
        &mut self,
        pushes: &Pushes,
        seen: LogIndex,
        trained: &TableSet,
        holds: &Holds,
        now: Time,
    ) -> Progress {
        let pushed = pushes.pending().filter_map(|push| push.date).min();
        planted!(Bug::WatermarkSkipsSentPushes, let pushed = None);
        let held = self.numbers.keys().next().copied();
        planted!(Bug::WatermarkSkipsHeldRows, let held = None);
        let oldest = [self.calls.iter().map(|it| it.1).min(), held, pushed].into_iter().flatten().min();
        let watermark = oldest.map_or(seen, |date| date.position);
        if !std::mem::replace(&mut self.are_steps_reported, true) {
            let resting = trained.difference(&self.stepped);
            self.has_changed |= resting != self.progress.resting;
            self.progress.resting = resting;
        }
        let kept = self.table_dates.watermarks(oldest, watermark, holds, now);
        planted!(Bug::WatermarkSkipsLookups, let kept = TableMap::<LogIndex>::default());
        let kept = kept.zip(trained, |own, trained| trained.and(own));
        self.has_changed |= kept != self.progress.kept;
        let is_new =
            self.has_changed || watermark != self.progress.watermark || *trained != self.progress.trained;
        if is_new && !trained.is_empty() {
            (self.progress.serial, self.has_changed) = (self.progress.serial + 1, false);
            (self.progress.watermark, self.progress.trained) = (watermark, trained.clone());
            (self.progress.kept, self.progress.still_since, self.moved_at) = (kept, LogIndex(0), (now, seen));
        } else if self.progress.still_since == LogIndex(0)
            && now - self.moved_at.0 >= STANDSTILL
            && seen > self.moved_at.1
            && !trained.is_empty()
        {
            (self.progress.serial, self.progress.still_since) = (self.progress.serial + 1, seen);
        }
        self.progress.clone()
    }
}

impl ExpiryCutoff {
    /// What is known once the shard has named this `position` and `ttl`.
    pub fn renewed(self, position: LogIndex, ttl: Duration, now: Time) -> Self {
        Self { position, ttl, heard_at: if position == self.position { self.heard_at } else { now } }
    }

    /// Judges an update of this `date` that is acknowledged `now`.
    pub fn judge(self, date: Date, now: Time) -> Verdict {
        planted!(Bug::OvertakenUntold, return Verdict::InTime);
        // A cutoff is at least a sixteenth of `ttl` old, so one that was heard of so soon is from before the update,
        // however early that is dated. The rest allows for a slow clock.
        if self.position <= date.position || date.time.age(self.heard_at) < self.ttl / 18 {
            Verdict::InTime
        } else if (HITCH..=self.ttl).contains(&date.time.age(now)) {
            Verdict::Lost
        } else {
            Verdict::Overtaken
        }
    }
}
