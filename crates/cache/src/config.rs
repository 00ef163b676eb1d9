//! The settings that each worker chooses for itself. The table's own are [`embank_staleness::Staleness`].

use std::time::Duration;

use embank_rows::{Format, Invalid, TableSpec};
use serde::{Deserialize, Serialize};

use crate::directory::Directory;
use crate::eviction;
use crate::values::Values;

/// Buffered gradients are sent by a timer, which cannot be trusted with less.
const MIN_FLUSH_INTERVAL: Duration = Duration::from_millis(10);

/// So that slots fit in 32 bits, with room for the rows that pass through.
pub(crate) const MAX_ROWS: usize = 1 << 30;

/// How one worker caches one table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CacheConfig {
    /// D: how old the news may be on which a copy is served. With zero, every lookup asks.
    pub max_read_delay: Duration,
    /// The longest that a gradient waits before it is sent.
    pub flush_interval: Duration,
    /// The most memory for copies, gradients and their bookkeeping. With 0, nothing is kept.
    ///
    /// The rows of batches in use and of pushes in flight are held in any case. They count against
    /// this up to half of it, and come on top beyond that.
    pub bytes: u64,
    /// How rows and gradients travel.
    pub wire: Format,
    /// Whether to follow the shards' feeds. Without them every copy is checked at every use, which
    /// is only good for measuring what they save.
    pub feed: bool,
}

impl Default for CacheConfig {
    fn default() -> Self {
        Self {
            max_read_delay: Duration::from_secs(1),
            flush_interval: Duration::from_secs(30),
            bytes: 1 << 30,
            wire: Format::F32,
            feed: true,
        }
    }
}

impl CacheConfig {
    /// Refuses settings that could not be kept on such a table.
    pub fn check(&self, spec: &TableSpec) -> Result<(), Invalid> {
        let row_bytes = bytes_per_row(spec);
        if (1..row_bytes).contains(&self.bytes) {
            return Err(Invalid(format!(
                "a cache with bytes={} cannot hold one row, which takes {row_bytes} bytes with its buffer \
                 and bookkeeping; 0 turns the cache off",
                self.bytes
            )));
        }
        if self.bytes > 0 && !self.flush_interval.is_zero() && self.flush_interval < MIN_FLUSH_INTERVAL {
            return Err(Invalid(format!(
                "flush_interval={:?} is too short to keep: give at least {MIN_FLUSH_INTERVAL:?}, or 0 to send \
                 every update at once",
                self.flush_interval
            )));
        }
        Ok(())
    }

    /// How many of such a table's rows fit.
    pub fn rows(&self, spec: &TableSpec) -> usize {
        (self.bytes / bytes_per_row(spec)).min(MAX_ROWS as u64) as usize
    }
}

/// The most memory that one cached row costs, wherever it is spent.
pub(crate) fn bytes_per_row(spec: &TableSpec) -> u64 {
    (Directory::BYTES_PER_ROW + Values::bytes_per_row(spec) + eviction::BYTES_PER_ROW) as u64
}
