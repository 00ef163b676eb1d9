//! Tells a shard's log from that of a copy which has gone its own way.
//!
//! A data folder that is put back from a copy has the same cluster, history and epochs as the original, and fills the same
//! positions with other entries. So each primary begins its epoch with a random [`Mark`], and takes another after a
//! pause or a leap of the wall clock. Two logs that have the same mark at a position are the same up to there, unless
//! the primary's memory was put back with all of its clocks. For that case workers also keep [`Landmark::checksums`].

use embank_rows::number;
use serde::{Deserialize, Serialize};

use crate::cluster::{History, LogIndex};

number! {
    /// Stands for one primary's entries. Those of releases that drew no marks have 0.
    Mark(u64)
}

/// A committed entry of a shard's log. Every answer names one, and a worker shows the latest in its requests. So a shard
/// whose disks were both put back learns that it is not the one that this worker knew.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Landmark {
    /// The history that it belongs to.
    pub history: History,
    /// Its place in the log. 0 stands for none.
    pub position: LogIndex,
    /// The mark of the primary that logged it.
    pub mark: Mark,
    /// Of the log up to there, in the low half, and up to the last milestone before, in the high one. They tell apart two
    /// logs of a primary whose memory was put back. A half that is not known is 0.
    pub checksums: u64,
}

impl Landmark {
    /// Every so many entries are a milestone, by which a worker that has long been silent is judged.
    pub const MILESTONE_ENTRIES: u64 = 1024;
}

/// The marks of a stretch of log, each with the position from which it holds, oldest first. A log that has never had a
/// mark has an empty one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    marks: Vec<(LogIndex, Mark)>,
}

impl Lineage {
    /// Older marks are forgotten, and nothing can build on their positions any more.
    const MAX_MARKS: usize = 1024;

    /// Notes that `mark` holds from the entry at `index` on.
    pub fn add(&mut self, index: LogIndex, mark: Mark) {
        if self.marks.is_empty() {
            self.marks.push(Default::default());
        }
        self.marks.push((index, mark));
        self.marks.drain(..self.marks.len().saturating_sub(Self::MAX_MARKS));
    }

    /// The mark of the entry at `position`, unless that is before this stretch.
    pub fn mark_at(&self, position: LogIndex) -> Option<Mark> {
        let known = self.marks.iter().rfind(|(from, _)| *from <= position).map(|&(_, mark)| mark);
        known.or(self.marks.is_empty().then_some(Mark(0)))
    }

    /// Whether the log is known to have another mark at that position, or to have one before it that would hold there.
    pub fn contradicts(&self, seen: Landmark) -> bool {
        seen.position > LogIndex(0) && self.mark_at(seen.position).is_some_and(|mark| mark != seen.mark)
    }

    /// The part of it that covers `position` and all later entries.
    pub fn since(&self, position: LogIndex) -> Self {
        let first = self.marks.iter().rposition(|(from, _)| *from <= position).unwrap_or(0);
        Self { marks: self.marks[first..].to_vec() }
    }

    /// Whether the two are known to be of different logs at `position`, which both have reached.
    pub fn differs_at(&self, other: &Self, position: LogIndex) -> bool {
        self.mark_at(position).zip(other.mark_at(position)).is_some_and(|(ours, theirs)| ours != theirs)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_position_has_its_primarys_mark_until_that_is_forgotten() {
        let mut lineage = Lineage::default();
        assert_eq!(lineage.mark_at(LogIndex(9)), Some(Mark(0)));
        (1..=3).for_each(|epoch| lineage.add(LogIndex(10 * epoch), Mark(epoch)));
        let marks =
            |lineage: &Lineage| [9, 10, 29, 99].map(|it| lineage.mark_at(LogIndex(it)).map(|it| it.0));
        assert_eq!(marks(&lineage), [Some(0), Some(1), Some(2), Some(3)]);
        assert_eq!(marks(&lineage.since(LogIndex(25))), [None, None, Some(2), Some(3)]);
        (0..Lineage::MAX_MARKS as u64 - 1).for_each(|epoch| lineage.add(LogIndex(100 + epoch), Mark(7)));
        assert_eq!(marks(&lineage), [None, None, None, Some(3)]);
    }
}
