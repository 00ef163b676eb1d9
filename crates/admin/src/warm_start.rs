//! A restore that copies another model's rows into tables which keep their own settings.

use std::collections::BTreeMap;
use std::mem::discriminant;

use embank_checkpoint::TableMoment;
use embank_checkpoint::manifest::{Checkpoint, SavedShard, SavedTable};
use embank_rows::{TableSpec, mix};
use embank_wire::{Catalog, Cause, Moment, TableInfo};

use crate::{Error, Result};

/// What is copied.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WarmStart {
    /// Only the rows' values. The tables then start as imported ones do.
    Values,
    /// Their optimizer's state too, and all else that training has left but their ages.
    ValuesAndState,
}

impl WarmStart {
    /// Gives each table of `checkpoint` the settings of the `live` table of its name.
    ///
    /// It returns, for each table whose optimizer state is left out, how many floats its rows have in the files.
    pub(crate) fn adapt(self, checkpoint: &mut Checkpoint, live: &Catalog) -> Result<BTreeMap<String, u32>> {
        let mut saved_floats = BTreeMap::new();
        for saved in &mut checkpoint.tables {
            let own =
                live.named(&saved.name).ok_or_else(|| Cause::TableNotFound { table: saved.name.clone() })?;
            self.check(saved, own)?;
            let mut moment = saved.moment.expect("a selected table has one");
            if own.spec.storage != saved.spec.storage {
                moment.moment = moment.moment.stored_as(own.spec.storage);
            }
            if self == Self::Values {
                saved_floats.insert(saved.name.clone(), saved.spec.row_floats() as u32);
                moment = TableMoment {
                    moment: Moment(mix(!moment.moment.0)),
                    branch: 0,
                    updates: 0,
                    steps: 0,
                    edits: 0,
                    roundings: 0,
                };
                (saved.updates, saved.candidates, saved.round_history, saved.retention_counts) =
                    Default::default();
                saved.versions = saved.rows;
            }
            // The table's own `ttl` must not go by how long the other model was trained.
            (saved.time_ms, saved.past) = Default::default();
            // An id that has no row must give what it gave the other model.
            saved.spec = TableSpec { init: saved.spec.init, ..own.spec };
            (saved.staleness, saved.retention, saved.moment) = (own.staleness, own.retention, Some(moment));
            // The new table takes the padding of the one that it replaces.
            (saved.padding, saved.num_embeddings) = (None, own.num_embeddings);
        }
        if self == Self::Values {
            for shard in &mut checkpoint.shards {
                *shard = SavedShard { files: std::mem::take(&mut shard.files), ..SavedShard::default() };
            }
        }
        Ok(saved_floats)
    }

    fn check(self, saved: &SavedTable, TableInfo { name, spec, .. }: &TableInfo) -> Result<()> {
        let (theirs, ours) = (saved.spec.optimizer, spec.optimizer);
        if saved.spec.dim != spec.dim {
            Err(Error::Invalid(format!(
                "the rows of {name:?} have {} values, and the saved ones {}",
                spec.dim, saved.spec.dim
            )))
        } else if self == Self::ValuesAndState && discriminant(&theirs) != discriminant(&ours) {
            Err(Error::Invalid(format!(
                "the table {name:?} has {ours}, and cannot take the saved state of {theirs}"
            )))
        } else {
            Ok(())
        }
    }
}
