//! A connection to a cluster.

use std::path::PathBuf;

use embank_admin::Operator;
use embank_client::{CacheConfig, Options};
use embank_link::SecurityArgs;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

use crate::config;
use crate::errors::{Unforked, detached, interrupted};
use crate::table::Table;

#[pyclass(frozen, module = "embank._native")]
pub(crate) struct Client(pub Unforked<embank_client::Client>, CacheConfig);

#[pymethods]
impl Client {
    #[new]
    fn new(
        py: Python<'_>,
        address: &str,
        timeout: f64,
        cache: &Bound<'_, PyAny>,
        token: Option<&str>,
        token_file: Option<PathBuf>,
        tls_ca: Option<PathBuf>,
    ) -> PyResult<Self> {
        let (timeout, cache) = (config::seconds("timeout", timeout)?, config::cache(cache)?);
        if timeout.is_zero() {
            return Err(PyValueError::new_err("timeout must be more than 0 seconds"));
        }
        let from_environment = |name| std::env::var_os(name).map(PathBuf::from);
        let files = SecurityArgs {
            token_file: token_file.or_else(|| from_environment("EMBANK_TOKEN_FILE")),
            tls_ca: tls_ca
                .or_else(|| from_environment("EMBANK_TLS_CA"))
                .filter(|path| !path.as_os_str().is_empty()),
            ..SecurityArgs::default()
        };
        let security = files
            .load()
            .and_then(|loaded| token.into_iter().try_fold(loaded, |it, token| it.with_token(token)));
        let security = security.map_err(|why| PyValueError::new_err(why.to_string()))?;
        let client = detached(py, || {
            embank_client::Client::connect(address, Options { timeout, security, interrupted })
        })?;
        Ok(Self(Unforked::new(client), cache))
    }

    fn table(&self, py: Python<'_>, info: &Bound<'_, PyAny>) -> PyResult<Table> {
        let (client, (name, spec, staleness), cache) = (self.0.get()?, config::table(info)?, self.1);
        Ok(Table(Unforked::new(detached(py, || client.table(&name, spec, staleness, cache))?)))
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

    fn table_stats(&self, py: Python<'_>, name: &str) -> PyResult<(u64, u64)> {
        let client = self.0.get()?;
        detached(py, || Operator::of(client).table_stats(name)).map(|stats| (stats.rows, stats.versions))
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
        py.detach(|| client.forget_if_superseded(table, successor));
        Ok(())
    }

    fn close(&self, py: Python<'_>, timeout: f64) -> PyResult<()> {
        let (client, timeout) = (self.0.get()?, config::seconds("timeout", timeout)?);
        detached(py, || client.close_within(timeout))
    }

    fn is_forked(&self) -> bool {
        self.0.get().is_err()
    }
}
