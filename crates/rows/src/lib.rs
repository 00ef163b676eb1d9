//! What a row is, and all the arithmetic that is done on one.
//!
//! Replicas apply the same pushes and must agree to the bit, on different processors. So nothing
//! here fuses a multiply with an add, reorders a sum or calls the platform's math library.
//!
//! A *row* is `dim` values followed by its optimizer's state: [`TableSpec::row_floats`] in all.

mod aligned;
mod batch;
mod block;
mod compact;
mod decay;
mod describe;
mod dtype;
mod format;
mod ids;
mod init;
mod invalid;
mod kept;
mod local_steps;
mod many_steps;
mod optimizer;
mod precision;
mod simd;
mod sketch;
mod storage;
mod table;

pub use aligned::{AlignedFloats, room};
pub use batch::Batch;
pub use block::{Block, BlockBuilder, BlockReader};
#[cfg(fuzzing)]
pub use compact::with_each_codec;
pub use compact::{Basis, Precision};
pub use decay::Uses;
pub use dtype::{Dtype, StoredRow};
pub use format::{Format, decode_int8, encode_int8};
pub use ids::{RowId, ShardId, ShardSalt, TableId, Version, mix};
pub use init::Init;
pub use invalid::Invalid;
pub use kept::KeptGradient;
pub use local_steps::{HeldSteps, RowUpdate, mean_rate};
pub use many_steps::{ROWS_AT_ONCE, StepColumns, SteppedRows};
pub use optimizer::{
    MAX_GRADIENT, MAX_LR, MAX_PUSHED_GRADIENT, MAX_SQUARE, Optimizer, check_gradients, check_lr,
    copy_gradients, sum_gradients, sum_scaled_gradients,
};
pub use precision::{PullPrecision, TypicalGradient};
pub use simd::{
    accumulate, add_within, dispatch, lanes_holding, largest_magnitude, mean_square, prefetch, prefetch_at,
};
pub use sketch::{StepSketch, project, projected_step};
pub use storage::{Rounding, Storage, round_to_bits};
pub use table::{MAX_DIM, TableSpec};
