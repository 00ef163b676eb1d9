//! The replication of one shard, as one of its servers sees it. No sockets, disks or clocks.
//!
//! A driver feeds a [`Replica`] through its `handle_*` methods, calls [`Replica::advance`] after each
//! burst of them, and does what [`Replica::poll_output`] asks. What arrives in one burst shares one
//! write, one sync and one message to the backup.
//!
//! An entry is committed once all members of the active epoch have saved it, and only committed
//! entries are applied. `docs/internals/replication.md` has the protocol and why it is safe.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod interface;
mod planted_bugs;
mod replication;
mod retention;
mod rounds;
mod service;
mod storage;
mod writes;

use std::sync::Arc;
use std::time::Duration;

use embank_placement::{ClusterMap, ClusterSettings, GivenUp, Member, Position, ReplicaReport, RowsHeld};
use embank_planted::planted;
use embank_rows::TableId;
use embank_shard::{FetchWait, LogEntry, Shard};
use embank_store::{Completion, Purpose, Recovered};
use embank_wire::control::GradientHolder;
use embank_wire::status::ExpiryLag;
use embank_wire::{Epoch, JobId, LogIndex, Refusal, ReplyBody, Request, RoundTimes, ServerId, Time};

use crate::interface::Outbox;
pub use crate::interface::{ConnectionId, MemoryShare, Output, ReplicaConfig, ReplicaStats, ReserveReply};
use crate::replication::follower::Follower;
use crate::replication::grants::Grants;
use crate::replication::interrupted::{IncomingCopy, InterruptedCopies};
use crate::replication::log::Log;
use crate::replication::message::Message;
pub use crate::replication::message::{Headroom, PeerMessage};
use crate::replication::primary::{FollowerStatuses, Primary};
use crate::service::WorkerService;
use crate::service::caller::Caller;
pub use crate::storage::held_room::{DiskNeeds, HeldRoom};
use crate::storage::state::{AppliedState, OtherCopy};

/// How many failure timeouts a sync or a read may take before the disk counts as stalled.
const DISK_TIMEOUTS: u32 = 8;
/// A sync gets that time for each so many bytes. Otherwise a slow disk could fail a large round on one primary after another.
const SYNC_BYTES: u64 = 64 << 20;

/// Rows may pass their share by this much, so that ordinary pushes go on until the budget is really spent.
const GROWTH_MARGIN_BYTES: u64 = 1 << 20;

/// One server's copy of one shard.
///
/// It must live as long as the process, unless it retires: the map takes a process that has not
/// restarted to hold all that it ever acknowledged.
pub struct Replica {
    core: Core,
    role: Role,
    /// The newest epoch heard of. No older one is ever joined.
    epoch: Epoch,
}

enum Role {
    /// The map does not name it. It keeps its data, which may yet be needed.
    Idle,
    Follower(Follower),
    Primary(Box<Primary>, Box<WorkerService>),
}

/// How far an [`Output::CopyAside`] has got.
#[derive(Clone, Copy)]
enum CopyAside {
    Asked,
    Failed { retry_at: Time },
    Kept { revision: u64 },
}

const COPY_ASIDE_RETRY_DELAY: std::time::Duration = std::time::Duration::from_secs(5);

/// What a replica has in every role.
struct Core {
    me: Member,
    config: ReplicaConfig,
    settings: ClusterSettings,
    /// The cluster has third holders, by the newest map that the server has obeyed or saved.
    has_archives: bool,
    headroom: Headroom,
    share: MemoryShare,
    /// See [`replication::message::Append::memory_bytes`].
    primary_memory_bytes: u64,
    log: Log,
    state: AppliedState,
    incoming: IncomingCopy,
    out: Outbox,
    /// What has been timed since the driver last asked.
    round_times: Option<RoundTimes>,
    grants: Grants,
    /// What accepted losses went on without, and whether our files have been set aside for it.
    given_up: Option<GivenUp>,
    is_set_aside: bool,
    copy_aside: Option<CopyAside>,
    /// See [`ReplicaReport::former`].
    former: Option<Position>,
    /// See [`ReplicaReport::is_former_in_the_way`].
    is_former_in_the_way: bool,
    /// See [`Replica::foresee_need_of_former_room`].
    may_need_former_room: bool,
    /// The files could not be read, so the log only seems to be empty. It had reached at least this epoch.
    damaged_in: Option<Epoch>,
    /// As a primary, it had its lease at the start of this turn: no later one can have committed anything.
    is_current: bool,
    /// How many reads have arrived.
    reads: u64,
    /// Numbers sessions and copies.
    serial: u64,
    now: Time,
    wake: Time,
    /// When the latest turn began.
    advanced_at: Time,
    /// The end of the latest long turn or pause, in which nothing could be given to the disk or heard from it.
    awake_since: Time,
}

