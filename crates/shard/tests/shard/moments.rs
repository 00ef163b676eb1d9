//! A table's moment, and the reset of its optimizer's state.

use embank_shard::{Deletion, Loader};
use embank_wire::transfer::ResumedTable;
use embank_wire::{Author, LogIndex, Mark, Moment, RemovalCause};

use super::*;

fn new_table(mark: u64) -> (Logged, WriterId) {
    let mut logged = Logged::new(config(), ADAGRAD, Staleness::default());
    logged.apply(LogEntry::Mark(Mark(mark)));
    let writer = logged.open();
    (logged, writer)
}

fn train(logged: &mut Logged, writer: WriterId, id: u64) {
    let part = logged.part(writer, None, vec![block(TABLE, 1, &[(id, 1.0)])]);
    logged.apply(LogEntry::Push(Push { tag: None, author: Author(1), ..part }));
}

fn moment(logged: &Logged) -> Moment {
    logged.shard.table_stats(TABLE).unwrap().moment
}

/// Each row's sum of squares in a snapshot of the changes `since`, which begins before `meanwhile`.
fn saved_states(
    logged: &mut Logged,
    since: LogIndex,
    meanwhile: impl FnOnce(&mut Logged),
) -> Vec<(u64, f32)> {
    let (snapshot, mut states) = (logged.shard.snapshot(&[(TABLE, since)]).unwrap(), Vec::new());
    meanwhile(logged);
    while let Some((_, block)) = logged.shard.next_rows(&snapshot).unwrap() {
        for row in block.rows(3).unwrap() {
            states.push((row.header.id.0, f32::from_le_bytes(row.floats[8..].try_into().unwrap())));
        }
    }
    states.sort_by_key(|&(id, _)| id);
    states
}

#[test]
fn writes_move_the_moment_and_expiry_fences_and_empty_rounds_do_not() {
    let (mut logged, writer) = new_table(1);
    let mut moments = vec![moment(&logged)];
    let mut has_moved = |logged: &Logged| {
        let is_new = !moments.contains(&moment(logged));
        moments.push(moment(logged));
        is_new
    };
    (7..9).for_each(|id| train(&mut logged, writer, id));
    assert!(has_moved(&logged));
    let (ids, cause, cutoff) = (vec![RowId(7)], RemovalCause::Expired, LogIndex(1));
    logged.apply(LogEntry::Remove { table: TABLE, ids, cause, cutoff });
    logged.apply(fence(1, FenceStage::Enforce));
    logged.round(writer, (0, 1), Some(1.0), block(TABLE, 1, &[]));
    assert!(!has_moved(&logged));
    for is_first in [true, false] {
        let mut deletion = Deletion { table: TABLE, ids: vec![RowId(8)], ..Deletion::default() };
        logged.shard.find_deleted(&mut deletion);
        for entry in [LogEntry::Delete(deletion), fence(1, FenceStage::ResetState)] {
            logged.apply(entry);
            assert_eq!(has_moved(&logged), is_first);
        }
    }
}

#[test]
fn a_restore_brings_the_moment_back_and_equal_counts_of_updates_then_lead_to_different_ones() {
    let (mut original, writer) = new_table(1);
    train(&mut original, writer, 7);
    let saved = ResumedTable { table: TABLE, updates: 1, moment: moment(&original), ..Default::default() };
    train(&mut original, writer, 7);
    let [first, second] = [2, 3].map(|mark| {
        let (mut restored, writer) = new_table(mark);
        restored.change_catalog(|catalog| catalog.tables[0].loading = true);
        restored.apply(LogEntry::Resume(vec![saved.clone()]));
        restored.change_catalog(|catalog| catalog.tables[0].loading = false);
        assert_eq!(moment(&restored), saved.moment);
        train(&mut restored, writer, 7);
        moment(&restored)
    });
    assert!(first != second && first != moment(&original));
}

