//! A trainer's side of long rounds. [`embank_wire::Stride`] has the idea, and [`Windows`] is the way in.

mod announced;
mod hot;
mod lag;
mod machine;
mod readiness;
mod step;
mod tables;
mod task;
mod vote;

pub use machine::{WindowOptions, WindowStats, Windows};
pub use step::{HotWindow, WindowStep};
pub use task::{Purpose, Task, TrainerCall};
pub use vote::WhyOut;
