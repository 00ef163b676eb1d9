//! The rounds that end windows: who is elected, what a move does, and how cold rows are stepped and leased.

use embank_rows::{Storage, Version};
use embank_shard::Loader;
use embank_wire::{HotRow, HotRows, Lag, Nominees, Stride, TableAge, WindowPart};
use rand::Rng;
use rand::rngs::SmallRng;

use super::*;

const JOB: JobId = JobId(1);
const STRIDE: Stride = Stride::ALL[1];
const RATE: f32 = 0.1;

/// A job of two hosts that is in windows of 4 steps.
struct Job {
    logged: Logged,
    writers: [WriterId; 2],
    turn: u64,
}

fn nominating(rows: &[(TableId, u64, u32)]) -> WindowPart {
    let list = rows.iter().map(|&(table, id, _)| (table, RowId(id))).collect();
    WindowPart { nominees: Nominees::new(list, rows.iter().map(|it| it.2), false), ..quiet() }
}

fn moving(id: u64, from: u64, floats: &[f32]) -> WindowPart {
    let mut moves = HotRows::default();
    moves.push(HotRow { table: TABLE, id: RowId(id), version: Version(from), is_hot: true }, floats);
    WindowPart { moves, ..quiet() }
}

fn quiet() -> WindowPart {
    WindowPart { trained_steps: 4, has_all_sums: true, ..WindowPart::default() }
}

fn as_window(mut push: Push, window: WindowPart) -> Push {
    let tag = push.tag.as_mut().unwrap();
    (tag.part, tag.window) = (Part::Window { stride: STRIDE }, Some(Box::new(window)));
    push
}

fn kind(turn: u64, is_ahead: bool) -> ReadKind {
    ReadKind::Window { turn: Step(turn), stride: STRIDE, is_ahead, hot_of: Some(JOB) }
}

/// Each hot or cooled row that a shard tells, with its floats.
fn told(shard: &Shard) -> Option<Vec<(HotRow, Vec<f32>)>> {
    let read = Read { kind: kind(0, true), ..Read::default() };
    let answer = shard.read(&read, &Listener::default(), None).unwrap();
    assert!(answer.row_bytes() <= shard.max_reply_bytes(&read));
    Some(answer.window?.hot.iter().map(|(row, floats)| (row, floats.to_vec())).collect())
}

impl Job {
    fn new() -> Self {
        Self::of(Logged::new(config(), ADAGRAD, Staleness::default()))
    }

    /// It has had its first opening round.
    fn of(mut logged: Logged) -> Self {
        let mut job = Self { writers: [logged.open(), logged.open()], logged, turn: 0 };
        job.end_window(0, &[], [quiet(), quiet()].map(|it| WindowPart { trained_steps: 0, ..it }));
        job
    }

    /// Each host pushes these `rows`, each with so many `occurrences`.
    fn end_window(&mut self, occurrences: u32, rows: &[(u64, f32)], windows: [WindowPart; 2]) {
        self.turn += 4;
        let part = |(&writer, window): (_, WindowPart)| {
            let rate = (window.trained_steps > 0).then_some(RATE);
            as_window(self.logged.part(writer, rate, vec![block(TABLE, occurrences, rows)]), window)
        };
        let parts = self.writers.iter().zip(windows).map(part).collect();
        self.logged.apply(LogEntry::Round(self.logged.shard.round_of(Some(Step(self.turn)), 2, parts)));
        self.logged.shard.check_invariants();
    }

    /// Both hosts nominate these rows of [`TABLE`], with these counts.
    fn nominate(&mut self, rows: &[(u64, u32)]) {
        let rows = Vec::from_iter(rows.iter().map(|&(id, count)| (TABLE, id, count)));
        self.end_window(1, &[], [nominating(&rows), nominating(&rows)]);
    }

    fn train(&mut self, occurrences: u32, id: u64) {
        self.end_window(occurrences, &[(id, 1.0)], [quiet(), quiet()]);
    }

