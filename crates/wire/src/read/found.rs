//! The rows of an answer: one block for each of the read's, in the same order and without ids or tables.
//!
//! ```text
//! block  for each row its kind and flags, its lease if it is due later, its version and its state | values
//! ```

use bytes::Bytes;
use embank_rows::{Block, Init, Precision, RowId, Version};
use serde::{Deserialize, Serialize};

use super::values::{FoundValues, ValuesBuilder, ValuesReader};
use super::version::{era_flag, put_version, take_version};
use super::wanted::{WantedBlock, WantedRows};
use crate::block::Shape;
use crate::columns;

/// What a host of a job may do with a row, from the step for which it has read it. The default allows nothing beyond
/// that step, and is all that a plain read gets for a stored row.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RowLease {
    /// The row is due so many steps later. Until then the host only adds up its gradients.
    pub due_in: u16,
    /// Whether the copy may be served until then too. It may not if it was read before an earlier due step was over.
    pub is_lasting: bool,
    /// Whether its gradients go in the first part of a round. A plain read sets it for a row that has yet to be
    /// admitted: the shard may not apply its next update, so a solo host must not apply that to its copy either.
    pub is_urgent: bool,
    /// A host that holds the gradients of more occurrences than this pushes them at once. 0 if `due_in` is.
    pub max_occurrences: u32,
    /// Whether it is of an exact table, and has the open round's step, which its version does not count. Such a row is due
    /// at once, and travels as if it were due 0 steps later.
    pub is_previewed: bool,
}

/// What a shard found for one wanted row.
#[derive(Clone, Copy, Debug, PartialEq)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Found<'a> {
    /// The row is not stored, and is at its table's [`crate::TableNews::first_version`]. The host computes its value
    /// from the table's initialiser.
    Unwritten { version: Version, lease: RowLease },
    /// The row is urgent, and will change before it is used, so the host must peek at it. Or its table has been
    /// [dropped](crate::TableNews::is_dropped).
    Deferred,
    /// The host's copy is still the row.
    Unchanged { lease: RowLease },
    /// The row. If its `state` was asked for, it is for [`embank_rows::Format::decode_state`], and otherwise it is empty.
    Row { version: Version, lease: RowLease, values: FoundValues, state: &'a [u8] },
}

const UNWRITTEN: u8 = 0;
const DEFERRED: u8 = 1;
const UNCHANGED: u8 = 2;
const ROW: u8 = 3;
const KIND: u8 = 3;
const HAS_STATE: u8 = 4;
const IS_CHANGE: u8 = 8;
/// Of a row that is not stored: it has a version other than 0.
const HAS_VERSION: u8 = HAS_STATE;
const IS_DUE_LATER: u8 = 16;
const IS_LASTING: u8 = 32;
const IS_URGENT: u8 = 64;

/// The answer to [`WantedRows`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FoundRows(#[serde(with = "crate::zero_copy")] pub(crate) Bytes);

/// One block of [`FoundRows`].
#[derive(Clone, Copy, Debug)]
pub struct FoundBlock<'a> {
    shape: Shape,
    counts: &'a [u8],
    values: Block<'a>,
}

impl FoundRows {
    /// The size of the columns.
    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    /// Each block of the read that this answers, with what was found for it. Stops early where malformed.
    #[inline]
    pub fn blocks<'a>(
        &'a self,
        wanted: &'a WantedRows,
    ) -> impl Iterator<Item = (WantedBlock<'a>, FoundBlock<'a>)> + Clone {
        let mut bytes = &self.0[..];
        wanted.blocks().map_while(move |wanted| {
            let (shape, counts) = (wanted.shape, columns::take_column(&mut bytes)?);
            let values = Block { format: shape.format, bytes: columns::take_column(&mut bytes)? };
            Some((wanted, FoundBlock { shape, counts, values }))
        })
    }
}

impl<'a> FoundBlock<'a> {
    /// Decodes the values that [`Self::iter`] finds.
    #[inline]
    pub fn reader(&self) -> ValuesReader<'a> {
        ValuesReader(self.values.reader(self.shape.dim))
    }

    /// Each row. Stops early where malformed, so count them against the rows wanted.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = Found<'a>> + Clone + use<'a> {
        FoundIter {
            block: *self,
            rows: 0..self.values.rows(self.shape.dim),
            state_bytes: self.shape.state_bytes(),
        }
    }
}

/// Its `next` is always inlined. A [`Found`] that passes through memory is read only when all earlier stores are done.
#[derive(Clone)]
struct FoundIter<'a> {
    block: FoundBlock<'a>,
    rows: std::ops::Range<usize>,
    state_bytes: usize,
}

