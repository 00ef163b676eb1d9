//! The floats of a lane's rows: where they lie, and the loops that add, step and copy them.

mod buffers;
mod free_list;
pub(crate) mod kernels;
mod pages;

use embank_rows::{HeldSteps, Uses};

pub(crate) use self::buffers::{Buffer, Buffers};
pub(crate) use self::pages::Pages;
use super::shard::DateNumber;

/// What a row's held gradients stand for.
#[derive(Clone, Copy, Default)]
pub(crate) struct Held {
    pub steps: HeldSteps,
    pub updates: u32,
    pub occurrences: u32,
    /// The mean of the updates' learning rates. A solo host notes none, since its steps have their own.
    pub mean_rate: f32,
    /// When the first was made.
    pub date: DateNumber,
    /// The step in which a job of several hosts pushes them.
    pub due: u64,
    /// The steps that they came from, as seen from step 0. A solo host notes none, since it decays the row itself.
    pub uses: Uses,
}
