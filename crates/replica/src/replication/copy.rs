//! Sends the rows to a follower that has only the log, while pushes go on. An archive gets each new base in the same way.
//!
//! The scan takes rows as it finds them and keeps no snapshot. The follower replays its log from
//! where the scan began, and each row skips the entries that it already contains.
//!
//! The rows are not sent as files, which hold garbage and lack the latest changes. A copy first [waits](super::returning)
//! for the old holder, and pauses while that catches up. A second failure during a rebuild stalls the shard for longer,
//! since the next backup must first take all the log since the first. One that is
//! [interrupted](super::interrupted) goes on later.

use std::collections::VecDeque;
use std::time::Duration;

use embank_placement::RowsHeld;
use embank_planted::planted;
use embank_shard::Scan;
use embank_wire::{Epoch, LogIndex, Time};

use crate::Core;
use crate::replication::archive_log;
use crate::replication::copy_pace::CopyPace;
use crate::replication::message::{Ack, Chunk, CopyId};

/// The wait before trying again doubles this often, from one failure timeout.
const MAX_DOUBLINGS: u32 = 4;
/// A copy stands still once no chunk has been taken for so many failure timeouts.
const STILL_TIMEOUTS: u32 = 2;

#[derive(Default)]
pub(crate) struct Copier {
    attempt: Option<RunningCopy>,
    /// The follower gave the last attempt up, for lack of room. The next starts no sooner than this.
    retry_at: Time,
    /// How often in a row the follower has given up.
    failures: u32,
    /// What was committed when the follower was found to lack rows. Under load, what is committed
    /// now may never all be applied.
    earliest: Option<LogIndex>,
}

/// Whether a follower that needs rows is sent any now.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Copying {
    HeldBack,
    /// Another holder has the rows too, so the copy gives way to training.
    Spare,
    /// The primary has the only whole copy.
    LastCopy,
}

/// What an archive last said of its files. It is all zeros for any other follower.
#[derive(Clone, Copy, Default)]
pub(crate) struct ArchiveSize {
    pub base_bytes: u64,
    pub log_bytes: u64,
}

struct RunningCopy {
    copy: CopyId,
    /// `None` once the last chunk is made.
    scan: Option<Scan>,
    /// How many rows the scan had to give, and an archive's log, when it began.
    rows: u64,
    archived_log_bytes: u64,
    acknowledged: u64,
    /// When that last rose, and how far the follower had then saved its log.
    last_taken: Option<(Time, LogIndex)>,
    /// How many chunks were acknowledged when it was last taken up again.
    resumed_at: Option<u64>,
    /// The chunks from number `acknowledged` on, each with when it was made, and how many of them have been sent.
    in_flight: VecDeque<(Chunk, Time)>,
    sent: usize,
    pace: CopyPace,
    /// When all of `in_flight` is sent again, if nothing more is acknowledged by then.
    resend_at: Time,
    /// Rises with each resending and falls with each acknowledgement, so that a slow link is not flooded.
    resends: u32,
}

impl Copier {
    /// Whether the follower that sent `ack` should be sent rows: it has none, or it is an archive whose base is old.
    pub fn is_needed(&self, ack: &Ack, core: &Core) -> bool {
        let is_under_way =
            self.attempt.as_ref().is_some_and(|it| it.copy == ack.copy && ack.chunks.is_some());
        let is_disk_low = !ack.headroom.disk || ack.pauses_loads;
        let is_due = || core.state.is_base_due(ack.base_bytes, ack.log_bytes, is_disk_low, &core.config);
        ack.rows == RowsHeld::Missing || (ack.is_archive && (is_under_way || is_due()))
    }

    pub fn handle_ack(&mut self, ack: &Ack, core: &mut Core) {
        let is_needed = self.is_needed(ack, core);
        let Some(attempt) = &mut self.attempt else { return };
        if !is_needed || (ack.copy != attempt.copy && attempt.acknowledged > 0) {
            *self = Self::default();
        } else if ack.copy == attempt.copy {
            let is_just_resumed = attempt.resumed_at == Some(attempt.acknowledged);
            let Some(taken) = ack.chunks else {
                // One that gave it up while it was away may well have room now.
                let retry_at =
                    if is_just_resumed { core.now } else { core.now + backoff(self.failures, core) };
                *self = Self { retry_at, failures: self.failures.saturating_add(1), ..Self::default() };
                return;
            };
            if attempt.in_flight.front().is_some_and(|it| it.0.number < taken) {
                attempt.last_taken = Some((core.now, ack.saved));
                core.out.stats.copies_resumed += u64::from(is_just_resumed);
            }
            while let Some((chunk, made_at)) = attempt.in_flight.pop_front_if(|it| it.0.number < taken) {
                attempt.pace.note_delivered(core.now, chunk.block.len(), made_at, &core.config);
                attempt.acknowledged += 1;
                attempt.sent = attempt.sent.saturating_sub(1);
                attempt.resends = attempt.resends.saturating_sub(1);
                attempt.resend_at = core.now + backoff(attempt.resends, core);
            }
        }
    }

    /// For a new session. The follower may start its log anew, further on, and the chunks on their way are probably lost.
    pub fn restart(&mut self, core: &Core) {
        self.earliest = None;
        // It would never take up a copy that began before its log does. One that it had taken up, it reports lost.
        self.attempt.take_if(|attempt| attempt.acknowledged == 0);
        if let Some(attempt) = &mut self.attempt {
            (attempt.sent, attempt.resends) = (0, 0);
            attempt.resend_at = core.now + backoff(0, core);
        }
    }

