//! A running checksum of the log, which tells it from one that the same primary wrote before its memory was put back.
//!
//! Such a primary has the same [mark](embank_wire::Mark) in both. So a worker is also given the checksum up to the entry
//! that it has seen, and shows it again. The trail has a bound, and is saved and copied with its shard.
//! Where it knows nothing, any checksum passes, and the worker is told that the shard cannot vouch for it.

use std::collections::VecDeque;

use embank_rows::mix;
use embank_wire::{Landmark, LogIndex, frame};
use serde::{Deserialize, Serialize};

use crate::apply::entry::LogEntry;

const UNKNOWN: u32 = 0;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Trail {
    /// Of all entries since the last mark, that included. The files of an earlier release have none.
    running: Option<u64>,
    milestones: Window,
    entries: Window,
}

impl Trail {
    /// Adds the entry after the last. So many entries are `kept`, and as many milestones.
    pub fn add(&mut self, index: LogIndex, entry: &LogEntry, payload: &[u8], kept: usize) {
        let before = if let LogEntry::Mark(_) = entry { Some(index.0) } else { self.running };
        self.running = before.map(|it| mix(it ^ u64::from(frame::checksum(payload))));
        let checksum = self.running.map_or(UNKNOWN, |it| (it as u32).max(1));
        self.entries.add(index.0, checksum, kept);
        if index.0.is_multiple_of(Landmark::MILESTONE_ENTRIES) {
            self.milestones.add(index.0 / Landmark::MILESTONE_ENTRIES, checksum, kept);
        }
    }

    /// Whether a log that had these `checksums` at a position is known to be this one.
    pub fn confirms(&self, position: LogIndex, checksums: u64) -> bool {
        let ours = self.entries.get(position.0);
        ours != UNKNOWN && ours == checksums as u32
    }

    /// See [`embank_wire::Landmark::checksums`].
    pub fn checksums(&self, position: LogIndex) -> u64 {
        let milestone = self.milestones.get(position.0 / Landmark::MILESTONE_ENTRIES);
        u64::from(milestone) << 32 | u64::from(self.entries.get(position.0))
    }

    /// Whether a log that had these `checksums` at a position is known to be another.
    pub fn contradicts(&self, position: LogIndex, checksums: u64) -> bool {
        let ours = self.checksums(position);
        let halves = [0, 32].map(|shift| ((ours >> shift) as u32, (checksums >> shift) as u32));
        halves.iter().any(|&(ours, theirs)| ours != theirs && ours != UNKNOWN && theirs != UNKNOWN)
    }
}

/// The checksums of consecutive places, up to the `last`.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Window {
    checksums: VecDeque<u32>,
    last: u64,
}

impl Window {
    fn add(&mut self, place: u64, checksum: u32, kept: usize) {
        if self.last.checked_add(1) != Some(place) {
            self.checksums.clear();
        } else if self.checksums.len() >= kept {
            self.checksums.pop_front();
        }
        self.checksums.push_back(checksum);
        self.last = place;
    }

    fn get(&self, place: u64) -> u32 {
        let kept = self.last.checked_sub(place).and_then(|age| self.checksums.iter().nth_back(age as usize));
        kept.copied().unwrap_or(UNKNOWN)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEPT: usize = 1 << 16;

    /// A log with a mark every 100,000 entries, in which only the entry `fork` is not the usual one.
    fn trail(entries: std::ops::RangeInclusive<u64>, fork: u64) -> Trail {
        let mut trail = Trail::default();
        for index in entries {
            let entry =
                if index % 100_000 == 1 { LogEntry::Mark(Default::default()) } else { LogEntry::Epoch };
            trail.add(LogIndex(index), &entry, &[u8::from(index == fork)], KEPT);
        }
        trail
    }

    #[test]
    fn logs_are_told_apart_from_their_fork_on_and_later_from_the_next_milestone_on() {
        let original = trail(1..=5000, 0);
        let is_noticed = |forked: &Trail| {
            [2999, 3000, 3071, 3072, 5000]
                .map(LogIndex)
                .map(|it| forked.contradicts(it, original.checksums(it)))
        };
        assert_eq!(is_noticed(&trail(1..=60_000, 3000)), [false, true, true, true, true]);
        let long = trail(1..=300_000, 3000);
        assert_eq!(
            (is_noticed(&long), long.entries.checksums.len()),
            ([false, false, false, true, true], KEPT)
        );
    }

    #[test]
    fn replicas_of_one_log_agree_wherever_they_began() {
        let (whole, late) = (trail(1..=110_000, 0), trail(99_000..=103_000, 0));
        for position in (0..111_000).map(LogIndex) {
            assert!(!whole.contradicts(position, late.checksums(position)));
            assert!(!late.contradicts(position, whole.checksums(position)));
        }
        assert_eq!(late.checksums(LogIndex(103_000)), whole.checksums(LogIndex(103_000)));
    }
}
