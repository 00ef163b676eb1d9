//! An open table, and its calls that are off the path of a step.

use embank_client::{NetworkStats, Stats};
use embank_wire::Generation;
use numpy::PyReadonlyArray1;
use pyo3::prelude::*;
use pyo3::types::PyString;

use crate::batch::Batch;
use crate::config;
use crate::errors::detached;
use crate::unforked::Unforked;

#[pyclass(frozen, module = "embank._native")]
pub(crate) struct Table(pub Unforked<embank_client::Table>, pub Facts);

/// What each step needs of a table.
pub(crate) struct Facts {
    pub dim: usize,
    /// Its default rate.
    pub lr: f32,
    pub name: Py<PyString>,
}

impl Table {
    pub fn new(py: Python<'_>, table: embank_client::Table) -> Self {
        let (spec, name) =
            (table.description().spec, PyString::intern(py, &table.description().name).unbind());
        Self(Unforked::new(table), Facts { dim: spec.dim, lr: spec.optimizer.lr(), name })
    }
}

#[pymethods]
impl Table {
    fn info<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        config::info(py, self.0.get()?.description())
    }

    /// Its id, and the history in which it was opened.
    fn identity(&self) -> PyResult<(u32, u64)> {
        self.0.get().map(|table| (table.description().id.0, table.history().0))
    }

    /// Its padding and its `num_embeddings`, as they were when the table was opened.
    fn special_ids(&self) -> PyResult<(Option<u64>, Option<u64>)> {
        self.0.get().map(|table| (table.description().padding, table.description().num_embeddings))
    }

    fn overwrite(&self, py: Python<'_>, batch: &Batch, values: PyReadonlyArray1<'_, f32>) -> PyResult<()> {
        let (table, values) = (self.0.get()?, values.as_slice()?);
        detached(py, || table.overwrite(&batch.0, values))
    }

    fn deliver(&self, py: Python<'_>) -> PyResult<()> {
        let table = self.0.get()?;
        detached(py, || table.deliver())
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

/// See [`embank_client::harmed`].
#[pyfunction]
pub(crate) fn harmed(py: Python<'_>, tables: Vec<Py<Table>>) -> PyResult<Vec<bool>> {
    let tables = tables.iter().map(|table| table.get().0.get()).collect::<PyResult<Vec<_>>>()?;
    if tables.is_empty() { Ok(Vec::new()) } else { detached(py, || Ok(embank_client::harmed(&tables))) }
}

#[pyfunction]
pub(crate) fn flush(py: Python<'_>, tables: Vec<Py<Table>>) -> PyResult<()> {
    let tables = tables.iter().map(|table| table.get().0.get()).collect::<PyResult<Vec<_>>>()?;
    detached(py, || embank_client::flush_many(&tables))
}

#[pyfunction]
pub(crate) fn hold_expiry(py: Python<'_>, tables: Vec<Py<Table>>, has_read_rows: bool) -> PyResult<()> {
    let tables = tables.iter().map(|table| table.get().0.get()).collect::<PyResult<Vec<_>>>()?;
    detached(py, || embank_client::hold_expiry(&tables, has_read_rows))
}
