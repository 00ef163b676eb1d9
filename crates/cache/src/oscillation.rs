//! Oscillation: the sign that staleness is hurting the model.
//!
//! In healthy training a hot row sits near its best value and its gradients are mostly noise, so
//! over k updates it moves as a random walk does: the square of the distance is k squared steps.
//! When workers act on stale values they all push the same way, overshoot, and all push back, and
//! that square is up to k times larger. Oscillation is the ratio, on a few of the hottest rows. It has no
//! unit, and depends neither on the optimizer nor on the scale of the loss.

use embank_rows::{Format, RowId, Version, largest_magnitude, mean_square, mix};
use embank_staleness::{Alarm, Tuning};

use crate::entry::CacheEntry;
use crate::stats::Stats;

const WATCHED_ROWS: usize = 16;
/// A row's step size is a mean over about this many updates, and is trusted after as many.
const UPDATES_REMEMBERED: u32 = 8;

pub(crate) struct Oscillation {
    watched: [WatchedRow; WATCHED_ROWS],
    is_linear: bool,
    wire: Format,
    tuning: Tuning,
    /// Rows that occur less often in a batch are not worth a look.
    floor: u32,
    /// The sum of the ratios found in this step, and their number.
    found: (f32, u32),
    alarm: Alarm,
}

/// One watched row, as it was last served.
#[derive(Default)]
struct WatchedRow {
    id: RowId,
    /// Fades unless the row is seen, so that another takes its place.
    occurrences: u32,
    version: Version,
    values: Vec<f32>,
    updates: u32,
    step_squared: f32,
}

impl Oscillation {
    pub fn new(is_linear: bool, wire: Format, tuning: Tuning) -> Self {
        Self {
            watched: Default::default(),
            is_linear,
            wire,
            tuning,
            floor: 2,
            found: (0.0, 0),
            alarm: Alarm::default(),
        }
    }

    /// Whether to show a row that occurs `count` times in its batch to the next two methods.
    #[inline]
    pub fn wants(&self, count: u32) -> bool {
        count >= self.floor
    }

    /// Sees a row served with these values.
    pub fn served(&mut self, entry: &CacheEntry, count: u32, values: &[f32], caches: u32) {
        let row = &mut self.watched[index_of(entry.id)];
        if row.id != entry.id || row.values.is_empty() {
            if count <= 2 * row.occurrences {
                return;
            }
            *row = WatchedRow {
                id: entry.id,
                version: entry.version,
                values: values.to_vec(),
                ..WatchedRow::default()
            };
        }
        row.occurrences = count;
        if entry.version <= row.version {
            // A copy that is never replaced shows no swing. If it lacks more updates than it holds,
            // the worst is the best guess.
            let own = u64::from(entry.acknowledged) + u64::from(entry.in_flight) + u64::from(entry.buffered);
            let lacked = own * u64::from(caches - 1);
            if own > UPDATES_REMEMBERED.into() && lacked > entry.version.0 {
                self.found = (self.found.0 + lacked as f32, self.found.1 + 1);
            }
            return;
        }
        // Both readings were rounded, each with a variance of a sixth of a level squared.
        let rounding = match self.wire {
            Format::F32 => 0.0,
            Format::Int8 => (largest_magnitude(values) / 127.0).powi(2) / 3.0 * values.len() as f32,
            // A row that is not cached has an error of about 1% of its square.
            Format::Compact => 0.02 * mean_square(values) * values.len() as f32,
        };
        let walk = (entry.version.0 - row.version.0) as f32 * row.step_squared + rounding;
        if row.updates == UPDATES_REMEMBERED && walk.is_normal() {
            let moved: f32 = values.iter().zip(&row.values).map(|(now, then)| (now - then).powi(2)).sum();
            self.found = (self.found.0 + moved / walk, self.found.1 + 1);
        }
        row.version = entry.version;
        row.values.copy_from_slice(values);
    }

    /// Sees the gradient of so many `updates` of a row, and the mean `squares` that its optimizer divides by.
    pub fn updated(&mut self, entry: &CacheEntry, squares: f32, gradient: &[f32], updates: u32, lr: f32) {
        let row = &mut self.watched[index_of(entry.id)];
        let squares = if self.is_linear { 1.0 } else { squares };
        if row.id == entry.id && entry.version > Version(0) && squares > 0.0 {
            let squared = gradient.iter().map(|g| g * g).sum::<f32>() * lr * lr / squares / updates as f32;
            row.updates = UPDATES_REMEMBERED.min(row.updates + 1);
            row.step_squared += (squared - row.step_squared) / row.updates as f32;
        }
    }

    /// Counts a rough start if, under Adagrad at `lr`, the hottest rows' sums of squares are far larger than
    /// gradients like their latest would have made them. Such rows learn slowly for a long time.
    pub fn judge_start(&self, lr: f32, stats: &mut Stats) {
        let measured =
            self.watched.iter().filter(|row| row.updates == UPDATES_REMEMBERED && row.step_squared > 0.0);
        let inflation =
            |row: &WatchedRow| lr * lr * row.values.len() as f32 / (row.step_squared * row.version.0 as f32);
        let (sum, count) = measured.fold((0.0, 0.0), |(sum, count), row| (sum + inflation(row), count + 1.0));
        stats.rough_starts += u64::from(sum > self.tuning.inflation_limit * count);
    }

    /// Counts the verdict on a lookup whose rows had these `counts`.
    pub fn end_step(&mut self, counts: &[u32], stats: &mut Stats) {
        self.floor = (counts.iter().copied().max().unwrap_or(0) / 4).max(2);
        self.watched.iter_mut().for_each(|row| row.occurrences -= row.occurrences.div_ceil(16));
        let (sum, count @ 1..) = std::mem::take(&mut self.found) else { return };
        let oscillation = (sum / count as f32).min(1e6);
        let is_harmed = self.alarm.observe(&self.tuning, oscillation > self.tuning.oscillation_limit);
        stats.oscillation_steps += 1;
        stats.oscillation_hundredths += (100.0 * oscillation) as u64;
        stats.oscillating_steps += u64::from(is_harmed);
    }
}

fn index_of(id: RowId) -> usize {
    mix(id.0) as usize % WATCHED_ROWS
}
