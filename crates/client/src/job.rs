//! One trainer's part in a declared job.

use std::collections::BTreeSet;
use std::sync::Arc;

use embank_cache::{Control, Handle, JobSpec, Objection, Term, WhyOut, WindowStats, Windows};
use embank_wire::{Cause, Step};
use parking_lot::Mutex;

use crate::caches::Caches;
use crate::calls::{Update, route_updates};
use crate::error::{Error, Result};
use crate::session::{Answer, Departure, Operation, Session};
use crate::table::Table;
use crate::windowed::Windowed;

/// A job, as [`crate::Client::job`] has declared it. Dropping it closes it.
///
/// Every trainer of a host, and of a synchronous job, calls [`Self::step`] and [`Self::drain`] in the same order.
pub struct Job {
    caches: Arc<Caches>,
    session: Arc<dyn Session>,
    /// That same session, or why the job can never use windows.
    windowed: Result<Arc<Windowed>, WhyOut>,
    name: String,
    progress: Mutex<Progress>,
}

struct Progress {
    spec: JobSpec,
    /// It leaves out the empty steps by which the job has entered and left windows.
    next_step: Step,
    /// Whether a drain has been handed over since the last step.
    is_drained: bool,
    /// Whether the last step is tentative, and has been neither confirmed nor withdrawn.
    is_undecided: bool,
    handovers: u64,
    /// The handover that was last dated, and all tables that any has been dated for.
    dated: Option<u64>,
    dated_tables: BTreeSet<Handle>,
    earlier_terms: BTreeSet<u64>,
}

impl Job {
    pub(crate) fn new(
        caches: Arc<Caches>,
        session: Arc<dyn Session>,
        windowed: Result<Arc<Windowed>, WhyOut>,
        spec: JobSpec,
    ) -> Self {
        Self {
            caches,
            session,
            windowed,
            name: spec.name.clone(),
            progress: Mutex::new(Progress {
                next_step: spec.first_step,
                is_drained: false,
                is_undecided: false,
                handovers: 0,
                dated: None,
                dated_tables: BTreeSet::new(),
                earlier_terms: BTreeSet::new(),
                spec,
            }),
        }
    }

    /// Takes this trainer's place for good, as any step or lookup would. From now on its closing or its death ends the
    /// job for its host. Until then it counts as one that has yet to come, and can be declared again.
    pub fn confirm(&self) {
        self.session.confirm();
    }

    /// How it was declared, or last regrouped.
    pub fn spec(&self) -> JobSpec {
        self.progress.lock().spec.clone()
    }

    /// The number of the step that this trainer is in. A job that resumes here takes it as its first.
    pub fn next_step(&self) -> Step {
        let progress = self.progress.lock();
        // Windows end with the first term.
        let windowed = self.windowed.as_ref().ok().filter(|_| progress.earlier_terms.is_empty());
        Step(progress.next_step.0 + windowed.map_or(0, |it| it.empty_steps()))
    }

    /// The same without the empty steps by which the job has entered and left windows. A batch that was announced for a
    /// step of this count need not be announced again, since the job itself does that after such steps.
    pub fn next_own_step(&self) -> Step {
        self.progress.lock().next_step
    }

    /// Whether it may yet train in windows, or vote on them. Otherwise it never calls its all-reduce.
    pub fn may_enter_windows(&self) -> bool {
        self.windowed.as_ref().is_ok_and(|it| it.may_enter())
    }

    /// Whether the next step may call the all-reduce. A [tentative](Objection::Tentative) step would then keep the job out
    /// of windows, or be refused in them.
    pub fn sums_next_step(&self) -> bool {
        self.windowed.as_ref().is_ok_and(|it| it.sums_next_step())
    }

    /// Keeps the job out of windows from now on. All trainers must call it between the same steps, and drain first if the
    /// job is in windows.
    pub fn forgo_windows(&self, why: WhyOut) -> Result<()> {
        self.windowed.as_ref().map_or(Ok(()), |it| it.forgo(why))
    }

    /// How many steps ahead its batches are best [announced](Table::prefetch). A job with fewer stays out of windows, or
    /// has shorter ones.
    pub fn steps_ahead(&self) -> u32 {
        self.windowed.as_ref().map_or(Windows::USUAL_STEPS_AHEAD, |it| it.steps_ahead())
    }

    /// What this trainer has done in windows.
    pub fn window_stats(&self) -> WindowStats {
        match &self.windowed {
            Ok(windowed) => windowed.stats(),
            &Err(why) => WindowStats { why_out: Some(why), ..WindowStats::default() },
        }
    }

