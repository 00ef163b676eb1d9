//! The agent's side of one trainer's calls. It trusts nothing that the trainer sends.
//!
//! The trainer may write to the shared memory at any moment, whatever the protocol says. So ids are copied out first
//! and checked afterwards, gradients are made safe as the partitions read them, and rows are never read back.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use embank_cache::{Arena, Buffer, Control, FetchedRows, Gradients, Handle};
use embank_rows::Batch;
use parking_lot::Mutex;
use zerocopy::IntoBytes;

use super::protocol::{MAX_MEMORY_BYTES, Part, Payload, Reply, Request};
use crate::error::{Error, Result};
use crate::session::{Answer, Calls, Given, Operation};

/// One trainer, as its connections' threads share it.
pub struct Service<C> {
    calls: C,
    arena: Arc<Arena>,
    /// The width of each table that it has opened.
    dims: Mutex<BTreeMap<Handle, usize>>,
}

/// The parts of the shared memory that are one connection's until its next request.
pub struct Lent {
    /// For the arrays of that request.
    area: Buffer,
    rows: Vec<FetchedRows>,
}

impl<C: Calls> Service<C> {
    /// Serves the trainer that makes these `calls`, and whose rows are written to this `arena`.
    pub fn new(calls: C, arena: Arc<Arena>) -> Self {
        Self { calls, arena, dims: Mutex::default() }
    }

    /// What a new connection has.
    pub fn connect(&self) -> Lent {
        Lent { area: Vec::new().into(), rows: Vec::new() }
    }

    /// Carries out a request, and returns the reply if it gets one.
    pub fn serve(&self, request: &Request, lent: &mut Lent) -> Option<Reply> {
        let answer = match request {
            Request::Cancel | Request::Confirm => return None,
            Request::Resize(bytes) => self.new_area(*bytes.min(&MAX_MEMORY_BYTES)).map(|area| {
                (lent.area, lent.rows) = (area, Vec::new());
                Answer::Done
            }),
            Request::Call { operation, parts, timeout } => self.call(operation, parts, *timeout, lent),
        };
        let rows = lent.rows.iter().flat_map(FetchedRows::place).collect();
        Some(Reply { answer, rows, area: lent.area.place().unwrap_or_default() })
    }

    fn call(
        &self,
        operation: &Operation,
        parts: &[Part],
        timeout: Duration,
        lent: &mut Lent,
    ) -> Result<Answer> {
        lent.rows.clear();
        let dims = self.dims_of(parts)?;
        let given = self.take_arrays(operation, parts, &dims, &mut lent.area)?;
        let (answer, rows) = self.calls.make(operation, given, timeout)?;
        if let (Operation::Control(Control::Open { table, .. }), Answer::Opened(handle)) =
            (operation, &answer)
        {
            self.dims.lock().entry(*handle).or_insert(table.spec.dim);
        }
        let mut memory = lent.area.as_mut_bytes();
        for ((part, &dim), rows) in parts.iter().zip(&dims).zip(&rows) {
            let arrays = part.take(dim, &mut memory).ok_or_else(malformed)?;
            rows.place().ok_or_else(no_room)?;
            if part.payload == Payload::Versions {
                rows.copy_versions_to(arrays.versions);
            }
        }
        lent.rows = rows;
        Ok(answer)
    }

    fn dims_of(&self, parts: &[Part]) -> Result<Vec<usize>> {
        let known = self.dims.lock();
        let dims = parts.iter().map(|part| known.get(&part.table).copied().ok_or(Error::Closed));
        let dims = dims.collect::<Result<Vec<_>>>()?;
        check_size(parts, &dims).map(|()| dims)
    }

    /// If a step's gradients lie in the `area`, they keep it, and another takes its place.
    fn take_arrays(
        &self,
        operation: &Operation,
        parts: &[Part],
        dims: &[usize],
        area: &mut Buffer,
    ) -> Result<Given> {
        let (mut given, mut in_place) = (Given::default(), Vec::new());
        let (start, mut memory) = (area.as_ptr().addr(), area.as_mut_bytes());
        for (part, &dim) in parts.iter().zip(dims) {
            let arrays = part.take(dim, &mut memory).ok_or_else(malformed)?;
            let batch = Batch::from_counts(arrays.ids.to_vec(), arrays.counts.to_vec());
            let (batch, floats) = (Arc::new(batch.ok_or_else(malformed)?), arrays.gradients);
            match (part.payload, operation) {
                (Payload::None | Payload::Versions, _) => given.batches.push((part.table, batch)),
                (Payload::Gradients(lr), Operation::Step) if !floats.is_empty() => {
                    let first = (floats.as_ptr().addr() - start) / size_of::<f32>();
                    in_place.push((part.table, batch, first..first + floats.len(), lr));
                }
                (Payload::Gradients(lr), Operation::Step | Operation::Overwrite) => {
                    given.gradients.push(Gradients::new(part.table, batch, floats.to_vec(), lr)?)
                }
                (Payload::Gradients(_), _) => return Err(malformed()),
            }
        }
        if !in_place.is_empty() {
            let next = self.new_area(size_of_val(&**area))?;
            let kept = Arc::new(std::mem::replace(area, next));
            for (table, batch, at, lr) in in_place {
                given.gradients.push(Gradients::in_place(table, batch, kept.clone(), at, lr)?);
            }
        }
        Ok(given)
    }

    fn new_area(&self, bytes: usize) -> Result<Buffer> {
        self.arena.take_mapped(bytes / size_of::<f32>()).ok_or_else(no_room)
    }
}

/// Refuses a call whose rows, of so many floats each, would take more memory than one call may.
pub(super) fn check_size(parts: &[Part], dims: &[usize]) -> Result<()> {
    let with_floats =
        |(part, &dim): (&Part, &usize)| Part { payload: Payload::Gradients(0.0), ..*part }.bytes(dim);
    if parts.iter().zip(dims).map(with_floats).fold(0, usize::saturating_add) > MAX_MEMORY_BYTES {
        return Err(Error::Invalid("one call on a shared cache takes at most 2 GiB of rows".into()));
    }
    Ok(())
}

fn malformed() -> Error {
    Error::Invalid("the call does not fit its shared memory, or its batch is damaged".into())
}

fn no_room() -> Error {
    Error::Invalid("this trainer's calls have used up the memory that it shares with its agent".into())
}
