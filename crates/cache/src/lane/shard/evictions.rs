//! The evictions that took place while this host was paused.
//!
//! Any eviction may cross an update on its way, and its choice of rows allows for that. It does not allow for a pause. A
//! shard tells every host of every eviction, and only the host knows its own pauses. It takes all evictions for part of
//! one that it hears of from its last call before the pause until a push from after the pause is acknowledged.

use embank_rows::TableId;
use embank_wire::{LogIndex, Retention, TableMap, Time};

use crate::date::Date;
use crate::stream::Pushes;

#[derive(Default)]
pub(super) struct Evictions {
    /// The position of each table's latest eviction that the shard has announced.
    announced: TableMap<LogIndex>,
    /// The evictions that have been announced since the trainers' last call, which may turn out to have begun a pause.
    since_call: TableMap<LogIndex>,
    /// Each table's latest eviction during a pause of this host, and until when that pause lasted.
    in_pauses: TableMap<(LogIndex, Time)>,
    called_at: Time,
    /// When the shard last replied, or the latest pause ended.
    replied_at: Time,
    /// The latest pause, while the shard may have more to tell of it.
    pause: Option<Pause>,
}

/// A stretch in which the trainers made no call, or the shard could not be heard.
#[derive(Clone, Copy)]
struct Pause {
    until: Time,
    /// How many pushes the host had made by then. Their acknowledgements may have been sent before the pause.
    pushes: u64,
}

impl Evictions {
    pub fn note_call(&mut self, pushes: &Pushes, now: Time) {
        self.note_gap(self.called_at, pushes, now);
        (self.called_at, self.since_call) = (now, TableMap::default());
    }

    /// Takes the `cutoffs` of a reply that the `pushes` have already seen.
    pub fn hear(&mut self, cutoffs: &TableMap<LogIndex>, pushes: &Pushes, now: Time) {
        if !self.announced.covers(cutoffs, |known, cutoff| known >= cutoff) {
            let new = self.announced.zip(cutoffs, |known, cutoff| cutoff.filter(|_| cutoff > known));
            self.since_call = self.since_call.zip(&new, Option::max);
            self.announced = self.announced.zip(cutoffs, Option::max);
        }
        self.note_gap(self.called_at.min(self.replied_at), pushes, now);
        self.replied_at = now;
        self.pause.take_if(|pause| pushes.settled() > pause.pushes);
    }

    /// Whether an update of this `date` has waited through a pause in which its table lost rows.
    pub fn has_overtaken(&self, table: TableId, date: Date) -> bool {
        self.in_pauses
            .get(table)
            .is_some_and(|(cutoff, until)| cutoff > date.position && date.time.age(until) >= Retention::HITCH)
    }

    /// Notes that nothing has happened `since` then. If that or an earlier gap is a pause, the new evictions are part of it.
    fn note_gap(&mut self, since: Time, pushes: &Pushes, now: Time) {
        if now - since >= Retention::HITCH {
            (self.pause, self.replied_at) = (Some(Pause { until: now, pushes: pushes.count() }), now);
        }
        if let Some(Pause { until, .. }) = self.pause.filter(|_| !self.since_call.is_empty()) {
            self.in_pauses =
                self.in_pauses.zip(&self.since_call, |old, new| new.map(|it| (it, until)).or(old));
        }
    }
}
