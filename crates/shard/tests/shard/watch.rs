//! The default slack is suspended where gradients ask again for steps that they had not seen.

use embank_rows::{Format, RowId, TableId, mix};
use embank_shard::{Loader, LogEntry, Round, Shard, ShardConfig};
use embank_wire::transfer::{ResumedTable, RoundHistory};
use embank_wire::{
    Contents, Echo, FenceStage, Part, Push, PushedRow, PushedRows, Rates, ReadKind, RowLease, SlackWatch,
    Staleness, Step, WriterId,
};

use crate::{ADAGRAD, Logged, TABLE, block, builder, config, fence, round, shape, table, wanted};

const ROWS: u64 = 60;
const HOSTS: u32 = 2;

/// A row's gradient in a step.
type Gradients = fn(u64, u64) -> f32;

fn noise(id: u64, step: u64) -> f32 {
    (mix(mix(id) ^ step) >> 40) as f32 / (1 << 23) as f32 - 1.0
}

/// Each row's mood lasts for 32 steps.
fn moods(id: u64, step: u64) -> f32 {
    noise(id, step) + 0.3 * noise(!id, step / 32)
}

/// A job that uses each row once in a step, and pushes it when it is due.
struct Job {
    logged: Logged,
    writer: WriterId,
    step: u64,
    /// Each row's sum and occurrences.
    held: Vec<([f32; 2], u32)>,
    /// The rows are dealt out to these. The first decides when they are due.
    tables: Vec<TableId>,
}

impl Job {
    fn new(staleness: Staleness) -> Self {
        let mut logged = Logged::new(config(), ADAGRAD, staleness);
        let (writer, held) = (logged.open(), vec![Default::default(); ROWS as usize]);
        Self { logged, writer, step: 0, held, tables: vec![TABLE] }
    }

    fn train(&mut self, steps: u64, gradients: Gradients) {
        for _ in 0..steps {
            let part = self.next_part(gradients);
            self.log(part);
        }
    }

    fn next_part(&mut self, gradients: Gradients) -> Push {
        let mut blocks = Vec::<PushedRows>::new();
        for (id, step) in (0..ROWS).map(|id| (id, self.step)) {
            let (is_due, (sum, occurrences)) = (self.lease(id).due_in == 0, &mut self.held[id as usize]);
            (sum[0], sum[1]) = (sum[0] + gradients(id, step), sum[1] + gradients(id + ROWS, step));
            *occurrences += 1;
            if is_due {
                let table = self.tables[id as usize % self.tables.len()];
                let mut rows = builder(table, shape(2), Contents::Updates);
                rows.add(PushedRow { id: RowId(id), updates: 1, occurrences: *occurrences }, sum, 0);
                blocks.push(rows.finish());
                self.held[id as usize] = Default::default();
            }
        }
        let mut part = self.logged.part(self.writer, None, blocks);
        part.tag.as_mut().unwrap().rates = Rates::all(0.1);
        part
    }

    fn log(&mut self, part: Push) {
        let round = self.logged.shard.round_of(Some(Step(self.step)), HOSTS, vec![part]);
        self.logged.apply(LogEntry::Round(round));
        self.step += 1;
    }

    fn lease(&self, id: u64) -> RowLease {
        self.logged.ask(ReadKind::Current { step: Step(self.step) }, id, None, None).lease()
    }

    fn has_slack(&self) -> bool {
        let read = self.logged.read(ReadKind::Current { step: Step(self.step) }, Format::F32, [wanted(0)]);
        let has_slack = (0..ROWS).any(|id| !self.lease(id).is_urgent);
        assert_eq!(self.logged.answer(&read).unwrap().is_slack_suspended, !has_slack);
        has_slack
    }

    fn watch(&self) -> SlackWatch {
        self.logged.shard.round_history(TABLE).unwrap().watch
    }

    fn measured_rounds(&self) -> usize {
        let is_measured = |it: &&LogEntry| matches!(it, LogEntry::Round(Round { echo: Some(_), .. }));
        self.logged.log.iter().filter(is_measured).count()
    }
}

