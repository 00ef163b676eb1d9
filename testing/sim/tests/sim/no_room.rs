//! A server dies while the others are short of memory. Copies go only where they fit, and nothing else suffers.

use std::time::Duration;

use embank_planted::Bug;
use embank_sim::{Fault, Host, Mode, Plan, Stop, World};
use embank_wire::ThirdRole;

use crate::seeds::{each_seed, map_seeds};

const SEEDS: u64 = 3;

/// Trains until the tables are full, gives each server a budget of which it uses `percent`, and kills server 0.
/// For the next 20 s, every worker trains, no server fills, and no shard changes that server 0 did not hold.
fn lose_a_server(seed: u64, servers: usize, shards: u32, percent: u64) -> World {
    let mut world = World::new(Plan { spare_servers: 1, ..Plan::calm(seed, servers as u32, shards) });
    world.run_for(Duration::from_secs(8) * shards / 6);
    let budget = (0..servers).map(|server| world.memory_bytes(server)).max().unwrap() * 100 / percent;
    (0..servers).for_each(|server| world.inject(Fault::SetMemoryBudget(server, budget)));
    let pairs = |world: &World| Vec::from_iter(world.map().shards.iter().map(|placement| placement.newest()));
    let (before, was_held) =
        (pairs(&world), Vec::from_iter((0..shards).map(|it| world.holders(it).contains(&0))));

    world.take_longest_wait();
    world.inject(Fault::Stop(0, Stop::Kill));
    let is_full = |world: &World| (1..servers).any(|server| world.memory_bytes(server) >= budget);
    assert!(!world.run_until(Duration::from_secs(20), is_full), "a server filled up");
    assert!(world.take_longest_wait() < Duration::from_secs(3) && world.updates_lost() == (0, 0));
    for ((old, new), was_held) in before.iter().zip(pairs(&world)).zip(was_held) {
        let changes = new.unwrap().epoch.0 - old.unwrap().epoch.0;
        let members = |pair: embank_placement::Pair| std::collections::BTreeSet::from_iter(pair.members());
        // Once all is whole again, a primary may swap with its backup to even out the load.
        let allowed = u64::from(was_held) + if world.is_fully_replicated() { 2 } else { 0 };
        assert!(changes <= allowed, "{changes} changes of pair");
        assert!(was_held || members(old.unwrap()) == members(new.unwrap()), "a healthy pair was broken up");
    }
    world
}

#[test]
fn one_of_twelve_servers_is_rebuilt_on_others_that_are_at_eighty_percent() {
    map_seeds(SEEDS, |seed| {
        let world = lose_a_server(seed, 12, 48, 80);
        assert!(world.is_fully_replicated(), "{}", world.describe());
        world.finish();
    });
}

#[test]
fn two_of_twelve_servers_with_archives_are_rebuilt_on_others_that_are_at_three_quarters() {
    map_seeds(2, |seed| {
        let mut world = World::new(Plan::calm(seed, 12, 48).with_third_holder(ThirdRole::Archive));
        world.run_for(Duration::from_secs(64));
        let budget = (0..12).map(|server| world.memory_bytes(server)).max().unwrap() * 100 / 75;
        (0..12).for_each(|server| world.inject(Fault::SetMemoryBudget(server, budget)));
        let lost = [world.holders(0)[0], world.holders(0)[1 + seed as usize]];
        lost.iter().for_each(|&server| world.inject(Fault::Stop(server, Stop::Kill)));
        world.run_for(Duration::from_secs(2));
        let is_whole = world.run_until(Duration::from_secs(60), |world| world.map().is_redundant());
        assert!(is_whole && world.updates_lost() == (0, 0), "{}", world.describe());
        let used = Vec::from_iter((0..12).map(|server| world.memory_bytes(server) * 100 / budget));
        assert!(used.iter().all(|&percent| percent < 100), "{used:?}");
        world.finish();
    });
}

#[test]
fn a_copy_that_fits_nowhere_waits_for_a_new_server_or_for_more_memory() {
    for (seed, remedy) in (0..SEEDS).flat_map(|seed| [(seed, "server"), (seed, "memory")]) {
        let mut world = lose_a_server(seed, 6, 6, 77);
        assert_eq!(world.map().shards.iter().filter(|placement| placement.lacks_room).count(), 2);
        match remedy {
            "server" => world.inject(Fault::Start(Host::Server(6))),
            _ => (1..6).for_each(|server| world.inject(Fault::SetMemoryBudget(server, u64::MAX))),
        }
        assert!(world.run_until(Duration::from_secs(60), World::is_fully_replicated), "{}", world.describe());
        world.finish();
    }
}

#[test]
#[should_panic(expected = "a server filled up")]
fn copying_without_asking_for_room_is_caught() {
    embank_planted::with(Bug::IgnoresFreeSpace, || lose_a_server(0, 6, 6, 77));
}

#[test]
fn forty_random_seeds_with_little_memory_keep_the_promises() {
    assert!(
        each_seed(Mode::LittleMemory, 40)
            .iter()
            .filter(|counters| counters.contains_key("copies without room"))
            .count()
            > 5
    );
}

/// Three servers with archives, each of which uses `percent` of its budget. Returns the budget too.
fn three_with_archives(seed: u64, percent: u64) -> (World, u64) {
    let mut world = World::new(Plan::calm(seed, 3, 9).with_third_holder(ThirdRole::Archive));
    world.run_for(Duration::from_secs(20));
    let budget = (0..3).map(|server| world.memory_bytes(server)).max().unwrap() * 100 / percent;
    (0..3).for_each(|server| world.inject(Fault::SetMemoryBudget(server, budget)));
    world.run_for(Duration::from_secs(1));
    (world, budget)
}

#[test]
fn an_archive_without_the_memory_for_its_rows_stands_in_as_it_is() {
    for fault in [Fault::Stop(0, Stop::Kill), Fault::Leave(0)] {
        map_seeds(SEEDS, |seed| {
            let (mut world, budget) = three_with_archives(seed, 88);
            let is_full = |world: &World| (1..3).any(|server| world.memory_bytes(server) >= budget);
            world.inject(fault.clone());
            assert!(!world.run_until(Duration::from_secs(15), is_full), "a server filled up");
            // The one that restarts has the archive's place in no map.
            world.inject(Fault::Stop(1, Stop::Kill));
            world.inject(Fault::Start(Host::Server(1)));
            assert!(!world.run_until(Duration::from_secs(5), is_full), "a server filled up at its start");
            world.inject(Fault::Start(Host::Server(0)));
            assert!(!world.run_until(Duration::from_secs(30), is_full), "a server filled up at the return");
            assert!(world.has_three_copies() && world.updates_lost() == (0, 0), "{}", world.describe());
            world.finish();
        });
    }
}

#[test]
fn a_server_that_starts_keeps_no_more_unwanted_copies_in_memory_than_fit() {
    let (mut world, _) = three_with_archives(0, 88);
    let needed = world.memory_bytes(0);
    world.inject(Fault::Stop(0, Stop::Clean));
    world.inject(Fault::Kill(Host::Coordinator(0)));
    world.inject(Fault::SetMemoryBudget(0, needed / 2));
    world.inject(Fault::Start(Host::Server(0)));
    world.run_for(Duration::from_secs(3));
    assert!(world.memory_bytes(0) <= needed * 2 / 3, "{} of {needed}", world.memory_bytes(0));
    world.finish();
}
