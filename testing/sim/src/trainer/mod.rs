//! One trainer: it makes its workload's calls on its host's cache, and has every outcome checked.
//!
//! Like a real one it sleeps until the group has news, gives up on a call after a while, and then usually tries again.

mod windows;

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use embank_cache::{Call, Control, FetchedRows, Gradients, Objection, Outcome, PendingCall, Rank};
use embank_rows::{Batch, Version};
use embank_wire::{Cause, Claim, Error, Lost, Time};

use self::windows::{Driver, Next};
use crate::attempt::{OpenTable, WorkerLife};
use crate::counting;
use crate::env::Env;
use crate::launcher::{WATCH_INTERVAL, first_checked_step};
use crate::plan::Trace;
use crate::rules;
use crate::transcript::{Caller, Kind, Rows};
use crate::workload::{Action, Batches, Errand, Workload};

/// How long a trainer waits before it opens its tables again, and for its shards to hear that it has gone.
const PAUSE: Duration = Duration::from_millis(100);
/// A first update waits a second for its generation, which is this long on the fastest clock.
const GENERATION_WAIT: Duration = Duration::from_millis(900);
/// Two threads' calls overlap, so the checks take a reader for a trainer of its own.
const READER: Rank = Rank(u32::MAX);

pub(crate) struct Trainer {
    rank: Rank,
    /// It is a second thread of that trainer, and takes no steps.
    pub is_reader: bool,
    pub workload: Workload,
    /// The first of them is under way.
    actions: VecDeque<Action>,
    call: Option<Calling>,
    /// If its job may train in windows.
    driver: Option<Driver>,
    /// The step that it is in.
    step: u64,
    /// The [`WorkerLife::company`] that it has joined.
    company: u64,
    /// How it takes its next step, and whether any trainer objects to that.
    objection: (Objection, bool),
    /// The true time at which it first tried its current action.
    waits_since: Option<Time>,
    /// The true time at which it next goes on, unless there is news before.
    pub wakes_at: Time,
    has_news: bool,
    is_leaving: bool,
    /// How many lost updates it has been told of.
    told_lost: u64,
}

struct Calling {
    pending: PendingCall,
    /// In true time.
    began: Time,
    batches: Vec<(OpenTable, Arc<Batch>)>,
    /// A trainer that leaves stops waiting for the others after half of its time.
    may_leave_now: bool,
    /// It asks for a generation, and goes on with no news if the answer is late. So it is polled by time too.
    is_first_update: bool,
    /// The trainer's [`Driver`] has asked for it, and must hear its outcome.
    is_task: bool,
}

impl Trainer {
    pub fn new(rank: Rank, attempt: &WorkerLife, env: &Env) -> Self {
        Self {
            rank,
            is_reader: false,
            workload: attempt.workload(rank, env),
            actions: VecDeque::new(),
            call: None,
            driver: attempt.windows(rank, env).map(Driver::new),
            step: attempt.first_trainers_step,
            company: attempt.company(),
            objection: (Objection::None, false),
            waits_since: None,
            wakes_at: env.now,
            has_news: false,
            is_leaving: false,
            told_lost: 0,
        }
    }

    pub fn reader(attempt: &WorkerLife, env: &Env) -> Self {
        Self { is_reader: true, driver: None, ..Self::new(Rank(0), attempt, env) }
    }

    /// Stands for the process that holds the cache, which delivers what is left once all trainers have gone.
    pub fn closer(attempt: &WorkerLife, env: &Env) -> Self {
        Self {
            actions: [Action::Leave, Action::Stop].into(),
            is_leaving: true,
            driver: None,
            ..Self::new(Rank(0), attempt, env)
        }
    }

    fn is_closer(&self) -> bool {
        matches!(self.actions.back(), Some(Action::Stop))
    }

    pub fn is_done(&self) -> bool {
        self.is_leaving && self.actions.is_empty()
    }

    pub fn handle_news(&mut self, env: &mut Env) {
        if self.call.is_some() && !std::mem::replace(&mut self.has_news, true) {
            self.wakes_at = self.wakes_at.min(env.after_scheduling());
        }
    }

