//! The attack on the map itself: a power cut, after which the store is empty or restored from a backup.
//!
//! The machines come back in any order. All the while a trainer tries to create tables, which must never get
//! an id that a shard knows, and an operator tries to write the map back.

use std::sync::Arc;
use std::time::Duration;

use embank_placement::{Change, ClusterMap, Durability};
use embank_wire::{ClusterId, TableInfo};

use crate::env::Event;
use crate::fault::{Fault, Stop};
use crate::hosts::Host;
use crate::nemesis;
use crate::plan::pick;
use crate::world::World;

const RETRY_INTERVAL: Duration = Duration::from_millis(300);
const RETRIES: usize = 60;

pub(crate) fn attack(world: &mut World) {
    let template = world.map.catalog.tables[0].clone();
    let backup_at = world.env.up_to(Duration::from_secs(2));
    world.run_for(backup_at);
    let backup = world.map.clone();
    if world.env.chance(0.5) {
        nemesis::attack(world);
    }
    world.recover();
    create_table(world, &template, "before");
    world.recover();

    // The power goes just as another table reaches the logs.
    create_table(world, &template, "last");
    world.run_until(Duration::from_secs(2), |world| world.map.catalog.named("last").is_some());
    let moment = world.env.up_to(Duration::from_millis(40));
    world.run_for(moment);
    cut_power(world);
    let blank = ClusterMap::new(ClusterId(!world.env.plan.seed), backup.settings);
    let found = if world.env.chance(0.7) { backup } else { Arc::new(blank) };
    world.inject(Fault::SetMap(found));

    for attempt in 0..RETRIES {
        create_table(world, &template, &format!("after-{}", attempt / 20));
        world.inject(Fault::RewriteMap);
        world.run_for(RETRY_INTERVAL);
    }
    assert!(world.map.catalog.named("before").is_some(), "stranded: a table is missing from the map");
}

pub(crate) fn attack_unsaved_epochs(world: &mut World) {
    world.recover();
    let backup = world.map.clone();
    let saved: Vec<_> = world.servers.iter().map(|server| server.saved_map.clone()).collect();
    let how = if backup.settings.durability == Durability::Disk { Stop::Kill } else { Stop::Clean };
    for _ in 0..pick(&mut world.env.rng, &[1, 1, 2, 4]) {
        let holders = world.holders(0);
        let holder = pick(&mut world.env.rng, &holders);
        world.inject(Fault::Stop(holder, how));
        let longest = Duration::from_millis(pick(&mut world.env.rng, &[300, 3000]));
        for fault in [None, Some(Fault::Start(Host::Server(holder)))] {
            fault.into_iter().for_each(|fault| world.inject(fault));
            let pause = world.env.up_to(longest);
            world.run_for(pause);
        }
    }
    cut_power(world);
    world.servers.iter_mut().zip(saved).for_each(|(server, saved)| server.saved_map = saved);
    let blank = ClusterMap::new(ClusterId(!world.env.plan.seed), backup.settings);
    let found = if world.env.chance(0.5) { backup } else { Arc::new(blank) };
    world.inject(Fault::SetMap(found));
    for _ in 0..RETRIES {
        world.inject(Fault::RewriteMap);
        world.run_for(RETRY_INTERVAL);
    }
}

fn create_table(world: &mut World, &TableInfo { spec, staleness, .. }: &TableInfo, name: &str) {
    world.inject(Fault::Change(Change::OpenTable {
        name: name.into(),
        spec,
        staleness: Some(staleness),
        retention: None,
        by_operator: false,
    }));
}

fn cut_power(world: &mut World) {
    let how = if world.map.settings.durability == Durability::Disk { Stop::PowerCut } else { Stop::Clean };
    let servers = (0..world.servers.len()).map(|server| (Host::Server(server), Fault::Stop(server, how)));
    let coordinators =
        (0..world.coordinators.len()).map(Host::Coordinator).map(|host| (host, Fault::Kill(host)));
    for (host, stop) in servers.chain(coordinators) {
        world.inject(stop);
        let longest = Duration::from_millis(pick(&mut world.env.rng, &[100, 3000, 12_000]));
        let delay = Duration::from_millis(100) + world.env.up_to(longest);
        world.env.schedule(delay, Event::Fault(Fault::Start(host)));
    }
}
