//! The calls on open tables. Each takes a list, so that many tables share one exchange.
//!
//! The client wants one vector for each distinct row. An array that is `per_id` has one for each id
//! instead, and is expanded or summed here.

use embank_client::{Lookup, NetworkStats, Stats, Update};
use embank_rows::Version;
use embank_wire::Generation;
use numpy::{PyReadonlyArray1, PyReadwriteArray1};
use pyo3::prelude::*;

use crate::batch::Batch;
use crate::config;
use crate::errors::{Unforked, detached};

#[pyclass(frozen, module = "embank._native")]
pub(crate) struct Table(pub Unforked<embank_client::Table>);

/// A table, a batch, the arrays for its values and versions, and whether they are `per_id`.
#[derive(FromPyObject)]
pub(crate) struct Wanted<'py>(
    Py<Table>,
    Py<Batch>,
    PyReadwriteArray1<'py, f32>,
    PyReadwriteArray1<'py, u64>,
    bool,
);

/// A table, a batch, its gradients, whether they are `per_id`, and the learning rate.
pub(crate) type Gradients<'py> = (Py<Table>, Py<Batch>, PyReadonlyArray1<'py, f32>, bool, Option<f32>);

#[pymethods]
impl Table {
    fn info<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        config::info(py, self.0.get()?.description())
    }

    /// Its id, and the history in which it was opened.
    fn identity(&self) -> PyResult<(u32, u64)> {
        self.0.get().map(|table| (table.description().id.0, table.history().0))
    }

    fn overwrite(&self, py: Python<'_>, batch: &Batch, values: PyReadonlyArray1<'_, f32>) -> PyResult<()> {
        let (table, values) = (self.0.get()?, values.as_slice()?);
        detached(py, || table.overwrite(&batch.0, values))
    }

    fn evict(&self, py: Python<'_>) -> PyResult<()> {
        let table = self.0.get()?;
        detached(py, || table.evict())
    }

    fn generation(&self, py: Python<'_>) -> PyResult<Option<u64>> {
        let table = self.0.get()?;
        detached(py, || Ok(table.generation().map(|generation| generation.0)))
    }

    fn set_generation(&self, py: Python<'_>, generation: Option<u64>) -> PyResult<()> {
        let table = self.0.get()?;
        detached(py, || table.set_generation(generation.map(Generation)))
    }

    fn delete(&self, py: Python<'_>, batch: &Batch) -> PyResult<()> {
        let table = self.0.get()?;
        detached(py, || table.delete(&batch.0))
    }

    /// The cache's counts, the client's traffic and the agent's, as JSON. `recent` ones do not wait for an agent.
    #[pyo3(signature = (recent = false))]
    fn stats(&self, py: Python<'_>, recent: bool) -> PyResult<String> {
        let table = self.0.get()?;
        let counts = detached(py, || Ok(if recent { table.recent_counts() } else { table.counts() }))?;
        Ok(serde_json::to_string(&counts).expect("stats are plain data"))
    }
}

/// The name, Rust type and description of each count that [`Table::stats`] reports.
#[pyfunction]
pub(crate) fn counters() -> Vec<(&'static str, &'static str, &'static str)> {
    let all = Stats::COUNTERS.iter().chain(NetworkStats::COUNTERS);
    all.map(|counter| (counter.name, counter.type_name, counter.description.trim())).collect()
}

#[pyfunction]
pub(crate) fn prefetch(
    py: Python<'_>,
    wanted: Vec<(Py<Table>, Py<Batch>)>,
    steps_ahead: u32,
) -> PyResult<()> {
    let wanted = wanted.iter().map(|(table, batch)| Ok((table.get().0.get()?, &batch.get().0)));
    let wanted = wanted.collect::<PyResult<Vec<_>>>()?;
    detached(py, || embank_client::prefetch_many(&wanted, steps_ahead))
}

#[pyfunction]
pub(crate) fn lookup(py: Python<'_>, wanted: Vec<Wanted<'_>>) -> PyResult<()> {
    fill(py, wanted, embank_client::lookup_many)
}

#[pyfunction]
pub(crate) fn read(py: Python<'_>, wanted: Vec<Wanted<'_>>) -> PyResult<()> {
    fill(py, wanted, embank_client::read_many)
}

