//! No row expires under an update of a host that is waited for, such a host gets no alarm, and any other is told.
//!
//! An update is *made* at its trainer's last lookup of the table since the table's last step, if that is under a `ttl`
//! ago, or else when the trainer first calls with it. It is *in time* if it was made within `ttl` of its row's last change, and *loses its row* if that expires
//! before the update is applied. A host is *waited for* while the shard hears from it within `patience`, and it takes a
//! step within `ttl`, both in the shard's time in service. The tables must keep one `ttl`, and no other retention.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use embank_cache::Rank;
use embank_replica::ConnectionId;
use embank_rows::{RowId, ShardId, TableId};
use embank_wire::{
    LogIndex, Push, Read, Refusal, Reply, ReplyBody, Request, RequestBody, Sequence, TableInfo, Time,
    WriterId,
};

use super::CacheId;
use super::log::Committed;
use crate::env::{Counters, count};
use crate::plan::Plan;
use crate::retention::{FASTEST_CLOCK, ServiceClocks};
use crate::transcript::Caller;

/// A reply reaches all of a host's threads within this time.
const SPREADING: Duration = Duration::from_millis(200);

pub(crate) struct Expiry {
    pub service: ServiceClocks,
    /// Nothing goes wrong in this run, so that a host has no excuse for falling silent.
    is_calm: bool,
    shards: u32,
    /// The least true time in which a server's clock counts these.
    ttl: Duration,
    patience: Duration,
    tables: BTreeMap<TableId, TableInfo>,
    connections: BTreeMap<ConnectionId, CacheId>,
    links: BTreeMap<(CacheId, ShardId), Link>,
    rows: BTreeMap<(TableId, RowId), RowLife>,
    reports: BTreeMap<(CacheId, TableId), Reports>,
    lookups: BTreeMap<(CacheId, TableId), Lookups>,
    /// They may have given some updates up, and nobody knows which.
    in_doubt: BTreeSet<CacheId>,
}

/// What goes on between one cache and one shard.
#[derive(Default)]
struct Link {
    /// The shard's time in service when it last heard from the host, and at the host's last two steps. It has made a call
    /// between those.
    heard: Duration,
    stepped: [Duration; 2],
    serial: u64,
    /// The tables for which the host is waited for.
    waits: BTreeMap<TableId, Wait>,
    /// The updates that are not applied yet, oldest first.
    unapplied: BTreeMap<(TableId, RowId), VecDeque<Update>>,
    /// The pushes whose acknowledgement the host has not had.
    pushes: BTreeMap<(WriterId, Sequence), SentPush>,
}

/// Those of one table on one host since its last step.
struct Lookups {
    first: Time,
    latest: BTreeMap<Rank, Time>,
    is_stepped: bool,
}

struct Wait {
    /// The end of the log when it began.
    since: LogIndex,
    /// By then the host has heard of that entry. An earlier update may bear a date from before it.
    covers_from: Option<Time>,
}

#[derive(Clone, Copy, Debug)]
struct Update {
    made: Time,
    /// The earliest date that its host may give it.
    dated: Time,
    accepted: Time,
    step: u64,
}

struct SentPush {
    sent: Time,
    /// The earliest date of the updates that the host then had for the shard. It may date the whole push by that.
    oldest: Time,
    updates: BTreeMap<TableId, u64>,
}

#[derive(Default)]
struct RowLife {
    /// When its last change was first sent.
    changed: Time,
    /// An update that was made before this was in time for a life of the row that has ended.
    was_due: Time,
}

#[derive(Default)]
struct Reports {
    /// The updates that lost their rows.
    due: Vec<Update>,
    /// How many updates were not waited for all the way.
    excusable: u64,
}

impl Link {
    fn covers(&self, table: TableId, made: Time) -> bool {
        self.waits.get(&table).and_then(|wait| wait.covers_from).is_some_and(|from| from <= made)
    }
}

