//! The table of one of the PyTorch RPC peer's servers. It has no replica, no log and no versions.

use std::sync::atomic::{AtomicU64, Ordering};

use embank_bench::{LocalTable, Wire};
use embank_rows::{RowId, TableSpec, mix};
use numpy::{PyArray1, PyReadonlyArray1};
use parking_lot::{Mutex, MutexGuard};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

/// Each stripe has a lock of its own, so that RPC's threads seldom wait for each other.
const STRIPES: u64 = 256;

#[pyclass(module = "embank_bench._native", frozen)]
pub(crate) struct PeerTable {
    stripes: Vec<Mutex<LocalTable>>,
    dim: usize,
    /// Gives each pull its own random rounding.
    pulls: AtomicU64,
}

#[pymethods]
impl PeerTable {
    #[new]
    fn new(spec_json: &str) -> PyResult<Self> {
        let spec: TableSpec =
            serde_json::from_str(spec_json).map_err(|error| PyValueError::new_err(error.to_string()))?;
        let stripes = (0..STRIPES).map(|_| Mutex::new(LocalTable::new(spec))).collect();
        Ok(Self { stripes, dim: spec.dim, pulls: AtomicU64::new(0) })
    }

    /// The rows of `ids`, encoded one after another.
    fn pull<'py>(&self, ids: PyReadonlyArray1<'py, i64>, wire: &str) -> PyResult<Bound<'py, PyArray1<u8>>> {
        let (py, ids, wire) = (ids.py(), ids.as_slice()?, parse(wire)?);
        let noise = mix(self.pulls.fetch_add(1, Ordering::Relaxed));
        let encoded = py.detach(|| {
            let mut encoded = Vec::with_capacity(ids.len() * wire.row_bytes(self.dim));
            let mut values = vec![0.0; self.dim];
            for id in ids.iter().map(|&id| RowId(id as u64)) {
                self.stripe(id).read_row(id, &mut values);
                wire.encode(&values, mix(noise ^ id.0), &mut encoded);
            }
            encoded
        });
        Ok(PyArray1::from_vec(py, encoded))
    }

    /// Takes one optimizer step on each row.
    fn push(&self, ids: PyReadonlyArray1<i64>, gradients: PyReadonlyArray1<u8>, wire: &str) -> PyResult<()> {
        let (py, ids, gradients, wire) = (ids.py(), ids.as_slice()?, gradients.as_slice()?, parse(wire)?);
        py.detach(|| {
            let mut gradient = vec![0.0; self.dim];
            for (&id, encoded) in ids.iter().zip(gradients.chunks_exact(wire.row_bytes(self.dim))) {
                wire.decode(encoded, &mut gradient);
                self.stripe(RowId(id as u64)).step_row(RowId(id as u64), &gradient);
            }
        });
        Ok(())
    }

    /// How many updates have been applied.
    fn updates(&self) -> u64 {
        self.stripes.iter().map(|stripe| stripe.lock().updates()).sum()
    }
}

impl PeerTable {
    /// The server was chosen by the hash's upper half.
    fn stripe(&self, id: RowId) -> MutexGuard<'_, LocalTable> {
        self.stripes[(mix(id.0) % STRIPES) as usize].lock()
    }
}

fn parse(wire: &str) -> PyResult<Wire> {
    wire.parse().map_err(PyValueError::new_err)
}
