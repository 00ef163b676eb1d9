//! Scans and snapshots that are taken while the log moves on.

use std::collections::BTreeMap;

use embank_rows::{RowId, TableId, Version};
use embank_shard::{Loader, LogEntry, Shard, ShardConfig, Snapshot, SnapshotError};
use embank_wire::{
    Author, FenceStage, LogIndex, MAX_ROWS_BYTES, Mark, Push, Refusal, Sequence, Staleness, Step,
};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use crate::retention::churn_with_retention;
use crate::{ADAGRAD, Logged, TABLE, block, config, fence, push, table};

/// Leases that rows earn within a few rounds.
pub fn staleness() -> Staleness {
    Staleness { slack: Some(50.0), write_bound: 8, ..Staleness::default() }
}

pub type Churn = fn(&mut Logged, &mut SmallRng, u64);

/// Applies one entry of any kind, mostly rounds and pushes that contend for the ids below `ids`, some of them repeated.
pub fn churn(logged: &mut Logged, rng: &mut SmallRng, ids: u64) {
    logged.shard.shrink();
    let tables: Vec<_> = logged.shard.catalog().tables.iter().map(|table| table.id).collect();
    let chosen = *tables.choose(rng).unwrap();
    // Two blocks, which may be of one table and may share rows.
    let next_push = |logged: &Logged, rng: &mut SmallRng, writer| {
        let blocks = [chosen, *tables.choose(rng).unwrap()].map(|table| {
            let count = rng.random_range(0..ids / 8 + 1);
            let rows: Vec<_> = (0..count).map(|_| (rng.random_range(0..ids), rng.random())).collect();
            block(table, rng.random_range(1..9), &rows)
        });
        let part = logged.part(writer, rng.random_bool(0.7).then(|| rng.random()), blocks.into());
        Push {
            sequence: Sequence(part.sequence.0 - u64::from(rng.random_bool(0.1))),
            author: Author(writer.0 % 3),
            ..part
        }
    };
    match (rng.random_range(0..40), logged.shard.writers().choose(rng)) {
        (0, _) => logged.change_catalog(|catalog| {
            catalog.tables.truncate(1);
            catalog.tables[0].staleness.write_bound = rng.random_range(1..20);
            catalog.tables.push(table(catalog.last_table.next(), ADAGRAD, staleness()));
        }),
        (1, Some(writer)) => logged.apply(LogEntry::Close { writer }),
        (3..6, _) => {
            let ids = (0..rng.random_range(0..ids / 4)).map(|_| RowId(rng.random_range(0..ids))).collect();
            logged.apply(crate::removal(chosen, ids));
        }
        (2, _) | (_, None) => drop(logged.open()),
        (6..20, Some(writer)) => {
            logged.apply(LogEntry::Push(Push { tag: None, ..next_push(logged, rng, writer) }))
        }
        (kind, Some(_)) => {
            let writers = logged.shard.writers().choose_multiple(rng, 2);
            let parts = writers.into_iter().map(|writer| next_push(logged, rng, writer)).collect();
            let step = (kind < 35).then_some(Step(logged.shard.applied().0 % 50));
            logged.apply(LogEntry::Round(crate::round(step, 2, parts)));
        }
    }
}

#[test]
fn a_fuzzy_scan_and_the_log_since_give_the_same_bits() {
    copy_under(churn);
}

#[test]
fn so_they_do_while_rows_are_admitted_and_swept() {
    copy_under(churn_with_retention);
}

#[test]
fn so_they_do_while_tables_are_loaded() {
    copy_under(|logged, rng, ids| match rng.random_range(0..6) {
        0 => logged.apply(fence(logged.shard.applied().0, FenceStage::Announce)),
        1 => logged.apply(fence(logged.shard.applied().0, FenceStage::ResetState)),
        _ => churn(logged, rng, ids),
    });
}

