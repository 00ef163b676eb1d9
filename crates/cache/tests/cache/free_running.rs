//! A free-running host, whose rounds may take long to close: its flush timer, and its large steps.

use std::time::Duration;

use embank_cache::{CacheConfig, Call, Gradients};
use embank_rows::{Format, RowId};
use embank_wire::{Push, Refusal, RequestBody};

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
fn no_step_waits_behind_one_of_many_pushes_while_a_round_is_open() {
    let (mut rig, ids) = (Rig::with_pushes_of(8 << 10, false), batch(0..5000));
    rig.holds_pushes = true;
    for step in 1..=3 {
        let gradients = Gradients::new(TABLE, ids.clone(), tally(0, &ids), 1.0).unwrap();
        rig.call(0, Call::Step(vec![gradients])).unwrap().unwrap();
        rig.settle();
        assert_eq!(pushes(&rig).map(|push: &Push| push.rows.count()).sum::<usize>(), step * 5000);
    }
    assert!(pushes(&rig).all(|push| push.row_bytes() <= 8 << 10));
    let last_pushes = pushes(&rig).filter(|push| !push.tag.as_ref().unwrap().is_continued);
    assert_eq!(last_pushes.count(), 3 * SHARDS as usize);
    rig.holds_pushes = false;
    rig.settle();
    assert!((0..5000).all(|id| rig.truth(RowId(id)).0[0] == 3.0));
}

#[test]
fn nor_behind_rows_that_are_each_larger_than_a_push() {
    let (mut rig, ids) = (Rig::with_pushes_of(0, false), batch(0..50));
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

#[test]
fn a_host_gets_only_one_step_of_very_many_narrow_rows_ahead_of_its_shards() {
    let (mut rig, ids) = (Rig::with_pushes_of(embank_wire::MAX_ROWS_BYTES, false), batch(0..600_000));
    rig.holds_pushes = true;
    let mut step =
        || rig.call(0, Call::Step(vec![Gradients::new(TABLE, ids.clone(), tally(0, &ids), 1.0).unwrap()]));
    assert_eq!([step(), step(), step()].map(|it| it.is_some()), [true, true, false]);
}