#[test]
fn moods_suspend_the_slack_and_for_twice_as_long_if_they_are_still_there_afterwards() {
    let mut job = Job::new(Staleness::default());
    job.train(128, moods);
    assert!(job.has_slack() && job.measured_rounds() == 0);
    job.train(300, moods);
    assert!(!job.has_slack() && (0..ROWS).all(|id| job.lease(id).due_in == 0));
    assert_eq!(job.watch().suspension, 4096);

    job.train(job.watch().suspended_until - job.step - 1, moods);
    assert!(!job.has_slack());
    job.train(20, moods);
    assert!(job.has_slack() && (0..ROWS).any(|id| job.lease(id).due_in > 0));
    job.train(600, moods);
    assert!(!job.has_slack());
    assert_eq!(job.watch().suspension, 8192);
}

#[test]
fn the_slack_stays_once_the_moods_have_gone() {
    let mut job = Job::new(Staleness::default());
    job.train(428, moods);
    job.train(job.watch().suspended_until - job.step + 4500, noise);
    assert!(job.has_slack());
    assert_eq!(job.watch().suspension, 0);
}

#[test]
fn independent_or_steady_gradients_keep_their_slack() {
    let steady: Gradients = |id, step| 1.0 + 0.1 * noise(id, step);
    for gradients in [noise, steady] {
        let mut job = Job::new(Staleness::default());
        job.train(1000, gradients);
        assert!(job.has_slack() && job.measured_rounds() >= 32);
        assert_eq!(job.watch().suspended_until, 0);
    }
}

#[test]
fn a_slack_that_the_user_gives_is_neither_measured_nor_suspended() {
    let given = Staleness { slack: Some(Staleness::ADAGRAD_SLACK), ..Staleness::default() };
    let mut job = Job::new(given);
    job.train(428, moods);
    assert!(job.has_slack() && job.measured_rounds() == 0);

    let mut job = Job::new(Staleness::default());
    job.train(428, moods);
    job.logged.change_catalog(|catalog| catalog.tables[0].staleness = given);
    assert!(job.has_slack());
}

#[test]
fn a_reset_of_the_optimizers_state_ends_a_suspension() {
    let mut job = Job::new(Staleness::default());
    job.train(428, moods);
    job.logged.apply(fence(1, FenceStage::ResetState));
    job.train(100, noise);
    assert!(job.has_slack());
}

#[test]
fn tables_of_one_row_each_share_a_verdict() {
    let mut job = Job::new(Staleness::default());
    job.tables = Vec::from_iter((1..=ROWS as u32).map(TableId));
    let more = job.tables[1..].iter().map(|&id| table(id, ADAGRAD, Staleness::default()));
    job.logged.change_catalog(|catalog| catalog.tables.extend(more));
    job.train(428, moods);
    assert!(job.watch().suspension > 0);
    assert!(job.tables.iter().all(|&id| job.logged.shard.round_history(id).unwrap().watch == job.watch()));
}

#[test]
fn a_table_that_a_rate_of_zero_has_frozen_is_not_measured() {
    let mut job = Job::new(Staleness::default());
    for _ in 0..428 {
        let mut part = job.next_part(moods);
        part.tag.as_mut().unwrap().rates = Rates::all(0.0);
        job.log(part);
    }
    assert!(job.has_slack() && job.measured_rounds() == 0);
}

#[test]
fn a_drain_is_not_measured() {
    let mut job = Job::new(Staleness::default());
    job.train(130, moods);
    let mut part = job.next_part(moods);
    part.tag.as_mut().unwrap().part = Part::Drain { steps_left: 0 };
    job.log(part);
    assert_eq!(job.measured_rounds(), 2);
}

#[test]
fn nor_is_a_free_running_round() {
    let mut job = Job::new(Staleness::default());
    job.train(130, moods);
    let part = job.next_part(moods);
    let is_measured = |step| job.logged.shard.round_of(step, HOSTS, vec![part.clone()]).echo.is_some();
    assert_eq!([Some(Step(130)), None].map(is_measured), [true, false]);
}

