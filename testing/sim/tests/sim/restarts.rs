//! A server that restarts takes only the log that it missed, unless its files cannot be trusted.

use embank_placement::RowsHeld;
use embank_planted::Bug;
use embank_sim::Host::Server;
use embank_sim::{DiskFault, Fault, Plan, Stop, World};
use embank_wire::ThirdRole;

use crate::staging::{seconds, stage, trains, wait};

/// A copy takes about a second, and the log is trimmed as often.
fn quick_copy(plan: &mut Plan) {
    (plan.rows, plan.checksums) = (100 * u64::from(plan.settings.shards), 16);
    (plan.replica.copy_bytes_per_s, plan.replica.window_bytes) = (16 << 10, 16 << 10);
}

fn stop(world: &mut World, server: usize) {
    world.inject(Fault::Leave(server));
    wait(world, |world| !world.is_running(server));
    world.inject(Fault::Refuse(server));
}

/// Whether a server that is none of these has been given rows of the only shard.
fn has_stranger_rows(world: &World, servers: usize, holders: &[usize]) -> bool {
    let mut strangers = (0..servers).filter(|it| !holders.contains(it));
    strangers.any(|it| world.replica(it, 0).is_some_and(|it| it.stats().bytes_saved > 0))
}

fn is_whole(world: &World, holders: usize) -> bool {
    world.is_fully_replicated()
        && world.map().shards[0].learner.is_none()
        && world.holders(0).len() == holders
}

/// Restarts each holder in turn. Each is down for 4 s, and then reads its disk for 12 s.
fn restart_all(third_holder: Option<ThirdRole>) {
    let adjust = |plan: &mut Plan| {
        quick_copy(plan);
        plan.settings.third_holder = third_holder;
    };
    stage(5, adjust, |world, _, _| {
        let holders = world.holders(0);
        for &server in &holders {
            stop(world, server);
            let is_copied = |world: &World| has_stranger_rows(world, 5, &holders);
            assert!(!world.run_until(seconds(4.0), is_copied), "rows were copied");
            world.inject(Fault::StartSlowly(server, seconds(12.0)));
            wait(world, |world| {
                assert!(!is_copied(world), "rows were copied");
                let lacks_rows =
                    world.replica(server, 0).is_none_or(|it| it.report().rows == RowsHeld::Missing);
                assert!(!lacks_rows, "its rows were replaced");
                is_whole(world, holders.len()) && world.holders(0).contains(&server)
            });
        }
        assert!(world.take_longest_wait() < seconds(0.3));
    });
}

/// The `scenario` must fail under the `bug`, for that `reason`.
fn assert_caught(bug: Bug, reason: &str, scenario: impl Fn(&mut World, usize, usize)) {
    let run = || {
        let mut plan = Plan::calm(0, 3, 1);
        quick_copy(&mut plan);
        let mut world = World::new(plan);
        world.run_for(seconds(3.0));
        let holders = world.holders(0);
        scenario(&mut world, holders[0], holders[1]);
        world.finish();
    };
    let panic = embank_planted::with(bug, || std::panic::catch_unwind(std::panic::AssertUnwindSafe(run)));
    let panic = panic.expect_err("the bug went unnoticed");
    let why = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
    assert!(why.is_some_and(|why| why.contains(reason)), "{why:?}");
}

#[test]
fn a_rolling_restart_copies_no_rows() {
    restart_all(None);
}

#[test]
fn nor_does_it_with_three_copies() {
    restart_all(Some(ThirdRole::Copy));
}

#[test]
fn nor_with_archives() {
    restart_all(Some(ThirdRole::Archive));
}

#[test]
fn every_server_has_its_copies_and_archives_back_after_a_rolling_restart() {
    let mut plan = Plan::calm(0, 4, 4);
    quick_copy(&mut plan);
    plan.settings.third_holder = Some(ThirdRole::Archive);
    let mut world = World::new(plan);
    world.run_for(seconds(5.0));
    let held_by = |world: &World| {
        let sorted = |shard| std::collections::BTreeSet::from_iter(world.holders(shard));
        let archives = world.map().shards.iter().map(|it| it.active.unwrap().archive().map(|it| it.server));
        Vec::from_iter((0..4).map(sorted).zip(archives))
    };
    let before = held_by(&world);
    for server in 0..4 {
        stop(&mut world, server);
        world.inject(Fault::StartSlowly(server, seconds(3.0)));
        world.run_for(seconds(8.0));
        assert_eq!(held_by(&world), before);
    }
    world.finish();
}

#[test]
fn a_server_that_stops_for_good_is_waited_for_ten_seconds() {
    let scenario = |world: &mut World, primary, backup| {
        stop(world, backup);
        assert!(
            !world.run_until(seconds(9.0), |it| has_stranger_rows(it, 3, &[primary, backup])),
            "too soon"
        );
        assert!(world.run_until(seconds(4.0), |world| is_whole(world, 2)));
    };
    stage(3, quick_copy, scenario);
    assert_caught(Bug::CopiesDuringRestart, "too soon", scenario);
}

#[test]
fn one_that_never_ends_its_start_is_given_up() {
    let scenario = |world: &mut World, _, backup| {
        stop(world, backup);
        world.inject(Fault::StartSlowly(backup, seconds(1e4)));
        assert!(world.run_until(seconds(90.0), |world| is_whole(world, 2)), "never whole");
        world.inject(Fault::Stop(backup, Stop::Kill));
    };
    stage(3, quick_copy, scenario);
    assert_caught(Bug::WaitsForeverForRestart, "never whole", scenario);
}