    /// Ends it, in the middle of a call or not.
    pub fn end(self, now: Time, attempt: &mut WorkerLife, env: &mut Env) {
        self.call.into_iter().for_each(|call| drop(attempt.cache.group.cancel(call.pending)));
        if !self.is_reader {
            attempt.cache.group.handle_departure(now, self.rank);
            attempt.end_job(env);
        }
    }

    /// Whether a host's reader is a thread of this one.
    pub fn has_the_reader(&self) -> bool {
        self.rank == Rank(0) && !self.is_reader
    }

    /// Takes one turn, at `now` on the host's clock. Call it at [`Self::wakes_at`].
    /// A reader is given its trainer's `first_thread`, whose hot rows it shares.
    pub fn take_turn(
        &mut self,
        now: Time,
        first_thread: Option<&mut Self>,
        attempt: &mut WorkerLife,
        env: &mut Env,
    ) {
        let shared = first_thread.and_then(|it| it.driver.as_mut());
        if self.driver.as_ref().is_some_and(Driver::is_summing) {
            return self.await_sum(attempt, env);
        }
        let has_waited = self.waits_since.is_some_and(|since| env.now - since >= GENERATION_WAIT);
        let is_expected = std::mem::take(&mut self.has_news)
            || self.call.as_ref().is_none_or(|it| it.is_first_update && has_waited);
        let Some(mut call) = self.call.take().or_else(|| self.begin(now, attempt, env)) else { return };
        let is_stopping = matches!(self.actions[0], Action::Stop);
        let deadline = call.began + if is_stopping { PAUSE } else { env.plan.call_timeout };
        let halfway = call.began + (deadline - call.began) / 2;
        let Poll::Ready(result) = attempt.cache.group.poll(now, &mut call.pending) else {
            if env.now >= halfway {
                attempt.cache.group.ask_who_is_missing();
                if std::mem::take(&mut call.may_leave_now) {
                    env.count("trainers that left without waiting", 1);
                    attempt.cache.group.leave_now(now, self.rank);
                }
            }
            if let Err(missing) = self.check_hosts(now, &call, attempt, env) {
                drop(attempt.cache.group.cancel(call.pending));
                self.handle_error(missing, attempt, env);
            } else if env.now < deadline {
                self.wakes_at = if env.now < halfway { halfway } else { deadline };
                if call.is_first_update {
                    self.wakes_at = self.wakes_at.min(env.now + PAUSE);
                }
                if env.plan.has_launcher {
                    self.wakes_at = self.wakes_at.min(env.now + WATCH_INTERVAL);
                }
                self.call = Some(call);
            } else {
                let outage = attempt.cache.group.cancel(call.pending);
                self.trace(format_args!("times out: {outage:?}"), attempt, env);
                self.handle_timeout(attempt, env);
            }
            return;
        };
        assert!(is_expected, "asleep: nobody woke the trainer whose {:?} was ready", self.actions[0]);
        attempt.note_losses();
        self.wakes_at = env.after_scheduling();
        match result {
            Ok(outcome) => self.complete(&call, outcome, shared, attempt, env),
            Err(error) => self.handle_error(error, attempt, env),
        }
    }

    fn check_hosts(
        &self,
        now: Time,
        call: &Calling,
        attempt: &mut WorkerLife,
        env: &Env,
    ) -> Result<(), Error> {
        if env.plan.has_launcher { attempt.cache.group.check_hosts(now, &call.pending) } else { Ok(()) }
    }

    /// Whether its host has taken up a new term, for which it has then planned to regroup.
    fn plan_regroup(&mut self, attempt: &mut WorkerLife, env: &mut Env) -> bool {
        let is_trainer = !self.is_reader && !self.is_leaving;
        let Some(membership) = attempt.membership.as_mut().filter(|_| is_trainer) else { return false };
        membership.update(attempt.worker, env);
        if membership.term.number == self.company {
            return false;
        }
        // Under torchft a step that the hosts have committed is handed over in any case.
        let step = self.actions.pop_front().filter(|it| matches!(it, Action::Step(_)) && env.chance(0.5));
        self.actions = step.into_iter().flat_map(|step| [Action::LeaveRounds, step]).collect();
        if self.actions.is_empty() {
            self.objection = Default::default();
        }
        self.actions.push_back(Action::Regroup(membership.term));
        true
    }

