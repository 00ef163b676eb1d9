//! The outline of a log: enough to tell how much of it another log shares.

use embank_placement::Position;
use embank_wire::LogIndex;
use serde::{Deserialize, Serialize};

/// The epoch of every entry from `base` to `tip`.
///
/// An epoch has one primary, which never rewrites its log. So two logs whose entries at one index
/// have the same epoch are equal up to there.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LogOutline {
    /// The entry before the first that is still held.
    pub base: Position,
    /// The first entry of each epoch after the base's.
    pub starts: Vec<Position>,
    pub tip: Position,
}

impl LogOutline {
    pub fn empty_after(base: Position) -> Self {
        Self { base, starts: Vec::new(), tip: base }
    }

    pub fn position(&self, index: LogIndex) -> Option<Position> {
        let start = self.starts.iter().rev().find(|start| start.index <= index).unwrap_or(&self.base);
        (self.base.index <= index && index <= self.tip.index)
            .then_some(Position { epoch: start.epoch, index })
    }

    /// The last entry that both logs are known to have.
    pub fn last_shared(&self, other: &Self) -> Option<Position> {
        // It is the last of its epoch in one of the two.
        let starts = self.starts.iter().chain(&other.starts);
        let ends = starts.map(|start| LogIndex(start.index.0.saturating_sub(1)));
        let shared = |index| self.position(index).filter(|&mine| other.position(index) == Some(mine));
        ends.chain([self.tip.index, other.tip.index]).filter_map(shared).max()
    }

    pub fn extend(&mut self, next: Position) {
        assert!(
            next.index == self.tip.index.next() && next > self.tip,
            "{next:?} cannot follow {:?}",
            self.tip
        );
        if next.epoch > self.tip.epoch {
            self.starts.push(next);
        }
        self.tip = next;
    }

    pub fn cut_after(&mut self, tip: Position) {
        self.starts.retain(|start| start.index <= tip.index);
        self.tip = tip;
    }

    pub fn cut_through(&mut self, base: Position) {
        self.starts.retain(|start| start.index > base.index);
        self.base = base;
    }
}

#[cfg(test)]
mod tests {
    use embank_wire::Epoch;

    use super::*;

    fn outline(epochs: &[u64], trimmed: u64) -> LogOutline {
        let mut outline = LogOutline::default();
        for (index, &epoch) in (1..).zip(epochs) {
            outline.extend(Position { epoch: Epoch(epoch), index: LogIndex(index) });
        }
        outline.cut_through(outline.position(LogIndex(trimmed)).unwrap());
        outline
    }

    fn shared(one: &LogOutline, other: &LogOutline) -> Option<u64> {
        assert_eq!(one.last_shared(other), other.last_shared(one));
        one.last_shared(other).map(|position| position.index.0)
    }

    #[test]
    fn a_prefix_is_shared_whole() {
        assert_eq!(shared(&outline(&[1, 1, 2, 2], 0), &outline(&[1, 1, 2], 0)), Some(3));
        assert_eq!(shared(&outline(&[1, 1], 0), &outline(&[], 0)), Some(0));
    }

    #[test]
    fn tails_that_diverged_twice_are_cut_at_the_first_fork() {
        assert_eq!(shared(&outline(&[1, 1, 1, 3, 3], 0), &outline(&[1, 1, 2, 2, 4, 4], 0)), Some(2));
    }

    #[test]
    fn what_was_trimmed_cannot_be_compared() {
        assert_eq!(shared(&outline(&[1, 1, 1, 1], 2), &outline(&[1, 1], 0)), Some(2));
        assert_eq!(shared(&outline(&[1, 1, 1, 1], 3), &outline(&[1, 1], 0)), None);
        assert_eq!(shared(&outline(&[1, 2, 2], 2), &outline(&[1, 1, 1], 0)), None);
    }
}
