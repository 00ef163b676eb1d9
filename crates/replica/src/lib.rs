//! The replication of one shard, as one of its servers sees it. No sockets, disks or clocks.
//!
//! A driver feeds a [`Replica`] through its `handle_*` methods, calls [`Replica::advance`] after each
//! burst of them, and does what [`Replica::poll_output`] asks. What arrives in one burst shares one
//! write, one sync and one message to the backup.
//!
//! An entry is committed once both members of the active epoch have saved it, and only committed
//! entries are applied. `docs/replication.md` has the protocol and why it is safe.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod caller;
mod copy;
mod follow;
mod interface;
mod lag;
mod lead;
mod log;
mod message;
mod planted_bugs;
mod progress;
mod queue;
mod reads;
mod serve;
mod shape;
mod state;
mod writes;

use embank_placement::{ClusterMap, Member, Position, ReplicaReport, RowsHeld, Settings};
use embank_planted::planted;
use embank_shard::{LogEntry, Shard};
use embank_store::{Completion, Recovered};
use embank_wire::{Epoch, Refusal, Request, ServerId, Time};

use crate::caller::Caller;
use crate::follow::Follow;
use crate::interface::Outbox;
pub use crate::interface::{Config, ConnectionId, Output, Stats};
use crate::lead::Lead;
use crate::log::Log;
use crate::message::Message;
pub use crate::message::{PeerMessage, Room};
use crate::serve::Service;
use crate::state::State;

/// How many failure timeouts a sync may take before the disk counts as stalled.
const DISK_PATIENCE: u32 = 8;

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
    Follow(Follow),
    Lead(Box<Lead>, Box<Service>),
}

/// What a replica has in every role.
struct Core {
    me: Member,
    config: Config,
    settings: Settings,
    room: Room,
    log: Log,
    state: State,
    out: Outbox,
    /// The epoch of the last lease that we granted, and when that ends.
    grant: Option<(Epoch, Time)>,
    /// How many reads have arrived.
    reads: u64,
    /// Numbers sessions and copies.
    serial: u64,
    now: Time,
    wake: Time,
}

impl Replica {
    /// A replica whose disk was just opened. It loads its rows by itself, through disk commands.
    pub fn new(
        shard: embank_shard::ShardConfig,
        me: Member,
        config: Config,
        found: Recovered,
        now: Time,
    ) -> Self {
        let mut out = Outbox { shard: shard.shard, outputs: Default::default(), stats: Stats::default() };
        let (log, state) = (Log::new(&found), State::new(shard, &found, &mut out));
        let (settings, room) = (Settings::new(0, 0), Room::AMPLE);
        let core = Core {
            me,
            config,
            settings,
            room,
            log,
            state,
            out,
            grant: None,
            reads: 0,
            serial: 0,
            now,
            wake: now,
        };
        Self { core, role: Role::Idle, epoch: Epoch::default() }
    }

    /// Takes up the role that `map` gives. Pass only maps that [`embank_placement::Reporter`] accepts.
    pub fn handle_map(&mut self, now: Time, map: &ClusterMap) {
        let core = &mut self.core;
        (core.now, core.settings) = (now, map.settings);
        let Some(placement) = map.shards.get(core.out.shard.0 as usize) else { return };
        let Some(pair) = placement.newest() else { return };
        if pair.epoch < self.epoch.max(core.log.shape.tip.epoch) {
            return;
        }
        self.epoch = pair.epoch;

        let (leads, is_backup) = (pair.primary == core.me, pair.backup == Some(core.me));
        let follows = is_backup || placement.learner.is_some_and(|learner| learner.member == core.me);
        let mut service = None;
        match std::mem::replace(&mut self.role, Role::Idle) {
            Role::Lead(lead, kept) if lead.epoch == pair.epoch => self.role = Role::Lead(lead, kept),
            Role::Follow(follow) if follow.epoch == pair.epoch => self.role = Role::Follow(follow),
            Role::Lead(lead, kept) => {
                lead.resign(core);
                service = Some(kept);
            }
            Role::Follow(_) => core.state.forget_primary(&mut core.out),
            Role::Idle => {}
        }
        if leads && matches!(self.role, Role::Idle) {
            if placement.from_scratch {
                core.start_after(Position::default());
            }
            let service = service.take().unwrap_or_else(|| Box::new(Service::new(map)));
            self.role = Role::Lead(Box::new(Lead::new(pair, map.is_spread(pair), core)), service);
        }
        if let Some(service) = service {
            service.resign(&mut core.out);
        }
        match &mut self.role {
            Role::Lead(lead, service) => {
                lead.obey(placement.forming.is_none(), placement.learner, core);
                service.obey(map);
            }
            Role::Idle if follows => {
                self.role = Role::Follow(Follow::new(pair.epoch, pair.primary.server, is_backup))
            }
            Role::Idle | Role::Follow(_) => {}
        }
        if placement.settled && !map.names(core.out.shard, core.me.server) {
            core.out.push(Output::Retire);
        }
    }

    /// Takes a worker's request. Nothing is read before the next [`Self::advance`].
    pub fn handle_request(&mut self, now: Time, from: ConnectionId, request: Request) {
        self.core.now = now;
        match &mut self.role {
            Role::Lead(_, service) => service.take_request(from, request, &mut self.core),
            _ => self.core.out.push(Output::Reply(from, request.refuse(Refusal::NotPrimary))),
        }
    }

