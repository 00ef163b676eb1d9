//! The generations that one shard's pushes name. The group takes them, and a synchronous job's hosts agree on them.

use std::collections::BTreeMap;

use embank_rows::TableId;
use embank_wire::{Claim, Generation, PerTable};

use super::state::State;
use super::writing::push_held;
use crate::command::{JointStep, Report};
use crate::config::Handle;

/// Takes up the claims that have changed with a `step`. What is held was accepted under the old ones, and goes as such.
pub(super) fn begin_step(step: &JointStep, state: &mut State) {
    let is_overtaken = |&&(table, claim): &&(_, Claim)| {
        let known = state.tables.get(&table);
        known.is_some_and(|known| known.dirty_rows > 0 && known.claim.generation() != claim.generation())
    };
    let overtaken = Vec::from_iter(step.claims.iter().filter(is_overtaken).map(|&(table, _)| table));
    if !overtaken.is_empty() {
        overtaken.iter().for_each(|&table| state.count_unrepeatable(table));
        push_held(&state.copies.select(|entry| overtaken.binary_search(&entry.table).is_ok()), state);
    }
    for (table, claim) in &step.claims {
        // What is still held is of the same generation, and must not move to a higher one with a new proposal.
        if let Some(known) = state.tables.get_mut(table).filter(|known| known.dirty_rows == 0) {
            known.claim = *claim;
        }
    }
    if !step.claims.is_empty() {
        publish(state);
    }
}

/// Takes up what the hosts of the open round have `agreed` on.
pub(super) fn adopt(agreed: Vec<(TableId, Claim)>, state: &mut State) {
    let agreed = BTreeMap::from_iter(agreed);
    for (&table, known) in &mut state.tables {
        let Some(&claim) = agreed.get(&known.table.info.id) else { continue };
        known.claim = known.claim.merge(claim);
        if let Some(generation) = known.claim.generation() {
            state.reports.add(Report::Adopted { table, generation, step: state.step.saturating_sub(1) });
        }
    }
    republish(state);
}

/// The same for a `generation` that another shard has told of.
pub(super) fn follow(table: Handle, generation: Generation, state: &mut State) {
    let Some(known) = state.tables.get_mut(&table) else { return };
    let merged = known.claim.merge(Claim::Proposed(generation));
    if std::mem::replace(&mut known.claim, merged) != merged {
        republish(state);
    }
}

/// A job that has had a round under a generation adopts no higher one.
pub(super) fn close_round(state: &mut State) {
    let mut has_changed = false;
    for known in state.tables.values_mut() {
        if let Claim::Proposed(generation) = known.claim {
            known.claim = Claim::Settled(generation);
            has_changed = true;
        }
    }
    if has_changed {
        publish(state);
    }
}

fn republish(state: &mut State) {
    let old = state.claims.clone();
    publish(state);
    state.stream.pushes.replace_claims(&old, &state.claims);
}

fn publish(state: &mut State) {
    let claims = state.tables.values().map(|known| (known.table.info.id, known.claim));
    state.claims = PerTable::new(Claim::None, claims);
}
