//! Two copies of a shard make up for each other's unreadable rows.
//!
//! One copy *proofreads* its rows: it reads every one, and keeps those that the other has asked for.

use std::collections::{BTreeMap, BTreeSet};

use embank_rows::TableId;
use embank_store::{RowCursor, RowTags, Selection};
use embank_wire::LogIndex;
use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;

use crate::persist::block::{RowBlock, RowBlockBuilder};
use crate::shard::Shard;
use crate::tier::fetching::FetchWait;

/// About so many bytes of rows are asked for at once.
const MAX_WANTED_BYTES: u64 = 1 << 20;

/// Some unreadable rows, by table.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WantedRows(BTreeMap<TableId, RowTags>);

/// A proofreading under way.
pub struct Proofreading {
    wanted: WantedRows,
    cursors: Vec<(TableId, RowCursor)>,
    findings: Findings,
}

/// What a proofreading has found.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Findings {
    /// Every row could be read.
    pub is_whole: bool,
    began_at: LogIndex,
    rows: Vec<(TableId, RowBlock)>,
}

impl Proofreading {
    /// Whether it can get no further until the disk has answered.
    pub fn is_waiting(&self) -> bool {
        self.cursors.last().is_some_and(|(_, cursor)| cursor.is_waiting())
    }

    /// What it has found, once it has ended.
    pub fn findings(&self) -> Option<&Findings> {
        self.cursors.is_empty().then_some(&self.findings)
    }
}

impl Shard {
    /// Whether the latest read of any cold row has failed.
    pub fn has_unreadable_rows(&self) -> bool {
        self.tables.values().any(|it| !it.unreadable_rows(1).is_empty())
    }

    /// Some of the rows that it cannot read. It goes over the whole index of each table that has any.
    pub fn wanted_rows(&self) -> WantedRows {
        let tables = Vec::from_iter(self.tables.values().filter(|it| !it.unreadable_rows(1).is_empty()));
        let wanted = tables.iter().filter_map(|table| {
            let at_most = MAX_WANTED_BYTES.div_ceil(table.row_bytes() * tables.len() as u64);
            Some((table.rows_id, table.unreadable_tags(at_most as usize)?))
        });
        WantedRows(wanted.collect())
    }

    /// Starts to read every row, and to look for those that are `wanted`.
    pub fn begin_proofreading(&self, wanted: WantedRows) -> Proofreading {
        assert!(self.is_consistent(), "only an exact state is proofread");
        let tables =
            self.tables.values().filter(|it| it.count_cold() > 0 || wanted.0.contains_key(&it.rows_id));
        let cursors = tables.map(|it| (it.rows_id, it.begin_walk(Selection::Readable))).collect();
        let findings = Findings { is_whole: true, began_at: self.applied, rows: Vec::new() };
        Proofreading { wanted, cursors, findings }
    }

    /// Takes a proofreading a little further.
    pub fn proofread(&self, Proofreading { wanted, cursors, findings }: &mut Proofreading) {
        let Some((id, cursor)) = cursors.last_mut() else { return };
        let table = self.tables.of_rows(*id).filter(|table| table.has_begun(cursor));
        let Some(table) = table.filter(|_| !cursor.is_done()) else {
            findings.is_whole &= table.is_none_or(|table| table.unreadable_rows(1).is_empty());
            cursors.pop();
            return;
        };
        let (tags, mut rows) = (wanted.0.get(id), RowBlockBuilder::default());
        table.walk(cursor, |row| {
            if tags.is_some_and(|tags| tags.matches(row.header.id)) {
                rows.add(row.header, row.words.as_bytes());
            }
            true
        });
        findings.rows.extend((rows.bytes() > 0).then(|| (*id, rows.finish())));
    }

    /// Replaces unreadable rows by those of another copy's `findings` that are certain to be the same. Returns how many.
    ///
    /// A sound cold row that shares a tag with one has to be fetched first, so call it again when fetches have ended.
    pub fn mend(&mut self, findings: &Findings) -> u64 {
        let (mut extents, mut count) = (BTreeSet::new(), 0);
        for (id, block) in &findings.rows {
            let Some(table) = self.tables.of_rows_mut(*id) else { continue };
            let (Ok(rows), Some(removed)) =
                (block.rows(table.spec.stored_words()), table.removed.after(findings.began_at))
            else {
                continue;
            };
            // A loaded row does not say which entry has brought it.
            if table.is_loading || findings.began_at < table.push_stats.loaded_at {
                continue;
            }
            let mut rows = BTreeMap::from_iter(rows.map(|row| (row.header.id, row)));
            removed.for_each(|ids| ids.iter().for_each(|id| _ = rows.remove(id)));
            for row in rows.values() {
                let extent = table.mend(&[row.header.as_bytes(), row.floats].concat(), findings.began_at);
                count += u64::from(extent.is_some());
                extents.extend(extent);
            }
            let table = table.id;
            self.fetch([(table, rows.into_keys())], &mut FetchWait::default());
        }
        if count > 0 {
            self.tier.repairable.extend(extents);
            self.retry_unreadable();
        }
        count
    }
}
