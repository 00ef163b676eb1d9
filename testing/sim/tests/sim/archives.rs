//! Clusters whose third holders keep only files. Every run ends by loading them, and comparing their rows.

use embank_placement::{Change, RowsHeld};
use embank_planted::Bug;
use embank_sim::Host::{Coordinator, Server};
use embank_sim::{DiskFault, Fault, Mode, Plan, Stop, TierPlan, World};
use embank_wire::ThirdRole;

use crate::seeds::{all_seeds, assert_caught_in};
use crate::staging::{seconds, stage, trains, wait};

fn archived(plan: &mut Plan) {
    plan.settings.third_holder = Some(ThirdRole::Archive);
}

fn has_archive(world: &World) -> bool {
    world.has_three_copies() && world.map().shards[0].active.is_some_and(|pair| pair.archive().is_some())
}

#[test]
fn random_faults_with_two_lost_disks_break_no_promise() {
    let counters = all_seeds(Mode::Archives, 80);
    let counts = [counters["second disks harmed"], counters["archives made primary"]];
    assert!(counts.iter().all(|&count| count > 20), "{counts:?}");
}

#[test]
fn a_log_that_is_trimmed_early_is_caught() {
    assert_caught_in(
        Mode::Archives,
        Bug::TrimsArchiveEarly,
        &["lost:", "the log reaches back to the manifest"],
    );
}

#[test]
fn an_archive_takes_no_memory_and_its_log_stays_short_even_across_a_restart() {
    stage(3, archived, |world, _, archive| {
        for restarts in [false, true] {
            if restarts {
                world.inject(Fault::Stop(archive, Stop::Kill));
                world.inject(Fault::Start(Server(archive)));
            }
            let before = world.replica(archive, 0).unwrap().report().tip;
            assert!(!world.run_until(seconds(6.0), |world| world.memory_bytes(archive) > 0));
            assert!(has_archive(world) && world.replica(archive, 0).unwrap().report().base > before);
        }
    });
}

/// The most entries that an archive's log has had, while it restarts too often to get a whole base.
fn longest_log_without_a_base(restarts: u32) -> u64 {
    let mut plan = Plan { rows: 200, checksums: 16, ..Plan::calm(0, 3, 1) };
    archived(&mut plan);
    plan.replica.copy_bytes_per_s = 2048;
    let mut world = World::new(plan);
    world.run_for(seconds(10.0));
    let (archive, mut longest) = (world.holders(0)[2], 0);
    for _ in 0..restarts {
        world.inject(Fault::Stop(archive, Stop::Kill));
        world.inject(Fault::Start(Server(archive)));
        world.run_for(seconds(2.0));
        let log = world.replica(archive, 0).unwrap().report();
        longest = longest.max(log.tip.index.0 - log.base.index.0);
    }
    // One quiet spell ends the wait.
    let tip = world.replica(archive, 0).unwrap().report().tip;
    wait(&mut world, |world| world.replica(archive, 0).unwrap().report().base >= tip);
    assert!(trains(&mut world, 10.0));
    world.finish();
    longest
}

#[test]
fn an_archives_log_stops_growing_while_its_bases_keep_being_abandoned() {
    let growth = || longest_log_without_a_base(24) as f64 / longest_log_without_a_base(12) as f64;
    let (bounded, unbounded) = (growth(), embank_planted::with(Bug::UnboundedArchiveLog, growth));
    assert!(bounded < 1.2 && unbounded > 1.6, "{bounded} and {unbounded}");
}

#[test]
fn an_archive_is_loaded_now_and_then_without_a_stall() {
    let loaded_often = |plan: &mut Plan| {
        archived(plan);
        // At the usual pace a base is slower than the log, so writes wait for it.
        (plan.replica.archive_load_period, plan.replica.copy_bytes_per_s) = (seconds(10.0), 1 << 20);
        plan.checksums = 16;
    };
    stage(3, loaded_often, |world, _, _| {
        for _ in 0..2 {
            let archive = world.holders(0)[2];
            let has_rows = |world: &World| world.replica(archive, 0).unwrap().shard().is_some();
            assert!(!has_rows(world) && world.run_until(seconds(11.0), has_rows));
            wait(world, has_archive);
            assert!(!world.run_until(seconds(4.0), |world| !has_archive(world)));
        }
        assert!(world.take_longest_wait() < seconds(0.2));
    });
}

#[test]
fn an_archive_gets_its_bases_though_each_takes_longer_than_the_time_between_loads() {
    let mut plan = Plan { rows: 200, checksums: 16, ..Plan::calm(0, 3, 1) };
    archived(&mut plan);
    (plan.replica.archive_load_period, plan.replica.copy_bytes_per_s) = (seconds(2.0), 2048);
    let mut world = World::new(plan);
    world.run_for(seconds(10.0));
    let archive = world.holders(0)[2];
    let log = |world: &World| world.replica(archive, 0).unwrap().report();
    for _ in 0..2 {
        let tip = log(&world).tip;
        assert!(world.run_until(seconds(60.0), |world| log(world).base >= tip), "its log is never trimmed");
        wait(&mut world, |world| !log(world).is_archive);
    }
}

#[test]
fn a_load_finds_a_damaged_base_that_no_scrub_has_met() {
    let loaded_often = |plan: &mut Plan| {
        archived(plan);
        (plan.replica.archive_load_period, plan.replica.scrub_period) = (seconds(20.0), seconds(1e6));
    };
    stage(3, loaded_often, |world, _, archive| {
        (0..3).for_each(|worker| world.inject(Fault::HangTrainers(worker, true)));
        world.run_for(seconds(3.0));
        world.inject(Fault::Rot(archive, "extent"));
        wait(world, |world| world.replica(archive, 0).unwrap().report().rows == RowsHeld::Missing);
        wait(world, has_archive);
    });
}

