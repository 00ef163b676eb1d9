//! The generated workloads, for training loops written in Python.

use clap::ValueEnum;
use embank_bench::workload::{self, Kind, Reader, Workload};
use numpy::PyArray1;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

use crate::to_python;

type Taken<'py> = (Bound<'py, PyArray1<u64>>, Bound<'py, PyArray1<f32>>, usize);

#[pyclass(module = "embank_bench._native")]
pub(crate) struct Stream(Box<dyn workload::Stream>);

#[pymethods]
impl Stream {
    #[new]
    fn new(name: &str, seed: u64, worker: Option<u32>) -> PyResult<Self> {
        let kind = Kind::from_str(name, false)
            .map_err(|_| PyValueError::new_err(format!("there is no workload called {name:?}")))?;
        let workload = Workload { kind: Some(kind), seed, ..Workload::default() };
        workload.open(worker.map_or(Reader::HeldOut, Reader::Worker)).map(Self).map_err(to_python)
    }

    /// Flat ids, labels, and the ids in a sample.
    fn take<'py>(&mut self, py: Python<'py>, count: usize, clock: u64) -> PyResult<Taken<'py>> {
        let samples = py.detach(|| self.0.take(count, clock)).map_err(to_python)?;
        Ok((PyArray1::from_vec(py, samples.ids), PyArray1::from_vec(py, samples.labels), samples.width))
    }
}
