//! A job's way to its cache if the job may train in windows.
//!
//! It passes the trainer's calls on, and carries out what [`Windows`] asks for around them. A job that can never use
//! windows does not have one, and pays nothing.

use std::cell::Cell;
use std::sync::Arc;
use std::time::{Duration, Instant};

use embank_cache::{
    Buffer, Control, Objection, Outcome, Purpose, Task, TrainerCall, WhyOut, WindowStats, WindowStep, Windows,
};
use embank_wire::Cause;
use parking_lot::{Mutex, ReentrantMutex, ReentrantMutexGuard};

use crate::error::{Error, Result, worse};
use crate::options::INTERRUPT_CHECK_INTERVAL;
use crate::session::{Answer, Floats, Given, Operand, Operation, Session};
use crate::side_by_side::is_interrupted;

/// Replaces some floats with their sums over all trainers of all of a job's hosts. It may round them, but must give all
/// trainers the same bits. All call it in the same steps, with equally many floats.
///
/// If it fails, so does the step. A repeated step calls it again with the same gradients, so an all-reduce that has timed
/// out should then wait for the sum that it has begun, and not begin another.
pub type AllReduce = Box<dyn FnMut(&mut [f32]) -> Result<()> + Send>;

/// The same, but it takes the floats and gives them back. So it can keep them if it fails while another thread, or a
/// collective that has timed out, may still write to them.
pub type OwningAllReduce = Box<dyn FnMut(Vec<f32>) -> Result<Vec<f32>> + Send>;

pub(crate) struct Windowed {
    cache: Arc<dyn Session>,
    /// This lock is never held while waiting, so announcements and counts need not wait for a step.
    windows: Mutex<Windows>,
    /// Held by the thread that carries out tasks. It has the all-reduce, unless that thread is doing so already, as
    /// when a signal's handler has interrupted it.
    driver: ReentrantMutex<Cell<Option<OwningAllReduce>>>,
    /// An error that came after a step was accepted, and that no later call would meet by itself.
    untold: Mutex<Option<Error>>,
    /// Those of the trainer's latest step.
    positions: Mutex<embank_wire::Positions>,
    /// Where the trainer stood when it first tried its latest step, unless it has drained since.
    before_step: Mutex<Option<Position>>,
    interrupted: fn() -> bool,
}

#[derive(Clone, Copy)]
struct Position {
    steps_taken: u64,
    empty_steps: u64,
}

/// The right to carry out tasks.
struct Driver<'a> {
    guard: ReentrantMutexGuard<'a, Cell<Option<OwningAllReduce>>>,
    all_reduce: Option<OwningAllReduce>,
}

impl Windowed {
    pub fn new(
        cache: Arc<dyn Session>,
        windows: Windows,
        all_reduce: OwningAllReduce,
        interrupted: fn() -> bool,
    ) -> Self {
        let driver = ReentrantMutex::new(Cell::new(Some(all_reduce)));
        let (untold, positions, before_step) = Default::default();
        Self { cache, windows: Mutex::new(windows), driver, untold, positions, before_step, interrupted }
    }

    pub fn stats(&self) -> WindowStats {
        self.windows.lock().stats()
    }

    pub fn steps_ahead(&self) -> u32 {
        self.windows.lock().steps_ahead()
    }

    pub fn may_enter(&self) -> bool {
        self.windows.lock().may_enter()
    }

    pub fn sums_next_step(&self) -> bool {
        self.windows.lock().sums_next_step()
    }

    /// See [`Windows::forgo`].
    pub fn forgo(&self, why: WhyOut) -> Result<()> {
        self.windows.lock().forgo(why)
    }

    /// How many empty steps the job has taken to enter and leave windows. Those that a step has had to take first count
    /// only once that step is accepted, since the rise of the job's `next_step` tells an interrupted trainer that it was.
    pub fn empty_steps(&self) -> u64 {
        self.position().empty_steps
    }

    fn position(&self) -> Position {
        let windows = self.windows.lock();
        let now = Position { steps_taken: windows.steps_taken(), empty_steps: windows.empty_steps() };
        self.before_step.lock().filter(|it| it.steps_taken == now.steps_taken).unwrap_or(now)
    }

    /// See [`Windows::end`].
    pub fn end(&self) {
        self.windows.lock().end();
    }

    fn announce(&self, steps_ahead: u32, operands: &mut [Operand], timeout: Duration) -> Result<Answer> {
        let batches = Vec::from_iter(operands.iter().map(|it| (it.table, it.batch.clone())));
        let mut windows = self.windows.lock();
        if windows.is_announced(&batches, steps_ahead) {
            return Ok(Answer::Done);
        } else if !windows.is_changing_path() {
            drop(windows);
            self.cache.call(&Operation::Prefetch { steps_ahead }, operands, timeout)?;
            windows = self.windows.lock();
        }
        windows.note_announcement(&batches, steps_ahead);
        Ok(Answer::Done)
    }

