//! What a trainer hands over in one step.

use std::borrow::Cow;
use std::sync::Arc;

use embank_rows::{Batch, check_gradients, check_lr};
use embank_wire::Error;

use crate::table::PartOfStep;
use crate::threads::Threads;
use crate::{Handle, TrainerId};

/// How many floats one thread checks at a time, and about how many rows' worth of work that is.
const FLOATS_A_CHECK: usize = 1 << 18;
const FLOATS_A_ROW: usize = 128;

/// One table's part in a [`Step`].
pub struct Gradients<'a> {
    /// Which table.
    pub table: Handle,
    /// Which rows.
    pub batch: Arc<Batch>,
    /// One gradient for each distinct row.
    pub values: Cow<'a, [f32]>,
    /// The learning rate, if not the table's.
    pub lr: Option<f32>,
}

/// All that one trainer hands over in one step, checked to be valid.
pub struct Step<'a> {
    /// In order of table.
    pub(crate) gradients: Vec<Gradients<'a>>,
    pub(crate) loss: Option<f32>,
    pub(crate) number: Option<u64>,
}

impl<'a> Step<'a> {
    /// `loss` is what the gradients are the derivative of. Trainers that wait for each other in every step give
    /// it the same `number`, which rises. A step with a number and no gradients is one that the trainer skips.
    pub fn new(
        mut gradients: Vec<Gradients<'a>>,
        loss: Option<f32>,
        number: Option<u64>,
        threads: &Threads,
    ) -> Result<Self, Error> {
        gradients.sort_by_key(|it| it.table);
        if gradients.windows(2).any(|pair| pair[0].table == pair[1].table) {
            return Err(Error::Invalid("one call updates different tables of one client".into()));
        }
        gradients.iter().filter_map(|it| it.lr).try_for_each(check_lr)?;
        let rows = gradients.iter().map(|it| it.values.len() / FLOATS_A_ROW).sum();
        let chunks = gradients.iter().flat_map(|it| it.values.chunks(FLOATS_A_CHECK));
        threads
            .run(rows, |spread| spread.map(chunks, check_gradients))
            .into_iter()
            .collect::<Result<(), _>>()?;
        Ok(Self { gradients, loss, number })
    }

    pub(crate) fn rows(&self) -> usize {
        self.gradients.iter().map(|it| it.batch.distinct().len()).sum()
    }

    pub(crate) fn tables(&self, trainer: TrainerId) -> impl Iterator<Item = (TrainerId, Handle)> {
        self.gradients.iter().map(move |it| (trainer, it.table))
    }

    pub(crate) fn parts(&self, trainer: TrainerId) -> impl Iterator<Item = (Handle, PartOfStep<'_>)> {
        self.gradients.iter().map(move |Gradients { table, batch, values, lr }| {
            (*table, PartOfStep { trainer, batch, gradients: values, lr: *lr })
        })
    }

    pub(crate) fn take(&mut self) -> Step<'static> {
        let owned = |Gradients { table, batch, values, lr }| Gradients {
            table,
            batch,
            values: Cow::Owned(Cow::into_owned(values)),
            lr,
        };
        Step {
            gradients: self.gradients.drain(..).map(owned).collect(),
            loss: self.loss,
            number: self.number,
        }
    }
}
