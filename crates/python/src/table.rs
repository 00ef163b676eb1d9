//! The calls on an open table.
//!
//! Arrays have one line for each distinct row, as the client wants them, or else one `line_per_id`,
//! and are then expanded or summed here.

use std::borrow::Cow;

use embank_client::{Lookup, Stats, Traffic};
use embank_rows::Version;
use numpy::{PyReadonlyArray1, PyReadwriteArray1};
use pyo3::prelude::*;

use crate::batch::Batch;
use crate::config;
use crate::errors::{Unforked, detached};

#[pyclass(frozen, module = "embank._native")]
pub(crate) struct Table(pub Unforked<embank_client::Table>);

/// A table, a batch, the arrays for its values and versions, and whether they have a line per id.
#[derive(FromPyObject)]
pub(crate) struct Wanted<'py>(
    Py<Table>,
    Py<Batch>,
    PyReadwriteArray1<'py, f32>,
    PyReadwriteArray1<'py, u64>,
    bool,
);

#[pymethods]
impl Table {
    fn info<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        config::info(py, self.0.get()?.description())
    }

    fn update(
        &self,
        py: Python<'_>,
        batch: &Batch,
        gradients: PyReadonlyArray1<'_, f32>,
        line_per_id: bool,
        lr: Option<f32>,
    ) -> PyResult<()> {
        let (table, Batch(batch), mut gradients) = (self.0.get()?, batch, Cow::from(gradients.as_slice()?));
        detached(py, || {
            if line_per_id && has_duplicates(batch) {
                gradients = batch.sum(&gradients, table.description().spec.dim).into();
            }
            table.update(batch, &gradients, lr)
        })
    }

    fn flush(&self, py: Python<'_>) -> PyResult<()> {
        let table = self.0.get()?;
        detached(py, || table.flush())
    }

    /// The cache's counts and the client's traffic, as JSON.
    fn stats(&self, py: Python<'_>) -> PyResult<String> {
        let table = self.0.get()?;
        Ok(py
            .detach(|| serde_json::to_string(&(table.stats(), table.traffic())))
            .expect("stats are plain data"))
    }
}

/// The name, Rust type and description of each count that [`Table::stats`] reports.
#[pyfunction]
pub(crate) fn counters() -> Vec<(&'static str, &'static str, &'static str)> {
    let all = Stats::COUNTERS.iter().chain(Traffic::COUNTERS);
    all.map(|counter| (counter.name, counter.type_name, counter.description.trim())).collect()
}

#[pyfunction]
pub(crate) fn prefetch(py: Python<'_>, wanted: Vec<(Py<Table>, Py<Batch>)>) -> PyResult<()> {
    let wanted = wanted.iter().map(|(table, batch)| Ok((table.get().0.get()?, &batch.get().0)));
    let wanted = wanted.collect::<PyResult<Vec<_>>>()?;
    detached(py, || embank_client::prefetch_many(&wanted))
}

#[pyfunction]
pub(crate) fn lookup(py: Python<'_>, mut wanted: Vec<Wanted<'_>>) -> PyResult<()> {
    let mut outputs = wanted.iter_mut().map(Output::new).collect::<PyResult<Vec<_>>>()?;
    detached(py, || {
        embank_client::lookup_many(&mut outputs.iter_mut().map(Output::per_row).collect::<Vec<_>>())?;
        outputs.into_iter().for_each(Output::expand);
        Ok(())
    })
}

#[pyfunction]
pub(crate) fn read(py: Python<'_>, mut wanted: Wanted<'_>) -> PyResult<()> {
    let mut output = Output::new(&mut wanted)?;
    detached(py, || {
        let Lookup { table, batch, values, versions } = output.per_row();
        table.read(batch, values, versions.unwrap_or_default())?;
        output.expand();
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
    fn new(Wanted(table, batch, values, versions, line_per_id): &'a mut Wanted<'_>) -> PyResult<Self> {
        let (table, batch) = (table.get().0.get()?, batch.get());
        let (rows, dim) = (batch.0.distinct().len(), table.description().spec.dim);
        let distinct = (*line_per_id && has_duplicates(&batch.0))
            .then(|| (vec![0.0; rows * dim], vec![Version(0); rows]));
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
