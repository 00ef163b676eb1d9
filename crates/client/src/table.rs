//! The calls on open tables, one at a time or many together.
//!
//! Values and gradients have one vector for each distinct row of a batch.

use std::iter;
use std::sync::Arc;

use embank_cache::Stats;
use embank_host::{Gradients, Handle};
use embank_rows::{Batch, Version};

use crate::error::{Error, Result};
use crate::session::{Counts, Session, Source, Wanted};

/// A table on the cluster, with this worker's cache of it. Clones share that cache.
#[derive(Clone)]
pub struct Table {
    pub(crate) session: Arc<dyn Session>,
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
        update_many(&[Update { table: self, batch, gradients, lr }], None, None)
    }

    /// Returns once every update accepted so far is acknowledged.
    pub fn flush(&self) -> Result<()> {
        flush_many(&[self])
    }

    /// Writes the rows exactly as their shards have them, and leaves the cache alone.
    pub fn read(&self, batch: &Arc<Batch>, values: &mut [f32], versions: &mut [Version]) -> Result<()> {
        read_many(&mut [Lookup { table: self, batch, values, versions: Some(versions) }])
    }

    /// What the cache has done for this worker so far. It can still be read after closing.
    pub fn stats(&self) -> Stats {
        self.counts().table
    }

    /// The same, together with the client's traffic and the counts of a shared cache as a whole.
    pub fn counts(&self) -> Counts {
        self.session.counts(Some(self.handle))
    }

    fn shares_client_with(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.session, &other.session)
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
    let wanted = wanted.iter().map(|&(table, batch)| (table, (table.handle, batch.clone())));
    by_client(wanted, |session, wanted| session.prefetch(&wanted))
}

/// Looks up in several tables, with one frame to each server.
pub fn lookup_many(lookups: &mut [Lookup<'_>]) -> Result<()> {
    fetch(Source::Cache, lookups)
}

/// Reads from several tables exactly, with one frame to each server.
pub fn read_many(reads: &mut [Lookup<'_>]) -> Result<()> {
    fetch(Source::Shards, reads)
}

/// Flushes several tables, with one frame to each server.
pub fn flush_many(tables: &[&Table]) -> Result<()> {
    by_client(tables.iter().map(|&table| (table, table.handle)), |session, handles| {
        session.flush(Some(handles))
    })
}

/// Accepts the gradients of all the tables or, if it fails, of none. They must be of one client.
///
/// `loss` is what the gradients are the derivative of. Without it, staleness budgets stay at their tight start.
///
/// Workers that wait for each other in every step, between its lookups and its update, give it the same `step`
/// number, which rises. A cache that they share then takes one optimizer step on the sum of their gradients.
pub fn update_many(updates: &[Update<'_>], loss: Option<f32>, step: Option<u64>) -> Result<()> {
    let Some(Update { table: first, .. }) = updates.first() else { return Ok(()) };
    if !updates.iter().all(|it| it.table.shares_client_with(first)) {
        return Err(Error::Invalid("one call updates different tables of one client".into()));
    }
    let gradients = updates.iter().map(|&Update { table, batch, gradients, lr }| Gradients {
        table: table.handle,
        batch: batch.clone(),
        values: gradients.into(),
        lr,
    });
    first.session.update(gradients.collect(), loss, step)
}

fn fetch(source: Source, lookups: &mut [Lookup<'_>]) -> Result<()> {
    lookups.iter().try_for_each(Lookup::check_sizes)?;
    let wanted = lookups.iter_mut().map(|Lookup { table, batch, values, versions }| {
        (
            *table,
            Wanted { table: table.handle, batch: batch.clone(), values, versions: versions.as_deref_mut() },
        )
    });
    by_client(wanted, |session, mut wanted| session.fetch(source, &mut wanted))
}

/// Makes one `call` for each run of tables that have the same client.
fn by_client<'a, T>(
    items: impl Iterator<Item = (&'a Table, T)>,
    call: impl Fn(&dyn Session, Vec<T>) -> Result<()>,
) -> Result<()> {
    let mut items = items.peekable();
    while let Some(&(first, _)) = items.peek() {
        let of_this_client = iter::from_fn(|| items.next_if(|(table, _)| table.shares_client_with(first)));
        call(&*first.session, of_this_client.map(|(_, item)| item).collect())?;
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
