//! Exact reads: rows as their shards have them, in `f32`, past the cache.

use std::collections::BTreeMap;

use embank_rows::{Format, RowId, ShardId, Version};
use embank_wire::{Found, WantedRows, WantedRowsBuilder};

use super::stream::{PendingRead, Purpose};
use crate::core::Core;
use crate::entry::CopyState;
use crate::steps::CallId;

/// The exact reads that are under way.
#[derive(Default)]
pub(crate) struct ExactReads(BTreeMap<CallId, Gathered>);

/// The rows of an exact read that have come so far.
struct Gathered {
    values: Vec<f32>,
    versions: Vec<Version>,
    missing: usize,
}

impl ExactReads {
    /// Starts a read of `ids`, and returns what to ask of each shard.
    pub fn begin(&mut self, core: &Core, call: CallId, ids: &[RowId]) -> Vec<(ShardId, PendingRead)> {
        let mut positions = vec![Vec::new(); core.shards as usize];
        for (i, &id) in (0..).zip(ids) {
            positions[core.shard_of(id).0 as usize].push(i);
        }
        let mut reads = Vec::new();
        for (shard, positions) in core.shard_ids().zip(positions) {
            for positions in positions.chunks(WantedRows::max_rows(Format::F32, &core.spec)) {
                let mut rows = WantedRowsBuilder::new(positions.len());
                positions.iter().for_each(|&i: &u32| rows.add_id(ids[i as usize]));
                let purpose = Purpose::Exact { positions: positions.to_vec() };
                reads.push((shard, PendingRead { call, purpose, rows: rows.finish(Format::F32) }));
            }
        }
        let (values, versions) = (vec![0.0; ids.len() * core.spec.dim], vec![Version(0); ids.len()]);
        self.0.insert(call, Gathered { values, versions, missing: ids.len() });
        reads
    }

    /// The read's values and versions, once every row has come.
    pub fn result(&self, call: CallId) -> Option<(&[f32], &[Version])> {
        let gathered = &self.0[&call];
        (gathered.missing == 0).then_some((&gathered.values, &gathered.versions))
    }

    /// Forgets the read, and says whether it was under way.
    pub fn end(&mut self, call: CallId) -> bool {
        self.0.remove(&call).is_some()
    }

    /// Takes the `rows` that a shard found. Returns how many of the `positions` were answered for.
    pub fn gather<'a>(
        &mut self,
        core: &mut Core,
        call: CallId,
        positions: &[u32],
        rows: impl Iterator<Item = (RowId, Found<'a>)>,
    ) -> usize {
        let gathered = self.0.get_mut(&call).expect("a read is cancelled with its requests");
        let (missing_before, dim) = (gathered.missing, core.spec.dim);
        for (&i, (id, found)) in positions.iter().zip(rows) {
            let row = &mut gathered.values[i as usize * dim..][..dim];
            match found {
                Found::Unwritten => core.spec.init.fill(id, row),
                Found::Row { values, .. } => values.decode(&core.spec.init, id, row),
                Found::StillGood { .. } => break,
            }
            gathered.versions[i as usize] = found.version();
            gathered.missing -= 1;
            // The worker has now seen this version, so no lookup may show it an older one.
            if let Some(slot) = core.directory.find(id) {
                let entry = &mut core.directory[slot];
                match entry.lag_behind(found.version()) {
                    0 => entry.rebase(found.version()),
                    _ => entry.copy = CopyState::Missing,
                }
            }
        }
        missing_before - gathered.missing
    }
}
