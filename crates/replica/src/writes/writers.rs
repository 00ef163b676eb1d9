//! What a primary knows of the open writers beyond the applied state, and its search for those that have fallen silent.
//!
//! None of it needs rebuilding after a failover, because a new primary admits nothing until its whole log is applied.

use std::collections::BTreeMap;
use std::time::Duration;

use embank_shard::{LogEntry, Shard, WriterState};
use embank_wire::{LogIndex, Sequence, Time, WriterId};

use crate::Core;
use crate::interface::ConnectionId;
use crate::retention::watermarks::Watermarks;

/// The search for silent writers looks at this many at a time, and pauses in between, because it holds up every
/// request meanwhile.
const EXPIRY_SLICE: usize = 512;
const EXPIRY_PAUSE: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(crate) struct Writers {
    known: BTreeMap<WriterId, WriterProgress>,
    next_search: Time,
    /// Where the search goes on, if one is under way.
    cursor: Option<WriterId>,
    /// The last entry that the search logged.
    pub last_expiry: LogIndex,
}

pub(crate) struct WriterProgress {
    pub logged: Sequence,
    pub is_closing: bool,
    pub last_seen: Time,
    /// The last one that it was heard on.
    pub connection: Option<ConnectionId>,
}

impl Writers {
    /// A writer's latest push in the log, if it has been heard of.
    pub fn logged(&self, id: WriterId) -> Option<Sequence> {
        Some(self.known.get(&id)?.logged)
    }

    pub fn get_mut(&mut self, id: WriterId) -> Option<&mut WriterProgress> {
        self.known.get_mut(&id)
    }

    pub fn on(&mut self, connection: ConnectionId) -> impl Iterator<Item = (WriterId, &mut WriterProgress)> {
        self.known
            .iter_mut()
            .filter(move |(_, it)| it.connection == Some(connection))
            .map(|(&id, it)| (id, it))
    }

    /// Notes that a writer is alive `now`. Returns its last applied push and what we know beyond that, if it is open.
    pub fn see(&mut self, shard: &Shard, id: WriterId, now: Time) -> Option<(Sequence, &mut WriterProgress)> {
        let WriterState::Open { applied } = shard.writer(id) else { return None };
        let writer = self.known.entry(id).or_insert(WriterProgress {
            logged: applied,
            is_closing: false,
            last_seen: now,
            connection: None,
        });
        writer.last_seen = now;
        Some((applied, writer))
    }

    /// Looks at the next slice of the writers if it is time, and returns what has to be logged about them. Expiry goes
    /// through the log like any close, so that all replicas agree on which pushes came first.
    ///
    /// A writer that `is_waiting`, for its turn or for other hosts, is not silent.
    pub fn search(
        &mut self,
        is_waiting: impl Fn(WriterId) -> bool,
        watermarks: &mut Watermarks,
        core: &mut Core,
    ) -> Vec<LogEntry> {
        let mut entries = Vec::new();
        if core.now >= self.next_search {
            if let Some(shard) = core.state.shard() {
                for id in self.next_slice(shard, core.log.tip()) {
                    entries.extend(self.judge_silence(id, is_waiting(id), watermarks, shard, core));
                }
            }
            let pause = if self.cursor.is_some() { EXPIRY_PAUSE } else { core.config.writer_expiry / 8 };
            self.next_search = core.now + pause;
        }
        if self.cursor.is_some() {
            core.wake_by(self.next_search);
        }
        entries
    }

    fn next_slice(&mut self, shard: &Shard, tip: LogIndex) -> Vec<WriterId> {
        // No push should have to wait behind more than one slice's entries.
        if self.cursor.is_some() && shard.applied() < self.last_expiry.min(tip) {
            return Vec::new();
        }
        let first = self.cursor.unwrap_or_default();
        let known = self.known.range(first..).map(|(&id, _)| id).take(EXPIRY_SLICE + 1);
        let mut slice: Vec<_> = shard.writers_from(first).take(EXPIRY_SLICE + 1).chain(known).collect();
        slice.sort();
        slice.dedup();
        self.cursor = slice.get(EXPIRY_SLICE).copied();
        slice.truncate(EXPIRY_SLICE);
        slice
    }

    /// The entry that closes a writer, if it has been silent for too long.
    fn judge_silence(
        &mut self,
        id: WriterId,
        is_waiting: bool,
        watermarks: &mut Watermarks,
        shard: &Shard,
        core: &Core,
    ) -> Option<LogEntry> {
        if !matches!(shard.writer(id), WriterState::Open { .. }) {
            self.known.remove(&id);
            watermarks.forget(id);
            return None;
        }
        if is_waiting || !self.known.contains_key(&id) {
            self.see(shard, id, core.now);
        }
        let writer = self.known.get(&id).filter(|writer| !writer.is_closing)?;
        let is_silent = core.now >= writer.last_seen + core.config.writer_expiry;
        (is_silent && !watermarks.is_awaited(shard, id)).then_some(LogEntry::Close { writer: id })
    }
}
