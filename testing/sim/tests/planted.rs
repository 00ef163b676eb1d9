//! The simulator is trusted because it catches these bugs. Each must fail for the reason given.

use embank_planted::Bug;

/// Far more than any of them needs, so that a change to the simulator does not make this flaky.
const SEEDS: u64 = 2000;

fn assert_caught(bug: Bug, reasons: &[&str]) {
    let is_caught = |seed: &u64| {
        let result = embank_planted::with(bug, || embank_sim::run(*seed, false));
        result.is_err_and(|why| reasons.iter().any(|reason| why.contains(reason)))
    };
    let seed = (0..SEEDS).find(is_caught).unwrap_or_else(|| panic!("{bug:?} passed {SEEDS} seeds"));
    println!("{bug:?} is caught by seed {seed}");
    assert_eq!(embank_sim::run(seed, false).map(drop), Ok(()), "seed {seed} fails without {bug:?} too");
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

#[test]
fn a_new_primary_that_does_not_wait_out_its_grant_is_caught() {
    assert_caught(Bug::NoLeaseWait, &["lost:"]);
}

#[test]
fn a_restarted_server_that_is_taken_at_its_word_is_caught() {
    assert_caught(Bug::TrustsOwnDisk, &["lost:", "forked:"]);
}

#[test]
fn a_skipped_announcement_is_caught() {
    assert_caught(Bug::SkippedAnnouncement, &["read bound:"]);
}

#[test]
fn a_copy_that_outlives_a_lowered_budget_is_caught() {
    assert_caught(Bug::CopyOutlivesBudget, &["budget:"]);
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
