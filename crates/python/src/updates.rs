//! Gradients on their way from Python to a step: checked, summed by row and table, and put where the cache reads them.

use std::sync::Arc;

use embank_client::{Error, Stamp, Update, Values};
use embank_rows::{Batch, accumulate, check_gradients, check_lr};
use hashbrown::HashMap;
use pyo3::exceptions::PyValueError;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyTuple};
use smallvec::{SmallVec, smallvec};

use crate::arrays::Array;
use crate::errors::detached;
use crate::named::{Named, helper, unpack};
use crate::pack::union;
use crate::unforked::Unforked;

/// How often a table's counts are searched for signs of harm.
const UPDATES_BETWEEN_CHECKS: u64 = 64;

/// The updates of one call.
#[pyclass(frozen, module = "embank._native")]
pub(crate) struct Updates(pub Unforked<Vec<Entry>>);

/// One update of one table.
pub(crate) struct Entry {
    pub named: Named,
    pub floats: Floats,
    pub lr: f32,
    /// They count so many times.
    pub scale: f32,
    pub looked_up: Option<Stamp>,
}

/// A step's updates of one table.
type Group<'a> = SmallVec<[&'a Entry; 1]>;

pub(crate) enum Floats {
    /// Some of an array's, which are yet to be checked.
    Given(Arc<Array<f32>>, std::ops::Range<usize>),
    Copied(Vec<f32>),
    /// A gradient for each distinct row. They are checked, and never change.
    InPlace(Values),
}

#[pymethods]
impl Updates {
    /// From triples of an `embank.Table`, ids and gradients, and perhaps a rate for each.
    #[new]
    fn new(py: Python<'_>, updates: &Bound<'_, PyAny>, rates: Option<&Bound<'_, PyAny>>) -> PyResult<Self> {
        let rows = unpack::<3>(updates)?;
        let rates = rates
            .map(|rates| rates.try_iter()?.map(|it| it?.extract()).collect::<PyResult<Vec<Option<f32>>>>());
        let rates = rates.unwrap_or_else(|| Ok(vec![None; rows.len()]))?;
        if rates.len() != rows.len() {
            return Err(PyValueError::new_err("lr must have a rate, or None, for each update"));
        }
        let entries = Named::all(py, &rows)?.into_iter().zip(rows.iter().zip(rates)).map(
            |(named, ([table, _, given], lr))| {
                let shape = named.shape_of_floats();
                let array = match Array::exactly(given).filter(|it| it.shape == shape) {
                    Some(array) => array,
                    None => Array::contiguous(
                        &helper(py, "as_gradients")?.call1((given, PyTuple::new(py, shape)?))?,
                    )?,
                };
                let lr = if lr.is_some() { lr } else { table.getattr(intern!(py, "_lr"))?.extract()? };
                let (all, lr) = (0..array.span(), lr.unwrap_or(named.table.get().1.lr));
                Ok(Entry { named, floats: Floats::Given(array.into(), all), lr, scale: 1.0, looked_up: None })
            },
        );
        Ok(Self(Unforked::new(entries.collect::<PyResult<_>>()?)))
    }

    fn __len__(&self) -> PyResult<usize> {
        Ok(self.0.get()?.len())
    }

    /// The same with a copy of the gradients, unless no step would accept those.
    fn kept(&self, py: Python<'_>) -> PyResult<Self> {
        let entries = self.0.get()?;
        let copies = detached(py, || {
            let copy = |entry: &Entry| {
                let mut sums = vec![0.0; entry.named.batch.distinct().len() * entry.named.dim()];
                add_up(&[entry], &entry.named.batch, &mut sums).map(|()| entry.floats().to_vec())
            };
            entries.iter().map(copy).collect::<Result<Vec<_>, _>>()
        })?;
        Ok(Self(Unforked::new(
            entries.iter().zip(copies).map(|(entry, copy)| entry.with(py, copy)).collect(),
        )))
    }

    /// A copy of those that are for other tables than the one of this `name`.
    fn without(&self, py: Python<'_>, name: &str) -> PyResult<Self> {
        let others = self.0.get()?.iter().filter(|it| it.named.table.get().1.name.bind(py) != name);
        Ok(Self(Unforked::new(others.map(|it| it.with(py, it.floats().to_vec())).collect())))
    }

    /// Enters each table under its name among the `trained`, and raises its number of `updates`. Returns those that are
    /// due for a check.
    fn count<'py>(
        &self,
        updates: &Bound<'py, PyDict>,
        trained: &Bound<'py, PyDict>,
    ) -> PyResult<Bound<'py, PyDict>> {
        let due = PyDict::new(updates.py());
        for table in self.0.get()?.iter().map(|it| &it.named.table) {
            let name = &table.get().1.name;
            let count = 1 + updates.get_item(name)?.map_or(Ok(0), |it| it.extract::<u64>())?;
            updates.set_item(name, count % UPDATES_BETWEEN_CHECKS)?;
            trained.set_item(name, table)?;
            if count == UPDATES_BETWEEN_CHECKS {
                due.set_item(name, table)?;
            }
        }
        Ok(due)
    }
}

/// Accepts the updates of tables that are in no job.
#[pyfunction]
pub(crate) fn update(py: Python<'_>, updates: &Updates) -> PyResult<()> {
    let groups = Vec::from_iter(updates.0.get()?.iter().map(|entry| smallvec![entry]));
    hand_over(py, &groups, embank_client::update_many)
}

/// Refuses updates that cannot share a step.
#[pyfunction]
pub(crate) fn check_step(all: Vec<Py<Updates>>) -> PyResult<()> {
    by_table(&all).map(drop)
}

