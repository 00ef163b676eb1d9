//! The reader behind `embank.serving`. Unlike a client it has no thread or socket, so it works after a fork.

use embank_rows::RowId;
use numpy::{PyArray1, PyReadonlyArray1, PyReadwriteArray1};
use pyo3::prelude::*;

use crate::errors::{detached, interrupted};
use crate::fork_gate::{Work, between_forks};

#[pyclass(frozen, module = "embank._native")]
pub(crate) struct Reader(embank_serving::Reader);

#[pymethods]
impl Reader {
    #[new]
    fn new(py: Python<'_>, url: &str, deltas_url: &str) -> PyResult<Self> {
        let reader = detached(py, || embank_serving::Reader::open(url, deltas_url, interrupted))?;
        Ok(Self(reader.guarded_by(|step| between_forks(Work::Delta, step))))
    }

    fn table(&self) -> &str {
        self.0.table()
    }

    fn dim(&self) -> usize {
        self.0.dim()
    }

    fn count(&self, py: Python<'_>) -> u64 {
        py.detach(|| between_forks(Work::Lookup, || self.0.count()))
    }

    fn latest(&self) -> (String, f64) {
        let latest = self.0.latest();
        (latest.url, latest.created)
    }

    fn lookup(
        &self,
        py: Python<'_>,
        ids: PyReadonlyArray1<'_, u64>,
        mut values: PyReadwriteArray1<'_, f32>,
    ) -> PyResult<()> {
        let (ids, values): (&[RowId], _) =
            (zerocopy::transmute_ref!(ids.as_slice()?), values.as_slice_mut()?);
        py.detach(|| between_forks(Work::Lookup, || self.0.lookup(ids, values)));
        Ok(())
    }

    fn contains<'py>(
        &self,
        py: Python<'py>,
        ids: PyReadonlyArray1<'_, u64>,
    ) -> PyResult<Bound<'py, PyArray1<bool>>> {
        let ids: &[RowId] = zerocopy::transmute_ref!(ids.as_slice()?);
        Ok(PyArray1::from_vec(py, py.detach(|| between_forks(Work::Lookup, || self.0.contains(ids)))))
    }

    fn refresh(&self, py: Python<'_>) -> PyResult<usize> {
        detached(py, || self.0.refresh(interrupted))
    }

    fn apply(&self, py: Python<'_>, url: &str) -> PyResult<()> {
        detached(py, || self.0.apply(url, interrupted))
    }
}
