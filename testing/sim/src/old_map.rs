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

fn create_table(world: &mut World, &TableInfo { spec, staleness, .. }: &TableInfo, name: &str) {
    world.inject(Fault::Change(Change::OpenTable {
        name: name.into(),
        spec,
        staleness: Some(staleness),
        retention: None,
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