/// How many updates these would be in one step.
#[pyfunction]
pub(crate) fn count_updates(py: Python<'_>, all: Vec<Py<Updates>>) -> PyResult<usize> {
    let groups = by_table(&all)?;
    detached(py, || groups.iter().map(|group| Ok(joint_batch(group)?.distinct().len())).sum())
}

/// Groups a step's updates by their table, which can have only one rate in it.
pub(crate) fn by_table(all: &[Py<Updates>]) -> PyResult<Vec<Group<'_>>> {
    let (mut groups, mut places) = (Vec::<Group<'_>>::new(), HashMap::new());
    for updates in all {
        for entry in updates.get().0.get()? {
            check_lr(entry.lr).map_err(|why| PyValueError::new_err(why.to_string()))?;
            let table = entry.named.table.get().0.get()?.description();
            let place = *places.entry(table.id).or_insert(groups.len());
            match groups.get_mut(place) {
                None => groups.push(smallvec![entry]),
                Some(group) if group[0].lr == entry.lr => group.push(entry),
                Some(group) => {
                    return Err(PyValueError::new_err(format!(
                        "table '{}' has the rate {:?} in this step, so it cannot have {:?}",
                        table.name, group[0].lr, entry.lr
                    )));
                }
            }
        }
    }
    Ok(groups)
}

/// Makes one update of each group, and gives them to `accept`, without the GIL.
pub(crate) fn hand_over(
    py: Python<'_>,
    groups: &[Group<'_>],
    accept: impl FnOnce(&[Update<'_>]) -> Result<(), Error> + Send,
) -> PyResult<()> {
    let tables =
        groups.iter().map(|group| group[0].named.table.get().0.get()).collect::<PyResult<Vec<_>>>()?;
    let carried = crate::lookups::carried(py);
    detached(py, || {
        // A cache takes one scale for all of a trainer's step.
        let scale = groups.first().map_or(1.0, |group| group[0].scale);
        let is_ready = |group: &Group<'_>| matches!(group[..], [Entry { floats: Floats::InPlace(_), .. }]);
        let keeps_scale = groups.iter().all(|group| is_ready(group) && group[0].scale == scale);
        let stays = |group: &Group<'_>| is_ready(group) && (keeps_scale || group[0].scale == 1.0);
        let batches = groups.iter().map(|group| joint_batch(group)).collect::<Result<Vec<_>, _>>()?;
        let (mut ranges, mut floats) = (Vec::new(), 0);
        for (group, batch) in groups.iter().zip(&batches) {
            let start = floats;
            floats += if stays(group) { 0 } else { batch.distinct().len() * group[0].named.dim() };
            ranges.push(start..floats);
        }
        let mut buffer = if floats == 0 { Vec::new().into() } else { tables[0].buffer(floats)? };
        for ((group, batch), range) in groups.iter().zip(&batches).zip(&ranges).filter(|it| !stays(it.0.0)) {
            add_up(group, batch, &mut buffer[range.clone()])?;
        }
        let (buffer, scale) = (Arc::new(buffer), if keeps_scale { scale } else { 1.0 });
        let updates = groups.iter().zip(tables).zip(batches.into_iter().zip(ranges)).map(
            |((group, table), (batch, range))| {
                let gradients = match &group[0].floats {
                    Floats::InPlace(values) if stays(group) => values.clone(),
                    _ => Values(buffer.clone(), range),
                };
                let looked_up = group.iter().filter_map(|it| it.looked_up).min();
                let carried =
                    if carried.is_empty() { None } else { carried.get(&table.description().id).copied() };
                Update { table, batch, gradients, lr: Some(group[0].lr), scale, looked_up, carried }
            },
        );
        accept(&Vec::from_iter(updates))
    })
}

fn joint_batch(group: &[&Entry]) -> Result<Arc<Batch>, Error> {
    match group {
        [only] => Ok(only.named.batch.clone()),
        _ => union(group.iter().map(|it| &*it.named.batch)),
    }
}

/// Writes the sum for each row of the group's [`joint_batch`], and checks it.
fn add_up(group: &[&Entry], joint: &Batch, sums: &mut [f32]) -> Result<(), Error> {
    if let [only] = group
        && !only.named.has_duplicates()
    {
        sums.iter_mut().zip(only.floats()).for_each(|(sum, gradient)| *sum = gradient * only.scale);
        return Ok(check_gradients(sums)?);
    }
    sums.fill(0.0);
    let mut first = 0;
    for entry in group {
        let (named, dim) = (&entry.named, entry.named.dim());
        for (i, gradient) in entry.floats().chunks_exact(dim).enumerate() {
            let own = if named.shape.is_some() { named.batch.inverse()[i] as usize } else { i };
            let row = if group.len() == 1 { own } else { joint.inverse()[first + own] as usize };
            accumulate(&mut sums[row * dim..][..dim], gradient, entry.scale);
        }
        first += named.batch.distinct().len();
    }
    Ok(check_gradients(sums)?)
}

impl Entry {
    fn with(&self, py: Python<'_>, floats: Vec<f32>) -> Self {
        let Named { table, batch, shape } = &self.named;
        let named = Named { table: table.clone_ref(py), batch: batch.clone(), shape: shape.clone() };
        Self { named, floats: Floats::Copied(floats), ..*self }
    }

    fn floats(&self) -> &[f32] {
        match &self.floats {
            Floats::Given(array, range) => &array.get()[range.clone()],
            Floats::Copied(floats) => floats,
            Floats::InPlace(values) => values.get(),
        }
    }
}
