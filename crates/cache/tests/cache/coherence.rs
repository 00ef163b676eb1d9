//! When a copy is served, and what it costs on the wire.

use std::time::Duration;

use embank_cache::{Cache, CacheConfig, Error, Scope};
use embank_rows::{Optimizer, RowId, ShardId, Version};
use embank_staleness::{Staleness, Tuning};
use embank_wire::{Refusal, RequestBody};

use crate::rig::{DIM, Rig, SGD, SHARDS, batch, fixed, shard_of};

const ADAGRAD: Optimizer = Optimizer::RowwiseAdagrad { lr: 0.05, eps: 1e-8, initial_accumulator: 0.0 };

fn uncached() -> CacheConfig {
    CacheConfig { bytes: 0, ..CacheConfig::default() }
}

/// Prefetches from the start, but reads hot rows late for long.
fn reading_late() -> Staleness {
    let tuning = Tuning { rounds_without_prefetch: 0, adagrad_late_read_factor: 0.03, ..Tuning::default() };
    Staleness { staleness_scale: Some(0.01), tuning, ..Staleness::default() }
}

/// How many ids the workers have sent since this was last called.
fn ids_sent(rig: &mut Rig) -> usize {
    let ids = |request| match request {
        RequestBody::Read(read) => read.rows.ids().len(),
        RequestBody::Push(push) => push.rows.ids().len(),
        RequestBody::Open(_) | RequestBody::Close(_) => 0,
    };
    rig.sent.drain(..).map(ids).sum()
}

#[test]
fn a_hit_on_a_hot_row_puts_neither_the_row_nor_its_id_on_the_wire() {
    let mut rig = Rig::new(
        ADAGRAD,
        Staleness { staleness_scale: Some(7.0), ..Staleness::default() },
        &[CacheConfig { flush_interval: Duration::MAX, ..CacheConfig::default() }; 2],
    );
    let hot = batch(0..100);
    (0..400).for_each(|step| drop(rig.step(step % 2, &hot)));
    (0..2).for_each(|worker| rig.flush(worker));
    (0..2).for_each(|_| drop(rig.lookup(0, &hot)));
    let hits = rig.workers[0].stats().hits;
    ids_sent(&mut rig);

    for _ in 0..10 {
        // Longer than max_read_delay, so the feed is all that vouches for the copies.
        rig.wait(Duration::from_secs(2));
        rig.step(0, &hot);
    }
    assert!(!rig.sent.is_empty());
    assert_eq!(ids_sent(&mut rig), 0);
    assert_eq!(rig.workers[0].stats().hits - hits, 1000);
}

#[test]
fn without_the_feed_every_use_sends_the_id() {
    let mut rig =
        Rig::new(SGD, fixed(1000, 64), &[CacheConfig { feed: false, ..CacheConfig::default() }, uncached()]);
    let rows = batch(0..100);
    rig.update(1, &rows);
    ids_sent(&mut rig);
    (0..10).for_each(|_| drop(rig.lookup(0, &rows)));
    assert_eq!(ids_sent(&mut rig), 1000);
    let stats = rig.workers[0].stats();
    assert_eq!((stats.rows_pulled, stats.rows_checked), (100, 900));
}

#[test]
fn a_cache_of_no_bytes_moves_every_distinct_row_once_each_way() {
    let mut rig = Rig::new(SGD, fixed(1000, 64), &[uncached()]);
    let batches: Vec<_> = (0..20).map(|step| batch((step..step + 50).chain(0..3))).collect();
    rig.workers[0].prefetch(rig.now, &batches[0]).unwrap();
    for pair in batches.windows(2) {
        rig.workers[0].prefetch(rig.now, &pair[1]).unwrap();
        rig.step(0, &pair[0]);
    }
    rig.step(0, &batches[19]);
    let stats = rig.workers[0].stats();
    assert_eq!([stats.rows_pulled, stats.rows_pushed], [stats.distinct_rows; 2]);
    assert_eq!(stats.cached_rows, 0);
}

#[test]
fn a_prefetched_lookup_needs_no_round_trip_though_its_rows_were_announced_meanwhile() {
    let mut rig = Rig::new(SGD, fixed(4, 64), &[CacheConfig::default(), uncached()]);
    let rows = batch(0..20);
    rig.lookup(0, &rows);
    (0..5).for_each(|_| rig.update(1, &rows));
    rig.workers[0].prefetch(rig.now, &rows).unwrap();
    rig.settle();
    assert_eq!(rig.workers[0].stats().ids_announced, 20);

    rig.stalled.extend((0..SHARDS).map(ShardId));
    assert_eq!(rig.lookup(0, &rows).versions, [Version(0); 20]);
    rig.stalled.clear();
    assert_eq!(rig.lookup(0, &rows).versions, [Version(5); 20]);
}

