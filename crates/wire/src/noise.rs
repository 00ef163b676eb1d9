//! The random bits that the sender and the receiver of a compact row must share.

use embank_rows::{Format, Precision, mix};
use serde::{Deserialize, Serialize};

/// Travels once with a block of rows. Each row's noise follows from it and from the row's place in the block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BlockSeed(u32);

impl BlockSeed {
    /// Appends a row to `block`. The first compact row's `noise` becomes the seed. Other formats need none,
    /// and leave it at 0, which takes one byte.
    #[inline]
    pub fn encode(
        &mut self,
        format: Format,
        floats: &[f32],
        precision: Precision,
        noise: u64,
        block: &mut Vec<u8>,
    ) {
        if format != Format::Compact {
            return format.encode(floats, precision, noise, block);
        }
        if block.is_empty() {
            self.0 = noise as u32;
        }
        format.encode(floats, precision, self.noise_at(block.len()), block);
    }

    /// The noise of the row that starts at this byte of the block.
    #[inline]
    pub fn noise_at(self, offset: usize) -> u64 {
        mix(u64::from(self.0) << 32 | offset as u64)
    }
}
