//! Rows age against the hosts' watermarks.

use embank_planted::Bug;
use embank_rows::TableId;
use embank_sim::Host::Worker;
use embank_sim::{Fault, Mode, Plan, Stop, Training, World};

use crate::seeds::{all_seeds, assert_caught_in, map_seeds, total};
use crate::staging::{SEEDS, is_led_by, seconds, trains, wait};

#[test]
fn a_host_that_is_waited_for_loses_no_row_and_gets_no_alarm_and_any_other_is_told() {
    let counters = all_seeds(Mode::Watermarks, 300);
    assert!(counters["rows expired"] > 30_000 && counters["slow updates that were waited for"] > 3000);
    assert!(
        counters["updates that lost their rows"] >= 45 && counters["updates reported as overtaken"] > 150
    );
    // Rows age only while somebody trains, and random faults rarely silence one host for long enough while others do.
    let runs = map_seeds(3 * SEEDS, |seed| {
        let mut world = expiring(seed, Training::FreeRunning, 3.0, 3.0, false);
        hold_updates(&mut world);
        world.inject(Fault::Pause(Worker(0)));
        world.run_for(seconds(15.0));
        world.inject(Fault::Resume(Worker(0)));
        world.finish()
    });
    let counters = total(runs);
    assert!(counters["updates that lost their rows"] > 21 && counters["updates reported as overtaken"] > 21);
}

#[test]
fn a_shard_that_does_not_wait_for_a_host_is_caught() {
    assert_caught_in(Mode::Watermarks, Bug::ExpiryIgnoresWatermarks, &["expired:"]);
    assert_caught_in(Mode::Watermarks, Bug::NewPrimaryForgetsWriters, &["expired:", "false alarm:"]);
}

#[test]
fn a_watermark_that_passes_an_update_is_caught() {
    for bug in [
        Bug::WatermarkSkipsLookups,
        Bug::WatermarkSkipsHeldRows,
        Bug::WatermarkSkipsSentPushes,
        Bug::DatesStepWhenTaken,
    ] {
        assert_caught_in(Mode::Watermarks, bug, &["expired:", "false alarm:", "untold:"]);
    }
}

#[test]
fn the_seed_in_which_an_empty_call_dated_a_step_has_no_false_alarm() {
    assert_eq!(Mode::Watermarks.run(1_300_000_126).map(drop), Ok(()));
}

#[test]
fn a_loss_that_is_not_told_is_caught() {
    for bug in [Bug::CutNotLogged, Bug::OvertakenUntold] {
        assert_caught_in(Mode::Watermarks, bug, &["untold:"]);
    }
}

/// Two hosts that hold gradients back, and have trained for long enough that rows expire all the time.
fn expiring(seed: u64, training: Training, ttl: f64, patience: f64, is_calm: bool) -> World {
    let mut plan =
        Plan { training, workers: 2, rows: 400, think: seconds(ttl / 60.0), ..Plan::calm(seed, 3, 1) };
    (plan.retention.ttl, plan.replica.writer_expiry) = (Some(ttl), seconds(patience));
    (plan.staleness.write_bound, plan.cache.bytes, plan.cache.flush_interval) = (8, 1 << 20, seconds(30.0));
    plan.staleness.slack = Some(20.0);
    let mut world = World::new(plan);
    world.watch_expiry(is_calm);
    world.run_for(seconds(ttl + 3.0));
    assert!(expires(&mut world, ttl / 2.0));
    world
}

/// Whether a row expires in the next `span` seconds.
fn expires(world: &mut World, span: f64) -> bool {
    let expired = |world: &World| {
        let shard = world.replica(world.holders(0)[0], 0).unwrap().shard().unwrap();
        shard.table_stats(TableId(1)).unwrap().retention.rows_expired
    };
    let before = expired(world);
    world.run_for(seconds(span));
    expired(world) > before
}

/// Runs until worker 0 has updates that are not acknowledged.
fn hold_updates(world: &mut World) {
    let before = world.steps()[0];
    wait(world, |world| world.steps()[0] > before && world.updates_pending(0) > 3);
}

