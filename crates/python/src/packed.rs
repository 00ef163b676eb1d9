//! The calls of `embank._packed`, on the ids of many tables at once. No row or gradient is copied on their way.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use embank_client::{Error, Fetch, Values};
use embank_rows::{MAX_GRADIENT, RowId, check_gradients, largest_magnitude};
use numpy::{PyArray1, PyArrayDyn, PyReadonlyArrayDyn};
use pyo3::exceptions::PyValueError;
use pyo3::intern;
use pyo3::prelude::*;

use crate::arrays::{Array, find, show};
use crate::batch::{Batch, check_size};
use crate::errors::detached;
use crate::lookups::Lookup;
use crate::named::{Named, helper};
use crate::pack::Pack;
use crate::spread;
use crate::table::Table;
use crate::unforked::Unforked;
use crate::updates::{Entry, Floats, Updates};

type Any<'py> = Bound<'py, PyAny>;
type Integers<'py> = Bound<'py, PyArray1<i64>>;

/// The native side of some `Tables`, as they are open now.
#[pyclass(frozen, module = "embank._native")]
pub(crate) struct OpenTables {
    tables: Vec<Py<Table>>,
    shared: Unforked<Vec<Arc<embank_client::Table>>>,
    pub dim: usize,
}

#[pymethods]
impl OpenTables {
    #[new]
    fn new(tables: Vec<Py<Table>>) -> PyResult<Self> {
        let shared = tables.iter().map(|table| table.get().0.shared().cloned()).collect::<PyResult<_>>()?;
        let dim = tables
            .first()
            .map(|it| it.get().1.dim)
            .filter(|&dim| tables.iter().all(|it| it.get().1.dim == dim));
        let dim = dim.ok_or_else(|| PyValueError::new_err("a pack needs tables of one width"))?;
        Ok(Self { tables, shared: Unforked::new(shared), dim })
    }

    /// An array of so many floats, from which the cache takes gradients without a copy.
    fn buffer<'py>(&self, py: Python<'py>, floats: usize) -> PyResult<Bound<'py, PyArrayDyn<f32>>> {
        let table = self.first()?;
        show(py, detached(py, || table.buffer(floats))?.into(), &[floats])
    }
}

impl OpenTables {
    pub fn first(&self) -> PyResult<&embank_client::Table> {
        Ok(&self.shared.get()?[0])
    }
}

/// The ids of one call of some `tables`.
#[pyclass(frozen, weakref, module = "embank._native")]
pub(crate) struct Packed {
    #[pyo3(get)]
    tables: Py<PyAny>,
    pub pack: Unforked<Pack>,
}

#[pymethods]
impl Packed {
    /// One that has the rows of an `embank.Batch` for each table, and no ids to pool. Its gradients count as computed
    /// from the lookup of the pack that it is `dated_as`.
    #[staticmethod]
    #[pyo3(signature = (tables, batches, dated_as = None))]
    fn of(tables: &Any<'_>, batches: Vec<Any<'_>>, dated_as: Option<&Self>) -> PyResult<Self> {
        let native =
            |it: &Any<'_>| Ok(it.getattr(intern!(it.py(), "_native"))?.cast::<Batch>()?.get().0.clone());
        let pack = Pack::of(batches.iter().map(native).collect::<PyResult<_>>()?);
        if let Some(other) = dated_as {
            pack.date_as(&[other.pack.get()?]);
        }
        Self::new(tables, pack)
    }

    /// When its rows were looked up, unless they were only read.
    #[getter]
    fn date(&self) -> PyResult<Option<i64>> {
        Ok(self.pack.get()?.looked_up().map(|it| it.0))
    }

    /// How many seconds ago the shards last vouched for all the rows of the fetch that it was last in.
    #[getter]
    fn age(&self) -> PyResult<f64> {
        Ok(embank_client::stamp_now().0.saturating_sub(self.pack.get()?.as_of.load(Relaxed)) as f64 / 1e9)
    }

    /// Has its gradients count as no younger than a lookup of this `date`, by default one that returns now.
    #[pyo3(signature = (date = None))]
    fn backdate(&self, date: Option<i64>) -> PyResult<()> {
        let (pack, date) =
            (self.pack.get()?, date.map_or_else(embank_client::stamp_now, embank_client::Stamp));
        pack.set_looked_up(Some(pack.looked_up().map_or(date, |known| known.min(date))));
        Ok(())
    }

