//! A server: replicas, their disks and a reporter, driven as the real one drives them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use embank_placement::{
    ClusterMap, CommitMark, Contact, Incarnation, Member, Relation, ReplicaReport, Reporter, RowsHeld, Space,
};
use embank_replica::{ConnectionId, Headroom, Output, Replica};
use embank_rows::{ShardId, mix};
use embank_store::{Command, Disk, DiskConfig, Fs, SimFs};
use embank_wire::status::RebuildPhase;
use embank_wire::{LogIndex, Refusal, Reply, ReplyBody, Request, ServerId, Time};
use rand::Rng;

use crate::env::{Clock, Env, Event, Input, Message};
use crate::fault::Stop;
use crate::former_copy::FormerCopy;
use crate::frames::Gatherers;
use crate::hosts::{Host, host_number, host_of, worker_of};
use crate::oracle::Oracle;
use crate::rules::Epochs;
use crate::tier::{self, ReadFaults, TieredReplica};
use crate::watched::Watched;
use crate::{loader, removals, rival, roll_backs, rules, salvage};

/// A disk this large has room for the log, and none for an extent.
const RESERVE_BYTES: u64 = 1 << 30;
pub(crate) const DISK: DiskConfig = DiskConfig { log_file_bytes: 1024, reserve_bytes: RESERVE_BYTES };
/// Saving a map takes up to this long, which is often longer than the logs take to sync.
const MAP_SAVE_MS: u64 = 40;
const STARTING_INTERVAL: Duration = Duration::from_millis(100);
/// How long a server that is asked to stop waits for its shards to be taken.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) type Folders = BTreeMap<ShardId, SimFs>;

pub(crate) struct Server {
    pub id: ServerId,
    pub process: Option<Process>,
    /// The disk, while no process has it open.
    pub folders: Folders,
    pub former_copies: BTreeMap<ShardId, FormerCopy>,
    /// An earlier state of the disk.
    pub old_copy: Folders,
    /// The map on the disk, and the one that goes with `old_copy`.
    pub saved_map: Option<Arc<ClusterMap>>,
    pub old_saved_map: Option<Arc<ClusterMap>>,
    /// The same for its marks of other servers' shards.
    pub saved_marks: Vec<CommitMark>,
    pub old_saved_marks: Vec<CommitMark>,
    /// Whether something other than its rows has filled its memory or its disk.
    pub headroom: Headroom,
    pub memory_budget_bytes: u64,
    pub disk_delay: Duration,
    pub reads: ReadFaults,
    /// The files in which a bit was flipped while it ran.
    pub rotten: Vec<(ShardId, String)>,
    stopped_cleanly: bool,
}

pub(crate) struct Process {
    pub member: Member,
    pub replicas: BTreeMap<ShardId, Hosted>,
    /// Its replicas do not run. Only the reporter does.
    is_hung: bool,
    /// Until then it is reading its disk, and only says so.
    opens_at: Time,
    clock: Clock,
    reporter: Reporter,
    map: Option<Arc<ClusterMap>>,
    leave_by: Option<Time>,
    ended_connections: BTreeSet<ConnectionId>,
    gatherers: Gatherers,
}

pub(crate) struct Hosted {
    pub replica: Watched<Replica>,
    pub disk: Disk<SimFs>,
    queue: Vec<Command>,
    former: Option<FormerCopy>,
    /// As it was when it last ran.
    report: ReplicaReport,
    /// Whether it has had input since it last advanced.
    is_ready: bool,
    /// What the oracle has seen of it.
    checked: LogIndex,
    /// What was committed when its log was last of no use to an absent server.
    unclaimed: LogIndex,
    backup_lacked_rows: bool,
    files_damaged: u64,
    epochs: Epochs,
    tier: Option<TieredReplica>,
}

