//! A coordinator among servers that do at once whatever the map says. Faults are the simulator's job.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use embank_placement::{
    Change, ClusterMap, ClusterSettings, ColdStart, Contact, Coordinator, CoordinatorId, Culprit,
    FollowerStatus, FullDisk, Incarnation, MAX_MAP_BYTES, MapChange, MapPace, Member, Pair, Position,
    ReplicaReport, Report, Reporter, RowsHeld, ServerState, Space, Standing, Twin, Waits,
};
use embank_rows::{Init, Optimizer, ShardId, TableId, TableSpec};
use embank_wire::{
    Catalog, ClusterId, Epoch, LogIndex, Retention, ServerId, Staleness, TableInfo, ThirdRole, Time, frame,
};
use rustix::time::{ClockId, clock_gettime};

const SHARD_BYTES: u64 = 1000;
const INIT: Change = Change::Init { cluster: ClusterId(1), third_holder: None };

type Adjustment = Box<dyn Fn(u32, &mut ReplicaReport)>;

struct Cluster {
    coordinator: Coordinator,
    /// The running servers, with their machines.
    servers: BTreeMap<u32, u32>,
    now: Time,
    learners: usize,
    /// The servers whose syncs are always late.
    slow: BTreeSet<u32>,
    /// All waits so far for each server's disk.
    waits: BTreeMap<u32, Waits>,
    /// How long each of a tick's two waits for a follower takes, in microseconds, if not as long as its disk.
    link_us: BTreeMap<u32, u64>,
    link_waits: BTreeMap<u32, Waits>,
    /// Those whose logs have waited for the disk for too long.
    stalled: BTreeSet<u32>,
    /// What is free on the disks that are not ample.
    disk_bytes: BTreeMap<u32, u64>,
    max_replicas: BTreeMap<u32, u32>,
    out_of_memory: BTreeSet<u32>,
    /// The memory budgets that are not ample.
    budgets: BTreeMap<u32, u64>,
    /// The replicas that a server has yet to close, though the map has no more use for them.
    closing: BTreeMap<u32, Vec<ReplicaReport>>,
    /// Those that the coordinator cannot dial.
    unreachable: BTreeSet<u32>,
    is_store_down: bool,
    /// Changes every report of a replica, given its server.
    adjust: Adjustment,
}

fn member(server: u32) -> Member {
    Member { server: ServerId(server), incarnation: Incarnation(1) }
}

fn assert_told_by_its_change(old: &ClusterMap, new: &ClusterMap) {
    let change = MapChange::between(old, new).unwrap();
    assert!(change.apply_to(old).as_ref() == Some(new) && change.apply_to(new).is_none());
}

impl Cluster {
    fn new(shards: u32, servers: u32, per_machine: u32) -> Self {
        let mut cluster = Self::blank(shards, servers, per_machine);
        cluster.tick();
        assert_eq!(cluster.change(INIT), Ok(true));
        (1..50).for_each(|_| cluster.tick());
        cluster
    }

    fn blank(shards: u32, servers: u32, per_machine: u32) -> Self {
        let map = Arc::new(ClusterMap::new(ClusterId(1), ClusterSettings::new(shards, servers)));
        let servers = (0..servers).map(|server| (server, server / per_machine)).collect();
        Self {
            coordinator: Coordinator::new(CoordinatorId(1), Incarnation(1), map, Time(0)),
            servers,
            now: Time(0),
            learners: 0,
            slow: BTreeSet::new(),
            waits: BTreeMap::new(),
            link_us: BTreeMap::new(),
            link_waits: BTreeMap::new(),
            stalled: BTreeSet::new(),
            disk_bytes: BTreeMap::new(),
            max_replicas: BTreeMap::new(),
            budgets: BTreeMap::new(),
            out_of_memory: BTreeSet::new(),
            closing: BTreeMap::new(),
            unreachable: BTreeSet::new(),
            is_store_down: false,
            adjust: Box::new(|_, _| {}),
        }
    }

    fn map(&self) -> &ClusterMap {
        self.coordinator.map()
    }

    fn run(&mut self, seconds: u32) {
        (0..seconds * 10).for_each(|_| self.tick());
    }

    fn tick(&mut self) {
        self.now = self.now + Duration::from_millis(100);
        for server in self.servers.keys() {
            let waits = self.waits.entry(*server).or_default();
            *waits = match (self.slow.contains(server), waits.open_us + 100_000) {
                (true, open_us @ ..1_000_000) => Waits { open_us, ..*waits },
                (true, us) => Waits { count: waits.count + 1, total_us: waits.total_us + us, open_us: 0 },
                (false, _) => Waits {
                    count: waits.count + 1,
                    total_us: waits.total_us + waits.open_us + 1000,
                    open_us: 0,
                },
            };
        }
        for (&server, us) in &self.link_us {
            let waits = self.link_waits.entry(server).or_default();
            (waits.count, waits.total_us) = (waits.count + 2, waits.total_us + 2 * us);
        }
        let reports: Vec<Report> = self.servers.keys().map(|&server| self.report(server)).collect();
        reports.into_iter().for_each(|report| self.coordinator.handle_report(self.now, report));
        for server in self.servers.keys() {
            self.coordinator.handle_dialled(member(*server), !self.unreachable.contains(server));
        }
        if let Some(next) = self.coordinator.decide(self.now).filter(|_| !self.is_store_down) {
            assert_told_by_its_change(self.map(), &next);
            self.coordinator.check_copies_kept(&next);
            let pairs = next.shards.iter().zip(&self.map().shards);
            self.learners +=
                pairs.filter(|(new, old)| new.learner.is_some() && old.learner.is_none()).count();
            self.coordinator.handle_stored(self.now, Arc::new(next));
        }
    }

    fn report(&self, server: u32) -> Report {
        let held = self.map().placements().filter(|(shard, _)| self.map().names(*shard, ServerId(server)));
        let replicas = held.map(|(shard, placement)| {
            let (epoch, leads) = (placement.epoch(), self.map().primary(shard) == Some(ServerId(server)));
            let tip = Position { epoch, index: LogIndex(epoch.0) };
            let waits_for = |it: Option<Member>| {
                it.and_then(|it| self.waits.get(&it.server.0).copied()).unwrap_or_default()
            };
            let over_link = |it: Option<Member>| {
                it.and_then(|it| self.link_waits.get(&it.server.0).copied()).unwrap_or(waits_for(it))
            };
            let third = placement.newest().and_then(|pair| pair.third).filter(|_| leads).map(|it| it.member);
            let is_archive = placement.is_archive(member(server));
            let has_rows = placement.log_only_backup() != Some(member(server));
            ReplicaReport {
                rows_bytes: 0,
                has_unreadable_rows: false,
                is_former_in_the_way: false,
                is_load_due: false,
                interrupted_copy: None,
                is_unread: false,
                next_base_bytes: 0,
                third: third.map(|_| FollowerStatus::CaughtUp),
                third_waits: over_link(third),
                is_archive,
                shard,
                epoch,
                base: Position::default(),
                tip,
                committed: Position::default(),
                rows: match (has_rows, is_archive) {
                    (false, _) => RowsHeld::Missing,
                    (true, true) => RowsHeld::Loading,
                    (true, false) => RowsHeld::Ready,
                },
                memory_bytes: if has_rows && !is_archive { SHARD_BYTES } else { 0 },
                former: None,
                notices: Default::default(),
                disk_stalled: self.stalled.contains(&server),
                rebuild: None,
                ran_at: self.now,
                catalog: self.map().catalog.revision,
                sync_wait: Duration::from_secs(self.slow.contains(&server).into()),
                disk_waits: waits_for(Some(member(server))),
                backup_waits: over_link(placement.newest().and_then(|pair| pair.backup).filter(|_| leads)),
                learner_waits: over_link(placement.learner.map(|it| it.member).filter(|_| leads)),
                backup: leads.then_some(FollowerStatus::CaughtUp),
                learner: placement.learner.filter(|_| leads).map(|it| {
                    (it.member, if it.is_awaited { FollowerStatus::Level } else { FollowerStatus::CaughtUp })
                }),
            }
        });
        let replicas = replicas.map(|mut replica| {
            (self.adjust)(server, &mut replica);
            replica
        });
        let disk_bytes = self.disk_bytes.get(&server).copied().unwrap_or(u64::MAX);
        Report {
            member: member(server),
            sequence: self.now.0,
            contact: Contact {
                address: server.to_string(),
                machine: self.servers[&server].to_string(),
                ..Contact::default()
            },
            revision: self.map().revision,
            newest_map: self.map().version(),
            silent_leader: None,
            leaving: false,
            disk_full: disk_bytes == 0,
            free: Space {
                memory_budget_bytes: self.budgets.get(&server).copied().unwrap_or(u64::MAX),
                memory_bytes: if self.out_of_memory.contains(&server) { 0 } else { u64::MAX },
                disk_bytes,
                max_replicas: self.max_replicas.get(&server).copied(),
            },
            hung: false,
            clean_start: false,
            marks: Vec::new(),
            replicas: replicas.chain(self.closing.get(&server).into_iter().flatten().cloned()).collect(),
        }
    }

    fn change(&mut self, change: Change) -> Result<bool, String> {
        let next = self.coordinator.change(self.now, &change).map_err(|refusal| refusal.to_string())?;
        next.iter().for_each(|next| assert_told_by_its_change(self.map(), next));
        Ok(next.map(|next| self.coordinator.handle_stored(self.now, Arc::new(next))).is_some())
    }

    /// The fewest and the most that a running server holds: primaries if `places` is 1, copies if it is 2 or 3.
    fn spread(&self, places: usize) -> (usize, usize) {
        let count = |&server: &u32| {
            self.map().shards.iter().filter(|p| p.members().take(places).any(|m| m == member(server))).count()
        };
        (self.servers.keys().map(count).min().unwrap(), self.servers.keys().map(count).max().unwrap())
    }

    fn copies_on(&self, server: u32) -> usize {
        self.map().placements().filter(|(shard, _)| self.map().names(*shard, ServerId(server))).count()
    }

    fn is_only_relieved(&self, server: u32) -> bool {
        matches!(self.coordinator.slow_servers()[..], [(it, Standing::Relieved(Culprit::Disk, _))] if it.0 == server)
    }

    fn assert_apart(&self) {
        for pair in self.map().shards.iter().map(|placement| placement.active.unwrap()) {
            let machines = BTreeSet::from_iter(pair.members().map(|it| self.servers[&it.server.0]));
            assert_eq!(machines.len() as u32, self.map().settings.holders());
        }
    }
}

