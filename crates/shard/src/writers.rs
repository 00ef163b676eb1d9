//! The table of writers, which is what makes a push count exactly once.
//!
//! A writer is named by the index of the entry that opened it, so an unknown one is never new. A closed
//! writer leaves a tombstone with its final count, from which a worker that was paused for long still learns
//! exactly which pushes to send again. Only the oldest tombstones are forgotten.

use std::collections::{BTreeMap, VecDeque};

use embank_planted::planted;
use embank_rows::TableId;
use embank_staleness::{Training, Tuning};
use embank_wire::{Full, LogIndex, Refusal, Sequence, WriterId};
use serde::{Deserialize, Serialize};

/// Many times a thousand workers on dozens of tables, and still a few megabytes.
const MAX_OPEN_WRITERS: usize = 1 << 18;

/// About what a writer takes, here and in its primary.
const WRITER_BYTES: u64 = 128;

/// What a shard knows of a writer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum WriterState {
    /// Its pushes up to `applied` are applied, and it may push the next.
    Open { applied: Sequence },
    /// Its pushes up to `applied` are applied, and no later one ever will be.
    Closed { applied: Sequence },
    /// It was never opened, or has been forgotten.
    Unknown,
}

/// Whether a writer whose latest push was `last` has sent push `sequence` before. A push that skips one is refused.
pub fn is_repeated_push(sequence: Sequence, last: Sequence) -> Result<bool, Refusal> {
    if sequence > last.next() {
        return Err(Refusal::Gap);
    }
    planted!(Bug::NoDedup, return Ok(false));
    Ok(sequence <= last)
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct OpenWriter {
    pub table: TableId,
    pub applied: Sequence,
    /// How many pushes its table had had at its latest.
    pub last_push: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Writers {
    open: BTreeMap<WriterId, OpenWriter>,
    tombstones: BTreeMap<WriterId, Sequence>,
    closing_order: VecDeque<WriterId>,
    /// Writers opened before this entry belong to an older history.
    history_began: LogIndex,
}

impl Writers {
    pub fn state(&self, id: WriterId) -> WriterState {
        match (self.open.get(&id), self.tombstones.get(&id)) {
            (Some(writer), _) => WriterState::Open { applied: writer.applied },
            (None, Some(&applied)) => WriterState::Closed { applied },
            (None, None) => WriterState::Unknown,
        }
    }

    pub fn open_ids(&self) -> impl Iterator<Item = WriterId> {
        self.open.keys().copied()
    }

    pub fn get(&self, id: WriterId) -> Option<&OpenWriter> {
        self.open.get(&id)
    }

    pub fn get_mut(&mut self, id: WriterId) -> Option<&mut OpenWriter> {
        self.open.get_mut(&id)
    }

    /// Why a writer that is neither open nor has a tombstone is refused.
    pub fn refuse_unknown(&self, id: WriterId) -> Refusal {
        if id.0 < self.history_began.0 { Refusal::HistoryChanged } else { Refusal::UnknownWriter }
    }

    /// The memory of the open writers. Tombstones are few and small, and nobody could free them.
    pub fn bytes(&self) -> u64 {
        self.open.len() as u64 * WRITER_BYTES
    }

    pub fn check_capacity(&self) -> Result<(), Refusal> {
        if self.open.len() >= MAX_OPEN_WRITERS {
            return Err(Refusal::Full(Full::Writers));
        }
        Ok(())
    }

    /// Opens the writer named by entry `index`, unless there are too many.
    pub fn open(&mut self, index: LogIndex, table: TableId) {
        if self.check_capacity().is_ok() {
            self.open.insert(WriterId(index.0), OpenWriter { table, applied: Sequence(0), last_push: 0 });
        }
    }

    pub fn check_invariants(&self, applied: LogIndex, max_tombstones: usize) {
        for id in self.open.keys().chain(self.tombstones.keys()) {
            assert!(
                (self.history_began.0..=applied.0).contains(&id.0),
                "an entry of this history opened writer {id}"
            );
        }
        assert!(self.open.keys().all(|id| !self.tombstones.contains_key(id)), "a closed writer stays closed");
        assert_eq!(
            self.closing_order.len(),
            self.tombstones.len(),
            "every tombstone is forgotten in its turn"
        );
        assert!(self.tombstones.len() <= max_tombstones.max(1), "tombstones are bounded");
    }

    /// Closes a writer if it is open, and returns it.
    pub fn close(&mut self, id: WriterId, max_tombstones: usize) -> Option<OpenWriter> {
        let writer = self.open.remove(&id)?;
        self.tombstones.insert(id, writer.applied);
        self.closing_order.push_back(id);
        let excess = self.closing_order.len().saturating_sub(max_tombstones.max(1));
        for oldest in self.closing_order.drain(..excess) {
            self.tombstones.remove(&oldest);
        }
        Some(writer)
    }

    /// Forgets every writer, so that no retry crosses into the history that begins at `index`.
    pub fn begin_history(&mut self, index: LogIndex) {
        *self = Self { history_began: index, ..Self::default() };
    }

    /// Counts the writers of `table` anew, and those of them that have pushed lately.
    pub fn count(&self, table: TableId, tuning: &Tuning, training: &mut Training) {
        let writers = || self.open.values().filter(|writer| writer.table == table);
        training.writers = writers().count() as u32;
        let lately = training
            .pushes
            .saturating_sub(u64::from(tuning.idle_rounds) * u64::from(training.writers))
            .max(1);
        training.caches = writers().filter(|writer| writer.last_push >= lately).count() as u32;
    }
}