impl Server {
    pub fn new(number: usize) -> Self {
        Self {
            id: ServerId(number as u32),
            process: None,
            folders: Folders::new(),
            former_copies: BTreeMap::new(),
            old_copy: Folders::new(),
            saved_map: None,
            old_saved_map: None,
            saved_marks: Vec::new(),
            old_saved_marks: Vec::new(),
            headroom: Headroom::AMPLE,
            memory_budget_bytes: u64::MAX,
            disk_delay: Duration::ZERO,
            reads: ReadFaults::default(),
            rotten: Vec::new(),
            stopped_cleanly: false,
        }
    }

    pub fn start(&mut self, delay: Duration, env: &mut Env) {
        if self.process.is_some() {
            return;
        }
        let member = Member { server: self.id, incarnation: Incarnation(env.rng.random()) };
        let machine = host_number(self.id) / env.plan.servers_per_machine;
        let contact = Contact {
            address: host_number(self.id).to_string(),
            machine: machine.to_string(),
            ..Contact::default()
        };
        let mut reporter =
            Reporter::new(member, contact, std::mem::take(&mut self.stopped_cleanly), self.saved_map.clone());
        reporter.handle_marks(&self.saved_marks);
        let clock = Clock::new(env);
        let mut process = Process {
            member,
            replicas: BTreeMap::new(),
            is_hung: false,
            opens_at: env.now + delay,
            clock,
            reporter,
            map: None,
            leave_by: None,
            ended_connections: BTreeSet::new(),
            gatherers: Gatherers::default(),
        };
        for (shard, fs) in std::mem::take(&mut self.folders) {
            process.open(shard, fs, self.former_copies.remove(&shard), env);
            if let Some(saved) = &self.saved_map {
                process.mark_ready(shard).expect("it was just opened").resume_role(saved);
            }
        }
        self.process = Some(process);
        env.wake(host_of(self.id), Duration::ZERO);
    }

    pub fn stop(&mut self, how: Stop, env: &mut Env) {
        if let Some(process) = self.process.take() {
            self.stopped_cleanly = how == Stop::Clean && process.reporter.can_stop_cleanly();
            for (shard, mut hosted) in process.replicas {
                hosted.add_counters(env);
                if how == Stop::Clean {
                    hosted.replica.advance(process.clock.read(env), &mut |_, _| true);
                    for output in hosted.take_outputs(shard, env) {
                        if let Output::Disk(command) = output {
                            hosted.queue.push(command);
                        }
                    }
                    hosted.check(shard, env);
                    hosted.queue.push(Command::Sync { ticket: 0 });
                } else {
                    // The process dies somewhere in the middle of what its disk was doing.
                    hosted.disk.fs_mut().fail_after(env.rng.random_range(0..6));
                }
                self.stopped_cleanly &= hosted.disk.run_batch(hosted.queue).is_ok();
                let mut fs = hosted.disk.into_fs();
                fs.fail_after(u64::MAX);
                self.folders.insert(shard, fs);
                self.former_copies.extend(hosted.former.map(|former| (shard, former)));
            }
        }
        if how == Stop::PowerCut {
            self.folders.values_mut().for_each(|fs| fs.crash(env.rng.random()));
        }
    }

    pub fn leave(&mut self, env: &mut Env) {
        if let Some(process) = &mut self.process {
            process.reporter.leave();
            process.leave_by.get_or_insert(env.now + HANDOVER_TIMEOUT);
            env.wake(host_of(self.id), Duration::ZERO);
        }
    }

    pub fn set_hung(&mut self, is_hung: bool, env: &mut Env) {
        let free = self.free_space();
        if let Some(process) = self.process.as_mut().filter(|process| process.is_hung != is_hung) {
            process.is_hung = is_hung;
            process.obey_map(process.clock.read(env), free, self.disk_delay, env);
        }
    }

    pub fn check_invariants(&mut self) {
        let replicas = self.process.iter_mut().flat_map(|process| process.replicas.values_mut());
        replicas.filter_map(|hosted| hosted.replica.take_if_touched()).for_each(Replica::check_invariants);
    }

