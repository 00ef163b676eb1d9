//! Replicas that leave rows on disk.
//!
//! The mode `tier` runs most other modes on replicas with 5%, 25% or all of their rows in memory, and with slow, failed
//! and damaged reads.

use std::panic::catch_unwind;

use embank_planted::Bug;
use embank_rows::TableId;
use embank_sim::Host::Server;
use embank_sim::{Fault, Mode, Plan, Stop, TierPlan, Training, World};

use crate::seeds::{all_seeds, assert_caught_in};
use crate::staging::{seconds, trains, wait};

#[test]
fn random_faults_change_no_row_however_few_are_in_memory() {
    let counters = all_seeds(Mode::Tier, 20);
    assert!(counters["rows fetched from disk"] > 10_000 && counters["reads spoilt"] > 100);
    assert!(counters["unreadable rows met"] > 0 && counters["checkpoints read while rows moved"] > 100);
}

#[test]
fn each_bug_that_gives_a_wrong_row_is_caught() {
    let wrong_row = ["diverged:", "lost:", "the sum of its rows' versions", "version fell:"];
    for bug in
        [Bug::ForgetsChangedRow, Bug::TagPassesForId, Bug::RestartTrustsTags, Bug::UnreadableRowPassesForNew]
    {
        assert_caught_in(Mode::Tier, bug, &wrong_row);
    }
    assert_caught_in(Mode::Tier, Bug::TrustsWhatIsRead, &["diverged:", "half-applied:", "checkpoint:"]);
    assert_caught_in(Mode::Tier, Bug::ReadsUnwrittenBlock, &["a sound file was condemned"]);
}

#[test]
fn each_bug_in_a_walk_is_caught() {
    assert_caught_in(Mode::Tier, Bug::WalkMissesMovedRow, &["diverged:", "checkpoint: it does not have"]);
    assert_caught_in(Mode::Tier, Bug::WalkRepeatsMovedRow, &["checkpoint: a row comes twice"]);
    assert_caught_in(
        Mode::Tier,
        Bug::DeltaSkipsColdChanges,
        &["checkpoint: it does not have", "resurrected or lost:"],
    );
}

/// One shard, on `servers` that have memory for so many percent of its rows, and whose fetches take up to so long.
fn plan(servers: u32, percents: &'static [u64], latency_s: f64) -> Plan {
    let tier = TierPlan { percents, latency: seconds(latency_s), flakiness: 0.0, hash_bits: 64 };
    let mut plan = Plan { rows: 600, ..Plan::calm(0, servers, 1) }.with_tier(tier);
    plan.replica.copy_bytes_per_s = 1 << 20;
    plan
}

fn trained(plan: Plan) -> World {
    let mut world = World::new(plan);
    world.run_for(seconds(8.0));
    assert!(world.is_fully_replicated());
    world
}

/// The `scenario` must hold, and must not under the `bug`.
fn holds_but_for(bug: Bug, scenario: fn() -> bool) {
    assert!(scenario());
    assert!(!catch_unwind(|| embank_planted::with(bug, scenario)).unwrap_or(false), "{bug:?} is not caught");
}

#[test]
fn rows_that_were_announced_are_still_in_memory_for_their_peeks() {
    let mut plan = Plan { training: Training::Synchronous, workers: 2, ..plan(2, &[40], 0.04) };
    (plan.staleness.slack, plan.cache.bytes, plan.script) = (Some(0.0), 1 << 20, Some(1000));
    let world = trained(plan);
    let stats = world.replica(world.holders(0)[0], 0).unwrap().stats();
    assert!(stats.rows_fetched > 100 && stats.rounds > 50 && stats.peeks_delayed == 0, "{stats:?}");
}

