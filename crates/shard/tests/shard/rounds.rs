//! Rounds: one step on the sum, at the right rate; and previews of that step.

use embank_rows::{
    Format, Init, MAX_LR, MAX_PUSHED_GRADIENT, Optimizer, Precision, RowId, RowUpdate, TableId, Uses,
};
use embank_shard::{LogEntry, Preview, Round, RowBlock, ShardConfig};
use embank_wire::transfer::{ResumedTable, RoundHistory, TableStats};
use embank_wire::{LogIndex, PushedRow, ReadKind, Refusal, RequestId, Staleness, Step};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::{ADAGRAD, Answer, Logged, SGD, TABLE, block, config, push, table};

const EXACT: Staleness =
    Staleness { slack: Some(0.0), read_bound: 128, write_bound: 64, adaptive: true, stride: None };
/// Every row is due once in four steps.
const EVERY_FOURTH: Staleness =
    Staleness { slack: None, read_bound: 4, write_bound: 64, adaptive: false, stride: None };
/// Rows earn leases within a few steps.
const LOOSE: Staleness = Staleness { slack: Some(5.0), ..EXACT };

#[test]
fn an_exact_round_is_one_optimizer_step_on_the_sum_in_host_order_at_its_own_rate() {
    for optimizer in [SGD, ADAGRAD, Optimizer::adagrad(0.1), Optimizer::adam(0.1)] {
        let (mut logged, mut rng) = (Logged::new(config(), optimizer, EXACT), SmallRng::seed_from_u64(0));
        let writers = [(); 5].map(|()| logged.open());
        let mut expected = vec![0.0; 2 + optimizer.state_floats(2)];
        for step in 0..20 {
            let (gradients, rate) = (writers.map(|_| rng.random_range(-9.0..9.0f32).powi(5)), rng.random());
            let parts = writers.iter().zip(gradients);
            let parts =
                parts.map(|(&writer, it)| logged.part(writer, Some(rate), vec![block(TABLE, 1, &[(7, it)])]));
            logged.apply(LogEntry::Round(crate::round(Some(Step(step)), 5, parts.collect())));
            optimizer.step(&mut expected, &[gradients.iter().sum(), 5.0], rate);
            assert_eq!((logged.row(7), logged.clock()), ((step + 1, expected[0]), step + 1), "{optimizer:?}");
        }
        assert_eq!(
            logged.counts(TABLE),
            Some(TableStats { rows: 1, versions: 20, updates: 100, steps: 20, ..Default::default() })
        );
        assert_eq!(writers.map(|writer| logged.applied(writer)), [20; 5]);
    }
}

#[test]
fn a_round_decays_a_row_once_for_each_step_in_which_any_host_used_it() {
    let mut logged = Logged::new(config(), Optimizer::Sgd { lr: 1.0, weight_decay: 0.125 }, EVERY_FOURTH);
    let writers = [(); 2].map(|()| logged.open());
    logged.apply(push(TABLE, writers[0], 1, &[(7, -64.0)]));
    let parts = writers.into_iter().zip([Uses(0b0011), Uses(0b1010)]).map(|(writer, uses)| {
        let mut rows = crate::builder(TABLE, crate::shape(2), Default::default());
        let update = RowUpdate { uses, ..RowUpdate::plain(&[0.0; 2], 1.0) };
        rows.add_update(PushedRow { id: RowId(7), updates: 2, occurrences: 9 }, update, Precision::FINEST, 0);
        logged.part(writer, Some(1.0), vec![rows.finish()])
    });
    logged.apply(LogEntry::Round(crate::round(Some(Step(3)), 2, parts.collect())));
    assert_eq!(logged.row(7), (2, 64.0 - 3.0 * 8.0));
}