    pub fn rot(&mut self, prefix: &str, env: &mut Env) {
        env.oracle.expects_rot = true;
        for (&shard, hosted) in self.process.iter_mut().flat_map(|process| &mut process.replicas) {
            let fs = hosted.disk.fs_mut();
            for name in fs.list().into_iter().flatten().filter(|name| name.starts_with(prefix)) {
                let bits = 8 * fs.size(&name).expect("the file was just listed") as usize;
                fs.flip_bit(&name, env.rng.random_range(0..bits.max(1))).expect("the file was just listed");
                env.count("files damaged", 1);
                self.rotten.push((shard, name));
            }
        }
    }

    /// The disk as a backup tool would find it now.
    pub fn copy_disk(&mut self) -> Folders {
        let open = self.process.iter_mut().flat_map(|process| &mut process.replicas);
        let mut copy = self.folders.clone();
        copy.extend(open.map(|(&shard, hosted)| (shard, hosted.disk.fs_mut().clone())));
        copy.values_mut().for_each(|fs| fs.fail_after(u64::MAX));
        copy
    }

    pub fn memory_bytes(&self) -> u64 {
        let replicas = self.process.iter().flat_map(|process| process.replicas.values());
        replicas.map(|hosted| hosted.replica.memory_bytes()).sum()
    }

    fn free_space(&self) -> Space {
        let memory_bytes = self.memory_budget_bytes.saturating_sub(self.memory_bytes());
        Space {
            memory_budget_bytes: self.memory_budget_bytes,
            memory_bytes: if self.headroom.memory { memory_bytes } else { 0 },
            disk_bytes: if self.headroom.disk { u64::MAX } else { 0 },
            max_replicas: None,
        }
    }

    pub fn handle(&mut self, input: Input, env: &mut Env) {
        let (host, free) = (host_of(self.id), self.free_space());
        let is_open = |process: &&mut Process| env.now >= process.opens_at || matches!(input, Input::Wake);
        let Some(process) = self.process.as_mut().filter(is_open) else {
            if let Input::Message(from, _) = input {
                env.lose(from, host);
            }
            return;
        };
        let now = process.clock.read(env);
        match input {
            Input::Message(from, Message::Map(map)) => {
                process.handle_map(now, from, map, self.disk_delay, env);
                process.obey_map(now, free, self.disk_delay, env);
            }
            Input::MapSaved(run, map) => {
                let is_newer = self.saved_map.as_ref().is_none_or(|saved| map.version() > saved.version());
                if run == process.member && is_newer {
                    process.reporter.handle_map_saved(&map);
                    self.saved_map = Some(map);
                    process.obey_map(now, free, self.disk_delay, env);
                }
            }
            Input::Message(_, Message::Marks(marks)) => {
                if process.reporter.handle_marks(&marks) && self.headroom.disk {
                    env.count("marks saved by witnesses", 1);
                    self.saved_marks = process.reporter.marks();
                }
            }
            Input::Message(from, message) => process.receive(now, from, message, env),
            Input::Hangup(connection) => {
                process.ended_connections.insert(connection);
                for hosted in process.replicas.values_mut() {
                    hosted.replica.handle_disconnect(now, connection);
                    hosted.is_ready = true;
                }
            }
            Input::Disk(shard) => {
                let Some(hosted) = process.replicas.get_mut(&shard) else { return };
                hosted.disk.fs_mut().set_capacity((!self.headroom.disk).then_some(RESERVE_BYTES));
                let Ok(completions) = hosted.disk.run_batch(std::mem::take(&mut hosted.queue)) else {
                    // After a failed sync, what was not on the disk may never get there.
                    env.count("disk errors", 1);
                    return self.stop(Stop::PowerCut, env);
                };
                completions.into_iter().for_each(|completion| hosted.replica.handle_disk(now, completion));
                hosted.is_ready = true;
            }
            Input::Fetch(shard, fetch, false) if !self.reads.delay.is_zero() => {
                env.count("reads held up", 1);
                let delay = env.up_to(self.reads.delay);
                return env.schedule(delay, Event::Input(host, Input::Fetch(shard, fetch, true)));
            }
            Input::Fetch(shard, fetch, _) => {
                let Some(hosted) = process.replicas.get_mut(&shard) else { return };
                tier::carry_out(fetch, &mut hosted.disk, self.reads, env);
                hosted.is_ready = true;
            }
            Input::Wake | Input::Disconnected(_) => {
                process.advance(now, free, self.disk_delay, env);
                let may_stop = || process.map.as_ref().is_some_and(|map| map.may_stop(self.id));
                if process.leave_by.is_some_and(|deadline| env.now >= deadline || may_stop()) {
                    env.trace(format_args!("{host:?} has left"));
                    self.stop(Stop::Clean, env);
                }
                return;
            }
        }
        // What else arrives meanwhile joins the burst.
        let delay = env.up_to(Duration::from_micros(300));
        env.wake(host, delay);
    }
}

