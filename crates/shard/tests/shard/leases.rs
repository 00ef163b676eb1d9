//! The calendar, as readers see it.

use std::ops::Range;

use embank_rows::{Format, Init, RowId};
use embank_shard::LogEntry;
use embank_wire::{PushedRow, ReadKind, RowLease, Staleness, Step, WantedRow, WriterId};

use crate::{ADAGRAD, Answer, Logged, SGD, TABLE, block, config, push, table};

const HOSTS: u32 = 8;
const RATE: Option<f32> = Some(0.2);
/// The figures below are worked out for this, whatever the default is.
const SLACK: Staleness =
    Staleness { slack: Some(0.05), read_bound: 128, write_bound: 64, adaptive: true, stride: None };

fn lease(logged: &Logged, id: u64, step: u64) -> RowLease {
    logged.ask(ReadKind::Current { step: Step(step) }, id, None, None).lease()
}

fn period(logged: &Logged, id: u64) -> u64 {
    (0..200).map(|step| u64::from(lease(logged, id, step).due_in) + 1).max().unwrap()
}

/// The rounds of `steps` in which row 7 is not due.
fn pass(logged: &mut Logged, writer: WriterId, steps: Range<u64>, rate: Option<f32>) {
    steps.for_each(|step| logged.round(writer, (step, HOSTS), rate, block(TABLE, 1, &[])));
}

/// Trains row 7 at so many occurrences a step, as hosts would: it is pushed when it is due. Returns the next step.
fn train(logged: &mut Logged, writer: WriterId, mut step: u64, pushes: usize, pace: u32) -> u64 {
    for _ in 0..pushes {
        let due_in = lease(logged, 7, step).due_in;
        pass(logged, writer, step..step + u64::from(due_in), RATE);
        step += u64::from(due_in);
        logged.round(writer, (step, HOSTS), RATE, block(TABLE, pace * (u32::from(due_in) + 1), &[(7, 1.0)]));
        step += 1;
    }
    step
}

fn mature(staleness: Staleness, pace: u32) -> (Logged, WriterId, u64) {
    let mut logged = Logged::new(config(), ADAGRAD, staleness);
    let writer = logged.open();
    let step = train(&mut logged, writer, 0, 3000, pace);
    (logged, writer, step)
}

#[test]
fn a_rows_lease_follows_the_formula_through_its_life() {
    // A rate below the floor, one above it, and one that falls.
    for (pace, rates) in [(1, [0.01, 0.01]), (20, [0.3, 0.3]), (5, [0.3, 0.001])] {
        let mut logged = Logged::new(config(), ADAGRAD, SLACK);
        let (writer, mut step, mut past, mut expected) = (logged.open(), 0, 0.0, 1.0f64);
        for push in 0..2000 {
            let steps = u32::from(lease(&logged, 7, step).due_in) + 1;
            let rate = Some(rates[usize::from(push > 10)]);
            pass(&mut logged, writer, step..step + u64::from(steps) - 1, rate);
            step += u64::from(steps);
            logged.round(writer, (step - 1, HOSTS), rate, block(TABLE, pace * steps, &[(7, 1.0)]));

            let (hosts, pace) = (f64::from(HOSTS), f64::from(pace));
            past += pace * f64::from(steps);
            let batch =
                past.min(0.05 * (hosts * past).sqrt() / (f64::from(rates[0]) * 2f64.sqrt()).max(0.16));
            expected = ((batch - hosts) / pace).max(1.0).log2().floor().exp2().min(2.0 * expected).min(64.0);
            let due = (step..).find(|&step| lease(&logged, 7, step).due_in == 0).unwrap();
            let fresh = lease(&logged, 7, due + 1);
            assert_eq!(f64::from(fresh.due_in + 1), expected.min(62.0), "at {past} occurrences");
            assert_eq!(fresh.is_urgent, pace >= 0.7 * batch / hosts.sqrt(), "at {past} occurrences");
            assert!(fresh.due_in == 0 || (f64::from(fresh.max_occurrences) - batch).abs() <= 1.0);
        }
        assert!(expected > 1.0, "it has earned a lease");
    }
}

#[test]
fn a_period_at_most_doubles_and_a_burst_ends_it_at_once() {
    let (mut logged, writer, step) = mature(SLACK, 1);
    assert_eq!((period(&logged, 7), lease(&logged, 7, step).is_urgent), (62, false));
    logged.round(writer, (step, HOSTS), RATE, block(TABLE, 1000, &[(7, 1.0)]));
    assert_eq!((period(&logged, 7), lease(&logged, 7, step).is_urgent), (1, true));
    let mut step = step + 1;
    for expected in [2, 4, 8, 16, 32, 62, 62] {
        step = train(&mut logged, writer, step, 1, 1);
        assert_eq!(period(&logged, 7), expected);
    }
}

