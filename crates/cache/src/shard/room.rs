//! How much a push may take, counted as its shard will count it.

use embank_wire::{MAX_ROUND_BYTES, MAX_ROUND_ENTRY_BYTES, MAX_ROWS_BYTES, Push};

use crate::stream::Block;

/// What is left for rows.
#[derive(Clone, Copy)]
pub(super) struct Room {
    /// For their columns.
    row_bytes: usize,
    /// For those, and all that surrounds them in the log. Many tables, or very narrow rows, use this up first.
    entry_bytes: usize,
}

impl Room {
    /// In a plain push.
    pub const PLAIN: Self = Self { row_bytes: MAX_ROWS_BYTES, entry_bytes: MAX_ROUND_ENTRY_BYTES };

    /// In all `parts` that one of so many `hosts` has in a round, if each has so many `rates`.
    pub fn share_of_round(hosts: u32, parts: usize, rates: usize) -> Self {
        let (rows, entry) = (MAX_ROUND_BYTES / hosts as usize, MAX_ROUND_ENTRY_BYTES / hosts as usize);
        Self {
            row_bytes: rows.min(MAX_ROWS_BYTES),
            entry_bytes: entry.saturating_sub(parts * Push::max_empty_bytes(rates)),
        }
    }

    pub fn half(self) -> Self {
        Self { row_bytes: self.row_bytes / 2, entry_bytes: self.entry_bytes / 2 }
    }

    /// Whether so many `rows` of one table fit, if their columns have so many `bytes`.
    #[inline]
    pub fn holds(self, rows: usize, bytes: usize) -> bool {
        bytes <= self.row_bytes && Push::max_block_bytes(rows, bytes) <= self.entry_bytes
    }

    pub fn without(self, block: &Block) -> Self {
        let (rows, bytes) = (block.push.rows.ids().len(), block.push.rows.bytes());
        Self {
            row_bytes: self.row_bytes.saturating_sub(bytes),
            entry_bytes: self.entry_bytes.saturating_sub(Push::max_block_bytes(rows, bytes)),
        }
    }
}
