//! A free-running host, whose rounds may take long to close: its flush timer, and its oversized steps.

use std::time::Duration;

use embank_cache::{CacheConfig, Call, Gradients};
use embank_rows::{Format, RowId};
use embank_wire::{MAX_ROUND_ENTRY_BYTES, Push, Refusal, RequestBody};

use crate::rig::{Rig, SHARDS, TABLE, batch, fixed, tally};

const INTERVAL: Duration = Duration::from_secs(2);
const ROWS: u64 = 200;

/// A host that holds gradients under long leases.
fn holding() -> Rig {
    let cache = CacheConfig { flush_interval: INTERVAL, wire: Some(Format::F32), ..CacheConfig::default() };
    let mut rig = Rig::in_job_of(2, false, fixed(128, 64), cache);
    rig.step(0, &batch(0..ROWS));
    rig.wait(Duration::from_millis(10));
    assert!(rig.workers[0].stats().dirty_rows > ROWS / 2);
    rig.sent.clear();
    rig
}

fn pushes(rig: &Rig) -> impl Iterator<Item = &Push> {
    rig.sent.iter().filter_map(|it| if let RequestBody::Push(push, _) = it { Some(push) } else { None })
}

fn has_all_arrived(rig: &Rig) -> bool {
    (0..ROWS).all(|id| rig.truth(RowId(id)).0[0] == 1.0)
}

#[test]
fn no_step_waits_behind_the_timers_rows_while_a_round_is_open() {
    let mut rig = holding();
    rig.holds_pushes = true;
    for step in 1..=9 {
        rig.call(0, Call::Step(Vec::new())).unwrap().unwrap();
        rig.wait(INTERVAL / 10);
        assert_eq!(pushes(&rig).filter(|push| push.tag.is_some()).count(), step * SHARDS as usize);
    }
    rig.call(0, Call::Step(Vec::new())).unwrap().unwrap();
    rig.holds_pushes = false;
    rig.settle();
    assert!(pushes(&rig).all(|push| push.tag.is_some()) && has_all_arrived(&rig));
}

#[test]
fn a_host_that_stops_stepping_still_keeps_its_flush_interval() {
    let mut rig = holding();
    rig.holds_pushes = true;
    rig.call(0, Call::Step(Vec::new())).unwrap().unwrap();
    rig.wait(INTERVAL / 2);
    rig.holds_pushes = false;
    rig.wait(INTERVAL * 9 / 20);
    assert!(has_all_arrived(&rig));
}

#[test]
fn no_step_waits_behind_an_oversized_one_while_a_round_is_open() {
    let cache = CacheConfig { wire: Some(Format::F32), ..CacheConfig::default() };
    let (mut rig, ids) = (Rig::in_job_of(4096, false, fixed(0, 64), cache), batch(0..5000));
    rig.holds_pushes = true;
    for step in 1..=3 {
        let gradients = Gradients::new(TABLE, ids.clone(), tally(0, &ids), 1.0).unwrap();
        rig.call(0, Call::Step(vec![gradients])).unwrap().unwrap();
        rig.settle();
        assert_eq!(pushes(&rig).map(|push: &Push| push.rows.count()).sum::<usize>(), step * 5000);
    }
    assert!(pushes(&rig).all(|push| push.max_bytes() <= MAX_ROUND_ENTRY_BYTES / 4096));
    assert_eq!(rig.workers[0].stats().oversized_rounds, 3 * u64::from(SHARDS));
    rig.holds_pushes = false;
    rig.settle();
    assert!((0..5000).all(|id| rig.truth(RowId(id)).0[0] == 3.0));
}

/// The rig's rows are narrow, so it takes more hosts than a job may have.
#[test]
fn nor_behind_rows_that_are_each_larger_than_a_share() {
    let cache = CacheConfig { wire: Some(Format::F32), ..CacheConfig::default() };
    let (mut rig, ids) = (Rig::in_job_of(1 << 20, false, fixed(0, 64), cache), batch(0..50));
    rig.holds_pushes = true;
    for step in 1..=3 {
        let gradients = Gradients::new(TABLE, ids.clone(), tally(0, &ids), 1.0).unwrap();
        rig.call(0, Call::Step(vec![gradients])).unwrap().unwrap();
        rig.settle();
        assert_eq!(pushes(&rig).map(|push: &Push| push.rows.count()).sum::<usize>(), step * 50);
    }
    assert!(pushes(&rig).all(|push| push.tag.is_some()));
    rig.holds_pushes = false;
    rig.settle();
    assert!((0..50).all(|id| rig.truth(RowId(id)).0[0] == 3.0));
}

#[test]
fn parts_do_not_multiply_on_a_slow_link_while_their_shard_refuses_them() {
    const STEPS: usize = 5;
    for refusal in [Refusal::Busy, Refusal::NotPrimary] {
        let mut rig = holding();
        rig.holds_pushes = true;
        for _ in 0..STEPS {
            rig.call(0, Call::Step(Vec::new())).unwrap().unwrap();
        }
        (rig.holds_pushes, rig.refusal) = (false, Some(refusal));
        for _ in 0..200 {
            let packet = rig.network.pop_front().unwrap();
            // One shard's refusals come further apart than a host ever pauses.
            rig.now = rig.now + Duration::from_millis(if packet.shard.0 == 0 { 70 } else { 0 });
            rig.collect();
            rig.deliver(packet);
            assert!(rig.network.len() <= 3 * STEPS * SHARDS as usize, "{} on the way", rig.network.len());
        }
        rig.refusal = None;
        rig.wait(INTERVAL);
        assert!(has_all_arrived(&rig));
    }
}