impl Replica {
    /// A replica whose disk was just opened. It loads its rows by itself, through disk commands.
    pub fn new(
        shard: embank_shard::ShardConfig,
        me: Member,
        config: ReplicaConfig,
        found: Recovered,
        now: Time,
    ) -> Self {
        let mut out =
            Outbox { shard: shard.shard, outputs: Default::default(), stats: ReplicaStats::default() };
        let (log, state) = (Log::new(&found, &config), AppliedState::new(shard, &config, &found, &mut out));
        let (settings, headroom) = (ClusterSettings::new(0, 0), Headroom::AMPLE);
        let core = Core {
            me,
            config,
            settings,
            has_archives: false,
            headroom,
            share: MemoryShare { rows_bytes: u64::MAX, queue_bytes: usize::MAX },
            primary_memory_bytes: 0,
            log,
            state,
            incoming: IncomingCopy::default(),
            out,
            round_times: None,
            grants: Grants::default(),
            given_up: None,
            is_set_aside: false,
            copy_aside: None,
            former: None,
            is_former_in_the_way: false,
            may_need_former_room: false,
            damaged_in: found.damage.is_some().then_some(found.damaged_epoch),
            is_current: false,
            reads: 0,
            serial: 0,
            now,
            wake: now,
            advanced_at: now,
            awake_since: now,
        };
        Self { core, role: Role::Idle, epoch: Epoch::default() }
    }

    /// Takes up the role that `map` gives. Pass only maps that [`embank_placement::Reporter`] accepts.
    pub fn handle_map(&mut self, now: Time, map: &ClusterMap) {
        let core = &mut self.core;
        (core.now, core.settings, core.has_archives) =
            (now, map.settings, map.settings.third_holder.is_some());
        core.wake_by(now);
        let Some(placement) = map.shards.get(core.out.shard.0 as usize) else { return };
        let Some(pair) = placement.newest() else { return };
        if pair.epoch < self.epoch.max(core.log.outline.tip.epoch) {
            return;
        }
        if map.goes_back(core.out.shard, core.me) && !core.has_rows() {
            // If the former rows are gone, it takes no role, and the shard is lost again.
            if core.former.is_some() {
                core.out.push(Output::GoBack);
            }
            return;
        }
        self.epoch = pair.epoch;
        core.note_given_up(map.given_up.get(&core.out.shard).copied());

        let (is_primary, is_holder) = (pair.primary == core.me, pair.followers().any(|it| it == core.me));
        let learner = placement.learner.filter(|learner| learner.member == core.me);
        let (follows, is_awaited) =
            (is_holder || learner.is_some(), is_holder || learner.is_some_and(|it| it.is_awaited));
        core.incoming.note_map(now, follows);
        if !core.incoming.is_from(pair.primary.server) {
            core.state.abandon_copy(&mut core.out);
        }
        let (mut service, mut interrupted) = (None, InterruptedCopies::default());
        match std::mem::replace(&mut self.role, Role::Idle) {
            Role::Primary(primary, kept) if primary.epoch == pair.epoch => {
                self.role = Role::Primary(primary, kept)
            }
            Role::Follower(follower) if follower.epoch == pair.epoch => self.role = Role::Follower(follower),
            Role::Primary(primary, kept) => {
                interrupted = primary.resign(core);
                service = Some(kept);
            }
            Role::Follower(_) => {
                core.primary_memory_bytes = 0;
                core.state.forget_digests();
            }
            Role::Idle => {}
        }
        if is_primary && matches!(self.role, Role::Idle) {
            if placement.from_scratch {
                core.start_after(Position::default());
                interrupted.clear();
            }
            let service = service
                .take()
                .unwrap_or_else(|| Box::new(WorkerService::new(map, placement.from_scratch, core)));
            self.role = Role::Primary(
                Box::new(Primary::new(pair, placement.active, map.is_spread(pair), interrupted, core)),
                service,
            );
        }
        if let Some(service) = service {
            service.resign(&mut core.out);
        }
        match &mut self.role {
            Role::Primary(primary, service) => {
                primary.handle_map(placement, core);
                if placement.fully_replicated && !map.lacks_third(placement) {
                    primary.interrupted.clear();
                }
                service.handle_map(map, core.now, &mut core.out);
            }
            Role::Idle if follows => {
                self.role = Role::Follower(Follower::new(pair.epoch, pair.primary.server, is_awaited))
            }
            Role::Follower(follower) => follower.is_awaited = is_awaited,
            Role::Idle => {}
        }
        if placement.log_only_backup() == Some(core.me) {
            if !core.state.is_archive() {
                core.state.abandon_copy(&mut core.out);
            }
        } else if follows {
            core.state.set_archived(placement.is_archive(core.me), &core.log, &mut core.out);
        }
        if map.is_spare(core.out.shard, core.me) {
            core.set_aside_if_given_up();
            core.out.push(Output::Retire);
        }
    }

