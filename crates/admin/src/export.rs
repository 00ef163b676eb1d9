//! Writes a live table as safetensors.

use embank_checkpoint::export_index::{ExportIndex, ExportPart, IDS, INDEX, WEIGHTS, row_checksum};
use embank_checkpoint::row_file::OnProgress;
use embank_checkpoint::safetensors;
use embank_checkpoint::{Location, Upload};
use embank_rows::ShardId;
use embank_shard::{BlockRow, RowBlock};
use embank_wire::transfer::Progress;
use embank_wire::{Cause, LogIndex, TableInfo};

use crate::Result;
use crate::transfers::{MAX_RELAYED_SHARDS, RemoteJob, Transfers, unexpected};

/// A part's ids wait in memory while its weights stream out, so its rows are bounded as well as its size.
const MAX_PART_ROWS: u64 = 1 << 22;
const MAX_PART_BYTES: u64 = 1 << 30;
const WRITE_BYTES: usize = 1 << 20;

impl Transfers {
    /// Writes the ids and weights of the table called `name` to an empty `location`, while training goes on.
    ///
    /// As in a checkpoint, each shard's rows are those of one log position.
    pub fn export(&self, name: &str, location: &Location) -> Result<ExportIndex> {
        let catalog = self.catalog()?;
        let table = catalog.named(name).ok_or_else(|| Cause::TableNotFound { table: name.into() })?;
        let is_ours =
            |name: &str| name == INDEX || name.starts_with("part-") && name.ends_with(".safetensors");
        if let Some(file) = location.list("")?.iter().find(|file| is_ours(&file.name)) {
            return Err(Cause::Other(format!(
                "{location} already has {}: export to an empty folder",
                file.name
            ))
            .into());
        }
        let run: u32 = rand::random();
        let discard = |prefix: &str| {
            let files = location.list("").unwrap_or_default();
            files
                .iter()
                .filter(|file| file.name.starts_with(prefix))
                .for_each(|file| drop(location.remove(&file.name)));
        };
        let shards = self.for_each_shard("export", MAX_RELAYED_SHARDS, |shard, on_progress| {
            self.with_snapshot(shard, catalog.history, &[(table.id, LogIndex(0))], |job, snapshot_info| {
                let shard = ShardExport {
                    location,
                    table,
                    prefix: prefix(run, Some(shard)),
                    rows: snapshot_info.tables[0].rows,
                };
                shard.write(job, on_progress).inspect_err(|_| discard(&shard.prefix))
            })
        });
        let parts = shards.inspect_err(|_| discard(&prefix(run, None)))?.concat();
        let rows = parts.iter().map(|part| part.rows).sum();
        let exported =
            ExportIndex { table: name.into(), spec: table.spec, staleness: table.staleness, rows, parts };
        if !location
            .publish(INDEX, serde_json::to_vec_pretty(&exported).expect("an index is plain data").into())?
        {
            discard(&prefix(run, None));
            return Err(Cause::Conflict(format!("another export to {location} finished first")).into());
        }
        Ok(exported)
    }
}

fn prefix(run: u32, shard: Option<ShardId>) -> String {
    format!("part-{run:08x}-{}", shard.map(|shard| format!("{:05}-", shard.0)).unwrap_or_default())
}

struct ShardExport<'a> {
    location: &'a Location,
    table: &'a TableInfo,
    prefix: String,
    rows: u64,
}

impl ShardExport<'_> {
    /// The snapshot says beforehand how many rows it has, so each part's header can go out first.
    fn write(&self, job: &mut RemoteJob<'_>, on_progress: OnProgress<'_>) -> Result<Vec<ExportPart>> {
        let dim = self.table.spec.dim as u64;
        let row_bytes = 8 + 4 * dim;
        let part_rows = MAX_PART_ROWS.min(MAX_PART_BYTES / row_bytes);
        let (mut parts, mut open, mut written) = (Vec::new(), None::<PartWriter>, 0);
        loop {
            let chunk = job.take()?;
            for (_, block) in chunk.blocks {
                for row in
                    RowBlock::from_bytes(block).rows(self.table.spec.row_floats()).map_err(unexpected)?
                {
                    let part = match &mut open {
                        Some(part) => part,
                        None => {
                            let name = format!("{}{:04}.safetensors", self.prefix, parts.len());
                            let rows = part_rows.min(self.rows.saturating_sub(written));
                            open.insert(PartWriter::create(self.location, name, rows, dim)?)
                        }
                    };
                    part.add(row)?;
                    written += 1;
                    parts.extend(open.take_if(|part| part.is_full()).map(PartWriter::finish).transpose()?);
                }
            }
            on_progress(Progress { share: chunk.share, bytes: written * row_bytes })?;
            if chunk.is_last {
                return if written == self.rows {
                    Ok(parts)
                } else {
                    Err(unexpected((written, "rows of", self.rows)))
                };
            }
        }
    }
}

struct PartWriter {
    upload: Upload,
    part: ExportPart,
    weight_bytes: usize,
    weights: Vec<u8>,
    ids: Vec<u8>,
}

impl PartWriter {
    fn create(location: &Location, name: String, rows: u64, dim: u64) -> Result<Self> {
        let mut upload = location.create(&name)?;
        upload.write(safetensors::header(&[(WEIGHTS, "F32", &[rows, dim]), (IDS, "I64", &[rows])]))?;
        let part = ExportPart { name, rows, checksum: 0 };
        Ok(Self { upload, part, weight_bytes: 4 * dim as usize, weights: Vec::new(), ids: Vec::new() })
    }

    fn add(&mut self, row: BlockRow<'_>) -> Result<()> {
        let (id, weights) = (row.header.id.0, &row.floats[..self.weight_bytes]);
        self.part.checksum = self.part.checksum.wrapping_add(row_checksum(id, weights));
        self.ids.extend_from_slice(&id.to_le_bytes());
        self.weights.extend_from_slice(weights);
        if self.weights.len() >= WRITE_BYTES {
            let next = Vec::with_capacity(self.weights.len());
            self.upload.write(std::mem::replace(&mut self.weights, next))?;
        }
        Ok(())
    }

    fn is_full(&self) -> bool {
        self.ids.len() as u64 == 8 * self.part.rows
    }

    fn finish(mut self) -> Result<ExportPart> {
        self.upload.write(self.weights)?;
        self.upload.write(self.ids)?;
        self.upload.finish().map(|()| self.part)
    }
}