impl Process {
    fn open(&mut self, shard: ShardId, fs: SimFs, former: Option<FormerCopy>, env: &mut Env) {
        let (as_left, (disk, found)) =
            (fs.clone(), Disk::open(fs, DISK).expect("a disk that works can be opened"));
        env.count("damaged logs found", found.damage.is_some().into());
        env.trace(format_args!("server {} opens shard {shard}: {found:?}", self.member.server));
        let mut settings = embank_shard::ShardConfig::new(shard, env.plan.settings.shards, env.rng.random());
        settings.tombstones = env.plan.tombstones;
        settings.checksums = env.plan.checksums;
        if let Some(tier) = env.plan.tier {
            (settings.hash_bits, settings.is_inspected) = (tier.hash_bits, true);
        }
        salvage::compare_with_restart(as_left, settings, self.member, env);
        let epochs = Epochs::new(&found);
        let mut replica =
            Replica::new(settings, self.member, env.plan.replica.clone(), found, self.clock.read(env));
        replica.note_former(former.as_ref().and_then(|former| former.rows.tip));
        self.replicas.insert(
            shard,
            Hosted {
                report: replica.report(),
                replica: Watched::new(replica),
                disk,
                queue: Vec::new(),
                former,
                is_ready: true,
                checked: LogIndex(0),
                unclaimed: LogIndex(0),
                backup_lacked_rows: false,
                files_damaged: 0,
                epochs,
                tier: TieredReplica::new(env),
            },
        );
    }

    fn receive(&mut self, now: Time, from: Host, message: Message, env: &mut Env) {
        match (from, message) {
            (_, Message::Requests(via, requests)) => {
                let host = host_of(self.member.server);
                // The request was delayed, so the end of its connection is noticed after it.
                if self.ended_connections.contains(&via) {
                    let delay = env.up_to(env.plan.latency);
                    env.schedule(delay, Event::Input(host, Input::Hangup(via)));
                }
                self.gatherers.note_frame(now, via, &requests);
                requests.into_iter().for_each(|request| self.handle_request(now, via, request, env));
            }
            (_, Message::Peer { from, to, message }) if to == self.member.server => {
                if let Some(replica) = self.mark_ready(message.shard) {
                    replica.handle_peer(now, from, message);
                }
            }
            (_, Message::Ping(_)) => env.send(host_of(self.member.server), from, Message::Pong(self.member)),
            (_, Message::Pong(member)) => self.reporter.handle_pong(now, member),
            (_, Message::HeartbeatAck(heartbeat_ack)) => {
                self.reporter.handle_heartbeat_ack(now, heartbeat_ack)
            }
            _ => {}
        }
    }

    fn handle_request(&mut self, now: Time, via: ConnectionId, request: Request, env: &mut Env) {
        let Some(hosted) = self.replicas.get_mut(&request.shard) else {
            let reply = request.refuse(Refusal::NotPrimary);
            return self.post(via, reply, env);
        };
        if let Some(expiry) = env.rules.expiry.as_mut().filter(|_| hosted.replica.is_serving()) {
            expiry.receive(hosted.replica.report().tip.index, via, &request);
        }
        hosted.replica.handle_request(now, via, request);
        // Otherwise it says when it wants to run.
        hosted.is_ready |= hosted.replica.has_output();
    }

