//! What a worker needs of a parameter server, whether that is embank or a peer.

use std::sync::Arc;

use anyhow::Result;
use embank_rows::Batch;

use crate::protocol::{Counters, RowsMoved, StalenessGauges};

/// A parameter server as a worker uses it. Values and gradients hold the distinct rows, in order.
pub trait Store {
    /// Starts fetching a later step's rows.
    fn prefetch(&mut self, batch: &Arc<Batch>) -> Result<()>;
    /// The rows of a step. Steps come in the order in which they were prefetched.
    fn lookup(&mut self, batch: &Arc<Batch>) -> Result<&[f32]>;
    /// Takes the gradients of the step that was last looked up, and the loss that they are the gradients of.
    fn update(&mut self, batch: &Arc<Batch>, gradients: &[f32], loss: Option<f64>) -> Result<()>;
    /// Returns once every update is acknowledged.
    fn flush(&mut self) -> Result<()>;
    /// The servers' own values, exactly.
    fn read_values(&mut self, batch: &Arc<Batch>) -> Result<Vec<f32>>;
    /// How many updates the servers say that they have applied.
    fn updates_applied(&self) -> Result<u64>;
    /// At least `rows_pulled` and `rows_pushed`.
    fn counters(&self) -> Result<Counters>;
    /// This worker's share of the processor time of a process that holds its cache.
    fn agent_cpu_s(&self) -> f64 {
        0.0
    }
    /// The rows moved so far.
    fn moved(&self) -> RowsMoved {
        RowsMoved::default()
    }
    /// What staleness costs now, if the store measures that.
    fn staleness(&self) -> StalenessGauges {
        StalenessGauges::default()
    }
}
