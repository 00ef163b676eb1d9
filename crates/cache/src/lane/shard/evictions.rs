//! The evictions that took place while this host was paused.
//!
//! Any eviction may cross an update on its way, and its choice of rows allows for that. It does not allow for a pause. A
//! shard announces every eviction during which some host was paused, and each host works out whether it was the one.

use embank_rows::TableId;
use embank_wire::{LogIndex, Retention, TableMap, Time};

use crate::date::Date;

#[derive(Default)]
pub(super) struct Evictions {
    /// Each table's latest that the shard has announced.
    announced: TableMap<LogIndex>,
    /// Its latest in a pause of this host, and until when that pause had lasted.
    in_pauses: TableMap<(LogIndex, Time)>,
    called_at: Time,
    replied_at: Time,
    /// The end of the latest stretch in which the trainers made no call, or the shard could not be heard.
    paused_until: Time,
}

impl Evictions {
    pub fn note_call(&mut self, now: Time) {
        self.note_gap(self.called_at, now);
        self.called_at = now;
    }

    /// Takes the `cuts` of a reply.
    pub fn hear(&mut self, cuts: &TableMap<LogIndex>, now: Time) {
        self.note_gap(self.called_at.min(self.replied_at), now);
        self.replied_at = now;
        if self.announced.covers(cuts, |known, cut| known >= cut) {
            return;
        }
        // The first replies after a pause may have been sent before it.
        if now - self.paused_until < Retention::HITCH {
            let new = self.announced.zip(cuts, |known, cut| cut.filter(|_| cut > known));
            self.in_pauses =
                self.in_pauses.zip(&new, |old, new| new.map(|it| (it, self.paused_until)).or(old));
        }
        self.announced = self.announced.zip(cuts, Option::max);
    }

    /// Whether an update of this `date` has waited through a pause in which its table lost rows.
    pub fn has_overtaken(&self, table: TableId, date: Date) -> bool {
        self.in_pauses
            .get(table)
            .is_some_and(|(cut, until)| cut > date.position && date.time.age(until) >= Retention::HITCH)
    }

    fn note_gap(&mut self, since: Time, now: Time) {
        if now - since >= Retention::HITCH {
            self.paused_until = now;
        }
    }
}
