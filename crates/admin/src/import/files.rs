//! Imports one safetensors file, or a folder of them: an export, the parts that [`crate::parts`] wrote, or anybody's.

use embank_checkpoint::Location;
use embank_rows::{Init, Optimizer, Storage, TableId, TableSpec};
use embank_wire::TableInfo;

use super::listing::{Listing, is_safetensors};
use super::part_list::spell_out;
use super::weights_file::{IdSource, WeightsFile};
use super::{Ids, Import, Matrix, chunks};
use crate::parts::checksum_of;
use crate::{Error, Result, Transfers};

/// How many bytes one thread reads at a time. Each read is a request to S3.
const READ_BYTES: usize = 4 << 20;

/// The settings of a table that is imported from files. Those left out come from the files, if embank wrote them.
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
    /// The files to read from a folder that has no index, in order. A name may have ranges such as `{0..63}`.
    pub parts: Option<Vec<String>>,
    /// Where a file's rows get their ids.
    pub ids: IdSource,
    // Off by default, since training goes on worse without the state. Turn it on to change the kind of optimizer.
    // Journal: journal/design/moving-in-and-out.md.
    /// Leave out the optimizer's state that the files have.
    pub no_state: bool,
    // Off by default, since it discards a live table's rows. Turn it on to replace a table without dropping
    // it first. Gain not measured. No journal entry.
    /// Replace a live table of the same name.
    pub overwrite: bool,
}

/// What an import made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub struct ImportSummary {
    /// How many rows.
    pub rows: u64,
    /// How many values a row has.
    pub dim: usize,
}

impl ImportOptions {
    /// The table `name` with these settings, and for the rest those of the one that was `exported`, or the defaults.
    pub fn table(&self, name: &str, dim: usize, exported: Option<&TableInfo>) -> Result<TableInfo> {
        let optimizer = self.optimizer.or(exported.map(|it| it.spec.optimizer)).ok_or_else(|| {
            Error::Invalid("name an optimizer: the weights do not say how they are trained".into())
        })?;
        let init = self.init.or(exported.map(|it| it.spec.init)).unwrap_or_else(|| Init::default_for(name));
        let (staleness, retention) = exported.map(|it| (it.staleness, it.retention)).unwrap_or_default();
        let storage = self.storage.or(exported.map(|it| it.spec.storage)).unwrap_or_default();
        let table = TableInfo::new(TableId(0), name.into(), TableSpec { dim, optimizer, init, storage });
        Ok(TableInfo {
            staleness,
            retention,
            is_imported: true,
            padding: exported.and_then(|it| it.padding),
            num_embeddings: exported.and_then(|it| it.num_embeddings),
            ..table
        })
    }
}

impl Transfers {
    /// Makes the table `name` from the file or the folder at `url`.
    pub fn import(&self, name: &str, url: &str, options: &ImportOptions) -> Result<ImportSummary> {
        let source = Source::open(self, url, options)?;
        let table = options.table(name, source.dim(), source.exported.as_ref())?;
        let rows =
            self.import_alone(&[table], options.overwrite, |import| source.send(self, import, 0, (0, 1)))?;
        Ok(ImportSummary { rows: rows[0], dim: source.dim() })
    }
}

impl Import {
    /// Adds one `part`, out of so many, of the rows at `url` to the table at some place.
    pub fn add_files(
        &self,
        transfers: &Transfers,
        table: usize,
        url: &str,
        options: &ImportOptions,
        part: (u32, u32),
    ) -> Result<()> {
        crate::parts::check_part(part)?;
        Source::open(transfers, url, options)?.send(transfers, self, table, part)
    }
}

struct Source {
    location: Location,
    exported: Option<TableInfo>,
    files: Vec<WeightsFile>,
    /// A checksum for each file, if the files have an index.
    checksums: Vec<u64>,
}

