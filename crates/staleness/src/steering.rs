//! Steers the scale of a table's budgets until staleness costs what the user allows.
//!
//! Caches measure the cost and send their readings with their pushes, so each shard steers by its log and
//! both replicas agree. Single readings are very noisy, and a fast feedback loop on them does worse than a
//! fixed scale. But the cost is about proportional to the scale, so this estimates that one factor over a
//! long stretch of training, and moves slowly towards the scale that follows from it.
//!
//! A cost that stays high under tight budgets is the delay of prefetching, which no scale removes. Prefetching
//! then pauses. What it would cost cannot be measured meanwhile, so it is tried again when the table is older.

use serde::{Deserialize, Serialize};

use crate::config::Staleness;

/// What one cache's meter read over some steps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CostReading {
    /// The mean share by which staleness raised a step's loss. Noise often makes it negative.
    pub cost: f32,
    /// How many steps that is the mean of.
    pub steps: u32,
}

/// The state of the steering. All sums fade, and are counted in rounds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Steering {
    /// The scale in use, over the scale at the start.
    gain: f32,
    /// Where `gain` would be if it moved smoothly. It moves in jumps, because every fall makes the caches
    /// check all their copies.
    smooth_gain: f64,
    rounds: f64,
    cost_sum: f64,
    /// The variance that noise gives `cost_sum`.
    cost_variance: f64,
    gain_sum: f64,
    /// What is left of the belief that the first scale is the right one.
    prior: f64,
    /// The round in which the latest pause in prefetching ends.
    prefetch_from: u32,
    is_paused: bool,
}

impl Default for Steering {
    fn default() -> Self {
        Self {
            gain: 1.0,
            smooth_gain: 1.0,
            rounds: 0.0,
            cost_sum: 0.0,
            cost_variance: 0.0,
            gain_sum: 0.0,
            prior: 1.0,
            prefetch_from: 0,
            is_paused: false,
        }
    }
}

impl Steering {
    /// The scale in use, over the scale at the start.
    pub fn gain(&self) -> f32 {
        self.gain
    }

    /// The share of the loss that staleness has lately cost, once there is a reading.
    pub fn cost(&self) -> Option<f32> {
        (self.rounds > 0.0).then(|| (self.cost_sum / self.rounds) as f32)
    }

    /// The round before which caches should not prefetch.
    pub fn prefetch_from(&self) -> u32 {
        self.prefetch_from
    }

    /// Takes a reading from one of so many `caches`, when the table has been trained for `age` rounds.
    pub(crate) fn add(&mut self, staleness: &Staleness, reading: CostReading, caches: u32, age: u32) {
        let tuning = &staleness.tuning;
        if !reading.cost.is_finite() {
            return;
        }
        if self.is_paused && age >= self.prefetch_from {
            self.forget_readings(false);
        }
        let rounds = f64::from(reading.steps) / f64::from(caches.max(1));
        let memory = f64::from(tuning.steering_min_memory.max(1))
            + f64::from(age.min(tuning.steering_max_age)) * f64::from(tuning.steering_memory_share);
        let kept = memory / (memory + rounds);
        self.rounds = kept * self.rounds + rounds;
        let cost = rounds * f64::from(reading.cost.clamp(-1.0, 1.0));
        self.cost_sum = kept * self.cost_sum + cost;
        self.cost_variance = kept * kept * self.cost_variance + cost * cost;
        self.gain_sum = kept * self.gain_sum + rounds * f64::from(self.gain);
        self.prior *= kept;
        if staleness.staleness_scale.is_some() {
            return;
        }

        let (allowed, prior) =
            (f64::from(staleness.max_cost), self.prior * f64::from(tuning.steering_prior_rounds));
        // Dividing by a sum that noise has taken near zero would send the scale far too high.
        let cost_sum = self.cost_sum.max(f64::from(tuning.steering_noise_floor) * self.cost_variance.sqrt());
        let wanted = allowed * (self.gain_sum + prior) / (cost_sum + prior * allowed).max(1e-30);
        let lowest = self.smooth_gain / (1.0 + rounds * f64::from(tuning.steering_fall));
        let highest = self.smooth_gain * (1.0 + rounds * f64::from(tuning.steering_rise));
        self.smooth_gain =
            wanted.max(lowest).min(highest).min(tuning.max_gain.into()).max(tuning.min_gain.into());
        let (smooth, jump) = (self.smooth_gain as f32, 1.0 + tuning.gain_step);
        if smooth > self.gain * jump || smooth * jump < self.gain {
            self.gain = smooth;
        }

        let surely = self.cost_sum - f64::from(tuning.pause_errors) * self.cost_variance.sqrt();
        let is_too_high = surely > f64::from(tuning.pause_cost_factor) * allowed * self.rounds;
        if is_too_high && self.gain <= 1.0 && !self.is_paused {
            let pause = age.saturating_mul(tuning.pause_ages).min(tuning.max_pause_rounds);
            self.prefetch_from = age.saturating_add(pause);
            self.forget_readings(true);
        }
    }

