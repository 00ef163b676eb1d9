//! What becomes of an update.

use std::task::Poll;
use std::time::Duration;

use embank_cache::{CacheConfig, Error, Lost};
use embank_rows::{Optimizer, RowId, ShardId, Version};
use embank_wire::{Full, Refusal, ServerId};

use crate::rig::{DIM, Rig, SGD, SHARDS, batch, fixed, shard_of, tally};

fn uncached() -> CacheConfig {
    CacheConfig { bytes: 0, ..CacheConfig::default() }
}

fn applied(rig: &Rig, ids: std::ops::Range<u64>) -> u64 {
    ids.map(|id| rig.truth(RowId(id)).1.0).sum()
}

#[test]
fn the_write_bound_counts_updates_in_flight_cached_or_not() {
    for config in [CacheConfig::default(), uncached()] {
        let mut rig = Rig::new(SGD, fixed(1000, 5), &[config]);
        rig.holds_pushes = true;
        (0..5).for_each(|_| rig.update(0, &batch([1])));
        assert_eq!(rig.try_update(0, &batch([2, 1])), None);
        rig.update(0, &batch([3]));
        rig.holds_pushes = false;
        rig.flush(0);
        assert_eq!([1, 2, 3].map(|id| rig.truth(RowId(id)).1), [5, 0, 1].map(Version));
    }
}

#[test]
fn a_gradient_is_sent_within_flush_interval_though_its_row_is_never_touched_again() {
    let config = CacheConfig::default();
    for head_start_ms in [0, 1, 9_000, 26_249, 26_251] {
        let mut rig = Rig::new(SGD, fixed(1000, 64), &[config]);
        rig.wait(Duration::from_millis(head_start_ms));
        rig.step(0, &batch(0..5000));
        assert_eq!(applied(&rig, 0..5000), 0);
        rig.wait(config.flush_interval.mul_f32(0.95));
        assert_eq!(applied(&rig, 0..5000), 5000);
        assert_eq!(rig.workers[0].next_timer(), None);
    }
}

#[test]
fn gradients_that_were_buffered_together_do_not_all_age_out_together() {
    let mut rig = Rig::new(SGD, fixed(1000, 64), &[CacheConfig::default()]);
    rig.step(0, &batch(0..5000));
    let mut most_in_a_second = 0;
    for _ in 0..30 {
        let before = rig.workers[0].stats().rows_pushed;
        rig.now = rig.now + Duration::from_secs(1);
        rig.update(0, &batch([]));
        most_in_a_second = most_in_a_second.max(rig.workers[0].stats().rows_pushed - before);
    }
    assert_eq!(applied(&rig, 0..5000), 5000);
    assert!(most_in_a_second < 5000 / 26 * 5 / 4, "{most_in_a_second} rows in one second");
}

#[test]
fn a_writer_that_expired_while_its_worker_was_paused_loses_nothing() {
    let mut rig = Rig::new(SGD, fixed(1000, 64), &[uncached()]);
    rig.update(0, &batch(0..50));
    rig.holds_pushes = true;
    rig.update(0, &batch(0..50));
    (0..SHARDS).for_each(|shard| rig.expire_writers(ShardId(shard)));
    rig.holds_pushes = false;
    rig.flush(0);
    assert_eq!(applied(&rig, 0..50), 100);
}

#[test]
fn pushes_of_a_forgotten_writer_are_reported_as_unknown_and_never_sent_again() {
    let mut rig = Rig::new(SGD, fixed(1000, 64), &[uncached(); 3]);
    let row = batch([1]);
    (0..3).for_each(|worker| rig.update(worker, &row));
    rig.holds_pushes = true;
    rig.update(0, &row);
    rig.expire_writers(shard_of(RowId(1)));
    rig.holds_pushes = false;
    assert!(matches!(rig.try_flush(0), Some(Err(Error::UpdatesLost(Lost { refused: 0, unknown: 1, .. })))));
    rig.update(0, &row);
    rig.flush(0);
    assert_eq!(rig.truth(RowId(1)).0[0], 2.0);
}

#[test]
fn a_full_server_has_its_refusals_reported_once_and_taken_out_of_the_copies() {
    let mut rig = Rig::new(SGD, fixed(1000, 64), &[CacheConfig::default()]);
    let rows = batch(0..50);
    rig.refusal = Some(Refusal::Full(Full::Disk(ServerId(3))));
    rig.step(0, &rows);
    assert_eq!(rig.try_flush(0), None);
    rig.wait(Duration::from_secs(2));
    let Some(Err(Error::UpdatesLost(lost))) = rig.try_update(0, &rows) else {
        panic!("the loss went unreported")
    };
    assert_eq!((lost.refused, lost.unknown), (50, 0));
    assert_eq!(*lost.reason, Error::Refused(Full::Disk(ServerId(3)).into()));
    assert_eq!(rig.lookup(0, &rows).values, [0.0; 50 * DIM]);

    rig.refusal = None;
    rig.update(0, &rows);
    rig.flush(0);
    assert_eq!(applied(&rig, 0..50), 50);
}

