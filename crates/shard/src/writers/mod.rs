//! The table of writers, which is what makes a push count exactly once.
//!
//! A writer is named by the index of the entry that opened it, so an unknown one is never new. A closed
//! writer leaves a tombstone with its final count, from which a worker that was paused for long still learns
//! exactly which pushes to send again. Only the oldest tombstones are forgotten.
//!
//! Each push says how many updates its host still holds for this shard. The latest figure is added to
//! `updates_abandoned` when the writer is closed or expires. That misses the steps which never reached the log, and
//! overcounts for a host that is silent for two minutes and then delivers after all.

pub(crate) mod authors;
pub(crate) mod generations;
pub(crate) mod runs;
pub(crate) mod seats;
pub(crate) mod trail;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use embank_planted::planted;
use embank_rows::TableId;
use embank_wire::{
    Full, LogIndex, OversizedStep, Push, Rates, Refusal, Retired, Sequence, TableSet, WriterId,
};
use serde::{Deserialize, Serialize};

use self::seats::Seats;
use crate::retention::deletion::SettledDeletions;

/// Far more than any job has. All of them still fit in the one frame that begins a copy.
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

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Writers {
    /// Each with its last applied push, as are the tombstones.
    open: BTreeMap<WriterId, Sequence>,
    tombstones: BTreeMap<WriterId, Sequence>,
    closing_order: VecDeque<WriterId>,
    /// Writers opened before this entry belong to an older history.
    history_began: LogIndex,
    /// Deletions count once too, within a history.
    pub deletions: SettledDeletions,
    retired_jobs: Retired,
    retired_given_up: Retired,
    /// No later writer has been forgotten. The files of an earlier release do not say.
    forgotten_through: Option<WriterId>,
    /// The shard's time at each open writer's latest [`crate::LogEntry::Silence`], and how long that had lasted.
    pub silences: BTreeMap<WriterId, (u64, Duration)>,
    /// The [`Push::held`] of each open writer's last push, unless that is 0.
    pub held: BTreeMap<WriterId, u64>,
    /// What writers held when they were closed.
    pub updates_abandoned: u64,
    /// The tables that each open writer's synchronous rounds have had rates for.
    stepped: BTreeMap<WriterId, TableSet>,
    /// That is known from this writer on. The files of an earlier release do not say.
    stepped_known_from: Option<WriterId>,
    /// The entry of each open writer's latest synchronous round, unless it has since pushed more than that round's excess.
    pub latest_rounds: BTreeMap<WriterId, LogIndex>,
    /// The step for which each writer was closed, if that was the reason. It goes with the tombstone.
    pub oversized: BTreeMap<WriterId, OversizedStep>,
    pub seats: Seats,
    /// The open writers whose last push ended a window. Their hosts take further steps without a word to the shard.
    pub in_windows: BTreeSet<WriterId>,
}

impl Writers {
    pub fn state(&self, id: WriterId) -> WriterState {
        match (self.open.get(&id), self.tombstones.get(&id)) {
            (Some(&applied), _) => WriterState::Open { applied },
            (None, Some(&applied)) => WriterState::Closed { applied },
            (None, None) => WriterState::Unknown,
        }
    }

    pub fn open_ids(&self, first: WriterId) -> impl Iterator<Item = WriterId> {
        self.open.range(first..).map(|(&id, _)| id)
    }

    /// Counts `push` as applied if it is the next of an open writer, and says whether it is.
    pub fn take(&mut self, push: &Push) -> bool {
        let Some(applied) = self.open.get_mut(&push.writer) else { return false };
        let is_next = is_repeated_push(push.sequence, *applied) == Ok(false);
        if is_next {
            *applied = push.sequence.max(*applied);
            self.in_windows.remove(&push.writer);
            match push.held {
                0 => self.held.remove(&push.writer),
                held => self.held.insert(push.writer, held),
            };
        }
        is_next
    }

    /// Notes that a writer was in a synchronous round with these `rates`, in the entry `index`.
    pub fn note_step(&mut self, id: WriterId, rates: &Rates, index: LogIndex) {
        self.latest_rounds.insert(id, index);
        let stepped = self.stepped.entry(id).or_default();
        if !stepped.covers(rates, |(), _| true) {
            *stepped = stepped.zip(rates, |known, rate| known.or(rate.map(drop)));
        }
    }

    pub fn is_holding(&self, id: WriterId) -> bool {
        self.held.contains_key(&id) || self.in_windows.contains(&id)
    }

    pub fn may_have_stepped(&self, id: WriterId, table: TableId) -> bool {
        self.stepped_known_from.is_none_or(|first| id < first)
            || self.stepped.get(&id).is_some_and(|tables| tables.contains(table))
    }

    /// Why a writer that is neither open nor has a tombstone is refused.
    pub fn refuse_unknown(&self, id: WriterId) -> Refusal {
        if id.0 < self.history_began.0 { Refusal::HistoryChanged } else { Refusal::UnknownWriter }
    }

    /// Whether a writer that is neither open nor has a tombstone is known not to have been opened in this history.
    pub fn was_never_opened(&self, id: WriterId, max_tombstones: usize) -> bool {
        let is_remembered =
            self.forgotten_through.map_or(self.tombstones.len() < max_tombstones, |it| id > it);
        id.0 > self.history_began.0 && is_remembered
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
    pub fn open(&mut self, index: LogIndex) {
        if self.check_capacity().is_ok() {
            self.open.insert(WriterId(index.0), Sequence(0));
            self.stepped_known_from.get_or_insert(WriterId(index.0));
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

    pub fn note_silence(&mut self, id: WriterId, now_ms: u64, lasted: Duration) {
        self.silences.remove(&id);
        if self.open.contains_key(&id) && !lasted.is_zero() {
            self.silences.insert(id, (now_ms, lasted));
        }
    }

    /// Closes a writer at entry `index`, if it is open.
    pub fn close(&mut self, id: WriterId, index: LogIndex, max_tombstones: usize) {
        let Some(applied) = self.open.remove(&id) else { return };
        self.silences.remove(&id);
        self.latest_rounds.remove(&id);
        let (held, stepped) = (self.held.remove(&id).unwrap_or(0), self.stepped.remove(&id));
        self.updates_abandoned = self.updates_abandoned.saturating_add(held);
        let was_in_windows = self.in_windows.remove(&id);
        self.seats.leave(id, stepped.filter(|_| held > 0 || was_in_windows));
        self.tombstones.insert(id, applied);
        self.closing_order.push_back(id);
        let excess = self.closing_order.len().saturating_sub(max_tombstones.max(1));
        for oldest in self.closing_order.drain(..excess) {
            self.tombstones.remove(&oldest);
            self.oversized.remove(&oldest);
            self.forgotten_through = Some(self.forgotten_through.unwrap_or(WriterId(index.0)).max(oldest));
        }
    }

    /// The same, because its round was `oversized`.
    pub fn refuse(&mut self, id: WriterId, oversized: OversizedStep, index: LogIndex, max_tombstones: usize) {
        if self.open.contains_key(&id) {
            self.oversized.insert(id, oversized);
            self.close(id, index, max_tombstones);
        }
    }

    /// Forgets every writer, so that no retry crosses into the history that begins at `index`.
    pub fn begin_history(&mut self, index: LogIndex) {
        *self = Self { history_began: index, ..Self::default() };
    }
}
