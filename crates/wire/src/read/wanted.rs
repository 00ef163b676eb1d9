//! The rows that a read asks for, in [blocks](crate::block).
//!
//! ```text
//! block  shape | usual flags | number of ids | runs | for each row with other flags those, and with a copy its version
//! ```

use bytes::Bytes;
use embank_rows::{BlockBuilder, Format, RowId, TableId, Version};
use serde::{Deserialize, Serialize};

use super::version::{era_flag, put_version, take_version};
use crate::block::{MAX_BLOCK_HEADER_BYTES, Run, Runs, RunsWriter, Shape};
use crate::columns::{self, MAX_ROWS_BYTES, ensure};
use crate::malformed::Malformed;

const WANTS_STATE: u8 = 1;
const HOLDS_COPY: u8 = 2;
const IS_KEPT: u8 = 4;
/// Four more bits of a row's flags count the rows after it that have just the usual ones.
const ONE_USUAL_ROW: u8 = 8;
const USUAL_ROWS: u8 = 15 * ONE_USUAL_ROW;

/// What a read says about one row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WantedRow {
    /// Whose row it is.
    pub table: TableId,
    /// Which row.
    pub id: RowId,
    /// The version of the host's copy. The row is then sent only if it has changed.
    pub held: Option<Version>,
    /// Whether the host needs the optimizer's state too.
    pub with_state: bool,
    /// Whether a solo cache will keep the row, so that the compact format must send it finely.
    pub is_kept: bool,
}

/// The rows that a read asks one shard for, of any tables. A clone copies no rows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WantedRows {
    /// Of all blocks.
    #[serde(with = "crate::zero_copy")]
    pub(crate) ids: Bytes,
    #[serde(with = "crate::zero_copy")]
    pub(crate) blocks: Bytes,
}

/// One block of [`WantedRows`]. One block of the answer belongs to it.
#[derive(Clone, Copy, Debug)]
pub struct WantedBlock<'a> {
    /// That of its rows, and how their values are to be encoded. A shard must check that it fits each run's table.
    pub shape: Shape,
    /// How many rows the read's earlier blocks have.
    pub place: usize,
    usual_flags: u8,
    ids: &'a [u8],
    runs: &'a [u8],
    /// Empty if every row has just the `usual_flags`.
    counts: &'a [u8],
}

impl WantedRows {
    /// The most that a block takes besides its rows, in a read or in its answer.
    pub const MAX_BLOCK_BYTES: usize = MAX_BLOCK_HEADER_BYTES + BlockBuilder::MAX_HEADER_BYTES;

    /// The most bytes that one row takes, in a read or in its answer.
    pub fn max_row_bytes(shape: Shape) -> usize {
        // A question has a table, an id, flags and a version. An answer has flags, a version and a lease.
        5 + 8 + 1 + 10 + shape.format.corrected_row_bytes(shape.dim) + shape.state_bytes()
    }

    /// The size of the columns.
    pub fn bytes(&self) -> usize {
        self.ids.len() + self.blocks.len()
    }

    /// How many rows it asks for.
    pub fn count(&self) -> usize {
        self.ids.len() / size_of::<RowId>()
    }

    /// Each block. Stops early where malformed.
    #[inline]
    pub fn blocks(&self) -> impl Iterator<Item = WantedBlock<'_>> + Clone {
        let (mut bytes, mut ids) = (&self.blocks[..], &self.ids[..]);
        std::iter::from_fn(move || {
            Some(WantedBlock {
                shape: Shape::take(&mut bytes)?,
                place: self.count() - ids.len() / 8,
                usual_flags: *bytes.split_off_first()?,
                ids: columns::take_ids(&mut bytes, &mut ids)?,
                runs: columns::take_column(&mut bytes)?,
                counts: columns::take_column(&mut bytes)?,
            })
        })
    }

    /// The runs of all blocks.
    #[inline]
    pub fn runs(&self) -> impl Iterator<Item = Run<'_>> + Clone {
        self.blocks().flat_map(|block| block.runs())
    }

    /// Whether any block is compact.
    pub fn is_compact(&self) -> bool {
        self.blocks().any(|block| block.shape.format == Format::Compact)
    }

    /// The most that the [`crate::FoundRows`] of its answer take.
    pub fn max_answer_bytes(&self) -> usize {
        let bytes = |block: WantedBlock<'_>| {
            // Only a block of many rows has directions, and they take less than its rows.
            let rows = block.count() * Self::max_row_bytes(block.shape);
            rows + Self::MAX_BLOCK_BYTES.min(2 * MAX_BLOCK_HEADER_BYTES + rows)
        };
        self.blocks().map(bytes).sum()
    }

    /// Makes sure that the answer will fit in a frame.
    pub fn check(&self) -> Result<(), Malformed> {
        ensure(self.max_answer_bytes() <= MAX_ROWS_BYTES, "the read is too large")
    }
}

