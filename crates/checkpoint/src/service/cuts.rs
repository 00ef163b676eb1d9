//! Snapshots that were begun for a cut, and that no job has taken over yet.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use embank_rows::{ShardId, TableId};
use embank_shard::{Shard, Snapshot};
use embank_wire::transfer::{JobId, SnapshotInfo, TableStats};
use embank_wire::{LogIndex, Mark};
use parking_lot::Mutex;

use super::{is_of_this_log, snapshot_error};
use crate::{Error, Result};

const MAX_CUTS: usize = 64;

#[derive(Default)]
pub(super) struct PendingCuts(Mutex<HashMap<JobId, CutSnapshots>>);

struct CutSnapshots {
    heard_at: Instant,
    shards: HashMap<ShardId, Held>,
}

/// All rows of some `tables`.
pub(super) struct Held {
    pub tables: Vec<TableId>,
    pub snapshot: Snapshot,
    pub info: SnapshotInfo,
}

impl PendingCuts {
    /// Adds a shard's snapshot to a cut, and returns its tables' counts. If the call is repeated, the first snapshot stays.
    pub fn add(&self, cut: JobId, shard: ShardId, held: Held) -> Result<Vec<TableStats>> {
        let mut cuts = self.0.lock();
        if cuts.len() >= MAX_CUTS && !cuts.contains_key(&cut) {
            return Err(Error::unavailable("the server has too many saves under way"));
        }
        let cut = cuts
            .entry(cut)
            .or_insert_with(|| CutSnapshots { heard_at: Instant::now(), shards: HashMap::new() });
        Ok(cut.shards.entry(shard).or_insert(held).info.tables.clone())
    }

    pub fn take(&self, cut: JobId, shard: ShardId) -> Option<Held> {
        self.0.lock().get_mut(&cut)?.shards.remove(&shard)
    }

    pub fn keep(&self, cut: JobId, has_ended: bool) {
        let mut cuts = self.0.lock();
        match has_ended {
            true => drop(cuts.remove(&cut)),
            false => cuts.get_mut(&cut).into_iter().for_each(|cut| cut.heard_at = Instant::now()),
        }
    }

    /// Nobody reads these snapshots yet, so one that is at its bound would only hold up training.
    pub fn drop_stalled(&self, caller_timeout: Duration) {
        self.0.lock().retain(|_, cut| {
            cut.shards.retain(|_, held| held.snapshot.backlog() <= 1.0);
            !cut.shards.is_empty() && cut.heard_at.elapsed() <= caller_timeout
        });
    }
}

impl Held {
    /// Keeps only the rows that changed after each `wanted` table's position, if the log has this `mark` there.
    pub fn narrow(
        self,
        shard: &Shard,
        wanted: &[(TableId, LogIndex)],
        mark: Mark,
    ) -> Result<(Snapshot, SnapshotInfo)> {
        let Self { tables, mut snapshot, info } = self;
        let places = HashMap::<_, _>::from_iter(tables.into_iter().zip(0..));
        let places = Option::<Vec<usize>>::from_iter(wanted.iter().map(|(id, _)| places.get(id).copied()));
        let places =
            places.ok_or_else(|| Error::unavailable("a table's retention has changed since the cut"))?;
        let is_known = is_of_this_log(shard, info.position, wanted, mark);
        let since = Vec::from_iter(
            wanted.iter().map(|&(id, since)| (id, if is_known { since } else { LogIndex(0) })),
        );
        shard.narrow(&mut snapshot, &since).map_err(snapshot_error)?;
        let earliest = wanted.iter().map(|it| it.1).filter(|&since| since > LogIndex(0)).min();
        let info = SnapshotInfo {
            position: info.position,
            tables: places.iter().map(|&place| info.tables[place]).collect(),
            is_whole: snapshot.is_whole(),
            histories: places.iter().map(|&place| info.histories[place].clone()).collect(),
            runs: places.iter().map(|&place| info.runs[place].clone()).collect(),
            pasts: places.iter().map(|&place| info.pasts[place].clone()).collect(),
            times_ms: places.iter().map(|&place| info.times_ms[place]).collect(),
            lineage: shard.lineage().since(earliest.map_or(info.position, |it| it.min(info.position))),
            dropped: info.dropped,
            loaded_at: info.loaded_at,
            most_bytes: snapshot.most_bytes_left(),
        };
        Ok((snapshot, info))
    }
}
