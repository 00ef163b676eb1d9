//! Admission, expiry and eviction.

use std::cmp::Ordering::{Greater, Less};

use embank_rows::{Format, RowId, TableId, Version};
use embank_shard::{
    Admission, Deletion, Loader, LogEntry, Preview, Round, RowBlockBuilder, RowHeader, Salvager, SaveConfig,
    Shard, SweepState,
};
use embank_store::Manifest;
use embank_wire::control::DeletionId;
use embank_wire::transfer::{ResumedTable, TableStats};
use embank_wire::{Found, LogIndex, Push, ReadKind, Retention, Staleness, Step, TableSet, WriterId};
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
        self.apply(LogEntry::Tick { elapsed_ms: seconds * 1000, idle: Default::default() });
        self.sweep(self.shard.applied());
    }

    fn forget_candidates(&mut self) {
        Admission::default().entries_to_forget(&self.shard).into_iter().for_each(|entry| self.apply(entry));
    }

    fn sweep(&mut self, cutoff: LogIndex) {
        self.forget_candidates();
        for table in Vec::from_iter(self.shard.swept_tables()) {
            let mut sweep = self.shard.begin_sweep(table, cutoff);
            while self.shard.advance_sweep(&mut sweep) != SweepState::Done {
                self.shard.take_victims(&mut sweep, cutoff).into_iter().for_each(|entry| self.apply(entry));
            }
        }
    }

    /// The entry that a primary makes of a new call to delete `ids`.
    fn deletion(&self, ids: &[u64]) -> LogEntry {
        let ticket = self.shard.deletion_ticket(DeletionId(self.shard.applied().0));
        let ids = ids.iter().copied().map(RowId).collect();
        let mut deletion = Deletion { table: TABLE, ids, ticket, ..Default::default() };
        self.shard.find_deleted(&mut deletion);
        LogEntry::Delete(deletion)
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
        self.restored_in(0)
    }

    /// The same, if loading takes so many `seconds`.
    fn restored_in(&mut self, seconds: u32) -> Self {
        let mut restored = Self { shard: Shard::new(config()), log: Vec::new() };
        restored.apply(LogEntry::Tick { elapsed_ms: 123_456_789, idle: Default::default() });
        restored.change_catalog(|catalog| {
            catalog.tables = self.shard.catalog().tables.clone();
            catalog.tables[0].loading = true;
        });
        let (time_ms, past) = (self.shard.time_ms(TABLE), self.shard.past_training(TABLE));
        restored.apply(LogEntry::Resume(vec![ResumedTable {
            table: TABLE,
            time_ms,
            past,
            ..Default::default()
        }]));
        let tables =
            [TABLE, TABLE.candidates()].into_iter().filter(|&it| self.shard.table_stats(it).is_some());
        let tables = Vec::from_iter(tables.map(|table: TableId| (table, LogIndex(0))));
        let snapshot = self.shard.snapshot(&tables).unwrap();
        while let Some((table, rows)) = self.shard.next_rows(&snapshot).unwrap() {
            let load = LogEntry::Load { table, rows };
            assert_eq!(restored.shard.check(&load), Ok(()));
            restored.apply(load);
        }
        restored.apply(LogEntry::Tick { elapsed_ms: seconds * 1000, idle: Default::default() });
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
    logged.apply(LogEntry::Round(crate::round(Some(Step(0)), 2, parts.into())));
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
        let mut entries = vec![logged.deletion(&[if is_deleted { 1 } else { 9 }])];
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
fn a_forgotten_count_starts_from_zero_before_its_candidate_is_swept_away_also_after_a_restore() {
    for is_restored in [false, true] {
        let (mut logged, mut writer) = Logged::with_retention(Retention { min_count: Some(3), ..TWICE });
        for ids in [0..10, 10..66_000] {
            logged.touch(writer, 2, ids);
            logged.apply(LogEntry::Tick { elapsed_ms: 1000, idle: Default::default() });
        }
        if is_restored {
            logged = logged.restored();
            writer = logged.open();
        }
        logged.forget_candidates();
        for admitted in [0, 0, 10] {
            logged.touch(writer, 1, 0..10);
            assert_eq!(logged.stats().rows, admitted);
        }
        logged.sweep_after(0);
        assert!(
            (60_000..=61_440).contains(&logged.stats().candidates),
            "one entry's ids go a part at a time"
        );
    }
}

#[test]
fn a_deletion_counts_each_row_once_and_forgets_candidates_too() {
    let (mut logged, writer) = Logged::with_retention(TWICE);
    logged.touch(writer, 1, [1, 1, 2]);
    logged.apply(logged.deletion(&[1, 1, 2, 9]));
    assert_eq!((logged.stats().retention.rows_deleted, logged.stats().candidates), (1, 0));
    assert_eq!(logged.deletion(&[1]).removals().count(), 0);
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
    [0, 61_000]
        .into_iter()
        .for_each(|elapsed_ms| logged.apply(LogEntry::Tick { elapsed_ms, idle: Default::default() }));
    let mut sweep = logged.shard.begin_sweep(TABLE, logged.shard.applied());
    assert_eq!(logged.shard.advance_sweep(&mut sweep), SweepState::HasVictims);
    logged.touch(writer, 1, [2]);
    logged
        .shard
        .take_victims(&mut sweep, logged.shard.applied())
        .into_iter()
        .for_each(|entry| logged.apply(entry));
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
fn one_long_step_costs_no_steady_row_its_place_and_a_popular_row_that_is_out_of_use_still_goes() {
    let (mut logged, writer) =
        Logged::with_retention(Retention { max_rows: Some(2000), ..Retention::default() });
    let (steady, forgotten, rare) = (0..100, 100..200, |step: u64| (step + 2) * 100..(step + 3) * 100);
    logged.touch(writer, 100, forgotten.clone());
    for step in 0..1800 {
        if step % 62 == 0 {
            logged.touch(writer, 62, steady.clone());
        }
        logged.touch(writer, 1, rare(step));
        let elapsed_ms = if step == 70 { 30_000 } else { 10 };
        logged.apply(LogEntry::Tick { elapsed_ms, idle: Default::default() });
        logged.sweep(logged.shard.applied());
    }
    assert!(steady.into_iter().all(|id| logged.row(id).1 == -30.0));
    assert_eq!(logged.stored(forgotten), [0; 0]);
}

#[test]
fn a_break_in_training_costs_no_leased_row_its_place_however_few_occurrences_it_has() {
    let (mut logged, writer) =
        Logged::with_retention(Retention { max_rows: Some(2000), ..Retention::default() });
    let (steady, rare) = (0..100, |step: u64| (step + 1) * 100..(step + 2) * 100);
    for step in 0..200 {
        // The table turns over in 20 steps.
        if step % 30 == 0 {
            logged.touch(writer, 4, steady.clone());
        }
        logged.touch(writer, 1, rare(step));
        let is_last = step == 31;
        logged
            .apply(LogEntry::Tick { elapsed_ms: if is_last { 1000 } else { 10 }, idle: Default::default() });
        if is_last {
            logged.apply(LogEntry::Tick { elapsed_ms: 20_000, idle: TableSet::all(()) });
            logged.apply(LogEntry::Tick { elapsed_ms: 9000, idle: Default::default() });
        }
        logged.sweep(logged.shard.applied());
    }
    assert!(steady.into_iter().all(|id| logged.row(id).1 == -7.0));
}

#[test]
fn a_popular_row_that_is_out_of_use_goes_though_every_step_is_a_break() {
    let (mut logged, writer) =
        Logged::with_retention(Retention { max_rows: Some(2000), ..Retention::default() });
    logged.touch(writer, 4, 0..100);
    for step in 1..150 {
        logged.apply(LogEntry::Tick { elapsed_ms: 3000, idle: TableSet::all(()) });
        logged.touch(writer, 1, step * 100..(step + 1) * 100);
        logged.sweep_after(1);
        assert!(step > 30 || logged.stored(0..100).len() == 100);
    }
    assert_eq!(logged.stored(0..100), [0; 0]);
    assert_eq!(logged.stored(13_500..15_000).len(), 1500);
}

/// Which rows a job leaves whose every step takes so many milliseconds. The table turns over in 25 steps, and rows 0 to 199
/// occur four times and then rest for 60. From step 201 to 220 there are so many `other_entries` between two steps.
fn rows_left(step_ms: impl Fn(u64) -> u32, other_entries: u32, in_rounds: bool) -> Vec<u64> {
    let (mut logged, writer) =
        Logged::with_retention(Retention { max_rows: Some(2500), ..Retention::default() });
    for step in 0..260 {
        let ids = (0..200).filter(|_| (197..=200).contains(&step)).chain((step + 2) * 100..(step + 3) * 100);
        match in_rounds {
            true => {
                let rows = block(TABLE, 1, &Vec::from_iter(ids.map(|id| (id, 1.0))));
                logged.round(writer, (step, 1), Some(1.0), rows)
            }
            false => logged.touch(writer, 1, ids),
        }
        if (201..=220).contains(&step) {
            (0..other_entries).for_each(|_| logged.apply(LogEntry::Epoch));
        }
        logged.apply(LogEntry::Tick { elapsed_ms: step_ms(step), idle: Default::default() });
        logged.sweep(logged.shard.applied());
    }
    logged.stored(0..30_000)
}

#[test]
fn no_stall_of_any_length_changes_which_rows_are_evicted() {
    for in_rounds in [false, true] {
        let steady = rows_left(|_| 10, 0, in_rounds);
        assert!(steady.iter().copied().take(200).eq(0..200) && steady.len() <= 2500);
        for stall_ms in [50, 600, 1900, 30_000] {
            let step_ms = |step| if (201..=220).contains(&step) { stall_ms } else { 10 };
            assert!(rows_left(step_ms, 0, in_rounds) == steady, "{stall_ms} ms");
            assert!(rows_left(step_ms, 500, in_rounds).into_iter().take(200).eq(0..200), "{stall_ms} ms");
        }
    }
}

#[test]
fn rare_rows_go_by_the_training_since_their_use_though_steps_have_become_smaller_and_quicker() {
    let (mut logged, writer) =
        Logged::with_retention(Retention { max_rows: Some(2000), ..Retention::default() });
    logged.touch(writer, 2, 0..100);
    for _ in 0..2 {
        logged.touch(writer, 1, 10_000..11_500);
        logged.sweep_after(12);
    }
    for step in 1..22 {
        logged.touch(writer, 1, step * 100..(step + 1) * 100);
        logged.apply(LogEntry::Tick { elapsed_ms: 10, idle: Default::default() });
        logged.sweep(logged.shard.applied());
    }
    assert_eq!(logged.stored(0..100), [0; 0]);
}

#[test]
fn a_wait_after_a_restore_costs_no_recurring_row_its_place_and_it_still_goes_once_it_is_out_of_use() {
    let (mut logged, writer) =
        Logged::with_retention(Retention { max_rows: Some(2000), ..Retention::default() });
    logged.touch(writer, 4, 0..100);
    logged.sweep_after(0);
    let mut restored = logged.restored();
    restored.sweep_after(60);
    let writer = restored.open();
    for step in 1..120 {
        restored.touch(writer, 1, step * 100..(step + 1) * 100);
        restored.apply(LogEntry::Tick { elapsed_ms: 10, idle: Default::default() });
        restored.sweep(restored.shard.applied());
        assert!(step > 60 || restored.stored(0..100).len() == 100, "step {step}");
    }
    assert_eq!(restored.stored(0..100), [0; 0]);
}

#[test]
fn no_pause_before_a_restore_or_a_first_limit_changes_which_rows_are_evicted() {
    let limit = Retention { max_rows: Some(2000), ..Retention::default() };
    let rows_left = |pause_s, is_restored| {
        let (mut logged, mut writer) =
            Logged::with_retention(if is_restored { limit } else { Retention::default() });
        logged.touch(writer, 4, 0..100);
        for step in 1..60 {
            logged.apply(LogEntry::Tick { elapsed_ms: 100, idle: Default::default() });
            if step == 5 {
                logged.sweep_after(pause_s);
            } else if step == 10 && is_restored {
                logged = logged.restored();
                writer = logged.open();
            } else if step == 10 {
                logged.set_retention(limit);
            }
            logged.touch(writer, 1, step * 100..(step + 1) * 100);
            logged.sweep(logged.shard.applied());
        }
        logged.stored(0..6000)
    };
    for is_restored in [true, false] {
        let left = rows_left(30, is_restored);
        assert_eq!(left[..100], Vec::from_iter(0..100), "the recurring rows stay");
        assert_eq!(left, rows_left(0, is_restored));
    }
}

#[test]
fn rows_that_were_popular_long_ago_go_before_new_ones_after_any_number_of_restores() {
    let (mut logged, mut writer) =
        Logged::with_retention(Retention { max_rows: Some(1000), ..Retention::default() });
    logged.touch(writer, 100, 0..400);
    for restores in 0..3 {
        for _ in 0..if restores == 0 { 300 } else { 5 } {
            logged.sweep_after(1);
            logged.touch(writer, 1, 1000..1100);
        }
        logged.sweep_after(1);
        logged = logged.restored();
        writer = logged.open();
    }
    // The dead rows' idleness is 31,000 divided by 64.
    logged.touch(writer, 4, 2000..2400);
    logged.touch(writer, 1, 3000..3300);
    logged.sweep_after(0);
    assert_eq!((logged.stored(1000..4000).len(), logged.stats().rows), (800, 938));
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

#[test]
fn a_slow_restore_keeps_the_ages_of_rows_even_if_their_table_has_no_retention_yet() {
    for retention in [A_MINUTE, Retention::default()] {
        let (mut logged, writer) = Logged::with_retention(retention);
        logged.touch(writer, 1, [1]);
        [0, 20].into_iter().for_each(|seconds| logged.sweep_after(seconds));
        let mut restored = logged.restored_in(1000);
        restored.set_retention(A_MINUTE);
        restored.sweep_after(40);
        assert_eq!(restored.stored([1]), [1]);
        restored.sweep_after(1);
        assert_eq!(restored.stored([1]), []);
    }
}

#[test]
fn imported_rows_begin_to_age_when_their_table_is_put_in_place() {
    let (mut logged, _) = Logged::with_retention(A_MINUTE);
    logged.change_catalog(|catalog| catalog.tables[0].loading = true);
    let mut rows = RowBlockBuilder::default();
    rows.add(&RowHeader { id: RowId(1), version: Version(1), ..Default::default() }, &[0; 8]);
    logged.apply(LogEntry::Load { table: TABLE, rows: rows.finish() });
    [0, 1000].into_iter().for_each(|seconds| logged.sweep_after(seconds));
    logged.change_catalog(|catalog| catalog.tables[0].loading = false);
    [0, 60].into_iter().for_each(|seconds| logged.sweep_after(seconds));
    assert_eq!(logged.stored([1]), [1]);
    logged.sweep_after(1);
    assert_eq!(logged.stored([1]), []);
}

#[test]
fn a_sweep_ends_when_its_retention_is_raised_or_lifted() {
    let limit = |rows| Retention { max_rows: Some(rows), ..Retention::default() };
    let an_hour = Retention { ttl: Some(3600.0), ..A_MINUTE };
    let changes = [(limit(10), limit(19_999)), (limit(10), Retention::default()), (A_MINUTE, an_hour)];
    for ((before, after), slices) in changes.into_iter().flat_map(|it| [(it, 1), (it, 3)]) {
        let (mut logged, writer) = Logged::with_retention(before);
        logged.touch(writer, 1, 0..20_000);
        [0, 61_000]
            .into_iter()
            .for_each(|elapsed_ms| logged.apply(LogEntry::Tick { elapsed_ms, idle: Default::default() }));
        let mut sweep = logged.shard.begin_sweep(TABLE, logged.shard.applied());
        (0..slices).for_each(|_| assert_ne!(logged.shard.advance_sweep(&mut sweep), SweepState::Done));
        logged.set_retention(after);
        assert!(logged.shard.take_victims(&mut sweep, logged.shard.applied()).is_empty());
        assert_eq!(logged.shard.advance_sweep(&mut sweep), SweepState::Done);
    }
}

#[test]
fn an_eviction_takes_no_rows_for_which_a_deletion_has_made_room() {
    let (mut logged, writer) =
        Logged::with_retention(Retention { max_rows: Some(100), ..Retention::default() });
    logged.touch(writer, 1, 0..100);
    logged.touch(writer, 1, 100..200);
    let mut sweep = logged.shard.begin_sweep(TABLE, logged.shard.applied());
    assert_eq!(logged.shard.advance_sweep(&mut sweep), SweepState::HasVictims);
    logged.apply(logged.deletion(&Vec::from_iter(100..200)));
    logged
        .shard
        .take_victims(&mut sweep, logged.shard.applied())
        .into_iter()
        .for_each(|entry| logged.apply(entry));
    assert_eq!(logged.stats().rows, 100 - 100 / 16);
}

/// Plays a synchronous job of two hosts with one step a second, which uses row 1 in some steps. Row 2 is used
/// once, at the start. Returns the step at which each row first went.
fn steps_until_expiry(logged: &mut Logged, ttl: u32, is_used: impl Fn(u64) -> bool) -> [Option<u64>; 2] {
    let writer = logged.open();
    logged.touch(writer, 1000, [1]);
    for step in 0..1000 {
        logged.round(writer, (step, 2), Some(0.1), block(TABLE, 1, &[(1, 1.0)][..(step % 64 == 0).into()]));
    }
    let due_in = |step| logged.ask(ReadKind::Current { step: Step(step) }, 1, None, None).lease().due_in;
    assert_eq!((0..100).map(due_in).max(), Some(61), "the row has earned the longest lease");
    logged.set_retention(Retention { ttl: Some(ttl.into()), ..A_MINUTE });
    logged.touch(writer, 1, [2]);
    let (mut held, mut went, mut watermark) = (0, [None; 2], None);
    for step in 0..600 {
        if is_used(step) {
            held += 1;
            watermark.get_or_insert(logged.shard.applied());
        }
        let kind = ReadKind::Current { step: Step(1000 + step) };
        let is_due = logged.ask(kind, 1, None, None).lease().due_in == 0 && held > 0;
        let rows =
            if is_due { block(TABLE, std::mem::take(&mut held), &[(1, 1.0)]) } else { block(TABLE, 1, &[]) };
        logged.round(writer, (1000 + step, 2), Some(0.1), rows);
        watermark.take_if(|_| is_due);
        logged.apply(LogEntry::Tick { elapsed_ms: 1000, idle: Default::default() });
        logged.sweep(watermark.unwrap_or(logged.shard.applied()));
        (0..2)
            .filter(|&i| logged.stored([i as u64 + 1]).is_empty())
            .for_each(|i| _ = went[i].get_or_insert(step));
    }
    went
}

#[test]
fn a_row_that_a_synchronous_job_updates_within_every_ttl_stays_though_its_lease_is_longer() {
    for (ttl, interval) in [(10, 1), (10, 9), (80, 75)] {
        let mut logged =
            Logged::new(config(), ADAGRAD, Staleness { slack: Some(1.0), ..Staleness::default() });
        let went = steps_until_expiry(&mut logged, ttl, |step| step % interval == 0);
        let within_a_lease = u64::from(ttl) + 1..=u64::from(ttl) + 62;
        assert!(matches!(went, [None, Some(unused)] if within_a_lease.contains(&unused)), "{went:?}");
        logged.sweep_after(ttl + 1);
        assert_eq!(logged.stats().rows, 0, "a pause empties the table");
    }
}

#[test]
fn a_leased_row_that_falls_out_of_use_expires_while_its_job_goes_on() {
    let mut logged = Logged::new(config(), ADAGRAD, Staleness { slack: Some(1.0), ..Staleness::default() });
    let [went, _] = steps_until_expiry(&mut logged, 10, |step| step < 100);
    assert!(went.is_some_and(|step| (110..100 + 62 + 10 + 75).contains(&step)), "{went:?}");
}

#[test]
fn a_limit_changes_no_round_unless_that_is_from_a_release_in_which_it_did() {
    let row_after_rounds = |rules, max_rows| {
        let fixed = Staleness { slack: Some(1.0), adaptive: false, ..Staleness::default() };
        let mut logged = Logged::new(config(), SGD, fixed);
        logged.set_retention(Retention { max_rows, ..Retention::default() });
        let writer = logged.open();
        for step in 0..8 {
            let rows = Vec::from_iter((step == 7).then(|| block(TABLE, 1, &[(7, 1.0)])));
            let round = crate::round(Some(Step(step)), 2, vec![logged.part(writer, Some(step as f32), rows)]);
            logged.apply(LogEntry::Round(Round { rules, is_exact: false, ..round }));
        }
        logged.row(7)
    };
    let is_changed = |rules| row_after_rounds(rules, None) != row_after_rounds(rules, Some(100));
    assert_eq!([0, 1, Round::RULES].map(is_changed), [false, true, false]);
}

#[test]
fn under_a_limit_no_fixed_lease_covers_more_steps_than_its_row_has_had_occurrences() {
    let fixed = Staleness { slack: Some(1.0), adaptive: false, ..Staleness::default() };
    for (max_rows, expected) in [(None, [62; 4]), (Some(100), [1, 1, 4, 62])] {
        let mut logged = Logged::new(config(), SGD, fixed);
        logged.set_retention(Retention { max_rows, ..Retention::default() });
        max_rows.inspect(|_| logged.apply(LogEntry::ShortenLeases(TABLE)));
        let writer = logged.open();
        [1, 7, 1000].into_iter().for_each(|it| logged.touch(writer, it, [it.into()]));
        let due_in =
            |id, step| logged.ask(ReadKind::Current { step: Step(step) }, id, None, None).lease().due_in;
        assert_eq!(
            [0, 1, 7, 1000].map(|id| (0..200).map(|step| due_in(id, step) + 1).max().unwrap()),
            expected
        );
    }
}

#[test]
fn a_row_is_rounded_alike_in_whichever_era_it_began() {
    let served = |is_turned_on_late: bool| {
        let mut logged = Logged::new(config(), SGD, Staleness::default());
        if is_turned_on_late {
            logged.set_retention(TWICE);
        }
        let writer = logged.open();
        let rows = Vec::from_iter((0..200).map(|id| (id, 0.123 + id as f32 / 300.0)));
        logged.round(writer, (0, 2), Some(1.0), block(TABLE, 2, &rows));
        let read = logged.read(ReadKind::Plain, Format::Compact, (0..200).map(crate::wanted));
        let answer = logged.answer(&read).unwrap();
        let (_, rows) = answer.found.blocks(&read.rows).next().unwrap();
        let mut reader = rows.reader();
        Vec::from_iter(rows.iter().zip(0..).map(|(found, id)| {
            let (Found::Row { values, .. }, mut floats) = (found, [0.0; 2]) else { panic!("no row {id}") };
            reader.decode(values, &logged.shard.catalog().tables[0].spec.init, RowId(id), &mut floats);
            floats
        }))
    };
    assert_eq!(served(true), served(false));
}

#[test]
fn an_eviction_that_needs_a_few_of_many_equal_rows_still_takes_the_older_ones() {
    let (mut logged, writer) = Logged::with_retention(Retention::default());
    logged.touch(writer, 1, 0..2000);
    logged.touch(writer, 1, 2000..3000);
    [0, 20].into_iter().for_each(|seconds| logged.sweep_after(seconds));
    logged.touch(writer, 1, 0..2000);
    logged.set_retention(Retention { max_rows: Some(1920), ..Retention::default() });
    logged.sweep_after(0);
    assert_eq!((logged.stored(0..2000).len(), logged.stored(2000..3000).len()), (1800, 0));
}

#[test]
fn a_slow_eviction_takes_the_same_rows_as_a_quick_one() {
    let (mut logged, writer) = Logged::with_retention(Retention::default());
    // The rows that were used last come first in memory.
    logged.touch(writer, 1, 0..20_000);
    logged.touch(writer, 1, 20_000..40_000);
    [0, 10].into_iter().for_each(|seconds| logged.sweep_after(seconds));
    logged.touch(writer, 1, 20_000..40_000);
    [0, 10].into_iter().for_each(|seconds| logged.sweep_after(seconds));
    logged.touch(writer, 1, 0..20_000);
    logged.sweep_after(0);
    logged.set_retention(Retention { max_rows: Some(32_000), ..Retention::default() });
    let mut sweep = logged.shard.begin_sweep(TABLE, logged.shard.applied());
    while logged.shard.advance_sweep(&mut sweep) != SweepState::Done {
        logged
            .shard
            .take_victims(&mut sweep, logged.shard.applied())
            .into_iter()
            .for_each(|entry| logged.apply(entry));
        logged.apply(LogEntry::Tick { elapsed_ms: 20_000, idle: Default::default() });
    }
    assert_eq!(logged.stored(0..20_000).len(), 20_000);
    assert!(logged.stats().rows <= 32_000);
}

#[test]
fn a_large_eviction_takes_the_oldest_rows_though_it_comes_to_them_last() {
    for rows in (30_000..40_000).step_by(1000) {
        let (mut logged, writer) = Logged::with_retention(Retention::default());
        logged.touch(writer, 1, 0..rows);
        logged.touch(writer, 1, 0..rows - 1000);
        logged.set_retention(Retention { max_rows: Some(16_000), ..Retention::default() });
        while logged.shard.is_over_limit(TABLE) {
            logged.sweep_after(0);
        }
        assert_eq!(logged.stored(rows - 1000..rows).len(), 0, "of {rows} rows");
        assert!((15_000..15_500).contains(&logged.stats().rows));
    }
}

#[test]
fn a_salvage_prefers_a_copied_row_to_the_one_that_the_replay_made_before_it_arrived() {
    let blocks_of = |shard: &Shard| {
        let mut scan = shard.scan();
        Vec::from_iter(std::iter::from_fn(|| shard.next_block(&mut scan, 1 << 20)))
    };
    let mut primary = Logged::new(config(), SGD, Staleness::default());
    let writer = primary.open();
    primary.apply(push(TABLE, writer, 1, &[(1, 1.0), (2, 1.0)]));
    // From here on a new row starts at a higher version than row 1 has.
    primary.apply(primary.deletion(&[2]));
    let (position, header) = (primary.shard.applied(), blocks_of(&primary.shard).remove(0));
    let mut copy = Loader::new(config(), SaveConfig::default(), header.clone()).unwrap();
    let update = push(TABLE, writer, 2, &[(1, 1.0)]);
    copy.apply(position.next(), &update);
    primary.apply(update.clone());

    // A copy that is short of memory saves the first of these too.
    let [made_up, arrived] = [copy.shard(), &primary.shard].map(|shard| blocks_of(shard).remove(1));
    let manifest = Manifest { position, consistent_at: position.next(), header, extents: Vec::new() };
    for blocks in [[&made_up, &arrived], [&arrived, &made_up]] {
        let mut salvager = Salvager::new(config(), &[Some(manifest.clone())], position.next()).unwrap();
        blocks.into_iter().for_each(|block| salvager.add(block).unwrap());
        salvager.apply(&update).unwrap();
        assert_eq!(salvager.finish().unwrap().replayed.digest(), primary.shard.digest());
    }
}
