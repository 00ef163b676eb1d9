//! A table that is trained, saved and rolled back while the cluster is attacked, and a reader of its deltas.
//!
//! The caller sits beside whichever replica serves. A roll-back may take over from another half-way, and copies of all
//! that any of them has sent keep arriving, however late.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use embank_placement::Change;
use embank_replica::{ConnectionId, Replica};
use embank_rows::{RowId, ShardId, TableId};
use embank_shard::{Deletion, LogEntry, RowBlock, RowBlockBuilder, Shard, Snapshot};
use embank_wire::control::DeletionId;
use embank_wire::transfer::{Origin, ResumedTable};
use embank_wire::{Catalog, LogIndex, Reply, ReplyBody, Request, TableInfo, Time, WriterId};
use rand::Rng;

use crate::env::{Env, Event};
use crate::fault::Fault;
use crate::removals::push_or_open;

pub(crate) const TABLE: &str = "rolled-back";
pub(crate) const CONNECTION: ConnectionId = ConnectionId(u64::MAX - 7);
const FIRST_TICKET: u64 = 1 << 61;
/// Above the ids that the workers' oracle looks for in every table.
const FIRST_ROW: u64 = 1 << 32;
const ROWS_PER_SHARD: u64 = 24;
const ROWS_PER_LOAD: usize = 8;
const PAUSE: Duration = Duration::from_millis(60);
const TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct RollBacks {
    /// It only finishes its roll-back after that, so that the cluster can come to rest.
    until: Time,
    shards: Vec<Part>,
    /// For each roll-back, which save of each shard it goes to. Its hidden table's name ends with its place here.
    targets: Vec<Vec<usize>>,
    /// That place, for each hidden table that has reached a shard.
    places: BTreeMap<TableId, usize>,
    tickets: u64,
}

/// What the caller knows of one shard.
#[derive(Default)]
struct Part {
    next_turn: Time,
    writer: Option<WriterId>,
    saves: Vec<SavedRows>,
    /// What a reader has made of all deltas.
    served: SavedRows,
    /// A snapshot of all rows and one of the reader's next delta, each with what it has given so far.
    reading: Option<[(Snapshot, SavedRows); 2]>,
    /// The hidden table that it fills.
    twin: TableId,
    /// How many of the save's rows that has been offered.
    offered: usize,
    /// The last entry is among the `unsent`, or has been acknowledged.
    has_ended: bool,
    /// The first is sent until it is acknowledged.
    unsent: VecDeque<LogEntry>,
    ticket: u64,
    /// A replica that is short of this has been deposed.
    acknowledged: LogIndex,
    sent: Vec<LogEntry>,
}

/// A table's rows at one position.
#[derive(Clone, Default)]
struct SavedRows {
    table: TableId,
    position: LogIndex,
    /// Each as a block of its own.
    rows: BTreeMap<RowId, RowBlock>,
}

pub(crate) fn is_ticket(number: u64) -> bool {
    (FIRST_TICKET..2 * FIRST_TICKET).contains(&number)
}

impl RollBacks {
    pub fn new(shards: u32, until: Time) -> Self {
        Self {
            until,
            shards: (0..shards).map(|_| Part::default()).collect(),
            targets: Vec::new(),
            places: BTreeMap::new(),
            tickets: 0,
        }
    }

