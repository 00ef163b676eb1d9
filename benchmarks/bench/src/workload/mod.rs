//! Where samples come from: six generated workloads, or a recorded trace.
//!
//! A stream is a pure function of the workload, the seed and its reader, so two runs with one seed
//! see the same samples, whatever their other settings.

mod clicks;
mod fields;
mod generated;
mod hidden;
mod one_zipf;
mod shop;
mod trace;
mod visits;
mod zipf;

use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use clap::{Args, ValueEnum};
use embank_rows::{Batch, RowId, mix};
use serde::{Deserialize, Serialize};

use self::clicks::Clicks;
use self::generated::Generated;
use self::one_zipf::OneZipf;
use self::shop::Shop;
use self::trace::Trace;
use crate::rng::Rng;

/// The generated workloads, all labelled by a hidden model. The hidden names keep old journal entries' commands working.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
pub enum Kind {
    /// 26 ids a sample from one Zipf(1.02) over 200 million rows
    Standin,
    /// 200 ids a sample from one Zipf(0.993) over 30 billion keys
    #[value(alias = "marigold")]
    Longtail,
    /// 26 fields of the sizes of Criteo's, each Zipf(1.1)
    Clicks,
    /// The ids of clicks with version 0.1's labels, which cannot tell whether rare rows were trained
    #[value(hide = true)]
    Criteo,
    /// 14 correlated fields: users in visits, items, their attributes and crosses, with signal in rare rows
    Shop,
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
    #[arg(long, value_name = "DIR", conflicts_with_all = ["kind", "rows", "drift_ids", "drift_weights", "click_rate", "no_labels"])]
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
    /// Shift the hidden model until this share of the samples are clicks, such as 0.03
    #[arg(long, value_name = "SHARE", value_parser = crate::units::share)]
    pub click_rate: Option<f64>,
    /// Skip the model and push noise as gradients, to time the data path alone. There is then no loss
    #[arg(long, conflicts_with_all = ["drift_weights", "click_rate"])]
    pub no_labels: bool,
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
        let kind = self.checked_kind()?;
        Ok(Box::new(Generated::new(self, rng, || match kind {
            Kind::Clicks | Kind::Criteo | Kind::Visits => Box::new(Clicks::new(kind, self.seed)),
            Kind::Shop => Box::new(Shop::new(self.seed)),
            Kind::Standin | Kind::Longtail | Kind::Storm => Box::new(OneZipf::new(kind, self)),
        })))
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
            Kind::Clicks | Kind::Criteo | Kind::Visits => fields::FIELD_ROWS.iter().sum(),
            Kind::Shop => shop::row_count(),
            kind => one_zipf::row_count(kind, self.rows),
        })
    }

    /// The rate at which synchronous training ends with the least held-out loss, under row-wise Adagrad
    /// on rows of `dim` floats. `journal/design/scoreboard.md` has the runs. A trace's best rate is unknown.
    pub(crate) fn best_rate(&self, dim: usize) -> Option<f32> {
        let (at_16_floats, at_64_floats): (f32, f32) = match self.kind? {
            Kind::Clicks | Kind::Visits => (0.05, 0.02),
            Kind::Criteo => (0.035, 0.02),
            Kind::Shop => (0.04, 0.025),
            Kind::Standin | Kind::Storm => (0.05, 0.025),
            Kind::Longtail => (0.01, 0.0014),
        };
        // Other widths lie on the power law through those two.
        let rate = at_16_floats * (at_64_floats / at_16_floats).powf((dim.max(16) as f32 / 16.0).log(4.0));
        Some((rate * 1e5).round() / 1e5)
    }

    /// The samples in which every id gives way to a new one, and in which the true weights turn.
    fn drift(&self) -> (Option<u64>, Option<u64>) {
        let default = (self.kind == Some(Kind::Visits)).then_some(visits::DRIFT_SAMPLES);
        (self.drift_ids.or(default), self.drift_weights.or(default))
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
        let has_fields = !matches!(kind, Kind::Standin | Kind::Longtail | Kind::Storm);
        ensure!(
            !has_fields || self.rows.is_none(),
            "--rows does not apply to {}: its fields are fixed",
            self.name()
        );
        Ok(kind)
    }
}

/// Spreads small keys over 64 bits. For one seed, different keys give different ids.
fn scatter(key: u64, seed: u64) -> u64 {
    mix(key.wrapping_add(mix(seed)))
}

#[cfg(test)]
mod tests;
