//! A replica's rows: loading them, applying the log to them, and saving them as segments.
//!
//! The rows come from a segment and the log since. Starting up and taking a copy from the primary
//! therefore end in the same way, with a replay.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use embank_placement::RowsHeld;
use embank_rows::mix;
use embank_shard::{Loader, LogEntry, Scan, Shard, ShardConfig};
use embank_store::{Command, Completion, Recovered, SegmentSpan};
use embank_wire::{LogIndex, Time};

use crate::interface::{Outbox, ReplicaConfig, time_for};
use crate::log::{Log, LogCursor, record_bytes};
use crate::message::Headroom;

/// How long to wait after the disk had no room for a segment.
const RETRY_SEGMENT: Duration = Duration::from_secs(5);
/// How many blocks of rows may be on their way to or from a disk. A busy one takes them a sync at a time.
pub(crate) const BLOCKS_AT_ONCE: u64 = 8;
const SHORT_TURN_BYTES: usize = 256 << 10;
const MAX_EXPECTED_DIGESTS: usize = 64;

pub(crate) struct AppliedState {
    settings: ShardConfig,
    rows: Rows,
    /// The position of the segment on disk. The log after it is needed for a restart.
    segment: LogIndex,
    /// How many bytes had been logged, `inherited_bytes` included, when that segment was finished.
    logged_at_segment: u64,
    /// The size of the log that was found at the start.
    inherited_bytes: u64,
    /// When the next block of a local segment may be written.
    next_block: Time,
    /// No segment starts before this, because the last one found the disk full.
    retry_at: Time,
    /// Segment commands that the disk has not answered, and how many of those we have given up on.
    outstanding: u64,
    stale: u64,
    pub cursor: LogCursor,
    /// The result of the latest sampled entry here, and those of the primary that are still to come.
    pub digest: Option<(LogIndex, u64)>,
    expected: VecDeque<(LogIndex, u64)>,
}

enum Rows {
    Missing,
    /// A copy is arriving. It goes to the disk and into memory at once.
    Arriving {
        loader: Loader,
        position: LogIndex,
        consistent_at: Option<LogIndex>,
    },
    Loading {
        loader: Loader,
        consistent_at: LogIndex,
    },
    Present {
        shard: Shard,
        caught_up: bool,
        saving: Option<Saving>,
    },
}

/// A local segment under way.
struct Saving {
    /// `None` once the last block is written.
    scan: Option<Scan>,
    position: LogIndex,
    /// [`Log::appended_bytes`] at the last block.
    log_bytes: u64,
}

impl AppliedState {
    pub fn new(settings: ShardConfig, found: &Recovered, out: &mut Outbox) -> Self {
        let mut state = Self {
            settings,
            rows: Rows::Missing,
            segment: LogIndex(0),
            logged_at_segment: 0,
            inherited_bytes: found.log_bytes,
            next_block: Time::default(),
            retry_at: Time::default(),
            outstanding: 0,
            stale: 0,
            cursor: LogCursor::default(),
            digest: None,
            expected: VecDeque::new(),
        };
        if let Some(SegmentSpan { position, consistent_at }) = found.segment {
            state.segment = position;
            state.rows = Rows::Loading { loader: Loader::new(settings), consistent_at };
            (0..BLOCKS_AT_ONCE).for_each(|_| state.command(Command::LoadSegment, out));
        } else if found.base.1 == LogIndex(0) {
            state.rows = Rows::present(Shard::new(settings));
        }
        state
    }

    pub fn held(&self) -> RowsHeld {
        match self.rows {
            Rows::Missing | Rows::Arriving { .. } => RowsHeld::Missing,
            Rows::Present { caught_up: true, .. } => RowsHeld::Ready,
            Rows::Loading { .. } | Rows::Present { .. } => RowsHeld::Loading,
        }
    }

    pub fn shard(&self) -> Option<&Shard> {
        if let Rows::Present { shard, .. } = &self.rows { Some(shard) } else { None }
    }

    pub fn shard_mut(&mut self) -> Option<&mut Shard> {
        if let Rows::Present { shard, .. } = &mut self.rows { Some(shard) } else { None }
    }

    pub fn memory_bytes(&self) -> u64 {
        match &self.rows {
            Rows::Missing => 0,
            Rows::Arriving { loader, .. } | Rows::Loading { loader, .. } => loader.memory_bytes(),
            Rows::Present { shard, .. } => shard.memory_bytes(),
        }
    }

    /// The log up to here is not needed for a restart.
    pub fn segment(&self) -> LogIndex {
        self.segment
    }

