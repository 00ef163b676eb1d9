//! `clicks` and `visits`: one id from each of Criteo's fields, and a click drawn from a hidden
//! factorisation machine whose weights are hashes of the ids.

use std::f64::consts::FRAC_PI_2;

use anyhow::Result;

use super::fields::{FIELD_ROWS, FIELDS};
use super::visits::{self, Visits};
use super::zipf::Zipf;
use super::{IdsByRank, Kind, Samples, Stream, Workload, mix};
use crate::model::{BIAS, sigmoid};
use crate::rng::Rng;

const EXPONENT: f64 = 1.1;

/// The standard deviations of a hidden row: its linear weight, then seven factors.
const SPREAD: [f32; 8] = [0.2, 0.125, 0.125, 0.125, 0.125, 0.125, 0.125, 0.125];

pub(super) struct Clicks {
    rng: Rng,
    fields: [Zipf; FIELDS],
    visits: Option<Visits>,
    seed: u64,
    id_lifetime: Option<u64>,
    quarter_turn: Option<u64>,
}

impl Clicks {
    pub(super) fn new(workload: &Workload, rng: Rng) -> Self {
        let in_visits = workload.kind == Some(Kind::Visits);
        let drift = in_visits.then_some(visits::DRIFT_SAMPLES);
        Self {
            rng,
            fields: FIELD_ROWS.map(|rows| Zipf::new(rows, EXPONENT)),
            visits: in_visits.then(|| Visits::new(workload.seed)),
            seed: workload.seed,
            id_lifetime: workload.drift_ids.or(drift),
            quarter_turn: workload.drift_weights.or(drift),
        }
    }
}

impl Stream for Clicks {
    fn take(&mut self, count: usize, clock: u64) -> Result<Samples> {
        let ids_by_rank = IdsByRank::at(clock, self.seed, self.id_lifetime);
        let turn = self.quarter_turn.map(|samples| (FRAC_PI_2 * clock as f64 / samples as f64).sin_cos());
        let mut samples = Samples {
            ids: Vec::with_capacity(count * FIELDS),
            labels: Vec::with_capacity(count),
            width: FIELDS,
        };
        for _ in 0..count {
            let mut ranks = std::array::from_fn(|field| self.fields[field].rank(self.rng.bits()));
            if let Some(visits) = &mut self.visits {
                visits.reshape(&mut ranks, clock, &mut self.rng);
            }
            let mut first_key = 0;
            let ids: [u64; FIELDS] = std::array::from_fn(|field| {
                let key = first_key + ranks[field];
                first_key += FIELD_ROWS[field];
                ids_by_rank.id(key)
            });
            samples.labels.push(f32::from(self.rng.unit() < sigmoid(hidden_logit(&ids, turn))));
            samples.ids.extend(ids);
        }
        Ok(samples)
    }

    fn is_labelled(&self) -> bool {
        true
    }

    fn expected_rows(&self, samples: f64) -> Option<f64> {
        Some(self.fields.iter().map(|field| field.expected_rows(samples)).sum())
    }
}

/// `turn` is the sine and cosine of the angle by which the true weights have drifted.
fn hidden_logit(ids: &[u64], turn: Option<(f64, f64)>) -> f32 {
    let (mut sum, mut squares) = ([0.0f32; 8], [0.0f32; 8]);
    for &id in ids {
        let mut row = noise(id);
        if let Some((sine, cosine)) = turn {
            let towards = noise(!id);
            row = std::array::from_fn(|i| cosine as f32 * row[i] + sine as f32 * towards[i]);
        }
        for i in 0..8 {
            sum[i] += row[i];
            squares[i] += row[i] * row[i];
        }
    }
    let pairs: f32 = (1..8).map(|i| SPREAD[i] * SPREAD[i] * (sum[i] * sum[i] - squares[i])).sum();
    BIAS + SPREAD[0] * sum[0] + 0.5 * pairs
}

/// Eight uniform numbers of mean 0 and variance 1, one from each byte of a hash that is not the shard's.
fn noise(id: u64) -> [f32; 8] {
    const BYTE_DEVIATION: f32 = 73.9;
    mix(id.rotate_left(1)).to_le_bytes().map(|byte| (f32::from(byte) - 127.5) * (1.0 / BYTE_DEVIATION))
}