impl Source {
    fn open(transfers: &Transfers, url: &str, options: &ImportOptions) -> Result<Self> {
        let (location, Listing { exported, names, checksums }) = match &options.parts {
            Some(parts) => (transfers.open(url)?, Listing::of_names(spell_out(parts)?)),
            None if is_safetensors(url) => {
                let (folder, name) = url.rsplit_once('/').unwrap_or((".", url));
                (transfers.open(&format!("{folder}/"))?, Listing::of_names(vec![name.into()]))
            }
            None => {
                let location = transfers.open(url)?;
                let listing = Listing::of_index(&location, options.tensor.as_deref())?;
                (location, listing)
            }
        };
        let open = |i: usize| WeightsFile::open(&location, names[i].clone(), options);
        let files = transfers.pool.run("opening", names.len(), super::THREADS, |i, _| open(i))?;
        if let Some(other) = files.iter().find(|file| file.tensor != files[0].tensor) {
            return Err(Error::Invalid(format!(
                "{} has the matrix {:?} and {} has {:?}, so they are not parts of one table: import one file by its \
                 name, or give --tensor",
                files[0].name, files[0].tensor, other.name, other.tensor
            )));
        }
        if let Some(placed) = files.iter().find(|file| file.first_row.is_some())
            && let Some(other) = files.iter().find(|file| file.first_row.is_none() && !file.has_ids())
        {
            return Err(Error::Invalid(format!(
                "the header of {} says where its rows begin, and that of {} does not, so they are not parts of one table",
                placed.name, other.name
            )));
        }
        if let Some(bare) = files.iter().find(|file| !file.has_ids() && file.first_row.is_none())
            && files.len() > 1
            && !matches!(options.ids, IdSource::Positions)
        {
            return Err(Error::Invalid(format!(
                "{} has no ids. To number the rows 0, 1, 2 and so on through the files {:?} to {:?}, give --no-ids \
                 (ids=False in Python)",
                bare.name,
                names[0],
                names[names.len() - 1]
            )));
        }
        Ok(Self { location, exported, files, checksums })
    }

    fn dim(&self) -> usize {
        self.exported.as_ref().map_or_else(|| self.files[0].dim(), |table| table.spec.dim)
    }

    fn send(&self, transfers: &Transfers, import: &Import, table: usize, part: (u32, u32)) -> Result<()> {
        let (spec, mut pieces, mut first_id) = (import.staged.tables[table].spec, Vec::new(), 0);
        for (number, file) in self.files.iter().enumerate() {
            if file.dim() != spec.dim {
                let why = format!("its rows have {} values, not {}", file.dim(), spec.dim);
                return Err(self.location.damaged(&file.name, why));
            } else if file.state_shapes().is_empty() != self.files[0].state_shapes().is_empty() {
                let (one, other) = (&self.files[0].name, &file.name);
                return Err(Error::Invalid(format!(
                    "of {one} and {other}, only one has the optimizer's state"
                )));
            }
            import.layouts[table].check(&file.state_shapes(), file.rows()).map_err(|why| {
                let advice = "To start the optimizer afresh, give --no-state (state=False in Python)";
                Error::Invalid(format!("{} {why}. {advice}", file.name))
            })?;
            first_id = file.first_row.unwrap_or(first_id);
            pieces.extend(
                chunks(file.rows(), spec.row_floats(), READ_BYTES).map(|rows| (number, first_id, rows)),
            );
            first_id += file.rows();
        }
        // Whoever checks a file has to read all of it.
        let is_ours = |turn: usize| turn % part.1 as usize == part.0 as usize;
        let mut turns = 0..;
        pieces.retain(|piece| is_ours(turns.next().filter(|_| self.checksums.is_empty()).unwrap_or(piece.0)));

        let found = import.in_parallel(transfers, pieces.len(), |piece| {
            let (number, first_id, range) = pieces[piece].clone();
            let (file, count) = (&self.files[number], range.end - range.start);
            let rows = file.read(&self.location, first_id, range)?;
            let state =
                file.state_shapes().into_keys().map(|name| (name, (Vec::new(), &rows.state[name][..])));
            let matrix =
                Matrix { table, ids: Ids::Listed(&rows.ids), weights: &rows.weights, state: state.collect() };
            let sent = import.send(transfers, &matrix, 0..count)?;
            Ok(super::Sent {
                checksum: if self.checksums.is_empty() { 0 } else { checksum_of(&rows) },
                ..sent
            })
        })?;
        let mut sums = vec![0u64; self.files.len()];
        pieces.iter().zip(found).for_each(|(piece, found)| sums[piece.0] = found.wrapping_add(sums[piece.0]));
        import.unless_failed(|| {
            match (0..self.checksums.len()).find(|&i| is_ours(i) && sums[i] != self.checksums[i]) {
                Some(i) => Err(self
                    .location
                    .damaged(&self.files[i].name, "it is corrupt and fails its checksum in the index")),
                None => Ok(()),
            }
        })
    }
}
