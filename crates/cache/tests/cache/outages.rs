//! What becomes of updates and copies while shards are silent, busy or full, and when writers expire.

use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use embank_cache::{Arena, CacheConfig, Call, Control, Gradients, PendingCall, Rank};
use embank_rows::{Optimizer, RowId, ShardId, Version};
use embank_shard::LogEntry;
use embank_wire::{Error, Full, History, Lost, Mark, Refusal, ServerId, Staleness};

use crate::rig::{DIM, Rig, SGD, SHARDS, TABLE, batch, fixed, shard_of, uncached};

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
        rig.sent.clear();
        rig.wait(Duration::from_secs(300));
        assert_eq!(
            (rig.sent.len(), rig.take_ids_sent()),
            (10 * SHARDS as usize, 0),
            "only heartbeats follow"
        );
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
    assert!(rig.workers[0].retries < 25);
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
        rig.call(0, Call::Prefetch { batches: vec![(TABLE, batch(rows..2 * rows))], steps_ahead: 1 })
            .unwrap()
            .unwrap();
        rig.wait(Duration::from_secs(10));
        assert_eq!(rig.workers[0].retries > 0, is_repeated);
    }
}

#[test]
fn closing_sends_everything_and_frees_the_writers() {
    let mut rig = Rig::new(SGD, fixed(1000, 64), &[CacheConfig::default()]);
    (0..50).for_each(|step| drop(rig.step(0, &batch(step * 1000..(step + 1) * 1000))));
    rig.call(0, Call::Control(Control::Leave)).unwrap().unwrap();
    assert_eq!(rig.stop(0), (0, 0));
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
    rig.workers[0].lane.handle_link(shard_of(RowId(1)), false);
    (0..3).for_each(|_| rig.update(0, &row));
    assert_eq!(rig.stop(0), (3, 2));
}

