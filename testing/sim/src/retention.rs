//! Watches the workers' tables while rows are admitted, expire and return, and takes checkpoints of them.

use std::collections::BTreeMap;
use std::time::Duration;

use embank_replica::Replica;
use embank_rows::{RowId, ShardId, TableId, Version, mix};
use embank_shard::Shard;
use embank_wire::{History, LogIndex, Retention, RetentionCounts, TableInfo, Time};
use rand::rngs::SmallRng;

use crate::oracle::{Oracle, read_row};
use crate::plan::{Plan, pick};
use crate::workload::row;

/// A checkpoint is taken after about one entry in this many.
const CHECKPOINT_ONE_IN: u64 = 16;
/// No server's clock runs faster than this.
pub(crate) const FASTEST_CLOCK: f64 = 1.1;

/// Each row's version and floats.
type SavedRows = BTreeMap<RowId, (Version, Vec<u8>)>;
/// What a table had removed after each entry, with the revision of the catalog there.
type CountsByEntry = BTreeMap<LogIndex, (u64, RetentionCounts)>;

#[derive(Default)]
pub(crate) struct RetentionWatch {
    /// Each row's version after each entry, as any replica has shown it.
    seen: BTreeMap<(History, TableId, RowId), BTreeMap<LogIndex, Version>>,
    /// Where the latest checkpoint was taken, and what a restore of it and all earlier ones would give.
    chains: BTreeMap<(History, ShardId, TableId), (LogIndex, SavedRows)>,
    pub service: ServiceClocks,
    counts: BTreeMap<(History, ShardId, TableId), CountsByEntry>,
}

/// When a primary of each shard was last seen to serve, and for how long one has in all.
#[derive(Default)]
pub(crate) struct ServiceClocks(BTreeMap<ShardId, (Time, Duration)>);

/// Limits that a table of so many `rows` reaches within seconds.
pub(crate) fn draw(rows: u64, rng: &mut SmallRng) -> Retention {
    Retention {
        min_count: pick(rng, &[None, Some(2), Some(5)]),
        ttl: pick(rng, &[None, Some(0.3), Some(2.0)]),
        max_rows: pick(rng, &[None, Some(rows / 4), Some(rows * 3 / 4)]),
    }
}

impl ServiceClocks {
    /// Notes that a shard serves. A break of up to a failure timeout is no outage.
    pub fn note(&mut self, shard: ShardId, now: Time, plan: &Plan) {
        let (seen, in_service) = self.0.entry(shard).or_insert((now, Duration::ZERO));
        let gap = now - std::mem::replace(seen, now);
        if gap <= plan.settings.failure_timeout.mul_f64(FASTEST_CLOCK) {
            *in_service += gap;
        }
    }

    pub fn of(&self, shard: ShardId) -> Duration {
        self.0.get(&shard).map_or(Duration::ZERO, |it| it.1)
    }
}

impl RetentionWatch {
    /// Checks a replica that has applied more of its log. Returns how many checkpoints of changes it took.
    pub fn check(
        &mut self,
        shard: ShardId,
        replica: &mut Replica,
        plan: &Plan,
        oracle: &mut Oracle,
        now: Time,
    ) -> u64 {
        let (is_serving, mut checkpoints) = (replica.is_serving(), 0);
        let Some(state) = replica.shard_mut() else { return 0 };
        for table in state.catalog().tables.clone() {
            self.check_age(shard, state, table.id);
            self.check_causes(shard, state, &table);
            if oracle.is_forgetful(table.id) {
                let is_here = |id: &RowId| id.shard(table.shard_salt(), plan.settings.shards) == shard;
                for id in (0..plan.rows).map(row).filter(is_here) {
                    let version = self.check_row(state, table.id, id);
                    if is_serving {
                        oracle.note_version(now, table.id, id, version);
                    }
                }
            }
            if is_serving && mix(!state.applied().0).is_multiple_of(CHECKPOINT_ONE_IN) {
                for saved in [(table.id, table.spec.row_floats()), (table.id.candidates(), 0)] {
                    checkpoints += u64::from(self.check_checkpoint(shard, state, saved));
                }
            }
        }
        checkpoints
    }

    fn check_age(&self, shard: ShardId, state: &Shard, table: TableId) {
        let in_service = self.service.of(shard);
        let age = Duration::from_millis(state.time_ms(table));
        assert!(age <= in_service.mul_f64(FASTEST_CLOCK), "aged: by {age:?} in {in_service:?} of service");
    }

    /// Rows go only for a reason that the table's present retention gives.
    fn check_causes(&mut self, shard: ShardId, state: &Shard, table: &TableInfo) {
        let seen = self.counts.entry((state.catalog().history, shard, table.id)).or_default();
        let now = (state.catalog().revision, state.table_stats(table.id).expect("it is listed").retention);
        seen.insert(state.applied(), now);
        let Some((_, before)) = seen.range(..state.applied()).next_back().filter(|it| it.1.0 == now.0) else {
            return;
        };
        let Retention { ttl, max_rows, .. } = table.retention;
        assert!(ttl.is_some() || now.1.rows_expired == before.1.rows_expired, "lifted: rows still expire");
        assert!(
            max_rows.is_some() || now.1.rows_evicted == before.1.rows_evicted,
            "lifted: rows are still evicted"
        );
    }

    fn check_row(&mut self, state: &Shard, table: TableId, id: RowId) -> Version {
        let (version, _) = read_row(state, table, id).expect("the table is listed");
        let seen = self.seen.entry((state.catalog().history, table, id)).or_default();
        let known = *seen.entry(state.applied()).or_insert(version);
        assert_eq!(known, version, "resurrected or lost: row {id} has two states after one entry");
        let before = seen.range(..state.applied()).next_back().map_or(Version(0), |(_, &it)| it);
        assert!(before <= version, "version fell: row {id} went from {before} to {version} on its shard");
        version
    }

    /// Adds the changes since the last checkpoint to the chain, whichever primary that was taken from. Says whether
    /// that took a snapshot of changes alone.
    fn check_checkpoint(&mut self, shard: ShardId, state: &mut Shard, table: (TableId, usize)) -> bool {
        let (since, restored) = self.chains.entry((state.catalog().history, shard, table.0)).or_default();
        if state.table_stats(table.0).is_none() || *since > state.applied() {
            return false;
        }
        let (is_whole, mut whole) = (restore(state, table, *since, restored), SavedRows::new());
        restore(state, table, LogIndex(0), &mut whole);
        assert!(*restored == whole, "resurrected or lost: a restore would not give the rows that were saved");
        *since = state.applied();
        !is_whole
    }
}

/// Each row's values and state, as a checkpoint would have them.
pub(crate) fn whole_rows(state: &mut Shard, table: &TableInfo) -> BTreeMap<RowId, Vec<f32>> {
    let mut rows = SavedRows::new();
    restore(state, (table.id, table.spec.row_floats()), LogIndex(0), &mut rows);
    let floats = |bytes: Vec<u8>| bytes.as_chunks().0.iter().map(|&it| f32::from_le_bytes(it)).collect();
    rows.into_iter().map(|(id, (_, bytes))| (id, floats(bytes))).collect()
}

/// Applies a snapshot of the changes `since` some position to `rows`, and says whether it was whole.
pub(crate) fn restore(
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
    while let Some((_, block)) =
        state.extent_reads().inspect(|| state.next_rows(&snapshot)).expect("nothing happens meanwhile")
    {
        let saved = block.rows(floats).expect("they are the table's");
        rows.extend(saved.map(|row| (row.header.id, (row.header.version, row.floats.to_vec()))));
    }
    snapshot.is_whole()
}
