//! Times a log's waits for one disk or follower, by which the coordinators tell a slow server from its peers.

use embank_placement::Waits;
use embank_wire::{LogIndex, Time};

/// A wait lasts until nothing more is owed, or until more of the log is saved.
#[derive(Debug, Default)]
pub(crate) struct WaitTimer {
    ended: Waits,
    /// When the open wait began, and what was saved then.
    open: Option<(Time, LogIndex)>,
}

impl WaitTimer {
    /// Call it at the end of each turn.
    pub fn note(&mut self, now: Time, is_owed: bool, saved: LogIndex) {
        if let Some((began, _)) = self.open.take_if(|(_, before)| !is_owed || saved != *before) {
            self.ended.count += 1;
            self.ended.total_us += (now - began).as_micros() as u64;
        }
        if is_owed {
            self.open.get_or_insert((now, saved));
        }
    }

    pub fn waits(&self, now: Time) -> Waits {
        Waits { open_us: self.open.map_or(0, |(began, _)| (now - began).as_micros() as u64), ..self.ended }
    }
}
