//! Between the trainers' batches and the partitions': ids and gradients go in, and rows come out.

use std::sync::Arc;

use embank_planted::planted;
use embank_rows::{Batch, MAX_GRADIENT, RowId, Version, accumulate, check_gradients, prefetch};

use crate::TrainerId;
use crate::threads::Spread;

/// How many rows one thread copies at a time.
const ROWS_A_COPY: usize = 2048;
/// How many rows ahead a loop prefetches.
const AHEAD: usize = 12;
/// In place of a part: the sums of the gradients that several parts have for one row.
const SUMS: u32 = u32::MAX;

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
#[derive(Default)]
struct Piece {
    batch: Arc<Batch>,
    /// For each part, which of its rows are here.
    positions: Vec<Vec<u32>>,
    /// For each row, where its gradient is: in which part or in the [`SUMS`], and at which index.
    sources: Vec<(u32, u32)>,
    /// For each part, its rows that another has too: the index of each in the part, and in the sums.
    terms: Vec<Vec<(u32, u32)>>,
}

/// Where one table's rows are written: the values and the version of each distinct row of the batch.
#[allow(missing_docs, reason = "the comment above covers them")]
pub struct Output<'a> {
    pub values: &'a mut [f32],
    pub versions: Option<&'a mut [Version]>,
}

/// The rows of one piece.
pub(crate) trait PieceRows: Sync {
    fn get(&self, row: usize) -> Option<(&[f32], Version)>;
    fn prefetch(&self, _row: usize) {}
}

impl PieceRows for embank_cache::ServedRows<'_> {
    #[inline]
    fn get(&self, row: usize) -> Option<(&[f32], Version)> {
        self.get(row)
    }

    #[inline]
    fn prefetch(&self, row: usize) {
        self.prefetch(row);
    }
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
            let pieces = vec![Piece { batch: batch.clone(), ..Piece::default() }];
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

    /// The gradient of each of one partition's rows, given those of each part. Those of the rows that several
    /// parts have are added up in `sums`.
    pub fn gradients<'a>(
        &self,
        partition: usize,
        parts: &[&'a [f32]],
        dim: usize,
        sums: &'a mut Vec<f32>,
    ) -> Vec<&'a [f32]> {
        if self.origins.is_empty() {
            return parts[0].chunks_exact(dim).collect();
        }
        let piece = &self.pieces[partition];
        let row_of = |floats: &'a [f32], i: u32| &floats[i as usize * dim..][..dim];
        sums.clear();
        for (&gradients, terms) in parts.iter().zip(&piece.terms) {
            for (i, &(position, sum)) in terms.iter().enumerate() {
                terms.get(i + AHEAD).into_iter().for_each(|later| prefetch(row_of(gradients, later.0)));
                // The sums are numbered in order of their first terms.
                let Some(sum) = sums.get_mut(sum as usize * dim..(sum as usize + 1) * dim) else {
                    sums.extend_from_slice(row_of(gradients, position));
                    continue;
                };
                planted!(Bug::JointStepDropsGradient, continue);
                accumulate(sum, row_of(gradients, position), 1.0);
            }
        }
        sums.shrink_to(4 * sums.len());
        if check_gradients(sums).is_err() {
            sums.iter_mut().for_each(|sum| *sum = sum.clamp(-MAX_GRADIENT, MAX_GRADIENT));
        }
        let sums = &sums[..];
        piece.sources.iter().map(|&(part, i)| row_of(parts.get(part as usize).unwrap_or(&sums), i)).collect()
    }

    /// Writes a trainer's rows, given those of each piece. Says whether every row was there.
    ///
    /// # Panics
    /// If the output is of the wrong size.
    pub fn copy_out(
        &self,
        trainer: TrainerId,
        pieces: &[impl PieceRows],
        dim: usize,
        Output { values, versions }: &mut Output<'_>,
        spread: Spread,
    ) -> bool {
        let part = self.parts.iter().position(|part| part.0 == trainer).expect("the trainer has a part");
        let rows = self.parts[part].1.distinct().len();
        assert_eq!(values.len(), rows * dim, "values for each distinct row");
        let origins = self.origins.get(part);
        let origin = |i: usize| origins.map_or((0, i), |it| (it[i].0 as usize, it[i].1 as usize));
        let mut versions = versions.iter_mut().flat_map(|versions| versions.chunks_mut(ROWS_A_COPY));
        let chunks = values.chunks_mut(ROWS_A_COPY * dim).map(|values| (values, versions.next()));
        let copied = spread.map((0..).step_by(ROWS_A_COPY).zip(chunks), |(first, (values, mut versions))| {
            for (i, out) in values.chunks_exact_mut(dim).enumerate() {
                if first + i + AHEAD < rows {
                    let (piece, row) = origin(first + i + AHEAD);
                    pieces[piece].prefetch(row);
                }
                let (piece, row) = origin(first + i);
                let (values, version) = pieces[piece].get(row)?;
                out.copy_from_slice(values);
                versions.iter_mut().for_each(|versions| versions[i] = version);
            }
            Some(())
        });
        !copied.contains(&None)
    }
}

impl Piece {
    fn new(parts: &[(TrainerId, Arc<Batch>)], positions: Vec<Vec<u32>>) -> Self {
        let mut selected: Vec<_> = parts.iter().zip(&positions).map(|(part, at)| part.1.select(at)).collect();
        let batch = match selected.len() {
            1 => selected.remove(0),
            _ => Batch::join(&Vec::from_iter(&selected)),
        };
        let piece = Self { batch: Arc::new(batch), positions, ..Self::default() };
        let (mut sources, mut sums) = (Vec::with_capacity(piece.batch.distinct().len()), 0);
        let terms = Vec::from_iter((0..parts.len()).map(|part| {
            let mut terms = Vec::new();
            for (position, row) in piece.rows_of(part) {
                let is_summed = piece.batch.updates(row) > 1;
                // A piece has its rows in order of first occurrence.
                if row == sources.len() {
                    sources.push(if is_summed { (SUMS, sums) } else { (part as u32, position as u32) });
                    sums += u32::from(is_summed);
                }
                if is_summed {
                    terms.push((position as u32, sources[row].1));
                }
            }
            terms
        }));
        Self { sources, terms, ..piece }
    }

    /// For each of a part's rows that is here: its index in the part, and in the piece.
    fn rows_of(&self, part: usize) -> impl Iterator<Item = (usize, usize)> {
        let first: usize = self.positions[..part].iter().map(Vec::len).sum();
        let joined = &self.batch.inverse()[first..];
        let row = |i: usize| joined.get(i).map_or(i, |&row| row as usize);
        self.positions[part].iter().enumerate().map(move |(i, &position)| (position as usize, row(i)))
    }
}

/// Whether two batches have the same rows in the same order.
pub(crate) fn is_same(a: &Arc<Batch>, b: &Arc<Batch>) -> bool {
    Arc::ptr_eq(a, b) || a.distinct() == b.distinct()
}
