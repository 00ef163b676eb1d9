//! When a copy is served, and what it costs on the wire.

use std::time::Duration;

use embank_cache::{CacheConfig, JobSpec};
use embank_rows::{Optimizer, RowId, ShardId, Version};
use embank_shard::LogEntry;
use embank_wire::{Catalog, RemovalCause, ReplyBody, Retention, Staleness, Step, TableInfo};

use crate::rig::{Message, ROWWISE, Rig, SGD, SHARDS, batch, fixed, shard_of, uncached};

#[test]
fn a_hit_on_a_hot_row_puts_neither_the_row_nor_its_id_on_the_wire() {
    let config = CacheConfig { flush_interval: Duration::from_secs(3600), ..CacheConfig::default() };
    let mut rig = Rig::new(ROWWISE, fixed(1000, 64), &[config, uncached()]);
    let hot = batch(0..100);
    rig.lookup(0, &hot);
    for _ in 0..10 {
        rig.step(1, &hot);
        rig.take_ids_sent();
        // Longer than max_read_delay, so the table's clock is all that vouches for the copies.
        rig.wait(Duration::from_secs(2));
        rig.step(0, &hot);
        assert!(!rig.sent.is_empty());
        assert_eq!(rig.take_ids_sent(), 0);
    }
}

#[test]
fn past_the_read_bound_a_copy_is_checked_and_only_a_row_that_has_changed_is_sent_again() {
    let mut rig = Rig::new(SGD, fixed(4, 64), &[CacheConfig::default(), uncached()]);
    rig.update(1, &batch(0..100));
    rig.lookup(0, &batch(0..100));
    (0..5).for_each(|_| rig.update(1, &batch(0..20)));
    rig.wait(Duration::from_secs(1));
    let versions = rig.lookup(0, &batch(0..100)).versions;
    assert_eq!(versions, [vec![Version(6); 20], vec![Version(1); 80]].concat());
    let stats = rig.workers[0].stats();
    assert_eq!((stats.rows_pulled, stats.rows_checked), (120, 80));
}

#[test]
fn a_cache_of_no_bytes_moves_every_distinct_row_once_each_way() {
    let mut rig = Rig::new(SGD, fixed(1000, 64), &[uncached()]);
    (0..20).for_each(|step| drop(rig.step(0, &batch((step..step + 50).chain(0..3)))));
    let stats = rig.workers[0].stats();
    assert_eq!([stats.rows_pulled, stats.rows_pushed], [stats.distinct_rows; 2]);
    assert_eq!(stats.cached_rows, 0);
}

#[test]
fn prefetching_moves_no_more_rows_through_a_cache_of_no_bytes() {
    for stride in [1, 50] {
        let mut rig = Rig::new(SGD, fixed(1000, 64), &[uncached()]);
        let batches = Vec::from_iter((0..20).map(|step| batch(step * stride..step * stride + 50)));
        rig.prefetch(0, &batches[0]);
        for (step, rows) in batches.iter().enumerate() {
            batches.get(step + 1).inspect(|next| rig.prefetch(0, next));
            rig.step(0, rows);
        }
        let stats = rig.workers[0].stats();
        assert_eq!((stats.rows_pushed, stats.cached_rows), (stats.distinct_rows, 0));
        // Rows that two announced batches share may be read once for both.
        assert!((19 * stride + 50..=stats.distinct_rows).contains(&stats.rows_pulled), "{stats:?}");
    }
}

#[test]
fn a_prefetched_lookup_needs_no_round_trip() {
    for config in [CacheConfig::default(), uncached()] {
        let mut rig = Rig::new(ROWWISE, Staleness::default(), &[config]);
        let rows = batch([1, 1, 2, 3]);
        rig.prefetch(0, &rows);
        rig.stalled.extend((0..SHARDS).map(ShardId));
        assert!(rig.try_lookup(0, &rows).is_some());
    }
}

