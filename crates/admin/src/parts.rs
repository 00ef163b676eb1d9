//! The way out of a cluster with the optimizer's state: rows by id, or a whole table in parts that many processes write.
//!
//! ```text
//! rows-00002-of-00004.json                            the third process's index, written after its files
//! rows-00002-of-00004-00130-3fa2c1d0-0000.safetensors rows of shard 130: `ids`, `weights` and each `state.NAME`
//! ```

use embank_checkpoint::export::{IDS, INDEX, WEIGHTS, row_checksum, seal, unseal};
use embank_checkpoint::row_file::{LOAD_BYTES, OnProgress};
use embank_checkpoint::{Location, safetensors};
use embank_rows::{RowId, ShardId};
use embank_shard::RowBlock;
use embank_wire::transfer::{Pace, Progress, TableBlock, TransferReply, TransferRequest};
use embank_wire::{Cause, ClusterId, History, LogIndex, Mark, TableInfo};
use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;

use crate::state::{Rows, StateLayout};
use crate::transfers::{MAX_RELAYED_SHARDS, RemoteJob, unexpected};
use crate::{Error, Result, Transfers};

/// What the name of a tensor of state begins with.
pub(crate) const STATE: &str = "state.";
/// Format 1 had no checksum.
const FORMAT: u32 = 2;
/// Each file is put together in memory.
pub(crate) const FILE_BYTES: usize = 32 << 20;

/// What one process has written.
#[derive(Serialize, Deserialize)]
pub(crate) struct PartIndex {
    #[serde(skip_serializing)]
    format: u32,
    cluster: ClusterId,
    history: History,
    pub table: TableInfo,
    rows: u64,
    /// Each with its [`checksum_of`].
    pub files: Vec<(String, u64)>,
}

impl Transfers {
    /// Some rows of the table `name` as its shards have them, and that table. An id with no row gives a new one's values.
    pub fn read_rows(&self, name: &str, ids: &[RowId]) -> Result<(Rows, TableInfo)> {
        let (table, history) = self.open_table(name)?;
        let (salt, floats) = (table.shard_salt(), table.spec.row_floats());
        let mut by_shard = vec![Vec::new(); self.shards as usize];
        ids.iter().for_each(|&id| by_shard[id.shard(salt, self.shards).0 as usize].push(id));
        let at_once =
            (LOAD_BYTES / RowBlock::row_bytes(floats)).clamp(1, embank_wire::transfer::MAX_FETCHED_IDS);
        let blocks = self.for_each_shard("reading", MAX_RELAYED_SHARDS, |shard, _| {
            let fetch = |ids: &[RowId]| match self
                .request(shard, TransferRequest::Fetch { history, table: table.id, ids: ids.into() })?
            {
                TransferReply::Fetched(TableBlock(_, rows))
                    if rows.len() == ids.len() * RowBlock::row_bytes(floats) =>
                {
                    Ok(RowBlock::from_bytes(rows))
                }
                other => Err(unexpected(other)),
            };
            by_shard[shard.0 as usize].chunks(at_once).map(fetch).collect::<Result<Vec<_>>>()
        })?;
        let rows_of = |block| RowBlock::rows(block, floats).expect("its size was checked");
        let mut found = Vec::from_iter(blocks.iter().map(|blocks| blocks.iter().flat_map(rows_of)));
        let layout = StateLayout::new(table.spec);
        let mut rows = layout.no_rows();
        for id in ids {
            layout.split(
                found[id.shard(salt, self.shards).0 as usize].next().expect("each id has one"),
                &mut rows,
            );
        }
        Ok((rows, table))
    }