    /// Keeps the rows on disk if the server's `saved` map has it as this shard's archive. Call it right after
    /// [`Self::new`], since the first map to obey may be long in coming.
    pub fn resume_role(&mut self, saved: &ClusterMap) {
        let core = &mut self.core;
        let Some(placement) = saved.shards.get(core.out.shard.0 as usize) else { return };
        core.has_archives = saved.settings.third_holder.is_some();
        // A backup that has rows, and no room for them, is an archive that stands in.
        let stands_in = |it| placement.log_only_backup() == Some(it) && core.has_rows_to_load();
        if placement
            .members()
            .any(|it| it.server == core.me.server && (placement.is_archive(it) || stands_in(it)))
        {
            core.state.set_archived(true, &core.log, &mut core.out);
        }
    }

    /// Notes where the log ends of the rows that are kept after an [`Output::Supersede`], or that none are.
    pub fn note_former(&mut self, tip: Option<Position>) {
        self.core.former = tip;
        (self.core.is_former_in_the_way, self.core.may_need_former_room) = (false, false);
    }

    /// Has the primary read all of its rows now, since the disk may come to need the room of those older ones. On a large
    /// shard that takes longer than a nearly full disk can take the log. It goes on even if the disk has room again.
    pub fn foresee_need_of_former_room(&mut self) {
        self.core.may_need_former_room = true;
    }

    /// Says whether the disk needs the room of those rows. Returns whether they may go for that, which is once the primary
    /// has read all of its own, and while it still says that it has them. Meanwhile the new copy is paused, so keep asking.
    pub fn ask_for_room_of_former(&mut self, is_needed: bool) -> bool {
        self.core.is_former_in_the_way = is_needed;
        self.core.may_need_former_room |= is_needed;
        let Role::Follower(follower) = &self.role else { return false };
        is_needed && follower.mender.is_partner_whole() && follower.has_other_copy(&self.core)
    }

    /// Answers the [`Output::CopyAside`] of that `revision`. One that has failed is repeated for as long as it is needed.
    pub fn note_copy_aside(&mut self, revision: u64, is_kept: bool) {
        let core = &mut self.core;
        core.copy_aside = Some(match is_kept {
            true => CopyAside::Kept { revision },
            false => CopyAside::Failed { retry_at: core.now + COPY_ASIDE_RETRY_DELAY },
        });
        core.wake_by(core.now);
    }

    /// Takes a worker's request. Nothing is read before the next [`Self::advance`], which is needed only if there is
    /// [output](Self::has_output) or the [next wake](Self::next_wake) is now: most parts of a round just wait for the rest.
    pub fn handle_request(&mut self, now: Time, from: ConnectionId, request: Request) {
        self.core.now = now;
        match &mut self.role {
            Role::Primary(primary, service) => service.take_request(from, request, primary, &mut self.core),
            _ => self.core.out.push(Output::Reply(from, request.refuse(Refusal::NotPrimary))),
        }
    }