#[test]
fn only_init_places_shards_and_only_once() {
    let mut cluster = Cluster::blank(4, 2, 1);
    cluster.run(60);
    assert!(cluster.change(Change::Init { cluster: ClusterId(2), third_holder: None }).is_err());
    assert!(cluster.map().is_blank());
    assert_eq!((cluster.change(INIT), cluster.change(INIT)), (Ok(true), Ok(false)));
    cluster.run(1);
    assert!(cluster.map().is_redundant());
}

#[test]
fn init_says_what_it_waits_for() {
    let mut cluster = Cluster::blank(4, 3, 3);
    cluster.unreachable.insert(2);
    cluster.tick();
    let why = cluster.change(INIT).unwrap_err();
    assert!(why.contains("2 of the 3 servers") && why.contains("server 2 cannot be dialled"), "{why}");
    cluster.unreachable.clear();
    cluster.tick();
    assert!(cluster.change(INIT).unwrap_err().contains("two machines"));
}

#[test]
fn a_server_that_cannot_be_dialled_keeps_its_shards() {
    let mut cluster = Cluster::new(6, 3, 1);
    let before = cluster.map().shards.clone();
    cluster.unreachable.insert(0);
    cluster.run(60);
    assert_eq!(cluster.map().shards, before);
}

#[test]
fn a_server_that_cannot_be_dialled_gets_copies_only_if_there_is_no_other() {
    let mut cluster = Cluster::new(6, 3, 1);
    cluster.servers.insert(3, 3);
    cluster.unreachable.insert(3);
    cluster.run(10);
    assert_eq!(cluster.learners, 0);
    for (dead, copies) in [(0, 0), (1, 6)] {
        cluster.servers.remove(&dead);
        cluster.run(10);
        assert!(cluster.map().is_redundant());
        assert_eq!(cluster.copies_on(3), copies);
    }
}

#[test]
fn a_server_gets_its_share_once_it_can_be_dialled() {
    let mut cluster = Cluster::new(6, 2, 1);
    cluster.servers.insert(2, 2);
    cluster.unreachable.insert(2);
    cluster.run(10);
    cluster.unreachable.clear();
    cluster.run(10);
    assert_eq!((cluster.spread(2), cluster.spread(1)), ((4, 4), (2, 2)));
}

#[test]
fn a_new_cluster_is_even_without_a_single_move() {
    for (shards, servers, per_machine) in
        [(120, 120, 1), (120, 120, 2), (120, 120, 4), (8, 4, 1), (64, 8, 2), (7, 3, 1)]
    {
        let cluster = Cluster::new(shards, servers, per_machine);
        cluster.assert_apart();
        let ((fewest, most), (least_led, most_led)) = (cluster.spread(2), cluster.spread(1));
        assert!(most - fewest <= 1 && most_led - least_led <= 1, "{shards} on {servers}");
        assert_eq!(cluster.learners, 0, "{shards} on {servers}, {per_machine} to a machine");
    }
}

const TOLERATE_TWO: Change = Change::SetThirdHolder(Some(ThirdRole::Copy));

fn with_three_copies(shards: u32, servers: u32, per_machine: u32) -> Cluster {
    with_third_holder(Some(ThirdRole::Copy), shards, servers, per_machine)
}

fn with_third_holder(
    third_holder: Option<ThirdRole>,
    shards: u32,
    servers: u32,
    per_machine: u32,
) -> Cluster {
    let mut cluster = Cluster::blank(shards, servers, per_machine);
    cluster.tick();
    let init = Change::Init { cluster: ClusterId(1), third_holder };
    assert_eq!(cluster.change(init), Ok(true));
    cluster.run(5);
    cluster
}

#[test]
fn a_new_cluster_with_three_copies_is_even_and_on_three_machines() {
    for (shards, servers, per_machine) in [(120, 120, 1), (120, 120, 4), (12, 3, 1), (64, 12, 4), (7, 4, 1)] {
        let cluster = with_three_copies(shards, servers, per_machine);
        cluster.assert_apart();
        let ((fewest, most), (least_led, most_led)) = (cluster.spread(3), cluster.spread(1));
        assert!(most - fewest <= 1 && most_led - least_led <= 1, "{shards} on {servers}");
        assert!(cluster.map().is_redundant() && cluster.coordinator.losses_tolerated(ShardId(0)) == 2);
    }
}

#[test]
fn three_copies_are_evenly_replaced_after_two_of_five_racks_are_lost() {
    let mut cluster = with_three_copies(60, 20, 4);
    cluster.servers.split_off(&12);
    cluster.run(30);
    cluster.assert_apart();
    assert_eq!((cluster.spread(3), cluster.spread(1)), ((15, 15), (5, 5)));
}

#[test]
fn a_running_cluster_stays_even_as_it_gains_and_gives_up_third_holders() {
    let mut cluster = Cluster::new(24, 6, 1);
    assert_eq!(cluster.coordinator.losses_tolerated(ShardId(0)), 1);
    for (change, copies) in [(TOLERATE_TWO, 12), (Change::SetThirdHolder(None), 8)] {
        assert_eq!((cluster.change(change.clone()), cluster.change(change)), (Ok(true), Ok(false)));
        cluster.run(20);
        cluster.assert_apart();
        assert_eq!((cluster.spread(3), cluster.spread(1)), ((copies, copies), (4, 4)));
    }
}

#[test]
fn copies_and_archives_are_each_spread_evenly_through_a_loss_and_changes_of_role() {
    let assert_even = |cluster: &Cluster, archives: usize| {
        cluster.assert_apart();
        for server in cluster.servers.keys() {
            let its = cluster.map().shards.iter().filter(|it| it.is_archive(member(*server))).count();
            assert!(its.abs_diff(archives / cluster.servers.len()) <= 1, "{its} archives");
            assert_eq!(cluster.copies_on(*server) - its, (90 - archives) / cluster.servers.len());
        }
    };
    let mut cluster = Cluster::new(30, 6, 1);
    for (role, archives) in [(ThirdRole::Archive, 30), (ThirdRole::Copy, 0), (ThirdRole::Archive, 30)] {
        assert_eq!(cluster.change(Change::SetThirdHolder(Some(role))), Ok(true));
        cluster.run(30);
        assert_even(&cluster, archives);
    }
    cluster.servers.remove(&5);
    cluster.run(30);
    assert_even(&cluster, 30);
}

#[test]
fn three_holders_need_three_machines() {
    let mut blank = Cluster::blank(4, 4, 2);
    blank.tick();
    let init = Change::Init { cluster: ClusterId(1), third_holder: Some(ThirdRole::Copy) };
    assert!(blank.change(init).unwrap_err().contains("three machines") && blank.map().is_blank());
    assert!(Cluster::new(4, 4, 2).change(TOLERATE_TWO).unwrap_err().contains("three machines"));

    let mut cluster = with_three_copies(2, 3, 1);
    let drain = Change::Drain { server: ServerId(0), drained: true };
    assert!(cluster.change(drain).unwrap_err().contains("fewer than three machines"));
    cluster.servers.remove(&0);
    cluster.run(5);
    assert_eq!(cluster.coordinator.shards_without_place_for_third(), [ShardId(0), ShardId(1)]);
    assert!(!cluster.map().is_redundant() && cluster.coordinator.losses_tolerated(ShardId(0)) == 1);
}

#[test]
fn an_old_copy_waits_for_a_missing_third_holder_only_if_it_could_become_that() {
    let mut cluster = with_three_copies(1, 6, 2);
    let [primary, _, third] =
        Vec::from_iter(cluster.map().shards[0].members().map(|it| it.server.0))[..].try_into().unwrap();
    let old_copy = cluster.report(third).replicas;
    // The other server on the third machine has a stalled disk, so its copy cannot be recalled yet.
    cluster.servers.remove(&third);
    let stalled = Vec::from_iter(old_copy.iter().map(|&it| ReplicaReport { disk_stalled: true, ..it }));
    cluster.closing.extend([(primary ^ 1, old_copy), (third ^ 1, stalled)]);
    cluster.run(10);
    assert!(!cluster.map().shards[0].has_third());
    let spare = |server| &cluster.map().servers[&ServerId(server)].spare;
    assert!(spare(third ^ 1).is_empty());
    assert_eq!(spare(primary ^ 1), &[ShardId(0)], "it shares the primary's machine");
}

#[test]
fn a_log_without_rows_does_not_wait_for_a_missing_third_holder() {
    let mut cluster = with_three_copies(1, 3, 1);
    let third = cluster.map().shards[0].members().last().unwrap().server.0;
    let log = ReplicaReport { rows: RowsHeld::Missing, ..cluster.report(third).replicas[0] };
    cluster.servers.remove(&third);
    cluster.run(5);
    // It has too little room for a copy, and is not full.
    cluster.servers.insert(third, third);
    cluster.disk_bytes.insert(third, 1);
    cluster.closing.insert(third, vec![log]);
    cluster.run(1);
    assert!(!cluster.map().shards[0].has_third() && cluster.map().is_spare(ShardId(0), member(third)));
}

#[test]
fn rows_that_fill_their_disk_wait_for_a_missing_third_holder_only_if_another_server_could_be_that() {
    let mut cluster = with_three_copies(1, 3, 1);
    let third = cluster.map().shards[0].members().last().unwrap().server.0;
    cluster.closing.insert(third, cluster.report(third).replicas);
    cluster.servers.remove(&third);
    cluster.run(5);
    cluster.servers.insert(third, third);
    cluster.disk_bytes.insert(third, 0);
    let is_spare = |cluster: &Cluster| cluster.map().is_spare(ShardId(0), member(third));
    cluster.run(3);
    assert!(is_spare(&cluster) && !cluster.map().shards[0].has_third());

    cluster.servers.insert(3, 3);
    cluster.tick();
    while !cluster.map().shards[0].has_third() {
        assert!(!is_spare(&cluster), "its replacement is not whole");
        cluster.tick();
    }
}

#[test]
fn a_slow_disk_keeps_its_third_copies_only_if_no_other_server_can_take_them() {
    for (servers, copies) in [(3, 12), (6, 0)] {
        let mut cluster = with_three_copies(12, servers, 1);
        cluster.slow.insert(1);
        cluster.run(20);
        assert!(cluster.is_only_relieved(1) && cluster.map().is_redundant());
        assert_eq!(cluster.copies_on(1), copies);
    }
}

