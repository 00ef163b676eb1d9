//! The two parts of a table's clock as one author sees it: that author's own rounds, and all that came from outside.
//!
//! Both follow from the log, so a new primary gives the same numbers. Whatever is forgotten only makes them rise.

use std::collections::BTreeMap;

use embank_wire::{Author, LogIndex};
use serde::{Deserialize, Serialize};

/// A table remembers the own rises of so many authors besides its latest.
const MAX_EARLIER_AUTHORS: usize = 7;
/// A shard counts the rounds of so many jobs.
const MAX_JOBS: usize = 1024;

/// By how much a table's latest authors have raised its clock in ways that their hosts allow for by themselves.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct OwnRises {
    author: Author,
    rises: u64,
    /// The most recent first.
    earlier: Vec<(Author, u64)>,
}

impl OwnRises {
    #[inline]
    pub fn add(&mut self, author: Author, rise: u64) {
        if author != self.author {
            let (last, rises) = ((self.author, self.rises), self.of(author));
            self.earlier.retain(|it| it.0 != author);
            self.earlier.splice(..0, Some(last).filter(|last| last.1 > 0));
            self.earlier.truncate(MAX_EARLIER_AUTHORS);
            (self.author, self.rises) = (author, rises);
        }
        self.rises += rise;
    }

    pub fn of(&self, author: Author) -> u64 {
        let mut all = [(self.author, self.rises)].into_iter().chain(self.earlier.iter().copied());
        all.find(|it| it.0 == author).map_or(0, |(_, rises)| rises)
    }
}

/// See [`embank_wire::Rows::rounds`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct JobRounds {
    /// Each job's count, and the entry of its latest round.
    counts: BTreeMap<Author, (u64, LogIndex)>,
    /// No job that has been forgotten had a higher count. Any other starts here.
    floor: u64,
}

impl JobRounds {
    pub fn add(&mut self, author: Author, index: LogIndex) {
        self.counts.insert(author, (self.of(author) + 1, index));
        if self.counts.len() > MAX_JOBS
            && let Some((&idlest, &(count, _))) = self.counts.iter().min_by_key(|(_, (_, latest))| *latest)
        {
            self.counts.remove(&idlest);
            self.floor = self.floor.max(count);
        }
    }

    pub fn of(&self, author: Author) -> u64 {
        self.counts.get(&author).map_or(self.floor, |&(count, _)| count)
    }
}

#[cfg(test)]
mod tests {
    use embank_rows::mix;

    use super::*;

    #[test]
    fn an_authors_clock_rises_with_every_write_however_many_authors_take_turns() {
        let (mut rises, mut rounds) = (OwnRises::default(), JobRounds::default());
        let mut seen = [(0, 0); 4];
        for clock in 1..20_000 {
            let author = Author(1 + mix(clock) % [2, 20, 3000][clock as usize / 7000]);
            rises.add(author, 1);
            rounds.add(author, LogIndex(clock));
            for (watcher, seen) in (1..).map(Author).zip(&mut seen) {
                let now = (rounds.of(watcher), clock - rises.of(watcher));
                assert!(now.0 >= seen.0 && now.1 >= seen.1 && now.0 + now.1 > seen.0 + seen.1);
                assert!(clock >= 7000 || now.0 + now.1 == clock, "with few authors it is exact");
                *seen = now;
            }
        }
        assert_eq!((rises.earlier.len(), rounds.counts.len()), (MAX_EARLIER_AUTHORS, MAX_JOBS));
    }
}
