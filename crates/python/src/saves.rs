//! The files of saves, in a folder or on S3.

use embank_admin::Location;
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use pyo3::types::PyBytes;

use crate::errors::{Unforked, detached, interrupted};
use crate::logs::with_warnings;

/// See [`Location`].
#[pyclass(frozen, module = "embank._native")]
pub(crate) struct Files(Unforked<Location>);

#[pymethods]
impl Files {
    #[new]
    fn new(py: Python<'_>, url: &str) -> PyResult<Self> {
        Ok(Self(Unforked::new(detached(py, || Ok(Location::open(url)?.interrupted_by(interrupted)))?)))
    }

    fn names(&self, py: Python<'_>) -> PyResult<Vec<String>> {
        let location = self.0.get()?;
        detached(py, || location.names())
    }

    fn read<'py>(&self, py: Python<'py>, name: &str) -> PyResult<Bound<'py, PyBytes>> {
        let location = self.0.get()?;
        Ok(PyBytes::new(py, &detached(py, || location.read(name, 0..location.size(name)?))?))
    }

    /// For a file of any size, which a kill may leave in part.
    fn write(&self, py: Python<'_>, name: &str, contents: PyBackedBytes) -> PyResult<()> {
        let location = self.0.get()?;
        detached(py, || {
            let mut upload = location.create_large(name, contents.len() as u64)?;
            contents.chunks(1 << 20).try_for_each(|chunk| upload.write(chunk.to_vec()))?;
            upload.finish()
        })
    }

    fn publish(&self, py: Python<'_>, name: &str, contents: Vec<u8>) -> PyResult<bool> {
        let location = self.0.get()?;
        detached(py, || location.publish(name, contents.into()))
    }

    fn remove(&self, py: Python<'_>, name: &str) -> PyResult<()> {
        let location = self.0.get()?;
        detached(py, || location.remove(name))
    }
}

#[pyfunction]
pub(crate) fn label_process(label: String) {
    embank_client::label_process(label);
}

#[pyfunction]
pub(crate) fn tagged_checkpoints(py: Python<'_>, url: &str, tag: u64) -> PyResult<Vec<u64>> {
    detached(py, || embank_admin::tagged(&Location::open(url)?.interrupted_by(interrupted), tag))
}

/// Checks a URL, and makes a folder's path absolute.
#[pyfunction]
pub(crate) fn absolute_url(py: Python<'_>, url: &str) -> PyResult<String> {
    detached(py, || Location::absolute_url(url))
}

#[pyfunction]
pub(crate) fn remove_checkpoints(
    py: Python<'_>,
    url: &str,
    before: u64,
    kept: Vec<u64>,
    abandoned_tags: Vec<u64>,
) -> PyResult<()> {
    with_warnings(py, || {
        let location = Location::open(url)?.interrupted_by(interrupted);
        embank_admin::remove_checkpoints(
            &location,
            &|id| id < before && !kept.contains(&id),
            &abandoned_tags,
            interrupted,
        )
        .map(drop)
    })
}