#[test]
fn one_that_keeps_crashing_is_waited_for_only_once() {
    // It crashes before it has reported, or as a learner that has not caught up.
    for (start_s, disk_s) in [(1e4, 0.0), (0.1, 0.3)] {
        stage(3, quick_copy, |world, _, backup| {
            stop(world, backup);
            world.run_for(seconds(2.0));
            world.inject(Fault::SlowDisk(backup, seconds(disk_s)));
            let is_rebuilt = (0..6).any(|_| {
                world.inject(Fault::StartSlowly(backup, seconds(start_s)));
                let is_rebuilt = world.run_until(seconds(1.5), |world| world.map().is_redundant());
                world.inject(Fault::Stop(backup, Stop::Kill));
                is_rebuilt
            });
            assert!(is_rebuilt, "a start of {start_s} s held the copy up");
        });
    }
}

#[test]
fn a_server_that_has_come_back_is_waited_for_again() {
    stage(3, quick_copy, |world, primary, backup| {
        for _ in 0..3 {
            stop(world, backup);
            world.inject(Fault::StartSlowly(backup, seconds(5.0)));
            wait(world, |world| {
                assert!(!has_stranger_rows(world, 3, &[primary, backup]), "rows were copied");
                is_whole(world, 2) && world.holders(0).contains(&backup)
            });
            world.run_for(seconds(1.0));
        }
    });
}

#[test]
fn one_that_returns_and_does_not_gain_on_the_log_is_given_up() {
    let small_window = |plan: &mut Plan| {
        quick_copy(plan);
        plan.replica.window_bytes = 2048;
    };
    stage(3, small_window, |world, _, backup| {
        stop(world, backup);
        world.inject(Fault::SlowDisk(backup, seconds(2.0)));
        world.inject(Fault::Start(Server(backup)));
        assert!(world.run_until(seconds(8.0), |world| world.map().is_redundant()));
    });
}

#[test]
fn a_new_third_holder_keeps_no_log_while_its_rows_are_held_back() {
    let with_archives = |plan: &mut Plan| {
        quick_copy(plan);
        plan.settings.third_holder = Some(ThirdRole::Archive);
    };
    stage(4, with_archives, |world, _, archive| {
        let holders = world.holders(0);
        let stranger = (0..4).find(|it| !holders.contains(it)).unwrap();
        let log = |world: &World| world.replica(stranger, 0).unwrap().report();
        stop(world, archive);
        world.run_for(seconds(10.0));
        let tip = log(world).tip;
        world.run_for(seconds(2.0));
        assert!(log(world).rows == RowsHeld::Missing && log(world).base >= tip);
        assert!(world.run_until(seconds(55.0), |world| is_whole(world, 3)));
    });
}

#[test]
fn a_holder_whose_disk_is_busy_at_first_is_still_waited_for() {
    stage(3, quick_copy, |world, primary, backup| {
        stop(world, backup);
        world.inject(Fault::SlowDisk(backup, seconds(0.9)));
        world.inject(Fault::Start(Server(backup)));
        world.run_for(seconds(3.0));
        world.inject(Fault::SlowDisk(backup, seconds(0.0)));
        wait(world, |world| {
            assert!(!has_stranger_rows(world, 3, &[primary, backup]));
            is_whole(world, 2)
        });
    });
}

#[test]
fn one_that_returns_with_damaged_rows_or_an_old_disk_holds_no_copy_up() {
    let scenario = |fault| {
        move |world: &mut World, _, backup| {
            world.inject(Fault::CopyDisk(backup));
            world.run_for(seconds(20.0));
            stop(world, backup);
            world.run_for(seconds(2.0));
            world.inject(Fault::Harm(backup, fault));
            // It is the learner by the time that it has read its rows.
            world.inject(Fault::SlowDisk(backup, seconds(0.02)));
            world.inject(Fault::Start(Server(backup)));
            assert!(world.run_until(seconds(3.0), |world| world.map().is_redundant()), "not whole");
        }
    };
    for fault in [DiskFault::CorruptRows, DiskFault::Corrupt, DiskFault::RollBack, DiskFault::Wipe] {
        stage(3, quick_copy, scenario(fault));
    }
    assert_caught(Bug::SkipsDamagedExtent, "its rows differ", scenario(DiskFault::CorruptRows));
}

#[test]
fn a_primary_that_returns_gives_up_the_entries_that_were_never_committed() {
    let scenario = |world: &mut World, primary, backup| {
        let links = vec![(Server(primary), Server(backup))];
        world.inject(Fault::Cut(links.clone()));
        world.run_for(seconds(0.3));
        let tip = |world: &World, server| world.replica(server, 0).unwrap().report().tip;
        assert!(tip(world, primary) > tip(world, backup));
        world.inject(Fault::Stop(primary, Stop::Clean));
        world.inject(Fault::Mend(links));
        world.inject(Fault::StartSlowly(primary, seconds(5.0)));
        wait(world, |world| world.is_fully_replicated() && world.holders(0) == [backup, primary]);
        assert!(trains(world, 1.0));
    };
    stage(3, quick_copy, scenario);
    assert_caught(Bug::KeepsUncommittedTail, "diverged", scenario);
}

#[test]
fn nothing_is_lost_if_the_only_running_copy_is_destroyed_during_the_wait() {
    let counters = stage(4, quick_copy, |world, primary, backup| {
        stop(world, backup);
        assert!(trains(world, 5.0) && !has_stranger_rows(world, 4, &[primary, backup]));
        world.inject(Fault::Harm(primary, DiskFault::Replace));
        world.inject(Fault::StartSlowly(backup, seconds(2.0)));
        wait(world, |world| is_whole(world, 2) && !world.holders(0).contains(&primary));
        assert!(trains(world, 2.0) && world.updates_lost() == (0, 0));
    });
    assert!(!counters.contains_key("losses accepted"));
}
