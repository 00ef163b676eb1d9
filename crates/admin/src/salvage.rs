//! Gets the rows out of the copies of a shard that no server will use, however damaged their extents are.

use std::error::Error as AnyError;
use std::path::{Path, PathBuf};

use embank_rows::ShardId;
use embank_shard::{LogEntry, RowBlock, SalvagedRows, Shard, ShardConfig};
use embank_store::ReadOnlyFs;
use embank_wire::{Cause, ClusterId, LogIndex, TableInfo};

use crate::parts::{FILE_BYTES, PartIndex, ShardWriter, file_stem, index_name};
use crate::staging::name_to_be;
use crate::state::StateLayout;
use crate::{Error, Location, Result};

const ONLY_PART: (u32, u32) = (0, 1);

/// What [`salvage`] has found.
#[derive(Debug)]
pub struct Salvaged {
    /// Each table's folder, and how many of its rows were written.
    pub tables: Vec<(String, u64)>,
    /// What could not be read. Unless this is empty, some rows may be missing, lack updates, or be back after a removal.
    pub damage: Vec<String>,
}

/// Writes a shard's rows to an empty `location`, as a folder of safetensors files and their index for each table. Each of the
/// `folders` is a copy of that shard, and makes up for the others' damage.
pub fn salvage(folders: &[PathBuf], location: &Location) -> Result<Salvaged> {
    let names = Vec::from_iter(folders.iter().map(|it| it.display().to_string())).join(" with ");
    let failed = |why| Error::from(Cause::Other(format!("cannot salvage {names}: {why}")));
    let (SalvagedRows { mut replayed, unverified, dropped, mut flushed }, mut damage) =
        load(folders).map_err(failed)?;
    if folders.iter().any(|folder| location.is_within(folder)) {
        return Err(Error::Invalid(format!("{location} is in the folder that is salvaged: name another")));
    }
    let mut tables = Vec::new();
    for table in replayed.catalog().tables.iter() {
        let name = name_to_be(table).unwrap_or(&table.name);
        embank_wire::Namespace::check_path(name)?;
        // Each gets a folder, which must not lie in another's.
        let name = &*name.replace('/', "+");
        // It may share its name with the table that it was to replace.
        let name = match table.loading {
            true => format!("{name}@unfinished-{}", table.id.0),
            false => name.into(),
        };
        if table.loading {
            damage.push(format!("a restore or an import had not finished with the rows in {name}"));
        }
        if dropped.contains(&table.id) {
            damage.push(format!(
                "a lost record has dropped or replaced {name}. What is left of its flushed rows is in {name}@dropped"
            ));
            tables.push((format!("{name}@dropped"), table.clone(), Source::Flushed));
        } else if unverified.contains(&table.id) {
            damage.push(format!(
                "the rows in {name} are as they were last flushed, without any of the log. Those in {name}@unverified \
                 have the sound log too, but are wrong if a lost record deleted, expired, evicted or replaced them"
            ));
            tables.push((name.clone(), table.clone(), Source::Flushed));
            tables.push((format!("{name}@unverified"), table.clone(), Source::Replayed));
        } else {
            tables.push((name, table.clone(), Source::Replayed));
        }
    }
    for (name, ..) in &tables {
        if !location.list(name)?.is_empty() {
            return Err(Error::Invalid(format!("{location} already has {name}: name an empty folder")));
        }
    }
    // Only a table that is in use can be read.
    let mut catalog = replayed.catalog().clone();
    catalog.revision += 1;
    catalog.tables.iter_mut().for_each(|table| table.loading = false);
    for shard in [&mut replayed, &mut flushed] {
        shard.apply(shard.applied().next(), &LogEntry::Catalog(catalog.clone()));
    }
    let written = tables.into_iter().map(|(name, table, source)| {
        let shard = match source {
            Source::Replayed => &mut replayed,
            Source::Flushed => &mut flushed,
        };
        let rows = write(shard, TableInfo { loading: false, ..table }, location, &name).map_err(failed)?;
        Ok((name, rows))
    });
    Ok(Salvaged { tables: written.collect::<Result<_>>()?, damage })
}

/// Which of the [`SalvagedRows`] a folder gets.
enum Source {
    Replayed,
    Flushed,
}

/// The rows, and what could not be read.
fn load(folders: &[PathBuf]) -> Result<(SalvagedRows, Vec<String>), Box<dyn AnyError>> {
    let mut copies = Vec::new();
    for folder in folders {
        let name = folder.display().to_string();
        let place = if folders.len() == 1 { String::new() } else { format!("in {name}, ") };
        copies.push((name, open(folder).map_err(|why| format!("{place}{why}"))?));
    }
    // No row's bits depend on which shard has it.
    embank_shard::salvage(ShardConfig::new(Default::default(), 1, embank_link::random()), copies)
}

fn open(folder: &Path) -> Result<ReadOnlyFs, Box<dyn AnyError>> {
    let folder = folder.canonicalize()?;
    let is_orphan = folder.file_name().is_some_and(|name| name.to_string_lossy().starts_with("orphan-"));
    if !is_orphan && folder.with_file_name("identity").exists() {
        return Err("a server may be using it. Name an orphan, or a copy of this folder".into());
    }
    Ok(ReadOnlyFs(folder))
}

/// Writes a table as an export in one part does: its files, and last their index, without which no import takes them.
fn write(
    shard: &mut Shard,
    table: TableInfo,
    location: &Location,
    folder: &str,
) -> Result<u64, Box<dyn AnyError>> {
    let (snapshot, layout) = (shard.snapshot(&[(table.id, LogIndex(0))])?, &StateLayout::new(table.spec));
    let (prefix, floats) = (format!("{folder}/"), table.spec.row_floats());
    let stem = prefix.clone() + &file_stem(ONLY_PART, ShardId(0), 0);
    let mut writer = ShardWriter { location, table: &table, layout, stem, files: Vec::new() };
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
    let files = writer.files.iter().map(|(name, sum)| (name[prefix.len()..].into(), *sum)).collect();
    // A shard's files do not name their cluster.
    let source = (ClusterId(0), shard.catalog().history);
    PartIndex::new(source, table, count, files).publish(location, &(prefix + &index_name(ONLY_PART)))?;
    Ok(count)
}
