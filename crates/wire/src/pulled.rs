//! The rows of a read and of its answer, in columns.

use bytes::Bytes;
use embank_rows::{Format, RowId, Version};
use embank_staleness::RowBudget;
use serde::{Deserialize, Serialize};

use crate::columns::{self, MAX_ROWS_BYTES, ensure};
use crate::frame::Malformed;

/// The rows that a read asks for. A row with a held version is sent only if that is no longer good.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WantedRows {
    format: Format,
    ids: Bytes,
    /// One more than the version held, or 0 for none.
    held: Bytes,
}

impl WantedRows {
    /// The most rows whose answer is sure to fit in one message.
    pub fn max_rows(format: Format, dim: usize) -> usize {
        MAX_ROWS_BYTES / (10 + 5 + 2 + format.row_bytes(dim))
    }

    /// How the values are to be encoded.
    pub fn format(&self) -> Format {
        self.format
    }

    /// The size of the columns.
    pub fn bytes(&self) -> usize {
        self.ids.len() + self.held.len()
    }

    /// The ids alone, for counting and for probing an index ahead.
    pub fn ids(&self) -> impl ExactSizeIterator<Item = RowId> + Clone + '_ {
        columns::ids(&self.ids)
    }

    /// Each id, with the version of it that the worker holds.
    #[inline]
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (RowId, Option<Version>)> {
        let mut held = &self.held[..];
        self.ids().map(move |id| (id, columns::take(&mut held).and_then(|n| n.checked_sub(1)).map(Version)))
    }

    /// Makes sure that the answer will fit in a frame.
    pub fn check(&self, dim: usize) -> Result<(), Malformed> {
        ensure(self.ids().len() <= Self::max_rows(self.format, dim), "the read is too large")
    }
}

/// Collects [`WantedRows`].
#[derive(Debug, Default)]
pub struct WantedRowsBuilder {
    ids: Vec<u8>,
    held: Vec<u8>,
}

impl WantedRowsBuilder {
    /// Sets aside room for about `rows` rows.
    pub fn new(rows: usize) -> Self {
        Self { ids: Vec::with_capacity(rows * 8), held: Vec::with_capacity(rows * 2) }
    }

    /// Adds a row, conditionally if a version is `held`.
    #[inline]
    pub fn add(&mut self, id: RowId, held: Option<Version>) {
        self.ids.extend_from_slice(&id.0.to_le_bytes());
        columns::put(&mut self.held, held.map_or(0, |version| version.0.wrapping_add(1)));
    }

    /// How many rows were added.
    pub fn rows(&self) -> usize {
        self.ids.len() / 8
    }

    /// The rows, to be answered in `format`.
    pub fn finish(self, format: Format) -> WantedRows {
        WantedRows { format, ids: self.ids.into(), held: self.held.into() }
    }
}

/// What a shard found for one wanted row.
#[derive(Clone, Copy, Debug, PartialEq)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Found<'a> {
    /// The row is at version 0. The worker computes its value from the table's initialiser.
    Unwritten,
    /// The held copy is as good as a new one, though the row is now at `version`.
    StillGood { version: Version, budget: RowBudget },
    /// The row. `values` is for [`Format::decode`], and `squares`, to two digits, for previews.
    Row { version: Version, budget: RowBudget, squares: f32, values: &'a [u8] },
}

const HAS_VALUES: u64 = 1;
const WATCHED: u64 = 2;
const LATE: u64 = 4;
const FLAG_BITS: u32 = 3;

/// The answer to [`WantedRows`], in the same order and without the ids.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FoundRows {
    /// For each row its version; unless that is 0, its budget and flags; with a row, its squares.
    counts: Bytes,
    #[serde(with = "crate::zero_copy")]
    values: Bytes,
}

impl FoundRows {
    /// The size of the columns.
    pub fn bytes(&self) -> usize {
        self.counts.len() + self.values.len()
    }

