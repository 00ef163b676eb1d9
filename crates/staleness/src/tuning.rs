//! The constants of the staleness rules, each with the evidence for its value.
//!
//! They are part of a table's settings, so that both replicas and every cache agree on them, and so that
//! an experiment needs no rebuild: `embank bench --tune hot_row_share=0.25`. None of them can break a
//! promise. A *round* is one push from each worker. `journal/quality.md` has the runs that are quoted.

use embank_rows::{Invalid, require};
use serde::{Deserialize, Serialize};

/// Defines [`Tuning`], so that each constant's name, type, value and evidence are written once.
macro_rules! tuning {
    ($($(#[$doc:meta])* $name:ident: $type:ty = $default:expr,)*) => {
        /// The constants of the staleness rules. They are for experiments: users should not need them.
        #[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
        #[serde(default)]
        pub struct Tuning {
            $($(#[$doc])* pub $name: $type,)*
        }

        impl Default for Tuning {
            fn default() -> Self {
                Self { $($name: $default,)* }
            }
        }

        impl Tuning {
            /// Each constant's name and value.
            pub fn values(&self) -> impl Iterator<Item = (&'static str, f64)> + use<> {
                [$((stringify!($name), f64::from(self.$name)),)*].into_iter()
            }

            /// Changes the constant called `name`.
            pub fn set(&mut self, name: &str, value: f64) -> Result<(), Invalid> {
                check_value(name, value)?;
                match name {
                    $(stringify!($name) => self.$name = value as $type,)*
                    _ => {
                        let names = [$(stringify!($name),)*].join(", ");
                        return Err(Invalid(format!("there is no constant {name:?}; there are {names}")));
                    }
                }
                Ok(())
            }
        }
    };
}

tuning! {
    /// Under Adagrad the default scale is this over `lr x sqrt(dim)`, the length of a first step. Fitted on
    /// `clicks`: a rule that ignored the width cost 0.5% of log loss at 64 floats.
    adagrad_scale: f32 = 1.1,
    /// The most that Adagrad's default scale can be. Twice this cost up to 0.05% more on `clicks`.
    adagrad_max_scale: f32 = 7.0,
    /// Adam's default scale. On `clicks`, 0.7, 2 and 6 gave log losses of 0.5186, 0.5189 and 0.5204.
    adam_scale: f32 = 1.5,
    /// SGD's default scale. 1 diverged on `clicks`, and 0.25 was safe only at half the best rate.
    sgd_scale: f32 = 0.125,
    /// The least share of the scale that a row gets, however hot. Giving hot rows the whole scale cost
    /// 0.16% in place of 0.04%, and saved 3% more rows.
    hot_row_share: f32 = 0.5,
    /// The budgets of rare rows grow as the number of workers to this power. One budget for all cost
    /// 0.10% with 8 workers, and nothing with 500.
    rare_row_exponent: f32 = 0.15,
    /// A row's marks are announced only if they are this many rounds apart. Reasoned, not fitted: an
    /// announcement goes to every worker, and below this it costs more than asking at each use.
    announce_rounds: u32 = 2,

    /// A young row is read late if it occurs this often in the batches that have it. From a simulation of
    /// 500 workers, in which late reads took the cost of a prefetch from 1.2% to nothing.
    late_read_occurrences: f32 = 1.5,
    /// With many workers, a row is read late until it bears a delay of this many rounds. With 1, the
    /// hottest rows of 500 workers began to oscillate.
    late_read_rounds: u32 = 2,
    /// A row that is seen this often, in one batch or in as many, is hot and not just lucky. Not fitted.
    hot_row_sightings: u32 = 6,

    /// Up to this many workers need no warm-up, and step just as PyTorch would. Chosen, not fitted.
    few_workers: u32 = 16,
    /// The longest warm-up of the learning rate. With 500 workers, 20 rounds gave 0.5191 and 60 gave
    /// 0.5196, where runs without one scattered from 0.5248 to 0.5344.
    max_warmup_rounds: u32 = 24,
    /// A writer stops counting as a worker after missing this many rounds. Not fitted.
    idle_rounds: u32 = 16,

    /// Below this version a row's steps are large, so a push that missed nothing still opens a window.
    /// That took 8 ranks under DDP from a cost of 0.2% to 0.4% down to 0.008%.
    young_row_versions: u32 = 16,
    /// In a table's first rounds that holds even for a row that occurred once. Not fitted.
    first_rounds: u32 = 8,
    /// A push joins a window whose learning rate differs from its own by at most this share. Schedulers
    /// change the rate a little in every step, and free-running workers are never at the same step.
    window_lr_tolerance: f32 = 0.125,

    /// A cache holds back at most this share of the write bound, so that a row can take more updates
    /// while its push is on the way. Not fitted.
    write_bound_share: f32 = 0.875,
    /// How many updates of a hot row may be in flight beyond its budget. With no such limit and no late
    /// reads, 500 workers lost 6%.
    extra_in_flight: u32 = 2,
    /// Buffered gradients are sent first if the learning rate changes by more than this factor. Not fitted.
    large_lr_change: f32 = 1.5,

    /// The oscillation above which a step counts as harmful. Healthy runs stay near 1 or 2, and reach 5
    /// under SGD.
    oscillation_limit: f32 = 8.0,
    /// How many such steps it takes to warn. Healthy runs of 500 workers have 30 to 60 at their start.
    oscillation_steps: u32 = 96,
}

impl Tuning {
    pub(crate) fn check(&self) -> Result<(), Invalid> {
        self.values().try_for_each(|(name, value)| check_value(name, value))
    }
}

/// The cap keeps the rules' integer arithmetic from overflowing.
fn check_value(name: &str, value: f64) -> Result<(), Invalid> {
    require!((0.0..=1e6).contains(&value), "{name} must be from 0 to a million; got {value}");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_constant_is_changed_by_its_name_and_a_wrong_one_changes_nothing() {
        let mut tuning = Tuning::default();
        tuning.set("hot_row_share", 0.25).unwrap();
        assert!(tuning.set("hot_share", 1.0).unwrap_err().0.contains("hot_row_share"));
        assert!(tuning.set("idle_rounds", f64::NAN).is_err());
        assert_eq!(tuning, Tuning { hot_row_share: 0.25, ..Tuning::default() });
    }
}
