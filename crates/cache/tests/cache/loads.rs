//! A load shuts a trainer out on every shard, whatever its first step was.

use std::task::Poll;
use std::time::Duration;

use embank_cache::{CacheConfig, Call, Control, Gradients, JobSpec, PendingCall, Rank};
use embank_rows::{RowId, ShardId, Version};
use embank_shard::LogEntry;
use embank_wire::{Claim, Fence, FenceStage, Generation, History, Refusal, Step};

use crate::rig::*;

fn load(rig: &mut Rig) {
    let generation = rig.shards[0].announced(rig.table.id).next();
    let fence = Fence {
        history: History(0),
        tables: vec![rig.table.id],
        generation,
        stage: FenceStage::Enforce,
        renews_usage: true,
    };
    (0..SHARDS).for_each(|shard| rig.commit(ShardId(shard), LogEntry::Fence(fence.clone())).unwrap());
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

/// A worker that has only read, and that holds its updates for long.
fn reader() -> Rig {
    let cache = CacheConfig { flush_interval: Duration::from_secs(600), ..CacheConfig::default() };
    let mut rig = Rig::new(SGD, fixed(1000, 64), &[cache]);
    rig.lookup(0, &batch(0..100));
    rig
}

/// Cuts the worker off from all shards, and says whether its first update is accepted within so many `seconds`.
fn updates_while_cut_off(rig: &mut Rig, seconds: u64) -> bool {
    rig.stalled.extend((0..SHARDS).map(ShardId));
    let mut update = PendingCall::new(rig.now, Rank(0), rig.tally_step(0, &batch(0..100)));
    assert!(rig.workers[0].group.poll(rig.now, &mut update).is_pending());
    rig.wait(Duration::from_secs(seconds));
    matches!(rig.workers[0].group.poll(rig.now, &mut update), Poll::Ready(Ok(_)))
}

fn reopen(rig: &mut Rig, rank: u32) {
    rig.workers[0].group.take_lost(Rank(rank));
    rig.call_as(0, Rank(rank), Call::Control(Control::Claim(vec![(TABLE, Claim::None)]))).unwrap().unwrap();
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
    let mut rig = reader();
    rig.wait(Duration::from_secs(2));
    rig.update(0, &batch(0..100));
    rig.settle();
    load_and_train_on(&mut rig);
}

#[test]
fn also_if_it_was_paused_before_the_shards_had_heard_of_that_step() {
    let mut rig = reader();
    rig.wait(Duration::from_secs(2));
    assert!(updates_while_cut_off(&mut rig, 1));
    load(&mut rig);
    rig.stalled.clear();
    rig.wait(Duration::from_secs(5));
    assert!(rig.workers[0].group.take_lost(Rank(0)).is_some());
    train_on(&mut rig);
    assert_eq!(versions(&rig), [Version(0); 100]);
}

#[test]
fn but_not_if_it_had_only_read_before_the_load() {
    let mut rig = reader();
    load(&mut rig);
    rig.update(0, &batch(0..100));
    rig.flush(0);
    assert_eq!(versions(&rig), [Version(1); 100]);
}

/// It cannot tell a load just before that update from one just after. After 4 s such a step is pushed and not held.
#[test]
fn a_reader_that_is_cut_off_at_its_first_update_is_refused_until_it_reopens_the_table() {
    for idle_s in [0, 2, 4] {
        let mut rig = reader();
        load(&mut rig);
        rig.wait(Duration::from_secs(idle_s));
        assert!(updates_while_cut_off(&mut rig, 1));
        rig.stalled.clear();
        rig.try_flush(0);
        rig.wait(Duration::from_secs(5));
        let stats = rig.workers[0].stats();
        assert_eq!((stats.updates_refused, stats.updates_unknown), (100, 0));
        reopen(&mut rig, 0);
        train_on(&mut rig);
        assert_eq!(versions(&rig), [Version(1); 100]);
    }
}

#[test]
fn a_first_update_waits_for_no_shard_but_those_of_its_rows_and_later_ones_for_none() {
    for shard in (0..SHARDS).map(ShardId) {
        let (mut rig, rows) = (reader(), batch((0..100).filter(|&id| shard_of(RowId(id)) == shard)));
        rig.stalled.extend((0..SHARDS).map(ShardId).filter(|&other| other != shard));
        rig.update(0, &rows);
        rig.stalled.insert(shard);
        rig.update(0, &batch(0..100));
    }
}

#[test]
fn a_worker_that_has_never_heard_a_generation_waits_for_one() {
    assert!(!updates_while_cut_off(&mut Rig::new(SGD, fixed(1000, 64), &[uncached()]), 600));
}

#[test]
fn reopening_lets_no_gradient_in_that_was_held_from_before() {
    let mut rig = reader();
    rig.update(0, &batch(0..50));
    load(&mut rig);
    reopen(&mut rig, 0);
    rig.update(0, &batch(25..100));
    rig.try_flush(0);
    rig.wait(Duration::from_secs(5));
    let tallies = Vec::from_iter((0..100).map(|id| rig.truth(RowId(id)).0[0]));
    assert_eq!(tallies, [[0.0; 25].as_slice(), &[1.0; 75]].concat());
}

#[test]
fn an_overwrite_takes_no_generation_for_good_and_goes_under_one_that_is_given() {
    let mut rig = reader();
    let overwrite = || Call::Overwrite(Gradients::new(TABLE, batch([7]), vec![5.0; DIM], 0.0).unwrap());
    for _ in 0..2 {
        load(&mut rig);
        rig.call(0, overwrite()).unwrap().unwrap();
    }
    rig.call(0, Call::Control(Control::Claim(vec![(TABLE, Claim::Settled(Generation(1)))])))
        .unwrap()
        .unwrap();
    assert!(rig.call(0, overwrite()).is_none_or(|outcome| outcome.is_err()));
    rig.wait(Duration::from_secs(5));
    assert_eq!((rig.truth(RowId(7)).1, rig.workers[0].stats().updates_acknowledged), (Version(2), 2));
}

fn host_of_two_trainers() -> Rig {
    let job = JobSpec {
        name: "job".into(),
        host: 0,
        hosts: 1,
        trainers: 2,
        is_synchronous: true,
        first_step: Step(0),
        host_timeout: None,
        term: None,
    };
    Rig::as_host_of(job, fixed(1000, 64), uncached())
}

#[test]
fn a_refused_overwrite_is_told_to_its_caller_alone_and_ends_no_job() {
    let mut rig = host_of_two_trainers();
    let claim = Control::Claim(vec![(TABLE, Claim::Settled(Generation(0)))]);
    rig.call_as(0, Rank(1), Call::Control(claim)).unwrap().unwrap();
    load(&mut rig);
    let overwrite = Call::Overwrite(Gradients::new(TABLE, batch([7]), vec![5.0; DIM], 0.0).unwrap());
    // Its caller gives up on it, so the refusal has to wait for another call.
    rig.holds_pushes = true;
    assert!(rig.call_as(0, Rank(1), overwrite).is_none());
    rig.holds_pushes = false;
    rig.wait(Duration::from_secs(5));
    let told = [0, 1].map(|rank| rig.workers[0].group.take_lost(Rank(rank)).map(|lost| lost.refused));
    assert_eq!(told, [None, Some(1)]);

    reopen(&mut rig, 1);
    for rank in [0, 1].map(Rank) {
        rig.call_as(0, rank, rig.tally_step(0, &batch(0..100))).unwrap().unwrap();
    }
    rig.wait(Duration::from_secs(5));
    assert_eq!(versions(&rig), [Version(1); 100]);
}

#[test]
fn a_shared_cache_begins_with_its_last_trainer_and_goes_on_only_once_all_have_reopened() {
    let mut rig = host_of_two_trainers();
    let step = |rig: &mut Rig, rank| {
        rig.workers[0].group.take_lost(Rank(rank));
        rig.call_as(0, Rank(rank), rig.tally_step(0, &batch(0..100))).unwrap().unwrap();
        rig.wait(Duration::from_secs(5));
    };
    step(&mut rig, 0);
    load(&mut rig);
    step(&mut rig, 1);
    assert_eq!(versions(&rig), [Version(1); 100]);
    load(&mut rig);
    for (reopened, version) in [(0, 1), (1, 2)] {
        reopen(&mut rig, reopened);
        (0..2).for_each(|rank| step(&mut rig, rank));
        assert_eq!(versions(&rig), [Version(version); 100]);
    }
}

#[test]
fn a_synchronous_host_adopts_a_later_hosts_generation_only_before_its_first_round() {
    for has_had_round in [false, true] {
        let mut rig = Rig::in_job(fixed(1000, 1));
        if has_had_round {
            rig.update(0, &batch([1000]));
        }
        rig.holds_pushes = true;
        rig.update(0, &batch(0..100));
        load(&mut rig);
        rig.refusal = Some(Refusal::Disagreed(vec![(rig.table.id, Claim::Proposed(Generation(1)))]));
        rig.holds_pushes = false;
        rig.settle();
        rig.refusal = None;
        rig.wait(Duration::from_secs(5));
        let adopts = u64::from(!has_had_round);
        assert_eq!(versions(&rig), [Version(adopts); 100]);
        assert_eq!(rig.workers[0].group.claim(Rank(0), TABLE), Claim::Settled(Generation(adopts)));
    }
}
