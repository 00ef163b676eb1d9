//! Replays what release 0.3 logged when it restored a table in place. Nothing logs such entries any more.
//!
//! That restore replaced a table by a closed *heir*, which had a new id and the same rows. It then removed the rows that
//! had changed since the checkpoint, and loaded those that the heir lacked. Extents name the line's first id.

use embank_rows::{RowId, TableId};
use embank_wire::TableInfo;

use crate::shard::Shard;
use crate::table::ApplyContext;

impl Shard {
    /// Applies a removal of changed rows. It counts as part of the closing, so that one which comes late spares
    /// the rows that have been loaded since.
    pub(crate) fn undo(&mut self, at: ApplyContext, id: TableId, ids: &[RowId]) {
        if self.listed(id.owner(), true).is_err() {
            return;
        }
        let at = ApplyContext { index: self.tables[&id.owner()].push_stats.closed_at, ..at };
        self.tables.note_removal(id);
        if let Some(table) = self.tables.get_mut(&id) {
            self.snapshots.guard(|guard| table.remove(at, ids, guard));
        }
    }

    /// Prepares the table whose rows a new `heir` inherits, and returns the ids of both. After an accepted loss, a
    /// shard may first hear of the heir when it is open again. It inherits all the same, since its extents name those rows.
    pub(crate) fn hand_down_rows(&mut self, heir: &TableInfo) -> Option<(TableId, TableId)> {
        let table = self.tables.of_rows_mut(heir.inherits?);
        let table = table.filter(|it| it.id != heir.id && it.spec.fixed_part() == heir.spec.fixed_part())?;
        table.push_stats = std::mem::take(&mut table.push_stats).for_heir(table.is_loading, self.applied);
        self.snapshots.hand_down(table.id);
        Some((table.id, heir.id))
    }
}
