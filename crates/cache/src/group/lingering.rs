//! The dates of gradients that a trainer has kept for longer than the shortest `ttl` among its host's tables.
//!
//! The watermark that all tables share must then move on. So such a date holds back only its gradient's own table, for
//! the rest of that table's `ttl`, and a step that takes the gradient inherits it only for that table.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use embank_rows::TableId;
use embank_wire::Time;

use crate::command::{JointStep, Ticket};
use crate::config::{Handle, Rank};

/// The calls that date some gradients, and their time.
pub(super) type Kept = (RangeInclusive<Ticket>, Time);

/// Where a gradient is.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Place {
    /// Where its backward pass has left it.
    Unstepped,
    /// Set aside under this number.
    Aside(u64),
    /// Put back for its trainer's next call.
    Back,
    /// In a call that has this date.
    Called(Ticket),
}

#[derive(Default)]
pub(super) struct Lingering {
    /// The earliest in each place.
    dates: BTreeMap<(Rank, Place, Handle), Kept>,
}

impl Lingering {
    pub fn add(&mut self, rank: Rank, place: Place, table: Handle, date: Kept) {
        let known = self.dates.entry((rank, place, table)).or_insert(date.clone());
        if date.0.start() < known.0.start() {
            *known = date;
        }
    }

    pub fn get(&self, rank: Rank, place: Place, table: Handle) -> Option<Kept> {
        self.dates.get(&(rank, place, table)).cloned()
    }

    pub fn remove(&mut self, rank: Rank, place: Place, table: Handle) {
        self.dates.remove(&(rank, place, table));
    }

    /// Notes that a call of this `date` has a trainer's gradients for a `table`.
    pub fn note_call(&mut self, rank: Rank, table: Handle, date: Ticket) {
        for place in [Place::Unstepped, Place::Back] {
            if let Some(kept) = self.dates.remove(&(rank, place, table)) {
                self.add(rank, Place::Called(date), table, kept);
            }
        }
    }

    /// Tells a `step` that is taken `now` of the dates. `expiring` gives a table's id and `ttl`, if it has one.
    pub fn take_step(
        &mut self,
        now: Time,
        step: &mut JointStep,
        expiring: impl Fn(Handle) -> Option<(TableId, Duration)>,
    ) {
        let (told, first_unfinished) = (&mut step.lingering, step.calls.end);
        self.dates.retain(|&(_, place, table), (calls, at)| {
            let Some((table, ttl)) = expiring(table) else { return false };
            if let Place::Called(_) = place {
                told.stepped.push((table, *calls.start()));
            }
            let stays = match place {
                Place::Unstepped | Place::Aside(_) | Place::Back => now - *at < ttl,
                Place::Called(date) => date >= first_unfinished,
            };
            if stays {
                told.kept.push((table, *calls.start()));
                told.calls.push(calls.clone());
            }
            stays
        });
        told.kept.sort();
        told.kept.dedup_by_key(|(table, _)| *table);
        told.calls.sort_by_key(|calls| (*calls.start(), *calls.end()));
        told.calls.dedup();
    }
}
