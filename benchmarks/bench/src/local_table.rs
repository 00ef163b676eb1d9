//! A table in this process's memory, for the synchronous reference and for the PyTorch RPC peer's servers.

use embank_rows::{Batch, RowId, TableSpec};
use hashbrown::HashMap;

/// Rows with the first values and the optimizer that embank would give them, and nothing else of embank.
pub struct LocalTable {
    /// The learning rate that steps get now.
    pub(crate) lr: f32,
    spec: TableSpec,
    /// Where each row that has been updated starts in `rows`.
    offsets: HashMap<RowId, usize>,
    rows: Vec<f32>,
    updates: u64,
    /// An experiment: `ADMIT` names what an id that was seen once keeps of its gradient.
    variant: String,
    kept: HashMap<RowId, Box<[f32]>>,
}

/// What is left of a `gradient` that is kept in some way.
fn keep(variant: &str, id: RowId, gradient: &[f32]) -> Box<[f32]> {
    let (dim, number) = (gradient.len(), variant.trim_start_matches(char::is_alphabetic).parse::<usize>());
    let mean = gradient.iter().map(|g| g.abs()).sum::<f32>() / dim as f32;
    let largest = gradient.iter().fold(1e-30, |most, g| g.abs().max(most));
    let mut order = Vec::from_iter(0..dim);
    match (variant.trim_end_matches(char::is_numeric), number) {
        ("drop" | "zeros", _) => Box::default(),
        ("exact" | "twosteps", _) => gradient.into(),
        ("signs", _) => gradient.iter().map(|g| mean.copysign(*g)).collect(),
        ("unbiased", _) => {
            let scale = gradient.iter().map(|g| g * g).sum::<f32>() / (dim as f32 * mean).max(1e-30);
            gradient.iter().map(|g| scale.copysign(*g)).collect()
        }
        ("bits", Ok(bits)) => {
            let step = largest / ((1 << (bits - 1)) as f32 - 0.5);
            gradient.iter().map(|g| ((g / step).floor() + 0.5) * step).collect()
        }
        ("top", Ok(count)) => {
            order.sort_by(|&a, &b| gradient[b].abs().total_cmp(&gradient[a].abs()));
            (0..dim).map(|i| if order[..count].contains(&i) { gradient[i] } else { 0.0 }).collect()
        }
        ("folded", Ok(count)) => {
            let sign = |i: usize| if id.salted(i as u64) & 1 == 0 { 1.0 } else { -1.0 };
            let mut sums = vec![0.0; count];
            (0..dim).for_each(|i| sums[i % count] += sign(i) * gradient[i]);
            let mean = sums.iter().map(|g: &f32| g.abs()).sum::<f32>() / dim as f32;
            (0..dim).map(|i| sign(i) * mean.copysign(sums[i % count])).collect()
        }
        _ => panic!("no such variant"),
    }
}

impl LocalTable {
    /// An empty table.
    pub fn new(spec: TableSpec) -> Self {
        let (variant, kept) = (std::env::var("ADMIT").unwrap_or_default(), HashMap::new());
        Self { lr: spec.optimizer.lr(), spec, offsets: HashMap::new(), rows: Vec::new(), updates: 0, variant, kept }
    }

    /// How many optimizer steps all the rows have taken.
    pub fn updates(&self) -> u64 {
        self.updates
    }

    /// Copies a row's values.
    pub fn read_row(&self, id: RowId, values: &mut [f32]) {
        self.copy_row(id, self.offsets.get(&id), values);
    }

    /// Takes one optimizer step on a row.
    pub fn step_row(&mut self, id: RowId, gradient: &[f32]) {
        let (floats, optimizer) = (self.spec.row_floats(), self.spec.optimizer);
        let offset = *self.offsets.entry(id).or_insert_with(|| {
            let offset = self.rows.len();
            self.rows.resize(offset + floats, 0.0);
            self.spec.create(id, &mut self.rows[offset..]);
            offset
        });
        optimizer.step(&mut self.rows[offset..][..floats], gradient, self.lr);
        self.updates += 1;
    }

    /// The values of a batch's distinct rows. All are found before any is copied, so that the
    /// processor's cache misses overlap.
    pub(crate) fn read(&self, batch: &Batch) -> Vec<f32> {
        let offsets: Vec<_> = batch.distinct().iter().map(|id| self.offsets.get(id)).collect();
        let mut values = vec![0.0; offsets.len() * self.spec.dim];
        for ((row, offset), &id) in values.chunks_exact_mut(self.spec.dim).zip(offsets).zip(batch.distinct())
        {
            self.copy_row(id, offset, row);
        }
        values
    }

    /// Takes one optimizer step on each of a batch's distinct rows.
    pub(crate) fn step(&mut self, batch: &Batch, gradients: &[f32]) {
        let mut occurrences = vec![0; batch.distinct().len()];
        batch.inverse().iter().for_each(|&i| occurrences[i as usize] += 1);
        let is_stored = Vec::from_iter(batch.distinct().iter().map(|id| self.offsets.contains_key(id)));
        for (i, (&id, gradient)) in batch.distinct().iter().zip(gradients.chunks_exact(self.spec.dim)).enumerate() {
            if self.variant.is_empty() || is_stored[i] {
                self.step_row(id, gradient);
            } else if let Some(kept) = self.kept.remove(&id) {
                let mut sum = gradient.to_vec();
                if self.variant == "twosteps" {
                    self.step_row(id, &kept);
                    self.updates -= 1;
                } else {
                    sum.iter_mut().zip(&kept).for_each(|(sum, term)| *sum += term);
                }
                self.step_row(id, &sum);
            } else if occurrences[i] > 1 {
                self.step_row(id, gradient);
            } else {
                self.kept.insert(id, keep(&self.variant, id, gradient));
                self.updates += 1;
            }
        }
    }

    fn copy_row(&self, id: RowId, offset: Option<&usize>, values: &mut [f32]) {
        match offset {
            Some(&offset) => values.copy_from_slice(&self.rows[offset..][..self.spec.dim]),
            None if self.variant == "zeros" => values.fill(0.0),
            None => self.spec.init.fill(id, values),
        }
    }
}