    /// How many calls of [`Self::step`] have taken their gradients: those that were accepted, and any that has reported
    /// them as of unknown outcome because the agent was lost. The caller has to account only for the others'.
    pub fn handovers(&self) -> u64 {
        self.progress.lock().handovers
    }

    /// The hosts that [`Error::HostMissing`] last named in this term, unless they have come back. It works after a close too.
    pub fn missing_hosts(&self) -> Vec<u32> {
        self.session.counts(None, self.caches.timeout()).missing_hosts
    }

    /// Says that this trainer keeps gradients for these `tables` until its next step, so that none of their rows expires
    /// meanwhile. Only a step's first call reaches the cache, and one for a table that is new to it.
    pub fn date_step(&self, tables: &[&Table]) -> Result<()> {
        let handles =
            tables.iter().map(|table| Ok(self.caches.route(table.key)?.1)).collect::<Result<Vec<_>>>()?;
        let progress = self.progress.lock();
        let handover = Some(progress.handovers);
        if progress.dated == handover && handles.iter().all(|it| progress.dated_tables.contains(it)) {
            return Ok(());
        }
        drop(progress);
        self.session.call(
            &Operation::Control(Control::DateStep(handles.clone())),
            &mut [],
            self.caches.timeout(),
        )?;
        let mut progress = self.progress.lock();
        progress.dated = handover;
        progress.dated_tables.extend(handles);
        Ok(())
    }

