//! Quick looks at the arrays of a model's input, of which a batch may have hundreds.

use embank_rows::mix;
use numpy::{PyArray1, PyUntypedArray};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

use crate::arrays::{Array, Items};

/// A batch with up to so many values is read in full.
const VALUES_READ_IN_FULL: usize = 1 << 16;
/// Of an array in a larger one, such as images or a whole graph. A loader that refills it changes most of it.
const MOST_SAMPLES: usize = 4096;
/// So many samples follow each other, since they share a cache miss.
const RUN: u64 = 8;
/// The golden ratio spreads the samples over all rows and columns.
const GOLDEN: u64 = 0x9E37_79B9_7F4A_7C15;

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

/// A hash of the shapes of these `arrays` and of their values, or of samples if they are many.
#[pyfunction]
pub(crate) fn fingerprint(arrays: Vec<Bound<'_, PyUntypedArray>>) -> u64 {
    let arrays = Vec::from_iter(arrays.iter().map(Items::new));
    let is_small = arrays.iter().map(|it| it.count).sum::<usize>() <= VALUES_READ_IN_FULL;
    arrays.iter().fold(0, |hash, items| {
        let hash = items.shape.iter().fold(hash, |hash, &size| mix(hash ^ size as u64).wrapping_add(GOLDEN));
        let is_whole = is_small || items.count <= VALUES_READ_IN_FULL / arrays.len();
        if let Some(bytes) = items.in_order().filter(|_| is_whole) {
            return mix(hash ^ crc_fast::checksum(crc_fast::CrcAlgorithm::Crc32Iscsi, bytes));
        }
        let samples = if is_whole { items.count } else { MOST_SAMPLES.min(items.count / 64 + RUN as usize) };
        (0..samples as u64).fold(hash, |sum, sample| {
            let start = (u128::from((sample / RUN).wrapping_mul(GOLDEN)) * items.count as u128) >> 64;
            let place =
                if is_whole { sample } else { (start as u64 + sample % RUN).min(items.count as u64 - 1) };
            let spread = sample.wrapping_mul(GOLDEN);
            let (words, rest) = items.get(place as usize).as_chunks();
            let rest = rest.iter().fold(0, |word, &byte| word << 8 | u64::from(byte));
            sum.wrapping_add(mix(words
                .iter()
                .fold(spread ^ rest, |hash, &it| mix(hash ^ u64::from_ne_bytes(it)))))
        })
    })
}
