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
    /// Call it at the end of each turn. A wait for the log's `last_large` entry is long on any server, so it is not timed.
    pub fn note(&mut self, now: Time, is_owed: bool, saved: LogIndex, last_large: LogIndex) {
        if saved < last_large {
            self.open = None;
            return;
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_waits_after_the_last_large_entry_are_timed() {
        let mut timer = WaitTimer::default();
        for (micros, saved) in [(0, 1), (7000, 2), (7005, 3)] {
            let now = Time(0) + std::time::Duration::from_micros(micros);
            timer.note(now, saved < 3, LogIndex(saved), LogIndex(2));
        }
        assert_eq!(timer.waits(Time(0)), Waits { count: 1, total_us: 5, open_us: 0 });
    }
}
