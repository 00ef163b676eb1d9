//! Exactly once, windows, the feed, and what is refused.

use embank_rows::{Format, RowId, ShardId, TableId};
use embank_shard::{LogEntry, ShardConfig, WriterState, is_repeated_push};
use embank_staleness::Staleness;
use embank_wire::{
    Feed, Found, History, LogIndex, Read, Refusal, ReplyBody, RequestId, Sequence, WantedRowsBuilder,
};

use crate::{ADAGRAD, Logged, SGD, TABLE, config, push};

fn read(ids: &[u64], cursor: Option<LogIndex>) -> Read {
    let mut rows = WantedRowsBuilder::default();
    ids.iter().for_each(|&id| rows.add_id(RowId(id)));
    let rows = rows.finish(Format::F32);
    Read { id: RequestId(1), revision: 1, writer: None, after: Sequence(0), cursor, confirm: false, rows }
}

/// A row's version and first value.
fn row(logged: &Logged, id: u64) -> (u64, f32) {
    let rows = logged.shard.read(TABLE, &read(&[id], None)).unwrap().rows;
    let (spec, mut floats) = (logged.shard.catalog().tables[0].spec, [0.0; 2]);
    let found = rows.iter(Format::F32, &spec).next().unwrap();
    if let Found::Row { values, .. } = found {
        values.decode(&spec.init, RowId(id), &mut floats);
    }
    (found.version().0, floats[0])
}

#[test]
fn a_push_counts_once_and_only_in_its_turn() {
    let mut logged = Logged::new(config(), SGD, Staleness::default());
    let writer = logged.open(TABLE);
    let acknowledged = |applied| Ok(ReplyBody::Acknowledged { writer, applied: Sequence(applied) });
    let mut send = |sequence| logged.request(push(TABLE, writer, sequence, &[(u64::MAX, 0, 1.0)]));
    assert_eq!(is_repeated_push(Sequence(2), Sequence(0)), Err(Refusal::Gap));
    assert_eq!(send(2), acknowledged(0));
    assert_eq!([1, 1, 2, 1].map(&mut send), [1, 1, 2, 2].map(acknowledged));
    assert_eq!(row(&logged, u64::MAX), (2, -2.0));
    assert_eq!(row(&logged, 0), (0, 0.0));
    assert_eq!(
        logged.shard.table_stats(TABLE).map(|table_stats| (table_stats.rows, table_stats.versions)),
        Some((1, 2))
    );
}

#[test]
fn a_closed_writer_learns_its_final_count_and_a_forgotten_one_is_never_new() {
    let mut logged = Logged::new(ShardConfig { tombstones: 1, ..config() }, SGD, Staleness::default());
    let (writer, other) = (logged.open(TABLE), logged.open(TABLE));
    logged.apply(push(TABLE, writer, 1, &[(7, 0, 1.0)]));
    let closed = Ok(ReplyBody::Closed { writer, applied: Sequence(1) });
    assert_eq!(logged.request(LogEntry::Close { writer }), closed);
    assert_eq!(logged.request(push(TABLE, writer, 2, &[(7, 0, 1.0)])), closed);

    logged.apply(LogEntry::Close { writer: other });
    assert_eq!(logged.shard.writer(writer), WriterState::Unknown);
    assert_eq!(logged.request(push(TABLE, writer, 1, &[(7, 0, 1.0)])), Err(Refusal::UnknownWriter));
    assert_eq!(row(&logged, 7), (1, -1.0));
}

#[test]
fn no_retry_crosses_into_a_new_history() {
    let mut logged = Logged::new(config(), SGD, Staleness::default());
    let writer = logged.open(TABLE);
    logged.change_catalog(|catalog| catalog.history = History(1));
    assert_eq!(logged.shard.check_history(History(0)), Err(Refusal::HistoryChanged));
    assert_eq!(logged.request(push(TABLE, writer, 1, &[(7, 0, 1.0)])), Err(Refusal::HistoryChanged));
    assert_eq!(row(&logged, 7), (0, 0.0));
}

#[test]
fn overlapping_pushes_make_one_step_until_their_window_lapses() {
    let after = |window_rows, pushes: &[(u64, u64, f32)]| {
        let mut logged = Logged::new(config(), ADAGRAD, Staleness { window_rows, ..Staleness::default() });
        for &pushed in pushes {
            let writer = logged.open(TABLE);
            logged.apply(push(TABLE, writer, 1, &[pushed]));
        }
        row(&logged, 7)
    };
    let stepped = |gradients: &[[f32; 2]]| {
        let mut row = [0.0; 3];
        gradients.iter().for_each(|gradient| ADAGRAD.step(&mut row, gradient, 1.0));
        (3, row[0])
    };
    let pushes = [(7, 0, 1.0), (7, 0, 2.0), (8, 0, 0.0), (7, 0, 3.0)];
    assert_eq!(after(4, &pushes), stepped(&[[6.0, 3.0]]));
    assert_eq!(after(3, &pushes), stepped(&[[3.0, 2.0], [3.0, 1.0]]));
    assert_eq!(after(0, &pushes), stepped(&[[1.0, 1.0], [2.0, 1.0], [3.0, 1.0]]));
}

