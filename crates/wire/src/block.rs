//! What the blocks of pushes, reads and answers have in common.
//!
//! A *block* holds rows of one shard that have one [`Shape`], of any tables. Its *runs* say whose they are: so many rows
//! of one table, then so many of the next. A table may have several runs, and several blocks.
//!
//! Compact rounding depends on a row's neighbours in its block. So a block never spans shards, and the order of its rows
//! must follow from the trainers' batches alone: never from routes, lanes or the ids of tables.
//!
//! All of a message's blocks lie in one buffer and all of their ids in another, and readers borrow from those.

use embank_rows::{Format, MAX_DIM, RowId, TableId, TableSpec};

use crate::columns;

/// Optimizers keep at most so many floats for each of a row's, or for a row of one.
const MAX_STATE_FACTOR: usize = 4;
/// The most that a run takes: its table, its count and flags, a learning rate and a count of steps.
pub(crate) const MAX_RUN_BYTES: usize = 5 + 5 + 4 + 5;
/// The most that a block takes before its columns: its shape, flags and count of rows, and four lengths.
pub(crate) const MAX_BLOCK_HEADER_BYTES: usize = 8 + 1 + 5 * 4;

const HAS_LR: u64 = 1;
const HAS_NEW_STEPS: u64 = 2;
const IS_GAP: u64 = 4;
const RUN_FLAG_BITS: u32 = 3;

/// What all rows of a block have in common.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Shape {
    /// How their floats are encoded.
    pub format: Format,
    /// How many values each has.
    pub dim: usize,
    /// How many floats of optimizer state each has on its shard, whether or not those travel.
    pub state_floats: usize,
}

impl Shape {
    /// That of a table's rows in `format`.
    #[inline]
    pub fn of(format: Format, spec: &TableSpec) -> Self {
        Self { format, dim: spec.dim, state_floats: spec.state_floats() }
    }

    /// Whether a table's rows have it.
    #[inline]
    pub fn fits(self, spec: &TableSpec) -> bool {
        self == Self::of(self.format, spec)
    }

    /// The size of one row's encoded optimizer state.
    #[inline]
    pub fn state_bytes(self) -> usize {
        self.format.state_bytes(self.state_floats)
    }

    pub(crate) fn put(self, out: &mut Vec<u8>) {
        columns::put(out, (self.dim as u64) << 2 | self.format as u64);
        columns::put(out, self.state_floats as u64);
    }

    #[inline]
    pub(crate) fn take(bytes: &mut &[u8]) -> Option<Self> {
        let (first, state_floats) = (columns::take(bytes)?, usize::try_from(columns::take(bytes)?).ok()?);
        let format = *[Format::F32, Format::Int8, Format::Compact].get(first as usize & 3)?;
        let dim = usize::try_from(first >> 2).ok().filter(|dim| (1..=MAX_DIM).contains(dim))?;
        (state_floats <= MAX_STATE_FACTOR * dim).then_some(Self { format, dim, state_floats })
    }
}

/// Consecutive rows of one table in a block.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Run<'a> {
    /// Whose they are.
    pub table: TableId,
    /// How many rows of the same push, read or list come before them, in all of its blocks.
    pub place: usize,
    /// In a push: the learning rate of those that name none of their own.
    pub lr: f32,
    /// In a plain push: how many of its host's steps have had gradients for the table since the host last told this shard.
    pub new_steps: u32,
    /// How many of the block's rows of floats come before them.
    pub(crate) first_row: usize,
    pub(crate) ids: &'a [u8],
}

impl<'a> Run<'a> {
    /// The rows' ids.
    #[inline]
    pub fn ids(&self) -> impl ExactSizeIterator<Item = RowId> + Clone + use<'a> {
        columns::ids(self.ids)
    }

    /// How many rows it has.
    #[inline]
    pub fn count(&self) -> usize {
        self.ids.len() / size_of::<RowId>()
    }
}

/// The runs of one block or list. It stops early where they are malformed.
#[derive(Clone, Debug, Default)]
pub struct Runs<'a> {
    column: &'a [u8],
    ids: &'a [u8],
    table: TableId,
    lr: f32,
    place: usize,
    row: usize,
}

impl<'a> Runs<'a> {
    /// For rows with these `ids`, of which the first is at `place`.
    #[inline]
    pub(crate) fn new(column: &'a [u8], ids: &'a [u8], place: usize) -> Self {
        Self { column, ids, place, ..Self::default() }
    }

    /// Once it has ended: how many rows of floats it has passed, unless it was malformed or ids are left over.
    pub(crate) fn rows_if_whole(&self) -> Option<usize> {
        (self.column.is_empty() && self.ids.is_empty()).then_some(self.row)
    }
}

impl<'a> Iterator for Runs<'a> {
    type Item = Run<'a>;

