//! A row file: one shard's part of one checkpoint.
//!
//! ```text
//! "embank rows 1\n" | block | block | ...        block = length: u32 | table: u32 | checksum: u32 | rows
//! ```
//!
//! A file of changes begins with blocks that hold only the ids of removed rows, which void the copies of those rows in
//! all earlier files. Such a block has the bit [`REMOVED`] set in its table.
//!
//! Each checksum covers the one before, and the manifest has the last and the file's length. So nothing can
//! be altered, lost or swapped unnoticed, and no row is used before it has been checked.

use std::collections::{BTreeMap, HashSet};
use std::sync::mpsc::{channel, sync_channel};

use bytes::Bytes;
use embank_rows::{RowId, ShardId, TableId};
use embank_shard::{RowBlock, RowBlockBuilder};
use embank_wire::transfer::{Progress, RestorePlan, RowChunk, RowFile};
use embank_wire::{MAX_ROWS_BYTES, frame};
use parking_lot::Mutex;
use zerocopy::little_endian::U32;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::location::{Download, Location};
use crate::{Error, Result};

const MAGIC: &[u8] = b"embank rows 1\n";
/// Earlier releases put all the candidates that a round admitted in one block, and their rounds had this many bytes.
const MAX_REMOVED_BYTES: usize = 32 << 20;

const REMOVED: u32 = TableId::MAX.0 + 1;

/// The size of the log entries that a restore or an import makes.
pub const LOAD_BYTES: usize = 1 << 20;

/// A load waits for two disks, so several must be on their way to keep those busy. Each takes some megabytes on both holders.
const LOADS_IN_FLIGHT: usize = 3;

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct BlockHeader {
    length: U32,
    table: U32,
    checksum: U32,
}

/// Hears how far some work has come, and may stop it with an error.
pub type OnProgress<'a> = &'a dyn Fn(Progress) -> Result<()>;

/// Writes all that `take` gives to a new file. Also returns the tables that were dropped before their rows were all there.
pub fn write(
    location: &Location,
    name: &str,
    most_bytes: u64,
    mut take: impl FnMut() -> Result<RowChunk>,
    on_progress: OnProgress<'_>,
) -> Result<(RowFile, Vec<TableId>)> {
    let mut upload = location.create_large(name, most_bytes)?;
    upload.write(MAGIC)?;
    let mut file = RowFile { name: name.into(), bytes: MAGIC.len() as u64, checksum: 0 };
    let mut incomplete = Vec::new();
    loop {
        let RowChunk { blocks, share, is_last, removed, dropped } = take()?;
        incomplete.extend(dropped);
        let removed =
            removed.iter().map(|(table, ids)| (TableId(table.0 | REMOVED), ids.as_bytes().to_vec().into()));
        for (table, rows) in removed.chain(blocks.into_iter().map(|it| (it.0, it.1))) {
            file.checksum = chain(file.checksum, table, &rows);
            file.bytes += (size_of::<BlockHeader>() + rows.len()) as u64;
            let length = (rows.len() as u32).into();
            let header = BlockHeader { length, table: table.0.into(), checksum: file.checksum.into() };
            upload.write(header.as_bytes().to_vec())?;
            upload.write(rows)?;
        }
        on_progress(Progress { share, bytes: file.bytes })?;
        if is_last {
            return upload.finish().map(|()| (file, incomplete));
        }
    }
}

/// The ids that later files have removed. A set of them takes far less memory than the rows that they void.
pub type Removed = HashSet<(TableId, RowId)>;

/// Hands each block of rows in `files` to `visit`, once it has passed its checks. The newest file comes first.
pub fn read(
    location: &Location,
    files: &[RowFile],
    mut visit: impl FnMut(&RowFile, TableId, RowBlock, &Removed) -> Result<()>,
    on_progress: OnProgress<'_>,
) -> Result<()> {
    let total: f32 = files.iter().map(|file| file.bytes as f32).sum();
    let (mut bytes_before, mut removed) = (0, Removed::new());
    for file in files.iter().rev() {
        let (mut reader, mut removed_here) = (Reader::open(location, file)?, Vec::new());
        while let Some((table, rows)) = reader.next_block()? {
            if table.0 & REMOVED == 0 {
                visit(file, table, RowBlock::from_bytes(rows), &removed)?;
            } else {
                let ids = rows.as_chunks().0.iter().map(|&id| RowId(u64::from_le_bytes(id)));
                removed_here.extend(ids.map(|id| (TableId(table.0 & !REMOVED), id)));
            }
            let bytes = bytes_before + reader.offset();
            on_progress(Progress { share: bytes as f32 / total, bytes })?;
        }
        bytes_before += file.bytes;
        removed.extend(removed_here);
    }
    Ok(())
}

/// One block of a row file.
pub enum Block {
    /// Rows: whole ones in a checkpoint, and only weights in a version.
    Rows(Bytes),
    /// Ids whose rows in all earlier files are void.
    Removed(Vec<RowId>),
}

