//! A lookup dates its gradient.
//!
//! A table's lookups hold its expiry back until its next step. Each returns a [`Stamp`], which the trainer hands back
//! with the gradient. A step may name lookups that are [carried](Carried) past it, and their hold then goes on to the
//! next. A gradient that is not waited for is still judged by its own date.

use std::sync::Arc;
use std::time::Duration;

use embank_rows::{Batch, TableId, mix};
use embank_wire::{TableMap, Time};

use super::Orders;
use super::by_table::ByTable;
use crate::call::Gradients;
use crate::command::{JointStep, Order};
use crate::config::{Handle, Rank, Table};
use crate::date::{Carried, Hold, Made, Stamp};

/// A table without a `ttl` may yet get one, or be evicted from. But that cannot overtake a lookup which is younger than
/// this, so the lanes need not hear of each.
const RECENT: Duration = Duration::from_secs(1);
/// The lanes are told of such a lookup only if they have been told of none for this long.
const MARK_INTERVAL: Duration = Duration::from_millis(100);

pub(super) struct LookupDates {
    tables: ByTable<TableDates>,
    /// The tables that have gradients in the next step.
    handed_over: Vec<Handle>,
    /// What the lanes have been told.
    holds: TableMap<Hold>,
    marked_at: Option<Time>,
    /// The latest stamp. Stamps never fall, in whichever order the trainers' threads have read the clock.
    latest: Stamp,
    /// For each trainer and table, its latest lookup and a hash of its ids, if the table's first is notably older.
    repeats: Vec<ByTable<Option<(Stamp, u64)>>>,
}

#[derive(Default)]
struct TableDates {
    is_open: bool,
    id: TableId,
    /// The table's `ttl` when it was first opened, or as a shard has last reported it.
    ttl: Option<Duration>,
    /// The first and the latest lookup since its last step.
    lookups: Option<(Stamp, Stamp)>,
    /// What its last step has carried over, and what the next will.
    carried: Option<Carried>,
    to_carry: Option<Carried>,
    /// Since when the host trains the table. Shards wait only for a host that has said so.
    trained_since: Option<Stamp>,
    /// When the oldest of the gradients for the next step were made.
    made: Option<Made<Stamp>>,
}

impl TableDates {
    fn hold_of_lookups(&self) -> Option<Hold> {
        self.lookups.map(|(first, latest)| Hold { first, latest, ttl: self.ttl })
    }

    fn hold(&self) -> Option<Hold> {
        let lookups = self.lookups.map(|(first, latest)| Carried { first, latest });
        let Carried { first, latest } = lookups.into_iter().chain(self.carried).reduce(Carried::and)?;
        Some(Hold { first, latest, ttl: self.ttl })
    }

    /// Ends the hold, except for what is carried. A hold that has lapsed is not taken up again.
    fn take_step(&mut self, now: Time) {
        let (since, ttl) = (self.hold().and_then(|hold| hold.since(now)), self.ttl);
        let carried = self
            .to_carry
            .take()
            .zip(since)
            .filter(|(it, since)| it.latest >= *since && ttl.is_none_or(|ttl| it.latest.age(now) < ttl));
        self.carried = carried.map(|(it, since)| Carried { first: it.first.max(since), ..it });
        self.lookups = None;
    }
}

impl LookupDates {
    pub fn new(trainers: u32) -> Self {
        Self {
            tables: ByTable::default(),
            handed_over: Vec::new(),
            holds: TableMap::default(),
            marked_at: None,
            latest: Stamp::default(),
            repeats: vec![ByTable::default(); trainers as usize],
        }
    }

    pub fn open(&mut self, table: &Table) {
        let known = &mut self.tables[table.handle];
        if !std::mem::replace(&mut known.is_open, true) {
            (known.id, known.ttl) = (table.info.id, table.info.retention.time_to_live());
        }
    }

    pub fn set_ttl(&mut self, table: Handle, ttl: Option<Duration>, out: &mut Orders) {
        if std::mem::replace(&mut self.tables[table].ttl, ttl) != ttl {
            self.tell_lanes([table].into_iter(), out);
        }
    }

    /// Has the shards wait for this host from now on, when they expire rows of these `tables`.
    pub fn train(&mut self, now: Time, tables: impl Iterator<Item = Handle>, out: &mut Orders) {
        let mut new = Vec::new();
        for table in tables {
            if self.tables[table].trained_since.is_none() {
                self.tables[table].trained_since = Some(now.into());
                new.push(table);
            }
        }
        if !new.is_empty() {
            out.send(Order::Train(new));
        }
    }

