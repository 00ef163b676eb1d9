//! Makes a table from weights: an export, any safetensors file, or an array in memory.
//!
//! An imported row counts as having had one update, and its optimizer starts afresh.

use std::ops::Range;

use embank_checkpoint::Location;
use embank_checkpoint::export::{ExportIndex, INDEX, delta_numbers, row_checksum};
use embank_checkpoint::row_file::LOAD_BYTES;
use embank_rows::{
    Init, Optimizer, RowId, ShardId, ShardSalt, Storage, TableId, TableSpec, Version, largest_magnitude,
};
use embank_shard::{RowBlockBuilder, RowHeader};
use embank_wire::transfer::{Progress, ResumedTable, TransferRequest};
use embank_wire::{Moment, Staleness};
use zerocopy::IntoBytes;

use crate::staging::{NewHistory, NewTable, SwapOptions};
use crate::transfers::{MAX_RELAYED_SHARDS, Transfers};
use crate::weights_file::{IdSource, WeightsFile};
use crate::{Error, Result};

/// How many bytes of weights one thread reads and sends to the shards at a time.
const CHUNK_BYTES: usize = 16 << 20;

/// The settings of an imported table. Those left out come from the export, if the source is one.
#[derive(Clone, Debug, Default)]
pub struct ImportOptions {
    /// How the table will be trained.
    pub optimizer: Option<Optimizer>,
    /// The first value of rows that are not imported; otherwise [`Init::default_for`] the table.
    pub init: Option<Init>,
    /// How the servers will keep the values; otherwise `f32`.
    pub storage: Option<Storage>,
    /// Which tensor of a file holds the weights, if it is not `weights` or the only matrix.
    pub tensor: Option<String>,
    /// Where a file's rows get their ids.
    pub ids: IdSource,
    // Off by default, since it discards a live table's rows. Turn it on to replace a table without dropping
    // it first. Gain not measured. No journal entry.
    /// Replace a live table of the same name.
    pub overwrite: bool,
}

/// Weights in memory, and the table that they are to become.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "all but the last two are the arguments of `Transfers::import_rows`")]
pub struct Matrix<'a> {
    pub name: &'a str,
    pub ids: Option<&'a [RowId]>,
    pub weights: &'a [f32],
    pub dim: usize,
    pub options: ImportOptions,
    pub staleness: Staleness,
    /// Whether it is a weight of a model that is being converted, whose workers may then give it a retention.
    pub is_converted: bool,
}

/// What an import made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub struct ImportSummary {
    /// How many rows.
    pub rows: u64,
    /// Of how many values.
    pub dim: usize,
}

impl Transfers {
    /// Makes the table `name` from the export at `url`, or from one file if `url` ends in `.safetensors`.
    pub fn import(&self, name: &str, url: &str, options: &ImportOptions) -> Result<ImportSummary> {
        let (location, exported, names) = find_files(self, url)?;
        let files: Vec<_> = names
            .into_iter()
            .map(|name| WeightsFile::open(&location, name, options))
            .collect::<Result<_>>()?;
        let dim = exported.as_ref().map_or_else(|| files[0].dim(), |exported| exported.spec.dim);
        if let Some(odd) = files.iter().find(|file| file.dim() != dim) {
            return Err(
                location.damaged(&odd.name, format_args!("its rows have {} values, not {dim}", odd.dim()))
            );
        }
        let table = new_table(name, dim, options, exported.as_ref())?;
        let chunks: Vec<_> = (files.iter().enumerate())
            .flat_map(|(number, file)| chunks(file.rows(), dim).map(move |rows| (number, rows)))
            .collect();
        let read = |chunk: usize| files[chunks[chunk].0].read(&location, chunks[chunk].1.clone());
        let check = |checksums: &[u64]| {
            for (number, part) in exported.iter().flat_map(|exported| &exported.parts).enumerate() {
                let ours = chunks.iter().zip(checksums).filter(|((file, _), _)| *file == number);
                if ours.fold(0, |sum, (_, &checksum)| checksum.wrapping_add(sum)) != part.checksum {
                    return Err(location.damaged(
                        &part.name,
                        format_args!("it is corrupt and fails its checksum in {INDEX}"),
                    ));
                }
            }
            Ok(())
        };
        Ok(self.import_chunks(&[table], options.overwrite, &vec![0; chunks.len()], read, check)?[0])
    }