    /// Writes one `part` of the table `name`, out of so many, with its optimizer's state. Returns how many rows that has.
    pub fn export_part(&self, name: &str, location: &Location, part: (u32, u32)) -> Result<u64> {
        check_part(part)?;
        let ((table, history), index_name) = (self.open_table(name)?, index_name(part));
        let is_in_the_way = |name: &str| {
            name == index_name || name == INDEX || parts_in(name).is_some_and(|parts| parts != part.1)
        };
        if let Some(file) = location.list("")?.iter().find(|file| is_in_the_way(&file.name)) {
            return Err(taken(location, &file.name));
        }
        let [first, end] =
            [0, 1].map(|i| (u64::from(part.0 + i) * u64::from(self.shards) / u64::from(part.1)) as u32);
        let (layout, wanted) = (StateLayout::new(table.spec), [(table.id, LogIndex(0))]);
        let written =
            self.pool.run("export", (end - first) as usize, MAX_RELAYED_SHARDS, |i, on_progress| {
                let shard = ShardId(first + i as u32);
                self.with_snapshot(
                    shard,
                    history,
                    (&wanted, Mark(0)),
                    (Pace::Gentle, None),
                    |job, snapshot| {
                        let stem = file_stem(part, shard, job.id.0 as u32);
                        let mut writer =
                            ShardWriter { location, table: &table, layout: &layout, stem, files: Vec::new() };
                        let outcome =
                            writer.check(&snapshot.dropped).and_then(|()| writer.write_all(job, on_progress));
                        outcome.inspect_err(|_| {
                            writer.files.iter().for_each(|file| drop(location.remove(&file.0)))
                        })?;
                        Ok((snapshot.tables[0].rows, writer.files))
                    },
                )
            })?;
        let rows = written.iter().map(|(rows, _)| rows).sum();
        let files = written.into_iter().flat_map(|(_, files)| files).collect();
        PartIndex::new((self.id, history), table, rows, files).publish(location, &index_name).map(|()| rows)
    }

    fn open_table(&self, name: &str) -> Result<(TableInfo, History)> {
        embank_wire::Namespace::check_is_own(name)?;
        let catalog = self.open_catalog(|table| table.name == name)?;
        let table = catalog.named(name).ok_or_else(|| Cause::TableNotFound { table: name.into() })?;
        Ok((table.clone(), catalog.history))
    }
}

impl PartIndex {
    pub fn new(
        (cluster, history): (ClusterId, History),
        table: TableInfo,
        rows: u64,
        files: Vec<(String, u64)>,
    ) -> Self {
        Self { format: FORMAT, cluster, history, table, rows, files }
    }

    /// Writes it, unless its `name` is taken.
    pub fn publish(&self, location: &Location, name: &str) -> Result<()> {
        let text = seal(FORMAT, &serde_json::to_string_pretty(self).expect("an index is plain data")[2..]);
        if location.publish(name, text.into())? { Ok(()) } else { Err(taken(location, name)) }
    }

    /// The indexes of all parts, if any of the `names` in a folder is a part's index.
    pub fn read_all(location: &Location, names: &[String]) -> Result<Option<Vec<Self>>> {
        let Some(parts) = names.iter().filter_map(|name| parts_in(name)).max() else { return Ok(None) };
        let mut all = Vec::<Self>::new();
        for name in (0..parts).map(|part| index_name((part, parts))) {
            let advice = format!(
                "Each of the {parts} parts has to be exported to its end, and a salvage that has not finished must be run again"
            );
            let text = location
                .read_small(&name)
                .map_err(|it| it.reword_file_error(|why| format!("{why}. {advice}")))?;
            let index: Self = serde_json::from_slice(&text).map_err(|why| {
                location.damaged(&name, format_args!("it is not the JSON that an export writes ({why})"))
            })?;
            let index = match index.format {
                1 => index,
                _ => unseal(&text, FORMAT).map_err(|why| location.damaged(&name, why))?,
            };
            let source = |it: &Self| (it.cluster, it.history, it.table.id);
            if all.first().is_some_and(|first| source(first) != source(&index)) {
                return Err(location.damaged(&name, "it is of another table than the first part"));
            }
            all.push(index);
        }
        Ok(Some(all))
    }
}

/// It adds up over rows. Without any state it is that of an export for serving.
pub(crate) fn checksum_of(rows: &Rows) -> u64 {
    let arrays = [&rows.weights].into_iter().chain(rows.state.values()).zip(0..);
    let of_rows = arrays.flat_map(|(array, number)| {
        let each = rows.ids.iter().zip(array.chunks((array.len() / rows.ids.len().max(1)).max(1)));
        each.map(move |(&id, floats)| row_checksum(id, floats).rotate_left(number))
    });
    of_rows.fold(0, u64::wrapping_add)
}