    /// A worker that is sent elsewhere is told the routes too.
    fn post(&mut self, via: ConnectionId, reply: Reply, env: &mut Env) {
        if let Some(map) = self.map.as_ref().filter(|_| reply.is_not_primary()) {
            env.send(host_of(self.member.server), worker_of(via), Message::Map(map.clone()));
        }
        self.gatherers.post(via, reply);
    }

    fn handle_map(
        &mut self,
        now: Time,
        from: Host,
        map: Arc<ClusterMap>,
        disk_delay: Duration,
        env: &mut Env,
    ) {
        let host = host_of(self.member.server);
        if let Some(ours) =
            self.reporter.newest_map().filter(|ours| ours.relation_to(&map) == Relation::Newer)
            && !matches!(from, Host::Server(_))
        {
            env.send(host, from, Message::Map(ours.clone()));
        }
        if map.cluster == env.cluster() {
            self.reporter.handle_map(now, map);
        }
        if let Some(map) = self.reporter.poll_map_to_save() {
            let delay = disk_delay
                + Duration::from_millis(mix(map.revision ^ self.member.incarnation.0) % MAP_SAVE_MS);
            env.schedule(delay, Event::Input(host, Input::MapSaved(self.member, map)));
        }
    }

    fn obey_map(&mut self, now: Time, free: Space, disk_delay: Duration, env: &mut Env) {
        if !self.is_hung
            && let Some(map) = self.reporter.poll_map_to_obey()
        {
            for (shard, _) in map.placements() {
                if map.names(shard, self.member.server) && !self.replicas.contains_key(&shard) {
                    self.open(shard, SimFs::default(), None, env);
                }
                if let Some(replica) = self.mark_ready(shard) {
                    replica.handle_map(now, &map);
                }
            }
            self.map = Some(map);
        }
        // A replica that retires must be gone before the next map names its shard again.
        self.advance(now, free, disk_delay, env);
    }

    fn go_back(&mut self, now: Time, FormerCopy { rows, files }: FormerCopy, env: &mut Env) {
        env.count("former rows taken back", 1);
        self.open(rows.shard, files, None, env);
        let map = self.map.clone().expect("only a map gives a reason to");
        self.mark_ready(rows.shard).expect("it was just opened").handle_map(now, &map);
    }

    fn mark_ready(&mut self, shard: ShardId) -> Option<&mut Replica> {
        let hosted = self.replicas.get_mut(&shard)?;
        hosted.is_ready = true;
        Some(&mut hosted.replica)
    }