    /// Whether it was made from these.
    #[pyo3(signature = (ids, ends = None))]
    fn matches(&self, ids: &Any<'_>, ends: Option<&Any<'_>>) -> PyResult<bool> {
        let pack = self.pack.get()?;
        let own: &[i64] = zerocopy::transmute_ref!(&pack.ids[..]);
        let are_same = match Array::<i64>::exactly(ids) {
            Some(ids) => ids.get() == own,
            None => flat(ids)? == pack.ids,
        };
        Ok(are_same && read_ends(ends, own.len())? == pack.ends)
    }

    /// How many ids it has.
    #[getter]
    fn ids(&self) -> PyResult<usize> {
        Ok(self.pack.get()?.ids.len())
    }

    /// How many distinct rows it has.
    fn __len__(&self, py: Python<'_>) -> PyResult<usize> {
        Ok(self.deduplicated(py)?.distinct().rows)
    }

    fn __bool__(&self) -> bool {
        true
    }

    /// For each id its row, and for padding the number of rows.
    fn indices<'py>(&self, py: Python<'py>) -> PyResult<Integers<'py>> {
        Ok(integers(py, &self.deduplicated(py)?.distinct().indices))
    }

    /// How many rows each table has.
    fn sizes<'py>(&self, py: Python<'py>) -> PyResult<Integers<'py>> {
        let batches = &self.deduplicated(py)?.distinct().batches;
        Ok(PyArray1::from_iter(py, batches.iter().map(|it| it.distinct().len() as i64)))
    }

    /// An `embank.Batch` for each table.
    fn batches<'py>(&self, py: Python<'py>) -> PyResult<Vec<Any<'py>>> {
        let of = helper(py, "Batch")?.getattr("_of")?;
        let batches = self.deduplicated(py)?.distinct().batches.iter();
        batches.map(|it| of.call1((Batch(it.clone()), (it.inverse().len(),)))).collect()
    }
}

impl Packed {
    fn new(tables: &Any<'_>, pack: Pack) -> PyResult<Self> {
        if tables.getattr(intern!(tables.py(), "tables"))?.len()? != pack.ends.len() {
            return Err(PyValueError::new_err("a pack needs the ids of each of its tables"));
        }
        Ok(Self { tables: tables.clone().unbind(), pack: Unforked::new(pack) })
    }

    pub fn open_tables(&self, py: Python<'_>) -> PyResult<Py<OpenTables>> {
        Ok(self.tables.bind(py).call_method0(intern!(py, "_open"))?.cast_into::<OpenTables>()?.unbind())
    }

    pub fn deduplicated(&self, py: Python<'_>) -> PyResult<&Pack> {
        let pack = self.pack.get()?;
        if !pack.is_deduplicated() {
            py.detach(|| pack.distinct());
        }
        Ok(pack)
    }
}

/// Copies the ids for each of some `Tables`, given where each table's end and which stands for padding.
#[pyfunction]
pub(crate) fn pack(wanted: Vec<(Any<'_>, Any<'_>, Option<Any<'_>>, Option<i128>)>) -> PyResult<Vec<Packed>> {
    let packed = wanted.iter().map(|(tables, ids, ends, padding)| {
        let ids = flat(ids)?;
        check_size(&ids).map_err(|why| PyValueError::new_err(why.to_string()))?;
        let ends = read_ends(ends.as_ref(), ids.len())?;
        if !ends.is_sorted() || ends.last() != Some(&ids.len()) {
            return Err(PyValueError::new_err("the tables' ends must rise to the number of ids"));
        }
        Packed::new(tables, Pack::new(ids, ends, padding.map(|id| RowId(id as u64))))
    });
    packed.collect()
}

/// One pack for these `tables`, which are those of `all` in their order. Each of those is a part of it, and shares its date.
#[pyfunction]
pub(crate) fn join(tables: &Any<'_>, all: Vec<Py<Packed>>) -> PyResult<Packed> {
    let parts = all.iter().map(|it| it.get().pack.shared().cloned()).collect::<PyResult<Vec<_>>>()?;
    if parts.iter().any(|it| it.parts().count() > 1) {
        return Err(PyValueError::new_err("a joined pack cannot be a part of another"));
    }
    Packed::new(tables, Pack::joined(parts))
}

/// One pack with the rows of all these, which are of the same tables, and the places of each one's rows in it.
#[pyfunction]
pub(crate) fn merge<'py>(py: Python<'py>, all: Vec<Py<Packed>>) -> PyResult<(Packed, Vec<Integers<'py>>)> {
    let packs = all.iter().map(|it| it.get().pack.get()).collect::<PyResult<Vec<_>>>()?;
    let (merged, places) = detached(py, || Pack::merge(&packs))?;
    Ok((
        Packed::new(all[0].get().tables.bind(py), merged)?,
        places.iter().map(|it| integers(py, it)).collect(),
    ))
}