#[test]
fn a_backup_whose_reads_take_longer_than_a_push_keeps_up() {
    holds_but_for(Bug::FetchesEntryByEntry, || {
        let mut world = trained(plan(2, &[50], 0.001));
        let backup = world.holders(0)[1];
        world.inject(Fault::SlowReads(backup, seconds(0.1)));
        let lags = |world: &World| world.replica(backup, 0).unwrap().stats().unapplied_entries > 60;
        !world.run_until(seconds(5.0), lags)
    });
}

#[test]
fn rows_expire_on_disk_too() {
    holds_but_for(Bug::SweepSkipsColdRows, || {
        let mut plan = Plan { rows: 100, ..plan(2, &[5], 0.001) };
        plan.retention.ttl = Some(3.0);
        plan.replica.writer_expiry = seconds(1.0);
        let mut world = World::new(plan);
        world.watch_retention();
        world.run_for(seconds(4.0));
        let primary = world.holders(0)[0];
        assert!(world.replica(primary, 0).unwrap().stats().cold_rows > 50);
        world.train_only(1);
        world.run_until(seconds(60.0), |world| {
            world.replica(primary, 0).unwrap().shard().unwrap().table_stats(TableId(1)).unwrap().rows == 1
        })
    });
}

#[test]
fn a_long_log_is_replayed_within_the_share_of_memory() {
    holds_but_for(Bug::ReplayKeepsAllRows, || {
        let mut plan = plan(1, &[5], 0.001);
        plan.replica.min_log_bytes = 1 << 30;
        let mut world = trained(plan);
        let rows_bytes = world.replica(0, 0).unwrap().shard().unwrap().rows_bytes();
        world.inject(Fault::Stop(0, Stop::PowerCut));
        world.inject(Fault::Start(Server(0)));
        let resident_bytes = |world: &World| Some(world.replica(0, 0)?.shard()?.resident_rows_bytes());
        !world.run_until(seconds(10.0), |world| resident_bytes(world) > Some(rows_bytes / 2))
            && trains(&mut world, 3.0)
    });
}

#[test]
fn a_primary_that_cannot_read_a_row_hands_over_and_takes_a_new_copy() {
    let mut world = trained(plan(2, &[5], 0.001));
    let [primary, backup] = world.holders(0)[..] else { panic!() };
    world.inject(Fault::Rot(primary, "extent"));
    wait(&mut world, |world| world.holders(0)[0] == backup);
    wait(&mut world, |world| world.is_fully_replicated());
    assert!(trains(&mut world, 3.0));
    assert_eq!(world.finish()["unreadable rows met"], 1);
}

#[test]
fn a_lone_server_keeps_its_rows_while_they_cannot_be_read_and_then_goes_on() {
    let mut world = trained(plan(1, &[5], 0.001));
    world.inject(Fault::FailReads(0, true));
    world.run_for(seconds(5.0));
    assert!(!trains(&mut world, 1.0) && world.is_fully_replicated());
    world.inject(Fault::FailReads(0, false));
    world.run_for(seconds(3.0));
    assert!(trains(&mut world, 3.0));
    assert!(world.finish()["unreadable rows met"] > 1);
}

#[test]
fn holders_whose_reads_fail_together_both_keep_their_rows() {
    for length in [0.1, 6.0] {
        let mut world = trained(plan(2, &[5], 0.001));
        (0..2).for_each(|server| world.inject(Fault::FailReads(server, true)));
        world.run_for(seconds(length));
        (0..2).for_each(|server| world.inject(Fault::FailReads(server, false)));
        assert!(world.is_fully_replicated(), "after {length} s");
        world.run_for(seconds(3.0));
        assert!(trains(&mut world, 3.0));
        assert!(world.finish()["unreadable rows met"] > 0);
    }
}

#[test]
fn a_server_whose_reads_hang_is_relieved() {
    for place in [0, 1] {
        let mut world = trained(plan(3, &[5], 0.001));
        let victim = world.holders(0)[place];
        world.inject(Fault::SlowReads(victim, seconds(10_000.0)));
        world.run_for(seconds(15.0));
        assert!(!world.holders(0).contains(&victim) && trains(&mut world, 5.0));
    }
}
