//! The checks on expiry, loads, clocks, outside writes and vouching.
//!
//! They are written from the promises, and go by what really happened: the true time of each call, who sent each push,
//! and the order of the committed log. None takes a date, a generation or an author on the wire for true.

mod authors;
mod clocks;
mod expiry;
mod generations;
mod log;
mod moments;
mod vouching;

use std::collections::BTreeMap;

use embank_cache::Stats;
use embank_replica::ConnectionId;
use embank_rows::{RowId, ShardId, TableId};
use embank_shard::{Listener, Shard};
use embank_wire::{Read, Reply, Request, RequestBody, Sequence, TableInfo, WriterId};

use self::authors::Authors;
use self::clocks::Clocks;
pub(crate) use self::expiry::Expiry;
pub(crate) use self::generations::Generations;
use self::log::CommittedLogs;
pub(crate) use self::log::Epochs;
use self::moments::Moments;
pub(crate) use self::moments::Resets;
use self::vouching::Vouching;
use crate::env::Env;
use crate::transcript::Caller;

#[derive(Default)]
pub(crate) struct Rules {
    pub logs: CommittedLogs,
    /// Whose each writer is. Those of other callers than the workers are missing.
    senders: BTreeMap<(ShardId, WriterId), CacheId>,
    /// How many of each host's trainers have handed its current step over.
    handed_over: BTreeMap<CacheId, u32>,
    authors: Authors,
    moments: Moments,
    vouching: Vouching,
    clocks: Clocks,
    /// These three need a run that keeps to their assumptions.
    pub expiry: Option<Expiry>,
    pub generations: Option<Generations>,
    pub resets: Option<Resets>,
}

/// One life of one worker's cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct CacheId {
    pub worker: usize,
    pub attempt: u64,
}

/// Notes a step that a cache has accepted. Its `caller` began when it first tried, however often it has timed out since.
pub(crate) fn accept_step(cache: CacheId, caller: Caller, updates: &[(&TableInfo, &[RowId])], env: &mut Env) {
    let trainers = env.rules.handed_over.entry(cache).or_default();
    *trainers = (*trainers + 1) % env.plan.trainers(cache.worker);
    let is_last = *trainers == 0;
    if let Some(expiry) = &mut env.rules.expiry {
        expiry.accept_step(env.now, cache, caller, updates);
        if is_last {
            expiry.take_step(cache);
        }
    }
    if let Some(generations) = &mut env.rules.generations {
        generations.accept_step(env.now, cache, caller, updates);
        if is_last {
            generations.take_step(env.now, cache, caller.step);
        }
    }
}

/// Notes a lookup that has returned.
pub(crate) fn look_up(cache: CacheId, caller: Caller, table: TableId, env: &mut Env) {
    if let Some(expiry) = &mut env.rules.expiry {
        expiry.look_up(env.now, cache, caller, table);
    }
}

/// Notes rows that a trainer has been given.
pub(crate) fn show_rows(cache: CacheId, table: &TableInfo, ids: &[RowId], env: &mut Env) {
    for id in ids {
        env.rules.authors.note_use(cache, id.shard(table.shard_salt(), env.plan.settings.shards), table.id);
    }
}

/// Notes that a cache has been told that another is about to train a table.
pub(crate) fn evict(cache: CacheId, table: TableId, env: &mut Env) {
    env.rules.authors.evicted.insert((cache, table));
}

/// Checks a request as it leaves its cache.
pub(crate) fn send(cache: CacheId, via: ConnectionId, request: &Request, env: &mut Env) {
    if env.oracle.expects_loss {
        return;
    }
    if let RequestBody::Push(push, _) = &request.body {
        env.rules.senders.insert((request.shard, push.writer), cache);
    }
    env.rules.vouching.send(cache, via, request);
    env.rules.clocks.send(via, request);
    if let Some(expiry) = &mut env.rules.expiry {
        expiry.send(env.now, cache, via, request);
    }
}

/// Checks a reply as it leaves a replica with this `state`.
pub(crate) fn check_reply(via: ConnectionId, reply: &Reply, state: &Shard, env: &mut Env) {
    env.rules.vouching.check_reply(via, reply, state);
    if !env.oracle.expects_loss {
        env.rules.clocks.check_reply(via, reply, state, &mut env.counters);
    }
}

/// Checks a reply as it reaches its cache. The first answer to a read comes with that, and with what
/// the host had open and had heard.
pub(crate) fn hear(cache: CacheId, reply: &Reply, read: Option<(&Read, &Listener)>, env: &mut Env) {
    if env.oracle.expects_loss {
        return;
    }
    let Env { rules, counters, now, plan, .. } = env;
    rules.authors.hear(cache, reply, read, plan, counters);
    let read = read.map(|(read, _)| read);
    rules.vouching.hear(cache, reply, read, counters);
    if let Some(expiry) = &mut rules.expiry {
        expiry.hear(*now, cache, reply);
    }
    if let Some(generations) = &mut rules.generations {
        generations.hear(cache, reply, plan, counters);
    }
}

/// Notes that a cache has heard, in whatever reply, how far a writer's pushes are applied.
pub(crate) fn hear_applied(
    cache: CacheId,
    shard: ShardId,
    writer: WriterId,
    applied: Sequence,
    env: &mut Env,
) {
    if let Some(expiry) = env.rules.expiry.as_mut().filter(|_| !env.oracle.expects_loss) {
        expiry.hear_applied(cache, shard, writer, applied);
    }
}

/// Checks what a cache has counted for a table. After a flush that has succeeded, nothing may be missing from that.
pub(crate) fn check_stats(cache: CacheId, table: TableId, stats: &Stats, flush: Option<Caller>, env: &Env) {
    if env.oracle.expects_loss {
        return;
    }
    env.rules.authors.check_warnings(cache, table, stats, flush.is_some(), env);
    if let Some(expiry) = &env.rules.expiry {
        expiry.check_reports(cache, table, stats.updates_overtaken, flush);
    }
}

/// Checks a replica whose log has these `epochs`, and each entry that no other replica has applied before it.
pub(crate) fn check_replica(shard: ShardId, state: &Shard, epochs: &Epochs, env: &mut Env) {
    if env.oracle.expects_loss {
        return;
    }
    let Env { rules, counters, now, plan, oracle, .. } = env;
    while let Some(entry) = rules.logs.next(shard, state.applied(), epochs, &rules.senders) {
        rules.authors.apply(&entry, plan, counters);
        rules.moments.apply(&entry);
        if let Some(expiry) = &mut rules.expiry {
            expiry.apply(*now, &entry, counters);
        }
        if let Some(generations) = &mut rules.generations {
            generations.apply(*now, &entry, plan, counters);
        }
        if let Some(resets) = &mut rules.resets {
            resets.apply(&entry, oracle, plan, counters);
        }
    }
    rules.moments.check(shard, state, counters);
}
