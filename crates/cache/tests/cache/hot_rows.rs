//! One trainer's way through windows, against a stand-in for its cache and for the other trainer of its job.

use std::sync::Arc;

use embank_cache::{
    CacheConfig, Control, Gradients, Handle, HotWindow, JobSpec, Objection, Outcome, Purpose, Rank, Task,
    TrainerCall, WhyOut, WindowOptions, WindowStep, Windows,
};
use embank_rows::{Batch, Init, Optimizer, RowId, ShardId, TableId, TableSpec, Version};
use embank_wire::{HotRow, Lag, Staleness, Step, TableAge, TableInfo, WindowAnswer};

const TABLE: Handle = Handle(0);
const HOT: RowId = RowId(7);
const LR: f32 = 0.1;
const STEPS_TO_DRAIN: u32 = 10;

/// Its cluster has one shard, which always tells one hot row of zeros at version 5.
struct Trainer {
    windows: Windows,
    /// Every task that has succeeded, and the windows of the steps among them.
    done: Vec<String>,
    steps: Vec<WindowStep>,
    /// Whether each task fails once before it succeeds.
    stumbles: bool,
    has_stumbled: bool,
    is_too_large: bool,
    /// In percent of what the shard allows.
    lag: u64,
    is_dropped: bool,
    drained_steps: u64,
    /// Turns this trainer's buffer into the other's.
    other: fn(&mut [f32]),
}

impl Trainer {
    fn new(stride: u32, skips_ramp: bool) -> Self {
        Self::with(stride, skips_ramp, |_| {})
    }

    fn with(stride: u32, skips_ramp: bool, change: fn(&mut Staleness)) -> Self {
        let job = JobSpec {
            name: "job".into(),
            host: 0,
            hosts: 2,
            trainers: 1,
            is_synchronous: true,
            first_step: Step(0),
            term: None,
            host_timeout: None,
        };
        let mut info =
            TableInfo::new(TableId(1), "t".into(), TableSpec::new(1, Optimizer::adagrad(LR), Init::Zeros));
        info.staleness.stride = Some(stride);
        change(&mut info.staleness);
        let mut windows =
            Windows::new(&job, Rank(0), 1, CacheConfig::default(), WindowOptions { skips_ramp });
        windows.open(TABLE, &info);
        (1..2 * stride).for_each(|ahead| windows.note_announcement(&[(TABLE, batch(&[HOT]))], ahead));
        let (done, steps, stumbles, has_stumbled, is_too_large, is_dropped, drained_steps) =
            Default::default();
        Self {
            windows,
            done,
            steps,
            stumbles,
            has_stumbled,
            is_too_large,
            lag: 0,
            is_dropped,
            drained_steps,
            other: |_| {},
        }
    }

    fn train(&mut self, steps: u64) {
        (0..steps).for_each(|_| self.step(&[HOT]));
    }

    /// As the client does, it leaves what fails after the hand-over to the trainer's next call.
    fn step(&mut self, ids: &[RowId]) {
        self.windows.note_announcement(&[(TABLE, batch(&[HOT]))], self.windows.steps_ahead());
        let taken = self.windows.steps_taken();
        while self.windows.steps_taken() == taken {
            let gradients = Gradients::new(TABLE, batch(ids), vec![1.0; ids.len()], LR).unwrap();
            self.windows.begin_step(vec![gradients], Objection::None).unwrap();
            self.drive(Purpose::Step);
        }
    }

    fn look_up(&mut self, cached: Version) -> (f32, Version) {
        while !self.drive(Purpose::Lookup) {}
        self.patch(cached)
    }

    /// All that is left of a lookup once the job has ended.
    fn patch(&mut self, cached: Version) -> (f32, Version) {
        let (mut values, mut versions) = ([99.0], [cached]);
        self.windows.patch(TABLE, &batch(&[HOT]), &mut values, &mut versions);
        (values[0], versions[0])
    }

    fn drain(&mut self) {
        self.windows.begin_drain().unwrap();
        while !self.drive(Purpose::Drain) {}
        self.windows.note_drain(STEPS_TO_DRAIN);
        self.drained_steps += u64::from(STEPS_TO_DRAIN);
    }

    /// Returns whether no task has failed.
    fn drive(&mut self, purpose: Purpose) -> bool {
        while let Some(task) = self.windows.next(purpose) {
            self.has_stumbled = self.stumbles && !self.has_stumbled;
            if self.has_stumbled {
                return false;
            }
            match task {
                Task::AllReduce(mut buffer) => {
                    self.done.push(format!("{buffer:?}"));
                    let mut theirs = buffer.clone();
                    (self.other)(&mut theirs);
                    buffer.iter_mut().zip(theirs).for_each(|(sum, theirs)| *sum += theirs);
                    self.windows.finish_sum(buffer).unwrap();
                }
                Task::Call(call) => {
                    let outcome = self.answer(call);
                    self.windows.finish_call(outcome, STEPS_TO_DRAIN).unwrap();
                }
            }
        }
        true
    }

