//! The hash that makes ids of strings. Trained rows depend on it never changing.

use numpy::{PyArray1, PyReadonlyArray1};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use twox_hash::XxHash64;

/// XXH64 of each string. They lie in `bytes`, each from one of the `offsets` to the next.
#[pyfunction]
pub(crate) fn hash_strings<'py>(
    py: Python<'py>,
    bytes: PyReadonlyArray1<'_, u8>,
    offsets: PyReadonlyArray1<'_, i64>,
    seed: u64,
) -> PyResult<Bound<'py, PyArray1<i64>>> {
    let (bytes, offsets) = (bytes.as_slice()?, offsets.as_slice()?);
    let hash = |it: &[i64]| Some(XxHash64::oneshot(seed, bytes.get(it[0] as usize..it[1] as usize)?) as i64);
    let ids = offsets.windows(2).map(hash).collect::<Option<Vec<_>>>();
    Ok(PyArray1::from_vec(py, ids.ok_or_else(|| PyValueError::new_err("a string lies outside its array"))?))
}