    /// Takes the next step on a replica whose clock reads `now`, if that serves.
    pub fn take_turn(&mut self, now: Time, shard: ShardId, replica: &mut Replica, env: &mut Env) {
        let (number, is_over) = (shard.0 as usize, env.now >= self.until);
        let part = &mut self.shards[number];
        let is_due = replica.is_serving() && env.now >= part.next_turn;
        let Some(state) = replica.shard_mut().filter(|it| is_due && it.applied() >= part.acknowledged) else {
            return;
        };
        let Some(table) = state.catalog().named(TABLE).cloned() else { return };
        part.next_turn = env.now + PAUSE;
        env.oracle.forgetful_tables.insert(table.id);
        let twin = twin_in(state.catalog()).map(|(twin, place)| (twin.clone(), place));
        part.read(state, &table, self.places.get(&table.id).map(|&it| self.targets[it][number]), env);
        if let Some(first) = table.cursor_id {
            assert!(
                state.rows_with_state(first, &[], 0).is_err(),
                "version fell: a survivor reads the restored rows"
            );
        }
        if let Some((twin, place)) = &twin {
            self.places.insert(twin.id, *place);
            env.oracle.forgetful_tables.insert(twin.id);
            assert!(
                state.snapshot(&[(twin.id, LogIndex(0))]).is_err(),
                "half a roll-back: a reader gets a hidden table's rows"
            );
            part.fill(twin.id, self.targets[*place][number]);
        }
        let catalog = state.catalog().clone();

        if !is_over && part.served.table == table.id {
            env.count("steps beside a roll-back", twin.is_some().into());
            part.train(now, shard, replica, &table, env);
        }
        if twin.is_some()
            && let Some(entry) = part.unsent.front()
        {
            self.tickets += 1;
            (part.ticket, part.next_turn) = (FIRST_TICKET + self.tickets, env.now + TIMEOUT);
            replica.submit(now, part.ticket, entry.clone());
        }
        if !is_over && !part.sent.is_empty() && env.chance(0.3) {
            replica.submit(now, FIRST_TICKET, part.sent[env.rng.random_range(0..part.sent.len())].clone());
        }

        if let Some((twin, _)) = twin
            && self.shards.iter().all(|it| it.twin == twin.id && it.has_ended && it.unsent.is_empty())
        {
            let cursor_id = Some(table.id_in_cursors());
            propose(
                catalog,
                [TableInfo { name: table.name, loading: false, heartbeats: 0, cursor_id, ..twin }],
                env,
            );
        } else if !is_over
            && self.shards.iter().all(|it| !it.saves.is_empty())
            && env.chance(0.07 / self.shards.len() as f64)
        {
            let (id, name) = (catalog.last_table.next(), format!("{TABLE} {}", self.targets.len()));
            self.targets.push(self.shards.iter().map(|it| env.rng.random_range(0..it.saves.len())).collect());
            propose(
                catalog,
                [
                    table.clone(),
                    TableInfo { id, name, loading: true, heartbeats: 1, cursor_id: None, ..table },
                ],
                env,
            );
        }
    }

    /// Notes the outcome of an entry on a replica that has `applied` the log up to there.
    pub fn handle_outcome(&mut self, shard: ShardId, ticket: u64, applied: Option<LogIndex>) {
        let part = &mut self.shards[shard.0 as usize];
        if part.ticket == ticket {
            (part.ticket, part.next_turn) = Default::default();
            if let Some(applied) = applied {
                part.acknowledged = applied;
                part.sent.extend(part.unsent.pop_front());
            }
        }
    }

    pub fn handle_reply(&mut self, reply: &Reply) {
        if let ReplyBody::Opened { writer, .. } = reply.body {
            self.shards[reply.shard.0 as usize].writer = Some(writer);
        }
    }
}

impl Part {
    /// Goes on with a save and a delta of one position, and checks them once both are whole.
    fn read(&mut self, state: &mut Shard, table: &TableInfo, target: Option<usize>, env: &mut Env) {
        let (position, floats) = (state.applied(), table.spec.row_floats());
        if self.reading.is_none() && position > self.served.position {
            let mut begin = |base: &SavedRows| {
                let snapshot = state.snapshot(&[(table.id, base.position)]).ok()?;
                let mut rows = if snapshot.is_whole() { BTreeMap::new() } else { base.rows.clone() };
                std::iter::from_fn(|| snapshot.next_removed())
                    .flat_map(|it| it.1)
                    .for_each(|id| _ = rows.remove(&id));
                Some((snapshot, SavedRows { table: table.id, position, rows }))
            };
            self.reading = begin(&SavedRows::default()).zip(begin(&self.served)).map(Into::into);
        }
        let mut is_done = true;
        for (snapshot, cut) in self.reading.iter_mut().flatten() {
            match state.next_rows(snapshot) {
                Ok(Some((_, block))) => {
                    is_done = false;
                    cut.add(&block, floats);
                }
                Ok(None) => {}
                Err(_) => return self.reading = None,
            }
        }
        let Some([(_, whole), (_, served)]) = self.reading.take_if(|_| is_done) else { return };
        assert_eq!(served.contents(floats), whole.contents(floats), "a reader differs from the table");
        if let Some(target) = target.filter(|_| whole.table == table.id && self.served.table != table.id) {
            assert_eq!(
                whole.contents(floats),
                self.saves[target].contents(floats),
                "the table differs from the save"
            );
            env.count("shards rolled back", 1);
        }
        self.served = served;
        self.saves.extend(env.chance(0.3).then_some(whole));
    }