    /// Forgets the reads and the staged parts that came on a connection that has ended.
    pub fn handle_disconnect(&mut self, now: Time, connection: ConnectionId) {
        if let Role::Primary(_, service) = &mut self.role {
            service.disconnect(connection, now);
        }
    }

    /// Notes that a frame is taking long to arrive on a connection, whose writers are therefore not silent.
    pub fn handle_slow_frame(&mut self, now: Time, connection: ConnectionId) {
        if let Role::Primary(_, service) = &mut self.role {
            service.note_slow_frame(connection, now);
        }
    }

    /// Logs an operator's entry, and answers with [`Output::Submitted`]. An [`LogEntry::Epoch`] changes
    /// nothing, but its commit proves that the rows hold all that was acknowledged before this call.
    pub fn submit(&mut self, now: Time, ticket: u64, entry: LogEntry) {
        self.core.now = now;
        match &mut self.role {
            Role::Primary(_, service) => {
                service.take_write(Caller::Operator { ticket }, entry, &mut self.core)
            }
            _ => self.core.out.push(Output::Submitted(ticket, Err(Refusal::NotPrimary))),
        }
    }

    /// Answers with [`Output::Submitted`] once the rows are known to hold all that was acknowledged before this call.
    /// It logs nothing, and waits for no write.
    pub fn confirm(&mut self, now: Time, ticket: u64) {
        self.core.now = now;
        match &mut self.role {
            Role::Primary(_, service) => {
                service.take_confirmation(Caller::Operator { ticket }, &mut self.core)
            }
            _ => self.core.out.push(Output::Submitted(ticket, Err(Refusal::NotPrimary))),
        }
    }

    /// Takes a message from another server's replica of this shard.
    pub fn handle_peer(
        &mut self,
        now: Time,
        from: ServerId,
        PeerMessage { epoch, message, .. }: PeerMessage,
    ) {
        planted!(Bug::NoFencing, planted_bugs::skip_fence(self, from, epoch, &message));
        let core = &mut self.core;
        core.now = now;
        match (&mut self.role, message) {
            (_, Message::Release) => core.grants.release(from, epoch),
            (Role::Primary(primary, _), message) if primary.epoch == epoch => {
                primary.handle(from, message, core)
            }
            (Role::Follower(follower), message) if (follower.epoch, follower.primary) == (epoch, from) => {
                follower.handle(message, core);
            }
            _ => {}
        }
    }

    /// Takes the disk's answer to a command.
    pub fn handle_disk(&mut self, now: Time, completion: Completion) {
        let core = &mut self.core;
        core.now = now;
        match completion {
            Completion::Synced { ticket } => core.log.handle_synced(now, ticket),
            Completion::Records { from, records } => {
                core.state.cursor.handle_records(from, &records);
                if let Role::Primary(primary, _) = &mut self.role {
                    primary.followers().for_each(|progress| progress.cursor.handle_records(from, &records));
                }
            }
            Completion::LogDamaged { from, .. } => {
                core.state.handle_damaged_log(from, &mut core.log, &mut core.out)
            }
            other => core.state.handle_extents(now, other, &core.config, &mut core.out),
        }
    }

    /// Says what the `wall` clock reads `now`. On a machine that was resumed from a snapshot, it may be the only one to leap.
    pub fn note_wall_clock(&mut self, now: Time, wall: Duration) {
        if let Role::Primary(primary, _) = &mut self.role {
            primary.note_wall_clock(now, wall);
        }
    }

    /// Says whether the server has memory and disk to spare.
    pub fn set_headroom(&mut self, headroom: Headroom) {
        self.core.headroom = headroom;
    }

    /// Says whether restores and imports must wait, lest they fill the disk. It then gives up its log for them.
    pub fn pause_loads(&mut self, pauses: bool) {
        self.core.state.pause_loads(pauses);
    }

    /// Says how much more of the server's disk is this replica's to take. With little, it keeps its log shorter.
    pub fn set_spare_disk(&mut self, bytes: u64) {
        self.core.state.set_spare_disk(bytes);
    }

