//! Rows that come, go and come back while the cluster is attacked, and the check that none returns from the dead.
//!
//! These rows have a table of their own, and are written and removed by a caller that sits beside whichever replica
//! serves. It may also remove rows of the workers' last table. Copies of its earlier deletions keep arriving, however late.

use std::collections::BTreeMap;
use std::time::Duration;

use embank_replica::{ConnectionId, Replica};
use embank_rows::{Basis, Format, RowId, ShardId, TableId, Version, mix};
use embank_shard::{Deletion, LogEntry, Shard, WriterState};
use embank_wire::control::DeletionId;
use embank_wire::{
    ClusterId, Contents, History, LogIndex, Push, PushAttempt, PushedRow, PushedRowsBuilder, Reply,
    ReplyBody, Request, RequestBody, RequestId, Shape, TableInfo, Time, WriterId,
};

use crate::oracle::read_row;
use crate::workload::row;

pub(crate) const CONNECTION: ConnectionId = ConnectionId(u64::MAX);
pub(crate) const TABLE: &str = "removals";
const ROWS_PER_SHARD: u64 = 16;
/// Above the ids that the workers' oracle looks for in every table.
const FIRST_ROW: u64 = 1 << 32;
const WORKERS_ROWS_REMOVED: u64 = 12;
const PAUSE: Duration = Duration::from_millis(100);

pub(crate) struct Removals {
    cluster: ClusterId,
    shards: u32,
    workers_table: Option<TableInfo>,
    /// It acts until then, so that the cluster can come to rest.
    until: Time,
    next_turn: BTreeMap<ShardId, Time>,
    writers: BTreeMap<ShardId, WriterId>,
    /// Each row's version after each entry, as any replica has shown it; 0 while it is absent.
    seen: BTreeMap<(History, RowId), BTreeMap<LogIndex, Version>>,
    /// Each is submitted under its place here.
    deletions: Vec<Call>,
}

struct Call {
    shard: ShardId,
    deletion: Deletion,
    /// How far the log was applied when it was first acknowledged.
    acknowledged_at: Option<LogIndex>,
}

impl Removals {
    pub fn new(cluster: ClusterId, shards: u32, workers_table: Option<TableInfo>, until: Time) -> Self {
        let (next_turn, writers, seen, deletions) = Default::default();
        Self { cluster, shards, workers_table, until, next_turn, writers, seen, deletions }
    }

    /// Writes or removes a few rows of a replica whose clock reads `now`, if it serves. Says whether it removed any.
    pub fn take_turn(&mut self, time: Time, now: Time, shard: ShardId, replica: &mut Replica) -> bool {
        let Some(state) = replica.shard().filter(|_| replica.is_serving() && time < self.until) else {
            return false;
        };
        let Some(table) = table_of(state) else { return false };
        if self.next_turn.get(&shard).is_some_and(|&at| time < at) {
            return false;
        }
        self.next_turn.insert(shard, time + PAUSE);
        let ids = self.ids(shard, table).filter(|id| mix(id.0 ^ time.0).is_multiple_of(8));
        if mix(time.0).is_multiple_of(3) {
            let first = self.deletions.len();
            self.add_deletion(shard, state, table.id, ids.collect());
            let id = row(mix(!time.0) % WORKERS_ROWS_REMOVED);
            if let Some(table) = &self.workers_table
                && id.shard(table.shard_salt(), self.shards) == shard
            {
                self.add_deletion(shard, state, table.id, vec![id]);
            }
            let late = (first > 0).then(|| (mix(time.0 ^ 1) % first as u64) as usize);
            for place in late.into_iter().chain(first..self.deletions.len()) {
                let Call { shard: wanted, deletion, .. } = &self.deletions[place];
                if *wanted == shard {
                    replica.submit(now, place as u64, LogEntry::Delete(deletion.clone()));
                }
            }
            return true;
        }
        let body = push_or_open(state, self.writers.get(&shard).copied(), table, ids);
        let history = state.catalog().history;
        replica.handle_request(now, CONNECTION, Request::new(shard, self.cluster, history, body));
        false
    }