    /// Nothing is consumed of a run that is malformed.
    #[inline]
    fn next(&mut self) -> Option<Run<'a>> {
        loop {
            let mut column = self.column;
            let head = columns::take(&mut column)?;
            let step = (head >> 2) as u32 ^ (head as u32 >> 1 & 1).wrapping_neg();
            let details = if head & 1 == 0 { 1 << RUN_FLAG_BITS } else { columns::take(&mut column)? };
            let count = u32::try_from(details >> RUN_FLAG_BITS).ok()? as usize;
            if details & IS_GAP != 0 {
                (self.column, self.row) = (column, self.row + count);
                continue;
            }
            if details & HAS_LR != 0 {
                self.lr = f32::from_le_bytes(column.split_off(..4)?.try_into().ok()?);
            }
            let new_steps = if details & HAS_NEW_STEPS == 0 { 0 } else { columns::take(&mut column)? };
            let (new_steps, ids) = (new_steps.try_into().ok()?, self.ids.split_off(..count * 8)?);
            (self.column, self.table) = (column, TableId(self.table.0.wrapping_add(step)));
            let Self { table, lr, place, row, .. } = *self;
            (self.place, self.row) = (place + count, row + count);
            return Some(Run { table, place, lr, new_steps, first_row: row, ids });
        }
    }
}

/// Writes a column of runs. A run of one row, whose table's id is near the last one's, takes one byte.
#[derive(Debug, Default)]
pub(crate) struct RunsWriter {
    column: Vec<u8>,
    /// The table and the rate of the last run that was written.
    written: (TableId, f32),
    pub table: TableId,
    pub lr: f32,
    new_steps: u32,
    count: usize,
}

impl RunsWriter {
    /// Later rows are this table's.
    #[inline]
    pub fn begin(&mut self, table: TableId, lr: f32, new_steps: u32) {
        self.end_run();
        (self.table, self.lr, self.new_steps) = (table, lr, new_steps);
    }

    /// Counts so many more rows of the present table.
    #[inline]
    pub fn count(&mut self, rows: usize) {
        self.count += rows;
    }

    /// Counts a row of `table`, in a column that has no rates.
    #[inline]
    pub fn add(&mut self, table: TableId) {
        if table != self.table {
            self.begin(table, 0.0, 0);
        }
        self.count += 1;
    }

    /// Passes over so many rows of floats, which have no ids.
    pub fn gap(&mut self, rows: usize) {
        self.end_run();
        if rows > 0 {
            columns::put(&mut self.column, 1);
            columns::put(&mut self.column, (rows as u64) << RUN_FLAG_BITS | IS_GAP);
        }
    }

    /// The most that the column takes so far.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.column.len() + MAX_RUN_BYTES
    }

    /// The whole column.
    pub fn column(&mut self) -> &[u8] {
        self.end_run();
        &self.column
    }

    /// Starts another, in the same memory.
    pub fn clear(&mut self) {
        self.column.clear();
        *self = Self { column: std::mem::take(&mut self.column), ..Self::default() };
    }

    #[inline]
    fn end_run(&mut self) {
        let (count, new_steps) = (std::mem::take(&mut self.count), std::mem::take(&mut self.new_steps));
        if count == 0 && new_steps == 0 {
            return;
        }
        let (last_table, last_lr) = std::mem::replace(&mut self.written, (self.table, self.lr));
        let step = self.table.0.wrapping_sub(last_table.0).cast_signed();
        let has_lr = self.lr.to_bits() != last_lr.to_bits();
        let flags = (HAS_LR * u64::from(has_lr)) | (HAS_NEW_STEPS * u64::from(new_steps > 0));
        let has_details = count != 1 || flags != 0;
        let zigzag = (step << 1 ^ step >> 31).cast_unsigned();
        columns::put(&mut self.column, u64::from(zigzag) << 1 | u64::from(has_details));
        if has_details {
            columns::put(&mut self.column, (count as u64) << RUN_FLAG_BITS | flags);
        }
        if has_lr {
            self.column.extend_from_slice(&self.lr.to_le_bytes());
        }
        if new_steps > 0 {
            columns::put(&mut self.column, new_steps.into());
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn runs_come_back_as_they_were_written(
            runs in prop::collection::vec((prop_oneof![0..40u32, any::<u32>()], 1..4usize, 0..3u8, 0..3u32), 0..20),
        ) {
            let mut writer = RunsWriter::default();
            for &(table, count, lr, new_steps) in &runs {
                writer.begin(TableId(table), lr.into(), new_steps);
                writer.count(count);
            }
            let ids = vec![0; 8 * runs.iter().map(|run| run.1).sum::<usize>()];
            let mut reader = Runs::new(writer.column(), &ids, 0);
            let read = Vec::from_iter(reader.by_ref().map(|it| (it.table.0, it.count(), it.lr as u8, it.new_steps)));
            prop_assert_eq!((read, reader.rows_if_whole()), (runs, Some(ids.len() / 8)));
        }
    }
}
