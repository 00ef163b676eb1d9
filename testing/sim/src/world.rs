//! The cluster, and the loop that runs it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use embank_placement::{ClusterMap, Member, Placement, RowsHeld, Standing};
use embank_replica::Replica;
use embank_rows::{ShardId, TableId};
use embank_wire::{Catalog, ClusterId, ServerId, TableInfo, Time};

use crate::env::{Counters, Env, Event, Input};
use crate::hosts::{Host, host_number};
use crate::plan::Plan;
use crate::retention::RetentionWatch;
use crate::rules::{Expiry, Generations, Resets};
use crate::server::Server;
use crate::worker::Worker;
use crate::{Fault, coordinator};

/// A simulated cluster with its workers. Running it panics if a promise is broken.
pub struct World {
    pub(crate) env: Env,
    /// What the store holds.
    pub(crate) map: Arc<ClusterMap>,
    pub(crate) servers: Vec<Server>,
    pub(crate) coordinators: Vec<Option<coordinator::Process>>,
    pub(crate) workers: Vec<Worker>,
    /// What waits for each paused process.
    pub(crate) paused: BTreeMap<Host, Vec<Input>>,
    /// A disk has lost data since the cluster was last whole.
    pub(crate) has_harmed_disk: bool,
    /// Every shard had three whole copies at that moment, so one more disk may.
    pub(crate) may_harm_second_disk: bool,
}

impl World {
    /// Starts a cluster. Its shards are placed as it runs.
    pub fn new(plan: Plan) -> Self {
        let map = Arc::new(first_map(&plan));
        let mut env = Env::new(plan.clone());
        env.trace(format_args!("{plan:?}"));
        let mut world = Self {
            workers: (0..plan.workers).map(|number| Worker::start(number, map.clone(), &mut env)).collect(),
            servers: (0..plan.servers()).map(Server::new).collect(),
            coordinators: (0..plan.coordinators).map(|_| None).collect(),
            paused: BTreeMap::new(),
            has_harmed_disk: false,
            may_harm_second_disk: false,
            map,
            env,
        };
        let servers = (0..plan.settings.initial_servers as usize).map(Host::Server);
        for host in servers.chain((0..plan.coordinators).map(Host::Coordinator)) {
            world.inject(Fault::Start(host));
        }
        world
    }

    /// Holds rows' ages to the time in service, and checks their removal. Call it before any time has passed.
    pub fn watch_retention(&mut self) {
        self.env.oracle.forgetful_tables.extend(self.map.catalog.tables.iter().map(|table| table.id));
        self.env.retention = Some(RetentionWatch::default());
    }

    /// Has the present trainers use only their first so many `rows` from now on.
    pub fn train_only(&mut self, rows: u64) {
        for trainer in self.workers.iter_mut().flat_map(|worker| &mut worker.trainers) {
            trainer.workload.rows = rows;
        }
    }

    /// Holds expiry to the hosts' updates, under the plan's `ttl`. Call it before any time has passed.
    /// In a run that `is_calm`, no host may fall silent.
    pub fn watch_expiry(&mut self, is_calm: bool) {
        self.env.rules.expiry = Some(Expiry::new(&self.env.plan, &self.map.catalog.tables, is_calm));
    }

    /// Checks whom each [`Fault::Load`] shuts out, and what it does to the rows. Call it before any time has passed.
    pub fn watch_loads(&mut self) {
        self.env.rules.generations = Some(Generations::default());
        self.env.rules.resets = Some(Resets::default());
    }

    /// Lets `span` pass.
    pub fn run_for(&mut self, span: Duration) {
        self.run_until(span, |_| false);
    }

    /// Runs until `holds`, or for `limit` at most. Returns whether it came to hold.
    pub fn run_until(&mut self, limit: Duration, mut holds: impl FnMut(&Self) -> bool) -> bool {
        let deadline = self.env.now + limit;
        while !holds(self) {
            match self.env.next_event(deadline) {
                Some(Event::Fault(fault)) => self.inject(fault),
                Some(Event::Input(host, input)) => self.deliver(host, input),
                None => return false,
            }
        }
        true
    }

    fn deliver(&mut self, host: Host, input: Input) {
        if let Some(waiting) = self.paused.get_mut(&host) {
            return waiting.push(input);
        }
        let env = &mut self.env;
        match host {
            Host::Server(number) => {
                self.servers[number].handle(input, env);
                self.servers[number].check_invariants();
            }
            Host::Worker(number) => self.workers[number].handle(input, env),
            Host::Coordinator(number) => {
                if let Some(process) = &mut self.coordinators[number] {
                    process.handle(input, env);
                }
            }
            Host::Etcd => coordinator::serve_store(&mut self.map, input, env),
        }
    }

    /// The map as it is stored.
    pub fn map(&self) -> &ClusterMap {
        &self.map
    }

    /// The true time.
    pub fn now(&self) -> Time {
        self.env.now
    }

    /// What has happened so far. A replica's counts are added when it ends.
    pub fn counters(&self) -> &Counters {
        &self.env.counters
    }

    /// The numbers of the hosts of a shard's newest primary, its backup, and its third holder and its learner if it has them.
    pub fn holders(&self, shard: u32) -> Vec<usize> {
        self.map.placement(ShardId(shard)).members().map(|member| host_number(member.server)).collect()
    }

    /// The id that the server on a host has now.
    pub fn id(&self, server: usize) -> ServerId {
        self.servers[server].id
    }

