//! The promises hold for jobs in windows, and each bug in their rules is caught.

use std::panic::catch_unwind;

use embank_planted::Bug;
use embank_rows::Format;
use embank_sim::{Mode, Objections, Plan, Training, World};
use embank_wire::Staleness;

use crate::seeds::all_seeds;
use crate::staging::seconds;

/// A job at a stride of 4 that counts its updates, flushes, and objects to steps. Its leases are as long as they may be.
fn train_calmly(seed: u64, write_bound: u32) {
    let (training, objections) = (Training::Synchronous, Objections::Raised);
    let mut plan = Plan { training, objections, ..Plan::calm(seed, 2, 2) }.with_windows();
    plan.staleness = Staleness { stride: Some(4), write_bound, adaptive: false, ..Staleness::default() };
    (plan.cache.wire, plan.cache.bytes) = (Some(Format::F32), 1 << 20);
    plan.windows.iter_mut().for_each(|it| (it.steps_ahead, it.unruly_one_in) = (8, 100));
    let mut world = World::new(plan);
    world.run_for(seconds(8.0));
    world.finish();
}

/// One of the first seeds usually catches the `bug`, so trying many side by side would only waste time.
fn assert_caught(bug: Bug, reasons: &[&str]) {
    let is_caught = |&seed: &u64| {
        let result = embank_planted::with(bug, || Mode::Windows.run(seed));
        result.is_err_and(|why| reasons.iter().any(|reason| why.contains(reason)))
    };
    let seed = (0..1000).find(is_caught).unwrap_or_else(|| panic!("{bug:?} has passed"));
    println!("{bug:?} is caught by seed {seed}");
    assert_eq!(Mode::Windows.run(seed).map(drop), Ok(()), "seed {seed} fails without {bug:?} too");
}

/// These bugs need no fault, so a few calm runs show them sooner than random ones.
fn assert_caught_calmly(write_bound: u32, bug: Bug, reasons: &[&str]) {
    let is_caught = |&seed: &u64| {
        let result = embank_planted::with(bug, || catch_unwind(|| train_calmly(seed, write_bound)));
        let why = result.err().and_then(|it| it.downcast::<String>().ok());
        why.is_some_and(|why| reasons.iter().any(|reason| why.contains(reason)))
    };
    let seed = (0..100).find(is_caught).unwrap_or_else(|| panic!("{bug:?} has passed"));
    println!("{bug:?} is caught by seed {seed}");
    train_calmly(seed, write_bound);
}

#[test]
fn a_job_in_windows_keeps_the_promises_and_the_bits_of_a_calm_run_through_any_fault() {
    let counters = all_seeds(Mode::Windows, 320);
    assert_eq!(Mode::Windows.run(0), Mode::Windows.run(0), "a seed replays exactly");
    for (what, least) in [
        ("runs compared with a calm one to the end", 50),
        ("entries into windows", 2000),
        ("steps at stride 2", 5000),
        ("steps at stride 4", 5000),
        ("steps at stride 8", 1000),
        ("steps at stride 16", 300),
        ("steps in windows after a ramp", 500),
        ("exits from windows for their lag", 4),
        ("hot rows served", 20_000),
        ("cooled rows served", 2000),
        ("moves checked", 3000),
        ("window parts that lack sums", 500),
        ("void steps in windows", 200),
        ("regroups amid windows", 50),
        ("hosts that resumed from a save", 40),
    ] {
        assert!(counters.get(what) >= Some(&least), "only {:?} {what}", counters.get(what));
    }
}

#[test]
fn the_seeds_that_announced_a_dropped_table_again_and_miscounted_held_reads_pass() {
    assert_eq!([1284, 1647].map(|seed| Mode::Windows.run(seed).map(drop)), [Ok(()), Ok(())]);
}

#[test]
fn the_seeds_in_which_a_flush_overtook_an_answer_of_hot_rows_pass() {
    assert_eq!([7_301_098, 7_301_164].map(|seed| Mode::Windows.run(seed).map(drop)), [Ok(()), Ok(())]);
}

#[test]
fn the_seed_in_which_only_a_hot_copy_tells_a_second_thread_of_a_removal_passes() {
    assert_eq!(Mode::Windows.run(7_500_180).map(drop), Ok(()));
}

#[test]
fn whatever_lets_timing_choose_a_windows_rows_is_caught() {
    for bug in [
        Bug::AnswerUsedOnArrival,
        Bug::LateReadSkipsRound,
        Bug::NewWriterLosesMoves,
        Bug::RoundInArrivalOrder,
        Bug::TurnAsksByWhatHasCome,
        Bug::TurnIgnoresReads,
    ] {
        assert_caught(bug, &["unrepeatable:"]);
    }
}

#[test]
fn a_hot_rows_gradient_that_does_not_count_once_is_caught() {
    for bug in [Bug::ClosingSendsNoMoves, Bug::MoveReplacesRow, Bug::SumsBesideMove] {
        assert_caught(bug, &["wrong move:"]);
    }
    assert_caught_calmly(20, Bug::HotRowKeepsEarlierSums, &["lost:", "half-applied:"]);
    for bug in [Bug::MovesCountAfterFlush, Bug::VoidStepMovesHotRows] {
        assert_caught_calmly(20, bug, &["repeated:", "own updates:"]);
    }
}

#[test]
fn a_part_that_counts_again_after_its_host_has_left_windows_is_caught() {
    assert_caught(Bug::PlainPushLeavesTwin, &["half-applied:", "repeated:"]);
}

#[test]
fn a_wrong_copy_in_windows_is_caught() {
    assert_caught(Bug::CooledRowServedAsRead, &["wrong hot row:"]);
    assert_caught_calmly(20, Bug::HotCopiesOutliveDrain, &["own updates:"]);
    for bug in [Bug::HotCopyHidesNewerRow, Bug::HotRowKeepsItsCopy, Bug::HotVersionCountsOwnSteps] {
        assert_caught_calmly(20, bug, &["version fell:"]);
    }
}

#[test]
fn windows_or_leases_that_are_too_long_for_the_write_bound_are_caught() {
    let reasons = ["write bound:", "own updates:"];
    assert_caught_calmly(4, Bug::StrideFillsWriteBound, &reasons);
    assert_caught_calmly(14, Bug::LeaseFillsWriteBound, &reasons);
}

#[test]
fn the_seed_in_which_a_full_cache_kept_other_rows_after_a_resume_passes() {
    assert_eq!(Mode::Windows.run(930_000_098).map(drop), Ok(()));
}
