//! A push's positions, as they differ from the last push's on the same connection. That is a few bytes in each step.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::columns::{self, ensure};
use crate::malformed::Malformed;
use crate::position::{Position, Positions};

#[derive(Serialize, Deserialize)]
pub(super) enum Change {
    Replaced(Positions),
    /// By how much each count of each position has moved, in zigzag form, up to the last that has. A retry moves back.
    Moved(Bytes),
}

impl Change {
    /// The change from the `last` positions to these, if there is any.
    pub fn to(new: &Positions, last: &mut Positions) -> Option<Self> {
        if new == last {
            return None;
        }
        let last = std::mem::replace(last, new.clone());
        if new.len() != last.len() || new.iter().zip(&*last).any(|(new, last)| !new.is_like(last)) {
            return Some(Self::Replaced(new.clone()));
        }
        let mut moves = Vec::new();
        for (new, last) in new.iter().flat_map(|it| it.counts).zip(last.iter().flat_map(|it| it.counts)) {
            let by = new.wrapping_sub(last).cast_signed();
            columns::put(&mut moves, ((by << 1) ^ (by >> 63)).cast_unsigned());
        }
        while moves.pop_if(|it| *it == 0).is_some() {}
        Some(Self::Moved(moves.into()))
    }

    pub fn apply(self, positions: &mut Positions) -> Result<(), Malformed> {
        *positions = match self {
            Self::Replaced(new) => new,
            Self::Moved(moves) => {
                let (mut moved, mut moves) = (positions.to_vec(), &moves[..]);
                for count in moved.iter_mut().flat_map(|it| &mut it.counts) {
                    let by = columns::take(&mut moves).unwrap_or(0);
                    *count = count.wrapping_add((by >> 1) ^ (by & 1).wrapping_neg());
                }
                moved.into()
            }
        };
        ensure(positions.len() <= Position::MAX_IN_A_PUSH, "a push has too many positions")
    }
}
