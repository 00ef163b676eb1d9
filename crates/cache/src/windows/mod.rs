//! A trainer's side of long rounds. [`embank_wire::Stride`] has the idea.

mod step;

pub use step::{HotWindow, WindowStep};
