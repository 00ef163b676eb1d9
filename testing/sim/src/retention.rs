//! Watches the workers' tables while rows are admitted, expire and return, and takes checkpoints of them.

use std::collections::BTreeMap;

use embank_replica::Replica;
use embank_rows::{RowId, ShardId, TableId, Version, mix};
use embank_shard::Shard;
use embank_wire::{History, LogIndex, Retention, TableInfo};
use rand::rngs::SmallRng;

use crate::env::Env;
use crate::oracle::read_row;
use crate::plan::pick;
use crate::workload::row;

/// A checkpoint is taken after about one entry in this many.
const CHECKPOINT_ONE_IN: u64 = 16;

/// Each row's version and floats.
type SavedRows = BTreeMap<RowId, (Version, Vec<u8>)>;

#[derive(Default)]
pub(crate) struct RetentionWatch {
    /// Each row's version after each entry, as any replica has shown it.
    seen: BTreeMap<(History, TableId, RowId), BTreeMap<LogIndex, Version>>,
    /// Where the latest checkpoint was taken, and what a restore of it and all earlier ones would give.
    chains: BTreeMap<(History, ShardId, TableId), (LogIndex, SavedRows)>,
}

/// Limits that a table of so many `rows` reaches within seconds.
pub(crate) fn draw(rows: u64, rng: &mut SmallRng) -> Retention {
    Retention {
        min_count: pick(rng, &[None, Some(2), Some(5)]),
        ttl: pick(rng, &[None, Some(0.3), Some(2.0)]),
        max_rows: pick(rng, &[None, Some(rows / 4), Some(rows * 3 / 4)]),
    }
}

/// Checks a replica that has applied more of its log.
pub(crate) fn watch(shard: ShardId, replica: &mut Replica, env: &mut Env) {
    let is_serving = replica.is_serving();
    let Some((mut watch, state)) = replica.shard_mut().and_then(|state| Some((env.retention.take()?, state)))
    else {
        return;
    };
    for table in state.catalog().tables.clone() {
        if env.oracle.is_forgetful(table.id) {
            watch.check_rows(shard, state, &table, is_serving, env);
        }
        if is_serving && mix(!state.applied().0).is_multiple_of(CHECKPOINT_ONE_IN) {
            watch.check_checkpoint(shard, state, (table.id, table.spec.row_floats()), env);
            watch.check_checkpoint(shard, state, (table.id.candidates(), 0), env);
        }
    }
    env.retention = Some(watch);
}

impl RetentionWatch {
    fn check_rows(
        &mut self,
        shard: ShardId,
        state: &Shard,
        table: &TableInfo,
        is_serving: bool,
        env: &mut Env,
    ) {
        let (salt, shards) = (table.shard_salt(), env.plan.settings.shards);
        for id in (0..env.plan.rows).map(row).filter(|id| id.shard(salt, shards) == shard) {
            let (version, _) = read_row(state, table.id, id).expect("the table is listed");
            let seen = self.seen.entry((state.catalog().history, table.id, id)).or_default();
            let known = *seen.entry(state.applied()).or_insert(version);
            assert_eq!(known, version, "resurrected or lost: row {id} has two states after one entry");
            let before = seen.range(..state.applied()).next_back().map_or(Version(0), |(_, &it)| it);
            assert!(before <= version, "version fell: row {id} went from {before} to {version} on its shard");
            if is_serving {
                env.oracle.note_version(env.now, table.id, id, version);
            }
        }
    }

    /// Adds the changes since the last checkpoint to the chain, whichever primary that was taken from.
    fn check_checkpoint(
        &mut self,
        shard: ShardId,
        state: &mut Shard,
        table: (TableId, usize),
        env: &mut Env,
    ) {
        let (since, restored) = self.chains.entry((state.catalog().history, shard, table.0)).or_default();
        if state.table_stats(table.0).is_none() || *since > state.applied() {
            return;
        }
        let (is_whole, mut whole) = (restore(state, table, *since, restored), SavedRows::new());
        restore(state, table, LogIndex(0), &mut whole);
        assert!(*restored == whole, "resurrected or lost: a restore would not give the rows that were saved");
        env.count("checkpoints of changes", (!is_whole).into());
        *since = state.applied();
    }
}

/// Applies a snapshot of the changes `since` some position to `rows`, and says whether it was whole.
fn restore(
    state: &mut Shard,
    (table, floats): (TableId, usize),
    since: LogIndex,
    rows: &mut SavedRows,
) -> bool {
    let snapshot = state.snapshot(&[(table, since)]).expect("the shard has the table");
    rows.retain(|_, _| !snapshot.is_whole());
    std::iter::from_fn(|| snapshot.next_removed())
        .flat_map(|(_, ids)| ids)
        .for_each(|id| _ = rows.remove(&id));
    while let Some((_, block)) = state.next_rows(&snapshot).expect("nothing happens meanwhile") {
        let saved = block.rows(floats).expect("they are the table's");
        rows.extend(saved.map(|row| (row.header.id, (row.header.version, row.floats.to_vec()))));
    }
    snapshot.is_whole()
}
