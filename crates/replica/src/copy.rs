//! Sends the rows to a follower that has only the log, at a set pace, while pushes go on.
//!
//! The scan takes rows as it finds them and keeps no snapshot. The follower replays its log from
//! where the scan began, and each row skips the entries that it already contains.

use std::collections::VecDeque;
use std::time::Duration;

use embank_placement::RowsHeld;
use embank_shard::Scan;
use embank_wire::{LogIndex, Time};

use crate::Core;
use crate::interface::time_for;
use crate::message::{Ack, Chunk, Content};
use crate::saving::BLOCKS_AT_ONCE;

/// The wait before trying again doubles this often, from one failure timeout.
const MAX_DOUBLINGS: u32 = 4;

#[derive(Default)]
pub(crate) struct Copier {
    attempt: Option<Attempt>,
    /// The follower gave the last attempt up, for lack of room. The next starts no sooner than this.
    retry_at: Time,
    /// How often in a row the follower has given up.
    failures: u32,
    /// What was committed when the follower was found to lack rows. Under load, what is committed
    /// now may never all be applied.
    earliest: Option<LogIndex>,
}

struct Attempt {
    copy: u64,
    position: LogIndex,
    /// `None` once the last chunk is made.
    scan: Option<Scan>,
    written: u64,
    /// The chunks from number `written` on, and how many of them have been sent.
    window: VecDeque<Chunk>,
    sent: usize,
    next_block: Time,
    /// When the window is sent again, if nothing more is written by then.
    resend_at: Time,
    /// Rises with each resending and falls with each chunk written, so that a slow link is not flooded.
    resends: u32,
}

impl Copier {
    pub fn handle_ack(&mut self, ack: &Ack, core: &Core) {
        let Some(attempt) = &mut self.attempt else { return };
        if ack.rows != RowsHeld::Missing || (ack.copy < attempt.copy && attempt.written > 0) {
            *self = Self::default();
        } else if ack.copy == attempt.copy {
            let Some(written) = ack.chunks else {
                let retry_at = core.now + backoff(self.failures, core);
                *self = Self { retry_at, failures: self.failures.saturating_add(1), ..Self::default() };
                return;
            };
            while attempt.written < written && attempt.window.pop_front().is_some() {
                attempt.written += 1;
                attempt.sent = attempt.sent.saturating_sub(1);
                attempt.resends = attempt.resends.saturating_sub(1);
                attempt.resend_at = core.now + backoff(attempt.resends, core);
            }
        }
    }

    /// The follower may start its log anew, further on.
    pub fn restart(&mut self) {
        self.earliest = None;
        // It would never take up a copy that began before its log does. One that it had taken up, it reports lost.
        self.attempt.take_if(|attempt| attempt.written == 0);
    }

    /// How many rows are still to be sent, if a copy is under way.
    pub fn rows_left(&self) -> Option<u64> {
        self.attempt.as_ref().map(|attempt| attempt.scan.as_ref().map_or(0, Scan::rows_left))
    }

    fn has_failed(&self, core: &Core) -> bool {
        core.now < self.retry_at
    }

    /// The next chunk to send, if one is due.
    pub fn poll_chunk(&mut self, core: &mut Core) -> Option<Chunk> {
        let Some(shard) = core.state.shard() else {
            self.attempt = None;
            return None;
        };
        let resend_at = core.now + core.settings.failure_timeout;
        // The follower's log starts at some committed entry, and must cover the whole scan.
        let earliest = *self.earliest.get_or_insert(core.log.committed);
        if self.attempt.is_none()
            && shard.is_consistent()
            && shard.applied() >= earliest
            && !self.has_failed(core)
        {
            let (position, scan) = (shard.applied(), Some(shard.scan()));
            let (copy, window, next_block) = (core.next_serial(), VecDeque::new(), core.now);
            self.attempt = Some(Attempt {
                copy,
                position,
                scan,
                written: 0,
                window,
                sent: 0,
                next_block,
                resend_at,
                resends: 0,
            });
        }
        let attempt = self.attempt.as_mut()?;
        if core.now >= attempt.resend_at {
            attempt.resends = MAX_DOUBLINGS.min(attempt.resends + 1);
            (attempt.sent, attempt.resend_at) = (0, core.now + backoff(attempt.resends, core));
        }
        if attempt.sent == attempt.window.len() && attempt.window.len() < BLOCKS_AT_ONCE as usize {
            attempt.scan_on(core);
        }
        let chunk = attempt.window.get(attempt.sent)?.clone();
        attempt.sent += 1;
        Some(chunk)
    }
}

impl Attempt {
    fn scan_on(&mut self, core: &mut Core) {
        let (Some(scan), Some(shard)) = (&mut self.scan, core.state.shard()) else { return };
        if core.now < self.next_block {
            return core.wake_by(self.next_block);
        }
        let content = if let Some(block) = shard.next_block(scan, core.config.batch_bytes) {
            self.next_block = core.now + time_for(block.len(), core.config.copy_bytes_per_s);
            core.out.stats.bytes_copied += block.len() as u64;
            Content::Block(block)
        } else {
            self.scan = None;
            Content::End(shard.applied())
        };
        let number = self.written + self.window.len() as u64;
        self.window.push_back(Chunk { copy: self.copy, number, position: self.position, content });
    }
}

fn backoff(setbacks: u32, core: &Core) -> Duration {
    core.settings.failure_timeout * (1 << setbacks.min(MAX_DOUBLINGS))
}