type Stacked<'py> = (Bound<'py, PyArray1<i32>>, Vec<usize>, bool);

/// For one matrix of all these packs' rows: each id's row, and for padding the matrix's height. Also how many rows each
/// of their parts has, and whether any id is padding.
#[pyfunction]
pub(crate) fn stack_indices(py: Python<'_>, all: Vec<Py<Packed>>) -> PyResult<Stacked<'_>> {
    let all = all.iter().map(|it| it.get().deduplicated(py)).collect::<PyResult<Vec<_>>>()?;
    let packs = Vec::from_iter(all.iter().flat_map(|it| it.parts()).map(Pack::distinct));
    let sizes = Vec::from_iter(packs.iter().map(|it| it.rows));
    let ids = packs.iter().map(|it| it.indices.len()).sum::<usize>();
    let height = i32::try_from(sizes.iter().sum::<usize>()).ok().filter(|_| ids < i32::MAX as usize);
    let height =
        height.ok_or_else(|| PyValueError::new_err("a GPU takes under 2**31 ids of one width at a time"))?;
    let (mut indices, mut first) = (Vec::with_capacity(ids), 0);
    for pack in packs {
        let rows = pack.rows as i32;
        indices.extend(
            pack.indices.iter().map(|&it| if it as i32 == rows { height } else { first + it as i32 }),
        );
        first += rows;
    }
    let may_have_padding = all.iter().flat_map(|it| it.parts()).any(Pack::has_padding);
    let has_padding = may_have_padding && indices.contains(&height);
    Ok((PyArray1::from_vec(py, indices), sizes, has_padding))
}

type Added<'py> = (Vec<(Packed, Bound<'py, PyArrayDyn<f32>>)>, Bound<'py, PyArray1<f32>>);

/// For each list of packs of the same tables with their gradients, the [`merge`] and the sum, in a buffer that the cache
/// can read. Also the largest magnitude in each sum, or NaN.
#[pyfunction]
pub(crate) fn add_up<'py>(
    py: Python<'py>,
    given: Vec<Vec<(Py<Packed>, Any<'py>)>>,
    threads: usize,
) -> PyResult<Added<'py>> {
    let mut work = Vec::new();
    for terms in &given {
        let open = terms
            .first()
            .ok_or_else(|| PyValueError::new_err("a sum needs a term"))?
            .0
            .get()
            .open_tables(py)?;
        let packs = terms.iter().map(|it| it.0.get().deduplicated(py)).collect::<PyResult<Vec<_>>>()?;
        let arrays = terms.iter().map(|it| Array::<f32>::contiguous(&it.1)).collect::<PyResult<Vec<_>>>()?;
        if packs
            .iter()
            .zip(&arrays)
            .any(|(pack, array)| array.span() != pack.distinct().rows * open.get().dim)
        {
            return Err(PyValueError::new_err("the gradients do not fit their pack"));
        }
        work.push((open.get().shared.get()?[0].clone(), packs, arrays, None));
    }
    let rows = work.iter().flat_map(|it| &it.1).map(|it| it.distinct().rows).sum();
    let sums = detached(py, || {
        spread::for_each(&mut work, rows, threads, |(table, packs, arrays, sum)| {
            *sum = Some(Pack::merge(packs).and_then(|(merged, places)| {
                let dim = table.description().spec.dim;
                let mut sum = table.buffer(merged.distinct().rows * dim)?;
                sum.fill(-0.0);
                for (array, places) in arrays.iter().zip(places) {
                    for (term, row) in array.get().chunks_exact(dim).zip(places) {
                        embank_rows::accumulate(&mut sum[row as usize * dim..][..dim], term, 1.0);
                    }
                }
                Ok((merged, dim, largest_magnitude(&sum), sum))
            }));
        });
        work.into_iter().flat_map(|it| it.3).collect::<Result<Vec<_>, _>>()
    })?;
    let largest = PyArray1::from_iter(py, sums.iter().map(|it| it.2));
    let added = sums.into_iter().zip(&given).map(|((merged, dim, _, sum), terms)| {
        let sum = show(py, sum.into(), &[merged.distinct().rows, dim])?;
        Ok((Packed::new(terms[0].0.get().tables.bind(py), merged)?, sum))
    });
    Ok((added.collect::<PyResult<_>>()?, largest))
}

