//! Files that rot while their server runs, and rows that are removed.

#[allow(dead_code, reason = "the other scenarios use the rest")]
mod staging;

use embank_planted::Bug;
use embank_sim::Host::{Server, Worker};
use embank_sim::{Fault, Stop, run_with_removals};

use crate::staging::{seconds, stage, trains, wait};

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

#[test]
fn removed_rows_stay_removed_through_restarts_and_rebuilds() {
    let mut removals = 0;
    for seed in 0..100 {
        let counters = run_with_removals(seed, false).unwrap_or_else(|why| panic!("seed {seed}: {why}"));
        removals += counters.get("removals asked for").unwrap_or(&0);
    }
    assert!(removals > 3000);
}

#[test]
fn a_removed_row_that_returns_after_a_restart_is_caught() {
    let run = |seed| embank_planted::with(Bug::RemovedRowReturns, || run_with_removals(seed, false));
    assert!((0..100).any(|seed| run(seed).is_err_and(|why| why.contains("resurrected"))));
}
