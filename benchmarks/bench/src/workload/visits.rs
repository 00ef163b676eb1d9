//! What real traffic has and independent draws lack: visits and bursts.
//!
//! A visit repeats one user's ids on one worker for a few batches, however rare that user is, and
//! then ends. A burst makes an unknown item the most popular of its field, on all workers at once.

use super::fields::{FIELD_ROWS, FIELDS};
use super::mix;
use crate::rng::Rng;

/// The default period of both kinds of drift.
pub(super) const DRIFT_SAMPLES: u64 = 100_000_000;

const USER_FIELDS: [usize; 8] = [0, 2, 3, 6, 9, 11, 13, 19];
const OPEN_VISITS: usize = 1024;
const MEAN_VISIT_SAMPLES: f32 = 8.0;

const BURSTING_FIELDS: [usize; 3] = [15, 20, 23];
const BURST_SAMPLES: u64 = 2_000_000;
/// A burst starts with this share of its field, and fades to nothing.
const BURST_SHARE: f32 = 0.3;

pub(super) struct Visits {
    open: Vec<Option<[u64; USER_FIELDS.len()]>>,
    seed: u64,
}

impl Visits {
    pub(super) fn new(seed: u64) -> Self {
        Self { open: vec![None; OPEN_VISITS], seed }
    }

    /// Turns an independent draw of each field's rank into the next sample of some visit.
    pub(super) fn reshape(&mut self, ranks: &mut [u64; FIELDS], clock: u64, rng: &mut Rng) {
        let visit = &mut self.open[rng.bits() as usize % OPEN_VISITS];
        let user = *visit.get_or_insert_with(|| USER_FIELDS.map(|field| ranks[field]));
        if rng.unit() * MEAN_VISIT_SAMPLES < 1.0 {
            *visit = None;
        }
        for (field, rank) in USER_FIELDS.into_iter().zip(user) {
            ranks[field] = rank;
        }

        for field in BURSTING_FIELDS {
            let salt = mix(self.seed ^ mix(field as u64));
            let time = clock + salt % BURST_SAMPLES;
            let faded = (time % BURST_SAMPLES) as f32 / BURST_SAMPLES as f32;
            if rng.unit() < BURST_SHARE * (1.0 - faded) {
                ranks[field] = mix(salt ^ (time / BURST_SAMPLES)) % FIELD_ROWS[field];
            }
        }
    }
}