/// Has the client's own thread remove the duplicates and announce the batches.
#[pyfunction]
pub(crate) fn announce(py: Python<'_>, all: Vec<Py<Packed>>, steps_ahead: u32) -> PyResult<()> {
    let share = |it: &Py<Packed>| {
        Ok((it.get().open_tables(py)?.get().shared.shared()?.clone(), it.get().pack.shared()?.clone()))
    };
    let shared = all.iter().map(share).collect::<PyResult<Vec<_>>>()?;
    let Some(first) = shared.first().map(|it| it.0[0].clone()) else { return Ok(()) };
    let prepare = move || {
        let pairs = shared.iter().flat_map(|(tables, pack)| tables.iter().zip(&pack.distinct().batches));
        pairs.map(|(table, batch)| (table.clone(), batch.clone())).collect()
    };
    detached(py, || embank_client::prefetch_later(&first, steps_ahead, prepare))
}

/// Each pack's rows as one matrix.
#[pyfunction]
pub(crate) fn fetch_packed<'py>(
    py: Python<'py>,
    all: Vec<Py<Packed>>,
    is_read: bool,
    threads: usize,
) -> PyResult<Vec<Bound<'py, PyArrayDyn<f32>>>> {
    let open = all.iter().map(|it| it.get().open_tables(py)).collect::<PyResult<Vec<_>>>()?;
    let work = all
        .iter()
        .zip(&open)
        .map(|(it, open)| Ok((it.get().pack.get()?, open.get().shared.get()?, open.get().dim)));
    let work = work.collect::<PyResult<Vec<_>>>()?;
    let found = detached(py, || {
        let mut left =
            Vec::from_iter(work.iter().flat_map(|it| it.0.parts()).filter(|it| !it.is_deduplicated()));
        let ids = left.iter().map(|it| it.ids.len()).sum();
        spread::for_each(&mut left, ids, threads, |it| _ = it.distinct());
        let pairs = work
            .iter()
            .flat_map(|(pack, tables, _)| tables.iter().map(Arc::as_ref).zip(&pack.distinct().batches));
        let fetch = if is_read { Fetch::Read } else { Fetch::Lookup };
        let asked = embank_client::stamp_now();
        let rows = embank_client::fetch_many(fetch, &Vec::from_iter(pairs), false)?;
        let as_of = rows.iter().map(|it| it.as_of).fold(asked, Ord::min);
        let mut rows = rows.into_iter().peekable();
        let found = work.iter().map(|(pack, tables, _)| {
            pack.as_of.store(as_of.0, Relaxed);
            let mut values = Vec::with_capacity(tables.len());
            for part in pack.parts() {
                part.set_looked_up(rows.peek().and_then(|it| it.looked_up));
                values.extend(rows.by_ref().take(part.ends.len()).map(|it| it.values));
            }
            joined(&tables[0], values.into_iter())
        });
        found.collect::<Result<Vec<_>, _>>()
    })?;
    for (pack, tables, _) in work.iter().filter(|_| !is_read) {
        let mut ids = tables.iter().map(|table| table.description().id);
        for part in pack.parts() {
            let ids = ids.by_ref().take(part.ends.len()).collect();
            *part.lookups() = Vec::from_iter(part.looked_up().map(|date| Lookup::new(py, date, ids)));
        }
    }
    found
        .into_iter()
        .zip(work)
        .map(|(values, (pack, _, dim))| show(py, values, &[pack.distinct().rows, dim]))
        .collect()
}

