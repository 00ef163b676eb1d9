//! The calls on an open table. Values and gradients have one line for each distinct row of a batch.

use std::sync::Arc;
use std::task::{Poll, ready};
use std::time::Duration;

use embank_cache::Stats;
use embank_rows::{Batch, Version};
use parking_lot::MutexGuard;

use crate::connection::Traffic;
use crate::error::{Error, Result};
use crate::shared::Shared;
use crate::state::{Handle, State};

/// A table on the cluster, with this worker's cache of it. Clones share that cache.
#[derive(Clone)]
pub struct Table {
    pub(crate) shared: Arc<Shared>,
    pub(crate) handle: Handle,
    pub(crate) description: embank_wire::TableInfo,
}

/// One table's part in [`lookup_many`].
#[allow(missing_docs, reason = "they are the arguments of `Table::lookup`")]
pub struct Lookup<'a> {
    pub table: &'a Table,
    pub batch: &'a Arc<Batch>,
    pub values: &'a mut [f32],
    pub versions: Option<&'a mut [Version]>,
}

impl Table {
    /// The table's name, shape and bounds, as they were when it was opened.
    pub fn description(&self) -> &embank_wire::TableInfo {
        &self.description
    }

    /// Asks for the rows that a later lookup of `batch` will need, and returns at once.
    pub fn prefetch(&self, batch: &Arc<Batch>) -> Result<()> {
        prefetch_many(&[(self, batch)])
    }

    /// Writes rows that are within the read bound, with this worker's own updates in them.
    pub fn lookup(
        &self,
        batch: &Arc<Batch>,
        values: &mut [f32],
        versions: Option<&mut [Version]>,
    ) -> Result<()> {
        lookup_many(&mut [Lookup { table: self, batch, values, versions }])
    }

    /// Accepts all of the gradients or, if it fails, none. `lr` overrides the table's.
    pub fn update(&self, batch: &Arc<Batch>, gradients: &[f32], lr: Option<f32>) -> Result<()> {
        let mut state = self.shared.state.lock();
        self.shared.wait(&mut state, self.shared.options.timeout, |state, now| {
            state.cache(self.handle)?.poll_update(now, batch, gradients, lr)
        })?;
        state.send_soon(self.shared.now());
        self.shared.watch_timers(&mut state);
        Ok(())
    }

    /// Returns once every update accepted so far is acknowledged.
    pub fn flush(&self) -> Result<()> {
        flush(&self.shared, &mut self.shared.state.lock(), &[self.handle], self.shared.options.timeout)
    }

    /// Writes the rows exactly as their shards have them, and leaves the cache alone.
    pub fn read(&self, batch: &Batch, values: &mut [f32], versions: &mut [Version]) -> Result<()> {
        self.check_sizes(batch, values, Some(versions))?;
        let mut state = self.shared.state.lock();
        let read = state.cache(self.handle)?.begin_read(self.shared.now(), batch);
        let result = self.shared.wait(&mut state, self.shared.options.timeout, |state, _| {
            state.cache(self.handle)?.poll_read(&read, values, versions)
        });
        if let Ok(cache) = state.cache(self.handle) {
            cache.cancel_read(read);
        }
        result
    }

    /// What the cache has done so far. It can still be read after closing.
    pub fn stats(&self) -> Stats {
        self.shared.state.lock().stats(self.handle)
    }

    /// What has crossed the client's connections, for this table and all others.
    pub fn traffic(&self) -> Traffic {
        *self.shared.traffic.lock()
    }

    fn check_sizes(&self, batch: &Batch, values: &[f32], versions: Option<&[Version]>) -> Result<()> {
        let (rows, dim) = (batch.distinct().len(), self.description.spec.dim);
        if values.len() != rows * dim || versions.is_some_and(|versions| versions.len() != rows) {
            return Err(Error::Invalid(format!(
                "the outputs must have room for exactly {rows} rows of {dim}"
            )));
        }
        Ok(())
    }
}

/// Prefetches from several tables, with one frame to each server.
pub fn prefetch_many(wanted: &[(&Table, &Arc<Batch>)]) -> Result<()> {
    wanted.chunk_by(|(a, _), (b, _)| Arc::ptr_eq(&a.shared, &b.shared)).try_for_each(|of_one_client| {
        let shared = &of_one_client[0].0.shared;
        let mut state = shared.state.lock();
        let asked = of_one_client
            .iter()
            .try_for_each(|(table, batch)| Ok(state.cache(table.handle)?.prefetch(shared.now(), batch)?));
        shared.send(&mut state);
        asked
    })
}

/// Looks up in several tables, with one frame to each server.
pub fn lookup_many(lookups: &mut [Lookup<'_>]) -> Result<()> {
    lookups.iter().try_for_each(|it| it.table.check_sizes(it.batch, it.values, it.versions.as_deref()))?;
    lookups
        .chunk_by_mut(|a, b| Arc::ptr_eq(&a.table.shared, &b.table.shared))
        .try_for_each(lookup_in_one_client)
}

fn lookup_in_one_client(lookups: &mut [Lookup<'_>]) -> Result<()> {
    let shared = &lookups[0].table.shared;
    let mut state = shared.state.lock();
    lookups.iter().try_for_each(|it| state.cache(it.table.handle).map(drop))?;
    let mut begun = Vec::with_capacity(lookups.len());
    for it in lookups.iter() {
        begun.push(state.cache(it.table.handle)?.begin_lookup(shared.now(), it.batch));
    }
    // Before serving, which takes a while, and even if nothing is missing: the feed must keep moving.
    shared.send(&mut state);

    let mut served = 0;
    let result = shared.wait(&mut state, shared.options.timeout, |state, now| {
        for (it, lookup) in lookups.iter_mut().zip(&mut begun).skip(served) {
            let cache = state.cache(it.table.handle)?;
            if cache.poll_lookup(now, lookup, it.values, it.versions.as_deref_mut())?.is_pending() {
                state.needed = lookup.awaited().map(|awaited| (it.table.handle, awaited));
                return Poll::Pending;
            }
            served += 1;
        }
        Poll::Ready(Ok(()))
    });
    for (it, lookup) in lookups.iter().zip(begun) {
        if let Ok(cache) = state.cache(it.table.handle) {
            cache.cancel_lookup(lookup);
        }
    }
    shared.send(&mut state);
    result
}

/// Flushes several tables at once.
pub(crate) fn flush(
    shared: &Shared,
    state: &mut MutexGuard<'_, State>,
    handles: &[Handle],
    timeout: Duration,
) -> Result<()> {
    let mut begin = |&handle| Ok((handle, state.cache(handle)?.begin_flush(shared.now())));
    let mut flushes = handles.iter().map(&mut begin).collect::<Result<Vec<_>>>()?;
    shared.send(state);
    shared.wait(state, timeout, |state, _| {
        while let Some((handle, flush)) = flushes.last_mut() {
            ready!(state.cache(*handle)?.poll_flush(flush))?;
            flushes.pop();
        }
        Poll::Ready(Ok(()))
    })
}
