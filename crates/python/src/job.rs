//! One trainer's part in a declared job.

use embank_client::Term;
use embank_wire::Step;
use pyo3::prelude::*;

use crate::errors::{Unforked, detached};
use crate::table::{Gradients, Table, hand_over};

#[pyclass(frozen, module = "embank._native")]
pub(crate) struct Job(pub Unforked<embank_client::Job>);

#[pymethods]
impl Job {
    fn step(&self, py: Python<'_>, updates: Vec<Gradients<'_>>) -> PyResult<()> {
        let job = self.0.get()?;
        hand_over(py, &updates, |updates| job.step(updates))
    }

    fn check_dense_step(&self, py: Python<'_>, tables: Vec<(Py<Table>, u64)>) -> PyResult<()> {
        let tables = tables.iter().map(|(table, rows)| Ok((table.get().0.get()?, *rows)));
        let (job, tables) = (self.0.get()?, tables.collect::<PyResult<Vec<_>>>()?);
        detached(py, || job.check_dense_step(&tables))
    }

    fn steps_all_rows(&self, py: Python<'_>, tables: Vec<(Py<Table>, u64)>) -> PyResult<()> {
        let tables = tables.iter().map(|(table, rows)| Ok((table.get().0.get()?, *rows)));
        let (job, tables) = (self.0.get()?, tables.collect::<PyResult<Vec<_>>>()?);
        detached(py, || job.steps_all_rows(&tables))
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

    fn handovers(&self) -> PyResult<u64> {
        Ok(self.0.get()?.handovers())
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
        let (spec, term) = (self.0.get()?.spec(), Term { number, host, hosts, first_step: Step(first_step) });
        detached(py, || Ok(spec.term() != term && spec.next(term).map(|_| true)?))
    }

    fn regroup(&self, py: Python<'_>, number: u64, host: u32, hosts: u32, first_step: u64) -> PyResult<()> {
        let job = self.0.get()?;
        detached(py, || job.regroup(Term { number, host, hosts, first_step: Step(first_step) }))
    }

    fn close(&self, py: Python<'_>) -> PyResult<()> {
        let job = self.0.get()?;
        detached(py, || job.close())
    }
}
