//! A worker of the PyTorch RPC peer: the benchmark's own loop, on a store whose calls go through Python.
//!
//! The store splits a batch's distinct rows by server and encodes them. `torch_rpc.py` carries them.

use std::collections::VecDeque;
use std::sync::Arc;

use anyhow::{Context, Result};
use embank_bench::{Counters, Job, Store, Wire};
use embank_link::Security;
use embank_rows::{Batch, mix};
use numpy::{PyArray1, PyReadonlyArray1};
use pyo3::prelude::*;

use crate::to_python;

/// A worker waits only once this many steps' pushes are unanswered, which keeps the links full.
const STEPS_OF_PUSHES_IN_FLIGHT: usize = 8;

/// Joins a benchmark run as a worker, over the transport that `connect(address, index, spec_json)` returns.
#[pyfunction]
pub(crate) fn run_worker(collector: &str, connect: &Bound<'_, PyAny>) -> PyResult<()> {
    let open = |job: &Job, index: u32| {
        let transport = connect.call1((&job.address, index, serde_json::to_string(&job.spec())?))?;
        Ok(PeerStore {
            servers: transport.getattr("servers")?.extract()?,
            transport,
            dim: job.spec().dim,
            wire: job.wire(),
            prefetched: VecDeque::new(),
            current: Vec::new(),
            pushes: VecDeque::new(),
            values: Vec::new(),
            noise: mix(index.into()),
            rows_pulled: 0,
            rows_pushed: 0,
        })
    };
    embank_bench::work(collector, &Security::default(), open).map_err(to_python)
}

struct PeerStore<'py> {
    transport: Bound<'py, PyAny>,
    servers: usize,
    dim: usize,
    wire: Wire,
    prefetched: VecDeque<Vec<Pull<'py>>>,
    /// The pulls of the batch that was looked up last.
    current: Vec<Pull<'py>>,
    /// The futures of unanswered pushes, oldest first.
    pushes: VecDeque<Bound<'py, PyAny>>,
    values: Vec<f32>,
    noise: u64,
    rows_pulled: u64,
    rows_pushed: u64,
}

/// A request for the rows of one batch that one server holds.
struct Pull<'py> {
    /// Where each of them is among the batch's distinct rows.
    indices: Vec<usize>,
    ids: Bound<'py, PyArray1<i64>>,
    future: Bound<'py, PyAny>,
}

impl<'py> PeerStore<'py> {
    /// Sends one request to each server.
    fn pull(&mut self, batch: &Batch, wire: Wire) -> Result<Vec<Pull<'py>>> {
        let mut by_server = vec![Vec::new(); self.servers];
        for (i, id) in batch.distinct().iter().enumerate() {
            by_server[((mix(id.0) >> 32) as usize * self.servers) >> 32].push(i);
        }
        self.rows_pulled += batch.distinct().len() as u64;
        let request = |(server, indices): (usize, Vec<usize>)| {
            let ids = indices.iter().map(|&i| batch.distinct()[i].0 as i64);
            let ids = PyArray1::from_iter(self.transport.py(), ids);
            let future = self.transport.call_method1("pull", (server, &ids, wire.to_string()))?;
            Ok(Pull { indices, ids, future })
        };
        by_server.into_iter().enumerate().map(request).collect()
    }

    /// Waits for the answers, and puts their rows in the batch's order.
    fn receive(&mut self, pulls: &[Pull<'py>], wire: Wire) -> Result<&[f32]> {
        self.values.resize(pulls.iter().map(|pull| pull.indices.len() * self.dim).sum(), 0.0);
        for pull in pulls {
            let rows: PyReadonlyArray1<u8> =
                pull.future.call_method0("wait")?.call_method0("numpy")?.extract()?;
            for (&i, row) in pull.indices.iter().zip(rows.as_slice()?.chunks_exact(wire.row_bytes(self.dim)))
            {
                wire.decode(row, &mut self.values[i * self.dim..][..self.dim]);
            }
        }
        Ok(&self.values)
    }

    fn wait_for_pushes(&mut self, left_in_flight: usize) -> Result<()> {
        for future in self.pushes.drain(..self.pushes.len().saturating_sub(left_in_flight)) {
            future.call_method0("wait")?;
        }
        Ok(())
    }
}

impl Store for PeerStore<'_> {
    fn prefetch(&mut self, batch: &Arc<Batch>, _steps_ahead: u32) -> Result<()> {
        let pulls = self.pull(batch, self.wire)?;
        self.prefetched.push_back(pulls);
        Ok(())
    }

    fn lookup(&mut self, batch: &Arc<Batch>) -> Result<&[f32]> {
        if self.prefetched.is_empty() {
            self.prefetch(batch, 0)?;
        }
        let pulls = self.prefetched.pop_front().context("a batch was prefetched")?;
        self.receive(&pulls, self.wire)?;
        self.current = pulls;
        Ok(&self.values)
    }

    fn update(&mut self, _: &Arc<Batch>, gradients: &[f32], _lr: f32) -> Result<()> {
        for (server, Pull { indices, ids, .. }) in self.current.drain(..).enumerate() {
            let mut encoded = Vec::with_capacity(indices.len() * self.wire.row_bytes(self.dim));
            for &i in &indices {
                self.noise = self.noise.wrapping_add(1);
                self.wire.encode(&gradients[i * self.dim..][..self.dim], mix(self.noise), &mut encoded);
            }
            let arguments =
                (server, ids, PyArray1::from_vec(self.transport.py(), encoded), self.wire.to_string());
            self.pushes.push_back(self.transport.call_method1("push", arguments)?);
            self.rows_pushed += indices.len() as u64;
        }
        self.wait_for_pushes(STEPS_OF_PUSHES_IN_FLIGHT * self.servers)
    }

    fn drain(&mut self) -> Result<()> {
        self.wait_for_pushes(0)
    }

    fn read_values(&mut self, batch: &Arc<Batch>) -> Result<Vec<f32>> {
        let pulls = self.pull(batch, Wire::F32)?;
        Ok(self.receive(&pulls, Wire::F32)?.to_vec())
    }

    fn updates_applied(&self) -> Result<u64> {
        Ok(self.transport.call_method0("updates")?.extract()?)
    }

    fn counters(&self) -> Result<Counters> {
        Ok([
            ("host_rows".into(), self.rows_pushed),
            ("rows_pulled".into(), self.rows_pulled),
            ("rows_pushed".into(), self.rows_pushed),
        ]
        .into())
    }
}