#[pyfunction]
pub(crate) fn update(py: Python<'_>, updates: Vec<Gradients<'_>>) -> PyResult<()> {
    hand_over(py, &updates, embank_client::update_many)
}

/// Refuses an update that no step would accept.
#[pyfunction]
pub(crate) fn check_update(py: Python<'_>, update: Gradients<'_>) -> PyResult<()> {
    hand_over(py, &[update], |updates| {
        updates[0].lr.map(embank_rows::check_lr).transpose()?;
        Ok(embank_rows::check_gradients(updates[0].gradients)?)
    })
}

/// Sums the gradients of equal ids and gives them to `accept`, without the GIL.
pub(crate) fn hand_over(
    py: Python<'_>,
    updates: &[Gradients<'_>],
    accept: impl FnOnce(&[Update<'_>]) -> embank_client::Result<()> + Send,
) -> PyResult<()> {
    let given = updates.iter().map(|(table, batch, gradients, per_id, lr)| {
        let (table, batch, gradients) = (table.get().0.get()?, &batch.get().0, gradients.as_slice()?);
        Ok((Update { table, batch, gradients, lr: *lr }, *per_id && has_duplicates(batch)))
    });
    let given = given.collect::<PyResult<Vec<_>>>()?;
    detached(py, || {
        let sum = |it: &Update<'_>| it.batch.sum(it.gradients, it.table.description().spec.dim);
        let sums: Vec<_> = given.iter().map(|(update, needs_sum)| needs_sum.then(|| sum(update))).collect();
        let summed = given.iter().zip(&sums).map(|(&(update, _), sum)| Update {
            gradients: sum.as_deref().unwrap_or(update.gradients),
            ..update
        });
        accept(&summed.collect::<Vec<_>>())
    })
}

#[pyfunction]
pub(crate) fn flush(py: Python<'_>, tables: Vec<Py<Table>>) -> PyResult<()> {
    let tables = tables.iter().map(|table| table.get().0.get()).collect::<PyResult<Vec<_>>>()?;
    detached(py, || embank_client::flush_many(&tables))
}

fn fill(
    py: Python<'_>,
    mut wanted: Vec<Wanted<'_>>,
    fetch: fn(&mut [Lookup<'_>]) -> embank_client::Result<()>,
) -> PyResult<()> {
    let mut outputs = wanted.iter_mut().map(Output::new).collect::<PyResult<Vec<_>>>()?;
    detached(py, || {
        fetch(&mut outputs.iter_mut().map(Output::per_row).collect::<Vec<_>>())?;
        outputs.into_iter().for_each(Output::expand);
        Ok(())
    })
}

/// The caller's arrays, and room for the distinct rows if these cannot go straight into them.
struct Output<'a> {
    table: &'a embank_client::Table,
    batch: &'a Batch,
    values: &'a mut [f32],
    versions: &'a mut [Version],
    distinct: Option<(Vec<f32>, Vec<Version>)>,
}

impl<'a> Output<'a> {
    fn new(Wanted(table, batch, values, versions, per_id): &'a mut Wanted<'_>) -> PyResult<Self> {
        let (table, batch) = (table.get().0.get()?, batch.get());
        let (rows, dim) = (batch.0.distinct().len(), table.description().spec.dim);
        let distinct =
            (*per_id && has_duplicates(&batch.0)).then(|| (vec![0.0; rows * dim], vec![Version(0); rows]));
        let (values, versions) = (values.as_slice_mut()?, zerocopy::transmute_mut!(versions.as_slice_mut()?));
        Ok(Self { table, batch, values, versions, distinct })
    }

    fn per_row(&mut self) -> Lookup<'_> {
        let (values, versions) = match &mut self.distinct {
            Some((values, versions)) => (&mut values[..], &mut versions[..]),
            None => (&mut *self.values, &mut *self.versions),
        };
        Lookup { table: self.table, batch: &self.batch.0, values, versions: Some(versions) }
    }

    fn expand(self) {
        if let Some((values, versions)) = self.distinct {
            self.batch.0.expand(&values, self.table.description().spec.dim, self.values);
            self.batch.0.expand(&versions, 1, self.versions);
        }
    }
}

fn has_duplicates(batch: &embank_rows::Batch) -> bool {
    batch.distinct().len() < batch.inverse().len()
}
