//! A deduplicated batch of ids.

use std::sync::Arc;

use embank_client::Error;
use embank_rows::RowId;
use numpy::{PyArray1, PyArrayMethods, PyReadonlyArray1};
use pyo3::prelude::*;

use crate::errors::detached;

#[pyclass(frozen, module = "embank._native")]
pub(crate) struct Batch(pub Arc<embank_rows::Batch>);

#[pymethods]
impl Batch {
    #[new]
    fn new(py: Python<'_>, ids: PyReadonlyArray1<'_, u64>) -> PyResult<Self> {
        let ids: &[RowId] = zerocopy::transmute_ref!(ids.as_slice()?);
        detached(py, || check_size(ids).map(|()| Self(Arc::new(embank_rows::Batch::new(ids)))))
    }

    /// Each of the `ids` stands for so many occurrences.
    #[staticmethod]
    fn counted(
        py: Python<'_>,
        ids: PyReadonlyArray1<'_, u64>,
        counts: PyReadonlyArray1<'_, u32>,
    ) -> PyResult<Self> {
        let (ids, counts): (&[RowId], _) = (zerocopy::transmute_ref!(ids.as_slice()?), counts.as_slice()?);
        let most = embank_rows::Batch::MAX_IDS;
        let too_many = || Error::Invalid(format!("one step takes at most {most} ids of a table"));
        detached(py, || Ok(Self(Arc::new(embank_rows::Batch::counted(ids, counts).ok_or_else(too_many)?))))
    }

    fn distinct<'py>(&self, py: Python<'py>) -> Bound<'py, PyArray1<u64>> {
        PyArray1::from_iter(py, self.0.distinct().iter().map(|id| id.0))
    }

    fn inverse<'py>(&self, py: Python<'py>) -> Bound<'py, PyArray1<i64>> {
        PyArray1::from_iter(py, self.0.inverse().iter().map(|&index| index.into()))
    }

    fn counts<'py>(&self, py: Python<'py>) -> Bound<'py, PyArray1<i64>> {
        PyArray1::from_iter(py, self.0.counts().iter().map(|&count| count.into()))
    }

    fn __len__(&self) -> usize {
        self.0.distinct().len()
    }
}

/// The `numpy` crate runs Python code when it first meets an array, and panics if that raises, as any code may under
/// a signal handler. So the package calls this as it is imported, where an exception can be passed on. The `embank`
/// command does not, since it starts without NumPy.
#[pyfunction]
pub(crate) fn start_numpy(py: Python<'_>) -> PyResult<()> {
    numpy::get_array_module(py)?;
    PyArray1::<u64>::zeros(py, 0, false).try_readonly()?;
    Ok(())
}

pub(crate) fn check_size(ids: &[RowId]) -> Result<(), Error> {
    match embank_rows::Batch::MAX_IDS {
        most if ids.len() > most => Err(Error::Invalid(format!("one call takes at most {most} ids"))),
        _ => Ok(()),
    }
}
