//! Admission, expiry and eviction.

use std::cmp::Ordering::{Greater, Less};

use embank_rows::{RowId, TableId};
use embank_shard::{Admission, LogEntry, Preview, Round, Shard, SweepState};
use embank_wire::transfer::{ResumedTable, TableStats};
use embank_wire::{LogIndex, Push, ReadKind, Retention, Staleness, Step, WriterId};
use rand::Rng;
use rand::rngs::SmallRng;

use crate::scans::churn;
use crate::{ADAGRAD, Answer, Logged, SGD, TABLE, block, config, push};

const TWICE: Retention = Retention { min_count: Some(2), ttl: None, max_rows: None };
const A_MINUTE: Retention = Retention { min_count: None, ttl: Some(60.0), max_rows: None };

/// As [`churn`], while time passes, the first table's retention changes, and its rows and candidates are swept.
pub fn churn_with_retention(logged: &mut Logged, rng: &mut SmallRng, ids: u64) {
    match rng.random_range(0..20) {
        0 => logged.set_retention(Retention {
            min_count: rng.random_bool(0.8).then(|| rng.random_range(2..20)),
            ttl: rng.random_bool(0.5).then_some(2.0),
            max_rows: rng.random_bool(0.5).then_some(ids / 3),
        }),
        1..4 => logged.sweep_after(rng.random_range(0..2)),
        _ => churn(logged, rng, ids),
    }
}

impl Logged {
    fn with_retention(retention: Retention) -> (Self, WriterId) {
        let mut logged = Self::new(config(), SGD, Staleness::default());
        logged.set_retention(retention);
        logged.sweep_after(0);
        let writer = logged.open();
        (logged, writer)
    }

    fn set_retention(&mut self, retention: Retention) {
        self.change_catalog(|catalog| catalog.tables[0].retention = retention);
    }

    /// Pushes one update for each of `ids`, from so many `occurrences`.
    fn touch(&mut self, writer: WriterId, occurrences: u32, ids: impl IntoIterator<Item = u64>) {
        let rows = block(TABLE, occurrences, &Vec::from_iter(ids.into_iter().map(|id| (id, 1.0))));
        self.apply(LogEntry::Push(Push { tag: None, ..self.part(writer, None, vec![rows]) }));
    }

    fn sweep_after(&mut self, seconds: u32) {
        self.apply(LogEntry::Tick { elapsed_ms: seconds * 1000 });
        for table in Vec::from_iter(self.shard.swept_tables()) {
            let mut sweep = self.shard.begin_sweep(table);
            while self.shard.advance_sweep(&mut sweep) != SweepState::Done {
                self.shard.take_victims(&mut sweep).into_iter().for_each(|entry| self.apply(entry));
            }
        }
    }

    fn stored(&self, ids: impl IntoIterator<Item = u64>) -> Vec<u64> {
        ids.into_iter().filter(|&id| self.row(id).0 > 0).collect()
    }

    fn stats(&self) -> TableStats {
        self.shard.check_invariants();
        self.shard.table_stats(TABLE).unwrap()
    }

    /// What a restore of a checkpoint makes of it, on a shard whose own time is another.
    fn restored(&mut self) -> Self {
        let mut restored = Self { shard: Shard::new(config()), log: Vec::new() };
        restored.apply(LogEntry::Tick { elapsed_ms: 123_456_789 });
        restored.change_catalog(|catalog| {
            catalog.tables = self.shard.catalog().tables.clone();
            catalog.tables[0].loading = true;
        });
        let time_ms = self.shard.time_ms(TABLE);
        restored.apply(LogEntry::Resume(vec![ResumedTable { table: TABLE, time_ms, ..Default::default() }]));
        let tables = Vec::from_iter(self.shard.swept_tables().map(|table: TableId| (table, LogIndex(0))));
        let snapshot = self.shard.snapshot(&tables).unwrap();
        while let Some((table, rows)) = self.shard.next_rows(&snapshot).unwrap() {
            let load = LogEntry::Load { table, rows };
            assert_eq!(restored.shard.check(&load), Ok(()));
            restored.apply(load);
        }
        restored.change_catalog(|catalog| catalog.tables[0].loading = false);
        restored
    }
}

#[test]
fn an_id_gets_a_row_with_the_update_that_brings_it_to_the_count_and_earlier_ones_are_only_counted() {
    let (mut logged, writer) = Logged::with_retention(Retention { min_count: Some(3), ..TWICE });
    logged.touch(writer, 1, [1, 2, 3]);
    logged.touch(writer, 1, [1, 2, 2]);
    logged.touch(writer, 3, [4]);
    assert_eq!([1, 2, 3, 4].map(|id| logged.row(id).1), [0.0, -2.0, 0.0, -1.0]);
    let TableStats { rows, candidates, updates, retention, .. } = logged.stats();
    assert_eq!((rows, candidates, updates), (2, 2, 7));
    assert_eq!((retention.rows_admitted, retention.updates_not_admitted), (2, 4));
}

