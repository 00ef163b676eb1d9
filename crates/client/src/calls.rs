//! The calls on many tables together. They share one exchange with each cache, and copy no row or gradient.

use std::sync::Arc;

use embank_cache::{Carried, Control, Objection, Stamp, Stats, Values};
use embank_rows::Batch;
use embank_wire::Cause;
use rustix::time::{ClockId, clock_gettime};

use crate::caches::{Caches, Routed};
use crate::error::{Error, Result};
use crate::session::{Floats, Operand, Operation, Rows, Session};
use crate::table::Table;

/// Which rows are wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fetch {
    /// Rows to train on, which are within the read bound.
    Lookup,
    /// The rows exactly as their shards have them. It leaves the cache alone.
    Read,
}

/// One table's part in [`update_many`] or [`crate::Job::step`].
#[derive(Clone)]
#[allow(missing_docs, reason = "the others are the arguments of `Table::update`")]
pub struct Update<'a> {
    pub table: &'a Table,
    pub batch: Arc<Batch>,
    /// One for each distinct row, best in a [`Table::buffer`]. They must have been checked, and must not change any more.
    /// A float that [`embank_rows::check_gradients`] would refuse counts as zero.
    pub gradients: Values,
    pub lr: Option<f32>,
    /// The cache multiplies them by this.
    pub scale: f32,
    /// The oldest [`Rows::looked_up`] that they were computed from. Without one, they may come from any lookup since
    /// the table's last step.
    pub looked_up: Option<Stamp>,
    /// The table's other lookups whose gradients are still to come.
    pub carried: Option<Carried>,
}

/// See [`Table::prefetch`].
pub fn prefetch_many(wanted: &[(&Table, &Arc<Batch>)], steps_ahead: u32) -> Result<()> {
    catch_up(wanted.iter().map(|it| it.0))?;
    read_only(&Operation::Prefetch { steps_ahead }, wanted, || Floats::None).map(drop)
}

/// Has another thread of the client that has this `table` call `prepare` and announce the batches that it returns.
/// To the client's later steps it is as if they were announced now. Those also report any error.
pub fn prefetch_later(
    table: &Table,
    steps_ahead: u32,
    prepare: impl FnOnce() -> Vec<(Arc<Table>, Arc<Batch>)> + Send + 'static,
) -> Result<()> {
    let prepared = std::cell::LazyCell::new(prepare);
    let errand = move || {
        let wanted = Vec::from_iter(prepared.iter().map(|(table, batch)| (&**table, batch)));
        read_only(&Operation::Prefetch { steps_ahead }, &wanted, || Floats::None).map(drop)
    };
    table.caches.errands.add(table.caches.control.options().interrupted, Box::new(errand))
}

/// Each batch's rows, and their `versions` if those are wanted. Batches that were announced together lie side by side.
pub fn fetch_many(fetch: Fetch, wanted: &[(&Table, &Arc<Batch>)], versions: bool) -> Result<Vec<Rows>> {
    let operation = if fetch == Fetch::Lookup { Operation::Lookup } else { Operation::Read };
    let found =
        read_only(&operation, wanted, || Floats::Wanted { versions })?.into_iter().map(|it| match it {
            Floats::Found(rows) => Ok(rows),
            _ => Err(Cause::Internal("the cache has left out a batch's rows".into()).into()),
        });
    found.collect()
}

/// See [`Table::flush`].
pub fn flush_many(tables: &[&Table]) -> Result<()> {
    catch_up(tables.iter().copied())?;
    for (caches, places) in by_client(tables.iter().copied()) {
        let routed = caches.route_all(places.iter().map(|&it| tables[it].key), false)?;
        for (number, (session, _)) in routed.sessions.iter().enumerate() {
            let handles = routed.tables.iter().filter(|it| it.0 == number).map(|it| it.1).collect();
            session.call(&Operation::Control(Control::Flush(Some(handles))), &mut [], caches.timeout())?;
        }
        let former = Vec::from_iter(places.iter().filter_map(|&it| caches.former_route(tables[it].key)));
        if let Some((own, _)) = former.first() {
            let handles = former.iter().map(|it| it.1).collect();
            own.call(&Operation::Control(Control::Flush(Some(handles))), &mut [], caches.timeout())?;
        }
    }
    Ok(())
}

/// The [date](Rows::looked_up) that a lookup would have which returned now.
pub fn stamp_now() -> Stamp {
    let now = clock_gettime(ClockId::Monotonic);
    Stamp(now.tv_sec * 1_000_000_000 + now.tv_nsec)
}

/// See [`Control::HoldExpiry`].
pub fn hold_expiry(tables: &[&Table], has_read_rows: bool) -> Result<()> {
    for (caches, places) in by_client(tables.iter().copied()) {
        let routed = caches.route_all(places.iter().map(|&it| tables[it].key), false)?;
        for (number, (session, _)) in routed.sessions.iter().enumerate() {
            let handles = routed.tables.iter().filter(|it| it.0 == number).map(|it| it.1).collect();
            session.call(
                &Operation::Control(Control::HoldExpiry { tables: handles, has_read_rows }),
                &mut [],
                caches.timeout(),
            )?;
        }
    }
    Ok(())
}