#[test]
fn a_lost_machine_is_replaced_evenly_and_gets_its_share_back() {
    let mut cluster = Cluster::new(120, 20, 4);
    let lost = cluster.servers.split_off(&16);
    cluster.run(10);
    cluster.assert_apart();
    assert!(cluster.map().is_redundant());
    assert_eq!((cluster.spread(2), cluster.spread(1)), ((15, 15), (7, 8)));

    cluster.servers.extend(lost);
    cluster.learners = 0;
    cluster.run(20);
    cluster.assert_apart();
    assert_eq!((cluster.spread(2), cluster.spread(1), cluster.learners), ((12, 12), (6, 6), 48));
}

#[test]
fn a_lost_machine_burdens_many_and_its_return_disturbs_few() {
    for machine in [0, 17, 59] {
        let mut cluster = Cluster::new(120, 120, 2);
        let lost: Vec<_> = cluster.servers.extract_if(.., |_, on| *on == machine).collect();
        cluster.run(3);
        let mut burdened = BTreeMap::<u32, usize>::new();
        for holder in cluster.map().shards.iter().flat_map(|placement| placement.members()) {
            *burdened.entry(cluster.servers[&holder.server.0]).or_default() += 1;
        }
        assert_eq!(burdened.values().max(), Some(&5));

        cluster.servers.extend(lost);
        cluster.run(6);
        assert_eq!((cluster.spread(2), cluster.spread(1)), ((2, 2), (1, 1)));
        let disturbed = cluster.map().shards.iter().filter(|placement| placement.epoch().0 > 1).count();
        assert!(disturbed <= 12, "{disturbed} shards changed for machine {machine}");
    }
}

#[test]
fn a_server_that_returns_empty_gets_its_primaries_by_one_handover_each() {
    for (shards, servers) in [(480, 120), (480, 30)] {
        let mut cluster = Cluster::new(shards, servers, 1);
        cluster.servers.remove(&0);
        cluster.run(3);
        cluster.servers.insert(0, 0);
        let primaries = |it: &Cluster| Vec::from_iter((0..shards).map(|at| it.map().primary(ShardId(at))));
        let mut handovers = 0;
        for _ in 0..200 {
            let before = primaries(&cluster);
            cluster.tick();
            handovers += before.iter().zip(primaries(&cluster)).filter(|(old, new)| *old != new).count();
        }
        let share = (shards / servers) as usize;
        assert_eq!((cluster.spread(1), handovers), ((share, share), share), "{shards} on {servers}");
    }
}

#[test]
fn a_drained_server_is_emptied_and_forgotten_once_it_stops() {
    let mut cluster = Cluster::new(6, 3, 1);
    let drain = |server| Change::Drain { server: ServerId(server), drained: true };
    assert_eq!((cluster.change(drain(2)), cluster.change(drain(2))), (Ok(true), Ok(false)));
    assert!(cluster.change(drain(1)).unwrap_err().contains("fewer than two machines"));
    assert!(cluster.change(drain(9)).unwrap_err().contains("no server 9"));
    cluster.run(5);
    assert_eq!(cluster.spread(2), (0, 6));
    cluster.servers.remove(&2);
    cluster.run(2);
    assert!(!cluster.map().servers.contains_key(&ServerId(2)));

    // It was only paused, and its operator is about to switch it off.
    cluster.servers.insert(2, 2);
    cluster.run(5);
    assert_eq!(cluster.spread(2), (0, 6));
}

#[test]
fn a_slow_disk_is_emptied_and_gets_its_share_back_once_it_recovers() {
    let mut cluster = Cluster::new(10, 5, 1);
    cluster.slow.insert(0);
    cluster.run(15);
    assert!(cluster.is_only_relieved(0));
    assert!(cluster.copies_on(0) == 0 && cluster.map().is_redundant());

    // Not even a failover picks it, though it is the emptiest.
    cluster.servers.remove(&4);
    cluster.run(15);
    assert!(cluster.is_only_relieved(0));
    assert!(cluster.copies_on(0) == 0 && cluster.map().is_redundant());

    cluster.slow.clear();
    cluster.run(20);
    assert_eq!((cluster.spread(2), cluster.coordinator.slow_servers()), ((5, 5), vec![]));
}

#[test]
fn a_failover_does_not_pick_a_slow_disk_for_the_copies_that_it_is_about_to_delete() {
    for dead in 1..5 {
        let mut cluster = Cluster::new(10, 5, 1);
        let replicas = cluster.report(0).replicas;
        cluster.slow.insert(0);
        cluster.run(27);
        assert_eq!(cluster.copies_on(0), 0);
        cluster.closing.insert(0, replicas);
        cluster.servers.remove(&dead);
        cluster.run(2);
        assert!(cluster.copies_on(0) == 0 && cluster.map().is_redundant(), "server {dead} died");
    }
}

#[test]
fn a_disk_that_stays_slow_is_tried_more_and_more_seldom() {
    let mut cluster = Cluster::new(8, 4, 1);
    cluster.slow.insert(0);
    let mut seconds_in_use = |seconds| {
        let in_use = (0..seconds).filter(|_| {
            cluster.run(1);
            cluster.copies_on(0) > 0
        });
        in_use.count()
    };
    assert!(seconds_in_use(1000) < 20);
    assert!((1..5).contains(&seconds_in_use(2400)));
}

#[test]
fn a_server_that_was_slow_still_takes_the_shards_that_have_nowhere_else_to_go() {
    let mut cluster = Cluster::new(6, 3, 1);
    cluster.slow.insert(0);
    cluster.run(15);
    assert_eq!(cluster.copies_on(0), 0);
    cluster.change(Change::Drain { server: ServerId(1), drained: true }).unwrap();
    cluster.run(5);
    assert_eq!((cluster.copies_on(0), cluster.copies_on(1)), (6, 0));
}

#[test]
fn no_shard_is_copied_for_a_disk_that_is_slow_now_and_then_or_for_half_of_the_disks_or_without_room() {
    let mut cluster = Cluster::new(8, 4, 1);
    for _ in 0..10 {
        cluster.slow.insert(0);
        cluster.run(2);
        cluster.slow.clear();
        cluster.run(40);
    }
    assert_eq!(cluster.coordinator.slow_servers(), []);

    cluster.slow.extend([0, 1]);
    cluster.run(30);
    assert_eq!(
        cluster.coordinator.slow_servers(),
        [0, 1].map(|it| (ServerId(it), Standing::Kept(Culprit::Disk)))
    );
    assert!(cluster.map().shards.iter().all(|placement| placement.epoch().0 == 1));

    cluster.disk_bytes.extend([1, 2, 3].map(|server| (server, SHARD_BYTES)));
    cluster.slow.remove(&1);
    cluster.run(30);
    assert!(cluster.is_only_relieved(0));
    assert_eq!(
        (cluster.copies_on(0), cluster.spread(1).0, cluster.learners),
        (4, 0, 0),
        "it only stops leading"
    );
    assert!(cluster.map().is_redundant());
}

#[test]
fn the_longest_of_many_long_queues_is_not_slow() {
    let mut cluster = Cluster::new(48, 12, 1);
    let before = cluster.map().shards.clone();
    cluster.link_us = (0..12).map(|server| (server, if server < 5 { 4000 } else { 33_000 })).collect();
    cluster.link_us.insert(11, 48_000);
    cluster.run(120);
    assert_eq!((cluster.coordinator.slow_servers(), &cluster.map().shards), (vec![], &before));
}

#[test]
fn a_server_with_a_slow_link_keeps_each_copy_until_a_learner_has_another() {
    let mut cluster = Cluster::new(16, 4, 1);
    cluster.link_us.insert(0, 48_000);
    for _ in 0..250 {
        let before = cluster.map().shards.clone();
        cluster.tick();
        for (before, after) in before.iter().zip(&cluster.map().shards) {
            assert!(after.newest().unwrap().members().all(|it| before.members().any(|had| had == it)));
        }
    }
    assert_eq!(cluster.copies_on(0), 0);
}

#[test]
fn a_trial_does_not_hold_back_a_shard_that_has_one_copy() {
    let mut cluster = Cluster::new(6, 3, 1);
    cluster.slow.insert(0);
    cluster.run(15);
    cluster.slow.clear();
    cluster.disk_bytes.extend([(0, 1), (3, 1)]);
    cluster.servers.insert(3, 3);
    while cluster.coordinator.standing(ServerId(0)) != Some(Standing::OnTrial) {
        cluster.tick();
    }
    cluster.servers.remove(&2);
    cluster.run(3);
    assert!(cluster.map().shards.iter().all(|placement| placement.lacks_room));
    cluster.disk_bytes.remove(&0);
    cluster.run(5);
    assert!(cluster.map().is_redundant());
}

#[test]
fn a_server_gets_no_more_copies_than_it_has_open_files_for() {
    let mut cluster = Cluster::new(12, 4, 1);
    cluster.max_replicas.insert(0, 7);
    cluster.servers.remove(&3);
    cluster.run(10);
    assert_eq!((cluster.copies_on(0), cluster.map().is_redundant()), (7, true));
    assert_eq!(cluster.coordinator.copies_without_files(), []);

    cluster.servers.remove(&2);
    cluster.run(10);
    let waiting = cluster.coordinator.copies_without_files();
    assert_eq!((cluster.copies_on(0), waiting.len()), (7, 5));
    assert!(waiting.iter().all(|(_, servers)| *servers == [ServerId(0)]));

    cluster.servers.insert(4, 4);
    cluster.run(30);
    assert_eq!((cluster.copies_on(0), cluster.map().is_redundant()), (7, true));
    assert_eq!(cluster.coordinator.copies_without_files(), []);
}

#[test]
fn a_full_disk_hands_over_its_shards_only_where_there_is_room_for_their_rows() {
    let mut cluster = Cluster::new(6, 3, 1);
    cluster.disk_bytes.extend([(0, 0), (1, SHARD_BYTES), (2, SHARD_BYTES)]);
    cluster.run(10);
    assert!(cluster.map().shards.iter().all(|placement| !placement.lacks_room));
    assert_eq!((cluster.copies_on(0), cluster.map().is_redundant()), (4, true));

    cluster.disk_bytes.retain(|&server, _| server == 0);
    cluster.run(5);
    assert_eq!((cluster.copies_on(0), cluster.map().is_redundant()), (0, true));
}