/// Updates from packs, their rows' gradients, and a rate for all their tables or for each. A table without rows has
/// none. The gradients count `scale` times, and `largest` is the greatest of their magnitudes, if that is known.
#[pyfunction]
pub(crate) fn packed_updates(
    py: Python<'_>,
    given: Vec<(Py<Packed>, Any<'_>, Any<'_>)>,
    scale: f32,
    largest: Option<f32>,
) -> PyResult<Updates> {
    let mut entries = Vec::new();
    for (packed, values, rates) in &given {
        let (open, pack) = (packed.get().open_tables(py)?, packed.get().deduplicated(py)?);
        let (distinct, looked_up) = (pack.distinct(), pack.looked_up());
        pack.parts().for_each(|part| part.lookups().iter().for_each(|it| it.note_step()));
        let (OpenTables { tables, dim, .. }, array) =
            (open.get(), Arc::new(Array::<f32>::contiguous(values)?));
        let rates = match Array::<f32>::exactly(rates) {
            Some(rates) => rates.get().to_vec(),
            None => rates
                .extract()
                .map(|rate| vec![rate; tables.len()])
                .or_else(|_| rates.extract::<Vec<f32>>())?,
        };
        if array.span() != distinct.rows * dim || rates.len() != tables.len() {
            return Err(PyValueError::new_err("the gradients or the rates do not fit their pack"));
        }
        let (in_place, mut end) = (find(array.get()), 0);
        if in_place.is_some() {
            let largest = scale * largest.unwrap_or_else(|| py.detach(|| largest_magnitude(array.get())));
            if largest.is_nan() || largest > MAX_GRADIENT {
                detached(py, || Ok(check_gradients(&[largest])?))?;
            }
        }
        for ((table, batch), lr) in tables.iter().zip(&distinct.batches).zip(rates) {
            let start = end;
            end += batch.distinct().len() * dim;
            let floats = match &in_place {
                _ if start == end => continue,
                Some(Values(buffer, all)) => {
                    Floats::InPlace(Values(buffer.clone(), all.start + start..all.start + end))
                }
                None => Floats::Given(array.clone(), start..end),
            };
            let named = Named { table: table.clone_ref(py), batch: batch.clone(), shape: None };
            entries.push(Entry { named, floats, lr, scale, looked_up });
        }
    }
    Ok(Updates(Unforked::new(entries)))
}

/// All these floats as one stretch. They are copied only if they are not one already.
fn joined(table: &embank_client::Table, parts: impl Iterator<Item = Values>) -> Result<Values, Error> {
    let parts = Vec::from_iter(parts.filter(|it| !it.1.is_empty()));
    let follows = |a: &Values, b: &Values| Arc::ptr_eq(&a.0, &b.0) && a.1.end == b.1.start;
    if let (Some(first), Some(last), true) = (parts.first(), parts.last(), parts.is_sorted_by(follows)) {
        return Ok(Values(first.0.clone(), first.1.start..last.1.end));
    }
    let (mut buffer, mut start) = (table.buffer(parts.iter().map(|it| it.1.len()).sum())?, 0);
    for part in parts.iter().map(Values::get) {
        buffer[start..][..part.len()].copy_from_slice(part);
        start += part.len();
    }
    Ok(buffer.into())
}

/// An array of 64-bit ids with any strides, row by row.
fn flat(ids: &Any<'_>) -> PyResult<Vec<RowId>> {
    if let Some(array) = Array::<i64>::exactly(ids) {
        return Ok(array.get().iter().map(|&id| RowId(id as u64)).collect());
    }
    if let Some(column) = Array::<i64>::column(ids) {
        return Ok(column.get().iter().step_by(column.stride).map(|&id| RowId(id as u64)).collect());
    }
    let Ok(array) = ids.extract::<PyReadonlyArrayDyn<'_, i64>>() else {
        return Ok(Array::<u64>::contiguous(ids)?.get().iter().map(|&id| RowId(id)).collect());
    };
    let mut flat = Vec::with_capacity(array.as_array().len());
    for row in array.as_array().rows() {
        flat.extend((0..row.len()).map(|i| RowId(row[i] as u64)));
    }
    Ok(flat)
}

fn read_ends(ends: Option<&Any<'_>>, ids: usize) -> PyResult<Vec<usize>> {
    let Some(ends) = ends else { return Ok(vec![ids]) };
    Ok(Array::<i64>::contiguous(ends)?.get().iter().map(|&end| end as usize).collect())
}

fn integers<'py>(py: Python<'py>, narrow: &[u32]) -> Integers<'py> {
    PyArray1::from_vec(py, narrow.iter().map(|&it| it.into()).collect())
}
