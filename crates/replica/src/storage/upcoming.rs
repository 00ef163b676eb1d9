//! The committed entries that are to be applied next.
//!
//! A backup, or a replica that replays its log, learns ids only from these. If it asked for one entry's cold rows at a time, it would
//! apply one entry for each wait for the disk. So it looks ahead.

use std::collections::VecDeque;

use bytes::Bytes;
use embank_planted::planted;
use embank_shard::{Admission, FetchWait, Growth, LogEntry, Shard};
use embank_store::Record;
use embank_wire::LogIndex;

use crate::interface::{MemoryShare, ReplicaConfig};

/// It looks no further ahead than this.
const MAX_ENTRIES: usize = 256;
const MAX_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(crate) struct Upcoming {
    /// From the shard's next on, each with its payload.
    entries: VecDeque<(LogEntry, Bytes)>,
    bytes: usize,
    wait: FetchWait,
    /// The first entry has had to wait for its rows.
    pub is_waiting: bool,
    pub room: Room,
}

/// The memory for what the first entry adds.
#[derive(Clone, Copy, Default)]
pub(crate) enum Room {
    #[default]
    Unmeasured,
    /// The entry waits until the rows fit in this smaller share.
    Wanted(MemoryShare),
    Enough,
}

impl Room {
    /// The entry's rows must be resident. It may pass the `share` by `slack_bytes`, since rows leave right after it.
    fn measure(entry: &LogEntry, shard: &Shard, share: MemoryShare, slack_bytes: u64) -> Self {
        let fits = |bytes: u64| {
            (shard.memory_bytes() + bytes).saturating_sub(share.rows_bytes).min(bytes) <= slack_bytes
        };
        if fits(shard.max_growth_bytes(entry)) {
            return Self::Enough;
        }
        let mut growth = Growth::new(shard);
        entry.pushes().iter().for_each(|push| _ = growth.add(shard, &Admission::default(), push));
        match growth.bytes() {
            bytes if fits(bytes) => Self::Enough,
            bytes => {
                Self::Wanted(MemoryShare { rows_bytes: share.rows_bytes.saturating_sub(bytes), ..share })
            }
        }
    }
}

impl Upcoming {
    /// The shard's next entry, once it can be applied. `read` gives the log up to the entry `last`, in order.
    pub fn take_next(
        &mut self,
        shard: &Shard,
        last: LogIndex,
        share: MemoryShare,
        config: &ReplicaConfig,
        mut read: impl FnMut(LogIndex) -> Option<Record>,
    ) -> Option<(LogEntry, Bytes)> {
        let looks_ahead = shard.cold_rows() > 0;
        planted!(Bug::FetchesEntryByEntry, let looks_ahead = false);
        while self.entries.is_empty()
            || (looks_ahead
                && self.entries.len() < MAX_ENTRIES
                && self.bytes < MAX_BYTES
                && shard.fetching_bytes() <= share.fetching_bytes())
        {
            let index = LogIndex(shard.applied().0 + 1 + self.entries.len() as u64);
            let Some(Record { payload, .. }) = (index <= last).then(|| read(index)).flatten() else { break };
            let entry = LogEntry::decode(&payload)
                .unwrap_or_else(|error| panic!("committed entry {index} cannot be applied: {error}"));
            if !self.entries.is_empty() {
                shard.fetch_entry(&entry, &mut FetchWait::default());
            }
            self.bytes += payload.len();
            self.entries.push_back((entry, payload));
        }
        let (entry, _) = self.entries.front().filter(|_| !matches!(self.room, Room::Wanted(_)))?;
        self.is_waiting = !shard.fetch_entry(entry, &mut self.wait);
        if !self.is_waiting && matches!(self.room, Room::Unmeasured) {
            self.room = Room::measure(entry, shard, share, config.held_bytes as u64);
        }
        let is_ready = !self.is_waiting && matches!(self.room, Room::Enough) && shard.make_room_for(entry);
        let (entry, payload) = self.entries.pop_front_if(|_| is_ready)?;
        (self.bytes, self.room) = (self.bytes - payload.len(), Room::Unmeasured);
        Some((entry, payload))
    }
}
