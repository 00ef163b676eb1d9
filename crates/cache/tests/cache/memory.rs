//! Which rows a cache keeps, and that it keeps no more than `bytes` allows.

use std::ops::Range;

use embank_cache::CacheConfig;
use embank_rows::ShardId;

use crate::rig::{Rig, SGD, SHARDS, batch, fixed, uncached};

const BYTES: u64 = 1 << 20;
const BATCH: u64 = 200;

/// A cache, and about how many rows fit in it.
fn rig() -> (Rig, u64) {
    let new =
        || Rig::new(SGD, fixed(1_000_000, 64), &[CacheConfig { bytes: BYTES, ..CacheConfig::default() }]);
    let mut full = new();
    pass_twice(&mut full, 0..10_000);
    let stats = full.workers[0].stats();
    assert!(stats.evictions > 0 && stats.bytes > BYTES / 2, "most of the bytes are for rows: {stats:?}");
    (new(), stats.cached_rows)
}

/// Trains on each of these rows once, and returns the share of them that had to be pulled.
fn pass(rig: &mut Rig, ids: Range<u64>) -> f64 {
    let before = rig.workers[0].stats().rows_pulled;
    for start in ids.clone().step_by(BATCH as usize) {
        rig.step(0, &batch(start..ids.end.min(start + BATCH)));
        rig.sent.clear();
        assert!(rig.workers[0].stats().bytes <= BYTES, "{:?}", rig.workers[0].stats());
    }
    (rig.workers[0].stats().rows_pulled - before) as f64 / (ids.end - ids.start) as f64
}

/// Each row comes twice, so that it is let in, and has to be evicted with its gradient.
fn pass_twice(rig: &mut Rig, ids: Range<u64>) {
    ids.step_by(500).for_each(|start| (0..2).for_each(|_| _ = pass(rig, start..start + 500)));
}

#[test]
fn an_endless_stream_of_new_ids_stays_within_the_bytes_and_loses_no_update() {
    let (mut rig, rows) = rig();
    pass_twice(&mut rig, 0..30 * rows);
    rig.flush(0);
    let stats = rig.workers[0].stats();
    assert!(stats.evictions > 20 * rows, "{stats:?}");
    let applied: u64 = rig.shards.iter().map(|shard| shard.table_stats(rig.table.id).unwrap().updates).sum();
    assert_eq!([applied, stats.updates_acknowledged], [stats.updates_accepted; 2]);
}

#[test]
fn a_scan_does_not_empty_the_cache() {
    let (mut rig, rows) = rig();
    let hot = 0..rows / 2;
    assert!((0..10).any(|_| pass(&mut rig, hot.clone()) == 0.0), "the rows are let in");
    pass(&mut rig, 1 << 40..(1 << 40) + 30 * rows);
    assert!(pass(&mut rig, hot) < 0.01);
}

#[test]
fn a_hot_set_that_moves_is_followed() {
    let (mut rig, rows) = rig();
    for era in 0..4 {
        let hot = era * rows..era * rows + rows / 2;
        let pulled = Vec::from_iter((0..20).map(|_| pass(&mut rig, hot.clone())));
        assert!(pulled[7] < 0.05, "{pulled:?}");
    }
}

#[test]
fn one_huge_batch_does_not_shrink_the_cache_for_good() {
    let (mut rig, rows) = rig();
    rig.lookup(0, &batch(1 << 40..(1 << 40) + 10 * rows));
    for step in 0..2000 {
        rig.step(0, &batch((0..10).map(|i| (step * 10 + i) % rows)));
    }
    assert!(rig.workers[0].stats().cached_rows > rows * 8 / 10);
}

/// A row that is still to be asked for has an entry, which `Stats::bytes` does not count.
#[test]
fn calls_that_are_never_followed_up_leave_a_bounded_number_of_rows_to_ask_for() {
    let asked_after = |rounds| {
        let mut rig = Rig::new(SGD, fixed(1000, 64), &[uncached()]);
        let mut batches = (0..).step_by(20).map(|start| batch(start..start + 20));
        (0..SHARDS).for_each(|shard| rig.workers[0].lane.handle_link(ShardId(shard), false));
        for _ in 0..rounds {
            rig.prefetch(0, &batches.next().unwrap());
            assert!(rig.try_lookup(0, &batches.next().unwrap()).is_none());
        }
        (0..SHARDS).for_each(|shard| rig.workers[0].lane.handle_link(ShardId(shard), true));
        rig.lookup(0, &batches.next().unwrap());
        rig.take_ids_sent()
    };
    assert_eq!(asked_after(100), asked_after(400));
}

#[test]
fn settings_that_could_not_be_kept_are_refused_with_the_reason() {
    let spec = Rig::new(SGD, fixed(1000, 64), &[]).table.spec;
    let reason = |config: CacheConfig| config.check(&spec).unwrap_err().to_string();
    assert!(reason(CacheConfig { bytes: 16, ..CacheConfig::default() }).contains("one row"));
    let flush_interval = std::time::Duration::from_micros(1);
    assert!(reason(CacheConfig { flush_interval, ..CacheConfig::default() }).contains("flush_interval"));
}

fn synchronous_host() -> Rig {
    Rig::in_job_of(2, true, fixed(1000, 64), CacheConfig { bytes: BYTES, ..CacheConfig::default() })
}

#[test]
fn a_synchronous_job_that_looks_up_and_never_steps_lets_go_of_its_batches() {
    let mut rig = synchronous_host();
    let mut ids_asked_for = |number: u64| {
        rig.lookup(0, &batch(number * BATCH..(number + 1) * BATCH));
        rig.take_ids_sent() as u64
    };
    (0..33).for_each(|number| assert_eq!(ids_asked_for(number), BATCH));
    assert_eq!((ids_asked_for(2), ids_asked_for(0)), (0, BATCH));
    assert_eq!(rig.workers[0].stats().unrepeatable_events, 0);
}

#[test]
fn a_synchronous_job_that_announces_and_never_steps_keeps_what_it_has_room_for() {
    let mut rig = synchronous_host();
    (0..1000).for_each(|number| rig.prefetch(0, &batch(number * BATCH..(number + 1) * BATCH)));
    rig.update(0, &batch([]));
    rig.settle();
    let stats = rig.workers[0].stats();
    assert!((33 * BATCH..100 * BATCH).contains(&stats.rows_requested), "{stats:?}");
    assert_eq!(stats.unrepeatable_events, 0);
}
