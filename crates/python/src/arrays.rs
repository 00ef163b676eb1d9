//! NumPy's arrays as slices, and the cache's buffers as NumPy's arrays.
//!
//! The `numpy` crate compares each array that it borrows with all others of the same base, so a call on the rows of one
//! matrix for each of 800 tables would take quadratic time. This module borrows without that.
//!
//! # Why it is sound
//!
//! An [`Array`] keeps its NumPy array alive, and knows that its items are aligned and within bounds. They are plain
//! numbers, for which any bits are valid. Python's other threads can write to them at any time, whether they are borrowed
//! or not, so an index that comes from one is checked after it is read.

#![allow(unsafe_code)]

use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use embank_client::{Arena, Values};
use numpy::ndarray::ArrayViewD;
use numpy::{Element, PyArrayDyn, PyArrayMethods, PyUntypedArray, PyUntypedArrayMethods};
use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::prelude::*;

use crate::unforked::Unforked;

/// An array of `T` in which each row is contiguous. A row is what its last axis holds.
pub(crate) struct Array<T> {
    owner: Py<PyAny>,
    start: usize,
    pub shape: Vec<usize>,
    /// From one row to the next, in items.
    pub stride: usize,
    items: PhantomData<T>,
}

impl<T: Element + Copy> Array<T> {
    /// `any` as it is, if it is a C-contiguous array of `T`.
    pub fn exactly(any: &Bound<'_, PyAny>) -> Option<Self> {
        let array = any.cast::<PyArrayDyn<T>>().ok().filter(|it| it.is_c_contiguous())?;
        Self::with_stride(array, array.shape().last().copied().unwrap_or(1))
    }

    /// An array of `T`, or a contiguous copy of it.
    pub fn contiguous(any: &Bound<'_, PyAny>) -> PyResult<Self> {
        let copy = || Self::exactly(&any.cast::<PyUntypedArray>().ok()?.call_method1("copy", ("C",)).ok()?);
        let wanted = || T::get_dtype(any.py());
        Self::exactly(any)
            .or_else(copy)
            .ok_or_else(|| PyTypeError::new_err(format!("an array of {} is needed", wanted())))
    }

    /// `any` as it is, if it is a matrix of `T` with contiguous rows.
    pub fn matrix(any: &Bound<'_, PyAny>) -> Option<Self> {
        let array = any.cast::<PyArrayDyn<T>>().ok()?;
        let (&[_, columns], &[down, across]) = (array.shape(), array.strides()) else { return None };
        let (down, item) = (usize::try_from(down).ok()?, size_of::<T>());
        let has_rows = down % item == 0 && (columns <= 1 || across == item as isize);
        Self::exactly(any).or_else(|| Self::with_stride(array, down / item).filter(|_| has_rows))
    }

    /// `any` as a matrix of one column, if it is a vector of `T` that runs forward, as a column of a batch does.
    pub fn column(any: &Bound<'_, PyAny>) -> Option<Self> {
        let array = any.cast::<PyArrayDyn<T>>().ok()?;
        let (&[rows], &[down]) = (array.shape(), array.strides()) else { return None };
        let down = usize::try_from(down).ok().filter(|&it| it > 0 && it % size_of::<T>() == 0)?;
        Some(Self { shape: vec![rows, 1], ..Self::with_stride(array, down / size_of::<T>())? })
    }

    /// A new array, all of which must be written before Python sees it.
    pub fn uninitialised(py: Python<'_>, shape: &[usize]) -> Self {
        // SAFETY: its items are plain numbers.
        let array = unsafe { PyArrayDyn::<T>::new(py, shape, false) };
        Self::exactly(&array).expect("it is new")
    }

    fn with_stride(array: &Bound<'_, PyArrayDyn<T>>, stride: usize) -> Option<Self> {
        let (start, shape) = (array.data(), array.shape().to_vec());
        let (owner, items) = (array.clone().into_any().unbind(), PhantomData);
        (start.is_aligned() || array.is_empty()).then(|| Self {
            owner,
            start: start.expose_provenance(),
            shape,
            stride,
            items,
        })
    }

    /// From its first item to its last, with whatever lies between its rows.
    pub fn get(&self) -> &[T] {
        // SAFETY: see the top of this file.
        unsafe { std::slice::from_raw_parts(self.pointer(), self.span()) }
    }

    /// So many items from `start` on, of an array that can be written.
    ///
    /// # Safety
    /// This module's callers must have no other slice of those.
    #[allow(clippy::mut_from_ref)]
    #[inline(always)]
    pub unsafe fn part_mut(&self, span: usize, start: usize, len: usize) -> &mut [T] {
        debug_assert_eq!(span, self.span());
        assert!(start + len <= span);
        // SAFETY: see the top of this file.
        unsafe { std::slice::from_raw_parts_mut(self.pointer().add(start), len) }
    }

    /// [`Self::get`], for an array that can be written.
    pub fn get_mut(&mut self) -> &mut [T] {
        // SAFETY: see the top of this file.
        unsafe { std::slice::from_raw_parts_mut(self.pointer(), self.span()) }
    }

