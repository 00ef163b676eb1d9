//! The agent's side of one trainer's calls. It trusts nothing that the trainer sends.
//!
//! The trainer may write to the shared memory at any moment, whatever the protocol says. So ids and gradients are
//! copied out first and checked afterwards, and nothing is ever read back from the memory that rows are written to.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use embank_cache::Handle;
use embank_rows::Batch;
use parking_lot::Mutex;

use super::protocol::{Arrays, Part};
use crate::error::{Error, Result};
use crate::session::{Answer, Floats, Operand, Operation, Session};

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
        mut memory: &mut [u8],
    ) -> Result<Answer> {
        let malformed =
            || Error::Invalid("the call does not fit its shared memory, or its batch is damaged".into());
        let dims = self.dims.lock();
        let operands = parts.iter().map(|&Part { table, rows, lr }| {
            let dim = *dims.get(&table).ok_or(Error::Closed)?;
            let Arrays { ids, counts, floats, versions } =
                Arrays::take(&mut memory, rows as usize, dim).ok_or_else(malformed)?;
            let batch = Arc::new(Batch::from_counts(ids.to_vec(), counts.to_vec()).ok_or_else(malformed)?);
            let floats = match lr {
                Some(lr) => Floats::Gradients { values: floats, lr },
                None => Floats::Rows { values: floats, versions: Some(versions) },
            };
            Ok(Operand { table, batch, floats })
        });
        let mut operands = operands.collect::<Result<Vec<_>>>()?;
        drop(dims);
        let answer = self.session.call(operation, &mut operands, timeout)?;
        if let (Operation::Open { table, .. }, Answer::Opened(handle)) = (operation, &answer) {
            self.dims.lock().entry(*handle).or_insert(table.spec.dim);
        }
        Ok(answer)
    }
}
