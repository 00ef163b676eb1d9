//! What a primary does for workers. It outlasts an epoch if the primary stays the same.
//!
//! A request that cannot be handled yet is held rather than refused, so a change of epoch that takes
//! milliseconds costs workers milliseconds and no retry. What is held is bounded in bytes and in time.

pub(crate) mod caller;
mod fingerprints;
pub(crate) mod news;
pub(crate) mod reads;

use std::sync::Arc;
use std::time::Duration;

use self::fingerprints::Fingerprints;
use embank_placement::{ClusterMap, SomeTables};
use embank_rows::{TableId, mix};
use embank_shard::{Listener, LogEntry};
use embank_wire::control::GradientHolder;
use embank_wire::status::ExpiryLag;
use embank_wire::{
    Author, Catalog, ClusterId, JobId, LogIndex, PushAttempt, Read, Refusal, Request, RequestBody, Time,
};

use crate::Core;
use crate::interface::{ConnectionId, Outbox, ReserveReply};
use crate::replication::primary::Primary;
use crate::retention::watermarks::Watermarks;
use crate::service::caller::Caller;
use crate::service::reads::Reads;
use crate::writes::Writes;
use crate::writes::byte_limits::ByteLimits;
use crate::writes::queue::Write;

/// Counted for each held request on top of its rows.
const REQUEST_OVERHEAD: usize = 256;
/// Finding the lag of expiry takes a look at every writer for every table, so it is done no more often than this.
const LAG_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) struct WorkerService {
    cluster: ClusterId,
    /// The map's catalog, and the last entry in which we logged a change of it.
    catalog: Catalog,
    catalog_logged: LogIndex,
    fingerprints: Fingerprints,
    /// The revision of the last change of retention. It is ahead of `catalog` until our server has saved its map.
    retention_changed: u64,
    /// Whether its caller may still be waiting to hear that it is in force.
    is_change_pending: bool,
    /// Whether an earlier primary may still be answering reads.
    may_have_rival: bool,
    writes: Writes,
    reads: Reads,
    pub expiry_lag: Option<Arc<ExpiryLag>>,
    next_lag_check: Time,
}

impl WorkerService {
    pub fn new(map: &ClusterMap, is_first: bool, core: &Core) -> Self {
        let (mut writes, mut reads) = (Writes::new(&core.config), Reads::default());
        writes.byte_limits = ByteLimits::new(map);
        if !is_first {
            reads.notices.inherit(core.now);
        }
        let (catalog, retention_changed) = (map.catalog.clone(), map.retention_change.catalog);
        Self {
            cluster: map.cluster,
            catalog,
            catalog_logged: LogIndex(0),
            fingerprints: Fingerprints::default(),
            retention_changed,
            is_change_pending: map.retention_change.is_pending,
            may_have_rival: !is_first,
            writes,
            reads,
            expiry_lag: None,
            next_lag_check: core.now,
        }
    }

    pub fn handle_map(&mut self, map: &ClusterMap, now: Time, out: &mut Outbox) {
        if map.retention_change.catalog != self.retention_changed {
            self.reads.notices.note_change(now);
        }
        self.writes.byte_limits = ByteLimits::new(map);
        self.retention_changed = map.retention_change.catalog;
        self.is_change_pending = map.retention_change.is_pending;
        if map.catalog.revision > self.catalog.revision {
            if map.catalog.history != self.catalog.history {
                self.writes.end_history(out);
                self.catalog_logged = LogIndex(0);
            }
            self.catalog.clone_from(&map.catalog);
        }
    }

    /// Nothing more is written under a catalog that is older than this revision.
    fn oldest_catalog(&self) -> u64 {
        self.catalog.revision.max(self.retention_changed)
    }

    /// The same, and the tables whose `min_count` some host may be ignoring. While the shard has yet to apply a change of
    /// retention, that may be any table, so the revision stays short of it instead.
    pub fn catalog_in_force(&self, core: &Core) -> (u64, SomeTables) {
        let known = core
            .state
            .shard()
            .map(|shard| shard.catalog())
            .filter(|it| it.revision >= self.retention_changed);
        let notices = &self.reads.notices;
        match (self.is_change_pending, known) {
            (true, Some(catalog)) => (self.oldest_catalog(), notices.running(catalog, core.now)),
            (true, None) if core.now < notices.end_of_all() => {
                (self.retention_changed.saturating_sub(1), SomeTables::default())
            }
            _ => (self.oldest_catalog(), SomeTables::default()),
        }
    }

