//! Quick looks at the arrays of a model's input, of which a batch may have hundreds.

use embank_rows::mix;
use numpy::PyArray1;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

use crate::arrays::Array;

/// The lengths of bags of so many `ids` in all, unless each has one. The `offsets` end with that number if they `have_last`.
#[pyfunction]
pub(crate) fn bag_lengths<'py>(
    offsets: &Bound<'py, PyAny>,
    ids: i64,
    have_last: bool,
) -> PyResult<Option<Bound<'py, PyArray1<i64>>>> {
    let array = Array::<i64>::contiguous(offsets)?;
    let starts = array.get();
    let mut lengths = Vec::with_capacity(starts.len());
    lengths.extend(starts.windows(2).map(|it| it[1].saturating_sub(it[0])));
    lengths.extend(starts.last().map(|&last| ids.saturating_sub(last)));
    if *starts.first().unwrap_or(&ids) != 0 || lengths.iter().fold(0, |all, it| all | it) < 0 {
        return Err(PyValueError::new_err(format!(
            "the offsets must rise from 0 to at most the input's length, {ids}"
        )));
    }
    // PyTorch lets this pass, and its kernels then disagree on what the last bag holds.
    if have_last && lengths.pop() != Some(0) {
        return Err(PyValueError::new_err(format!("the last offset must be the input's length, {ids}")));
    }
    Ok(lengths.iter().any(|&it| it != 1).then(|| PyArray1::from_vec(offsets.py(), lengths)))
}

/// A hash of all the bytes of these `arrays`.
#[pyfunction]
pub(crate) fn fingerprint(arrays: Vec<Bound<'_, PyAny>>) -> PyResult<u64> {
    arrays.iter().try_fold(0, |hash, array| {
        let bytes = Array::<u8>::contiguous(array)?;
        Ok(mix(hash) ^ crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, bytes.get()))
    })
}