    /// A running server's replica of a shard.
    pub fn replica(&self, server: usize, shard: u32) -> Option<&Replica> {
        Some(&self.servers[server].process.as_ref()?.replicas.get(&ShardId(shard))?.replica)
    }

    /// The memory that a server's rows take.
    pub fn memory_bytes(&self, server: usize) -> u64 {
        self.servers[server].memory_bytes()
    }

    /// Whether a server's process is running.
    pub fn is_running(&self, server: usize) -> bool {
        self.servers[server].process.is_some()
    }

    /// Whether a coordinator finds that no server is known to hold all of a shard.
    pub fn is_lost(&self, shard: u32) -> bool {
        self.coordinators
            .iter()
            .flatten()
            .flat_map(|process| &process.core)
            .any(|core| core.is_lost(ShardId(shard)))
    }

    /// What the first coordinator does about the servers that it finds slow, by the numbers of their hosts.
    pub fn slow_servers(&self) -> Vec<(usize, Standing)> {
        let core = self.coordinators.iter().flatten().find_map(|process| process.core.as_ref());
        let standings = core.map(|core| core.slow_servers()).unwrap_or_default();
        standings.into_iter().map(|(server, standing)| (host_number(server), standing)).collect()
    }

    /// Whether every shard has an active epoch whose members run and have all the rows, in truth.
    pub fn is_fully_replicated(&self) -> bool {
        self.map.placements().all(|(shard, placement)| {
            let Some(pair) = placement.active.filter(|_| placement.fully_replicated) else { return false };
            pair.members().all(|member| {
                self.replica_of(member, shard).map(Replica::report).is_some_and(|report| {
                    report.rows_in_role(pair, member) == RowsHeld::Ready && report.tip.epoch == pair.epoch
                })
            })
        })
    }

    /// Lets disks lose data again if the cluster has become whole.
    pub(crate) fn forget_healed_harm(&mut self) {
        if self.is_fully_replicated() {
            self.has_harmed_disk &= self.has_hidden_damage();
        }
    }

    /// Whether the cluster is fully replicated, and every shard has a third holder.
    pub fn has_three_copies(&self) -> bool {
        self.is_fully_replicated() && self.map.shards.iter().all(Placement::has_third)
    }

    /// How many steps each worker has taken.
    pub fn steps(&self) -> Vec<u64> {
        self.workers.iter().map(|worker| worker.attempt.steps).collect()
    }

    /// The longest that any worker's call has waited since this was last asked.
    pub fn take_longest_wait(&mut self) -> Duration {
        self.workers
            .iter_mut()
            .map(|worker| std::mem::take(&mut worker.attempt.longest_wait))
            .max()
            .unwrap_or_default()
    }

    /// How many updates the workers have been told were refused, and how many are of unknown outcome.
    pub fn updates_lost(&self) -> (u64, u64) {
        let all = self.workers.iter().flat_map(Worker::lost);
        all.fold((0, 0), |sum, (_, lost)| (sum.0 + lost.refused, sum.1 + lost.unknown))
    }

    /// How many updates a worker's present cache has reported as overtaken by an expiry.
    pub fn updates_overtaken(&self, worker: usize) -> u64 {
        self.workers[worker].attempt.stats().map(|(_, stats)| stats.updates_overtaken).sum()
    }

    /// How many updates a worker holds or has in flight.
    pub fn updates_pending(&self, worker: usize) -> u64 {
        self.workers[worker].attempt.stats().map(|(_, stats)| stats.updates_pending()).sum()
    }

    /// Tells the oracle that every copy of something was destroyed on purpose.
    pub fn expect_loss(&mut self) {
        self.env.oracle.expects_loss = true;
    }

    /// Every host.
    pub fn hosts(&self) -> impl Iterator<Item = Host> + use<> {
        let servers = (0..self.servers.len()).map(Host::Server);
        let coordinators = (0..self.coordinators.len()).map(Host::Coordinator);
        servers.chain(coordinators).chain((0..self.workers.len()).map(Host::Worker)).chain([Host::Etcd])
    }

    pub(crate) fn replica_of(&self, member: Member, shard: ShardId) -> Option<&Replica> {
        let process = self.servers[host_number(member.server)].process.as_ref()?;
        Some(&process.replicas.get(&shard).filter(|_| process.member == member)?.replica)
    }
}

/// A map with no servers, a table to count with, and others whose bits depend on the order of pushes.
fn first_map(plan: &Plan) -> ClusterMap {
    let tables = (1..).zip(plan.tables()).map(|(id, (name, spec))| TableInfo {
        id: TableId(id),
        name,
        spec,
        staleness: plan.staleness,
        revision: id.into(),
        loading: false,
        retention: plan.retention,
        is_imported: false,
        starts_with_short_leases: false,
        inherits: None,
        salt: None,
        closed_by: 0,
        cursor_id: None,
        branch_history: None,
        heartbeats: 0,
        imported_over: None,
        is_operators: None,
        num_embeddings: None,
        padding: None,
    });
    let tables = Vec::from_iter(tables);
    let (revision, last_table) = (tables.len() as u64, TableId(tables.len() as u32));
    let catalog = Catalog { revision, last_table, tables, ..Catalog::default() };
    ClusterMap { catalog, ..ClusterMap::new(ClusterId(plan.seed), plan.settings) }
}