/// Hosts sent such pushes up to format 9, for the rows that did not fit in a round.
#[test]
fn the_excess_of_a_round_in_an_earlier_log_decays_only_the_rows_that_the_round_did_not() {
    let mut logged = Logged::new(config(), Optimizer::Sgd { lr: 1.0, weight_decay: 0.125 }, EVERY_FOURTH);
    let writer = logged.open();
    logged.apply(push(TABLE, writer, 1, &[(7, -64.0), (8, -64.0)]));
    logged.round(writer, (3, 2), Some(1.0), block(TABLE, 1, &[(7, 0.0)]));
    let mut rows = crate::builder(TABLE, crate::shape(2), embank_wire::Contents::Excess);
    for id in [7, 8].map(RowId) {
        rows.add(PushedRow { id, updates: 1, occurrences: 1 }, &[0.0; 2], 0);
    }
    let excess = embank_wire::Push { tag: None, ..logged.part(writer, None, vec![rows.finish()]) };
    logged.apply(LogEntry::Push(excess));
    assert_eq!([logged.row(7), logged.row(8)], [(3, 56.0), (2, 56.0)]);
}

#[test]
fn tables_are_summed_apart_and_one_without_rows_keeps_its_clock() {
    let mut logged = Logged::new(config(), SGD, EXACT);
    let (writers, other) = ([(); 2].map(|()| logged.open()), TableId(2));
    logged.change_catalog(|catalog| catalog.tables.push(table(other, SGD, EXACT)));
    let blocks =
        || vec![block(TABLE, 1, &[(7, 1.0)]), block(other, 1, &[(7, 8.0)]), block(TABLE, 1, &[(7, 2.0)])];
    let parts = writers.map(|writer| logged.part(writer, Some(1.0), blocks()));
    logged.apply(LogEntry::Round(crate::round(Some(Step(0)), 2, parts.into())));
    logged.round(writers[0], (1, 2), Some(1.0), block(other, 1, &[(7, 1.0)]));
    logged.round(writers[0], (2, 2), Some(1.0), block(TABLE, 1, &[]));
    assert_eq!((logged.row(7), logged.clock()), ((1, -6.0), 1));
    assert_eq!(
        logged.counts(other),
        Some(TableStats { rows: 1, versions: 2, updates: 3, ..Default::default() })
    );
}

#[test]
fn a_part_that_has_counted_or_whose_writer_is_closed_adds_nothing() {
    let mut logged = Logged::new(config(), SGD, EXACT);
    let writers @ [left, closed, _] = [(); 3].map(|()| logged.open());
    let parts = writers.map(|writer| logged.part(writer, Some(1.0), vec![block(TABLE, 1, &[(7, 1.0)])]));
    logged.apply(push(TABLE, left, 1, &[(7, 1.0)]));
    logged.apply(LogEntry::Close { writer: closed });
    logged.apply(LogEntry::Round(crate::round(Some(Step(0)), 3, parts.into())));
    assert_eq!((logged.row(7), logged.shard.table_stats(TABLE).unwrap().updates), ((2, -2.0), 2));
}

#[test]
fn a_sum_is_cut_to_the_largest_gradient_that_an_optimizer_may_get() {
    let mut logged = Logged::new(config(), SGD, EXACT);
    let writer = logged.open();
    logged.round(writer, (0, 2), Some(MAX_LR), block(TABLE, 1, &[(7, MAX_PUSHED_GRADIENT); 1000]));
    assert_eq!(logged.row(7), (1, -MAX_LR * MAX_PUSHED_GRADIENT));
}

#[test]
fn a_row_steps_at_the_mean_rate_of_the_steps_that_it_was_held_for() {
    let mut logged = Logged::new(config(), SGD, EVERY_FOURTH);
    let writer = logged.open();
    // How far a gradient of 1 moves row 7, if it is pushed.
    let mut moved = |step, rate, is_pushed: bool| {
        let before = logged.row(7).1;
        logged.round(writer, (step, 2), rate, block(TABLE, 1, &[(7, 1.0)][..is_pushed.into()]));
        before - logged.row(7).1
    };
    assert_eq!(moved(100, None, true), SGD.lr(), "the table's own rate holds until one is named");
    for (step, rate) in (101..).zip([64.0, 32.0, 16.0, 8.0, 4.0]) {
        moved(step, Some(rate), false);
    }
    assert_eq!(moved(106, Some(2.0), true), (16.0 + 8.0 + 4.0 + 2.0) / 4.0);
    moved(107, None, false);
    assert_eq!(moved(108, Some(1.0), true), (2.0 + 1.0) / 2.0, "it was pushed early");
    assert_eq!(moved(109, None, true), 1.0);
    assert_eq!(moved(0, Some(0.5), true), 0.5, "a new job owes nothing to the old one's rates");
    let history = logged.shard.round_history(TABLE).unwrap();
    assert_eq!((history.peak_rate, history.rounds), (64.0, 8));
}

