//! A block of whole rows: the one format of extents, copies to a new replica, checkpoints and restores.
//!
//! In extents and copies, rows lie as they do in memory. In all others they are `f32`, whatever their table's storage.
//! Whatever carries a block checksums it.
//!
//! A row has a header of 36 bytes: its id, its version, the log entry that last changed it, and 12 bytes from which its
//! lease follows. A checkpoint saves those too, and an imported table starts without them. In memory a row takes about
//! 20 bytes more, and a table with no rows about 1 kB on each copy of a shard.

use bytes::Bytes;
use embank_store::{RowHeader, RowStore};
use embank_wire::Malformed;
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, IntoBytes};

use crate::retention::ages;

/// Rows of one table, with their optimizer state and counts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowBlock {
    /// For each row, its header and its floats.
    #[serde(with = "embank_wire::zero_copy")]
    rows: Bytes,
}

/// One row of a block.
#[derive(Clone, Copy, Debug)]
pub struct BlockRow<'a> {
    /// Its key and counts.
    pub header: &'a RowHeader,
    /// Its values and then its optimizer's state, in little-endian words that may not be aligned.
    pub floats: &'a [u8],
}

impl RowBlock {
    /// Rows from what [`Self::into_bytes`] gave.
    pub fn from_bytes(rows: Bytes) -> Self {
        Self { rows }
    }

    /// The rows as they lie in it.
    pub fn into_bytes(self) -> Bytes {
        self.rows
    }

    /// The bytes that a row of so many floats takes.
    pub fn row_bytes(floats: usize) -> usize {
        RowStore::row_bytes(floats)
    }

    /// Its size.
    pub fn bytes(&self) -> usize {
        self.rows.len()
    }

    /// Where its rows begin in the `whole`, of which they must be a view.
    pub(crate) fn start_in(&self, whole: &Bytes) -> usize {
        if self.rows.is_empty() { 0 } else { self.rows.as_ptr().addr() - whole.as_ptr().addr() }
    }

    /// Its rows, if each has so many `floats`.
    pub fn rows(
        &self,
        floats: usize,
    ) -> Result<impl ExactSizeIterator<Item = BlockRow<'_>> + DoubleEndedIterator + Clone, Malformed> {
        let rows = self.rows.chunks_exact(Self::row_bytes(floats));
        if !rows.remainder().is_empty() {
            return Err(Malformed::Content("rows of the wrong width"));
        }
        Ok(rows.map(|row| {
            let (header, floats) = RowHeader::ref_from_prefix(row).expect("a row is longer than its header");
            BlockRow { header, floats }
        }))
    }
}

/// Collects a [`RowBlock`].
#[derive(Debug, Default)]
pub struct RowBlockBuilder {
    rows: Vec<u8>,
}

impl RowBlockBuilder {
    /// Sets aside room for `bytes` of rows.
    pub fn new(bytes: usize) -> Self {
        Self { rows: Vec::with_capacity(bytes) }
    }

    /// Adds a row.
    #[inline]
    pub fn add(&mut self, header: &RowHeader, floats: &[u8]) {
        self.rows.extend_from_slice(header.as_bytes());
        self.rows.extend_from_slice(floats);
    }

    /// Lets `change` edit the header of each row, all of which have so many `floats`.
    pub(crate) fn change_headers(&mut self, floats: usize, mut change: impl FnMut(&mut RowHeader)) {
        for row in self.rows.chunks_exact_mut(RowBlock::row_bytes(floats)) {
            change(RowHeader::mut_from_prefix(row).expect("a row is longer than its header").0);
        }
    }

    /// Moves the time of each row from a checkpoint on by `lag_ms`, by which its shard was behind the latest.
    pub fn advance_stamps(&mut self, floats: usize, lag_ms: u64) {
        self.change_headers(floats, |header| ages::advance_stamp(header, lag_ms));
    }

    /// Dates each row from a checkpoint at its table's time 0.
    pub fn reset_stamps(&mut self, floats: usize) {
        self.change_headers(floats, |header| header.changed_at = ages::new_stamp(0));
    }

    /// The size so far.
    pub fn bytes(&self) -> usize {
        self.rows.len()
    }

    /// The rows.
    pub fn finish(self) -> RowBlock {
        RowBlock { rows: self.rows.into() }
    }
}
