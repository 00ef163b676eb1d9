//! Processes that load state dicts or reset the optimizer's state, a stage and a shard at a time, and may die at any.
//!
//! They sit beside whichever replica serves. The rows that they write are their own, since the workers' are counted.

use std::collections::VecDeque;
use std::time::Duration;

use embank_replica::{ConnectionId, Replica};
use embank_rows::{Basis, Format, RowId, ShardId, TableId};
use embank_shard::{LogEntry, Shard};
use embank_wire::{
    Claim, Contents, Fence, FenceStage, Generation, History, PerTable, Push, PushAttempt, PushedRow,
    PushedRowsBuilder, Refusal, Reply, ReplyBody, Request, RequestBody, RequestId, Sequence, Shape, Time,
    WriterId,
};
use rand::Rng;
use rand::seq::SliceRandom;

use crate::env::Env;
use crate::plan::pick;

/// Each try has a ticket from here on, which is also the id of its connection.
const FIRST_TICKET: u64 = 1 << 62;
/// Longer than a slow shard takes to log all other loads' calls.
const TIMEOUT: Duration = Duration::from_secs(5);
/// The id of a loaded row has its generation above so many bits.
const ROW_BITS: u32 = 32;

/// What a process does to the tables that it loads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LoadKind {
    /// It only announces a generation, as an evaluator does.
    Evaluate,
    /// It shuts earlier trainers out, and writes rows.
    Overwrite,
    /// It shuts them out, and resets the optimizer's state.
    ResetState,
}

#[derive(Default)]
pub(crate) struct Loaders {
    loads: Vec<Load>,
    tries: u64,
}

struct Load {
    tables: Vec<TableId>,
    generation: Generation,
    /// The first is under way.
    tasks: VecDeque<(ShardId, Task)>,
    /// Of its latest try.
    ticket: u64,
    next_turn: Time,
    longest_pause: Duration,
}

#[derive(Clone, Copy, Debug)]
enum Task {
    Fence(FenceStage),
    Open,
    Write(WriterId),
}

pub(crate) fn is_ticket(number: u64) -> bool {
    (FIRST_TICKET..2 * FIRST_TICKET).contains(&number)
}

/// That of the load that writes this row.
pub(crate) fn generation_of(id: RowId) -> Generation {
    Generation(id.0 >> ROW_BITS)
}

pub(crate) fn begin(kind: LoadKind, tables: Vec<TableId>, dies: bool, env: &mut Env) {
    use FenceStage::{Announce, Draw, Enforce, ResetState};
    let stages: &[Task] = match kind {
        LoadKind::Evaluate => &[Task::Fence(Announce)],
        LoadKind::Overwrite => &[Task::Fence(Announce), Task::Fence(Enforce), Task::Open],
        // The repeat must change nothing.
        LoadKind::ResetState => &[Announce, Enforce, ResetState, ResetState].map(Task::Fence),
    };
    let mut tasks = VecDeque::from([(ShardId(0), Task::Fence(Draw))]);
    let mut shards = Vec::from_iter((0..env.plan.settings.shards).map(ShardId));
    for &stage in stages {
        shards.shuffle(&mut env.rng);
        tasks.extend(shards.iter().map(|&shard| (shard, stage)));
    }
    if dies {
        env.count("loaders that died", 1);
        tasks.truncate(env.rng.random_range(1..tasks.len()));
    }
    let longest_pause = Duration::from_millis(pick(&mut env.rng, &[0, 0, 50, 1000]));
    env.loaders.loads.push(Load {
        tables,
        generation: Generation(0),
        tasks,
        ticket: 0,
        next_turn: env.now,
        longest_pause,
    });
}

pub(crate) fn are_done(env: &Env) -> bool {
    env.loaders.loads.is_empty()
}

