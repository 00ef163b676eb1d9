//! A replica's rows: loading them, applying the log to them, and saving them in extents.
//!
//! The rows come from the extents and the log since. After a restart the replay follows the loading. A copy from
//! the primary replays while it arrives, so it is up to date as soon as it is whole.

use std::collections::VecDeque;

use bytes::Bytes;
use embank_placement::RowsHeld;
use embank_shard::{Loader, LogEntry, SaveConfig, Saver, Shard, ShardConfig};
use embank_store::{Command, Completion, Manifest, Recovered};
use embank_wire::{LogIndex, Time};

use crate::interface::{MemoryShare, Outbox, ReplicaConfig};
use crate::replication::log::{Log, LogCursor, record_bytes};
use crate::replication::message::Headroom;
use crate::storage::saving::{LastFlush, Pacer, SaveQueue};
use crate::storage::scrubbing::ScrubTimer;

const SHORT_TURN_BYTES: usize = 256 << 10;
/// A replica that takes the log while it loads gets one turn at its disk for each sync, so the turn is long.
const BLOCKS_LOADED_AT_ONCE: usize = 16;
const MAX_EXPECTED_DIGESTS: usize = 64;
/// Memory is short once the rows could not grow by one part in this many. Tables then give back all their free slots.
const SHORT_MEMORY_PART: u64 = 8;

pub(crate) struct AppliedState {
    settings: ShardConfig,
    save_config: SaveConfig,
    rows: Rows,
    /// The position of the manifest on disk. The log after it is needed for a restart.
    saved: LogIndex,
    /// The size of the log that was found at the start.
    inherited_bytes: u64,
    /// How many bytes had been logged, `inherited_bytes` included, when the rows last began anew.
    logged_at_start: u64,
    queue: SaveQueue,
    /// Commands on extents that the disk has not answered, and how many of those we have given up on.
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
        /// `None` until the first block has come.
        loader: Option<Loader>,
        /// Where the primary took the latest block. Entries up to there can be replayed.
        position: LogIndex,
        is_whole: bool,
    },
    Loading {
        loader: Loader,
        consistent_at: LogIndex,
    },
    Present {
        shard: Shard,
        caught_up: bool,
        pacer: Box<Pacer>,
        scrub: ScrubTimer,
    },
}