    fn is_regrouping(&self) -> bool {
        matches!(self.actions.back(), Some(Action::Regroup(_)))
    }

    /// Begins the next call, unless the next action is none.
    fn begin(&mut self, now: Time, attempt: &mut WorkerLife, env: &mut Env) -> Option<Calling> {
        if self.actions.is_empty() {
            self.plan_iteration(attempt, env);
        }
        let action = self.actions[0].clone();
        self.step = if self.is_reader { attempt.first_trainers_step } else { self.step };
        let batches = match &action {
            Action::Prefetch(batches, _)
            | Action::Lookup(batches)
            | Action::Read(batches)
            | Action::Evaluate(batches)
            | Action::Step(batches) => attempt.usable(batches),
            _ => Vec::new(),
        };
        match self.drive(now, &batches, attempt, env) {
            Next::OwnCall => {}
            Next::Task(call) => return Some(*call),
            Next::Nothing => return None,
        }
        let named = || batches.iter().map(|(table, batch)| (table.handle, batch.clone())).collect();
        let call = match action {
            Action::Prefetch(_, steps_ahead) => Call::Prefetch { batches: named(), steps_ahead },
            Action::Lookup(_) => Call::Lookup(named()),
            Action::Read(_) | Action::Evaluate(_) => Call::Read(named()),
            Action::Step(_) => Call::Step(self.all_gradients(&batches, attempt, env)),
            Action::Passage | Action::Errand(_) => unreachable!("they are the driver's"),
            Action::Flush(tables) => Call::Control(Control::Flush(
                tables
                    .map(|all| all.iter().flat_map(|&i| &attempt.tables[i].1).map(|it| it.handle).collect()),
            )),
            Action::Evict(table) => {
                Call::Control(Control::Evict(attempt.tables[table].1.iter().map(|it| it.handle).collect()))
            }
            Action::Reopen => Call::Control(Control::Claim(
                attempt.tables.iter().flat_map(|it| &it.1).map(|it| (it.handle, Claim::None)).collect(),
            )),
            Action::EmptySteps(_) => Call::Drain,
            Action::Settle(_) => Call::Control(Control::Settle),
            Action::Leave => {
                attempt.end_job(env);
                env.launcher.iter_mut().for_each(|launcher| _ = launcher.leavers.insert(attempt.worker));
                Call::Control(Control::Leave)
            }
            Action::LeaveRounds => Control::LeaveRounds.into(),
            Action::Regroup(term) => Control::Regroup(term).into(),
            Action::Stop => Call::Stop(Error::Closed),
            Action::Verdict(_) => Control::Verdict.into(),
            Action::Object(objection, is_void) => {
                self.actions.pop_front();
                self.objection = (objection, is_void);
                return None;
            }
            Action::Think => {
                self.actions.pop_front();
                self.wakes_at = env.now + env.up_to(env.plan.think * 2);
                return None;
            }
            Action::Drain => {
                env.count("drains", 1);
                let steps = attempt.cache.group.steps_to_drain();
                self.actions[0] = steps.map_or(Action::Flush(None), |_| Action::Settle(self.step));
                if let Some(steps @ 1..) = steps {
                    // A drain must give the bits of its steps taken one by one, which is how the calm run takes them.
                    // But a batch may be announced for after a short one, and would then be read ahead.
                    match env.plan.drains_step_by_step && steps > 4 {
                        true => {
                            (0..steps).for_each(|_| self.actions.push_front(Action::Step(Batches::new())))
                        }
                        false => self.actions.push_front(Action::EmptySteps(steps)),
                    }
                }
                return None;
            }
        };
        self.trace(format_args!("begins {:?}", Summary(&self.actions[0])), attempt, env);
        self.waits_since.get_or_insert(env.now);
        let is_tentative = env.plan.has_tentative_steps
            && self.objection.0 == Objection::Possible
            && matches!(self.actions.get(1), Some(Action::Verdict(_)))
            && attempt.cache.group.steps_to_drain().is_some();
        env.count("tentative steps", is_tentative.into());
        let may_leave_now = matches!(call, Call::Control(Control::Leave));
        Some(Calling {
            is_first_update: matches!(call, Call::Step(_)) && !attempt.has_taken_generations(self.rank),
            pending: PendingCall::new(now, self.rank, call)
                .with_objection(if is_tentative { Objection::Tentative } else { self.objection.0 })
                .with_versions(
                    self.rank.0 % 2 == 1 || self.driver.as_ref().is_some_and(Driver::has_hot_rows),
                ),
            began: env.now,
            batches,
            may_leave_now,
            is_task: false,
        })
    }