impl Expiry {
    pub fn new(plan: &Plan, tables: &[TableInfo], is_calm: bool) -> Self {
        let ttl = plan.retention.time_to_live().expect("the plan has a ttl");
        Self {
            service: ServiceClocks::default(),
            is_calm,
            shards: plan.settings.shards,
            ttl: ttl.div_f64(FASTEST_CLOCK),
            patience: ttl.min(plan.replica.writer_expiry.max(ttl / 8)).div_f64(FASTEST_CLOCK),
            tables: tables.iter().map(|table| (table.id, table.clone())).collect(),
            connections: BTreeMap::new(),
            links: BTreeMap::new(),
            rows: BTreeMap::new(),
            reports: BTreeMap::new(),
            lookups: BTreeMap::new(),
            in_doubt: BTreeSet::new(),
        }
    }

    pub(super) fn look_up(&mut self, now: Time, cache: CacheId, caller: Caller, table: TableId) {
        let new = Lookups { first: now, latest: BTreeMap::new(), is_stepped: false };
        self.lookups.entry((cache, table)).or_insert(new).latest.insert(caller.rank, now);
    }

    pub(super) fn accept_step(
        &mut self,
        now: Time,
        cache: CacheId,
        caller: Caller,
        updates: &[(&TableInfo, &[RowId])],
    ) {
        for &(table, ids) in updates {
            let (mut made, mut dated) = (caller.began, caller.began);
            if let Some(lookups) = self.lookups.get_mut(&(cache, table.id)) {
                let is_held = |at: &Time| now - *at < self.ttl;
                made = lookups.latest.get(&caller.rank).copied().filter(is_held).unwrap_or(made).min(made);
                dated = Some(lookups.first).filter(is_held).unwrap_or_default().min(dated);
                lookups.is_stepped = true;
            }
            let update = Update { made, dated, accepted: now, step: caller.step };
            for &id in ids {
                let link = self.link(cache, id.shard(table.shard_salt(), self.shards));
                link.unapplied.entry((table.id, id)).or_default().push_back(update);
            }
        }
    }

    /// Notes that all of a host's trainers have handed a step over.
    pub(super) fn take_step(&mut self, cache: CacheId) {
        self.lookups.retain(|&(own, _), lookups| own != cache || !lookups.is_stepped);
        for shard in (0..self.shards).map(ShardId) {
            let in_service = self.service.of(shard);
            let link = self.link(cache, shard);
            link.stepped = [link.stepped[1], in_service];
        }
    }

    pub(super) fn send(&mut self, now: Time, cache: CacheId, via: ConnectionId, request: &Request) {
        self.connections.insert(via, cache);
        match &request.body {
            RequestBody::Close(_) => self.link(cache, request.shard).waits.clear(),
            RequestBody::Push(push, _) => {
                let mut updates = BTreeMap::new();
                for (table, _, count) in rows_of(push) {
                    *updates.entry(table).or_default() += count as u64;
                }
                let Link { pushes, unapplied, .. } = self.link(cache, request.shard);
                let new = || {
                    let oldest = unapplied.values().flatten().map(|update| update.dated).min();
                    SentPush { sent: now, oldest: oldest.unwrap_or(now), updates }
                };
                pushes.entry((push.writer, push.sequence)).or_insert_with(new);
            }
            RequestBody::Open(_) | RequestBody::Read(_) => {}
        }
    }

    /// Notes a request that reaches a primary in service, whose log has this `tip`.
    pub fn receive(&mut self, tip: LogIndex, via: ConnectionId, request: &Request) {
        let progress = match &request.body {
            RequestBody::Push(_, attempt) => &attempt.progress,
            RequestBody::Read(Read { writer: Some(_), progress, .. }) => progress,
            _ => return,
        };
        let trained = Vec::from_iter(self.tables.keys().copied().filter(|&it| progress.trained.contains(it)));
        let in_service = self.service.of(request.shard);
        let link = self.link(self.connections[&via], request.shard);
        if progress.serial >= link.serial.max(1) {
            (link.serial, link.heard) = (progress.serial, in_service);
            for table in trained {
                link.waits.entry(table).or_insert(Wait { since: tip, covers_from: None });
            }
        }
    }

    pub(super) fn hear(&mut self, now: Time, cache: CacheId, reply: &Reply) {
        let link = self.link(cache, reply.shard);
        for wait in link.waits.values_mut().filter(|wait| wait.since <= reply.at.position) {
            wait.covers_from.get_or_insert(now + SPREADING);
        }
        if let ReplyBody::Refused { refusal: Refusal::Full(_) | Refusal::UnknownWriter, .. } = reply.body {
            self.in_doubt.insert(cache);
        }
    }

