//! A connection to a cluster.

use std::time::Duration;

use std::ffi::OsString;
use std::path::PathBuf;

use embank_admin::{Operator, TableState};
use embank_client::agent::{AgentCommand, Credentials};
use embank_client::{JobSpec, Options, Rank};
use embank_wire::{Attempt, Counts, Fence, FenceStage, Generation, Position, RunId, Step};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

use crate::config::{self, field};
use crate::errors::{Unforked, closing, detached, interrupted};
use crate::job::Job;
use crate::table::Table;

const MAX_CACHE_THREADS: usize = 1024;

type MomentAndPast = (String, Vec<String>, Option<(u64, u64, u64)>);
type Holder = (Option<u64>, Option<(u64, u32)>, Option<u64>, bool);

/// A model still fits rows that restores have rounded, with no training between them. It allows for so many more than the
/// table has counted, since earlier releases and warm starts count none.
const UNCOUNTED_ROUNDINGS: u32 = 8;

#[pyclass(frozen, module = "embank._native")]
pub(crate) struct Client(pub Unforked<embank_client::Client>, AgentCommand);

/// A coordinator's word on many tables.
#[pyclass(module = "embank._native")]
pub(crate) struct Listing(embank_wire::control::Listing);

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
        namespace: Option<&str>,
        command: Vec<OsString>,
    ) -> PyResult<Self> {
        let cache_threads: Option<usize> =
            cache.hasattr("threads")?.then(|| field(cache, "threads")).transpose()?.flatten();
        if cache_threads.is_some_and(|threads| !(1..=MAX_CACHE_THREADS).contains(&threads)) {
            return Err(PyValueError::new_err(format!(
                "threads must be from 1 to {MAX_CACHE_THREADS}, or None"
            )));
        }
        let (timeout, cache) = (config::seconds("timeout", timeout)?, config::cache(cache)?);
        if timeout.is_zero() {
            return Err(PyValueError::new_err("timeout must be more than 0 seconds"));
        }
        let from_environment = |name| std::env::var_os(name).map(PathBuf::from);
        let namespace = namespace.map(str::parse).transpose();
        let credentials = Credentials {
            namespace: namespace
                .map_err(|embank_rows::Invalid(why)| PyValueError::new_err(why))?
                .unwrap_or_default(),
            token,
            token_file: token_file.or_else(|| from_environment("EMBANK_TOKEN_FILE")),
            tls_ca: tls_ca
                .or_else(|| from_environment("EMBANK_TLS_CA"))
                .filter(|path| !path.as_os_str().is_empty()),
        };
        let client = detached(py, || {
            let options = Options { timeout, security: credentials.load()?, interrupted, cache_threads };
            embank_client::Client::connect(address, options, cache)
        })?;
        Ok(Self(Unforked::new(client), AgentCommand { command, credentials }))
    }

    /// Declares the job that an `embank.Job` describes.
    fn job(
        &self,
        job: &Bound<'_, PyAny>,
        tables: Vec<Py<Table>>,
        first_step: u64,
        sum: Option<Py<PyAny>>,
    ) -> PyResult<Job> {
        let spec = JobSpec {
            name: field(job, "name")?,
            host: field(job, "host")?,
            hosts: field(job, "hosts")?,
            trainers: field(job, "trainers")?,
            is_synchronous: field(job, "synchronous")?,
            first_step: Step(first_step),
            term: field(job, "term")?,
            host_timeout: field::<Option<f64>>(job, "host_timeout")?.map(Duration::from_secs_f64),
        };
        let (client, rank) = (self.0.get()?, Rank(field(job, "trainer")?));
        let tables = tables.iter().map(|table| table.get().0.get()).collect::<PyResult<Vec<_>>>()?;
        let options = embank_client::WindowOptions { skips_ramp: field(job, "_skips_ramp")? };
        let windows = sum.map(|sum| (crate::all_reduce::all_reduce(sum), options));
        Ok(Job(Unforked::new(detached(job.py(), || {
            client.unconfirmed_job(spec, rank, &tables, &self.1, windows)
        })?)))
    }

    fn table(
        &self,
        py: Python<'_>,
        info: &Bound<'_, PyAny>,
        set_staleness: bool,
        set_retention: bool,
        must_exist: bool,
        mut listing: Option<PyRefMut<'_, Listing>>,
    ) -> PyResult<Table> {
        let (client, (name, spec, staleness)) = (self.0.get()?, config::table(info)?);
        let staleness = set_staleness.then_some(staleness);
        let retention = set_retention.then_some(config::retention(&info.getattr("retention")?)?);
        let listing = listing.as_mut().map(|it| &mut it.0);
        let table = detached(py, || {
            let listed =
                listing.map_or(Ok(None), |it| client.open_listed(it, &name, spec, staleness, retention))?;
            listed.map_or_else(|| client.open_table(&name, spec, staleness, retention, must_exist), Ok)
        });
        Ok(Table::new(py, table?))
    }

    fn listing(&self, py: Python<'_>) -> PyResult<Listing> {
        let client = self.0.get()?;
        detached(py, || client.control().listing()).map(Listing)
    }

    fn await_coordinator(&self, py: Python<'_>, seconds: u64) -> PyResult<()> {
        let control = self.0.get()?.control();
        let timeout = std::time::Duration::from_secs(seconds).min(control.options().timeout);
        detached(py, || control.with_timeout(timeout)?.listing().map(drop))
    }

    fn find_table<'py>(
        &self,
        py: Python<'py>,
        name: &str,
        listing: Option<PyRef<'_, Listing>>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let client = self.0.get()?;
        match listing.as_ref().and_then(|it| Some(&it.0.tables[it.0.place_of(name)?])) {
            Some(listed) => config::info(py, listed),
            None => config::info(py, &detached(py, || client.control().table(name))?),
        }
    }

    fn tables<'py>(&self, py: Python<'py>, among: Option<Vec<String>>) -> PyResult<Vec<Bound<'py, PyAny>>> {
        let client = self.0.get()?;
        let tables = detached(py, || match among {
            Some(names) => client.control().tables_among(&names.into_iter().collect()),
            None => client.control().tables(),
        })?;
        tables
            .iter()
            .filter(|table| !table.is_hidden() && !table.name.contains('/'))
            .map(|table| config::info(py, table))
            .collect()
    }

    /// As JSON.
    fn status(&self, py: Python<'_>) -> PyResult<String> {
        let status = self.operate(py, |operator| operator.status())?;
        Ok(serde_json::to_string(&status).expect("a status is plain data"))
    }

    /// As JSON.
    fn table_stats(&self, py: Python<'_>, name: &str) -> PyResult<String> {
        let stats = self.operate(py, |operator| operator.table_stats(name))?;
        Ok(serde_json::to_string(&stats).expect("stats are plain data"))
    }

    fn is_held(&self, py: Python<'_>, name: &str, own_job: Option<&str>) -> PyResult<bool> {
        self.operate(py, |operator| operator.is_held(name, own_job))
    }

    /// The fields of each `GradientHolder`.
    fn gradient_holders(&self, py: Python<'_>, tables: Vec<u32>) -> PyResult<Vec<Holder>> {
        let tables = Vec::from_iter(tables.into_iter().map(embank_rows::TableId));
        let holders = self.operate(py, |operator| operator.gradient_holders(&tables))?.into_iter();
        let seat = |(term, host): (embank_wire::JobId, u32)| (term.0, host);
        Ok(holders
            .map(|it| {
                (it.job.map(|job| job.0), it.seat.map(seat), it.only_step.map(|step| step.0), it.is_dead)
            })
            .collect())
    }

    fn is_trained(&self, py: Python<'_>, name: &str) -> PyResult<bool> {
        self.operate(py, |operator| operator.is_trained(name))
    }

    /// For each table its moment, those before its latest roundings, if it had any, and the branch and count of updates of the save from which only training has moved it.
    fn moments(&self, py: Python<'_>, names: Vec<String>) -> PyResult<Vec<MomentAndPast>> {
        let states = self.operate(py, |operator| operator.table_states(&names))?;
        let describe = |TableState { info, stats, moment }| {
            let past = (stats.overwrites == 0).then_some((
                stats.origin.branch,
                stats.origin.updates,
                stats.origin.edits,
            ));
            let mut earlier = moment;
            let unrounded = (0..UNCOUNTED_ROUNDINGS + moment.roundings.min(1 << 16)).map(|_| {
                earlier.moment = earlier.moment.unrounded();
                earlier.text(&info.spec)
            });
            (moment.text(&info.spec), unrounded.collect(), past)
        };
        Ok(states.into_iter().map(describe).collect())
    }

    /// For each table, the identity of the checkpoint that it was restored from, or 0.
    fn origins(&self, py: Python<'_>, names: Vec<String>) -> PyResult<Vec<u64>> {
        let states = self.operate(py, |operator| operator.table_states(&names))?;
        Ok(states.iter().map(|state| state.stats.origin.checkpoint).collect())
    }

    /// Each is a run, an attempt, a slot and the counts.
    fn set_positions(&self, positions: Vec<(u64, u64, u8, Counts)>) -> PyResult<()> {
        let position = |(run, attempt, slot, counts)| Position {
            run: RunId(run),
            attempt: Attempt(attempt),
            slot,
            counts,
        };
        let set = self.0.get()?.set_positions(positions.into_iter().map(position).collect());
        set.map_err(|why| pyo3::exceptions::PyValueError::new_err(why.to_string()))
    }

    /// The run's attempt, whether it is unfenced, whether it may have been forgotten, and the counts of its slots.
    fn run(&self, py: Python<'_>, tables: Vec<u32>, run: u64) -> PyResult<(u64, bool, bool, Vec<Counts>)> {
        let tables = Vec::from_iter(tables.into_iter().map(embank_rows::TableId));
        let (run, may_be_forgotten) = self.operate(py, |operator| operator.run(&tables, RunId(run)))?;
        Ok((run.attempt.0, run.is_unfenced, may_be_forgotten, run.slots))
    }

    fn table_ids(&self, py: Python<'_>, names: Vec<String>) -> PyResult<Vec<u32>> {
        let states = self.operate(py, |operator| operator.table_states(&names))?;
        Ok(states.iter().map(|state| state.info.id.0).collect())
    }

    fn supersede(
        &self,
        py: Python<'_>,
        tables: Vec<u32>,
        run: u64,
        attempt: u64,
        forgets: bool,
    ) -> PyResult<()> {
        let tables = Vec::from_iter(tables.into_iter().map(embank_rows::TableId));
        self.operate(py, |operator| operator.supersede(&tables, RunId(run), Attempt(attempt), forgets))
    }

    fn announce_generation(&self, py: Python<'_>, table: &Table) -> PyResult<u64> {
        let table = table.0.get()?;
        Ok(self
            .operate(py, |operator| operator.announce_generation(table.history(), &[table.description().id]))?
            .0)
    }

    fn enforce_generation(&self, py: Python<'_>, table: &Table, generation: u64) -> PyResult<()> {
        self.fence(py, table, generation, FenceStage::Enforce)
    }

    fn reset_state(&self, py: Python<'_>, table: &Table, generation: u64) -> PyResult<()> {
        self.fence(py, table, generation, FenceStage::ResetState)
    }

    /// The highest on any shard.
    fn enforced_generation(&self, py: Python<'_>, table: &Table) -> PyResult<u64> {
        let id = table.0.get()?.description().id;
        Ok(self.operate(py, |operator| operator.stats_of(&[id]))?[0].enforced.0)
    }

    /// Gives the table the `eps` and `weight_decay` of this `info`.
    fn set_spec(&self, info: &Bound<'_, PyAny>) -> PyResult<()> {
        let (client, (name, spec, _)) = (self.0.get()?, config::table(info)?);
        detached(info.py(), || {
            spec.check()?;
            client.control().call(embank_wire::control::Call::SetSpec { name, spec }).map(drop)
        })
    }

    /// Each table is given by its id. It waits only briefly for a coordinator, and `_special_ids.py` tries again.
    fn set_special_ids(&self, py: Python<'_>, tables: Vec<(u32, Option<u64>, Option<u64>)>) -> PyResult<()> {
        const PER_CALL: usize = 1024;
        const PATIENCE: std::time::Duration = std::time::Duration::from_secs(3);
        let control = self.0.get()?.control();
        detached(py, move || {
            let control = control.with_timeout(PATIENCE)?;
            tables.chunks(PER_CALL).try_for_each(|some| {
                let tables =
                    some.iter().map(|&(id, padding, end)| (embank_rows::TableId(id), padding, end)).collect();
                control.call(embank_wire::control::Call::SetSpecialIds { tables }).map(drop)
            })
        })
    }

    fn drop_table(&self, py: Python<'_>, name: &str) -> PyResult<()> {
        let client = self.0.get()?;
        detached(py, || client.drop_table(name))
    }

    fn drop_namespace(&self, py: Python<'_>) -> PyResult<()> {
        let client = self.0.get()?;
        self.operate(py, |operator| {
            operator.drop_namespace()?.iter().try_for_each(|it| client.note_dropped(it.id))
        })
    }

    fn flush(&self, py: Python<'_>) -> PyResult<()> {
        let client = self.0.get()?;
        detached(py, || client.flush())
    }

    fn deliver(&self, py: Python<'_>) -> PyResult<()> {
        let client = self.0.get()?;
        closing(py, false, |_| {
            client.deliver();
            Ok(())
        })
    }

    fn note_replaced(&self, py: Python<'_>, names: Vec<String>) -> PyResult<()> {
        let client = self.0.get()?;
        py.detach(|| client.note_replaced(&names));
        Ok(())
    }

    fn forget_if_superseded(
        &self,
        py: Python<'_>,
        table: &Table,
        successor: &Table,
        is_intended: bool,
    ) -> PyResult<()> {
        let (client, table, successor) = (self.0.get()?, table.0.get()?, successor.0.get()?);
        detached(py, || client.forget_if_superseded(table, successor, is_intended))
    }

    fn close(&self, py: Python<'_>, at_once: bool, timeout: f64) -> PyResult<()> {
        let (client, timeout) = (self.0.get()?, config::seconds("timeout", timeout)?);
        closing(py, at_once, |departure| client.close_within(departure, timeout))
    }

    fn is_closed(&self) -> PyResult<bool> {
        Ok(self.0.get()?.is_closed())
    }

    fn is_forked(&self) -> bool {
        self.0.get().is_err()
    }
}

impl Client {
    /// Makes an operator's `call` with this client's address and token, and without the GIL.
    fn operate<T: Send>(
        &self,
        py: Python<'_>,
        call: impl FnOnce(Operator) -> embank_admin::Result<T> + Send,
    ) -> PyResult<T> {
        let client = self.0.get()?;
        detached(py, || call(Operator::of(client)))
    }

    fn fence(&self, py: Python<'_>, table: &Table, generation: u64, stage: FenceStage) -> PyResult<()> {
        let (table, generation) = (table.0.get()?, Generation(generation));
        let fence = Fence {
            history: table.history(),
            tables: vec![table.description().id],
            generation,
            stage,
            renews_usage: true,
        };
        self.operate(py, |operator| operator.fence(&fence))
    }
}
