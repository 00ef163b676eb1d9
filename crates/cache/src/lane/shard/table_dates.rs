//! The dates that lookups give to single tables' updates on one shard.

use embank_rows::TableId;
use embank_wire::{LogIndex, TableMap, Time};

use crate::date::{Date, Holds, Made, Stamp};

/// The marks are thinned out until their gaps are about one part in this many of their age.
const GAPS_AN_AGE: u32 = 16;
const MIN_NEW_MARKS: usize = 64;

#[derive(Default)]
pub(super) struct TableDates {
    /// What the host had heard from the shard at some of its lookups, oldest first.
    marks: Vec<Date>,
    /// How many were left when they were last thinned out.
    marks_left: usize,
    /// The steps that may not be acknowledged yet, and have tables whose dates are before their own.
    steps: Vec<Backdated>,
}

struct Backdated {
    step_date: Date,
    /// The earliest date of any of the step's tables, so that most questions need not go through them all.
    earliest: Made<Date>,
    tables: TableMap<Made<Date>>,
}

impl TableDates {
    /// Notes a lookup. The marks that `holds` go by are never forgotten: an update must not get an earlier date than the
    /// watermark that has covered it, or an expiry up to there would seem to have overtaken it.
    pub fn mark(&mut self, date: Date, holds: &Holds, now: Time) {
        if self.marks.last().is_some_and(|last| last.position == date.position) {
            return;
        }
        self.marks.push(date);
        if self.marks.len() < 2 * self.marks_left + MIN_NEW_MARKS {
            return;
        }
        let in_use = holds.runs().filter_map(|(_, hold)| Some(self.date_at(hold.since(now)?).position));
        let mut in_use = Vec::from_iter(in_use);
        in_use.sort();
        let mut last_age = None;
        self.marks.retain(|mark| {
            let age = mark.time.age(now);
            let stays = last_age.is_none_or(|last| last - age >= age / GAPS_AN_AGE)
                || in_use.binary_search(&mark.position).is_ok();
            last_age = if stays { Some(age) } else { last_age };
            stays
        });
        self.marks_left = self.marks.len();
    }

    /// A time from before the first mark counts as the start of the log.
    pub fn date_at(&self, time: Stamp) -> Date {
        let earlier = &self.marks[..self.marks.partition_point(|mark| mark.time <= time)];
        Date { position: earlier.last().map_or(LogIndex(0), |mark| mark.position), time }
    }

    /// Notes when the gradients of a step with this date were `made`.
    pub fn note_step(&mut self, step_date: Date, made: &TableMap<Made<Date>>) {
        let tables = made.filter_map(|it| (it.looked_up < step_date).then_some(it));
        let earliest = tables
            .runs()
            .map(|it| it.1)
            .reduce(|a, b| Made { looked_up: a.looked_up.min(b.looked_up), held: a.held.min(b.held) });
        self.steps.extend(earliest.map(|earliest| Backdated { step_date, earliest, tables }));
    }

    /// When the updates of a `table` may have been made that are pushed under this `date`, as far as that `is_late`.
    pub fn late_dates(
        &self,
        table: TableId,
        date: Date,
        is_late: impl Fn(Date) -> bool,
    ) -> impl Iterator<Item = Made<Date>> {
        let steps =
            self.steps.iter().filter(move |it| date <= it.step_date && is_late(it.earliest.looked_up));
        steps.filter_map(move |it| it.tables.get(table))
    }

    /// The tables' own watermarks that are below the `shared` one. `oldest` is the date of the oldest unacknowledged step.
    pub fn watermarks(
        &mut self,
        oldest: Option<Date>,
        shared: LogIndex,
        holds: &Holds,
        now: Time,
    ) -> TableMap<LogIndex> {
        self.steps.retain(|it| oldest.is_some_and(|oldest| oldest <= it.step_date));
        let of_holds = holds.filter_map(|hold| {
            Some(self.date_at(hold.since(now)?).position).filter(|&position| position < shared)
        });
        self.steps.iter().filter(|it| it.earliest.held.position < shared).fold(of_holds, |lowest, step| {
            lowest.zip(&step.tables, |lowest, made| {
                lowest.into_iter().chain(made.map(|it| it.held.position).filter(|&it| it < shared)).min()
            })
        })
    }
}
