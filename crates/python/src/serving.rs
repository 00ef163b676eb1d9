//! The reader behind `embank.serving`. Unlike a client it has no thread or socket, so it works after a fork.

use std::collections::BTreeMap;
use std::sync::Arc;

use embank_checkpoint::export::INDEX;
use embank_checkpoint::export::version::Version;
use embank_checkpoint::{Checkpoint, Location, manifest};
use embank_rows::RowId;
use embank_serving::{Export, HeldVersion, Ids, Selection, Table, TablePart, Versions, read_checkpoint};
use embank_wire::{Error, Result};
use numpy::{PyArray1, PyReadonlyArray1};
use pyo3::exceptions::PyMemoryError;
use pyo3::prelude::*;
use pyo3::types::PyByteArray;

use crate::errors::{detached, interrupted};
use crate::fork_gate::{Work, between_forks};

/// How many versions it answers for.
const VERSIONS: usize = 2;

type IdArray<'py> = PyReadonlyArray1<'py, u64>;
/// Ids, their rows one after another, and where the next batch begins.
type Batch<'py> = (Bound<'py, PyArray1<u64>>, Bound<'py, PyArray1<f32>>, Option<usize>);
/// A tensor's name, its type as safetensors calls it, its shape and its bytes.
type Dense<'py> = (String, (String, Vec<u64>, Bound<'py, PyByteArray>));

#[pyclass(frozen, module = "embank._native")]
pub(crate) struct Reader {
    url: String,
    source: Source,
}

enum Source {
    Export(Export),
    Versions(Versions),
    Checkpoint { tables: Vec<Table>, id: u64, created: u64 },
}

#[pymethods]
impl Reader {
    #[new]
    #[expect(clippy::too_many_arguments, reason = "those of the Python class")]
    fn new(
        py: Python<'_>,
        url: &str,
        deltas_url: Option<&str>,
        checkpoint: Option<u64>,
        tables: Option<BTreeMap<String, Option<IdArray<'_>>>>,
        ids: Option<IdArray<'_>>,
        part: (i64, i64),
        pin: Option<u64>,
    ) -> PyResult<Self> {
        let set =
            |ids: IdArray<'_>| -> Ids { Arc::new(ids.as_array().iter().map(|&id| RowId(id)).collect()) };
        let tables = tables.map(|it| it.into_iter().map(|(name, ids)| (name, ids.map(set))).collect());
        let ids = ids.map(set);
        detached(py, || {
            let selection = Selection { tables, ids, part: TablePart::new(part.0, part.1)? };
            let location = Location::open(url)?.interrupted_by(interrupted);
            Ok(Self {
                source: Source::open(&location, deltas_url, checkpoint, selection, pin)?,
                url: location.to_string(),
            })
        })
    }

    /// The name and the width of each.
    fn tables(&self, py: Python<'_>) -> PyResult<Vec<(String, usize)>> {
        self.with_tables(py, None, |tables, _| {
            Ok(tables.iter().map(|it| (it.name().into(), it.dim())).collect())
        })
    }

    fn is_checkpoint(&self) -> bool {
        matches!(self.source, Source::Checkpoint { .. })
    }

    fn is_stale(&self, py: Python<'_>) -> PyResult<bool> {
        self.with_tables(py, None, |_, _| {
            Ok(match &self.source {
                Source::Export(export) => export.is_stale(),
                Source::Versions(versions) => versions.is_stale(),
                Source::Checkpoint { .. } => false,
            })
        })
    }

    fn count(&self, py: Python<'_>) -> PyResult<u64> {
        self.with_tables(py, None, |tables, _| Ok(tables.iter().map(Table::count).sum()))
    }

    /// The URL of the last index or manifest, when that began, and its step.
    fn latest(&self, py: Python<'_>) -> PyResult<(String, f64, Option<u64>)> {
        let path = |name| format!("{}/{name}", self.url.trim_end_matches('/'));
        self.with_tables(py, None, |_, held| {
            Ok(match (&self.source, held.map(|it| &it.version)) {
                (Source::Export(export), _) => {
                    let latest = export.latest();
                    (latest.url, latest.created, None)
                }
                (Source::Checkpoint { id, created, .. }, _) => {
                    (path(manifest::name(*id)), *created as f64, None)
                }
                (Source::Versions(_), version) => version
                    .map(|it| (path(Version::name(it.number)), it.created, it.step))
                    .unwrap_or_default(),
            })
        })
    }

