//! One trainer's part in a declared job.

use embank_client::{Objection, Term, WhyOut, WindowStats};
use embank_wire::Step;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

use crate::errors::{Unforked, closing, detached};
use crate::updates::{Updates, by_table, hand_over};

#[pyclass(frozen, module = "embank._native")]
pub(crate) struct Job(pub Unforked<embank_client::Job>);

#[pymethods]
impl Job {
    /// With `objects`, any trainer may object to the step, and it says whether this one does.
    fn step(
        &self,
        py: Python<'_>,
        updates: Vec<Py<Updates>>,
        objects: Option<bool>,
        is_tentative: bool,
    ) -> PyResult<()> {
        let job = self.0.get()?;
        let objection = match objects {
            Some(true) => Objection::Raised,
            _ if is_tentative => Objection::Tentative,
            Some(false) => Objection::Possible,
            None => Objection::None,
        };
        let groups = if objection == Objection::Raised { Vec::new() } else { by_table(&updates)? };
        hand_over(py, &groups, |updates| job.step_with(updates, objection))
    }

    fn date_step(&self, py: Python<'_>, updates: &Updates) -> PyResult<()> {
        let tables = updates.0.get()?.iter().map(|entry| entry.named.table.get().0.get());
        let (job, tables) = (self.0.get()?, tables.collect::<PyResult<Vec<_>>>()?);
        detached(py, || job.date_step(&tables))
    }

    fn is_step_void(&self, py: Python<'_>, confirms: bool) -> PyResult<bool> {
        let job = self.0.get()?;
        detached(py, || job.is_step_void(confirms))
    }

    /// An attribute, since Python may run a signal handler after any call, but runs none after an assignment.
    #[setter]
    fn set_is_confirmed(&self, is_confirmed: bool) -> PyResult<()> {
        if is_confirmed {
            self.0.get()?.confirm();
        }
        Ok(())
    }

    fn next_step(&self) -> PyResult<u64> {
        Ok(self.0.get()?.next_step().0)
    }

    fn next_own_step(&self) -> PyResult<u64> {
        Ok(self.0.get()?.next_own_step().0)
    }

    fn may_enter_windows(&self) -> PyResult<bool> {
        Ok(self.0.get()?.may_enter_windows())
    }

    fn sums_next_step(&self) -> PyResult<bool> {
        Ok(self.0.get()?.sums_next_step())
    }

    fn forgo_windows(&self, py: Python<'_>, why: &str) -> PyResult<()> {
        let why = match why {
            "join" => WhyOut::Join,
            "fused" => WhyOut::Fused,
            "other tables" => WhyOut::OtherTables,
            _ => return Err(PyValueError::new_err(format!("{why:?} is no reason to stay out of windows"))),
        };
        let job = self.0.get()?;
        detached(py, || job.forgo_windows(why))
    }

    fn steps_ahead(&self) -> PyResult<u32> {
        Ok(self.0.get()?.steps_ahead())
    }

    /// The fields of `embank.JobStats`.
    #[allow(clippy::type_complexity, reason = "they are named there")]
    fn stats(&self) -> PyResult<(u32, u64, u64, u64, u64, Option<String>, u64)> {
        let WindowStats { stride, steps_in_windows, hot_rows, entries, floats_summed, why_out, lag_percent } =
            self.0.get()?.window_stats();
        Ok((
            stride.map_or(0, u32::from),
            steps_in_windows,
            hot_rows,
            entries,
            floats_summed,
            why_out.map(|it| it.to_string()),
            lag_percent,
        ))
    }

    /// What the shards call the job, and its present term.
    fn ids(&self) -> PyResult<(u64, u64)> {
        let spec = self.0.get()?.spec();
        Ok((embank_client::JobSpec::id_of(&spec.name).0, spec.id().0))
    }

    fn missing_hosts(&self, py: Python<'_>) -> PyResult<Vec<u32>> {
        let job = self.0.get()?;
        detached(py, || Ok::<_, embank_client::Error>(job.missing_hosts()))
    }

    fn handovers(&self) -> PyResult<u64> {
        Ok(self.0.get()?.handovers())
    }

    fn settle(&self, py: Python<'_>) -> PyResult<()> {
        let job = self.0.get()?;
        detached(py, || job.settle())
    }

    fn drain(&self, py: Python<'_>) -> PyResult<()> {
        let job = self.0.get()?;
        detached(py, || job.drain())
    }

    fn leave_rounds(&self, py: Python<'_>) -> PyResult<()> {
        let job = self.0.get()?;
        detached(py, || job.leave_rounds())
    }

    fn is_new_term(
        &self,
        py: Python<'_>,
        number: u64,
        host: u32,
        hosts: u32,
        first_step: u64,
    ) -> PyResult<bool> {
        let (job, term) = (self.0.get()?, Term { number, host, hosts, first_step: Step(first_step) });
        detached(py, || job.is_new_term(term))
    }

    fn regroup(&self, py: Python<'_>, number: u64, host: u32, hosts: u32, first_step: u64) -> PyResult<()> {
        let job = self.0.get()?;
        detached(py, || job.regroup(Term { number, host, hosts, first_step: Step(first_step) }))
    }

    fn close(&self, py: Python<'_>, at_once: bool) -> PyResult<()> {
        let job = self.0.get()?;
        closing(py, at_once, |departure| job.close_with(departure))
    }
}