    /// The same copier, for a follower that has come back.
    pub fn resumed(mut self) -> Self {
        if let Some(attempt) = &mut self.attempt {
            attempt.resumed_at = Some(attempt.acknowledged);
            planted!(Bug::ResumesWithoutChunksInFlight, attempt.in_flight.clear());
        }
        self
    }

    pub fn id(&self) -> Option<CopyId> {
        self.attempt.as_ref().map(|attempt| attempt.copy)
    }

    /// When the follower last took a chunk of the present copy, and how far it had then saved its log.
    pub fn last_taken(&self) -> Option<(Time, LogIndex)> {
        self.attempt.as_ref()?.last_taken
    }

    /// Whether it goes on with an interrupted copy, and the follower is taking that.
    pub fn is_resuming(&self, core: &Core) -> bool {
        let is_lately = |(at, _)| core.now < at + core.settings.failure_timeout * STILL_TIMEOUTS;
        self.attempt
            .as_ref()
            .is_some_and(|it| it.resumed_at.is_some() && it.last_taken.is_some_and(is_lately))
    }

    /// How many rows are still to be sent, if a copy is under way.
    pub fn rows_left(&self) -> Option<u64> {
        self.attempt.as_ref().map(|attempt| attempt.scan.as_ref().map_or(0, Scan::rows_left))
    }

    /// Whether the log of the follower is as long as [it may be](archive_log), if that is an archive of this `size`.
    pub fn is_base_overdue(&self, size: ArchiveSize, core: &Core) -> bool {
        let Some(shard) = core.state.shard() else { return false };
        let interval = core.state.base_interval(false, &core.config).unwrap_or(u64::MAX);
        let attempt = self.attempt.as_ref().zip(self.rows_left()).map(|(attempt, rows_left)| {
            (attempt.archived_log_bytes, 1.0 - (rows_left as f64 / attempt.rows.max(1) as f64).min(1.0))
        });
        let base_bytes = size.base_bytes.max(shard.rows_bytes()).max(interval);
        size.log_bytes > archive_log::allowed_bytes(base_bytes, attempt)
    }

    fn has_failed(&self, core: &Core) -> bool {
        core.now < self.retry_at
    }

    /// The next chunk to send, if one is due.
    pub fn poll_chunk(
        &mut self,
        epoch: Epoch,
        copying: Copying,
        size: ArchiveSize,
        core: &mut Core,
    ) -> Option<Chunk> {
        let Some(shard) = core.state.shard() else {
            self.attempt = None;
            return None;
        };
        // The follower's log starts at some committed entry, and must cover the whole scan.
        let earliest = *self.earliest.get_or_insert(core.log.committed);
        if self.attempt.is_none()
            && shard.is_consistent()
            && shard.applied() >= earliest
            && !self.has_failed(core)
        {
            self.attempt = Some(RunningCopy::new(shard.scan(), epoch, size, core));
        }
        let attempt = self.attempt.as_mut()?;
        attempt.pace.is_last_copy = copying == Copying::LastCopy;
        if core.now >= attempt.resend_at {
            attempt.resends = MAX_DOUBLINGS.min(attempt.resends + 1);
            (attempt.sent, attempt.resend_at) = (0, core.now + backoff(attempt.resends, core));
        }
        if attempt.sent == attempt.in_flight.len() {
            attempt.scan_on(core);
        }
        let (chunk, _) = attempt.in_flight.get(attempt.sent)?;
        attempt.sent += 1;
        Some(chunk.clone())
    }
}

impl RunningCopy {
    fn new(scan: Scan, epoch: Epoch, size: ArchiveSize, core: &mut Core) -> Self {
        Self {
            copy: CopyId { epoch, serial: core.next_serial() },
            rows: scan.rows_left(),
            archived_log_bytes: size.log_bytes,
            scan: Some(scan),
            acknowledged: 0,
            last_taken: None,
            resumed_at: None,
            in_flight: VecDeque::new(),
            sent: 0,
            pace: CopyPace::new(core.now, core.log.appended_bytes, core.reads, &core.config),
            resend_at: core.now + core.settings.failure_timeout,
            resends: 0,
        }
    }

    /// Makes the next chunk, if it is time.
    fn scan_on(&mut self, core: &mut Core) {
        let (Some(scan), Some(shard)) = (&mut self.scan, core.state.shard()) else { return };
        self.pace.note_work(core.now, core.log.appended_bytes, core.reads);
        match self.pace.next_block_at(&core.config) {
            None => return,
            Some(_) if scan.is_waiting() => return,
            Some(time) if core.now < time => return core.wake_by(time),
            Some(_) => {}
        }
        let block = shard.next_block(scan, self.pace.block_bytes(&core.config)).unwrap_or_default();
        let position = shard.applied();
        self.scan.take_if(|_| block.is_empty());
        self.pace.note_sent(core.now, block.len(), &core.config);
        core.out.stats.bytes_copied += block.len() as u64;
        let number = self.acknowledged + self.in_flight.len() as u64;
        self.in_flight.push_back((Chunk { copy: self.copy, number, position, block }, core.now));
    }
}

fn backoff(setbacks: u32, core: &Core) -> Duration {
    core.settings.failure_timeout * (1 << setbacks.min(MAX_DOUBLINGS))
}
