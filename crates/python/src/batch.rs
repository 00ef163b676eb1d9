//! A deduplicated batch of ids.

use std::sync::Arc;

use embank_client::Error;
use embank_rows::RowId;
use numpy::{PyArray1, PyReadonlyArray1};
use pyo3::prelude::*;

use crate::errors::detached;

#[pyclass(frozen, module = "embank._native")]
pub(crate) struct Batch(pub Arc<embank_rows::Batch>);

#[pymethods]
impl Batch {
    #[new]
    fn new(py: Python<'_>, ids: PyReadonlyArray1<'_, u64>) -> PyResult<Self> {
        let ids: &[RowId] = zerocopy::transmute_ref!(ids.as_slice()?);
        detached(py, || match embank_rows::Batch::MAX_IDS {
            most if ids.len() > most => Err(Error::Invalid(format!("one call takes at most {most} ids"))),
            _ => Ok(Self(Arc::new(embank_rows::Batch::new(ids)))),
        })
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
