//! `standin`, `longtail` and `storm`: independent draws from one Zipf law.

use anyhow::Result;

use super::zipf::Zipf;
use super::{IdsByRank, Kind, Samples, Stream, Workload, scatter};
use crate::rng::Rng;

const STORM_ROWS: u64 = 10_000;
/// Enough for a batch of 512 to hold every one of the storm's rows.
const STORM_WIDTH: usize = 20;

pub(super) struct Unlabelled {
    rng: Rng,
    zipf: Zipf,
    zipf_rows: u64,
    zipf_width: usize,
    storm_width: usize,
    /// The storm's rows are dealt in turn and use no random numbers, so the rest of `storm` is exactly `standin`.
    storm_dealt: u64,
    seed: u64,
    lifetime: Option<u64>,
}

pub(super) fn row_count(kind: Kind, rows: Option<u64>) -> u64 {
    zipf_rows(kind, rows) + if kind == Kind::Storm { STORM_ROWS } else { 0 }
}

fn zipf_rows(kind: Kind, rows: Option<u64>) -> u64 {
    rows.unwrap_or(if kind == Kind::Longtail { 30_000_000_000 } else { 200_000_000 })
}

impl Unlabelled {
    pub(super) fn new(kind: Kind, workload: &Workload, rng: Rng) -> Self {
        let (zipf_width, exponent) = if kind == Kind::Longtail { (200, 0.993) } else { (26, 1.02) };
        let zipf_rows = zipf_rows(kind, workload.rows);
        Self {
            rng,
            zipf: Zipf::new(zipf_rows, exponent),
            zipf_rows,
            zipf_width,
            storm_width: if kind == Kind::Storm { STORM_WIDTH } else { 0 },
            storm_dealt: 0,
            seed: workload.seed,
            lifetime: workload.drift_ids,
        }
    }
}

impl Stream for Unlabelled {
    fn take(&mut self, count: usize, clock: u64) -> Result<Samples> {
        let ids_by_rank = IdsByRank::at(clock, self.seed, self.lifetime);
        let width = self.zipf_width + self.storm_width;
        let mut ids = Vec::with_capacity(count * width);
        for _ in 0..count {
            ids.extend((0..self.zipf_width).map(|_| ids_by_rank.id(self.zipf.rank(self.rng.bits()))));
            for _ in 0..self.storm_width {
                ids.push(scatter(self.zipf_rows + self.storm_dealt % STORM_ROWS, self.seed));
                self.storm_dealt += 1;
            }
        }
        Ok(Samples { ids, labels: Vec::new(), width })
    }

    fn is_labelled(&self) -> bool {
        false
    }

    fn expected_rows(&self, samples: f64) -> Option<f64> {
        let storm_rows = (samples * self.storm_width as f64).min(STORM_ROWS as f64);
        Some(self.zipf.expected_rows(samples * self.zipf_width as f64) + storm_rows)
    }
}
