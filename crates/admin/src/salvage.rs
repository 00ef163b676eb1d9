//! Gets the rows out of the copies of a shard that no server will use, however damaged their extents are.

use std::cmp::Reverse;
use std::error::Error as AnyError;
use std::path::{Path, PathBuf};

use embank_shard::{LogEntry, RowBlock, SalvagedRows, Salvager, Shard, ShardConfig};
use embank_store::{ReadOnlyFs, Remains};
use embank_wire::{Cause, LogIndex, Malformed, TableInfo};

use crate::parts::{FILE_BYTES, ShardWriter};
use crate::staging::name_to_be;
use crate::state::StateLayout;
use crate::{Error, Location, Result};

/// An empty file that lies in a table's folder until all of its rows do.
pub(crate) const UNFINISHED: &str = "salvage-unfinished";

/// What [`salvage`] has found.
#[derive(Debug)]
pub struct Salvaged {
    /// Each table's folder, and how many of its rows were written.
    pub tables: Vec<(String, u64)>,
    /// What could not be read. Unless this is empty, some rows may be missing, lack updates, or be back after a removal.
    pub damage: Vec<String>,
}

/// Writes a shard's rows to an empty `location`, as a folder of safetensors files for each table. Each of the `folders` is a
/// copy of that shard, and makes up for the others' damage.
pub fn salvage(folders: &[PathBuf], location: &Location) -> Result<Salvaged> {
    let names = Vec::from_iter(folders.iter().map(|it| it.display().to_string())).join(" with ");
    let failed = |why| Error::from(Cause::Other(format!("cannot salvage {names}: {why}")));
    let (SalvagedRows { mut replayed, unverified, mut flushed }, mut damage) =
        load(folders).map_err(failed)?;
    if folders.iter().any(|folder| location.is_within(folder)) {
        return Err(Error::Invalid(format!("{location} is in the folder that is salvaged: name another")));
    }
    let mut tables = Vec::new();
    for table in replayed.catalog().tables.iter() {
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
        if unverified.contains(&table.id) {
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
        let rows = write(shard, &table, location, &name).map_err(failed)?;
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
    let place = |folder: &Path| match folders.len() {
        1 => String::new(),
        _ => format!("in {}, ", folder.display()),
    };
    let mut copies = Vec::new();
    for folder in folders {
        copies.push((folder, open(folder).map_err(|why| format!("{}{why}", place(folder)))?));
    }
    // Where the longest log ends at its damage, or has a tail that a failover overruled, another that was damaged
    // earlier may go on.
    while let Some((_, longest)) = copies.iter().max_by_key(|(_, copy)| copy.log_end()) {
        let (end, forks) =
            (longest.log_end(), Vec::from_iter(copies.iter().map(|(_, it)| it.fork_from(longest))));
        let is_longer = copies.iter_mut().zip(forks).any(|((_, copy), fork)| {
            copy.take_up_log_after(end) || fork.is_some_and(|fork| copy.take_up_log_after(fork))
        });
        if !is_longer {
            break;
        }
    }
    // As in a failover, the log that ends latest overrules the tails of the others.
    copies.sort_by_key(|(_, copy)| Reverse(copy.log_end()));
    let (_, end) = copies.first().ok_or("no folder is named")?.1.log_end();
    let mut damage = Vec::new();
    for (folder, copy) in &copies[1..] {
        // No failover does that to a committed record. An accepted loss does.
        if overrules(&copies[0].1, copy, copy.committed()) {
            return Err(format!(
                "the copies are of different shards or histories, and {} has committed updates that the other went on \
                 without: salvage each alone",
                folder.display()
            )
            .into());
        }
        // A log hears last of all that its last records are committed.
        if overrules(&copies[0].1, copy, copy.log_end().1) {
            damage.push(format!(
                "{}the last records are left out, since the other copy went on without them. If that was after an \
                 accepted loss, they may have been acknowledged: salvage each alone",
                place(folder)
            ));
        }
    }
    // No row's bits depend on which shard has it.
    let config = ShardConfig::new(Default::default(), 1, embank_link::random());
    let manifests = Vec::from_iter(copies.iter().map(|(_, copy)| copy.manifest.clone()));
    let (mut salvager, mut last_saved) =
        (Salvager::new(config, &manifests, end).map_err(reason)?, Vec::new());
    for (_, copy) in &mut copies {
        while let Some(block) = copy.next_block()? {
            salvager.add(&block)?;
        }
        // Every log begins with a random mark, which tells a copy without a manifest from another shard's.
        let consistent_at = copy.manifest.as_ref().map_or(LogIndex(1), |it| it.consistent_at);
        last_saved.extend(copy.records(consistent_at.min(copy.log_end().1).min(end))?.into_iter().next());
    }
    while salvager.applied() < end {
        let mut offers = copies.iter_mut().map(|(_, copy)| copy.records(salvager.applied().next()));
        let Some(records) = offers.find(|it| !it.as_ref().is_ok_and(Vec::is_empty)) else { break };
        let starts = manifests.iter().flatten().map(|it| it.position);
        let until = starts.filter(|&start| start > salvager.applied()).fold(end, LogIndex::min);
        for record in records?.into_iter().take_while(|it| it.index <= until) {
            if last_saved.iter().any(|it| it.index == record.index && *it != record) {
                return Err("the copies are of different shards or histories".into());
            }
            salvager.apply(&LogEntry::decode(&record.payload)?).map_err(reason)?;
            // The latest log is asked again before another's overruled tail.
            if copies.iter().any(|(_, other)| overrules(&copies[0].1, other, record.index.next())) {
                break;
            }
        }
    }
    if manifests.iter().all(Option::is_none) && salvager.applied() == LogIndex(0) {
        let why = copies[0].1.damage()?.pop().unwrap_or("its log lacks the first entry".into());
        return Err(format!("it has no manifest, and {why}").into());
    }
    for (folder, mut copy) in copies {
        damage.extend(copy.damage()?.iter().map(|what| format!("{}{what}", place(folder))));
    }
    Ok((salvager.finish().map_err(reason)?, damage))
}

/// Whether the log of the `later` copy has gone on without the `other`'s record at `index`.
fn overrules(later: &Remains<ReadOnlyFs>, other: &Remains<ReadOnlyFs>, index: LogIndex) -> bool {
    let Some(epoch) = other.epoch_at(index) else { return false };
    later.epoch_at(index).map_or(index > later.log_end().1, |its| its != epoch)
}

fn reason(error: Malformed) -> Box<dyn AnyError> {
    if let Malformed::Content(why) = error { why.into() } else { error.into() }
}

fn open(folder: &Path) -> Result<Remains<ReadOnlyFs>, Box<dyn AnyError>> {
    let folder = folder.canonicalize()?;
    let is_orphan = folder.file_name().is_some_and(|name| name.to_string_lossy().starts_with("orphan-"));
    if !is_orphan && folder.with_file_name("identity").exists() {
        return Err("a server may be using it. Name an orphan, or a copy of this folder".into());
    }
    Ok(Remains::open(ReadOnlyFs(folder))?)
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
    let unfinished = format!("{folder}/{UNFINISHED}");
    while let Some((_, block)) = shard.next_rows(&snapshot)? {
        for row in block.rows(floats)? {
            if count == 0 {
                location.publish(&unfinished, Default::default())?;
            }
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
    location.remove(&unfinished)?;
    Ok(count)
}