    fn advance(&mut self, now: Time, free: Space, disk_delay: Duration, env: &mut Env) {
        let host = host_of(self.member.server);
        if env.now < self.opens_at {
            for to in (0..env.plan.coordinators).map(Host::Coordinator) {
                let shards = self.replicas.keys().copied().collect();
                env.send(host, to, Message::Starting(self.member, shards, self.reporter.marks()));
            }
            return env.wake(host, STARTING_INTERVAL);
        }
        let (mut replies, mut going_back) = (Vec::new(), Vec::new());
        self.replicas.retain(|&shard, hosted| {
            if self.is_hung || !std::mem::take(&mut hosted.is_ready) && now < hosted.replica.next_wake() {
                return true;
            }
            hosted
                .replica
                .set_headroom(Headroom { memory: free.memory_bytes > 0, disk: free.disk_bytes > 0 });
            if let Some(removals) = &mut env.removals {
                let has_removed = removals.take_turn(env.now, now, shard, &mut hosted.replica);
                env.count("removals asked for", has_removed.into());
            }
            if let Some(rival) = &mut env.rival {
                rival.take_turn(env.now, now, shard, &mut hosted.replica);
            }
            if let Some(mut roll_backs) = env.roll_backs.take() {
                roll_backs.take_turn(now, shard, &mut hosted.replica, env);
                env.roll_backs = Some(roll_backs);
            }
            hosted.tier.iter_mut().for_each(|tier| tier.take_turn(&mut hosted.replica, env));
            loader::take_turn(now, shard, &mut hosted.replica, env);
            // Now and then a worker has not taken its earlier replies, so that its reads have to wait.
            let is_backed_up =
                |worker: u64| env.mishaps > 0.0 && mix((env.now.0 >> 22) ^ worker).is_multiple_of(32);
            hosted.replica.advance(now, &mut |ConnectionId(worker), _| !is_backed_up(worker));
            hosted.report = hosted.replica.report();
            let outputs = hosted.take_outputs(shard, env);
            if let Some(map) = &self.map {
                hosted.check_kept_log(self.member, map, &outputs, env);
            }
            hosted.check(shard, env);
            if let Some(map) = self.map.as_ref().filter(|_| hosted.replica.is_serving()) {
                check_machines(map, shard);
            }
            hosted.review_former(self.member.server, self.map.as_deref(), free, env);
            if outputs.iter().any(|output| matches!(output, Output::GoBack)) {
                going_back.push(hosted.former.take().expect("lost: the chosen former rows were given up"));
            }
            hosted.act(outputs, self.member.server, shard, &mut replies, disk_delay, env)
        });
        going_back.into_iter().for_each(|former| self.go_back(now, former, env));
        replies.into_iter().for_each(|(via, reply)| self.post(via, reply, env));
        self.gatherers.send(host, now, env);
        let replicas: Vec<ReplicaReport> = self.replicas.values().map(|hosted| hosted.report).collect();
        self.reporter.set_free_space(free);
        if let Some(report) = self.reporter.poll_report(now, replicas) {
            for coordinator in 0..env.plan.coordinators {
                env.send(host, Host::Coordinator(coordinator), Message::Report(report.clone().into()));
            }
            for to in self.reporter.poll_peers_to_tell(now) {
                let map = self.reporter.newest_map().expect("only a map gives a reason to");
                env.count("maps passed to peers", 1);
                env.send(host, host_of(to), Message::Map(map.clone()));
            }
            for (to, marks) in self.reporter.poll_marks_to_send(now) {
                env.send(host, host_of(to), Message::Marks(marks));
            }
            let followers = self.reporter.followers().map(|follower| host_of(follower.server));
            for to in followers.chain((0..env.plan.coordinators).map(Host::Coordinator)) {
                // There are two pings for each heartbeat.
                (0..2).for_each(|_| env.send(host, to, Message::Ping(self.member)));
            }
        }
        let wakes = self.replicas.values().filter(|_| !self.is_hung).map(|hosted| hosted.replica.next_wake());
        let wakes = wakes.chain(self.gatherers.next_tick);
        env.wake(host, self.clock.until(wakes.fold(self.reporter.next_wake(), Time::min), env));
    }
}

fn check_machines(map: &ClusterMap, shard: ShardId) {
    let holders = map.placement(shard).active.into_iter().flat_map(|pair| pair.members());
    let mut machines = Vec::from_iter(holders.map(|member| &map.servers[&member.server].contact.machine));
    machines.sort();
    assert!(
        machines.is_sorted_by(|one, next| one < next),
        "shard {shard} serves with two copies on one machine"
    );
}

impl Hosted {
    fn take_outputs(&mut self, shard: ShardId, env: &mut Env) -> Vec<Output> {
        let outputs = Vec::from_iter(std::iter::from_fn(|| self.replica.poll_output()));
        for output in &outputs {
            if let Output::Disk(command) = output {
                env.rules.logs.note_write(shard, command, &mut self.epochs);
            }
        }
        outputs
    }

    /// While the backup has no rows, neither holder may trim what a former holder could need and read.
    fn check_kept_log(&mut self, me: Member, map: &ClusterMap, outputs: &[Output], env: &Env) {
        let ReplicaReport { shard, epoch, rows, rebuild, committed, .. } = self.report;
        let pair = map.placement(shard).newest().filter(|pair| pair.epoch == epoch && pair.third.is_none());
        let lacks_rows = match pair {
            Some(pair) if pair.primary == me => rebuild.is_some_and(|it| it.phase != RebuildPhase::Replaying),
            Some(pair) => pair.backup == Some(me) && rows == RowsHeld::Missing,
            None => false,
        };
        let damaged = self.replica.stats().files_damaged;
        let is_damaged = std::mem::replace(&mut self.files_damaged, damaged) < damaged;
        // It may have heard of a commit and of the next epoch in one turn.
        let lacked_rows = std::mem::replace(&mut self.backup_lacked_rows, lacks_rows);
        if !(lacks_rows && lacked_rows) || is_damaged || env.unclaimed_logs.contains(&(shard, epoch)) {
            self.unclaimed = committed.index;
        }
        for output in outputs {
            if let Output::Disk(Command::Trim { through }) = output {
                let is_due = *through <= self.unclaimed;
                assert!(is_due, "spent: server {} gives up shard {shard}'s log through {through}", me.server);
            }
        }
    }

