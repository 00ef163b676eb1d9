//! A block of whole rows: the one format of extents, copies to a new replica, checkpoints and restores.
//!
//! Rows lie in a block as they do in memory, so making one is little more than a copy. Whatever carries a
//! block checksums it.

use bytes::Bytes;
use embank_store::{RowHeader, RowStore, WindowHeader, WindowSlot};
use embank_wire::Malformed;
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, IntoBytes};

/// Rows of one table, with their optimizer state and counts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowBlock {
    /// For each row, its header and its floats.
    #[serde(with = "embank_wire::zero_copy")]
    rows: Bytes,
    /// For each row that is marked as having a window, that window's header and floats.
    #[serde(with = "embank_wire::zero_copy")]
    windows: Bytes,
}

/// One row of a block.
#[derive(Clone, Copy, Debug)]
pub struct BlockRow<'a> {
    /// Its key and counts.
    pub header: &'a RowHeader,
    /// Its values and then its optimizer's state, as little-endian `f32` that may not be aligned.
    pub floats: &'a [u8],
}

impl RowBlock {
    /// Rows without windows, from what [`Self::into_bytes`] gave.
    pub fn from_bytes(rows: Bytes) -> Self {
        Self { rows, windows: Bytes::new() }
    }

    /// The rows, leaving their windows behind.
    pub fn into_bytes(self) -> Bytes {
        self.rows
    }

    /// The bytes that a row of so many floats takes.
    pub fn row_bytes(floats: usize) -> usize {
        RowStore::row_bytes(floats)
    }

    /// Its size.
    pub fn bytes(&self) -> usize {
        self.rows.len() + self.windows.len()
    }

    /// Its rows, if each has so many `floats`.
    pub fn rows(
        &self,
        floats: usize,
    ) -> Result<impl ExactSizeIterator<Item = BlockRow<'_>> + Clone, Malformed> {
        let rows = self.rows.chunks_exact(Self::row_bytes(floats));
        if !rows.remainder().is_empty() {
            return Err(Malformed::Content("rows of the wrong width"));
        }
        Ok(rows.map(|row| {
            let (header, floats) = RowHeader::ref_from_prefix(row).expect("a row is longer than its header");
            BlockRow { header, floats }
        }))
    }

    pub(crate) fn bytes_without_windows(&self) -> usize {
        self.rows.len()
    }

    /// Its windows, of so many `floats`, in the order of the rows that are marked as having one.
    pub(crate) fn windows(&self, floats: usize) -> impl Iterator<Item = (WindowHeader, &[u8])> {
        let windows = self.windows.chunks_exact(size_of::<WindowHeader>() + floats * size_of::<f32>());
        windows.flat_map(WindowHeader::read_from_prefix)
    }
}

/// Collects a [`RowBlock`].
#[derive(Debug, Default)]
pub struct RowBlockBuilder {
    rows: Vec<u8>,
    windows: Vec<u8>,
}

impl RowBlockBuilder {
    /// Sets aside room for `bytes` of rows.
    pub fn new(bytes: usize) -> Self {
        Self { rows: Vec::with_capacity(bytes), windows: Vec::new() }
    }

    /// Adds a row without a window.
    #[inline]
    pub fn add(&mut self, header: &RowHeader, floats: &[u8]) {
        self.put(RowHeader { window: WindowSlot::NONE, ..*header }, floats);
    }

    /// The size so far.
    pub fn bytes(&self) -> usize {
        self.rows.len() + self.windows.len()
    }

    /// The rows.
    pub fn finish(self) -> RowBlock {
        RowBlock { rows: self.rows.into(), windows: self.windows.into() }
    }

    pub(crate) fn add_with_window(
        &mut self,
        header: &RowHeader,
        floats: &[u8],
        window: (WindowHeader, &[f32]),
    ) {
        self.put(RowHeader { window: WindowSlot::IN_BLOCK, ..*header }, floats);
        // Growing by steps would copy them all again.
        self.windows.reserve(self.rows.capacity().saturating_sub(self.bytes()));
        self.windows.extend_from_slice(window.0.as_bytes());
        self.windows.extend_from_slice(window.1.as_bytes());
    }

    #[inline]
    fn put(&mut self, header: RowHeader, floats: &[u8]) {
        self.rows.extend_from_slice(header.as_bytes());
        self.rows.extend_from_slice(floats);
    }
}