    fn drive_one(&mut self) {
        let Some(Task::Call(call)) = self.windows.next(Purpose::Step) else { panic!("no call") };
        let outcome = self.answer(call);
        self.windows.finish_call(outcome, STEPS_TO_DRAIN).unwrap();
    }

    fn answer(&mut self, call: TrainerCall) -> Outcome {
        match call {
            TrainerCall::Control(Control::HotRows { since }) => {
                let stride = self.windows.stats().stride.unwrap();
                let step = self.windows.steps_taken() + self.windows.empty_steps() + self.drained_steps;
                if since.is_some_and(|it| stride.turn(ShardId(0), 1, it) == stride.turn(ShardId(0), 1, step))
                {
                    return Outcome::HotRows(Vec::new());
                }
                let lag = Lag { expected: self.lag * Lag::WHOLE_USE, allowed: 100 * Lag::WHOLE_USE };
                let mut answer =
                    WindowAnswer { is_too_large: self.is_too_large, lag, ..WindowAnswer::default() };
                answer.hot.push(
                    HotRow { table: TableId(1), id: HOT, version: Version(5), is_hot: true },
                    if self.is_dropped { &[] } else { &[0.0; 2] },
                );
                return Outcome::HotRows(vec![HotWindow { shard: ShardId(0), answer: answer.into() }]);
            }
            TrainerCall::Control(Control::Ages) => {
                let steps = self.windows.steps_taken();
                return Outcome::Ages(vec![(
                    TableId(1),
                    TableAge { steps, rate_sum: steps as f64 * f64::from(LR) },
                )]);
            }
            TrainerCall::Step { gradients, objection, window } => {
                self.done.push(format!("{:?}", (gradients.is_some(), objection, &window)));
                self.steps.extend(window);
            }
            // One that comes amid a failed passage is made later, and so with fewer steps ahead.
            TrainerCall::Prefetch { .. } => {}
            other => self.done.push(format!("{other:?}")),
        }
        Outcome::Done
    }

    fn stride(&self) -> u32 {
        self.windows.stats().stride.map_or(0, u32::from)
    }
}

fn batch(ids: &[RowId]) -> Arc<Batch> {
    Arc::new(Batch::new(ids))
}

#[test]
fn a_task_that_fails_is_given_again_and_no_step_is_taken_twice() {
    let run = |stumbles| {
        let mut trainer = Trainer { stumbles, ..Trainer::new(4, true) };
        trainer.train(10);
        trainer.step(&[HOT, RowId(8)]);
        trainer.train(7);
        let served = trainer.look_up(Version(5));
        trainer.drain();
        assert_eq!(trainer.windows.stats().entries, 2);
        (trainer.done, served, trainer.windows.empty_steps())
    };
    assert_eq!(run(true), run(false));
}

#[test]
fn the_stride_doubles_with_the_tables_age_up_to_its_setting() {
    let (mut trainer, mut changes) = (Trainer::new(8, false), vec![(0, 0)]);
    for step in 1..=4200 {
        trainer.train(1);
        changes.extend((trainer.stride() != changes.last().unwrap().1).then(|| (step, trainer.stride())));
    }
    assert_eq!(changes, [(0, 0), (512, 2), (1024, 4), (2048, 8)]);
}

#[test]
fn a_job_with_too_much_lag_leaves_soon_and_waits_ever_longer_before_it_tries_again() {
    for stumbles in [false, true] {
        let (mut trainer, mut changes) =
            (Trainer { lag: 1000, stumbles, ..Trainer::new(4, false) }, vec![(0, 0)]);
        for step in 1..=5000 {
            trainer.lag = if step < 4000 { 1000 } else { 0 };
            trainer.train(1);
            trainer.look_up(Version(5));
            changes.extend((trainer.stride() != changes.last().unwrap().1).then(|| (step, trainer.stride())));
            assert!(step < 600 || trainer.windows.stats().why_out == Some(WhyOut::Lag));
        }
        let tries = Vec::from_iter(changes.iter().filter(|it| it.1 > 0).copied());
        assert_eq!(tries, [(512, 2), (1152, 4), (2304, 4), (4480, 4)]);
        assert!(changes[1..].chunks_exact(2).all(|stay| stay[1].0 - stay[0].0 <= 8));
        assert_eq!(trainer.stride(), 4);
    }
}

#[test]
fn a_burst_of_lag_is_borne_but_a_calm_past_earns_no_credit() {
    let mut trainer = Trainer { lag: 95, ..Trainer::new(4, false) };
    trainer.train(2000);
    assert_eq!(trainer.windows.stats().lag_percent, 95);
    for (lag, steps, stride) in [(200, 24, 4), (0, 2000, 4), (200, 40, 0)] {
        trainer.lag = lag;
        trainer.train(steps);
        assert_eq!((trainer.stride(), trainer.windows.stats().entries), (stride, 2));
    }
}

#[test]
fn a_late_batch_among_the_last_32_steps_loses_the_vote() {
    for (timely_steps, stride) in [(31, 0), (32, 2)] {
        let mut trainer = Trainer::new(2, false);
        trainer.train(511 - timely_steps);
        trainer.step(&[RowId(8)]);
        trainer.train(timely_steps);
        assert_eq!(trainer.stride(), stride);
    }
}

