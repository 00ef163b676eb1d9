//! A control with no servers: rows cost nothing, and updates are dropped. It shows what the model and the barrier take.

use std::sync::Arc;

use anyhow::{Result, bail};
use embank_rows::Batch;

use crate::all_reduce::SharedAllReduce;
use crate::interface::{Store, Window};
use crate::job::Job;
use crate::protocol::Counters;

pub(crate) struct FreeRows {
    dim: usize,
    stride: u32,
    zeros: Vec<f32>,
    /// With `--stride`, workers meet in it as they would in windows with no hot rows.
    all_reduce: Option<SharedAllReduce>,
}

impl FreeRows {
    pub(crate) fn new(job: &Job, all_reduce: Option<SharedAllReduce>) -> Self {
        Self { dim: job.table.dim, stride: job.table.stride.unwrap_or(0), zeros: Vec::new(), all_reduce }
    }
}

impl Store for FreeRows {
    fn prefetch(&mut self, _: &Arc<Batch>, _: u32) -> Result<()> {
        Ok(())
    }

    fn lookup(&mut self, batch: &Arc<Batch>) -> Result<&[f32]> {
        self.zeros.resize(batch.distinct().len() * self.dim, 0.0);
        Ok(&self.zeros)
    }

    fn update(&mut self, _: &Arc<Batch>, _: &[f32], _: f32) -> Result<()> {
        self.skip_step()
    }

    fn skip_step(&mut self) -> Result<()> {
        self.all_reduce.as_ref().map_or(Ok(()), |it| it.lock().sum(&mut [0.0]))
    }

    fn window(&self) -> Option<Window> {
        self.all_reduce.as_ref().map(|_| Window { stride: self.stride, hot_rows: 0, lag_percent: 0 })
    }

    fn drain(&mut self) -> Result<()> {
        Ok(())
    }

    fn read_values(&mut self, _: &Arc<Batch>) -> Result<Vec<f32>> {
        bail!("free rows have no values")
    }

    fn updates_applied(&self) -> Result<u64> {
        Ok(0)
    }

    fn counters(&self) -> Result<Counters> {
        Ok(Counters::new())
    }
}