    /// Saves the changed rows as fast as the disk takes them, if a restart would have much to replay. It may stop at any time.
    pub fn prepare_to_stop(&mut self) {
        self.core.state.prepare_to_stop();
    }

    /// Whether the disk has yet to take some of those rows.
    pub fn is_preparing_to_stop(&self) -> bool {
        self.core.state.is_preparing_to_stop()
    }

    /// Says how much of the server's memory this replica may take.
    pub fn set_memory_share(&mut self, share: MemoryShare) {
        self.core.share = share;
    }

    /// Does all that the inputs so far allow. Call it after each burst of them, and at
    /// [`Self::next_wake`]. The lease is checked against `now`, so read the clock after the inputs.
    pub fn advance(&mut self, now: Time, reserve_reply: ReserveReply<'_>) {
        let core = &mut self.core;
        (core.now, core.wake) = (now, now + core.settings.heartbeat());
        if now > std::mem::replace(&mut core.advanced_at, now) + core.settings.failure_timeout {
            core.awake_since = now;
        }
        core.state.take_fetched(&mut core.out);
        if core.incoming.is_forsaken(core) {
            core.state.abandon_copy(&mut core.out);
        }
        let other_copy = match &self.role {
            Role::Follower(it) => {
                OtherCopy::of_partner(it.has_other_copy(core), it.mender.is_partner_whole())
            }
            Role::Primary(it, _) => it.other_copy(core),
            Role::Idle => OtherCopy::Absent,
        };
        core.state.handle_unreadable(now, other_copy, &mut core.out);
        let (mut unneeded, mut kept_after) = (core.log.tip(), None);
        match &mut self.role {
            Role::Idle => {
                core.log.disk_waits.note(now, false, core.log.saved, core.log.last_large);
                // Nobody has reserved memory for a copy that the map does not name. It may have been an archive.
                if core.has_archives && !core.headroom.memory && core.has_rows_to_load() {
                    core.state.set_archived(true, &core.log, &mut core.out);
                }
                core.apply();
            }
            Role::Follower(follower) => {
                core.flush();
                if follower.yields_to_disk(core) {
                    core.wake_by(now)
                } else {
                    core.apply()
                }
                follower.advance(core);
            }
            Role::Primary(primary, service) => {
                if core.state.is_archive() && primary.needs_own_rows() {
                    core.state.set_archived(false, &core.log, &mut core.out);
                }
                primary.commit(core);
                core.apply();
                core.is_current = primary.has_lease(core);
                service.advance(primary, reserve_reply, core);
                primary.replicate(service.reads_waiting(), core);
                let saved = core.log.saved;
                core.flush();
                if core.log.saved > saved {
                    core.wake_by(now);
                }
                (unneeded, kept_after) =
                    (primary.sent_to_all(core), primary.interrupted.log_kept_after(core));
            }
        }
        if let Some(at) =
            core.state.save(now, &mut core.log, &core.config, core.headroom, core.share, &mut core.out)
        {
            core.wake_by(at);
        }
        let needed_after = unneeded.min(kept_after.unwrap_or(unneeded)).max(core.log.damaged_through);
        core.log.trim(needed_after.min(core.state.saved()), &mut core.out);
        let applied = core.state.applied().unwrap_or(unneeded);
        core.log.evict(unneeded.min(applied), core.queue_limit(core.config.recent_bytes));
    }

    /// The next thing for the driver to do.
    pub fn poll_output(&mut self) -> Option<Output> {
        let Some((mut output, recipient)) = self.core.out.outputs.pop_front() else {
            let fetch = self.core.state.partial_shard()?.extent_reads().poll()?;
            if fetch.purpose() == Purpose::Use {
                self.core.out.stats.rows_fetched += fetch.spans().len() as u64;
                self.core.state.note_fetch(self.core.now, &fetch);
            }
            return Some(Output::Fetch(fetch));
        };
        let (Output::Reply(_, reply), Some(recipient)) = (&mut output, recipient) else {
            return Some(output);
        };
        if let Some(shard) = self.shard() {
            reply.news = recipient.news(shard, self.service().map(WorkerService::watermarks));
            if self.service().is_some() && self.core.state.held() == RowsHeld::Ready {
                reply.at = shard.landmark();
            }
        } else if let Some(subject) = recipient.subject
            && !matches!(reply.body, ReplyBody::Refused { .. })
        {
            // The rows have gone since it was answered, and an answer without its news could hide a cutoff.
            reply.body = ReplyBody::Refused { subject, refusal: Refusal::NotPrimary };
        }
        Some(output)
    }

