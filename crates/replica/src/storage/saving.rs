//! When a replica saves its rows, and the queue that takes them to its disk.
//!
//! A flush begins once the log has grown by its [interval](FlushSchedule), and is paced to end before the log has
//! grown by half as much again. So the log stays bounded whatever the load, and a quiet replica writes gently.
//! If the disk cannot keep that pace, the flush becomes *overdue*, and the shard's writes wait for it.
//!
//! Before a planned stop, a replica with over [`ReplicaConfig::min_log_bytes`](crate::ReplicaConfig::min_log_bytes) of
//! log flushes at full speed beside the handover, until `--handover-timeout`.

use std::time::Duration;

use bytes::Bytes;
use embank_shard::{SaveStep, Saver, Shard};
use embank_store::{Command, Damaged, ExtentId, Manifest, Save};
use embank_wire::{LogIndex, TableInfo, Time};

use crate::interface::{Outbox, ReplicaConfig, time_for};
use crate::replication::log::Log;
use crate::replication::message::Headroom;
use crate::storage::schedule::FlushSchedule;

/// How many blocks of rows may be on their way to a disk. A busy one takes them a sync at a time.
const BLOCKS_AT_ONCE: u64 = 8;
/// How many may gather for the disk while a flush is behind, unless their extent ends first.
const MAX_GATHERED_BLOCKS: u64 = 32;
/// How many on a disk that is short of room. Replicas check the free space without knowing of each other's
/// writes, so together they must not write much at once.
const LOW_DISK_BLOCKS: u64 = 2;
/// A flush that is behind takes up to this many bytes in a turn for each byte logged since the last turn. A busy
/// server gives few turns, so a fixed amount would let the log run away.
const CATCH_UP_RATIO: u64 = 8;
/// A flush is overdue once it is this share of its work behind its pace, and more for each byte that is saved.
const OVERDUE_SHARE: f64 = 0.5;
/// How long to wait after the disk had no room.
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// The log goes a file at a time, and one holds about this part of [`ReplicaConfig::min_log_bytes`].
const LOG_FILE_PART: u64 = 4;
/// A paused load gets no flush for less than this part of [`ReplicaConfig::min_log_bytes`].
const LOAD_FLUSH_PART: u64 = 128;

/// Paces one shard's [`Saver`] by the growth of its log.
pub(crate) struct Pacer {
    pub saver: Saver,
    pub schedule: FlushSchedule,
    pub last_flush: LastFlush,
    /// The interval when the latest flush began.
    interval_at_flush: u64,
    /// How many bytes had been logged when the latest flush began.
    logged_at_flush: u64,
    /// The same for the flush before it.
    logged_at_flush_before: u64,
    /// At least how much of the log goes when that flush ends. For a drop there is no limit: the server holds room for it.
    freed_by_flush: u64,
    logged_at_turn: u64,
    /// How many bytes of rows have been saved since the latest flush began, by it or by compactions.
    saved_since_flush: u64,
    next_block: Time,
    /// A flush is wanted however short the log is.
    is_flush_wanted: bool,
    /// How many tables had ever been dropped when a flush last began, or was planned for their sake.
    dropped_tables: u64,
    /// That flush begins once this entry is applied, with which a file of the log ends.
    flush_for_drop: Option<LogIndex>,
    is_disk_low: bool,
    /// At any time since the latest flush began.
    was_disk_low: bool,
    pub is_overdue: bool,
    /// The latest turn found nothing to save, nothing on its way to the disk, and no flush to wait for.
    is_idle: bool,
    /// The disk has refused a flush that would give no room back, and there is nothing to compact.
    is_blocked: bool,
    /// From a drop or a new retention, until no table has more rows than it may keep.
    pub is_removing: bool,
    /// See [`crate::Replica::pause_loads`].
    pub pauses_loads: bool,
    /// A flush begins once this entry is applied, so that a paused load gets the log's room.
    flush_for_load: Option<LogIndex>,
}

/// The flush before a planned stop, which spares the next start a long replay.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum LastFlush {
    NotNeeded,
    Wanted,
    UnderWay,
}

impl Pacer {
    pub fn new(saver: Saver, shard: &Shard, seed: u64, logged_at_flush: u64) -> Self {
        Self {
            saver,
            schedule: FlushSchedule::new(seed),
            last_flush: LastFlush::NotNeeded,
            interval_at_flush: 0,
            logged_at_flush,
            logged_at_flush_before: logged_at_flush,
            freed_by_flush: 0,
            logged_at_turn: logged_at_flush,
            saved_since_flush: 0,
            next_block: Time::default(),
            is_flush_wanted: false,
            dropped_tables: dropped_tables(shard),
            flush_for_drop: None,
            is_disk_low: false,
            was_disk_low: false,
            is_overdue: false,
            is_idle: false,
            is_blocked: false,
            is_removing: false,
            pauses_loads: false,
            flush_for_load: None,
        }
    }

