//! Watches every push, acknowledgement and read, and every replica's log and rows.
//!
//! On the counting table a worker's gradient is -1 in its own column, under SGD at rate 1. So a cell
//! is exactly the number of that worker's updates that were applied, and must lie between those
//! acknowledged and those accepted. On both tables a row's version must.

use std::collections::BTreeMap;

use embank_placement::Position;
use embank_rows::{RowId, ShardId, TableId, TableSpec, Version};
use embank_shard::Shard;
use embank_wire::{
    Catalog, Epoch, History, LogIndex, Push, Reply, ReplyBody, Sequence, Target, Time, WriterId,
};

#[derive(Default)]
pub(crate) struct Oracle {
    /// The name of every table that a shard has had, and the newest catalog that one has had.
    table_names: BTreeMap<TableId, String>,
    catalog_revision: u64,
    rows: BTreeMap<(TableId, RowId), RowUpdates>,
    writers: BTreeMap<(ShardId, WriterId), WriterPushes>,
    /// The epoch of each entry that any replica has called committed.
    committed: BTreeMap<(ShardId, LogIndex), Epoch>,
    digests: BTreeMap<(ShardId, History, LogIndex), u64>,
    /// The newest entry after which each shard's budgets were noted.
    budgets_noted: BTreeMap<ShardId, LogIndex>,
    /// A scenario has destroyed every copy of something, so that acknowledgements are void.
    pub expects_loss: bool,
    /// A scenario has damaged files while they were in use.
    pub expects_rot: bool,
}

#[derive(Default)]
struct RowUpdates {
    /// By worker.
    accepted: BTreeMap<usize, u64>,
    /// Each acknowledgement that a shard has sent: when, to which worker, and of how many updates.
    acknowledged: Vec<(Time, usize, u64)>,
    /// Each change of its version or its budget, from when a serving primary had applied it.
    budgets: Vec<(Time, (Version, u32))>,
}

/// One writer's pushes.
struct WriterPushes {
    worker: usize,
    table: TableId,
    acknowledged: Sequence,
    is_closed: bool,
    /// Each push that is not acknowledged yet, and its rows with their counts of updates.
    sent: BTreeMap<Sequence, (Push, Vec<(RowId, u64)>)>,
}

impl Oracle {
    /// A table's id never comes to mean another table.
    pub fn check_catalog(&mut self, catalog: &Catalog) {
        self.catalog_revision = self.catalog_revision.max(catalog.revision);
        for table in &catalog.tables {
            let known = self.table_names.entry(table.id).or_insert_with(|| table.name.clone());
            assert_eq!(*known, table.name, "reused: table id {}", table.id);
        }
    }

    /// The map has every change to the tables that a shard has applied.
    pub fn check_final_catalog(&mut self, catalog: &Catalog) {
        assert!(
            catalog.revision >= self.catalog_revision,
            "stranded: a shard has a newer catalog than the map"
        );
        self.check_catalog(catalog);
    }

    pub fn accept(&mut self, worker: usize, table: TableId, ids: &[RowId]) {
        for &id in ids {
            *self.rows.entry((table, id)).or_default().accepted.entry(worker).or_default() += 1;
        }
    }

    /// Notes a push as it leaves its worker.
    pub fn send(&mut self, worker: usize, target: Target, push: &Push, spec: &TableSpec) {
        let pushes = self.writers.entry((target.shard, push.writer)).or_insert_with(|| WriterPushes {
            worker,
            table: target.table,
            acknowledged: Sequence(0),
            is_closed: false,
            sent: BTreeMap::new(),
        });
        if self.expects_loss {
            return;
        }
        assert_eq!(pushes.worker, worker, "writer {} was given to two workers", push.writer);
        if push.sequence > pushes.acknowledged {
            let rows = push.rows.iter(spec).map(|(row, _)| (row.id, row.updates.into())).collect();
            let (first, _) = pushes.sent.entry(push.sequence).or_insert((push.clone(), rows));
            assert_eq!(first, push, "a retry changed");
        }
    }

