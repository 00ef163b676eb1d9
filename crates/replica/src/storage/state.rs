//! A replica's rows: loading them, applying the log to them, and saving them in extents.
//!
//! The rows come from the extents and the log since. After a restart the replay follows the loading. A copy from
//! the primary replays while it arrives, so it is up to date as soon as it is whole.
//!
//! An [archive](super::archive) keeps only the files, and loads them when it is given another role.
//!
//! If a cold row cannot be read, the replica gives up all of its rows for a new copy, once its partner has read all of its
//! own. Until then it keeps them: whoever needs that row waits, and the disk is tried again. Damaged extents that a restart
//! finds stay until the new copy is complete.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use embank_placement::RowsHeld;
use embank_planted::planted;
use embank_shard::{FetchWait, Loader, LogEntry, SaveConfig, Saver, Shard, ShardConfig};
use embank_store::{Command, Completion, Damaged, Manifest, Recovered};
use embank_wire::{LogIndex, Time};

use crate::interface::{MemoryShare, Outbox, ReplicaConfig};
use crate::replication::log::{Log, LogCursor, RECORD_OVERHEAD};
use crate::replication::message::Headroom;
use crate::storage::archive::{Archive, ArrivingBase, Base};
use crate::storage::saving::{LastFlush, Pacer, SaveQueue};
use crate::storage::scrubbing::ScrubTimer;
use crate::storage::spilling::Spiller;
use crate::storage::upcoming::{Room, Upcoming};

const SHORT_TURN_BYTES: usize = 256 << 10;
/// A replica that takes the log while it loads gets one turn at its disk for each sync, so the turn is long.
const BLOCKS_LOADED_AT_ONCE: usize = 16;
const MAX_EXPECTED_DIGESTS: usize = 64;
/// A row that cannot be read is tried again this often.
const REREAD_INTERVAL: Duration = Duration::from_secs(1);
/// Memory is short once the rows could not grow by one part in this many. Tables then give back all their free slots.
const SHORT_MEMORY_PART: u64 = 8;

/// What is known of a partner's rows.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum OtherCopy {
    /// There is no partner.
    Absent,
    /// It is silent, lacks rows, or cannot read some.
    Doubtful,
    /// It knows of no damage.
    Ready,
    /// It has also read all of them since our reads began to fail.
    Proofread,
}

impl OtherCopy {
    pub fn of_partner(is_ready: bool, is_proofread: bool) -> Self {
        match (is_ready, is_proofread) {
            (false, _) => Self::Doubtful,
            (true, false) => Self::Ready,
            (true, true) => Self::Proofread,
        }
    }
}

pub(crate) struct AppliedState {
    settings: ShardConfig,
    save_config: SaveConfig,
    rows: Rows,
    /// The position of the manifest on disk. The log after it is needed for a restart.
    saved: LogIndex,
    /// The rows are those that were found at the start, and have not all been read since.
    is_inherited: bool,
    /// The size of the log that was found at the start.
    inherited_bytes: u64,
    /// How many bytes had been logged, `inherited_bytes` included, at the manifest from which the rows last began.
    logged_at_start: u64,
    queue: SaveQueue,
    spiller: Spiller,
    upcoming: Upcoming,
    /// The reads of cold rows that requests or entries wait for, and when each began.
    fetches: Vec<(Time, embank_store::Fetch)>,
    reread_at: Option<Time>,
    /// Since when it has had rows that it could not read.
    unreadable_since: Option<Time>,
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
        /// Later blocks, which wait for the cold rows that they may replace, each with its position.
        waiting: VecDeque<(Bytes, LogIndex, FetchWait)>,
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
    Archived(Archive),
    /// It was archived, and waits for its manifest in order to load.
    Rewinding {
        starts_at_first_entry: bool,
    },
}

impl Rows {
    fn shard(&self) -> Option<&Shard> {
        match self {
            Self::Archived(_) | Self::Rewinding { .. } => None,
            Self::Missing | Self::Arriving { loader: None, .. } => None,
            Self::Arriving { loader: Some(loader), .. } | Self::Loading { loader, .. } => {
                Some(loader.shard())
            }
            Self::Present { shard, .. } => Some(shard),
        }
    }

