//! The rule for long rounds: which rows are hot, how much a cold row's step is shortened, and how much lag a job can bear.
//!
//! Below, `n` is a row's occurrences on all hosts in one window, and `past` those that its shard has applied. Under
//! Adagrad one occurrence moves a row by about `rate x sqrt(dim / past)`. `journal/design/long-rounds-gate.md`
//! says where the numbers come from. The damping decides the bits to which a log is replayed, so once it has been
//! released, a change of it needs a new [`crate::Round::RULES`].

use embank_wire::{Lag, Staleness, Stride};

/// A row is hot if its [`heat`] is above this, times the steps of a window, under the default slack.
const HEAT_FOR_A_STEP: f32 = 1.0 / 64.0;
/// A job's hot rows have about so many floats in all, which every trainer sums in every step. Each shard takes its
/// hottest rows until it has reached an equal share.
pub const HOT_FLOATS: usize = 65_536;
/// A narrower row counts as this wide, since finding and telling it cost no less.
pub const LEAST_HOT_WIDTH: usize = 16;
/// A table whose first steps are shorter than this gets no fewer hot rows for it.
const LEAST_REACH: f32 = 0.16;
/// See [`damped`].
const DAMPING: f32 = 1.0;
/// The [`lag`] that a use may have on average, under the default slack. Independent draws stay below it, whatever their
/// law, and Zipf's has a tenth of it at most. `journal/design/earned-stride.md` has the runs.
const LAG_FOR_A_USE: f32 = 0.001;
/// Gradients show harm that counts do not. So where a shard has suspended the slack, each use has this many times the
/// lag that it is allowed, and a job leaves windows once a third of its shards have.
const SUSPENDED_LAG: u64 = 3;
/// What a row's uses miss of each other does less harm than what they miss of earlier windows, by about this factor.
const WEIGHT_WITHIN_A_WINDOW: f32 = 1.0 / 16.0;

/// How far its first occurrence moves a row.
#[inline]
pub fn reach(rate: f32, dim: usize) -> f32 {
    (rate * (dim as f32).sqrt()).max(LEAST_REACH)
}

/// The [`heat`] that a row must exceed. More `slack` makes fewer rows hot, as it makes fewer urgent outside windows.
pub fn threshold(stride: Stride, slack: Option<f32>) -> f32 {
    HEAT_FOR_A_STEP * stride.steps() as f32 * tolerance(slack)
}

/// The [`lag`] that each use of a table's rows is allowed, and what it has on top of that while the slack `is_suspended`.
pub fn lag_of_a_use(slack: Option<f32>, is_suspended: bool) -> Lag {
    let allowed = (LAG_FOR_A_USE * tolerance(slack) * Lag::WHOLE_USE as f32) as u64;
    Lag { expected: if is_suspended { SUSPENDED_LAG * allowed } else { 0 }, allowed }
}

fn tolerance(slack: Option<f32>) -> f32 {
    slack.map_or(1.0, |it| it / Staleness::ADAGRAD_SLACK)
}

/// About how far a row would move before its last occurrence in a window, if that makes it hot. It falls as `past` rises.
#[inline]
pub fn heat(n: f32, past: f32, reach: f32, threshold: f32) -> Option<f32> {
    let heat = (n - 1.0) * reach / (past + n).sqrt();
    (heat > threshold).then_some(heat)
}

/// How much a cold row's `n` uses will miss: for each, the square of the share of the row's history that it cannot see.
///
/// The row's `latest` window stands for the one before theirs, which is still to come. So this is high for a row that is
/// young and stays in use, as that of a visit does. An old row misses little, and one that is used once misses nothing.
#[inline]
pub fn lag(n: f32, latest: f32, past: f32) -> u64 {
    let (earlier, within) = (latest.min(past) / (past + n), (n - 1.0) / (past + n));
    (n * (earlier * earlier + WEIGHT_WITHIN_A_WINDOW * within * within) * Lag::WHOLE_USE as f32) as u64
}

/// The rate for a cold row's step on `n` occurrences.
///
/// Their gradients have seen neither each other nor the `previous` ones, which the round before has applied. So they all
/// push towards a place that the row has partly reached, and their plain sum overshoots.
#[inline]
pub fn damped(rate: f32, root_of_dim: f32, n: f32, previous: f32, past: f32) -> f32 {
    let unseen = previous + (n - 1.0) / 2.0;
    rate / (1.0 + DAMPING * unseen * rate * root_of_dim / (past + n).sqrt())
}
