//! Hot rows and their moves on the way between a trainer and its agent.
//!
//! They take megabytes in each step, so they travel in lent buffers. The message has empty lists in their place.

use std::sync::Arc;

use embank_cache::{HotWindow, WindowStep};
use embank_rows::{RowId, TableId, Version};
use embank_wire::{HotRow, HotRows, WindowAnswer};
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::loans::{Borrowed, Loans, Offered, Place};
use super::protocol::MAX_MEMORY_BYTES;
use crate::session::{Answer, Operation};

/// Where one list of [`HotRows`] lies: each row's [`Header`], followed by its floats.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LentRows {
    at: Place,
    floats: u32,
}

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Header {
    id: u64,
    version: u64,
    table: u32,
    /// Twice the row's number of floats, plus 1 if it is hot.
    width_and_heat: u32,
}

const HEADER_FLOATS: usize = size_of::<Header>() / size_of::<f32>();

/// An operation without its moves, and those. Like all that follow, it returns `None` if the memory does not allow that.
pub(super) fn lend_moves(
    operation: &Operation,
    loans: &Loans,
    offered: &mut Offered,
) -> Option<(Operation, Vec<LentRows>)> {
    let Operation::Step(objection, Some(window), why_out, positions) = operation else {
        return Some((operation.clone(), Vec::new()));
    };
    let lent = lend(window.moves.iter().map(|it| &it.1), loans, offered)?;
    let moves = window.moves.iter().map(|it| (it.0, HotRows::default())).collect();
    let window = WindowStep { moves, tables: window.tables.clone(), ..**window };
    Some((Operation::Step(*objection, Some(window.into()), *why_out, positions.clone()), lent))
}

/// Undoes [`lend_moves`].
pub(super) fn take_moves(operation: &Operation, lent: &[LentRows], borrowed: &Borrowed) -> Option<Operation> {
    let mut operation = operation.clone();
    if lent.iter().map(|it| it.floats as usize).sum::<usize>() > MAX_MEMORY_BYTES / size_of::<f32>() {
        return None;
    }
    if let Operation::Step(_, Some(window), ..) = &mut operation {
        for ((_, moves), lent) in window.moves.iter_mut().zip(lent) {
            *moves = take(*lent, borrowed)?;
        }
    }
    Some(operation)
}

/// Takes the hot rows out of an answer.
pub(super) fn lend_hot_rows(
    answer: &mut Answer,
    loans: &Loans,
    offered: &mut Offered,
) -> Option<Vec<LentRows>> {
    let Answer::HotRows(windows) = answer else { return Some(Vec::new()) };
    let lent = lend(windows.iter().map(|it| &it.answer.hot), loans, offered)?;
    windows.iter_mut().for_each(|it| replace_rows(it, HotRows::default()));
    Some(lent)
}

/// Undoes [`lend_hot_rows`].
pub(super) fn take_hot_rows(answer: &mut Answer, lent: &[LentRows], borrowed: &Borrowed) -> Option<()> {
    if let Answer::HotRows(windows) = answer {
        for (window, lent) in windows.iter_mut().zip(lent) {
            replace_rows(window, take(*lent, borrowed)?);
        }
    }
    Some(())
}

fn replace_rows(window: &mut HotWindow, hot: HotRows) {
    window.answer = Arc::new(WindowAnswer { hot, ..*window.answer });
}

/// All of the `lists` share one buffer.
fn lend<'a>(
    lists: impl Iterator<Item = &'a HotRows> + Clone,
    loans: &Loans,
    offered: &mut Offered,
) -> Option<Vec<LentRows>> {
    let floats_of = |list: &HotRows| list.iter().map(|it| HEADER_FLOATS + it.1.len()).sum::<usize>();
    let sizes = Vec::from_iter(lists.clone().map(floats_of));
    let mut buffer = loans.own.take_mapped(sizes.iter().sum())?;
    let mut rest = &mut buffer[..];
    for (HotRow { table, id, version, is_hot }, floats) in lists.flat_map(HotRows::iter) {
        let width_and_heat = (floats.len() as u32) << 1 | u32::from(is_hot);
        let header = Header { id: id.0, version: version.0, table: table.0, width_and_heat };
        rest.split_off_mut(..HEADER_FLOATS)?.as_mut_bytes().copy_from_slice(header.as_bytes());
        rest.split_off_mut(..floats.len())?.copy_from_slice(floats);
    }
    let mut at = loans.offer(&buffer.into(), offered)?;
    let place = |floats: usize| {
        let lent = LentRows { at, floats: floats as u32 };
        at.start += floats;
        lent
    };
    Some(sizes.into_iter().map(place).collect())
}

/// The lender may change the memory meanwhile, so each header is copied before it is used.
fn take(LentRows { at, floats }: LentRows, borrowed: &Borrowed) -> Option<HotRows> {
    let (values, mut list) = (borrowed.get(at, floats as usize)?, HotRows::default());
    let mut rest = values.get();
    list.reserve(rest.len());
    while !rest.is_empty() {
        let Header { id, version, table, width_and_heat } =
            Header::read_from_bytes(rest.split_off(..HEADER_FLOATS)?.as_bytes()).ok()?;
        let row = HotRow {
            table: TableId(table),
            id: RowId(id),
            version: Version(version),
            is_hot: width_and_heat & 1 == 1,
        };
        list.push(row, rest.split_off(..(width_and_heat >> 1) as usize)?);
    }
    Some(list)
}
