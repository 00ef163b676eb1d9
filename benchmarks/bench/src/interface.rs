//! What a worker needs of a parameter server, whether that is embank or a peer.

use std::sync::Arc;

use anyhow::Result;
use embank_client::Buffer;
use embank_rows::Batch;

use crate::protocol::{Counters, RowsMoved};

/// The windows that a step is in.
pub struct Window {
    /// Their length in steps.
    pub stride: u32,
    /// The rows that workers step themselves.
    pub hot_rows: u64,
    /// See [`embank_client::WindowStats::lag_percent`].
    pub lag_percent: u64,
}

/// A parameter server as a worker uses it. Values and gradients hold the distinct rows, in order.
pub trait Store {
    /// Starts fetching the rows of a step that is so far ahead of the current one.
    fn prefetch(&mut self, batch: &Arc<Batch>, steps_ahead: u32) -> Result<()>;
    /// The rows of a step. Steps come in the order in which they were prefetched.
    fn lookup(&mut self, batch: &Arc<Batch>) -> Result<&[f32]>;
    /// Ends the step that was last looked up, with its gradients and their learning rate.
    fn update(&mut self, batch: &Arc<Batch>, gradients: &[f32], lr: f32) -> Result<()>;
    /// Room for the model to write a step's gradients.
    fn buffer(&mut self, floats: usize) -> Result<Buffer> {
        Ok(vec![0.0; floats].into())
    }
    /// [`Self::update`], from that room, once its gradients are checked.
    fn update_in_place(&mut self, batch: &Arc<Batch>, gradients: Buffer, lr: f32) -> Result<()> {
        self.update(batch, &gradients, lr)
    }
    /// Ends a step in which this worker has no samples, though others do.
    fn skip_step(&mut self) -> Result<()> {
        Ok(())
    }
    /// If the present step is in windows. Its update then waits for all other workers, in their all-reduce.
    fn window(&self) -> Option<Window> {
        None
    }
    /// Returns once every update is acknowledged.
    fn drain(&mut self) -> Result<()>;
    /// The servers' own values, exactly.
    fn read_values(&mut self, batch: &Arc<Batch>) -> Result<Vec<f32>>;
    /// How many updates the servers say that they have applied.
    fn updates_applied(&self) -> Result<u64>;
    /// At least `host_rows`, `rows_pulled` and `rows_pushed`. Of the workers that share a cache only one has any.
    fn counters(&self) -> Result<Counters>;
    /// The processor time of a process that holds this worker's cache, for one of the workers that share it.
    fn agent_cpu_s(&self) -> f64 {
        0.0
    }
    /// The rows moved so far.
    fn moved(&self) -> RowsMoved {
        RowsMoved::default()
    }
}