    fn hot(&self) -> Vec<(u64, bool)> {
        told(&self.logged.shard).unwrap().iter().map(|(row, _)| (row.id.0, row.is_hot)).collect()
    }

    /// A row's version, values and state.
    fn row(&self, id: u64) -> (u64, Vec<f32>) {
        let (version, floats) = self.logged.shard.inspect_row(TABLE, RowId(id)).unwrap();
        (version.0, floats)
    }
}

#[test]
fn a_row_is_hot_by_all_hosts_counts_together_and_by_its_past() {
    // Rows 1 to 99 are new, and rows 101 to 199 have a past. Each occurs as often as its last two digits say.
    let elect = |share: fn(u32) -> u32| {
        let mut job = Job::new();
        job.end_window(500, &Vec::from_iter((101..200).map(|id| (id, 1.0))), [quiet(), quiet()]);
        let counts = (1..200).map(|id| (id, id as u32 % 100));
        let a = Vec::from_iter(counts.clone().map(|(id, count)| (TABLE, id, share(count))));
        let b = Vec::from_iter(counts.rev().map(|(id, count)| (TABLE, id, count - share(count))));
        job.end_window(1, &[], [nominating(&a), nominating(&b)]);
        let rows = told(&job.logged.shard).unwrap();
        assert!(rows.iter().all(|(row, floats)| (row.version.0, floats.clone()) == job.row(row.id.0)));
        Vec::from_iter(rows.iter().map(|(row, _)| row.id.0))
    };
    let hot = elect(|count| count / 2);
    let (least_new, least_old) = (hot[0], hot.iter().find(|&&id| id > 100).unwrap() - 100);
    assert!(1 < least_new && least_new < least_old);
    assert_eq!(hot, Vec::from_iter((least_new..100).chain(100 + least_old..200)));
    assert_eq!(hot, elect(|count| count));
}

/// The lag that a shard expects in the window that it has last elected, over what it allows.
fn lag(job: &Job) -> f64 {
    let read = Read { kind: kind(0, true), ..Read::default() };
    let Lag { expected, allowed } =
        job.logged.shard.read(&read, &Listener::default(), None).unwrap().window.unwrap().lag;
    expected as f64 / allowed as f64
}

#[test]
fn only_cold_rows_that_are_young_and_stay_in_use_have_much_lag() {
    // Each row has had so many occurrences on each host in the last two windows, and will have one more on one host.
    let lag_after = |rows: u64, earlier: u32, latest: u32, slack| {
        let mut job = Job::of(Logged::new(config(), ADAGRAD, Staleness { slack, ..Staleness::default() }));
        let pushed = Vec::from_iter((0..rows).map(|id| (id, 1.0)));
        for occurrences in [earlier, latest] {
            job.end_window(occurrences, if occurrences > 0 { &pushed } else { &[] }, [quiet(), quiet()]);
        }
        job.end_window(1, &[], [nominating(&Vec::from_iter((0..rows).map(|id| (TABLE, id, 1)))), quiet()]);
        lag(&job)
    };
    let visit = lag_after(100, 0, 1, None);
    assert!(visit > 100.0);
    assert_eq!([lag_after(100, 0, 0, None), lag_after(100, 1, 0, None)], [0.0; 2]);
    assert!(lag_after(100, 256, 1, None) < 0.1);
    assert!((visit / lag_after(100, 0, 1, Some(0.45)) - 10.0).abs() < 0.1);
    assert!((lag_after(9000, 0, 1, None) / visit - 1.0).abs() < 0.1, "a sample stands for all rows");
}

#[test]
fn bursting_rows_have_lag_once_they_cannot_all_be_hot_and_their_order_changes_nothing() {
    let lag_of = |ids: &mut dyn Iterator<Item = u64>| {
        let mut job = Job::new();
        job.nominate(&Vec::from_iter(ids.map(|id| (id, 2 + id as u32 % 7))));
        lag(&job)
    };
    assert_eq!(lag_of(&mut (0..4096)), 0.0);
    assert!(lag_of(&mut (0..8192)) > 2.0);
    assert_eq!(lag_of(&mut (0..8192)), lag_of(&mut (0..8192).rev()));
}

