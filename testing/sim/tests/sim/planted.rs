//! The simulator is trusted because it catches these bugs. Each must fail for the reason given.

use std::panic::catch_unwind;

use embank_planted::Bug;
use embank_sim::Host::{Coordinator, Server, Worker};
use embank_sim::{Fault, Mode, Plan, World};

use crate::seeds::{assert_caught_in, map_seeds};
use crate::staging::{SEEDS, seconds, wait};

fn assert_caught(bug: Bug, reasons: &[&str]) {
    assert_caught_in(Mode::Undeclared, bug, reasons);
}

#[test]
fn a_deposed_primary_that_is_not_fenced_is_caught() {
    assert_caught(Bug::NoFencing, &["lost:", "forked:"]);
}

#[test]
fn a_retry_that_is_applied_again_is_caught() {
    assert_caught(Bug::NoDedup, &["repeated:"]);
}

#[test]
fn a_commit_that_does_not_wait_for_the_backup_is_caught() {
    assert_caught(Bug::NoWaitForBackup, &["lost:", "forked:"]);
}

#[test]
fn a_commit_that_does_not_wait_for_the_next_backup_is_caught() {
    assert_caught_in(Mode::Moves, Bug::NoWaitForLearner, &["lost:", "forked:"]);
}

#[test]
fn a_push_that_is_half_applied_is_caught() {
    assert_caught(Bug::HalfAppliedPush, &["half-applied:", "lost:"]);
}

#[test]
fn a_restart_that_replays_entries_over_newer_rows_is_caught() {
    assert_caught(Bug::ReplaysOverNewerRows, &["an applied entry last changed row"]);
}

#[test]
fn a_read_without_a_lease_is_caught() {
    assert_caught(Bug::NoLease, &["lost:"]);
}

/// Worker 0 stays with a primary that is replaced while its lease runs, and that hears nothing of it.
fn strand_a_leased_primary(seed: u64) {
    let mut plan = Plan::calm(seed, 3, 1);
    // A lease is a part of this. It must outlast the forming of the next pair.
    plan.settings.failure_timeout = seconds(10.0);
    let mut world = World::new(plan);
    wait(&mut world, |world| world.is_fully_replicated() && world.steps().iter().all(|&it| it > 10));
    let (primary, backup) = (world.holders(0)[0], world.holders(0)[1]);
    let cut = |a, b| Fault::Cut(vec![(a, b), (b, a)]);
    world.inject(cut(Server(primary), Coordinator(0)));
    world.inject(cut(Worker(0), Coordinator(0)));
    wait(&mut world, |world| world.map().shards[0].forming.is_some());
    world.inject(cut(Server(primary), Server(backup)));
    world.inject(cut(Worker(0), Server(backup)));
    world.run_for(seconds(3.0));
    world.finish();
}

#[test]
fn a_new_primary_that_does_not_wait_out_its_grant_is_caught() {
    // Random faults show it in under one seed of a thousand.
    let is_caught = map_seeds(3 * SEEDS, |seed| {
        strand_a_leased_primary(seed);
        let result =
            embank_planted::with(Bug::NoLeaseWait, || catch_unwind(|| strand_a_leased_primary(seed)));
        result.is_err_and(|why| why.downcast_ref::<String>().is_some_and(|it| it.contains("lost:")))
    });
    assert!(is_caught.contains(&true));
}

#[test]
fn a_restarted_server_that_is_taken_at_its_word_is_caught() {
    assert_caught(Bug::TrustsOwnDisk, &["lost:", "forked:"]);
}

#[test]
fn a_copy_that_is_served_whatever_the_clock_says_is_caught() {
    assert_caught(Bug::IgnoresClock, &["read bound:"]);
}

#[test]
fn a_copy_that_is_served_on_old_news_is_caught() {
    assert_caught(Bug::StaleAfterReadDelay, &["read bound:"]);
}

#[test]
fn updates_in_flight_that_are_left_out_of_the_write_bound_are_caught() {
    assert_caught(Bug::InFlightUncounted, &["write bound:"]);
}

#[test]
fn an_own_gradient_that_is_applied_twice_is_caught() {
    assert_caught(Bug::OwnGradientTwice, &["own updates:"]);
}

#[test]
fn a_version_that_falls_is_caught() {
    assert_caught(Bug::VersionFalls, &["version fell:", "wrong row:"]);
}

#[test]
fn a_default_row_for_a_lookup_that_has_waited_is_caught() {
    assert_caught(Bug::DefaultRowOnTimeout, &["version fell:", "read bound:", "own updates:"]);
}