    fn plan_iteration(&mut self, attempt: &mut WorkerLife, env: &mut Env) {
        let script = env.plan.script;
        match script {
            Some(iterations) if self.workload.iterations() == iterations => {
                (self.actions, self.is_leaving) = ([Action::Drain, Action::Leave].into(), true);
            }
            _ if self.has_just_saved(attempt, env) => {
                attempt.has_saved = true;
                self.leave();
            }
            None if attempt.is_finishing => self.leave(),
            _ if attempt.has_no_table() => self.actions.push_back(Action::Think),
            _ if self.plan_regroup(attempt, env) => {}
            _ if self.is_reader => self.actions = self.workload.next_reading(&mut env.rng).into(),
            _ => {
                self.actions = self.workload.next_iteration().into();
                if env.plan.script.is_some() && self.rank == Rank(0) && env.chance(0.03) {
                    self.actions.push_front(Action::Evaluate(self.workload.draw_batches(&mut env.rng)));
                }
            }
        }
    }

    /// Whether it has drained for a save from which a new attempt is to resume.
    fn has_just_saved(&self, attempt: &WorkerLife, env: &Env) -> bool {
        let save =
            env.plan.windows.filter(|it| it.resumes && attempt.number == 0).and_then(|it| it.saves_after);
        save == Some(self.workload.iterations())
    }

    fn leave(&mut self) {
        self.actions = [if self.is_reader { Action::Think } else { Action::Leave }].into();
        self.is_leaving = true;
    }

    fn all_gradients(
        &self,
        batches: &[(OpenTable, Arc<Batch>)],
        attempt: &WorkerLife,
        env: &Env,
    ) -> Vec<Gradients> {
        let checked = batches.iter().map(|(table, batch)| {
            let (values, lr) = self.gradients(table, batch, attempt, env);
            Gradients::new(table.handle, batch.clone(), values, lr).expect("the gradients are valid")
        });
        checked.collect()
    }

    fn gradients(
        &self,
        table: &OpenTable,
        batch: &Batch,
        attempt: &WorkerLife,
        env: &Env,
    ) -> (Vec<f32>, f32) {
        let spec = &table.info.spec;
        let column = counting::is_counting(spec).then_some(attempt.worker);
        // Empty steps may come between the beginning of a step and its hand-over.
        let step = if env.plan.windows.is_some() { self.workload.iterations() } else { self.step };
        let scale =
            if column.is_none() && env.plan.varies_lr { 1.0 / (1 + step / 4 % 3) as f32 } else { 1.0 };
        (self.workload.gradients(step, spec, column, batch), spec.optimizer.lr() * scale)
    }