    /// About how many bytes had been logged at the position from which a restart would replay.
    pub fn logged_at_manifest(&self) -> u64 {
        if self.saver.flush_progress().is_some() { self.logged_at_flush_before } else { self.logged_at_flush }
    }

    pub fn repair(&mut self, file: Damaged) {
        // So that the log can be trimmed.
        self.is_flush_wanted |= file == Damaged::Log;
        self.saver.repair(file);
    }

    /// Has a flush begin, unless one is under way.
    pub fn want_flush(&mut self) {
        self.is_flush_wanted |= self.saver.flush_progress().is_none();
    }

    /// Has the log give up its room if a restore begins with these `tables`, and the disk may be short of room for it.
    pub fn make_way_for_restore(&mut self, shard: &Shard, tables: &[TableInfo]) {
        let begins = tables.iter().any(|it| it.heartbeats > 0 && shard.catalog().table(it.id).is_none());
        self.is_flush_wanted |= begins && self.schedule.spare_disk_bytes / 2 < shard.rows_bytes();
    }

    /// Has all of the log go, however short it is, if it may hold the rows of a table that has been dropped and the disk
    /// has been short of room. The drop may have eased that already, but only just.
    pub fn free_log_of_dropped_tables(
        &mut self,
        shard: &Shard,
        headroom: Headroom,
        log: &mut Log,
        out: &mut Outbox,
    ) {
        self.was_disk_low |= !headroom.disk;
        if self.was_disk_low && self.dropped_tables != dropped_tables(shard) {
            self.dropped_tables = dropped_tables(shard);
            log.write(out);
            out.disk(Command::EndLogFile);
            // A flush that is under way has to end first.
            (self.flush_for_drop, self.freed_by_flush) = (Some(log.tip()), u64::MAX);
        }
    }

    /// Has all of the log go, if a load waits for room. Its rows are in the log as well as in the extents.
    pub fn free_log_for_load(
        &mut self,
        shard: &Shard,
        config: &ReplicaConfig,
        log: &mut Log,
        out: &mut Outbox,
    ) {
        let is_worth_it = self.logged_at_turn > self.logged_at_flush + config.min_log_bytes / LOAD_FLUSH_PART;
        let is_under_way = self.flush_for_load.is_some() || self.saver.flush_progress().is_some();
        if is_worth_it && !is_under_way && self.holds_up_a_load(shard) {
            log.write(out);
            out.disk(Command::EndLogFile);
            self.flush_for_load = Some(log.tip());
        }
    }

    fn holds_up_a_load(&self, shard: &Shard) -> bool {
        self.pauses_loads && !self.is_disk_low && shard.catalog().tables.iter().any(TableInfo::is_hidden)
    }

    /// See [`Saver::growth_bytes`].
    pub fn growth_bytes(&self, shard: &Shard) -> u64 {
        self.saver.growth_bytes(shard)
    }

    /// See [`crate::Replica::compaction_bytes`].
    pub fn compaction_bytes(&self, shard: &Shard) -> u64 {
        if (self.is_idle || self.is_blocked) && !self.is_removing {
            0
        } else {
            self.saver.batch_bytes(shard, false)
        }
    }

    /// Lets the next step come at once. Each spill does that, so that compaction keeps up with their garbage.
    pub fn hurry(&mut self) {
        self.next_block = Time::default();
    }

    /// Takes the disk's refusal of the `queue`'s command.
    pub fn handle_no_room(&mut self, now: Time, shard: &Shard, queue: &mut SaveQueue) {
        if !self.is_disk_low {
            return queue.handle_no_room(now, None);
        }
        let more_bytes = queue.bytes_ahead_of_room(self.saver.make_room(shard, self.freed_by_flush));
        self.is_blocked = more_bytes.is_none();
        queue.handle_no_room(now, more_bytes);
    }

