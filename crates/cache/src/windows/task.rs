//! What [`crate::Windows`] asks its driver to do.

use std::sync::Arc;

use embank_rows::Batch;
use embank_wire::Time;

use super::step::WindowStep;
use crate::call::{Call, Control, Gradients, PendingCall};
use crate::command::Objection;
use crate::config::{Handle, Rank};

/// Which of its own calls the trainer is in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// It is about to look rows up.
    Lookup,
    /// It has [begun a step](crate::Windows::begin_step).
    Step,
    /// It has [begun a drain](crate::Windows::begin_drain).
    Drain,
}

/// The driver's next piece of work. If that fails, the driver reports nothing, and will be given it again.
#[derive(Debug)]
pub enum Task {
    /// Sum this buffer over all trainers of all hosts, and give it [back](crate::Windows::finish_sum).
    AllReduce(Vec<f32>),
    /// Make this call on the host's cache, and [report its outcome](crate::Windows::finish_call).
    Call(TrainerCall),
}

/// A call on the host's cache.
#[derive(Debug)]
#[allow(missing_docs, reason = "they are described in `Call`")]
pub enum TrainerCall {
    Prefetch {
        batches: Vec<(Handle, Arc<Batch>)>,
        steps_ahead: u32,
    },
    /// The trainer's own step if it has `gradients`, and otherwise an empty one.
    Step {
        gradients: Option<Vec<Gradients>>,
        objection: Objection,
        window: Option<WindowStep>,
    },
    Drain,
    Control(Control),
}

impl TrainerCall {
    /// The call, as the trainer of this `rank` begins it `now`.
    pub fn pending(self, now: Time, rank: Rank) -> PendingCall {
        let begin = |call| PendingCall::new(now, rank, call);
        match self {
            Self::Prefetch { batches, steps_ahead } => begin(Call::Prefetch { batches, steps_ahead }),
            Self::Step { gradients, objection, window } => {
                begin(Call::Step(gradients.unwrap_or_default())).with_objection(objection).in_window(window)
            }
            Self::Drain => begin(Call::Drain),
            Self::Control(control) => begin(control.into()),
        }
    }
}