/// Hands each block of one `file` to `visit`. Only at the end is it sure that they were those of the file that is meant.
pub fn read_blocks(
    location: &Location,
    file: &RowFile,
    mut visit: impl FnMut(TableId, Block) -> Result<()>,
) -> Result<()> {
    let mut reader = Reader::open(location, file)?;
    while let Some((table, bytes)) = reader.next_block()? {
        let ids = || bytes.as_chunks().0.iter().map(|&id| RowId(u64::from_le_bytes(id))).collect();
        let block = if table.0 & REMOVED == 0 { Block::Rows(bytes.clone()) } else { Block::Removed(ids()) };
        visit(TableId(table.0 & !REMOVED), block)?;
    }
    Ok(())
}

/// Checks every byte of `files`. Unlike [`read`] it keeps no removed ids, for which a server has set no memory aside.
pub fn verify(location: &Location, files: &[RowFile], on_progress: OnProgress<'_>) -> Result<()> {
    let (total, mut bytes_before) = (files.iter().map(|file| file.bytes as f32).sum::<f32>(), 0);
    for file in files {
        let mut reader = Reader::open(location, file)?;
        while reader.next_block()?.is_some() {
            let bytes = bytes_before + reader.offset();
            on_progress(Progress { share: bytes as f32 / total, bytes })?;
        }
        bytes_before += file.bytes;
    }
    Ok(())
}

/// Commits a block of a table's rows on one shard.
pub type Load<'a> = &'a (dyn Fn(TableId, RowBlock) -> Result<()> + Sync);
/// Says how many rows of a table that shard has.
pub type Count<'a> = &'a dyn Fn(TableId) -> Result<u64>;

/// Passes the rows in the plan's files that belong to `shard`, and were not removed later, to `load`, from several threads.
///
/// A file is begun only once all newer ones are loaded, since of two copies of one version the first stays.
///
/// No manifest says how many rows have `min_updates`. So those are counted here, and compared with the shard's `count`.
pub fn restore(
    location: &Location,
    plan: &RestorePlan,
    shard: ShardId,
    (load, count): (Load<'_>, Count<'_>),
    on_progress: OnProgress<'_>,
) -> Result<()> {
    check_plan(plan)?;
    let (queue, queued) = sync_channel(1);
    let (queued, failure) = (Mutex::new(queued), Mutex::new(None));
    // Each block on its way holds a sender, so the receiver can tell when there are none.
    let (mut last_file, mut in_flight) = (String::new(), channel::<()>());
    // Each table's rows from this file, and the most from any. One file has no row twice, but two may.
    let mut given = BTreeMap::<TableId, (u64, u64)>::new();
    let visit = |file: &RowFile, table, block: RowBlock, removed: &Removed| {
        if file.name != last_file {
            given.values_mut().for_each(|(from_file, _)| *from_file = 0);
            let all_loaded = std::mem::replace(&mut in_flight, channel()).1;
            (last_file, _) = (file.name.clone(), all_loaded.recv());
        }
        let Some(table) = plan.tables.iter().find(|restored| restored.from == table) else { return Ok(()) };
        let rows = block.rows(table.floats as usize).map_err(|why| location.damaged(&file.name, why))?;
        let ours = rows.filter(|row| {
            let id = row.header.id;
            id.shard(table.salt, plan.shards) == shard
                && { row.header.version }.age() >= plan.min_updates
                && !removed.contains(&(table.from, id))
        });
        let lag_ms = plan.lags.get(&file.name).map_or(0, |lags| lags.of(table.from));
        let (passed, (from_file, most)) = (ours.clone().count(), given.entry(table.to).or_default());
        *from_file += passed as u64;
        *most = (*most).max(*from_file);
        let block = match passed * RowBlock::row_bytes(table.floats as usize) {
            0 => return Ok(()),
            _ if let Some(spec) = &table.anew => as_imported(ours, spec),
            bytes if bytes == block.bytes() && lag_ms == 0 && !table.resets_ages => block.clone(),
            bytes => {
                let mut part = RowBlockBuilder::new(bytes);
                ours.for_each(|row| part.add(row.header, row.floats));
                match table.resets_ages {
                    true => part.reset_stamps(table.floats as usize),
                    false => part.advance_stamps(table.floats as usize, lag_ms),
                }
                part.finish()
            }
        };
        queue
            .send(Some((table.to, block, in_flight.0.clone())))
            .expect("the queue's other end outlives the reading");
        failure.lock().clone().map_or(Ok(()), Err)
    };
    let next = || queued.lock().recv();
    let outcome = std::thread::scope(|scope| {
        for _ in 0..LOADS_IN_FLIGHT {
            scope.spawn(|| {
                while let Ok(Some((table, block, _in_flight))) = next() {
                    if failure.lock().is_none()
                        && let Err(error) = load(table, block)
                    {
                        failure.lock().get_or_insert(error);
                    }
                }
            });
        }
        let outcome = read(location, &plan.files, visit, on_progress);
        (0..LOADS_IN_FLIGHT).for_each(|_| drop(queue.send(None)));
        outcome
    });
    outcome.and(failure.into_inner().map_or(Ok(()), Err))?;
    if plan.min_updates > 1 {
        for (table, (_, least)) in given {
            let found = count(table)?;
            if found < least {
                let why = format!("shard {shard} has {found} rows of a table, but was given {least} or more");
                return Err(embank_wire::Cause::Internal(why).into());
            }
        }
    }
    Ok(())
}

