//! Two copies of a shard make up for each other's unreadable rows.
//!
//! One copy *proofreads* its rows: it reads every one, and keeps those that the other has asked for.
//! A row in memory may become cold at any time, so its copy on disk is read too.

use std::collections::{BTreeMap, BTreeSet};

use embank_rows::{RowId, TableId};
use embank_store::{Address, ExtentId, Fetch, Purpose, RowCursor, RowTags, Selection};
use embank_wire::LogIndex;
use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;

use crate::persist::block::{RowBlock, RowBlockBuilder};
use crate::shard::Shard;
use crate::tier::fetching::FetchWait;

/// About so many bytes of rows are asked for at once.
const MAX_WANTED_BYTES: u64 = 1 << 20;
/// The disk is asked for about so many bytes at once, of the rows that are in memory.
const CHECKED_BYTES: u64 = 1 << 20;

/// Some unreadable rows, by table.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WantedRows(BTreeMap<TableId, RowTags>);

/// A proofreading under way.
pub struct Proofreading {
    wanted: WantedRows,
    cursors: Vec<(TableId, RowCursor)>,
    /// A read of the copies on disk of some rows in memory, of the last cursor's table.
    check: Option<(Fetch, Vec<(RowId, Address)>)>,
    /// The extents in which such a copy could not be read.
    damaged: BTreeSet<ExtentId>,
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
        match &self.check {
            Some((fetch, _)) => !fetch.is_done(),
            None => self.cursors.last().is_some_and(|(_, cursor)| cursor.is_waiting()),
        }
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
            self.tables.values().filter(|it| it.count_saved() > 0 || wanted.0.contains_key(&it.rows_id));
        let cursors = tables.map(|it| (it.rows_id, it.begin_walk(Selection::Readable))).collect();
        let findings = Findings { is_whole: true, began_at: self.applied, rows: Vec::new() };
        Proofreading { wanted, cursors, check: None, damaged: BTreeSet::new(), findings }
    }

    /// Takes a proofreading a little further.
    pub fn proofread(
        &mut self,
        Proofreading { wanted, cursors, check, damaged, findings }: &mut Proofreading,
    ) {
        let Some((id, cursor)) = cursors.last_mut() else { return };
        if let Some((fetch, rows)) = check.take_if(|(fetch, _)| fetch.is_done()) {
            self.note_failed_copies(*id, &fetch, &rows, damaged);
        }
        if check.is_some() {
            return;
        }
        let table = self.tables.of_rows(*id).filter(|table| table.has_begun(cursor));
        let Some(table) = table.filter(|_| !cursor.is_done()) else {
            findings.is_whole &= table.is_none_or(|table| table.unreadable_rows(1).is_empty());
            cursors.pop();
            // The partner now gives up its rows, and a restart here would fail on those extents. With a row that cannot be
            // read, their compaction would hold up every flush.
            if cursors.is_empty() && findings.is_whole {
                self.tier.repairable.extend(std::mem::take(damaged));
            }
            return;
        };
        let (tags, mut rows) = (wanted.0.get(id), RowBlockBuilder::default());
        let (mut checked, mut spans) = (Vec::new(), Vec::new());
        table.walk(cursor, |row| {
            if tags.is_some_and(|tags| tags.matches(row.header.id)) {
                rows.add(row.header, row.words.as_bytes());
            }
            if let Some((address, span)) = table.copy_on_disk(row.header.id) {
                checked.push((row.header.id, address));
                spans.push(span);
            }
            spans.len() as u64 * table.row_bytes() < CHECKED_BYTES
        });
        *check = (!spans.is_empty()).then(|| (self.tier.reads.ask(Purpose::Walk, spans), checked));
        findings.rows.extend((rows.bytes() > 0).then(|| (*id, rows.finish())));
    }

    /// Takes the outcome of a `fetch` of the copies on disk of some `rows` that were in memory.
    fn note_failed_copies(
        &mut self,
        table: TableId,
        fetch: &Fetch,
        rows: &[(RowId, Address)],
        damaged: &mut BTreeSet<ExtentId>,
    ) {
        let Some(table) = self.tables.of_rows_mut(table) else { return };
        for (i, (&(id, address), span)) in rows.iter().zip(fetch.spans()).enumerate() {
            if fetch.row(i, 0, span.bytes).is_some() {
                continue;
            }
            if table.is_cold(address, span.block) {
                table.note_unreadable(address);
                self.tier.reads.note_unreadable();
            } else {
                table.distrust_copy_on_disk(id);
                damaged.insert(span.place.extent());
            }
        }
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
