//! A trainer's calls in a job that may train in windows. As in a real client, [`Windows`] says what must come before
//! each of them, and a call that has failed is begun again from the top.

use std::sync::Arc;

use embank_cache::{Outcome, Purpose, Task, TrainerCall, WhyOut, Windows};
use embank_rows::Batch;
use embank_wire::{Error, Stride, Time};

use super::{Calling, Trainer};
use crate::attempt::{OpenTable, WorkerLife};
use crate::env::Env;
use crate::hosts::Host;
use crate::transcript::Rows;
use crate::workload::{Action, Errand};

pub(super) struct Driver {
    windows: Windows,
    /// Whether the present step or drain has been begun, and has not failed since.
    has_begun: bool,
    /// The true time at which it joined the all-reduce that it waits for.
    sums_since: Option<Time>,
}

/// What a trainer does next for its first action.
pub(super) enum Next {
    OwnCall,
    Task(Box<Calling>),
    /// The action is over, or waits for an all-reduce.
    Nothing,
}

impl Driver {
    pub fn new(windows: Windows) -> Self {
        Self { windows, has_begun: false, sums_since: None }
    }

    pub fn is_summing(&self) -> bool {
        self.sums_since.is_some()
    }

    pub fn forgives(&mut self, error: &Error) -> bool {
        self.windows.forgives(error)
    }

    pub fn has_hot_rows(&self) -> bool {
        self.windows.has_hot_rows()
    }

    pub fn patch(&mut self, table: &OpenTable, batch: &Arc<Batch>, rows: &mut Rows) {
        self.windows.patch(table.handle, batch, &mut rows.values, &mut rows.versions);
    }
}

impl Trainer {
    /// Hears that an all-reduce is complete.
    pub fn handle_sum(&mut self, env: &mut Env) {
        if self.driver.as_ref().is_some_and(Driver::is_summing) {
            self.wakes_at = self.wakes_at.min(env.after_scheduling());
        }
    }

    /// Does what windows need before the first action, which has these `batches`.
    pub(super) fn drive(
        &mut self,
        now: Time,
        batches: &[(OpenTable, Arc<Batch>)],
        attempt: &mut WorkerLife,
        env: &mut Env,
    ) -> Next {
        let Some(mut driver) = self.driver.take() else { return Next::OwnCall };
        let windows = &mut driver.windows;
        attempt.tables.iter().flat_map(|it| &it.1).for_each(|it| windows.open(it.handle, &it.info));
        let task = match self.actions[0] {
            Action::Lookup(_) => Ok(windows.next(Purpose::Lookup)),
            Action::Step(_) if !std::mem::replace(&mut driver.has_begun, true) => {
                let gradients = self.all_gradients(batches, attempt, env);
                windows.begin_step(gradients, self.objection.0).map(|()| windows.next(Purpose::Step))
            }
            Action::Step(_) | Action::Passage => Ok(windows.next(Purpose::Step)),
            Action::Drain if attempt.cache.group.steps_to_drain() > Some(0) => {
                windows.begin_drain().map(|()| windows.next(Purpose::Drain))
            }
            _ => Ok(None),
        };
        // It cannot repeat a step or a drain that has failed because the job has ended, or a table has gone.
        let Ok(task) = task else {
            assert!(attempt.may_have_ended || env.oracle.expects_drops, "refused: {task:?}");
            self.leave();
            return Next::Nothing;
        };
        let next = match task {
            None if self.needs_own_call(windows, batches, attempt, env) => Next::OwnCall,
            None => {
                self.actions.pop_front();
                Next::Nothing
            }
            Some(Task::Call(call)) => Next::Task(self.begin_task(now, call, batches, attempt, env).into()),
            Some(Task::AllReduce(buffer)) => {
                let (key, workers) =
                    ((self.company, windows.steps_taken()), attempt.workers_in(self.company, env));
                if env.all_reduces.join(key, (attempt.worker, self.rank), buffer, &workers, &env.plan) {
                    for worker in workers {
                        let delay = env.up_to(env.plan.latency);
                        env.wake(Host::Worker(worker), delay);
                    }
                }
                driver.sums_since = Some(env.now);
                Next::Nothing
            }
        };
        self.driver = Some(driver);
        next
    }

    /// Tells the `windows` of the first action, once no task comes before it. Returns whether it takes a call.
    fn needs_own_call(
        &self,
        windows: &mut Windows,
        batches: &[(OpenTable, Arc<Batch>)],
        attempt: &WorkerLife,
        env: &mut Env,
    ) -> bool {
        match self.actions[0] {
            Action::Passage => return false,
            Action::Prefetch(_, ahead) => {
                windows.note_announcement(
                    &Vec::from_iter(batches.iter().map(|it| (it.0.handle, it.1.clone()))),
                    ahead,
                );
                return !windows.is_changing_path();
            }
            Action::Verdict(expected) if let Some(is_void) = windows.verdict() => {
                env.count("void steps in windows", is_void.into());
                assert_eq!(is_void, expected, "verdict: a step in windows is void: {is_void}");
                return false;
            }
            Action::Evict(table) => {
                attempt.tables[table].1.iter().for_each(|it| windows.note_eviction(it.handle))
            }
            Action::LeaveRounds | Action::Regroup(_) | Action::Leave => {
                let is_regroup = !matches!(self.actions[0], Action::Leave);
                env.count("regroups amid windows", (is_regroup && windows.stats().stride.is_some()).into());
                windows.end();
            }
            _ => {}
        }
        true
    }