    /// Does what the replica asks. Returns whether it is to be kept.
    fn act(
        &mut self,
        outputs: Vec<Output>,
        me: ServerId,
        shard: ShardId,
        replies: &mut Vec<(ConnectionId, Reply)>,
        disk_delay: Duration,
        env: &mut Env,
    ) -> bool {
        let host = host_of(me);
        for output in outputs {
            match output {
                Output::Reply(removals::CONNECTION, reply) => {
                    env.removals.iter_mut().for_each(|removals| removals.handle_reply(&reply))
                }
                Output::Reply(roll_backs::CONNECTION, reply) => {
                    env.roll_backs.iter_mut().for_each(|it| it.handle_reply(&reply))
                }
                Output::Reply(rival::CONNECTION, reply) => {
                    env.rival.iter_mut().for_each(|rival| rival.handle_reply(&reply))
                }
                Output::Reply(via, reply) if loader::is_ticket(via.0) => {
                    loader::handle_reply(via, reply, env)
                }
                Output::Reply(via, reply) => {
                    if let Some(state) = self.replica.shard() {
                        rules::check_reply(via, &reply, state, env);
                    }
                    let is_too_large = matches!(reply.body, ReplyBody::Closed { oversized: Some(_), .. });
                    env.count("parts refused as too large", is_too_large.into());
                    env.oracle.reply(env.now, via, &reply, self.replica.shard());
                    replies.push((via, reply));
                }
                Output::Peer(to, message) => {
                    env.count("fragments sent", message.is_fragment().into());
                    env.send(host, host_of(to), Message::Peer { from: me, to, message })
                }
                Output::Disk(command) => {
                    if let Command::Truncate { .. } | Command::Reset { .. } = command {
                        env.trace(format_args!("server {me}, shard {shard}: {command:?}"));
                        env.count("divergent tails cut", matches!(command, Command::Truncate { .. }).into());
                    }
                    if self.queue.is_empty() {
                        let delay = disk_delay + env.up_to(env.plan.disk_latency);
                        env.schedule(delay, Event::Input(host, Input::Disk(shard)));
                    }
                    self.queue.push(command);
                }
                Output::Fetch(fetch) => {
                    // Without a tier, only a proofreading reads rows.
                    let delay = env.up_to(env.plan.tier.map_or(env.plan.disk_latency, |it| it.latency));
                    env.schedule(delay, Event::Input(host, Input::Fetch(shard, fetch, false)));
                }
                Output::Submitted(ticket, outcome) if loader::is_ticket(ticket) => {
                    loader::handle_outcome(ticket, outcome, env)
                }
                Output::Submitted(ticket, outcome) if roll_backs::is_ticket(ticket) => {
                    let applied = outcome.ok().and(self.replica.shard()).map(|state| state.applied());
                    env.roll_backs.iter_mut().for_each(|it| it.handle_outcome(shard, ticket, applied))
                }
                Output::Submitted(place, outcome) => {
                    if let (Some(removals), Some(state), Ok(())) =
                        (&mut env.removals, self.replica.shard(), outcome)
                    {
                        removals.handle_deleted(place, state.applied());
                    }
                }
                Output::Supersede(tip) if env.plan.keeps_former_rows => {
                    self.former = Some(FormerCopy::new(shard, tip, self.disk.fs_mut().clone(), &self.queue));
                    self.replica.note_former(Some(tip));
                }
                // Nothing in a simulated cluster would read those files again.
                Output::SetAside | Output::Supersede(_) | Output::SupersedeRemains => {}
                Output::CopyAside(revision) => self.replica.note_copy_aside(revision, true),
                Output::GoBack => return false,
                Output::Retire => {
                    env.trace(format_args!("server {me} deletes shard {shard}"));
                    self.add_counters(env);
                    return false;
                }
            }
        }
        true
    }