    fn shard_and_saver(&mut self) -> Option<(&mut Shard, &mut Saver)> {
        match self {
            Self::Archived(_) | Self::Rewinding { .. } => None,
            Self::Missing | Self::Arriving { loader: None, .. } => None,
            Self::Arriving { loader: Some(loader), .. } | Self::Loading { loader, .. } => {
                Some(loader.shard_and_saver())
            }
            Self::Present { shard, pacer, .. } => Some((shard, &mut pacer.saver)),
        }
    }
}

impl AppliedState {
    pub fn new(settings: ShardConfig, config: &ReplicaConfig, found: &Recovered, out: &mut Outbox) -> Self {
        let mut state = Self {
            settings,
            save_config: config.save_config(),
            rows: Rows::Missing,
            saved: LogIndex(0),
            is_inherited: found.last.1 > LogIndex(0),
            inherited_bytes: found.log_bytes,
            logged_at_start: 0,
            queue: SaveQueue::default(),
            spiller: Spiller::default(),
            upcoming: Upcoming::default(),
            fetches: Vec::new(),
            reread_at: None,
            unreadable_since: None,
            outstanding: 0,
            stale: 0,
            cursor: LogCursor::default(),
            digest: None,
            expected: VecDeque::new(),
        };
        state.begin_loading(found.manifest.clone(), found.base.1 == LogIndex(0), config, out);
        state
    }

    pub fn is_archive(&self) -> bool {
        matches!(self.rows, Rows::Archived(_))
    }

    /// See [`embank_placement::ReplicaReport::is_unread`].
    pub fn is_unread(&self) -> bool {
        self.is_inherited && self.held() == RowsHeld::Loading
    }

    /// How much of an archive's next base has arrived.
    pub fn next_base_bytes(&self) -> u64 {
        let Rows::Archived(Archive { arriving: Some(base), .. }) = &self.rows else { return 0 };
        base.bytes
    }

    /// Frees the rows' memory and keeps only their files, or else loads them again.
    pub fn set_archived(&mut self, is_archived: bool, log: &Log, out: &mut Outbox) {
        if is_archived == self.is_archive() {
            return;
        }
        let has_rows = self.held() != RowsHeld::Missing && !self.has_unreadable_rows();
        let starts_at_first_entry = log.base() == LogIndex(0);
        // The files stay, so the next flush or base falls due when it would have.
        self.logged_at_start = match &self.rows {
            Rows::Present { pacer, .. } => pacer.logged_at_manifest(),
            Rows::Archived(Archive { base: Base::Whole { logged_before, .. }, .. }) => *logged_before,
            _ => self.logged_at_start,
        };
        let is_inherited = self.is_inherited && has_rows;
        self.discard(out);
        self.is_inherited = is_inherited;
        self.rows = match (is_archived, has_rows) {
            (true, true) => Rows::Archived(Archive::new(Base::Unread { starts_at_first_entry })),
            (true, false) => Rows::Archived(Archive::new(Base::Missing)),
            (false, true) => Rows::Rewinding { starts_at_first_entry },
            (false, false) => Rows::Missing,
        };
        if has_rows {
            self.command(Command::Rewind, out);
        }
    }

    /// The size of an archive's base, and of its log since. Both are 0 for any other replica.
    pub fn archived_bytes(&self, log: &Log) -> (u64, u64) {
        match self.rows {
            Rows::Archived(Archive { base: Base::Whole { bytes, logged_before }, .. }) => {
                (bytes, self.logged(log) - logged_before)
            }
            _ => (0, 0),
        }
    }

    /// Whether another server's archive of these sizes needs a new base: its log is as long as ours may get if all rows
    /// are in memory, or its base is mostly of rows that have gone. Only a new base frees any of its disk, so one is due
    /// sooner if that is low.
    pub fn is_base_due(
        &self,
        base_bytes: u64,
        log_bytes: u64,
        is_disk_low: bool,
        config: &ReplicaConfig,
    ) -> bool {
        self.shard().zip(self.base_interval(is_disk_low, config)).is_some_and(|(shard, interval)| {
            let gone_bytes = base_bytes.saturating_sub(2 * shard.rows_bytes());
            log_bytes.saturating_add(gone_bytes) >= interval
        })
    }