#[test]
fn each_bug_in_the_sharing_is_caught_for_its_own_reason() {
    for (bug, reason) in [
        (Bug::JointStepDropsGradient, "own updates:"),
        (Bug::JointStepIgnoresBound, "write bound:"),
        (Bug::LookupOvertakesStep, "own updates:"),
        (Bug::ServesEarlyRows, "read bound:"),
        (Bug::VersionFalls, "version fell:"),
        (Bug::WaitsForDeadTrainer, "stuck:"),
    ] {
        assert_caught_in(Mode::OneHostJobs, bug, &[reason]);
    }
}

#[test]
fn each_dependence_on_the_order_of_arrival_is_caught() {
    for bug in [Bug::StepInArrivalOrder, Bug::RoundInArrivalOrder, Bug::PeekSeesLastParts] {
        assert_caught_in(Mode::Repeatable, bug, &["unrepeatable:"]);
    }
}

#[test]
fn a_block_that_spans_shards_is_caught() {
    assert_caught_in(Mode::ManyTables, Bug::BlockSpansShards, &["unrepeatable:"]);
}

#[test]
fn an_exception_that_a_shard_or_a_host_misses_is_caught() {
    assert_caught(Bug::OmitsException, &["missed exception:"]);
    assert_caught(Bug::IgnoresException, &["read bound:"]);
}

#[test]
fn a_part_that_is_applied_though_its_step_was_objected_to_is_caught() {
    assert_caught_in(Mode::Objections, Bug::AppliesObjectedPart, &["repeated:", "verdict:"]);
}

#[test]
fn a_mistake_that_every_run_makes_alike_is_caught_by_plain_training() {
    assert_caught_in(Mode::Repeatable, Bug::RoundIgnoresSchedule, &["inexact:"]);
}

#[test]
fn a_part_that_stays_in_its_round_after_its_host_has_left_is_caught() {
    assert_caught_in(Mode::Restarts, Bug::PlainPushLeavesTwin, &["half-applied:"]);
}

#[test]
fn a_round_that_is_dropped_or_half_applied_is_caught() {
    for bug in [Bug::AcknowledgedButDropped, Bug::HalfAppliedPush] {
        assert_caught_in(Mode::Repeatable, bug, &["half-applied:", "lost:"]);
    }
}

#[test]
fn a_row_that_expired_and_returns_after_a_restart_is_caught() {
    assert_caught_in(Mode::Retention, Bug::RemovedRowReturns, &["resurrected"]);
}

#[test]
fn a_checkpoint_that_would_bring_removed_rows_back_is_caught() {
    assert_caught_in(Mode::Retention, Bug::CheckpointKeepsRemovedRows, &["resurrected"]);
}

#[test]
fn a_copy_that_outlives_its_row_is_caught() {
    assert_caught_in(Mode::Retention, Bug::CopyOutlivesRow, &["read bound:"]);
}

#[test]
fn a_removed_row_that_is_back_at_version_zero_is_caught() {
    assert_caught_in(Mode::Retention, Bug::RemovedRowLosesVersion, &["version fell:"]);
}

#[test]
fn a_late_copy_of_a_deletion_that_is_applied_again_is_caught() {
    assert_caught_in(Mode::Removals, Bug::BlindDeletion, &["deleted twice:"]);
}

#[test]
fn an_outage_that_ages_rows_is_caught() {
    assert_caught_in(Mode::LateRetention, Bug::OutageAgesRows, &["aged:"]);
}

#[test]
fn whatever_outlives_its_term_is_caught() {
    assert_caught_in(Mode::Members, Bug::TermEndsUnflushed, &["unflushed:"]);
    assert_caught_in(Mode::Members, Bug::CopyOutlivesTerm, &["own updates:"]);
    assert_caught_in(Mode::Members, Bug::RoundMixesTerms, &["mixed:"]);
}

#[test]
fn a_peek_that_is_not_rounded_is_caught() {
    assert_caught_in(Mode::Int16, Bug::PeekIsNotRounded, &["inexact:", "unrepeatable:"]);
}

#[test]
fn rounding_by_the_place_in_the_log_is_caught() {
    assert_caught_in(Mode::Int16, Bug::RoundsByLogPosition, &["unrepeatable:"]);
}

#[test]
fn a_drain_that_differs_from_its_steps_is_caught() {
    assert_caught_in(Mode::Repeatable, Bug::DrainLeavesRows, &["unflushed:", "no gradient is dropped"]);
    assert_caught_in(Mode::Repeatable, Bug::DrainOutrunsHost, &["stuck:", "refused:"]);
}

#[test]
fn a_round_that_closes_before_a_part_is_whole_is_caught() {
    assert_caught_in(Mode::LargeRounds, Bug::RoundLacksContinuation, &["half-applied:"]);
}