#[test]
fn a_drain_leaves_shards_the_same_count_of_rounds_whether_or_not_a_row_is_due_on_them() {
    let rounds = |rules, tables: fn() -> Vec<embank_wire::PushedRows>| {
        let mut logged = Logged::new(config(), SGD, EVERY_FOURTH);
        let writer = logged.open();
        logged.round(writer, (0, 2), Some(1.0), block(TABLE, 1, &[(7, 1.0)]));
        let round = crate::round(Some(Step(1)), 2, vec![logged.part(writer, None, tables())]);
        logged.apply(LogEntry::Round(Round { rules, ..round }));
        logged.shard.round_history(TABLE).unwrap().rounds
    };
    let due = || vec![block(TABLE, 1, &[(7, 1.0)])];
    assert_eq!((rounds(Round::RULES, due), rounds(Round::RULES, Vec::new)), (1, 1));
    assert_eq!(rounds(0, due), 2, "the log of an earlier release is replayed as it was applied");
}

#[test]
fn an_unchanged_rate_is_used_to_the_bit_and_a_schedule_is_remembered_only_for_one_lease() {
    let mut logged = Logged::new(config(), SGD, Staleness { read_bound: 61, ..EVERY_FOURTH });
    let writer = logged.open();
    (0..500).for_each(|step| {
        logged.round(writer, (step, 2), Some(1.0 / (step + 1) as f32), block(TABLE, 1, &[]))
    });
    assert_eq!(logged.shard.round_history(TABLE).unwrap().rates.len(), 62);
    for steps in 1..100 {
        let (id, first) = (steps, 100 * (5 + steps));
        logged.round(writer, (first, 2), Some(0.7), block(TABLE, 1, &[(id, 0.0)]));
        logged.round(writer, (first + 1, 2), Some(0.1), block(TABLE, 1, &[]));
        logged.round(writer, (first + steps, 2), Some(0.1), block(TABLE, 1, &[(id, 1.0)]));
        assert_eq!(logged.row(id).1, -0.1, "after {steps} steps");
    }
}

#[test]
fn a_free_running_round_takes_the_mean_of_the_rates_that_are_named() {
    let mut logged = Logged::new(config(), SGD, EXACT);
    let parts = [Some(1.0), None, Some(0.5)].map(|rate| {
        let writer = logged.open();
        logged.part(writer, rate, vec![block(TABLE, 1, &[(7, 1.0)])])
    });
    logged.apply(LogEntry::Round(crate::round(None, 3, parts.into())));
    assert_eq!(logged.row(7), (1, -3.0 * 0.75));
}

#[test]
fn parts_that_no_round_could_take_are_refused() {
    let mut logged = Logged::new(config(), ADAGRAD, EXACT);
    let writer = logged.open();
    let why = |part| match logged.shard.check_push(&part) {
        Err(Refusal::Invalid(why)) => why,
        other => panic!("{other:?}"),
    };
    assert!(why(logged.part(writer, Some(f32::NAN), Vec::new())).contains("lr must be"));
    let mut stranger = logged.part(writer, None, Vec::new());
    stranger.tag.as_mut().unwrap().host = 1;
    assert!(why(stranger).contains("no host 1 in a job of 1 hosts"));
    let mut rows =
        crate::builder(TABLE, embank_wire::Shape { state_floats: 1, ..crate::shape(2) }, Default::default());
    let local_steps = RowUpdate { steps: 2, state: &[1.0], ..RowUpdate::plain(&[1.0; 2], 1.0) };
    rows.add_update(
        PushedRow { id: RowId(7), updates: 2, occurrences: 2 },
        local_steps,
        Precision::FINEST,
        0,
    );
    assert!(why(logged.part(writer, None, vec![rows.finish()])).contains("plain gradients"));
}

