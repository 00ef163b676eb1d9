//! Where samples come from: five generated workloads, or a recorded trace.
//!
//! A stream is a pure function of the workload, the seed and its reader, so two runs with one seed
//! see the same samples, whatever their other settings.

mod clicks;
mod fields;
mod trace;
mod unlabelled;
mod visits;
mod zipf;

use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use clap::{Args, ValueEnum};
use embank_rows::{Batch, RowId, mix};
use serde::{Deserialize, Serialize};

use self::clicks::Clicks;
use self::trace::Trace;
use self::unlabelled::Unlabelled;
use crate::rng::Rng;

/// The generated workloads. The aliases keep the commands in old journal entries working.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
pub enum Kind {
    /// 26 ids a sample from one Zipf(1.02) over 200 million rows
    Standin,
    /// 200 ids a sample from one Zipf(0.993) over 30 billion keys
    #[value(alias = "marigold")]
    Longtail,
    /// Criteo's 26 fields, each Zipf(1.1), labelled by a hidden model
    #[value(alias = "criteo")]
    Clicks,
    /// standin, plus the same 10,000 rows in every batch of 512
    Storm,
    /// clicks with users who come in visits, items that burst, and drift
    Visits,
}

/// Which samples a job trains on.
#[derive(Args, Clone, Debug, Default, Serialize, Deserialize)]
#[command(next_help_heading = "Workload")]
pub struct Workload {
    /// Generate the samples
    #[arg(long = "workload", value_name = "NAME", required_unless_present_any = ["trace", "join"])]
    pub kind: Option<Kind>,
    /// Replay DIR/worker-00000.ids.npy and so on, with .labels.npy and heldout.*.npy if labelled
    #[arg(long, value_name = "DIR", conflicts_with_all = ["kind", "rows", "drift_ids", "drift_weights"])]
    pub trace: Option<PathBuf>,
    /// Draws the ids, the samples and the rows' first values
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub seed: u64,
    /// Another number of rows for standin, storm or longtail
    #[arg(long, value_name = "N", value_parser = crate::units::count)]
    pub rows: Option<u64>,
    /// Every id gives way to a new one once in this many of the job's samples
    #[arg(long, value_name = "SAMPLES", value_parser = crate::units::count)]
    pub drift_ids: Option<u64>,
    /// The true weights turn by a right angle in this many of the job's samples
    #[arg(long, value_name = "SAMPLES", value_parser = crate::units::count)]
    pub drift_weights: Option<u64>,
}

/// Whose samples a stream holds.
#[derive(Clone, Copy, Debug)]
pub enum Reader {
    /// One worker's training samples.
    Worker(u32),
    /// Samples that no worker trains on.
    HeldOut,
}

/// Consecutive samples of a stream.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Samples {
    /// `width` ids for each sample.
    pub ids: Vec<u64>,
    /// One for each sample, or none if the workload is unlabelled.
    pub labels: Vec<f32>,
    /// Ids in a sample.
    pub width: usize,
}

impl Samples {
    /// How many samples these are.
    pub fn count(&self) -> usize {
        self.ids.len() / self.width
    }

    /// The ids without their duplicates.
    pub fn batch(&self) -> Batch {
        Batch::new(zerocopy::transmute_ref!(self.ids.as_slice()))
    }
}

/// A source of samples.
pub trait Stream: Send + Sync {
    /// The next `count` samples. A trace gives fewer at its end, and then starts again.
    ///
    /// `clock` is how many samples the whole job has seen by now, which is what drift follows.
    fn take(&mut self, count: usize, clock: u64) -> Result<Samples>;

    /// Whether samples come with labels.
    fn is_labelled(&self) -> bool;

    /// About how many different ids there are among so many samples, if that can be foreseen.
    fn expected_rows(&self, _samples: f64) -> Option<f64> {
        None
    }

    /// Samples in one pass, if the stream has an end.
    fn length(&self) -> Option<u64> {
        None
    }
}

impl Workload {
    /// Opens one reader's stream.
    pub fn open(&self, reader: Reader) -> Result<Box<dyn Stream>> {
        if let Some(folder) = &self.trace {
            return Ok(Box::new(Trace::open(folder, reader)?));
        }
        let rng = Rng::new(match reader {
            Reader::Worker(index) => mix(self.seed) ^ mix(u64::from(index) + 1).rotate_left(17),
            Reader::HeldOut => !mix(self.seed),
        });
        Ok(match self.checked_kind()? {
            Kind::Clicks | Kind::Visits => Box::new(Clicks::new(self, rng)),
            kind => Box::new(Unlabelled::new(kind, self, rng)),
        })
    }

    /// The `part`th of `parts` shares of all the ids that the workload starts with.
    pub fn share_of_ids(&self, part: u32, parts: u32) -> Result<impl Iterator<Item = RowId> + use<>> {
        let seed = self.seed;
        Ok((u64::from(part)..self.row_count()?)
            .step_by(parts as usize)
            .map(move |key| RowId(scatter(key, seed))))
    }

    /// How many different ids the workload starts with.
    pub(crate) fn row_count(&self) -> Result<u64> {
        Ok(match self.checked_kind()? {
            Kind::Clicks | Kind::Visits => fields::FIELD_ROWS.iter().sum(),
            kind => unlabelled::row_count(kind, self.rows),
        })
    }

    /// What to call the workload in a report.
    pub(crate) fn name(&self) -> String {
        match (&self.trace, self.kind) {
            (Some(folder), _) => folder.display().to_string(),
            (None, kind) => kind.map(crate::units::name_of).unwrap_or_default(),
        }
    }

    fn checked_kind(&self) -> Result<Kind> {
        let Some(kind) = self.kind else { bail!("this needs a generated workload: pass --workload") };
        if matches!(kind, Kind::Clicks | Kind::Visits) {
            ensure!(self.rows.is_none(), "--rows does not apply to {}: its fields are fixed", self.name());
        } else {
            ensure!(self.drift_weights.is_none(), "--drift-weights needs labels: {} has none", self.name());
        }
        Ok(kind)
    }
}

/// Spreads small keys over 64 bits. For one seed, different keys give different ids.
fn scatter(key: u64, seed: u64) -> u64 {
    mix(key.wrapping_add(mix(seed)))
}

/// Which id holds each rank of popularity.
#[derive(Clone, Copy)]
struct IdsByRank {
    seed: u64,
    /// How often every rank has passed to a new id, with a 32-bit fraction.
    turnovers: u64,
}

impl IdsByRank {
    /// Above every key, so that no successor collides with another rank's id.
    const GENERATION_SHIFT: u32 = 40;

    fn at(clock: u64, seed: u64, lifetime: Option<u64>) -> Self {
        let turnovers = lifetime.map_or(0, |life| ((u128::from(clock) << 32) / u128::from(life)) as u64);
        Self { seed, turnovers }
    }

    /// Ranks pass to new ids at scattered moments, so the hot set moves a little all the time.
    fn id(self, key: u64) -> u64 {
        let generation = if self.turnovers == 0 { 0 } else { (self.turnovers + (mix(!key) >> 32)) >> 32 };
        scatter(key | generation << Self::GENERATION_SHIFT, self.seed)
    }
}

#[cfg(test)]
mod tests;
