//! The promises hold for every kind of job, and the random runs really reach what they are meant to test.

use embank_sim::Host::{Server, Worker};
use embank_sim::{Counters, Fault, Mode, Plan, Stop, Training};

use crate::seeds::all_seeds;
use crate::staging::{seconds, stage, trains, wait};

fn run_seeds(mode: Mode, seeds: u64) -> Counters {
    let total = all_seeds(mode, seeds);
    assert_eq!(mode.run(0), mode.run(0), "a seed replays exactly");
    total
}

#[test]
fn trainers_that_share_a_cache_keep_the_promises() {
    let counters = run_seeds(Mode::OneHostJobs, 200);
    assert!(counters["steps"] > 10_000 && counters["trainers killed"] > 100);
}

/// Replicas agree to the bit, a retry is the same bytes, and every update counts once.
#[test]
fn solo_jobs_keep_the_promises_on_the_compact_wire() {
    run_seeds(Mode::Compact, 200);
}

#[test]
fn a_solo_job_trains_as_one_plain_process_would() {
    let counters = run_seeds(Mode::Exact, 100);
    assert!(counters["tables compared with plain training"] > 200 && counters["rows evicted"] > 100);
}

#[test]
fn the_seed_in_which_a_drain_came_before_its_step_was_prepared_is_repeatable() {
    assert_eq!(Mode::ManyTables.run(1_520_000_029).map(drop), Ok(()));
}

#[test]
fn a_synchronous_job_gives_the_bits_of_a_calm_run_through_any_fault() {
    let counters = run_seeds(Mode::Repeatable, 200);
    assert!(counters["runs compared with a calm one to the end"] > 150);
    assert!(counters["tables compared with plain training"] > 50);
    assert!(counters["rows peeked"] > 10_000 && counters["rows pushed early"] > 1000);
}

#[test]
fn tables_that_share_blocks_and_shards_that_share_frames_keep_the_promises_and_the_bits() {
    let counters = run_seeds(Mode::ManyTables, 120);
    assert!(counters["runs compared with a calm one to the end"] > 25);
    assert!(
        counters["frames for several shards"] > 10_000 && counters["replies that shared a frame"] > 10_000
    );
    assert!(counters["tables rightly left out of an answer"] > 100_000);
}

#[test]
fn a_step_that_is_objected_to_gives_the_bits_of_one_that_all_skip_through_any_fault() {
    let counters = run_seeds(Mode::Objections, 150);
    assert!(
        counters["runs compared with a calm one to the end"] > 70 && counters["void steps heard of"] > 2000
    );
    assert!(counters["updates taken back for lack of a verdict"] > 100);
}

#[test]
fn tentative_steps_give_the_bits_of_plain_ones_through_any_fault() {
    let counters = run_seeds(Mode::Tentative, 50);
    assert!(counters["runs compared with a calm one to the end"] > 20 && counters["tentative steps"] > 2000);
}

#[test]
fn shards_suspend_the_slack_in_the_same_step_through_any_fault() {
    let counters = run_seeds(Mode::Moods, 28);
    assert!(counters["runs compared with a calm one to the end"] > 10);
    assert!(counters["rows without slack"] > 20_000);
}

#[test]
fn weight_decay_and_ftrl_are_as_exact_and_repeatable_as_other_training() {
    let counters = run_seeds(Mode::Penalties, 200);
    assert!(counters["runs compared with a calm one to the end"] > 50);
    assert!(counters["tables compared with plain training"] > 200);
}

#[test]
fn a_synchronous_job_that_ends_abruptly_loses_and_repeats_nothing() {
    let counters = run_seeds(Mode::Restarts, 200);
    assert!(counters["jobs started again"] > 200 && counters["unrepeatable events"] > 200);
    assert!(counters["trainers that left without waiting"] > 200);
}

#[test]
fn a_free_running_job_keeps_the_promises() {
    assert!(run_seeds(Mode::FreeRunning, 200)["rounds logged"] > 10_000);
}

