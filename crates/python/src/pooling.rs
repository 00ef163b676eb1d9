//! The backward pass of an embedding or a bag on the CPU, in one call that takes any strides.

use numpy::ndarray::Array2;
use numpy::{PyArray2, PyReadonlyArray1, PyReadonlyArray2};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

/// Adds up each of so many `rows`' gradients, given those of the bags. Also says whether all sums are finite.
///
/// `indices` has the row of each id, or `rows` for padding. Without `lengths`, each bag is one id.
#[pyfunction]
pub(crate) fn sum_by_row<'py>(
    py: Python<'py>,
    rows: usize,
    of_bags: PyReadonlyArray2<'py, f32>,
    indices: PyReadonlyArray1<'py, i64>,
    lengths: Option<PyReadonlyArray1<'py, i64>>,
    weights: Option<PyReadonlyArray1<'py, f32>>,
) -> PyResult<(Bound<'py, PyArray2<f32>>, bool)> {
    let (of_bags, indices) = (of_bags.as_array(), indices.as_slice()?);
    let lengths = lengths.as_ref().map(|it| it.as_slice()).transpose()?;
    let weights = weights.as_ref().map(|it| it.as_slice()).transpose()?;
    let (bags, dim) = of_bags.dim();
    let ids = lengths.map_or(bags, |lengths| lengths.iter().sum::<i64>() as usize);
    if ids != indices.len() || lengths.is_some_and(|it| it.len() != bags) {
        return Err(PyValueError::new_err("the gradient does not fit the bags"));
    }
    let (sums, is_finite) = py.detach(|| {
        let (mut sums, mut copy, mut next) = (vec![0.0; rows * dim], Vec::new(), 0);
        for (bag, gradient) in of_bags.rows().into_iter().enumerate() {
            let gradient = gradient.to_slice().unwrap_or_else(|| {
                copy.clear();
                copy.extend(gradient);
                &copy
            });
            let first = next;
            next += lengths.map_or(1, |lengths| lengths[bag] as usize);
            for id in first..next {
                let (start, weight) =
                    (indices[id] as usize * dim, weights.map_or(1.0, |weights| weights[id]));
                if let Some(sum) = sums.get_mut(start..start + dim) {
                    sum.iter_mut().zip(gradient).for_each(|(sum, term)| *sum += weight * term);
                }
            }
        }
        let is_finite = embank_rows::largest_magnitude(&sums).is_finite();
        (sums, is_finite)
    });
    let sums = Array2::from_shape_vec((rows, dim), sums).expect("it was made in that shape");
    Ok((PyArray2::from_owned_array(py, sums), is_finite))
}
