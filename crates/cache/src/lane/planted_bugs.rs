//! The planted bugs that need more than one line.

use std::time::Duration;

use embank_rows::Version;
use embank_wire::Time;

use super::state::State;
use crate::arena::BatchRows;
use crate::batch::Piece;
use crate::command::{Report, Ticket};

/// Gives a lookup that has waited for half a second rows of zeroes. Returns whether it did.
pub(super) fn serve_zeroes(ticket: Ticket, into: &BatchRows, horizon: Time, state: &mut State) -> bool {
    let is_overdue = state.now - horizon > state.config.cache.max_read_delay + Duration::from_millis(500);
    if is_overdue {
        let rows = into.batch().positions(state.shard).len();
        into.write(state.shard, 0..rows, |_, row| {
            row.fill(0.0);
            Some(())
        });
        let piece = Piece { shard: state.shard, offset: 0, versions: vec![Version(0); rows] };
        state.reports.add(Report::Rows { ticket, piece, as_of: state.now });
    }
    is_overdue
}

/// A silent server causes no event, so [`serve_zeroes`] needs a timer.
pub(super) fn wake_soon(wakes_at: &mut Option<Time>, state: &State) {
    let soon = state.stream.reads.pending().next().map(|_| state.now + Duration::from_millis(100));
    *wakes_at = wakes_at.take().into_iter().chain(soon).min();
}
