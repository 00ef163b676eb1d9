//! An operator who does what the runbook says, at any moment, and whose calls may arrive a second time.

use std::time::Duration;

use embank_placement::{Change, Durability};
use embank_rows::ShardId;
use rand::Rng;

use crate::fault::{Fault, Stop};
use crate::hosts::Host;
use crate::nemesis;
use crate::plan::pick;
use crate::world::World;

/// Attacks as usual, and then stages what brings an operator in.
pub(crate) fn attack(world: &mut World) {
    nemesis::attack(world);
    for drill in [accept_losses_while_servers_start, bring_back_a_former_holder, repeat_undone_calls] {
        world.recover();
        drill(world);
    }
}

/// Stops a server in a way that loses nothing.
fn stop(world: &mut World, server: usize) {
    let is_synced = world.map.settings.durability == Durability::Disk;
    world.inject(Fault::Stop(server, if is_synced { Stop::PowerCut } else { Stop::Clean }));
}

fn restart_coordinators(world: &mut World) {
    for host in (0..world.coordinators.len()).map(Host::Coordinator) {
        world.inject(Fault::Kill(host));
        world.inject(Fault::Start(host));
    }
}

/// All disks are sound and all servers have been started, so no loss may be accepted however long they take.
fn accept_losses_while_servers_start(world: &mut World) {
    let (history, servers) = (world.map.catalog.history, 0..world.servers.len());
    let away = world.holders(0);
    away.iter().for_each(|&server| stop(world, server));
    world.run_for(Duration::from_secs(8));
    for server in servers {
        let delay = world.env.up_to(Duration::from_secs(6));
        world.inject(Fault::StartSlowly(server, delay));
    }
    // A server says that it is ready once the coordinators have heard of its start.
    world.run_for(world.env.plan.latency * 2);
    if world.env.chance(0.5) {
        restart_coordinators(world);
    }
    let end = world.now() + Duration::from_secs(8);
    while world.now() < end {
        let shard = ShardId(world.env.rng.random_range(0..world.map.settings.shards));
        world.inject(Fault::Change(Change::AcceptLoss { shard }));
        let pause = world.env.up_to(Duration::from_millis(200));
        world.run_for(pause);
    }
    assert_eq!(world.map.catalog.history, history, "lost: a shard is given up while its servers start");
}

/// Its copy is the only one that runs, so it must stay, even if nobody has noticed yet that the holders are gone.
fn bring_back_a_former_holder(world: &mut World) {
    let holders = world.holders(0);
    let former = pick(&mut world.env.rng, &holders);
    stop(world, former);
    let is_replaced = |world: &World| world.is_fully_replicated() && !world.holders(0).contains(&former);
    if !world.run_until(Duration::from_secs(20), is_replaced) {
        return;
    }
    world.holders(0).into_iter().for_each(|server| stop(world, server));
    if world.env.chance(0.5) {
        restart_coordinators(world);
    }
    let longest = Duration::from_millis(pick(&mut world.env.rng, &[1, 1000, 8000]));
    let pause = world.env.up_to(longest);
    world.run_for(pause);
    world.inject(Fault::Start(Host::Server(former)));
    let is_deleted = world.run_until(Duration::from_secs(8), |world| world.replica(former, 0).is_none());
    assert!(!is_deleted, "lost: a former holder deletes its copy while both holders are down");
}

fn repeat_undone_calls(world: &mut World) {
    let server = world.id(world.holders(0)[0]);
    for drained in [true, false] {
        world.inject(Fault::Change(Change::Drain { server, drained }));
        world.run_for(Duration::from_secs(2));
    }
    let amended = world.map.amended;
    // Whether or not the drain was refused, nothing may come of it now.
    world.inject(Fault::RepeatCall(1));
    world.run_for(Duration::from_secs(2));
    assert_eq!(world.map.amended, amended, "repeated: a drain that was undone begins again");
}