    fn versions(&self, py: Python<'_>) -> Vec<u64> {
        let Source::Versions(versions) = &self.source else { return Vec::new() };
        py.detach(|| {
            between_forks(Work::Lookup, || versions.held().iter().map(|it| it.version.number).collect())
        })
    }

    fn uses(&self, py: Python<'_>, version: u64) -> PyResult<Option<String>> {
        Ok(detached(py, || between_forks(Work::Lookup, || self.held(Some(version))))?.uses.clone())
    }

    fn dense<'py>(&self, py: Python<'py>, version: Option<u64>) -> PyResult<Vec<Dense<'py>>> {
        let held = detached(py, || between_forks(Work::Lookup, || self.held(version)))?;
        let copies = held.dense.iter().map(|(name, it)| {
            (name.clone(), (it.dtype.clone(), it.shape.clone(), PyByteArray::new(py, &it.data)))
        });
        Ok(copies.collect())
    }

    /// The rows, one after another, and their width.
    fn lookup<'py>(
        &self,
        py: Python<'py>,
        ids: IdArray<'_>,
        table: Option<&str>,
        version: Option<u64>,
    ) -> PyResult<(Bound<'py, PyArray1<f32>>, usize)> {
        let ids: &[RowId] = zerocopy::transmute_ref!(ids.as_slice()?);
        let (values, dim) = self
            .with_tables(py, version, |tables, held| {
                let (table, mut values) = (Table::find(tables, table)?, Vec::new());
                if values.try_reserve_exact(ids.len() * table.dim()).is_err() {
                    return Ok(None);
                }
                values.resize(ids.len() * table.dim(), 0.0);
                match held {
                    Some(held) => held.lookup(table, ids, &mut values)?,
                    None => table.lookup(ids, &mut values)?,
                }
                Ok(Some((values, table.dim())))
            })?
            .ok_or_else(|| PyMemoryError::new_err("the rows of so many ids do not fit in memory"))?;
        Ok((PyArray1::from_vec(py, values), dim))
    }

    fn contains<'py>(
        &self,
        py: Python<'py>,
        ids: IdArray<'_>,
        table: Option<&str>,
        version: Option<u64>,
    ) -> PyResult<Bound<'py, PyArray1<bool>>> {
        let ids: &[RowId] = zerocopy::transmute_ref!(ids.as_slice()?);
        let found = self.with_tables(py, version, |tables, held| match (Table::find(tables, table)?, held) {
            (table, Some(held)) => held.contains(table, ids),
            (table, None) => table.contains(ids),
        });
        Ok(PyArray1::from_vec(py, found?))
    }

    fn scan<'py>(
        &self,
        py: Python<'py>,
        table: Option<&str>,
        version: Option<u64>,
        from: usize,
        rows: usize,
    ) -> PyResult<Batch<'py>> {
        let batch =
            self.with_tables(py, version, |tables, held| match (Table::find(tables, table)?, held) {
                (table, Some(held)) => held.scan(table, from, rows),
                (table, None) => Ok(table.scan(from, rows)),
            })?;
        let ids = PyArray1::from_iter(py, batch.ids.iter().map(|it| it.0));
        Ok((ids, PyArray1::from_vec(py, batch.values), batch.next))
    }

    fn covers<'py>(
        &self,
        py: Python<'py>,
        ids: IdArray<'_>,
        table: Option<&str>,
    ) -> PyResult<Bound<'py, PyArray1<bool>>> {
        let ids = ids.as_slice()?;
        let found = self.with_tables(py, None, |tables, _| {
            Table::find(tables, table).map(|table| ids.iter().map(|&id| table.covers(RowId(id))).collect())
        });
        Ok(PyArray1::from_vec(py, found?))
    }

    /// It holds on to the version `in_use`, if one is given, in place of the last but one.
    fn refresh(&self, py: Python<'_>, in_use: Option<u64>) -> PyResult<usize> {
        detached(py, || match &self.source {
            Source::Export(export) => export.refresh(interrupted),
            Source::Versions(versions) => {
                let location = Location::open(&self.url)?.interrupted_by(interrupted);
                versions.note_in_use(in_use);
                let is_new = versions.skip_to_latest(&location, VERSIONS + usize::from(in_use.is_some()))?;
                let newest =
                    between_forks(Work::Lookup, || versions.held().pop().map(|it| it.version.number));
                versions
                    .release(|it| in_use.is_some() && ![in_use, newest].contains(&Some(it.version.number)));
                Ok(is_new.into())
            }
            Source::Checkpoint { .. } => Ok(0),
        })
    }

    fn apply(&self, py: Python<'_>, url: &str) -> PyResult<()> {
        detached(py, || match &self.source {
            Source::Export(export) => export.apply(url, interrupted),
            _ => Err(Error::Invalid(format!("deltas apply only to an export, and {} has none", self.url))),
        })
    }
}

