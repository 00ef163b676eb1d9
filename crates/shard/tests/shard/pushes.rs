//! Plain pushes: exactly once, the table's clock, and what is refused.

use embank_rows::{Format, Precision, RowId, RowUpdate, ShardId, TableId};
use embank_shard::{Listener, LogEntry, ShardConfig, WriterState, is_repeated_push};
use embank_wire::RetentionCounts;
use embank_wire::transfer::TableStats;
use embank_wire::{
    Contents, Found, History, OpenTables, Push, PushedRow, ReadKind, Refusal, ReplyBody, Sequence, Staleness,
    WantedRow,
};

use crate::{Answer, Logged, SGD, TABLE, block, config, push, table, wanted};

#[test]
fn a_push_counts_once_and_only_in_its_turn() {
    let mut logged = Logged::new(config(), SGD, Staleness::default());
    let writer = logged.open();
    let acknowledged = |applied| Ok(ReplyBody::Acknowledged { writer, applied: Sequence(applied) });
    let mut send = |sequence| logged.request(push(TABLE, writer, sequence, &[(u64::MAX, 1.0)]));
    assert_eq!(is_repeated_push(Sequence(2), Sequence(0)), Err(Refusal::Gap));
    assert_eq!(send(2), acknowledged(0));
    assert_eq!([1, 1, 2, 1].map(&mut send), [1, 1, 2, 2].map(acknowledged));
    assert_eq!(logged.row(u64::MAX), (2, -2.0));
    assert_eq!(logged.row(0), (0, 0.0));
    assert_eq!(
        logged.shard.table_stats(TABLE).map(|table_stats| (table_stats.rows, table_stats.updates)),
        Some((1, 2))
    );
}

#[test]
fn a_closed_writer_learns_its_final_count_and_a_forgotten_one_is_never_new() {
    let mut logged = Logged::new(ShardConfig { tombstones: 1, ..config() }, SGD, Staleness::default());
    let (writer, other) = (logged.open(), logged.open());
    logged.apply(push(TABLE, writer, 1, &[(7, 1.0)]));
    let closed = Ok(ReplyBody::Closed { writer, applied: Sequence(1), oversized: None });
    assert_eq!(logged.request(LogEntry::Close { writer }), closed);
    assert_eq!(logged.request(push(TABLE, writer, 2, &[(7, 1.0)])), closed);

    logged.apply(LogEntry::Close { writer: other });
    assert_eq!(logged.shard.writer(writer), WriterState::Unknown);
    assert_eq!(logged.request(push(TABLE, writer, 1, &[(7, 1.0)])), Err(Refusal::UnknownWriter));
    assert_eq!(logged.row(7), (1, -1.0));
}

#[test]
fn no_retry_crosses_into_a_new_history() {
    let mut logged = Logged::new(config(), SGD, Staleness::default());
    let writer = logged.open();
    logged.change_catalog(|catalog| catalog.history = History(1));
    assert_eq!(logged.shard.check_history(History(0)), Err(Refusal::HistoryChanged));
    assert_eq!(logged.request(push(TABLE, writer, 1, &[(7, 1.0)])), Err(Refusal::HistoryChanged));
    assert_eq!(logged.row(7), (0, 0.0));
}

#[test]
fn versions_count_steps_the_table_counts_updates_and_its_clock_keeps_ahead_of_every_row() {
    let mut logged = Logged::new(config(), SGD, Staleness { read_bound: 9, ..Staleness::default() });
    let writer = logged.open();
    let held = |rows: &[(u64, u16)]| {
        let mut builder = crate::builder(TABLE, crate::shape(2), Default::default());
        for &(id, steps) in rows {
            let update = RowUpdate { steps, ..RowUpdate::plain(&[1.0; 2], 1.0) };
            builder.add_update(
                PushedRow { id: RowId(id), updates: 10, occurrences: 10 },
                update,
                Precision::FINEST,
                0,
            );
        }
        builder.finish()
    };
    let rows = crate::joined(&[held(&[(1, 3), (2, 5)]), held(&[(1, 4)]), held(&[])]);
    logged.apply(LogEntry::Push(Push { writer, sequence: Sequence(1), rows, ..Push::default() }));
    assert_eq!((logged.row(1), logged.row(2), logged.clock()), ((7, -2.0), (5, -1.0), 9));
    assert_eq!(
        logged.counts(TABLE),
        Some(TableStats { rows: 2, versions: 12, updates: 30, ..Default::default() })
    );

    logged.apply(crate::removal(TABLE, vec![RowId(1)]));
    assert_eq!(logged.clock(), 9 + 10);
    let retention = RetentionCounts { rows_deleted: 1, ..Default::default() };
    assert_eq!(
        logged.counts(TABLE),
        Some(TableStats { rows: 1, versions: 5, updates: 30, retention, ..Default::default() })
    );
}

#[test]
fn a_row_is_sent_again_only_if_its_version_differs() {
    let mut logged = Logged::new(config(), SGD, Staleness::default());
    let (writer, none) = (logged.open(), Default::default());
    logged.apply(push(TABLE, writer, 1, &[(7, 1.0)]));
    let answers =
        [(7, 1), (7, 0), (8, 0)].map(|(id, held)| logged.ask(ReadKind::Plain, id, Some(held), None));
    assert_eq!(answers, [Answer::Unchanged(none), Answer::Row(1, [-1.0; 2], none), Answer::Unwritten(none)]);
}

