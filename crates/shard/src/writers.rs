//! The table of writers, which is what makes a push count exactly once.
//!
//! A writer is named by the index of the entry that opened it, so an unknown one is never new. A closed
//! writer leaves a tombstone with its final count, from which a worker that was paused for long still learns
//! exactly which pushes to send again. Only the oldest tombstones are forgotten.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use embank_planted::planted;
use embank_rows::TableId;
use embank_staleness::{Training, Tuning};
use embank_wire::{Full, LogIndex, Refusal, Sequence, WriterId};
use serde::{Deserialize, Serialize};

/// Ten thousand caches on a hundred tables. All of them still fit in the one frame that begins a copy.
const MAX_OPEN_WRITERS: usize = 1 << 20;

/// About what a writer takes, here and in its primary.
const WRITER_BYTES: u64 = 160;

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
    /// The number of its latest push among all of its table's, or 0.
    last_push: u64,
}

/// Counts one table's writers as they come and go, so that nobody has to look through them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct TableWriters {
    open: u32,
    /// The `last_push` of each one that has pushed lately.
    active: BTreeSet<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Writers {
    open: BTreeMap<WriterId, OpenWriter>,
    /// The tables that have open writers.
    by_table: BTreeMap<TableId, TableWriters>,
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

    pub fn open_ids(&self, first: WriterId) -> impl Iterator<Item = WriterId> {
        self.open.range(first..).map(|(&id, _)| id)
    }

    pub fn get(&self, id: WriterId) -> Option<&OpenWriter> {
        self.open.get(&id)
    }

    /// Notes that an open writer's push `sequence` is applied, as its table's push number `table_push`.
    pub fn record_push(&mut self, id: WriterId, sequence: Sequence, table_push: u64) {
        let writer = self.open.get_mut(&id).expect("only an open writer's push is applied");
        writer.applied = writer.applied.max(sequence);
        if let Some(TableWriters { active, .. }) = self.by_table.get_mut(&writer.table) {
            active.remove(&std::mem::replace(&mut writer.last_push, table_push));
            active.insert(table_push);
        }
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
            self.by_table.entry(table).or_default().open += 1;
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
        for (&table, TableWriters { open, active }) in &self.by_table {
            let writers = || self.open.values().filter(|writer| writer.table == table);
            assert_eq!(writers().count(), *open as usize, "a table's writers are counted");
            let listed = writers().filter(|writer| active.contains(&writer.last_push));
            assert_eq!(listed.count(), active.len(), "only open writers are active, each once");
        }
    }

    /// Closes a writer if it is open, and returns it.
    pub fn close(&mut self, id: WriterId, max_tombstones: usize) -> Option<OpenWriter> {
        let writer = self.open.remove(&id)?;
        if let Some(of_table) = self.by_table.get_mut(&writer.table) {
            of_table.open = of_table.open.saturating_sub(1);
            of_table.active.remove(&writer.last_push);
            if of_table.open == 0 {
                self.by_table.remove(&writer.table);
            }
        }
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

    /// Tells `training` how many writers its table has, and how many of them have pushed lately.
    ///
    /// A writer that has been idle for some rounds is not counted again until it pushes.
    pub fn count(&mut self, table: TableId, tuning: &Tuning, training: &mut Training) {
        let Some(TableWriters { open, active }) = self.by_table.get_mut(&table) else {
            return (training.writers, training.caches) = (0, 0);
        };
        let lately = training.pushes.saturating_sub(u64::from(tuning.idle_rounds) * u64::from(*open));
        while active.first().is_some_and(|&last_push| last_push < lately) {
            active.pop_first();
        }
        (training.writers, training.caches) = (*open, active.len() as u32);
    }
}
