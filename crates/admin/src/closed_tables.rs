//! Waiting for the tables that a restore has closed.

use std::time::{Duration, Instant};

use embank_wire::{Catalog, TableInfo};

use crate::{Error, Result, Transfers};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Transfers {
    /// The catalog, once no table that `is_wanted` is closed.
    ///
    /// It waits for a restore that is under way, until that has changed no row for a whole timeout.
    pub(crate) fn open_catalog(&self, is_wanted: impl Fn(&TableInfo) -> bool) -> Result<Catalog> {
        let (mut counts, mut counted_at) = (None, None::<Instant>);
        loop {
            let catalog = self.catalog()?;
            let closed = Vec::from_iter(catalog.tables.iter().filter(|it| it.is_closed() && is_wanted(it)));
            let Some(TableInfo { name, .. }) = closed.first() else { return Ok(catalog) };
            if counted_at.is_none_or(|at| at.elapsed() >= self.control.options().timeout) {
                let ids = Vec::from_iter(closed.iter().map(|table| table.id));
                let now = match self.table_stats(&ids) {
                    Err(Error::Interrupted) => return Err(Error::Interrupted),
                    stats => Some((stats.ok(), ids)),
                };
                if now == counts {
                    return Err(Error::unavailable(format!(
                        "the table {name:?} is closed until a restore of it ends: if that has failed or was killed, \
                         repeat it, or drop the table"
                    )));
                }
                (counts, counted_at) = (now, Some(Instant::now()));
            }
            std::thread::sleep(POLL_INTERVAL);
            if (self.pool.interrupted)() {
                return Err(Error::Interrupted);
            }
        }
    }
}