/// A copy that takes over must log what the primary would have.
#[test]
fn a_fuzzy_scan_amid_a_measurement_and_the_log_since_give_the_same_echo_and_verdict() {
    let mut job = Job::new(Staleness::default());
    job.train(130, moods);
    let mut scan = job.logged.shard.scan();
    let header = job.logged.shard.next_block(&mut scan, 300).unwrap();
    let mut loader =
        Loader::new(ShardConfig { hash_seed: 7, ..config() }, Default::default(), header).unwrap();
    while let Some(block) = job.logged.shard.next_block(&mut scan, 300) {
        loader.add_copied(&block).unwrap();
        job.train(1, moods);
    }
    assert!(job.step > 132 && job.watch().rounds > 2);
    let (mut copy, _) = loader.finish(job.logged.shard.applied()).unwrap();
    let catch_up = |copy: &mut Shard, job: &Job| {
        for entry in &job.logged.log[copy.applied().0 as usize..] {
            copy.apply(copy.applied().next(), entry);
        }
    };
    while job.step < 428 {
        catch_up(&mut copy, &job);
        let part = job.next_part(moods);
        let own = copy.round_of(Some(Step(job.step)), HOSTS, vec![part.clone()]);
        job.log(part);
        assert_eq!(job.logged.log.last().unwrap().encode(), LogEntry::Round(own).encode());
    }
    catch_up(&mut copy, &job);
    assert!(!job.has_slack());
    assert_eq!(
        (copy.digest(), copy.round_history(TABLE)),
        (job.logged.shard.digest(), job.logged.shard.round_history(TABLE))
    );
}

/// A row's usage is its past, its pace, and a word with the step of its last move and its period.
fn last_move(rules: u32, steps: &[u64]) -> (f32, u32) {
    let mut logged = Logged::new(config(), ADAGRAD, Staleness::default());
    let writer = logged.open();
    for &step in steps {
        let part = logged.part(writer, Some(0.1), vec![block(TABLE, 1, &[(7, 1.0)])]);
        logged.apply(LogEntry::Round(Round { rules, ..round(Some(Step(step)), HOSTS, vec![part]) }));
    }
    let snapshot = logged.shard.snapshot(&[(TABLE, Default::default())]).unwrap();
    let (_, rows) = logged.shard.next_rows(&snapshot).unwrap().unwrap();
    let usage = rows.rows(3).unwrap().next().unwrap().header.usage;
    let word = |at: usize| u32::from_le_bytes(usage[at..at + 4].try_into().unwrap());
    (1.0 / f32::from_bits(word(4)), word(8) >> 4)
}

#[test]
fn an_earlier_releases_round_keeps_28_bits_of_its_step_and_todays_20() {
    const MILLION: u64 = 1 << 20;
    assert_eq!(last_move(4, &[4, 2 * MILLION + 4]), (2.0 * MILLION as f32, 2 * MILLION as u32 + 4));
    assert_eq!(last_move(Round::RULES, &[MILLION - 4, MILLION + 4]), (8.0, 4));
    assert_eq!(last_move(Round::RULES, &[4, MILLION / 2 + 4]).0, (MILLION / 2) as f32);
    for rules in [4, Round::RULES] {
        assert_eq!(last_move(rules, &[900, 4]), (1.0, 4), "a new job counts from 0 again");
        let pause = last_move(rules, &[MILLION + 900, MILLION + 4]).0;
        assert_eq!(pause, 1.0, "or goes back a little");
    }
}

#[test]
fn a_saved_watch_that_is_not_finite_is_refused() {
    let mut logged = Logged::new(config(), ADAGRAD, Staleness::default());
    let loading =
        embank_wire::TableInfo { loading: true, ..table(TableId(2), ADAGRAD, Staleness::default()) };
    logged.change_catalog(|catalog| catalog.tables.push(loading));
    let is_taken = |spread| {
        let history =
            RoundHistory { watch: SlackWatch { spread, ..Default::default() }, ..Default::default() };
        let resumed = ResumedTable { table: TableId(2), history, ..Default::default() };
        logged.shard.check(&LogEntry::Resume(vec![resumed])).is_ok()
    };
    assert_eq!([1.0, -1.0, f32::NAN].map(is_taken), [true, false, false]);
}

#[test]
fn an_echo_and_a_watch_keep_their_bytes() {
    let sum = Echo { along: 1.0, against: 2.0, progress: 4.0 };
    let watch =
        SlackWatch { suspended_until: 1, suspension: 2, measured_from: 3, rounds: 4, sum, spread: 8.0 };
    let history = RoundHistory { watch, ..Default::default() };
    let entries = [
        LogEntry::Round(Round { echo: Some(sum), ..round(None, 1, Vec::new()) }),
        LogEntry::Resume(vec![ResumedTable { history, ..Default::default() }]),
    ];
    let hex = |entry: LogEntry| String::from_iter(entry.encode().iter().map(|byte| format!("{byte:02x}")));
    let pinned = [
        "0ba3011001280138054b0d0000803f15000000401d000080404ca4010c",
        "0b4b0b1b4b08011002180320042b0d0000803f15000000401d000080402c35000000414c1c0c4c0c",
    ];
    assert_eq!(entries.map(hex), pinned);
}