#[test]
fn a_job_of_exact_tables_stays_out_even_if_it_trains_none_of_them() {
    let mut trainer = Trainer::with(4, true, |it| it.slack = Some(0.0));
    for _ in 0..3 {
        trainer.windows.note_announcement(&[(TABLE, batch(&[HOT]))], 8);
        trainer.windows.begin_step(Vec::new(), Objection::None).unwrap();
        trainer.drive(Purpose::Step);
    }
    assert_eq!((trainer.stride(), trainer.windows.stats().why_out), (0, Some(WhyOut::Bounds)));
}

#[test]
fn a_job_whose_rounds_are_too_large_comes_back_with_half_the_stride() {
    let mut trainer = Trainer { is_too_large: true, ..Trainer::new(8, true) };
    trainer.train(2);
    assert_eq!((trainer.stride(), trainer.windows.stats().why_out), (0, Some(WhyOut::TooLarge)));
    trainer.is_too_large = false;
    trainer.train(200);
    assert_eq!(trainer.stride(), 4);
}

#[test]
fn a_hot_copy_is_served_unless_the_cache_has_a_later_version_or_the_table_was_evicted() {
    let mut trainer = Trainer::new(4, true);
    trainer.train(2);
    assert_eq!(trainer.look_up(Version(4)), (-LR, Version(5)));
    assert_eq!(trainer.look_up(Version(5)), (-LR, Version(5)));
    assert_eq!(trainer.look_up(Version(6)), (99.0, Version(6)));
    trainer.windows.note_eviction(TABLE);
    assert_eq!(trainer.look_up(Version(5)), (99.0, Version(5)));
    trainer.train(1);
    assert_eq!((trainer.stride(), trainer.windows.stats().why_out), (0, Some(WhyOut::Evicted)));
}

#[test]
fn a_hot_copy_shows_no_step_that_the_host_may_yet_refuse() {
    for steps in 1..=8 {
        let mut trainer = Trainer::new(4, true);
        trainer.train(steps);
        // Each step lowers the row.
        let (before, _) = trainer.look_up(Version(5));
        let gradients = Gradients::new(TABLE, batch(&[HOT]), vec![1.0], LR).unwrap();
        trainer.windows.note_announcement(&[(TABLE, batch(&[HOT]))], trainer.windows.steps_ahead());
        trainer.windows.begin_step(vec![gradients], Objection::None).unwrap();
        let Some(Task::AllReduce(buffer)) = trainer.windows.next(Purpose::Step) else { panic!("no sum") };
        trainer.windows.finish_sum(buffer.iter().map(|it| 2.0 * it).collect()).unwrap();
        assert!(trainer.look_up(Version(5)).0 >= before, "before the hand-over, after {steps} steps");
        trainer.drive_one();
        assert!(trainer.patch(Version(5)).0 >= before, "before the host's answer, after {steps} steps");
        assert_ne!(trainer.look_up(Version(5)).0, before, "after {steps} steps");
    }
}

#[test]
fn the_sums_count_in_place_of_the_moves_once_a_hot_row_has_missed_a_step() {
    let overflow: fn(&mut [f32]) = |theirs| theirs[0] = f32::INFINITY;
    // The buffer ends in two flags for its one table, of which the first says that a trainer has no rate for it.
    let no_gradients: fn(&mut [f32]) = |theirs| theirs[theirs.len() - 2] = 1.0;
    for other in [overflow, no_gradients] {
        let mut trainer = Trainer::new(4, true);
        trainer.train(7);
        assert!(trainer.steps.drain(..).any(|it| it.has_moves && !it.moves.is_empty()));
        trainer.other = other;
        trainer.train(1);
        assert_eq!((trainer.stride(), trainer.windows.stats().why_out), (0, Some(WhyOut::NotStepped)));
        assert_eq!(trainer.steps.len(), 5);
        assert!(trainer.steps.iter().all(|it| !it.has_moves && it.moves.is_empty()));
    }
}

#[test]
fn one_bit_of_a_sum_changes_the_checksum() {
    let checksums = |other| {
        let mut trainer = Trainer::new(4, true);
        trainer.train(1);
        trainer.other = other;
        trainer.train(4);
        Vec::from_iter(trainer.steps.iter().map(|it| it.checksum))
    };
    assert_ne!(checksums(|_| {}), checksums(|theirs| theirs[0] += 2.0 * f32::EPSILON));
}

#[test]
fn a_trainer_that_has_heard_of_a_dropped_table_sums_the_same_buffers_as_one_that_has_not() {
    let run = |is_dropped| {
        let mut trainer = Trainer { is_dropped, ..Trainer::new(4, true) };
        trainer.train(10);
        let buffers = Vec::from_iter(trainer.done.into_iter().filter(|it| it.starts_with('[')));
        (buffers, Vec::from_iter(trainer.steps.iter().map(|it| it.checksum)))
    };
    assert_eq!(run(true).0.len(), 10);
    assert_eq!(run(true), run(false));
}