#[test]
fn a_job_whose_rounds_give_way_to_another_loses_and_repeats_nothing_and_keeps_its_bits() {
    let counters = run_seeds(Mode::Rivals, 100);
    assert!(counters["rows of rounds set aside"] > 1000);
    assert!(counters["runs compared with a calm one to the end"] > 30);
}

#[test]
fn tables_that_are_dropped_restored_or_given_other_bounds_harm_no_other_rows() {
    assert!(run_seeds(Mode::TableChanges, 200)["calls that found their table changed"] > 200);
}

#[test]
fn fences_cost_a_job_that_trains_on_neither_an_update_nor_a_bit() {
    let counters = run_seeds(Mode::Fences, 100);
    assert!(counters["loads"] > 500 && !counters.contains_key("pushes shut out"));
    assert!(counters["runs compared with a calm one to the end"] > 5);
}

#[test]
fn a_paused_host_holds_up_a_free_running_job_only_for_a_short_timer() {
    stage(
        3,
        |plan| (plan.training, plan.staleness.write_bound) = (Training::FreeRunning, 16),
        |world, _, _| {
            world.inject(Fault::Pause(Worker(0)));
            let before = world.steps();
            world.run_for(seconds(5.0));
            assert!(world.steps().iter().zip(before).skip(1).all(|(now, before)| now - before > 50));
            assert!(world.take_longest_wait() < seconds(0.5));
        },
    );
}

#[test]
fn a_synchronous_job_waits_for_a_paused_host_through_timeouts_and_a_failover() {
    let adjust = |plan: &mut Plan| {
        (plan.training, plan.call_timeout, plan.replica.writer_expiry) =
            (Training::Synchronous, seconds(1.0), seconds(2.0));
    };
    let counters = stage(3, adjust, |world, primary, _| {
        world.inject(Fault::Pause(Worker(0)));
        world.run_for(seconds(1.0));
        assert!(!trains(world, 10.0));
        world.inject(Fault::Stop(primary, Stop::PowerCut));
        wait(world, |world| !world.holders(0).contains(&primary));
        world.inject(Fault::Resume(Worker(0)));
        assert!(trains(world, 5.0) && world.updates_lost() == (0, 0));
    });
    assert!(counters["calls timed out"] > 100 && !counters.contains_key("jobs started again"));
}

#[test]
fn a_job_keeps_the_promises_while_its_members_change() {
    let counters = run_seeds(Mode::Members, 150);
    assert!(counters["regroups"] > 5000 && counters["hosts missed"] > 1000);
    assert!(counters["hosts missed that had not left"] > 0);
    assert!(counters["updates taken back for lack of a verdict"] > 100);
}

#[test]
fn hosts_that_have_all_lost_their_connections_do_not_take_each_other_for_gone() {
    let adjust = |plan: &mut Plan| (plan.training, plan.has_launcher) = (Training::Synchronous, true);
    let counters = stage(2, adjust, |world, primary, _| {
        let links = |it| vec![(Server(primary), Worker(it)), (Worker(it), Server(primary))];
        world.inject(Fault::Cut((0..3).flat_map(links).collect()));
        world.run_for(seconds(12.0));
        for worker in 0..3 {
            world.inject(Fault::Mend(links(worker)));
            world.run_for(seconds(1.0));
        }
        assert!(trains(world, 5.0));
        assert_eq!(world.counters().get("hosts missed"), None);
    });
    // As the run ends, the first host to leave may rightly be missed, but no other.
    assert_eq!(counters.get("hosts missed that had not left"), None);
}

#[test]
fn rows_of_16_bits_are_rounded_alike_through_any_faults() {
    let counters = run_seeds(Mode::Int16, 160);
    assert!(counters["tables compared with plain training"] > 5);
    assert!(counters["runs compared with a calm one to the end"] > 40);
}

#[test]
fn a_round_is_one_step_however_it_travels_or_else_is_refused_through_any_faults() {
    let counters = run_seeds(Mode::LargeRounds, 140);
    assert!(counters["runs compared with a calm one to the end"] > 30);
    assert!(counters["continued parts"] > 10_000 && counters["fragments sent"] > 10_000);
    assert!(counters["parts refused as too large"] > 100);
}
