//! An optimizer's state as named arrays, which is how it enters and leaves a cluster. The names are PyTorch's.

use std::collections::BTreeMap;
use std::ops::Range;

use embank_rows::{Optimizer, RowId, TableSpec};
use embank_shard::BlockRow;

use crate::{Error, Result};

/// Adam's count of steps. Rows hold its two bias corrections instead.
const STEP: &str = "step";
/// A float32 counts no further.
const MAX_STEPS: usize = 1 << 24;

/// Some rows of a table.
#[derive(Clone, Debug, Default)]
pub struct Rows {
    /// Their keys.
    pub ids: Vec<RowId>,
    /// Their values, one row after another.
    pub weights: Vec<f32>,
    /// Each array of their optimizer's state, likewise. Empty stands for a fresh state.
    pub state: BTreeMap<String, Vec<f32>>,
}

/// One array of a table's state.
pub struct StateField {
    /// As in `torch.optim`.
    pub name: &'static str,
    /// Whether it has one number for each row, and not one for each weight.
    pub is_per_row: bool,
    /// Where a row has it.
    floats: Range<usize>,
}

impl StateField {
    /// Those of a table.
    pub fn all(spec: &TableSpec) -> Vec<Self> {
        let dim = spec.dim;
        let per_row = |name| Self { name, is_per_row: true, floats: dim..dim + 1 };
        let per_weight = |name, at| Self { name, is_per_row: false, floats: dim + at..2 * dim + at };
        match spec.optimizer {
            Optimizer::Sgd { .. } => vec![],
            Optimizer::Adagrad { .. } => vec![per_weight("sum", 0)],
            Optimizer::RowwiseAdagrad { .. } => vec![per_row("sum")],
            Optimizer::Adam { .. } => {
                vec![per_weight("exp_avg", 2), per_weight("exp_avg_sq", 2 + dim), per_row(STEP)]
            }
            Optimizer::Ftrl { .. } => vec![per_weight("sum", 0), per_weight("subgradient", dim)],
        }
    }

    /// Its shape for so many `rows`.
    pub fn shape(&self, rows: u64) -> Vec<u64> {
        if self.is_per_row { vec![rows] } else { vec![rows, self.floats.len() as u64] }
    }
}

/// Converts between a table's rows and those arrays.
pub(crate) struct StateLayout {
    spec: TableSpec,
    pub fields: Vec<StateField>,
    /// Adam's bias corrections after each count of steps, until they no longer change.
    corrections: std::sync::OnceLock<Vec<[f32; 2]>>,
}

impl StateLayout {
    pub fn new(spec: TableSpec) -> Self {
        Self { spec, fields: StateField::all(&spec), corrections: Default::default() }
    }

    /// Refuses arrays of these names and shapes, unless there are none or they are the whole state of so many `rows`.
    pub fn check(&self, given: &BTreeMap<&str, Vec<u64>>, rows: u64) -> Result<(), String> {
        let wanted = BTreeMap::from_iter(self.fields.iter().map(|it| (it.name, it.shape(rows))));
        let fits = |(&name, shape): (_, &Vec<_>)| {
            wanted.get(name).is_some_and(|it| it == shape || name == STEP && shape.is_empty())
        };
        match given.is_empty() || (given.len() == wanted.len() && given.iter().all(fits)) {
            true => Ok(()),
            false => Err(format!(
                "has a state with the names and shapes {given:?}, but {} needs {wanted:?}",
                self.spec.optimizer
            )),
        }
    }

    /// Writes the state of row `number` behind its values in `row`. The `arrays` have passed [`Self::check`], and are in
    /// the order of the fields.
    pub fn fill(&self, arrays: &[&[f32]], number: usize, id: RowId, row: &mut [f32]) -> Result<()> {
        let mut is_whole_step = true;
        for (field, array) in self.fields.iter().zip(arrays) {
            let (at, width) = (field.floats.start, field.floats.len());
            if field.name == STEP {
                let (step, all) = (array[number.min(array.len() - 1)], self.corrections());
                is_whole_step = step >= 0.0 && step.fract() == 0.0;
                row[at..at + 2].copy_from_slice(&all[(step as usize).min(all.len() - 1)]);
            } else {
                row[at..at + width].copy_from_slice(&array[number * width..][..width]);
            }
        }
        match is_whole_step && self.spec.optimizer.is_sound_state(&row[self.spec.dim..]) {
            true => Ok(()),
            false => Err(Error::Invalid(format!(
                "row {id} has a state that no training leaves, such as a NaN, a negative sum or half a step"
            ))),
        }
    }

    /// Adds a `stored` row to `rows`.
    pub fn split(&self, stored: BlockRow<'_>, rows: &mut Rows) {
        let floats =
            |range: Range<usize>| stored.floats.as_chunks().0[range].iter().map(|&it| f32::from_le_bytes(it));
        rows.ids.push(stored.header.id);
        rows.weights.extend(floats(0..self.spec.dim));
        for field in &self.fields {
            let array = rows.state.get_mut(field.name).expect("they began as `no_rows`");
            if field.name == STEP {
                let (all, at) = (self.corrections(), field.floats.start);
                let sum: f64 = floats(at..at + 2).map(f64::from).sum();
                // Merged steps round otherwise than single ones, so the nearest count is meant.
                let excess = |[a, b]: [f32; 2]| f64::from(a) + f64::from(b) - sum;
                let above = all.partition_point(|&it| excess(it) < 0.0);
                let is_nearer_below =
                    (1..all.len()).contains(&above) && -excess(all[above - 1]) < excess(all[above]);
                let step = (above - usize::from(is_nearer_below)) as u64;
                let is_beyond_telling = step + 1 >= all.len() as u64;
                array
                    .push(if is_beyond_telling { step.max({ stored.header.version }.age()) } else { step }
                        as f32);
            } else {
                array.extend(floats(field.floats.clone()));
            }
        }
    }

    pub fn no_rows(&self) -> Rows {
        Rows { state: self.fields.iter().map(|it| (it.name.into(), Vec::new())).collect(), ..Rows::default() }
    }

    /// They come from real steps, so that a row which leaves and comes back has the same bits.
    fn corrections(&self) -> &[[f32; 2]] {
        self.corrections.get_or_init(|| {
            let next = |&[first, second]: &[f32; 2]| {
                let mut row = [0.0, first, second, 0.0, 0.0];
                self.spec.optimizer.step(&mut row, &[0.0], 0.0);
                Some([row[1], row[2]]).filter(|&it| it != [first, second])
            };
            std::iter::successors(Some([0.0; 2]), next).take(MAX_STEPS).collect()
        })
    }
}
