//! Until when solo hosts may act on an answer which said that a table has no `min_count`. See [`Retention::NOTICE`].
//!
//! Such a host merges its steps on an id that has no row, and nobody could part them again. So a new `min_count` is not
//! reported as in force before then. The shard itself applies it at once, and neither training nor other tables wait.

use embank_placement::SomeTables;
use embank_shard::Shard;
use embank_wire::{Catalog, Retention, TableMap, TableSet, Time};

#[derive(Default)]
pub(crate) struct Notices {
    until: TableMap<Time>,
    /// For all tables, since an earlier primary may have answered for any.
    inherited_until: Time,
    /// For all answers from before the latest change of retention.
    change_noticed: Time,
}

impl Notices {
    /// Allows for an earlier primary's answers up to `now`.
    pub fn inherit(&mut self, now: Time) {
        self.inherited_until = now + Retention::NOTICE;
    }

    /// Notes that a solo host may just have been told how its `tables` stand on the `shard`.
    pub fn note_answer(&mut self, tables: &TableSet, shard: &Shard, now: Time) {
        let until = now + Retention::NOTICE;
        let promised = tables.zip(shard.admitting_tables(), |told, admits| told.xor(admits).and(told));
        self.until = self
            .until
            .zip(&promised, |earlier, told| told.map(|()| until).or(earlier.filter(|&it| now < it)));
    }

    /// From `now` on the shard lacks a change of retention.
    pub fn note_change(&mut self, now: Time) {
        self.change_noticed = now + Retention::NOTICE;
    }

    /// When no host will ignore a `min_count` any more, whichever table the change that the shard lacks has given one.
    pub fn end_of_all(&self) -> Time {
        self.change_noticed.max(self.inherited_until)
    }

    /// The tables of this `catalog` whose `min_count` some host may be ignoring `now`.
    pub fn running(&self, catalog: &Catalog, now: Time) -> SomeTables {
        let until = |table| self.until.get(table).unwrap_or_default().max(self.inherited_until);
        let admitting = catalog.tables.iter().filter(|it| it.retention.has_admission());
        admitting.map(|it| it.id).filter(|&table| now < until(table)).collect()
    }
}