    /// Sends everyone who waits to the next primary.
    pub fn resign(self, out: &mut Outbox) {
        let callers = self.writes.into_callers().into_iter().chain(self.reads.callers());
        callers.for_each(|caller| caller.refuse(Refusal::NotPrimary, out));
    }

    pub fn disconnect(&mut self, connection: ConnectionId, now: Time) {
        self.writes.disconnect(connection, now);
        self.reads.disconnect(connection);
    }

    pub fn note_slow_frame(&mut self, connection: ConnectionId, now: Time) {
        self.writes.note_slow_frame(connection, now);
    }

    /// Asks for a turn at once, unless the request only waits for other hosts' parts.
    pub fn take_request(
        &mut self,
        connection: ConnectionId,
        request: Request,
        primary: &Primary,
        core: &mut Core,
    ) {
        let Request { cluster, history, body: ask, seen, tables, heard, .. } = request;
        let listener = Listener { tables, heard };
        let author = match &ask {
            // Only the logs of earlier formats have pushes without one.
            RequestBody::Push(push, _) if push.author == Author(0) => Author(mix(push.writer.0) | 1),
            RequestBody::Push(push, _) => push.author,
            RequestBody::Read(read) => read.author,
            RequestBody::Open(_) | RequestBody::Close(_) => Author(0),
        };
        let caller = Caller::Worker { connection, history, seen, heard, subject: ask.subject(), author };
        if cluster != self.cluster || history < self.catalog.history {
            return caller.refuse(Refusal::HistoryChanged, &mut core.out);
        }
        // A read waits for a table that we have yet to hear of, and so is checked when it is answered.
        if let RequestBody::Push(..) = ask {
            if listener.is_ahead_of(&self.catalog) {
                return caller.refuse(Refusal::Busy, &mut core.out);
            } else if let Err(refusal) = self.fingerprints.check(&self.catalog, &listener.tables) {
                return caller.refuse(refusal, &mut core.out);
            }
        }
        match ask {
            RequestBody::Open(_) => self.take_write(caller, LogEntry::Open, core),
            RequestBody::Push(mut push, mut attempt) => {
                push.author = author;
                self.writes.holders.hear(connection, push.writer, author, &attempt.progress);
                self.writes.hear(push.writer, connection, std::mem::take(&mut attempt.progress), core);
                match push.tag {
                    Some(_) if self.is_at_rest(primary, core) => {
                        self.writes.take_part(caller, push, attempt, primary, core)
                    }
                    Some(_) => self.writes.hold_part(caller, push, attempt, core),
                    None => self.hold_write(caller, LogEntry::Push(push), attempt, core),
                }
            }
            RequestBody::Close(writer) => self.take_write(caller, LogEntry::Close { writer }, core),
            RequestBody::Read(read) => {
                if let Some(writer) = read.writer {
                    self.writes.holders.hear(connection, writer, author, &read.progress);
                    self.writes.hear(writer, connection, read.progress.clone(), core);
                }
                let lists_bytes =
                    listener.tables.ids.max_bytes() + read.unheard.max_bytes() + read.progress.max_bytes();
                let bytes = read.rows.bytes() + lists_bytes + REQUEST_OVERHEAD;
                self.reads.hold(caller, bytes, read, listener, &self.writes.rounds, core);
            }
        }
    }

    /// Whether the shard takes writes, and has nothing to do that should come before the next.
    fn is_at_rest(&self, primary: &Primary, core: &Core) -> bool {
        let has_catalog = core.state.shard().is_some_and(|it| it.catalog().revision >= self.oldest_catalog());
        core.now < core.wake && has_catalog && primary.is_open(core) && !self.may_have_rival
    }

    /// Answers `caller` once the rows are known to hold all that was acknowledged before now.
    pub fn take_confirmation(&mut self, caller: Caller, core: &mut Core) {
        let read = Read { confirm: true, ..Read::default() };
        self.reads.hold(caller, REQUEST_OVERHEAD, read, Listener::default(), &self.writes.rounds, core);
    }

