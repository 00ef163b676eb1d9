//! A replica's view of its log: what is in it, what is saved, and the recent part in memory.
//!
//! Entries gather between two calls of [`Log::flush`], which sends them to the disk with one sync.
//! That, and the disk's folding of the syncs that queue behind a slow one, is the group commit.

use std::collections::VecDeque;
use std::time::Duration;

use embank_placement::{Durability, Position};
use embank_store::{Command, Record, Recovered};
use embank_wire::{Epoch, LogIndex, Time};

use crate::interface::{Outbox, ReplicaConfig};
use crate::replication::outline::LogOutline;
use crate::replication::waits::WaitTimer;

/// With durability "memory": how often the log is synced all the same.
const LAZY_SYNC: Duration = Duration::from_millis(200);
/// With durability "memory": how far acknowledgements may run ahead of the disk.
const MAX_UNSYNCED_BYTES: u64 = 256 << 20;
/// Counted for each entry on top of its payload, so that tiny ones are bounded too.
pub(crate) const RECORD_OVERHEAD: usize = 64;

#[derive(Debug)]
pub(crate) struct Log {
    pub outline: LogOutline,
    /// Entries up to here are on this replica's disk, or in its memory if that is all that is asked.
    pub saved: LogIndex,
    /// Entries up to here will never be removed, unless an operator accepts a loss.
    pub committed: LogIndex,
    /// Another replica with rows has, or had, the log up to here. What follows is not trimmed, and a
    /// new backup takes all of it: with that replica's rows it makes up the shard.
    pub anchor: LogIndex,
    /// Some entry up to here cannot be read. So nobody can catch up from before, and they all go once the rows are saved.
    pub damaged_through: LogIndex,
    /// The last entry that was too large for one message.
    pub last_large: LogIndex,
    whole_entry_bytes: usize,
    /// The bytes appended since the process started.
    pub appended_bytes: u64,
    pub disk_waits: WaitTimer,
    /// Consecutive, and ending at the tip.
    recent: VecDeque<Record>,
    recent_bytes: usize,
    /// How many of `recent`, at its end, the disk has not been given.
    unwritten: usize,
    syncs: VecDeque<Sync>,
    last_sync: Sync,
    synced_bytes: u64,
    synced_at: Time,
}

/// A sync that has been asked for. Its ticket is the count of bytes that it covers.
#[derive(Clone, Copy, Debug, Default)]
struct Sync {
    bytes: u64,
    through: LogIndex,
    asked: Time,
}

pub(crate) fn record_bytes(record: &Record) -> usize {
    record.payload.len() + RECORD_OVERHEAD
}

impl Log {
    pub fn new(found: &Recovered, config: &ReplicaConfig) -> Self {
        let position = |(epoch, index): (Epoch, LogIndex)| Position { epoch, index };
        let (base, tip) = (position(found.base), position(found.last));
        let starts =
            found.epochs.iter().copied().map(position).filter(|start| start.epoch > base.epoch).collect();
        Self {
            outline: LogOutline { base, starts, tip },
            saved: tip.index,
            committed: found.committed,
            anchor: base.index,
            damaged_through: LogIndex(0),
            last_large: LogIndex(0),
            whole_entry_bytes: config.whole_entry_bytes,
            appended_bytes: 0,
            disk_waits: WaitTimer::default(),
            recent: VecDeque::new(),
            recent_bytes: 0,
            unwritten: 0,
            syncs: VecDeque::new(),
            last_sync: Sync::default(),
            synced_bytes: 0,
            synced_at: Time::default(),
        }
    }

    pub fn tip(&self) -> LogIndex {
        self.outline.tip.index
    }

    pub fn base(&self) -> LogIndex {
        self.outline.base.index
    }

    /// Panics if the log does not reach `index`.
    pub fn position(&self, index: LogIndex) -> Position {
        self.outline.position(index).unwrap_or_else(|| panic!("entry {index} is outside {:?}", self.outline))
    }

    /// Whether the log from `index` on can be read without the disk.
    pub fn is_in_memory(&self, index: LogIndex) -> bool {
        self.recent.front().is_some_and(|first| first.index <= index)
    }

    pub fn append(&mut self, record: Record) {
        self.outline.extend(Position { epoch: record.epoch, index: record.index });
        self.appended_bytes += record_bytes(&record) as u64;
        if record.payload.len() > self.whole_entry_bytes {
            self.last_large = record.index;
        }
        self.recent_bytes += record_bytes(&record);
        self.recent.push_back(record);
        self.unwritten += 1;
    }

    pub fn commit(&mut self, through: LogIndex) {
        self.committed = self.committed.max(through.min(self.tip()));
    }

    /// Hands the new entries to the disk.
    pub fn write(&mut self, out: &mut Outbox) {
        if self.unwritten > 0 {
            let records = self.recent.range(self.recent.len() - self.unwritten..).cloned().collect();
            out.disk(Command::Append { records, committed: self.committed });
            self.unwritten = 0;
        }
    }

