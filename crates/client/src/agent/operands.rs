//! A call's operands on the trainer's side: into a request, and out of its reply.

use std::io::{self, ErrorKind};
use std::time::Duration;

use embank_cache::{Buffer, Values};
use embank_rows::{RowId, Version};
use zerocopy::IntoBytes;

use super::hot_rows::{lend_moves, take_hot_rows};
use super::loans::{Borrowed, Loans, Offered, Place};
use super::protocol::{FLOATS_FOR_AN_ID, Part, Payload, Reply, Request};
use super::service::{no_room, take_array};
use crate::error::Result;
use crate::session::{Answer, Floats, Operand, Operation, Rows};

/// A trainer that keeps more of the agent's rows than this gets copies, so that the agent has room for its next ones.
const MOST_BORROWED_BYTES: usize = 1 << 30;

/// It lends buffers, and so must be sent.
pub(super) fn request(
    operation: &Operation,
    operands: &[Operand],
    timeout: Duration,
    loans: &Loans,
) -> Result<Request> {
    let mut offered = Offered::default();
    let ids = offer_ids(operands, loans, &mut offered).ok_or_else(no_room)?;
    let parts = operands.iter().map(|Operand { table, batch, floats }| {
        let payload = match *floats {
            Floats::Gradients { ref values, lr, scale, looked_up, carried } => {
                Payload::Gradients { at: loans.offer(values, &mut offered)?, lr, scale, looked_up, carried }
            }
            Floats::Wanted { versions: true } => Payload::Versions,
            _ => Payload::None,
        };
        Some(Part { table: *table, rows: batch.distinct().len() as u32, payload })
    });
    let parts = parts.collect::<Option<_>>().ok_or_else(no_room)?;
    let (operation, moves) = lend_moves(operation, loans, &mut offered).ok_or_else(no_room)?;
    Ok(Request::Call { operation, parts, ids, moves, transfer: loans.lend(offered), timeout })
}

/// Gives the operands, whose rows have so many floats, what was found for them.
pub(super) fn answer(
    mut reply: Reply,
    operands: &mut [Operand],
    dims: &[usize],
    loans: &Loans,
) -> io::Result<Result<Answer>> {
    let must_copy = loans.theirs.borrowed_bytes() > MOST_BORROWED_BYTES;
    let borrowed = loans.receive(&reply.transfer).ok_or(ErrorKind::InvalidData)?;
    if !reply.rows.is_empty() {
        take_rows(&reply, &borrowed, operands, dims, must_copy).ok_or(ErrorKind::InvalidData)?;
    }
    if let Ok(answer) = &mut reply.answer {
        take_hot_rows(answer, &reply.hot_rows, &borrowed).ok_or(ErrorKind::InvalidData)?;
    }
    Ok(reply.answer)
}

fn offer_ids(operands: &[Operand], loans: &Loans, offered: &mut Offered) -> Option<Place> {
    let rows = operands.iter().map(|it| it.batch.distinct().len()).sum::<usize>();
    if rows == 0 {
        return Some(Place::default());
    }
    let mut buffer = loans.own.take_mapped(rows * FLOATS_FOR_AN_ID)?;
    let (mut ids, mut counts) = buffer.as_mut_bytes().split_at_mut(rows * size_of::<RowId>());
    for Operand { batch, .. } in operands {
        for (to, from) in [(&mut ids, batch.distinct().as_bytes()), (&mut counts, batch.counts().as_bytes())]
        {
            to.split_off_mut(..from.len())?.copy_from_slice(from);
        }
    }
    loans.offer(&buffer.into(), offered)
}

fn take_rows(
    reply: &Reply,
    borrowed: &Borrowed,
    operands: &mut [Operand],
    dims: &[usize],
    must_copy: bool,
) -> Option<()> {
    let versions_of = |it: &Operand| match it.floats {
        Floats::Wanted { versions: true } => it.batch.distinct().len(),
        _ => 0,
    };
    let bytes = operands.iter().map(versions_of).sum::<usize>() * size_of::<Version>();
    let versions = borrowed.get(reply.versions, bytes / size_of::<f32>())?;
    let mut versions = versions.get().as_bytes();
    for ((operand, dim), &place) in operands.iter_mut().zip(dims).zip(&reply.rows) {
        let mut values: Values = borrowed.get(place, operand.batch.distinct().len() * dim)?;
        if must_copy {
            values = Buffer::from(values.get().to_vec()).into();
        }
        operand.floats = Floats::Found(Rows {
            values,
            versions: take_array(&mut versions, versions_of(operand))?,
            looked_up: reply.looked_up,
            as_of: reply.as_of,
        });
    }
    Some(())
}