    pub(super) fn hear_applied(
        &mut self,
        cache: CacheId,
        shard: ShardId,
        writer: WriterId,
        applied: Sequence,
    ) {
        let link = self.link(cache, shard);
        let pushes =
            Vec::from_iter(link.pushes.extract_if((writer, Sequence(0))..=(writer, applied), |_, _| true));
        let updates = pushes.iter().flat_map(|(_, push)| push.updates.iter().map(|it| (push.oldest, it)));
        for (_, (&table, count)) in
            Vec::from_iter(updates.filter(|&(made, (&table, _))| !link.covers(table, made)))
        {
            self.reports.entry((cache, table)).or_default().excusable += count;
        }
    }

    pub(super) fn apply(&mut self, now: Time, committed: &Committed, counters: &mut Counters) {
        if committed.is_of_a_later_history() {
            self.in_doubt.extend(self.connections.values());
        }
        for (table, ids, _) in committed.entry.removals() {
            for &id in ids {
                let row = self.rows.entry((table, id)).or_default();
                row.was_due = row.changed + self.ttl;
                assert!(
                    now >= row.was_due,
                    "expired: row {id} goes {:?} after its last change",
                    now - row.changed
                );
            }
        }
        for (cache, push) in committed.pushes() {
            let cache = cache.expect("only workers write");
            let sent = self.link(cache, committed.shard).pushes[&(push.writer, push.sequence)].sent;
            for (table, id, updates) in rows_of(push) {
                let link = self.links.get_mut(&(cache, committed.shard)).expect("it was just used");
                let row = self.rows.entry((table, id)).or_default();
                row.changed = row.changed.max(sent);
                let mut unapplied = link.unapplied.remove(&(table, id)).unwrap_or_default();
                for update in unapplied.drain(..updates).filter(|_| !self.in_doubt.contains(&cache)) {
                    let is_covered = link.covers(table, update.made);
                    count(
                        counters,
                        "slow updates that were waited for",
                        (is_covered && now - update.made > self.ttl / 4).into(),
                    );
                    if update.made < row.was_due {
                        assert!(
                            !is_covered,
                            "expired: row {id} of table {table} under {update:?} of {cache:?}, which is waited for"
                        );
                        count(counters, "updates that lost their rows", 1);
                        self.reports.entry((cache, table)).or_default().due.push(update);
                    }
                }
                link.unapplied.extend((!unapplied.is_empty()).then_some(((table, id), unapplied)));
            }
        }
    }

    /// Checks how many of a table's updates a cache has `reported` as overtaken, perhaps after a `flush`.
    pub(super) fn check_reports(&self, cache: CacheId, table: TableId, reported: u64, flush: Option<Caller>) {
        if self.in_doubt.contains(&cache) {
            return;
        }
        let Reports { due, excusable } =
            self.reports.get(&(cache, table)).unwrap_or(const { &Reports { due: Vec::new(), excusable: 0 } });
        assert!(
            reported <= *excusable,
            "false alarm: {cache:?} reports {reported} updates of table {table}, and all but {excusable} were waited for"
        );
        let Some(flush) = flush else { return };
        let due = Vec::from_iter(due.iter().filter(|it| it.step < flush.step && it.accepted < flush.began));
        assert!(
            reported >= due.len() as u64,
            "untold: {cache:?} reports {reported} updates of table {table}, but these lost their rows: {due:?}"
        );
    }

    /// The link, whose waits have ended if the host has been silent or has stood still for too long.
    fn link(&mut self, cache: CacheId, shard: ShardId) -> &mut Link {
        let (link, in_service) = (self.links.entry((cache, shard)).or_default(), self.service.of(shard));
        let is_silent = !link.waits.is_empty() && in_service - link.heard > self.patience;
        assert!(!(is_silent && self.is_calm), "silent: shard {shard} has not heard from {cache:?} in time");
        if is_silent || in_service - link.stepped[0] > self.ttl {
            link.waits.clear();
        }
        link
    }
}

fn rows_of(push: &Push) -> impl Iterator<Item = (TableId, RowId, usize)> {
    push.rows
        .blocks()
        .flat_map(|block| block.iter())
        .map(|(row, at)| (at.table(), row.id, row.updates as usize))
}