pub fn copy_under(churn: Churn) {
    for seed in 0..300 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut logged = Logged::new(config(), ADAGRAD, staleness());
        (0..rng.random_range(0..40)).for_each(|_| churn(&mut logged, &mut rng, 80));

        let mut scan = logged.shard.scan();
        let header = logged.shard.next_block(&mut scan, 300).unwrap();
        let mut loader =
            Loader::new(ShardConfig { hash_seed: seed, ..config() }, Default::default(), header).unwrap();
        while let Some(block) = logged.shard.next_block(&mut scan, 300) {
            loader.add_copied(&block).unwrap();
            // The replay may start at once, and go as far as where this block was taken.
            let most = [0, 2, 9][seed as usize % 3];
            for entry in logged.log[loader.applied().0 as usize..].iter().take(rng.random_range(0..=most)) {
                loader.apply(loader.applied().next(), entry);
            }
            (0..rng.random_range(0..4)).for_each(|_| churn(&mut logged, &mut rng, 80));
        }
        let (mut copy, _) = loader.finish(logged.shard.applied()).unwrap();
        for later in [0, 30] {
            (0..later).for_each(|_| churn(&mut logged, &mut rng, 80));
            for entry in &logged.log[copy.applied().0 as usize..] {
                copy.apply(copy.applied().next(), entry);
            }
            assert!(copy.is_consistent());
            assert_eq!(copy.digest(), logged.shard.digest(), "seed {seed}");
            assert_eq!(copy.table_stats(TABLE), logged.shard.table_stats(TABLE));
        }
    }
}

#[test]
fn replicas_that_differ_in_one_gradient_soon_differ_in_a_digest() {
    let digests = |first_gradient, in_rounds| {
        let mut logged = Logged::new(config(), ADAGRAD, staleness());
        let writer = logged.open();
        logged.apply(push(TABLE, writer, 1, &[(7, first_gradient)]));
        let apply = |sequence| {
            let plain = push(TABLE, writer, sequence, &[(7, 1.0)]);
            let round = LogEntry::Round(crate::round(None, 1, plain.pushes().into()));
            logged.shard.apply(LogIndex(sequence + 2), if in_rounds { &round } else { &plain })
        };
        (2..300).filter_map(apply).collect::<Vec<_>>()
    };
    for in_rounds in [false, true] {
        assert_eq!(digests(1.0, in_rounds), digests(1.0, in_rounds));
        assert_ne!(digests(1.0, in_rounds), digests(2.0, in_rounds));
    }
}

type Rows = BTreeMap<u64, (u64, Vec<u8>)>;

/// Takes one block into `rows`, or says that there was none.
fn take(shard: &Shard, snapshot: &Snapshot, rows: &mut Rows) -> bool {
    let Some((_, block)) = shard.next_rows(snapshot).unwrap() else { return false };
    for row in block.rows(3).unwrap() {
        let twice = rows.insert(row.header.id.0, (row.header.version.0, row.floats.to_vec()));
        assert_eq!(twice, None);
    }
    true
}

fn removed_ids(snapshot: &Snapshot) -> Vec<u64> {
    std::iter::from_fn(|| snapshot.next_removed()).flat_map(|(_, ids)| ids).map(|id| id.0).collect()
}

fn all_rows(shard: &mut Shard) -> Rows {
    let (snapshot, mut rows) = (shard.snapshot(&[(TABLE, LogIndex(0))]).unwrap(), Rows::new());
    while take(shard, &snapshot, &mut rows) {}
    assert_eq!(rows.len() as u64, shard.table_stats(TABLE).unwrap().rows);
    rows
}