    /// Readings from before a pause began or ended say nothing of what the scale costs now.
    fn forget_readings(&mut self, is_paused: bool) {
        let Self { gain, smooth_gain, prefetch_from, .. } = *self;
        *self = Self { gain, smooth_gain, prefetch_from, is_paused, ..Self::default() };
    }
}

#[cfg(test)]
mod tests {
    use embank_rows::mix;

    use super::*;

    /// The gain after 3,000 rounds of 8 caches, if the cost at a gain of 1 is `cost`. Noise is ten times the signal.
    fn steered(cost: f32) -> (Steering, u32) {
        let (staleness, mut steering, mut falls) = (Staleness::default(), Steering::default(), 0);
        for push in 0..24_000 {
            let noise = (mix(push) as u16 as f32 / 32_768.0 - 1.0) * 10.0;
            let before = steering.gain();
            steering.add(
                &staleness,
                CostReading { cost: cost * before * (1.0 + noise), steps: 1 },
                8,
                push as u32 / 8,
            );
            falls += u32::from(steering.gain() < before);
        }
        (steering, falls)
    }

    #[test]
    fn the_cost_settles_at_what_is_allowed_from_above_and_from_below_with_few_falls() {
        let allowed = Staleness::default().max_cost;
        for times in [0.2, 1.0, 5.0] {
            let (steering, falls) = steered(times * allowed);
            assert!((0.7..1.4).contains(&(steering.gain() * times)), "{steering:?}");
            assert!((0.7..1.4).contains(&(steering.cost().unwrap() / allowed)), "{steering:?}");
            assert!(falls < 30, "{falls}");
        }
    }

    #[test]
    fn readings_that_are_all_noise_do_not_raise_the_scale() {
        let (staleness, mut steering) = (Staleness::default(), Steering::default());
        for push in 0..8000 {
            let cost = staleness.max_cost * steering.gain() * if push % 2 == 0 { 100.0 } else { -100.0 };
            steering.add(&staleness, CostReading { cost, steps: 1 }, 8, push / 8);
            assert!(steering.gain() <= 1.0, "{steering:?}");
        }
    }

    /// The rounds, of 2,000, in which 8 caches prefetch if that adds `cost` to the meter's reading.
    fn rounds_prefetched(cost: impl Fn(u32) -> f32) -> Vec<u32> {
        let (staleness, mut steering) = (Staleness::default(), Steering::default());
        let mut prefetches = |&round: &u32| {
            let is_on = round >= steering.prefetch_from();
            for cache in 0..8 {
                let noise = (mix((round * 8 + cache).into()) as u16 as f32 / 32_768.0 - 1.0) * 0.005;
                let cost = 0.0001 * steering.gain() + noise + if is_on { cost(round) } else { 0.0 };
                steering.add(&staleness, CostReading { cost, steps: 1 }, 8, round);
            }
            is_on
        };
        (30..2000).filter(&mut prefetches).collect()
    }

    #[test]
    fn prefetching_pauses_while_it_costs_too_much_and_only_then() {
        assert_eq!(rounds_prefetched(|_| 0.0004).len(), 1970);
        assert!(rounds_prefetched(|_| 0.003).len() < 300);
        let recovering = rounds_prefetched(|round| if round < 100 { 0.003 } else { 0.0 });
        assert!((1500..1900).contains(&recovering.len()) && recovering.contains(&1999));
    }

    #[test]
    fn no_reading_takes_the_scale_out_of_its_range() {
        let tuning = Staleness::default().tuning;
        for cost in [0.0, -1e30, 1e30, f32::NAN] {
            let mut steering = Steering::default();
            (0..99).for_each(|_| {
                steering.add(&Staleness::default(), CostReading { cost, steps: u32::MAX }, 0, 0)
            });
            assert!((tuning.min_gain..=tuning.max_gain).contains(&steering.gain()));
        }
    }
}
