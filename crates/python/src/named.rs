//! The tables and ids that a caller of the plain API names, and the calls for their rows.
//!
//! A call may name hundreds of tables, so Python does nothing for each. Only what is not a plain array goes back to it.

use std::sync::Arc;

use embank_client::{Error, Fetch, Rows};
use embank_rows::{RowId, Version};
use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::PyTuple;

use crate::arrays::Array;
use crate::batch::{Batch, check_size};
use crate::errors::detached;
use crate::table::Table;

/// A table, and some of its rows.
pub(crate) struct Named {
    pub table: Py<Table>,
    pub batch: Arc<embank_rows::Batch>,
    /// The shape of the ids, if the caller's arrays have a vector for each id and not for each distinct one.
    pub shape: Option<Vec<usize>>,
}

enum Ids {
    Signed(Array<i64>),
    Unsigned(Array<u64>),
    Distinct(Arc<embank_rows::Batch>),
}

impl Named {
    /// From rows that begin with an `embank.Table` and its ids.
    pub fn all<'py, const N: usize>(py: Python<'py>, rows: &[[Bound<'py, PyAny>; N]]) -> PyResult<Vec<Self>> {
        let ids = rows.iter().map(|row| Ids::new(&row[1])).collect::<PyResult<Vec<_>>>()?;
        let batches = match ids.iter().all(|it| matches!(it, Ids::Distinct(_))) {
            true => Vec::from_iter(ids.iter().flat_map(Ids::batch)),
            false => detached(py, || ids.iter().map(Ids::batch).collect::<Result<_, _>>())?,
        };
        let named = rows.iter().zip(ids).zip(batches).map(|((row, ids), batch)| {
            let shape = match ids {
                Ids::Signed(Array { shape, .. }) | Ids::Unsigned(Array { shape, .. }) => Some(shape),
                Ids::Distinct(_) => None,
            };
            Ok(Self { table: opened(&row[0])?, batch, shape })
        });
        named.collect()
    }

    pub fn dim(&self) -> usize {
        self.table.get().1.dim
    }

    /// The shape of its rows or gradients.
    pub fn shape_of_floats(&self) -> Vec<usize> {
        [self.shape.as_deref().unwrap_or(&[self.batch.distinct().len()]), &[self.dim()]].concat()
    }

    /// Whether the caller's arrays have some row more than once.
    pub fn has_duplicates(&self) -> bool {
        self.shape.is_some() && self.batch.distinct().len() < self.batch.inverse().len()
    }

    fn expand<T: Copy>(&self, per_row: &[T], width: usize, out: &mut [T]) {
        if self.has_duplicates() {
            self.batch.expand(per_row, width, out)
        } else {
            out.copy_from_slice(per_row)
        }
    }
}

impl Ids {
    fn new(ids: &Bound<'_, PyAny>) -> PyResult<Self> {
        static BATCH: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
        let py = ids.py();
        if let Some(array) =
            Array::exactly(ids).map(Self::Signed).or_else(|| Array::exactly(ids).map(Self::Unsigned))
        {
            Ok(array)
        } else if ids.is_instance(BATCH.import(py, "embank._batch", "Batch")?)? {
            Ok(Self::Distinct(ids.getattr(intern!(py, "_native"))?.cast::<Batch>()?.get().0.clone()))
        } else {
            Array::contiguous(&helper(py, "as_ids")?.call1((ids,))?).map(Self::Unsigned)
        }
    }

    fn batch(&self) -> Result<Arc<embank_rows::Batch>, Error> {
        let ids: &[RowId] = match self {
            Self::Signed(ids) => zerocopy::transmute_ref!(ids.get()),
            Self::Unsigned(ids) => zerocopy::transmute_ref!(ids.get()),
            Self::Distinct(batch) => return Ok(batch.clone()),
        };
        check_size(ids).map(|()| embank_rows::Batch::new(ids).into())
    }
}

/// A function of `embank._batch`.
pub(crate) fn helper<'py>(py: Python<'py>, name: &str) -> PyResult<Bound<'py, PyAny>> {
    static MODULE: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    MODULE.import(py, "embank", "_batch")?.getattr(name)
}

