//! The calls on open tables, one at a time or many together.
//!
//! Values and gradients have one vector for each distinct row of a batch.

use std::sync::Arc;
use std::time::Duration;

use embank_cache::{Control, Handle, Stats};
use embank_rows::{Batch, MAX_GRADIENT, Version, largest_magnitude, require};
use embank_wire::{Cause, Claim, Generation, TableInfo};

use crate::caches::{Caches, Route, TableKey};
use crate::error::{Error, Result};
use crate::session::{Counts, Floats, Operand, Operation, Session};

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
        lookup_many(&mut [Lookup { table: self, batch, values, versions }])
    }

    /// Accepts all of the gradients or, if it fails, none. `lr` overrides the table's.
    pub fn update(&self, batch: &Arc<Batch>, gradients: &[f32], lr: Option<f32>) -> Result<()> {
        update_many(&[Update { table: self, batch, gradients, lr }])
    }

    /// Returns once every update accepted so far is acknowledged.
    pub fn flush(&self) -> Result<()> {
        flush_many(&[self])
    }

    /// Replaces the values of these rows, after every update that this cache has accepted, and returns once that is
    /// acknowledged. It also drops the cache's copies of the table, even if the batch is empty.
    ///
    /// Each row counts as updated once, so its version rises. Its optimizer's state stays. After an error, some or all
    /// of the rows may yet be replaced.
    pub fn overwrite(&self, batch: &Arc<Batch>, values: &[f32]) -> Result<()> {
        check_values(values)?;
        let (((session, table), _), timeout) = (self.route()?, self.caches.timeout());
        let rows = Operand { table, batch: batch.clone(), floats: Floats::Gradients { values, lr: 0.0 } };
        session.call(&Operation::Overwrite, &mut [rows], timeout)?;
        self.evict()
    }

    /// Sends what this cache holds of the table, and drops its copies. No write so far counts as an outside write to
    /// the rows that it reads next.
    pub fn evict(&self) -> Result<()> {
        let ((session, table), _) = self.route()?;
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

    /// How many shards the cluster has.
    pub fn shards(&self) -> u32 {
        self.caches.shards()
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
        read_many(&mut [Lookup { table: self, batch, values, versions: Some(versions) }])
    }

    /// What this client's caches have done with the table so far. It can still be read after closing.
    pub fn stats(&self) -> Stats {
        self.counts().table
    }

    /// The same, together with the client's traffic and the agent that has held the table.
    pub fn counts(&self) -> Counts {
        self.caches.counts(Some(self.key), self.caches.timeout())
    }

    /// The same, but of an agent that does not answer in a moment, the counts that it last gave.
    pub fn recent_counts(&self) -> Counts {
        self.caches.counts(Some(self.key), Duration::ZERO)
    }

    pub(crate) fn route(&self) -> Result<(Route, Option<String>)> {
        self.caches.route(self.key)
    }

    fn route_for_reading(&self) -> Result<Route> {
        self.caches.route_for_reading(self.key)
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

/// One table's part in [`update_many`] or [`crate::Job::step`].
#[derive(Clone, Copy)]
#[allow(missing_docs, reason = "they are the arguments of `Table::update`")]
pub struct Update<'a> {
    pub table: &'a Table,
    pub batch: &'a Arc<Batch>,
    pub gradients: &'a [f32],
    pub lr: Option<f32>,
}

/// Announces batches of several tables, which then share their frames.
pub fn prefetch_many(wanted: &[(&Table, &Arc<Batch>)], steps_ahead: u32) -> Result<()> {
    for (first, session, parts) in by_cache(wanted.iter().copied(), Table::route_for_reading)? {
        let operands = parts.into_iter().map(|(table, batch)| Operand {
            table,
            batch: batch.clone(),
            floats: Floats::None,
        });
        let operation = Operation::Prefetch { steps_ahead };
        match session.call(&operation, &mut Vec::from_iter(operands), first.caches.timeout()) {
            Err(error) if has_just_retired(&error, &*session) => return prefetch_many(wanted, steps_ahead),
            answer => answer?,
        };
    }
    Ok(())
}

/// Looks up in several tables, in as few frames as one table would take.
pub fn lookup_many(lookups: &mut [Lookup<'_>]) -> Result<()> {
    fetch(&Operation::Lookup, lookups)
}

/// Reads from several tables exactly, in as few frames as one table would take.
pub fn read_many(reads: &mut [Lookup<'_>]) -> Result<()> {
    fetch(&Operation::Read, reads)
}

/// Flushes several tables, in as few frames as one table would take.
pub fn flush_many(tables: &[&Table]) -> Result<()> {
    for (first, session, parts) in by_cache(tables.iter().map(|&table| (table, ())), |it| Ok(it.route()?.0))?
    {
        let handles = parts.into_iter().map(|(handle, ())| handle).collect();
        session.call(&Operation::Control(Control::Flush(Some(handles))), &mut [], first.caches.timeout())?;
    }
    for table in tables {
        if let Some((own, handle)) = table.caches.former_route(table.key) {
            own.call(
                &Operation::Control(Control::Flush(Some(vec![handle]))),
                &mut [],
                table.caches.timeout(),
            )?;
        }
    }
    Ok(())
}

/// Accepts the gradients of all the tables or, if it fails, of none. They must be of one client, and in no job.
pub fn update_many(updates: &[Update<'_>]) -> Result<()> {
    let Some(Update { table: first, .. }) = updates.first() else { return Ok(()) };
    let ((session, _), _) = first.route()?;
    let operands = updates.iter().map(|update| match update.table.route()? {
        (_, Some(job)) => Err(Error::Invalid(format!(
            "table {:?} is in the job {job:?}, so its gradients must go to that job's step",
            update.table.description.name
        ))),
        ((own, handle), None) if Arc::ptr_eq(&own, &session) => Ok(update.operand(handle)),
        _ => Err(Error::Invalid("one call updates different tables of one client".into())),
    });
    session
        .call(&Operation::Step, &mut operands.collect::<Result<Vec<_>>>()?, first.caches.timeout())
        .map(drop)
}

fn check_values(values: &[f32]) -> Result<(), embank_rows::Invalid> {
    let largest = largest_magnitude(values);
    require!(largest <= MAX_GRADIENT, "values must be finite and at most {MAX_GRADIENT:e}; got {largest:e}");
    Ok(())
}

fn fetch(operation: &Operation, lookups: &mut [Lookup<'_>]) -> Result<()> {
    lookups.iter().try_for_each(Lookup::check_sizes)?;
    let by_table = lookups.iter_mut().map(|lookup| (lookup.table, lookup));
    let fetched =
        by_cache(by_table, Table::route_for_reading)?.into_iter().try_for_each(|(first, session, parts)| {
            let operands = parts.into_iter().map(|(table, Lookup { batch, values, versions, .. })| Operand {
                table,
                batch: batch.clone(),
                floats: Floats::Rows { values, versions: versions.as_deref_mut() },
            });
            let answer = session.call(operation, &mut Vec::from_iter(operands), first.caches.timeout());
            answer.map(drop).map_err(|error| (!has_just_retired(&error, &*session)).then_some(error))
        });
    fetched.or_else(|error| error.map_or_else(|| fetch(operation, lookups), Err))
}

/// Whether a call that has failed like this can be made again, and then goes to the client's own cache.
fn has_just_retired(error: &Error, session: &dyn Session) -> bool {
    matches!(error, Error::Refused(Cause::AgentLost { .. })) && session.has_retired()
}

/// The first table of a cache, the cache, and its items with their tables' handles.
type OfOneCache<'a, T> = (&'a Table, Arc<dyn Session>, Vec<(Handle, T)>);

fn by_cache<'a, T>(
    items: impl Iterator<Item = (&'a Table, T)>,
    route: fn(&Table) -> Result<Route>,
) -> Result<Vec<OfOneCache<'a, T>>> {
    let mut all = Vec::<OfOneCache<'a, T>>::new();
    for (table, item) in items {
        let (session, handle) = route(table)?;
        match all.iter_mut().find(|it| Arc::ptr_eq(&it.1, &session)) {
            Some((_, _, parts)) => parts.push((handle, item)),
            None => all.push((table, session, vec![(handle, item)])),
        }
    }
    Ok(all)
}

impl<'a> Update<'a> {
    /// Here the table's default rate takes the place of none, so that nothing below has to tell the two apart.
    pub(crate) fn operand(&self, table: Handle) -> Operand<'a> {
        let lr = self.lr.unwrap_or(self.table.description.spec.optimizer.lr());
        Operand { table, batch: self.batch.clone(), floats: Floats::Gradients { values: self.gradients, lr } }
    }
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
