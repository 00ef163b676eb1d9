//! How many batches one trainer may have at a time.

use embank_rows::Batch;

use super::by_table::ByTable;
use crate::config::{Handle, HostConfig, Table};

/// A trainer has at most so many batches of one table at a time. Beyond that the oldest is released.
///
/// That leaves out what a synchronous job has announced. Those rows are read ahead, so after an early release it would
/// depend on timing whether another trainer is served them or newer ones. It ignores further announcements instead.
pub(super) const MAX_BATCHES: usize = 32;
/// It may have so many whatever their size.
const MIN_BATCHES: usize = 4;
/// And those that fit in this, however small the cache is.
const MIN_RECENT_BYTES: u64 = 4 << 20;
/// However small they are, a trainer has room for no more further announcements than this, since each lookup searches them.
const MAX_FURTHER_BATCHES: u64 = 4096;

/// It follows from the trainer's own calls alone.
pub(super) struct Room {
    /// How many batches may be released, and their bytes.
    recent: ByTable<(usize, u64)>,
    max_recent_bytes: u64,
    promised: ByTable<usize>,
    /// What is left for announcements beyond [`MAX_BATCHES`] of a table, and the least that each takes.
    free_bytes: u64,
    least_bytes: u64,
}

/// What one batch takes.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) enum Share {
    #[default]
    None,
    /// One that may be released to make room.
    Recent(u64),
    /// One that is not released before its step.
    Promised,
    /// The same, beyond the usual number.
    Bytes(u64),
}

impl Share {
    pub fn is_recent(self) -> bool {
        matches!(self, Self::Recent(_))
    }
}

fn bytes_of(table: &Table, batch: &Batch) -> u64 {
    batch.distinct().len() as u64 * u64::from(table.row_bytes)
}

impl Room {
    pub fn new(config: &HostConfig) -> Self {
        // Rows that only pass through may take half of a cache.
        let free_bytes = config.cache.row_budget() / 2 / u64::from(config.trainers());
        let (recent, promised) = Default::default();
        Self {
            recent,
            max_recent_bytes: free_bytes.max(MIN_RECENT_BYTES),
            promised,
            free_bytes,
            least_bytes: free_bytes / MAX_FURTHER_BATCHES + 1,
        }
    }

    pub fn take_recent(&mut self, table: &Table, batch: &Batch) -> Share {
        let (count, bytes) = self.recent[table.handle];
        self.recent[table.handle] = (count + 1, bytes + bytes_of(table, batch));
        Share::Recent(bytes_of(table, batch))
    }

    /// Whether the oldest recent batch of a table must go.
    pub fn has_too_many(&self, table: Handle) -> bool {
        let (count, bytes) = self.recent[table];
        count > MAX_BATCHES || count > MIN_BATCHES && bytes > self.max_recent_bytes
    }

    /// The share of a synchronous job's announcement, if there is room for it.
    pub fn promise(&mut self, table: &Table, batch: &Batch) -> Option<Share> {
        if self.promised[table.handle] < MAX_BATCHES {
            self.promised[table.handle] += 1;
            return Some(Share::Promised);
        }
        let bytes = self.least_bytes.max(bytes_of(table, batch));
        self.free_bytes = self.free_bytes.checked_sub(bytes)?;
        Some(Share::Bytes(bytes))
    }

    pub fn give_back(&mut self, table: Handle, share: &mut Share) {
        match std::mem::take(share) {
            Share::None => {}
            Share::Recent(freed) => {
                let (count, bytes) = self.recent[table];
                self.recent[table] = (count - 1, bytes - freed);
            }
            Share::Promised => self.promised[table] -= 1,
            Share::Bytes(bytes) => self.free_bytes += bytes,
        }
    }
}
