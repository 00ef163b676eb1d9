//! Exact reads: rows as their shards have them, in `f32`, past the cache.

use std::task::Poll;

use embank_rows::{Batch, Format, RowId, Version};
use embank_wire::{Error, Found, Time, WantedRows, WantedRowsBuilder};

use crate::cache::Cache;
use crate::entry::CopyState;
use crate::reader::{CallId, Gathered, PendingRead, Purpose};

/// An exact read under way, until it is ready or given to [`Cache::cancel_read`].
#[must_use]
pub struct ExactRead(CallId);

impl Cache {
    /// Starts to read the batch's distinct rows from their shards. Buffered updates are not in them.
    pub fn begin_read(&mut self, now: Time, batch: &Batch) -> ExactRead {
        self.tick(now);
        let (call, ids) = (self.next_call(), batch.distinct());
        let mut positions = vec![Vec::new(); self.shards.len()];
        for (i, &id) in (0..).zip(ids) {
            positions[self.shard_of(id).0 as usize].push(i);
        }
        for (shard, positions) in self.shard_ids().zip(positions) {
            for positions in positions.chunks(WantedRows::max_rows(Format::F32, self.spec.dim)) {
                let mut rows = WantedRowsBuilder::new(positions.len());
                positions.iter().for_each(|&i: &u32| rows.add(ids[i as usize], None));
                let (purpose, rows) =
                    (Purpose::Exact { positions: positions.to_vec() }, rows.finish(Format::F32));
                self.shards[shard.0 as usize].reader.ask(PendingRead { call, purpose, rows });
                self.ready_shards.insert(shard);
            }
        }
        let (values, versions) = (vec![0.0; ids.len() * self.spec.dim], vec![Version(0); ids.len()]);
        self.exact_reads.insert(call, Gathered { values, versions, missing: ids.len() });
        ExactRead(call)
    }

    /// Once every row has come, writes the `values` and a version for each.
    ///
    /// # Panics
    /// If the outputs are of the wrong size, or the read was ready before.
    pub fn poll_read(
        &mut self,
        read: &ExactRead,
        values: &mut [f32],
        versions: Option<&mut [Version]>,
    ) -> Poll<Result<(), Error>> {
        let result = self.check_readable();
        if result.is_ok() {
            let gathered = &self.exact_reads[&read.0];
            if gathered.missing > 0 {
                return Poll::Pending;
            }
            values.copy_from_slice(&gathered.values);
            if let Some(versions) = versions {
                versions.copy_from_slice(&gathered.versions);
            }
        }
        self.cancel_read(ExactRead(read.0));
        Poll::Ready(result)
    }

    /// Gives up on an exact read. Does nothing if it was ready.
    pub fn cancel_read(&mut self, read: ExactRead) {
        if self.exact_reads.remove(&read.0).is_some() {
            for shard in &mut self.shards {
                while shard.reader.cancel_one(read.0).is_some() {}
            }
        }
    }

    /// Returns how many of the places were answered for.
    pub(crate) fn gather<'a>(
        &mut self,
        call: CallId,
        positions: &[u32],
        rows: impl Iterator<Item = (RowId, Found<'a>)>,
    ) -> usize {
        let gathered = self.exact_reads.get_mut(&call).expect("a read is cancelled with its questions");
        let missing_before = gathered.missing;
        for (&i, (id, found)) in positions.iter().zip(rows) {
            let values = &mut gathered.values[i as usize * self.spec.dim..][..self.spec.dim];
            let Some((version, ..)) = Self::decode(&self.spec, Format::F32, id, found, values) else { break };
            gathered.versions[i as usize] = version;
            gathered.missing -= 1;
            // The worker has now seen this version, so no lookup may show it an older one.
            if let Some(slot) = self.entries.find(id)
                && self.entries[slot].version < version
            {
                self.entries[slot].copy = CopyState::Missing;
            }
        }
        missing_before - gathered.missing
    }
}
