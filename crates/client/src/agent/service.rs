//! The agent's side of one trainer's calls. It trusts nothing that the trainer sends.
//!
//! The trainer may write to the shared memory at any moment, whatever the protocol says. So ids are copied out first
//! and checked afterwards, gradients are made safe as the lanes read them, and rows are never read back.

use std::sync::Arc;
use std::time::Duration;

use embank_cache::{Control, FetchedRows, Gradients, Handle, Stamp};
use embank_rows::{Batch, RowId};
use hashbrown::HashMap;
use parking_lot::Mutex;
use zerocopy::{FromBytes, IntoBytes};

use super::hot_rows::{LentRows, lend_hot_rows, take_moves};
use super::loans::{Borrowed, Loans, Offered, Place};
use super::protocol::{FLOATS_FOR_AN_ID, MAX_MEMORY_BYTES, Part, Payload, Reply, Request};
use crate::error::{Error, Result};
use crate::session::{Answer, Calls, Given, Operation};

/// One trainer, as its connections' threads share it.
pub struct Service<C> {
    calls: C,
    loans: Loans,
    /// The width of each table that it has opened.
    dims: Mutex<HashMap<Handle, usize>>,
}

/// The arrays of a [`Reply`].
#[derive(Default)]
struct Found {
    rows: Vec<Place>,
    versions: Place,
    looked_up: Option<Stamp>,
    as_of: Stamp,
    hot_rows: Vec<LentRows>,
    buffers: Offered,
}

impl<C: Calls> Service<C> {
    /// Serves the trainer that makes these `calls`, and whose rows are written to the own arena of the `loans`.
    pub fn new(calls: C, loans: Loans) -> Self {
        Self { calls, loans, dims: Mutex::default() }
    }

    /// Carries out a request, and returns the reply if it gets one.
    pub fn serve(&self, request: &Request) -> Option<Reply> {
        let Request::Call { operation, parts, ids, moves, transfer, timeout } = request else { return None };
        let given = self.loans.receive(transfer).ok_or_else(malformed).and_then(|it| {
            Ok((take_moves(operation, moves, &it).ok_or_else(malformed)?, self.take(parts, *ids, &it)?))
        });
        let (answer, found) =
            match given.and_then(|(operation, given)| self.call(&operation, parts, given, *timeout)) {
                Ok((answer, found)) => (Ok(answer), found),
                Err(error) => (Err(error), Found::default()),
            };
        Some(Reply {
            answer,
            rows: found.rows,
            versions: found.versions,
            looked_up: found.looked_up,
            as_of: found.as_of,
            hot_rows: found.hot_rows,
            transfer: self.loans.lend(found.buffers),
        })
    }

    fn take(&self, parts: &[Part], ids: Place, borrowed: &Borrowed) -> Result<Given> {
        let known = self.dims.lock();
        let dims = parts.iter().map(|part| known.get(&part.table).copied().ok_or(Error::Closed));
        let dims = dims.collect::<Result<Vec<_>>>()?;
        drop(known);
        check_size(parts.iter().map(|part| part.rows as usize).zip(dims.iter().copied()))?;
        let (mut given, rows) =
            (Given::default(), parts.iter().map(|part| part.rows as usize).sum::<usize>());
        let arrays = borrowed.get(ids, rows * FLOATS_FOR_AN_ID).ok_or_else(malformed)?;
        let (mut ids, mut counts) = arrays.get().as_bytes().split_at(rows * size_of::<RowId>());
        for (part, dim) in parts.iter().zip(dims) {
            let rows = part.rows as usize;
            let batch = take_array(&mut ids, rows).zip(take_array(&mut counts, rows));
            let batch = Arc::new(batch.and_then(|it| Batch::from_counts(it.0, it.1)).ok_or_else(malformed)?);
            if let Payload::Gradients { at, lr, scale, looked_up, carried } = part.payload {
                let values = borrowed.get(at, rows * dim).ok_or_else(malformed)?;
                let gradients =
                    given.gradients.push_mut(Gradients::in_place(part.table, batch, values, lr, scale)?);
                (gradients.looked_up, gradients.carried) = (looked_up, carried);
            } else {
                given.batches.push((part.table, batch));
                given.wants_versions |= part.payload == Payload::Versions;
            }
        }
        Ok(given)
    }

    fn call(
        &self,
        operation: &Operation,
        parts: &[Part],
        mut given: Given,
        timeout: Duration,
    ) -> Result<(Answer, Found)> {
        match operation {
            Operation::Step(..) => {}
            // Nothing makes these values safe as it reads them.
            Operation::Overwrite => {
                given.gradients =
                    given.gradients.iter().map(Gradients::checked_copy).collect::<Result<_, _>>()?
            }
            _ if given.gradients.is_empty() => {}
            _ => return Err(malformed()),
        }
        let (mut answer, rows) = self.calls.make(operation, given, timeout)?;
        if let (Operation::Control(Control::Open { table, .. }), Answer::Opened(handle)) =
            (operation, &answer)
        {
            self.dims.lock().entry(*handle).or_insert(table.spec.dim);
        }
        let mut found = self.offer(parts, &rows).ok_or_else(no_room)?;
        found.hot_rows = lend_hot_rows(&mut answer, &self.loans, &mut found.buffers).ok_or_else(no_room)?;
        Ok((answer, found))
    }

    fn offer(&self, parts: &[Part], fetched: &[FetchedRows]) -> Option<Found> {
        let (mut found, mut versions) = (Found::default(), Vec::new());
        for (part, rows) in parts.iter().zip(fetched) {
            found.rows.push(self.loans.offer(&rows.in_place(), &mut found.buffers)?);
            (found.looked_up, found.as_of) = (rows.looked_up, rows.as_of);
            if part.payload == Payload::Versions {
                versions.extend(rows.versions());
            }
        }
        if !versions.is_empty() {
            let mut buffer = self.loans.own.take_mapped(size_of_val(&versions[..]) / size_of::<f32>())?;
            buffer.as_mut_bytes().copy_from_slice(versions.as_bytes());
            found.versions = self.loans.offer(&buffer.into(), &mut found.buffers)?;
        }
        Some(found)
    }
}

/// Copies so many items from the front of `bytes`, if they are there and aligned.
pub(super) fn take_array<T: FromBytes + zerocopy::Immutable + Copy>(
    bytes: &mut &[u8],
    len: usize,
) -> Option<Vec<T>> {
    if len == 0 {
        return Some(Vec::new());
    }
    <[T]>::ref_from_bytes(bytes.split_off(..len * size_of::<T>())?).ok().map(<[T]>::to_vec)
}

/// Refuses a call whose batches, of so many rows and floats in each, would take more memory than one call may.
pub(super) fn check_size(batches: impl Iterator<Item = (usize, usize)>) -> Result<()> {
    let floats = batches.map(|(rows, dim)| rows * (dim + FLOATS_FOR_AN_ID)).fold(0, usize::saturating_add);
    if floats > MAX_MEMORY_BYTES / size_of::<f32>() {
        return Err(Error::Invalid("one call on a shared cache takes at most 2 GiB of rows".into()));
    }
    Ok(())
}

fn malformed() -> Error {
    Error::Invalid("the call does not fit its shared memory, or its batch is damaged".into())
}

pub(super) fn no_room() -> Error {
    Error::Invalid("this trainer's calls have used up the memory that it shares with its agent".into())
}
