//! `standin`, `longtail` and `storm`: independent draws from one Zipf law.

use super::generated::{Generator, Moment};
use super::hidden::{Emphasis, HiddenRows};
use super::zipf::Zipf;
use super::{Kind, Workload, scatter};
use crate::rng::Rng;

const STORM_ROWS: u64 = 10_000;
/// Enough for a batch of 512 to hold every one of the storm's rows.
const STORM_WIDTH: usize = 20;

pub(super) struct OneZipf {
    zipf: Zipf,
    zipf_rows: u64,
    zipf_width: usize,
    storm_width: usize,
    /// The storm's rows are dealt in turn and have no say in the label, so the rest of `storm` is exactly
    /// `standin`.
    storm_dealt: u64,
    emphasis: Emphasis,
    /// The emphasis on each id of the last sample.
    last_emphasis: Vec<f32>,
    seed: u64,
}

pub(super) fn row_count(kind: Kind, rows: Option<u64>) -> u64 {
    zipf_rows(kind, rows) + if kind == Kind::Storm { STORM_ROWS } else { 0 }
}

fn zipf_rows(kind: Kind, rows: Option<u64>) -> u64 {
    rows.unwrap_or(if kind == Kind::Longtail { 30_000_000_000 } else { 200_000_000 })
}

impl OneZipf {
    pub(super) fn new(kind: Kind, workload: &Workload) -> Self {
        let (zipf_width, exponent) = if kind == Kind::Longtail { (200, 0.993) } else { (26, 1.02) };
        // Wide samples train only at a low rate, at which a rare row needs more signal to show.
        // Signal in rows that come often would also drown that of a row's first updates.
        let emphasis = match kind {
            Kind::Longtail => Emphasis { rare: 30_000..3_000_000, on_rare: 5.0, on_others: 0.25 },
            _ => Emphasis { rare: 1000..1_000_000, on_rare: 3.0, on_others: 0.5 },
        };
        let zipf_rows = zipf_rows(kind, workload.rows);
        Self {
            zipf: Zipf::new(zipf_rows, exponent),
            zipf_rows,
            zipf_width,
            storm_width: if kind == Kind::Storm { STORM_WIDTH } else { 0 },
            storm_dealt: 0,
            emphasis,
            last_emphasis: vec![0.0; zipf_width],
            seed: workload.seed,
        }
    }
}

impl Generator for OneZipf {
    fn width(&self) -> usize {
        self.zipf_width + self.storm_width
    }

    fn draw(&mut self, now: Moment, rng: &mut Rng, ids: &mut Vec<u64>) {
        ids.extend(self.last_emphasis.iter_mut().map(|emphasis| {
            let rank = self.zipf.rank(rng.bits());
            *emphasis = self.emphasis.of(rank);
            now.id(rank)
        }));
        for _ in 0..self.storm_width {
            ids.push(scatter(self.zipf_rows + self.storm_dealt % STORM_ROWS, self.seed));
            self.storm_dealt += 1;
        }
    }

    fn logit(&self, ids: &[u64], hidden: HiddenRows) -> f32 {
        hidden.factorisation_machine(&ids[..self.zipf_width], &self.last_emphasis)
    }

    fn expected_rows(&self, samples: f64) -> f64 {
        let storm_rows = (samples * self.storm_width as f64).min(STORM_ROWS as f64);
        self.zipf.expected_rows(samples * self.zipf_width as f64) + storm_rows
    }
}
