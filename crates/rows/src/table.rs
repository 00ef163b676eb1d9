//! What is fixed when a table is created.

use serde::{Deserialize, Serialize};

use crate::ids::RowId;
use crate::init::Init;
use crate::invalid::Invalid;
use crate::optimizer::Optimizer;
use crate::require;
use crate::storage::Storage;

/// The widest row allowed.
pub const MAX_DIM: usize = 1 << 16;

/// The shape and arithmetic of a table's rows.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct TableSpec {
    /// Values in a row.
    pub dim: usize,
    /// How a gradient changes a row.
    pub optimizer: Optimizer,
    /// A row's value before its first update.
    pub init: Init,
    /// How shards keep the values.
    #[serde(default)]
    pub storage: Storage,
}

impl TableSpec {
    /// A table with the default storage.
    pub const fn new(dim: usize, optimizer: Optimizer, init: Init) -> Self {
        Self { dim, optimizer, init, storage: Storage::F32 }
    }

    /// Refuses a table that could not be trained.
    pub fn check(&self) -> Result<(), Invalid> {
        require!((1..=MAX_DIM).contains(&self.dim), "dim must be from 1 to {MAX_DIM}; got {}", self.dim);
        self.optimizer.check()?;
        self.init.check()
    }

    /// All that can never change, which is all but the optimizer's `eps` and `weight_decay`.
    #[must_use]
    pub fn fixed_part(mut self) -> Self {
        match &mut self.optimizer {
            Optimizer::Sgd { weight_decay, .. } => *weight_decay = 0.0,
            Optimizer::Adagrad { eps, weight_decay, .. }
            | Optimizer::RowwiseAdagrad { eps, weight_decay, .. } => {
                (*eps, *weight_decay) = (Optimizer::ADAGRAD_EPS, 0.0)
            }
            Optimizer::Adam { eps, weight_decay, .. } => (*eps, *weight_decay) = (Optimizer::ADAM_EPS, 0.0),
            Optimizer::Ftrl { .. } => {}
        }
        self
    }

    /// Floats in a row: its values, then its optimizer's state.
    pub fn row_floats(&self) -> usize {
        self.dim + self.state_floats()
    }

    /// Floats in a row's optimizer state.
    pub fn state_floats(&self) -> usize {
        self.optimizer.state_floats(self.dim)
    }

    /// Writes a row as it is before its first update.
    #[inline]
    pub fn create(&self, id: RowId, row: &mut [f32]) {
        let (values, state) = row.split_at_mut(self.dim);
        self.init.fill(id, values);
        self.optimizer.reset(state);
    }
}
