//! Makes tables from rows that any number of processes send at once.
//!
//! The rows go into hidden tables, which one change of the catalog then puts in place. So an import that fails leaves the
//! cluster as it was. An imported row counts as having had one update.

mod files;
mod listing;
mod outbox;
mod part_list;
mod weights_file;

use std::collections::BTreeMap;
use std::ops::Range;

use embank_checkpoint::export::row_checksum;
use embank_rows::{RowId, ShardId, largest_magnitude};
use embank_wire::transfer::{Progress, ResumedTable, TransferRequest};
use embank_wire::{Moment, TableInfo};
use parking_lot::Mutex;
use zerocopy::IntoBytes;

pub use self::files::{ImportOptions, ImportSummary};
use self::outbox::Outbox;
pub use self::weights_file::IdSource;
use crate::staging::{Loader, Staged, name_to_be};
use crate::state::StateLayout;
use crate::{Error, Result, Transfers};

/// How many bytes of rows one thread sorts into shards at a time.
const CHUNK_BYTES: usize = 1 << 20;
/// Each thread waits for the commit of one block, which takes two disks.
const THREADS: usize = 32;

/// Rows in memory, for one of an import's tables.
#[derive(Clone, Debug)]
pub struct Matrix<'a> {
    /// The table's place in the import.
    pub table: usize,
    /// One for each row.
    pub ids: Ids<'a>,
    /// One row after another.
    pub weights: &'a [f32],
    /// The shape and the numbers of each [`crate::StateField`], or none for a fresh state.
    pub state: BTreeMap<&'a str, (Vec<u64>, &'a [f32])>,
}

/// The ids of a [`Matrix`].
#[derive(Clone, Copy, Debug)]
pub enum Ids<'a> {
    /// This one, and those that follow it.
    From(u64),
    /// These.
    Listed(&'a [RowId]),
}

/// What one process has added to each of an import's tables: how many rows, and their checksum.
pub type Receipt = Vec<(u64, u64)>;

/// One process's part in an import.
pub struct Import {
    staged: Staged,
    layouts: Vec<StateLayout>,
    outbox: Outbox,
    /// After a failure, any of its rows may be missing.
    added: Mutex<Result<Receipt>>,
}

impl Transfers {
    /// Starts to import these `tables`, whose ids do not count. That ends any earlier import under one of their names.
    pub fn begin_import(&self, tables: &[TableInfo], overwrite: bool) -> Result<Import> {
        Ok(Import::new(self, self.stage(tables, overwrite, Loader::Import)?))
    }

    /// Takes part in the import that has this [`Import::ticket`].
    pub fn join_import(&self, ticket: &str) -> Result<Import> {
        Ok(Import::new(self, self.find_staged(ticket)?))
    }

    /// Imports `tables` from this process alone, with the rows that `fill` adds. Returns how many each has.
    pub fn import_alone(
        &self,
        tables: &[TableInfo],
        overwrite: bool,
        fill: impl FnOnce(&Import) -> Result<()>,
    ) -> Result<Vec<u64>> {
        let import = self.begin_import(tables, overwrite)?;
        let receipt = fill(&import).and_then(|()| import.flush(self));
        import.finish(self, &[receipt.inspect_err(|_| drop(import.cancel(self)))?])
    }
}

impl Import {
    fn new(transfers: &Transfers, staged: Staged) -> Self {
        Self {
            layouts: staged.tables.iter().map(|table| StateLayout::new(table.spec)).collect(),
            outbox: Outbox::new(&staged.tables, transfers.shards),
            added: Mutex::new(Ok(vec![(0, 0); staged.tables.len()])),
            staged,
        }
    }

    /// What other processes join it by.
    pub fn ticket(&self) -> String {
        self.staged.ticket()
    }

    /// The name and the width of each of its tables, in the order in which they were given.
    pub fn tables(&self) -> impl Iterator<Item = (&str, usize)> {
        self.staged.tables.iter().filter_map(|table| Some((name_to_be(table)?, table.spec.dim)))
    }

