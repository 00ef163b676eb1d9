//! Calls that wait while the client's other threads make theirs.

use std::task::Poll;
use std::time::Duration;

use embank_cache::{CacheConfig, Call, Control, Outcome, PendingCall, Rank};
use embank_rows::{RowId, ShardId};
use embank_shard::LogEntry;
use embank_wire::{Catalog, History};

use crate::rig::{Rig, SGD, SHARDS, Served, TABLE, batch, fixed, shard_of};

const TICK: Duration = Duration::from_millis(20);

/// Returns its outcome if it is over.
fn poll(rig: &mut Rig, pending: &mut PendingCall) -> Option<Outcome> {
    let polled = rig.workers[0].group.poll(rig.now, pending);
    rig.collect();
    if let Poll::Ready(outcome) = polled { Some(outcome.unwrap()) } else { None }
}

fn row_on(shard: u32) -> u64 {
    (0..).find(|&id| shard_of(RowId(id)) == ShardId(shard)).unwrap()
}

fn update(rig: &Rig, ids: impl IntoIterator<Item = u64>) -> PendingCall {
    PendingCall::new(rig.now, Rank(0), rig.tally_step(0, &batch(ids)))
}

/// A thread for each shard updates one row for ever, and is always quicker than a wide update. One shard answers in each
/// `tick`, if it `is_alive`. Returns whether the wide update got through, and how many on shard 0 did.
fn race(tick: Duration, is_alive: impl Fn(u32) -> bool) -> (bool, u32) {
    let mut rig = Rig::new(SGD, fixed(1000, 1), &[CacheConfig::default()]);
    let mut narrow = Vec::from_iter((0..SHARDS).map(|shard| update(&rig, [row_on(shard)])));
    let (mut wide, mut accepted) = (Some(update(&rig, (0..SHARDS).map(row_on))), 0);
    for turn in 0..200 {
        for (shard, pending) in (0..).zip(&mut narrow) {
            while poll(&mut rig, pending).is_some() {
                *pending = update(&rig, [row_on(shard)]);
                accepted += u32::from(shard == 0);
            }
        }
        wide.take_if(|wide| poll(&mut rig, wide).is_some());
        rig.stalled = (0..SHARDS).filter(|&it| it != turn % SHARDS || !is_alive(it)).map(ShardId).collect();
        rig.now = rig.now + tick;
        rig.settle();
    }
    (wide.is_none(), accepted)
}

#[test]
fn a_wide_update_gets_its_turn_among_narrow_ones() {
    for tick in [TICK, 50 * TICK, 1000 * TICK] {
        let (is_accepted, narrow) = race(tick, |_| true);
        assert!(is_accepted && narrow > 90, "{is_accepted} and {narrow} with shards that take {tick:?}");
    }
}

#[test]
fn a_wide_update_that_waits_for_a_dead_shard_does_not_hold_up_the_others() {
    let (is_accepted, narrow) = race(TICK, |shard| shard == 0);
    assert!(!is_accepted && narrow > 90, "{is_accepted} and {narrow}");
}

#[test]
fn a_read_ends_though_its_table_is_opened_with_other_bounds_while_it_waits() {
    for is_refused_first in [false, true] {
        let (mut rig, ids) = (Rig::new(SGD, fixed(1000, 1), &[CacheConfig::default()]), batch(0..10));
        rig.update(0, &ids);
        rig.flush(0);
        let mut read = PendingCall::new(rig.now, Rank(0), Call::Read(vec![(TABLE, ids.clone())]));
        assert!(poll(&mut rig, &mut read).is_none());

        (rig.table.revision, rig.table.staleness) = (2, fixed(100, 1));
        let tables = vec![rig.table.clone()];
        let catalog = Catalog { revision: 2, last_table: rig.table.id, tables, ..Catalog::default() };
        (0..SHARDS).for_each(|it| rig.commit(ShardId(it), LogEntry::Catalog(catalog.clone())).unwrap());
        if is_refused_first {
            rig.settle();
        }
        rig.workers[0].group.take_news();
        let open = Call::Control(Control::Open { table: rig.table.clone(), history: History(0) });
        let mut open = PendingCall::new(rig.now, Rank(0), open);
        assert!(poll(&mut rig, &mut open).is_some() && rig.workers[0].group.take_news());
        let outcome = (0..3).find_map(|_| {
            rig.settle();
            poll(&mut rig, &mut read)
        });
        assert_eq!(Served::of(&ids, outcome.expect("the read ends")), rig.read(0, &ids));
    }
}
