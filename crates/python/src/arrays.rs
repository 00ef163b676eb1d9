//! Arrays for a step's rows, outputs and gradients, whose memory is used again.
//!
//! They take megabytes, and last for one step. From the C library's allocator, their pages went back to the system
//! after each step and were faulted in again in the next.

use std::sync::{Arc, LazyLock};

use embank_client::{Arena, Buffer};
use numpy::PyArrayDyn;
use numpy::ndarray::{ArrayViewMutD, IxDyn};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

/// It is used only under the GIL, so a forked child never finds it locked.
static ARENA: LazyLock<Arc<Arena>> = LazyLock::new(|| Arc::new(Arena::private()));

#[pyclass(module = "embank._native")]
struct Owner(Buffer);

/// Like `numpy.empty(shape, numpy.float32)`.
#[pyfunction]
#[allow(unsafe_code)]
pub(crate) fn empty(py: Python<'_>, shape: Vec<usize>) -> PyResult<Bound<'_, PyArrayDyn<f32>>> {
    let owner = Bound::new(py, Owner(ARENA.take(shape.iter().product())))?;
    let floats = &mut *owner.borrow_mut().0;
    let view = ArrayViewMutD::from_shape(IxDyn(&shape), floats).map_err(|it| PyValueError::new_err(it.to_string()))?;
    // SAFETY: the array keeps its owner alive, whose floats never move and are not otherwise used.
    Ok(unsafe { PyArrayDyn::borrow_from_array(&view, owner.clone().into_any()) })
}
