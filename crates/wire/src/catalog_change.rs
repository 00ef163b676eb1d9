//! The difference between two catalogs, so that a new table costs its own size and not that of all tables.

use embank_rows::TableId;
use serde::{Deserialize, Serialize};

use crate::cluster::{Catalog, History, TableInfo};

/// What turns one [`Catalog`] into another.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the others are the new catalog's")]
pub struct CatalogChange {
    /// The revision of the catalog that it is for.
    pub from: u64,
    pub revision: u64,
    pub history: History,
    pub last_table: TableId,
    pub last_loss: History,
    /// The tables that are new or have other settings, in order of id.
    pub changed: Vec<TableInfo>,
    /// In order of id.
    pub dropped: Vec<TableId>,
}

impl CatalogChange {
    /// The change that turns `old` into `new`.
    pub fn between(old: &Catalog, new: &Catalog) -> Self {
        let (mut changed, mut dropped) = (Vec::new(), Vec::new());
        let mut earlier = old.tables.iter().peekable();
        for table in &new.tables {
            while let Some(gone) = earlier.next_if(|it| it.id < table.id) {
                dropped.push(gone.id);
            }
            if earlier.next_if(|it| it.id == table.id) != Some(table) {
                changed.push(table.clone());
            }
        }
        dropped.extend(earlier.map(|gone| gone.id));
        let Catalog { revision, history, last_table, last_loss, tables: _ } = *new;
        Self { from: old.revision, revision, history, last_table, last_loss, changed, dropped }
    }

    /// Changes `catalog` and returns true, unless that is another revision than the change is for.
    #[must_use]
    pub fn apply_to(&self, catalog: &mut Catalog) -> bool {
        if catalog.revision != self.from {
            return false;
        }
        let mut tables = std::mem::take(&mut catalog.tables);
        if !self.dropped.is_empty() {
            tables.retain(|table| self.dropped.binary_search(&table.id).is_err());
        }
        for table in &self.changed {
            match tables.binary_search_by_key(&table.id, |it| it.id) {
                Ok(place) => tables[place] = table.clone(),
                Err(place) => tables.insert(place, table.clone()),
            }
        }
        let Self { revision, history, last_table, last_loss, .. } = *self;
        *catalog = Catalog { revision, history, last_table, tables, last_loss };
        true
    }

    /// Whether it drops a table of the catalog `before` it, or gives one another retention.
    pub fn may_remove_rows_of(&self, before: &Catalog) -> bool {
        let has_other_retention =
            |new: &TableInfo| before.table(new.id).is_some_and(|old| old.retention != new.retention);
        !self.dropped.is_empty() || self.changed.iter().any(has_other_retention)
    }
}

#[cfg(test)]
mod tests {
    use embank_rows::{Init, Optimizer, TableSpec};

    use super::*;

    /// Each of five tables is missing, as it was made, or being loaded, by a digit of `number` in base 3.
    fn catalog(number: u32) -> Catalog {
        let spec = TableSpec::new(1, Optimizer::sgd(1.0), Init::Zeros);
        let table = |id: u32| {
            let state = number / 3u32.pow(id) % 3;
            let made = TableInfo::new(TableId(id), id.to_string(), spec);
            (state > 0).then_some(TableInfo { loading: state == 2, ..made })
        };
        let (revision, history) = (number.into(), History(number.into()));
        let tables = (0..5).filter_map(table).collect();
        Catalog { revision, history, last_table: TableId(number), tables, last_loss: history }
    }

    #[test]
    fn a_change_turns_any_catalog_into_any_other_and_names_only_what_differs() {
        for (old, new) in (0..243).flat_map(|old| (0..243).map(move |new| (catalog(old), catalog(new)))) {
            let (change, mut changed) = (CatalogChange::between(&old, &new), old.clone());
            assert!(change.apply_to(&mut changed));
            assert_eq!(changed, new);
            assert!(change.changed.iter().all(|table| old.table(table.id) != Some(table)));
        }
    }

    #[test]
    fn a_change_leaves_another_revision_alone() {
        let mut other = catalog(3);
        assert!(!CatalogChange::between(&catalog(1), &catalog(2)).apply_to(&mut other));
        assert_eq!(other, catalog(3));
    }
}