#[test]
fn after_a_reset_pushes_rounds_and_peeks_step_a_row_as_if_it_were_new() {
    let (mut logged, writer) = new_table(1);
    (7..9).for_each(|id| train(&mut logged, writer, id));
    logged.apply(fence(1, FenceStage::ResetState));
    train(&mut logged, writer, 7);
    assert_eq!(logged.row(7), (2, -2.0));

    let part = logged.part(writer, Some(1.0), vec![block(TABLE, 1, &[(8, 1.0)])]);
    let mut preview = Preview::new(Some(Step(0)), 1);
    preview.add(&logged.shard, &part);
    let peeked = logged.ask(ReadKind::Peek { step: Step(1) }, 8, None, Some(&mut preview));
    logged.apply(LogEntry::Round(crate::round(Some(Step(0)), 1, vec![part])));
    assert!(matches!(peeked, Answer::Row(1, [-2.0, _], _)) && logged.row(8) == (2, -2.0), "{peeked:?}");

    logged.apply(fence(1, FenceStage::ResetState));
    train(&mut logged, writer, 7);
    assert_eq!(logged.row(7).1, -2.0 - 0.5f32.sqrt(), "a repeat resets nothing");
}

#[test]
fn a_snapshot_has_a_reset_from_before_it_in_every_row_and_none_from_after_it() {
    let (mut logged, writer) = new_table(1);
    (7..10).for_each(|id| train(&mut logged, writer, id));
    let since = logged.shard.applied();
    let before = saved_states(&mut logged, LogIndex(0), |logged| {
        logged.apply(fence(1, FenceStage::ResetState));
        (0..2).for_each(|_| train(logged, writer, 7));
    });
    assert_eq!(before, [(7, 1.0), (8, 1.0), (9, 1.0)]);
    let changes = saved_states(&mut logged, since, |logged| train(logged, writer, 8));
    assert_eq!(changes, [(7, 2.0), (8, 0.0), (9, 0.0)]);
}

#[test]
fn a_copy_that_has_the_state_is_not_taken_for_unchanged_after_a_reset() {
    let (mut logged, writer) = new_table(1);
    train(&mut logged, writer, 7);
    logged.apply(fence(1, FenceStage::ResetState));
    let wanted = WantedRow {
        held: Some(embank_rows::Version(1)),
        with_state: true,
        is_kept: true,
        ..crate::wanted(7)
    };
    let read = logged.read(ReadKind::Plain, Format::F32, [wanted]);
    let answer = logged.answer(&read).unwrap();
    let found = answer.found.blocks(&read.rows).find_map(|(_, block)| block.iter().next()).unwrap();
    assert!(matches!(found, Found::Row { state: [0, 0, 0, 0], .. }), "{found:?}");
}

#[test]
fn under_a_lease_a_row_with_its_first_state_is_sent_again_whether_or_not_it_was_reset() {
    let is_unchanged = |gradient: f32, resets: bool| {
        let (mut logged, writer) = new_table(1);
        let mut rows = builder(TABLE, shape(2), Contents::Updates);
        rows.add(PushedRow { id: RowId(7), updates: 1, occurrences: 1 }, &[gradient; 2], 0);
        let part = logged.part(writer, None, vec![rows.finish()]);
        logged.apply(LogEntry::Push(Push { tag: None, ..part }));
        if resets {
            logged.apply(fence(1, FenceStage::ResetState));
        }
        let held = Some(embank_rows::Version(1));
        let wanted = WantedRow { held, with_state: true, is_kept: true, ..crate::wanted(7) };
        let read = logged.read(ReadKind::Current { step: Step(0) }, Format::F32, [wanted]);
        let answer = logged.answer(&read).unwrap();
        let found = answer.found.blocks(&read.rows).find_map(|(_, block)| block.iter().next()).unwrap();
        matches!(found, Found::Unchanged { .. })
    };
    // A gradient of zero leaves the row as a restore of a reset table does.
    assert_eq!(
        [(1.0, false), (1.0, true), (0.0, false)].map(|it| is_unchanged(it.0, it.1)),
        [true, false, false]
    );
}

#[test]
fn a_restarted_or_copied_shard_vouches_for_as_many_entries_as_the_original() {
    let mut shard = Shard::new(config());
    let seen = Vec::from_iter((1..=66_000).map(|index| {
        shard.apply_logged(LogIndex(index), &LogEntry::Mark(Mark(1)), &[]);
        shard.landmark()
    }));
    let header = shard.next_block(&mut shard.scan(), 0).unwrap();
    let (copy, _) =
        Loader::new(config(), Default::default(), header).unwrap().finish(shard.applied()).unwrap();
    for shard in [shard, copy] {
        assert_eq!([0, 500, 65_999].map(|place| shard.vouches_for(seen[place])), [false, true, true]);
    }
}