/// A new epoch serves no reads until both holders have written to their logs, which a full disk may never do.
#[test]
fn a_full_disk_that_nobody_can_relieve_begins_no_epoch() {
    for (servers, is_stalled) in [(2, false), (2, true), (3, false), (3, true)] {
        let mut cluster = Cluster::new(6, servers, 1);
        let before = cluster.map().shards.clone();
        cluster.disk_bytes.extend([(0, 0), (1, SHARD_BYTES), (2, SHARD_BYTES)]);
        cluster.stalled.extend(is_stalled.then_some(0));
        cluster.slow.extend(is_stalled.then_some(0));
        cluster.run(20);
        assert_eq!(cluster.map().shards, before, "{servers} servers, stalled: {is_stalled}");
    }
}

#[test]
fn no_epoch_is_begun_with_a_log_that_waits_for_room_though_a_third_server_has_some() {
    for waiting in [&[0, 1][..], &[0], &[1]] {
        let mut cluster = Cluster::new(1, 3, 1);
        let before = cluster.map().shards.clone();
        let holders = Vec::from_iter(before[0].members().map(|it| it.server.0));
        cluster.disk_bytes.extend(holders.iter().map(|&server| (server, 0)));
        cluster.slow.extend(waiting.iter().map(|&at| holders[at]));
        cluster.run(20);
        match *waiting {
            [at] => assert_eq!(cluster.copies_on(holders[at]), 0, "the other holder can open an epoch"),
            _ => assert_eq!(cluster.map().shards, before),
        }
    }
}

/// The learner's switch was in no saved map when the power went, and the store's map is lost.
#[test]
fn giving_up_an_awaited_learner_does_not_hide_an_epoch_that_only_its_log_remembers() {
    let mut cluster = Cluster::new(1, 4, 1);
    let pair = cluster.map().shards[0].active.unwrap();
    let (primary, backup) = (pair.primary.server, pair.backup.unwrap().server);
    cluster.change(Change::Drain { server: backup, drained: true }).unwrap();
    while !cluster.map().shards[0].learner.is_some_and(|it| it.is_awaited) {
        cluster.tick();
    }
    let learner = cluster.map().shards[0].learner.unwrap().member.server;
    let mut reports = Vec::from_iter((0..4).map(|server| cluster.report(server)));
    for report in &mut reports {
        report.member.incarnation = Incarnation(2);
        // The primary's disk is the one that is lost.
        report.replicas.retain(|_| report.member.server != primary);
        for replica in report.replicas.iter_mut().filter(|_| report.member.server == learner) {
            replica.tip = Position { epoch: pair.epoch.next(), index: replica.tip.index.next() };
        }
    }
    cluster.now = cluster.now + Duration::from_secs(10);
    // The fourth server is slow to return, and the lost epoch is not put back without its word.
    reports.sort_by_key(|report| ![primary, backup, learner].contains(&report.member.server));
    for (returned, next_primary) in [(3, primary), (4, learner)] {
        for _ in 0..100 {
            cluster.now = cluster.now + Duration::from_millis(100);
            for report in &reports[..returned] {
                let (sequence, revision) = (cluster.now.0, cluster.map().revision);
                cluster
                    .coordinator
                    .handle_report(cluster.now, Report { sequence, revision, ..report.clone() });
            }
            if let Some(next) = cluster.coordinator.decide(cluster.now) {
                next.check_invariants();
                cluster.coordinator.handle_stored(cluster.now, Arc::new(next));
            }
        }
        assert_eq!(cluster.map().shards[0].newest().unwrap().primary.server, next_primary);
    }
}

#[test]
fn a_restart_of_many_shards_keeps_the_warning_about_old_disks() {
    let mut cluster = Cluster::new(300, 2, 1);
    let mut map = cluster.map().clone();
    map.revision += 1;
    map.cold_starts.push(ColdStart {
        shard: ShardId(0),
        ended: Pair { epoch: Epoch(0), ..map.shards[0].active.unwrap() },
        tip: Position::default(),
        history: map.catalog.history,
        lost_through: Some(LogIndex(7)),
    });
    cluster.coordinator.handle_stored(cluster.now, Arc::new(map));
    cluster.run(1);
    let disks = [0, 1].map(|server| cluster.report(server).replicas);
    for _ in 0..100 {
        cluster.now = cluster.now + Duration::from_millis(100);
        for (server, replicas) in (0..).zip(disks.clone()) {
            let member = Member { incarnation: Incarnation(2), ..member(server) };
            let report = Report { member, replicas, clean_start: true, ..cluster.report(server) };
            cluster.coordinator.handle_report(cluster.now, report);
        }
        if let Some(next) = cluster.coordinator.decide(cluster.now) {
            cluster.coordinator.handle_stored(cluster.now, Arc::new(next));
        }
    }
    assert_eq!((cluster.map().cold_starts.len(), cluster.map().late_losses().count()), (256, 1));
}

#[test]
fn a_loss_is_accepted_only_when_nobody_can_vouch() {
    let mut cluster = Cluster::new(1, 5, 1);
    let accept = Change::AcceptLoss { shard: ShardId(0) };
    assert!(cluster.change(accept.clone()).unwrap_err().contains("not lost"));
    for holder in cluster.map().in_sync(ShardId(0)) {
        cluster.servers.remove(&holder.0);
    }
    cluster.run(3);
    assert_eq!(cluster.map().primary(ShardId(0)), None);
    assert_eq!(cluster.change(accept.clone()), Ok(true));
    assert!(cluster.change(accept).is_err());
    cluster.run(1);
    assert!(cluster.map().is_redundant() && cluster.map().catalog.history.0 == 1);
}

#[test]
fn a_table_keeps_its_spec_and_never_gets_its_id_back() {
    let mut cluster = Cluster::new(1, 2, 1);
    let open = |dim, write_bound| Change::OpenTable {
        name: "ads".to_owned(),
        spec: TableSpec::new(dim, Optimizer::sgd(1.0), Init::Zeros),
        staleness: Some(Staleness { write_bound, ..Staleness::default() }),
        retention: None,
        by_operator: false,
    };
    assert_eq!(
        [open(8, 1), open(8, 1), open(8, 2)].map(|change| cluster.change(change)),
        [Ok(true), Ok(false), Ok(true)]
    );
    assert!(cluster.change(open(9, 2)).unwrap_err().contains("was created with"));
    let mut revived = cluster.map().catalog.clone();
    assert_eq!(cluster.change(Change::DropTable { name: "ads".to_owned() }), Ok(true));
    revived.revision += 2;
    assert!(cluster.change(Change::ReplaceCatalog(revived)).unwrap_err().contains("reuses"));
}

#[test]
fn a_table_and_the_hidden_one_that_will_replace_it_count_once() {
    let mut cluster = Cluster::new(1, 2, 1);
    let spec = TableSpec::new(1, Optimizer::sgd(1.0), Init::Zeros);
    let open = |name: &str| Change::OpenTable {
        name: name.into(),
        spec,
        staleness: None,
        retention: None,
        by_operator: false,
    };
    let with = |cluster: &Cluster, names: Vec<String>| {
        let mut next = cluster.map().catalog.clone();
        next.revision += 1;
        for name in names {
            next.last_table = next.last_table.next();
            let (id, loading) = (next.last_table, name.contains(' '));
            next.tables.push(embank_wire::TableInfo { id, name, loading, ..next.tables[0].clone() });
        }
        Change::ReplaceCatalog(next)
    };
    assert_eq!(cluster.change(open("t0")), Ok(true));
    for ending in ["", " (loading 1)"] {
        let names = (1..4095).map(|number| format!("t{number}{ending}")).collect();
        assert_eq!(cluster.change(with(&cluster, names)), Ok(true));
    }
    assert_eq!(cluster.change(open("last")), Ok(true));
    for one_more in [open("more"), with(&cluster, vec!["more (loading 1)".into()])] {
        assert!(cluster.change(one_more).unwrap_err().contains("as many tables as it can hold"));
    }
}

#[test]
fn all_tables_that_a_cluster_takes_have_room_for_their_hidden_copies() {
    let mut cluster = Cluster::new(1, 2, 1);
    let spec = TableSpec::new(1, Optimizer::sgd(1.0), Init::Zeros);
    let open = |number| Change::OpenTable {
        name: format!("{number:x>128}"),
        spec,
        staleness: None,
        retention: None,
        by_operator: false,
    };
    assert!((0..3000).take_while(|&number| cluster.change(open(number)).is_ok()).count() > 2000);
    let mut next = cluster.map().catalog.clone();
    next.revision += 1;
    for table in next.tables.clone() {
        next.last_table = next.last_table.next();
        let name = format!("{} (loading {:016x})", table.name, 0);
        next.tables.push(embank_wire::TableInfo { id: next.last_table, name, loading: true, ..table });
    }
    assert_eq!(cluster.change(Change::ReplaceCatalog(next)), Ok(true));
}

#[test]
fn a_full_catalog_can_be_restored_over_tables_with_other_settings() {
    let mut cluster = Cluster::new(1, 2, 1);
    let init = Init::Normal { mean: 0.1, std: 0.1, seed: !1 };
    let spec = TableSpec::new(1, Optimizer::sgd(1.0), init);
    let retention = Some(Retention { ttl: Some(1e8), max_rows: Some(1 << 62), ..Retention::default() });
    let open =
        Change::OpenTable { name: "first".into(), spec, staleness: None, retention, by_operator: false };
    cluster.change(open).unwrap();
    let template = cluster.map().catalog.tables[0].clone();
    for batch in (0..12).rev().map(|power| 1 << power) {
        let mut next = cluster.map().catalog.clone();
        let ids = (1..=batch).map(|at| TableId(next.last_table.0 + at));
        next.tables.extend(ids.map(|id| TableInfo {
            id,
            name: format!("{:x>128}", id.0),
            ..template.clone()
        }));
        (next.revision, next.last_table) = (next.revision + 1, next.tables.last().unwrap().id);
        let _ = cluster.change(Change::ReplaceCatalog(next));
    }
    let with_twins = |mut next: Catalog, tables: &[TableInfo]| {
        next.revision += 1;
        for table in tables.iter().cloned() {
            next.last_table.0 += 1;
            next.tables.push(TableInfo {
                id: next.last_table,
                name: format!("{} (loading {:016x})", table.name, 0),
                heartbeats: 1,
                loading: true,
                spec: TableSpec { optimizer: Optimizer::adam(0.1), ..spec },
                staleness: Staleness {
                    slack: Some(0.5),
                    read_bound: 1000,
                    write_bound: 1000,
                    adaptive: true,
                    stride: Some(16),
                },
                retention: Retention { ttl: Some(1e9), max_rows: Some(1 << 63), ..Retention::default() },
                ..table
            });
        }
        next
    };
    let all = cluster.map().catalog.clone();
    let mut next = with_twins(all.clone(), &all.tables);
    assert_eq!(cluster.change(Change::ReplaceCatalog(next.clone())), Ok(true));
    let mut stored = next.clone();
    Twin::put_back(Twin::take_from(&mut stored), &mut stored).unwrap();
    assert!(stored == next);
    next.tables.drain(..all.tables.len());
    for (twin, old) in next.tables.iter_mut().zip(&all.tables) {
        (twin.name, twin.cursor_id) = (old.name.clone(), Some(old.id));
        (twin.loading, twin.heartbeats) = (false, 0);
    }
    next.revision += 1;
    assert_eq!(cluster.change(Change::ReplaceCatalog(next)), Ok(true));
}

