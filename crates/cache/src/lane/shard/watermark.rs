//! The host's half of expiry: the date of its oldest update that the shard has not acknowledged.
//!
//! A shard ages rows only up to the lowest watermark of the hosts that it waits for, so no row expires under an update
//! that was made in time. An update counts from the trainer's call on: while that call is blocked, while a row holds
//! it, and while its push is on the way. A host that was silent for too long learns that it was [overtaken](Cut).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embank_planted::planted;
use embank_rows::TableId;
use embank_wire::{LogIndex, PerTable, Progress, Time};

use crate::command::Ticket;
use crate::date::Date;
use crate::stream::Stream;

/// An overtaken update that is younger than this only brings a warning, so that a hitch ends no job.
const HITCH: Duration = Duration::from_secs(60);

/// All tables that the host trains share one watermark, so a request does not grow with their number.
#[derive(Default)]
pub(super) struct Watermark {
    tables: BTreeSet<TableId>,
    /// The dates of the trainers' calls whose steps are not finished.
    calls: BTreeMap<Ticket, Date>,
    /// For each date, how many rows hold updates of which the first has it.
    held: BTreeMap<Date, usize>,
    /// What was last reported.
    progress: Progress,
    /// The watermark in that, unless something else has changed since.
    reported: Option<LogIndex>,
}

/// The highest position up to which a table's rows have been aged by an expiry.
#[derive(Clone, Copy, Default)]
pub(super) struct Cut {
    position: LogIndex,
    /// When the host first heard of it.
    heard_at: Time,
    ttl: Duration,
}

/// What an expiry may have done to an update that the shard has now applied.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Verdict {
    InTime,
    /// Its row may have expired first, but in a mere hitch, or when that row would have gone anyway.
    Overtaken,
    /// Its row may have expired first, and would be alive if the update had come in time.
    Lost,
}

impl Watermark {
    pub fn trains(&self, table: TableId) -> bool {
        self.tables.contains(&table)
    }

    pub fn trains_any(&self) -> bool {
        !self.tables.is_empty()
    }

    pub fn set_trained(&mut self, table: TableId, is_trained: bool) {
        let has_changed = if is_trained { self.tables.insert(table) } else { self.tables.remove(&table) };
        self.reported.take_if(|_| has_changed);
    }

    pub fn note_call(&mut self, call: Ticket, date: Date) {
        self.calls.insert(call, date);
        self.progress.calls += 1;
        self.reported = None;
    }

    pub fn date_of(&self, call: Ticket) -> Option<Date> {
        self.calls.get(&call).copied()
    }

    /// Notes that the updates of all calls before this one are held or pushed.
    pub fn finish_calls_before(&mut self, call: Ticket) {
        self.calls.retain(|&other, _| other >= call);
    }

    pub fn hold(&mut self, date: Date, rows: usize) {
        if rows > 0 {
            *self.held.entry(date).or_default() += rows;
        }
    }

    /// Notes that a row no longer holds updates from this `date` on.
    #[inline]
    pub fn release(&mut self, date: Date) {
        let rows = self.held.get_mut(&date).expect("every held row is counted");
        *rows -= 1;
        if *rows == 0 {
            self.held.remove(&date);
        }
    }

    pub fn held_rows(&self) -> usize {
        self.held.values().sum()
    }

    /// The next history's positions mean something else.
    pub fn end_history(&mut self) {
        self.calls.values_mut().for_each(|date| date.position = LogIndex(0));
    }

    /// What a request says that is sent now.
    pub fn progress(&mut self, stream: &Stream) -> Progress {
        let pushed =
            stream.pushes.pending().flat_map(|push| &push.blocks).filter_map(|block| block.date).min();
        planted!(Bug::WatermarkSkipsSentPushes, let pushed = None);
        let held = self.held.keys().next().copied();
        planted!(Bug::WatermarkSkipsHeldRows, let held = None);
        let oldest = [self.calls.values().next().copied(), held, pushed].into_iter().flatten().min();
        let watermark = oldest.map_or(stream.seen.position, |date| date.position);
        if self.reported.replace(watermark) != Some(watermark) && !self.tables.is_empty() {
            self.progress.serial += 1;
            self.progress.watermarks =
                PerTable::new(None, self.tables.iter().map(|&id| (id, Some(watermark))));
        }
        self.progress.clone()
    }
}

impl Cut {
    /// What is known once the shard has named this `position` and `ttl`.
    pub fn renewed(self, position: LogIndex, ttl: Duration, now: Time) -> Self {
        Self { position, ttl, heard_at: if position == self.position { self.heard_at } else { now } }
    }

    /// Judges an update of this `date` that is acknowledged `now`.
    pub fn judge(self, date: Date, now: Time) -> Verdict {
        planted!(Bug::OvertakenUntold, return Verdict::InTime);
        // A cut is at least a sixteenth of `ttl` old, so one that was heard of so soon is from before the update,
        // however early that is dated. The rest allows for a slow clock.
        if self.position <= date.position || self.heard_at - date.time < self.ttl / 18 {
            Verdict::InTime
        } else if (HITCH..=self.ttl).contains(&(now - date.time)) {
            Verdict::Lost
        } else {
            Verdict::Overtaken
        }
    }
}
