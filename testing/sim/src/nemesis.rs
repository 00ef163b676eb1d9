//! Chooses faults at random, and aims them: at whoever holds a shard, and at the moment the map changes.
//!
//! It keeps to what is promised in one respect only. A second disk loses data only after the cluster
//! has been whole since the first, unless every shard had three copies: then that holds for a third disk. Everything else
//! may overlap.
//!
//! The faults are kills in the middle of a write; power cuts that tear and reorder sectors; wiped, old, corrupt, full,
//! slow and failing disks; pauses; partitions in one direction or both; lost, late and repeated messages; congested
//! links; hung replicas; refused connections; drifting clocks; drains; and the loss of coordinators and of etcd's
//! replies.

use std::time::Duration;

use embank_placement::{Change, Durability};
use embank_replica::Headroom;
use embank_rows::TableId;
use embank_wire::{Retention, Staleness, TableInfo, ThirdRole};
use rand::Rng;
use rand::seq::IteratorRandom;

use crate::env::Event;
use crate::fault::{DiskFault, Fault, Stop};
use crate::hosts::{Host, host_number};
use crate::loader::LoadKind;
use crate::plan::{Training, pick};
use crate::removals::{self, Removals};
use crate::retention;
use crate::rival::Rival;
use crate::roll_backs::{self, RollBacks};
use crate::world::World;

const ATTACK_DURATION: Duration = Duration::from_secs(20);

pub(crate) type Attack = fn(&mut World, usize);

/// Each run uses a random half of these, so that rare combinations get their turn.
const ATTACKS: [Attack; 20] = [
    crash,
    crash,
    cut_all_power,
    leave,
    damage_disk,
    damage_disk,
    slow_or_fill_disk,
    pause,
    pause,
    hang,
    crash_in_plain_sight,
    raise_firewall,
    drop_packets,
    isolate,
    strand,
    cut_links,
    hit_control_plane,
    hit_worker,
    resize,
    change_tables,
];

pub(crate) fn attack(world: &mut World) {
    let is_killing = world.env.plan.training != Training::Undeclared && world.env.plan.script.is_none();
    attack_with(world, if is_killing { &[kill_trainer] } else { &[] });
}

/// Attacks while an operator drops the workers' tables, changes their bounds and restores checkpoints.
pub(crate) fn attack_with_table_changes(world: &mut World) {
    world.env.oracle.expects_drops = true;
    let tables = world.map.catalog.tables.clone();
    attack_with(world, &[drop_table, drop_table, change_bounds, change_bounds, change_bounds, restore]);
    // No job can start without its tables.
    world.recover();
    tables.iter().for_each(|table| open_table(world, &table.name, table));
}

/// Attacks while evaluators load state dicts, which changes no row.
pub(crate) fn attack_with_fences(world: &mut World) {
    let is_killing = world.env.plan.training != Training::Undeclared && world.env.plan.script.is_none();
    world.watch_loads();
    let evaluate: Attack = |world, _| load(world, LoadKind::Evaluate);
    attack_with(world, &[[evaluate; 8].as_slice(), if is_killing { &[kill_trainer] } else { &[] }].concat());
}

/// Attacks while other processes load tables and reset their state, often just as workers begin to train.
pub(crate) fn attack_with_loads(world: &mut World) {
    world.watch_loads();
    attack_with(
        world,
        &[
            any_load,
            any_load,
            load_at_a_start,
            load_at_a_start,
            load_at_a_start,
            pause_worker,
            cut_worker_off,
        ],
    );
}

/// Attacks the hosts of tables that have a `ttl`. Some runs are calm.
pub(crate) fn attack_watermarks(world: &mut World) {
    let is_calm = world.env.plan.mishaps == 0.0 && world.env.chance(0.3);
    world.watch_expiry(is_calm);
    if is_calm {
        world.run_for(ATTACK_DURATION);
    } else {
        attack_with(
            world,
            &[pause_worker, pause_worker, cut_worker_off, cut_worker_off, hang_trainers, crash],
        );
    }
}

