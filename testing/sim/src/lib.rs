//! A whole cluster in one thread: the real replicas, coordinators, caches and file formats, under a
//! clock, a network and disks that follow from one seed.
//!
//! [`run`] draws a [`Plan`], attacks the cluster with random [`Fault`]s, heals it, and checks that it
//! recovers. A named scenario drives a [`World`] by hand instead. Either way an oracle watches every
//! message, and a broken promise is a panic. The same seed gives the same run.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod coordinator;
mod env;
mod fault;
mod inject;
mod lone_trainer;
mod nemesis;
mod old_map;
mod oracle;
mod plan;
mod promises;
mod removals;
mod server;
mod shared_cache;
mod verdict;
mod worker;
mod world;

use std::panic::catch_unwind;

pub use env::Counters;
pub use fault::{DiskFault, Fault, Host, Stop};
pub use plan::Plan;
pub use world::World;

/// Runs one seed. Returns what happened in it, or else what went wrong.
pub fn run(seed: u64, trace: bool) -> Result<Counters, String> {
    run_attack(seed, trace, nemesis::attack)
}

/// The same, ending with a power cut after which the map's store is empty or holds an old map.
pub fn run_with_old_map(seed: u64, trace: bool) -> Result<Counters, String> {
    run_attack(seed, trace, old_map::attack)
}

/// The same as [`run`], on servers that have too little memory for most copies.
pub fn run_with_little_memory(seed: u64, trace: bool) -> Result<Counters, String> {
    run_attack(seed, trace, nemesis::attack_with_little_memory)
}

/// The same as [`run`], but each worker is a host on which several trainers share one cache.
pub fn run_with_shared_caches(seed: u64, trace: bool) -> Result<Counters, String> {
    run_plan(Plan { trace, shares_caches: true, ..Plan::draw(seed) }, nemesis::attack)
}

/// The same as [`run`], with the compact wire. Half of the seeds share caches.
pub fn run_with_compact_wire(seed: u64, trace: bool) -> Result<Counters, String> {
    run_plan(Plan { trace, ..Plan::draw_compact(seed) }, nemesis::attack)
}

/// The same as [`run_with_shared_caches`], with late reads that go ahead of the cold rows' pushes.
pub fn run_with_late_reads(seed: u64, trace: bool) -> Result<Counters, String> {
    run_plan(Plan { trace, ..Plan::draw_late_reads(seed) }, nemesis::attack)
}

/// The same as [`run`], while rows are removed and come back.
pub fn run_with_removals(seed: u64, trace: bool) -> Result<Counters, String> {
    run_attack(seed, trace, nemesis::attack_with_removals)
}

fn run_attack(seed: u64, trace: bool, attack: fn(&mut World)) -> Result<Counters, String> {
    run_plan(Plan { trace, ..Plan::draw(seed) }, attack)
}

fn run_plan(plan: Plan, attack: fn(&mut World)) -> Result<Counters, String> {
    let attempt = || {
        let mut world = World::new(plan);
        attack(&mut world);
        world.finish()
    };
    catch_unwind(attempt).map_err(|panic| match panic.downcast::<String>() {
        Ok(message) => *message,
        Err(panic) => panic.downcast_ref::<&str>().copied().unwrap_or("a panic").to_owned(),
    })
}
