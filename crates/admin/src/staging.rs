//! The hidden tables of an import or a restore, which one change of the map puts in place, or else drops.
//!
//! Before that change no live table has been touched, and after it nothing is left to do.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;
use std::sync::mpsc::{RecvTimeoutError, channel};

use embank_wire::timings::RESTORE_HEARTBEAT;
use embank_wire::{Catalog, Cause, History, Namespace, TableInfo};

use crate::catalog::{add_loading, change_catalog, check_loading, with_outcome};
use crate::{Error, Result, Transfers};

/// Between a hidden table's name to be and the token of its import. See [`TableInfo::is_hidden`].
const LOADING: &str = " (loading ";

/// What fills hidden tables.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Loader {
    Import,
    /// Deltas and versions of the tables that it replaces go on.
    Restore,
    /// It also starts a new history.
    WholeRestore,
}

pub(crate) struct Staged {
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
    /// Adds empty hidden `tables`, and ends earlier loads of their names. But it waits for a restore that has other
    /// tables too, since nobody would load those, and for one from a namespace above, which may have. An import that may
    /// not `overwrite` waits for any restore of them.
    pub(crate) fn stage(&self, tables: &[TableInfo], overwrite: bool, loader: Loader) -> Result<Staged> {
        for table in tables {
            // A namespace's checkpoint has the tables of those below it too.
            let check = if loader == Loader::Import { TableInfo::check_name } else { Namespace::check_path };
            check(&table.name)?;
            table.spec.check().and(table.staleness.check()).and(table.retention.check())?;
        }
        let names = BTreeSet::from_iter(tables.iter().map(|table| &*table.name));
        if (names.is_empty() && loader == Loader::Import) || names.len() < tables.len() {
            return Err(Error::Invalid("an import needs at least one table, and a name for each".into()));
        }
        let token = TableInfo::load_token(embank_link::random(), self.namespace());
        let is_wanted = |table: &TableInfo| name_to_be(table).is_some_and(|name| names.contains(name));
        let may_take_over = overwrite || loader != Loader::Import;
        let has_precedence = |theirs: &[&TableInfo]| {
            let is_ours_to_end =
                |it: &&TableInfo| is_wanted(it) && !it.is_restored_from_above(self.namespace());
            theirs.iter().any(|it| is_wanted(it)) && !(may_take_over && theirs.iter().all(is_ours_to_end))
        };
        let is_staged = |catalog: &Catalog| {
            catalog.tables.iter().filter(|it| has_token(it, &token)).count() == tables.len()
        };
        let edit = |catalog: &mut Catalog| {
            check_free(catalog, &names, overwrite)?;
            if is_staged(catalog) || catalog.restores().values().any(|it| has_precedence(it)) {
                return Ok(());
            }
            // What an earlier call left behind would take up room. If that call lives, it now fails.
            catalog.tables.retain(|table| !is_wanted(table));
            for table in tables {
                let name = format!("{}{LOADING}{token})", table.name);
                let heartbeats = (loader != Loader::Import).into();
                add_loading(catalog, TableInfo { name, heartbeats, ..table.clone() });
            }
            Ok(())
        };
        let staged = loop {
            let catalog = change_catalog(&self.control, edit).inspect_err(|_| drop(self.unstage(&token)))?;
            if is_staged(&catalog) {
                break catalog;
            }
            tracing::warn!("waiting for the end of a restore of these tables");
            self.await_restores(|_, theirs| has_precedence(theirs))?;
        };
        let history = staged.history;
        Ok(Staged::of(staged, token, history, overwrite))
    }

    pub(crate) fn find_staged(&self, ticket: &str) -> Result<Staged> {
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

    pub(crate) fn unstage(&self, token: &str) -> Result<Catalog> {
        self.drop_loading(|table| has_token(table, token))
    }

    /// Keeps the coordinators from dropping a restore's tables during the `work`. See [`Catalog::restores`].
    pub(crate) fn with_heartbeats<T>(&self, staged: &Staged, work: impl FnOnce() -> T) -> T {
        let beat = |catalog: &mut Catalog| {
            if let Some(table) = catalog.tables.iter_mut().find(|table| has_token(table, &staged.token)) {
                table.heartbeats += 1;
            }
            Ok(())
        };
        std::thread::scope(|scope| {
            let (_until_done, done) = channel::<()>();
            scope.spawn(move || {
                while done.recv_timeout(RESTORE_HEARTBEAT) == Err(RecvTimeoutError::Timeout) {
                    // A failure that lasts is met again by the work.
                    if let Ok(control) = self.keep_alive_control() {
                        let _ = change_catalog(control, beat);
                    }
                }
            });
            work()
        })
    }

    pub(crate) fn put_in_place(&self, staged: &Staged, loader: Loader) -> Result<()> {
        let names = BTreeSet::from_iter(staged.tables.iter().filter_map(name_to_be));
        let placed = change_catalog(&self.control, |catalog| {
            if staged.is_in_place(catalog) {
                return Ok(());
            }
            check_free(catalog, &names, staged.overwrite)?;
            check_loading(catalog, &staged.tables, staged.history)?;
            let replaced = catalog.tables.extract_if(.., |table| names.contains(&*table.name));
            let replaced = BTreeMap::from_iter(replaced.map(|table| (table.name.clone(), table)));
            let layout = |table: &TableInfo| (table.spec.fixed_part(), table.shard_salt());
            for table in catalog.tables.iter_mut().filter(|table| has_token(table, &staged.token)) {
                table.name = name_to_be(table).expect("it has a token").into();
                let old = replaced
                    .get(&table.name)
                    .filter(|old| loader != Loader::Import && layout(old) == layout(table));
                (table.loading, table.heartbeats, table.cursor_id) =
                    (false, 0, old.map(TableInfo::id_in_cursors));
                // A converted model gets its retention afterwards, from any worker.
                table.is_operators = (!table.is_imported).then_some(false);
                // Its trainers go on, and do not say it again.
                table.padding = replaced.get(&table.name).and_then(|old| old.padding).or(table.padding);
                let first = replaced.get(&table.name).map(TableInfo::first_of_line);
                table.imported_over = first.filter(|&it| it != table.id_in_cursors());
            }
            if loader == Loader::WholeRestore {
                let restored = BTreeSet::from_iter(staged.tables.iter().map(|table| table.id));
                for spared in catalog.tables.iter_mut().filter(|it| !it.loading && !restored.contains(&it.id))
                {
                    spared.branch_history.get_or_insert(catalog.history);
                }
                catalog.history = catalog.history.next();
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

pub(crate) fn check_free(catalog: &Catalog, names: &BTreeSet<&str>, overwrite: bool) -> Result<()> {
    // Release 0.3 may have left a closed table that has no rows but those of its unfinished restore.
    let mut once_open = catalog.tables.iter().filter(|table| !table.loading || table.inherits.is_some());
    match once_open.find(|table| !overwrite && names.contains(&*table.name)) {
        Some(table) => Err(Cause::TableExists { table: table.name.clone() }.into()),
        None => Ok(()),
    }
}
