//! What a host is told of its tables: its own rounds, and exceptions for all else.

use std::collections::BTreeMap;

use embank_rows::TableId;
use embank_shard::{Loader, LogEntry};
use embank_wire::{Author, FenceStage, LogIndex, Push, Staleness, Step, TableNews, WriterId};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::{Logged, SGD, TABLE, block, config, fence, round, table};

fn with_tables(count: u32) -> (Logged, WriterId) {
    let mut logged = Logged::new(config(), SGD, Staleness::default());
    logged.change_catalog(|it| {
        it.tables.extend((2..=count).map(|id| table(TableId(id), SGD, Staleness::default())))
    });
    let writer = logged.open();
    (logged, writer)
}

fn part(logged: &Logged, writer: WriterId, author: Author, table: TableId) -> Push {
    Push { author, ..logged.part(writer, Some(1.0), vec![block(table, 1, &[(7, 1.0)])]) }
}

#[test]
fn an_author_hears_nothing_of_its_own_steps_and_only_of_the_tables_that_others_change() {
    let (mut logged, writer) = with_tables(800);
    let ([job, solo], began) = ([1, 2].map(Author), logged.shard.applied());
    for step in 0..3 {
        logged.apply(LogEntry::Round(round(
            Some(Step(step)),
            1,
            vec![part(&logged, writer, job, TableId(5))],
        )));
    }
    assert_eq!((logged.hear(job, began).rounds, logged.hear(job, began).changed), (3, vec![]));
    logged.apply(LogEntry::Push(Push {
        tag: None,
        is_solo: true,
        ..part(&logged, writer, solo, TableId(9))
    }));
    // One host's flush is not in the copies of its job's others.
    logged.apply(LogEntry::Push(Push { tag: None, ..part(&logged, writer, job, TableId(6)) }));
    let told = |author| {
        let rows = logged.hear(author, began);
        (rows.rounds, Vec::from_iter(rows.changed.iter().map(|it| (it.table.0, it.outside_clock))))
    };
    assert_eq!([job, solo].map(told), [(3, vec![(6, 1), (9, 1)]), (0, vec![(5, 3), (6, 1)])]);
    assert_eq!(logged.hear(job, logged.shard.applied()).changed, []);
}

#[test]
fn exceptions_keep_every_host_as_well_informed_as_a_full_list_from_a_new_replica() {
    let ((mut logged, writer), mut random) = (with_tables(4), SmallRng::seed_from_u64(0));
    let mut hosts = [1, 2, 3].map(|author| (Author(author), LogIndex(0), BTreeMap::<_, TableNews>::new()));
    for step in 0..3000 {
        let (author, id) = (
            Author(random.random_range(1..[2, 4, 14][step as usize / 1000])),
            TableId(random.random_range(1..=4)),
        );
        let part = part(&logged, writer, author, id);
        match random.random_range(0..30) {
            0 => logged.apply(crate::removal(id, vec![embank_rows::RowId(7)])),
            1 => logged.apply(fence(step, [FenceStage::Announce, FenceStage::ResetState][step as usize % 2])),
            2 => logged.change_catalog(|it| it.tables[id.0 as usize - 1].retention.max_rows = Some(step + 1)),
            3 => logged.apply(LogEntry::ShortenLeases(id)),
            kind @ 4..12 => logged.apply(LogEntry::Push(Push { tag: None, is_solo: kind > 5, ..part })),
            _ => logged.apply(LogEntry::Round(round(Some(Step(step)), 1, vec![part]))),
        }
        let (author, heard, known) = &mut hosts[random.random_range(0..3)];
        let rows = logged.hear(*author, *heard);
        known.extend(rows.changed.iter().map(|it| (it.table, *it)));
        *heard = rows.position;

        let header = logged.shard.next_block(&mut logged.shard.scan(), 0).unwrap();
        let (shard, _) = Loader::new(config(), Default::default(), header).unwrap().finish(*heard).unwrap();
        let full = Logged { shard, log: Vec::new() }.hear(*author, LogIndex(0));
        assert_eq!((rows.rounds, Vec::from_iter(known.values().copied())), (full.rounds, full.changed));
    }
    assert!(hosts.iter().all(|(.., known)| known[&TABLE].outside_clock > 0));
}
