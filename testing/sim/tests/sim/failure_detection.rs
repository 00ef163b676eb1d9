//! Telling failures apart, and what the map may call a healthy shard.

use embank_placement::Change;
use embank_sim::Host::{Coordinator, Server, Worker};
use embank_sim::{DiskFault, Fault, Plan, Stop, World};

use crate::staging::{as_is, is_led_by, seconds, slow_copy, stage, trains, wait};

fn epochs(world: &World) -> Vec<u64> {
    world.map().shards.iter().map(|placement| placement.epoch().0).collect()
}

#[test]
fn a_crash_that_the_coordinator_sees_stalls_workers_for_under_a_third_of_a_second() {
    for holder in [0, 1] {
        stage(3, as_is, |world, _, _| {
            let victim = world.holders(0)[holder];
            world.inject(Fault::Stop(victim, Stop::Kill));
            world.inject(Fault::Refuse(victim));
            assert!(trains(world, 3.0) && world.take_longest_wait() < seconds(0.3));
        });
    }
}

#[test]
fn a_primary_behind_a_firewall_stops_reading_before_its_successor_starts_writing() {
    let far_apart = |plan: &mut Plan| (plan.drift, plan.latency) = (0.045, seconds(0.02));
    stage(3, far_apart, |world, primary, backup| {
        world.inject(Fault::Refuse(primary));
        let stranded = [Server(primary), Worker(0)];
        let links = stranded.into_iter().flat_map(|host| [(host, Coordinator(0)), (Coordinator(0), host)]);
        world.inject(Fault::Cut(links.collect()));
        let serves = |world: &World, server| world.replica(server, 0).unwrap().is_serving();
        wait(world, |world| serves(world, backup));
        assert!(!serves(world, primary));
    });
}

#[test]
fn a_cluster_that_is_killed_as_a_whole_comes_back_with_the_same_pair() {
    stage(3, as_is, |world, primary, backup| {
        for server in [primary, backup, 3 - primary - backup] {
            world.inject(Fault::Stop(server, Stop::Kill));
            world.inject(Fault::Refuse(server));
            world.run_for(seconds(0.02));
        }
        world.run_for(seconds(1.0));
        assert_eq!(world.holders(0), [primary, backup]);
    });
}

#[test]
fn a_network_that_drops_a_fifth_of_its_packets_for_ten_minutes_changes_no_pair() {
    let adjust = |plan: &mut Plan| (plan.settings.shards, plan.rows) = (5, 120);
    stage(5, adjust, |world, _, _| {
        let before = epochs(world);
        world.inject(Fault::DropPackets(0.2));
        world.run_for(seconds(600.0));
        assert_eq!(epochs(world), before);
    });
}

#[test]
fn a_server_that_dies_on_a_lossy_network_is_replaced_and_no_other_is() {
    let adjust = |plan: &mut Plan| (plan.settings.shards, plan.rows) = (5, 120);
    stage(5, adjust, |world, primary, backup| {
        let bystanders: Vec<u32> = (0..5).filter(|&shard| !world.holders(shard).contains(&primary)).collect();
        let before = epochs(world);
        world.inject(Fault::DropPackets(0.2));
        world.run_for(seconds(5.0));
        world.inject(Fault::Stop(primary, Stop::PowerCut));
        wait(world, |world| is_led_by(world, backup));
        assert!(bystanders.iter().all(|&shard| epochs(world)[shard as usize] == before[shard as usize]));
    });
}

#[test]
fn a_holder_that_was_only_paused_comes_back_before_any_row_is_copied() {
    stage(3, slow_copy, |world, primary, backup| {
        world.inject(Fault::Pause(Server(backup)));
        assert!(trains(world, 3.0) && !world.holders(0).contains(&backup));
        world.inject(Fault::Resume(Server(backup)));
        wait(world, |world| world.map().is_redundant());
        assert_eq!(world.holders(0), [primary, backup]);
        assert_eq!(world.replica(primary, 0).unwrap().stats().bytes_copied, 0);
    });
}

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

#[test]
fn a_holder_that_returns_but_catches_up_slowly_does_not_keep_the_shard_short_of_a_copy() {
    let quick_copy = |plan: &mut Plan| plan.replica.copy_bytes_per_s = 8192;
    stage(3, quick_copy, |world, _, backup| {
        world.inject(Fault::Stop(backup, Stop::Kill));
        world.inject(Fault::Refuse(backup));
        world.run_for(seconds(0.2));
        // Slow enough that it never catches up, but not so slow that it is given up.
        world.inject(Fault::SlowDisk(backup, seconds(2.0)));
        world.inject(Fault::Start(Server(backup)));
        wait(world, |world| world.holders(0).len() == 3);
        assert!(world.run_until(seconds(8.0), |world| world.map().is_redundant()));
    });
}

#[test]
fn a_copy_that_was_lost_from_its_first_chunk_starts_again_where_the_followers_log_now_does() {
    stage(
        3,
        |plan| plan.replica.min_log_bytes = 1024,
        |world, primary, backup| {
            let spare = 3 - primary - backup;
            world.inject(Fault::Change(Change::Drain { server: world.id(backup), drained: true }));
            wait(world, |world| world.replica(spare, 0).is_some_and(|it| it.report().base.index.0 > 0));
            // Meanwhile the primary trims the log that it has sent.
            let links = vec![(Server(primary), Server(spare))];
            world.inject(Fault::Cut(links.clone()));
            world.run_for(seconds(4.0));
            world.inject(Fault::Mend(links));
            wait(world, |world| world.holders(0) == [primary, spare]);
        },
    );
}
