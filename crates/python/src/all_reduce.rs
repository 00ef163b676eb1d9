//! A job's all-reduce that is written in Python.

use std::sync::Mutex;

use embank_client::OwningAllReduce;
use numpy::PyArray1;
use numpy::ndarray::ArrayViewMut1;

use pyo3::prelude::*;

use crate::errors::interrupt_with;

/// Owns the floats of the array that Python's all-reduce is given, so that it may keep the array.
#[pyclass(frozen, module = "embank._native")]
struct SumBuffer(Mutex<Vec<f32>>);

/// `sum` takes a NumPy array. What it raises comes out of the job's `step` as it is.
pub(crate) fn all_reduce(sum: Py<PyAny>) -> OwningAllReduce {
    Box::new(move |floats| Python::attach(|py| call(sum.bind(py), floats)).map_err(interrupt_with))
}

#[allow(unsafe_code, reason = "two copies of the buffer would cost as much as stepping the hot rows")]
fn call(sum: &Bound<'_, PyAny>, mut floats: Vec<f32>) -> PyResult<Vec<f32>> {
    let (start, len) = (floats.as_mut_ptr(), floats.len());
    let owner = Bound::new(sum.py(), SumBuffer(Mutex::new(floats)))?;
    // SAFETY: the array keeps the `owner` alive, whose floats stay where they are until no array refers to it.
    let array = unsafe {
        PyArray1::borrow_from_array(&ArrayViewMut1::from_shape_ptr(len, start), owner.clone().into_any())
    };
    sum.call1((array,))?;
    // SAFETY: the pointer is that of a live object.
    let is_kept = unsafe { pyo3::ffi::Py_REFCNT(owner.as_ptr()) } > 1;
    let mut floats = owner.get().0.lock().expect("it is held for no other code");
    Ok(if is_kept { floats.clone() } else { std::mem::take(&mut *floats) })
}
