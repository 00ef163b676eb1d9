//! What lets any number of workers restore the same tables from one checkpoint, at once.

use std::time::{Duration, Instant};

use embank_checkpoint::Checkpoint;
use embank_checkpoint::manifest::SavedTable;
use embank_wire::{Catalog, Cause};

use crate::staging::is_loading_from;
use crate::{Error, Operator, Result, TableState, Transfers};

/// How often a restore looks at another that has taken over from it.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Transfers {
    /// Whether another restore of this `checkpoint` has replaced all of its tables since `before`.
    ///
    /// It waits for one that is under way, until that has loaded no row for a whole timeout.
    pub(crate) fn is_restored_by_another(&self, checkpoint: &Checkpoint, before: &Catalog) -> Result<bool> {
        let (mut loaded, mut last_progress, source) = (None, Instant::now(), checkpoint.identity());
        while last_progress.elapsed() < self.control.options().timeout {
            let hidden = self.catalog()?.tables.into_iter().filter(|table| is_loading_from(table, source));
            let hidden = Vec::from_iter(hidden.map(|table| table.id));
            if hidden.is_empty() {
                break;
            }
            let now_loaded = self.operator().stats_of(&hidden).ok();
            if now_loaded != loaded {
                (loaded, last_progress) = (now_loaded, Instant::now());
            }
            std::thread::sleep(POLL_INTERVAL);
            if (self.pool.interrupted)() {
                return Err(Error::Interrupted);
            }
        }
        let is_restored = self.all_tables_are(checkpoint, |saved, live| {
            let is_new = before.named(&saved.name).is_none_or(|old| old.id != live.info.id);
            is_new && live.stats.origin.checkpoint == source && live.info.spec == saved.spec
        })?;
        if is_restored {
            self.await_catalog(self.catalog()?.revision)?;
        }
        Ok(is_restored)
    }

    fn all_tables_are(
        &self,
        checkpoint: &Checkpoint,
        condition: impl Fn(&SavedTable, &TableState) -> bool,
    ) -> Result<bool> {
        match self.operator().table_states(&Vec::from_iter(checkpoint.tables.iter().map(|it| &it.name))) {
            Ok(live) => Ok(checkpoint.tables.iter().zip(&live).all(|(saved, live)| condition(saved, live))),
            Err(Error::Refused(Cause::TableNotFound { .. })) => Ok(false),
            Err(error) => Err(error),
        }
    }

    fn operator(&self) -> Operator {
        Operator { control: self.control.clone() }
    }
}