#[test]
fn a_table_that_is_dropped_or_changed_spoils_only_its_own_part_of_a_logged_push_or_a_read() {
    let mut logged = Logged::new(config(), SGD, Staleness::default());
    let (writer, [dropped, changed]) = (logged.open(), [2, 3].map(TableId));
    logged.change_catalog(|it| {
        it.tables.extend([dropped, changed].map(|id| table(id, SGD, Staleness::default())))
    });
    let rows = crate::joined(&[dropped, TABLE].map(|table| block(table, 1, &[(7, 1.0)])));
    let entry = LogEntry::Push(Push { writer, sequence: Sequence(1), rows, ..Push::default() });
    assert_eq!(logged.shard.check(&entry), Ok(()));
    let mut listener =
        Listener { tables: OpenTables::of(&logged.shard.catalog().tables), heard: logged.shard.applied() };
    logged.change_catalog(|catalog| {
        catalog.tables.remove(1);
        catalog.tables[1].revision = 2;
    });
    assert_eq!(logged.shard.check(&entry), Err(Refusal::Dropped(dropped)));
    logged.apply(entry);
    assert_eq!((logged.row(7), logged.applied(writer)), ((1, -1.0), 1));

    let all = logged.read(
        ReadKind::Plain,
        Format::F32,
        [dropped, TABLE].map(|table| WantedRow { table, ..wanted(7) }),
    );
    let answer = logged.shard.read(&all, &listener, None).unwrap();
    let found = Vec::from_iter(answer.found.blocks(&all.rows).flat_map(|(_, block)| block.iter()));
    assert!(matches!(found[..], [Found::Deferred, Found::Row { .. }]));
    let news = Vec::from_iter(answer.changed.iter().map(|it| (it.is_dropped, it.outside_clock, it.revision)));
    assert_eq!(news, [(false, 1, 1), (true, 0, 0), (false, 0, 2)]);
    listener.tables.revision = logged.shard.catalog().revision + 1;
    assert_eq!(logged.shard.read(&all, &listener, None), Err(Refusal::Busy));
}

#[test]
fn a_read_is_refused_if_its_tables_together_would_not_fit_in_a_frame() {
    let logged = Logged::new(config(), SGD, Staleness::default());
    let answer = |rows| logged.answer(&logged.read(ReadKind::Plain, Format::F32, (0..rows).map(wanted)));
    assert!(answer(400_000).is_ok());
    assert!(matches!(answer(800_000), Err(Refusal::Invalid(_))));
}

#[test]
fn entries_that_would_harm_the_shard_are_refused_before_the_log() {
    let mut logged = Logged::new(ShardConfig::new(ShardId(0), 2, 0), SGD, Staleness::default());
    let writer = logged.open();
    let salt = embank_rows::ShardSalt::of_table(&format!("table-{TABLE}"));
    let [ours, theirs] =
        [0, 1].map(|shard| (0..).find(|&id| RowId(id).shard(salt, 2) == ShardId(shard)).unwrap());
    let check =
        |logged: &Logged, table, id, gradient| logged.shard.check(&push(table, writer, 1, &[(id, gradient)]));
    assert_eq!(check(&logged, TABLE, ours, 1.0), Ok(()));
    assert!(matches!(check(&logged, TABLE, theirs, 1.0), Err(Refusal::Invalid(_))));
    assert!(matches!(check(&logged, TABLE, ours, f32::NAN), Err(Refusal::Invalid(_))));
    assert_eq!(check(&logged, TableId(2), ours, 1.0), Err(Refusal::Busy));
    logged.change_catalog(|catalog| catalog.tables.clear());
    assert_eq!(check(&logged, TABLE, ours, 1.0), Err(Refusal::Dropped(TABLE)));
}

#[test]
fn an_overwrite_sets_values_once_and_keeps_the_state_and_outdates_every_copy() {
    let staleness = Staleness::default();
    let mut logged = Logged::new(config(), embank_rows::Optimizer::adagrad(1.0), staleness);
    let writer = logged.open();
    logged.apply(push(TABLE, writer, 1, &[(7, 3.0)]));
    let mut rows =
        crate::builder(TABLE, embank_wire::Shape { state_floats: 1, ..crate::shape(2) }, Contents::Values);
    for (id, value) in [(7, 10.0), (8, 20.0)] {
        rows.add(PushedRow { id: RowId(id), updates: 1, occurrences: 0 }, &[value, 1.0], 0);
    }
    let part = logged.part(writer, None, vec![rows.finish()]);
    assert!(logged.shard.check_push(&part).is_err(), "it cannot be added to a round's gradients");

    let overwrite = LogEntry::Push(embank_wire::Push { tag: None, ..part });
    logged.apply(overwrite.clone());
    assert_eq!([logged.row(7), logged.row(8)], [(2, 10.0), (1, 20.0)]);
    assert!(logged.clock() > 1 + u64::from(staleness.read_bound));
    logged.apply(push(TABLE, writer, 3, &[(7, 4.0)]));
    logged.apply(overwrite);
    assert_eq!(logged.row(7), (3, 10.0 - 4.0 / 5.0));
}