#[test]
fn a_busy_shard_is_sent_one_push_at_a_time() {
    let mut rig = Rig::new(SGD, fixed(1000, 64), &[uncached()]);
    rig.holds_pushes = true;
    (0..20).for_each(|_| rig.update(0, &batch([1])));
    (rig.holds_pushes, rig.refusal) = (false, Some(Refusal::Busy));
    rig.wait(Duration::from_secs(1));
    assert!(rig.workers[0].stats().retries < 25);
    rig.refusal = None;
    rig.wait(Duration::from_secs(1));
    assert_eq!(applied(&rig, 1..2), 20);
}

#[test]
fn large_requests_on_a_slow_link_are_not_sent_again_while_small_ones_that_were_lost_soon_are() {
    for (rows, is_repeated) in [(20, true), (40_000, false)] {
        let mut rig = Rig::new(SGD, fixed(1000, 64), &[uncached()]);
        rig.update(0, &batch(0..20));
        rig.stalled.extend((0..SHARDS).map(ShardId));
        rig.update(0, &batch(0..rows));
        rig.workers[0].prefetch(rig.now, &batch(rows..2 * rows)).unwrap();
        rig.wait(Duration::from_secs(10));
        assert_eq!(rig.workers[0].stats().retries > 0, is_repeated);
    }
}

#[test]
fn closing_sends_everything_and_frees_the_writers() {
    let mut rig = Rig::new(SGD, fixed(1000, 64), &[CacheConfig::default()]);
    (0..50).for_each(|step| drop(rig.step(0, &batch(step * 1000..(step + 1) * 1000))));
    rig.workers[0].close(rig.now);
    rig.settle();
    assert!(rig.workers[0].is_closed());
    assert_eq!(rig.workers[0].abandon(), Ok(()));
    assert_eq!(applied(&rig, 0..50_000), 50_000);
    assert!(rig.shards.iter().all(|shard| shard.writers().next().is_none()));
    assert_eq!(rig.try_update(0, &batch([1])), Some(Err(Error::Closed)));
}

#[test]
fn giving_up_tells_what_was_never_sent_from_what_may_have_arrived() {
    let mut rig = Rig::new(SGD, fixed(1000, 64), &[uncached()]);
    let row = batch([1]);
    rig.update(0, &row);
    rig.holds_pushes = true;
    (0..2).for_each(|_| rig.update(0, &row));
    rig.workers[0].handle_reset(shard_of(RowId(1)));
    (0..3).for_each(|_| rig.update(0, &row));
    let lost = rig.workers[0].abandon().unwrap_err();
    assert_eq!((lost.refused, lost.unknown), (3, 2));
}

#[test]
fn a_bad_gradient_changes_nothing() {
    let mut rig = Rig::new(SGD, fixed(1000, 64), &[CacheConfig::default()]);
    let rows = batch(0..2);
    let mut poisoned = tally(0, &rows);
    poisoned[DIM] = f32::NAN;
    for (gradients, lr) in [(&poisoned[..], None), (&poisoned[..DIM], None), (&[0.0; 2 * DIM], Some(-1.0))] {
        let result = rig.workers[0].poll_update(rig.now, &rows, gradients, lr);
        assert!(matches!(result, Poll::Ready(Err(Error::Invalid(_)))));
    }
    assert_eq!(rig.workers[0].stats().updates_accepted, 0);
    assert_eq!(rig.lookup(0, &rows).values, [0.0; 2 * DIM]);
}

#[test]
fn under_sgd_each_buffered_gradient_keeps_its_own_rate() {
    let mut rig = Rig::new(SGD, fixed(1000, 64), &[CacheConfig::default()]);
    let row = batch([1]);
    for lr in [4.0, 0.0, 0.5] {
        rig.lookup(0, &row);
        rig.drive(0, |cache, now| cache.poll_update(now, &row, &tally(0, &row), Some(lr))).unwrap().unwrap();
    }
    assert_eq!(rig.lookup(0, &row).values[0], 4.5);
    rig.flush(0);
    assert_eq!((rig.truth(RowId(1)).0[0], rig.workers[0].stats().rows_pushed), (4.5, 1));
}

#[test]
fn updates_with_no_lookup_between_them_are_steps_of_their_own_however_late_they_are_acknowledged() {
    let adagrad = Optimizer::Adagrad { lr: 0.5, eps: 1e-10, initial_accumulator: 0.0 };
    let [prompt, late] = [false, true].map(|holds_pushes| {
        let mut rig = Rig::new(adagrad, fixed(1000, 64), &[uncached()]);
        rig.holds_pushes = holds_pushes;
        rig.lookup(0, &batch([1]));
        (0..4).for_each(|_| rig.update(0, &batch([1])));
        rig.holds_pushes = false;
        rig.flush(0);
        rig.truth(RowId(1))
    });
    assert_eq!(prompt, late);
}

#[test]
fn a_buffered_step_keeps_its_rate_through_a_large_change() {
    let adagrad = Optimizer::Adagrad { lr: 0.5, eps: 1e-10, initial_accumulator: 0.0 };
    let mut rig = Rig::new(adagrad, fixed(1000, 64), &[CacheConfig::default()]);
    let row = batch([1]);
    rig.step(0, &row);
    rig.drive(0, |cache, now| cache.poll_update(now, &row, &tally(0, &row), Some(0.0))).unwrap().unwrap();
    rig.flush(0);
    assert_eq!(rig.truth(RowId(1)).0[0], 0.5);
}
