//! The ids of many tables of one width, and what follows from them alone. It needs neither Python nor a cluster, so any
//! thread can work it out, and whoever needs it first does.

use std::sync::{Arc, OnceLock};

use embank_rows::{Batch, RowId};

pub(crate) struct Pack {
    /// One table's after another.
    pub ids: Vec<RowId>,
    /// Where each table's end.
    pub ends: Vec<usize>,
    /// An id that stands for no row.
    padding: Option<RowId>,
    distinct: OnceLock<Distinct>,
    by_row: OnceLock<ByRow>,
}

pub(crate) struct Distinct {
    /// One for each table. A pack's rows are theirs, one batch's after another.
    pub batches: Vec<Arc<Batch>>,
    pub rows: usize,
    /// For each id its row, and for padding the number of rows.
    pub indices: Vec<u32>,
}

/// The ids' positions, grouped by row and otherwise in order. Padding is left out.
pub(crate) struct ByRow {
    /// Where each row's start, and where the last one's end.
    pub starts: Vec<u32>,
    pub positions: Vec<u32>,
}

impl Pack {
    /// There must be at most [`Batch::MAX_IDS`], and `ends` must rise to their number.
    pub fn new(ids: Vec<RowId>, ends: Vec<usize>, padding: Option<RowId>) -> Self {
        Self { ids, ends, padding, distinct: OnceLock::new(), by_row: OnceLock::new() }
    }

    /// One that has these rows, and no ids to pool.
    pub fn of(batches: Vec<Arc<Batch>>) -> Self {
        let (rows, ends) = (batches.iter().map(|it| it.distinct().len()).sum(), vec![0; batches.len()]);
        Self { distinct: Distinct { batches, rows, indices: Vec::new() }.into(), ..Self::new(Vec::new(), ends, None) }
    }

    pub fn has_padding(&self) -> bool {
        self.padding.is_some()
    }

    pub fn is_deduplicated(&self) -> bool {
        self.distinct.get().is_some()
    }

    pub fn distinct(&self) -> &Distinct {
        self.distinct.get_or_init(|| {
            let (mut batches, mut indices) = (Vec::with_capacity(self.ends.len()), Vec::with_capacity(self.ids.len()));
            let (mut start, mut rows) = (0, 0);
            for &end in &self.ends {
                let ids = &self.ids[std::mem::replace(&mut start, end)..end];
                let batch = match self.padding {
                    None => Batch::new(ids),
                    Some(padding) => Batch::new(&Vec::from_iter(ids.iter().copied().filter(|&id| id != padding))),
                };
                let mut real = batch.inverse().iter().map(|row| rows + row);
                match self.padding {
                    None => indices.extend(real),
                    Some(padding) => indices.extend(ids.iter().map(|&id| match id == padding {
                        true => u32::MAX,
                        false => real.next().expect("the batch has each real id"),
                    })),
                }
                rows += batch.distinct().len() as u32;
                batches.push(Arc::new(batch));
            }
            if self.has_padding() {
                indices.iter_mut().for_each(|index| *index = rows.min(*index));
            }
            Distinct { batches, rows: rows as usize, indices }
        })
    }

    pub fn by_row(&self) -> &ByRow {
        self.by_row.get_or_init(|| {
            let Distinct { rows, indices, .. } = self.distinct();
            // Placing the positions moves each row's start up to the next one's.
            let mut starts = vec![0; rows + 3];
            indices.iter().for_each(|&row| starts[row as usize + 2] += 1);
            (1..starts.len()).for_each(|row| starts[row] += starts[row - 1]);
            let mut positions = vec![0; indices.len()];
            for (position, &row) in (0..).zip(indices) {
                let place = &mut starts[row as usize + 1];
                positions[*place as usize] = position;
                *place += 1;
            }
            starts.truncate(rows + 1);
            positions.truncate(starts[*rows] as usize);
            ByRow { starts, positions }
        })
    }
}