/// Accepts the gradients of all the tables or, if it fails, of none. They must be of one client, and in no job.
pub fn update_many(updates: &[Update<'_>]) -> Result<()> {
    let Some(Update { table: Table { caches, .. }, .. }) = updates.first() else { return Ok(()) };
    if !updates.iter().all(|it| Arc::ptr_eq(&it.table.caches, caches)) {
        return Err(Error::Invalid("one call updates different tables of one client".into()));
    }
    let (routed, mut operands) = route_updates(caches, updates)?;
    for (update, &(session, _)) in updates.iter().zip(&routed.tables) {
        if let Some(job) = &routed.sessions[session].1 {
            return Err(Error::Invalid(format!(
                "table {:?} is in the job {job:?}, so its gradients must go to that job's step",
                update.table.description.name
            )));
        }
    }
    let step = Operation::Step(Objection::None, None, None, caches.positions.lock().clone());
    routed.sessions[0].0.call(&step, &mut operands, caches.timeout()).map(drop)
}

/// Whether each table has been trained in a way that may hurt the model, as far as can be told without waiting.
pub fn harmed(tables: &[&Table]) -> Vec<bool> {
    let is_harmed = |it: &Stats| it.updates_overtaken + it.foreign_writes > 0;
    let mut harmed = vec![false; tables.len()];
    for (caches, places) in by_client(tables.iter().copied()) {
        let found = caches.test_counts(&Vec::from_iter(places.iter().map(|&it| tables[it].key)), is_harmed);
        places.into_iter().zip(found).for_each(|(place, found)| harmed[place] = found);
    }
    harmed
}

/// The `updates` must be of the client that has these `caches`.
pub(crate) fn route_updates(caches: &Caches, updates: &[Update<'_>]) -> Result<(Routed, Vec<Operand>)> {
    caches.catch_up()?;
    let routed = caches.route_all(updates.iter().map(|it| it.table.key), false)?;
    let operands = updates.iter().zip(&routed.tables).map(|(update, &(_, table))| {
        // Here the table's default rate takes the place of none, so that nothing below has to tell the two apart.
        let lr = update.lr.unwrap_or(update.table.description.spec.optimizer.lr());
        let Update { scale, looked_up, carried, .. } = *update;
        let floats = Floats::Gradients { values: update.gradients.clone(), lr, scale, looked_up, carried };
        Operand { table, batch: update.batch.clone(), floats }
    });
    let operands = operands.collect();
    Ok((routed, operands))
}

/// Makes a call that changes no row on each cache that has some of the tables. Returns what became of their `floats`.
fn read_only(
    operation: &Operation,
    wanted: &[(&Table, &Arc<Batch>)],
    floats: impl Fn() -> Floats,
) -> Result<Vec<Floats>> {
    let mut all = Vec::from_iter(wanted.iter().map(|_| Floats::None));
    for (caches, places) in by_client(wanted.iter().map(|it| it.0)) {
        let routed = caches.route_all(places.iter().map(|&it| wanted[it].0.key), true)?;
        for (number, (session, _)) in routed.sessions.iter().enumerate() {
            let own = || places.iter().zip(&routed.tables).filter(|it| it.1.0 == number);
            let mut operands = Vec::from_iter(own().map(|(&place, &(_, table))| Operand {
                table,
                batch: wanted[place].1.clone(),
                floats: floats(),
            }));
            match session.call(operation, &mut operands, caches.timeout()) {
                Err(error) if has_just_retired(&error, &**session) => {
                    return read_only(operation, wanted, floats);
                }
                answer => answer?,
            };
            own().zip(operands).for_each(|((&place, _), operand)| all[place] = operand.floats);
        }
    }
    Ok(all)
}

/// Whether a call that has failed like this can be made again, and then goes to the client's own cache.
fn has_just_retired(error: &Error, session: &dyn Session) -> bool {
    matches!(error, Error::Refused(Cause::AgentLost { .. })) && session.has_retired()
}

fn catch_up<'a>(tables: impl Iterator<Item = &'a Table>) -> Result<()> {
    by_client(tables).iter().try_for_each(|(caches, _)| caches.catch_up())
}

/// Each client's caches, with the places of its tables.
fn by_client<'a>(tables: impl Iterator<Item = &'a Table>) -> Vec<(&'a Caches, Vec<usize>)> {
    let mut all = Vec::<(&Caches, Vec<usize>)>::new();
    for (place, table) in tables.enumerate() {
        match all.iter_mut().find(|it| std::ptr::eq(it.0, &*table.caches)) {
            Some((_, places)) => places.push(place),
            None => all.push((&table.caches, vec![place])),
        }
    }
    all
}
