//! One process's part in an import.

use std::collections::BTreeMap;

use embank_admin::{IdSource, Ids, ImportOptions, Matrix, Receipt};
use embank_rows::TableId;
use embank_wire::TableInfo;
use numpy::{PyReadonlyArray1, PyReadonlyArray2, PyReadonlyArrayDyn, PyUntypedArrayMethods};
use pyo3::prelude::*;

use crate::checkpoints::Transfers;
use crate::config;
use crate::logs::with_warnings;

/// A table's place, its ids or the first of them, its weights and its state.
type Given<'py> =
    (usize, GivenIds<'py>, PyReadonlyArray2<'py, f32>, BTreeMap<String, PyReadonlyArrayDyn<'py, f32>>);

#[derive(FromPyObject)]
enum GivenIds<'py> {
    Listed(PyReadonlyArray1<'py, u64>),
    From(u64),
}

/// The list of parts, the names of the tensors of weights and of ids, and whether to do without ids and without state.
pub(crate) type Choice = (Option<Vec<String>>, Option<String>, Option<String>, bool, bool);

#[pyclass(frozen, module = "embank._native")]
pub(crate) struct Import(embank_admin::Import, Py<Transfers>);

#[pymethods]
impl Import {
    /// Workers may give a retention to the tables of a model that `is_converted`.
    #[staticmethod]
    fn begin(
        transfers: Bound<'_, Transfers>,
        tables: Vec<Bound<'_, PyAny>>,
        overwrite: bool,
        is_converted: bool,
    ) -> PyResult<Self> {
        let tables = tables.iter().map(|info| {
            let ((name, spec, staleness), retention) = (config::table(info)?, info.getattr("retention")?);
            let (retention, table) = (config::retention(&retention)?, TableInfo::new(TableId(0), name, spec));
            Ok(TableInfo { staleness, retention, is_imported: !is_converted, ..table })
        });
        let (tables, cluster) = (tables.collect::<PyResult<Vec<_>>>()?, transfers.get().0.get()?);
        let import = with_warnings(transfers.py(), || cluster.begin_import(&tables, overwrite))?;
        Ok(Self(import, transfers.unbind()))
    }

    #[staticmethod]
    fn join(transfers: Bound<'_, Transfers>, ticket: &str) -> PyResult<Self> {
        let cluster = transfers.get().0.get()?;
        Ok(Self(with_warnings(transfers.py(), || cluster.join_import(ticket))?, transfers.unbind()))
    }

    fn ticket(&self) -> String {
        self.0.ticket()
    }

    fn tables(&self) -> Vec<(&str, usize)> {
        self.0.tables().collect()
    }

    fn add(&self, py: Python<'_>, given: Vec<Given<'_>>) -> PyResult<()> {
        let matrices = given.iter().map(|(table, ids, weights, state)| {
            let ids = match ids {
                GivenIds::Listed(ids) => Ids::Listed(zerocopy::transmute_ref!(ids.as_slice()?)),
                GivenIds::From(first) => Ids::From(*first),
            };
            let state = state.iter().map(|(name, array)| {
                Ok((&**name, (array.shape().iter().map(|&it| it as u64).collect(), array.as_slice()?)))
            });
            Ok(Matrix {
                table: *table,
                ids,
                weights: weights.as_slice()?,
                state: state.collect::<PyResult<_>>()?,
            })
        });
        let (matrices, transfers) = (matrices.collect::<PyResult<Vec<_>>>()?, self.transfers()?);
        with_warnings(py, || self.0.add(transfers, &matrices))
    }

    fn add_files(
        &self,
        py: Python<'_>,
        table: usize,
        url: &str,
        choice: Choice,
        part: (u32, u32),
    ) -> PyResult<()> {
        let transfers = self.transfers()?;
        with_warnings(py, || self.0.add_files(transfers, table, url, &options_of(choice), part))
    }

    fn flush(&self, py: Python<'_>) -> PyResult<Receipt> {
        let transfers = self.transfers()?;
        with_warnings(py, || self.0.flush(transfers))
    }

    fn finish(&self, py: Python<'_>, receipts: Vec<Receipt>) -> PyResult<Vec<u64>> {
        let transfers = self.transfers()?;
        with_warnings(py, || self.0.finish(transfers, &receipts))
    }

    fn cancel(&self, py: Python<'_>) -> PyResult<()> {
        let transfers = self.transfers()?;
        with_warnings(py, || self.0.cancel(transfers))
    }
}

impl Import {
    fn transfers(&self) -> PyResult<&embank_admin::Transfers> {
        self.1.get().0.get()
    }
}

pub(crate) fn options_of((parts, tensor, ids, no_ids, no_state): Choice) -> ImportOptions {
    let ids = ids.map_or(if no_ids { IdSource::Positions } else { IdSource::Usual }, IdSource::Tensor);
    ImportOptions { parts, tensor, ids, no_state, ..ImportOptions::default() }
}
