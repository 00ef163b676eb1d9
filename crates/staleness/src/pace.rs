//! How fast a table's rows move under its optimizer, and so how much delay they bear.
//!
//! Training is stable while rate x curvature x delay stays small. Adagrad's rate falls with the root of a row's
//! age, and a row's curvature in each update grows with how often it occurs in a batch.

use embank_rows::{Optimizer, TableSpec, Version};

use crate::tuning::Tuning;

/// The constants of the rules that depend on the optimizer.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Pace {
    /// The scale of the budgets, until it is steered.
    pub first_scale: f32,
    /// After how many rounds a budget stops growing.
    pub max_rounds: f32,
    /// How many of a shared table's first rounds are not prefetched.
    pub rounds_without_prefetch: u32,
    late_read_scale: f32,
}

impl Pace {
    pub fn of(spec: &TableSpec, tuning: &Tuning) -> Self {
        let rounds_without_prefetch = tuning.rounds_without_prefetch;
        if !spec.optimizer.is_adagrad() {
            // SGD's best rate leaves a hot row no margin for any delay, and that does not change with age.
            let is_sgd = matches!(spec.optimizer, Optimizer::Sgd { .. });
            return Self {
                first_scale: tuning.constant_lr_scale,
                max_rounds: tuning.constant_lr_max_rounds as f32,
                rounds_without_prefetch,
                late_read_scale: if is_sgd { 0.0 } else { tuning.adam_late_read_scale },
            };
        }
        let first_step = spec.optimizer.lr() * (spec.dim as f32).sqrt();
        let first_scale = (tuning.adagrad_scale / first_step).min(tuning.adagrad_max_scale);
        // What a round of delay costs grows with the square of the step, and falls with the table's age.
        let ratio = first_step / tuning.gentle_step;
        let longer = (ratio * ratio).min(tuning.max_prefetch_factor).max(1.0);
        Self {
            first_scale,
            max_rounds: f32::INFINITY,
            rounds_without_prefetch: (rounds_without_prefetch as f32 * longer) as u32,
            late_read_scale: first_scale * tuning.adagrad_late_read_factor,
        }
    }

    /// How many updates a prefetched row may lack, if it has so many `occurrences` in a batch.
    #[inline]
    pub fn bearable_delay(&self, version: Version, occurrences: f32) -> f32 {
        self.late_read_scale * (version.0 as f32 / occurrences).sqrt()
    }
}