#[test]
fn more_slack_makes_fewer_rows_hot() {
    let hot = |slack| {
        let mut job = Job::of(Logged::new(config(), ADAGRAD, Staleness { slack, ..Staleness::default() }));
        job.nominate(&[(1, 1), (2, 10), (3, 100)]);
        job.hot().len()
    };
    assert_eq!([None, Some(0.2), Some(0.75)].map(hot), [3, 2, 1]);
}

#[test]
fn a_row_that_has_cooled_is_told_once_more_and_only_the_jobs_own_rounds_end_the_lists() {
    let mut job = Job::new();
    job.nominate(&[(1, 9), (2, 9)]);
    job.nominate(&[(3, 9), (2, 9)]);
    let outsider = job.logged.open();
    job.logged.apply(push(TABLE, outsider, 1, &[(1, 1.0)]));
    let mut other = job.logged.part(outsider, Some(RATE), Vec::new());
    other.tag.as_mut().unwrap().job = JobId(2);
    job.logged.apply(LogEntry::Round(round(Some(Step(0)), 1, vec![other])));
    assert_eq!(job.hot(), [(2, true), (3, true), (1, false)]);
    job.nominate(&[(3, 9)]);
    assert_eq!(job.hot(), [(3, true), (2, false)]);

    job.logged.round(job.writers[0], (job.turn + 1, 2), None, PushedRows::default());
    assert_eq!(told(&job.logged.shard), None);
    job.nominate(&[(4, 9)]);
    assert_eq!(job.hot(), [(4, true)]);
}

#[test]
fn a_shard_keeps_its_share_of_the_hottest_rows_whatever_the_ids_of_their_tables() {
    let elect = |names: [&str; 2], hash_seed| {
        let mut job =
            Job::of(Logged::new(ShardConfig::new(ShardId(0), 512, hash_seed), ADAGRAD, Default::default()));
        job.logged.change_catalog(|catalog| {
            let named =
                |(id, name): (u32, &str)| TableInfo::new(TableId(id), name.into(), catalog.tables[0].spec);
            let tables = Vec::from_iter((2..).zip(names).map(named));
            catalog.tables.extend(tables);
        });
        let rows = |table| (0..20).map(move |id| (TableId(table), id, if id == 19 { 99 } else { 9 }));
        job.end_window(1, &[], [2, 3].map(|table| nominating(&Vec::from_iter(rows(table)))));
        let rows = told(&job.logged.shard).unwrap();
        Vec::from_iter(rows.iter().map(|(row, _)| (names[row.table.0 as usize - 2].to_string(), row.id.0)))
    };
    let elected = elect(["users", "items"], 0);
    assert_eq!((elected.len(), elected.iter().filter(|it| it.1 == 19).count()), (4096 / 512, 2));
    assert_eq!(elected, elect(["items", "users"], 1));
}

#[test]
fn the_hot_rows_are_bounded_in_floats_but_each_shard_may_have_one() {
    let widest = embank_rows::MAX_DIM;
    let cases = [(1, 1, 4096), (1, 64, 1024), (120, 64, 9), (1, widest, 65_536 / widest), (2048, widest, 1)];
    for (shards, dim, expected) in cases {
        let mut job =
            Job::of(Logged::new(ShardConfig::new(ShardId(0), shards, 0), ADAGRAD, Default::default()));
        let spec = TableSpec::new(dim, Optimizer::adagrad(0.001), Init::Zeros);
        job.logged.change_catalog(|it| it.tables.push(TableInfo::new(TableId(2), "wide".into(), spec)));
        let rows = Vec::from_iter((0..5000).map(|id| (TableId(2), id, 9)));
        job.end_window(1, &[], [nominating(&rows), quiet()]);
        assert_eq!(job.hot().len(), expected);
        assert!((expected + 1) * HotRows::row_bytes(2 * dim) <= HotRows::MAX_LIST_BYTES);
    }
}

