//! Files that rot while their server runs, copies and replays, and rows that are removed.

use embank_placement::Change;
use embank_planted::Bug;
use embank_sim::Host::{Etcd, Server, Worker};
use embank_sim::{DiskFault, Fault, Mode, Plan, Stop, World};

use crate::seeds::{all_seeds, assert_caught_within, map_seeds};
use crate::staging::{SEEDS, is_led_by, seconds, slow_copy, stage, trains, wait};

#[test]
fn files_that_rot_on_both_holders_of_an_idle_shard_are_repaired_before_a_power_cut() {
    for prefix in ["extent", "manifest", "log", ""] {
        let counters = stage(
            2,
            |plan| plan.replica.min_log_bytes = 4096,
            |world, _, _| {
                world.run_for(seconds(5.0));
                (0..3).for_each(|worker| world.inject(Fault::Pause(Worker(worker))));
                world.run_for(seconds(5.0));
                (0..2).for_each(|server| world.inject(Fault::Rot(server, prefix)));
                world.run_for(seconds(45.0));
                (0..2).for_each(|server| world.inject(Fault::Stop(server, Stop::PowerCut)));
                (0..2).for_each(|server| world.inject(Fault::Start(Server(server))));
                (0..3).for_each(|worker| world.inject(Fault::Resume(Worker(worker))));
                wait(world, |world| world.is_fully_replicated());
                world.run_for(seconds(2.0));
                assert!(trains(world, 3.0));
            },
        );
        assert!(counters["damaged files found by a scrub"] >= 10, "{prefix}");
        assert_eq!(counters.get("damaged logs found"), None);
    }
}

/// The log is never trimmed, and is read back 256 bytes at a time.
fn slow_replay(plan: &mut Plan) {
    (plan.replica.min_log_bytes, plan.replica.recent_bytes) = (1 << 30, 1024);
    plan.disk_latency = seconds(0.01);
}

fn entries_behind(world: &World, primary: usize, backup: usize) -> u64 {
    let applied = world.replica(backup, 0).unwrap().shard().unwrap().applied();
    world.replica(primary, 0).unwrap().report().committed.index.0 - applied.0
}

fn restart_after_long_training(world: &mut World, server: usize) {
    world.run_for(seconds(10.0));
    world.inject(Fault::Stop(server, Stop::Kill));
    world.inject(Fault::Start(Server(server)));
}

#[test]
fn a_copy_that_is_whole_has_already_replayed_most_of_what_was_logged_meanwhile() {
    let adjust = |plan: &mut Plan| {
        slow_copy(plan);
        (plan.replica.recent_bytes, plan.disk_latency) = (1 << 16, seconds(0.01));
    };
    stage(2, adjust, |world, primary, backup| {
        let committed = |world: &World| world.replica(primary, 0).unwrap().report().committed.index.0;
        let before = committed(world);
        world.inject(Fault::Harm(backup, DiskFault::Wipe));
        world.inject(Fault::Start(Server(backup)));
        let has_copy = |world: &World| world.replica(backup, 0).is_some_and(|it| it.stats().bytes_saved > 0);
        wait(world, |world| has_copy(world) && world.replica(backup, 0).unwrap().shard().is_some());
        // This slow a copy has few blocks, and the log is replayed only as far as the last of them.
        assert!(entries_behind(world, primary, backup) < (committed(world) - before) / 4);
    });
}

#[test]
fn a_primary_that_is_asked_to_stop_serves_on_while_its_restarted_backup_replays_a_long_log() {
    let with_spare = |plan: &mut Plan| {
        slow_replay(plan);
        plan.spare_servers = 1;
    };
    stage(2, with_spare, |world, primary, backup| {
        restart_after_long_training(world, backup);
        world.run_for(seconds(0.5));
        assert!(entries_behind(world, primary, backup) > 200);
        world.inject(Fault::Start(Server(2)));
        world.take_longest_wait();
        world.inject(Fault::Leave(primary));
        wait(world, |world| is_led_by(world, backup));
        assert!(trains(world, 3.0) && world.take_longest_wait() < seconds(0.3));
    });
}

#[test]
fn a_holder_that_returns_with_its_disk_never_delays_the_second_copy() {
    let time_to_heal = |returns: bool| {
        let times = std::sync::Mutex::new(Vec::new());
        stage(
            3,
            |plan| plan.replica.copy_bytes_per_s = 1024,
            |world, _, backup| {
                let began = world.now();
                world.inject(Fault::Stop(backup, Stop::Kill));
                world.inject(Fault::Refuse(backup));
                world.run_for(seconds(0.2));
                if returns {
                    // Slow enough that it never catches up, but not so slow that it is given up.
                    world.inject(Fault::SlowDisk(backup, seconds(2.0)));
                    world.inject(Fault::Start(Server(backup)));
                }
                wait(world, |world| world.map().is_redundant());
                times.lock().unwrap().push(world.now() - began);
            },
        );
        times.into_inner().unwrap().into_iter().max().unwrap()
    };
    let (with_it, without_it) = (time_to_heal(true), time_to_heal(false));
    assert!(with_it < without_it + seconds(0.3), "{with_it:?} against {without_it:?}");
}