/// Lets each load that waits for this shard try its next task on a replica whose clock reads `now`, if that serves.
pub(crate) fn take_turn(now: Time, shard: ShardId, replica: &mut Replica, env: &mut Env) {
    if env.loaders.loads.is_empty() || !replica.is_serving() {
        return;
    }
    let (cluster, history) = (env.cluster(), History(0));
    env.loaders.loads.retain(|_| replica.shard().is_none_or(|state| state.catalog().history == history));
    for load in env.loaders.loads.iter_mut().filter(|it| it.tasks[0].0 == shard && it.next_turn <= env.now) {
        let has_tables = |state: &&Shard| load.tables.iter().all(|&id| state.table_stats(id).is_some());
        let Some(state) = replica.shard().filter(has_tables) else { return };
        env.loaders.tries += 1;
        (load.ticket, load.next_turn) = (FIRST_TICKET + env.loaders.tries, env.now + TIMEOUT);
        let body = match load.tasks[0].1 {
            Task::Fence(stage) => {
                if stage == FenceStage::Draw {
                    let announced =
                        load.tables.iter().filter_map(|&id| state.table_stats(id)).map(|it| it.announced);
                    load.generation = announced.max().unwrap_or_default().next();
                }
                let fence = Fence {
                    history,
                    tables: load.tables.clone(),
                    generation: load.generation,
                    stage,
                    renews_usage: true,
                };
                replica.submit(now, load.ticket, LogEntry::Fence(fence));
                continue;
            }
            Task::Open => RequestBody::Open(RequestId(0)),
            Task::Write(writer) => load.write(writer, shard, env.plan.settings.shards, state),
        };
        replica.handle_request(now, ConnectionId(load.ticket), Request::new(shard, cluster, history, body));
    }
}

pub(crate) fn handle_reply(ConnectionId(ticket): ConnectionId, reply: Reply, env: &mut Env) {
    match reply.body {
        ReplyBody::Opened { writer, .. } => {
            for load in env.loaders.loads.iter_mut().filter(|it| it.ticket == ticket) {
                load.tasks.insert(1, (reply.shard, Task::Write(writer)));
            }
            handle_outcome(ticket, Ok(()), env);
        }
        ReplyBody::Acknowledged { .. } | ReplyBody::Closed { .. } => handle_outcome(ticket, Ok(()), env),
        ReplyBody::Refused { refusal, .. } => handle_outcome(ticket, Err(refusal), env),
        _ => {}
    }
}

pub(crate) fn handle_outcome(ticket: u64, outcome: Result<(), Refusal>, env: &mut Env) {
    let Some(place) = env.loaders.loads.iter().position(|it| it.ticket == ticket) else { return };
    let mut load = env.loaders.loads.remove(place);
    env.trace(format_args!(
        "load {} of {:?}: {:?} gives {outcome:?}",
        load.generation, load.tables, load.tasks[0]
    ));
    match outcome {
        Ok(()) => _ = load.tasks.pop_front(),
        Err(Refusal::ShutOut { .. }) => return env.count("loads that a later one shut out", 1),
        Err(Refusal::UnknownWriter | Refusal::HistoryChanged) => return,
        Err(Refusal::NotPrimary | Refusal::Busy | Refusal::Full(_)) => {}
        Err(refusal) => panic!("refused: a load hears that {refusal}"),
    }
    (load.ticket, load.next_turn) = (0, env.now + env.up_to(load.longest_pause));
    match load.tasks.is_empty() {
        true => env.count("loads", 1),
        false => env.loaders.loads.push(load),
    }
}

impl Load {
    /// A push of one row of each table.
    fn write(&self, writer: WriterId, shard: ShardId, shards: u32, state: &Shard) -> RequestBody {
        let mut rows = PushedRowsBuilder::default();
        for table in self.tables.iter().filter_map(|&id| state.catalog().table(id)) {
            let mut ids = (self.generation.0 << ROW_BITS..).map(RowId);
            let id = ids.find(|id| id.shard(table.shard_salt(), shards) == shard).expect("the ids never end");
            rows.begin_block(Shape::of(Format::F32, &table.spec), Contents::Values, 1, &Basis::default());
            rows.begin_table(table.id, 1.0, 0);
            rows.add(PushedRow { id, updates: 1, occurrences: 1 }, &vec![1.0; table.spec.dim], 0);
        }
        let push = Push { writer, sequence: Sequence(1), rows: rows.finish(), ..Push::default() };
        let claims = PerTable::all(Claim::Settled(self.generation));
        RequestBody::Push(push, PushAttempt { claims, ..PushAttempt::default() })
    }
}