    /// Hands the new entries to the disk, and has them synced as `durability` asks.
    pub fn flush(&mut self, now: Time, durability: Durability, out: &mut Outbox) {
        self.write(out);
        let is_lazy =
            durability == Durability::Memory && self.appended_bytes - self.synced_bytes < MAX_UNSYNCED_BYTES;
        if is_lazy {
            self.saved = self.tip();
        }
        if self.appended_bytes > self.last_sync.bytes && (!is_lazy || now >= self.last_sync.asked + LAZY_SYNC)
        {
            self.last_sync = Sync { bytes: self.appended_bytes, through: self.tip(), asked: now };
            self.syncs.push_back(self.last_sync);
            out.disk(Command::Sync { ticket: self.appended_bytes });
        }
        self.disk_waits.note(now, self.saved < self.tip(), self.saved, self.last_large);
    }

    pub fn handle_synced(&mut self, now: Time, ticket: u64) {
        self.synced_at = now;
        while let Some(sync) = self.syncs.pop_front_if(|sync| sync.bytes <= ticket) {
            self.saved = self.saved.max(sync.through);
            self.synced_bytes = sync.bytes;
        }
    }

    /// Since when the disk has been at the oldest outstanding sync. Its wait behind those that have ended is no stall.
    pub fn syncing_since(&self) -> Option<Time> {
        self.syncs.front().map(|sync| sync.asked.max(self.synced_at))
    }

    /// How much that sync has to write.
    pub fn syncing_bytes(&self) -> u64 {
        self.syncs.front().map_or(0, |sync| sync.bytes.saturating_sub(self.synced_bytes))
    }

    /// Removes the uncommitted entries after `tip`.
    pub fn truncate(&mut self, tip: Position, out: &mut Outbox) {
        assert!(tip.index >= self.committed, "committed entries cannot be undone");
        self.write(out);
        out.disk(Command::Truncate { after: tip.index });
        self.outline.cut_after(tip);
        self.forget_after(tip.index);
    }

    /// Discards the log and the extents, and starts again after `base`, which is committed.
    pub fn reset(&mut self, base: Position, out: &mut Outbox) {
        self.write(out);
        out.disk(Command::Reset { after: (base.epoch, base.index) });
        self.outline = LogOutline::empty_after(base);
        self.forget_after(LogIndex(0));
        (self.saved, self.committed, self.anchor) = (base.index, base.index, base.index);
        self.damaged_through = LogIndex(0);
    }

    fn forget_after(&mut self, index: LogIndex) {
        while let Some(record) = self.recent.pop_back_if(|record| record.index > index) {
            self.recent_bytes -= record_bytes(&record);
        }
        (self.saved, self.last_large) = (self.saved.min(index), self.last_large.min(index));
        for sync in &mut self.syncs {
            sync.through = sync.through.min(index);
        }
    }

    /// Lets the disk drop the entries up to `through`, or up to the anchor if that comes first.
    pub fn trim(&mut self, through: LogIndex, out: &mut Outbox) {
        let through = through.min(self.anchor);
        if through > self.base() {
            self.outline.cut_through(self.position(through));
            out.disk(Command::Trim { through });
        }
    }

    pub fn check_invariants(&self) {
        let marks = [self.base(), self.anchor, self.committed, self.tip()];
        assert!(marks.is_sorted(), "the log's base, anchor, commit and tip are in order: {marks:?}");
        assert!(self.saved <= self.tip(), "only logged entries are saved");
        let mut newest_first = self.recent.iter().rev().zip((0..=self.tip().0).rev());
        assert!(newest_first.all(|(record, index)| record.index.0 == index), "recent entries end at the tip");
        assert_eq!(self.recent_bytes, self.recent.iter().map(record_bytes).sum::<usize>());
        assert!(self.unwritten <= self.recent.len(), "an entry stays in memory until the disk has it");
    }

    /// Drops from memory the entries up to `unneeded`, and more if they exceed `max_bytes`.
    pub fn evict(&mut self, unneeded: LogIndex, max_bytes: usize) {
        while self.recent.len() > self.unwritten
            && let Some(record) =
                self.recent.pop_front_if(|r| r.index <= unneeded || self.recent_bytes > max_bytes)
        {
            self.recent_bytes -= record_bytes(&record);
        }
    }
}

/// Reads a log in order: from memory if it can, and else from the disk, a batch ahead.
#[derive(Debug, Default)]
pub(crate) struct LogCursor {
    fetched: VecDeque<Record>,
    fetched_bytes: usize,
    asked: Option<LogIndex>,
    /// The most that it asks for at once, if that is more than a batch.
    pub max_bytes: usize,
    /// Its owner has no way round a damaged entry, which is then an error of the disk.
    pub needs_every_entry: bool,
}