#[test]
fn a_peek_shows_the_values_and_the_lease_that_the_round_will_leave_and_changes_nothing() {
    for optimizer in [ADAGRAD, Optimizer::adam(0.1)] {
        let (mut logged, mut rng) = (Logged::new(config(), optimizer, LOOSE), SmallRng::seed_from_u64(0));
        let (writers, mut longest) = ([(); 3].map(|()| logged.open()), 0);
        for step in 0..100 {
            let rate = Some(rng.random());
            let parts = writers.map(|writer| {
                let rows: Vec<_> = (0..4).map(|_| (rng.random_range(0..40), rng.random())).collect();
                logged.part(writer, rate, vec![block(TABLE, rng.random_range(1..5), &rows)])
            });
            let (mut preview, digest) = (Preview::new(Some(Step(step)), 3), logged.shard.digest());
            parts.iter().for_each(|part| preview.add(&logged.shard, part));
            let (step, next) = (Step(step), Step(step + 1));
            let peek = |id| {
                (logged.row(id).0, logged.ask(ReadKind::Peek { step: next }, id, None, Some(&mut preview)))
            };
            let peeked: Vec<_> = (0..40).chain(0..40).map(peek).collect();
            assert_eq!(logged.shard.digest(), digest);

            logged.apply(LogEntry::Round(crate::round(Some(step), 3, parts.into())));
            for (id, (committed, peeked)) in (0..40).cycle().zip(peeked) {
                let expected = match logged.ask(ReadKind::Current { step: next }, id, None, None) {
                    Answer::Row(_, values, lease) => Answer::Row(committed, values, lease),
                    other => other,
                };
                assert_eq!(peeked, expected);
                longest = longest.max(peeked.lease().due_in);
            }
        }
        assert!(longest > 8, "the rows have earned leases");
    }
}

/// The lease of an exact table's row that has the open round's step.
fn previewed() -> embank_wire::RowLease {
    embank_wire::RowLease { is_previewed: true, ..Default::default() }
}

#[test]
fn a_peek_says_that_a_copy_is_unchanged_only_if_no_first_part_has_the_row() {
    let mut logged = Logged::new(config(), SGD, EXACT);
    let (writer, none) = (logged.open(), Default::default());
    logged.apply(push(TABLE, writer, 1, &[(1, 1.0), (2, 1.0)]));
    let mut preview = Preview::new(Some(Step(0)), 1);
    preview.add(&logged.shard, &logged.part(writer, Some(1.0), vec![block(TABLE, 1, &[(2, 1.0), (3, 1.0)])]));
    let peek = |(id, held)| logged.ask(ReadKind::Peek { step: Step(1) }, id, Some(held), Some(&mut preview));
    assert_eq!(
        [(1, 1), (2, 1), (3, 0), (4, 0)].map(peek),
        [
            Answer::Unchanged(none),
            Answer::Row(1, [-2.0; 2], previewed()),
            Answer::Row(0, [-1.0; 2], previewed()),
            Answer::Unwritten(none)
        ]
    );
}

#[test]
fn a_peek_builds_on_what_another_writer_has_pushed_since_the_last_peek() {
    let mut logged = Logged::new(config(), SGD, EXACT);
    let [host, stranger] = [(); 2].map(|()| logged.open());
    let mut preview = Preview::new(Some(Step(0)), 1);
    preview.add(&logged.shard, &logged.part(host, Some(1.0), vec![block(TABLE, 1, &[(7, 1.0)])]));
    let mut peek =
        |logged: &Logged| logged.ask(ReadKind::Peek { step: Step(1) }, 7, None, Some(&mut preview));
    assert_eq!(peek(&logged), Answer::Row(0, [-1.0; 2], previewed()));
    logged.apply(push(TABLE, stranger, 1, &[(7, 1.0)]));
    assert_eq!(peek(&logged), Answer::Row(1, [-2.0; 2], previewed()));
}

/// A shard whose table has rows of 64 floats, and is `loading` or not.
fn wide(hash_seed: u64, loading: bool) -> Logged {
    let mut logged = Logged::new(ShardConfig { hash_seed, ..config() }, ADAGRAD, LOOSE);
    logged.change_catalog(|catalog| catalog.tables.clear());
    let mut wide = table(TABLE, ADAGRAD, LOOSE);
    (wide.spec.dim, wide.spec.init, wide.loading) =
        (64, Init::Normal { mean: 0.0, std: 1.0, seed: 0 }, loading);
    logged.change_catalog(|catalog| catalog.tables.push(wide));
    logged
}

