//! A lone writer pushes its rows as they are, a shard says who else has written, and copies need a shard that vouches.

use embank_planted::Bug;
use embank_sim::Host::{Server, Worker};
use embank_sim::{Counters, Fault, Mode, Plan, Stop, Training, World};

use crate::seeds::{all_seeds, assert_caught_in, map_seeds};
use crate::staging::{SEEDS, seconds, trains, wait};

#[test]
fn whole_rows_are_taken_from_a_lone_writer_and_refused_once_another_has_written() {
    let counters = all_seeds(Mode::OneHostJobs, 50);
    assert!(counters["whole rows applied"] > 1000 && counters["pushes of whole rows refused"] > 50);
    assert!(counters["answers that tell of an outside write"] > 1000);
}

#[test]
fn whole_rows_that_undo_another_write_are_caught() {
    for bug in [Bug::TakesRowsOverForeignWrite, Bug::RowsAsIsAfterForeignWrite] {
        assert_caught_in(Mode::OneHostJobs, bug, &["replaced:"]);
    }
}

#[test]
fn an_outside_write_that_is_not_told_is_caught() {
    assert_caught_in(Mode::OneHostJobs, Bug::ForgetsForeignWrite, &["unwarned:"]);
}

#[test]
fn an_own_write_that_is_told_as_an_outside_one_is_caught() {
    assert_caught_in(Mode::Restarts, Bug::BlamesOwnWrite, &["blamed:"]);
}

/// The hosts sleep for longer than these shards keep checksums.
fn sleep_through_a_restart(seed: u64, training: Training) -> Counters {
    let mut plan = Plan { training, checksums: 256, ..Plan::calm(seed, 2, 1) };
    (plan.cache.bytes, plan.replica.min_log_bytes) = (1 << 20, 1024);
    let mut world = World::new(plan);
    assert!(trains(&mut world, 3.0));
    [0, 2].into_iter().for_each(|worker| world.inject(Fault::Pause(Worker(worker))));
    world.run_for(seconds(20.0));
    (0..2).for_each(|server| world.inject(Fault::Stop(server, Stop::PowerCut)));
    (0..2).for_each(|server| world.inject(Fault::Start(Server(server))));
    wait(&mut world, World::is_fully_replicated);
    [0, 2].into_iter().for_each(|worker| world.inject(Fault::Resume(Worker(worker))));
    assert!(trains(&mut world, 5.0));
    world.finish()
}

#[test]
fn a_host_drops_its_copies_when_their_shard_cannot_vouch_for_its_position() {
    for training in [Training::Undeclared, Training::OneHostJobs, Training::FreeRunning] {
        let runs = map_seeds(SEEDS, |seed| sleep_through_a_restart(seed, training));
        assert!(
            runs.iter().all(|counters| counters.contains_key("positions that were not vouched for")),
            "{training:?}"
        );
    }
}

#[test]
#[should_panic(expected = "keeps its copy")]
fn a_host_that_keeps_them_is_caught() {
    embank_planted::with(Bug::KeepsUnvouchedCopies, || sleep_through_a_restart(0, Training::Undeclared));
}

#[test]
#[should_panic(expected = "would pass any checksum")]
fn a_shard_that_vouches_for_what_it_has_forgotten_is_caught() {
    embank_planted::with(Bug::VouchesBlindly, || sleep_through_a_restart(0, Training::Undeclared));
}
