//! The generations that one shard's pushes name. The group takes them, and a synchronous job's hosts agree on them.

use embank_rows::TableId;
use embank_wire::{Claim, Generation, PerTable};

use super::Shard;
use crate::command::{JointStep, Report};
use crate::config::Handle;
use crate::lane::common::Common;
use crate::lane::tables::Tables;
use crate::lane::writing::push_held;

/// Tables with consecutive ids nearly always have the same claim, so this is small.
#[derive(Default)]
pub(crate) struct Claims(PerTable<Claim>);

impl Claims {
    pub fn published(&self) -> PerTable<Claim> {
        self.0.clone()
    }

    /// Sets the claims of some tables, of which the first counts, and leaves out the tables that are forgotten.
    fn set(&mut self, tables: &Tables, new: impl Iterator<Item = (TableId, Claim)>) {
        let old = tables.handles().map(|table| (tables[table].id, self.0.get(tables[table].id)));
        self.0 = PerTable::new(Claim::None, new.chain(old));
    }

    /// The next history's tables may have the same ids.
    pub fn end_history(&mut self) {
        self.0 = PerTable::default();
    }
}

/// Takes up the claims that have changed with a `step`. What is held was accepted under the old ones, and goes as such.
/// It also takes up the step's positions.
pub(super) fn begin_step(lane: &mut Common, shard: &mut Shard, step: &JointStep) {
    if !step.positions.is_empty() {
        shard.positions = step.positions.clone();
    }
    if step.claims.is_empty() {
        return;
    }
    let new = || step.claims.iter().copied().filter(|&(table, _)| !lane.tables[table].is_forgotten);
    let dirty = shard.dirty_tables(lane, &Vec::from_iter(new().map(|it| it.0)));
    let is_dirty = |table: Handle| dirty.binary_search(&table).is_ok();
    let is_same = |&(table, claim): &(Handle, Claim)| {
        shard.claims.0.get(lane.tables[table].id).generation() == claim.generation()
    };
    let overtaken = Vec::from_iter(new().filter(|it| is_dirty(it.0) && !is_same(it)).map(|it| it.0));
    // What is still held is of the same generation, and must not move to a higher one with a new proposal.
    let taken = new().filter(|it| !is_dirty(it.0) || !is_same(it));
    let taken = Vec::from_iter(taken.map(|(table, claim)| (lane.tables[table].id, claim)));
    if !overtaken.is_empty() {
        overtaken.iter().for_each(|&table| shard.count_unrepeatable(lane, table));
        let slots =
            lane.directory.select(&shard.share, |entry| overtaken.binary_search(&entry.table).is_ok());
        push_held(lane, shard, slots);
    }
    shard.claims.set(&lane.tables, taken.into_iter());
    shard.changes += 1;
}

/// Takes up what the hosts of the open round have `agreed` on.
pub(super) fn adopt(lane: &mut Common, shard: &mut Shard, agreed: Vec<(TableId, Claim)>) {
    let known = agreed.into_iter().filter_map(|(id, claim)| Some((lane.tables.find(id)?, id, claim)));
    let merged =
        Vec::from_iter(known.map(|(table, id, claim)| (table, id, shard.claims.0.get(id).merge(claim))));
    for &(table, _, claim) in &merged {
        if let Some(generation) = claim.generation() {
            lane.reports
                .add(shard.id, Report::Adopted { table, generation, step: shard.step.saturating_sub(1) });
        }
    }
    replace(lane, shard, merged.into_iter().map(|(_, id, claim)| (id, claim)));
}

/// The same for generations that another shard has `told` of.
pub(crate) fn follow(lane: &Common, shard: &mut Shard, told: &[(Handle, Generation)]) {
    let known = told.iter().filter(|it| it.0.0 < lane.tables.count() && !lane.tables[it.0].is_forgotten);
    let changed = known.rev().filter_map(|&(table, generation)| {
        let (id, old) = (lane.tables[table].id, shard.claims.0.get(lane.tables[table].id));
        Some((id, old.merge(Claim::Proposed(generation)))).filter(|&(_, merged)| merged != old)
    });
    let changed = Vec::from_iter(changed);
    if !changed.is_empty() {
        replace(lane, shard, changed.into_iter());
    }
}

/// A job that has had a round under a generation adopts no higher one.
pub(super) fn close_round(lane: &Common, shard: &mut Shard) {
    if shard.claims.0.values().any(|claim| matches!(claim, Claim::Proposed(_))) {
        let proposed = shard.claims.0.exceptions().iter().filter_map(|(id, claim)| match claim {
            Claim::Proposed(generation) => Some((id, Claim::Settled(generation))),
            _ => None,
        });
        let settled = Vec::from_iter(proposed);
        shard.claims.set(&lane.tables, settled.into_iter());
    }
}

fn replace(lane: &Common, shard: &mut Shard, new: impl Iterator<Item = (TableId, Claim)>) {
    let old = shard.claims.published();
    shard.claims.set(&lane.tables, new);
    shard.stream.pushes.replace_claims(&old, &shard.claims.0);
}
