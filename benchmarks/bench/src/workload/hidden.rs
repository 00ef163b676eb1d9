//! The true weights behind generated labels. They are hashes of the ids, so they take no memory.

use std::f64::consts::FRAC_PI_2;
use std::ops::Range;

use super::mix;
use crate::model::BIAS;

/// The standard deviations of a row's true linear weight and of its true factors, at [`USUAL_WIDTH`].
const LINEAR_SPREAD: f32 = 0.2;
const FACTOR_SPREAD: f32 = 0.125;
const USUAL_WIDTH: f32 = 26.0;

/// Which rows carry most of the signal: those that are rare, yet come often enough to be learned.
///
/// If all rows mattered alike, the hot ones would explain nearly all that can be learned, and a rare row's
/// first updates would add more noise than signal. A system that lost those updates would then score no worse.
pub(super) struct Emphasis {
    /// Ranks of popularity.
    pub rare: Range<u64>,
    /// What the true linear weights of those rows are multiplied by, and those of all others.
    pub on_rare: f32,
    pub on_others: f32,
}

impl Emphasis {
    pub(super) fn of(&self, rank: u64) -> f32 {
        if self.rare.contains(&rank) { self.on_rare } else { self.on_others }
    }
}

/// The true row of every id, at one moment.
#[derive(Clone, Copy)]
pub(super) struct HiddenRows {
    /// The sine and cosine of the angle by which the rows have drifted.
    turn: Option<(f32, f32)>,
}

impl HiddenRows {
    /// The rows turn by a right angle in `quarter_turn` samples.
    pub(super) fn at(clock: u64, quarter_turn: Option<u64>) -> Self {
        let turn = quarter_turn.map(|samples| (FRAC_PI_2 * clock as f64 / samples as f64).sin_cos());
        Self { turn: turn.map(|(sine, cosine)| (sine as f32, cosine as f32)) }
    }

    /// Eight numbers of mean 0 and variance 1: a linear weight, then seven factors.
    pub(super) fn row(self, id: u64) -> [f32; 8] {
        let row = noise(id);
        let Some((sine, cosine)) = self.turn else { return row };
        let towards = noise(!id);
        std::array::from_fn(|i| cosine * row[i] + sine * towards[i])
    }

    /// The logit of a factorisation machine over a sample's ids, with the linear weight of each multiplied
    /// by its [`Emphasis`]. The weights shrink as samples widen, so that the logits have about the same
    /// spread at any width.
    pub(super) fn factorisation_machine(self, ids: &[u64], emphasis: &[f32]) -> f32 {
        let (mut sum, mut squares) = ([0.0f32; 8], [0.0f32; 8]);
        for (&id, emphasis) in ids.iter().zip(emphasis) {
            let mut row = self.row(id);
            row[0] *= emphasis;
            for i in 0..8 {
                sum[i] += row[i];
                squares[i] += row[i] * row[i];
            }
        }
        let pairs: f32 = (1..8).map(|i| FACTOR_SPREAD * FACTOR_SPREAD * (sum[i] * sum[i] - squares[i])).sum();
        let shrink = USUAL_WIDTH / ids.len() as f32;
        BIAS + shrink.sqrt() * LINEAR_SPREAD * sum[0] + shrink * 0.5 * pairs
    }
}

/// Eight uniform numbers of mean 0 and variance 1, one from each byte of a hash that is not the shard's.
fn noise(id: u64) -> [f32; 8] {
    const BYTE_DEVIATION: f32 = 73.9;
    mix(id.rotate_left(1)).to_le_bytes().map(|byte| (f32::from(byte) - 127.5) * (1.0 / BYTE_DEVIATION))
}
