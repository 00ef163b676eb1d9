//! Every rule that steers model quality: how stale a cached row may get, when a gradient is pushed,
//! and how pushes that overlap in time are merged. `docs/coherence.md` explains them with an example.
//!
//! A user sets [`Staleness`]. The constants of the rules are data too, in [`Tuning`]. Shards run
//! [`Budgets`] and [`Overlap`], and caches run [`CachePolicy`]. None of it does I/O or reads a clock.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod alarm;
mod budget;
mod cache_policy;
mod config;
mod pace;
mod precision;
mod steering;
mod training;
mod tuning;
mod usage;
mod window;

pub use alarm::Alarm;
pub use budget::{Budgets, CopyTerms, HeldCopy};
pub use cache_policy::{CachePolicy, Merge, ProbePlan};
pub use config::Staleness;
pub use precision::{PullPrecision, TypicalGradient};
pub use steering::{CostReading, Steering};
pub use training::{CacheReport, ShardReport, Training};
pub use tuning::Tuning;
pub use usage::RowUsage;
pub use window::{Overlap, Window, join_window, open_window, window_floats};