#[test]
fn a_prefetched_row_is_judged_when_it_is_used() {
    for config in [CacheConfig::default(), uncached()] {
        let mut rig = Rig::new(SGD, fixed(4, 64), &[config, uncached()]);
        let rows = batch(0..20);
        rig.workers[0].prefetch(rig.now, &rows).unwrap();
        rig.settle();
        (0..5).for_each(|_| rig.update(1, &rows));
        rig.wait(config.max_read_delay);
        assert_eq!(rig.lookup(0, &rows).versions, [Version(5); 20]);
    }
}

#[test]
fn a_young_row_that_fills_its_batches_is_read_again_just_before_use() {
    let mut rig = Rig::new(ADAGRAD, reading_late(), &[CacheConfig::default(); 2]);
    let rows = batch([1; 8].into_iter().chain([2]));
    rig.step(1, &rows);
    rig.workers[0].prefetch(rig.now, &rows).unwrap();
    rig.settle();
    rig.step(1, &rows);
    assert_eq!(rig.lookup(0, &rows).versions, [Version(2), Version(1)]);
}

#[test]
fn a_row_that_will_be_read_late_is_not_prefetched_as_well() {
    let mut rig = Rig::new(ADAGRAD, reading_late(), &[CacheConfig::default(); 2]);
    let rows = batch([1; 8]);
    (0..8).for_each(|step| drop(rig.step(step % 2, &rows)));
    let pulled = rig.workers[0].stats().rows_pulled;
    rig.workers[0].prefetch(rig.now, &rows).unwrap();
    rig.settle();
    rig.step(1, &rows);
    assert_eq!(rig.lookup(0, &rows).versions, [Version(9)]);
    assert_eq!(rig.workers[0].stats().rows_pulled - pulled, 1);
}

#[test]
fn a_late_read_waits_only_for_the_hot_rows_push_and_the_rest_can_follow_it() {
    let mut rig = Rig::new(ADAGRAD, reading_late(), &[CacheConfig::default(); 2]);
    let rows = |step: u64| batch([1; 8].into_iter().chain(1000 * step..1000 * step + 500));
    for step in 1..=3 {
        rig.step(1, &rows(step + 10));
        rig.step(0, &rows(step));
    }
    rig.workers[0].prefetch(rig.now, &rows(5)).unwrap();
    rig.lookup(0, &rows(4));
    rig.settle();

    let (cache, now) = (&mut rig.workers[0], rig.now);
    assert!(cache.poll_update(now, &rows(4), &[1.0; 501 * DIM], None).is_ready());
    let _lookup = cache.begin_lookup(now, &rows(5));
    cache.prefetch(now, &rows(6)).unwrap();
    let [urgent, reads, rest] =
        [Scope::Urgent, Scope::Reads, Scope::All].map(|it| cache.poll_requests(now, it));
    let [(_, RequestBody::Push(hot)), (_, RequestBody::Read(late))] = &urgent[..] else {
        panic!("{urgent:?}")
    };
    assert_eq!((hot.rows.ids().len(), late.rows.ids().len(), late.after), (1, 1, hot.sequence));
    assert!(matches!(reads[..], [(_, RequestBody::Read(_)), (_, RequestBody::Read(_))]));
    let pushed =
        rest.iter().map(|(_, it)| if let RequestBody::Push(push) = it { push.rows.ids().len() } else { 0 });
    assert_eq!(pushed.sum::<usize>(), 500);
}

#[test]
fn a_new_row_that_merely_occurs_twice_costs_no_round_trip() {
    let mut rig = Rig::new(ADAGRAD, Staleness::default(), &[CacheConfig::default()]);
    let rows = batch([1, 1, 2]);
    rig.workers[0].prefetch(rig.now, &rows).unwrap();
    rig.settle();
    rig.stalled.extend((0..SHARDS).map(ShardId));
    assert!(rig.try_lookup(0, &rows).is_some());
}

#[test]
fn two_reads_from_one_cursor_hear_each_announcement_once() {
    let mut rig = Rig::new(SGD, fixed(4, 64), &[CacheConfig::default(), uncached()]);
    let rows = batch(0..20);
    rig.lookup(0, &rows);
    (0..5).for_each(|_| rig.update(1, &rows));
    for others in [batch(100..120), batch(200..220)] {
        rig.workers[0].prefetch(rig.now, &others).unwrap();
    }
    rig.collect();
    // Between the two answers the log moves on.
    while let Some(packet) = rig.network.pop_front() {
        rig.commit(packet.shard, embank_shard::LogEntry::Epoch).unwrap();
        rig.deliver(packet);
    }
    assert_eq!(rig.workers[0].stats().ids_announced, 20);
}

