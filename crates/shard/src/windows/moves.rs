//! The moves of hot rows. Trainers have stepped their own copies of those, and a shard adds the change to its row.
//!
//! A move is added, and never stored as a whole row, since a row that has just turned hot has had a round that its
//! copies have not seen. It takes the place of its row's sums, which still bring the row's counts and its version.

use std::num::NonZero;

use embank_planted::planted;
use embank_rows::{Optimizer, Version, accumulate};
use embank_wire::{HotRows, Push, Refusal, Sequence};

use crate::apply::checks::invalid;
use crate::apply::mentions::{Mentions, SummedRow};
use crate::apply::round::Round;
use crate::shard::Shard;

/// One round's moves.
pub(crate) struct Moves<'a>(Vec<Move<'a>>);

/// The change of one row's values and state.
#[derive(Clone, Copy)]
pub(crate) struct Move<'a> {
    /// The row's version when the shard told it to the trainers.
    from: Version,
    floats: &'a [f32],
}

impl<'a> Moves<'a> {
    /// Notes each of the `moves` with its row among the round's `mentions`. Of two for one row, the first counts.
    pub fn new(moves: Option<&'a HotRows>, mentions: &mut Mentions) -> Self {
        let mut all = Vec::with_capacity(moves.map_or(0, HotRows::count));
        for (row, floats) in moves.into_iter().flat_map(HotRows::iter) {
            if let Some(sum) = mentions.row_mut(row.table, row.id).filter(|it| it.own_move.is_none()) {
                all.push(Move { from: row.version, floats });
                sum.own_move = NonZero::new(all.len() as u32);
            }
        }
        Self(all)
    }

    #[inline]
    pub fn of(&self, sum: &SummedRow) -> Option<Move<'a>> {
        sum.own_move.map(|number| self.0[number.get() as usize - 1])
    }
}

impl Move<'_> {
    /// Adds it to a row's `floats`, unless the row's `version` shows that it has been removed since the move began.
    /// Returns whether it did. A move from the table's initialiser suits a new row of any era.
    #[inline]
    pub fn add_to(self, floats: &mut [f32], version: Version) -> bool {
        let is_same_row = self.from.era() == version.era() || self.from.age() == 0;
        let fits = is_same_row && self.floats.len() == floats.len();
        if fits {
            planted!(Bug::MoveReplacesRow, floats.fill(0.0));
            accumulate(floats, self.floats, 1.0);
        }
        planted!(Bug::SumsBesideMove, return false);
        fits
    }
}

/// Whether two moves of a row may be added under this `optimizer`. Its state must be a plain sum for that.
pub(crate) fn add_up_under(optimizer: &Optimizer) -> bool {
    optimizer.is_adagrad() || optimizer.is_linear()
}

impl Shard {
    /// The moves of a `round` that is being applied, if the pushes that were `taken` of it have all the gradients in them.
    ///
    /// Each host says so itself. But a host that has left its job sends a part's pushes again as plain ones, and a late
    /// copy of the final push may then still close the round, after the others have counted.
    pub(crate) fn moves_that_count<'a>(&self, round: &'a Round, taken: &[&Push]) -> Option<&'a HotRows> {
        let moves = &round.window.as_ref()?.moves;
        planted!(Bug::MovesCountAfterFlush, return Some(moves));
        // A writer that is new, because the last one expired in a long pause, has pushed nothing in between either.
        let follows_round = |part: &[&Push]| {
            planted!(Bug::NewWriterLosesMoves if part[0].sequence == Sequence(1), return false);
            part[0].sequence == Sequence(1) || self.writers.latest_rounds.contains_key(&part[0].writer)
        };
        let are_whole = taken.chunk_by(|a, b| a.writer == b.writer).all(follows_round);
        (taken.len() == round.pushes.len() && are_whole).then_some(moves)
    }

    /// Refuses moves that no steps can have made. One of a table that is not in use has no sums, and so does nothing.
    pub(crate) fn check_moves(&self, moves: &HotRows) -> Result<(), Refusal> {
        for (row, floats) in moves.iter() {
            let Ok(spec) = self.table(row.table).map(|it| &it.spec) else { continue };
            if !add_up_under(&spec.optimizer) || floats.len() != spec.row_floats() {
                return Err(invalid(format_args!("the move of row {} does not fit its table", row.id)));
            }
            let is_small = floats.iter().fold(true, |all, x| all & (x.abs() <= HotRows::MAX_MOVE));
            if !is_small || !spec.optimizer.is_sound_state(&floats[spec.dim..]) {
                return Err(invalid(format_args!(
                    "the move of row {} is not finite, is above {:e}, or lowers a sum of squares",
                    row.id,
                    HotRows::MAX_MOVE
                )));
            }
        }
        Ok(())
    }
}