#[test]
fn a_full_catalog_can_be_restored_over_itself_again_and_again_with_room_for_a_failover() {
    let mut cluster = Cluster::new(512, 2, 1);
    let spec = TableSpec::new(1, Optimizer::sgd(1.0), Init::Normal { mean: 0.1, std: 0.1, seed: !0 });
    let retention = Retention { ttl: Some(1e9), max_rows: Some(1 << 63), ..Retention::default() };
    let table = |id: TableId| TableInfo {
        staleness: Staleness {
            slack: Some(0.5),
            read_bound: 1000,
            write_bound: 1000,
            adaptive: true,
            stride: Some(16),
        },
        retention,
        ..TableInfo::new(id, format!("{:x>128}", id.0), spec)
    };
    let edit = |cluster: &mut Cluster, edit: &dyn Fn(&mut Vec<TableInfo>, TableId)| {
        let mut next = cluster.map().catalog.clone();
        edit(&mut next.tables, next.last_table);
        (next.revision, next.last_table) = (next.revision + 1, next.tables.last().unwrap().id);
        cluster.change(Change::ReplaceCatalog(next)).is_ok()
    };
    for batch in (0..12).rev().map(|power| 1 << power) {
        edit(&mut cluster, &|tables, last| tables.extend((1..=batch).map(|at| table(TableId(last.0 + at)))));
    }
    assert!((3000..4095).contains(&cluster.map().catalog.tables.len()), "the map is what limits them");
    for _ in 0..5 {
        assert!(edit(&mut cluster, &|tables, last| {
            for (id, table) in (last.0 + 1..).map(TableId).zip(tables.clone()) {
                let name = format!("{} (loading {:016x})", table.name, 0);
                tables.push(TableInfo {
                    id,
                    name,
                    loading: true,
                    is_imported: true,
                    revision: 1 << 20,
                    ..table
                });
            }
        }));
        let (mut map, mut stored) = (cluster.map().clone(), Vec::new());
        let twins = Twin::take_from(&mut map.catalog);
        frame::serialize(&(map, twins), &mut stored);
        assert!(stored.len() + (96 << 10) < MAX_MAP_BYTES && stored.len() < 1_400_000, "etcd takes 1.5 MiB");
        assert!(edit(&mut cluster, &|tables, _| {
            tables.retain(|table| table.loading);
            tables
                .iter_mut()
                .for_each(|table| (table.name, table.loading) = (table.name[..128].into(), false));
        }));
    }
}

#[test]
fn nothing_is_decided_on_a_map_that_is_older_than_the_servers() {
    let mut cluster = Cluster::new(2, 3, 1);
    let mut report = cluster.report(0);
    (report.revision, report.sequence, report.leaving) = (report.revision + 1, u64::MAX, true);
    report.newest_map.revision = report.revision;
    cluster.coordinator.handle_report(cluster.now, report);
    assert!(cluster.coordinator.is_behind() && cluster.coordinator.decide(cluster.now).is_none());
}

#[test]
fn a_server_obeys_only_rising_maps_that_know_of_its_run() {
    let cluster = Cluster::new(2, 3, 1);
    let (mut map, now) = (cluster.map().clone(), Time(0));
    let restarted = Member { incarnation: Incarnation(2), ..member(0) };
    let mut reporter = Reporter::new(restarted, Contact::default(), false, None);
    let mut obeys = |map: &ClusterMap| {
        reporter.handle_map(now, Arc::new(map.clone()));
        reporter.poll_map_to_obey().is_some()
    };
    assert!(!obeys(&map));
    let entry = map.servers.get_mut(&ServerId(0)).unwrap();
    (entry.incarnation, entry.state) = (restarted.incarnation, ServerState::Up);
    map.revision += 1;
    assert!(obeys(&map) && !obeys(&map));
}

#[test]
fn a_repeated_acceptance_of_a_loss_gets_the_first_answer_and_accepts_no_later_loss() {
    let mut cluster = Cluster::new(1, 9, 1);
    let lose_holders = |cluster: &mut Cluster| {
        cluster.map().in_sync(ShardId(0)).iter().for_each(|holder| _ = cluster.servers.remove(&holder.0));
        cluster.run(3);
    };
    let accept = |cluster: &mut Cluster, token| {
        cluster.coordinator.accept_loss(cluster.now, cluster.now, ShardId(0), token).unwrap()
    };
    lose_holders(&mut cluster);
    let (next, loss) = accept(&mut cluster, 7);
    // Another coordinator has only the map to go by.
    cluster.coordinator =
        Coordinator::new(CoordinatorId(1), Incarnation(2), Arc::new(next.unwrap()), cluster.now);
    assert_eq!(accept(&mut cluster, 7), (None, loss));
    cluster.run(3);
    lose_holders(&mut cluster);
    assert_eq!(accept(&mut cluster, 7), (None, loss));
    assert!(accept(&mut cluster, 8).0.is_some());
}

#[test]
fn a_repeated_acceptance_of_a_loss_passes_its_check_though_the_first_is_stored_just_before() {
    let mut cluster = Cluster::new(1, 4, 1);
    let holders = cluster.map().in_sync(ShardId(0));
    holders.iter().for_each(|holder| _ = cluster.servers.remove(&holder.0));
    cluster.run(3);
    let (now, coordinator) = (cluster.now, &mut cluster.coordinator);
    assert!(coordinator.would_accept_loss(now, ShardId(0), 7).unwrap());
    let (next, _) = coordinator.accept_loss(now, now, ShardId(0), 7).unwrap();
    coordinator.handle_stored(now, Arc::new(next.unwrap()));
    assert!(!coordinator.would_accept_loss(now, ShardId(0), 7).unwrap());
    assert!(coordinator.would_accept_loss(now, ShardId(0), 8).is_err());
}

#[test]
fn undoing_the_drain_of_a_server_that_has_stopped_can_be_repeated() {
    let mut cluster = Cluster::new(6, 3, 1);
    let drain = |drained| Change::Drain { server: ServerId(2), drained };
    cluster.change(drain(true)).unwrap();
    cluster.run(5);
    cluster.servers.remove(&2);
    cluster.run(2);
    assert_eq!((cluster.change(drain(false)), cluster.change(drain(false))), (Ok(true), Ok(false)));
    cluster.servers.insert(2, 2);
    cluster.run(10);
    assert_eq!(cluster.spread(2), (4, 4));
}

#[test]
fn a_primary_vouches_for_a_map_only_together_with_its_backup() {
    let mut cluster = Cluster::new(1, 3, 1);
    let asked = cluster.now;
    cluster.now = cluster.now + Duration::from_millis(100);
    // On the other side of a partition the backup may have taken over, and the tables may have changed since.
    for (holder, vouches) in cluster.map().in_sync(ShardId(0)).into_iter().zip([false, true]) {
        cluster.coordinator.handle_report(cluster.now, cluster.report(holder.0));
        assert_eq!(cluster.coordinator.is_vouched_for_since(asked), vouches);
    }
}

#[test]
fn a_failover_of_the_most_shards_is_decided_before_callers_give_up() {
    let mut cluster = Cluster::new(4096, 3, 1);
    // The thread's own time, since it never waits, and other tests may take its core.
    let worked = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let began = worked();
    cluster.servers.remove(&0);
    while cluster.copies_on(0) > 0 {
        cluster.run(1);
        assert!(worked() - began < Duration::from_secs(3), "the coordinator is frozen");
    }
}

#[test]
fn a_primary_that_fails_one_backup_after_another_is_replaced() {
    let mut cluster = Cluster::new(1, 3, 1);
    let (blocked, timeout) = (cluster.map().primary(ShardId(0)), cluster.map().settings.failure_timeout);
    let first_backup = cluster.map().shards[0].active.unwrap().backup.unwrap().server.0;
    let its_copy = cluster.report(first_backup).replicas;
    let (began, mut paired) = (cluster.now, (cluster.map().shards[0].epoch(), cluster.now));
    while cluster.map().primary(ShardId(0)) == blocked {
        assert!(cluster.now < began + timeout * 160, "the primary stays");
        cluster.now = cluster.now + timeout / 10;
        // Its backups answer pings, so it complains of each only after 30 failure timeouts.
        let is_overdue = cluster.now > paired.1 + timeout * 30;
        let status = if is_overdue { FollowerStatus::Stalled } else { FollowerStatus::Behind };
        for server in 0..3 {
            let mut report = cluster.report(server);
            // No entry reaches anybody, so the first backup keeps the copy that it had, and the spare gets none.
            match report.replicas.first_mut().and_then(|replica| replica.backup.as_mut()) {
                Some(backup) => *backup = status,
                None if server == first_backup => report.replicas.clone_from(&its_copy),
                None => report.replicas.clear(),
            }
            cluster.coordinator.handle_report(cluster.now, report);
        }
        if let Some(next) = cluster.coordinator.decide(cluster.now) {
            if next.shards[0].epoch() != paired.0 {
                paired = (next.shards[0].epoch(), cluster.now);
            }
            cluster.coordinator.handle_stored(cluster.now, Arc::new(next));
        }
    }
}

