//! A table's generation fences its writers, and its moment names its state.

use embank_planted::Bug;
use embank_rows::TableId;
use embank_sim::Host::Worker;
use embank_sim::{Fault, LoadKind, Mode, Plan, Training, World};

use crate::seeds::{all_seeds, assert_caught_in, map_seeds};
use crate::staging::{SEEDS, seconds, trains, wait};

#[test]
fn no_load_is_overwritten_and_nobody_is_shut_out_needlessly_or_of_only_some_shards() {
    let counters = all_seeds(Mode::Loads, 200);
    for event in ["loads", "pushes shut out", "updates applied after a load", "rows whose state was reset"] {
        assert!(counters[event] > 1000, "{event}");
    }
    for event in [
        "loaders that died",
        "loads that a later one shut out",
        "rounds whose hosts had to agree",
        "tables reopened after a load",
    ] {
        assert!(counters[event] > 100, "{event}");
    }
}

#[test]
fn a_gradient_that_gets_past_a_load_is_caught() {
    for bug in [Bug::AdmitsOldGeneration, Bug::PushNamesLatestGeneration] {
        assert_caught_in(Mode::Loads, bug, &["overwritten:"]);
    }
}

#[test]
fn a_moment_that_names_two_states_is_caught() {
    assert_caught_in(Mode::Loads, Bug::MomentOutlivesWrite, &["moment:"]);
}

#[test]
fn a_reset_that_leaves_the_optimizers_state_is_caught() {
    assert_caught_in(Mode::Loads, Bug::ResetKeepsState, &["reset:"]);
}

fn load(world: &mut World) {
    let loads = |world: &World| world.counters().get("loads").copied();
    let before = loads(world);
    world.inject(Fault::Load(LoadKind::Overwrite, vec![TableId(1), TableId(2)]));
    wait(world, |world| loads(world) > before);
}

fn load_before_the_last_host_begins(seed: u64) {
    let mut world = World::new(Plan { training: Training::Synchronous, ..Plan::calm(seed, 3, 3) });
    world.watch_loads();
    world.inject(Fault::HangTrainers(0, true));
    world.run_for(seconds(3.0));
    load(&mut world);
    world.inject(Fault::HangTrainers(0, false));
    world.run_for(seconds(3.0));
    assert!(!world.counters().contains_key("pushes shut out"), "the job is shut out");
    assert!(trains(&mut world, 3.0));
    world.finish();
}

#[test]
fn a_synchronous_job_begins_when_its_last_host_does() {
    map_seeds(SEEDS, load_before_the_last_host_begins);
}

#[test]
#[should_panic(expected = "partial:")]
fn hosts_that_do_not_agree_on_a_generation_are_caught() {
    embank_planted::with(Bug::RoundMixesGenerations, || load_before_the_last_host_begins(0));
}

#[test]
fn a_lookup_lacks_a_refused_step_only_once_its_loss_is_counted() {
    map_seeds(SEEDS, |seed| {
        let mut plan =
            Plan { training: Training::Synchronous, workers: 2, rows: 24, ..Plan::calm(seed, 2, 1) };
        (plan.staleness.write_bound, plan.cache.bytes, plan.call_timeout) = (2, 1 << 20, seconds(3.0));
        let mut world = World::new(plan);
        world.watch_loads();
        for _ in 0..8 {
            let before = world.steps();
            wait(&mut world, |world| world.steps().iter().zip(&before).all(|(now, then)| *now > then + 50));
            world.inject(Fault::Load(LoadKind::Overwrite, vec![TableId(1)]));
        }
        assert!(world.finish()["pushes shut out"] > 0);
    });
}

#[test]
fn the_seed_in_which_a_backup_applied_a_draw_long_before_its_primary_keeps_the_promises() {
    assert_eq!(Mode::Loads.run(1_700_000_145).map(drop), Ok(()));
}

#[test]
fn a_worker_that_sleeps_through_a_load_is_shut_out_until_it_reopens() {
    map_seeds(SEEDS, |seed| {
        let mut world = World::new(Plan { workers: 1, ..Plan::calm(seed, 3, 3) });
        world.watch_loads();
        assert!(trains(&mut world, 3.0));
        world.inject(Fault::Pause(Worker(0)));
        load(&mut world);
        world.inject(Fault::Resume(Worker(0)));
        wait(&mut world, |world| world.counters().contains_key("tables reopened after a load"));
        world.run_for(seconds(2.0));
        let lost = world.updates_lost();
        assert!(matches!(lost, (1.., 0)), "its updates are refused, and not in doubt: {lost:?}");
        assert!(trains(&mut world, 3.0) && world.updates_lost() == lost);
        world.finish();
    });
}

#[test]
fn hosts_that_do_not_agree_are_caught_in_random_runs_too() {
    assert_caught_in(Mode::Loads, Bug::RoundMixesGenerations, &["partial:"]);
}
