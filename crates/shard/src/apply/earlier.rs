//! The pushes and rounds of formats 4 to 6, which have a block for each table. They are applied in today's form.
//!
//! In a folder of format 4 or 5, generations and cutoffs are 0, and the entries that fenced a table or gave up a job
//! replay as nothing.

use embank_rows::TableId;
use embank_wire::{EarlierPush, Push, Step};
use serde::{Deserialize, Serialize};

use crate::apply::overlaps::JobOverlaps;
use crate::apply::round::Round;
use crate::shard::Shard;

/// A [`Round`] from the log of an earlier format.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EarlierRound {
    step: Option<Step>,
    hosts: u32,
    rates: Vec<(TableId, f32)>,
    pushes: Vec<EarlierPush>,
    is_exact: bool,
    overlaps: JobOverlaps,
    rules: u32,
}

impl Shard {
    pub(crate) fn upgrade_push(&self, push: &EarlierPush) -> Push {
        push.upgrade(|id| self.tables.get(&id).map(|table| &table.spec))
    }

    pub(crate) fn upgrade_round(&self, round: &EarlierRound) -> Round {
        let EarlierRound { step, hosts, is_exact, rules, .. } = *round;
        let (rates, overlaps) = (round.rates.iter().copied().collect(), round.overlaps.clone());
        let pushes = round.pushes.iter().map(|push| self.upgrade_push(push)).collect();
        Round {
            step,
            hosts,
            rates,
            pushes,
            is_exact,
            overlaps,
            rules,
            window: None,
            echo: None,
            newcomers: Vec::new(),
        }
    }
}
