//! A load shuts a trainer out on every shard, whatever its first step was.

use std::time::Duration;

use embank_cache::{CacheConfig, Call, Handle};
use embank_rows::{RowId, ShardId, Version};
use embank_shard::LogEntry;

use crate::rig::*;

fn load(rig: &mut Rig) {
    for entry in [LogEntry::Fence(rig.table.id), LogEntry::ShutOut(rig.table.id)] {
        (0..SHARDS).for_each(|shard| rig.commit(ShardId(shard), entry.clone()).unwrap());
    }
}

fn versions(rig: &Rig) -> Vec<Version> {
    Vec::from_iter((0..100).map(|id| rig.truth(RowId(id)).1))
}

fn train_on(rig: &mut Rig) {
    rig.step(0, &batch(0..100));
    rig.try_flush(0);
    rig.wait(Duration::from_secs(5));
    assert_eq!(rig.workers[0].stats().updates_pending(), 0);
}

fn load_and_train_on(rig: &mut Rig) {
    load(rig);
    let loaded = versions(rig);
    train_on(rig);
    assert_eq!(versions(rig), loaded);
}

#[test]
fn also_on_those_that_had_none_of_its_gradients() {
    let mut rig = Rig::new(SGD, fixed(1000, 64), &[CacheConfig::default()]);
    rig.step(0, &batch([7]));
    rig.flush(0);
    load_and_train_on(&mut rig);
}

#[test]
fn also_if_that_step_was_slow_and_is_still_held() {
    let cache = CacheConfig { flush_interval: Duration::from_secs(600), ..CacheConfig::default() };
    let mut rig = Rig::new(SGD, fixed(1000, 64), &[cache]);
    rig.lookup(0, &batch(0..100));
    rig.wait(Duration::from_secs(2));
    rig.update(0, &batch(0..100));
    rig.settle();
    load_and_train_on(&mut rig);
}

#[test]
#[should_panic(
    expected = "known issue: A worker that is paused right after its first update can write over a load"
)]
fn also_if_it_was_paused_before_the_shards_had_heard_of_that_step() {
    let cache = CacheConfig { flush_interval: Duration::from_secs(600), ..CacheConfig::default() };
    let mut rig = Rig::new(SGD, fixed(1000, 64), &[cache]);
    rig.lookup(0, &batch(0..100));
    rig.wait(Duration::from_secs(2));
    rig.stalled.extend((0..SHARDS).map(ShardId));
    rig.update(0, &batch(0..100));
    load(&mut rig);
    let loaded = versions(&rig);
    rig.stalled.clear();
    rig.wait(Duration::from_secs(5));
    train_on(&mut rig);
    assert!(
        versions(&rig) == loaded,
        "known issue: A worker that is paused right after its first update can write over a load"
    );
}

#[test]
fn also_if_it_was_paused_like_that_but_had_asked_them_for_their_positions() {
    let cache = CacheConfig { flush_interval: Duration::from_secs(600), ..CacheConfig::default() };
    let mut rig = Rig::new(SGD, fixed(1000, 64), &[cache]);
    rig.lookup(0, &batch(0..100));
    rig.wait(Duration::from_secs(2));
    let dates = (0..SHARDS).map(|it| (ShardId(it), rig.shards[it as usize].applied())).collect();
    rig.call(0, Call::DateTraining(Handle(0), dates)).unwrap().unwrap();
    rig.stalled.extend((0..SHARDS).map(ShardId));
    rig.update(0, &batch(0..100));
    load(&mut rig);
    let loaded = versions(&rig);
    rig.stalled.clear();
    rig.wait(Duration::from_secs(5));
    train_on(&mut rig);
    assert_eq!(versions(&rig), loaded);
}

#[test]
fn but_not_if_it_had_only_read_before_the_load_however_slow_its_first_step() {
    let cache = CacheConfig { flush_interval: Duration::from_secs(600), ..CacheConfig::default() };
    let mut rig = Rig::new(SGD, fixed(1000, 64), &[cache]);
    rig.lookup(0, &batch(0..100));
    load(&mut rig);
    rig.wait(Duration::from_secs(2));
    rig.stalled.extend((0..SHARDS).map(ShardId));
    rig.update(0, &batch(0..100));
    rig.wait(Duration::from_secs(3));
    rig.stalled.clear();
    rig.settle();
    rig.flush(0);
    assert_eq!(versions(&rig), [Version(1); 100]);
}

/// After `Retention::NOTICE` without news, a step on ids that have no row is pushed at once.
#[test]
fn nor_if_that_step_came_too_late_to_be_held() {
    let mut rig = Rig::new(SGD, fixed(1000, 64), &[CacheConfig::default()]);
    rig.lookup(0, &batch(0..100));
    load(&mut rig);
    rig.wait(Duration::from_secs(4));
    rig.stalled.extend((0..SHARDS).map(ShardId));
    rig.update(0, &batch(0..100));
    rig.wait(Duration::from_secs(3));
    rig.stalled.clear();
    rig.wait(Duration::from_secs(5));
    rig.flush(0);
    assert_eq!(versions(&rig), [Version(1); 100]);
}