fn attack_with(world: &mut World, extra: &[Attack]) {
    let mut attacks: Vec<Attack> = ATTACKS.into_iter().filter(|_| world.env.chance(0.5)).collect();
    attacks.push(pick(&mut world.env.rng, &ATTACKS));
    attacks.extend(extra);
    if world.env.plan.settings.third_holder.is_some() {
        attacks.extend([damage_two_disks, damage_two_disks, damage_two_disks, strand_two, go_without_thirds]);
    }
    attacks.extend(world.env.plan.tier.iter().flat_map(|_| crate::tier_attacks::ATTACKS));
    let gap = Duration::from_millis(pick(&mut world.env.rng, &[800, 2000, 5000]));
    let end = world.now() + ATTACK_DURATION;
    while world.now() < end {
        let (revision, wait) = (world.map.revision, world.env.up_to(gap));
        if !world.env.chance(0.4) {
            world.run_for(wait);
        } else if world.run_until(gap, |world| world.map.revision > revision) {
            let moment = world.env.up_to(world.env.plan.latency * 8);
            world.run_for(moment);
        }
        world.forget_healed_harm();
        let victim = choose_victim(world);
        if world.env.chance(0.3) {
            world.inject(Fault::CopyDisk(victim));
        }
        world.env.count("faults", 1);
        pick(&mut world.env.rng, &attacks)(world, victim);
    }
}

/// Keeps shards moving, and strikes as a learner is first waited for or as a pair is switched. Often only some hear of that.
pub(crate) fn attack_moves(world: &mut World) {
    let attacks: [Attack; 10] = [
        crash,
        crash,
        crash_in_plain_sight,
        cut_all_power,
        damage_disk,
        pause,
        strand,
        isolate,
        cut_links,
        raise_firewall,
    ];
    (0..world.servers.len()).for_each(|server| world.inject(Fault::Start(Host::Server(server))));
    let end = world.now() + ATTACK_DURATION * 2;
    while world.now() < end {
        let drained = world.map.servers.iter().find(|(_, entry)| entry.drained).map(|(&server, _)| server);
        let victim = choose_victim(world);
        let server = drained.unwrap_or(world.id(victim));
        world.inject(Fault::Change(Change::Drain { server, drained: drained.is_none() }));
        let (before, counts_waits) = (world.map.clone(), world.env.chance(0.3));
        let moving = |world: &World| {
            (0..).zip(&before.shards).zip(&world.map.shards).find_map(|((shard, old), new)| {
                let is_switched = new.epoch() > old.epoch() && new.forming.is_none() && !new.is_settled();
                let is_awaited = new.learner.is_some_and(|it| it.is_awaited) && new.learner != old.learner;
                (if counts_waits { is_awaited } else { is_switched }).then_some(shard)
            })
        };
        world.run_until(Duration::from_secs(3), |world| moving(world).is_some());
        let Some(shard) = moving(world) else { continue };
        world.env.count("moves attacked", 1);
        let mut links = Vec::new();
        for host in Vec::from_iter(world.hosts().filter(|it| matches!(it, Host::Server(_) | Host::Worker(_))))
        {
            let coordinators = if world.env.chance(0.4) { world.coordinators.len() } else { 0 };
            links.extend((0..coordinators).map(|number| (Host::Coordinator(number), host)));
        }
        for_a_while(world, Fault::Cut(links.clone()), Fault::Mend(links));
        for _ in 0..world.env.rng.random_range(1..4) {
            let latencies = pick(&mut world.env.rng, &[0, 3, 10, 100]);
            let moment = world.env.up_to(world.env.plan.latency * latencies);
            world.run_for(moment);
            world.forget_healed_harm();
            let former = before.shards[shard as usize].members().map(|it| host_number(it.server));
            let involved = Vec::from_iter(world.holders(shard).into_iter().chain(former));
            let victim = pick(&mut world.env.rng, &involved);
            world.env.count("faults", 1);
            if world.env.chance(0.3) {
                world.inject(Fault::CopyDisk(victim));
            }
            match world.env.chance(0.2) {
                true => hit_control_plane(world, victim),
                false => pick(&mut world.env.rng, &attacks)(world, victim),
            }
        }
    }
}