    /// Logs an operator's entry, and answers with [`Output::Submitted`]. An [`LogEntry::Epoch`] changes
    /// nothing, but its commit proves that the rows hold all that was acknowledged before this call.
    pub fn submit(&mut self, now: Time, ticket: u64, entry: LogEntry) {
        self.core.now = now;
        match &mut self.role {
            Role::Lead(_, service) => service.take_write(Caller::Operator { ticket }, entry, &mut self.core),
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
            (_, Message::Release) => core.grant = core.grant.filter(|&(granted, _)| granted != epoch),
            (Role::Lead(lead, _), message) if lead.epoch == epoch => lead.handle(from, message, core),
            (Role::Follow(follow), message) if (follow.epoch, follow.primary) == (epoch, from) => {
                follow.handle(message, core);
            }
            _ => {}
        }
    }

    /// Takes the disk's answer to a command.
    pub fn handle_disk(&mut self, now: Time, completion: Completion) {
        let core = &mut self.core;
        core.now = now;
        match completion {
            Completion::Synced { ticket } => core.log.handle_synced(ticket),
            Completion::Records { from, records } => {
                core.state.cursor.handle_records(from, &records);
                if let Role::Lead(lead, _) = &mut self.role {
                    lead.followers().for_each(|progress| progress.cursor.handle_records(from, &records));
                }
            }
            segment => core.state.handle_segment(now, segment, &core.log, &mut core.out),
        }
    }

    /// Says whether the server has room for more.
    pub fn set_room(&mut self, room: Room) {
        self.core.room = room;
    }

    /// Does all that the inputs so far allow. Call it after each burst of them, and at
    /// [`Self::next_wake`]. The lease is checked against `now`, so read the clock after the inputs.
    pub fn advance(&mut self, now: Time) {
        let core = &mut self.core;
        (core.now, core.wake) = (now, now + core.settings.heartbeat());
        let mut unneeded = core.log.tip();
        match &mut self.role {
            Role::Idle => core.apply(),
            Role::Follow(follow) => {
                core.flush();
                if follow.yields_to_disk(core) {
                    core.wake_by(now)
                } else {
                    core.apply()
                }
                follow.advance(core);
            }
            Role::Lead(lead, service) => {
                lead.commit(core);
                core.apply();
                service.advance(lead, core);
                lead.replicate(service.reads_waiting(), core);
                let saved = core.log.saved;
                core.flush();
                if core.log.saved > saved {
                    core.wake_by(now);
                }
                unneeded = lead.sent_to_all(core);
            }
        }
        if let Some(at) = core.state.save(now, &mut core.log, &core.config, core.room, &mut core.out) {
            core.wake_by(at);
        }
        core.log.trim(unneeded.min(core.state.segment()), &mut core.out);
        let applied = core.state.shard().map_or(unneeded, Shard::applied);
        core.log.evict(unneeded.min(applied), core.config.recent_bytes);
    }

    /// The next thing for the driver to do.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.core.out.outputs.pop_front()
    }

    /// When to call [`Self::advance`] if nothing arrives.
    pub fn next_wake(&self) -> Time {
        self.core.wake
    }

    /// What to tell the coordinators.
    pub fn report(&self) -> ReplicaReport {
        let Core { log, state, now, settings, .. } = &self.core;
        let verdicts =
            if let Role::Lead(lead, _) = &self.role { Some(lead.verdicts(&self.core)) } else { None };
        ReplicaReport {
            shard: self.core.out.shard,
            epoch: self.epoch,
            base: log.shape.base,
            tip: log.shape.tip,
            committed: log.position(log.committed),
            rows: state.held(),
            disk_stalled: log
                .syncing_since()
                .is_some_and(|at| *now >= at + settings.failure_timeout * DISK_PATIENCE),
            backup: verdicts.map(|verdicts| verdicts.0),
            learner: verdicts.and_then(|verdicts| verdicts.1),
        }
    }

    /// For metrics.
    pub fn stats(&self) -> Stats {
        let log = &self.core.log;
        Stats {
            bytes_logged: log.appended_bytes,
            held_bytes: if let Role::Lead(_, service) = &self.role { service.held_bytes() as u64 } else { 0 },
            unapplied_entries: log.tip().0 - self.shard().map_or(log.base(), Shard::applied).0,
            ..self.core.out.stats
        }
    }

    /// Whether it is the primary, has its lease, and holds all that was acknowledged.
    pub fn is_serving(&self) -> bool {
        matches!(&self.role, Role::Lead(lead, _) if lead.is_open(&self.core) && lead.has_lease(&self.core))
    }

    /// The applied state, if the rows are in memory.
    pub fn shard(&self) -> Option<&Shard> {
        self.core.state.shard()
    }

    /// The applied state, for a checkpoint's scan. Only the replica may apply entries to it.
    pub fn shard_mut(&mut self) -> Option<&mut Shard> {
        self.core.state.shard_mut()
    }

    /// The memory that the rows take, those still arriving included.
    pub fn memory_bytes(&self) -> u64 {
        self.core.state.memory_bytes()
    }
}

impl Core {
    fn apply(&mut self) {
        if self.state.apply(&self.log, &self.config, &mut self.out) {
            self.wake_by(self.now);
        }
    }

    /// Discards the log and the rows, and starts a new log after `base`.
    fn start_after(&mut self, base: Position) {
        self.log.reset(base, &mut self.out);
        self.state.restart(&self.log, &mut self.out);
    }

    fn flush(&mut self) {
        self.log.flush(self.now, self.settings.durability, &mut self.out);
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
