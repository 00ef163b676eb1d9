//! The calls on one open table.
//!
//! Values and gradients have one vector for each distinct row of a batch.

use std::sync::Arc;
use std::time::Duration;

use embank_cache::{Buffer, Control};
use embank_rows::{Batch, MAX_GRADIENT, Version, copy_gradients, largest_magnitude, require};
use embank_wire::{Claim, Generation, TableInfo};

use crate::caches::{Caches, Route, TableKey};
use crate::calls::{Fetch, Update, fetch_many, flush_many, prefetch_many, update_many};
use crate::error::{Error, Result};
use crate::session::{Counts, Floats, Operand, Operation};

/// A table on the cluster, with this trainer's cache of it. Clones share that cache.
#[derive(Clone)]
pub struct Table {
    pub(crate) caches: Arc<Caches>,
    pub(crate) key: TableKey,
    pub(crate) description: TableInfo,
}

impl Table {
    /// The table's name, shape and bounds, as they were when it was opened.
    pub fn description(&self) -> &TableInfo {
        &self.description
    }

    /// The history in which it was opened.
    pub fn history(&self) -> embank_wire::History {
        self.key.1
    }

    /// Announces a batch that will be looked up later, and returns at once.
    ///
    /// In a job the lookup will be so many `steps_ahead` of the current step, and two hide the network best. Otherwise
    /// announced batches are taken to be looked up in order.
    pub fn prefetch(&self, batch: &Arc<Batch>, steps_ahead: u32) -> Result<()> {
        prefetch_many(&[(self, batch)], steps_ahead)
    }

    /// Writes rows to train on, which are within the read bound.
    pub fn lookup(
        &self,
        batch: &Arc<Batch>,
        values: &mut [f32],
        versions: Option<&mut [Version]>,
    ) -> Result<()> {
        self.copy_rows(Fetch::Lookup, batch, values, versions)
    }

    /// Accepts all of the gradients or, if it fails, none. `lr` overrides the table's.
    pub fn update(&self, batch: &Arc<Batch>, gradients: &[f32], lr: Option<f32>) -> Result<()> {
        update_many(&[self.copy_update(batch, gradients, lr)?])
    }