    /// Forgets the rows and whatever was being done with them.
    pub fn discard(&mut self, out: &mut Outbox) {
        out.disk(Command::AbandonSegment);
        (self.rows, self.segment, self.stale) = (Rows::Missing, LogIndex(0), self.outstanding);
        self.digest = None;
        self.expected.clear();
    }

    /// Forgets the rows after the log was reset. A log that starts at the beginning needs none.
    pub fn restart(&mut self, log: &Log, out: &mut Outbox) {
        self.discard(out);
        self.logged_at_segment = self.inherited_bytes + log.appended_bytes;
        if log.base() == LogIndex(0) {
            self.rows = Rows::present(Shard::new(self.settings));
        }
    }

    /// Notes the primary's result for an entry, to be compared with ours.
    pub fn expect_digest(&mut self, digest: (LogIndex, u64)) {
        if self.expected.len() < MAX_EXPECTED_DIGESTS
            && self.expected.back().is_none_or(|last| last.0 < digest.0)
        {
            self.expected.push_back(digest);
        }
    }

    /// Applies committed entries. Returns whether it stopped only to let other work have a turn.
    pub fn apply(&mut self, log: &Log, config: &ReplicaConfig, out: &mut Outbox) -> bool {
        let Rows::Present { shard, caught_up, .. } = &mut self.rows else { return false };
        let mut bytes = 0;
        // Reads and acknowledgements wait meanwhile, so turns are short. They grow with the backlog, or a
        // busy server that gives few of them would never catch up.
        let at_least = shard.applied().0 + log.committed.0.saturating_sub(shard.applied().0) / 4;
        while shard.applied() < log.committed
            && bytes < config.uncommitted_bytes
            && (bytes < SHORT_TURN_BYTES || shard.applied().0 < at_least)
        {
            let index = shard.applied().next();
            let Some(record) = self.cursor.read(log, index, config, out) else { return false };
            bytes += record_bytes(&record);
            let entry =
                LogEntry::decode(&record.payload).expect("a committed entry was encoded by a primary");
            let Some(digest) = shard.apply(index, &entry) else { continue };
            self.digest = Some((index, digest));
            while let Some(expected) = self.expected.pop_front_if(|expected| expected.0 <= index) {
                out.stats.digests_compared += u64::from(expected.0 == index);
                if expected.0 == index && expected.1 != digest {
                    // The primary's rows are the ones that workers have seen.
                    out.stats.digests_mismatched += 1;
                    self.discard(out);
                    return false;
                }
            }
        }
        *caught_up |= shard.applied() == log.committed
            || (shard.is_consistent() && log.is_in_memory(shard.applied().next()));
        shard.applied() < log.committed
    }

    /// Starts or continues a local segment. Returns when it next wants to, if that depends on time.
    pub fn save(
        &mut self,
        now: Time,
        log: &mut Log,
        config: &ReplicaConfig,
        headroom: Headroom,
        out: &mut Outbox,
    ) -> Option<Time> {
        let Rows::Present { shard, caught_up: true, saving } = &mut self.rows else { return None };
        let log_bytes = self.inherited_bytes + log.appended_bytes;
        if saving.is_none() {
            // On a full disk a segment is the only way to make room, so it is worth trying early.
            let worth = if headroom.disk { shard.segment_bytes() } else { 0 }.max(config.min_log_bytes);
            let grown = log_bytes - self.logged_at_segment;
            // So that a server's shards, and a shard's two copies, do not all write at once.
            let jitter = mix(self.settings.hash_seed ^ u64::from(self.settings.shard.0)) % (worth / 2 + 1);
            if grown < worth + jitter || now < self.retry_at {
                return None;
            }
            let position = shard.applied();
            *saving = Some(Saving { scan: Some(shard.scan()), position, log_bytes });
            out.disk(Command::BeginSegment { position });
        }
        let saving = saving.as_mut()?;
        let scan = saving.scan.as_mut().filter(|_| self.outstanding < BLOCKS_AT_ONCE)?;
        // Two bytes of segment for each byte of log bound the log, whatever the load.
        if now < self.next_block && 2 * (log_bytes - saving.log_bytes) < config.batch_bytes as u64 {
            return Some(self.next_block);
        }
        saving.log_bytes = log_bytes.min(saving.log_bytes + config.batch_bytes as u64 / 2);
        let command = if let Some(block) = shard.next_block(scan, config.batch_bytes) {
            self.next_block = now + time_for(block.len(), config.segment_bytes_per_s);
            Command::WriteBlock(block)
        } else {
            saving.scan = None;
            log.write(out);
            Command::FinishSegment { consistent_at: shard.applied() }
        };
        self.command(command, out);
        Some(now)
    }

    /// Starts on a copy whose scan began at `position`.
    pub fn begin_copy(&mut self, position: LogIndex, out: &mut Outbox) {
        self.discard(out);
        self.rows = Rows::Arriving { loader: Loader::new(self.settings), position, consistent_at: None };
        out.disk(Command::BeginSegment { position });
    }