pub(crate) fn check_part((part, parts): (u32, u32)) -> Result<()> {
    match part < parts {
        true => Ok(()),
        false => {
            Err(Error::Invalid(format!("there is no part {part} of {parts}, which are numbered from 0")))
        }
    }
}

pub(crate) fn index_name((part, parts): (u32, u32)) -> String {
    format!("rows-{part:05}-of-{parts:05}.json")
}

/// What the names of the files begin with that one `attempt` writes for a shard.
pub(crate) fn file_stem(part: (u32, u32), shard: ShardId, attempt: u32) -> String {
    format!("{}-{:05}-{attempt:08x}", index_name(part).trim_end_matches(".json"), shard.0)
}

fn taken(location: &Location, name: &str) -> Error {
    Cause::Other(format!("{location} already has {name}: export to an empty folder")).into()
}

/// How many parts there are, if `name` is that of a part's index or of one of its files.
pub(crate) fn parts_in(name: &str) -> Option<u32> {
    match Vec::from_iter(name.split(['-', '.']))[..] {
        ["rows", _, "of", parts, "json"] | ["rows", _, "of", parts, _, _, _, "safetensors"] => {
            parts.parse().ok().filter(|&parts| parts > 0)
        }
        _ => None,
    }
}

pub(crate) struct ShardWriter<'a> {
    pub location: &'a Location,
    pub table: &'a TableInfo,
    pub layout: &'a StateLayout,
    pub stem: String,
    pub files: Vec<(String, u64)>,
}

impl ShardWriter<'_> {
    fn write_all(&mut self, job: &mut RemoteJob<'_>, on_progress: OnProgress<'_>) -> Result<()> {
        let (mut rows, mut bytes, floats) = (self.layout.no_rows(), 0, self.table.spec.row_floats());
        loop {
            let chunk = job.take()?;
            self.check(&chunk.dropped)?;
            for TableBlock(_, block) in chunk.blocks {
                bytes += block.len() as u64;
                for row in RowBlock::from_bytes(block).rows(floats).map_err(unexpected)? {
                    self.layout.split(row, &mut rows);
                }
            }
            if rows.ids.len() * RowBlock::row_bytes(floats) >= if chunk.is_last { 1 } else { FILE_BYTES } {
                self.write_file(&std::mem::replace(&mut rows, self.layout.no_rows()))?;
            }
            on_progress(Progress { share: chunk.share, bytes })?;
            if chunk.is_last {
                return Ok(());
            }
        }
    }

    fn check(&self, dropped: &[embank_rows::TableId]) -> Result<()> {
        match dropped {
            [] => Ok(()),
            _ => Err(Cause::TableDropped { table: Some(self.table.name.clone()) }.into()),
        }
    }

    pub fn write_file(&mut self, rows: &Rows) -> Result<()> {
        let (name, count) =
            (format!("{}-{:04}.safetensors", self.stem, self.files.len()), rows.ids.len() as u64);
        let mut tensors = vec![
            (IDS.to_owned(), "I64", vec![count], rows.ids.as_bytes()),
            (WEIGHTS.to_owned(), "F32", vec![count, self.table.spec.dim as u64], rows.weights.as_bytes()),
        ];
        for field in &self.layout.fields {
            tensors.push((
                format!("{STATE}{}", field.name),
                "F32",
                field.shape(count),
                rows.state[field.name].as_bytes(),
            ));
        }
        // The header aligns the last one, which has to be of the widest type.
        tensors.rotate_left(1);
        let described =
            Vec::from_iter(tensors.iter().map(|(name, dtype, shape, _)| (&**name, *dtype, &shape[..])));
        let mut upload = self.location.create(&name)?;
        upload.write(safetensors::header(&described))?;
        tensors.iter().try_for_each(|(.., bytes)| upload.write(bytes.to_vec()))?;
        self.files.push((name, checksum_of(rows)));
        upload.finish()
    }
}