    /// Makes the table `name` from rows of `dim` weights, for `ids` or else for rows 0, 1, 2 and so on.
    pub fn import_rows(
        &self,
        name: &str,
        ids: Option<&[RowId]>,
        weights: &[f32],
        dim: usize,
        options: &ImportOptions,
    ) -> Result<ImportSummary> {
        let matrix = Matrix {
            name,
            ids,
            weights,
            dim,
            options: options.clone(),
            staleness: Staleness::default(),
            is_converted: false,
        };
        Ok(self.import_matrices(&[matrix])?[0])
    }

    /// Makes a table from each matrix: all of them or none. It takes two changes of the catalog however many they are.
    pub fn import_matrices(&self, matrices: &[Matrix<'_>]) -> Result<Vec<ImportSummary>> {
        let tables = matrices.iter().map(Matrix::new_table).collect::<Result<Vec<_>>>()?;
        let chunks: Vec<_> = (matrices.iter().enumerate())
            .flat_map(|(table, it)| chunks(it.rows() as u64, it.dim).map(move |rows| (table, rows)))
            .collect();
        let read = |chunk: usize| Ok(matrices[chunks[chunk].0].read(chunks[chunk].1.clone()));
        let overwrite = matrices.iter().all(|it| it.options.overwrite);
        self.import_chunks(
            &tables,
            overwrite,
            &Vec::from_iter(chunks.iter().map(|it| it.0)),
            read,
            |_| Ok(()),
        )
    }

    /// Loads what `read` gives for each chunk into the table that `owners` names for it, and lets `check` see the
    /// chunks' checksums before the tables appear.
    fn import_chunks(
        &self,
        tables: &[NewTable<'_>],
        overwrite: bool,
        owners: &[usize],
        read: impl Fn(usize) -> Result<(Vec<RowId>, Vec<f32>)> + Sync,
        check: impl FnOnce(&[u64]) -> Result<()>,
    ) -> Result<Vec<ImportSummary>> {
        let swap = SwapOptions { overwrite, new_history: NewHistory::Never, source: None };
        self.load_tables(tables, swap, |staged| {
            let loaded =
                self.pool.run("import", owners.len(), MAX_RELAYED_SHARDS, |chunk, on_progress| {
                    let ((ids, weights), owner) = (read(chunk)?, owners[chunk]);
                    let checksum = self.send_to_shards(staged[owner], &tables[owner], &ids, &weights)?;
                    on_progress(Progress { share: 1.0, bytes: weights.as_bytes().len() as u64 })?;
                    Ok((ids.len() as u64, checksum))
                })?;
            let (counts, checksums): (Vec<u64>, Vec<u64>) = loaded.into_iter().unzip();
            check(&checksums)?;
            self.set_first_moments(staged, owners.iter().copied().zip(checksums))?;
            let mut summaries =
                Vec::from_iter(tables.iter().map(|it| ImportSummary { rows: 0, dim: it.spec.dim }));
            owners.iter().zip(counts).for_each(|(&owner, rows)| summaries[owner].rows += rows);
            for (ImportSummary { rows, .. }, stored) in summaries.iter().zip(self.table_stats(staged)?) {
                if *rows != stored.rows {
                    let why = format!("ids must be distinct, but {rows} name only {} rows", stored.rows);
                    return Err(Error::Invalid(why));
                }
            }
            Ok(summaries)
        })
    }

    /// Names the rows of the `staged` tables by their chunks' `checksums`, so that equal imports have equal moments.
    fn set_first_moments(
        &self,
        staged: &[TableId],
        checksums: impl Iterator<Item = (usize, u64)>,
    ) -> Result<()> {
        let mut tables =
            Vec::from_iter(staged.iter().map(|&table| ResumedTable { table, ..Default::default() }));
        for (owner, checksum) in checksums {
            tables[owner].moment = Moment(tables[owner].moment.0.wrapping_add(checksum));
        }
        self.request(ShardId(0), TransferRequest::Resume(tables)).map(drop)
    }

    /// Sends each row to its shard, and returns the rows' checksum.
    fn send_to_shards(
        &self,
        table: TableId,
        new: &NewTable<'_>,
        ids: &[RowId],
        weights: &[f32],
    ) -> Result<u64> {
        let (spec, salt) = (new.spec, ShardSalt::of_table(new.name));
        let mut blocks: Vec<_> = (0..self.shards).map(|_| RowBlockBuilder::default()).collect();
        let mut row = vec![0.0; spec.row_floats()];
        spec.optimizer.reset(&mut row[spec.dim..]);
        let mut checksum = 0u64;
        for (&id, values) in ids.iter().zip(weights.chunks_exact(spec.dim)) {
            if !largest_magnitude(values).is_finite() {
                return Err(Error::Invalid(format!("row {id} has a weight that is not finite")));
            }
            checksum = checksum.wrapping_add(row_checksum(id, values));
            row[..spec.dim].copy_from_slice(values);
            let shard = id.shard(salt, self.shards);
            let block = &mut blocks[shard.0 as usize];
            block.add(&RowHeader { id, version: Version(1), ..RowHeader::default() }, row.as_bytes());
            if block.bytes() >= LOAD_BYTES {
                self.load(shard, table, std::mem::take(block).finish())?;
            }
        }
        for (shard, block) in (0..).map(ShardId).zip(blocks).filter(|(_, block)| block.bytes() > 0) {
            self.load(shard, table, block.finish())?;
        }
        Ok(checksum)
    }
}

impl Matrix<'_> {
    fn new_table(&self) -> Result<NewTable<'_>> {
        let table = new_table(self.name, self.dim, &self.options, None)?;
        self.staleness.check()?;
        if self.rows() * self.dim != self.weights.len() {
            let (ids, rows) = (self.rows(), self.weights.len() / self.dim);
            return Err(Error::Invalid(format!("there are {ids} ids for {rows} rows of weights")));
        }
        Ok(NewTable { staleness: self.staleness, is_imported: !self.is_converted, ..table })
    }