    /// Adds a block to the copy, or gives the copy up if the block makes no sense.
    pub fn add_block(&mut self, block: Bytes, out: &mut Outbox) {
        let Rows::Arriving { loader, consistent_at: None, .. } = &mut self.rows else { return };
        match loader.add(&block) {
            Ok(()) => self.command(Command::WriteBlock(block), out),
            Err(_) => self.discard(out),
        }
    }

    /// Ends the copy. The log must reach `end`, where the scan ended.
    pub fn finish_copy(&mut self, end: LogIndex, log: &mut Log, out: &mut Outbox) {
        if let Rows::Arriving { consistent_at: consistent_at @ None, .. } = &mut self.rows {
            *consistent_at = Some(end);
            log.commit(end);
            log.write(out);
            self.command(Command::FinishSegment { consistent_at: end }, out);
        }
    }

    /// How many blocks of the arriving copy the disk has yet to take, or `None` if none is arriving.
    pub fn copy_backlog(&self) -> Option<u64> {
        matches!(self.rows, Rows::Arriving { .. }).then_some(self.outstanding - self.stale)
    }

    /// Forgets what a former primary was sending: digests, and a copy unless all of it is here.
    pub fn forget_primary(&mut self, out: &mut Outbox) {
        self.expected.clear();
        self.abandon_copy(out);
    }

    /// Gives up an arriving copy, unless all of it is here.
    pub fn abandon_copy(&mut self, out: &mut Outbox) {
        if matches!(self.rows, Rows::Arriving { consistent_at: None, .. }) {
            self.discard(out);
        }
    }

    /// Takes the answer to a segment command.
    pub fn handle_segment(&mut self, now: Time, completion: Completion, log: &Log, out: &mut Outbox) {
        self.outstanding -= 1;
        if self.stale > 0 {
            self.stale -= 1;
            return;
        }
        let log_bytes = self.inherited_bytes + log.appended_bytes;
        match (completion, std::mem::replace(&mut self.rows, Rows::Missing)) {
            (Completion::BlockWritten, rows) => self.rows = rows,
            (Completion::Block(block), Rows::Loading { mut loader, consistent_at }) => {
                match loader.add(&block) {
                    Ok(()) => {
                        self.rows = Rows::Loading { loader, consistent_at };
                        self.command(Command::LoadSegment, out);
                    }
                    Err(_) => self.discard(out),
                }
            }
            (Completion::SegmentEnd, Rows::Loading { loader, consistent_at }) => {
                self.finish_loading(loader, consistent_at, out)
            }
            (
                Completion::SegmentFinished,
                Rows::Arriving { loader, position, consistent_at: Some(consistent_at) },
            ) => {
                (self.segment, self.logged_at_segment) = (position, log_bytes);
                out.stats.segments_written += 1;
                self.finish_loading(loader, consistent_at, out);
            }
            (Completion::SegmentFinished, Rows::Present { shard, caught_up, saving: Some(saving) }) => {
                (self.segment, self.logged_at_segment) = (saving.position, log_bytes);
                out.stats.segments_written += 1;
                self.rows = Rows::Present { shard, caught_up, saving: None };
            }
            (Completion::SegmentAbandoned, Rows::Present { shard, caught_up, .. }) => {
                (self.retry_at, self.stale) = (now + RETRY_SEGMENT, self.outstanding);
                self.rows = Rows::Present { shard, caught_up, saving: None };
            }
            // A damaged segment, or no room for a copy. The log is still good, and must be kept.
            _ => self.discard(out),
        }
    }

    pub fn check_invariants(&self, log: &Log) {
        assert!(self.stale <= self.outstanding, "only unanswered commands are given up on");
        if let Some(shard) = self.shard() {
            assert!(shard.applied() <= log.committed, "only committed entries are applied");
            assert!(log.base() <= self.segment, "the log reaches back to the segment, for a restart");
            assert!(self.segment <= shard.applied(), "a segment holds only what was applied");
            shard.check_invariants();
        }
    }

    fn finish_loading(&mut self, loader: Loader, consistent_at: LogIndex, out: &mut Outbox) {
        self.stale = self.outstanding;
        match loader.finish(consistent_at) {
            Ok(shard) => self.rows = Rows::present(shard),
            Err(_) => self.discard(out),
        }
    }

    fn command(&mut self, command: Command, out: &mut Outbox) {
        self.outstanding += 1;
        out.disk(command);
    }
}

impl Rows {
    fn present(shard: Shard) -> Self {
        Self::Present { shard, caught_up: false, saving: None }
    }
}