impl LogCursor {
    /// The entry at `index`, which must be in the log, or `None` until the disk has answered.
    pub fn read(
        &mut self,
        log: &Log,
        index: LogIndex,
        config: &ReplicaConfig,
        out: &mut Outbox,
    ) -> Option<Record> {
        if let Some(first) = log.recent.front().filter(|first| first.index <= index) {
            self.forget();
            return Some(log.recent[(index.0 - first.index.0) as usize].clone());
        }
        // The log may have been cut and rewritten since the disk read these.
        let wanted = log.position(index);
        let record =
            self.fetched.pop_front().filter(|r| Position { epoch: r.epoch, index: r.index } == wanted);
        match &record {
            Some(record) => self.fetched_bytes -= record_bytes(record),
            None => self.forget(),
        }
        let from = self.fetched.back().or(record.as_ref()).map_or(index, |last| last.index.next());
        let on_disk_only = log.recent.front().map_or(log.tip().next(), |first| first.index);
        // A busy disk takes one read for each sync of the log, so this size sets the pace of a catch-up.
        let batch_bytes = config.batch_bytes.max(self.max_bytes.min(config.recent_bytes / 4));
        if self.asked.is_none() && from < on_disk_only && self.fetched_bytes <= batch_bytes {
            self.asked = Some(from);
            out.disk(match self.needs_every_entry {
                true => Command::Read { from, max_bytes: batch_bytes },
                false => Command::TryRead { from, max_bytes: batch_bytes },
            });
        }
        record
    }

    /// Takes the disk's answer, if this cursor asked for it.
    pub fn handle_records(&mut self, from: LogIndex, records: &[Record]) {
        if self.asked.take_if(|asked| *asked == from).is_some() {
            self.fetched_bytes += records.iter().map(record_bytes).sum::<usize>();
            self.fetched.extend(records.iter().cloned());
        }
    }

    /// Whether it waits for the entries `from` there. If those are damaged, it reads no more from the disk.
    pub fn has_asked(&self, from: LogIndex) -> bool {
        self.asked == Some(from)
    }

    fn forget(&mut self) {
        self.fetched.clear();
        self.fetched_bytes = 0;
    }
}

#[cfg(test)]
mod tests {
    use embank_rows::ShardId;

    use super::*;

    fn record(epoch: u64, index: u64) -> Record {
        Record { epoch: Epoch(epoch), index: LogIndex(index), payload: Default::default() }
    }

    /// A log of three entries whose sync is under way, of which the last two are then replaced.
    fn rewritten(meanwhile: impl FnOnce(&mut Log, &mut Outbox)) -> (Log, Outbox) {
        let mut log = Log::new(&Recovered::default(), &ReplicaConfig::default());
        let mut out = Outbox { shard: ShardId(0), outputs: VecDeque::new(), stats: Default::default() };
        (1..=3).for_each(|index| log.append(record(1, index)));
        log.flush(Time(0), Durability::Disk, &mut out);
        meanwhile(&mut log, &mut out);
        log.truncate(log.position(LogIndex(1)), &mut out);
        (2..=3).for_each(|index| log.append(record(2, index)));
        log.flush(Time(0), Durability::Disk, &mut out);
        (log, out)
    }

    #[test]
    fn a_sync_from_before_a_cut_does_not_save_what_came_after() {
        let mut ticket = 0;
        let (mut log, _) = rewritten(|log, _| ticket = log.appended_bytes);
        log.handle_synced(Time(0), ticket);
        assert_eq!(log.saved, LogIndex(1));
    }

    #[test]
    fn what_was_read_ahead_before_a_cut_is_not_taken_for_what_came_after() {
        let (mut cursor, config) = (LogCursor::default(), ReplicaConfig::default());
        let (mut log, mut out) = rewritten(|log, out| {
            log.evict(LogIndex(3), 0);
            assert_eq!(cursor.read(log, LogIndex(1), &config, out), None);
        });
        log.evict(LogIndex(3), 0);
        cursor.handle_records(LogIndex(1), &[1, 2, 3].map(|index| record(1, index)));
        assert_eq!(cursor.read(&log, LogIndex(1), &config, &mut out), Some(record(1, 1)));
        assert_eq!(cursor.read(&log, LogIndex(2), &config, &mut out), None);
    }

    #[test]
    fn a_sync_is_timed_only_from_the_end_of_the_one_before() {
        let mut log = Log::new(&Recovered::default(), &ReplicaConfig::default());
        let mut out = Outbox { shard: ShardId(0), outputs: Default::default(), stats: Default::default() };
        let tickets = [1, 2].map(|index| {
            log.append(record(1, index));
            log.flush(Time(index), Durability::Disk, &mut out);
            log.appended_bytes
        });
        log.handle_synced(Time(500), tickets[0]);
        assert_eq!(log.syncing_since(), Some(Time(500)));
    }
}