    /// Notes a reply as it leaves its server, whether or not it will arrive.
    pub fn reply(&mut self, now: Time, reply: &Reply) {
        let (ReplyBody::Acknowledged { writer, applied } | ReplyBody::Closed { writer, applied }) =
            reply.body
        else {
            return;
        };
        let Some(pushes) = self.writers.get_mut(&(reply.target.shard, writer)).filter(|_| !self.expects_loss)
        else {
            return;
        };
        let is_closed = matches!(reply.body, ReplyBody::Closed { .. });
        assert!(!pushes.is_closed || applied <= pushes.acknowledged, "a closed writer's push was applied");
        assert!(!is_closed || applied >= pushes.acknowledged, "an acknowledged push was taken back");
        pushes.is_closed |= is_closed;
        while pushes.acknowledged < applied {
            pushes.acknowledged = pushes.acknowledged.next();
            let (_, rows) =
                pushes.sent.remove(&pushes.acknowledged).expect("a push was acknowledged, but never sent");
            for (id, updates) in rows {
                self.rows.entry((pushes.table, id)).or_default().acknowledged.push((
                    now,
                    pushes.worker,
                    updates,
                ));
            }
        }
    }

    /// How many updates to a row, by one worker or by all, its shard had acknowledged before `time`.
    pub fn acknowledged(&self, table: TableId, id: RowId, worker: Option<usize>, time: Time) -> u64 {
        let acks = self.rows.get(&(table, id)).into_iter().flat_map(|row| &row.acknowledged);
        acks.filter(|ack| ack.0 < time && worker.is_none_or(|worker| worker == ack.1)).map(|ack| ack.2).sum()
    }

    /// How many updates to a row one worker, or all, have accepted.
    pub fn accepted(&self, table: TableId, id: RowId, worker: Option<usize>) -> u64 {
        let counts = self.rows.get(&(table, id)).into_iter().flat_map(|row| &row.accepted);
        counts.filter(|(by, _)| worker.is_none_or(|worker| worker == **by)).map(|(_, count)| count).sum()
    }

    /// Checks a row's version, or with `worker` its cell, as a shard gave it to a read sent at `asked`.
    pub fn check_count(&self, table: TableId, id: RowId, worker: Option<usize>, count: u64, asked: Time) {
        let (least, most) = (self.acknowledged(table, id, worker, asked), self.accepted(table, id, worker));
        let what =
            || worker.map_or(format!("row {id}"), |worker| format!("worker {worker}'s cell of row {id}"));
        assert!(
            count >= least || self.expects_loss,
            "lost: {} has {count} of {least} acknowledged updates",
            what()
        );
        assert!(count <= most, "repeated: {} has {count} updates, of {most} accepted", what());
    }

    /// Checks a row of the counting table.
    pub fn check_cells(&self, table: TableId, id: RowId, version: Version, cells: &[f32], asked: Time) {
        assert_eq!(cells.iter().sum::<f32>(), version.0 as f32, "half-applied: row {id} is {cells:?}");
        for (worker, &cell) in cells.iter().enumerate() {
            self.check_count(table, id, Some(worker), cell as u64, asked);
        }
    }

    /// Notes the budgets of a shard's rows, unless another replica has been further already.
    pub fn note_budgets(&mut self, now: Time, shard: ShardId, shards: u32, state: &Shard) {
        let noted = self.budgets_noted.entry(shard).or_default();
        if state.applied() <= *noted {
            return;
        }
        *noted = state.applied();
        let is_here = |&(table, id): &(TableId, RowId)| {
            state.catalog().table(table).is_some_and(|table| id.shard(table.shard_salt(), shards) == shard)
        };
        for (&(table, id), row) in self.rows.iter_mut().filter(|(key, _)| is_here(key)) {
            let budget =
                state.budget_of(table, id).filter(|it| Some(it) != row.budgets.last().map(|it| &it.1));
            row.budgets.extend(budget.map(|budget| (now, budget)));
        }
    }

    /// Whether a copy with so many `updates` in it was within its row's budget at any time since `horizon`.
    pub fn was_within_budget(&self, table: TableId, id: RowId, updates: u64, horizon: Time) -> bool {
        let budgets = self.rows.get(&(table, id)).map_or(&[][..], |row| &row.budgets);
        // Before its first change a row is at version 0, which no copy can lag behind.
        let Some(first) = budgets.partition_point(|&(at, _)| at < horizon).checked_sub(1) else {
            return true;
        };
        budgets[first..].iter().any(|(_, (version, budget))| version.0 <= updates + u64::from(*budget))
    }

    pub fn check_committed(&mut self, shard: ShardId, Position { epoch, index }: Position) {
        let first = *self.committed.entry((shard, index)).or_insert(epoch);
        assert!(
            first == epoch || self.expects_loss,
            "forked: entry {index} committed in epochs {first} and {epoch}"
        );
    }

    pub fn check_digest(&mut self, shard: ShardId, history: History, index: LogIndex, digest: u64) {
        let first = *self.digests.entry((shard, history, index)).or_insert(digest);
        assert!(
            first == digest || self.expects_loss,
            "diverged: shard {shard} has two states after entry {index}"
        );
    }
}