#[test]
fn all_hosts_of_a_round_count_together_and_no_peek_shows_a_step_that_may_not_be_taken() {
    let (mut logged, one) = Logged::with_retention(TWICE);
    let other = logged.open();
    let parts = [(one, [1, 2]), (other, [1, 3])]
        .map(|(writer, ids)| logged.part(writer, Some(1.0), vec![block(TABLE, 1, &ids.map(|id| (id, 1.0)))]));
    let mut preview = Preview::new(Some(Step(0)), 2);
    parts.iter().for_each(|part| preview.add(&logged.shard, part));
    let peeked = logged.ask(ReadKind::Peek { step: Step(1) }, 2, None, Some(&mut preview));
    assert!(matches!(peeked, Answer::Unwritten(_)));
    logged.apply(LogEntry::Round(Round::new(Some(Step(0)), 2, parts.into())));
    assert_eq!([1, 2, 3].map(|id| logged.row(id).1), [-2.0, 0.0, 0.0]);
    assert_eq!((logged.stats().updates, logged.stats().retention.updates_not_admitted), (4, 2));
}

#[test]
fn entries_that_are_logged_and_not_yet_applied_count_too() {
    let (mut logged, writer) = Logged::with_retention(TWICE);
    let (mut admission, first) = (Admission::default(), logged.shard.applied().0);
    let mut entries = [1, 2, 3].map(|sequence| push(TABLE, writer, sequence, &[(7, 1.0)]));
    let indices = || (first + 1..).map(LogIndex);
    indices().zip(&mut entries).for_each(|(index, entry)| _ = admission.decide(&logged.shard, index, entry));
    assert!(logged.shard.check(&entries[0]).is_err(), "no worker may send verdicts");
    indices().zip(&entries).for_each(|(index, entry)| _ = logged.shard.apply(index, entry));
    assert_eq!((logged.row(7).1, logged.stats().retention.rows_admitted), (-2.0, 1));
}

/// Under Adagrad, with a gradient of 7 that id 1 has had and that has made no row.
fn with_a_candidate() -> (Logged, WriterId) {
    let mut logged = Logged::new(config(), ADAGRAD, Staleness::default());
    logged.set_retention(TWICE);
    let writer = logged.open();
    logged.apply(push(TABLE, writer, 1, &[(1, 7.0)]));
    (logged, writer)
}

#[test]
fn under_adagrad_the_update_that_admits_a_row_includes_the_earlier_one_in_a_push_a_round_or_after_a_restore()
{
    let mut plain = Logged::new(config(), ADAGRAD, Staleness::default());
    let writer = plain.open();
    plain.round(writer, (0, 1), Some(1.0), block(TABLE, 1, &[(1, 7.0), (1, -2.0)]));
    for way in 0..3 {
        let (mut logged, _) = with_a_candidate();
        if way == 2 {
            logged = logged.restored();
        }
        let writer = logged.open();
        match way {
            1 => logged.round(writer, (0, 1), Some(1.0), block(TABLE, 1, &[(1, -2.0)])),
            _ => logged.apply(push(TABLE, writer, 1, &[(1, -2.0)])),
        }
        assert_eq!(logged.row(1).1, plain.row(1).1, "{way}");
    }
}

#[test]
fn a_candidate_keeps_its_gradient_through_entries_that_are_not_yet_applied_unless_one_deletes_it() {
    for is_deleted in [false, true] {
        let (mut logged, writer) = with_a_candidate();
        logged.set_retention(Retention { min_count: Some(3), ..TWICE });
        let mut entries = logged.shard.deletion(TABLE, &[RowId(if is_deleted { 1 } else { 9 })]);
        entries.extend(
            [(2, 0.0), (3, -1.0), (4, 0.0)].map(|(sequence, it)| push(TABLE, writer, sequence, &[(1, it)])),
        );
        let mut admission = Admission::default();
        let mut entries = Vec::from_iter((logged.shard.applied().0 + 1..).map(LogIndex).zip(entries));
        entries.iter_mut().for_each(|(index, entry)| _ = admission.decide(&logged.shard, *index, entry));
        entries.iter().for_each(|(index, entry)| _ = logged.shard.apply(*index, entry));
        assert_eq!(logged.row(1).1.total_cmp(&0.0), if is_deleted { Greater } else { Less });
    }
}