impl<'a> Iterator for FoundIter<'a> {
    type Item = Found<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<Found<'a>> {
        let (block, dim, state_bytes) = (self.block.values, self.block.shape.dim, self.state_bytes);
        let (counts, rows) = (&mut self.block.counts, &mut self.rows);
        let &flags = counts.split_off_first()?;
        let (is_lasting, is_urgent) = (flags & IS_LASTING != 0, flags & IS_URGENT != 0);
        let mut lease = RowLease { is_lasting, is_urgent, ..RowLease::default() };
        if flags & IS_DUE_LATER != 0 {
            lease.due_in = columns::take(counts)?.try_into().ok()?;
            lease.is_previewed = lease.due_in == 0;
            if lease.due_in > 0 {
                lease.max_occurrences = columns::take(counts)?.try_into().ok()?;
            }
        }
        Some(match flags & KIND {
            UNWRITTEN if flags & HAS_VERSION == 0 => Found::Unwritten { version: Version(0), lease },
            UNWRITTEN => Found::Unwritten { version: take_version(counts, flags)?, lease },
            DEFERRED => Found::Deferred,
            UNCHANGED => Found::Unchanged { lease },
            _ => Found::Row {
                version: take_version(counts, flags)?,
                lease,
                values: {
                    let row = rows.next()?;
                    let is_corrected = block.is_correction(row + 1, dim) && rows.next().is_some();
                    FoundValues { row, is_change: flags & IS_CHANGE != 0, is_corrected }
                },
                state: counts.split_off(..if flags & HAS_STATE == 0 { 0 } else { state_bytes })?,
            },
        })
    }
}

/// Collects [`FoundRows`]: begin a block for each that is wanted, and add one thing for each of its rows. Keep one
/// builder for all answers, since it reuses its buffers.
#[derive(Debug, Default)]
pub struct FoundRowsBuilder {
    /// The blocks that are finished.
    blocks: Vec<u8>,
    shape: Shape,
    rows_left: usize,
    counts: Vec<u8>,
    values: ValuesBuilder,
    is_in_block: bool,
}

impl FoundRowsBuilder {
    /// Begins the answer to a `wanted` block.
    pub fn begin_block(&mut self, wanted: &WantedBlock<'_>) {
        self.end_block();
        (self.shape, self.rows_left) = (wanted.shape, wanted.count());
        self.values.begin(wanted.shape, wanted.count());
        self.is_in_block = true;
    }

    /// Adds a [`Found::Unwritten`].
    #[inline]
    pub fn unwritten(&mut self, version: Version, lease: RowLease) {
        if version == Version(0) {
            return self.begin_row(UNWRITTEN, lease);
        }
        self.begin_row(UNWRITTEN | HAS_VERSION | era_flag(version), lease);
        put_version(&mut self.counts, version);
    }

    /// Adds a [`Found::Deferred`].
    #[inline]
    pub fn deferred(&mut self) {
        self.begin_row(DEFERRED, RowLease::default());
    }

    /// Adds a [`Found::Unchanged`].
    #[inline]
    pub fn unchanged(&mut self, lease: RowLease) {
        self.begin_row(UNCHANGED, lease);
    }

    /// Adds a [`Found::Row`], whose `state` is whole or empty. `precision` and `noise` are as for
    /// [`embank_rows::BlockBuilder::add`], and `init` is its table's.
    #[inline]
    pub fn row(
        &mut self,
        (init, id, version): (&Init, RowId, Version),
        lease: RowLease,
        values: &[f32],
        state: &[f32],
        precision: Precision,
        noise: u64,
    ) {
        assert!(self.is_in_block, "a block was begun");
        let is_change = self.values.add((init, id), values, precision, noise, self.rows_left);
        self.begin_row(
            ROW | (HAS_STATE * u8::from(!state.is_empty()))
                | (IS_CHANGE * u8::from(is_change))
                | era_flag(version),
            lease,
        );
        put_version(&mut self.counts, version);
        self.shape.format.encode_state(state, &mut self.counts);
    }

    /// The rows, ready to send. The builder is then empty.
    pub fn finish(&mut self) -> FoundRows {
        self.end_block();
        let found = FoundRows(Bytes::copy_from_slice(&self.blocks));
        columns::recycle(&mut self.blocks);
        found
    }

    fn end_block(&mut self) {
        if std::mem::take(&mut self.is_in_block) {
            columns::put_column(&mut self.blocks, &self.counts);
            columns::put_column(&mut self.blocks, &self.values.finish());
            columns::recycle(&mut self.counts);
        }
    }

    #[inline]
    fn begin_row(&mut self, flags: u8, lease: RowLease) {
        let RowLease { due_in, is_lasting, is_urgent, max_occurrences, is_previewed } = lease;
        self.rows_left = self.rows_left.saturating_sub(1);
        let flags = flags | (IS_LASTING * u8::from(is_lasting)) | (IS_URGENT * u8::from(is_urgent));
        self.counts.push(flags | (IS_DUE_LATER * u8::from(due_in > 0 || is_previewed)));
        if due_in > 0 || is_previewed {
            columns::put(&mut self.counts, due_in.into());
        }
        if due_in > 0 {
            columns::put(&mut self.counts, max_occurrences.into());
        }
    }
}
