//! Jobs that train in windows: their plans, their trainers' all-reduce, and the check on their hot rows.
//!
//! Each trainer drives the real [`embank_cache::Windows`]. All checks of other synchronous jobs apply as well.

mod all_reduce;
mod hot_steps;
mod plan;

pub(crate) use all_reduce::AllReduces;
pub(crate) use hot_steps::HotRecord;
pub use plan::WindowPlan;
pub(crate) use plan::use_adagrad;