impl AppliedState {
    pub fn new(settings: ShardConfig, config: &ReplicaConfig, found: &Recovered, out: &mut Outbox) -> Self {
        let mut state = Self {
            settings,
            save_config: config.save_config(),
            rows: Rows::Missing,
            saved: LogIndex(0),
            inherited_bytes: found.log_bytes,
            logged_at_start: 0,
            queue: SaveQueue::default(),
            outstanding: 0,
            stale: 0,
            cursor: LogCursor::default(),
            digest: None,
            expected: VecDeque::new(),
        };
        if let Some(Manifest { position, consistent_at, header, .. }) = found.manifest.clone()
            && let Ok(loader) = Loader::new(settings, state.save_config, header)
        {
            (state.saved, state.rows) = (position, Rows::Loading { loader, consistent_at });
            state.load_more(config, out);
        } else if found.base.1 == LogIndex(0) {
            state.begin_empty();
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

    /// The last entry applied, if entries are being applied.
    pub fn applied(&self) -> Option<LogIndex> {
        match &self.rows {
            Rows::Present { shard, .. } => Some(shard.applied()),
            Rows::Arriving { loader, .. } => loader.as_ref().map(Loader::applied),
            Rows::Missing | Rows::Loading { .. } => None,
        }
    }

    /// Whether writes have to wait for the flush, so that the log stays short.
    pub fn is_flush_overdue(&self) -> bool {
        matches!(&self.rows, Rows::Present { pacer, .. } if pacer.is_overdue)
    }

    pub fn memory_bytes(&self) -> u64 {
        match &self.rows {
            Rows::Missing | Rows::Arriving { loader: None, .. } => 0,
            Rows::Arriving { loader: Some(loader), .. } | Rows::Loading { loader, .. } => {
                loader.memory_bytes()
            }
            Rows::Present { shard, .. } => shard.memory_bytes(),
        }
    }

    /// The log up to here is not needed for a restart.
    pub fn saved(&self) -> LogIndex {
        self.saved
    }

    /// Forgets the rows and whatever was being done with them.
    pub fn discard(&mut self, out: &mut Outbox) {
        out.disk(Command::AbandonExtents);
        (self.rows, self.saved, self.stale) = (Rows::Missing, LogIndex(0), self.outstanding);
        (self.queue, self.digest) = Default::default();
        self.expected.clear();
    }

    /// Forgets the rows after the log was reset. A log that starts at the beginning needs none.
    pub fn restart(&mut self, log: &Log, out: &mut Outbox) {
        self.discard(out);
        self.logged_at_start = self.logged(log);
        if log.base() == LogIndex(0) {
            self.begin_empty();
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
        let Some(mut applied) = self.applied() else { return false };
        let last = match self.rows {
            Rows::Arriving { position, .. } => position.min(log.committed),
            _ => log.committed,
        };
        let mut bytes = 0;
        // Reads and acknowledgements wait meanwhile, so turns are short. They grow with the backlog, or a
        // busy server that gives few of them would never catch up.
        let at_least = applied.0 + last.0.saturating_sub(applied.0) / 4;
        while applied < last
            && bytes < config.uncommitted_bytes
            && (bytes < SHORT_TURN_BYTES || applied.0 < at_least)
        {
            if self.shard().is_some_and(Shard::awaits_snapshot) {
                return false;
            }
            applied = applied.next();
            let Some(record) = self.cursor.read(log, applied, config, out) else { return false };
            bytes += record_bytes(&record);
            let entry = LogEntry::decode(&record.payload)
                .unwrap_or_else(|error| panic!("committed entry {applied} cannot be applied: {error}"));
            if self.shard().is_some_and(|shard| !shard.make_room_for(&entry)) {
                return false;
            }
            if !self.apply_entry(applied, &entry, &record.payload, out) {
                // The primary's rows are the ones that workers have seen.
                out.stats.digests_mismatched += 1;
                self.discard(out);
                return false;
            }
        }
        if let Rows::Present { shard, caught_up, .. } = &mut self.rows {
            *caught_up |= applied == last || (shard.is_consistent() && log.is_in_memory(applied.next()));
        }
        applied < last
    }

    /// Returns whether the result is the primary's, as far as that is known.
    fn apply_entry(&mut self, index: LogIndex, entry: &LogEntry, payload: &[u8], out: &mut Outbox) -> bool {
        if let Rows::Arriving { loader: Some(loader), .. } = &mut self.rows {
            loader.apply_logged(index, entry, payload);
        }
        if let Rows::Present { shard, pacer, .. } = &mut self.rows {
            pacer.schedule.note_applied(entry, payload.len());
            if entry.may_remove_rows_of(shard.catalog()) {
                out.stats.removals += 1;
                pacer.is_removing = true;
            }
        }
        let Some(digest) = self.shard_mut().and_then(|shard| shard.apply_logged(index, entry, payload))
        else {
            return true;
        };
        self.digest = Some((index, digest));
        while self.expected.pop_front_if(|expected| expected.0 < index).is_some() {}
        let expected = self.expected.pop_front_if(|expected| expected.0 == index);
        out.stats.digests_compared += u64::from(expected.is_some());
        expected.is_none_or(|expected| expected.1 == digest)
    }

    /// Saves some rows, checks some files and frees some memory, if it is time. Returns when it next wants to, if that depends on time.
    pub fn save(
        &mut self,
        now: Time,
        log: &mut Log,
        config: &ReplicaConfig,
        headroom: Headroom,
        share: MemoryShare,
        out: &mut Outbox,
    ) -> Option<Time> {
        let (logged, mut wake) = (self.logged(log), None);
        // The queue may have been full, so it is emptied first.
        self.send_saves(now, log, out);
        if let Rows::Present { shard, caught_up: true, pacer, scrub } = &mut self.rows {
            let was_overdue = pacer.is_overdue;
            let wanted_bytes = shard.memory_bytes() + shard.memory_bytes() / SHORT_MEMORY_PART;
            let is_memory_short = !headroom.memory || share.rows_bytes < wanted_bytes;
            let spare_bytes = share.rows_bytes.saturating_sub(shard.memory_bytes());
            let may_refuse_writes = !headroom.memory || spare_bytes < config.uncommitted_bytes as u64;
            let is_shrinking = match is_memory_short {
                true if may_refuse_writes => pacer.shrink_at_once(shard),
                true => shard.shrink_fully(),
                false => shard.shrink(),
            };
            // A flush frees the tombstones, but would have to begin again whenever rows move.
            if !headroom.memory && !is_shrinking && shard.has_tombstones(shard.applied()) {
                pacer.want_flush();
            }
            pacer.free_log_of_dropped_tables(shard, headroom, log, out);
            wake = pacer.advance(now, shard, logged, headroom, config, &mut self.queue);
            if is_shrinking || pacer.is_overdue != was_overdue {
                wake = Some(now);
            }
            if headroom.disk && scrub.poll(now, shard.rows_bytes(), config) {
                self.command(Command::Scrub, out);
            }
        }
        self.send_saves(now, log, out);
        wake
    }

    pub fn set_spare_disk(&mut self, bytes: u64) {
        if let Rows::Present { pacer, .. } = &mut self.rows {
            pacer.schedule.spare_disk_bytes = bytes;
        }
    }

    pub fn prepare_to_stop(&mut self) {
        if let Rows::Present { pacer, caught_up: true, .. } = &mut self.rows {
            pacer.last_flush = LastFlush::Wanted;
        }
    }

    pub fn is_preparing_to_stop(&self) -> bool {
        matches!(&self.rows, Rows::Present { pacer, .. } if pacer.last_flush != LastFlush::NotNeeded)
    }

    pub fn compaction_bytes(&self) -> u64 {
        if let Rows::Present { shard, pacer, .. } = &self.rows { pacer.compaction_bytes(shard) } else { 0 }
    }

    pub fn unsaved_bytes(&self) -> u64 {
        match &self.rows {
            Rows::Present { shard, pacer, .. } => pacer.growth_bytes(shard) + self.queue.bytes(),
            _ => self.queue.bytes(),
        }
    }

    /// Starts on a copy from the primary.
    pub fn begin_copy(&mut self, log: &Log, out: &mut Outbox) {
        self.discard(out);
        self.rows = Rows::Arriving { loader: None, position: LogIndex(0), is_whole: false };
        self.logged_at_start = self.logged(log);
    }

    /// Adds a block that was `taken_at` some position to the copy, or gives the copy up if the block makes no sense.
    pub fn add_block(&mut self, block: Bytes, taken_at: LogIndex, out: &mut Outbox) {
        let Rows::Arriving { loader, position, is_whole: false } = &mut self.rows else { return };
        let is_in_order = std::mem::replace(position, taken_at) <= taken_at;
        let is_sound = match loader {
            Some(loader) => loader.add_copied(&block).map(|it| self.queue.add_block(it, block)).is_ok(),
            None => {
                *loader = Loader::new(self.settings, self.save_config, block).ok();
                loader.as_ref().is_some_and(|loader| loader.applied() == taken_at)
            }
        };
        if !is_sound || !is_in_order {
            self.discard(out);
        }
    }

    /// Ends the copy. The log must reach `end`, where the scan ended.
    pub fn finish_copy(&mut self, end: LogIndex, log: &mut Log) {
        if let Rows::Arriving { loader: Some(loader), position, is_whole: is_whole @ false } = &mut self.rows
            && *position <= end
        {
            (*position, *is_whole) = (end, true);
            log.commit(end);
            self.queue.add_manifest(loader.manifest(end));
        }
    }

    /// How many blocks of the arriving copy are more than should wait for the disk, or `None` if none is arriving.
    pub fn copy_backlog(&self, config: &ReplicaConfig) -> Option<u64> {
        matches!(self.rows, Rows::Arriving { .. }).then(|| self.queue.blocks_beyond(config.window_bytes))
    }

    /// Forgets what a former primary was sending: digests, and a copy unless all of it is here.
    pub fn forget_primary(&mut self, out: &mut Outbox) {
        self.expected.clear();
        self.abandon_copy(out);
    }

    /// Gives up an arriving copy, unless all of it is here.
    pub fn abandon_copy(&mut self, out: &mut Outbox) {
        if matches!(self.rows, Rows::Arriving { is_whole: false, .. }) {
            self.discard(out);
        }
    }

    /// Takes the answer to a command on extents.
    pub fn handle_extents(
        &mut self,
        now: Time,
        completion: Completion,
        config: &ReplicaConfig,
        out: &mut Outbox,
    ) {
        self.outstanding -= 1;
        if self.stale > 0 {
            self.stale -= 1;
            return;
        }
        match (completion, &mut self.rows) {
            (Completion::Loaded(blocks), _) if blocks.is_empty() => self.finish_loading(out),
            (Completion::Loaded(blocks), Rows::Loading { loader, .. }) => {
                match blocks.iter().try_for_each(|(extent, block)| loader.add_saved(*extent, block)) {
                    Ok(()) => self.load_more(config, out),
                    Err(_) => self.discard(out),
                }
            }
            (Completion::Saved, _) => {
                if let Some(position) = self.queue.handle_saved(out) {
                    self.saved = position;
                    self.finish_loading(out);
                }
            }
            (Completion::NoRoom, Rows::Present { shard, pacer, .. }) => {
                pacer.handle_no_room(now, shard, &mut self.queue);
            }
            (Completion::Scrubbed(checked), Rows::Present { shard, pacer, scrub, .. }) => {
                scrub.rest(now, checked.unwrap_or(0), shard.rows_bytes(), config);
                match checked {
                    Ok(bytes) => out.stats.bytes_scrubbed += bytes as u64,
                    Err(file) => {
                        out.stats.files_damaged += 1;
                        pacer.repair(file);
                    }
                }
            }
            // A damaged extent, or no room for a copy. The log is still good, and must be kept.
            _ => self.discard(out),
        }
    }

    pub fn check_invariants(&self, log: &Log) {
        assert!(self.stale <= self.outstanding, "only unanswered commands are given up on");
        if let Some(shard) = self.shard() {
            assert!(shard.applied() <= log.committed, "only committed entries are applied");
            assert!(log.base() <= self.saved, "the log reaches back to the manifest, for a restart");
            assert!(self.saved <= shard.applied(), "extents hold only what was applied");
            shard.check_invariants();
        }
    }

    fn begin_empty(&mut self) {
        let shard = Shard::new(self.settings);
        self.present(Saver::new(self.save_config, &shard), shard);
    }

    /// Starts the replay, if the rows were loading or all of a copy is here.
    fn finish_loading(&mut self, out: &mut Outbox) {
        match std::mem::replace(&mut self.rows, Rows::Missing) {
            Rows::Loading { loader, consistent_at }
            | Rows::Arriving { loader: Some(loader), position: consistent_at, is_whole: true } => {
                match loader.finish(consistent_at) {
                    Ok((shard, saver)) => self.present(saver, shard),
                    Err(_) => self.discard(out),
                }
            }
            other => self.rows = other,
        }
    }

    fn present(&mut self, saver: Saver, shard: Shard) {
        let seed = self.settings.hash_seed ^ u64::from(self.settings.shard.0);
        let pacer = Box::new(Pacer::new(saver, &shard, seed, self.logged_at_start));
        self.rows = Rows::Present { shard, caught_up: false, pacer, scrub: ScrubTimer::Unset };
    }

    fn load_more(&mut self, config: &ReplicaConfig, out: &mut Outbox) {
        self.command(Command::Load { bytes: BLOCKS_LOADED_AT_ONCE * config.batch_bytes }, out);
    }

    fn logged(&self, log: &Log) -> u64 {
        self.inherited_bytes + log.appended_bytes
    }

    fn send_saves(&mut self, now: Time, log: &mut Log, out: &mut Outbox) {
        if let Some(command) = self.queue.poll(now, log, out) {
            self.command(command, out);
        }
    }

    fn command(&mut self, command: Command, out: &mut Outbox) {
        self.outstanding += 1;
        out.disk(command);
    }
}