    /// The bytes of log from one base of such an archive to the next, if our own rows are loaded.
    pub fn base_interval(&self, is_disk_low: bool, config: &ReplicaConfig) -> Option<u64> {
        let Rows::Present { shard, pacer, .. } = &self.rows else { return None };
        Some(pacer.schedule.interval(shard.rows_bytes(), is_disk_low, config))
    }

    /// Whether it is an archive that has not been loaded for so long that its files should be tried.
    pub fn is_load_due(&self) -> bool {
        matches!(&self.rows, Rows::Archived(archive) if archive.is_load_due)
    }

    /// Whether it would begin on a copy whose scan begins at `position`.
    pub fn takes_copy(&self, position: LogIndex) -> bool {
        match &self.rows {
            Rows::Archived(archive) => archive.takes_base() && position >= self.saved,
            _ => self.held() == RowsHeld::Missing,
        }
    }

    pub fn held(&self) -> RowsHeld {
        match self.rows {
            Rows::Missing | Rows::Arriving { .. } => RowsHeld::Missing,
            Rows::Present { caught_up: true, .. } => RowsHeld::Ready,
            Rows::Archived(Archive { base: Base::Missing, .. }) => RowsHeld::Missing,
            Rows::Loading { .. } | Rows::Present { .. } | Rows::Archived(_) | Rows::Rewinding { .. } => {
                RowsHeld::Loading
            }
        }
    }

