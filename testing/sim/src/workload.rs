//! What one trainer asks for. It follows from the plan's seed and the trainer's place alone, and never from timing, so
//! that two runs of one job can be compared.

use std::sync::Arc;

use embank_cache::{Objection, Term};
use embank_rows::{Batch, RowId, TableSpec, mix};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::plan::{Objections, Plan, Training, pick};
use crate::windows::WindowPlan;

/// Batches, each with its table's place among those of the host.
pub(crate) type Batches = Vec<(usize, Arc<Batch>)>;

#[derive(Clone, Debug)]
pub(crate) enum Action {
    Prefetch(Batches, u32),
    Lookup(Batches),
    Read(Batches),
    /// A read that only some runs of a job make, and that must change nothing.
    Evaluate(Batches),
    /// Says how the next step is taken, and whether some trainer objects to it.
    Object(Objection, bool),
    Step(Batches),
    /// Asks whether the last step was void, which it must have been with `true`.
    Verdict(bool),
    /// Flushes these tables, or all.
    Flush(Option<Vec<usize>>),
    Evict(usize),
    /// Trains on from whatever has been loaded into the tables.
    Reopen,
    Drain,
    /// So many of a drain, which are handed over as one.
    EmptySteps(u32),
    /// The end of a drain that began in this step.
    Settle(u64),
    Think,
    /// Lets the job enter or leave windows, if the step that was just taken has decided so.
    Passage,
    /// A call that is made on behalf of the next action, so that the job can train in windows.
    Errand(Errand),
    /// Stops waiting for the other hosts.
    LeaveRounds,
    Regroup(Term),
    Leave,
    Stop,
}

/// What the checks must know of a call that [`embank_cache::Windows`] has asked for.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Errand {
    EmptySteps(u32),
    Other,
}

pub(crate) struct Workload {
    /// One for this trainer, and one that all trainers of its job share.
    seed: u64,
    job_seed: u64,
    tables: usize,
    pub rows: u64,
    most_ids: usize,
    training: Training,
    may_flush: bool,
    has_moods: bool,
    objections: Objections,
    /// This trainer's number among all of the job's, and how many those are.
    place: (u64, u64),
    iteration: u64,
    windows: Option<WindowPlan>,
    /// Whether the last iteration has made its announcements, and no drain has come since.
    has_announced: bool,
}

pub(crate) fn row(number: u64) -> RowId {
    RowId(mix(number))
}

impl Workload {
    /// For a trainer with so many `tables`, in the given `attempt` of its worker.
    pub fn new(plan: &Plan, worker: usize, rank: u32, attempt: u64, tables: usize) -> Self {
        let job_seed = mix(mix(plan.seed) ^ attempt);
        let trainers_of = |workers| (0..workers).map(|it| u64::from(plan.trainers(it))).sum::<u64>();
        Self {
            seed: mix(job_seed ^ ((worker as u64 + 1) << 8 | u64::from(rank))),
            job_seed,
            tables,
            rows: plan.rows,
            most_ids: plan.most_ids,
            training: plan.training,
            may_flush: plan.script.is_none() || plan.training != Training::Synchronous,
            has_moods: plan.has_moods,
            objections: plan.objections,
            place: (trainers_of(worker) + u64::from(rank), trainers_of(plan.workers)),
            iteration: 0,
            windows: plan.windows,
            has_announced: false,
        }
    }

    /// In a `term`, whole hosts object, since only its members can.
    pub fn in_term(self, term: Option<Term>) -> Self {
        Self { place: term.map_or(self.place, |it| (it.host.into(), it.hosts.into())), ..self }
    }

    /// For a trainer that resumes after so many iterations.
    pub fn after(self, iteration: u64) -> Self {
        Self { iteration, ..self }
    }

    /// How many iterations it has handed out.
    pub fn iterations(&self) -> u64 {
        self.iteration
    }