    /// Checks `gradients`, and copies them to where the cache reads them.
    pub fn copy_update<'a>(
        &'a self,
        batch: &Arc<Batch>,
        gradients: &[f32],
        lr: Option<f32>,
    ) -> Result<Update<'a>> {
        let mut copy = self.buffer(gradients.len())?;
        copy_gradients(gradients, &mut copy)?;
        Ok(Update {
            table: self,
            batch: batch.clone(),
            gradients: copy.into(),
            lr,
            scale: 1.0,
            looked_up: None,
            carried: None,
        })
    }

    /// Room for so many floats of gradients, from where the cache that trains this table takes them without a copy.
    pub fn buffer(&self, floats: usize) -> Result<Buffer> {
        Ok(self.caches.route(self.key)?.0.buffer(floats))
    }

    /// Returns once every update accepted so far is acknowledged.
    pub fn flush(&self) -> Result<()> {
        flush_many(&[self])
    }

    /// Returns once every update accepted so far has met its fate, and leaves any loss for a later call to report.
    pub fn deliver(&self) -> Result<()> {
        let (session, table) = self.route()?;
        session.call(&Operation::Control(Control::Deliver(table)), &mut [], self.caches.timeout()).map(drop)
    }

    /// Replaces the values of these rows, after every update that this cache has accepted, and returns once that is
    /// acknowledged. It also drops the cache's copies of the table, even if the batch is empty.
    ///
    /// Each row counts as updated once, so its version rises. Its optimizer's state stays. After an error, some or all
    /// of the rows may yet be replaced.
    pub fn overwrite(&self, batch: &Arc<Batch>, values: &[f32]) -> Result<()> {
        check_values(values)?;
        let ((session, table), timeout) = (self.route()?, self.caches.timeout());
        let mut copy = session.buffer(values.len());
        copy.copy_from_slice(values);
        let rows = Operand {
            table,
            batch: batch.clone(),
            floats: Floats::Gradients {
                values: copy.into(),
                lr: 0.0,
                scale: 1.0,
                looked_up: None,
                carried: None,
            },
        };
        session.call(&Operation::Overwrite, &mut [rows], timeout)?;
        self.evict()
    }

    /// Sends what this cache holds of the table, and drops its copies. No write so far counts as an outside write to
    /// the rows that it reads next.
    pub fn evict(&self) -> Result<()> {
        let (session, table) = self.route()?;
        session
            .call(&Operation::Control(Control::Evict(vec![table])), &mut [], self.caches.timeout())
            .map(drop)
    }

    /// The generation that this trainer's updates go under, from its first one on. It outlasts jobs. In a synchronous
    /// job it is final once the first round has closed.
    pub fn generation(&self) -> Option<Generation> {
        match self.caches.claim(self.key) {
            Claim::Settled(generation) => Some(generation),
            _ => None,
        }
    }

    /// Has this trainer's later updates and overwrites go under a `generation`. With `None` the next update asks the
    /// shards for the latest, and so is accepted even after another's load. Those accepted so far keep theirs.
    ///
    /// A shared cache steps under the lowest generation of its trainers, so each of them must make this call.
    pub fn set_generation(&self, generation: Option<Generation>) -> Result<()> {
        self.caches.set_generation(self.key, generation)
    }

    /// Removes these rows, after every update that this cache has accepted, and returns once that is acknowledged.
    /// It needs the operator's token. It also drops the cache's copies of the table, even if the batch is empty.
    ///
    /// After an error, some or all of the rows may yet be removed.
    pub fn delete(&self, batch: &Batch) -> Result<()> {
        self.flush()?;
        let routes = self.caches.routes();
        self.caches.control.delete_rows(&self.description, self.history(), &routes, batch.distinct())?;
        self.evict()
    }

    /// Writes the rows exactly as their shards have them, and leaves the cache alone.
    pub fn read(&self, batch: &Arc<Batch>, values: &mut [f32], versions: &mut [Version]) -> Result<()> {
        self.copy_rows(Fetch::Read, batch, values, Some(versions))
    }

    /// What this client's caches have done with the table so far, with the client's traffic and the agent that has held
    /// the table. It can still be read after closing.
    pub fn counts(&self) -> Counts {
        self.caches.counts(Some(self.key), self.caches.timeout())
    }

    /// The same, but of an agent that does not answer in a moment, the counts that it last gave.
    pub fn recent_counts(&self) -> Counts {
        self.caches.counts(Some(self.key), Duration::ZERO)
    }

    pub(crate) fn route(&self) -> Result<Route> {
        self.caches.catch_up()?;
        self.caches.route(self.key)
    }

    fn copy_rows(
        &self,
        fetch: Fetch,
        batch: &Arc<Batch>,
        values: &mut [f32],
        versions: Option<&mut [Version]>,
    ) -> Result<()> {
        let (rows, dim) = (batch.distinct().len(), self.description.spec.dim);
        if values.len() != rows * dim || versions.as_ref().is_some_and(|it| it.len() != rows) {
            return Err(Error::Invalid(format!(
                "the outputs must have room for exactly {rows} rows of {dim}"
            )));
        }
        let found = fetch_many(fetch, &[(self, batch)], versions.is_some())?.remove(0);
        values.copy_from_slice(found.values.get());
        versions.into_iter().for_each(|versions| versions.copy_from_slice(&found.versions));
        Ok(())
    }
}

fn check_values(values: &[f32]) -> Result<(), embank_rows::Invalid> {
    let largest = largest_magnitude(values);
    require!(largest <= MAX_GRADIENT, "values must be finite and at most {MAX_GRADIENT:e}; got {largest:e}");
    Ok(())
}