/// Gives each server about as much memory as the fullest one uses, and then attacks.
pub(crate) fn attack_with_little_memory(world: &mut World) {
    world.run_for(Duration::from_secs(4));
    let used = (0..world.servers.len()).map(|server| world.memory_bytes(server)).max().unwrap_or(0);
    for server in 0..world.servers.len() {
        let percent = pick(&mut world.env.rng, &[50, 105, 120, 130, 160]);
        world.inject(Fault::SetMemoryBudget(server, used * percent / 100));
    }
    attack(world);
}

/// Attacks while another job wants the room of the workers' rounds, and workers pause for long enough to lose it.
pub(crate) fn attack_with_rival(world: &mut World) {
    world.env.rival = Some(Rival::new(world.env.cluster(), world.now() + ATTACK_DURATION));
    let last = if world.env.plan.script.is_none() { kill_trainer } else { pause_worker };
    attack_with(world, &[pause_worker, pause_worker, pause_worker, last]);
}

/// Attacks the hosts of a job whose launcher changes its members, with cause and without.
pub(crate) fn attack_members(world: &mut World) {
    let reshuffle: Attack = |world, _| {
        let env = &mut world.env;
        let kept = env.rng.random_range(0..env.plan.workers);
        let workers = (0..env.plan.workers).filter(|&it| it == kept || env.chance(0.7)).collect();
        env.launcher.iter_mut().next().expect("the plan has one").announce(workers, &mut env.rng);
    };
    attack_with(
        world,
        &[reshuffle, reshuffle, reshuffle, hit_worker, pause_worker, cut_worker_off, kill_trainer],
    );
    world.env.launcher.iter_mut().for_each(|launcher| launcher.expels = false);
}

/// Attacks while rows are removed and written again, and also some that are `in_use` by the workers.
pub(crate) fn attack_with_removals(world: &mut World, in_use: bool) {
    begin_removals(world, in_use);
    attack(world);
}

/// The same, while the workers' tables admit, expire and evict rows, are checkpointed, and have their retention changed.
pub(crate) fn attack_with_retention(world: &mut World) {
    watch_retention(world);
    let is_job = world.env.plan.training != Training::Undeclared;
    attack_with(world, if is_job { &[change_retention, kill_trainer] } else { &[change_retention] });
}

/// The same for tables that keep all rows at first, and whose retention is also lifted, and changed during outages.
pub(crate) fn attack_with_late_retention(world: &mut World) {
    watch_retention(world);
    attack_with(world, &[change_retention, change_retention, lift_retention, change_retention_in_outage]);
}

/// Attacks while a table of its own is rolled back.
pub(crate) fn attack_with_roll_backs(world: &mut World) {
    let model = world.map.catalog.tables.last().expect("a plan has tables").clone();
    open_table(world, roll_backs::TABLE, &model);
    world.env.roll_backs =
        Some(RollBacks::new(world.env.plan.settings.shards, world.now() + ATTACK_DURATION));
    attack(world);
}

fn watch_retention(world: &mut World) {
    world.watch_retention();
    begin_removals(world, true);
}

fn begin_removals(world: &mut World, in_use: bool) {
    let tables = world.map.catalog.tables.len();
    open_table(world, removals::TABLE, &world.map.catalog.tables[tables - 1].clone());
    let last = in_use.then(|| world.map.catalog.tables[tables - 1].clone());
    let losing_rows = last.iter().chain(world.map.catalog.named(removals::TABLE));
    world.env.oracle.forgetful_tables.extend(losing_rows.map(|table| table.id));
    let (shards, until) = (world.env.plan.settings.shards, world.now() + ATTACK_DURATION);
    world.env.removals = Some(Removals::new(world.env.cluster(), shards, last, until));
}

