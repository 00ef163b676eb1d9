//! Which candidates a table forgets when it counts too many. That follows from its pushes alone, so admission is repeatable.
//!
//! Before the next round, the primary logs a line, and the candidates that are older count as never seen from then on.
//! A sweep frees their memory at its own pace, which changes no result. Drawing the line takes no walk, since every
//! replica keeps a [`Census`] of its candidates.

use std::collections::BTreeMap;

use embank_rows::{TableId, mix};
use embank_store::RowHeader;
use serde::{Deserialize, Serialize};

use crate::apply::entry::LogEntry;
use crate::retention::ages::{changed_at, stamp_of};
use crate::retention::sweep::EVICTED_PART;
use crate::shard::Shard;
use crate::table::ShardTable;

/// A table keeps count of so many candidates for each of its rows, and of [`MIN_CANDIDATES`] on each shard in any case.
const CANDIDATES_A_ROW: u64 = 4;
const MIN_CANDIDATES: u64 = 1 << 16;
/// So many bits of a hash divide the candidates of one entry, which may be more than a table keeps.
const HASH_BITS: u32 = 6;
const TIME_BITS: u32 = 56;
/// About what one count takes in a [`Census`].
const COUNT_BYTES: usize = 24;

/// A candidate's place in the order of forgetting: restored ones by their time, and then the others by their last entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Recency(u64);

impl Recency {
    fn of(header: &RowHeader) -> Self {
        Self(Self::least(header).0 | mix(header.id.0) >> (u64::BITS - HASH_BITS))
    }

    /// The lowest of any candidate that last changed when this one did.
    fn least(header: &RowHeader) -> Self {
        let (is_later, time) = stamp_of(header).map_or((1, changed_at(header).0), |ms| (0, ms));
        Self((is_later << TIME_BITS | time.min((1 << TIME_BITS) - 1)) << HASH_BITS)
    }
}

/// How many stored candidates have each [`Recency`]. It follows from the rows, and is never saved.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct Census(BTreeMap<Recency, u32>);

impl Census {
    pub fn add(&mut self, header: &RowHeader) {
        *self.0.entry(Recency::of(header)).or_default() += 1;
    }

    pub fn remove(&mut self, header: &RowHeader) {
        let recency = Recency::of(header);
        let count = self.0.get_mut(&recency).expect("every candidate is counted");
        *count -= 1;
        if *count == 0 {
            self.0.remove(&recency);
        }
    }

    pub fn bytes(&self) -> usize {
        self.0.len() * COUNT_BYTES
    }
}

impl ShardTable {
    /// Whether this is a candidate that counts as never seen.
    #[inline]
    pub(crate) fn has_forgotten(&self, header: &RowHeader) -> bool {
        self.census.is_some() && Recency::of(header) < self.push_stats.forgotten_before
    }

    /// Whether it may have forgotten a candidate that last changed when this one did.
    pub(crate) fn may_have_forgotten(&self, header: &RowHeader) -> bool {
        Recency::least(header) < self.push_stats.forgotten_before
    }

    /// The counts of the stored candidates that it has forgotten.
    pub(crate) fn forgotten(&self) -> impl Iterator<Item = u64> {
        let line = self.push_stats.forgotten_before;
        self.census.iter().flat_map(move |it| it.0.range(..line)).map(|(_, &count)| count.into())
    }
}

impl Shard {
    /// The entry that has a table of candidates forget the excess and a part of its limit, if it counts too many.
    pub fn entry_to_forget(&self, id: TableId) -> Option<LogEntry> {
        let (table, limit) = (self.tables.get(&id).filter(|_| id.is_candidates())?, self.most_candidates(id));
        let stored = Some(u64::from(table.row_count())).filter(|&stored| stored > limit)?;
        let mut left = Some(stored - table.forgotten().sum::<u64>()).filter(|&counted| counted > limit)?;
        let mut counts = table.census.as_ref()?.0.range(table.push_stats.forgotten_before..);
        let (last, _) = counts.find(|&(_, &count)| {
            left -= u64::from(count);
            left <= limit - limit / EVICTED_PART
        })?;
        Some(LogEntry::ForgetCandidates { table: id, before: Recency(last.0 + 1) })
    }

    /// Applies such an entry.
    pub(crate) fn forget_candidates(&mut self, id: TableId, before: Recency) {
        if let Some(ShardTable { push_stats, .. }) = self.tables.get_mut(&id) {
            push_stats.forgotten_before = before.max(push_stats.forgotten_before);
        }
    }

    pub(crate) fn most_candidates(&self, id: TableId) -> u64 {
        let owner = &self.tables[&id.owner()];
        match owner.retention.has_admission() {
            true => MIN_CANDIDATES.max(CANDIDATES_A_ROW * u64::from(owner.row_count())),
            false => 0,
        }
    }
}

/// Whether a line that is logged and not yet applied forgets a candidate.
pub(crate) fn is_before(header: &RowHeader, line: Recency) -> bool {
    Recency::of(header) < line
}