    fn look_up(&self, operands: &mut [Operand], timeout: Duration) -> Result<Answer> {
        if self.windows.lock().holds_up_lookups() {
            match self.drive(&mut self.driver(timeout)?, Purpose::Lookup, &mut [], timeout) {
                // Rows can be looked up after another trainer has ended the job.
                Ok(()) | Err(Error::Refused(Cause::JobEnded { .. })) => {}
                Err(error) => return Err(error),
            }
        }
        if !self.windows.lock().has_hot_rows() {
            return self.cache.call(&Operation::Lookup, operands, timeout);
        }
        operands.iter_mut().for_each(|it| it.floats = Floats::Wanted { versions: true });
        let answer = self.cache.call(&Operation::Lookup, operands, timeout)?;
        let mut windows = self.windows.lock();
        for Operand { table, batch, floats } in operands {
            if let Floats::Found(rows) = floats {
                #[allow(
                    unsafe_code,
                    reason = "a copy of all rows would cost more than the hot rows' whole step"
                )]
                // SAFETY: the lookup has just returned these rows.
                let values = unsafe { rows.values.get_mut() };
                windows.patch(*table, batch, values, &mut rows.versions);
            }
        }
        Ok(answer)
    }

    /// Once the cache has accepted the gradients, the step has succeeded. If the job then cannot finish entering or
    /// leaving windows, the trainer's next call goes on with that.
    fn step(&self, objection: Objection, operands: &mut [Operand], timeout: Duration) -> Result<Answer> {
        let mut driver = self.driver(timeout)?;
        let earlier = self.position();
        *self.before_step.lock() = Some(earlier);
        let untold = self.untold.lock().take();
        let prepared = untold.map_or_else(|| self.drive(&mut driver, Purpose::Lookup, &mut [], timeout), Err);
        let stepped = prepared.map_err(|error| with_updates_of(operands, error)).and_then(|()| {
            self.windows.lock().begin_step(Given::of(operands)?.gradients, objection)?;
            self.drive(&mut driver, Purpose::Step, operands, timeout)
        });
        let is_accepted = self.windows.lock().steps_taken() > earlier.steps_taken;
        match stepped {
            Err(told_once @ (Error::UpdatesLost(_) | Error::HistoryChanged)) if is_accepted => {
                *self.untold.lock() = Some(told_once);
                Ok(Answer::Done)
            }
            _ if is_accepted => Ok(Answer::Done),
            // A question that finds the agent gone or the job over leaves it to the hand-over to count the lost updates.
            Err(Error::Refused(Cause::AgentLost { .. } | Cause::JobEnded { .. })) => {
                let positions = self.positions.lock().clone();
                self.cache.call(&Operation::Step(objection, None, None, positions), operands, timeout)
            }
            Err(error) => Err(error),
            Ok(()) => Err(Error::Invalid("the job has left its rounds in the middle of a step".into())),
        }
    }

    fn drain(&self, timeout: Duration) -> Result<Answer> {
        let mut driver = self.driver(timeout)?;
        self.windows.lock().begin_drain()?;
        *self.before_step.lock() = None;
        self.drive(&mut driver, Purpose::Drain, &mut [], timeout)?;
        let steps = self.steps_to_drain(timeout)?;
        let answer = self.cache.call(&Operation::Drain, &mut [], timeout)?;
        self.windows.lock().note_drain(steps);
        Ok(answer)
    }

    /// Carries out tasks until none is left or one fails. The `operands` are those of the trainer's own step.
    fn drive(
        &self,
        driver: &mut Driver<'_>,
        purpose: Purpose,
        operands: &mut [Operand],
        timeout: Duration,
    ) -> Result<()> {
        loop {
            let task = self.windows.lock().next(purpose);
            match task {
                None => return Ok(()),
                Some(Task::AllReduce(buffer)) => {
                    let sums = driver.all_reduce.as_mut().expect("a driver has it")(buffer)?;
                    self.windows.lock().finish_sum(sums)?;
                }
                Some(Task::Call(call)) => {
                    let steps = if let TrainerCall::Drain = call { self.steps_to_drain(timeout)? } else { 0 };
                    let outcome = match self.make(call, operands, timeout) {
                        Ok(Answer::HotRows(windows)) => Outcome::HotRows(windows),
                        Ok(Answer::Ages(ages)) => Outcome::Ages(ages),
                        Ok(_) => Outcome::Done,
                        Err(error) if self.windows.lock().forgives(&error) => continue,
                        Err(error) => return Err(error),
                    };
                    self.windows.lock().finish_call(outcome, steps)?;
                }
            }
        }
    }

    fn make(&self, call: TrainerCall, own: &mut [Operand], timeout: Duration) -> Result<Answer> {
        match call {
            TrainerCall::Prefetch { batches, steps_ahead } => {
                let operands =
                    batches.into_iter().map(|(table, batch)| Operand { table, batch, floats: Floats::None });
                self.cache.call(&Operation::Prefetch { steps_ahead }, &mut Vec::from_iter(operands), timeout)
            }
            TrainerCall::Step { gradients, objection, window } => {
                let operands = if gradients.is_some() { own } else { &mut [] };
                let window = window.map(Box::<WindowStep>::new);
                let positions = self.positions.lock().clone();
                self.cache.call(
                    &Operation::Step(objection, window, self.stats().why_out, positions),
                    operands,
                    timeout,
                )
            }
            TrainerCall::Drain => self.cache.call(&Operation::Drain, &mut [], timeout),
            TrainerCall::Control(Control::Settle) => self.cache.await_drain(timeout).map(|()| Answer::Done),
            TrainerCall::Control(control) => self.cache.call(&Operation::Control(control), &mut [], timeout),
        }
    }

    fn steps_to_drain(&self, timeout: Duration) -> Result<u32> {
        match self.cache.call(&Operation::StepsToDrain, &mut [], timeout)? {
            Answer::StepsToDrain(Some(steps)) => Ok(steps),
            _ => Ok(0),
        }
    }

    fn driver(&self, timeout: Duration) -> Result<Driver<'_>> {
        let began = Instant::now();
        loop {
            if let Some(guard) = self.driver.try_lock_for(INTERRUPT_CHECK_INTERVAL) {
                let why = "a job in windows cannot be stepped, drained or looked up from within its own all_reduce, or \
                           from a signal's handler in the middle of such a call";
                let all_reduce = Some(guard.take().ok_or_else(|| Error::Invalid(why.into()))?);
                return Ok(Driver { guard, all_reduce });
            } else if is_interrupted(self.interrupted) {
                return Err(Error::Interrupted);
            } else if began.elapsed() >= timeout {
                return Err(Error::unavailable(format!(
                    "timed out after {timeout:?}: another thread's call on the job is still under way"
                )));
            }
        }
    }
}

