//! A connection to a cluster.

use std::ffi::OsString;
use std::path::PathBuf;

use embank_admin::Operator;
use embank_client::agent::{AgentCommand, Credentials};
use embank_client::{JobSpec, Options, Rank};
use embank_wire::Step;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

use crate::config::{self, field};
use crate::errors::{Unforked, detached, interrupted};
use crate::job::Job;
use crate::table::Table;

#[pyclass(frozen, module = "embank._native")]
pub(crate) struct Client(pub Unforked<embank_client::Client>, AgentCommand);

#[pymethods]
impl Client {
    /// `command` is the `embank` command, which starts an agent if a job needs one.
    #[new]
    #[allow(clippy::too_many_arguments, reason = "they are those of `embank.connect`")]
    fn new(
        py: Python<'_>,
        address: &str,
        timeout: f64,
        cache: &Bound<'_, PyAny>,
        token: Option<String>,
        token_file: Option<PathBuf>,
        tls_ca: Option<PathBuf>,
        command: Vec<OsString>,
    ) -> PyResult<Self> {
        let (timeout, cache) = (config::seconds("timeout", timeout)?, config::cache(cache)?);
        if timeout.is_zero() {
            return Err(PyValueError::new_err("timeout must be more than 0 seconds"));
        }
        let from_environment = |name| std::env::var_os(name).map(PathBuf::from);
        let credentials = Credentials {
            token,
            token_file: token_file.or_else(|| from_environment("EMBANK_TOKEN_FILE")),
            tls_ca: tls_ca
                .or_else(|| from_environment("EMBANK_TLS_CA"))
                .filter(|path| !path.as_os_str().is_empty()),
        };
        let client = detached(py, || {
            let options =
                Options { timeout, security: credentials.load()?, interrupted, ..Options::default() };
            embank_client::Client::connect(address, options, cache)
        })?;
        Ok(Self(Unforked::new(client), AgentCommand { command, credentials }))
    }

    /// Declares the job that an `embank.Job` describes.
    fn job(&self, job: &Bound<'_, PyAny>, tables: Vec<Py<Table>>, first_step: u64) -> PyResult<Job> {
        let spec = JobSpec {
            name: field(job, "name")?,
            host: field(job, "host")?,
            hosts: field(job, "hosts")?,
            trainers: field(job, "trainers")?,
            is_synchronous: field(job, "synchronous")?,
            first_step: Step(first_step),
        };
        let (client, rank) = (self.0.get()?, Rank(field(job, "trainer")?));
        let tables = tables.iter().map(|table| table.get().0.get()).collect::<PyResult<Vec<_>>>()?;
        Ok(Job(Unforked::new(detached(job.py(), || client.unconfirmed_job(spec, rank, &tables, &self.1))?)))
    }

    fn table(
        &self,
        py: Python<'_>,
        info: &Bound<'_, PyAny>,
        set_staleness: bool,
        set_retention: bool,
        must_exist: bool,
    ) -> PyResult<Table> {
        let (client, (name, spec, staleness)) = (self.0.get()?, config::table(info)?);
        let staleness = set_staleness.then_some(staleness);
        let retention = set_retention.then_some(config::retention(&info.getattr("retention")?)?);
        Ok(Table(Unforked::new(detached(py, || {
            client.open_table(&name, spec, staleness, retention, must_exist)
        })?)))
    }

    fn find_table<'py>(&self, py: Python<'py>, name: &str) -> PyResult<Bound<'py, PyAny>> {
        let client = self.0.get()?;
        config::info(py, &detached(py, || client.control().table(name))?)
    }

    fn tables<'py>(&self, py: Python<'py>) -> PyResult<Vec<Bound<'py, PyAny>>> {
        let client = self.0.get()?;
        let tables = detached(py, || Operator::of(client).status())?.tables;
        tables.iter().filter(|table| !table.loading).map(|table| config::info(py, table)).collect()
    }

    /// As JSON.
    fn status(&self, py: Python<'_>) -> PyResult<String> {
        let client = self.0.get()?;
        let status = detached(py, || Operator::of(client).status())?;
        Ok(serde_json::to_string(&status).expect("a status is plain data"))
    }

    /// As JSON.
    fn table_stats(&self, py: Python<'_>, name: &str) -> PyResult<String> {
        let client = self.0.get()?;
        let stats = detached(py, || Operator::of(client).table_stats(name))?;
        Ok(serde_json::to_string(&stats).expect("stats are plain data"))
    }

    fn is_held(&self, py: Python<'_>, name: &str, own_job: Option<&str>) -> PyResult<bool> {
        let client = self.0.get()?;
        detached(py, || Operator::of(client).is_held(name, own_job))
    }

    fn is_trained(&self, py: Python<'_>, name: &str) -> PyResult<bool> {
        let client = self.0.get()?;
        detached(py, || Operator::of(client).is_trained(name))
    }

    fn fence(&self, py: Python<'_>, name: &str) -> PyResult<()> {
        let client = self.0.get()?;
        detached(py, || Operator::of(client).fence(name))
    }

    fn shut_out(&self, py: Python<'_>, name: &str) -> PyResult<()> {
        let client = self.0.get()?;
        detached(py, || Operator::of(client).shut_out(name))
    }

    fn last_load(&self, py: Python<'_>, table: u32, shard: u32) -> PyResult<(u64, u64, u64)> {
        let client = self.0.get()?;
        detached(py, || {
            Operator::of(client).last_load(embank_rows::TableId(table), embank_rows::ShardId(shard))
        })
    }

    fn drop_table(&self, py: Python<'_>, name: &str) -> PyResult<()> {
        let client = self.0.get()?;
        detached(py, || client.drop_table(name))
    }

    fn flush(&self, py: Python<'_>) -> PyResult<()> {
        let client = self.0.get()?;
        detached(py, || client.flush())
    }

    fn forget_if_superseded(&self, py: Python<'_>, table: &Table, successor: &Table) -> PyResult<()> {
        let (client, table, successor) = (self.0.get()?, table.0.get()?, successor.0.get()?);
        detached(py, || {
            client.forget_if_superseded(table, successor);
            Ok(())
        })
    }

    fn close(&self, py: Python<'_>, timeout: f64) -> PyResult<()> {
        let (client, timeout) = (self.0.get()?, config::seconds("timeout", timeout)?);
        detached(py, || client.close_within(timeout))
    }

    fn is_closed(&self) -> PyResult<bool> {
        Ok(self.0.get()?.is_closed())
    }

    fn is_forked(&self) -> bool {
        self.0.get().is_err()
    }
}
