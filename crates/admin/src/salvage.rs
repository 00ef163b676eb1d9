//! Gets the rows out of a copy of a shard that no server will use, however damaged its extents are.

use std::error::Error as AnyError;
use std::path::Path;

use embank_shard::{Loader, LogEntry, RowBlock, SaveConfig, Shard, ShardConfig};
use embank_store::{RealFs, Remains};
use embank_wire::{Cause, LogIndex, TableInfo};

use crate::parts::{FILE_BYTES, ShardWriter};
use crate::state::StateLayout;
use crate::{Error, Location, Result};

/// What [`salvage`] has found.
#[derive(Debug)]
pub struct Salvaged {
    /// Each table's name, and how many of its rows were written.
    pub tables: Vec<(String, u64)>,
    /// What could not be read. Unless this is empty, some rows may be missing, lack updates, or be back after a removal.
    pub damage: Vec<String>,
}

/// Writes the rows in a shard's `folder` to an empty `location`, as a folder of safetensors files for each table.
pub fn salvage(folder: &Path, location: &Location) -> Result<Salvaged> {
    let failed = |why| Error::from(Cause::Other(format!("cannot salvage {}: {why}", folder.display())));
    let (mut shard, damage) = load(folder).map_err(failed)?;
    let tables = Vec::from_iter(shard.catalog().tables.iter().filter(|table| !table.loading).cloned());
    for TableInfo { name, .. } in &tables {
        TableInfo::check_name(name)?;
        if !location.list(name).unwrap_or_default().is_empty() {
            return Err(Error::Invalid(format!("{location} already has {name}: name an empty folder")));
        }
    }
    let written = tables.into_iter().map(|table| {
        let rows = write(&mut shard, &table, location).map_err(failed)?;
        Ok((table.name, rows))
    });
    Ok(Salvaged { tables: written.collect::<Result<_>>()?, damage })
}

fn load(folder: &Path) -> Result<(Shard, Vec<String>), Box<dyn AnyError>> {
    let folder = folder.canonicalize()?;
    let is_orphan = folder.file_name().is_some_and(|name| name.to_string_lossy().starts_with("orphan-"));
    if !is_orphan && folder.with_file_name("identity").exists() {
        return Err("a server may be using it. Name an orphan, or a copy of this folder".into());
    }
    let mut remains = Remains::open(RealFs::open(folder)?)?;
    // No row's bits depend on which shard has it.
    let config = ShardConfig::new(Default::default(), 1, embank_link::random());
    let mut shard = Shard::new(config);
    if let Some(manifest) = remains.manifest.take() {
        let mut loader = Loader::new(config, SaveConfig::default(), manifest.header)?;
        while let Some((place, block)) = remains.next_block()? {
            loader.add_saved(place, &block)?;
        }
        shard = loader.finish(manifest.consistent_at)?.0;
    }
    while let records @ [_, ..] = &remains.records(shard.applied().next())?[..] {
        for record in records {
            shard.apply(record.index, &LogEntry::decode(&record.payload)?);
        }
    }
    // Without a log, the rows are as the last flush left them.
    while !shard.is_consistent() {
        shard.apply(shard.applied().next(), &LogEntry::Epoch);
    }
    if shard.applied() == LogIndex(0) {
        let why = remains.damage.pop().unwrap_or("its log lacks the first entry".into());
        return Err(format!("it has no manifest, and {why}").into());
    }
    Ok((shard, remains.damage))
}

fn write(shard: &mut Shard, table: &TableInfo, location: &Location) -> Result<u64, Box<dyn AnyError>> {
    let (snapshot, layout) = (shard.snapshot(&[(table.id, LogIndex(0))])?, &StateLayout::new(table.spec));
    let (stem, floats) = (format!("{}/rows", table.name), table.spec.row_floats());
    let mut writer = ShardWriter { location, table, layout, stem, files: Vec::new() };
    let (mut rows, mut count) = (layout.no_rows(), 0);
    while let Some((_, block)) = shard.next_rows(&snapshot)? {
        for row in block.rows(floats)? {
            layout.split(row, &mut rows);
            count += 1;
        }
        if rows.ids.len() * RowBlock::row_bytes(floats) >= FILE_BYTES {
            writer.write_file(&std::mem::replace(&mut rows, layout.no_rows()))?;
        }
    }
    if !rows.ids.is_empty() {
        writer.write_file(&rows)?;
    }
    Ok(count)
}
