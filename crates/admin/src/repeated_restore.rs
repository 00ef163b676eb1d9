//! What lets any number of workers restore the same tables from one checkpoint, in turn or at once.

use std::time::{Duration, Instant};

use embank_checkpoint::Checkpoint;
use embank_checkpoint::manifest::SavedTable;
use embank_wire::{Catalog, Cause, Fence, FenceStage};

use crate::staging::is_loading_from;
use crate::{Error, Operator, Result, TableState, Transfers};

/// How often a restore looks at another that has taken over from it.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Transfers {
    /// If the tables of the `catalog` are all just as saved, only shuts out their trainers. Returns whether it did.
    pub(crate) fn keep_if_as_saved(&self, checkpoint: &Checkpoint, catalog: &Catalog) -> Result<bool> {
        let ids = checkpoint.tables.iter().map(|saved| catalog.named(&saved.name).map(|it| it.id));
        let Some(tables) = ids.collect::<Option<Vec<_>>>() else { return Ok(false) };
        let (operator, history) = (self.operator(), catalog.history);
        let are_as_saved =
            || self.all_tables_are(checkpoint, |saved, live| is_as_saved(checkpoint, saved, live));
        let keep = || {
            if !are_as_saved()? {
                return Ok(false);
            }
            let generation = operator.announce_generation(history, &tables)?;
            let mut fence = Fence { history, tables, generation, stage: FenceStage::Enforce };
            while let Err(error) = operator.fence(&fence) {
                // A later generation does as well, but whoever has begun to enforce it may have died since.
                let latest = operator.stats_of(&fence.tables)?.iter().map(|it| it.enforced).max();
                fence.generation = latest.filter(|&it| it > fence.generation).ok_or(error)?;
            }
            // An update may have come just before the fence.
            are_as_saved()
        };
        match keep() {
            // Someone else has replaced the tables meanwhile.
            Err(Error::Refused(Cause::Conflict(_) | Cause::TableDropped { .. })) => Ok(false),
            outcome => outcome,
        }
    }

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
            is_new && live.stats.origin.checkpoint == source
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

fn is_as_saved(checkpoint: &Checkpoint, saved: &SavedTable, live: &TableState) -> bool {
    let (TableState { info, stats, moment: now }, then) = (live, checkpoint.moment_of(saved));
    // The moment of a table that an earlier release trained follows from its counts, which another run may share.
    let is_related = now.branch == then.branch || stats.origin.branch == then.branch;
    let has_settings =
        (info.spec, info.staleness, info.retention) == (saved.spec, saved.staleness, saved.retention);
    // Expiry and eviction leave the moment alone.
    let has_rows =
        (stats.rows, stats.versions, stats.retention) == (saved.rows, saved.versions, saved.retention_counts);
    // A restore also gives rows their ages back, and ids their counts towards admission.
    let is_timeless = saved.retention.ttl.is_none() && !saved.retention.has_admission();
    now.moment == then.moment && is_related && has_settings && has_rows && is_timeless
}