    /// The length of [`Self::get`].
    pub fn span(&self) -> usize {
        let (&width, rows) = self.shape.split_last().unwrap_or((&1, &[]));
        let rows = rows.iter().product::<usize>();
        if rows == 0 || width == 0 { 0 } else { (rows - 1) * self.stride + width }
    }

    #[inline(always)]
    fn pointer(&self) -> *mut T {
        let start = std::ptr::with_exposed_provenance_mut::<T>(self.start);
        if start.is_aligned() && !start.is_null() { start } else { std::ptr::dangling_mut() }
    }

    pub fn check_writable(self, py: Python<'_>) -> PyResult<Self> {
        let flags = self.owner.bind(py).getattr(pyo3::intern!(py, "flags"))?;
        match flags.getattr(pyo3::intern!(py, "writeable"))?.is_truthy()? {
            true => Ok(self),
            false => Err(PyValueError::new_err("the output cannot be written")),
        }
    }

    pub fn into_object(self) -> Py<PyAny> {
        self.owner
    }
}

/// The floats that Python has arrays of, by their address and a number. PyTorch gives back only the address.
static SHOWN: Mutex<BTreeMap<(usize, u64), Values>> = Mutex::new(BTreeMap::new());

/// The base of an array that lies in a buffer. The buffer is used again only once this has gone.
#[pyclass(frozen, module = "embank._native")]
struct Shown {
    _entry: Unforked<Entry>,
}

struct Entry((usize, u64));

impl Drop for Entry {
    fn drop(&mut self) {
        drop(SHOWN.lock().expect("it is held for no other code").remove(&self.0));
    }
}

/// An array of this `shape` that shares the memory of `values`.
pub(crate) fn show<'py>(
    py: Python<'py>,
    values: Values,
    shape: &[usize],
) -> PyResult<Bound<'py, PyArrayDyn<f32>>> {
    static SERIAL: AtomicU64 = AtomicU64::new(0);
    assert_eq!(values.get().len(), shape.iter().product::<usize>());
    if values.1.is_empty() {
        return Ok(PyArrayDyn::zeros(py, shape, false));
    }
    let start = values.0.as_raw().wrapping_add(values.1.start);
    let key = (start.addr(), SERIAL.fetch_add(1, Relaxed));
    SHOWN.lock().expect("it is held for no other code").insert(key, values);
    let base = Bound::new(py, Shown { _entry: Unforked::new(Entry(key)) })?;
    // SAFETY: so many floats lie there for as long as the base keeps them among those that are shown.
    Ok(unsafe { PyArrayDyn::borrow_from_array(&ArrayViewD::from_shape_ptr(shape, start), base.into_any()) })
}

/// The same `floats`, if they lie in an array that [`show`] has made.
pub(crate) fn find(floats: &[f32]) -> Option<Values> {
    let (address, shown) = (floats.as_ptr().addr(), SHOWN.lock().expect("it is held for no other code"));
    let (&(first, _), Values(buffer, range)) = shown.range(..=(address, u64::MAX)).next_back()?;
    let start = range.start + (address - first) / size_of::<f32>();
    (start + floats.len() <= range.end).then(|| Values(buffer.clone(), start..start + floats.len()))
}

/// The same rows in as few matrices as need no copy: neighbours in one buffer become one. All must have `dim` columns.
#[pyfunction]
pub(crate) fn adjoin<'py>(matrices: Vec<Bound<'py, PyAny>>, dim: usize) -> PyResult<Vec<Bound<'py, PyAny>>> {
    let mut runs = Vec::<(Bound<'py, PyAny>, Option<Values>)>::new();
    for matrix in matrices {
        let array =
            Array::<f32>::exactly(&matrix).filter(|it| matches!(it.shape[..], [_, width] if width == dim));
        let array = array.ok_or_else(|| PyValueError::new_err("rows must be matrices of one width"))?;
        match (runs.last_mut().and_then(|it| it.1.as_mut()), find(array.get())) {
            _ if array.span() == 0 => {}
            (Some(run), Some(next)) if Arc::ptr_eq(&run.0, &next.0) && run.1.end == next.1.start => {
                run.1.end = next.1.end;
            }
            (_, values) => runs.push((matrix, values)),
        }
    }
    let as_matrix = |(first, values): (Bound<'py, PyAny>, Option<Values>)| match values {
        Some(values) => {
            let rows = values.1.len() / dim;
            Ok(show(first.py(), values, &[rows, dim])?.into_any())
        }
        None => Ok(first),
    };
    runs.into_iter().map(as_matrix).collect()
}

/// Whole pages that later arrays will lie in too. They stay mapped for as long as this lives.
#[pyclass(frozen, module = "embank._native")]
pub(crate) struct Slot {
    #[pyo3(get)]
    address: usize,
    #[pyo3(get)]
    bytes: usize,
    _arena: Unforked<Arc<Arena>>,
}

/// The slot that an array of rows or gradients lies in, unless it is too small to be pinned, or its pages may go.
#[pyfunction]
pub(crate) fn slot_of(array: &Bound<'_, PyAny>) -> Option<Slot> {
    let (arena, pages) = find(Array::<f32>::exactly(array)?.get())?.0.pages()?;
    Some(Slot { address: pages.start, bytes: pages.len(), _arena: Unforked::new(arena) })
}