impl Reader {
    /// Gives `read` the tables, and if they have versions the one that is named, or else the newest.
    fn with_tables<T: Send>(
        &self,
        py: Python<'_>,
        version: Option<u64>,
        mut read: impl FnMut(&[Table], Option<&HeldVersion>) -> Result<T> + Send,
    ) -> PyResult<T> {
        let mut attempt = || match (&self.source, version) {
            (Source::Export(export), None) => read(std::slice::from_ref(export.table()), None),
            (Source::Checkpoint { tables, .. }, None) => read(tables, None),
            _ => self.held(version).and_then(|held| read(&held.tables, Some(&held))),
        };
        detached(py, || {
            loop {
                match between_forks(Work::Lookup, &mut attempt) {
                    // Its version has just been given up. The next attempt finds another, or says so.
                    Err(Error::Unavailable(_)) => {}
                    outcome => return outcome,
                }
            }
        })
    }

    fn held(&self, version: Option<u64>) -> Result<Arc<HeldVersion>> {
        let Source::Versions(versions) = &self.source else {
            return Err(Error::Invalid(format!(
                "{} has no versions, and this reader no dense weights",
                self.url
            )));
        };
        let held = versions.held();
        held.iter().rfind(|it| version.is_none_or(|number| it.is_called(number))).cloned().ok_or_else(|| {
            let numbers = Vec::from_iter(held.iter().map(|it| it.version.number));
            Error::Invalid(format!("version {} is not held, but {numbers:?}", version.unwrap_or_default()))
        })
    }
}

impl Source {
    fn open(
        location: &Location,
        deltas_url: Option<&str>,
        checkpoint: Option<u64>,
        selection: Selection,
        pin: Option<u64>,
    ) -> Result<Self> {
        let guard = |step: &mut dyn FnMut()| between_forks(Work::Delta, step);
        if checkpoint.is_some() || deltas_url.is_none() {
            let versions = Versions::new(selection.clone(), u64::MAX, guard).pinned_to(pin);
            if checkpoint.is_none() && versions.skip_to_latest(location, VERSIONS)? {
                return Ok(Self::Versions(versions));
            }
            if checkpoint.is_some() || !location.exists(INDEX)? && !manifest::ids(location)?.is_empty() {
                let found @ Checkpoint { id, created, .. } = Checkpoint::load(location, checkpoint)?;
                if checkpoint.is_none() {
                    embank_admin::check_is_no_stray(location, &found)?;
                }
                return Ok(Self::Checkpoint {
                    tables: location
                        .with_readers_hold(id, || read_checkpoint(location, &found, &selection))?,
                    id,
                    created,
                });
            }
        }
        let url = location.to_string();
        Ok(Self::Export(
            Export::open(&url, deltas_url.unwrap_or(&url), &selection, interrupted)?.guarded_by(guard),
        ))
    }
}
