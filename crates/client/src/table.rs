//! The calls on open tables, one at a time or many together.
//!
//! Values and gradients have one vector for each distinct row of a batch.

use std::collections::BTreeSet;
use std::iter;
use std::sync::Arc;
use std::task::Poll;

use embank_cache::{Stats, StepLoss};
use embank_rows::{Batch, Version};

use crate::connection::NetworkStats;
use crate::error::{Error, Result};
use crate::exchange::{Call, FlushCall, LookupCall, ReadCall, exchange};
use crate::shared::Shared;
use crate::state::Handle;

/// A table on the cluster, with this worker's cache of it. Clones share that cache.
#[derive(Clone)]
pub struct Table {
    pub(crate) shared: Arc<Shared>,
    pub(crate) handle: Handle,
    pub(crate) description: embank_wire::TableInfo,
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
        update_many(&[Update { table: self, batch, gradients, lr }], None)
    }

    /// Returns once every update accepted so far is acknowledged.
    pub fn flush(&self) -> Result<()> {
        flush_many(&[self])
    }

    /// Writes the rows exactly as their shards have them, and leaves the cache alone.
    pub fn read(&self, batch: &Arc<Batch>, values: &mut [f32], versions: &mut [Version]) -> Result<()> {
        read_many(&mut [Lookup { table: self, batch, values, versions: Some(versions) }])
    }

    /// What the cache has done so far. It can still be read after closing.
    pub fn stats(&self) -> Stats {
        self.shared.state.lock().stats(self.handle)
    }

    /// What has crossed the client's connections, for this table and all others.
    pub fn traffic(&self) -> NetworkStats {
        *self.shared.traffic.lock()
    }

    fn shares_client_with(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.shared, &other.shared)
    }
}

/// One table's part in [`lookup_many`] or [`read_many`].
#[allow(missing_docs, reason = "they are the arguments of `Table::lookup`")]
pub struct Lookup<'a> {
    pub table: &'a Table,
    pub batch: &'a Arc<Batch>,
    pub values: &'a mut [f32],
    pub versions: Option<&'a mut [Version]>,
}

/// One table's part in [`update_many`].
#[derive(Clone, Copy)]
#[allow(missing_docs, reason = "they are the arguments of `Table::update`")]
pub struct Update<'a> {
    pub table: &'a Table,
    pub batch: &'a Arc<Batch>,
    pub gradients: &'a [f32],
    pub lr: Option<f32>,
}

/// Prefetches from several tables, with one frame to each server.
pub fn prefetch_many(wanted: &[(&Table, &Arc<Batch>)]) -> Result<()> {
    wanted.chunk_by(|(a, _), (b, _)| a.shares_client_with(b)).try_for_each(|of_one_client| {
        let shared = &of_one_client[0].0.shared;
        let mut state = shared.state.lock();
        let asked = of_one_client
            .iter()
            .try_for_each(|(table, batch)| state.cache(table.handle)?.prefetch(shared.now(), batch));
        shared.send(&mut state);
        asked
    })
}

/// Looks up in several tables, with one frame to each server.
pub fn lookup_many(lookups: &mut [Lookup<'_>]) -> Result<()> {
    lookups.iter().try_for_each(Lookup::check_sizes)?;
    exchange_by_client(lookups.iter_mut().map(|it| {
        let call = LookupCall { batch: it.batch, values: it.values, versions: it.versions.as_deref_mut() };
        (it.table, call)
    }))
}

/// Reads from several tables exactly, with one frame to each server.
pub fn read_many(reads: &mut [Lookup<'_>]) -> Result<()> {
    reads.iter().try_for_each(Lookup::check_sizes)?;
    exchange_by_client(reads.iter_mut().map(|it| {
        let call = LookupCall { batch: it.batch, values: it.values, versions: it.versions.as_deref_mut() };
        (it.table, ReadCall(call))
    }))
}

/// Flushes several tables, with one frame to each server.
pub fn flush_many(tables: &[&Table]) -> Result<()> {
    exchange_by_client(tables.iter().map(|&table| (table, FlushCall)))
}

/// Accepts the gradients of all the tables or, if it fails, of none. They must be of one client.
///
/// `loss` is what the gradients are the derivative of. Without it, staleness budgets stay at their tight start.
pub fn update_many(updates: &[Update<'_>], loss: Option<f32>) -> Result<()> {
    let Some(Update { table: first, .. }) = updates.first() else { return Ok(()) };
    let mut handles = BTreeSet::new();
    if !updates.iter().all(|it| it.table.shares_client_with(first) && handles.insert(it.table.handle)) {
        return Err(Error::Invalid("one call updates different tables of one client".into()));
    }
    let shared = &first.shared;
    let mut state = shared.state.lock();
    shared.wait(&mut state, shared.options.timeout, |state, now| {
        let mut has_room = true;
        for it in updates {
            let cache = state.cache(it.table.handle)?;
            cache.check_usable()?;
            it.lr.map_or(Ok(()), embank_rows::check_lr)?;
            embank_rows::check_gradients(it.gradients)?;
            if it.gradients.len() != it.batch.distinct().len() * it.table.description.spec.dim {
                Err(Error::Invalid("the batch needs one gradient for each distinct row".into()))?;
            }
            cache.report_lost()?;
            has_room &= cache.has_room(now, it.batch);
        }
        if !has_room {
            return Poll::Pending;
        }
        let loss = loss.map(|loss| StepLoss { loss, job_cost: state.metered_cost() });
        for it in updates {
            state.cache(it.table.handle)?.accept(now, it.batch, it.gradients, it.lr, loss);
        }
        Poll::Ready(Ok(()))
    })?;
    state.send_soon(shared.now());
    shared.watch_timers(&mut state);
    Ok(())
}

fn exchange_by_client<'a, C: Call>(calls: impl Iterator<Item = (&'a Table, C)>) -> Result<()> {
    let mut calls = calls.peekable();
    while let Some(&(first, _)) = calls.peek() {
        let of_this_client = iter::from_fn(|| calls.next_if(|(table, _)| table.shares_client_with(first)));
        let calls = of_this_client.map(|(table, call)| (table.handle, call)).collect();
        exchange(&first.shared, &mut first.shared.state.lock(), calls)?;
    }
    Ok(())
}

impl Lookup<'_> {
    fn check_sizes(&self) -> Result<()> {
        let (rows, dim) = (self.batch.distinct().len(), self.table.description.spec.dim);
        if self.values.len() != rows * dim || self.versions.as_ref().is_some_and(|it| it.len() != rows) {
            return Err(Error::Invalid(format!(
                "the outputs must have room for exactly {rows} rows of {dim}"
            )));
        }
        Ok(())
    }
}