/// Trains under a falling rate, and returns what a compact read for each next step is told.
fn train(logged: &mut Logged, steps: std::ops::Range<u64>) -> Vec<embank_wire::FoundRows> {
    let writer = logged.open();
    let answer = |step| {
        let (mut rng, mut rows) =
            (SmallRng::seed_from_u64(step), crate::builder(TABLE, crate::shape(64), Default::default()));
        for id in (0..60).filter(|id| step % (1 + id / 8) == 0).map(RowId) {
            rows.add(PushedRow { id, updates: 1, occurrences: 3 }, &[(); 64].map(|()| rng.random()), 0);
        }
        logged.round(writer, (step, 4), Some(1.0 / (step + 1) as f32), rows.finish());
        let mut read = logged.read(
            ReadKind::Ahead { step: Step(step + 2), forecast: None },
            Format::Compact,
            (0..60).map(crate::wanted),
        );
        read.id = RequestId(logged.shard.applied().0);
        logged.answer(&read).unwrap().found
    };
    steps.map(answer).collect()
}

#[test]
fn a_restored_table_gives_its_job_the_same_bytes_as_the_one_that_was_saved() {
    let mut saved = wide(1, false);
    train(&mut saved, 0..50);
    let snapshot = saved.shard.snapshot(&[(TABLE, LogIndex(0))]).unwrap();
    let blocks: Vec<(_, RowBlock)> =
        std::iter::from_fn(|| saved.shard.next_rows(&snapshot).unwrap()).collect();
    let (stats, history) =
        (saved.shard.table_stats(TABLE).unwrap(), saved.shard.round_history(TABLE).unwrap().clone());
    let restored = |history| {
        let mut restored = wide(2, true);
        let resume = LogEntry::Resume(vec![ResumedTable {
            table: TABLE,
            updates: stats.updates,
            steps: stats.steps,
            history,
            ..Default::default()
        }]);
        assert_eq!(restored.shard.check(&resume), Ok(()));
        let loads = blocks.iter().cloned().map(|(table, rows)| LogEntry::Load { table, rows });
        loads.chain([resume.clone(), resume]).for_each(|entry| restored.apply(entry));
        restored.change_catalog(|catalog| catalog.tables[0].loading = false);
        assert_eq!(restored.shard.table_stats(TABLE), Some(stats));
        train(&mut restored, 50..80)
    };
    let went_on = train(&mut saved, 50..80);
    assert!(restored(history) == went_on);
    assert!(restored(RoundHistory::default()) != went_on, "the rows alone are not enough");
}

#[test]
fn a_damaged_history_is_refused_and_none_is_set_on_a_table_in_use() {
    let resume = |rates: &[(u64, f32)]| {
        let history =
            RoundHistory { rates: rates.iter().map(|it| (Step(it.0), it.1)).collect(), ..Default::default() };
        LogEntry::Resume(vec![ResumedTable { table: TABLE, updates: 5, history, ..Default::default() }])
    };
    let (loading, mut in_use) = (wide(0, true), wide(0, false));
    assert!(
        [&[(1, f32::NAN)][..], &[(2, 1.0), (1, 1.0)]]
            .iter()
            .all(|it| loading.shard.check(&resume(it)).is_err())
    );
    assert!(in_use.shard.check(&resume(&[])).is_err());
    in_use.apply(resume(&[]));
    assert_eq!(in_use.shard.table_stats(TABLE).unwrap().updates, 0);
}

#[test]
fn a_round_whose_own_rate_would_poison_rows_is_refused() {
    let logged = Logged::new(config(), ADAGRAD, Staleness::default());
    let round = |rate| {
        LogEntry::Round(Round {
            rates: [(TABLE, rate)].into_iter().collect(),
            ..crate::round(None, 1, Vec::new())
        })
    };
    let is_taken = |rate| logged.shard.check(&round(rate)).is_ok();
    assert_eq!([0.1, -1.0, f32::MAX, f32::NAN].map(is_taken), [true, false, false, false]);
}