    /// The calls of one more iteration of the training loop.
    pub fn next_iteration(&mut self) -> Vec<Action> {
        self.iteration += 1;
        let (rng, mut actions) = (&mut self.rng(self.iteration, 0), Vec::new());
        let is_job = self.training != Training::Undeclared;
        let is_unruly = self.is_unruly(self.iteration);
        if self.may_flush && self.windows.is_some() && is_unruly && rng.random_bool(0.05) {
            actions.push(Action::Evict(rng.random_range(0..self.tables)));
        }
        if self.may_flush && rng.random_bool(if self.windows.is_some() { 0.01 } else { 0.03 }) {
            let tables = rng.random_bool(0.5).then(|| vec![rng.random_range(0..self.tables)]);
            actions.extend([Action::Flush(tables), Action::Think]);
        }
        let batches = self.batches_of(self.iteration);
        if rng.random_bool(0.05) {
            let read = if rng.random() { batches.clone() } else { self.draw_batches(rng) };
            actions.extend([Action::Read(read), Action::Think]);
        }

        let mut calls = vec![Action::Lookup(batches.clone())];
        let mut updated = batches;
        match rng.random_range(0..32) {
            0 | 1 | 5..=7 if !is_unruly => {}
            // Gradient accumulation, for which the second batch may be announced too late to help.
            0 | 1 => {
                let more = self.draw_batches(rng);
                calls.extend(rng.random_bool(0.3).then(|| Action::Prefetch(more.clone(), 0)));
                calls.push(Action::Lookup(more.clone()));
                updated = concatenate(updated.into_iter().chain(more));
            }
            2 => calls.push(Action::Lookup(self.draw_batches(rng))),
            3 => calls.push(calls[0].clone()),
            4 => calls = updated.iter().map(|it| Action::Lookup(vec![it.clone()])).collect(),
            5 => updated = self.draw_batches(rng),
            6 if is_job => updated.clear(),
            7 if is_job => (calls, updated) = Default::default(),
            _ => {}
        }
        for prefetch in self.announcements(rng) {
            calls.insert(rng.random_range(0..=calls.len()), prefetch);
        }
        actions.extend(calls);
        actions.extend(self.step(updated));
        actions.push(Action::Think);
        let is_save = self.windows.is_some_and(|it| it.saves_after == Some(self.iteration));
        let one_in = self.windows.map_or(48, |it| it.drain_one_in);
        let drains = is_save || (is_job && mix(self.job_seed ^ self.iteration).is_multiple_of(one_in));
        actions.extend(drains.then_some(Action::Drain));
        self.has_announced = !drains;
        actions
    }

    /// The calls of a thread that only reads.
    pub fn next_reading(&self, rng: &mut SmallRng) -> Vec<Action> {
        let batches = self.draw_batches(rng);
        let call = match rng.random_range(0..16) {
            0 => Action::Read(batches),
            1 => Action::Prefetch(batches, 1),
            2 if self.training == Training::Undeclared => Action::Evict(rng.random_range(0..self.tables)),
            _ => Action::Lookup(batches),
        };
        [call].into_iter().chain(rng.random_bool(0.3).then_some(Action::Think)).collect()
    }

    /// A few rows of most tables.
    pub fn draw_batches(&self, rng: &mut SmallRng) -> Batches {
        let draw =
            |table| (self.tables == 1 || rng.random_bool(0.9)).then(|| (table, self.draw_batch(rng, None)));
        (0..self.tables).filter_map(draw).collect()
    }

    /// On the counting table -1 in the worker's own column, and otherwise noise and any mood.
    pub fn gradients(&self, step: u64, spec: &TableSpec, column: Option<usize>, batch: &Batch) -> Vec<f32> {
        let rng = &mut self.rng(step, 2 + spec.dim as u64);
        let mood = |at: usize| {
            let bits = mix(batch.distinct()[at / spec.dim].0 ^ mix(self.iteration / 16)) >> (at % spec.dim);
            if self.has_moods { (bits & 1) as f32 * 0.6 - 0.3 } else { -0.0 }
        };
        let cell = |at| match column {
            Some(own) if at % spec.dim == own => -1.0,
            Some(_) => 0.0,
            None => rng.random_range(-1.0..1.0) + mood(at),
        };
        (0..batch.distinct().len() * spec.dim).map(cell).collect()
    }

    /// Most steps may be objected to, and one in eight of those is.
    fn step(&self, batches: Batches) -> Vec<Action> {
        let (shared, own) = (mix(self.job_seed ^ mix(self.iteration)), mix(self.seed ^ mix(self.iteration)));
        let (is_possible, is_void) = (!shared.is_multiple_of(4), (shared >> 2).is_multiple_of(8));
        let objects = [8, 32].into_iter().any(|shift| (shared >> shift) % self.place.1 == self.place.0);
        match self.objections {
            Objections::Foreseen if is_possible && is_void => vec![Action::Step(Batches::new())],
            Objections::Raised if is_possible => {
                let objection = if is_void && objects { Objection::Raised } else { Objection::Possible };
                let verdict = (!own.is_multiple_of(4)).then_some(Action::Verdict(is_void));
                [Action::Object(objection, is_void), Action::Step(batches)]
                    .into_iter()
                    .chain(verdict)
                    .collect()
            }
            _ => vec![Action::Step(batches)],
        }
    }