#[test]
fn tables_are_refused_while_the_map_still_has_room_for_a_failover() {
    /// What a coordinator stores at most. A map that has reached it cannot name a new pair.
    const MAX_STORED_BYTES: usize = 1 << 20;

    let mut cluster = Cluster::new(4096, 120, 1);
    let optimizer = Optimizer::Adam {
        lr: 0.1,
        beta1: 0.9,
        beta2: 0.99,
        eps: 0.1,
        weight_decay: 0.1,
        corrects_eps: false,
        decays_first: false,
        skips_correction: false,
    };
    let spec = TableSpec::new(1, optimizer, Init::Normal { mean: 0.1, std: 0.1, seed: u64::MAX });
    let staleness = Some(Staleness {
        slack: Some(0.5),
        read_bound: 1000,
        write_bound: 1000,
        adaptive: true,
        stride: Some(16),
    });
    let retention = Some(Retention { ttl: Some(1e9), max_rows: Some(1 << 63), ..Retention::default() });
    let open = |number| Change::OpenTable {
        name: format!("{number:x>128}"),
        spec,
        staleness,
        retention,
        by_operator: false,
    };
    let opened = (0..).take_while(|&number| cluster.change(open(number)).is_ok()).count();
    assert!(opened > 1000);
    // Every shard changes hands, among runs with numbers of the usual length.
    let (mut map, mut stored) = (cluster.map().clone(), Vec::new());
    let run = Member { server: ServerId(1000), incarnation: Incarnation(u64::MAX) };
    for placement in &mut map.shards {
        placement.active = Some(Pair { epoch: Epoch(1 << 20), primary: run, backup: Some(run), third: None });
        placement.form(run, Some(run));
    }
    map.committed.fill(Position { epoch: Epoch(1 << 20), index: LogIndex(1 << 40) });
    frame::serialize(&map, &mut stored);
    assert!(stored.len() < MAX_STORED_BYTES, "the map is full");
}

#[test]
fn a_primary_that_refuses_connections_is_not_taken_for_stopped() {
    let mut cluster = Cluster::new(1, 5, 1);
    let spec = TableSpec::new(1, Optimizer::sgd(1.0), Init::Zeros);
    let open = |retention| Change::OpenTable {
        name: "ads".into(),
        spec,
        staleness: None,
        retention,
        by_operator: false,
    };
    cluster.change(open(None)).unwrap();
    cluster.run(1);
    let pair = cluster.map().shards[0].active.unwrap();
    for holder in pair.members() {
        cluster.servers.remove(&holder.server.0);
        cluster.coordinator.handle_refused(cluster.now, holder);
    }
    cluster.run(3);
    cluster.change(open(Some(Retention { ttl: Some(60.0), ..Retention::default() }))).unwrap();
    cluster.run(1);
    assert_eq!(cluster.coordinator.shard_with_old_retention(), Some(ShardId(0)));
    assert_eq!(cluster.coordinator.unheard_holders(ShardId(0)).len(), 2);
    cluster.coordinator.handle_exited(pair.primary);
    assert_eq!(cluster.coordinator.shard_with_old_retention(), None);
}

#[test]
fn a_change_is_not_made_after_a_later_call_has_confirmed_the_old_state() {
    let spec = TableSpec::new(1, Optimizer::sgd(1.0), Init::Zeros);
    let open = |staleness, retention| Change::OpenTable {
        name: "ads".into(),
        spec,
        staleness,
        retention,
        by_operator: false,
    };
    let drain = |drained| Change::Drain { server: ServerId(2), drained };
    let (ttl, bounds) = (Retention { ttl: Some(60.0), ..Retention::default() }, Staleness::default());
    let calls = [
        (open(None, Some(ttl)), open(None, Some(Retention::default()))),
        (open(Some(Staleness { write_bound: 1, ..bounds }), None), open(Some(bounds), None)),
        (Change::DropTable { name: "ads".into() }, open(None, None)),
        (drain(true), drain(false)),
    ];
    let ask = |cluster: &mut Cluster, asked, change: &Change| {
        let decision = cluster.coordinator.change_asked_at(cluster.now, asked, change).ok()?;
        decision
            .next
            .into_iter()
            .for_each(|next| cluster.coordinator.handle_stored(cluster.now, Arc::new(next)));
        Some(decision.is_made)
    };
    // Either of its two messages may be the late one, and may come more than once.
    for ((late, confirmation), is_second) in calls.iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut cluster = Cluster::new(1, 3, 1);
        cluster.change(open(None, None)).unwrap();
        let (catalog, asked) = (cluster.map().catalog.clone(), cluster.now);
        if is_second {
            assert_eq!(ask(&mut cluster, asked, late), Some(false));
            assert_eq!(ask(&mut cluster, asked, confirmation), None, "a caller that is there gets its turn");
        }
        cluster.run(1);
        let (now, revision) = (cluster.now, cluster.map().revision);
        assert_eq!(ask(&mut cluster, now, confirmation), Some(true));
        assert_eq!(cluster.map().revision, revision + u64::from(is_second));
        assert_eq!([(); 2].map(|()| ask(&mut cluster, asked, late)), [Some(false); 2]);
        assert!(cluster.map().catalog == catalog && !cluster.map().servers[&ServerId(2)].drained);
        assert_eq!(ask(&mut cluster, now, late), Some(true));
        assert_eq!(cluster.map().intents, []);
    }
}

#[test]
fn rows_that_are_too_old_to_catch_up_are_not_overwritten_while_another_server_can_be_the_backup() {
    let mut cluster = Cluster::new(1, 4, 1);
    let pair = cluster.map().shards[0].active.unwrap();
    let backup = pair.backup.unwrap().server.0;
    let old_copy = cluster.report(backup).replicas;
    cluster.servers.remove(&backup);
    // It would be the first choice.
    let stale = *cluster.servers.keys().find(|&&server| member(server) != pair.primary).unwrap();
    while cluster.map().shards[0].forming.is_none() {
        cluster.now = cluster.now + Duration::from_millis(100);
        for server in Vec::from_iter(cluster.servers.keys().copied()) {
            let mut report = cluster.report(server);
            for log in &mut report.replicas {
                (log.base.epoch, log.base.index, log.tip.index) = (pair.epoch, LogIndex(50), LogIndex(60));
            }
            if server == stale {
                report.replicas.clone_from(&old_copy);
            }
            cluster.coordinator.handle_report(cluster.now, report);
        }
        let next = cluster.coordinator.decide(cluster.now);
        next.into_iter().for_each(|next| cluster.coordinator.handle_stored(cluster.now, Arc::new(next)));
    }
    assert!(!cluster.map().names(ShardId(0), ServerId(stale)));
}

#[test]
fn a_degraded_shards_log_is_kept_until_its_dead_holder_is_forgotten() {
    let mut cluster = Cluster::new(1, 4, 1);
    let dead = cluster.map().shards[0].active.unwrap().backup.unwrap().server;
    let idle = (0..4).filter(|&server| cluster.copies_on(server) == 0);
    cluster.disk_bytes = idle.map(|server| (server, 1)).collect();
    cluster.servers.remove(&dead.0);
    let flags = |cluster: &mut Cluster| {
        cluster.run(5);
        (cluster.map().shards[0].lacks_room, cluster.map().shards[0].keeps_log)
    };
    assert_eq!(flags(&mut cluster), (true, true));
    cluster.change(Change::Forget { server: dead }).unwrap();
    assert_eq!(flags(&mut cluster), (true, false));
}

#[test]
fn and_though_that_holder_was_being_drained() {
    for is_forgotten in [true, false] {
        let mut cluster = Cluster::new(1, 4, 1);
        let dead = cluster.map().shards[0].active.unwrap().backup.unwrap().server;
        let idle = (0..4).filter(|&server| cluster.copies_on(server) == 0);
        cluster.disk_bytes = idle.map(|server| (server, 1)).collect();
        cluster.change(Change::Drain { server: dead, drained: true }).unwrap();
        cluster.servers.remove(&dead.0);
        cluster.run(5);
        assert!(cluster.map().shards[0].keeps_log);
        if is_forgotten {
            cluster.change(Change::Forget { server: dead }).unwrap();
        } else {
            cluster.disk_bytes.clear();
        }
        cluster.run(5);
        assert!(!cluster.map().shards[0].keeps_log && !cluster.map().servers.contains_key(&dead));
    }
}

#[test]
fn a_drop_waits_for_a_pair_that_is_only_unheard() {
    let mut cluster = Cluster::new(1, 5, 1);
    let spec = TableSpec::new(1, Optimizer::sgd(1.0), Init::Zeros);
    cluster
        .change(Change::OpenTable {
            name: "ads".into(),
            spec,
            staleness: None,
            retention: None,
            by_operator: false,
        })
        .unwrap();
    cluster.run(1);
    let pair = cluster.map().shards[0].active.unwrap();
    cluster.servers.retain(|&server, _| pair.members().all(|holder| holder != member(server)));
    cluster.run(3);
    cluster.change(Change::DropTable { name: "ads".into() }).unwrap();
    cluster.run(1);
    let (revision, coordinator) = (cluster.map().catalog.revision, &mut cluster.coordinator);
    assert_eq!(coordinator.shard_without_catalog(revision, &[]), Some(ShardId(0)));
    assert_eq!(coordinator.unheard_pairs(&[]).len(), 2);
    assert_eq!(coordinator.shard_without_catalog(revision, &[pair.primary.server]), None);
    assert_eq!(coordinator.unheard_pairs(&[pair.primary.server]), []);
    coordinator.handle_exited(pair.primary);
    assert_eq!(coordinator.shard_without_catalog(revision, &[]), None);
    assert_eq!(coordinator.unheard_pairs(&[]), []);
}

#[test]
fn a_drop_that_was_given_up_does_not_make_later_opens_need_the_store() {
    let mut cluster = Cluster::new(1, 3, 1);
    let spec = TableSpec::new(1, Optimizer::sgd(1.0), Init::Zeros);
    let open =
        Change::OpenTable { name: "ads".into(), spec, staleness: None, retention: None, by_operator: false };
    cluster.change(open.clone()).unwrap();
    let (now, drop) = (cluster.now, Change::DropTable { name: "ads".into() });
    let noted = cluster.coordinator.change_asked_at(now, now, &drop).unwrap().next.unwrap();
    cluster.coordinator.handle_stored(now, Arc::new(noted));
    cluster.run(20);
    assert_eq!(cluster.map().intents.len(), 1);
    cluster.run(11);
    assert_eq!(cluster.change(open), Ok(false));
}