#[test]
fn a_shard_goes_on_from_its_archive_once_both_copies_are_destroyed() {
    for gap_s in [0.0, 1.05] {
        let counters = stage(5, archived, |world, _, archive| {
            for server in world.holders(0).into_iter().take(2) {
                world.inject(Fault::Harm(server, DiskFault::Replace));
                world.run_for(seconds(gap_s));
            }
            world.run_for(seconds(2.0));
            assert!(world.holders(0)[0] == archive && trains(world, 2.0) && world.updates_lost() == (0, 0));
            wait(world, has_archive);
        });
        assert!(!counters.contains_key("losses accepted"));
    }
}

#[test]
fn an_archive_with_the_longest_log_passes_it_on_without_loading() {
    stage(3, archived, |world, primary, archive| {
        for server in [primary, world.holders(0)[1]] {
            world.inject(Fault::SlowDisk(server, seconds(1.0)));
        }
        world.run_for(seconds(0.3));
        (0..3).for_each(|server| world.inject(Fault::Stop(server, Stop::PowerCut)));
        world.inject(Fault::Kill(Coordinator(0)));
        world.inject(Fault::Start(Coordinator(0)));
        for server in 0..3 {
            world.inject(Fault::SlowDisk(server, seconds(0.0)));
            world.inject(Fault::Start(Server(server)));
        }
        assert!(!world.run_until(seconds(4.0), |world| world.memory_bytes(archive) > 0));
        assert!(has_archive(world) && trains(world, 2.0));
    })
    .get("archives made primary")
    .expect("no archive had the longest log");
}

#[test]
fn a_scrub_finds_a_damaged_base_of_an_idle_shard_and_it_is_replaced() {
    let counters = stage(3, archived, |world, _, archive| {
        (0..3).for_each(|worker| world.inject(Fault::HangTrainers(worker, true)));
        world.run_for(seconds(3.0));
        world.inject(Fault::Rot(archive, "extent"));
        wait(world, |world| world.replica(archive, 0).unwrap().report().rows == RowsHeld::Missing);
        wait(world, has_archive);
    });
    assert!(counters["damaged files found by scrubs"] >= 10);
}

#[test]
fn two_copies_that_cannot_read_their_rows_heal_from_the_archive() {
    let tier = TierPlan { percents: &[5], latency: seconds(0.001), flakiness: 0.0, hash_bits: 64 };
    let mut plan = Plan { rows: 600, ..Plan::calm(0, 3, 1) }.with_tier(tier);
    archived(&mut plan);
    plan.replica.copy_bytes_per_s = 1 << 20;
    let mut world = World::new(plan);
    world.run_for(seconds(8.0));
    world.holders(0).into_iter().take(2).for_each(|server| world.inject(Fault::Rot(server, "extent")));
    wait(&mut world, |world| !has_archive(world));
    world.run_for(seconds(20.0));
    assert!(has_archive(&world) && trains(&mut world, 3.0));
    assert!(!world.finish().contains_key("losses accepted"));
}

#[test]
fn a_third_holder_changes_its_role_without_a_stall() {
    stage(3, archived, |world, _, _| {
        for role in [ThirdRole::Copy, ThirdRole::Archive] {
            world.inject(Fault::Change(Change::SetThirdHolder(Some(role))));
            let with_rows = |world: &World| (0..3).filter(|&server| world.memory_bytes(server) > 0).count();
            let wanted = if role == ThirdRole::Copy { 3 } else { 2 };
            wait(world, |world| world.has_three_copies() && with_rows(world) == wanted);
        }
        assert!(world.take_longest_wait() < seconds(0.2));
    });
}

/// Only a load or a restart reads the files of a shard that is idle and seldom scrubbed.
fn rot_unseen(prefix: &'static str, scenario: impl Fn(&mut World, usize) + Sync) {
    let unscrubbed = |plan: &mut Plan| {
        archived(plan);
        plan.replica.scrub_period = seconds(1e6);
    };
    stage(3, unscrubbed, |world, _, archive| {
        let log = |world: &World| world.replica(archive, 0).unwrap().report();
        wait(world, |world| {
            log(world).base.index.0 > 0 && log(world).tip.index.0 > log(world).base.index.0 + 5
        });
        (0..3).for_each(|worker| world.inject(Fault::HangTrainers(worker, true)));
        world.run_for(seconds(3.0));
        world.inject(Fault::Rot(archive, prefix));
        scenario(world, archive);
    });
}

#[test]
fn damage_in_its_log_does_not_stop_the_server_of_an_archive_that_loads() {
    rot_unseen("log", |world, archive| {
        world.inject(Fault::Change(Change::SetThirdHolder(Some(ThirdRole::Copy))));
        assert!(!world.run_until(seconds(5.0), |world| !world.is_running(archive)), "the server stopped");
    });
}

#[test]
fn a_restarted_archive_reads_its_base_before_it_counts_as_a_copy() {
    rot_unseen("extent", |world, archive| {
        world.inject(Fault::Stop(archive, Stop::Clean));
        world.inject(Fault::Start(Server(archive)));
        wait(world, |world| {
            let report = world.replica(archive, 0).unwrap().report();
            assert!(report.is_unread || report.rows == RowsHeld::Missing, "a damaged base counts");
            report.rows == RowsHeld::Missing
        });
    });
}