#[test]
fn no_row_is_elected_that_awaits_admission_or_whose_moves_would_not_add_up_or_whose_table_is_gone() {
    let mut job = Job::new();
    job.train(1, 1);
    job.logged.change_catalog(|catalog| {
        catalog.tables[0].retention.min_count = Some(100);
        catalog.tables.push(table(TableId(2), Optimizer::adam(RATE), Staleness::default()));
    });
    let rows = [(TABLE, 1, 50), (TABLE, 2, 50), (TableId(2), 3, 50), (TableId(9), 4, 50)];
    job.end_window(1, &[], [nominating(&rows), quiet()]);
    assert_eq!(job.hot(), [(1, true)]);
    job.logged.change_catalog(|catalog| drop(catalog.tables.remove(0)));
    let keeps_its_place = HotRow { table: TABLE, id: RowId(1), version: Version(0), is_hot: true };
    assert_eq!(told(&job.logged.shard), Some(vec![(keeps_its_place, Vec::new())]));
    job.end_window(1, &[], [nominating(&rows), quiet()]);
    assert_eq!(job.hot(), [(1, false)]);
}

#[test]
fn a_move_is_added_in_place_of_the_sums_which_still_count() {
    let [mut moved, mut summed] = [Job::new(), Job::new()];
    for (job, window) in [(&mut moved, moving(7, 0, &[0.5, -2.0, 3.0])), (&mut summed, quiet())] {
        job.train(1, 7);
        job.end_window(40_000, &[(7, 1.0), (8, 1.0)], [quiet(), window]);
    }
    let mut once = Job::new();
    once.train(1, 7);
    let before = once.row(7).1;
    assert_eq!(moved.row(7), (2, vec![before[0] + 0.5, before[1] - 2.0, before[2] + 3.0]));
    assert_eq!(moved.row(8), summed.row(8));
    assert_eq!(moved.logged.counts(TABLE), summed.logged.counts(TABLE));
    let lease = |job: &Job| job.logged.ask(kind(100, true), 7, None, None).lease();
    assert_eq!((moved.logged.clock(), lease(&moved)), (summed.logged.clock(), lease(&summed)));
    moved.nominate(&[(7, 5)]);
    assert_eq!(moved.hot(), [], "its past has the occurrences");
}

#[test]
fn an_answer_says_whether_the_job_has_flushed_since_its_round() {
    let is_after_flush = |job: &Job| {
        let read = Read { kind: kind(0, true), ..Read::default() };
        job.logged.shard.read(&read, &Listener::default(), None).unwrap().window.unwrap().is_after_flush
    };
    let mut job = Job::new();
    let (own, outsider) = (job.writers[1], job.logged.open());
    let cases = [(outsider, 9, block(TABLE, 1, &[(7, 1.0)]), false), (own, 0, PushedRows::default(), false)];
    for (writer, author, rows, is_flush) in
        cases.into_iter().chain([(own, 0, block(TABLE, 1, &[(7, 1.0)]), true)])
    {
        let (sequence, author) = (Sequence(job.logged.applied(writer) + 1), embank_wire::Author(author));
        job.logged.apply(LogEntry::Push(Push { writer, sequence, author, rows, ..Push::default() }));
        assert_eq!(is_after_flush(&job), is_flush);
    }
    job.train(1, 7);
    assert!(!is_after_flush(&job));
}