/// Asks for a table like `model` until there is one of that name.
fn open_table(world: &mut World, name: &str, model: &TableInfo) {
    for _ in 0..60 {
        let (spec, staleness) = (model.spec, Some(model.staleness));
        world.inject(Fault::Change(Change::OpenTable {
            name: name.into(),
            spec,
            staleness,
            retention: None,
            by_operator: false,
        }));
        if world.run_until(Duration::from_secs(1), |world| world.map.catalog.named(name).is_some()) {
            break;
        }
    }
}

fn choose_victim(world: &mut World) -> usize {
    let shard = world.env.rng.random_range(0..world.env.plan.settings.shards);
    let mut choices = world.holders(shard);
    choices.push(world.env.rng.random_range(0..world.servers.len()));
    pick(&mut world.env.rng, &choices)
}

/// Injects `fault`, and `repair` after a time that is short, near the failure timeout, or long.
pub(crate) fn for_a_while(world: &mut World, fault: Fault, repair: Fault) {
    world.inject(fault);
    let longest = Duration::from_millis(pick(&mut world.env.rng, &[100, 1500, 3000, 12_000]));
    let delay = world.env.up_to(longest);
    world.env.schedule(delay, Event::Fault(repair));
}

/// Whether a disk may lose data now. If so, it counts against those that may until the cluster is whole again.
pub(crate) fn may_lose_data(world: &mut World) -> bool {
    if world.map.settings.min_copies < 2 {
        return false;
    }
    if std::mem::replace(&mut world.has_harmed_disk, true) {
        let may = std::mem::take(&mut world.may_harm_second_disk);
        world.env.count("second disks harmed", may.into());
        return may;
    }
    world.may_harm_second_disk = world.has_three_copies() && !world.has_hidden_damage();
    true
}

/// Where acknowledgements do not wait for the disk, any crash loses data.
fn may_crash(world: &mut World) -> bool {
    world.map.settings.durability == Durability::Disk || may_lose_data(world)
}

fn crash(world: &mut World, victim: usize) {
    let how =
        if may_crash(world) { pick(&mut world.env.rng, &[Stop::Kill, Stop::PowerCut]) } else { Stop::Clean };
    for_a_while(world, Fault::Stop(victim, how), Fault::Start(Host::Server(victim)));
}

fn cut_all_power(world: &mut World, _: usize) {
    let how = if world.map.settings.durability == Durability::Disk { Stop::PowerCut } else { Stop::Clean };
    for server in 0..world.servers.len() {
        for_a_while(world, Fault::Stop(server, how), Fault::Start(Host::Server(server)));
    }
    for host in (0..world.coordinators.len()).map(Host::Coordinator) {
        for_a_while(world, Fault::Kill(host), Fault::Start(host));
    }
}

fn leave(world: &mut World, victim: usize) {
    for_a_while(world, Fault::Leave(victim), Fault::Start(Host::Server(victim)));
}

fn damage_disk(world: &mut World, victim: usize) {
    use DiskFault::{Corrupt, CorruptRows, Replace, RollBack, Wipe};
    if may_lose_data(world) {
        let how = pick(&mut world.env.rng, &[Wipe, Replace, RollBack, RollBack, Corrupt, CorruptRows]);
        world.env.count("disks wiped, rolled back or corrupted", 1);
        for_a_while(world, Fault::Harm(victim, how), Fault::Start(Host::Server(victim)));
    }
}

/// Damages the disks of two holders of a shard, at once or a little apart. It first gives the cluster time to heal.
fn damage_two_disks(world: &mut World, _: usize) {
    world.run_until(Duration::from_secs(5), World::has_three_copies);
    world.forget_healed_harm();
    let victims = two_holders(world);
    let longest = Duration::from_millis(pick(&mut world.env.rng, &[0, 100, 3000]));
    for victim in victims {
        damage_disk(world, victim);
        let gap = world.env.up_to(longest);
        world.run_for(gap);
    }
}

