//! A load shuts a trainer out on every shard, whatever its first step was.

use std::time::Duration;

use embank_cache::CacheConfig;
use embank_rows::{RowId, ShardId, Version};
use embank_shard::LogEntry;

use crate::rig::*;

fn load_and_train_on(rig: &mut Rig) {
    for entry in [LogEntry::Fence(rig.table.id), LogEntry::ShutOut(rig.table.id)] {
        (0..SHARDS).for_each(|shard| rig.commit(ShardId(shard), entry.clone()).unwrap());
    }
    let versions = |rig: &Rig| Vec::<Version>::from_iter((0..100).map(|id| rig.truth(RowId(id)).1));
    let loaded = versions(rig);
    rig.step(0, &batch(0..100));
    rig.try_flush(0);
    rig.wait(Duration::from_secs(5));
    assert_eq!(rig.workers[0].stats().updates_pending(), 0);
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
