//! What all generated workloads share: ids that drift, and clicks that are drawn from a hidden model.

use anyhow::Result;

use super::hidden::HiddenRows;
use super::{Samples, Stream, Workload, mix, scatter};
use crate::model::sigmoid;
use crate::rng::Rng;

/// Enough to hit a click rate of 3% within about a hundredth of itself.
const CALIBRATION_SAMPLES: usize = 20_000;

/// One workload's traffic, and its hidden model.
pub(super) trait Generator: Send + Sync {
    /// Ids in a sample.
    fn width(&self) -> usize;

    /// Appends the next sample's ids.
    fn draw(&mut self, now: Moment, rng: &mut Rng, ids: &mut Vec<u64>);

    /// The true log-odds of a click on the sample that was drawn last.
    fn logit(&self, ids: &[u64], hidden: HiddenRows) -> f32;

    /// About how many different ids there are among so many samples.
    fn expected_rows(&self, samples: f64) -> f64;
}

/// The endless stream of a [`Generator`].
pub(super) struct Generated {
    generator: Box<dyn Generator>,
    rng: Rng,
    workload: Workload,
    /// Added to every true logit, to reach the click rate that was asked for.
    offset: f32,
}

impl Generated {
    pub(super) fn new(workload: &Workload, rng: Rng, generator: impl Fn() -> Box<dyn Generator>) -> Self {
        let offset = workload.click_rate.map_or(0.0, |rate| offset_for(rate, workload.seed, generator()));
        Self { generator: generator(), rng, workload: workload.clone(), offset }
    }
}

impl Stream for Generated {
    fn take(&mut self, count: usize, clock: u64) -> Result<Samples> {
        let (id_lifetime, quarter_turn) = self.workload.drift();
        let now = Moment::at(clock, self.workload.seed, id_lifetime);
        let hidden = HiddenRows::at(clock, quarter_turn);
        let width = self.generator.width();
        let (mut ids, mut labels) = (Vec::with_capacity(count * width), Vec::with_capacity(count));
        for i in 0..count {
            self.generator.draw(now, &mut self.rng, &mut ids);
            // Drawn in any case, so that the ids are the same with labels and without.
            let chance = self.rng.unit();
            if self.is_labelled() {
                let logit = self.generator.logit(&ids[i * width..], hidden) + self.offset;
                labels.push(f32::from(chance < sigmoid(logit)));
            }
        }
        Ok(Samples { ids, labels, width })
    }

    fn is_labelled(&self) -> bool {
        !self.workload.no_labels
    }

    fn expected_rows(&self, samples: f64) -> Option<f64> {
        Some(self.generator.expected_rows(samples))
    }
}

/// Finds by bisection what to add to the true logits. Every reader of a job draws the same samples for
/// this, so that all get the same answer.
fn offset_for(click_rate: f64, seed: u64, mut generator: Box<dyn Generator>) -> f32 {
    let (mut rng, mut ids) = (Rng::new(seed), Vec::new());
    let draw = |_| {
        ids.clear();
        generator.draw(Moment::at(0, seed, None), &mut rng, &mut ids);
        generator.logit(&ids, HiddenRows::at(0, None))
    };
    let logits: Vec<f32> = (0..CALIBRATION_SAMPLES).map(draw).collect();
    let (mut low, mut high) = (-20.0, 20.0);
    while high - low > 1e-3 {
        let middle = (low + high) / 2.0;
        let clicks: f64 = logits.iter().map(|logit| f64::from(sigmoid(logit + middle))).sum();
        *(if clicks < click_rate * logits.len() as f64 { &mut low } else { &mut high }) = middle;
    }
    low
}

/// A point in a job's course, which decides the id that each key has. A key is a small number that
/// stands for a rank of popularity within a field.
#[derive(Clone, Copy)]
pub(super) struct Moment {
    /// How many samples the whole job has seen.
    pub clock: u64,
    seed: u64,
    /// How often every key has passed to a new id, with a 32-bit fraction.
    turnovers: u64,
}

impl Moment {
    /// Above every key, so that no key's later id collides with another key's.
    const GENERATION_SHIFT: u32 = 40;

    fn at(clock: u64, seed: u64, id_lifetime: Option<u64>) -> Self {
        let turnovers = id_lifetime.map_or(0, |life| ((u128::from(clock) << 32) / u128::from(life)) as u64);
        Self { clock, seed, turnovers }
    }

    /// Keys pass to new ids at scattered moments, so the hot set moves a little all the time.
    pub(super) fn id(self, key: u64) -> u64 {
        let generation = if self.turnovers == 0 { 0 } else { (self.turnovers + (mix(!key) >> 32)) >> 32 };
        scatter(key | generation << Self::GENERATION_SHIFT, self.seed)
    }
}