#[test]
fn snapshots_under_load_are_exact_and_each_adds_only_what_changed() {
    let mut rng = SmallRng::seed_from_u64(1);
    let mut logged = Logged::new(config(), ADAGRAD, staleness());
    let (mut restored, mut since) = (Rows::new(), LogIndex(0));
    for entries_before in [25, 0, 3] {
        (0..entries_before).for_each(|_| churn(&mut logged, &mut rng, 100_000));
        let (expected, position) = (all_rows(&mut logged.shard), logged.shard.applied());
        let (snapshot, mut rows) = (logged.shard.snapshot(&[(TABLE, since)]).unwrap(), Rows::new());
        while take(&logged.shard, &snapshot, &mut rows) {
            churn(&mut logged, &mut rng, 100_000);
        }
        if snapshot.is_whole() {
            restored.clear();
        }
        removed_ids(&snapshot).iter().for_each(|id| drop(restored.remove(id)));
        assert!(rows.iter().all(|(id, row)| restored.get(id) != Some(row)));
        restored.extend(rows);
        assert!(restored.len() > 50_000 && restored == expected);
        since = position;
    }
}

#[test]
fn a_snapshot_has_the_rows_that_are_removed_after_it_began_and_none_that_take_their_slots() {
    let mut logged = Logged::new(config(), ADAGRAD, staleness());
    let writer = logged.open();
    logged.apply(push(TABLE, writer, 1, &[(1, 1.0), (2, 2.0), (3, 3.0)]));
    let expected = all_rows(&mut logged.shard);
    let (snapshot, mut rows) = (logged.shard.snapshot(&[(TABLE, LogIndex(0))]).unwrap(), Rows::new());
    logged.apply(crate::removal(TABLE, vec![RowId(1), RowId(2)]));
    logged.apply(push(TABLE, writer, 2, &[(2, 5.0), (9, 9.0)]));
    while take(&logged.shard, &snapshot, &mut rows) {}
    assert_eq!(rows, expected);
}

#[test]
fn a_slow_snapshot_holds_pushes_at_its_bound_and_fails_at_twice_that() {
    let mut logged = Logged::new(ShardConfig { snapshot_bytes: 0, ..config() }, crate::SGD, staleness());
    let writer = logged.open();
    let touch = |sequence, ids: std::ops::Range<u64>| {
        push(TABLE, writer, sequence, &ids.map(|id| (id, 1.0)).collect::<Vec<_>>())
    };
    logged.apply(touch(1, 0..100_000));
    let snapshot = logged.shard.snapshot(&[(TABLE, LogIndex(0))]).unwrap();
    logged.apply(touch(2, 0..20_000));
    assert_eq!(logged.shard.check(&touch(3, 0..1)), Err(Refusal::Busy));
    logged.shard.next_rows(&snapshot).unwrap();
    assert_eq!(logged.shard.check(&touch(3, 0..1)), Ok(()));

    logged.apply(touch(3, 0..100_000));
    assert_eq!(logged.shard.next_rows(&snapshot), Err(SnapshotError::Overrun));
    assert_eq!(logged.shard.check(&touch(4, 0..1)), Ok(()));
}

#[test]
fn an_entry_that_changes_every_row_waits_for_a_snapshot_that_stays_exact_and_within_its_bound() {
    let mut logged = Logged::new(ShardConfig { snapshot_bytes: 0, ..config() }, ADAGRAD, staleness());
    let writer = logged.open();
    let touch =
        |sequence| push(TABLE, writer, sequence, &Vec::from_iter((0..100_000).rev().map(|id| (id, 1.0))));
    logged.apply(touch(1));
    let remove = crate::removal(TABLE, (0..90_000).map(RowId).collect());
    // The first is a repeat, which changes none of the rows that were saved for it.
    for entry in [touch(1), touch(2), remove] {
        let (expected, mut rows, mut waits) = (all_rows(&mut logged.shard), Rows::new(), 0);
        let snapshot = logged.shard.snapshot(&[(TABLE, LogIndex(0))]).unwrap();
        while !logged.shard.make_room_for(&entry) {
            assert!(logged.shard.awaits_snapshot() && snapshot.backlog() < 1.01);
            take(&logged.shard, &snapshot, &mut rows);
            waits += 1;
        }
        logged.apply(entry);
        while take(&logged.shard, &snapshot, &mut rows) {}
        assert!(waits > 1 && rows == expected);
    }
}

