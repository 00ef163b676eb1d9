//! The gate for rows of 16 bits: `make bench CASE=rounding`.
//!
//! Short runs hide the harm of rounding, because Adagrad's steps shrink while the grid stays. So this trains only the small
//! fields of `clicks`, for a million steps. It fails unless 16 bits are within 0.01% of the held-out log loss of `f32` on
//! the same batches, and 8 bits are not.

use std::collections::HashSet;

use anyhow::{Result, ensure};
use clap::{Parser, ValueEnum};
use embank_bench::workload::{Kind, Reader, Samples, Workload};
use embank_bench::{Input, Model};
use embank_rows::{Batch, Init, Optimizer, Rounding, RowId, TableSpec, Version, round_to_bits};
use hashbrown::HashMap;

const BITS: [u32; 3] = [32, 16, 8];
const MAX_EXCESS: f64 = 1e-4;
const HELD_OUT: usize = 400_000;
/// A field is small if it has fewer distinct ids than this among the held-out samples.
const SMALL_FIELD: usize = 20_000;

#[derive(Parser)]
struct Args {
    #[arg(long, default_value = "rowwise-adagrad")]
    optimizer: Rule,
    #[arg(long, default_value_t = 1_000_000)]
    steps: u64,
    #[arg(long, default_value_t = 32)]
    batch: usize,
    #[arg(long, default_value_t = 64)]
    dim: usize,
    /// Each takes a core
    #[arg(long, default_value_t = 3)]
    seeds: u64,
    /// Cargo passes this
    #[arg(long, hide = true)]
    bench: bool,
}

#[derive(Clone, Copy, ValueEnum)]
enum Rule {
    Sgd,
    Adagrad,
    RowwiseAdagrad,
    Adam,
    Ftrl,
}

fn main() -> Result<()> {
    let args = &Args::parse();
    let losses = std::thread::scope(|scope| {
        let runs =
            Vec::from_iter((0..args.seeds).map(|seed| scope.spawn(move || held_out_losses(args, seed))));
        runs.into_iter().map(|run| run.join().expect("training does not panic")).collect::<Result<Vec<_>>>()
    })?;
    let [fine, coarse] = [1, 2].map(|arm| {
        let excess = Vec::from_iter(losses.iter().map(|it| 100.0 * (it[arm] / it[0] - 1.0)));
        let mean = excess.iter().sum::<f64>() / excess.len() as f64;
        println!("{:2} bits: {mean:+.4}% over {:.5}; by seed {excess:+.4?}", BITS[arm], losses[0][0]);
        mean / 100.0
    });
    ensure!(fine <= MAX_EXCESS, "16 bits cost too much");
    ensure!(coarse > MAX_EXCESS, "8 bits pass too, so this run proves nothing");
    Ok(())
}

fn held_out_losses(args: &Args, seed: u64) -> Result<[f64; BITS.len()]> {
    let optimizer = match args.optimizer {
        Rule::Sgd => Optimizer::sgd(0.002),
        Rule::Adagrad => {
            Optimizer::Adagrad { lr: 0.02, eps: 1e-10, initial_accumulator: 0.1, weight_decay: 0.0 }
        }
        Rule::RowwiseAdagrad => {
            Optimizer::RowwiseAdagrad { lr: 0.02, eps: 1e-10, initial_accumulator: 0.1, weight_decay: 0.0 }
        }
        Rule::Adam => Optimizer::adam(0.0003),
        Rule::Ftrl => Optimizer::Ftrl { lr: 0.02, l1: 0.01, l2: 0.0, beta: 1e-10, initial_accumulator: 0.1 },
    };
    let spec = TableSpec::new(args.dim, optimizer, Init::Normal { mean: 0.0, std: 0.01, seed });
    let mut tables =
        Tables { spec, model: Model::new(args.dim, 0), places: HashMap::new(), rows: Default::default() };

    let workload = Workload { kind: Some(Kind::Clicks), seed, ..Workload::default() };
    let held_out = workload.open(Reader::HeldOut)?.take(HELD_OUT, 0)?;
    let distinct =
        |field| held_out.ids.iter().skip(field).step_by(held_out.width).collect::<HashSet<_>>().len();
    let fields = Vec::from_iter((0..held_out.width).filter(|&field| distinct(field) < SMALL_FIELD));
    let small_fields = |all: Samples| Samples {
        ids: all.ids.chunks(all.width).flat_map(|ids| fields.iter().map(|&field| ids[field])).collect(),
        width: fields.len(),
        ..all
    };
    let mut stream = workload.open(Reader::Worker(0))?;
    for _ in 0..args.steps {
        tables.step(&small_fields(stream.take(args.batch, 0)?));
    }
    Ok(tables.step(&small_fields(held_out)))
}

/// The same table for each of [`BITS`].
struct Tables {
    spec: TableSpec,
    model: Model,
    /// Where each row starts, and its version.
    places: HashMap<RowId, (usize, Version)>,
    rows: [Vec<f32>; BITS.len()],
}

impl Tables {
    /// Returns each table's mean loss before the step.
    fn step(&mut self, samples: &Samples) -> [f64; BITS.len()] {
        let (batch, TableSpec { dim, optimizer, .. }) = (samples.batch(), self.spec);
        let places = self.count_step(&batch);
        let (mut values, mut gradients) = (Vec::new(), vec![0.0; places.len() * dim]);
        std::array::from_fn(|arm| {
            values.clear();
            places.iter().for_each(|&(start, _)| values.extend_from_slice(&self.rows[arm][start..][..dim]));
            let input = Input { values: &values, inverse: batch.inverse(), width: samples.width };
            let loss = self.model.gradients(input, &samples.labels, &mut gradients);
            for (&(start, rounding), gradient) in places.iter().zip(gradients.chunks(dim)) {
                let row = &mut self.rows[arm][start..][..self.spec.row_floats()];
                optimizer.step(row, gradient, optimizer.lr());
                if BITS[arm] < 32 {
                    round_to_bits(&mut row[..dim], BITS[arm], rounding);
                }
            }
            loss / samples.count() as f64
        })
    }

    fn count_step(&mut self, batch: &Batch) -> Vec<(usize, Rounding)> {
        let count = |&id: &RowId| {
            let (start, version) = self.places.entry(id).or_insert_with(|| {
                let (start, mut row) = (self.rows[0].len(), vec![0.0; self.spec.row_floats()]);
                self.spec.create(id, &mut row);
                self.rows.iter_mut().for_each(|rows| rows.extend(&row));
                (start, Version(0))
            });
            *version = version.next();
            (*start, Rounding::Random(id, *version))
        };
        batch.distinct().iter().map(count).collect()
    }
}
