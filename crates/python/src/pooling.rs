//! The two passes of embeddings and bags on the CPU. Each call takes a list, so that many tables share it.
//!
//! `indices` has the row of each id. One past the batch's last row stands for padding.

use numpy::ndarray::{Array2, ArrayView2};
use numpy::{PyArray2, PyReadonlyArray1, PyReadonlyArray2, PyReadwriteArrayDyn, PyUntypedArrayMethods};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

use crate::spread;

/// A gradient is often some columns of a wider one, and the processor does not foresee such strides.
const BAGS_AHEAD: usize = 8;

/// Rows, indices, and the array that gets a row for each index.
type ToGather<'py> = (PyReadonlyArray2<'py, f32>, PyReadonlyArray1<'py, i64>, PyReadwriteArrayDyn<'py, f32>);

/// How many rows there are, the bags' gradients, indices, the bags' lengths unless all are 1, and ids' weights.
type ToSum<'py> = (
    usize,
    PyReadonlyArray2<'py, f32>,
    PyReadonlyArray1<'py, i64>,
    Option<PyReadonlyArray1<'py, i64>>,
    Option<PyReadonlyArray1<'py, f32>>,
);

#[pyfunction]
pub(crate) fn gather(py: Python<'_>, mut tables: Vec<ToGather<'_>>, threads: usize) -> PyResult<()> {
    let slices = tables.iter_mut().map(|(rows, indices, output)| {
        Ok((rows.shape()[1], rows.as_slice()?, indices.as_slice()?, output.as_slice_mut()?))
    });
    let mut slices = slices.collect::<PyResult<Vec<_>>>()?;
    let ids = slices.iter().map(|it| it.2.len()).sum();
    py.detach(|| {
        spread::for_each(&mut slices, ids, threads, |(dim, rows, indices, output)| {
            for (output, &row) in output.chunks_exact_mut(*dim).zip(*indices) {
                output.copy_from_slice(&rows[row as usize * *dim..][..*dim]);
            }
        });
    });
    Ok(())
}

/// Adds up each row's gradient, given those of the bags. Also gives the largest of each table's sums, or NaN.
#[pyfunction]
pub(crate) fn sum_by_row<'py>(
    py: Python<'py>,
    tables: Vec<ToSum<'py>>,
    threads: usize,
) -> PyResult<Vec<(Bound<'py, PyArray2<f32>>, f32)>> {
    let mut sums = tables.iter().map(Sums::new).collect::<PyResult<Vec<_>>>()?;
    let ids = sums.iter().map(|it| it.indices.len()).sum();
    py.detach(|| spread::for_each(&mut sums, ids, threads, Sums::add_up));
    Ok(sums.into_iter().map(|it| (PyArray2::from_owned_array(py, it.of_rows), it.largest)).collect())
}

struct Sums<'a> {
    of_bags: ArrayView2<'a, f32>,
    indices: &'a [i64],
    lengths: Option<&'a [i64]>,
    weights: Option<&'a [f32]>,
    of_rows: Array2<f32>,
    largest: f32,
}

impl<'a> Sums<'a> {
    fn new((rows, of_bags, indices, lengths, weights): &'a ToSum<'_>) -> PyResult<Self> {
        let (of_bags, indices) = (of_bags.as_array(), indices.as_slice()?);
        let lengths = lengths.as_ref().map(|it| it.as_slice()).transpose()?;
        let weights = weights.as_ref().map(|it| it.as_slice()).transpose()?;
        let (bags, dim) = of_bags.dim();
        let ids = lengths.map_or(bags, |lengths| lengths.iter().sum::<i64>() as usize);
        if ids != indices.len() || lengths.is_some_and(|it| it.len() != bags) {
            return Err(PyValueError::new_err("the gradient does not fit the bags"));
        }
        Ok(Self { of_bags, indices, lengths, weights, of_rows: Array2::zeros((*rows, dim)), largest: 0.0 })
    }

    fn add_up(&mut self) {
        let (bags, dim) = self.of_bags.dim();
        let sums = self.of_rows.as_slice_mut().expect("it was made contiguous");
        let (mut copy, mut next) = (Vec::new(), 0);
        for (bag, gradient) in self.of_bags.rows().into_iter().enumerate() {
            embank_rows::prefetch(
                self.of_bags.row((bag + BAGS_AHEAD).min(bags - 1)).to_slice().unwrap_or(&[]),
            );
            let gradient = gradient.to_slice().unwrap_or_else(|| {
                copy.clear();
                copy.extend(gradient);
                &copy
            });
            let first = next;
            next += self.lengths.map_or(1, |lengths| lengths[bag] as usize);
            for id in first..next {
                let (start, weight) =
                    (self.indices[id] as usize * dim, self.weights.map_or(1.0, |it| it[id]));
                if let Some(sum) = sums.get_mut(start..start + dim) {
                    sum.iter_mut().zip(gradient).for_each(|(sum, term)| *sum += weight * term);
                }
            }
        }
        self.largest = embank_rows::largest_magnitude(sums);
    }
}