#[test]
fn several_snapshots_all_outlast_entries_that_change_every_row() {
    for count in [3, 4, 9] {
        let mut logged = Logged::new(ShardConfig { snapshot_bytes: 0, ..config() }, ADAGRAD, staleness());
        let writer = logged.open();
        let touch = |sequence, from| {
            push(TABLE, writer, sequence, &Vec::from_iter((from..100_000).rev().map(|id| (id, 1.0))))
        };
        logged.apply(touch(1, 0));
        let mut readers = Vec::new();
        // Two have saved much by the time that the others begin.
        for (added, entry) in [(2, touch(2, 85_000)), (count - 2, touch(3, 90_000)), (0, touch(4, 0))] {
            let expected = all_rows(&mut logged.shard);
            for _ in 0..added {
                let snapshot = logged.shard.snapshot(&[(TABLE, LogIndex(0))]).unwrap();
                readers.push((snapshot, Rows::new(), expected.clone()));
            }
            while !logged.shard.make_room_for(&entry) {
                assert!(logged.shard.awaits_snapshot());
                for (snapshot, rows, _) in readers.iter_mut().filter(|it| it.0.backlog() > 1.0) {
                    take(&logged.shard, snapshot, rows);
                }
            }
            logged.apply(entry);
        }
        for (snapshot, mut rows, expected) in readers {
            while take(&logged.shard, &snapshot, &mut rows) {}
            assert!(rows == expected);
        }
    }
}

#[test]
fn a_copy_of_a_shard_knows_the_marks_of_its_log() {
    let mut logged = Logged::new(config(), ADAGRAD, staleness());
    logged.apply(LogEntry::Mark(Mark(7)));
    let header = logged.shard.next_block(&mut logged.shard.scan(), 300).unwrap();
    let loader = Loader::new(config(), Default::default(), header).unwrap();
    let (copy, _) = loader.finish(logged.shard.applied()).unwrap();
    assert_eq!([1, 2].map(|it| copy.lineage().mark_at(LogIndex(it))), [Some(Mark(0)), Some(Mark(7))]);
}

#[test]
fn a_snapshot_fails_rather_than_mix_states() {
    let mut logged = Logged::new(config(), ADAGRAD, staleness());
    let writer = logged.open();
    logged.apply(push(TABLE, writer, 1, &[(7, 1.0)]));
    assert!(logged.shard.snapshot(&[(TableId(9), LogIndex(0))]).is_err());
    let snapshot = logged.shard.snapshot(&[(TABLE, LogIndex(0))]).unwrap();
    assert_eq!(Shard::new(config()).next_rows(&snapshot), Err(SnapshotError::Reloaded));
    logged.change_catalog(|catalog| catalog.tables.clear());
    assert_eq!(logged.shard.next_rows(&snapshot), Err(SnapshotError::Dropped));
}

#[test]
fn many_snapshots_together_hold_no_more_than_a_few_may() {
    let mut logged = Logged::new(ShardConfig { snapshot_bytes: 0, ..config() }, ADAGRAD, staleness());
    let writer = logged.open();
    let touch =
        |sequence, rows| push(TABLE, writer, sequence, &Vec::from_iter((0..rows).map(|id| (id, 1.0))));
    logged.apply(touch(1, 100_000));
    let snapshots: Vec<_> =
        (0..20).map(|_| logged.shard.snapshot(&[(TABLE, LogIndex(0))]).unwrap()).collect();
    logged.apply(touch(2, 10_000));
    assert!((2.0..=3.0).contains(&snapshots.iter().map(Snapshot::backlog).sum::<f32>()));
}