    /// Hands over this trainer's gradients for its current step, if it has any: all of them or, if this fails, none.
    /// The step is then still open, and the call can be repeated.
    ///
    /// It waits only until the trainer's previous step has been sent, and not for the other trainers to reach this one.
    /// In windows, and in a vote on them, it also calls the job's all-reduce. If it fails after that, it must be repeated with
    /// the same gradients.
    pub fn step(&self, updates: &[Update<'_>]) -> Result<()> {
        self.step_with(updates, Objection::None)
    }

    /// The same for a step that any trainer may object to. All trainers of all hosts must then allow for that.
    pub fn step_with(&self, updates: &[Update<'_>], objection: Objection) -> Result<()> {
        let not_in_job = |update: &Update<'_>| {
            let (table, job) = (&update.table.description.name, &self.name);
            Err(Error::Invalid(format!(
                "table {table:?} is not in the job {job:?}. If it has been replaced since the job began, close the job and \
                 declare another"
            )))
        };
        if let Some(update) = updates.iter().find(|it| !Arc::ptr_eq(&it.table.caches, &self.caches)) {
            return not_in_job(update);
        }
        let (routed, mut operands) = route_updates(&self.caches, updates)?;
        let is_elsewhere =
            |&(session, _): &(usize, _)| !Arc::ptr_eq(&routed.sessions[session].0, &self.session);
        if let Some(place) = routed.tables.iter().position(is_elsewhere) {
            return not_in_job(&updates[place]);
        }
        self.caches.note_drained(&self.name, false);
        let positions = self.caches.positions.lock().clone();
        let step = Operation::Step(objection, None, self.windowed.as_ref().err().copied(), positions);
        let stepped = self.session.call(&step, &mut operands, self.caches.timeout());
        let mut progress = self.progress.lock();
        match &stepped {
            Ok(_) => {
                (progress.next_step, progress.is_drained) = (progress.next_step.next(), false);
                progress.is_undecided = objection == Objection::Tentative;
                progress.handovers += 1;
            }
            Err(Error::UpdatesLost(lost))
                if matches!(*lost.reason, Error::Refused(Cause::AgentLost { .. })) =>
            {
                progress.handovers += 1
            }
            Err(_) => {}
        }
        stepped.map(drop)
    }

    /// Whether this trainer's latest step is void, since some trainer has objected to it. None of its gradients then
    /// counts. It waits until all trainers have handed that step over, or until this host's have and one has objected.
    ///
    /// It confirms a [tentative](Objection::Tentative) step, or else withdraws it: see [`Control::Withdraw`].
    pub fn is_step_void(&self, confirms: bool) -> Result<bool> {
        self.progress.lock().is_undecided = false;
        let control = if confirms { Control::Verdict } else { Control::Withdraw };
        let answer = self.session.call(&Operation::Control(control), &mut [], self.caches.timeout())?;
        Ok(matches!(answer, Answer::Verdict { is_void: true }))
    }

    /// Returns once every update so far is acknowledged.
    ///
    /// A synchronous job takes empty steps until all row leases have ended, so it stays repeatable. It sends them all at
    /// once, and the timeout starts anew while updates are being acknowledged. If the call fails, it can be repeated.
    /// Other jobs simply flush.
    ///
    /// It fails if the job's history is over or a table was replaced, since what was acknowledged may then be gone.
    pub fn drain(&self) -> Result<()> {
        if self.progress.lock().is_undecided {
            let why =
                "under in_backward, step() must follow backward() before the job can be drained or saved";
            return Err(Error::Invalid(why.into()));
        }
        self.deliver_all()?;
        let JobSpec { hosts, trainers, .. } = self.spec();
        self.caches.check_rows_stand(&self.name, &*self.session, hosts > 1 || trainers > 1)?;
        self.settle()?;
        self.caches.note_drained(&self.name, true);
        Ok(())
    }

    fn deliver_all(&self) -> Result<()> {
        self.caches.catch_up()?;
        let call = |operation| self.session.call(&operation, &mut [], self.caches.timeout());
        let Answer::StepsToDrain(Some(steps)) = call(Operation::StepsToDrain)? else {
            return call(Operation::Control(Control::Flush(None))).map(drop);
        };
        // Without leases, it is the last step's round that waits for the other hosts. A new term has had none.
        let JobSpec { hosts, term, first_step, .. } = self.spec();
        let must_meet = hosts > 1 && term.is_some() && self.next_step() == first_step;
        let steps = steps.max(must_meet.into());
        if steps == 0 || self.progress.lock().is_drained {
            return self.settle();
        }
        call(Operation::Drain)?;
        let mut progress = self.progress.lock();
        (progress.next_step, progress.is_drained) = (Step(progress.next_step.0 + u64::from(steps)), true);
        drop(progress);
        self.session.await_drain(self.caches.timeout())
    }

    /// Returns once all that this host has sent is acknowledged, so that the round of its last step is closed. It sends
    /// nothing that is held.
    pub fn settle(&self) -> Result<()> {
        self.session.call(&Operation::Control(Control::Settle), &mut [], self.caches.timeout()).map(drop)
    }

    /// Stops waiting for the other hosts. This trainer may hand over one more step, which is applied without them, and
    /// must then [regroup](Self::regroup) or close. A close then waits for nobody.
    pub fn leave_rounds(&self) -> Result<()> {
        self.windowed.iter().for_each(|it| it.end());
        self.session.call(&Operation::Control(Control::LeaveRounds), &mut [], self.caches.timeout()).map(drop)
    }

    /// False for the present `term`. Fails for one that is impossible, or has the number of an earlier one.
    pub fn is_new_term(&self, term: Term) -> Result<bool> {
        let Progress { spec, earlier_terms, .. } = &*self.progress.lock();
        let like = if earlier_terms.contains(&term.number) { Some(term.number) } else { spec.term };
        Ok(spec.term() != term && JobSpec { term: like, ..spec.clone() }.next(term).map(|_| true)?)
    }

    /// Leaves the rounds of the present term, and begins `term` once every trainer of this host has asked for it and all
    /// their updates are acknowledged. It waits for no other host. If the call fails, it can be repeated.
    pub fn regroup(&self, term: Term) -> Result<()> {
        if self.is_new_term(term)? {
            self.windowed.iter().for_each(|it| it.end());
        }
        self.caches.catch_up()?;
        self.session.call(&Operation::Control(Control::Regroup(term)), &mut [], self.caches.timeout())?;
        let mut progress = self.progress.lock();
        let last = progress.spec.term();
        if last != term {
            progress.earlier_terms.insert(last.number);
            (progress.spec, progress.next_step, progress.is_drained) =
                (progress.spec.next(term)?, term.first_step, false);
        }
        Ok(())
    }

    /// Leaves the job, which then takes no more steps on this host, and flushes. Its tables go back to the client's
    /// own cache. Drain first if the last bits matter. If updates are lost, the error counts them.
    pub fn close(&self) -> Result<()> {
        self.close_with(Departure::Orderly)
    }

    /// The same, with a choice of whom to wait for.
    pub fn close_with(&self, departure: Departure) -> Result<()> {
        self.caches.end_job(&self.name, &self.session, departure, self.caches.timeout())
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        if let Err(error) = self.close() {
            tracing::error!(%error, "a job was dropped before its updates were acknowledged");
        }
    }
}