#[test]
fn the_feed_announces_a_row_before_a_copy_can_pass_the_read_bound() {
    let mut logged =
        Logged::new(config(), SGD, Staleness { read_bound: 9, adaptive: false, ..Staleness::default() });
    let writer = logged.open(TABLE);
    let (mut copy, mut announcements) = (0, 0);
    for version in 1..=100 {
        let cursor = logged.shard.applied();
        logged.apply(push(TABLE, writer, version, &[(7, 0, 1.0)]));
        let feed = logged.shard.read(TABLE, &read(&[], Some(cursor))).unwrap().feed;
        if feed.announced().unwrap().eq([RowId(7)]) {
            (copy, announcements) = (version, announcements + 1);
        }
        assert!(version - copy <= 9);
    }
    assert_eq!(announcements, 10);
}

#[test]
fn the_feed_lapses_over_a_time_when_too_many_workers_made_it_not_worth_keeping() {
    let mut logged = Logged::new(config(), SGD, Staleness { read_bound: 3, ..Staleness::default() });
    let (first, second) = (logged.open(TABLE), logged.open(TABLE));
    let feed = |logged: &Logged, cursor| logged.shard.read(TABLE, &read(&[], Some(cursor))).unwrap().feed;
    logged.apply(push(TABLE, first, 1, &[(7, 0, 1.0)]));
    let cursor = logged.shard.applied();
    assert_ne!(feed(&logged, cursor), Feed::Lapsed);
    logged.apply(push(TABLE, second, 1, &[(7, 0, 1.0)]));
    logged.apply(LogEntry::Close { writer: second });
    assert_eq!(feed(&logged, cursor), Feed::Lapsed);
    assert_ne!(feed(&logged, logged.shard.applied()), Feed::Lapsed);
}

#[test]
fn entries_that_would_harm_the_shard_are_refused_before_the_log() {
    let mut logged = Logged::new(ShardConfig::new(ShardId(0), 2, 0), SGD, Staleness::default());
    let writer = logged.open(TABLE);
    let salt = embank_rows::ShardSalt::of_table(&format!("table-{TABLE}"));
    let [ours, theirs] =
        [0, 1].map(|shard| (0..).find(|&id| RowId(id).shard(salt, 2) == ShardId(shard)).unwrap());
    let check = |logged: &Logged, table, id, gradient| {
        logged.shard.check(&push(table, writer, 1, &[(id, 0, gradient)]))
    };
    assert_eq!(check(&logged, TABLE, ours, 1.0), Ok(()));
    assert!(matches!(check(&logged, TABLE, theirs, 1.0), Err(Refusal::Invalid(_))));
    assert!(matches!(check(&logged, TABLE, ours, f32::NAN), Err(Refusal::Invalid(_))));
    assert_eq!(check(&logged, TableId(2), ours, 1.0), Err(Refusal::Busy));
    logged.change_catalog(|catalog| catalog.tables.clear());
    assert_eq!(check(&logged, TABLE, ours, 1.0), Err(Refusal::Dropped));
}

#[test]
fn four_thousand_workers_with_a_hundred_tables_are_counted_as_they_come_idle_and_go() {
    let mut logged = Logged::new(config(), SGD, Staleness::default());
    let tables = || (1..=100).map(TableId);
    logged.change_catalog(|catalog| {
        catalog.tables = tables().map(|id| crate::table(id, SGD, Staleness::default())).collect()
    });
    let mut shard = logged.shard;
    let mut apply = |entry: LogEntry| {
        assert_eq!(shard.check(&entry), Ok(()));
        shard.apply(shard.applied().next(), &entry);
        (crate::WriterId(shard.applied().0), shard.table_stats(TABLE).unwrap().workers)
    };
    let mut writers = Vec::new();
    for table in (0..4000).flat_map(|_| tables()) {
        writers.push(apply(LogEntry::Open { table }).0);
        apply(push(table, writers[writers.len() - 1], 1, &[]));
    }
    // Only one worker goes on, so after some rounds' worth of pushes the others count as idle.
    let idle_pushes = u64::from(Staleness::default().tuning.idle_rounds) * 4000;
    let workers: Vec<_> = (2..idle_pushes + 100).map(|n| apply(push(TABLE, writers[0], n, &[])).1).collect();
    assert_eq!((workers[0], workers[workers.len() / 2], workers[workers.len() - 1]), (4000, 4000, 1));
    assert_eq!(writers.into_iter().map(|writer| apply(LogEntry::Close { writer }).1).last(), Some(0));
    assert_eq!(shard.writers().count(), 0);
}
