//! One trainer's part in a declared job.

use pyo3::prelude::*;

use crate::errors::{Unforked, detached};
use crate::table::{Gradients, hand_over};

#[pyclass(frozen, module = "embank._native")]
pub(crate) struct Job(pub Unforked<embank_client::Job>);

#[pymethods]
impl Job {
    fn step(&self, py: Python<'_>, updates: Vec<Gradients<'_>>) -> PyResult<()> {
        let job = self.0.get()?;
        hand_over(py, &updates, |updates| job.step(updates))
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

    fn close(&self, py: Python<'_>) -> PyResult<()> {
        let job = self.0.get()?;
        detached(py, || job.close())
    }
}
