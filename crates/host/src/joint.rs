//! Between the trainers' batches and the partitions': ids and gradients go in, and rows come out.

use std::sync::Arc;

use embank_planted::planted;
use embank_rows::{Batch, MAX_GRADIENT, RowId, Version, check_gradients};

use crate::TrainerId;
use crate::threads::{Spread, Threads};

/// How many rows one thread copies at a time.
const ROWS_A_COPY: usize = 2048;

/// One table's batches of the trainers that take a step together, as one batch for each partition.
pub(crate) struct JointBatch {
    /// In order of trainer, so that sums do not depend on who came first.
    parts: Vec<(TrainerId, Arc<Batch>)>,
    pieces: Vec<Piece>,
    /// For each part and each of its rows: its partition, and its index in that piece. Empty if there is one
    /// part and one partition, since the piece is then the part itself.
    origins: Vec<Vec<(u32, u32)>>,
}

/// One partition's share of a joint batch.
struct Piece {
    batch: Arc<Batch>,
    /// For each part, which of its rows are here.
    positions: Vec<Vec<u32>>,
}

/// The rows of one piece.
#[derive(Default)]
pub(crate) struct PieceRows {
    pub values: Vec<f32>,
    pub versions: Vec<Version>,
}

/// One trainer's rows from one table. They can be copied out while the host goes on with other calls.
pub struct ServedRows {
    pub(crate) batch: Arc<JointBatch>,
    pub(crate) pieces: Arc<Vec<PieceRows>>,
    pub(crate) trainer: TrainerId,
    pub(crate) dim: usize,
}

impl JointBatch {
    pub fn new(
        mut parts: Vec<(TrainerId, Arc<Batch>)>,
        partitions: usize,
        partition_of: impl Fn(RowId) -> usize + Sync,
        spread: Spread,
    ) -> Self {
        parts.sort_by_key(|&(trainer, _)| trainer);
        if let ([(_, batch)], 1) = (&parts[..], partitions) {
            let pieces = vec![Piece { batch: batch.clone(), positions: Vec::new() }];
            return Self { parts, pieces, origins: Vec::new() };
        }
        let mut by_part = spread.map(&parts, |(_, batch)| {
            let expected = batch.distinct().len() * 9 / 8 / partitions;
            let mut positions: Vec<_> = (0..partitions).map(|_| Vec::with_capacity(expected)).collect();
            (0..).zip(batch.distinct()).for_each(|(i, &id)| positions[partition_of(id)].push(i));
            positions.into_iter()
        });
        let by_partition = (0..partitions).map(|_| by_part.iter_mut().flat_map(Iterator::next).collect());
        let pieces = spread.map(by_partition, |positions| Piece::new(&parts, positions));
        let origins = spread.map(parts.iter().enumerate(), |(part, (_, batch))| {
            let mut origins = vec![(0, 0); batch.distinct().len()];
            for (partition, piece) in (0..).zip(&pieces) {
                piece.rows_of(part).for_each(|(position, row)| origins[position] = (partition, row as u32));
            }
            origins
        });
        Self { parts, pieces, origins }
    }

    /// The batch of each partition.
    pub fn pieces(&self) -> impl Iterator<Item = &Arc<Batch>> {
        self.pieces.iter().map(|piece| &piece.batch)
    }

    pub fn trainers(&self) -> usize {
        self.parts.len()
    }

    pub fn has(&self, trainer: TrainerId, batch: &Arc<Batch>) -> bool {
        self.parts.iter().any(|part| part.0 == trainer && is_same(&part.1, batch))
    }