    /// Whether it has no rows, and none are arriving.
    pub fn has_nothing(&self) -> bool {
        matches!(
            self.rows,
            Rows::Missing | Rows::Archived(Archive { base: Base::Missing, arriving: None, .. })
        )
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
            Rows::Missing | Rows::Loading { .. } | Rows::Archived(_) | Rows::Rewinding { .. } => None,
        }
    }

    /// Whether writes have to wait for rows to be saved, so that the log stays short and memory within its share.
    pub fn is_flush_overdue(&self) -> bool {
        matches!(&self.rows, Rows::Present { pacer, .. } if pacer.is_overdue) || self.spiller.is_behind
    }

    /// The rows so far, even while they load or arrive.
    pub fn partial_shard(&self) -> Option<&Shard> {
        self.rows.shard()
    }

    pub fn memory_bytes(&self) -> u64 {
        self.rows.shard().map_or(0, Shard::memory_bytes)
    }

    /// What that would be if as many rows as may were left on disk.
    pub fn least_memory_bytes(&self, config: &ReplicaConfig) -> u64 {
        let Some(shard) = self.rows.shard() else { return 0 };
        let vacated_bytes = if shard.cold_rows() > 0 { shard.free_slots_bytes() } else { 0 };
        shard.memory_bytes() - vacated_bytes - shard.spillable_bytes(config.min_in_memory)
    }

    /// The log up to here is not needed for a restart.
    pub fn saved(&self) -> LogIndex {
        self.saved
    }

    /// Forgets the rows and whatever was being done with them.
    pub fn discard(&mut self, out: &mut Outbox) {
        out.disk(Command::AbandonExtents);
        let rows =
            if self.is_archive() { Rows::Archived(Archive::new(Base::Missing)) } else { Rows::Missing };
        (self.rows, self.saved, self.stale) = (rows, LogIndex(0), self.outstanding);
        (self.queue, self.digest, self.spiller, self.upcoming, self.reread_at, self.unreadable_since) =
            Default::default();
        self.is_inherited = false;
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

    /// Takes in the cold rows that have been read, and the blocks of a copy that were waiting for them. It comes first in a turn.
    pub fn take_fetched(&mut self, out: &mut Outbox) {
        self.fetches.retain(|(_, fetch)| fetch.is_pending());
        if let Some((shard, _)) = self.rows.shard_and_saver() {
            shard.take_fetched();
        }
        while let Rows::Arriving { loader: Some(loader), position, waiting, .. } = &mut self.rows
            && let Some((block, taken_at, _)) =
                waiting.pop_front_if(|it| loader.fetch_copied(&it.0, &mut it.2))
        {
            let is_in_order = std::mem::replace(position, taken_at) <= taken_at;
            match loader.add_copied(&block) {
                Ok(extent) if is_in_order => self.queue.add_block(extent, block),
                _ => self.discard(out),
            }
        }
    }

    /// Gives up all rows if reads keep failing and the `other` copy is known to be whole. Otherwise only those who need
    /// such a row wait, and the disk gets further tries.
    ///
    /// The partner hears of the first failure before a second one counts, so two whose disks fail together both keep their rows.
    pub fn handle_unreadable(&mut self, now: Time, other: OtherCopy, out: &mut Outbox) {
        let is_whole = self.shard().is_some();
        let Some((shard, _)) = self.rows.shard_and_saver() else { return };
        let has_failed = shard.extent_reads().has_unreadable();
        if !(has_failed || (self.unreadable_since.is_some() && shard.has_unreadable_rows())) {
            (self.unreadable_since, self.reread_at) = (None, None);
            return;
        }
        let since = *self.unreadable_since.get_or_insert(now);
        let is_repeated = other >= OtherCopy::Ready && now >= since + REREAD_INTERVAL;
        if !has_failed {
            // Whoever needed the row may have turned to the partner.
            if other > OtherCopy::Absent {
                shard.fetch_unreadable();
            }
            return;
        }
        out.stats.unreadable_rows += u64::from(self.reread_at.is_none() && !is_repeated);
        if now >= *self.reread_at.get_or_insert(now + REREAD_INTERVAL) {
            self.reread_at = None;
            shard.retry_unreadable();
        } else if !is_whole || (is_repeated && other == OtherCopy::Proofread) {
            self.discard(out);
        }
    }

    pub fn note_fetch(&mut self, now: Time, fetch: &embank_store::Fetch) {
        self.fetches.push((now, fetch.clone()));
    }

    /// When the oldest of those reads began.
    pub fn fetching_since(&self) -> Option<Time> {
        self.fetches.iter().find(|(_, fetch)| fetch.is_pending()).map(|&(at, _)| at)
    }

    /// Whether the latest try to read some row has failed, however long ago.
    pub fn has_unreadable_rows(&self) -> bool {
        self.unreadable_since.is_some()
    }

    /// Applies committed entries. Returns whether it stopped only to let other work have a turn.
    pub fn apply(&mut self, log: &Log, config: &ReplicaConfig, share: MemoryShare, out: &mut Outbox) -> bool {
        self.cursor.max_bytes = share.reading_bytes();
        let Some(mut applied) = self.applied() else { return false };
        let last = match self.rows {
            Rows::Arriving { position, .. } => position.min(log.committed),
            _ => log.committed,
        };
        let (mut bytes, mut is_stopped) = (0, false);
        // Reads and acknowledgements wait meanwhile, so turns are short. They grow with the backlog, or a
        // busy server that gives few of them would never catch up.
        let at_least = applied.0 + last.0.saturating_sub(applied.0) / 4;
        while applied < last
            && bytes < config.uncommitted_bytes
            && (bytes < SHORT_TURN_BYTES || applied.0 < at_least)
        {
            let shard = self.rows.shard().expect("it has applied entries");
            // On a full disk an entry behind this one may be what makes room.
            let awaits_memory = !self.queue.lacks_room && share.is_pressed(shard, config);
            if shard.awaits_snapshot() || (self.spiller.is_behind && !self.upcoming.is_waiting) {
                return false;
            } else if awaits_memory && bytes > 0 {
                return true;
            }
            let read = |index| self.cursor.read(log, index, config, out);
            let Some((entry, payload)) = self.upcoming.take_next(shard, last, share, config, read) else {
                is_stopped = true;
                break;
            };
            (applied, bytes) = (applied.next(), bytes + payload.len() + RECORD_OVERHEAD);
            if !self.apply_entry(applied, &entry, &payload, out) {
                // The primary's rows are the ones that workers have seen.
                out.stats.digests_mismatched += 1;
                self.discard(out);
                return false;
            }
        }
        if let Rows::Present { shard, caught_up, .. } = &mut self.rows {
            *caught_up |= applied == last || (shard.is_consistent() && log.is_in_memory(applied.next()));
            self.is_inherited &= !*caught_up;
        }
        applied < last && !is_stopped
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
            match entry {
                LogEntry::Catalog(catalog) => pacer.make_way_for_restore(shard, &catalog.tables),
                LogEntry::CatalogChange(change) => pacer.make_way_for_restore(shard, &change.changed),
                _ => {}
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
        let (was_overdue, queued_bytes) = (self.is_flush_overdue(), self.queue.bytes());
        let is_shrinking = self.free_memory(config, headroom, share);
        if let Rows::Present { shard, caught_up: true, pacer, scrub } = &mut self.rows {
            if self.queue.bytes() > queued_bytes {
                pacer.hurry();
            }
            shard.fetch_any(share.returning_bytes(shard, config));
            // A flush frees the tombstones.
            if !headroom.memory && !is_shrinking && shard.has_tombstones(shard.applied()) {
                pacer.want_flush();
            }
            pacer.free_log_of_dropped_tables(shard, headroom, log, out);
            pacer.free_log_for_load(shard, config, log, out);
            wake = pacer.advance(now, shard, logged, headroom, config, &mut self.queue);
            if headroom.disk && scrub.poll(now, shard.rows_bytes(), config) {
                self.command(Command::Scrub, out);
            }
        }
        if let Rows::Archived(archive) = &mut self.rows {
            archive.note_time(now, self.settings.shard, config);
            // A base that was found at the start is read once, since it counts as a copy only then.
            let has_base = matches!(archive.base, Base::Whole { .. }) && archive.arriving.is_none();
            if self.is_inherited && has_base && self.outstanding == 0 {
                self.command(Command::Load { bytes: config.batch_bytes }, out);
            }
        }
        if let Rows::Archived(Archive { base: Base::Whole { bytes, .. }, scrub, .. }) = &mut self.rows
            && headroom.disk
            && scrub.poll(now, *bytes, config)
        {
            self.command(Command::Scrub, out);
        }
        self.send_saves(now, log, out);
        if is_shrinking || self.is_flush_overdue() != was_overdue { Some(now) } else { wake }
    }

    /// Leaves some rows on disk and gives back some free slots, as far as is needed. Returns whether there is more to do at once.
    fn free_memory(&mut self, config: &ReplicaConfig, headroom: Headroom, share: MemoryShare) -> bool {
        planted!(Bug::ReplayKeepsAllRows if matches!(self.rows, Rows::Present { caught_up: false, .. }), return false);
        let Some((shard, saver)) = self.rows.shard_and_saver() else { return false };
        let goal = if let Room::Wanted(smaller) = self.upcoming.room { smaller } else { share };
        let is_spilling = self.spiller.advance((shard, saver), &mut self.queue, goal, config);
        let has_made_room = matches!(self.upcoming.room, Room::Wanted(_))
            && (self.queue.lacks_room || !goal.is_pressed(shard, config));
        if has_made_room {
            self.upcoming.room = Room::Enough;
        }
        let is_memory_short = match shard.cold_rows() {
            0 => share.rows_bytes < shard.memory_bytes() + shard.memory_bytes() / SHORT_MEMORY_PART,
            _ => share.has_idle_slots(shard),
        };
        let is_shrinking = if is_memory_short || !headroom.memory {
            shard.shrink_fully()
        } else {
            shard.cold_rows() == 0 && shard.shrink()
        };
        // Removed ids cannot be left on disk, and take as much as their cold rows gave back. They only keep deltas small.
        let is_full = shard.cold_rows() > 0 && {
            let least_bytes = self.least_memory_bytes(config);
            share.rows_bytes < least_bytes + least_bytes / SHORT_MEMORY_PART || !headroom.memory
        };
        let has_forgotten = is_full && self.shard_mut().is_some_and(Shard::forget_removed_ids);
        is_shrinking || is_spilling || has_made_room || has_forgotten
    }

    pub fn pause_loads(&mut self, pauses: bool) {
        match &mut self.rows {
            Rows::Present { pacer, .. } => pacer.pauses_loads = pauses,
            Rows::Archived(archive) => archive.pauses_loads = pauses,
            _ => {}
        }
    }

    pub fn pauses_loads(&self) -> bool {
        match &self.rows {
            Rows::Present { pacer, .. } => pacer.pauses_loads,
            Rows::Archived(archive) => archive.pauses_loads,
            _ => false,
        }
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
        if self.is_archive() {
            return self.replace_arriving_base(Some(ArrivingBase::new(self.logged(log))), out);
        }
        self.discard(out);
        self.rows =
            Rows::Arriving { loader: None, position: LogIndex(0), is_whole: false, waiting: VecDeque::new() };
        self.logged_at_start = self.logged(log);
    }

    /// Adds a block that was `taken_at` some position to the copy, or gives the copy up if the block makes no sense.
    pub fn add_block(&mut self, block: Bytes, taken_at: LogIndex, out: &mut Outbox) {
        if self.is_archive() {
            return self.add_block_of_base(block, taken_at, out);
        }
        let Rows::Arriving { loader, position, is_whole: false, waiting } = &mut self.rows else { return };
        if let Some(loader) = loader {
            let mut wait = FetchWait::default();
            if !waiting.is_empty() {
                loader.fetch_copied(&block, &mut wait);
            }
            waiting.push_back((block, taken_at, wait));
            return self.take_fetched(out);
        }
        (*loader, *position) = (Loader::new(self.settings, self.save_config, block).ok(), taken_at);
        if loader.as_ref().is_none_or(|loader| loader.applied() != taken_at) {
            self.discard(out);
        }
    }

    /// How many blocks of the arriving copy wait for cold rows.
    pub fn blocks_waiting(&self) -> u64 {
        if let Rows::Arriving { waiting, .. } = &self.rows { waiting.len() as u64 } else { 0 }
    }

    /// Ends the copy. The log must reach `end`, where the scan ended, and no block may be waiting.
    pub fn finish_copy(&mut self, end: LogIndex, log: &mut Log) {
        if let Rows::Archived(Archive { arriving: Some(base), .. }) = &mut self.rows
            && let Some(manifest) = base.finish(end)
        {
            log.commit(end);
            self.queue.add_manifest(manifest);
        }
        if let Rows::Arriving { loader: Some(loader), position, is_whole: is_whole @ false, .. } =
            &mut self.rows
            && *position <= end
        {
            (*position, *is_whole) = (end, true);
            log.commit(end);
            self.queue.add_manifest(loader.manifest(end));
        }
    }

    /// How many blocks of the arriving copy are more than should wait for the disk, or `None` if none is arriving.
    pub fn copy_backlog(&self, config: &ReplicaConfig) -> Option<u64> {
        matches!(self.rows, Rows::Arriving { .. } | Rows::Archived(Archive { arriving: Some(_), .. }))
            .then(|| self.queue.blocks_beyond(config.window_bytes) + self.blocks_waiting())
    }

    /// Forgets the digests that a former primary has sent.
    pub fn forget_digests(&mut self) {
        self.expected.clear();
    }

    /// Gives up an arriving copy, unless all of it is here.
    pub fn abandon_copy(&mut self, out: &mut Outbox) {
        match &self.rows {
            Rows::Arriving { is_whole: false, .. } => self.discard(out),
            Rows::Archived(Archive { arriving: Some(base), .. }) if !base.is_whole => {
                self.replace_arriving_base(None, out)
            }
            _ => {}
        }
    }

    /// Notes that the log's entries `from` there cannot be read. Rows that still need them have to be copied anew.
    /// Otherwise they were for a follower, which gets a copy once they have been trimmed.
    pub fn handle_damaged_log(&mut self, from: LogIndex, log: &mut Log, out: &mut Outbox) {
        out.stats.files_damaged += 1;
        if self.cursor.has_asked(from) {
            self.cursor = LogCursor::default();
            if self.applied().is_some_and(|applied| applied < from) {
                self.discard(out);
            }
        }
        if let Rows::Present { shard, pacer, .. } = &mut self.rows {
            pacer.repair(Damaged::Log);
            log.damaged_through = shard.applied();
            log.anchor = log.anchor.max(shard.applied());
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
        planted!(Bug::SkipsDamagedExtent if matches!(completion, Completion::ExtentDamaged(_)), return self.finish_loading(out));
        match (completion, &mut self.rows) {
            (completion, Rows::Archived(_)) => self.handle_archived_extents(now, completion, config, out),
            (Completion::Rewound(manifest, _), &mut Rows::Rewinding { starts_at_first_entry }) => {
                self.rows = Rows::Missing;
                self.begin_loading(manifest, starts_at_first_entry, config, out);
            }
            (Completion::Loaded(blocks), _) if blocks.is_empty() => self.finish_loading(out),
            (Completion::Loaded(blocks), Rows::Loading { loader, .. }) => {
                loader.set_memory_full(self.spiller.is_full);
                match blocks.iter().try_for_each(|(place, block)| loader.add_saved(*place, block)) {
                    Ok(()) => self.load_more(config, out),
                    Err(_) => self.discard(out),
                }
            }
            (Completion::Saved, rows) => {
                rows.shard().inspect(|shard| shard.extent_reads().note_written(self.queue.blocks_sent()));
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

    fn begin_loading(
        &mut self,
        manifest: Option<Manifest>,
        starts_at_first_entry: bool,
        config: &ReplicaConfig,
        out: &mut Outbox,
    ) {
        if let Some(Manifest { position, consistent_at, header, .. }) = manifest
            && let Ok(loader) = Loader::new(self.settings, self.save_config, header)
        {
            (self.saved, self.rows) = (position, Rows::Loading { loader, consistent_at });
            self.load_more(config, out);
        } else if starts_at_first_entry {
            self.begin_empty();
        }
    }

    /// Gives up the base that is arriving at an archive, and keeps the one that it has.
    fn replace_arriving_base(&mut self, next: Option<ArrivingBase>, out: &mut Outbox) {
        let Rows::Archived(archive) = &mut self.rows else { return };
        if std::mem::replace(&mut archive.arriving, next).is_some() {
            out.disk(Command::AbandonExtents);
            (self.queue, self.stale, archive.scrub) =
                (SaveQueue::default(), self.outstanding, ScrubTimer::Unset);
        }
    }

    fn add_block_of_base(&mut self, block: Bytes, taken_at: LogIndex, out: &mut Outbox) {
        let Rows::Archived(Archive { arriving: Some(base), .. }) = &mut self.rows else { return };
        let is_header = || {
            Loader::new(self.settings, self.save_config, block.clone())
                .is_ok_and(|it| it.applied() == taken_at)
        };
        if base.is_whole {
            return;
        }
        if base.manifest.is_none() && is_header() {
            return base.add_header(block, taken_at);
        }
        match base.add_block(&block, taken_at, self.save_config) {
            Some(extent) => self.queue.add_block(extent, block),
            None => self.replace_arriving_base(None, out),
        }
    }

    fn handle_archived_extents(
        &mut self,
        now: Time,
        completion: Completion,
        config: &ReplicaConfig,
        out: &mut Outbox,
    ) {
        let Rows::Archived(archive) = &mut self.rows else { return };
        match completion {
            Completion::Rewound(manifest, bytes)
                if manifest.is_some() || archive.base == (Base::Unread { starts_at_first_entry: true }) =>
            {
                self.saved = manifest.map_or(LogIndex(0), |manifest| manifest.position);
                archive.base = Base::Whole { bytes, logged_before: self.logged_at_start };
            }
            Completion::Saved => {
                if let Some(position) = self.queue.handle_saved(out) {
                    planted!(Bug::TrimsArchiveEarly, let position = archive.arriving.as_ref().and_then(|it| it.manifest.as_ref()).map_or(position, |it| it.consistent_at));
                    archive.adopt_arrived();
                    (self.saved, self.is_inherited) = (position, false);
                }
            }
            Completion::Loaded(blocks) => self.is_inherited &= !blocks.is_empty(),
            Completion::NoRoom => self.replace_arriving_base(None, out),
            Completion::Scrubbed(Ok(bytes)) => {
                out.stats.bytes_scrubbed += bytes as u64;
                archive.scrub.rest(now, bytes, archive.base_bytes(), config);
            }
            // It has nothing to mend a file from, so it needs a new base.
            damage => {
                out.stats.files_damaged += u64::from(matches!(damage, Completion::Scrubbed(_)));
                self.discard(out);
            }
        }
    }

    fn begin_empty(&mut self) {
        if let Rows::Archived(archive) = &mut self.rows {
            archive.base = Base::Whole { bytes: 0, logged_before: self.logged_at_start };
            return;
        }
        let shard = Shard::new(self.settings);
        self.present(Saver::new(self.save_config, &shard), shard);
    }

    /// Starts the replay, if the rows were loading or all of a copy is here.
    fn finish_loading(&mut self, out: &mut Outbox) {
        match std::mem::replace(&mut self.rows, Rows::Missing) {
            Rows::Loading { loader, consistent_at }
            | Rows::Arriving { loader: Some(loader), position: consistent_at, is_whole: true, .. } => {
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
        let bytes =
            self.cursor.max_bytes.clamp(config.batch_bytes, BLOCKS_LOADED_AT_ONCE * config.batch_bytes);
        self.command(Command::Load { bytes }, out);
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