    /// Sorts rows into shards, and sends the blocks that become full.
    pub fn add(&self, transfers: &Transfers, matrices: &[Matrix<'_>]) -> Result<()> {
        let mut pieces = Vec::new();
        for matrix in matrices {
            let floats = self.staged.tables[matrix.table].spec.row_floats();
            pieces.extend(chunks(self.count_rows(matrix)?, floats, CHUNK_BYTES).map(|rows| (matrix, rows)));
        }
        self.in_parallel(transfers, pieces.len(), |piece| {
            let (matrix, rows) = pieces[piece].clone();
            self.send(transfers, matrix, rows)
        })
        .map(drop)
    }

    /// Returns once all rows that this process has added are committed.
    pub fn flush(&self, transfers: &Transfers) -> Result<Receipt> {
        self.unless_failed(|| self.outbox.flush(transfers))?;
        self.added.lock().clone()
    }

    /// Checks that the shards have just the rows of all processes' `receipts`, and makes the tables appear. Returns how
    /// many rows each has. After an error the import is over.
    pub fn finish(&self, transfers: &Transfers, receipts: &[Receipt]) -> Result<Vec<u64>> {
        let rows = self.settle(transfers, receipts).inspect_err(|_| drop(self.cancel(transfers)))?;
        transfers.put_in_place(&self.staged, Loader::Import).map(|()| rows)
    }

    /// Drops its tables, unless they have appeared.
    pub fn cancel(&self, transfers: &Transfers) -> Result<()> {
        transfers.unstage(&self.staged.token).map(drop)
    }

    /// Compares the counts, and names the rows by their checksums, so that equal imports have equal moments.
    fn settle(&self, transfers: &Transfers, receipts: &[Receipt]) -> Result<Vec<u64>> {
        let ids = Vec::from_iter(self.staged.tables.iter().map(|table| table.id));
        if receipts.iter().any(|receipt| receipt.len() != ids.len()) {
            return Err(Error::Invalid("one of the receipts is of another import".into()));
        }
        self.flush(transfers)?;
        let (mut resumed, stored) = (Vec::new(), transfers.table_stats(&ids)?);
        for (place, (name, _)) in self.tables().enumerate() {
            let (rows, checksum) = receipts.iter().map(|receipt| receipt[place]).fold((0, 0), add_up);
            let found = stored[place].rows;
            if rows != found {
                return Err(Error::Invalid(match found < rows {
                    true => format!("ids must be distinct, but {rows} name only {found} rows of {name:?}"),
                    false => format!(
                        "{name:?} has {found} rows, but the receipts cover {rows}: give every process's last"
                    ),
                }));
            }
            if stored[place].overwrites > 0 {
                return Err(Error::Invalid(format!(
                    "an id of {name:?} has come twice with different rows, as from a restarted process: import it anew"
                )));
            }
            let moment = Moment(checksum).stored_as(self.staged.tables[place].spec.storage);
            resumed.push(ResumedTable { table: ids[place], moment, ..Default::default() });
        }
        for shard in (0..transfers.shards).map(ShardId) {
            let share = |it: &ResumedTable| ResumedTable {
                moment: it.moment.share(shard, transfers.shards),
                ..it.clone()
            };
            transfers.request(shard, TransferRequest::Resume(resumed.iter().map(share).collect()))?;
        }
        Ok(stored.iter().map(|it| it.rows).collect())
    }

    fn count_rows(&self, matrix: &Matrix<'_>) -> Result<u64> {
        let dim = self.staged.tables[matrix.table].spec.dim;
        let rows = matrix.weights.len() / dim;
        let ids = if let Ids::Listed(ids) = matrix.ids { ids.len() } else { rows };
        if ids * dim != matrix.weights.len() {
            return Err(Error::Invalid(format!("there are {ids} ids for {rows} rows of weights")));
        }
        let shapes = matrix.state.iter().map(|(&name, (shape, _))| (name, shape.clone())).collect();
        let checked = self.layouts[matrix.table].check(&shapes, rows as u64);
        checked.map(|()| rows as u64).map_err(|why| Error::Invalid(format!("the matrix {why}")))
    }

    /// Runs `send` for each of so many `pieces`, and returns their checksums.
    fn in_parallel(
        &self,
        transfers: &Transfers,
        pieces: usize,
        send: impl Fn(usize) -> Result<Sent> + Sync,
    ) -> Result<Vec<u64>> {
        self.unless_failed(|| {
            let checksums = transfers.pool.run("import", pieces, THREADS, |piece, on_progress| {
                let Sent { bytes, checksum } = send(piece)?;
                self.outbox.make_room(transfers)?;
                on_progress(Progress { share: 1.0, bytes }).map(|()| checksum)
            })?;
            self.outbox.send_first(transfers).map(|()| checksums)
        })
    }

    fn unless_failed<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        self.added.lock().as_ref().map_err(Clone::clone)?;
        let failed = |why: &Error| Error::Invalid(format!("this import has failed, so begin another: {why}"));
        work().inspect_err(|why| *self.added.lock() = Err(failed(why)))
    }

    fn send(&self, transfers: &Transfers, matrix: &Matrix<'_>, rows: Range<u64>) -> Result<Sent> {
        let (spec, layout) = (self.staged.tables[matrix.table].spec, &self.layouts[matrix.table]);
        let state = Vec::from_iter(layout.fields.iter().filter_map(|it| Some(matrix.state.get(it.name)?.1)));
        let (mut row, mut checksum, count) = (vec![0.0; spec.row_floats()], 0u64, rows.end - rows.start);
        spec.optimizer.reset(&mut row[spec.dim..]);
        for number in rows.map(|number| number as usize) {
            let id = match matrix.ids {
                Ids::From(first) => RowId(first.wrapping_add(number as u64)),
                Ids::Listed(ids) => ids[number],
            };
            row[..spec.dim].copy_from_slice(&matrix.weights[number * spec.dim..][..spec.dim]);
            if !largest_magnitude(&row[..spec.dim]).is_finite() {
                return Err(Error::Invalid(format!("row {id} has a weight that is not finite")));
            }
            let given = match state.is_empty() {
                true => &row[..spec.dim],
                false => layout.fill(&state, number, id, &mut row).map(|()| &row[..])?,
            };
            checksum = checksum.wrapping_add(row_checksum(id, given));
            self.outbox.add(transfers, matrix.table, id, &row)?;
        }
        if let Ok(receipt) = &mut *self.added.lock() {
            receipt[matrix.table] = add_up(receipt[matrix.table], (count, checksum));
        }
        Ok(Sent { bytes: count * row.as_bytes().len() as u64, checksum })
    }
}

struct Sent {
    bytes: u64,
    checksum: u64,
}

fn add_up(sum: (u64, u64), part: (u64, u64)) -> (u64, u64) {
    (sum.0.saturating_add(part.0), sum.1.wrapping_add(part.1))
}

/// Cuts `rows` of so many `floats` into ranges of about so many `bytes`.
fn chunks(rows: u64, floats: usize, bytes: usize) -> impl Iterator<Item = Range<u64>> {
    let step = bytes.div_ceil(8 + 4 * floats);
    (0..rows).step_by(step).map(move |start| start..rows.min(start + step as u64))
}