    /// Each row. Stops early where malformed, so count them against the rows wanted.
    #[inline]
    pub fn iter(&self, format: Format, dim: usize) -> impl Iterator<Item = Found<'_>> {
        let mut counts = &self.counts[..];
        let mut values = self.values.chunks_exact(format.row_bytes(dim));
        std::iter::from_fn(move || {
            let version = Version(columns::take(&mut counts)?);
            if version == Version(0) {
                return Some(Found::Unwritten);
            }
            let flags = columns::take(&mut counts)?;
            let budget = RowBudget {
                updates: (flags >> FLAG_BITS) as u32,
                watched: flags & WATCHED != 0,
                late: flags & LATE != 0,
            };
            if flags & HAS_VALUES == 0 {
                return Some(Found::StillGood { version, budget });
            }
            let squares = counts.split_off(..2)?;
            let squares = f32::from_le_bytes([0, 0, squares[0], squares[1]]);
            Some(Found::Row { version, budget, squares, values: values.next()? })
        })
    }
}

/// Collects [`FoundRows`].
#[derive(Debug)]
pub struct FoundRowsBuilder {
    format: Format,
    counts: Vec<u8>,
    values: Vec<u8>,
}

impl FoundRowsBuilder {
    /// Sets aside room for `rows` rows.
    pub fn new(format: Format, dim: usize, rows: usize) -> Self {
        let values = Vec::with_capacity(rows * format.row_bytes(dim));
        Self { format, counts: Vec::with_capacity(rows * 7), values }
    }

    /// Adds a [`Found::Unwritten`].
    #[inline]
    pub fn unwritten(&mut self) {
        self.counts.push(0);
    }

    /// Adds a [`Found::StillGood`].
    #[inline]
    pub fn still_good(&mut self, version: Version, budget: RowBudget) {
        self.written(version, budget, 0);
    }

    /// Adds a [`Found::Row`]. `noise` is as for [`Format::encode`].
    #[inline]
    pub fn row(&mut self, version: Version, budget: RowBudget, squares: f32, values: &[f32], noise: u64) {
        self.written(version, budget, HAS_VALUES);
        self.counts.extend_from_slice(&squares.to_le_bytes()[2..]);
        self.format.encode(values, noise, &mut self.values);
    }

    /// The rows, ready to send.
    pub fn finish(self) -> FoundRows {
        FoundRows { counts: self.counts.into(), values: self.values.into() }
    }

    #[inline]
    fn written(&mut self, version: Version, budget: RowBudget, flags: u64) {
        assert!(version > Version(0), "a stored row has had an update, or was imported as if by one");
        let flags = flags | (WATCHED * u64::from(budget.watched)) | (LATE * u64::from(budget.late));
        columns::put(&mut self.counts, version.0);
        columns::put(&mut self.counts, (u64::from(budget.updates) << FLAG_BITS) | flags);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn wanted_rows_tell_version_zero_from_nothing_held() {
        let wanted = [(RowId(0), None), (RowId(u64::MAX), Some(Version(0))), (RowId(5), Some(Version(999)))];
        let mut builder = WantedRowsBuilder::default();
        wanted.iter().for_each(|&(id, held)| builder.add(id, held));
        assert_eq!(builder.finish(Format::F32).iter().collect::<Vec<_>>(), wanted);
    }

    #[test]
    fn only_rows_that_are_sent_cost_a_line() {
        let (version, budget) = (Version(300), RowBudget { updates: u32::MAX, watched: true, late: true });
        let mut builder = FoundRowsBuilder::new(Format::F32, 1, 3);
        builder.unwritten();
        builder.row(version, budget, 2.5, &[1.0], 0);
        builder.still_good(version, budget);
        let found = builder.finish();
        assert_eq!(found.values.len(), 4);
        assert_eq!(
            found.iter(Format::F32, 1).collect::<Vec<_>>(),
            [
                Found::Unwritten,
                Found::Row { version, budget, squares: 2.5, values: &1f32.to_le_bytes() },
                Found::StillGood { version, budget },
            ]
        );
    }
}
