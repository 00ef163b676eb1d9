//! The hidden tables of an import, which one change of the map puts in place, or else drops.

use std::collections::BTreeSet;
use std::num::NonZeroUsize;

use embank_wire::{Catalog, Cause, History, TableInfo};

use crate::catalog::{add_loading, change_catalog, check_loading, with_outcome};
use crate::{Error, Result, Transfers};

/// Between a hidden table's name to be and the token of its import. See [`TableInfo::is_hidden`].
const LOADING: &str = " (loading ";

pub(super) struct Staged {
    pub token: String,
    pub tables: Vec<TableInfo>,
    history: History,
    revision: u64,
    /// Whether they may replace live tables of the same names.
    overwrite: bool,
}

impl Staged {
    pub fn ticket(&self) -> String {
        format!("{}-{}-{}-{}", self.token, self.tables.len(), self.history, self.overwrite)
    }

    fn of(catalog: Catalog, token: String, history: History, overwrite: bool) -> Self {
        let tables = catalog.tables.into_iter().filter(|table| has_token(table, &token)).collect();
        Self { token, tables, history, revision: catalog.revision, overwrite }
    }

    fn is_in_place(&self, catalog: &Catalog) -> bool {
        self.tables.iter().any(|ours| catalog.table(ours.id).is_some_and(|table| !table.loading))
    }
}

impl Transfers {
    pub(super) fn stage(&self, tables: &[TableInfo], overwrite: bool) -> Result<Staged> {
        for table in tables {
            TableInfo::check_name(&table.name)?;
            table.spec.check().and(table.staleness.check()).and(table.retention.check())?;
        }
        let names = BTreeSet::from_iter(tables.iter().map(|table| &*table.name));
        if names.is_empty() || names.len() < tables.len() {
            return Err(Error::Invalid("an import needs at least one table, and a name for each".into()));
        }
        let token = format!("{:016x}", embank_link::random::<u64>());
        let staged = change_catalog(&self.control, |catalog| {
            check_free(catalog, &names, overwrite)?;
            if catalog.tables.iter().filter(|table| has_token(table, &token)).count() < tables.len() {
                // What an earlier call left behind would take up memory for good. If that call lives, it now fails.
                catalog.tables.retain(|table| name_to_be(table).is_none_or(|name| !names.contains(name)));
                for table in tables {
                    let name = format!("{}{LOADING}{token})", table.name);
                    add_loading(catalog, TableInfo { name, ..table.clone() });
                }
            }
            Ok(())
        });
        // Out of reach, they stay hidden until the next load of the same name.
        let staged = staged.inspect_err(|_| drop(self.unstage(&token)))?;
        let history = staged.history;
        Ok(Staged::of(staged, token, history, overwrite))
    }

    pub(super) fn find_staged(&self, ticket: &str) -> Result<Staged> {
        let parse = || {
            let [token, count, history, overwrite] = Vec::from_iter(ticket.split('-')).try_into().ok()?;
            Some((
                token.into(),
                count.parse::<NonZeroUsize>().ok()?,
                History(history.parse().ok()?),
                overwrite.parse().ok()?,
            ))
        };
        let (token, count, history, overwrite) =
            parse().ok_or_else(|| Error::Invalid(format!("{ticket:.60?} is not the ticket of an import")))?;
        let staged = Staged::of(self.catalog()?, token, history, overwrite);
        match staged.tables.len() != count.get() {
            true => Err(Cause::Conflict("that import is over, or another has taken its place".into()).into()),
            false => Ok(staged),
        }
    }

    pub(super) fn unstage(&self, token: &str) -> Result<Catalog> {
        self.drop_loading(|table| has_token(table, token))
    }

    pub(super) fn put_in_place(&self, staged: &Staged) -> Result<()> {
        let names = BTreeSet::from_iter(staged.tables.iter().filter_map(name_to_be));
        let placed = change_catalog(&self.control, |catalog| {
            if staged.is_in_place(catalog) {
                return Ok(());
            }
            check_free(catalog, &names, staged.overwrite)?;
            check_loading(catalog, &staged.tables, staged.history)?;
            catalog.tables.retain(|table| !names.contains(&*table.name));
            for table in catalog.tables.iter_mut().filter(|table| has_token(table, &staged.token)) {
                (table.name, table.loading) = (name_to_be(table).expect("it has a token").into(), false);
            }
            Ok(())
        });
        // A swap that got no answer may have been stored, or may be yet. Once the hidden tables are gone it cannot be.
        let placed = placed.or_else(|error| match self.unstage(&staged.token) {
            Ok(found) if staged.is_in_place(&found) => Ok(found),
            Ok(found) if found.revision > staged.revision => Err(error),
            _ => Err(with_outcome(
                error,
                "the new tables may be in place or not, which `embank tables list` will show",
            )),
        })?;
        self.await_loaded(&placed)
    }
}

/// The name that a hidden table is to have.
pub(crate) fn name_to_be(table: &TableInfo) -> Option<&str> {
    table.name.split_once(LOADING).map(|(name, _)| name)
}

fn has_token(table: &TableInfo, token: &str) -> bool {
    table.name.split_once(LOADING).and_then(|(_, rest)| rest.strip_suffix(')')) == Some(token)
}

fn check_free(catalog: &Catalog, names: &BTreeSet<&str>, overwrite: bool) -> Result<()> {
    match catalog.tables.iter().find(|table| !overwrite && names.contains(&*table.name)) {
        Some(table) => Err(Cause::TableExists { table: table.name.clone() }.into()),
        None => Ok(()),
    }
}
