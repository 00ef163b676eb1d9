//! The model that workers train: a factorisation machine, cheap enough for 880 on one machine.
//!
//! Column 0 of a row is its linear weight, and the other columns are its factors. The logit is the sum
//! of a sample's linear weights and of the dot products of all its pairs of rows. The loss is the log
//! loss *summed* over the batch, so that many workers' gradients add up to the joint batch's.

use crate::rng::Rng;

/// Every logit starts here, at about the rate at which people click.
pub(crate) const BIAS: f32 = -1.5;

pub(crate) fn sigmoid(logit: f32) -> f32 {
    1.0 / (1.0 + (-logit).exp())
}

/// A batch as the model sees it.
#[derive(Clone, Copy)]
pub struct Input<'a> {
    /// The distinct rows, one after another.
    pub values: &'a [f32],
    /// For each id of each sample, the index of its row in `values`.
    pub inverse: &'a [u32],
    /// Ids in a sample.
    pub width: usize,
}

/// The model's working memory; all its parameters are in the table.
pub struct Model {
    dim: usize,
    /// The sum of one sample's rows.
    sum: Vec<f32>,
    /// For each row, the squared length of its factors.
    lengths: Vec<f32>,
    /// For each row, the sum of its samples' errors.
    errors: Vec<f32>,
    drawn_noise: Vec<f32>,
    noise: Rng,
}

impl Model {
    /// For rows of `dim` values. The `seed` draws the noise that stands in for gradients where there are no labels.
    pub fn new(dim: usize, seed: u64) -> Self {
        let (sum, noise) = (vec![0.0; dim], Rng::new(seed));
        Self { dim, sum, lengths: Vec::new(), errors: Vec::new(), drawn_noise: Vec::new(), noise }
    }

    /// One logit for each sample.
    pub(crate) fn logits(&mut self, input: Input) -> Vec<f32> {
        self.measure_lengths(input.values);
        input.inverse.chunks_exact(input.width).map(|sample| self.forward(input.values, sample)).collect()
    }

    /// Returns the summed loss, and writes its gradient for each row of `input.values`.
    pub fn gradients(&mut self, input: Input, labels: &[f32], gradients: &mut [f32]) -> f64 {
        pulp::Arch::new().dispatch(
            #[inline(always)]
            || self.backward(input, labels, gradients),
        )
    }

    /// Gradients for a workload without labels: small noise, drawn once, so that they cost nothing.
    pub(crate) fn noise(&mut self, rows: usize) -> &[f32] {
        let floats = rows * self.dim;
        if self.drawn_noise.len() < floats {
            self.drawn_noise.resize_with(floats, || (self.noise.unit() - 0.5) * 0.02);
        }
        &self.drawn_noise[..floats]
    }

    /// A factor's gradient is the error times the sum of the *other* rows. Each row's own share is
    /// taken out once at the end, which saves reading the row again for each of its samples.
    #[inline(always)]
    fn backward(&mut self, input: Input, labels: &[f32], gradients: &mut [f32]) -> f64 {
        let (dim, mut loss) = (self.dim, 0.0);
        self.measure_lengths(input.values);
        self.errors.clear();
        self.errors.resize(self.lengths.len(), 0.0);
        gradients.fill(0.0);
        for (sample, label) in input.inverse.chunks_exact(input.width).zip(labels) {
            let logit = self.forward(input.values, sample);
            loss += f64::from(log_loss(logit, *label));
            let error = sigmoid(logit) - label;
            for &i in sample {
                self.errors[i as usize] += error;
                add(&mut gradients[i as usize * dim..][..dim], error, &self.sum);
            }
        }
        let rows = input.values.chunks_exact(dim).zip(&self.errors);
        for (gradient, (row, &error)) in gradients.chunks_exact_mut(dim).zip(rows) {
            add(gradient, -error, row);
            gradient[0] = error;
        }
        loss
    }

    #[inline(always)]
    fn forward(&mut self, values: &[f32], sample: &[u32]) -> f32 {
        self.sum.fill(0.0);
        let mut lengths = 0.0;
        for &i in sample {
            add(&mut self.sum, 1.0, &values[i as usize * self.dim..][..self.dim]);
            lengths += self.lengths[i as usize];
        }
        BIAS + self.sum[0] + 0.5 * (factor_length(&self.sum) - lengths)
    }

    #[inline(always)]
    fn measure_lengths(&mut self, values: &[f32]) {
        self.lengths.clear();
        for row in values.chunks_exact(self.dim) {
            self.lengths.push(factor_length(row));
        }
    }
}

/// In fixed-size pieces, because the compiler's own loop is unrolled past the length of most rows.
#[inline(always)]
fn add(to: &mut [f32], scale: f32, row: &[f32]) {
    let ((to, to_rest), (row, row_rest)) = (to.as_chunks_mut::<16>(), row.as_chunks::<16>());
    for (to, row) in to.iter_mut().zip(row) {
        *to = std::array::from_fn(|lane| to[lane] + scale * row[lane]);
    }
    to_rest.iter_mut().zip(row_rest).for_each(|(to, value)| *to += scale * value);
}

/// The squared length of a row without its linear weight.
#[inline(always)]
fn factor_length(row: &[f32]) -> f32 {
    let (pieces, rest) = row.as_chunks::<8>();
    let mut lanes = [0.0; 8];
    for piece in pieces {
        lanes = std::array::from_fn(|lane| lanes[lane] + piece[lane] * piece[lane]);
    }
    lanes.iter().sum::<f32>() + rest.iter().map(|value| value * value).sum::<f32>() - row[0] * row[0]
}

pub(crate) fn log_loss(logit: f32, label: f32) -> f32 {
    logit.max(0.0) - logit * label + (-logit.abs()).exp().ln_1p()
}

#[cfg(test)]
mod tests {
    use super::*;

    const DIM: usize = 19;
    const INVERSE: [u32; 6] = [0, 1, 2, 1, 3, 3];
    const LABELS: [f32; 2] = [1.0, 0.0];

    /// The loss from its definition, pair by pair.
    fn plain_loss(values: &[f32]) -> f64 {
        let at = |i: u32, column: usize| f64::from(values[i as usize * DIM + column]);
        let dot = |a, b| (1..DIM).map(|column| at(a, column) * at(b, column)).sum::<f64>();
        let loss = |(sample, label): (&[u32], f32)| {
            let &[a, b, c] = sample else { unreachable!() };
            let logit = f64::from(BIAS) + at(a, 0) + at(b, 0) + at(c, 0) + dot(a, b) + dot(a, c) + dot(b, c);
            logit.exp().ln_1p() - logit * f64::from(label)
        };
        INVERSE.chunks(3).zip(LABELS).map(loss).sum()
    }

    #[test]
    fn gradients_match_finite_differences_of_the_summed_loss() {
        let mut rng = Rng::new(7);
        let values: Vec<f32> = (0..4 * DIM).map(|_| rng.unit() - 0.5).collect();
        let mut model = Model::new(DIM, 0);
        let mut gradients = vec![f32::NAN; values.len()];
        let loss =
            model.gradients(Input { values: &values, inverse: &INVERSE, width: 3 }, &LABELS, &mut gradients);
        assert!((loss - plain_loss(&values)).abs() < 1e-5);
        for (index, &gradient) in gradients.iter().enumerate() {
            let [up, down] = [0.001, -0.001].map(|nudge| {
                let mut nudged = values.clone();
                nudged[index] += nudge;
                plain_loss(&nudged)
            });
            assert!(((up - down) / 0.002 - f64::from(gradient)).abs() < 1e-3, "float {index}");
        }
    }
}
