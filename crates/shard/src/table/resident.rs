//! The first of a table's three operations: make some ids resident, and look at their rows.
//!
//! All rows are in memory, so that only starts the processor on its waits for them. Nobody outside this module can tell.

use embank_rows::RowId;
use embank_store::{Row, RowHeader, Slot};

use super::ShardTable;

impl ShardTable {
    /// The row of each of `ids`, if it has one.
    pub fn fetch<I>(&self, ids: I) -> impl Iterator<Item = Option<(Slot, Row<'_>)>> + use<'_, I>
    where
        I: Iterator<Item = RowId> + Clone,
    {
        let probe = self.rows.probe(ids.clone());
        ids.enumerate()
            .map(move |(i, id)| self.rows.find(&probe, i, id).map(|slot| (slot, self.rows.row(slot))))
    }

    /// The same, for those who need only the headers.
    pub fn fetch_headers<I>(&self, ids: I) -> impl Iterator<Item = Option<&RowHeader>> + use<'_, I>
    where
        I: Iterator<Item = RowId> + Clone,
    {
        self.fetch(ids).map(|found| found.map(|(_, row)| row.header))
    }

    /// One row. For many, [`Self::fetch`] is faster.
    pub fn fetch_one(&self, id: RowId) -> Option<(Slot, Row<'_>)> {
        self.rows.search(id).map(|slot| (slot, self.rows.row(slot)))
    }
}
