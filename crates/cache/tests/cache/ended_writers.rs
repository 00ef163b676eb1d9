//! A writer may expire, or be let go, at any point of the cache's work.

use std::time::Duration;

use embank_cache::CacheConfig;
use embank_rows::RowId;
use embank_staleness::Staleness;

use crate::rig::{Rig, SGD, batch, shard_of, tally};

#[test]
fn a_push_that_an_expired_writer_never_made_does_not_hide_another_caches_update() {
    let config = CacheConfig { max_read_delay: Duration::ZERO, ..CacheConfig::default() };
    let mut rig = Rig::new(SGD, Staleness { read_bound: 0, ..Staleness::default() }, &[config; 2]);
    let row = batch([1]);
    (0..6).for_each(|step| drop(rig.step(step % 2, &row)));
    rig.lookup(0, &row);
    assert!(rig.workers[0].poll_update(rig.now, &row, &tally(0, &row), None).is_ready());
    rig.collect();
    rig.network.clear();
    rig.expire_writers(shard_of(RowId(1)));
    rig.step(1, &row);

    let served = rig.lookup(0, &row);
    assert_eq!((&served.values[..2], served.versions[0].0), (&[4.0, 4.0][..], 7));
}

#[test]
fn a_lone_cache_is_not_taken_for_two_when_the_close_of_its_idle_writer_is_lost() {
    let mut rig = Rig::new(SGD, Staleness::default(), &[CacheConfig { bytes: 0, ..CacheConfig::default() }]);
    let (row, shard) = (batch([1]), shard_of(RowId(1)));
    rig.step(0, &row);
    rig.wait(Duration::from_secs(25));
    assert!(rig.workers[0].poll_update(rig.now, &row, &tally(0, &row), None).is_ready());
    rig.collect();
    rig.network.clear();
    rig.workers[0].handle_reset(shard);
    rig.workers[0].handle_connected(shard);
    rig.flush(0);
    assert_eq!(rig.shards[shard.0 as usize].writers().count(), 1);
}