    fn complete(
        &mut self,
        call: &Calling,
        outcome: Outcome,
        mut shared: Option<&mut Driver>,
        attempt: &mut WorkerLife,
        env: &mut Env,
    ) {
        let action = self.actions.pop_front().expect("it was under way");
        let first_tried = self.waits_since.take().unwrap_or(env.now);
        let outcome = self.report(&action, call, outcome, attempt, env);
        attempt.longest_wait = attempt.longest_wait.max(env.now - first_tried);
        attempt.check_stats(None, env);
        let caller = Caller {
            rank: if self.is_reader { READER } else { self.rank },
            step: self.step,
            began: call.began,
        };
        match (&action, outcome) {
            (_, Outcome::Rows(fetched)) => {
                for ((table, batch), fetched) in call.batches.iter().zip(&fetched) {
                    let mut rows = copy_out(table, batch, fetched);
                    let driver = self.driver.as_mut().or(shared.as_deref_mut());
                    if let (Action::Lookup(_), Some(driver)) = (&action, driver) {
                        driver.patch(table, batch, &mut rows);
                    }
                    self.trace(format_args!("gets {rows:?}"), attempt, env);
                    rules::show_rows(attempt.id(), &table.info, &rows.ids, env);
                    if matches!(action, Action::Lookup(_)) {
                        rules::look_up(attempt.id(), caller, table.info.id, env);
                    }
                    let promises = attempt.promises.of(table.info.id);
                    let kind = match action {
                        Action::Lookup(_) => Kind::Lookup,
                        _ => Kind::Read,
                    };
                    match kind {
                        Kind::Lookup => promises.check_lookup(
                            caller,
                            &rows,
                            attempt.may_have_ended || self.is_reader,
                            env,
                        ),
                        _ => promises.check_read(caller, &rows, env),
                    }
                    if !matches!(action, Action::Evaluate(_)) {
                        env.transcribe(attempt.worker, caller, kind, rows);
                    }
                }
            }
            (&Action::Verdict(expected), Outcome::Verdict { is_void }) => {
                env.count("void steps heard of", is_void.into());
                let is_cut_short = attempt.may_have_ended
                    || attempt.has_lost_a_host(env)
                    || attempt.is_in_later_history
                    || attempt.company() != self.company;
                assert!(
                    is_void == expected || (is_void && is_cut_short),
                    "verdict: a step is void: {is_void}"
                );
            }
            (_, Outcome::Accepted { pending }) => {
                let is_void = !matches!(action, Action::Errand(_)) && std::mem::take(&mut self.objection).1;
                let counted = if is_void { &[] } else { &call.batches[..] };
                for (table, batch) in counted {
                    *attempt.handed_over.entry(table.handle).or_default() += batch.distinct().len() as u64;
                }
                // A host that has left its rounds takes a step back at once.
                if attempt.company() != self.company {
                    attempt.note_losses();
                }
                for (table, batch) in counted {
                    let (id, ids) = (table.info.id, batch.distinct().to_vec());
                    attempt.promises.of(id).check_update(caller, &ids);
                    env.oracle.accept(attempt.worker, id, &ids);
                    let (values, lr) = self.gradients(table, batch, attempt, env);
                    let rows = Rows { table: id, ids, values, versions: Vec::new() };
                    env.transcribe(attempt.worker, caller, Kind::Gradients { lr }, rows);
                }
                let updates =
                    Vec::from_iter(counted.iter().map(|(table, batch)| (&table.info, batch.distinct())));
                rules::accept_step(attempt.id(), Caller { began: first_tried, ..caller }, &updates, env);
                attempt.promises.check_in_doubt(pending);
                self.trace(format_args!("has handed its step over"), attempt, env);
                let steps = match action {
                    Action::EmptySteps(steps) | Action::Errand(Errand::EmptySteps(steps)) => steps.into(),
                    _ => 1,
                };
                (self.step, attempt.steps) = (self.step + steps, attempt.steps + steps);
                if self.rank == Rank(0) {
                    attempt.first_trainers_step = self.step;
                }
            }
            (&Action::Regroup(term), _) => {
                env.count("regroups", 1);
                (self.company, self.step) = (term.number, first_checked_step(term.number, &env.plan));
                self.workload = attempt.workload(self.rank, env);
                self.driver = attempt.windows(self.rank, env).map(Driver::new);
                attempt.note_regroup();
                let caller = Caller { step: self.step, ..caller };
                attempt.promises.all().for_each(|promises| promises.check_flush(caller));
                if self.rank == Rank(0) {
                    attempt.first_trainers_step = self.step;
                }
            }
            (Action::Flush(None) | Action::Settle(_), _) => {
                let mut caller = caller;
                if let Action::Settle(began) = action {
                    let ended = *env.drains.entry((self.company, began)).or_insert(self.step);
                    assert_eq!(ended, self.step, "unequal: the drain of step {began} ends in two steps");
                    caller.step = began;
                }
                attempt.promises.all().for_each(|promises| promises.check_flush(caller));
                attempt.check_stats(Some(caller), env);
                assert_eq!(
                    self.told_lost,
                    attempt.lost(),
                    "silent: a flush succeeds after unreported losses"
                );
            }
            // What is still pending afterwards would be reported as lost, and so excused.
            (Action::Leave, _) if self.is_closer() => {
                let caller = Caller { step: u64::MAX, ..caller };
                attempt.promises.all().for_each(|promises| promises.check_flush(caller));
                attempt.check_stats(Some(caller), env);
            }
            (&Action::Evict(table), _) => {
                attempt.tables[table].1.iter().for_each(|it| rules::evict(attempt.id(), it.info.id, env))
            }
            (Action::Reopen, _) => {
                env.count("tables reopened after a load", 1);
                for table in attempt.tables.iter().flat_map(|it| &it.1) {
                    env.rules.generations.iter_mut().for_each(|it| it.reopen(attempt.id(), table.info.id));
                }
            }
            (Action::Flush(Some(tables)), _) => {
                for table in tables.iter().flat_map(|&i| &attempt.tables[i].1) {
                    attempt.promises.of(table.info.id).check_flush(caller);
                }
            }
            _ => {}
        }
    }