impl<'a> WantedBlock<'a> {
    /// How many rows it has.
    #[inline]
    pub fn count(&self) -> usize {
        self.ids.len() / size_of::<RowId>()
    }

    /// Whose its rows are.
    #[inline]
    pub fn runs(&self) -> Runs<'a> {
        Runs::new(self.runs, self.ids, self.place)
    }

    /// Each row of all runs. Where the counts are malformed, it is asked for plainly.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = WantedRow> + Clone + use<'a> {
        let (mut runs, mut counts, usual_flags) = (self.runs(), self.counts, self.usual_flags);
        let (mut table, mut ids): (_, &[[u8; 8]]) = (TableId(0), &[]);
        let mut usual_rows = 0;
        std::iter::from_fn(
            #[inline(always)]
            move || {
                while ids.is_empty() {
                    (table, ids) = runs.next().map(|run| (run.table, run.ids.as_chunks().0))?;
                }
                let id = RowId(u64::from_le_bytes(*ids.split_off_first()?));
                let mut flags = usual_flags;
                if usual_rows > 0 {
                    usual_rows -= ONE_USUAL_ROW;
                } else if let Some(&own) = counts.split_off_first() {
                    (flags, usual_rows) = (own, own & USUAL_ROWS);
                }
                let held = if flags & HOLDS_COPY == 0 { None } else { take_version(&mut counts, flags) };
                Some(WantedRow {
                    table,
                    id,
                    held,
                    with_state: flags & WANTS_STATE != 0,
                    is_kept: flags & IS_KEPT != 0,
                })
            },
        )
    }
}

/// Collects [`WantedRows`]: begin a block, add its rows, and so on. Keep one builder for all reads, since it reuses its
/// buffers. A block that gets no rows is left out.
#[derive(Debug, Default)]
pub struct WantedRowsBuilder {
    ids: Vec<u8>,
    /// Those that are finished.
    blocks: Vec<u8>,
    shape: Shape,
    rows_in_block: usize,
    runs: RunsWriter,
    counts: Vec<u8>,
    usual_flags: u8,
    is_all_usual: bool,
    /// Where the last flags are in `counts`.
    last_flags: usize,
}

impl WantedRowsBuilder {
    /// Begins a block.
    pub fn begin_block(&mut self, shape: Shape) {
        self.end_block();
        self.shape = shape;
    }

    /// Asks for a row's values, whatever the host holds.
    #[inline]
    pub fn add_id(&mut self, table: TableId, id: RowId) {
        self.add(WantedRow { table, id, held: None, with_state: false, is_kept: false });
    }

    /// Adds a row to that block. Rows of one table that follow each other share a run.
    #[inline]
    pub fn add(&mut self, WantedRow { table, id, held, with_state, is_kept }: WantedRow) {
        self.runs.add(table);
        self.rows_in_block += 1;
        self.ids.extend_from_slice(&id.0.to_le_bytes());
        let flags = (WANTS_STATE * u8::from(with_state)) | (IS_KEPT * u8::from(is_kept));
        if self.counts.is_empty() {
            (self.usual_flags, self.is_all_usual) = (flags, true);
        }
        let is_usual = flags == self.usual_flags && held.is_none();
        self.is_all_usual &= is_usual;
        if is_usual
            && let Some(last) =
                self.counts.get_mut(self.last_flags).filter(|it| **it & USUAL_ROWS != USUAL_ROWS)
        {
            *last += ONE_USUAL_ROW;
            return;
        }
        self.last_flags = self.counts.len();
        self.counts.push(flags | held.map_or(0, |version| HOLDS_COPY | era_flag(version)));
        held.inspect(|&version| put_version(&mut self.counts, version));
    }

    /// How many rows were added, in all blocks.
    #[inline]
    pub fn rows(&self) -> usize {
        self.ids.len() / size_of::<RowId>()
    }

    /// The rows, ready to send. The builder is then empty.
    pub fn finish(&mut self) -> WantedRows {
        self.end_block();
        let (ids, blocks) = columns::freeze(&mut self.ids, &mut self.blocks);
        WantedRows { ids, blocks }
    }

    /// Adds the blocks of another read.
    pub(crate) fn copy(&mut self, rows: &WantedRows) {
        self.end_block();
        self.ids.extend_from_slice(&rows.ids);
        self.blocks.extend_from_slice(&rows.blocks);
    }

    /// Whether a block has rows and is not finished.
    #[inline]
    pub(crate) fn is_in_block(&self) -> bool {
        self.rows_in_block > 0
    }

    fn end_block(&mut self) {
        if !self.is_in_block() {
            return;
        } else if self.is_all_usual {
            self.counts.clear();
        }
        self.shape.put(&mut self.blocks);
        self.blocks.push(self.usual_flags);
        columns::put(&mut self.blocks, std::mem::take(&mut self.rows_in_block) as u64);
        columns::put_column(&mut self.blocks, self.runs.column());
        columns::put_column(&mut self.blocks, &self.counts);
        self.runs.clear();
        columns::recycle(&mut self.counts);
    }
}
