//! A table that is trained, saved and rolled back in place while the cluster is attacked, and a reader of its deltas.
//!
//! The caller sits beside whichever replica serves. A roll-back may take over from another half-way, and copies of all
//! that any of them has sent keep arriving, however late.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use embank_placement::Change;
use embank_replica::{ConnectionId, Replica};
use embank_rows::{RowId, ShardId, TableId};
use embank_shard::{Deletion, LogEntry, RowBlock, RowBlockBuilder, Shard, Snapshot, Undo};
use embank_wire::control::DeletionId;
use embank_wire::{Catalog, LogIndex, Mark, Reply, ReplyBody, Request, TableInfo, Time, WriterId};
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
    /// For each roll-back, which save of each shard it goes to. [`TableInfo::closed_by`] has its place here.
    targets: Vec<Vec<usize>>,
    tickets: u64,
}

/// What the caller knows of one shard.
#[derive(Default)]
struct Part {
    next_turn: Time,
    writer: Option<WriterId>,
    saves: Vec<Cut>,
    /// What a reader has made of all deltas.
    served: Cut,
    /// A snapshot of all rows and one of the reader's next delta, each with what it has given so far.
    reading: Option<[(Snapshot, Cut); 2]>,
    heir: TableId,
    stage: Stage,
    /// The first is sent until it is acknowledged.
    unsent: VecDeque<LogEntry>,
    ticket: u64,
    /// A replica that is short of this has been deposed.
    acknowledged: LogIndex,
    sent: Vec<LogEntry>,
}

#[derive(Default)]
enum Stage {
    #[default]
    Closed,
    Undoing(Undo),
    /// So many of the save's rows have been offered.
    Loading(usize),
    Loaded,
}

/// A table's rows at one position.
#[derive(Clone, Default)]
struct Cut {
    table: TableId,
    position: LogIndex,
    mark: Mark,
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
        let target = table.inherits.map(|_| self.targets[table.closed_by as usize][number]);
        part.read(state, &table, target, env);
        if let Some(first) = table.inherits {
            assert!(
                state.rows_with_state(first, &[], 0).is_err(),
                "version fell: a survivor reads an heir's rows"
            );
        }
        if table.loading {
            part.fill(state, &table, target.expect("only an heir is closed"), env);
        }
        let catalog = state.catalog().clone();

        if table.loading
            && let Some(entry) = part.unsent.front()
        {
            self.tickets += 1;
            (part.ticket, part.next_turn) = (FIRST_TICKET + self.tickets, env.now + TIMEOUT);
            replica.submit(now, part.ticket, entry.clone());
        } else if !table.loading && !is_over && part.served.table == table.id {
            part.train(now, shard, replica, &table, env);
        }
        if !is_over && !part.sent.is_empty() && env.chance(0.3) {
            replica.submit(now, FIRST_TICKET, part.sent[env.rng.random_range(0..part.sent.len())].clone());
        }

        if table.loading
            && self.shards.iter().all(|it| it.heir == table.id && matches!(it.stage, Stage::Loaded))
        {
            propose(catalog, TableInfo { loading: false, ..table }, env);
        } else if !is_over
            && self.shards.iter().all(|it| !it.saves.is_empty())
            && env.chance(0.07 / self.shards.len() as f64)
        {
            let (id, closed_by) = (catalog.last_table.next(), self.targets.len() as u64);
            self.targets.push(self.shards.iter().map(|it| env.rng.random_range(0..it.saves.len())).collect());
            propose(
                catalog,
                TableInfo { id, loading: true, inherits: Some(table.rows_id()), closed_by, ..table },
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
            let mark = state.lineage().mark_at(position).expect("it is the last entry");
            let mut begin = |base: &Cut| {
                let snapshot = state.snapshot(&[(table.id, base.position)]).ok()?;
                let mut rows = if snapshot.is_whole() { BTreeMap::new() } else { base.rows.clone() };
                std::iter::from_fn(|| snapshot.next_removed())
                    .flat_map(|it| it.1)
                    .for_each(|id| _ = rows.remove(&id));
                Some((snapshot, Cut { table: table.id, position, mark, rows }))
            };
            self.reading = begin(&Cut::default()).zip(begin(&self.served)).map(Into::into);
            assert!(
                self.reading.is_none() || !table.loading,
                "half a roll-back: a reader gets a closed table's delta"
            );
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
    fn fill(&mut self, state: &Shard, table: &TableInfo, target: usize, env: &mut Env) {
        if table.id > self.heir {
            self.sent.extend(self.unsent.drain(..));
            (self.heir, self.stage, self.ticket) = (table.id, Stage::Closed, 0);
        }
        if table.id < self.heir || !self.unsent.is_empty() {
            return;
        }
        let Cut { position, mark, rows, .. } = &self.saves[target];
        self.stage = match std::mem::take(&mut self.stage) {
            Stage::Closed => Stage::Undoing(
                state.begin_undo(table.id, *position, *mark).ok().flatten().expect("it is an heir"),
            ),
            Stage::Undoing(undo) if undo.is_done() => Stage::Loading(0),
            Stage::Undoing(mut undo) => match state.advance_undo(&mut undo) {
                Ok(entry) => {
                    self.unsent.extend(entry);
                    Stage::Undoing(undo)
                }
                Err(_on_another_replica) => Stage::Closed,
            },
            Stage::Loading(offered) if offered < rows.len() => {
                let next = rows.values().skip(offered).take(ROWS_PER_LOAD);
                let block = RowBlock::from_bytes(next.flat_map(|row| row.clone().into_bytes()).collect());
                let entry = match state.fetch_block(table.id, &block, &mut Default::default()) {
                    true => state.load_entry(table.id, &block).expect("the block is sound"),
                    false if env.chance(0.8) => return self.stage = Stage::Loading(offered),
                    false => Some(LogEntry::Load { table: table.id, rows: block.clone() }),
                };
                let is_whole = matches!(&entry, Some(LogEntry::Load { rows, .. }) if *rows == block);
                env.count("loads that spared unchanged rows", (!is_whole).into());
                self.unsent.extend(entry);
                Stage::Loading(offered + ROWS_PER_LOAD)
            }
            Stage::Loading(_) | Stage::Loaded => Stage::Loaded,
        };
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

impl Cut {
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

/// Asks for the `catalog` with this `table` in place of the one that has its name.
fn propose(mut catalog: Catalog, table: TableInfo, env: &mut Env) {
    (catalog.revision, catalog.last_table) = (catalog.revision + 1, catalog.last_table.max(table.id));
    catalog.tables.retain(|it| it.name != table.name);
    catalog.tables.push(table);
    catalog.tables.sort_by_key(|it| it.id);
    env.schedule(Duration::ZERO, Event::Fault(Fault::Change(Change::ReplaceCatalog(catalog))));
}
