//! Whole rows by id, for whoever takes a table out of the cluster.

use embank_rows::{RowId, TableId};
use embank_store::RowHeader;
use embank_wire::Refusal;
use zerocopy::IntoBytes;

use crate::apply::checks::invalid;
use crate::persist::block::{RowBlock, RowBlockBuilder};
use crate::shard::Shard;
use crate::table::{RowBatch, current_floats};

impl Shard {
    /// These rows with their optimizer's state, in this order. An id that has none gets a new one's, at version 0.
    pub fn rows_with_state(&self, id: TableId, ids: &[RowId], max_bytes: usize) -> Result<RowBlock, Refusal> {
        let table = self.table(id)?;
        let (spec, bytes) = (&table.spec, ids.len() * RowBlock::row_bytes(table.spec.row_floats()));
        if bytes > max_bytes {
            return Err(invalid("too many ids for one call"));
        }
        let (mut block, mut batch, mut new) =
            (RowBlockBuilder::new(bytes), RowBatch::default(), vec![0.0; spec.row_floats()]);
        let mut scratch = Vec::new();
        batch.for_reading(ids.iter().map(|&id| (table, id)));
        for (i, &id) in ids.iter().enumerate() {
            if let Some((_, row)) = table.find(batch.at(i, id)) {
                block.add(
                    row.header,
                    current_floats(spec, table.push_stats.state_reset_at, row, &mut scratch).as_bytes(),
                );
            } else {
                spec.create(id, &mut new);
                block.add(&RowHeader { id, ..RowHeader::default() }, new.as_bytes());
            }
        }
        Ok(block.finish())
    }
}
