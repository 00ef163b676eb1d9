//! A moment names one state of a table's rows on every replica, and a reset clears the optimizer's state once.

use std::collections::{BTreeMap, BTreeSet};

use embank_rows::{RowId, ShardId, TableId};
use embank_shard::{LogEntry, Shard, ShardConfig};
use embank_wire::{FenceStage, Generation, History, LogIndex, Moment, RemovalCause, TableInfo};

use super::log::Committed;
use crate::env::{Counters, count};
use crate::oracle::{Oracle, rows_of};
use crate::plan::Plan;
use crate::retention::whole_rows;

#[derive(Default)]
pub(super) struct Moments {
    /// The entries that must move each table's moment, and those that may.
    writes: BTreeMap<(ShardId, TableId), BTreeMap<LogIndex, Effect>>,
    resets: BTreeSet<(ShardId, TableId, History, Generation)>,
    seen: BTreeMap<(History, ShardId, TableId), BTreeMap<LogIndex, Shown>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Effect {
    MayMove,
    Moves,
}

/// What a replica has shown of a table after some entry.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Shown {
    moment: Moment,
    announced: Generation,
    enforced: Generation,
    steps: u64,
}

impl Moments {
    pub fn apply(&mut self, committed: &Committed) {
        let shard = committed.shard;
        let mut note = |table, effect| {
            _ = self.writes.entry((shard, table)).or_default().insert(committed.index, effect)
        };
        let runs = || committed.pushes().flat_map(|(_, push)| push.rows.runs());
        runs().for_each(|run| note(run.table, Effect::MayMove));
        runs().filter(|run| run.count() > 0).for_each(|run| note(run.table, Effect::Moves));
        for (table, ids, cause) in committed.entry.removals() {
            if cause == RemovalCause::Deleted {
                note(
                    table.owner(),
                    if table.is_candidates() || ids.is_empty() { Effect::MayMove } else { Effect::Moves },
                );
            }
        }
        if let LogEntry::Fence(fence) = &committed.entry
            && fence.stage == FenceStage::ResetState
        {
            for &table in &fence.tables {
                if self.resets.insert((shard, table, fence.history, fence.generation)) {
                    note(table, Effect::Moves);
                }
            }
        }
    }

    pub fn check(&mut self, shard: ShardId, state: &Shard, counters: &mut Counters) {
        let (history, index) = (state.catalog().history, state.applied());
        for &TableInfo { id, .. } in &state.catalog().tables {
            let stats = state.table_stats(id).expect("the table is listed");
            let now = Shown {
                moment: stats.moment,
                announced: stats.announced,
                enforced: stats.enforced,
                steps: stats.steps,
            };
            let seen = self.seen.entry((history, shard, id)).or_default();
            if let Some(known) = seen.insert(index, now) {
                assert!(known == now, "diverged: table {id} is {known:?} and {now:?} after entry {index}");
            } else if let Some((&then, before)) = seen.range(..index).next_back() {
                let rises = before.announced <= now.announced && before.enforced <= now.enforced;
                assert!(rises, "generation fell: table {id} went from {before:?} to {now:?}");
                let writes = self.writes.entry((shard, id)).or_default().range(then.next()..=index);
                let has_moved = before.moment != now.moment;
                match writes.map(|(_, effect)| effect).max() {
                    None => assert!(
                        !has_moved,
                        "moment: table {id} has a new one at entry {index}, with no write"
                    ),
                    Some(Effect::MayMove) => {}
                    Some(Effect::Moves) => {
                        assert!(has_moved, "moment: table {id} keeps its own through entry {index}")
                    }
                }
                count(counters, "moments moved", has_moved.into());
            }
        }
    }
}

/// Applies each log to a shard that never saves or restarts, so that it can be looked at between any two entries.
#[derive(Default)]
pub(crate) struct Resets {
    shards: BTreeMap<ShardId, Shard>,
    latest: BTreeMap<(ShardId, TableId), Reset>,
}

struct Reset {
    name: (History, Generation),
    index: LogIndex,
    /// How many updates each row has had since.
    updates: BTreeMap<RowId, u32>,
}

/// For so many entries after a reset, the rows are searched for state from before it.
const WATCHED_ENTRIES: u64 = 64;

impl Resets {
    pub(super) fn apply(
        &mut self,
        committed: &Committed,
        oracle: &mut Oracle,
        plan: &Plan,
        counters: &mut Counters,
    ) {
        let &Committed { shard, index, ref entry, .. } = committed;
        let config = || ShardConfig {
            tombstones: plan.tombstones,
            ..ShardConfig::new(shard, plan.settings.shards, 0)
        };
        let state = self.shards.entry(shard).or_insert_with(|| Shard::new(config()));
        let mut expected = Vec::new();
        if let LogEntry::Fence(fence) = entry {
            for table in
                Vec::from_iter(fence.tables.iter().filter_map(|&id| state.catalog().table(id).cloned()))
            {
                let (mut rows, name) = (whole_rows(state, &table), (fence.history, fence.generation));
                let is_new = self.latest.get(&(shard, table.id)).is_none_or(|reset| reset.name < name);
                if fence.stage == FenceStage::ResetState && is_new {
                    self.latest.insert((shard, table.id), Reset { name, index, updates: BTreeMap::new() });
                    count(counters, "rows whose state was reset", rows.len() as u64);
                    for (&id, floats) in &mut rows {
                        let values = floats[..table.spec.dim].to_vec();
                        table.spec.create(id, floats);
                        floats[..values.len()].copy_from_slice(&values);
                    }
                }
                expected.push((table, rows));
            }
        }
        state.apply(index, entry);
        for (table, rows) in expected {
            assert!(
                whole_rows(state, &table) == rows,
                "reset: table {} has wrong rows after {entry:?}",
                table.id
            );
        }
        if Oracle::is_digest_due(index) {
            oracle.check_digest(shard, state.catalog().history, index, state.digest());
        }

        let mut written = BTreeSet::new();
        for row in committed.pushes().flat_map(|(_, push)| rows_of(push)) {
            if let Some(reset) = self.latest.get_mut(&(shard, row.table))
                && index.0 <= reset.index.0 + WATCHED_ENTRIES
            {
                *reset.updates.entry(row.id).or_default() += row.updates as u32;
                written.insert(row.table);
            }
        }
        for id in written {
            let table = state.catalog().table(id).expect("no table that is loaded is dropped").clone();
            if table.spec.optimizer.is_adagrad() {
                check_sums(&whole_rows(state, &table), &table, &self.latest[&(shard, id)].updates);
            }
        }
    }
}

/// No gradient is above 1, so `n` updates add at most `n * n` to a sum of Adagrad's, if they all come in one step.
fn check_sums(rows: &BTreeMap<RowId, Vec<f32>>, table: &TableInfo, updates: &BTreeMap<RowId, u32>) {
    /// A lossy wire may round a gradient up.
    const SLACK: f32 = 2.0;
    let (dim, mut new) = (table.spec.dim, vec![0.0; table.spec.row_floats()]);
    for (&id, &count) in updates {
        table.spec.create(id, &mut new);
        for (sum, initial) in rows[&id][dim..].iter().zip(&new[dim..]) {
            let is_new = *sum <= initial + SLACK * (count * count) as f32;
            assert!(
                is_new,
                "reset: row {id} has a sum of {sum} after {count} updates since its state was reset"
            );
        }
    }
}
