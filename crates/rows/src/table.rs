//! What is fixed when a table is created.

use serde::{Deserialize, Serialize};

use crate::ids::RowId;
use crate::init::Init;
use crate::optimizer::Optimizer;

/// The widest row allowed.
pub const MAX_DIM: usize = 1 << 16;

/// A setting or an argument that cannot be used, and why.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Invalid(pub String);

/// Returns [`Invalid`] unless the condition holds. A comparison with NaN does not hold.
macro_rules! require {
    ($condition:expr, $($message:tt)+) => {
        let holds: bool = $condition;
        if !holds {
            return Err($crate::Invalid(format!($($message)+)));
        }
    };
}
pub(crate) use require;

/// The shape and arithmetic of a table's rows.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct TableSpec {
    /// Values in a row.
    pub dim: usize,
    /// How a gradient changes a row.
    pub optimizer: Optimizer,
    /// A row's value before its first update.
    pub init: Init,
}

impl TableSpec {
    /// Refuses a table that could not be trained.
    pub fn check(&self) -> Result<(), Invalid> {
        require!((1..=MAX_DIM).contains(&self.dim), "dim must be from 1 to {MAX_DIM}; got {}", self.dim);
        self.optimizer.check()?;
        self.init.check()
    }

    /// Floats in a row: its values, then its optimizer's state.
    pub fn row_floats(&self) -> usize {
        self.dim + self.optimizer.state_floats(self.dim)
    }

    /// Writes a row as it is before its first update.
    #[inline]
    pub fn create(&self, id: RowId, row: &mut [f32]) {
        let (values, state) = row.split_at_mut(self.dim);
        self.init.fill(id, values);
        self.optimizer.reset(state);
    }
}