    /// Works out a roll-back's next entry, once the last has been acknowledged.
    fn fill(&mut self, twin: TableId, target: usize) {
        let resume = |checkpoint| {
            let origin = Origin { checkpoint, ..Origin::default() };
            LogEntry::Resume(vec![ResumedTable { table: twin, origin, ..ResumedTable::default() }])
        };
        if twin > self.twin {
            self.sent.extend(self.unsent.drain(..));
            (self.twin, self.offered, self.has_ended, self.ticket) = (twin, 0, false, 0);
            self.unsent.push_back(resume(0));
        }
        if twin < self.twin || !self.unsent.is_empty() || self.has_ended {
            return;
        }
        let rows = &self.saves[target].rows;
        self.has_ended = self.offered >= rows.len();
        if self.has_ended {
            self.unsent.push_back(resume(1));
        } else {
            let next = rows.values().skip(self.offered).take(ROWS_PER_LOAD);
            let rows = RowBlock::from_bytes(next.flat_map(|row| row.clone().into_bytes()).collect());
            self.unsent.push_back(LogEntry::Load { table: twin, rows });
            self.offered += ROWS_PER_LOAD;
        }
    }

    fn train(&mut self, now: Time, shard: ShardId, replica: &mut Replica, table: &TableInfo, env: &mut Env) {
        let (state, shards) = (replica.shard().expect("it serves"), env.plan.settings.shards);
        let all = (FIRST_ROW..FIRST_ROW + ROWS_PER_SHARD * u64::from(shards)).map(RowId);
        let ids = Vec::from_iter(
            all.filter(|id| id.shard(table.shard_salt(), shards) == shard && env.chance(0.12)),
        );
        if env.chance(0.25) {
            let ticket = state.deletion_ticket(DeletionId(env.rng.random()));
            let deletion = Deletion { table: table.id, ids, ticket, ..Deletion::default() };
            return replica.submit(now, FIRST_TICKET, LogEntry::Delete(deletion));
        }
        let body = push_or_open(state, self.writer, table, ids.into_iter());
        replica.handle_request(
            now,
            CONNECTION,
            Request::new(shard, env.cluster(), state.catalog().history, body),
        );
    }
}

impl SavedRows {
    fn add(&mut self, block: &RowBlock, floats: usize) {
        for row in block.rows(floats).expect("the block is sound") {
            let mut alone = RowBlockBuilder::default();
            alone.add(row.header, row.floats);
            self.rows.insert(row.header.id, alone.finish());
        }
    }

    /// All of each row but its time.
    fn contents(&self, floats: usize) -> Vec<impl PartialEq + std::fmt::Debug + use<>> {
        let rows = self.rows.values().flat_map(|row| row.rows(floats).expect("the block is sound"));
        rows.map(|row| {
            (row.header.id, row.header.version, row.header.usage, embank_wire::frame::checksum(row.floats))
        })
        .collect()
    }
}

/// The hidden table of the roll-back that is under way, and that one's number.
pub(crate) fn twin_in(catalog: &Catalog) -> Option<(&TableInfo, usize)> {
    catalog.tables.iter().find_map(|it| Some((it, it.name.strip_prefix(TABLE)?.trim().parse().ok()?)))
}

/// Asks for the `catalog` with these `tables` in the place of the live one and its twin.
fn propose<const N: usize>(mut catalog: Catalog, tables: [TableInfo; N], env: &mut Env) {
    (catalog.revision, catalog.last_table) = (catalog.revision + 1, catalog.last_table.max(tables[N - 1].id));
    catalog.tables.retain(|it| !it.name.starts_with(TABLE));
    catalog.tables.extend(tables);
    catalog.tables.sort_by_key(|it| it.id);
    env.schedule(Duration::ZERO, Event::Fault(Fault::Change(Change::ReplaceCatalog(catalog))));
}