#[test]
fn a_snapshot_of_changes_names_the_removed_rows_and_is_whole_only_if_it_no_longer_can() {
    let mut logged = Logged::new(config(), ADAGRAD, staleness());
    let writer = logged.open();
    let remove = |ids: &[u64]| crate::removal(TABLE, ids.iter().copied().map(RowId).collect());
    let changes = |shard: &mut Shard, since| {
        let (snapshot, mut rows) = (shard.snapshot(&[(TABLE, since)]).unwrap(), Rows::new());
        while take(shard, &snapshot, &mut rows) {}
        (snapshot.is_whole(), removed_ids(&snapshot), Vec::from_iter(rows.into_keys()))
    };
    logged.apply(push(TABLE, writer, 1, &[(1, 1.0), (2, 2.0), (3, 3.0)]));
    let before = logged.shard.applied();
    logged.apply(remove(&[1, 2]));
    let after = logged.shard.applied();
    logged.apply(push(TABLE, writer, 2, &[(2, 5.0)]));
    assert_eq!(changes(&mut logged.shard, before), (false, vec![1, 2], vec![2]));
    assert_eq!(changes(&mut logged.shard, after), (false, vec![], vec![2]));
    assert_eq!(changes(&mut logged.shard, LogIndex(0)), (true, vec![], vec![2, 3]));

    let mut scan = logged.shard.scan();
    let mut blocks = std::iter::from_fn(|| logged.shard.next_block(&mut scan, 300));
    let mut loader = Loader::new(config(), Default::default(), blocks.next().unwrap()).unwrap();
    blocks.for_each(|block| _ = loader.add_copied(&block).unwrap());
    let (mut copy, _) = loader.finish(logged.shard.applied()).unwrap();
    assert_eq!(changes(&mut copy, before), (true, vec![], vec![2, 3]));
    assert_eq!(changes(&mut copy, after), (false, vec![], vec![2]));

    logged.apply(remove(&Vec::from_iter(10..100_000)));
    assert_eq!(changes(&mut logged.shard, after), (true, vec![], vec![2, 3]));
}

#[test]
fn a_row_that_returns_starts_above_any_version_that_it_had_but_is_young() {
    let mut logged = Logged::new(config(), ADAGRAD, staleness());
    let (writer, mut highest) = (logged.open(), 0);
    for life in 0..3 {
        (1..=5).for_each(|step| logged.apply(push(TABLE, writer, 5 * life + step, &[(7, 1.0)])));
        let version = Version(all_rows(&mut logged.shard)[&7].0);
        assert!(version.0 - 5 >= highest && version.age() == 5);
        assert_eq!(logged.shard.table_stats(TABLE).unwrap().versions, 5);
        highest = version.0;
        logged.apply(crate::removal(TABLE, vec![RowId(7)]));
    }
}

/// A round of narrow rows can admit so many, and all of those leave the table of candidates in one entry.
#[test]
fn the_ids_that_one_entry_removes_come_in_pieces_that_a_checkpoint_can_read_back() {
    const REMOVED: u64 = (MAX_ROWS_BYTES / size_of::<RowId>()) as u64 + 1;
    let mut logged = Logged::new(config(), ADAGRAD, staleness());
    let (writer, ids) = (logged.open(), Vec::from_iter((0..REMOVED + 1000).map(|id| (id, 1.0))));
    for (rows, sequence) in ids.chunks(100_000).zip(1..) {
        logged.apply(push(TABLE, writer, sequence, rows));
    }
    // The table must keep as many rows as it names, or it would forget them.
    let (since, gone) = (logged.shard.applied(), 2 * REMOVED..3 * REMOVED);
    let ids = gone.clone().map(RowId).collect();
    logged.apply(crate::removal(TABLE, ids));

    let snapshot = logged.shard.snapshot(&[(TABLE, since)]).unwrap();
    let pieces = Vec::from_iter(std::iter::from_fn(|| snapshot.next_removed()).map(|(_, ids)| ids));
    assert!(pieces.iter().all(|ids| size_of_val(&ids[..]) <= MAX_ROWS_BYTES));
    assert!(pieces.concat().into_iter().eq(gone.map(RowId)));
}
