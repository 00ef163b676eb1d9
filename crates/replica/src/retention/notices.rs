//! Until when solo hosts may act on an answer which said that a table has no `min_count`. See [`Retention::NOTICE`].
//!
//! Such a host merges its steps on an id that has no row, and nobody could part them again. So a new `min_count` is not
//! reported as in force before then. The shard itself applies it at once, and neither training nor other tables wait.

use std::collections::BTreeMap;

use embank_placement::SomeTables;
use embank_rows::TableId;
use embank_wire::{Catalog, Read, ReadKind, Retention, Rows, TableRows, Time};

#[derive(Default)]
pub(crate) struct Notices {
    until: BTreeMap<TableId, Time>,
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

    /// Notes the answer to a `read`. While the shard `lacks_change` of some table's retention, it promises nothing.
    pub fn note_answer(&mut self, read: &Read, answer: &mut Rows, lacks_change: bool, now: Time) {
        for (wanted, found) in read.tables.iter().zip(&mut answer.tables) {
            match found {
                _ if read.kind != ReadKind::Plain => {}
                TableRows::Found { rows, .. } if lacks_change => rows.assume_admission(),
                TableRows::Found { rows, .. } if !rows.retention().has_admission() => {
                    self.until.insert(wanted.table, now + Retention::NOTICE);
                }
                _ => {}
            }
        }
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
        let until = |table| self.until.get(&table).copied().unwrap_or_default().max(self.inherited_until);
        let admitting = catalog.tables.iter().filter(|it| it.retention.has_admission());
        admitting.map(|it| it.id).filter(|&table| now < until(table)).collect()
    }

    pub fn forget_dropped(&mut self, catalog: &Catalog) {
        self.until.retain(|&table, _| catalog.table(table).is_some());
    }
}