impl Session for Windowed {
    fn call(&self, operation: &Operation, operands: &mut [Operand], timeout: Duration) -> Result<Answer> {
        if let Operation::Step(objection, ..) = *operation {
            *self.positions.lock() = operation.positions();
            return self.step(objection, operands, timeout);
        }
        let untold = self.untold.lock().take_if(|_| operation.reports_losses());
        match (operation, untold) {
            (Operation::Close(_), Some(untold)) => {
                Err(self.cache.call(operation, operands, timeout).err().into_iter().fold(untold, worse))
            }
            (_, Some(untold)) => Err(untold),
            (&Operation::Prefetch { steps_ahead }, _) => self.announce(steps_ahead, operands, timeout),
            (Operation::Lookup, _) => self.look_up(operands, timeout),
            (Operation::Drain, _) => self.drain(timeout),
            (Operation::Control(control), _) => {
                let verdict = self.windows.lock().verdict();
                if let (Control::Verdict | Control::Withdraw, Some(is_void)) = (control, verdict) {
                    return Ok(Answer::Verdict { is_void });
                }
                let answer = self.cache.call(operation, operands, timeout)?;
                match (control, &answer) {
                    (Control::Open { table, .. }, &Answer::Opened(handle)) => {
                        self.windows.lock().open(handle, table)
                    }
                    (Control::Evict(tables), _) => {
                        tables.iter().for_each(|&it| self.windows.lock().note_eviction(it))
                    }
                    _ => {}
                }
                Ok(answer)
            }
            _ => self.cache.call(operation, operands, timeout),
        }
    }

    fn buffer(&self, floats: usize) -> Buffer {
        self.cache.buffer(floats)
    }

    fn confirm(&self) {
        self.cache.confirm();
    }

    fn has_retired(&self) -> bool {
        self.cache.has_retired()
    }
}

impl Drop for Driver<'_> {
    fn drop(&mut self) {
        self.guard.set(self.all_reduce.take());
    }
}

/// A step that reports the loss of its agent counts its own updates among those in doubt, and its caller relies on that.
fn with_updates_of(step: &[Operand], mut error: Error) -> Error {
    if let Error::UpdatesLost(lost) = &mut error
        && matches!(*lost.reason, Error::Refused(Cause::AgentLost { .. }))
    {
        lost.unknown += step.iter().map(|it| it.batch.distinct().len() as u64).sum::<u64>();
    }
    error
}