    /// Whether [`Self::poll_output`] has anything.
    pub fn has_output(&self) -> bool {
        !self.core.out.outputs.is_empty()
            || self.core.state.partial_shard().is_some_and(|shard| shard.extent_reads().has_fetch())
    }

    /// When to call [`Self::advance`] if nothing arrives.
    pub fn next_wake(&self) -> Time {
        self.core.wake
    }

    /// What to tell the coordinators.
    pub fn report(&self) -> ReplicaReport {
        let Core { log, state, now, .. } = &self.core;
        let FollowerStatuses { backup, third, learner, interrupted_copy } = match &self.role {
            Role::Primary(primary, _) => primary.follower_statuses(&self.core),
            _ => Default::default(),
        };
        let (catalog, notices) = match &self.role {
            Role::Primary(_, service) => service.catalog_in_force(&self.core),
            _ => Default::default(),
        };
        let [backup_waits, third_waits, learner_waits] = match &self.role {
            Role::Primary(primary, _) => primary.follower_waits(*now),
            _ => Default::default(),
        };
        ReplicaReport {
            shard: self.core.out.shard,
            epoch: self.epoch,
            base: log.outline.base,
            tip: log.outline.tip,
            committed: log.position(log.committed),
            rows: state.held(),
            memory_bytes: self.core.least_memory_bytes(),
            disk_stalled: self.core.is_disk_stalled(),
            backup,
            rebuild: if let Role::Primary(primary, _) = &self.role { primary.rebuild() } else { None },
            ran_at: *now,
            former: self.core.former,
            sync_wait: *now - log.syncing_since().unwrap_or(*now),
            catalog,
            notices,
            disk_waits: log.disk_waits.waits(*now),
            backup_waits,
            learner_waits,
            rows_bytes: state.partial_shard().map_or(state.archived_bytes(log).0, Shard::rows_bytes),
            is_archive: state.is_archive(),
            has_unreadable_rows: state.has_unreadable_rows(),
            is_former_in_the_way: self.core.is_former_in_the_way,
            learner,
            third,
            third_waits,
            is_load_due: state.is_load_due(),
            interrupted_copy,
            is_unread: state.is_unread(),
            next_base_bytes: state.next_base_bytes(),
        }
    }

    /// For metrics.
    pub fn stats(&self) -> ReplicaStats {
        let log = &self.core.log;
        ReplicaStats {
            bytes_logged: log.appended_bytes,
            cold_rows: self.core.state.partial_shard().map_or(0, Shard::cold_rows),
            updates_abandoned: self.shard().map_or(0, Shard::updates_abandoned),
            held_bytes: if let Role::Primary(_, service) = &self.role {
                service.held_bytes() as u64
            } else {
                0
            },
            unapplied_entries: log.tip().0 - self.shard().map_or(log.base(), Shard::applied).0,
            ..self.core.out.stats
        }
    }

    /// Where its rounds have spent their time since the last call. It has no clock, so the driver times its work.
    pub fn take_round_times(&mut self) -> Option<RoundTimes> {
        self.core.round_times.take()
    }

    /// Whether it is the primary, has its lease, and holds all that was acknowledged.
    pub fn is_serving(&self) -> bool {
        matches!(&self.role, Role::Primary(primary, _) if primary.is_open(&self.core) && primary.has_lease(&self.core))
    }

    /// By how much a checkpoint puts back a table's time, because it lacks the updates that hosts still hold.
    pub fn undelivered_time(&self, table: TableId) -> Duration {
        let known = self.service().zip(self.shard());
        known.map_or(Duration::ZERO, |(service, shard)| service.watermarks().undelivered_time(shard, table))
    }