/// Cuts two holders of a shard and a worker off from all else. The two go on together, while the third takes over.
fn strand_two(world: &mut World, _: usize) {
    let worker = Host::Worker(world.env.rng.random_range(0..world.workers.len()));
    let side = Vec::from_iter(two_holders(world).into_iter().map(Host::Server).chain([worker]));
    let links = world.links_around(&side);
    for_a_while(world, Fault::Cut(links.clone()), Fault::Mend(links));
}

fn two_holders(world: &mut World) -> Vec<usize> {
    let shard = world.env.rng.random_range(0..world.env.plan.settings.shards);
    world.holders(shard).into_iter().take(3).choose_multiple(&mut world.env.rng, 2)
}

/// Has the cluster tolerate only one loss for a while, or load its archives. It may stay so, if the call that undoes this is refused.
fn go_without_thirds(world: &mut World, _: usize) {
    world.may_harm_second_disk = false;
    let set = |role| Fault::Change(Change::SetThirdHolder(role));
    let usual = world.env.plan.settings.third_holder;
    let loads_archives = usual == Some(ThirdRole::Archive) && world.env.chance(0.5);
    for_a_while(world, set(loads_archives.then_some(ThirdRole::Copy)), set(usual));
}

fn slow_or_fill_disk(world: &mut World, victim: usize) {
    let rng = &mut world.env.rng;
    let (kind, writes, has_memory) = (rng.random_range(0..3), rng.random_range(0..20), rng.random());
    let delay = Duration::from_millis(pick(rng, &[100, 1000, 10_000]));
    match kind {
        0 if world.map.settings.durability == Durability::Disk => {
            for_a_while(world, Fault::FailDisk(victim, writes), Fault::Start(Host::Server(victim)));
        }
        1 => for_a_while(world, Fault::SlowDisk(victim, delay), Fault::SlowDisk(victim, Duration::ZERO)),
        _ => {
            let headroom = Headroom { memory: has_memory, disk: !has_memory };
            for_a_while(
                world,
                Fault::SetHeadroom(victim, headroom),
                Fault::SetHeadroom(victim, Headroom::AMPLE),
            );
        }
    }
}

fn pause(world: &mut World, victim: usize) {
    for_a_while(world, Fault::Pause(Host::Server(victim)), Fault::Resume(Host::Server(victim)));
}

fn pause_worker(world: &mut World, _: usize) {
    let worker = Host::Worker(world.env.rng.random_range(0..world.env.plan.workers));
    for_a_while(world, Fault::Pause(worker), Fault::Resume(worker));
}

fn hang_trainers(world: &mut World, _: usize) {
    let worker = world.env.rng.random_range(0..world.env.plan.workers);
    for_a_while(world, Fault::HangTrainers(worker, true), Fault::HangTrainers(worker, false));
}

/// Cuts all of a worker's links, or some, each in one direction.
fn cut_worker_off(world: &mut World, _: usize) {
    let worker = Host::Worker(world.env.rng.random_range(0..world.env.plan.workers));
    let (mut links, share) = (world.links_around(&[worker]), pick(&mut world.env.rng, &[0.4, 1.0]));
    links.retain(|_| world.env.chance(share));
    for_a_while(world, Fault::Cut(links.clone()), Fault::Mend(links));
}

fn load(world: &mut World, kind: LoadKind) {
    let mut tables = Vec::from_iter((1..).map(TableId).take(world.env.plan.tables().count()));
    if world.env.chance(0.5) {
        tables = vec![pick(&mut world.env.rng, &tables)];
    }
    let load = if world.env.chance(0.2) { Fault::HalfLoad } else { Fault::Load };
    world.inject(load(kind, tables));
}

