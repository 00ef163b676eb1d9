//! Writing the rows of a push.

use embank_rows::{Basis, BlockBuilder, Precision, RowId, RowUpdate, TableId};

use super::rows::{Contents, PushedBlock, PushedRows};
use super::update::{MAX_ROW_HEADER_BYTES, PushedRow, UpdateAt};
use crate::block::{MAX_BLOCK_HEADER_BYTES, MAX_RUN_BYTES, RunsWriter, Shape};
use crate::columns::{self, MAX_ROWS_BYTES};

/// Collects [`PushedRows`]: begin a block, begin a table, add its rows, and so on. Keep one builder for all pushes,
/// since it reuses its buffers. A block or a table that gets no rows takes no room.
#[derive(Debug, Default)]
pub struct PushedRowsBuilder {
    ids: Vec<u8>,
    /// Those that are finished.
    blocks: Vec<u8>,
    shape: Shape,
    contents: Contents,
    rows_in_block: usize,
    runs: RunsWriter,
    counts: Vec<u8>,
    states: Vec<u8>,
    /// `None` between blocks.
    gradients: Option<BlockBuilder>,
}

impl PushedRowsBuilder {
    /// The most that a block takes besides its rows.
    pub const MAX_BLOCK_BYTES: usize =
        MAX_BLOCK_HEADER_BYTES + MAX_RUN_BYTES + BlockBuilder::MAX_HEADER_BYTES;

    /// The most bytes that one row can add, with a run of its own.
    pub fn max_row_bytes(shape: Shape) -> usize {
        MAX_RUN_BYTES + MAX_ROW_HEADER_BYTES + shape.format.row_bytes(shape.dim) + shape.state_bytes()
    }

    /// The most rows that are sure to fit in a push of one block.
    pub fn max_rows(shape: Shape) -> usize {
        (MAX_ROWS_BYTES - Self::MAX_BLOCK_BYTES) / Self::max_row_bytes(shape)
    }

    /// Begins a block of about so many `rows`. The compact format may predict their gradients from the `basis`, and takes
    /// as much of it as pays for that many.
    pub fn begin_block(&mut self, shape: Shape, contents: Contents, rows: usize, basis: &Basis) {
        self.end_block();
        (self.shape, self.contents) = (shape, contents);
        self.gradients = Some(BlockBuilder::new(shape.format, shape.dim, rows, basis));
    }

    /// Begins a [run](crate::Run) in that block. Its rows take four bytes less if their learning rate is `lr`.
    #[inline]
    pub fn begin_table(&mut self, table: TableId, lr: f32, new_steps: u32) {
        self.runs.begin(table, lr, new_steps);
    }

    /// Adds a row with a plain gradient, at its run's learning rate.
    pub fn add(&mut self, row: PushedRow, gradient: &[f32], noise: u64) {
        self.add_update(row, RowUpdate::plain(gradient, self.runs.lr), Precision::FINEST, noise);
    }

    /// Adds a row to that run. `precision` and `noise` are as for [`BlockBuilder::add`].
    #[inline(always)]
    pub fn add_update(
        &mut self,
        row: PushedRow,
        update: RowUpdate<'_>,
        precision: Precision,
        noise: u64,
    ) -> UpdateAt {
        let at = UpdateAt {
            table: self.runs.table,
            lr: update.lr,
            state_offset: self.states.len() as u32,
            row: self.rows_in_block as u32,
            steps: update.steps,
            has_state: !update.state.is_empty(),
            uses: update.uses,
        };
        self.gradients.as_mut().expect("a block was begun").add(update.gradient, precision, noise);
        self.add_counts(row, at);
        if at.has_state {
            self.shape.format.encode_state(update.state, &mut self.states);
        }
        at
    }

    /// Adds a `block` that was built earlier, with the rows of the tables that `is_kept`. Its floats are not encoded anew.
    pub fn copy_block(&mut self, block: PushedBlock<'_>, is_kept: impl Fn(TableId) -> bool) {
        self.end_block();
        if !block.runs().any(|run| is_kept(run.table)) {
            return;
        }
        (self.shape, self.contents) = (block.shape, block.contents);
        let (mut rows, mut floats_passed) = (block.iter(), 0);
        for run in block.runs() {
            let of_run = rows.by_ref().take(run.count());
            if !is_kept(run.table) {
                of_run.for_each(drop);
                continue;
            }
            self.runs.gap(run.first_row - floats_passed);
            self.runs.begin(run.table, run.lr, run.new_steps);
            for (row, at) in of_run {
                self.add_counts(row, at);
                let state_bytes = if at.has_state { block.shape.state_bytes() } else { 0 };
                self.states.extend_from_slice(&block.states[at.state_offset as usize..][..state_bytes]);
            }
            floats_passed = run.first_row + run.count();
        }
        self.runs.gap(block.floats().rows(block.shape.dim) - floats_passed);
        self.write_block(block.gradients);
    }

    /// How many rows were added, in all blocks.
    #[inline]
    pub fn rows(&self) -> usize {
        self.ids.len() / size_of::<RowId>()
    }

    /// The size of all blocks so far, or [a little more](BlockBuilder::bytes).
    #[inline]
    pub fn bytes(&self) -> usize {
        let open = self.gradients.as_ref().map_or(0, |gradients| {
            MAX_BLOCK_HEADER_BYTES
                + self.runs.bytes()
                + self.counts.len()
                + self.states.len()
                + gradients.bytes()
        });
        self.ids.len() + self.blocks.len() + open
    }

    /// The rows, ready to send. The builder is then empty.
    pub fn finish(&mut self) -> PushedRows {
        self.end_block();
        let (ids, blocks) = columns::freeze(&mut self.ids, &mut self.blocks);
        PushedRows { ids, blocks, verdicts: None }
    }

    #[inline(always)]
    fn add_counts(&mut self, row: PushedRow, at: UpdateAt) {
        self.ids.extend_from_slice(&row.id.0.to_le_bytes());
        at.put_counts(row, self.runs.lr, &mut self.counts);
        self.runs.count(1);
        self.rows_in_block += 1;
    }

    fn end_block(&mut self) {
        if let Some(gradients) = self.gradients.take() {
            self.write_block(&gradients.finish());
        }
    }

    fn write_block(&mut self, gradients: &[u8]) {
        let Self { shape, contents, runs, counts, states, .. } = self;
        let (shape, contents, runs) = (*shape, *contents, runs.column());
        if !runs.is_empty() {
            let block = PushedBlock { shape, contents, place: 0, ids: &[], runs, counts, states, gradients };
            block.put_columns(self.rows_in_block, &mut self.blocks);
        }
        self.rows_in_block = 0;
        self.runs.clear();
        columns::recycle(&mut self.counts);
        columns::recycle(&mut self.states);
    }
}