#[test]
fn a_prefetched_row_is_judged_when_it_is_used() {
    for config in [CacheConfig::default(), uncached()] {
        let mut rig = Rig::new(SGD, fixed(4, 64), &[config, uncached()]);
        let rows = batch(0..20);
        rig.prefetch(0, &rows);
        (0..5).for_each(|_| rig.update(1, &rows));
        rig.wait(config.max_read_delay);
        assert_eq!(rig.lookup(0, &rows).versions, [Version(5); 20]);
    }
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
fn a_local_step_is_the_step_that_the_shard_takes_and_waits_for_no_push() {
    for optimizer in [ROWWISE, Optimizer::adam(0.1)] {
        let mut rig = Rig::new(optimizer, Staleness::default(), &[CacheConfig::default()]);
        let row = batch([7]);
        rig.holds_pushes = true;
        rig.step(0, &row);
        let served = rig.lookup(0, &row);
        assert_eq!(served.versions, [Version(0)]);
        rig.holds_pushes = false;
        rig.flush(0);
        let (values, version) = rig.truth(RowId(7));
        assert_eq!((&served.values[..], version), (&values[..], Version(1)));
    }
}

#[test]
fn caches_that_join_a_table_which_one_has_trained_alone_hold_nothing_back() {
    let mut rig = Rig::new(ROWWISE, Staleness::default(), &[CacheConfig::default(); 4]);
    let rows = batch(0..20);
    (0..100).for_each(|_| drop(rig.step(0, &rows)));
    assert!(rig.workers[0].stats().updates_pending() > 0);
    for _ in 0..60 {
        rig.wait(Duration::from_secs(1));
        (0..4).for_each(|worker| drop(rig.step(worker, &rows)));
    }
    for stats in rig.workers.iter().map(|worker| worker.stats()) {
        assert!(stats.foreign_writes > 0 && stats.updates_pending() == 0, "{stats:?}");
    }
}

#[test]
fn under_a_ttl_no_update_is_held_for_longer_than_its_shard_allows_for() {
    let mut rig = Rig::new(SGD, fixed(1000, 64), &[CacheConfig::default()]);
    let retention = Retention { ttl: Some(32.0), ..Retention::default() };
    let tables = vec![TableInfo { retention, ..rig.table.clone() }];
    let catalog = Catalog { revision: 2, last_table: rig.table.id, tables, ..Catalog::default() };
    (0..SHARDS).for_each(|shard| rig.commit(ShardId(shard), LogEntry::Catalog(catalog.clone())).unwrap());
    for steps in 1..20 {
        rig.step(0, &batch(0..100));
        rig.wait(retention.longest_hold().unwrap());
        assert!((0..100).all(|id| rig.truth(RowId(id)).1 == Version(steps)));
    }
}

#[test]
fn a_host_that_has_paused_sends_what_it_holds_before_a_new_ttl_comes_into_force() {
    let mut rig = Rig::new(SGD, fixed(1000, 64), &[CacheConfig::default()]);
    (0..10).for_each(|_| _ = rig.step(0, &batch(0..100)));
    rig.wait(Duration::from_millis(3100));
    let is_sent = |rig: &Rig| (0..100).all(|id| rig.truth(RowId(id)).1 == Version(10));
    assert!(!is_sent(&rig));
    let retention = Retention { ttl: Some(8.0), ..Retention::default() };
    let tables = vec![TableInfo { retention, ..rig.table.clone() }];
    let catalog = Catalog { revision: 2, last_table: rig.table.id, tables, ..Catalog::default() };
    (0..SHARDS).for_each(|shard| rig.commit(ShardId(shard), LogEntry::Catalog(catalog.clone())).unwrap());
    rig.wait(Duration::from_millis(1500));
    assert!(is_sent(&rig));
}

fn set_retention(rig: &mut Rig, retention: Retention) {
    let tables = vec![TableInfo { retention, ..rig.table.clone() }];
    let revision = rig.shards[0].catalog().revision + 1;
    let catalog = Catalog { revision, last_table: rig.table.id, tables, ..Catalog::default() };
    (0..SHARDS).for_each(|shard| rig.commit(ShardId(shard), LogEntry::Catalog(catalog.clone())).unwrap());
}

#[test]
fn a_host_hears_of_a_new_retention_in_time_however_long_its_max_read_delay_is() {
    let long = Duration::from_secs(3600);
    let cache = CacheConfig { max_read_delay: long, flush_interval: long, ..CacheConfig::default() };
    let (ttl, max_rows, none) = (Some(8.0), Some(1000), Retention::default());
    for retention in [Retention { ttl, ..none }, Retention { max_rows, ..none }] {
        for is_paused in [true, false] {
            let mut rig = Rig::new(SGD, fixed(1000, 64), &[cache]);
            (0..10).for_each(|_| _ = rig.step(0, &batch(0..100)));
            rig.wait(Duration::from_millis(3100));
            let is_sent = |rig: &Rig| (10..100).all(|id| rig.truth(RowId(id)).1 == Version(10));
            assert!(!is_sent(&rig));
            set_retention(&mut rig, retention);
            for _ in 0..15 {
                (!is_paused).then(|| rig.step(0, &batch(0..10)));
                rig.wait(Duration::from_millis(100));
            }
            assert!(is_sent(&rig), "{retention:?}, paused: {is_paused}");
        }
    }
}

#[test]
fn a_limit_that_shortens_a_synchronous_jobs_leases_has_it_send_what_it_holds_and_is_counted() {
    let mut rig = Rig::in_job(fixed(1000, 64));
    (0..3).for_each(|_| _ = rig.step(0, &batch(0..100)));
    rig.wait(Duration::from_secs(3));
    let is_sent = |rig: &Rig| (0..100).all(|id| rig.truth(RowId(id)).1 > Version(0));
    rig.collect();
    let before = rig.workers[0].stats().unrepeatable_events;
    assert!(!is_sent(&rig));
    set_retention(&mut rig, Retention { max_rows: Some(1000), ..Retention::default() });
    rig.wait(Duration::from_millis(1500));
    rig.collect();
    assert_eq!((rig.workers[0].stats().unrepeatable_events, is_sent(&rig)), (0, false), "it is not exceeded");
    let exceeded = LogEntry::ShortenLeases(rig.table.id);
    (0..SHARDS).for_each(|shard| rig.commit(ShardId(shard), exceeded.clone()).unwrap());
    rig.wait(Duration::from_millis(1500));
    rig.collect();
    assert_eq!((before, rig.workers[0].stats().unrepeatable_events > 0, is_sent(&rig)), (0, true, true));
}

#[test]
fn what_other_hosts_send_before_a_first_eviction_is_not_taken_for_a_strangers_write() {
    for is_lifted in [false, true] {
        let mut rig = Rig::in_job(fixed(1000, 64));
        let (other_host, stranger) = (1, 2);
        let job = JobSpec {
            name: "job".into(),
            host: 1,
            hosts: 2,
            trainers: 1,
            is_synchronous: true,
            first_step: Step(0),
            host_timeout: None,
            term: None,
        };
        rig.add_worker(uncached(), Some(job));
        rig.add_worker(uncached(), None);
        set_retention(&mut rig, Retention { max_rows: Some(10), ..Retention::default() });
        let foreign_writes_after = |rig: &mut Rig, writer, pushes| {
            (0..pushes).for_each(|_| _ = rig.step(writer, &batch(0..100)));
            rig.flush(writer);
            rig.wait(Duration::from_millis(1500));
            rig.step(0, &batch(0..100));
            rig.collect();
            rig.workers[0].stats().foreign_writes
        };
        foreign_writes_after(&mut rig, other_host, 0);
        let table = rig.table.id;
        (0..SHARDS).for_each(|shard| rig.commit(ShardId(shard), LogEntry::ShortenLeases(table)).unwrap());
        assert_eq!([0, 5].map(|pushes| foreign_writes_after(&mut rig, other_host, pushes)), [0, 0]);
        if is_lifted {
            set_retention(&mut rig, Retention::default());
        } else {
            for id in (0..20).map(RowId) {
                let removal = LogEntry::Remove {
                    cutoff: Default::default(),
                    table,
                    ids: vec![id],
                    cause: RemovalCause::Evicted,
                };
                rig.commit(shard_of(id), removal).unwrap();
            }
        }
        assert_eq!(foreign_writes_after(&mut rig, other_host, 0), 0);
        assert!(foreign_writes_after(&mut rig, stranger, 1) > 0);
    }
}

/// Such an answer may be the only acknowledgement of the host's last push.
#[test]
fn an_answer_that_is_no_longer_wanted_still_tells_of_an_outside_write() {
    let (mut rig, rows) = (Rig::new(SGD, fixed(0, 0), &[uncached(), uncached()]), batch(0..10));
    for worker in [0, 1] {
        rig.step(worker, &rows);
        rig.flush(worker);
    }
    rig.stalled.extend((0..SHARDS).map(ShardId));
    assert_eq!((rig.try_read(0, &rows), rig.workers[0].stats().foreign_writes), (None, 0));
    while let Some(mut packet) = rig.network.pop_front() {
        if let Message::Reply(ReplyBody::Rows(answer), news) = &mut packet.message {
            (answer.id.0, *news) = (answer.id.0 + 1000, Default::default());
        }
        rig.deliver(packet);
    }
    assert!(rig.workers[0].stats().foreign_writes > 0);
}

#[test]
fn a_new_primary_is_not_asked_again_for_rows_that_have_not_changed() {
    let rows_pulled = || {
        let mut rig = Rig::new(SGD, fixed(1000, 64), &[CacheConfig::default(), uncached()]);
        rig.update(1, &batch(0..100));
        rig.lookup(0, &batch(0..100));
        for is_connected in [false, true] {
            (0..SHARDS).for_each(|shard| rig.workers[0].lane.handle_link(ShardId(shard), is_connected));
        }
        rig.wait(Duration::from_secs(2));
        rig.lookup(0, &batch(0..100));
        rig.workers[0].stats().rows_pulled
    };
    assert_eq!(rows_pulled(), 100);
    assert_eq!(embank_planted::with(embank_planted::Bug::FailoverForgetsCopies, rows_pulled), 200);
}
