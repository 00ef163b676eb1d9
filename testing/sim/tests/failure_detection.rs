//! Telling failures apart, and what the map may call a healthy shard.

mod staging;

use embank_sim::Host::Server;
use embank_sim::{DiskFault, Fault, Plan, World};

use crate::staging::{as_is, is_led_by, seconds, slow_copy, stage, trains, wait};

#[test]
fn a_holder_whose_replicas_hang_is_replaced_though_it_reports() {
    for holder in [0, 1] {
        stage(3, as_is, |world, _, _| {
            let victim = world.holders(0)[holder];
            world.inject(Fault::Hang(victim, true));
            assert!(trains(world, 8.0) && !world.holders(0).contains(&victim));
            assert!(world.take_longest_wait() < seconds(5.0));
        });
    }
}

#[test]
fn a_cluster_that_is_paused_as_a_whole_is_not_taken_for_hung() {
    stage(3, as_is, |world, _, _| {
        let epoch = world.map().shards[0].epoch();
        world.hosts().for_each(|host| world.inject(Fault::Pause(host)));
        world.run_for(seconds(20.0));
        world.hosts().for_each(|host| world.inject(Fault::Resume(host)));
        assert!(trains(world, 3.0) && world.map().shards[0].epoch() == epoch);
    });
}

/// A long copy, and then a log that has to be read back from the disk, 256 bytes at a time.
fn slow_replay(plan: &mut Plan) {
    slow_copy(plan);
    (plan.replica.recent_bytes, plan.disk_latency) = (1024, seconds(0.01));
}

fn wipe(world: &mut World, server: usize) {
    world.inject(Fault::Harm(server, DiskFault::Wipe));
    world.inject(Fault::Start(Server(server)));
    wait(world, |world| !world.map().is_redundant());
}

#[test]
fn a_shard_is_redundant_only_once_its_backup_could_take_over_at_once() {
    stage(2, slow_replay, |world, primary, backup| {
        wipe(world, backup);
        wait(world, |world| world.map().is_redundant());
        let report = |world: &World, server| world.replica(server, 0).unwrap().report();
        let applied = world.replica(backup, 0).unwrap().shard().unwrap().applied();
        assert!(report(world, primary).committed.index.0 - applied.0 < 20);
    });
}

#[test]
fn a_primary_that_is_asked_to_stop_serves_on_until_its_backup_has_replayed_the_log() {
    let with_spare = |plan: &mut Plan| {
        slow_replay(plan);
        plan.spare_servers = 1;
    };
    stage(2, with_spare, |world, primary, backup| {
        wipe(world, backup);
        wait(world, |world| world.holders(0)[1] == backup && world.map().shards[0].forming.is_none());
        world.inject(Fault::Start(Server(2)));
        wait(world, |world| world.replica(backup, 0).is_some_and(|replica| replica.shard().is_some()));
        world.take_longest_wait();
        world.inject(Fault::Leave(primary));
        wait(world, |world| is_led_by(world, backup));
        assert!(trains(world, 3.0) && world.take_longest_wait() < seconds(0.3));
    });
}
