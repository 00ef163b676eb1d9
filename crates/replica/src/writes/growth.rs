//! The memory that logged writes may still come to, so that no write is logged whose rows would not fit.
//!
//! An entry that is in the log has to be applied, on both holders. So the primary counts each write at its
//! largest from when it is logged until the spare memory of both allows for what it really took. A backup that keeps up
//! shows that by applying it. One that lags is told how large the primary's rows have become.

use std::collections::VecDeque;

use embank_wire::LogIndex;

#[derive(Default)]
pub(crate) struct PendingGrowth {
    entries: VecDeque<(LogIndex, u64)>,
    bytes: u64,
}

impl PendingGrowth {
    pub fn add(&mut self, index: LogIndex, bytes: u64) {
        self.entries.push_back((index, bytes));
        self.bytes += bytes;
    }

    pub fn forget_through(&mut self, applied: LogIndex) {
        while let Some((_, bytes)) = self.entries.pop_front_if(|(index, _)| *index <= applied) {
            self.bytes -= bytes;
        }
    }

    /// Whether a write of `bytes` has to wait until earlier ones show how much of `spare_bytes` they leave.
    pub fn delays(&self, bytes: u64, spare_bytes: u64) -> bool {
        bytes > 0 && self.bytes > 0 && self.bytes + bytes > spare_bytes
    }
}