#[test]
fn a_failover_while_one_host_waits_for_another_loses_no_row_and_raises_no_alarm() {
    map_seeds(SEEDS, |seed| {
        let mut world = expiring(seed, Training::Synchronous, 12.0, 12.0, true);
        let [primary, backup] = world.holders(0)[..] else { panic!("no pair") };
        world.inject(Fault::Pause(Worker(0)));
        world.run_for(seconds(3.0));
        world.inject(Fault::Stop(primary, Stop::PowerCut));
        wait(&mut world, |world| is_led_by(world, backup));
        world.run_for(seconds(5.0));
        world.inject(Fault::Resume(Worker(0)));
        assert!(trains(&mut world, 6.0) && expires(&mut world, 15.0));
        assert_eq!([0, 1].map(|worker| world.updates_overtaken(worker)), [0, 0]);
        world.finish();
    });
}

fn silence_a_host(seed: u64) {
    let mut world = expiring(seed, Training::Undeclared, 32.0, 10.0, false);
    world.inject(Fault::Pause(Worker(0)));
    world.run_for(seconds(7.0));
    assert!(!expires(&mut world, 2.0), "rows expire within the host's patience");
    assert!(expires(&mut world, 8.0), "rows wait for a dead host");
}

#[test]
fn a_silent_host_holds_expiry_up_for_its_patience_and_no_longer() {
    map_seeds(SEEDS, silence_a_host);
}

#[test]
#[should_panic(expected = "rows wait for a dead host")]
fn waiting_for_a_silent_host_for_ever_is_caught() {
    embank_planted::with(Bug::WaitsForSilentHost, || silence_a_host(0));
}

/// The other host's cache goes on too, with a step that waits for the round.
fn hang_a_job(seed: u64) {
    let mut world = expiring(seed, Training::Synchronous, 12.0, 12.0, true);
    hold_updates(&mut world);
    world.inject(Fault::HangTrainers(0, true));
    world.run_for(seconds(5.0));
    assert!(!expires(&mut world, 5.0), "rows expire under a job that has only paused");
    assert!(expires(&mut world, 8.0), "rows wait for a hung job");
    world.finish();
}

#[test]
fn a_hung_job_holds_expiry_up_for_one_ttl_and_is_told_what_it_lost() {
    map_seeds(SEEDS, hang_a_job);
}

#[test]
#[should_panic(expected = "rows wait for a hung job")]
fn waiting_for_a_hung_job_for_ever_is_caught() {
    embank_planted::with(Bug::WaitsForHungHost, || hang_a_job(0));
}

fn idle_a_host(seed: u64) {
    let mut world = expiring(seed, Training::Undeclared, 12.0, 12.0, true);
    world.inject(Fault::HangTrainers(0, true));
    world.run_for(seconds(6.0));
    assert!(expires(&mut world, 4.0), "rows wait for an idle host");
    world.run_for(seconds(20.0));
    assert!(!world.finish().contains_key("updates reported as overtaken"));
}

#[test]
fn an_idle_host_holds_no_row_up_and_gets_no_alarm_when_it_trains_again() {
    map_seeds(SEEDS, idle_a_host);
}

#[test]
#[should_panic(expected = "rows wait for an idle host")]
fn an_idle_host_that_falls_silent_is_caught() {
    embank_planted::with(Bug::IdleHostIsSilent, || idle_a_host(0));
}

/// The random runs are too short for anything but a warning.
#[test]
fn an_overtaken_update_counts_as_lost_only_if_it_is_over_a_minute_old_and_younger_than_the_ttl() {
    let cases = [(40.0, false), (80.0, true), (120.0, false)];
    map_seeds(2 * cases.len() as u64, |seed| {
        let (pause, is_lost) = cases[seed as usize / 2];
        let mut world = expiring(seed, Training::OneHostJobs, 100.0, 15.0, false);
        hold_updates(&mut world);
        world.inject(Fault::Pause(Worker(0)));
        world.run_for(seconds(pause));
        world.inject(Fault::Resume(Worker(0)));
        wait(&mut world, |world| world.updates_overtaken(0) > 0);
        assert_eq!(world.updates_lost().1 > 0, is_lost, "after {pause} s");
        world.finish();
    });
}