/// The native side of an `embank.Table`.
pub(crate) fn opened(table: &Bound<'_, PyAny>) -> PyResult<Py<Table>> {
    let py = table.py();
    let known = table.getattr(intern!(py, "_opened"))?;
    let opened = if known.is_none() { table.call_method0(intern!(py, "_open"))? } else { known };
    Ok(opened.cast_into::<Table>()?.unbind())
}

/// The items of each of these `rows`, which must have `N`.
pub(crate) fn unpack<'py, const N: usize>(rows: &Bound<'py, PyAny>) -> PyResult<Vec<[Bound<'py, PyAny>; N]>> {
    let unpack = |row: PyResult<Bound<'py, PyAny>>| {
        let items = row?.try_iter()?.take(N + 1).collect::<PyResult<Vec<_>>>()?;
        items.try_into().map_err(|_| PyValueError::new_err(format!("each entry must have {N} items")))
    };
    rows.try_iter()?.map(unpack).collect()
}

#[pyfunction]
pub(crate) fn prefetch(py: Python<'_>, wanted: &Bound<'_, PyAny>, steps_ahead: u32) -> PyResult<()> {
    let named = Named::all(py, &unpack::<2>(wanted)?)?;
    let pairs = pairs(&named)?;
    detached(py, || embank_client::prefetch_many(&pairs, steps_ahead))
}

type Fetched = (Vec<Py<PyAny>>, Vec<Py<PyAny>>);

/// The values of each pair of a table and ids, in any array of `out`, and their `versions` if those are wanted.
#[pyfunction]
pub(crate) fn fetch(
    py: Python<'_>,
    wanted: &Bound<'_, PyAny>,
    out: Option<Vec<Option<Bound<'_, PyAny>>>>,
    is_read: bool,
    versions: bool,
) -> PyResult<Fetched> {
    let named = Named::all(py, &unpack::<2>(wanted)?)?;
    if out.as_ref().is_some_and(|out| out.len() != named.len()) {
        return Err(PyValueError::new_err("out must have an entry for each table"));
    }
    let (mut all_values, mut all_versions) = (Vec::new(), Vec::new());
    for (i, shape) in named.iter().map(Named::shape_of_floats).enumerate() {
        all_values.push(match out.as_ref().and_then(|out| out[i].as_ref()) {
            Some(out) => {
                let checked = helper(py, "checked_out")?.call1((out, PyTuple::new(py, &shape)?))?;
                Array::<f32>::exactly(&checked)
                    .ok_or_else(|| PyTypeError::new_err("out must be a plain array"))?
            }
            None => Array::uninitialised(py, &shape),
        });
        if versions {
            all_versions.push(Array::<u64>::uninitialised(py, &shape[..shape.len() - 1]));
        }
    }
    let pairs = pairs(&named)?;
    detached(py, || {
        let found =
            embank_client::fetch_many(if is_read { Fetch::Read } else { Fetch::Lookup }, &pairs, versions)?;
        for (i, (named, Rows { values, versions, .. })) in named.iter().zip(&found).enumerate() {
            named.expand(values.get(), named.dim(), all_values[i].get_mut());
            if let Some(out) = all_versions.get_mut(i) {
                named.expand::<Version>(versions, 1, zerocopy::transmute_mut!(out.get_mut()));
            }
        }
        Ok(())
    })?;
    Ok((
        all_values.into_iter().map(Array::into_object).collect(),
        all_versions.into_iter().map(Array::into_object).collect(),
    ))
}

fn pairs(named: &[Named]) -> PyResult<Vec<(&embank_client::Table, &Arc<embank_rows::Batch>)>> {
    named.iter().map(|it| Ok((it.table.get().0.get()?, &it.batch))).collect()
}