    /// Dates a lookup that returns `now`.
    pub fn look_up(
        &mut self,
        now: Time,
        rank: Rank,
        batches: &[(Handle, Arc<Batch>)],
        out: &mut Orders,
    ) -> Stamp {
        let stamp = self.hold(now, batches.iter().map(|it| it.0), out);
        for (table, batch) in batches {
            let is_repeat =
                self.tables[*table].lookups.is_some_and(|(first, _)| first.age(now) >= MARK_INTERVAL);
            self.repeats[rank.0 as usize][*table] = is_repeat.then(|| (stamp, hash_of_ids(batch)));
        }
        stamp
    }

    /// Whether a table has been looked up since its last step.
    pub fn has_lookups(&self, table: Handle) -> bool {
        self.tables[table].lookups.is_some()
    }

    /// Holds the expiry of these `tables` back until their next steps, and returns the date.
    pub fn hold(
        &mut self,
        now: Time,
        tables: impl Iterator<Item = Handle> + Clone,
        out: &mut Orders,
    ) -> Stamp {
        self.latest = self.latest.max(now.into());
        let (stamp, mut may_expire) = (self.latest, false);
        for table in tables.clone() {
            let known = &mut self.tables[table];
            let first =
                known.hold_of_lookups().filter(|it| it.since(now).is_some()).map_or(stamp, |it| it.first);
            known.lookups = Some((first, stamp));
            may_expire |= known.ttl.is_some();
        }
        if may_expire || self.marked_at.is_none_or(|at| now - at >= MARK_INTERVAL) {
            self.marked_at = Some(now);
            self.update_holds(tables);
            out.send(Order::Hold { holds: self.holds.clone(), lookup: Some(stamp) });
        }
        stamp
    }

    /// Notes the dates of `gradients` that are accepted, from a call that began `now`.
    pub fn accept(&mut self, now: Time, rank: Rank, gradients: &[Gradients]) {
        for it in gradients {
            let repeat = self.repeats[rank.0 as usize][it.table].take();
            let known = &mut self.tables[it.table];
            let held_since = known.hold().and_then(|hold| hold.since(now));
            known.to_carry = known.to_carry.into_iter().chain(it.carried).reduce(Carried::and);
            // An update that names no lookup is taken to come from the last, if it has just those ids. Otherwise it
            // may come from any since the table's last step.
            let of_open_step = || {
                let hold = known.hold_of_lookups()?;
                let same =
                    repeat.filter(|&(stamp, ids)| stamp >= hold.first && ids == hash_of_ids(&it.batch));
                Some(same.map(|it| it.0).or(hold.since(now)).unwrap_or(hold.latest))
            };
            let looked_up = it.looked_up.or_else(of_open_step).unwrap_or(Stamp::OF_CALL);
            let held = match (held_since, known.trained_since, known.ttl) {
                (Some(since), Some(trained), Some(_)) => looked_up.max(since).max(trained),
                _ => Stamp::OF_CALL,
            };
            self.handed_over.push(it.table);
            let earlier = known.made.unwrap_or(Made { looked_up, held });
            known.made =
                Some(Made { looked_up: looked_up.min(earlier.looked_up), held: held.min(earlier.held) });
        }
    }

    /// Ends the holds of a step's tables, once the lanes have its dates in their place.
    pub fn take_step(&mut self, now: Time, step: &JointStep, out: &mut Orders) {
        let tables = || step.tables.iter().map(|it| it.table.handle);
        let dated = tables().filter_map(|table| {
            let known = &mut self.tables[table];
            known.take_step(now);
            let made = known.made.take()?;
            (known.ttl.is_some() || made.looked_up.age(now) >= RECENT).then_some((known.id, made))
        });
        let made = TableMap::from_iter(dated);
        // A step that somebody has objected to has no tables, though some trainers have handed gradients over.
        self.handed_over.drain(..).for_each(|table| self.tables[table].made = None);
        if !made.is_empty() {
            out.send(Order::Backdate { calls: step.calls.clone(), made });
            self.tell_lanes(tables(), out);
        }
    }

    fn tell_lanes(&mut self, tables: impl Iterator<Item = Handle>, out: &mut Orders) {
        let before = self.holds.clone();
        self.update_holds(tables);
        if self.holds != before {
            out.send(Order::Hold { holds: self.holds.clone(), lookup: None });
        }
    }

    fn update_holds(&mut self, tables: impl Iterator<Item = Handle>) {
        let known = tables.map(|table| &self.tables[table]);
        let changes = TableMap::from_iter(known.map(|it| (it.id, it.hold().filter(|it| it.ttl.is_some()))));
        self.holds = self.holds.zip(&changes, |old, new| new.unwrap_or(old));
    }
}

/// A hash of the batch's ids that does not depend on their order.
fn hash_of_ids(batch: &Batch) -> u64 {
    batch.distinct().iter().fold(0, |sum, id| sum.wrapping_add(mix(id.0 ^ 1 << 63)))
}