    /// Unless it moves on, the trainer makes the call again, which has accepted nothing.
    fn handle_error(&mut self, error: Error, attempt: &mut WorkerLife, env: &mut Env) {
        self.trace(format_args!("hears: {error}"), attempt, env);
        self.stop_driving();
        if self.driver.as_mut().is_some_and(|it| it.forgives(&error)) {
            return;
        }
        match error {
            Error::UpdatesLost(Lost { refused, unknown, reason }) => {
                let is_a_bug = match &*reason {
                    Error::Refused(Cause::Other(why)) if why.contains("expired") => !attempt.has_lost_rows(),
                    Error::Refused(Cause::Other(why)) if why.contains("more shards") => {
                        !env.oracle.has_refused_a_round()
                    }
                    Error::Refused(Cause::Other(why)) => !attempt.is_declared_differently(why, env),
                    Error::Refused(Cause::Conflict(_)) => !env.oracle.has_shut_out(attempt.worker),
                    reason => matches!(reason, Error::Refused(Cause::Internal(_))),
                };
                assert!(!is_a_bug, "refused: worker {} lost updates, because {reason}", attempt.worker);
                env.transcript.is_cut |= *reason == Error::HistoryChanged;
                self.told_lost += refused + unknown;
                if matches!(*reason, Error::Refused(Cause::Conflict(_))) {
                    self.handle_conflict(attempt, env);
                }
            }
            Error::HistoryChanged | Error::Refused(Cause::JobEnded { .. }) if attempt.is_job => {
                env.transcript.is_cut |= error == Error::HistoryChanged;
                let has_reason =
                    attempt.may_have_ended || error == Error::HistoryChanged || attempt.has_lost_rows();
                assert!(has_reason, "ended: worker {} hears that {error}", attempt.worker);
                attempt.end_job(env);
                // All but steps go on working, until the history ends too.
                self.actions.pop_front();
                // A drain that has raised is over.
                self.actions.retain(|action| {
                    !matches!(action, Action::Settle(_) | Action::Verdict(_) | Action::Passage)
                });
                self.objection = Default::default();
                if error == Error::HistoryChanged || env.chance(0.5) {
                    self.leave();
                }
            }
            Error::HistoryChanged
            | Error::Refused(Cause::TableDropped { .. } | Cause::StalenessChanged { .. }) => {
                env.count("calls that found their table changed", 1);
                env.transcript.is_cut |= error == Error::HistoryChanged;
                attempt.must_reopen = true;
                self.wakes_at = env.now + PAUSE;
            }
            Error::HostMissing(absence) => self.handle_absence(&absence.hosts, attempt, env),
            _ => panic!("worker {} failed: {error}", attempt.worker),
        }
    }