#[test]
fn without_the_store_the_old_state_is_confirmed_only_if_no_change_can_have_been_stored_or_yet_be() {
    let spec = TableSpec::new(1, Optimizer::sgd(1.0), Init::Zeros);
    let open = |retention| Change::OpenTable {
        name: "ads".into(),
        spec,
        staleness: None,
        retention,
        by_operator: false,
    };
    let ttl = Retention { ttl: Some(60.0), ..Retention::default() };
    let old = open(Some(Retention::default()));
    for late in [open(Some(ttl)), Change::DropTable { name: "ads".into() }] {
        let mut cluster = Cluster::new(1, 3, 1);
        cluster.change(open(None)).unwrap();
        let note = |cluster: &mut Cluster| {
            let decision = cluster.coordinator.change_asked_at(cluster.now, cluster.now, &late).unwrap();
            assert!(!decision.is_made);
            cluster.coordinator.handle_stored(cluster.now, Arc::new(decision.next.unwrap()));
        };
        note(&mut cluster);
        let now = cluster.now;
        // Another coordinator, or a later run of this one, cannot tell what became of it. Nor may it take it up.
        for id in [1, 2] {
            let mut other =
                Coordinator::new(CoordinatorId(id), Incarnation(id), cluster.coordinator.map().clone(), now);
            (0..3).for_each(|server| other.handle_report(now, cluster.report(server)));
            assert!(!other.confirm_unchanged(now, &old));
            assert!(!other.change_asked_at(now, now, &late).unwrap().is_made);
        }
        assert!(!cluster.coordinator.confirm_unchanged(now, &late));
        assert!(
            cluster.coordinator.confirm_unchanged(now, &old)
                && cluster.coordinator.confirm_unchanged(now, &old)
        );

        // The store is back, and the second message arrives late, twice.
        cluster.run(1);
        note(&mut cluster);
        assert!(!cluster.coordinator.change_asked_at(cluster.now, now, &late).unwrap().is_made);

        // A caller that is still there gets its change tried, and the store fails with that in flight.
        assert!(cluster.coordinator.change_asked_at(cluster.now, cluster.now, &late).unwrap().is_made);
        assert!(!cluster.coordinator.confirm_unchanged(cluster.now, &old));
        cluster
            .change(Change::OpenTable {
                name: "other".into(),
                spec,
                staleness: None,
                retention: None,
                by_operator: false,
            })
            .unwrap();
        assert!(cluster.coordinator.confirm_unchanged(cluster.now, &old), "it has lost to another change");
    }
}

#[test]
#[should_panic(
    expected = "known issue: A table cannot be declared without etcd if a change of it has an unknown outcome"
)]
fn a_table_is_declared_without_the_store_though_a_change_of_it_died_with_its_coordinator() {
    let spec = TableSpec::new(1, Optimizer::sgd(1.0), Init::Zeros);
    let open =
        Change::OpenTable { name: "ads".into(), spec, staleness: None, retention: None, by_operator: false };
    let mut cluster = Cluster::new(1, 3, 1);
    cluster.change(open.clone()).unwrap();
    let (now, drop) = (cluster.now, Change::DropTable { name: "ads".into() });
    let noted = cluster.coordinator.change_asked_at(now, now, &drop).unwrap().next.unwrap();
    let mut standby = Coordinator::new(CoordinatorId(2), Incarnation(2), Arc::new(noted), now);
    (0..3).for_each(|server| standby.handle_report(now, cluster.report(server)));
    assert!(
        standby.confirm_unchanged(now, &open),
        "known issue: A table cannot be declared without etcd if a change of it has an unknown outcome"
    );
}

#[test]
fn a_silent_primary_that_cannot_be_replaced_is_named_before_a_loss_is_accepted() {
    let mut cluster = Cluster::new(1, 2, 1);
    let spec = TableSpec::new(1, Optimizer::sgd(1.0), Init::Zeros);
    let primary = cluster.map().shards[0].active.unwrap().primary.server;
    cluster.servers.remove(&primary.0);
    cluster.run(3);
    cluster
        .change(Change::OpenTable {
            name: "ads".into(),
            spec,
            staleness: None,
            retention: None,
            by_operator: false,
        })
        .unwrap();
    cluster.run(1);
    let (revision, coordinator) = (cluster.map().catalog.revision, &cluster.coordinator);
    // Whatever the call would wait for once its change is stored, it has to ask about first.
    assert_eq!(coordinator.shard_without_catalog(revision, &[]), Some(ShardId(0)));
    assert_eq!(coordinator.unheard_pairs(&[]), [primary]);
    assert_eq!(coordinator.shard_without_catalog(revision, &[primary]), None);
    assert_eq!(coordinator.unheard_pairs(&[primary]), []);
}

fn new_table(number: usize) -> Change {
    let spec = TableSpec::new(1, Optimizer::sgd(1.0), Init::Zeros);
    Change::OpenTable {
        name: format!("t{number}"),
        spec,
        staleness: None,
        retention: None,
        by_operator: false,
    }
}

#[test]
fn tables_that_are_made_one_by_one_reach_the_servers_in_few_maps_and_none_waits_long() {
    for (gap_ms, most_maps) in [(1, 14), (4, 16), (40, 800)] {
        let mut cluster = Cluster::new(4, 2, 1);
        let (mut pace, mut now) = (MapPace::new(cluster.coordinator.map().clone()), cluster.now);
        let (mut made, mut sent) = (Vec::new(), vec![0]);
        for ms in 0..800 * gap_ms + 300 {
            now = now + Duration::from_millis(1);
            let mut map = pace.poll(now);
            if ms % gap_ms == 0 && made.len() < 800 {
                cluster.change(new_table(made.len())).unwrap();
                made.push(now);
                map = pace.handle_map(now, cluster.coordinator.map().clone()).or(map);
            }
            sent.extend(map.map(|map| map.catalog.tables.len()));
            let oldest_unsent = made.get(sent[sent.len() - 1]);
            assert!(oldest_unsent.is_none_or(|&at| now - at <= Duration::from_millis(500)));
        }
        assert!(sent.last() == Some(&800) && sent.len() - 1 <= most_maps, "{gap_ms} ms apart: {sent:?}");
    }
}

#[test]
fn a_failover_or_a_drop_is_not_held_back_with_new_tables() {
    let changes: [fn(&mut Cluster); 2] = [
        |cluster| _ = cluster.change(Change::DropTable { name: "t0".into() }).unwrap(),
        |cluster| {
            cluster.servers.remove(&0);
            cluster.run(2);
        },
    ];
    for change in changes {
        let mut cluster = Cluster::new(4, 3, 1);
        let mut pace = MapPace::new(cluster.coordinator.map().clone());
        for number in 0..3 {
            cluster.change(new_table(number)).unwrap();
            assert!(pace.handle_map(cluster.now, cluster.coordinator.map().clone()).is_none());
        }
        change(&mut cluster);
        assert!(pace.handle_map(cluster.now, cluster.coordinator.map().clone()).is_some());
        assert_eq!(pace.next_wake(), None);
    }
}

#[test]
fn an_empty_newcomer_takes_no_more_of_a_lost_servers_copies_than_the_others() {
    let mut cluster = Cluster::new(48, 12, 1);
    let lost = Vec::from_iter((0..48).map(ShardId).filter(|&it| cluster.map().names(it, ServerId(5))));
    let (before, mut takers) = (cluster.map().clone(), BTreeMap::new());
    cluster.servers.remove(&5);
    cluster.servers.insert(12, 12);
    for _ in 0..50 {
        cluster.tick();
        for &shard in &lost {
            let members = cluster.map().placement(shard).members();
            if let Some(taker) = members.into_iter().find(|it| !before.names(shard, it.server)) {
                takers.entry(shard).or_insert(taker.server);
            }
        }
    }
    assert_eq!((lost.len(), BTreeSet::from_iter(takers.values()).len()), (8, 8));
    cluster.run(60);
    assert_eq!(cluster.spread(2), (8, 8));
}

#[test]
fn servers_get_copies_in_proportion_to_their_memory_and_then_keep_them() {
    let mut cluster = Cluster::new(42, 6, 1);
    cluster.budgets = (0..6).map(|server| (server, 1 << 30 << (server / 2))).collect();
    cluster.run(120);
    assert_eq!([0, 1, 2, 3, 4, 5].map(|it| cluster.copies_on(it)), [6, 6, 12, 12, 24, 24]);
    let learners = cluster.learners;
    cluster.run(60);
    assert_eq!(cluster.learners, learners);
}

#[test]
fn budgets_that_hardly_differ_move_no_copy() {
    let mut cluster = Cluster::new(10, 3, 1);
    for turn in 0..3 {
        cluster.budgets = (0..3).map(|it| (it, (100 << 30) + u64::from(it == turn) * (1 << 30))).collect();
        cluster.run(20);
    }
    assert_eq!(cluster.learners, 0);
}

#[test]
fn a_server_that_is_nearly_out_of_memory_gives_to_a_newcomer_first() {
    for full in 0..12 {
        let mut cluster = Cluster::new(24, 12, 1);
        cluster.out_of_memory.insert(full);
        cluster.servers.insert(12, 12);
        let relieved = |cluster: &Cluster| {
            Vec::from_iter(cluster.map().shards.iter().filter_map(|it| Some(it.learner?.replaces.0)))
        };
        while relieved(&cluster).is_empty() {
            cluster.tick();
        }
        assert!(relieved(&cluster).contains(&full), "another gives first");
        cluster.run(60);
        assert_eq!(cluster.copies_on(full), 0, "it gives for as long as it lacks memory");
    }
}

#[test]
fn a_dead_server_leaves_the_map_after_an_hour_unless_a_shard_may_need_it() {
    for (servers, leaves) in [(3, true), (2, false)] {
        let mut cluster = Cluster::new(2, servers, 1);
        cluster.servers.remove(&0);
        cluster.run(3590);
        assert!(cluster.map().servers.contains_key(&ServerId(0)));
        cluster.run(20);
        assert_eq!(cluster.map().servers.contains_key(&ServerId(0)), !leaves);
        cluster.servers.insert(0, 0);
        cluster.run(60);
        assert!(cluster.copies_on(0) > 0, "it is in service when it comes back");
    }
}

#[test]
fn a_newcomer_that_the_map_has_no_room_for_is_refused() {
    let mut cluster = Cluster::new(2, 3, 1);
    let with_long_name = |cluster: &Cluster, server| {
        let mut report = Report { member: member(server), replicas: Vec::new(), ..cluster.report(0) };
        report.contact.machine = "m".repeat(50_000);
        report
    };
    let admitted = (3..100).take_while(|&server| {
        let report = with_long_name(&cluster, server);
        let fits = cluster.coordinator.check_room_for(&report).is_ok();
        if fits {
            cluster.coordinator.handle_report(cluster.now, report);
        }
        fits
    });
    assert!((15..25).contains(&admitted.count()));
    cluster.tick();
    let mut stored = Vec::new();
    frame::serialize(cluster.map(), &mut stored);
    assert!(cluster.map().servers.len() > 15 && stored.len() < MAX_MAP_BYTES);
    assert!(cluster.coordinator.check_room_for(&cluster.report(0)).is_ok());
}

