//! An *heir* is a table with a new id and an earlier table's rows. Extents name the line's first id.
//!
//! A shard makes one if it has missed the load that replaced a table, as after an accepted loss. Release 0.3 restored
//! every table by a closed heir, from which it removed the rows that had changed. Its logs are still replayed.

use std::collections::{BTreeMap, BTreeSet};

use embank_rows::{RowId, TableId};
use embank_wire::transfer::Origin;
use embank_wire::{Catalog, CatalogChange, TableInfo};

use crate::shard::Shard;
use crate::table::{ApplyContext, PushStats};

impl Shard {
    /// What a primary logs to follow the `cluster`'s catalog. A table whose load it has missed inherits the replaced one's
    /// rows if it can. If not, the change [strands](Self::would_strand_rows) them.
    pub fn change_to(&self, cluster: &Catalog) -> CatalogChange {
        let mut change = CatalogChange::between(&self.catalog, cluster);
        let replaced = self.replaced_by_missed_loads(&change);
        change.changed.retain_mut(|listed| {
            let ours = self.catalog.table(listed.id);
            let kept = replaced.get(&listed.id).filter(|old| can_inherit(listed, old));
            listed.inherits =
                ours.and_then(|it| it.inherits).or(kept.map(|it| it.rows_id())).or(listed.inherits);
            ours != Some(listed)
        });
        change
    }

    /// Whether `change` drops rows for those of a load that this shard has missed. They may be the last ones anywhere.
    pub fn would_strand_rows(&self, change: &CatalogChange) -> bool {
        let replaced = self.replaced_by_missed_loads(change);
        let has_rows = |old: &TableInfo| self.tables[&old.id].row_count() > 0;
        let dropped = change.dropped.iter().filter_map(|&id| self.catalog.table(id));
        let names = BTreeSet::from_iter(dropped.filter(|it| has_rows(it)).map(|it| &it.name));
        change.changed.iter().any(|new| match replaced.get(&new.id) {
            Some(old) => !can_inherit(new, old) && has_rows(old),
            // Release 0.3 did not note what a load replaced. A drop may have come between, so no rows are handed down.
            None => new.is_imported && self.has_missed_load(new) && names.contains(&new.name),
        })
    }

    /// The tables that `change` replaces by one which this shard has not loaded to its end, by that one's id.
    fn replaced_by_missed_loads(&self, change: &CatalogChange) -> BTreeMap<TableId, &TableInfo> {
        let dropped = change.dropped.iter().filter_map(|&id| self.catalog.table(id));
        let replaced =
            BTreeMap::from_iter(dropped.filter(|it| !it.loading).map(|it| (it.first_of_line(), it)));
        let missed = change.changed.iter().filter(|it| self.has_missed_load(it));
        missed.filter_map(|it| Some((it.id, *replaced.get(&it.first_of_line())?))).collect()
    }

    fn has_missed_load(&self, new: &TableInfo) -> bool {
        let is_filled = self.catalog.table(new.id).is_some() && self.tables[&new.id].push_stats.is_filled;
        !new.loading && !is_filled
    }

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
        let PushStats { updates, retention, moment_offset, first_version, .. } = table.push_stats;
        let stats = &mut table.push_stats;
        *stats = std::mem::take(stats).for_heir(table.is_loading, self.applied);
        // Release 0.3's heirs have neither id, and took their counts from the checkpoint.
        if heir.cursor_id.or(heir.imported_over).is_some() {
            (stats.updates, stats.retention) = (updates, retention);
            (stats.moment_offset, stats.first_version) = (moment_offset, first_version);
            // The load that it has missed may have been of the same checkpoint.
            stats.origin = Origin::default();
        }
        self.snapshots.hand_down(table.id);
        Some((table.id, heir.id))
    }
}

fn can_inherit(new: &TableInfo, old: &TableInfo) -> bool {
    new.spec.fixed_part() == old.spec.fixed_part() && new.shard_salt() == old.shard_salt()
}