#[test]
fn the_sums_count_if_a_host_lacks_some_or_has_pushed_outside_rounds_or_the_row_was_removed() {
    let lacking = || WindowPart { has_all_sums: false, ..quiet() };
    let plain = |job: &mut Job| {
        let (writer, sequence) = (job.writers[1], job.logged.applied(job.writers[1]) + 1);
        job.logged.apply(push(TABLE, writer, sequence, &[(7, 1.0)]));
    };
    let remove = |job: &mut Job| job.logged.apply(removal(TABLE, vec![RowId(7)]));
    let remove_and_train = |job: &mut Job| (remove(job), job.train(1, 7)).0;
    type Event<'a> = &'a dyn Fn(&mut Job);
    let cases: [(WindowPart, Event<'_>); 4] =
        [(lacking(), &|_| {}), (quiet(), &plain), (quiet(), &remove), (quiet(), &remove_and_train)];
    for (other, meanwhile) in cases {
        let [with, without] = [moving(7, 1, &[5.0; 3]), quiet()].map(|window| {
            let mut job = Job::new();
            job.train(1, 7);
            meanwhile(&mut job);
            job.end_window(1, &[(7, 1.0)], [window, other.clone()]);
            job.row(7)
        });
        assert_eq!(with, without);
    }
}

#[test]
fn the_removal_of_other_rows_costs_no_move() {
    for is_new in [false, true] {
        let mut job = Job::new();
        job.train(1, if is_new { 9 } else { 7 });
        let (version, before) = job.row(7);
        job.logged.apply(removal(TABLE, vec![RowId(9)]));
        job.end_window(1, &[(7, 1.0)], [moving(7, version, &[5.0; 3]), quiet()]);
        assert_eq!(job.row(7).1, Vec::from_iter(before.iter().map(|it| it + 5.0)));
    }
}

#[test]
fn a_row_that_is_stored_in_16_bits_is_rounded_after_its_move() {
    let mut logged = Logged { shard: Shard::new(config()), log: Vec::new() };
    let mut info = table(TABLE, ADAGRAD, Staleness::default());
    info.spec.storage = Storage::Int16;
    let (spec, mut expected) = (info.spec, [0.123_456_7, -3.0, 2.0]);
    logged.change_catalog(|catalog| catalog.tables.push(info));
    let mut job = Job::of(logged);
    job.end_window(1, &[(7, 1.0)], [moving(7, 0, &expected), quiet()]);
    spec.round(&mut expected, embank_rows::Rounding::Random(RowId(7), Version(1)));
    assert!(expected[0] != 0.123_456_7 && job.row(7).1 == expected);
}

#[test]
fn harmful_or_misplaced_parts_are_refused() {
    let mut job = Job::new();
    let part = |job: &Job, window| as_window(job.logged.part(job.writers[0], Some(RATE), Vec::new()), window);
    let is_refused = |job: &Job, push| matches!(job.logged.shard.check_push(&push), Err(Refusal::Invalid(_)));
    assert!(!is_refused(&job, part(&job, moving(7, 0, &[-1.0, 1e20, 0.0]))));
    let uncounted = Nominees::new([(TABLE, RowId(1))].into_iter().collect(), std::iter::empty(), false);
    for window in [
        moving(7, 0, &[f32::NAN, 0.0, 0.0]),
        moving(7, 0, &[0.0, -1e30, 0.0]),
        moving(7, 0, &[0.0, 0.0, -1.0]),
        moving(7, 0, &[0.0, 0.0]),
        WindowPart { trained_steps: 5, ..quiet() },
        WindowPart { nominees: uncounted, ..quiet() },
    ] {
        assert!(is_refused(&job, part(&job, window)));
    }
    let changes: [fn(&mut RoundTag); 4] = [
        |tag| tag.window = None,
        |tag| tag.is_continued = true,
        |tag| tag.is_skipped = true,
        |tag| tag.part = Part::Last,
    ];
    for change in changes {
        let mut push = part(&job, quiet());
        change(push.tag.as_mut().unwrap());
        assert!(is_refused(&job, push));
    }
    job.logged = Logged::new(config(), Optimizer::adam(RATE), Staleness::default());
    job.writers[0] = job.logged.open();
    assert!(is_refused(&job, part(&job, moving(7, 0, &[0.0; 8]))));
}

#[test]
fn a_cold_rows_step_is_shortened_by_the_occurrences_that_its_gradients_have_not_seen() {
    let (mut job, mut expected, mut past) = (Job::new(), [0.0; 3], 0.0);
    // A window without the row leaves the next nothing to lack. But a burst after it counts in full.
    for (occurrences, previous) in [(3, 0.0), (2, 6.0), (0, 0.0), (0, 0.0), (5, 0.0), (1, 10.0)] {
        if occurrences == 0 {
            job.nominate(&[]);
            continue;
        }
        job.train(occurrences, 7);
        let n = 2.0 * occurrences as f32;
        past += n;
        let rate = RATE / (1.0 + (previous + (n - 1.0) / 2.0) * RATE * (2.0 / past).sqrt());
        ADAGRAD.step(&mut expected, &[2.0, 2.0], rate);
        assert!(job.row(7).1.iter().zip(expected).all(|(found, expected)| (found - expected).abs() < 1e-6));
    }
}

/// The windows from one due turn of row 7 to the next, which each of its leases must lead to.
fn period(job: &Job) -> usize {
    let leases =
        |is_ahead| (0..40).map(move |it| job.logged.ask(kind(4 * it + 3, is_ahead), 7, None, None).lease());
    let period = leases(false).map(|it| usize::from(it.due_in)).max().unwrap() + 1;
    let first_due = leases(false).next().unwrap().due_in as usize;
    for (window, (late, ahead)) in leases(false).zip(leases(true)).enumerate() {
        let due_in = (first_due + 40 * period - window) % period;
        assert_eq!([late, ahead].map(|it| (usize::from(it.due_in), it.is_urgent)), [(due_in, false); 2]);
        // A copy that is read ahead lacks the round of the window before its own.
        assert_eq!((late.is_lasting, ahead.is_lasting), (true, due_in != period - 1));
    }
    period
}

#[test]
fn leases_count_windows_and_double_up_to_what_the_bounds_allow() {
    for (read_bound, write_bound, longest) in [(128, 64, 15), (16, 64, 4), (128, 12, 2), (128, 8, 1)] {
        let staleness = Staleness { slack: Some(50.0), read_bound, write_bound, ..Staleness::default() };
        let mut job = Job::of(Logged::new(config(), ADAGRAD, staleness));
        assert_eq!(period(&job), 1);
        (0..200).for_each(|_| job.train(1, 8));
        job.train(100, 7);
        for expected in [1, 2, 4, 8, 16, 32] {
            assert_eq!(period(&job), longest.min(expected));
            job.train(1, 7);
        }
    }
}

#[test]
fn a_busy_row_is_due_in_every_step_again_once_its_job_has_left_windows() {
    let mut job = Job::new();
    (0..10).for_each(|_| job.train(1000, 7));
    let due_in = |step| job.logged.ask(ReadKind::Current { step: Step(step) }, 7, None, None).lease().due_in;
    assert_eq!([100, 101, 102, 103].map(due_in), [0; 4]);
}

#[test]
fn a_tables_age_counts_trained_steps_on_both_paths_since_its_last_reset() {
    let mut job = Job::new();
    let age = |job: &Job| {
        let listener =
            Listener { tables: OpenTables::of(&job.logged.shard.catalog().tables), ..Default::default() };
        let read = Read { kind: ReadKind::Ages, ..Read::default() };
        let [(TABLE, TableAge { steps, rate_sum })] =
            job.logged.shard.read(&read, &listener, None).unwrap().ages[..]
        else {
            panic!("there is one table")
        };
        (steps, rate_sum as f32)
    };
    assert_eq!(age(&job), (0, 0.0));
    job.end_window(1, &[], [1, 3].map(|trained_steps| WindowPart { trained_steps, ..quiet() }));
    assert_eq!(age(&job), (3, 3.0 * RATE));
    job.logged.apply(fence(1, FenceStage::ResetState));
    job.logged.round(job.writers[0], (50, 2), Some(0.5), PushedRows::default());
    assert_eq!(age(&job), (1, 0.5));
    // Replicas replay different parts of an earlier release's log.
    let earlier = round(Some(Step(51)), 2, vec![job.logged.part(job.writers[0], Some(0.5), Vec::new())]);
    job.logged.apply(LogEntry::Round(Round { rules: 3, ..earlier }));
    assert_eq!(age(&job), (2, 0.5));
}

#[test]
fn a_copy_of_the_shard_tells_the_same_hot_rows() {
    let mut job = Job::new();
    job.train(2, 1);
    job.nominate(&[(1, 9), (2, 9)]);
    job.nominate(&[(2, 9)]);
    let (shard, mut scan) = (&job.logged.shard, job.logged.shard.scan());
    let mut blocks = std::iter::from_fn(|| shard.next_block(&mut scan, 300));
    let mut loader = Loader::new(config(), Default::default(), blocks.next().unwrap()).unwrap();
    blocks.for_each(|block| _ = loader.add_copied(&block).unwrap());
    let (copy, _) = loader.finish(shard.applied()).unwrap();
    assert_eq!((told(&copy), job.hot().len()), (told(shard), 2));
    assert!(copy.is_holding(job.writers[0]));
}

#[test]
fn a_fuzzy_scan_and_the_log_since_give_the_same_bits_in_windows() {
    crate::scans::copy_under(|logged: &mut Logged, rng: &mut SmallRng, ids| {
        let Some(writer) = logged.shard.writers().next().filter(|_| rng.random_bool(0.6)) else {
            return crate::scans::churn(logged, rng, ids);
        };
        let rows = Vec::from_iter((0..6).map(|_| (rng.random_range(0..ids), rng.random())));
        let version = logged.shard.inspect_row(TABLE, RowId(rows[0].0)).unwrap().0;
        let nominees = nominating(&Vec::from_iter(rows.iter().map(|it| (TABLE, it.0, 9)))).nominees;
        let from = if rng.random() { version.0 } else { 1 };
        let window = WindowPart { nominees, ..moving(rows[0].0, from, &rng.random::<[f32; 3]>()) };
        let part = as_window(logged.part(writer, Some(RATE), vec![block(TABLE, 3, &rows)]), window);
        let turn = Step(logged.shard.applied().0 * 4);
        logged.apply(LogEntry::Round(logged.shard.round_of(Some(turn), 1, vec![part])));
    });
}

#[test]
fn the_lists_of_dead_jobs_are_bounded_and_the_oldest_go_first() {
    let mut job = Job::new();
    let (many, writer) = (Vec::from_iter((0..4096).map(|id| (TABLE, id, 9))), job.logged.open());
    let mut others = 2..;
    let mut crowd = |job: &mut Job, count| {
        for other in others.by_ref().take(count) {
            let mut part = as_window(job.logged.part(writer, None, Vec::new()), nominating(&many));
            part.tag.as_mut().unwrap().job = JobId(other);
            job.logged.apply(LogEntry::Round(job.logged.shard.round_of(Some(Step(4)), 1, vec![part])));
        }
    };
    for _ in 0..2 {
        job.nominate(&[(1, 9)]);
        crowd(&mut job, 80);
        assert_eq!(job.hot(), [(1, true)]);
    }
    crowd(&mut job, 80);
    assert_eq!(told(&job.logged.shard), None);
}

#[test]
fn a_round_and_a_header_in_windows_keep_their_bytes() {
    let mut job = Job::new();
    job.nominate(&[(5, 9)]);
    job.end_window(1, &[], [moving(7, 3, &[1.0, 2.0, 4.0]), nominating(&[(TABLE, 6, 9)])]);
    let Some(LogEntry::Round(mut round)) = job.logged.log.pop() else { panic!("it is a round") };
    (round.pushes, round.window.as_mut().unwrap().is_too_large) = (Vec::new(), true);
    round.rules = 4;
    let header = job.logged.shard.next_block(&mut job.logged.shard.scan(), 0).unwrap();
    let hex = |bytes: &[u8]| String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}")));
    let written = [hex(&LogEntry::Round(round).encode()), hex(&header)];
    assert_eq!(written[..], Vec::from_iter(include_str!("windows.hex").lines()));
}
