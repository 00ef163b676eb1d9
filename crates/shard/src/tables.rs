//! A shard's tables, and their total size.
//!
//! Every request asks for the totals, and there may be thousands of tables, so they are not added up each time.
//! The table that was last lent out for change is left out of the running totals, and added when they are read.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;

use embank_rows::TableId;
use embank_store::{SpareSlots, drop_in_background};

use crate::table::ShardTable;

/// The size of one table, or of several together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Footprint {
    pub memory_bytes: u64,
    /// What the rows take in blocks.
    pub rows_bytes: u64,
    /// The same, of the rows that have a copy in any extent.
    pub saved_bytes: u64,
    /// The same, of the rows that are new or have changed since.
    pub unsaved_bytes: u64,
}

impl Footprint {
    fn of(table: &ShardTable) -> Self {
        Self {
            memory_bytes: table.bytes(),
            rows_bytes: u64::from(table.row_count()) * table.row_bytes(),
            saved_bytes: u64::from(table.count_saved()) * table.row_bytes(),
            unsaved_bytes: u64::from(table.count_unsaved()) * table.row_bytes(),
        }
    }

    fn sum<'a>(tables: impl Iterator<Item = &'a ShardTable>) -> Self {
        tables.fold(Self::default(), |sum, table| sum.combine(table, |sum, part| sum + part))
    }

    fn combine(self, table: &ShardTable, operation: fn(u64, u64) -> u64) -> Self {
        let part = Self::of(table);
        Self {
            memory_bytes: operation(self.memory_bytes, part.memory_bytes),
            rows_bytes: operation(self.rows_bytes, part.rows_bytes),
            saved_bytes: operation(self.saved_bytes, part.saved_bytes),
            unsaved_bytes: operation(self.unsaved_bytes, part.unsaved_bytes),
        }
    }
}

/// Reads like a map. Tables that leave it are freed in the background.
#[derive(Default)]
pub(crate) struct Tables {
    tables: BTreeMap<TableId, ShardTable>,
    lent: Option<TableId>,
    /// Of all tables but `lent`.
    others: Footprint,
    /// Those that may have memory to give back.
    sparse: BTreeSet<TableId>,
    /// Those that may have some if memory is short.
    with_free_slots: BTreeSet<TableId>,
}

impl Tables {
    pub fn footprint(&self) -> Footprint {
        let lent = self.lent.map(|id| &self.tables[&id]);
        lent.map_or(self.others, |table| self.others.combine(table, |sum, part| sum + part))
    }

    pub fn get_mut(&mut self, id: &TableId) -> Option<&mut ShardTable> {
        let all = self.footprint();
        let table = self.tables.get_mut(id)?;
        (self.lent, self.others) = (Some(*id), all.combine(table, |sum, part| sum - part));
        Some(table)
    }

    /// Adds a table under an id that is not in use.
    pub fn insert(&mut self, id: TableId, table: ShardTable) {
        self.others = self.others.combine(&table, |sum, part| sum + part);
        assert!(self.tables.insert(id, table).is_none(), "table {id} is new");
    }

    /// Drops the tables that are not to be kept.
    pub fn retain(&mut self, keep: impl Fn(TableId) -> bool) {
        let dropped: Vec<_> =
            self.tables.extract_if(.., |&id, _| !keep(id)).map(|(_, table)| table).collect();
        self.with_free_slots.retain(|&id| keep(id));
        (self.lent, self.others) = (None, Footprint::sum(self.tables.values()));
        let bytes = Footprint::sum(dropped.iter()).memory_bytes;
        drop_in_background(dropped, bytes);
    }

    /// Has each table forget all but so many of its learning rates.
    pub fn keep_latest_rates(&mut self, most: usize) {
        for table in self.tables.values_mut() {
            let rates = &mut table.push_stats.history.rates;
            rates.drain(..rates.len().saturating_sub(most));
        }
    }

    pub fn count_rates(&self) -> usize {
        self.tables.values().map(|table| table.push_stats.history.rates.len()).sum()
    }

    /// Notes that a table has lost rows.
    pub fn note_removal(&mut self, id: TableId) {
        self.sparse.insert(id);
        self.with_free_slots.insert(id);
    }

    /// The table of which [`Self::shrink`] would next move rows, to keep no spare slots.
    pub fn next_to_shrink_fully(&self) -> Option<(TableId, &ShardTable)> {
        let &id = self.with_free_slots.first()?;
        Some((id, self.tables.get(&id).filter(|table| table.is_sparse(SpareSlots::None))?))
    }

    /// Gives back a little of the memory of removed rows. Returns whether there may be more to give at once.
    pub fn shrink(&mut self, spare: SpareSlots) -> bool {
        let Some(&id) = self.shrinkable(spare).first() else { return false };
        match self.get_mut(&id).filter(|table| table.is_sparse(spare)) {
            Some(table) => table.shrink(spare),
            None => self.shrinkable(spare).remove(&id),
        }
    }

    fn shrinkable(&mut self, spare: SpareSlots) -> &mut BTreeSet<TableId> {
        match spare {
            SpareSlots::Usual => &mut self.sparse,
            SpareSlots::None => &mut self.with_free_slots,
        }
    }

    pub fn check_invariants(&self) {
        assert_eq!(
            self.footprint(),
            Footprint::sum(self.tables.values()),
            "the totals are those of the tables"
        );
    }
}

impl Deref for Tables {
    type Target = BTreeMap<TableId, ShardTable>;

    fn deref(&self) -> &Self::Target {
        &self.tables
    }
}

impl Drop for Tables {
    fn drop(&mut self) {
        let bytes = self.footprint().memory_bytes;
        drop_in_background(std::mem::take(&mut self.tables), bytes);
    }
}
