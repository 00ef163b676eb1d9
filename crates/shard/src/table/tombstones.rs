//! The marks that removed rows leave in extents, and the set of them that a restart keeps until it has read all.
//!
//! There may be half as many as there are rows, so the set takes little more than their own size, and never twice that
//! while it grows.

use std::collections::BTreeMap;

use embank_rows::{RowId, mix};
use embank_store::RowHeader;
use embank_wire::LogIndex;
use serde::{Deserialize, Serialize};

use crate::retention::ages::changed_at;

/// The set has so many parts, each of which grows by itself.
const PARTS: u64 = 64;
/// A part sorts its recent tombstones in once they are one in this many.
const RECENT_PART: usize = 16;
/// About what a recent one takes in its tree.
const RECENT_BYTES: usize = 40;

/// Says that the copies of a row from before some entry are void.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Tombstone {
    pub(super) id: RowId,
    pub removed_at: LogIndex,
}

/// The latest tombstone of each id, in the part of a table's extents that has been loaded.
#[derive(Default)]
pub(crate) struct LoadedTombstones(BTreeMap<u64, Part>);

/// An id is in only one of the two.
#[derive(Default)]
struct Part {
    sorted: Vec<Tombstone>,
    recent: BTreeMap<RowId, LogIndex>,
}

impl LoadedTombstones {
    pub fn add(&mut self, tombstones: &[Tombstone]) {
        for &tombstone in tombstones {
            self.0.entry(part_of(tombstone.id)).or_default().add(tombstone);
        }
    }

    pub fn memory_bytes(&self) -> u64 {
        let of = |it: &Part| it.sorted.capacity() * size_of::<Tombstone>() + it.recent.len() * RECENT_BYTES;
        self.0.values().map(of).sum::<usize>() as u64
    }

    /// Whether the latest copy of a row is void. A scan may have seen a removed row come back.
    pub(super) fn void(&self, header: &RowHeader) -> bool {
        self.removed_at(header.id).is_some_and(|removed_at| changed_at(header) < removed_at)
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = Tombstone> {
        self.0.values().flat_map(|part| part.sorted.iter().copied().chain(part.recent()))
    }

    fn removed_at(&self, id: RowId) -> Option<LogIndex> {
        let part = self.0.get(&part_of(id))?;
        part.place_of(id).map(|at| part.sorted[at].removed_at).or_else(|| part.recent.get(&id).copied())
    }
}

impl Part {
    fn add(&mut self, Tombstone { id, removed_at }: Tombstone) {
        let latest = match self.place_of(id) {
            Some(at) => &mut self.sorted[at].removed_at,
            None => self.recent.entry(id).or_default(),
        };
        *latest = removed_at.max(*latest);
        if self.recent.len() > self.sorted.len() / RECENT_PART {
            let recent = Vec::from_iter(self.recent());
            self.recent.clear();
            self.sorted.reserve_exact(recent.len());
            self.sorted.extend(recent);
            // This sort merges the two runs.
            self.sorted.sort_by_key(|it| it.id);
        }
    }

    fn place_of(&self, id: RowId) -> Option<usize> {
        self.sorted.binary_search_by_key(&id, |it| it.id).ok()
    }

    fn recent(&self) -> impl Iterator<Item = Tombstone> {
        self.recent.iter().map(|(&id, &removed_at)| Tombstone { id, removed_at })
    }
}

fn part_of(id: RowId) -> u64 {
    // Mixed twice, since a shard's ids may share bits of the first hash.
    mix(mix(id.0)) % PARTS
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_latest_of_each_id_is_kept_in_little_more_than_its_own_size() {
        let (mut loaded, mut latest) = (LoadedTombstones::default(), BTreeMap::new());
        for number in 0..100_000 {
            let (id, removed_at) = (RowId(mix(number) % 60_000), LogIndex(mix(!number) % 1000));
            loaded.add(&[Tombstone { id, removed_at }]);
            latest.entry(id).and_modify(|it| *it = removed_at.max(*it)).or_insert(removed_at);
        }
        assert!((0..60_000).map(RowId).all(|id| loaded.removed_at(id) == latest.get(&id).copied()));
        assert_eq!(loaded.iter().count(), latest.len());
        assert!((16..=18).contains(&(loaded.memory_bytes() / latest.len() as u64)));
    }
}