    /// Takes the steps that are due now that so many bytes are `logged`. Returns when the next may be.
    pub fn advance(
        &mut self,
        now: Time,
        shard: &mut Shard,
        logged: u64,
        headroom: Headroom,
        config: &ReplicaConfig,
        queue: &mut SaveQueue,
    ) -> Option<Time> {
        let is_disk_low = !headroom.disk;
        (self.is_disk_low, self.is_idle) = (is_disk_low, false);
        self.is_blocked &= queue.lacks_room && !self.is_removing;
        self.is_removing = self.is_removing && shard.swept_tables().any(|table| shard.is_over_limit(table));
        // Rows on disk were written when they left memory, so a longer log would save nothing on them.
        let interval = self.schedule.interval(shard.resident_rows_bytes(), is_disk_low, config);
        let is_log_long =
            logged - self.logged_at_flush >= self.schedule.shortened_if_idle(interval, now, logged, config);
        self.advance_last_flush(logged, config, queue);
        let is_for_drop = self.flush_for_drop.is_some_and(|after| shard.applied() >= after);
        self.is_flush_wanted |= self.flush_for_load.take_if(|after| shard.applied() >= *after).is_some();
        let is_flush_due = is_log_long || self.is_flush_wanted || is_for_drop;
        if self.saver.flush_progress().is_none() && is_flush_due {
            self.saver.begin_flush(shard);
            self.schedule.note_flush();
            self.interval_at_flush = interval;
            let last_file_bytes = config.min_log_bytes / LOG_FILE_PART;
            self.freed_by_flush = match self.flush_for_drop {
                Some(_) => u64::MAX,
                None => (logged - self.logged_at_flush).saturating_sub(last_file_bytes),
            };
            self.flush_for_drop.take_if(|_| is_for_drop);
            (self.dropped_tables, self.was_disk_low) = (dropped_tables(shard), is_disk_low);
            self.logged_at_flush_before = self.logged_at_flush;
            (self.logged_at_flush, self.saved_since_flush, self.is_flush_wanted) = (logged, 0, false);
        }
        let flushes_for_drop = self.freed_by_flush == u64::MAX && self.saver.flush_progress().is_some();
        self.saver.set_log_in_the_way(is_disk_low && (flushes_for_drop || self.flush_for_drop.is_some()));
        let grown = (logged - self.logged_at_flush) as f64;
        let due = if self.last_flush == LastFlush::NotNeeded && !self.holds_up_a_load(shard) {
            2.0 * grown / interval as f64
        } else {
            f64::INFINITY
        };
        // Compactions go first, and after a table is dropped they may take long. Writes must go on meanwhile.
        let unexcused = grown - (self.saved_since_flush / CATCH_UP_RATIO) as f64;
        // An interval that has shrunk since only hurries the flush.
        let least = 2.0 * unexcused / interval.max(self.interval_at_flush) as f64 - OVERDUE_SHARE;
        // Waiting is of no use if the disk is full. Writes are then refused, and told why.
        self.is_overdue = self.saver.flush_progress().is_some_and(|progress| progress < least)
            && !is_disk_low
            && !queue.lacks_room;
        let logged_lately = logged - std::mem::replace(&mut self.logged_at_turn, logged);
        let steps = CATCH_UP_RATIO * logged_lately / config.batch_bytes as u64;
        for _ in 0..=steps.max(if self.is_overdue { MAX_GATHERED_BLOCKS } else { 0 }) {
            let is_behind = self.saver.flush_progress().is_some_and(|progress| progress < due);
            let max_blocks = match () {
                () if is_disk_low => LOW_DISK_BLOCKS,
                () if is_behind => MAX_GATHERED_BLOCKS,
                () => BLOCKS_AT_ONCE,
            };
            if !queue.has_room(max_blocks) {
                return None;
            }
            if now < self.next_block && !is_behind && headroom == Headroom::AMPLE {
                return Some(self.next_block);
            }
            let Some(step) = self.saver.step(shard, is_disk_low) else {
                self.is_idle = self.flush_for_drop.is_none() && queue.bytes() == 0;
                return None;
            };
            match &step {
                SaveStep::Block(_, block) => {
                    self.next_block = now + time_for(block.len(), config.save_bytes_per_s);
                    self.saved_since_flush += block.len() as u64;
                }
                SaveStep::Waiting => return None,
                SaveStep::Manifest(_) | SaveStep::Nothing => {}
            }
            queue.add_step(step, &self.saver);
        }
        Some(now)
    }

    fn advance_last_flush(&mut self, logged: u64, config: &ReplicaConfig, queue: &SaveQueue) {
        let has_ended = self.saver.flush_progress().is_none()
            && [&queue.sent, &queue.gathered].iter().all(|it| it.manifest.is_none());
        self.last_flush = match self.last_flush {
            _ if self.is_disk_low => LastFlush::NotNeeded,
            stage if !has_ended => stage,
            LastFlush::Wanted if logged - self.logged_at_flush >= config.min_log_bytes => {
                self.is_flush_wanted = true;
                LastFlush::UnderWay
            }
            _ => LastFlush::NotNeeded,
        };
    }
}

/// Blocks and manifests on their way to the disk. One command is out at a time, so that one for which the disk
/// has no room can be sent again, and the next gathers meanwhile.
#[derive(Default)]
pub(crate) struct SaveQueue {
    sent: Save,
    /// When `sent` goes out again, if the disk has refused it.
    retry_at: Option<Time>,
    /// The disk has refused `sent` at least once.
    pub lacks_room: bool,
    /// If `sent` may use the disk's reserve next time: how many bytes must follow it before any room comes back.
    bytes_until_room: Option<u64>,
    gathered: Save,
    /// Whether each of the two ends with a manifest that gives room back.
    sent_frees: bool,
    gathered_frees: bool,
}

