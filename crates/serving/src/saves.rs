//! Reads a checkpoint's rows, and so a save's, in one pass over the files that may hold them.

use std::collections::BTreeMap;

use embank_checkpoint::export::version::ServedTable;
use embank_checkpoint::export::{Dtype, StoredRow};
use embank_checkpoint::manifest::SavedTable;
use embank_checkpoint::row_file::{self, Block};
use embank_checkpoint::{Census, Checkpoint, Location, Surplus};
use embank_shard::RowBlock;
use embank_wire::Result;

use crate::threads::for_each_shard;
use crate::{Selection, Table};

/// The chosen rows of `checkpoint`, exactly and without their optimizer's state, in the order of their tables' names.
pub fn read_checkpoint(
    location: &Location,
    checkpoint: &Checkpoint,
    selection: &Selection,
) -> Result<Vec<Table>> {
    let names = Vec::from_iter(checkpoint.tables.iter().map(|table| &*table.name));
    let mut chosen =
        Vec::from_iter(selection.choose(&names, location)?.into_iter().map(|it| &checkpoint.tables[it]));
    chosen.sort_by_key(|table| &table.name);
    let empty = |saved: &&SavedTable| {
        let SavedTable { id, spec, rows, .. } = **saved;
        let table = ServedTable {
            name: saved.name.clone(),
            id,
            dim: spec.dim,
            init: spec.init,
            salt: saved.shard_salt(),
            rows,
            padding: saved.padding.map(|it| it.id),
            padding_yields_to_row: saved.padding.is_some_and(|it| it.yields_to_row),
            num_embeddings: saved.num_embeddings,
        };
        Table::new(&table, Dtype::F32, checkpoint.shards.len(), selection, chosen.len())
    };
    let tables = Vec::from_iter(chosen.iter().map(empty));
    let by_id =
        BTreeMap::from_iter(chosen.iter().zip(&tables).map(|(saved, table)| (saved.id, (saved.spec, table))));

    let surplus = surplus_of(location, checkpoint)?;
    for_each_shard(Some(location), selection.part.shards(checkpoint.shards.len()), |shard| {
        let files = &checkpoint.shards[shard].files;
        files.iter().zip((0..files.len()).rev()).try_for_each(|(file, depth)| {
            row_file::read_blocks(location, file, |id, block| {
                location.check_interrupt()?;
                let counts = surplus.counted_files(id).is_none_or(|counted| depth < counted);
                let Some((spec, table)) = by_id.get(&id).filter(|_| counts) else { return Ok(()) };
                let mut change = table.change(shard, false);
                match block {
                    Block::Removed(ids) => change.remove(ids),
                    Block::Rows(bytes) => {
                        let block = RowBlock::from_bytes(bytes);
                        let rows =
                            block.rows(spec.row_floats()).map_err(|why| location.damaged(&file.name, why))?;
                        let weights = rows.map(|row| {
                            (row.header.id, StoredRow { weights: &row.floats[..4 * spec.dim], scale: 1.0 })
                        });
                        change.set(weights, None);
                    }
                }
                change.finish(None);
                Ok(())
            })
        })
    })?;
    Ok(tables)
}

fn surplus_of(location: &Location, checkpoint: &Checkpoint) -> Result<Surplus> {
    if !Surplus::is_possible(checkpoint) {
        return Ok(Surplus::default());
    }
    let take = |shard| Census::take(location, checkpoint, shard, &|_| location.check_interrupt());
    Surplus::find(location, checkpoint, &for_each_shard(Some(location), 0..checkpoint.shards.len(), take)?)
}
