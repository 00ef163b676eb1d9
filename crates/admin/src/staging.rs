//! Hidden tables that are filled and then put in place by one change of the map, or else dropped.

use std::collections::HashMap;
use std::time::Duration;

use embank_client::ControlClient;
use embank_rows::{TableId, TableSpec};
use embank_wire::control::Call;
use embank_wire::{Catalog, Cause, Outage, Retention, Staleness, TableInfo};

use crate::transfers::{Transfers, read_catalog};
use crate::{Error, Result};

/// How often a change to the catalog is tried, while others keep getting in first.
const ATTEMPTS: usize = 20;

/// How long each call may take that removes hidden tables after a failure, which may be that of the coordinators.
const CLEANUP_TIMEOUT: Duration = Duration::from_secs(3);

/// Between a hidden table's name to be and the token of the call that is filling it.
/// It begins with a space, where [`TableInfo::shard_salt`] stops reading.
const LOADING: &str = " (loading ";

/// A table to be loaded.
pub(crate) struct NewTable<'a> {
    pub name: &'a str,
    pub spec: TableSpec,
    pub staleness: Staleness,
    pub retention: Retention,
    pub is_imported: bool,
}

/// What putting the tables in place may do.
#[derive(Clone, Copy)]
pub(crate) struct SwapOptions {
    /// Replace live tables of the same names.
    pub overwrite: bool,
    pub new_history: NewHistory,
    /// The identity of the checkpoint that the rows come from, if they do.
    pub source: Option<u64>,
}

/// Whether to cut off all workers, of any table.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum NewHistory {
    Never,
    /// Only if there is no other table, not even one that is being loaded.
    IfAlone,
    Always,
}

impl Transfers {
    /// Makes hidden `tables`, has `fill` load them under the ids given to it, and puts them in place.
    pub(crate) fn load_tables<T>(
        &self,
        tables: &[NewTable<'_>],
        swap: SwapOptions,
        fill: impl FnOnce(&[TableId]) -> Result<T>,
    ) -> Result<T> {
        let source = swap.source.unwrap_or_else(embank_link::random);
        let token = format!("{}{:08x})", start_of_token(source), embank_link::random::<u32>());
        let is_ours = |table: &TableInfo| table.loading && table.name.ends_with(&token);
        let unstage = || {
            let control = self.control.with_timeout(CLEANUP_TIMEOUT)?;
            change_catalog(&control, |catalog| {
                catalog.tables.retain(|table| !is_ours(table));
                Ok(())
            })
        };
        let loaded = change_catalog(&self.control, |catalog| stage(catalog, tables, &token, swap)).and_then(
            |staged| {
                let ids = staged_ids(&staged, tables, &token);
                Ok((fill(&ids)?, staged, ids))
            },
        );
        // Out of reach, they stay hidden until the next load of the same name.
        let (filled, staged, ids) = loaded.inspect_err(|_| drop(unstage()))?;
        let placed =
            change_catalog(&self.control, |catalog| put_in_place(catalog, &staged, tables, &ids, swap));
        // A swap that got no answer may have been stored, or may be yet. Once the hidden tables are gone it cannot be.
        let placed = placed.or_else(|error| match unstage() {
            Ok(found) if is_in_place(&found, &ids) => Ok(found),
            Ok(found) if found.revision > staged.revision => Err(error),
            _ => Err(with_outcome(
                error,
                "the new tables may be in place or not, which `embank tables list` will show",
            )),
        })?;
        let outcome = "the new tables are in place, but not every shard is known to use them yet";
        self.await_catalog(placed.revision).map(|()| filled).map_err(|error| with_outcome(error, outcome))
    }
}

/// Says of an `error` that it has not left the cluster as it was.
fn with_outcome(error: Error, outcome: &str) -> Error {
    match error {
        Error::Unavailable(Outage { shards, detail }) => {
            Outage { shards, detail: format!("{outcome}: {detail}") }.into()
        }
        other => {
            tracing::warn!("{outcome}");
            other
        }
    }
}

/// Edits the catalog by compare-and-swap. An `edit` must leave alone a catalog that has it already,
/// since a swap whose answer was lost may have been stored.
fn change_catalog(control: &ControlClient, edit: impl Fn(&mut Catalog) -> Result<()>) -> Result<Catalog> {
    let mut attempts = 1;
    loop {
        let found = read_catalog(control)?;
        let mut next = found.clone();
        edit(&mut next)?;
        if next == found {
            return Ok(found);
        }
        next.revision += 1;
        match control.call(Call::ReplaceCatalog(next.clone())) {
            Err(Error::Refused(Cause::Conflict(_))) if attempts < ATTEMPTS => attempts += 1,
            outcome => return outcome.map(|_| next),
        }
    }
}

fn is_in_place(catalog: &Catalog, ids: &[TableId]) -> bool {
    ids.iter().any(|&id| catalog.table(id).is_some_and(|table| !table.loading))
}

fn stage(catalog: &mut Catalog, tables: &[NewTable<'_>], token: &str, swap: SwapOptions) -> Result<()> {
    for NewTable { name, spec, staleness, retention, is_imported } in tables {
        check_free(catalog, name, swap)?;
        let hidden = format!("{name}{token}");
        if catalog.tables.iter().any(|table| table.name == hidden) {
            continue;
        }
        // What an earlier call left behind would take up memory for good. If that call lives, it now fails.
        catalog.tables.retain(|table| name_to_be(table) != Some(name));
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
            is_imported: *is_imported,
            starts_with_short_leases: false,
            inherits: None,
            salt: None,
            closed_by: 0,
        });
    }
    Ok(())
}

/// The ids of the hidden `tables`, in their order. The catalog's may differ, if one of them had to be staged again.
fn staged_ids(staged: &Catalog, tables: &[NewTable<'_>], token: &str) -> Vec<TableId> {
    let ours = staged.tables.iter().filter_map(|table| Some((table.name.strip_suffix(token)?, table.id)));
    let ids: HashMap<&str, TableId> = ours.collect();
    tables.iter().map(|table| ids[table.name]).collect()
}

fn put_in_place(
    catalog: &mut Catalog,
    staged: &Catalog,
    tables: &[NewTable<'_>],
    ids: &[TableId],
    swap: SwapOptions,
) -> Result<()> {
    if is_in_place(catalog, ids) {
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
    let is_alone = catalog.tables.len() == ids.len();
    if swap.new_history == NewHistory::Always || swap.new_history == NewHistory::IfAlone && is_alone {
        catalog.history = catalog.history.next();
    }
    Ok(())
}

/// The name that a hidden table is to have.
pub(crate) fn name_to_be(table: &TableInfo) -> Option<&str> {
    table.name.rsplit_once(LOADING).filter(|_| table.loading).map(|(name, _)| name)
}

/// Whether a restore of the checkpoint with this identity is filling the `table`, or was when it died.
pub(crate) fn is_loading_from(table: &TableInfo, source: u64) -> bool {
    table.loading && table.name.contains(&start_of_token(source))
}

fn start_of_token(source: u64) -> String {
    format!("{LOADING}{:08x}", source as u32)
}

pub(crate) fn check_free(catalog: &Catalog, name: &str, swap: SwapOptions) -> Result<()> {
    if swap.overwrite || catalog.named(name).is_none() {
        return Ok(());
    }
    Err(Cause::TableExists { table: name.into() }.into())
}