    fn review_former(&mut self, me: ServerId, map: Option<&ClusterMap>, free: Space, env: &mut Env) {
        let may_make_room =
            self.former.is_some() && self.replica.ask_for_room_of_former(free.disk_bytes == 0);
        let is_due = |it: &mut FormerCopy| it.rows.are_due(me, Some(&self.report), map, may_make_room);
        if let Some(former) = self.former.take_if(is_due) {
            let is_kept = map.is_some_and(|map| former.rows.were_given_up(map));
            env.count(if is_kept { "former rows set aside" } else { "former rows deleted" }, 1);
            self.replica.note_former(None);
        }
    }

    /// Follows every turn of the replica, since each may count the time since the last.
    fn note_service(&self, shard: ShardId, env: &mut Env) {
        if let Some(state) = self.replica.shard().filter(|_| self.replica.is_serving()) {
            env.rules.generations.iter_mut().for_each(|it| it.note_service(env.now, shard, state, &env.plan));
            env.retention.iter_mut().for_each(|watch| watch.service.note(shard, env.now, &env.plan));
            env.rules.expiry.iter_mut().for_each(|expiry| expiry.service.note(shard, env.now, &env.plan));
        }
    }

    fn check(&mut self, shard: ShardId, env: &mut Env) {
        assert_eq!(self.replica.stats().digests_mismatched, 0, "diverged: a backup's digest differs");
        assert!(
            env.oracle.expects_rot
                || self.replica.stats().files_damaged + self.replica.stats().unreadable_rows == 0,
            "a sound file was condemned"
        );
        self.note_service(shard, env);
        let Some(state) = self.replica.shard().filter(|state| state.is_consistent()) else { return };
        let applied = state.applied();
        if std::mem::replace(&mut self.checked, applied) != applied {
            env.oracle.check_committed(shard, self.replica.report().committed);
            env.oracle.check_catalog(state.catalog());
            env.removals.iter_mut().for_each(|removals| removals.check(shard, state));
            rules::check_replica(shard, state, &self.epochs, env);
            if Oracle::is_digest_due(applied) {
                env.oracle.check_digest(shard, state.catalog().history, applied, state.digest());
            }
            if let Some(watch) = &mut env.retention {
                let checkpoints = watch.check(shard, &mut self.replica, &env.plan, &mut env.oracle, env.now);
                env.count("checkpoints of changes", checkpoints);
            }
        }
    }

    pub fn add_counters(&self, env: &mut Env) {
        let stats = self.replica.stats();
        env.count("pushes logged", stats.pushes);
        env.count("rounds logged", stats.rounds);
        env.count("rows of rounds set aside", stats.rows_set_aside);
        env.count("rows admitted", stats.retention.rows_admitted);
        env.count("updates not admitted", stats.retention.updates_not_admitted);
        env.count("rows expired", stats.retention.rows_expired);
        env.count("rows evicted by shards", stats.retention.rows_evicted);
        env.count("duplicate pushes", stats.duplicates);
        env.count("writes refused as full", stats.refused_full);
        env.count("writers expired", stats.writers_expired);
        env.count("bytes of rows copied", stats.bytes_copied);
        env.count("copies resumed", stats.copies_resumed);
        env.count("bytes of rows saved", stats.bytes_saved);
        env.count("rows fetched from disk", stats.rows_fetched);
        env.count("unreadable rows met", stats.unreadable_rows);
        env.count("damaged files found by scrubs", stats.files_damaged);
        env.count("bytes scrubbed", stats.bytes_scrubbed);
        env.count("damaged files found by a scrub", stats.files_damaged);
        env.count("digests compared by backups", stats.digests_compared);
    }
}