    fn rows(&self) -> usize {
        self.ids.map_or(self.weights.len() / self.dim, <[_]>::len)
    }

    fn read(&self, rows: Range<u64>) -> (Vec<RowId>, Vec<f32>) {
        let (start, end) = (rows.start as usize, rows.end as usize);
        let ids = self.ids.map_or_else(|| rows.map(RowId).collect(), |ids| ids[start..end].to_vec());
        (ids, self.weights[start * self.dim..end * self.dim].to_vec())
    }
}

fn find_files(transfers: &Transfers, url: &str) -> Result<(Location, Option<ExportIndex>, Vec<String>)> {
    if url.ends_with(".safetensors") {
        let (folder, name) = url.rsplit_once('/').unwrap_or((".", url));
        return Ok((transfers.open(&format!("{folder}/"))?, None, vec![name.into()]));
    }
    let location = transfers.open(url)?;
    let advice = "An import takes the folder of a full export, or a file whose name ends in .safetensors";
    let exported = ExportIndex::read(&location, INDEX)
        .map_err(|error| error.reword_file_error(|why| format!("{why}. {advice}")))?;
    if !delta_numbers(&location)?.is_empty() {
        tracing::warn!(
            "the deltas in {location} are not imported, so the rows are as old as its full export"
        );
    }
    let names = exported.parts.iter().map(|part| part.name.clone()).collect();
    Ok((location, Some(exported), names))
}

fn new_table<'a>(
    name: &'a str,
    dim: usize,
    options: &ImportOptions,
    exported: Option<&ExportIndex>,
) -> Result<NewTable<'a>> {
    let saved = exported.map(|exported| exported.spec);
    let optimizer = options.optimizer.or(saved.map(|spec| spec.optimizer));
    let optimizer = optimizer.ok_or_else(|| {
        Error::Invalid("name an optimizer: the weights do not say how they are trained".into())
    })?;
    let spec = TableSpec {
        dim,
        optimizer,
        init: options.init.or(saved.map(|spec| spec.init)).unwrap_or_else(|| Init::default_for(name)),
        storage: options.storage.or(saved.map(|spec| spec.storage)).unwrap_or_default(),
    };
    spec.check()?;
    embank_wire::TableInfo::check_name(name)?;
    Ok(NewTable {
        retention: Default::default(),
        is_imported: true,
        name,
        spec,
        staleness: exported.map_or_else(Staleness::default, |exported| exported.staleness),
    })
}

fn chunks(rows: u64, dim: usize) -> impl Iterator<Item = Range<u64>> {
    let step = CHUNK_BYTES / (8 + 4 * dim);
    (0..rows).step_by(step).map(move |start| start..rows.min(start + step as u64))
}