    /// The table whose expiry a host holds back the most. Only a primary knows.
    pub fn expiry_lag(&self) -> Option<Arc<ExpiryLag>> {
        self.service()?.expiry_lag.clone()
    }

    /// Whether a host of a synchronous job other than `own` may still push gradients that it holds for `table`.
    /// Only a primary knows.
    pub fn holds_up_load(&self, table: TableId, own: Option<JobId>) -> Option<bool> {
        self.service().filter(|_| self.is_serving())?.holds_up_load(table, own, &self.core)
    }

    /// The hosts of synchronous jobs that have gradients for these `tables` which the shard lacks. Only a primary knows.
    pub fn gradient_holders(&self, tables: &[TableId]) -> Option<Vec<GradientHolder>> {
        self.service().filter(|_| self.is_serving())?.gradient_holders(tables, &self.core)
    }

    /// The applied state, once the rows are loaded.
    pub fn shard(&self) -> Option<&Shard> {
        self.core.state.shard()
    }

    /// The applied state, for a checkpoint's scan. Only the replica may apply entries to it.
    pub fn shard_mut(&mut self) -> Option<&mut Shard> {
        self.core.state.shard_mut()
    }

    /// Panics if the replica contradicts itself. It reads every row, so it is for tests and simulations.
    pub fn check_invariants(&self) {
        let core = &self.core;
        core.log.check_invariants();
        core.state.check_invariants(&core.log);
        match &self.role {
            Role::Idle => {}
            Role::Follower(follower) => assert_eq!(follower.epoch, self.epoch, "no older epoch is followed"),
            Role::Primary(primary, service) => {
                assert_eq!(primary.epoch, self.epoch, "no older epoch is led");
                primary.check_invariants(core);
                service.check_invariants(core);
            }
        }
    }

    /// The memory that the rows take, those still arriving included.
    pub fn memory_bytes(&self) -> u64 {
        self.core.state.memory_bytes()
    }

    /// How much of the disk a compaction may take before it gives more back, unless there is nothing to save or to evict.
    pub fn compaction_bytes(&self) -> u64 {
        self.core.state.compaction_bytes()
    }

    /// How much more of the disk its extents will take before its log can go.
    pub fn unsaved_bytes(&self) -> u64 {
        self.core.state.unsaved_bytes()
    }

    /// About how much more its rows will take once it has loaded them and replayed the log, which it cannot refuse to do.
    pub fn owed_bytes(&self) -> u64 {
        self.core.owed_bytes()
    }

    fn service(&self) -> Option<&WorkerService> {
        if let Role::Primary(_, service) = &self.role { Some(service) } else { None }
    }
}

impl Core {
    fn is_disk_stalled(&self) -> bool {
        let limit = self.settings.failure_timeout * DISK_TIMEOUTS;
        let is_late = |since: Time, limit| self.now >= since.max(self.awake_since) + limit;
        let sync_limit = limit * self.log.syncing_bytes().div_ceil(SYNC_BYTES).max(1) as u32;
        self.log.syncing_since().is_some_and(|since| is_late(since, sync_limit))
            || self.state.fetching_since().is_some_and(|since| is_late(since, limit))
    }

    fn apply(&mut self) {
        if self.state.apply(&self.log, &self.config, self.share, &mut self.out) {
            self.wake_by(self.now);
        }
    }

    /// Discards the log and the rows, and starts a new log after `base`.
    fn start_after(&mut self, base: Position) {
        // Its latest entries belong in the old files.
        self.log.write(&mut self.out);
        if !self.set_aside_if_given_up() {
            self.out.push(match self.has_rows() && self.log.tip().0 > 0 {
                true => Output::Supersede(self.log.outline.tip),
                false => Output::SupersedeRemains,
            });
        }
        self.damaged_in = None;
        self.log.reset(base, &mut self.out);
        self.state.restart(&self.log, &mut self.out);
    }

