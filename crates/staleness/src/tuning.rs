//! The constants of the staleness rules, each with the evidence for its value.
//!
//! They are part of a table's settings, so that both replicas and every cache agree on them, and so that
//! an experiment needs no rebuild: `embank bench --tune crowd_exponent=0.25`. None of them can break a
//! promise. A *round* is one push from each worker. `journal/{quality,steering,hot-rows}.md` have the
//! runs that are quoted. A cost is a rise in held-out log loss, with 8 caches unless said.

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
    /// Under Adagrad the first scale is this over `lr x sqrt(dim)`, the length of a first step. On MovieLens it
    /// adds under 0.01% to the cost of having no cache. Twenty times this costs 0.9%.
    adagrad_scale: f32 = 0.036,
    /// The most that Adagrad's first scale can be. On MovieLens 0.26 added 0.03%, and 0.53 added 0.09%.
    adagrad_max_scale: f32 = 0.23,
    /// The first scale under Adam and SGD. On MovieLens the steering took both to about half of it.
    constant_lr_scale: f32 = 0.13,
    /// Their steps do not shrink, so their budgets stop growing after this many rounds. Not fitted.
    constant_lr_max_rounds: u32 = 1000,
    /// Budgets grow as the number of caches to this power, so that the steering starts near its goal. The
    /// budgets at which it settled grew with the power 0.33 on `shop`, and 0.36 on `clicks`.
    crowd_exponent: f32 = 0.35,
    /// A row's marks are announced only if they are this many rounds apart. Reasoned, not fitted: an
    /// announcement goes to every worker, and below this it costs more than asking at each use.
    announce_rounds: u32 = 2,
    /// How many updates a row's mean number of occurrences remembers. Not fitted.
    occurrence_memory: u32 = 256,
    /// How many pushes the estimate of a row's sharing remembers. A new row counts as shared by all,
    /// because counting it as private doubled the cost on MovieLens.
    sharing_memory: u32 = 10,
    /// A cache believes that it is the only one after this many steps. By then the first pushes of the
    /// others have been applied. Not fitted.
    alone_after_steps: u32 = 4,

    /// The share of a cached row's occurrences that the meter measures. Each probe costs as much as a miss.
    /// At 0.02 the noise of a million samples' readings was as large as `max_cost`, and no fewer rows moved.
    probe_share: f32 = 0.05,
    /// After n times this many rounds it measures only one step in n, since the steering's memory has grown.
    probe_rounds: u32 = 1000,
    /// It always measures at least one step in this many.
    max_probe_period: u32 = 10,
    /// About the most probes in one step.
    max_probes: u32 = 1024,
    /// Under Adam the readings are multiplied by this. DeepFM on MovieLens lost 0.10% where they said 0.04%.
    adam_cost_factor: f32 = 3.0,
    /// The steering remembers the readings of this many rounds...
    steering_min_memory: u32 = 100,
    /// ...and of this share of the table's age. A fast loop did worse than a fixed scale.
    steering_memory_share: f32 = 0.33,
    /// The age, in rounds, at which that memory stops growing, so that a long run still follows its data.
    steering_max_age: u32 = 100_000,
    /// The first scale counts as right with the weight of this many rounds of readings.
    steering_prior_rounds: u32 = 30,
    /// The cost counts as at least this many standard errors of the readings. With 0, MovieLens's last scale
    /// ranged from 0.2 to 0.6 between seeds, and with 2 from 0.2 to 0.34. With 3 it did not rise.
    steering_noise_floor: f32 = 2.25,
    /// The scale rises by at most this share in a round. Three times this saved nothing on MovieLens or `shop`.
    steering_rise: f32 = 0.01,
    /// The scale falls by at most this share in a round.
    steering_fall: f32 = 0.05,
    /// The scale changes only by more than this share, since each fall makes every cache check its copies.
    gain_step: f32 = 0.1,
    /// The scale stays below so many times the first one, which is about the fixed scale of version 0.1.
    max_gain: f32 = 20.0,
    /// The scale stays above this share of the first one, where the meter still has hits to measure.
    min_gain: f32 = 0.1,

    /// A shared table is not prefetched in this many first rounds. With no cache, MovieLens cost 0.095% at 0,
    /// 0.039% at 8 and 0.030% at 30.
    rounds_without_prefetch: u32 = 30,
    /// Under Adagrad that grows with the square of `lr x sqrt(dim)` above this. Simulated DeepFM, whose first step is
    /// 0.4, cost 0.107% at 30 rounds and 0.076% at 400.
    gentle_step: f32 = 0.14,
    /// It grows by at most this factor. Not fitted.
    max_prefetch_factor: f32 = 10.0,
    /// Prefetching pauses if the meter reads over so many times `max_cost` under the first scale or less. That
    /// took `news` with 64 caches from 0.28% to 0.03%.
    pause_cost_factor: f32 = 1.5,
    /// The reading must be that high by so many standard errors. Not fitted.
    pause_errors: f32 = 3.0,
    /// A pause lasts so many times the table's age, by when a prefetch should cost a quarter as much...
    pause_ages: u32 = 3,
    /// ...and at most this many rounds. Not fitted.
    max_pause_rounds: u32 = 100_000,
    /// Under Adagrad, late reads are judged at so many times the first scale. Half of it makes them last four
    /// times as long. On 8 shared caches, runs of `clicks` that outlasted them lost 0.35% at 15, and 0.26% at 7.5.
    adagrad_late_read_factor: f32 = 4.0,
    /// The scale at which late reads are judged under Adam. Fitted on `clicks`; never ending them gained nothing
    /// on MovieLens. Under SGD they never end, because DeepFM then diverged at its best rate.
    adam_late_read_scale: f32 = 0.75,
    /// A young row is read late if it occurs this often in the batches that have it. With no late reads,
    /// `shop` with 64 caches cost 0.12% in place of 0.04%.
    late_read_occurrences: f32 = 1.5,
    /// While any row is worth a late read, so is each that could not bear a prefetch with this share of its
    /// tolerance. With 1, `clicks` on 8 shared caches and full links cost 0.27%, and with 0.2 nothing.
    late_read_margin: f32 = 0.2,
    /// From so many rows a step for each shard, cold rows are pushed only after the late read. On full links that
    /// gained a quarter on `shop`. With fewer rows, a second push and a second frame would cost more than they save.
    cold_push_rows: u32 = 64,
    /// With up to this many caches, a push never joins a window straight after its own writer's. Not fitted.
    few_caches: u32 = 16,
    /// A row that is seen this often, in one batch or in as many, is hot and not just lucky. Not fitted.
    hot_row_sightings: u32 = 6,
    /// A writer stops counting as a worker after missing this many rounds. Not fitted.
    idle_rounds: u32 = 16,

    /// Below this version a row's steps are large, so a push that missed nothing still opens a window.
    /// Without that, MovieLens cost 0.105% in place of 0.067%, and Frappe 3.5% in place of nothing.
    young_row_versions: u32 = 16,
    /// In a table's first rounds that holds even for a row that occurred once. That gains 0.007% on MovieLens.
    first_rounds: u32 = 8,
    /// A push joins a window whose learning rate differs from its own by at most this share. Schedulers
    /// change the rate a little in every step, and free-running workers are never at the same step.
    window_lr_tolerance: f32 = 0.125,

    /// A cache holds back at most this share of the write bound, so that a row can take more updates
    /// while its push is on the way. Not fitted.
    write_bound_share: f32 = 0.875,
    /// How many updates of a hot row may be in flight beyond its budget. With no such limit and no late
    /// reads, 500 workers lost 6%. With late reads, and 8 or 64 workers, it made no difference.
    extra_in_flight: u32 = 2,

    /// The oscillation above which a step counts as harmful. Healthy runs stay near 1 or 2, and reach 5
    /// under SGD.
    oscillation_limit: f32 = 8.0,
    /// A new table's start is judged after this many of a cache's steps.
    start_rounds: u32 = 32,
    /// Workers that run freely are warned if the hottest rows' sums of squares are then so many times too large.
    /// Runs that lost over 0.2% had means of 22 to 187, and `shop`, which lost nothing, at most 18.
    inflation_limit: f32 = 25.0,
    /// How many more harmful steps than harmless ones it takes to warn. Healthy runs of 500 workers oscillate
    /// for 30 to 60 steps at their start.
    alarm_steps: u32 = 96,
    /// The meter's reading above which a step counts as harmful. MovieLens reads 1% under version 0.1's budgets.
    /// Frappe reads up to 0.4% for its first hundred rounds, and ends no worse for it.
    harmful_cost: f32 = 0.006,
    /// The reading must also be so many times `max_cost`, around which the steering wanders.
    harmful_cost_factor: f32 = 3.0,

    /// The compact wire gives a gradient an error of this share of a typical one-sample gradient, as root mean
    /// squares. `journal/predicted-rows.md` has the runs behind this and the next four.
    compact_push_error: f32 = 0.15,
    /// A gradient that the optimizer may scale up gets an error of at most this share of its own size.
    compact_max_error: f32 = 0.2,
    /// The same under Adagrad and Adam, which scale each column up. With 0.2, Adagrad on MovieLens cost 0.07%, not 0.02%.
    compact_column_error: f32 = 0.1,
    /// The error of a row that is pulled for one sample, as a share of its own size. A row that serves more gets less.
    compact_pull_error: f32 = 0.09,
    /// The error of a row that a lone cache keeps.
    compact_kept_error: f32 = 0.03,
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
        tuning.set("crowd_exponent", 0.25).unwrap();
        assert!(tuning.set("crowd_power", 1.0).unwrap_err().0.contains("crowd_exponent"));
        assert!(tuning.set("idle_rounds", f64::NAN).is_err());
        assert_eq!(tuning, Tuning { crowd_exponent: 0.25, ..Tuning::default() });
    }
}
