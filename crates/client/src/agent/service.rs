//! The agent's side of one trainer's calls. It trusts nothing that the trainer sends.
//!
//! The trainer may write to the shared memory at any moment, whatever the protocol says. So ids and gradients are
//! copied out first and checked afterwards, a step's gradients row by row as the cache uses them, and nothing is ever read back from the memory that rows are written to.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use embank_cache::{Handle, LentFloats};
use embank_rows::Batch;
use parking_lot::Mutex;

use super::protocol::{Arrays, Part};
use crate::error::{Error, Result};
use crate::session::{Answer, Floats, Operand, Operation, Session};

/// The memory of one connection.
pub trait Memory {
    /// Where a call's arrays lie.
    fn bytes(&mut self) -> &mut [u8];
    /// Some of those, as floats that the cache can read after the call.
    fn lend(&self, bytes: Range<usize>) -> LentFloats;
    /// Leaves what is lent alone until this is next called. Both sides call it when a step has been accepted.
    fn change_halves(&mut self);
}

/// One trainer, as its connections' threads share it.
pub struct Service<S> {
    session: S,
    /// The width of each table that it has opened.
    dims: Mutex<BTreeMap<Handle, usize>>,
}

impl<S: Session> Service<S> {
    /// Serves the trainer whose calls `session` makes.
    pub fn new(session: S) -> Self {
        Self { session, dims: Mutex::default() }
    }

    /// Makes a call whose `parts` have their arrays in `memory`.
    pub fn call(
        &self,
        operation: &Operation,
        parts: &[Part],
        timeout: Duration,
        memory: &mut impl Memory,
    ) -> Result<Answer> {
        let malformed =
            || Error::Invalid("the call does not fit its shared memory, or its batch is damaged".into());
        let dims = self.dims.lock();
        let shapes =
            parts.iter().map(|part| Ok((part.rows as usize, *dims.get(&part.table).ok_or(Error::Closed)?)));
        let shapes = shapes.collect::<Result<Vec<_>>>()?;
        drop(dims);
        if Arrays::total_bytes(&shapes) > memory.bytes().len() {
            return Err(malformed());
        }
        let lent = Arrays::places_of_floats(&shapes).filter(|_| matches!(operation, Operation::Step));
        let mut lent = Vec::from_iter(lent.map(|bytes| memory.lend(bytes))).into_iter();
        let mut bytes = memory.bytes();
        let operands = parts.iter().zip(shapes).map(|(&Part { table, lr, .. }, (rows, dim))| {
            let Arrays { ids, counts, floats, versions } =
                Arrays::take(&mut bytes, rows, dim).ok_or_else(malformed)?;
            let batch = Arc::new(Batch::from_counts(ids.to_vec(), counts.to_vec()).ok_or_else(malformed)?);
            let floats = match (lr, lent.next()) {
                (Some(lr), Some(values)) => Floats::LentGradients { values, lr },
                (Some(lr), None) => Floats::Gradients { values: floats, lr },
                (None, _) => Floats::Rows { values: floats, versions: Some(versions) },
            };
            Ok(Operand { table, batch, floats })
        });
        let answer = self.session.call(operation, &mut operands.collect::<Result<Vec<_>>>()?, timeout)?;
        if let Answer::Accepted { .. } = answer {
            memory.change_halves();
        }
        if let (Operation::Open { table, .. }, Answer::Opened(handle)) = (operation, &answer) {
            self.dims.lock().entry(*handle).or_insert(table.spec.dim);
        }
        Ok(answer)
    }
}