    fn begin_task(
        &mut self,
        now: Time,
        call: TrainerCall,
        batches: &[(OpenTable, Arc<Batch>)],
        attempt: &WorkerLife,
        env: &mut Env,
    ) -> Calling {
        let errand = match &call {
            TrainerCall::Step { gradients: Some(_), .. } => None,
            TrainerCall::Step { .. } => Some(Errand::EmptySteps(1)),
            TrainerCall::Drain => {
                Some(Errand::EmptySteps(attempt.cache.group.steps_to_drain().unwrap_or(0).max(1)))
            }
            TrainerCall::Prefetch { .. } | TrainerCall::Control(_) => Some(Errand::Other),
        };
        errand.into_iter().for_each(|it| self.actions.push_front(Action::Errand(it)));
        self.trace(format_args!("begins {call:?}"), attempt, env);
        self.waits_since.get_or_insert(env.now);
        Calling {
            is_first_update: errand.is_none() && !attempt.has_taken_generations(self.rank),
            pending: call.pending(now, self.rank),
            began: env.now,
            batches: if errand.is_none() { batches.to_vec() } else { Vec::new() },
            may_leave_now: false,
            is_task: true,
        }
    }

    /// Takes the sum of its all-reduce, or else waits on or gives up.
    pub(super) fn await_sum(&mut self, attempt: &mut WorkerLife, env: &mut Env) {
        let driver = self.driver.as_mut().expect("it is summing");
        let key = (self.company, driver.windows.steps_taken());
        let deadline = driver.sums_since.expect("it is summing") + env.plan.call_timeout;
        let missing = env.all_reduces.missing(key);
        if !missing.is_empty() && env.now < deadline {
            self.wakes_at = deadline;
            return;
        }
        driver.sums_since = None;
        if missing.is_empty() {
            if let Some(sum) = env.all_reduces.sum(key, &env.plan) {
                return driver.windows.finish_sum(sum).expect("it is a sum");
            }
            // The collective fails, and that ends the job.
            assert!(
                env.oracle.expects_drops,
                "unequal: in step {} trainers have different hot rows",
                self.step
            );
            env.count("all-reduces of different lengths", 1);
            return self.leave();
        }
        env.count("all-reduces timed out", 1);
        if let (Some(launcher), Some(membership)) = (&mut env.launcher, &attempt.membership) {
            let hosts = (0..).zip(launcher.workers_in(self.company));
            let others = hosts.filter(|(_, worker)| **worker != attempt.worker && missing.contains(worker));
            let others = Vec::from_iter(others.map(|(host, _)| host));
            if membership.term.number == self.company && !others.is_empty() {
                launcher.expel(membership.term, &others, &mut env.rng);
            }
        }
        match attempt.may_have_ended && env.plan.script.is_none() {
            true => self.leave(),
            false => self.handle_timeout(attempt, env),
        }
    }

    /// Tells the windows that an `action` is complete, and returns what the checks need of its `outcome`.
    pub(super) fn report(
        &mut self,
        action: &Action,
        call: &Calling,
        outcome: Outcome,
        attempt: &WorkerLife,
        env: &mut Env,
    ) -> Outcome {
        let Some(Driver { windows, has_begun, .. }) = &mut self.driver else { return outcome };
        let before = windows.stats();
        match *action {
            Action::EmptySteps(steps) => windows.note_drain(steps),
            Action::Step(_) => {
                *has_begun = false;
                self.actions.push_front(Action::Passage);
                if let Some(stride) = before.stride {
                    env.count(steps_at(stride), 1);
                    env.count(
                        "steps in windows after a ramp",
                        env.plan.windows.is_some_and(|it| !it.skips_ramp).into(),
                    );
                    env.transcript.hot.strides.extend(env.plan.script.map(|_| (self.step, stride)));
                }
            }
            _ => {}
        }
        if !call.is_task {
            return outcome;
        }
        let checked = if let Outcome::Accepted { pending } = outcome {
            Outcome::Accepted { pending }
        } else {
            Outcome::Done
        };
        let steps_to_drain = attempt.cache.group.steps_to_drain().unwrap_or(0);
        windows.finish_call(outcome, steps_to_drain).expect("the cache has answered what was asked");
        let after = windows.stats();
        env.count("entries into windows", after.entries - before.entries);
        let has_left = before.stride.is_some() && after.stride.is_none();
        env.count(
            "exits from windows for their lag",
            (has_left && after.why_out == Some(WhyOut::Lag)).into(),
        );
        checked
    }

    /// Forgets the task that has failed.
    pub(super) fn stop_driving(&mut self) {
        self.driver.iter_mut().for_each(|it| it.has_begun = false);
        self.actions.pop_front_if(|it| matches!(it, Action::Errand(_)));
    }
}

fn steps_at(stride: Stride) -> &'static str {
    match stride.steps() {
        2 => "steps at stride 2",
        4 => "steps at stride 4",
        8 => "steps at stride 8",
        _ => "steps at stride 16",
    }
}
