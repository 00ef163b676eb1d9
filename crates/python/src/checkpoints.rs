//! Checkpoints, restores, exports and imports. What they report crosses as JSON.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use embank_admin::{
    Checkpoint, ExportOptions, ImportOptions, Location, Needed, Operator, PublishOptions, RestoreOptions,
    SaveOptions, StateField, TaskPool, WarmStart,
};
use embank_client::Error;
use embank_rows::{RowId, TableId};
use embank_wire::History;
use numpy::{IntoPyArray, PyArrayMethods, PyReadonlyArray1};
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use pyo3::types::PyDict;
use serde_json::json;

use crate::client::Client;
use crate::config;
use crate::errors::{Unforked, detached, interrupted};
use crate::imports::{Choice, options_of};
use crate::logs::with_warnings;

type Any<'py> = Bound<'py, PyAny>;

/// Moves rows out of a client's cluster and into it.
#[pyclass(frozen, module = "embank._native")]
pub(crate) struct Transfers(pub Unforked<embank_admin::Transfers>);

#[pymethods]
impl Transfers {
    #[new]
    fn new(
        py: Python<'_>,
        client: &Client,
        progress: bool,
        paddings: Vec<(String, Option<(u64, bool)>)>,
        saves_model: bool,
        num_embeddings: std::collections::BTreeMap<String, u64>,
    ) -> PyResult<Self> {
        let padding = |(id, yields_to_row)| embank_checkpoint::export::version::Padding { id, yields_to_row };
        let paddings = paddings.into_iter().map(|(name, it)| (name, it.map(padding))).collect();
        let client = client.0.get()?;
        Ok(Self(Unforked::new(
            detached(py, || Operator::of(client).transfers(progress))?
                .with_paddings(paddings, saves_model)
                .with_num_embeddings(num_embeddings),
        )))
    }

    /// A caller that gives a `tag` removes its own earlier checkpoints.
    fn checkpoint(
        &self,
        py: Python<'_>,
        url: &str,
        full: bool,
        needed: Option<Vec<(String, u32, u64)>>,
        tag: Option<u64>,
    ) -> PyResult<String> {
        let (transfers, options) =
            (self.0.get()?, SaveOptions { full, relay: false, replaces_earlier: tag.is_some(), tag });
        let needed = needed.map(typed_needed);
        with_warnings(py, || {
            Ok(json!(transfers.checkpoint_for(&open(url)?, options, needed.as_ref())?.summary()).to_string())
        })
    }

    /// Each table's name, moment and enforced generation. If it `holds` them, the next checkpoint or version has those rows.
    #[pyo3(signature = (needed, holds = true))]
    fn cut(
        &self,
        py: Python<'_>,
        needed: Vec<(String, u32, u64)>,
        holds: bool,
    ) -> PyResult<Vec<(String, String, u64)>> {
        let (transfers, needed) = (self.0.get()?, typed_needed(needed));
        let states = detached(py, || if holds { transfers.cut(&needed) } else { transfers.states(&needed) })?;
        Ok(states
            .into_iter()
            .map(|it| (it.info.name, it.moment.text(&it.info.spec), it.stats.enforced.0))
            .collect())
    }

    fn marks(&self, py: Python<'_>, positions: Vec<u64>) -> PyResult<Vec<(u64, Option<u64>)>> {
        let (transfers, positions) =
            (self.0.get()?, Vec::from_iter(positions.into_iter().map(embank_wire::LogIndex)));
        let marks = detached(py, || transfers.marks(&positions))?;
        Ok(marks.into_iter().map(|(position, mark)| (position.0, mark.map(|it| it.0))).collect())
    }

    fn check_tables(&self, py: Python<'_>, needed: Vec<(String, u32, u64)>) -> PyResult<()> {
        let (transfers, needed) = (self.0.get()?, typed_needed(needed));
        detached(py, || transfers.catalog_for(Some(&needed)).map(drop))
    }

    fn end_cut(&self) -> PyResult<()> {
        self.0.get().map(embank_admin::Transfers::end_cut)
    }

    fn cluster(&self) -> PyResult<u64> {
        Ok(self.0.get()?.cluster().0)
    }

