//! A snapshot of changes finds every changed row without looking at the others.

use embank_rows::RowId;
use embank_shard::{LogEntry, Shard};
use embank_wire::{LogIndex, Staleness};

use crate::{Logged, SGD, TABLE, config, push};

const ROWS: u64 = 400_000;

/// The ids of the rows that changed after `since`, and how many turns of the shard it took to find them.
fn changed(shard: &mut Shard, since: LogIndex) -> (Vec<u64>, usize) {
    let snapshot = shard.snapshot(&[(TABLE, since)]).unwrap();
    let blocks = Vec::from_iter(std::iter::from_fn(|| shard.next_rows(&snapshot).unwrap()));
    let mut ids =
        Vec::from_iter(blocks.iter().flat_map(|it| it.1.rows(2).unwrap()).map(|row| row.header.id.0));
    ids.sort_unstable();
    (ids, blocks.len())
}

#[test]
fn a_few_changes_in_a_large_table_are_found_at_once_even_after_their_rows_have_moved() {
    let mut logged = Logged::new(config(), SGD, Staleness::default());
    let writer = logged.open();
    logged.apply(push(TABLE, writer, 1, &Vec::from_iter((0..ROWS).map(|id| (id, 1.0)))));
    logged.apply(crate::removal(TABLE, (200_000..300_000).map(RowId).collect()));
    let (since, ids) = (logged.shard.applied(), vec![0, 63, 64, 150_001, ROWS - 5000, ROWS - 1]);
    logged.apply(push(TABLE, writer, 2, &Vec::from_iter(ids.iter().map(|&id| (id, 1.0)))));
    assert_eq!(changed(&mut logged.shard, since), (ids.clone(), 1));

    let bytes = logged.shard.memory_bytes();
    while logged.shard.shrink() {}
    assert!(logged.shard.memory_bytes() < bytes);
    assert_eq!(changed(&mut logged.shard, since), (ids, 1));
}
