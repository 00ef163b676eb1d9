//! What the cache keeps, and how much.

use std::ops::Range;

use embank_cache::{CacheConfig, share_bytes};
use embank_rows::ShardId;

use crate::rig::{Rig, SGD, SHARDS, batch, fixed};

const BATCH: u64 = 200;

fn rig() -> (Rig, u64) {
    let config = CacheConfig { bytes: 1 << 20, ..CacheConfig::default() };
    let rig = Rig::new(SGD, fixed(1_000_000, 64), &[config]);
    let rows = config.rows(&rig.table.spec) as u64;
    (rig, rows)
}

/// Trains on each of these rows once, and returns the share of them that had to be pulled.
fn pass(rig: &mut Rig, ids: Range<u64>) -> f64 {
    let before = rig.workers[0].stats().rows_pulled;
    for start in ids.clone().step_by(BATCH as usize) {
        rig.step(0, &batch(start..ids.end.min(start + BATCH)));
        rig.sent.clear();
        assert!(rig.workers[0].stats().bytes <= 1 << 20, "{:?}", rig.workers[0].stats());
    }
    (rig.workers[0].stats().rows_pulled - before) as f64 / (ids.end - ids.start) as f64
}

#[test]
fn an_endless_stream_of_new_ids_stays_within_the_bytes_and_loses_no_update() {
    let (mut rig, rows) = rig();
    // Each row comes twice, so that it is admitted and has to be evicted with its gradient.
    for start in (0..30 * rows).step_by(500) {
        (0..2).for_each(|_| _ = pass(&mut rig, start..start + 500));
    }
    rig.flush(0);
    let stats = rig.workers[0].stats();
    assert!(stats.pushed_evicted > 20 * rows, "{stats:?}");
    let versions: u64 =
        rig.shards.iter().map(|shard| shard.table_stats(rig.table.id).unwrap().versions).sum();
    assert_eq!([versions, stats.updates_acknowledged], [stats.updates_accepted; 2]);
}

#[test]
fn a_scan_does_not_empty_the_cache() {
    let (mut rig, rows) = rig();
    let hot = 0..rows / 2;
    pass(&mut rig, hot.clone());
    pass(&mut rig, 1 << 40..(1 << 40) + 30 * rows);
    assert!(pass(&mut rig, hot) < 0.01);
}

#[test]
fn a_hot_set_that_moves_is_followed() {
    let (mut rig, rows) = rig();
    for era in 0..4 {
        let hot = era * rows..era * rows + rows / 2;
        let pulled: Vec<_> = (0..20).map(|_| pass(&mut rig, hot.clone())).collect();
        assert!(pulled[7] < 0.05, "{pulled:?}");
    }
}

#[test]
fn calls_that_are_never_followed_up_hold_a_bounded_amount() {
    let mut rig = Rig::new(SGD, fixed(1000, 64), &[CacheConfig { bytes: 0, ..CacheConfig::default() }]);
    let mut ids = (0..).step_by(BATCH as usize).map(|start| batch(start..start + BATCH));
    let mut bytes_after = |rig: &mut Rig, rounds| {
        for _ in 0..rounds {
            rig.stalled.clear();
            rig.lookup(0, &ids.next().unwrap());
            rig.stalled.extend((0..SHARDS).map(ShardId));
            rig.workers[0].prefetch(rig.now, &ids.next().unwrap()).unwrap();
            assert!(rig.try_lookup(0, &ids.next().unwrap()).is_none());
        }
        rig.workers[0].stats().bytes
    };
    assert_eq!(bytes_after(&mut rig, 100), bytes_after(&mut rig, 400));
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

/// Lets each of the `busy` caches take a step on new rows, and then shares `total` bytes among all.
fn shared_round(rig: &mut Rig, total: u64, busy: Range<usize>, rows: Range<u64>) {
    for worker in busy {
        // Twice, so that the rows are admitted.
        (0..2).for_each(|_| drop(rig.step(worker, &batch(rows.clone()))));
    }
    rig.sent.clear();
    share_bytes(total, &mut rig.workers.iter_mut().collect::<Vec<_>>());
    let used: u64 = rig.workers.iter().map(|cache| cache.stats().bytes).sum();
    assert!(used <= total, "{used} bytes of {total}");
}

#[test]
fn a_thousand_caches_stay_within_one_limit_and_use_most_of_its_room_for_rows() {
    let total = 64 << 20;
    let mut rig =
        Rig::new(SGD, fixed(1_000_000, 64), &[CacheConfig { bytes: total, ..CacheConfig::default() }; 1000]);
    shared_round(&mut rig, total, 0..0, 0..0);
    for round in 0..60 {
        // One at a time, since the rig looks at every worker for each message.
        let mut caches = std::mem::take(&mut rig.workers);
        for cache in std::mem::take(&mut caches) {
            rig.workers.push(cache);
            (0..2).for_each(|_| drop(rig.step(0, &batch(round * 5..(round + 1) * 5))));
            caches.append(&mut rig.workers);
        }
        rig.workers = caches;
        shared_round(&mut rig, total, 0..0, 0..0);
        let rows_bytes: u64 = rig.workers.iter().map(|cache| cache.stats().bytes).sum();
        assert!(rows_bytes <= total / 2, "{rows_bytes} bytes leave no room for the caches' own");
    }
    let cached: u64 = rig.workers.iter().map(|cache| cache.stats().cached_rows).sum();
    // The other half goes to what the caches need besides their rows.
    let fitting = CacheConfig { bytes: total / 2, ..CacheConfig::default() }.rows(&rig.table.spec) as u64;
    assert!(cached > fitting / 2, "{cached} rows of {fitting}");
}

#[test]
fn memory_moves_from_a_cache_that_has_gone_quiet_to_one_that_is_busy() {
    let total = 4 << 20;
    let config = CacheConfig { bytes: total, ..CacheConfig::default() };
    let mut rig = Rig::new(SGD, fixed(1_000_000, 64), &[config; 2]);
    let fitting = config.rows(&rig.table.spec) as u64;
    for busy in [0, 1, 0] {
        for round in 0..400 {
            shared_round(&mut rig, total, busy..busy + 1, round * BATCH..(round + 1) * BATCH);
        }
        let cached = rig.workers[busy].stats().cached_rows;
        assert!(cached > fitting * 3 / 4, "cache {busy} has {cached} rows of {fitting}");
    }
    (0..2).for_each(|worker| rig.flush(worker));
    assert_eq!(rig.truth(embank_rows::RowId(7)).0[..2], [4.0, 2.0]);
}

#[test]
fn a_stalled_shard_takes_only_so_many_updates() {
    let (mut rig, _) = rig();
    rig.holds_pushes = true;
    let mut batches = (0..1000).map(|step| batch(step * BATCH..(step + 1) * BATCH));
    assert!(batches.any(|batch| rig.try_update(0, &batch).is_none()));
    rig.holds_pushes = false;
    rig.flush(0);
}