    fn coordinators(&self) -> PyResult<Vec<u32>> {
        Ok(self.0.get()?.coordinators().checksums().into())
    }

    fn verify_added(&self, py: Python<'_>, url: &str, checkpoint: u64) -> PyResult<()> {
        let transfers = self.0.get()?;
        with_warnings(py, || transfers.verify_added(&open(url)?, checkpoint))
    }

    /// Returns the checkpoint's summary and its identity.
    fn restore(
        &self,
        py: Python<'_>,
        url: &str,
        checkpoint: Option<u64>,
        tables: Option<Vec<(String, String)>>,
        extent: (bool, u64),
        storages: (Option<String>, BTreeMap<String, String>),
    ) -> PyResult<(String, u64)> {
        let ((overwrite, min_updates), (storage, storage_of)) = (extent, storages);
        let storage = storage.as_deref().map(config::storage).transpose()?;
        let storage_of = storage_of.into_iter().map(|(table, it)| Ok((table, config::storage(&it)?)));
        let (storage_of, transfers) = (storage_of.collect::<PyResult<_>>()?, self.0.get()?);
        let options = RestoreOptions {
            checkpoint,
            tables,
            overwrite,
            min_updates,
            storage,
            storage_of,
            ..Default::default()
        };
        let restored = with_warnings(py, || transfers.restore(&open(url)?, options.clone()))?;
        Ok((json!(restored.summary()).to_string(), options.identity(&restored)))
    }

    /// Copies each pair's saved table into its live one.
    fn warm_start(
        &self,
        py: Python<'_>,
        url: &str,
        checkpoint: u64,
        tables: Vec<(String, String)>,
        with_state: bool,
    ) -> PyResult<()> {
        let options = RestoreOptions {
            checkpoint: Some(checkpoint),
            tables: Some(tables),
            overwrite: true,
            warm_start: Some(if with_state { WarmStart::ValuesAndState } else { WarmStart::Values }),
            ..Default::default()
        };
        let transfers = self.0.get()?;
        with_warnings(py, || transfers.restore(&open(url)?, options).map(drop))
    }

    fn export(
        &self,
        py: Python<'_>,
        name: &str,
        url: &str,
        since: Option<String>,
        dtype: Option<&str>,
    ) -> PyResult<u64> {
        let transfers = self.0.get()?;
        with_warnings(py, || {
            let options =
                ExportOptions { since, dtype: dtype.map(str::parse).transpose().map_err(Error::Invalid)? };
            Ok(transfers.export(name, &open(url)?, &options)?.rows)
        })
    }

    fn export_part(&self, py: Python<'_>, name: &str, url: &str, part: (u32, u32)) -> PyResult<u64> {
        let transfers = self.0.get()?;
        with_warnings(py, || transfers.export_part(name, &open(url)?, part))
    }

    /// The weights, and the arrays of the state.
    fn read_rows<'py>(
        &self,
        name: &str,
        ids: PyReadonlyArray1<'py, u64>,
    ) -> PyResult<(Any<'py>, Bound<'py, PyDict>)> {
        let (py, transfers) = (ids.py(), self.0.get()?);
        // A copy, since they are sorted into shards twice, and another thread may change them in between.
        let ids = Vec::from_iter(ids.as_slice()?.iter().copied().map(RowId));
        let ((mut rows, table), state) =
            (with_warnings(py, || transfers.read_rows(name, &ids))?, PyDict::new(py));
        for field in StateField::all(&table.spec) {
            let shape = Vec::from_iter(field.shape(ids.len() as u64).into_iter().map(|it| it as usize));
            let array = rows.state.remove(field.name).unwrap_or_default().into_pyarray(py);
            state.set_item(field.name, array.reshape(shape)?)?;
        }
        Ok((rows.weights.into_pyarray(py).reshape([ids.len(), table.spec.dim])?.into_any(), state))
    }

    /// Returns the version's number.
    fn publish(
        &self,
        py: Python<'_>,
        url: &str,
        needed: Vec<(String, u32, u64)>,
        dense: Option<PyBackedBytes>,
        options: (String, u64, bool, Option<u64>),
        special_ids: std::collections::BTreeMap<String, (Option<u64>, Option<u64>)>,
    ) -> PyResult<u64> {
        let (transfers, (dtype, keep, full, step)) = (self.0.get()?, options);
        let needed = typed_needed(needed);
        with_warnings(py, || {
            let (dtype, dense) = (dtype.parse().map_err(Error::Invalid)?, dense.map(|it| it.to_vec().into()));
            Ok(transfers
                .publish(
                    &open(url)?,
                    &needed,
                    PublishOptions { dtype, keep, full, step, dense, special_ids },
                )?
                .number)
        })
    }

    fn import_files(
        &self,
        py: Python<'_>,
        name: &str,
        url: &str,
        choice: Choice,
        settings: (Option<Any<'_>>, Option<Any<'_>>, Option<String>, bool),
    ) -> PyResult<u64> {
        let (optimizer, init, storage, overwrite) = settings;
        let options = ImportOptions {
            optimizer: optimizer.as_ref().map(config::optimizer).transpose()?,
            init: init.as_ref().map(|init| config::init(init, name)).transpose()?,
            storage: storage.as_deref().map(config::storage).transpose()?,
            overwrite,
            ..options_of(choice)
        };
        let transfers = self.0.get()?;
        with_warnings(py, || Ok(transfers.import(name, url, &options)?.rows))
    }
}

