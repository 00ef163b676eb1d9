//! One table's feed: the rows that lately passed a mark, in log order.
//!
//! Both replicas derive it as they apply, so a worker's cursor survives a failover. It is never saved.
//! A cursor from before the oldest announcement that it holds in full is told that the feed lapsed.

use std::collections::VecDeque;

use embank_rows::RowId;
use embank_wire::{Feed, LogIndex};
use zerocopy::IntoBytes;

pub(crate) struct FeedRing {
    ids: VecDeque<RowId>,
    /// Each entry that announced anything, and how many ids had ever been announced before it.
    entries: VecDeque<(LogIndex, u64)>,
    /// How many ids were announced before the first of `ids`.
    forgotten: u64,
    /// The ring holds every mark passed after this position.
    complete_after: LogIndex,
    max_ids: usize,
}

impl FeedRing {
    pub fn new(max_ids: usize) -> Self {
        Self {
            ids: VecDeque::new(),
            entries: VecDeque::new(),
            forgotten: 0,
            complete_after: LogIndex(0),
            max_ids,
        }
    }

    /// Adds the rows that entry `index` took past a mark. At the bound, the oldest entries are forgotten.
    pub fn announce(&mut self, index: LogIndex, ids: &[RowId]) {
        if ids.is_empty() {
            return;
        }
        self.entries.push_back((index, self.total()));
        self.ids.extend(ids);
        while self.ids.len() > self.max_ids {
            self.complete_after = self.entries.pop_front().expect("every id has an entry").0;
            let count = self.offset_of(0);
            self.ids.drain(..count);
            self.forgotten += count as u64;
        }
    }

    /// Notes that marks up to entry `index` may have gone unannounced.
    pub fn lapse(&mut self, index: LogIndex) {
        self.ids.clear();
        self.entries.clear();
        self.complete_after = index;
    }

    pub fn since(&self, cursor: LogIndex) -> Feed {
        if cursor < self.complete_after {
            return Feed::Lapsed;
        }
        let start = self.offset_after(cursor);
        let (front, back) = self.ids.as_slices();
        let parts = [&front[start.min(front.len())..], &back[start.saturating_sub(front.len())..]];
        Feed::Marked(parts.map(IntoBytes::as_bytes).concat().into())
    }

    /// The size of what [`Self::since`] returns.
    pub fn bytes_since(&self, cursor: LogIndex) -> usize {
        let ids = if cursor < self.complete_after { 0 } else { self.ids.len() - self.offset_after(cursor) };
        ids * size_of::<RowId>()
    }

    pub fn bytes(&self) -> u64 {
        (self.ids.capacity() * size_of::<RowId>() + self.entries.capacity() * size_of::<(LogIndex, u64)>())
            as u64
    }

    pub fn check_invariants(&self, newest: LogIndex) {
        assert!(self.ids.len() <= self.max_ids, "the feed is bounded");
        assert_eq!(self.offset_of(0), 0, "every id in the feed belongs to an entry");
        let indices = self.entries.iter().map(|&(index, _)| index);
        assert!(
            [self.complete_after].into_iter().chain(indices).chain([newest]).is_sorted(),
            "the feed is in log order"
        );
    }

    fn total(&self) -> u64 {
        self.forgotten + self.ids.len() as u64
    }

    fn offset_after(&self, cursor: LogIndex) -> usize {
        self.offset_of(self.entries.partition_point(|&(index, _)| index <= cursor))
    }

    /// Where in `ids` the `entry`th entry's announcements start.
    fn offset_of(&self, entry: usize) -> usize {
        (self.entries.get(entry).map_or(self.total(), |&(_, before)| before) - self.forgotten) as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cursor_gets_all_announcements_since_or_is_told_that_it_lapsed() {
        let announced = |index: u64| (0..index % 7).map(move |n| RowId(index * 10 + n));
        let mut ring = FeedRing::new(40);
        for index in 1..200 {
            ring.announce(LogIndex(index), &announced(index).collect::<Vec<_>>());
            for cursor in 0..=index {
                let owed: Vec<_> = (cursor + 1..=index).flat_map(announced).collect();
                let expected = if owed.len() <= 40 { Feed::marked(owed) } else { Feed::Lapsed };
                assert_eq!(ring.since(LogIndex(cursor)), expected);
            }
        }
    }
}