fn any_load(world: &mut World, _: usize) {
    let kind = pick(&mut world.env.rng, &[LoadKind::Evaluate, LoadKind::Overwrite, LoadKind::ResetState]);
    load(world, kind);
}

/// Has loads race each other, a worker's restart, and its pause or cut.
fn load_at_a_start(world: &mut World, victim: usize) {
    let restart: Attack = |world, _| {
        let worker = world.env.rng.random_range(0..world.workers.len());
        world.inject(Fault::Kill(Host::Worker(worker)));
    };
    for _ in 0..4 {
        pick(&mut world.env.rng, &[any_load, any_load, restart, restart, pause_worker, cut_worker_off])(
            world, victim,
        );
        let moment = world.env.up_to(world.env.plan.latency * 16);
        world.run_for(moment);
    }
}

fn hang(world: &mut World, victim: usize) {
    for_a_while(world, Fault::Hang(victim, true), Fault::Hang(victim, false));
}

fn crash_in_plain_sight(world: &mut World, victim: usize) {
    crash(world, victim);
    world.inject(Fault::Refuse(victim));
}

/// The coordinators take a server for crashed, while it goes on serving a worker that is not told.
fn raise_firewall(world: &mut World, victim: usize) {
    world.inject(Fault::Refuse(victim));
    strand(world, victim);
}

fn drop_packets(world: &mut World, _: usize) {
    for_a_while(world, Fault::DropPackets(0.2), Fault::DropPackets(0.0));
}

/// Cuts a server off, along with a few others, who go on talking to it.
fn isolate(world: &mut World, victim: usize) {
    let side: Vec<Host> =
        world.hosts().filter(|&host| host == Host::Server(victim) || world.env.chance(0.25)).collect();
    let links = world.links_around(&side);
    for_a_while(world, Fault::Cut(links.clone()), Fault::Mend(links));
}

/// Cuts a server and a worker off from the coordinators alone. The one is deposed, and neither is told.
fn strand(world: &mut World, victim: usize) {
    let worker = Host::Worker(world.env.rng.random_range(0..world.workers.len()));
    let mut links = world.links_around(&[Host::Server(victim), worker]);
    links.retain(|link| matches!(link, (Host::Coordinator(_), _) | (_, Host::Coordinator(_))));
    for_a_while(world, Fault::Cut(links.clone()), Fault::Mend(links));
}

/// Cuts some of a server's links, each in one direction.
fn cut_links(world: &mut World, victim: usize) {
    let mut links = world.links_around(&[Host::Server(victim)]);
    links.retain(|_| world.env.chance(0.3));
    for_a_while(world, Fault::Cut(links.clone()), Fault::Mend(links));
}

fn hit_control_plane(world: &mut World, _: usize) {
    let host = Host::Coordinator(world.map.leader.map_or(0, |leader| leader.0 as usize));
    let links = match world.env.rng.random_range(0..5) {
        0 => return for_a_while(world, Fault::Kill(host), Fault::Start(host)),
        1 => return for_a_while(world, Fault::Pause(host), Fault::Resume(host)),
        2 => return for_a_while(world, Fault::Pause(Host::Etcd), Fault::Resume(Host::Etcd)),
        3 => vec![(Host::Etcd, host)],
        _ => world.links_around(&[host, Host::Etcd]),
    };
    for_a_while(world, Fault::Cut(links.clone()), Fault::Mend(links));
}

fn hit_worker(world: &mut World, _: usize) {
    let host = Host::Worker(world.env.rng.random_range(0..world.workers.len()));
    if world.env.chance(0.3) && world.env.plan.script.is_none() {
        world.inject(Fault::Kill(host));
    } else {
        for_a_while(world, Fault::Pause(host), Fault::Resume(host));
    }
}

fn kill_trainer(world: &mut World, _: usize) {
    let worker = world.env.rng.random_range(0..world.workers.len());
    world.inject(Fault::KillTrainer(worker));
}