    /// Most trainers of a job look equally far ahead. Now and then one skips a batch, or names a wrong batch or step.
    fn announcements(&self, rng: &mut SmallRng) -> Vec<Action> {
        let style = if mix(self.seed).is_multiple_of(8) { self.seed } else { self.job_seed };
        let (ahead, share) = match self.training {
            Training::Undeclared => (pick(&mut SmallRng::seed_from_u64(self.seed), &[1, 1, 2]), 0.5),
            _ => (pick(&mut SmallRng::seed_from_u64(style), &[0, 1, 1, 2, 2, 2, 3]), 0.95),
        };
        let batches = self.batches_of(self.iteration + u64::from(ahead));
        let mut right = Vec::from_iter(
            (ahead > 0 && rng.random_bool(share)).then(|| Action::Prefetch(batches.clone(), ahead)),
        );
        if let Some(windows) = self.windows {
            right = self.announcements_for_windows(windows);
        }
        let wrong = match rng.random_range(0..50) {
            0 => Some(Action::Prefetch(batches, rng.random_range(0..5))),
            1 => Some(Action::Prefetch(self.draw_batches(rng), rng.random_range(0..5))),
            _ => None,
        };
        right.into_iter().chain(wrong).collect()
    }

    /// Each batch is announced once, in time unless its iteration is unruly, and again after a drain.
    fn announcements_for_windows(&self, WindowPlan { steps_ahead, .. }: WindowPlan) -> Vec<Action> {
        let is_due = |&ahead: &u32| {
            let iteration = self.iteration + u64::from(ahead);
            let dice = mix(self.seed ^ mix(!iteration));
            let is_late = self.is_unruly(iteration) && dice.is_multiple_of(4);
            let lead = if is_late { (dice >> 8) as u32 % steps_ahead } else { steps_ahead };
            ahead == lead || (ahead < lead && !self.has_announced)
        };
        let announce = |ahead| Action::Prefetch(self.batches_of(self.iteration + u64::from(ahead)), ahead);
        (1..=steps_ahead).filter(is_due).map(announce).collect()
    }

    /// Whether trainers may do what would make a job leave windows. Outside windows they always may.
    fn is_unruly(&self, iteration: u64) -> bool {
        self.windows.is_none_or(|it| mix(!self.job_seed ^ iteration).is_multiple_of(it.unruly_one_in))
    }

    fn batches_of(&self, iteration: u64) -> Batches {
        let rng = &mut self.rng(iteration, 1);
        if self.is_unruly(iteration) {
            return self.draw_batches(rng);
        }
        // All trainers leave out the same tables.
        let is_used =
            |&table: &usize| !mix(self.job_seed ^ mix(iteration << 8 | table as u64)).is_multiple_of(16);
        let visits = self.windows.is_some_and(|it| it.has_visits).then_some(iteration);
        (0..self.tables).filter(is_used).map(|table| (table, self.draw_batch(rng, visits))).collect()
    }

    /// The low-numbered rows come far more often. Or else a new row's visit begins in each iteration, up to `visits`.
    fn draw_batch(&self, rng: &mut SmallRng, visits: Option<u64>) -> Arc<Batch> {
        const ITERATIONS_OF_A_VISIT: u64 = 20;
        let count = rng.random_range(1..=self.most_ids);
        let ids = (0..count).map(|_| match visits {
            Some(latest) => row((latest + rng.random_range(0..ITERATIONS_OF_A_VISIT)) % self.rows),
            None => row((rng.random::<f64>().powi(3) * self.rows as f64) as u64),
        });
        Arc::new(Batch::new(&Vec::from_iter(ids)))
    }

    fn rng(&self, iteration: u64, purpose: u64) -> SmallRng {
        SmallRng::seed_from_u64(self.seed ^ mix(iteration << 8 | purpose))
    }
}

/// One batch for each table.
fn concatenate(batches: impl Iterator<Item = (usize, Arc<Batch>)>) -> Batches {
    let mut ids = std::collections::BTreeMap::<_, Vec<RowId>>::new();
    batches.for_each(|(table, batch)| ids.entry(table).or_default().extend(batch.distinct()));
    ids.into_iter().map(|(table, ids)| (table, Arc::new(Batch::new(&ids)))).collect()
}