#[test]
fn a_row_that_falls_quiet_earns_its_lease_by_its_average_pace() {
    let mut logged = Logged::new(config(), ADAGRAD, SLACK);
    let writer = logged.open();
    let busy = train(&mut logged, writer, 0, 1000, 100);
    assert_eq!((busy, period(&logged, 7)), (1000, 1));
    // Its batch stays near 160, which at one occurrence a step would soon earn it the longest lease.
    let mut step = busy;
    for (until, expected) in [(2000, 2), (4000, 4), (8000, 8), (64_000, 62)] {
        while step < until {
            step = train(&mut logged, writer, step, 1, 1);
        }
        assert_eq!(period(&logged, 7), expected, "after {until} steps");
    }
}

#[test]
fn an_adagrad_step_on_held_gradients_is_shortened_by_how_far_they_move_the_row_and_no_other_is() {
    for optimizer in [ADAGRAD, SGD] {
        let mut logged = Logged::new(config(), optimizer, Staleness { slack: Some(5.0), ..SLACK });
        let (writer, mut step, mut past) = (logged.open(), 0, 0.0);
        let mut expected = vec![0.0; 2 + optimizer.state_floats(2)];
        for _ in 0..30 {
            let steps = f32::from(lease(&logged, 7, step).due_in) + 1.0;
            step = train(&mut logged, writer, step, 1, 3);
            past += 3.0 * steps;
            let late_move = 3.0 * (steps - 1.0) * 0.2 * (2.0 / past).sqrt();
            let damping = if optimizer == SGD { 0.0 } else { 4.25 / (HOSTS as f32).sqrt() };
            optimizer.step(&mut expected, &[1.0; 2], 0.2 / (1.0 + damping * late_move));
            assert!((logged.row(7).1 - expected[0]).abs() < 1e-5, "{optimizer:?} after {steps} steps");
        }
        assert!(period(&logged, 7) > 4);
    }
}

#[test]
fn no_lease_is_longer_than_the_bounds_allow_even_one_earned_under_wider_ones() {
    let (mut logged, ..) = mature(SLACK, 1);
    for (read_bound, write_bound, expected) in [(5, 64, 5), (128, 12, 10), (128, 3, 1), (1000, 1000, 64)] {
        logged.change_catalog(|it| it.tables[0].staleness = Staleness { read_bound, write_bound, ..SLACK });
        assert_eq!(period(&logged, 7), expected);
    }
}

#[test]
fn exact_training_gets_no_lease_and_no_row_ahead_of_its_step() {
    let default = Staleness::default();
    let cases = [
        Staleness { slack: Some(0.0), ..default },
        Staleness { write_bound: 2, ..default },
        Staleness { read_bound: 0, ..default },
    ];
    for (optimizer, staleness) in cases.map(|it| (ADAGRAD, it)).into_iter().chain([(SGD, default)]) {
        let mut logged = Logged::new(config(), optimizer, staleness);
        let writer = logged.open();
        let step = Step(train(&mut logged, writer, 0, 3000, 1));
        assert_eq!(logged.ask(ReadKind::Ahead { step, forecast: None }, 7, None, None), Answer::Deferred);
        for kind in [ReadKind::Current { step }, ReadKind::Free { steps_ahead: 1 }] {
            assert_eq!([7, 8].map(|id| logged.ask(kind, id, None, None).lease()), [RowLease::default(); 2]);
        }
    }
}

#[test]
fn without_adapting_every_row_has_the_longest_lease_and_due_steps_are_spread_evenly() {
    let mut logged = Logged::new(config(), SGD, Staleness { adaptive: false, ..Staleness::default() });
    let writer = logged.open();
    train(&mut logged, writer, 0, 5, 1_000_000);
    assert_eq!([7, 8].map(|id| period(&logged, id)), [62; 2]);
    let mut due = [0; 62];
    for lease in (0..62_000).map(|id| lease(&logged, id, 5)) {
        assert!(
            !lease.is_urgent && lease.is_lasting && (lease.due_in == 0 || lease.max_occurrences == u32::MAX)
        );
        due[usize::from(lease.due_in)] += 1;
    }
    assert!(due.iter().all(|rows| (880..1120).contains(rows)), "in phase: {due:?}");
}

#[test]
#[should_panic(expected = "in phase")]
fn leases_that_all_end_at_once_are_caught() {
    embank_planted::with(
        embank_planted::Bug::LeasesInPhase,
        without_adapting_every_row_has_the_longest_lease_and_due_steps_are_spread_evenly,
    );
}

#[test]
fn a_read_ahead_defers_an_urgent_row_and_lends_any_other_for_one_step_if_it_is_due_meanwhile() {
    for (pace, is_urgent) in [(1, false), (1000, true)] {
        let staleness =
            Staleness { slack: Some(if is_urgent { 0.15 } else { 0.05 }), ..Staleness::default() };
        let (logged, _, first) = mature(staleness, pace);
        assert!(period(&logged, 7) > 1 && lease(&logged, 7, first).is_urgent == is_urgent);
        let version = logged.row(7).0;
        for step in first..first + 130 {
            let (ahead, current) =
                (ReadKind::Ahead { step: Step(step), forecast: None }, lease(&logged, 7, step));
            let expected = match (lease(&logged, 7, step - 1).due_in, is_urgent) {
                (0, true) => Answer::Deferred,
                (0, false) => Answer::Unchanged(RowLease { is_lasting: false, ..current }),
                _ => Answer::Unchanged(current),
            };
            assert!(current.is_lasting);
            assert_eq!(logged.ask(ahead, 7, Some(version), None), expected);
            assert_eq!(
                logged.ask(ahead, 8, None, None),
                Answer::Deferred,
                "a row that was never written is urgent"
            );
        }
    }
}