#[test]
fn updates_with_no_lookup_between_them_are_steps_of_their_own_however_late_they_are_acknowledged() {
    let adagrad = Optimizer::Adagrad { lr: 0.5, eps: 1e-10, initial_accumulator: 0.0, weight_decay: 0.0 };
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
fn a_push_that_an_expired_writer_never_made_does_not_hide_another_caches_update() {
    let config = CacheConfig { max_read_delay: Duration::ZERO, ..CacheConfig::default() };
    // A client without a job holds gradients back whatever its read bound, unless the write bound forbids that.
    let exact = Staleness { read_bound: 0, write_bound: 1, ..Staleness::default() };
    let mut rig = Rig::new(SGD, exact, &[config; 2]);
    let row = batch([1]);
    // News is judged by its time, so the clock has to move between calls as a real one does.
    let tick = |rig: &mut Rig| rig.now = rig.now + Duration::from_nanos(1);
    for step in 0..6 {
        rig.step(step % 2, &row);
        tick(&mut rig);
    }
    rig.lookup(0, &row);
    rig.update_unheard(0, &row);
    rig.expire_writers(shard_of(RowId(1)));
    rig.step(1, &row);
    tick(&mut rig);

    // A read follows the row's pushes, so the lookup may wait until the lost one is sent again.
    let served = rig.try_lookup(0, &row).map(Result::unwrap).unwrap_or_else(|| {
        rig.wait(Duration::from_secs(3));
        rig.lookup(0, &row)
    });
    assert_eq!((&served.values[..2], served.versions[0].0), (&[4.0, 4.0][..], 8));
}

#[test]
fn a_lone_cache_is_not_taken_for_two_when_the_close_of_its_idle_writer_is_lost() {
    let mut rig = Rig::new(SGD, Staleness::default(), &[CacheConfig { bytes: 0, ..CacheConfig::default() }]);
    let (row, shard) = (batch([1]), shard_of(RowId(1)));
    rig.step(0, &row);
    rig.wait(Duration::from_secs(25));
    rig.update_unheard(0, &row);
    rig.workers[0].lane.handle_link(shard, false);
    rig.workers[0].lane.handle_link(shard, true);
    rig.flush(0);
    assert_eq!(rig.shards[shard.0 as usize].writers().count(), 1);
}

#[test]
fn a_new_connection_throws_no_copy_away() {
    let mut rig = Rig::new(SGD, fixed(1000, 64), &[CacheConfig::default()]);
    let rows = batch(0..100);
    rig.lookup(0, &rows);
    for shard in (0..SHARDS).map(ShardId) {
        rig.workers[0].lane.handle_link(shard, false);
        rig.commit(shard, embank_shard::LogEntry::Epoch).unwrap();
        rig.workers[0].lane.handle_link(shard, true);
    }
    rig.wait(Duration::from_secs(5));
    rig.lookup(0, &rows);
    assert_eq!(rig.workers[0].stats().rows_requested, 100);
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
    assert_eq!(rig.workers[0].awaited, [ShardId(0)]);
    rig.step(0, &on(1));
}

#[test]
fn lookups_and_prefetches_that_are_repeated_during_an_outage_leave_one_question_behind() {
    let mut rig = Rig::new(SGD, fixed(1000, 64), &[CacheConfig::default()]);
    let row = batch([1]);
    rig.lookup(0, &row);
    rig.workers[0].lane.handle_link(shard_of(RowId(1)), false);
    for _ in 0..100 {
        rig.wait(Duration::from_secs(2));
        rig.prefetch(0, &row);
        assert!(rig.try_lookup(0, &row).is_none());
    }
    rig.sent.clear();
    rig.workers[0].lane.handle_link(shard_of(RowId(1)), true);
    rig.lookup(0, &row);
    assert_eq!(rig.sent.len(), 1);
}

/// A synchronous host's orders queue behind a step whose last round has not closed, for as long as an outage lasts.
#[test]
fn calls_that_are_given_up_keep_no_buffer_while_their_orders_wait() {
    let (mut rig, arena) = (Rig::new(SGD, fixed(1000, 64), &[uncached()]), Arc::new(Arena::private()));
    let (group, mut queued) = (&mut rig.workers[0].group, Vec::new());
    group.set_arena(Rank(0), arena.clone());
    for call in [Call::Lookup, Call::Read].repeat(10) {
        let mut pending = PendingCall::new(rig.now, Rank(0), call(vec![(TABLE, batch(0..100))]));
        assert!(group.poll(rig.now, &mut pending).is_pending());
        group.cancel(pending);
        queued.extend(group.take_commands());
    }
    assert_eq!(arena.take(100 * DIM).place(), Some(0..100 * DIM));
}

#[test]
fn a_new_history_fails_every_call_and_reports_what_was_held() {
    let mut rig = Rig::new(SGD, fixed(1000, 64), &[CacheConfig::default()]);
    let rows = batch(0..20);
    rig.step(0, &rows);
    rig.workers[0].group.handle_history(History(1));
    rig.sent.clear();
    let error = Error::HistoryChanged;
    assert_eq!(rig.try_lookup(0, &rows), Some(Err(error.clone())));
    assert_eq!(rig.try_update(0, &rows), Some(Err(error.clone())));
    assert_eq!(rig.try_flush(0), Some(Err(Lost { refused: 20, unknown: 0, reason: error.into() }.into())));
    assert_eq!(rig.stop(0), (20, 0));
    assert_eq!(rig.sent, []);
}

#[test]
fn a_stalled_shard_takes_only_so_many_updates() {
    const BATCH: u64 = 200;
    let config = CacheConfig { bytes: 1 << 20, ..CacheConfig::default() };
    let mut rig = Rig::new(SGD, fixed(1_000_000, 64), &[config]);
    rig.holds_pushes = true;
    let mut batches = (0..1000).map(|step| batch(step * BATCH..(step + 1) * BATCH));
    assert!(batches.any(|batch| rig.try_update(0, &batch).is_none()));
    rig.holds_pushes = false;
    rig.flush(0);
}

#[test]
fn a_push_that_is_still_crossing_its_link_is_not_sent_again() {
    let mut rig = Rig::new(SGD, fixed(4, 4), &[uncached()]);
    rig.holds_pushes = true;
    rig.update(0, &batch(0..10));
    for _ in 0..100 {
        rig.wait(Duration::from_secs(1));
        (0..2).for_each(|shard| rig.workers[0].lane.handle_slow_link(rig.now, ShardId(shard)));
    }
    assert_eq!(rig.workers[0].retries, 0);
    rig.wait(Duration::from_secs(3));
    assert!(rig.workers[0].retries > 0, "a request that was dropped is sent again");
}

#[test]
fn an_update_that_is_still_waiting_when_its_trainer_leaves_is_not_accepted() {
    let mut rig = Rig::new(SGD, fixed(1000, 1), &[uncached()]);
    rig.holds_pushes = true;
    rig.update(0, &batch([1]));
    let rows = Gradients::new(TABLE, batch([2]), vec![1.0; DIM], 0.0).unwrap();
    let [mut update, mut leave, mut overwrite] =
        [rig.tally_step(0, &batch([1])), Call::Control(Control::Leave), Call::Overwrite(rows)]
            .map(|call| PendingCall::new(rig.now, Rank(0), call));
    let group = &mut rig.workers[0].group;
    assert!(group.poll(rig.now, &mut update).is_pending() && group.poll(rig.now, &mut leave).is_pending());
    rig.holds_pushes = false;
    rig.settle();
    let group = &mut rig.workers[0].group;
    assert!(matches!(group.poll(rig.now, &mut update), Poll::Ready(Err(Error::Closed))));
    assert!(matches!(group.poll(rig.now, &mut overwrite), Poll::Ready(Err(Error::Closed))));
    assert!(matches!(group.poll(rig.now, &mut leave), Poll::Ready(Ok(_))));
    assert_eq!((rig.workers[0].stats().updates_accepted, applied(&rig, 0..3)), (1, 1));
}

#[test]
fn a_shard_that_has_lost_what_it_acknowledged_is_an_error() {
    let row = batch([1]);
    let trained = |steps| {
        let mut rig = Rig::new(SGD, fixed(0, 1), &[uncached(), uncached()]);
        for _ in 0..steps {
            rig.step(0, &row);
            rig.flush(0);
        }
        rig
    };
    // After a long outage the worker takes a new writer. Another may have made the log as long as it was.
    for (outage_s, is_log_regrown, begins_with_read) in
        [(30, true, false), (0, true, false), (0, true, true), (0, false, true)]
    {
        let mut rig = trained(10);
        rig.shards = trained(5).shards;
        rig.wait(Duration::from_secs(outage_s));
        for _ in 0..if is_log_regrown { 20 } else { 0 } {
            rig.update(1, &row);
            rig.flush(1);
        }
        if !begins_with_read {
            rig.try_update(0, &row);
            rig.wait(Duration::from_secs(10));
        }
        let Some(Err(error)) = rig.try_lookup(0, &row) else { panic!("the loss goes unnoticed") };
        assert!(error.to_string().contains("has lost updates that it had acknowledged"), "{error}");
    }
}

/// These shards take no marks and keep no checksums, like those that have forgotten the entry which a worker shows.
#[test]
fn a_worker_whose_writer_was_opened_in_another_log_is_told_though_no_landmark_tells() {
    let rows = batch(0..10);
    for (begins_with_read, were_forgotten) in [(true, 0), (false, 0), (true, 5), (false, 5)] {
        let [mut rig, snapshot] = [(); 2].map(|()| {
            let mut rig = Rig::new(SGD, fixed(0, 1), &[uncached(), uncached()]);
            for _ in 0..=were_forgotten {
                rig.wait(Duration::from_secs(30));
                rig.update(1, &rows);
            }
            rig
        });
        rig.step(0, &rows);
        rig.flush(0);
        rig.shards = snapshot.shards;
        (0..20).for_each(|_| rig.update(1, &rows));
        rig.wait(Duration::from_secs(30));
        if !begins_with_read {
            rig.try_update(0, &rows);
        }
        let Some(Err(error)) = rig.try_lookup(0, &rows) else { panic!("the loss goes unnoticed") };
        assert!(error.to_string().contains("has lost updates that it had acknowledged"), "{error}");
    }
}

/// Others log so many entries, with checksums. Those of two logs differ if `elapsed_ms` does.
fn log_ticks(rig: &mut Rig, entries: u32, elapsed_ms: u32) {
    for shard in &mut rig.shards {
        for _ in 0..entries {
            let entry = LogEntry::Tick { elapsed_ms, idle: Default::default() };
            shard.apply_logged(shard.applied().next(), &entry, &entry.encode());
        }
    }
}

/// Its worker has only read, just after a snapshot. The second rig is that snapshot.
fn reader_and_snapshot() -> [Rig; 2] {
    let [mut rig, snapshot] = [(); 2].map(|()| {
        let mut rig = Rig::new(SGD, fixed(0, 1), &[uncached()]);
        for shard in &mut rig.shards {
            let entry = LogEntry::Mark(Mark(1));
            shard.apply_logged(shard.applied().next(), &entry, &entry.encode());
        }
        rig
    });
    log_ticks(&mut rig, 10, 1);
    rig.lookup(0, &batch(0..10));
    [rig, snapshot]
}

#[test]
fn an_idle_reader_notices_a_roll_back_though_the_shard_forgets_the_entry_that_it_has_read() {
    // It has passed a milestone by then, or else it asks before that entry is forgotten.
    for (before, after) in [(1100, 70_000), (0, 20)] {
        let [mut rig, snapshot] = reader_and_snapshot();
        log_ticks(&mut rig, before, 1);
        rig.wait(Duration::from_secs(100));
        rig.shards = snapshot.shards;
        log_ticks(&mut rig, after, 2);
        rig.wait(Duration::from_secs(100));
        log_ticks(&mut rig, 70_000, 2);
        let Some(Err(error)) = rig.try_lookup(0, &batch(0..10)) else { panic!("the loss goes unnoticed") };
        assert!(error.to_string().contains("has lost updates that it had acknowledged"), "{error}");
    }
}

#[test]
fn an_idle_reader_asks_twice_a_minute_and_only_until_a_milestone_has_passed() {
    let [mut rig, _] = reader_and_snapshot();
    for (entries, asked) in [(0, 10), (1100, 1), (1100, 0)] {
        log_ticks(&mut rig, entries, 1);
        rig.sent.clear();
        rig.wait(Duration::from_secs(301));
        assert_eq!(rig.sent.len(), asked * SHARDS as usize);
    }
    rig.lookup(0, &batch(0..10));
}

#[test]
fn a_loss_is_noticed_even_if_the_shard_has_never_heard_of_the_writer() {
    let row = batch([1]);
    let train = |rig: &mut Rig| {
        for _ in 0..5 {
            rig.step(0, &row);
            rig.flush(0);
        }
    };
    let [mut rig, snapshot] = [(); 2].map(|()| {
        let mut rig = Rig::new(SGD, fixed(0, 1), &[uncached(), uncached()]);
        train(&mut rig);
        rig
    });
    // After a pause the worker takes a new writer, which the old disks will take for one that has expired.
    rig.wait(Duration::from_secs(30));
    train(&mut rig);
    rig.shards = snapshot.shards;
    // The restarted primaries open their epochs.
    (0..SHARDS).for_each(|shard| rig.commit(ShardId(shard), LogEntry::Mark(Mark(7))).unwrap());
    for _ in 0..40 {
        rig.update(1, &batch([2]));
        rig.flush(1);
    }
    rig.try_update(0, &row);
    rig.wait(Duration::from_secs(10));
    let outcome = rig.try_lookup(0, &row).expect("the lookup ends");
    assert!(outcome.is_err(), "the loss goes unnoticed");
}

#[test]
fn a_call_that_waits_for_lost_updates_fails_though_another_call_has_reported_them() {
    for call in [
        Call::Control(Control::Flush(None)),
        Call::Control(Control::Flush(Some(vec![TABLE]))),
        Call::Control(Control::Settle),
        Call::Control(Control::Leave),
    ] {
        let mut rig = Rig::new(SGD, fixed(1000, 64), &[uncached()]);
        rig.refusal = Some(Refusal::Full(Full::Disk(ServerId(3))));
        rig.update(0, &batch(0..50));
        let mut waiting = PendingCall::new(rig.now, Rank(0), call);
        assert!(rig.workers[0].group.poll(rig.now, &mut waiting).is_pending());
        rig.wait(Duration::from_secs(2));
        assert!(matches!(rig.try_flush(0), Some(Err(Error::UpdatesLost(Lost { refused: 50, .. })))));
        let ended = rig.workers[0].group.poll(rig.now, &mut waiting);
        assert!(matches!(ended, Poll::Ready(Err(Error::UpdatesLost(Lost { refused: 0, unknown: 0, .. })))));
        rig.flush(0);
    }
}

#[test]
fn a_reader_that_the_shard_cannot_vouch_for_takes_no_equal_version_for_an_unchanged_row() {
    let [mut rig, mut other] = [1, 2].map(|writer| {
        let mut rig = Rig::new(SGD, fixed(0, 1), &[CacheConfig::default(), uncached(), uncached()]);
        rig.update(writer, &batch(0..10));
        rig.flush(writer);
        for shard in &mut rig.shards {
            let entry = LogEntry::Mark(Mark(1));
            shard.apply_logged(shard.applied().next(), &entry, &entry.encode());
        }
        log_ticks(&mut rig, 10, writer as u32);
        rig
    });
    assert_eq!(rig.lookup(0, &batch(0..10)).values, [0.0, 1.0, 0.0, 0.0].repeat(10));
    log_ticks(&mut other, 70_000, 2);
    rig.shards = other.shards;
    rig.now = rig.now + Duration::from_secs(600);
    assert_eq!(rig.lookup(0, &batch(0..10)).values, [0.0, 0.0, 1.0, 0.0].repeat(10));
}

#[test]
fn a_worker_whose_writer_was_forgotten_in_a_long_pause_loses_nothing() {
    let mut rig = Rig::new(SGD, fixed(1000, 64), &[uncached(); 3]);
    (0..3).for_each(|worker| rig.update(worker, &batch([1])));
    rig.now = rig.now + Duration::from_secs(600);
    rig.expire_writers(shard_of(RowId(1)));
    rig.update(0, &batch([1]));
    rig.flush(0);
    assert_eq!(rig.truth(RowId(1)).0[0], 2.0);
}