    fn note_given_up(&mut self, given_up: Option<GivenUp>) {
        if given_up != self.given_up {
            (self.given_up, self.is_set_aside) = (given_up, false);
            // Damaged files are of no use where they are, and the first entry would take their place. Those that went on
            // after the loss have nothing that it gave up, and are kept only until they are replaced.
            let may_have_some = |epoch: &mut Epoch| given_up.is_some_and(|it| *epoch < it.before);
            if self.damaged_in.take_if(may_have_some).is_some() && self.log.tip().0 == 0 {
                self.out.push(Output::SetAside);
            }
        }
    }

    /// Keeps files that are about to go, if they may be the only ones with what an accepted loss went on without.
    /// Returns whether it did.
    fn set_aside_if_given_up(&mut self) -> bool {
        let is_due = !self.is_set_aside && self.given_up.is_some_and(|it| it.includes(self.log.outline.tip));
        if is_due {
            self.is_set_aside = true;
            self.out.push(Output::SetAside);
        }
        is_due
    }

    /// Has the files copied for an operator while the shard's catalog is at `revision`. Returns whether that is done.
    fn copy_aside(&mut self, revision: u64) -> bool {
        match self.copy_aside {
            Some(CopyAside::Kept { revision: kept }) if kept == revision => return true,
            Some(CopyAside::Asked) => {}
            Some(CopyAside::Failed { retry_at }) if self.now < retry_at => self.wake_by(retry_at),
            _ => {
                self.log.write(&mut self.out);
                self.out.push(Output::CopyAside(revision));
                self.copy_aside = Some(CopyAside::Asked);
            }
        }
        false
    }

    fn flush(&mut self) {
        self.log.flush(self.now, self.settings.durability, &mut self.out);
    }

    /// The most that one write may take. Rows leave memory for it before it is applied, if they have to.
    fn spare_bytes(&self) -> u64 {
        self.bytes_after_spilling((self.config.held_bytes as u64).max(self.share.rows_bytes / 2))
    }

    /// How much several writes may take together. With a small share, they also count on rows that can leave right after them.
    fn ready_bytes(&self) -> u64 {
        self.bytes_after_spilling(self.config.held_bytes as u64)
    }

    fn bytes_after_spilling(&self, most_bytes: u64) -> u64 {
        let left = |bytes: u64| self.share.rows_bytes.saturating_sub(bytes + self.owed_bytes());
        let after_spilling = left(self.least_memory_bytes()).min(most_bytes);
        left(self.state.memory_bytes()).max(after_spilling).saturating_add(GROWTH_MARGIN_BYTES)
    }

    /// Has `fetch` ask for cold rows that will soon be needed, unless many are on their way.
    fn fetch_early(&self, fetch: impl FnOnce(&Shard, &mut FetchWait) -> bool) {
        planted!(Bug::FetchesOnlyWhenDue, return);
        if let Some(shard) = self.state.shard() {
            fetch(shard, &mut FetchWait::yielding_beyond(self.share.fetching_bytes()));
        }
    }

    fn least_memory_bytes(&self) -> u64 {
        self.state.least_memory_bytes(&self.config)
    }

    /// A copy that does not fit is given up, so it owes nothing.
    fn owed_bytes(&self) -> u64 {
        let is_behind =
            self.state.held() == RowsHeld::Loading || self.state.applied() < Some(self.log.committed);
        let is_owed = self.has_rows() && is_behind && !self.state.is_archive();
        if is_owed { self.primary_memory_bytes.saturating_sub(self.least_memory_bytes()) } else { 0 }
    }

    /// Whether there is memory for what it owes.
    fn can_catch_up(&self) -> bool {
        self.owed_bytes() <= self.share.rows_bytes.saturating_sub(self.least_memory_bytes())
    }

    /// The bound on one of the queues, which would be `configured` with memory to spare.
    fn queue_limit(&self, configured: usize) -> usize {
        configured.min(self.share.queue_bytes / MemoryShare::QUEUES)
    }

    /// A new replica is loading too, until its first turn.
    fn has_rows_to_load(&self) -> bool {
        self.state.held() == RowsHeld::Loading && self.log.tip() > LogIndex(0)
    }

    fn has_rows(&self) -> bool {
        self.state.held() != RowsHeld::Missing
    }

    fn wake_by(&mut self, time: Time) {
        self.wake = self.wake.min(time);
    }

    fn next_serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }
}