    /// The gradients of one partition's rows, given those of each part. `sums` is where they are added up.
    pub fn gradients<'a>(
        &self,
        partition: usize,
        parts: &[&'a [f32]],
        dim: usize,
        sums: &'a mut Vec<f32>,
    ) -> &'a [f32] {
        if self.origins.is_empty() {
            return parts[0];
        }
        let piece = &self.pieces[partition];
        sums.clear();
        sums.shrink_to(4 * piece.batch.distinct().len() * dim);
        for (part, gradients) in parts.iter().enumerate() {
            for (position, row) in piece.rows_of(part) {
                let gradient = &gradients[position * dim..][..dim];
                // A piece has its rows in order of first occurrence.
                let Some(sum) = sums.get_mut(row * dim..(row + 1) * dim) else {
                    sums.extend_from_slice(gradient);
                    continue;
                };
                planted!(Bug::JointStepDropsGradient, continue);
                sum.iter_mut().zip(gradient).for_each(|(sum, gradient)| *sum += gradient);
            }
        }
        if parts.len() > 1 && check_gradients(sums).is_err() {
            sums.iter_mut().for_each(|sum| *sum = sum.clamp(-MAX_GRADIENT, MAX_GRADIENT));
        }
        sums
    }
}

impl Piece {
    fn new(parts: &[(TrainerId, Arc<Batch>)], positions: Vec<Vec<u32>>) -> Self {
        let mut selected: Vec<_> = parts.iter().zip(&positions).map(|(part, at)| part.1.select(at)).collect();
        let batch = match selected.len() {
            1 => selected.remove(0),
            _ => Batch::join(&Vec::from_iter(&selected)),
        };
        Self { batch: Arc::new(batch), positions }
    }

    /// For each of a part's rows that is here: its index in the part, and in the piece.
    fn rows_of(&self, part: usize) -> impl Iterator<Item = (usize, usize)> {
        let first: usize = self.positions[..part].iter().map(Vec::len).sum();
        let joined = &self.batch.inverse()[first..];
        let row = |i: usize| joined.get(i).map_or(i, |&row| row as usize);
        self.positions[part].iter().enumerate().map(move |(i, &position)| (position as usize, row(i)))
    }
}

impl PieceRows {
    /// Makes room for exactly so many rows, in the memory of earlier ones if that is not far too large.
    pub fn resized(mut self, rows: usize, dim: usize) -> Self {
        self.values.resize(rows * dim, 0.0);
        self.values.shrink_to(4 * rows * dim);
        self.versions.resize(rows, Version(0));
        self.versions.shrink_to(4 * rows);
        self
    }
}

impl ServedRows {
    /// Writes the `values` and the version of each distinct row of the trainer's batch.
    ///
    /// # Panics
    /// If the outputs are of the wrong size.
    pub fn copy_to(&self, values: &mut [f32], versions: Option<&mut [Version]>, threads: &Threads) {
        let part = self.batch.parts.iter().position(|part| part.0 == self.trainer).expect("it has a part");
        let Some(origins) = self.batch.origins.get(part) else {
            values.copy_from_slice(&self.pieces[0].values);
            return versions.into_iter().for_each(|it| it.copy_from_slice(&self.pieces[0].versions));
        };
        let dim = self.dim;
        assert_eq!(values.len(), origins.len() * dim, "values for each distinct row");
        let chunks = values.chunks_mut(ROWS_A_COPY * dim).zip(origins.chunks(ROWS_A_COPY));
        threads.run(origins.len(), |spread| {
            spread.map(chunks, |(values, origins)| {
                for (out, &(partition, row)) in values.chunks_exact_mut(dim).zip(origins) {
                    out.copy_from_slice(&self.pieces[partition as usize].values[row as usize * dim..][..dim]);
                }
            })
        });
        for (out, &(partition, row)) in versions.into_iter().flatten().zip(origins) {
            *out = self.pieces[partition as usize].versions[row as usize];
        }
    }
}

/// Whether two batches have the same rows in the same order.
pub(crate) fn is_same(a: &Arc<Batch>, b: &Arc<Batch>) -> bool {
    Arc::ptr_eq(a, b) || a.distinct() == b.distinct()
}
