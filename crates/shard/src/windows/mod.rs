//! A shard's side of long rounds. [`embank_wire::Stride`] has the idea, and `rule.rs` the formulas.
//!
//! The round that ends a window is an ordinary [`crate::Round`] with a [`WindowRound`] in it. The primary elects the hot
//! rows when it closes the round and logs the result, because a replay over a fuzzy scan could not see the rows' past.

pub(crate) mod election;
pub(crate) mod hot_lists;
pub(crate) mod moves;
pub(crate) mod rule;

use embank_wire::{HotRows, Lag, Part, Push, RowList, Stride};
use serde::{Deserialize, Serialize};

/// What the round that ends window j has besides its hosts' sums. Logs on disk hold these.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WindowRound {
    /// How many steps a window has.
    pub stride: Stride,
    /// For how many steps the round counts in the tables that it has rates for.
    pub trained_steps: u32,
    /// Each is added to its row in place of that row's sums. Empty unless every host's part had all of its sums.
    pub moves: HotRows,
    /// The hot rows of window j + 2.
    pub elected: RowList,
    /// See [`embank_wire::WindowAnswer::is_too_large`].
    pub is_too_large: bool,
    /// The lag that is expected in window j + 2.
    pub lag: Lag,
}

impl WindowRound {
    /// The window's round that these tagged `pushes` make, if they end a window. It has elected no rows yet.
    pub(crate) fn of(pushes: &[Push]) -> Option<Self> {
        let Part::Window { stride } = pushes.first()?.tag.as_ref()?.part else { return None };
        let parts = || pushes.iter().filter_map(Push::window);
        let has_all_sums = parts().all(|it| it.has_all_sums);
        let moves = parts().map(|it| &it.moves).find(|it| has_all_sums && it.count() > 0);
        Some(Self {
            stride,
            trained_steps: parts().map(|it| it.trained_steps).max().unwrap_or(0),
            moves: moves.cloned().unwrap_or_default(),
            elected: RowList::default(),
            is_too_large: false,
            lag: Lag::default(),
        })
    }

    /// About its size in the log.
    pub(crate) fn bytes(&self) -> usize {
        self.moves.bytes() + self.elected.bytes()
    }
}
