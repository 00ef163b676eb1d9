//! The benchmark's worker loop, for peers that are written in Python.

use std::sync::Arc;

use anyhow::Result;
use embank_bench::{Counters, Store};
use embank_link::Security;
use embank_rows::Batch;
use numpy::ndarray::ArrayView1;
use numpy::{PyArray1, PyReadonlyArray1};
use pyo3::prelude::*;

use crate::to_python;

/// Joins a benchmark run as a worker, with the store that `open(address, index, spec_json)` returns.
#[pyfunction]
pub(crate) fn run_worker(collector: &str, open: &Bound<'_, PyAny>) -> PyResult<()> {
    let open = |job: &embank_bench::Job, index| {
        let store = open.call1((&job.address, index, serde_json::to_string(&job.spec())?))?;
        Ok(PeerStore { store, values: None })
    };
    embank_bench::work(collector, &Security::default(), open).map_err(to_python)
}

struct PeerStore<'py> {
    store: Bound<'py, PyAny>,
    values: Option<PyReadonlyArray1<'py, f32>>,
}

impl<'py> PeerStore<'py> {
    fn call_with_ids(&self, method: &str, batch: &Batch) -> PyResult<Bound<'py, PyAny>> {
        let ids: &[u64] = zerocopy::transmute_ref!(batch.distinct());
        self.store.call_method1(method, (PyArray1::from_slice(self.store.py(), ids),))
    }
}

impl Store for PeerStore<'_> {
    fn prefetch(&mut self, batch: &Arc<Batch>) -> Result<()> {
        Ok(self.call_with_ids("prefetch", batch).map(drop)?)
    }

    fn lookup(&mut self, batch: &Arc<Batch>) -> Result<&[f32]> {
        self.values = None;
        let values = self.call_with_ids("lookup", batch)?.extract()?;
        Ok(self.values.insert(values).as_slice()?)
    }

    #[allow(unsafe_code, reason = "a copy would be charged to the peer, and embank's client makes none")]
    fn update(&mut self, _: &Arc<Batch>, gradients: &[f32], _loss: Option<f64>) -> Result<()> {
        // SAFETY: the array must not be used after `gradients` is gone, nor written. The only peer reads it
        // during this call and keeps no reference, and the function that leads here is private to it.
        let lent = unsafe { PyArray1::borrow_from_array(&ArrayView1::from(gradients), self.store.clone()) };
        Ok(self.store.call_method1("update", (lent,)).map(drop)?)
    }

    fn flush(&mut self) -> Result<()> {
        Ok(self.store.call_method0("flush").map(drop)?)
    }

    fn counters(&self) -> Result<Counters> {
        Ok(self.store.getattr("counters")?.extract()?)
    }
}