#[test]
fn a_free_running_lease_counts_the_tables_rounds_and_only_early_reads_of_urgent_rows_are_deferred() {
    let mut logged = Logged::new(config(), ADAGRAD, Staleness { slack: Some(1.0), ..Staleness::default() });
    let writer = logged.open();
    for round in 0..100 {
        let free = |id, steps_ahead| logged.ask(ReadKind::Free { steps_ahead }, id, None, None);
        assert_eq!(free(7, 0).lease(), lease(&logged, 7, round));
        let early =
            RowLease { is_lasting: lease(&logged, 7, round).due_in >= 2, ..lease(&logged, 7, round + 2) };
        if early.is_urgent && !early.is_lasting {
            assert_eq!(free(7, 2), Answer::Deferred);
        } else {
            assert_eq!(free(7, 2).lease(), early);
        }
        assert!(free(8, 0).lease().is_urgent);
        assert_eq!(free(8, 2), Answer::Deferred);
        let part = logged.part(writer, RATE, vec![block(TABLE, 1, &[(7, 1.0)])]);
        logged.apply(LogEntry::Round(crate::round(None, HOSTS, vec![part])));
    }
    assert!(period(&logged, 7) > 4);
}

#[test]
fn plain_pushes_make_a_row_older_but_earn_it_no_lease() {
    let mut logged = Logged::new(config(), ADAGRAD, Staleness::default());
    let writer = logged.open();
    (1..=2000).for_each(|sequence| logged.apply(push(TABLE, writer, sequence, &[(7, 1.0)])));
    assert_eq!(lease(&logged, 7, 0), lease(&logged, 8, 0));
    pass(&mut logged, writer, 0..2000, RATE);
    logged.round(writer, (2000, HOSTS), RATE, block(TABLE, 1, &[(7, 1.0), (8, 1.0)]));
    assert_eq!([7, 8].map(|id| period(&logged, id)), [2, 1]);
}

#[test]
fn a_job_that_counts_from_zero_again_judges_a_rows_pace_by_its_period() {
    let (mut logged, writer, _) = mature(SLACK, 1);
    logged.round(writer, (3, HOSTS), RATE, block(TABLE, 62, &[(7, 1.0)]));
    assert_eq!(period(&logged, 7), 62);
    // Taken as spread over hundreds of millions of steps, this burst would go unnoticed.
    logged.round(writer, (0, HOSTS), RATE, block(TABLE, 62_000, &[(7, 1.0)]));
    assert_eq!(period(&logged, 7), 1);
}

#[test]
fn steps_are_counted_right_where_their_stored_bits_wrap() {
    for first in [(1 << 28) - 2, (1 << 32) - 2] {
        let (mut logged, writer, _) = mature(SLACK, 1);
        logged.round(writer, (first, HOSTS), RATE, block(TABLE, 1, &[(7, 1.0)]));
        logged.round(writer, (first + 4, HOSTS), RATE, block(TABLE, 60, &[(7, 1.0)]));
        assert_eq!(period(&logged, 7), 8, "a batch of about 200, at 15 a step");
    }
}

#[test]
fn a_compact_row_is_sent_the_more_finely_the_more_samples_its_copy_will_serve() {
    let mut logged = Logged::new(config(), ADAGRAD, Staleness::default());
    logged.change_catalog(|catalog| catalog.tables.clear());
    let mut wide = table(TABLE, ADAGRAD, Staleness::default());
    (wide.spec.dim, wide.spec.init) = (64, Init::Zeros);
    logged.change_catalog(|catalog| catalog.tables.push(wide));
    let (writer, mut rows) = (logged.open(), crate::builder(TABLE, crate::shape(64), Default::default()));
    for (id, occurrences) in [(RowId(1), HOSTS), (RowId(2), 100 * HOSTS)] {
        rows.add(
            PushedRow { id, updates: 1, occurrences },
            &std::array::from_fn::<_, 64, _>(|i| (i as f32).sin()),
            0,
        );
    }
    logged.round(writer, (0, HOSTS), RATE, rows.finish());
    let bytes = |kind, id, is_kept, with_state| {
        let read =
            logged.read(kind, Format::Compact, [WantedRow { with_state, is_kept, ..crate::wanted(id) }]);
        logged.answer(&read).unwrap().row_bytes()
    };
    let (leased, once) = (ReadKind::Current { step: Step(1) }, bytes(ReadKind::Plain, 2, false, false));
    assert!(bytes(leased, 1, false, false).abs_diff(once) <= 2);
    assert!(bytes(leased, 2, false, false) > once + 20);
    assert!(bytes(ReadKind::Plain, 2, true, false) > once + 8);
    assert!(bytes(ReadKind::Plain, 2, false, true) > once);
}