    /// Notes that a deletion was acknowledged by a replica that has `applied` the log up to there.
    pub fn handle_deleted(&mut self, place: u64, applied: LogIndex) {
        self.deletions[place as usize].acknowledged_at.get_or_insert(applied);
    }

    pub fn handle_reply(&mut self, reply: &Reply) {
        if let ReplyBody::Opened { writer, .. } = reply.body {
            self.writers.insert(reply.shard, writer);
        }
    }

    /// Holds a replica's rows against all that any replica has shown, before or after.
    pub fn check(&mut self, shard: ShardId, state: &Shard) {
        let Some(table) = table_of(state) else { return };
        let counts = state.table_stats(table.id).expect("the table is listed").retention;
        for id in Vec::from_iter(self.ids(shard, table)) {
            let (version, _) = read_row(state, table.id, id).expect("the table is listed");
            let version = if version.age() == 0 { Version(0) } else { version };
            let seen = self.seen.entry((state.catalog().history, id)).or_default();
            let known = *seen.entry(state.applied()).or_insert(version);
            assert_eq!(known, version, "resurrected or lost: row {id} has two states after one entry");
            if let Some((&then, before)) = seen.range(..state.applied()).next_back()
                && before.0 > 0
                && version.0 == 0
                && counts.rows_expired + counts.rows_evicted == 0
            {
                let may_be_it = |call: &Call| {
                    call.deletion.ids.contains(&id) && call.acknowledged_at.is_none_or(|at| at > then)
                };
                assert!(self.deletions.iter().any(may_be_it), "deleted twice: no open call names row {id}");
            }
            let mut earlier = seen.range(..state.applied()).rev().map(|(_, &version)| version).enumerate();
            if let Some((absences, before)) = earlier.find(|(_, version)| version.0 > 0) {
                let has_risen = before < version || (before == version && absences == 0);
                assert!(has_risen || version.0 == 0, "resurrected: row {id} went from {before} to {version}");
            }
        }
    }

    fn add_deletion(&mut self, shard: ShardId, state: &Shard, table: TableId, ids: Vec<RowId>) {
        let ticket = state.deletion_ticket(DeletionId(self.deletions.len() as u64));
        let deletion = Deletion { table, ids, ticket, ..Deletion::default() };
        self.deletions.push(Call { shard, deletion, acknowledged_at: None });
    }

    fn ids(&self, shard: ShardId, table: &TableInfo) -> impl Iterator<Item = RowId> + use<> {
        let (salt, shards) = (table.shard_salt(), self.shards);
        let all =
            (FIRST_ROW..FIRST_ROW + ROWS_PER_SHARD * u64::from(shards)).map(|number| RowId(mix(number)));
        all.filter(move |id| id.shard(salt, shards) == shard)
    }
}

fn table_of(state: &Shard) -> Option<&TableInfo> {
    state.catalog().tables.iter().find(|table| table.name == TABLE)
}

/// A push of these rows, or else a request for the writer that it needs.
pub(crate) fn push_or_open(
    state: &Shard,
    writer: Option<WriterId>,
    table: &TableInfo,
    ids: impl Iterator<Item = RowId>,
) -> RequestBody {
    match writer.map(|writer| (writer, state.writer(writer))) {
        Some((writer, WriterState::Open { applied })) => {
            let mut rows = PushedRowsBuilder::default();
            rows.begin_block(Shape::of(Format::F32, &table.spec), Contents::Updates, 1, &Basis::default());
            rows.begin_table(table.id, 1.0, 0);
            let gradient = vec![1.0; table.spec.dim];
            ids.for_each(|id| rows.add(PushedRow { id, updates: 1, occurrences: 1 }, &gradient, 0));
            let push = Push { writer, sequence: applied.next(), rows: rows.finish(), ..Push::default() };
            RequestBody::Push(push, PushAttempt::default())
        }
        _ => RequestBody::Open(RequestId(0)),
    }
}