fn resize(world: &mut World, victim: usize) {
    if let Some(stopped) = (0..world.servers.len()).find(|&server| !world.is_running(server)) {
        world.inject(Fault::Start(Host::Server(stopped)));
    }
    let server = world.id(victim);
    let drain = |drained| Fault::Change(Change::Drain { server, drained });
    for_a_while(world, drain(true), drain(false));
}

/// Makes and drops a table that nobody uses. Every primary must log that, and holds its workers meanwhile.
fn change_tables(world: &mut World, _: usize) {
    let Some(&TableInfo { spec, staleness, .. }) = world.map.catalog.tables.first() else { return };
    let name = "scratch".to_owned();
    let open = Change::OpenTable {
        name: name.clone(),
        spec,
        staleness: Some(staleness),
        retention: None,
        by_operator: false,
    };
    for_a_while(world, Fault::Change(open), Fault::Change(Change::DropTable { name }));
}

fn choose_table(world: &mut World) -> Option<TableInfo> {
    let tables = &world.map.catalog.tables;
    tables.get(world.env.rng.random_range(0..tables.len().max(1))).cloned()
}

/// Drops a table, and later makes another of the same name.
fn drop_table(world: &mut World, _: usize) {
    let Some(TableInfo { name, spec, staleness, .. }) = choose_table(world) else { return };
    let open = Change::OpenTable {
        name: name.clone(),
        spec,
        staleness: Some(staleness),
        retention: None,
        by_operator: false,
    };
    for_a_while(world, Fault::Change(Change::DropTable { name }), Fault::Change(open));
}

fn change_bounds(world: &mut World, _: usize) {
    let Some(TableInfo { name, spec, staleness, .. }) = choose_table(world) else { return };
    let rng = &mut world.env.rng;
    let (read_bound, write_bound) = (pick(rng, &[0, 3, 16, 64]), pick(rng, &[1, 2, 3, 8, 16]));
    let staleness = Some(Staleness { read_bound, write_bound, adaptive: rng.random(), ..staleness });
    world.inject(Fault::Change(Change::OpenTable {
        name,
        spec,
        staleness,
        retention: None,
        by_operator: false,
    }));
}

fn change_retention(world: &mut World, _: usize) {
    let table = choose_table(world).filter(|table| world.env.oracle.is_forgetful(table.id));
    let Some(TableInfo { name, spec, .. }) = table else { return };
    let retention = Some(retention::draw(world.env.plan.rows, &mut world.env.rng));
    world.inject(Fault::Change(Change::OpenTable {
        name,
        spec,
        staleness: None,
        retention,
        by_operator: false,
    }));
}

fn lift_retention(world: &mut World, _: usize) {
    for TableInfo { name, spec, .. } in world.map.catalog.tables.clone() {
        let retention = Some(Retention::default());
        world.inject(Fault::Change(Change::OpenTable {
            name,
            spec,
            staleness: None,
            retention,
            by_operator: false,
        }));
    }
}

/// Sets a retention, and changes or lifts it just after a server has stopped, so that a sweep may be waiting.
fn change_retention_in_outage(world: &mut World, victim: usize) {
    change_retention(world, victim);
    let moment = world.env.up_to(world.env.plan.latency * 32);
    world.run_for(moment);
    pick(&mut world.env.rng, &[crash, pause, hang, isolate])(world, victim);
    pick(&mut world.env.rng, &[change_retention, lift_retention])(world, victim);
}

/// The step of a restore that workers see: a new history, in which one table is replaced and the others stay.
fn restore(world: &mut World, _: usize) {
    let Some(old) = choose_table(world) else { return };
    let mut catalog = world.map.catalog.clone();
    (catalog.revision, catalog.history) = (catalog.revision + 1, catalog.history.next());
    catalog.last_table = catalog.last_table.next();
    catalog.tables.retain(|table| table.id != old.id);
    catalog.tables.push(TableInfo { id: catalog.last_table, revision: catalog.revision, ..old });
    world.inject(Fault::Change(Change::ReplaceCatalog(catalog)));
}