fn typed_needed(tables: Vec<(String, u32, u64)>) -> Needed {
    Needed(tables.into_iter().map(|(name, id, history)| (name, TableId(id), History(history))).collect())
}

fn open(url: &str) -> Result<Location, Error> {
    Ok(Location::open(url)?.interrupted_by(interrupted))
}

#[pyfunction]
pub(crate) fn list_checkpoints(py: Python<'_>, url: &str) -> PyResult<Vec<String>> {
    with_warnings(py, || {
        let listed = embank_admin::list(&open(url)?)?.into_iter();
        listed
            .map(|(_, checkpoint)| Ok(json!(checkpoint?.summary()).to_string()))
            .collect::<Result<_, Error>>()
    })
}

/// A checkpoint's summary, and the settings of its tables.
#[pyfunction]
pub(crate) fn checkpoint_tables<'py>(
    py: Python<'py>,
    url: &str,
    checkpoint: u64,
) -> PyResult<(String, Vec<Any<'py>>)> {
    let found = with_warnings(py, || Checkpoint::load(&open(url)?, Some(checkpoint)))?;
    let tables =
        found.tables.iter().map(|it| config::describe(py, &it.name, it.spec, it.staleness, it.retention));
    Ok((json!(found.summary()).to_string(), tables.collect::<PyResult<_>>()?))
}

/// The `num_embeddings` of those of a checkpoint's tables that TorchRec has trained.
#[pyfunction]
pub(crate) fn checkpoint_heights(py: Python<'_>, url: &str, checkpoint: u64) -> PyResult<Vec<(String, u64)>> {
    let found = with_warnings(py, || Checkpoint::load(&open(url)?, Some(checkpoint)))?;
    Ok(found.tables.into_iter().filter_map(|it| Some((it.name, it.num_embeddings?))).collect())
}

#[pyfunction]
pub(crate) fn verify_checkpoint(
    py: Python<'_>,
    url: &str,
    checkpoint: Option<u64>,
    progress: bool,
) -> PyResult<String> {
    let pool = TaskPool { show_progress: progress, interrupted };
    with_warnings(
        py,
        || Ok(json!(embank_admin::verify(&open(url)?, checkpoint, pool)?.summary()).to_string()),
    )
}

/// How often the transfers of the thread that made it have got further.
#[pyclass(frozen, module = "embank._native")]
pub(crate) struct Advances(Arc<AtomicU64>);

#[pymethods]
impl Advances {
    #[new]
    fn new() -> Self {
        Self(embank_admin::advances())
    }

    fn count(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

#[pyfunction]
pub(crate) fn prune_checkpoints(py: Python<'_>, url: &str, keep: usize) -> PyResult<Vec<u64>> {
    with_warnings(py, || Ok(embank_admin::prune(&open(url)?, keep, interrupted)?.checkpoints))
}
