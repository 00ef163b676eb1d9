//! Turns a snapshot's rows into what a [version](crate::export::version) keeps of them.

use std::collections::HashMap;
use std::sync::Arc;

use embank_rows::{Dtype, TableId};
use embank_shard::RowBlock;
use embank_wire::transfer::{RowChunk, TableBlock};
use embank_wire::{Cause, LogIndex};

use super::{PrimaryReplica, visit};
use crate::Result;
use crate::export::weights_block;

pub(super) struct WeightsOnly {
    dtype: Dtype,
    /// Each table's place among those asked for. Unlike its id, that outlasts a roll-back.
    places: HashMap<TableId, TableId>,
    primary: Arc<dyn PrimaryReplica>,
}

impl WeightsOnly {
    pub fn new(dtype: Dtype, tables: &[(TableId, LogIndex)], primary: Arc<dyn PrimaryReplica>) -> Self {
        Self { dtype, places: tables.iter().map(|&(id, _)| id).zip((0..).map(TableId)).collect(), primary }
    }

    /// The shard does not wait for the arithmetic.
    pub fn convert(&self, chunk: &mut RowChunk) -> Result<()> {
        for TableBlock(table, rows) in &mut chunk.blocks {
            let spec = visit(&*self.primary, |shard| Ok(shard.catalog().table(*table).map(|it| it.spec)))?;
            let spec = spec.ok_or(Cause::TableDropped { table: None })?;
            *rows = weights_block(&RowBlock::from_bytes(rows.clone()), &spec, self.dtype)?;
            *table = self.places[table];
        }
        chunk.removed.iter_mut().for_each(|(table, _)| *table = self.places[table]);
        Ok(())
    }
}