#[test]
fn candidates_are_bounded_and_go_when_the_table_no_longer_counts() {
    let (mut logged, writer) = Logged::with_retention(TWICE);
    let mut early_bytes = 0;
    for batch in 0..60 {
        logged.touch(writer, 1, batch * 20_000..(batch + 1) * 20_000);
        logged.sweep_after(1);
        early_bytes = if batch == 10 { logged.shard.rows_bytes() } else { early_bytes };
    }
    assert!(logged.stats().candidates <= 1 << 16 && logged.shard.rows_bytes() <= early_bytes * 11 / 10);
    logged.touch(writer, 1, [0, 60 * 20_000 - 1]);
    assert_eq!(logged.stats().rows, 1, "the oldest was forgotten, and the newest was not");
    logged.set_retention(Retention::default());
    logged.sweep_after(1);
    assert_eq!((logged.stats().candidates, logged.stats().retention.rows_evicted), (0, 0));
}

#[test]
fn a_deletion_counts_each_row_once_and_forgets_candidates_too() {
    let (mut logged, writer) = Logged::with_retention(TWICE);
    logged.touch(writer, 1, [1, 1, 2]);
    logged.shard.deletion(TABLE, &[1, 1, 2, 9].map(RowId)).into_iter().for_each(|entry| logged.apply(entry));
    assert_eq!((logged.stats().retention.rows_deleted, logged.stats().candidates), (1, 0));
    assert_eq!(logged.shard.deletion(TABLE, &[RowId(1)]), []);
}

#[test]
fn a_row_expires_only_after_its_ttl_without_an_update() {
    let (mut logged, writer) = Logged::with_retention(A_MINUTE);
    logged.touch(writer, 1, [1, 2]);
    logged.sweep_after(1);
    logged.sweep_after(30);
    logged.touch(writer, 1, [2]);
    logged.sweep_after(30);
    assert_eq!(logged.stored([1, 2]), [1, 2]);
    logged.sweep_after(1);
    assert_eq!((logged.stored([1, 2]), logged.stats().retention.rows_expired), (vec![2], 1));
}

#[test]
fn a_row_that_is_updated_after_a_sweep_has_chosen_it_stays() {
    let (mut logged, writer) = Logged::with_retention(A_MINUTE);
    logged.touch(writer, 1, [1, 2]);
    [0, 61_000].into_iter().for_each(|elapsed_ms| logged.apply(LogEntry::Tick { elapsed_ms }));
    let mut sweep = logged.shard.begin_sweep(TABLE);
    assert_eq!(logged.shard.advance_sweep(&mut sweep), SweepState::HasVictims);
    logged.touch(writer, 1, [2]);
    logged.shard.take_victims(&mut sweep).into_iter().for_each(|entry| logged.apply(entry));
    assert_eq!((logged.stored([1, 2]), logged.stats().retention.rows_expired), (vec![2], 1));
}

#[test]
fn eviction_takes_the_oldest_rare_rows_and_spares_those_whose_updates_come_in_batches() {
    let (mut logged, writer) =
        Logged::with_retention(Retention { max_rows: Some(20_000), ..Retention::default() });
    // A rare row lasts for 20 steps. The steady ones are used in every step, and pushed in every 62nd.
    let (steady, rare) = (0..1000, |step: u64| (step + 1) * 1000..(step + 2) * 1000);
    for step in 0..180 {
        if step % 62 == 0 {
            logged.touch(writer, 62, steady.clone());
        }
        logged.touch(writer, 1, rare(step));
        logged.sweep_after(1);
        assert!(step < 20 || (18_000..=20_000).contains(&logged.stats().rows));
    }
    assert!(steady.into_iter().all(|id| logged.row(id).1 == -3.0));
    assert_eq!((logged.stored(rare(165)).len(), logged.stored(rare(155)).len()), (1000, 0));
    assert_eq!(logged.stats().retention.rows_evicted + logged.stats().rows, 181_000);
}

#[test]
fn ages_and_counts_survive_two_restores() {
    let (mut logged, writer) = Logged::with_retention(Retention { min_count: Some(2), ..A_MINUTE });
    logged.touch(writer, 2, [1]);
    logged.sweep_after(0);
    logged.sweep_after(40);
    logged.touch(writer, 1, [2, 2, 3]);
    logged.sweep_after(0);
    let mut restored = logged.restored();
    restored.sweep_after(10);
    let mut restored = restored.restored();
    let writer = restored.open();
    restored.touch(writer, 1, [3]);
    restored.sweep_after(10);
    assert_eq!(restored.stored(1..=3), [1, 2, 3]);
    restored.sweep_after(1);
    assert_eq!(restored.stored(1..=3), [2, 3]);
    restored.sweep_after(40);
    assert_eq!(restored.stored(1..=3), [3]);
}