fn holders_of_first(cluster: &Cluster) -> Vec<u32> {
    cluster.map().shards[0].newest().unwrap().members().map(|it| it.server.0).collect()
}

/// Each holder is well, slow, full, drained or dead, in every combination. No copy ever ends, so only the dead may go.
#[test]
fn no_mix_of_ailments_costs_a_holder_that_has_not_failed() {
    for (third, per_machine) in
        [(None, 1), (Some(ThirdRole::Copy), 1), (Some(ThirdRole::Archive), 1), (Some(ThirdRole::Archive), 2)]
    {
        for mix in 0..5u32.pow(2 + u32::from(third.is_some())) {
            let mut cluster = with_third_holder(third, 4, 8, per_machine);
            let (before, holders) = (cluster.map().clone(), holders_of_first(&cluster));
            cluster.adjust = Box::new(move |server, it| {
                it.learner = it.learner.map(|(learner, _)| (learner, FollowerStatus::Behind));
                if !before.names(it.shard, ServerId(server)) {
                    (it.rows, it.memory_bytes) = (RowsHeld::Missing, 0);
                }
            });
            for (place, &server) in (0..).zip(&holders) {
                match mix / 5u32.pow(place) % 5 {
                    0 => {}
                    1 => _ = cluster.link_us.insert(server, 48_000),
                    2 => _ = cluster.disk_bytes.insert(server, 0),
                    3 => _ = cluster.change(Change::Drain { server: ServerId(server), drained: true }),
                    _ => _ = cluster.servers.remove(&server),
                }
            }
            cluster.run(20);
            let mut alive = holders.iter().filter(|it| cluster.servers.contains_key(it));
            assert!(alive.all(|it| holders_of_first(&cluster).contains(it)), "{third:?}, mix {mix}");
        }
    }
}

#[test]
fn a_full_disk_is_named_with_the_dead_server_that_it_keeps_a_log_for() {
    let mut cluster = Cluster::new(1, 3, 1);
    let [primary, dead] = holders_of_first(&cluster)[..] else { panic!("no pair") };
    cluster.disk_bytes.extend([(primary, 0), (3 - primary - dead, 1)]);
    cluster.servers.remove(&dead);
    let full = |dead: &[u32]| FullDisk {
        server: ServerId(primary),
        keeps_log_for: dead.iter().copied().map(ServerId).collect(),
    };
    cluster.run(5);
    assert_eq!(cluster.coordinator.full_disks(), [full(&[dead])]);
    cluster.change(Change::Forget { server: ServerId(dead) }).unwrap();
    cluster.run(1);
    assert_eq!(cluster.coordinator.full_disks(), [full(&[])]);
}

#[test]
fn a_copy_that_was_found_at_a_start_counts_only_once_it_has_been_read() {
    for (is_unread, tolerated) in [(true, 0), (false, 1)] {
        let mut cluster = Cluster::new(1, 2, 1);
        let backup = holders_of_first(&cluster)[1];
        cluster.adjust = Box::new(move |server, it| {
            if server == backup {
                (it.rows, it.is_unread) = (RowsHeld::Loading, is_unread);
            }
        });
        cluster.tick();
        assert_eq!(cluster.coordinator.losses_tolerated(ShardId(0)), tolerated);
    }
}

#[test]
fn an_archive_moves_for_good_if_the_rest_of_its_next_base_does_not_fit() {
    for (arrived, moves) in [(0, true), (SHARD_BYTES / 2, false)] {
        let mut cluster = with_third_holder(Some(ThirdRole::Archive), 1, 4, 1);
        let archive = holders_of_first(&cluster)[2];
        cluster.adjust = Box::new(move |_, it| (it.rows_bytes, it.next_base_bytes) = (SHARD_BYTES, arrived));
        cluster.disk_bytes.insert(archive, SHARD_BYTES * 3 / 4);
        cluster.run(5);
        assert_eq!(holders_of_first(&cluster).contains(&archive), !moves);
        assert!(cluster.map().is_redundant() && cluster.learners == usize::from(moves));
    }
}

#[test]
fn nor_does_it_take_its_place_back_after_a_failure_while_another_server_has_room() {
    for servers in [3, 4] {
        let mut cluster = with_third_holder(Some(ThirdRole::Archive), 1, servers, 1);
        let archive = holders_of_first(&cluster)[2];
        cluster.adjust = Box::new(move |server, it| {
            it.rows_bytes = SHARD_BYTES;
            it.learner = it.learner.map(|(learner, _)| (learner, FollowerStatus::Behind));
            if it.is_archive && server != archive {
                it.rows = RowsHeld::Missing;
            }
        });
        cluster.closing.insert(archive, cluster.report(archive).replicas);
        cluster.servers.remove(&archive);
        cluster.run(3);
        cluster.servers.insert(archive, archive);
        cluster.disk_bytes.insert(archive, SHARD_BYTES / 2);
        cluster.run(3);
        assert_eq!(cluster.map().shards[0].learner.unwrap().member == member(archive), servers == 3);
    }
}

#[test]
fn long_waits_for_both_followers_of_one_shard_do_not_make_its_primary_slow() {
    let mut cluster = with_three_copies(12, 12, 1);
    let before = cluster.map().shards.clone();
    cluster.adjust = Box::new(|_, it| {
        if it.shard == ShardId(0) {
            for waits in [&mut it.backup_waits, &mut it.third_waits] {
                waits.total_us *= 90;
            }
        }
    });
    cluster.run(60);
    assert_eq!((cluster.coordinator.slow_servers(), &cluster.map().shards), (vec![], &before));
}

#[test]
fn a_slow_primary_whose_reports_are_late_keeps_its_copy() {
    let mut cluster = Cluster::new(8, 4, 1);
    let led =
        Vec::from_iter((0..8).filter(|&it| cluster.map().shards[it].members().next() == Some(member(0))));
    cluster.slow.insert(0);
    // No decision is stored until it has been found slow, and its reports have stopped.
    cluster.is_store_down = true;
    cluster.run(15);
    assert!(cluster.is_only_relieved(0));
    cluster.servers.remove(&0);
    for tick in 0..50 {
        cluster.is_store_down = tick < 15;
        cluster.coordinator.handle_ping(cluster.now, member(0), true);
        cluster.tick();
    }
    assert!(led.iter().all(|&shard| cluster.map().shards[shard].members().any(|it| it == member(0))));
}

#[test]
fn a_copy_that_keeps_filling_its_disk_is_tried_more_and_more_seldom() {
    let mut cluster = Cluster::new(1, 3, 1);
    let third = 3 - holders_of_first(&cluster).iter().sum::<u32>();
    cluster.adjust = Box::new(move |server, it| {
        it.learner = it.learner.map(|(learner, _)| (learner, FollowerStatus::Behind));
        if server == third {
            it.rows = RowsHeld::Missing;
        }
    });
    cluster.change(TOLERATE_TWO).unwrap();
    let mut tries_after = |seconds| {
        for _ in 0..seconds {
            cluster.disk_bytes = BTreeMap::from_iter((cluster.copies_on(third) > 0).then_some((third, 0)));
            cluster.run(1);
        }
        cluster.learners
    };
    assert_eq!([50, 200, 200].map(&mut tries_after), [2, 3, 4]);
}

#[test]
fn a_server_that_is_out_of_memory_gives_one_copy_at_a_time_though_the_counts_are_even() {
    let mut cluster = Cluster::new(8, 4, 1);
    cluster.out_of_memory.insert(0);
    for _ in 0..100 {
        cluster.tick();
        assert!(cluster.map().shards.iter().filter(|it| it.learner.is_some()).count() <= 1);
    }
    assert_eq!(cluster.copies_on(0), 0);
}

#[test]
fn a_former_third_holder_that_cannot_be_dialled_displaces_no_learner() {
    let mut cluster = with_three_copies(1, 4, 1);
    let holders = holders_of_first(&cluster);
    let (former, newcomer) = (holders[2], 6 - holders.iter().sum::<u32>());
    cluster.adjust = Box::new(move |server, it| {
        it.learner = it.learner.map(|(learner, _)| (learner, FollowerStatus::Behind));
        if server == newcomer {
            it.rows = RowsHeld::Missing;
        }
    });
    cluster.closing.insert(former, cluster.report(former).replicas);
    cluster.servers.remove(&former);
    cluster.run(3);
    cluster.servers.insert(former, former);
    cluster.unreachable.insert(former);
    cluster.run(3);
    assert_eq!(cluster.map().shards[0].learner.unwrap().member, member(newcomer));
}

#[test]
fn a_full_third_holder_is_given_up_when_the_operator_asks() {
    for role in [ThirdRole::Copy, ThirdRole::Archive] {
        let mut cluster = with_third_holder(Some(role), 1, 3, 1);
        let third = holders_of_first(&cluster)[2];
        cluster.disk_bytes.insert(third, 0);
        cluster.run(5);
        cluster.change(Change::SetThirdHolder(None)).unwrap();
        cluster.run(1);
        assert!(cluster.copies_on(third) == 0 && cluster.map().is_redundant());
    }
}

#[test]
fn a_full_disk_is_relieved_by_a_slow_server_if_there_is_no_other() {
    for is_on_trial in [false, true] {
        let mut cluster = Cluster::new(6, 3, 1);
        cluster.slow.insert(0);
        cluster.run(15);
        assert_eq!(cluster.copies_on(0), 0);
        if is_on_trial {
            cluster.slow.clear();
            while cluster.coordinator.standing(ServerId(0)) != Some(Standing::OnTrial) {
                cluster.tick();
            }
        }
        cluster.disk_bytes.insert(1, 0);
        cluster.run(6);
        assert_eq!(cluster.copies_on(1), 0, "on trial: {is_on_trial}");
    }
}

#[test]
fn two_of_three_holders_whose_logs_wait_for_room_are_both_replaced() {
    for well in 0..3 {
        let mut cluster = with_three_copies(1, 5, 1);
        let mut full = holders_of_first(&cluster);
        full.remove(well);
        cluster.disk_bytes.extend(full.iter().map(|&server| (server, 0)));
        cluster.slow.extend(&full);
        cluster.run(10);
        assert!(full.iter().all(|&server| cluster.copies_on(server) == 0) && cluster.map().is_redundant());
    }
}