/// A plan comes from a caller.
fn check_plan(plan: &RestorePlan) -> Result<()> {
    let fits = |table: &embank_wire::transfer::RestoredTable| {
        table.anew.is_none_or(|spec| spec.check().is_ok() && spec.dim <= table.floats as usize)
    };
    match plan.shards > 0 && plan.tables.iter().all(fits) {
        true => Ok(()),
        false => Err(Error::Invalid("the restore's plan is impossible".into())),
    }
}

/// The values of these `rows` with the first state of a table's optimizer, and no past.
fn as_imported<'a>(
    rows: impl Iterator<Item = embank_shard::BlockRow<'a>>,
    spec: &embank_rows::TableSpec,
) -> RowBlock {
    let (mut floats, mut block) = (vec![0.0f32; spec.row_floats()], RowBlockBuilder::default());
    spec.optimizer.reset(&mut floats[spec.dim..]);
    for row in rows {
        let values = floats[..spec.dim].as_mut_bytes();
        values.copy_from_slice(&row.floats[..values.len()]);
        let header = embank_shard::RowHeader {
            id: row.header.id,
            version: embank_rows::Version(1),
            // Without a stamp, an older copy in an earlier file would count as an import's second row for the id.
            changed_at: embank_wire::LogIndex(embank_shard::RowHeader::STAMP),
            ..Default::default()
        };
        block.add(&header, floats.as_bytes());
    }
    block.finish()
}

struct Reader<'a> {
    location: &'a Location,
    file: &'a RowFile,
    download: Download<'a>,
    checksum: u32,
}

impl<'a> Reader<'a> {
    fn open(location: &'a Location, file: &'a RowFile) -> Result<Self> {
        check_size(location, file, location.size(&file.name)?)?;
        let mut download = location.download(&file.name, 0..file.bytes);
        if download.take(MAGIC.len())? != MAGIC {
            return Err(location.damaged(&file.name, "it does not start as a row file does"));
        }
        Ok(Self { location, file, download, checksum: 0 })
    }

    fn offset(&self) -> u64 {
        self.file.bytes - self.download.bytes_left()
    }

    fn next_block(&mut self) -> Result<Option<(TableId, Bytes)>> {
        let (location, name, offset) = (self.location, &self.file.name, self.offset());
        let corrupt = || {
            location
                .damaged(name, format_args!("it is corrupt: the block at byte {offset} fails its checksum"))
        };
        if offset == self.file.bytes {
            return match self.checksum == self.file.checksum {
                true => Ok(None),
                false => Err(location.damaged(name, "its checksum is not the one in the manifest")),
            };
        }
        let header = self.download.take(size_of::<BlockHeader>())?;
        let header = BlockHeader::read_from_bytes(&header).map_err(|_| corrupt())?;
        let max_bytes = if header.table.get() & REMOVED == 0 { MAX_ROWS_BYTES } else { MAX_REMOVED_BYTES };
        if u64::from(header.length.get()) > self.download.bytes_left().min(max_bytes as u64) {
            return Err(corrupt());
        }
        let (table, rows) = (TableId(header.table.get()), self.download.take(header.length.get() as usize)?);
        self.checksum = chain(self.checksum, table, &rows);
        if self.checksum == header.checksum.get() { Ok(Some((table, rows))) } else { Err(corrupt()) }
    }
}

/// Refuses a file that was `found` to have another length than its manifest says.
pub fn check_size(location: &Location, file: &RowFile, found: u64) -> Result<(), Error> {
    let fault = if found < file.bytes { "truncated" } else { "too long" };
    match found == file.bytes {
        true => Ok(()),
        false => Err(location
            .damaged(&file.name, format_args!("it is {fault}, with {found} bytes for {}", file.bytes))),
    }
}

fn chain(previous: u32, table: TableId, rows: &[u8]) -> u32 {
    frame::checksum([previous, table.0, frame::checksum(rows)].as_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_with_all_the_ids_that_a_full_round_removed_is_read_back() {
        let folder = tempfile::tempdir().unwrap();
        let location = Location::open(folder.path().to_str().unwrap()).unwrap();
        let removed = || vec![(TableId(1), vec![RowId(7); MAX_REMOVED_BYTES / size_of::<RowId>()])];
        let take = || Ok(RowChunk { removed: removed(), is_last: true, ..RowChunk::default() });
        let (file, _) = write(&location, "changes.rows", 0, take, &|_| Ok(())).unwrap();
        assert_eq!(verify(&location, &[file], &|_| Ok(())), Ok(()));
    }
}
