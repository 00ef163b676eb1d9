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
}

impl LocalTable {
    /// An empty table.
    pub fn new(spec: TableSpec) -> Self {
        Self { lr: spec.optimizer.lr(), spec, offsets: HashMap::new(), rows: Vec::new(), updates: 0 }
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
        for (&id, gradient) in batch.distinct().iter().zip(gradients.chunks_exact(self.spec.dim)) {
            self.step_row(id, gradient);
        }
    }

    fn copy_row(&self, id: RowId, offset: Option<&usize>, values: &mut [f32]) {
        match offset {
            Some(&offset) => values.copy_from_slice(&self.rows[offset..][..self.spec.dim]),
            None => self.spec.init.fill(id, values),
        }
    }
}