    pub fn take_write(&mut self, caller: Caller, entry: LogEntry, core: &mut Core) {
        self.hold_write(caller, entry, PushAttempt::default(), core);
    }

    fn hold_write(&mut self, caller: Caller, entry: LogEntry, attempt: PushAttempt, core: &mut Core) {
        let bytes = entry.bytes() + attempt.max_bytes() + REQUEST_OVERHEAD;
        core.wake_by(core.now);
        self.writes.hold(Write { caller, entry, attempt, bytes }, core);
    }

    /// Answers what has been applied, and takes up what was held.
    pub fn advance(&mut self, primary: &mut Primary, reserve_reply: ReserveReply<'_>, core: &mut Core) {
        self.writes.time.observe(primary, core);
        self.writes.watermarks.set_time(self.writes.time.served(), self.writes.time.withheld(core.now));
        self.writes.answer_applied(primary, core);
        if let Some(shard) = core.state.shard().filter(|_| primary.is_open(core)) {
            if std::mem::take(&mut self.may_have_rival) {
                self.reads.notices.inherit(core.now);
                let unheard = shard.writers().filter(|&it| self.writes.watermarks.of(it).is_none());
                self.writes.holders.inherit(unheard, core.now);
                self.writes.watermarks.inherit(shard);
            }
            if core.now >= self.next_lag_check {
                self.expiry_lag = self.watermarks().longest_lag(shard).map(Arc::new);
                self.next_lag_check = core.now + LAG_INTERVAL;
            }
            if shard.catalog().revision >= self.oldest_catalog() {
                self.writes.sweep(primary, core);
                self.writes.advance_rounds(primary, core);
                // Reads before plain pushes: they keep a worker waiting, and no write admitted now could change them.
                self.reads.answer(primary, &mut self.writes.rounds, reserve_reply, false, core);
                self.writes.admit(primary, core);
            } else if shard.catalog().revision >= self.catalog.revision {
                // Whoever changed the retention has been told that it is in force, and must see no row that is about to go.
                if shard.applied() >= self.writes.last_sweep.min(core.log.tip()) {
                    self.reads.answer(primary, &mut self.writes.rounds, reserve_reply, true, core);
                }
            } else if shard.applied() >= self.catalog_logged.min(core.log.tip()) {
                // Nothing is logged behind it until it is applied, so all is checked against the right tables.
                let change = shard.change_to(&self.catalog);
                if !shard.would_strand_rows(&change) || core.copy_aside(change.from) {
                    // A table that has been loaded starts to age here, and not at the last tick.
                    self.writes.time.tick(primary, core);
                    self.catalog_logged = primary.log(&LogEntry::CatalogChange(change), core);
                }
            }
        }
        self.writes.give_up_if_stuck(core);
        self.writes.held.release_frames();
        self.reads.note_stalls(&self.writes.rounds, core);
        self.reads.give_up_overdue(&self.writes, core);
    }

    /// The number of the last read that waits for the backup's word.
    pub fn reads_waiting(&self) -> u64 {
        self.reads.unconfirmed
    }

    pub fn check_invariants(&self, core: &Core) {
        self.writes.check_invariants(core);
        self.reads.check_invariants();
    }

    pub fn watermarks(&self) -> &Watermarks {
        &self.writes.watermarks
    }

    pub fn holds_up_load(&self, table: TableId, own: Option<JobId>, core: &Core) -> Option<bool> {
        let (shard, holders) = (core.state.shard().filter(|_| !self.may_have_rival)?, &self.writes.holders);
        Some(
            holders.hold_up_load(table, own, &self.writes.rounds)
                || holders.may_be_unheard(table, shard, core.now),
        )
    }

    pub fn gradient_holders(&self, tables: &[TableId], core: &Core) -> Option<Vec<GradientHolder>> {
        let shard = core.state.shard().filter(|_| !self.may_have_rival)?;
        Some(self.writes.holders.of_gradients(tables, shard, core.now))
    }

    pub fn held_bytes(&self) -> usize {
        self.writes.held_bytes() + self.reads.held_bytes()
    }
}
