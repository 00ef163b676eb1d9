//! Gets the rows out of a copy of a shard that no server will use, however damaged its extents are.

use std::collections::BTreeMap;
use std::error::Error as AnyError;
use std::path::Path;

use embank_rows::TableId;
use embank_shard::{Loader, LogEntry, RowBlock, SaveConfig, Shard, ShardConfig};
use embank_store::{ReadOnlyFs, Remains};
use embank_wire::{Cause, LogIndex, TableInfo};

use crate::parts::{FILE_BYTES, ShardWriter};
use crate::staging::name_to_be;
use crate::state::StateLayout;
use crate::{Error, Location, Result};

/// What [`salvage`] has found.
#[derive(Debug)]
pub struct Salvaged {
    /// Each table's folder, and how many of its rows were written.
    pub tables: Vec<(String, u64)>,
    /// What could not be read. Unless this is empty, some rows may be missing, lack updates, or be back after a removal.
    pub damage: Vec<String>,
}

struct Found {
    shard: Shard,
    /// The tables whose rows are wrong in `shard`, and a shard that has them as they were saved.
    unreplayed: Option<(Vec<TableId>, Shard)>,
    damage: Vec<String>,
}

/// Writes the rows in a shard's `folder` to an empty `location`, as a folder of safetensors files for each table.
pub fn salvage(folder: &Path, location: &Location) -> Result<Salvaged> {
    let failed = |why| Error::from(Cause::Other(format!("cannot salvage {}: {why}", folder.display())));
    let Found { mut shard, mut unreplayed, mut damage } = load(folder).map_err(failed)?;
    if location.is_within(folder) {
        return Err(Error::Invalid(format!("{location} is in the folder that is salvaged: name another")));
    }
    let mut tables = Vec::new();
    for table in shard.catalog().tables.iter() {
        let name = name_to_be(table).unwrap_or(&table.name);
        TableInfo::check_name(name)?;
        // It may share its name with the table that it was to replace.
        let name = match table.loading {
            true => format!("{name}@unfinished-{}", table.id.0),
            false => name.into(),
        };
        if table.loading {
            damage.push(format!("a restore or an import had not finished with the rows in {name}"));
        }
        if unreplayed.as_ref().is_some_and(|it| it.0.contains(&table.id)) {
            damage.push(format!("the rows in {name} are as they were last flushed, without any of the log"));
        }
        if !location.list(&name)?.is_empty() {
            return Err(Error::Invalid(format!("{location} already has {name}: name an empty folder")));
        }
        tables.push((name, table.clone()));
    }
    // Only a table that is in use can be read.
    let mut catalog = shard.catalog().clone();
    catalog.revision += 1;
    catalog.tables.iter_mut().for_each(|table| table.loading = false);
    for shard in unreplayed.iter_mut().map(|it| &mut it.1).chain([&mut shard]) {
        // Without a log, the rows are as the last flush left them.
        while !shard.is_consistent() {
            shard.apply(shard.applied().next(), &LogEntry::Epoch);
        }
        shard.apply(shard.applied().next(), &LogEntry::Catalog(catalog.clone()));
    }
    let written = tables.into_iter().map(|(name, table)| {
        let saved = unreplayed.as_mut().filter(|it| it.0.contains(&table.id));
        let rows =
            write(saved.map_or(&mut shard, |it| &mut it.1), &table, location, &name).map_err(failed)?;
        Ok((name, rows))
    });
    Ok(Salvaged { tables: written.collect::<Result<_>>()?, damage })
}

fn load(folder: &Path) -> Result<Found, Box<dyn AnyError>> {
    let folder = folder.canonicalize()?;
    let is_orphan = folder.file_name().is_some_and(|name| name.to_string_lossy().starts_with("orphan-"));
    if !is_orphan && folder.with_file_name("identity").exists() {
        return Err("a server may be using it. Name an orphan, or a copy of this folder".into());
    }
    let mut remains = Remains::open(ReadOnlyFs(folder))?;
    // No row's bits depend on which shard has it.
    let config = ShardConfig::new(Default::default(), 1, embank_link::random());
    let (mut shard, mut unreplayed) = (Shard::new(config), None);
    let has_manifest = remains.manifest.is_some();
    if let Some(manifest) = remains.manifest.take() {
        let mut loader = Loader::new(config, SaveConfig::default(), manifest.header.clone())?;
        // A whole replay makes the rows of a table that the header lacks. One that ends too soon needs the saved ones too.
        let is_short =
            loader.applied() < manifest.consistent_at && remains.records(manifest.consistent_at)?.is_empty();
        let mut waiting = BTreeMap::<_, Vec<_>>::new();
        while let Some((place, block)) = remains.next_block()? {
            match loader.missing_table(&block)?.filter(|_| is_short) {
                Some(table) => waiting.entry(table).or_default().push((place, block)),
                None => loader.add_saved(place, &block)?,
            }
        }
        if is_short {
            // A removal in the lost records may have taken a row's latest copy from the extents, and left no trace. Updates
            // would then go to an older copy or a new row. So they count only in tables whose whole life is in the log.
            let new_loader = || Loader::new(config, SaveConfig::default(), manifest.header.clone());
            let mut saved = std::mem::replace(&mut loader, new_loader()?);
            while let records @ [_, ..] = &remains.records(loader.applied().next())?[..] {
                for record in records {
                    let entry = LogEntry::decode(&record.payload)?;
                    let is_catalog = matches!(entry, LogEntry::Catalog(_) | LogEntry::CatalogChange(_));
                    saved.apply(record.index, if is_catalog { &entry } else { &LogEntry::Epoch });
                    loader.apply(record.index, &entry);
                    let made = Vec::from_iter(waiting.extract_if(.., |&table, _| loader.has_table(table)));
                    for (place, block) in made.into_iter().flat_map(|it| it.1) {
                        loader.add_late(place, &block)?;
                    }
                }
            }
            unreplayed =
                Some((loader.tables_with_rows_of(&new_loader()?), saved.finish(manifest.consistent_at)?.0));
        }
        shard = loader.finish(manifest.consistent_at)?.0;
    }
    while let records @ [_, ..] = &remains.records(shard.applied().next())?[..] {
        for record in records {
            shard.apply(record.index, &LogEntry::decode(&record.payload)?);
        }
    }
    if !has_manifest && shard.applied() == LogIndex(0) {
        let why = remains.damage.pop().unwrap_or("its log lacks the first entry".into());
        return Err(format!("it has no manifest, and {why}").into());
    }
    Ok(Found { shard, unreplayed, damage: remains.damage })
}

fn write(
    shard: &mut Shard,
    table: &TableInfo,
    location: &Location,
    folder: &str,
) -> Result<u64, Box<dyn AnyError>> {
    let (snapshot, layout) = (shard.snapshot(&[(table.id, LogIndex(0))])?, &StateLayout::new(table.spec));
    let (stem, floats) = (format!("{folder}/rows"), table.spec.row_floats());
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
