//! Hidden tables that are filled and then put in place by one change of the map, or else dropped.

use embank_rows::{TableId, TableSpec};
use embank_wire::{Catalog, Cause, Retention, Staleness, TableInfo};

use crate::transfers::Transfers;
use crate::{Error, Result};

/// How often a change to the catalog is tried, while others keep getting in first.
const ATTEMPTS: usize = 20;

/// Between a hidden table's name to be and the token of the call that is filling it.
/// It begins with a space, where [`TableInfo::shard_salt`] stops reading.
const LOADING: &str = " (loading ";

/// A table to be loaded.
pub(crate) struct NewTable<'a> {
    pub name: &'a str,
    pub spec: TableSpec,
    pub staleness: Staleness,
    pub retention: Retention,
}

/// What putting the tables in place may do.
#[derive(Clone, Copy)]
pub(crate) struct SwapOptions {
    /// Replace live tables of the same names.
    pub overwrite: bool,
    /// Cut off all workers, of any table.
    pub begins_history: bool,
}

impl Transfers {
    /// Makes hidden `tables`, has `fill` load them under the ids given to it, and puts them in place.
    pub(crate) fn load_tables<T>(
        &self,
        tables: &[NewTable<'_>],
        swap: SwapOptions,
        fill: impl FnOnce(&[TableId]) -> Result<T>,
    ) -> Result<T> {
        let token = format!("{LOADING}{:016x})", embank_link::random::<u64>());
        let is_ours = |table: &TableInfo| table.loading && table.name.ends_with(&token);
        let outcome =
            self.change_catalog(|catalog| stage(catalog, tables, &token, swap)).and_then(|staged| {
                let ids: Vec<_> =
                    staged.tables.iter().filter(|table| is_ours(table)).map(|table| table.id).collect();
                let filled = fill(&ids)?;
                let placed =
                    self.change_catalog(|catalog| put_in_place(catalog, &staged, tables, &ids, swap))?;
                self.await_catalog(placed.revision).map(|()| filled)
            });
        // Out of reach, they stay hidden until the next load of the same name.
        if outcome.as_ref().is_err_and(|error| !matches!(error, Error::Unavailable(_))) {
            let _ = self.change_catalog(|catalog| {
                catalog.tables.retain(|table| !is_ours(table));
                Ok(())
            });
        }
        outcome
    }

    /// Edits the catalog by compare-and-swap. An `edit` must leave alone a catalog that has it already,
    /// since a swap whose answer was lost may have been stored.
    fn change_catalog(&self, edit: impl Fn(&mut Catalog) -> Result<()>) -> Result<Catalog> {
        let mut attempts = 1;
        loop {
            let found = self.catalog()?;
            let mut next = found.clone();
            edit(&mut next)?;
            if next == found {
                return Ok(found);
            }
            next.revision += 1;
            match self.replace_catalog(next.clone()) {
                Err(Error::Refused(Cause::Conflict(_))) if attempts < ATTEMPTS => attempts += 1,
                outcome => return outcome.map(|()| next),
            }
        }
    }
}

fn stage(catalog: &mut Catalog, tables: &[NewTable<'_>], token: &str, swap: SwapOptions) -> Result<()> {
    for NewTable { name, spec, staleness, retention } in tables {
        check_free(catalog, name, swap)?;
        let hidden = format!("{name}{token}");
        if catalog.tables.iter().any(|table| table.name == hidden) {
            continue;
        }
        // What an earlier call left behind would take up memory for good. If that call lives, it now fails.
        let is_leftover = |table: &TableInfo| {
            table.loading && table.name.rsplit_once(LOADING).is_some_and(|it| it.0 == *name)
        };
        catalog.tables.retain(|table| !is_leftover(table));
        catalog.last_table = catalog.last_table.next();
        let (id, revision) = (catalog.last_table, catalog.revision + 1);
        catalog.tables.push(TableInfo {
            id,
            name: hidden,
            spec: *spec,
            staleness: *staleness,
            revision,
            loading: true,
            retention: *retention,
        });
    }
    Ok(())
}

fn put_in_place(
    catalog: &mut Catalog,
    staged: &Catalog,
    tables: &[NewTable<'_>],
    ids: &[TableId],
    swap: SwapOptions,
) -> Result<()> {
    if ids.iter().any(|&id| catalog.table(id).is_some_and(|table| !table.loading)) {
        return Ok(());
    }
    if catalog.history != staged.history {
        return Err(Cause::Conflict(
            "the cluster began a new history while the rows were loaded: try again".into(),
        )
        .into());
    }
    for (NewTable { name, .. }, &id) in tables.iter().zip(ids) {
        check_free(catalog, name, swap)?;
        catalog.tables.retain(|table| table.loading || table.name != *name);
        let table = catalog.tables.iter_mut().find(|table| table.id == id);
        let table = table.ok_or_else(|| {
            Cause::Conflict(format!(
                "{name:?} was dropped while it was loading, or another restore or import took over"
            ))
        })?;
        (table.name, table.loading) = (name.to_string(), false);
    }
    if swap.begins_history {
        catalog.history = catalog.history.next();
    }
    Ok(())
}

fn check_free(catalog: &Catalog, name: &str, swap: SwapOptions) -> Result<()> {
    if swap.overwrite || catalog.named(name).is_none() {
        return Ok(());
    }
    Err(Cause::TableExists { table: name.into() }.into())
}
