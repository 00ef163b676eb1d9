//! Changing the cluster's catalog, and waiting for restores.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use embank_client::ControlClient;
use embank_wire::control::Call;
use embank_wire::{Catalog, Cause, Outage, TableInfo};

use crate::staging::name_to_be;
use crate::transfers::read_catalog;
use crate::{Error, Result, Transfers};

/// While others keep getting in first, a change is tried until the timeout, and at least this often.
const MIN_ATTEMPTS: u32 = 20;
const LONGEST_BACKOFF: Duration = Duration::from_millis(250);
/// How long each call may take that removes tables after a failure, which may be that of the coordinators.
const CLEANUP_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Transfers {
    /// The catalog, unless a table that `is_wanted` is closed. It waits for one that a restore is about to add, unless
    /// that is in a namespace further down: no team may hold up the cluster's backups.
    pub(crate) fn open_catalog(&self, is_wanted: impl Fn(&TableInfo) -> bool) -> Result<Catalog> {
        let catalog = self.await_restores(|catalog, hidden| {
            let names = BTreeSet::from_iter(catalog.tables.iter().map(|it| Some(&*it.name)));
            let is_awaited = |it: &TableInfo| it.loaders_depth() <= Some(self.namespace().depth());
            hidden.iter().any(|it| is_wanted(it) && is_awaited(it) && !names.contains(&name_to_be(it)))
        })?;
        match catalog.tables.iter().find(|it| it.is_closed() && is_wanted(it)) {
            Some(table) => Err(Error::unavailable(why_closed(table))),
            None => Ok(catalog),
        }
    }

    /// The catalog, once it has no restore whose hidden tables `are_awaited`. A dead caller's restore expires.
    pub(crate) fn await_restores(
        &self,
        are_awaited: impl Fn(&Catalog, &[&TableInfo]) -> bool,
    ) -> Result<Catalog> {
        loop {
            let catalog = self.catalog()?;
            if !catalog.restores().values().any(|tables| are_awaited(&catalog, tables)) {
                return Ok(catalog);
            }
            // The job's other ranks must not take this one for stuck.
            crate::advances().fetch_add(1, Relaxed);
            std::thread::sleep(POLL_INTERVAL);
            if (self.pool.interrupted)() {
                return Err(Error::Interrupted);
            }
        }
    }

    /// Drops the tables that a load which has failed was filling.
    pub(crate) fn drop_loading(&self, is_ours: impl Fn(&TableInfo) -> bool) -> Result<Catalog> {
        change_catalog(&self.control.with_timeout(CLEANUP_TIMEOUT)?, |catalog| {
            catalog.tables.retain(|table| !(table.loading && is_ours(table)));
            Ok(())
        })
    }

    /// Waits until every shard goes by a catalog in which a load has ended.
    pub(crate) fn await_loaded(&self, catalog: &Catalog) -> Result<()> {
        let outcome = "the new tables are in place, but not every shard is known to use them yet";
        self.await_catalog(catalog.revision).map_err(|error| with_outcome(error, outcome))
    }
}

fn why_closed(TableInfo { name, .. }: &TableInfo) -> String {
    format!(
        "the table {name:?} is closed, since an earlier release left its restore unfinished: restore it again, or drop it"
    )
}

/// Edits the catalog by compare-and-swap. An `edit` may be shown a catalog that has it already, since a swap whose answer
/// was lost may have been stored.
pub(crate) fn change_catalog(
    control: &ControlClient,
    mut edit: impl FnMut(&mut Catalog) -> Result<()>,
) -> Result<Catalog> {
    let (mut attempts, began) = (1, Instant::now());
    loop {
        let tried_at = Instant::now();
        let found = read_catalog(control)?;
        let mut next = found.clone();
        edit(&mut next)?;
        if next == found {
            return Ok(found);
        }
        next.revision += 1;
        match control.call(Call::ReplaceCatalog(next.clone())) {
            Err(Error::Refused(Cause::Conflict(_))) => {
                if attempts >= MIN_ATTEMPTS && began.elapsed() > control.options().timeout {
                    return Err(Error::unavailable(
                        "other calls kept changing the list of tables: try again",
                    ));
                }
                if attempts >= MIN_ATTEMPTS && (control.options().interrupted)() {
                    return Err(Error::Interrupted);
                }
                // Of all who try at once, only one can win.
                let longest = (tried_at.elapsed() * attempts).min(LONGEST_BACKOFF);
                std::thread::sleep(longest.mul_f64(embank_link::random_range(0.0..1.0)));
                attempts += 1;
            }
            outcome => return outcome.map(|_| next),
        }
    }
}

/// In an edit, adds a table with these `settings` that is yet to be loaded.
pub(crate) fn add_loading(catalog: &mut Catalog, settings: TableInfo) {
    catalog.last_table = catalog.last_table.next();
    let (id, revision) = (catalog.last_table, catalog.revision + 1);
    catalog.tables.push(TableInfo { id, revision, loading: true, ..settings });
}

/// Refuses to end a load of these `tables` in a `catalog` that lacks one, or has left their `history`.
pub(crate) fn check_loading(
    catalog: &Catalog,
    tables: &[TableInfo],
    history: embank_wire::History,
) -> Result<()> {
    let why = match tables.iter().find(|table| catalog.table(table.id).is_none()) {
        Some(TableInfo { name, .. }) => {
            format!("{name:?} was dropped while it was loading, or another restore or import took over")
        }
        None if catalog.history == history => return Ok(()),
        None => "the cluster began a new history while the rows were loaded: try again".into(),
    };
    Err(Cause::Conflict(why).into())
}

/// Says of an `error` that it has not left the cluster as it was.
pub(crate) fn with_outcome(mut error: Error, outcome: &str) -> Error {
    match &mut error {
        Error::Unavailable(Outage { detail, .. })
        | Error::Refused(
            Cause::File { detail, .. }
            | Cause::Conflict(detail)
            | Cause::Internal(detail)
            | Cause::Other(detail),
        ) => *detail = format!("{outcome}: {detail}"),
        _ => tracing::warn!("{outcome}"),
    }
    error
}