#[test]
fn removed_rows_stay_removed_through_restarts_and_rebuilds() {
    run_removals(Mode::Removals);
}

#[test]
fn every_update_counts_once_though_its_row_is_removed_while_in_use() {
    run_removals(Mode::RemovalsInUse);
}

#[test]
fn every_promise_holds_while_rows_are_admitted_expire_and_return() {
    let events = ["updates not admitted", "rows expired", "rows evicted by shards", "checkpoints of changes"];
    let counters = all_seeds(Mode::Retention, 50);
    for event in events {
        assert!(counters[event] > 1000, "{event}");
    }
}

#[test]
fn every_promise_holds_while_a_retention_is_set_changed_and_lifted_also_in_outages() {
    let counters = all_seeds(Mode::LateRetention, 50);
    for event in ["rows expired", "rows evicted by shards"] {
        assert!(counters[event] > 100, "{event}");
    }
}

/// The only server is paused for two failure timeouts, and then told to stop.
#[test]
fn the_seed_in_which_a_pause_aged_rows_keeps_the_promises() {
    assert_eq!(Mode::LateRetention.run(7_200_080).map(drop), Ok(()));
}

/// The pause hides the start of each lapse, so that what the primary sees of it is short enough to pass for a hitch.
#[test]
fn a_lapse_of_the_lease_that_begins_in_a_pause_ages_no_row() {
    map_seeds(SEEDS, |seed| {
        let mut world = World::new(Plan::calm(seed, 2, 1));
        world.watch_retention();
        assert!(trains(&mut world, 2.0));
        // Nobody may replace the backup.
        world.inject(Fault::Pause(Etcd));
        let [primary, backup] = world.holders(0)[..] else { panic!("no pair") };
        let serves = |world: &World| world.replica(primary, 0).unwrap().is_serving();
        let links = vec![(Server(backup), Server(primary))];
        for _ in 0..10 {
            world.inject(Fault::Cut(links.clone()));
            world.inject(Fault::Pause(Server(primary)));
            world.run_for(seconds(0.85));
            world.inject(Fault::Resume(Server(primary)));
            world.run_for(seconds(0.55));
            assert!(!serves(&world));
            world.inject(Fault::Mend(links.clone()));
            wait(&mut world, serves);
            world.run_for(seconds(1.0));
        }
        world.finish();
    });
}

#[test]
fn the_seed_in_which_a_lapse_of_the_lease_aged_rows_keeps_the_promises() {
    assert_eq!(Mode::Retention.run(9_101_613).map(drop), Ok(()));
}

#[test]
fn a_short_pause_before_a_clean_stop_is_judged_like_any_other() {
    let mut world = World::new(Plan::calm(0, 1, 1));
    world.watch_retention();
    world.run_for(seconds(2.0));
    world.inject(Fault::Pause(Server(0)));
    world.run_for(seconds(0.8));
    world.inject(Fault::Stop(0, Stop::Clean));
    world.run_for(seconds(3.0));
    world.inject(Fault::Start(Server(0)));
    assert!(trains(&mut world, 5.0));
}

#[test]
fn a_synchronous_job_admits_the_same_rows_through_any_fault() {
    assert!(all_seeds(Mode::Admission, 50)["rows admitted"] > 1000);
}

fn run_removals(mode: Mode) {
    assert!(all_seeds(mode, 100)["removals asked for"] > 3000);
}

#[test]
fn a_salvage_that_differs_from_a_restart_is_caught() {
    assert_caught_within(0..100, Mode::Removals, Bug::SalvageIgnoresTombstones, &["salvage"]);
}

#[test]
fn a_removed_row_that_returns_after_a_restart_is_caught() {
    assert_caught_within(0..100, Mode::Removals, Bug::RemovedRowReturns, &["resurrected"]);
}

#[test]
fn a_drain_that_waits_for_a_slow_rebuild_is_given_the_time_that_their_bytes_need() {
    let slow = |plan: &mut Plan| {
        (plan.replica.copy_bytes_per_s, plan.checksums, plan.think) = (50, 256, seconds(0.5))
    };
    let counters = stage(4, slow, |world, _, backup| {
        world.run_for(seconds(20.0));
        world.inject(Fault::Harm(backup, DiskFault::Replace));
        wait(world, |world| !world.holders(0).contains(&backup));
        world.inject(Fault::Change(Change::Drain { server: world.id(world.holders(0)[1]), drained: true }));
    });
    assert!(counters["recoveries that needed longer for their bytes"] >= SEEDS / 2);
}