#[test]
fn a_new_connection_throws_no_copy_away() {
    let mut rig = Rig::new(SGD, fixed(1000, 64), &[CacheConfig::default()]);
    let rows = batch(0..100);
    rig.lookup(0, &rows);
    for shard in (0..SHARDS).map(ShardId) {
        rig.workers[0].handle_reset(shard);
        rig.commit(shard, embank_shard::LogEntry::Epoch).unwrap();
        rig.workers[0].handle_connected(shard);
    }
    rig.wait(Duration::from_secs(5));
    ids_sent(&mut rig);
    rig.lookup(0, &rows);
    assert_eq!(ids_sent(&mut rig), 0);
}

#[test]
fn an_unreachable_shard_blocks_its_own_rows_once_their_news_is_old_and_no_others() {
    let mut rig = Rig::new(SGD, fixed(1000, 64), &[CacheConfig::default()]);
    let on = |shard| batch((0..100).filter(|&id| shard_of(RowId(id)) == ShardId(shard)));
    rig.lookup(0, &batch(0..100));
    rig.stalled.insert(ShardId(0));
    assert!(rig.try_lookup(0, &on(0)).is_some());
    rig.wait(Duration::from_secs(1));
    assert!(rig.try_lookup(0, &on(0)).is_none());
    assert_eq!(rig.workers[0].awaited_shards().collect::<Vec<_>>(), [ShardId(0)]);
    rig.step(0, &on(1));
}

#[test]
fn a_lookup_never_shows_an_older_version_than_an_exact_read_did() {
    let mut rig = Rig::new(SGD, fixed(1000, 64), &[CacheConfig::default(), uncached()]);
    let rows = batch(0..20);
    rig.lookup(0, &rows);
    rig.update(1, &rows);
    assert_eq!(rig.read(0, &rows), rig.lookup(0, &rows));
}

#[test]
fn a_lone_uncached_worker_sees_the_shards_own_steps_without_waiting_for_its_pushes() {
    let adam = Optimizer::Adam { lr: 0.1, beta1: 0.9, beta2: 0.999, eps: 1e-8 };
    let mut rig = Rig::new(adam, Staleness::default(), &[uncached()]);
    let row = batch([7]);
    (0..3).for_each(|_| drop(rig.step(0, &row)));
    rig.holds_pushes = true;
    rig.update(0, &row);
    let served = rig.lookup(0, &row);
    assert_eq!(served.versions, [Version(3)]);
    rig.holds_pushes = false;
    rig.flush(0);
    assert_eq!(served.values, rig.truth(RowId(7)).0);
}

#[test]
fn a_local_step_on_a_new_row_is_the_step_that_the_shard_takes() {
    let mut rig = Rig::new(ADAGRAD, fixed(1000, 64), &[CacheConfig::default()]);
    let row = batch([7]);
    rig.step(0, &row);
    let served = rig.lookup(0, &row);
    assert_eq!(served.versions, [Version(0)]);
    rig.flush(0);
    assert_eq!(served.values, rig.truth(RowId(7)).0);
}

#[test]
fn a_new_history_fails_every_call_and_reports_what_was_held() {
    let mut rig = Rig::new(SGD, fixed(1000, 64), &[CacheConfig::default()]);
    let rows = batch(0..20);
    rig.step(0, &rows);
    rig.workers[0].fail(Refusal::HistoryChanged);
    ids_sent(&mut rig);
    let error = Error::HistoryChanged;
    assert_eq!(rig.try_lookup(0, &rows), Some(Err(error.clone())));
    assert_eq!([rig.try_update(0, &rows), rig.try_flush(0)], [(); 2].map(|()| Some(Err(error.clone()))));
    assert_eq!(rig.workers[0].abandon().unwrap_err().refused, 20);
    assert_eq!(ids_sent(&mut rig), 0);
}

#[test]
fn impossible_settings_are_refused_with_the_reason() {
    let table = Rig::new(SGD, Staleness::default(), &[]).table;
    let reason = |config| Cache::new(&table, 1, config, 0).err().expect("it was accepted").0;
    assert!(reason(CacheConfig { bytes: 4 * DIM as u64, ..CacheConfig::default() }).contains("one row"));
    assert!(
        reason(CacheConfig { flush_interval: Duration::from_micros(1), ..CacheConfig::default() })
            .contains("flush_interval")
    );
}