impl SaveQueue {
    /// How many blocks wait for the disk behind the first so many `bytes`.
    pub fn blocks_beyond(&self, bytes: usize) -> u64 {
        let mut bytes_ahead = 0;
        let blocks = self.sent.blocks.iter().chain(&self.gathered.blocks);
        let beyond = blocks.skip_while(|(_, block)| {
            bytes_ahead += block.len();
            bytes_ahead <= bytes
        });
        beyond.count() as u64
    }

    /// The size of the blocks that wait for the disk.
    pub fn bytes(&self) -> u64 {
        self.sent.blocks.iter().chain(&self.gathered.blocks).map(|(_, block)| block.len() as u64).sum()
    }

    /// How many blocks the disk has been sent, and has yet to confirm.
    pub fn blocks_sent(&self) -> usize {
        self.sent.blocks.len()
    }

    pub fn has_room_to_spill(&self) -> bool {
        !self.lacks_room && self.has_room(MAX_GATHERED_BLOCKS)
    }

    /// Takes the `step` that `saver` has just given.
    pub fn add_step(&mut self, step: SaveStep, saver: &Saver) {
        match step {
            SaveStep::Block(extent, block) => self.add_block(extent, block),
            SaveStep::Manifest(manifest) => {
                self.add_manifest(manifest);
                self.gathered_frees = saver.has_freed();
            }
            SaveStep::Nothing | SaveStep::Waiting => {}
        }
    }

    pub fn add_block(&mut self, extent: ExtentId, block: Bytes) {
        assert!(self.gathered.manifest.is_none(), "a manifest ends a command");
        self.gathered.blocks.push((extent, block));
    }

    pub fn add_manifest(&mut self, manifest: Manifest) {
        self.gathered.manifest = Some(manifest);
    }

    /// The command that is due, if any. The log is written first, since a manifest must not be ahead of it.
    pub fn poll(&mut self, now: Time, log: &mut Log, out: &mut Outbox) -> Option<Command> {
        if parts_of(&self.sent) == 0 && parts_of(&self.gathered) > 0 {
            self.sent = std::mem::take(&mut self.gathered);
            self.sent_frees = std::mem::take(&mut self.gathered_frees);
        } else {
            self.retry_at.take_if(|at| *at <= now)?;
        }
        log.write(out);
        let save = self.sent.clone();
        Some(match self.bytes_until_room {
            Some(more_bytes) => Command::SaveToMakeRoom { save, more_bytes },
            None => Command::Save(save),
        })
    }

    /// Returns the position of the manifest that is now durable, if the command had one.
    pub fn handle_saved(&mut self, out: &mut Outbox) -> Option<LogIndex> {
        let Save { blocks, manifest } = std::mem::take(&mut self.sent);
        (self.lacks_room, self.bytes_until_room) = (false, None);
        out.stats.bytes_saved += blocks.iter().map(|(_, block)| block.len() as u64).sum::<u64>();
        manifest.map(|manifest| manifest.position)
    }

    /// How many bytes must follow `sent` before any room comes back, given how many the saver has yet to hand over until then.
    fn bytes_ahead_of_room(&self, unqueued_bytes: Option<u64>) -> Option<u64> {
        let gathered_bytes: u64 = self.gathered.blocks.iter().map(|(_, block)| block.len() as u64).sum();
        match () {
            () if self.sent_frees => Some(0),
            () if self.gathered_frees => Some(gathered_bytes),
            () => unqueued_bytes.map(|bytes| gathered_bytes + bytes),
        }
    }

    /// The command goes out again at once if it can make room after `more_bytes`, and else after a while.
    fn handle_no_room(&mut self, now: Time, more_bytes: Option<u64>) {
        // Each try of the reserve follows a plain one, so that it goes by a fresh estimate.
        self.bytes_until_room = more_bytes.filter(|_| self.bytes_until_room.is_none());
        let delay = if self.bytes_until_room.is_some() { Duration::ZERO } else { RETRY_DELAY };
        (self.retry_at, self.lacks_room) = (Some(now + delay), true);
    }

    fn has_room(&self, max_blocks: u64) -> bool {
        self.gathered.manifest.is_none() && parts_of(&self.gathered) < max_blocks
    }
}

/// Ids are given out in order, and never twice.
fn dropped_tables(shard: &Shard) -> u64 {
    let catalog = shard.catalog();
    u64::from(catalog.last_table.0).saturating_sub(catalog.tables.len() as u64)
}

fn parts_of(save: &Save) -> u64 {
    save.blocks.len() as u64 + u64::from(save.manifest.is_some())
}