    /// No `hosts` are named if another trainer of this host has stopped waiting for them.
    fn handle_absence(&mut self, hosts: &[u32], attempt: &mut WorkerLife, env: &mut Env) {
        let term = attempt.membership.as_ref().expect("only under a launcher is a host missed").term;
        if !hosts.is_empty() && attempt.membership.as_ref().is_some_and(|it| it.trainers_behind == 0) {
            env.count("hosts missed", 1);
            let is_another = |&host| host != term.host && host < term.hosts;
            assert!(hosts.iter().all(is_another), "misnamed: with {term}, hosts {hosts:?} are missing");
            if env.launcher.as_ref().is_some_and(|launcher| !launcher.have_left(term, hosts)) {
                env.count("hosts missed that had not left", 1);
            }
            env.launcher.iter_mut().for_each(|launcher| launcher.expel(term, hosts, &mut env.rng));
        }
        self.wakes_at = env.now + PAUSE;
        if attempt.is_finishing || attempt.may_have_ended {
            self.leave();
        } else if self.is_regrouping() {
            self.actions.drain(..self.actions.len() - 1);
            self.objection = Default::default();
        } else {
            self.plan_regroup(attempt, env);
        }
    }

    /// A trainer that is shut out may try on for a while. Then it reopens its tables, or starts another job.
    fn handle_conflict(&mut self, attempt: &mut WorkerLife, env: &mut Env) {
        match (self.is_leaving || env.chance(0.5), attempt.is_job) {
            (true, _) => {}
            (false, true) => self.leave(),
            (false, false) => self.actions.push_front(Action::Reopen),
        }
    }

    fn handle_timeout(&mut self, attempt: &mut WorkerLife, env: &mut Env) {
        env.count("calls timed out", 1);
        self.stop_driving();
        self.wakes_at = env.now;
        match self.actions[0] {
            Action::Stop => drop(self.actions.pop_front()),
            Action::Leave if !attempt.is_finishing && env.plan.script.is_none() && env.chance(0.2) => {
                self.actions.pop_front();
            }
            Action::Leave => {}
            _ if attempt.has_lost_a_host(env) => self.leave(),
            _ if self.is_regrouping() => {}
            // Its next call has to take the job the rest of the way.
            Action::Passage if env.plan.script.is_none() && env.chance(0.5) => drop(self.actions.pop_front()),
            _ => drop(self.plan_regroup(attempt, env)),
        }
    }

    fn trace(&self, what: std::fmt::Arguments, attempt: &WorkerLife, env: &Env) {
        let thread = if self.is_reader { "reader" } else { "trainer" };
        env.trace_at(
            Trace::Calls,
            format_args!("worker {} {thread} {} in step {} {what}", attempt.worker, self.rank, self.step),
        );
    }
}

fn copy_out(table: &OpenTable, batch: &Batch, fetched: &FetchedRows) -> Rows {
    let ids = batch.distinct().to_vec();
    let (values, mut versions) = (fetched.values().to_vec(), vec![Version(0); ids.len()]);
    fetched.copy_versions_to(&mut versions);
    assert!(values.iter().all(|value| value.is_finite()), "wrong row: a value is missing or not finite");
    Rows { table: table.info.id, ids, values, versions }
}

/// An action with only the distinct ids of its batches.
struct Summary<'a>(&'a Action);

impl std::fmt::Debug for Summary<'_> {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let ids =
            |batches: &Batches| Vec::from_iter(batches.iter().map(|it| (it.0, it.1.distinct().to_vec())));
        match self.0 {
            Action::Prefetch(batches, ahead) => write!(f, "a prefetch {ahead} ahead of {:?}", ids(batches)),
            Action::Lookup(batches) => write!(f, "a lookup of {:?}", ids(batches)),
            Action::Read(batches) | Action::Evaluate(batches) => write!(f, "a read of {:?}", ids(batches)),
            Action::Step(batches) => write!(f, "a step on {:?}", ids(batches)),
            other => other.fmt(f),
        }
    }
}
