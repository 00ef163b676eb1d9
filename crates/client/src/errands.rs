//! The thread on which a client prepares and announces batches, so that its trainer need not wait for that.
//!
//! Errands run in order, and every call whose result could depend on them first waits until they have run. A lookup does
//! not: a trainer makes one just after it has announced a later batch.
//!
//! An errand that times out stays first in line. The next call that waits has it tried again, and fails if it does.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use embank_wire::Cause;
use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::error::{Error, Result, worse};
use crate::options::INTERRUPT_CHECK_INTERVAL;
use crate::side_by_side::{is_interrupted, wait_on_behalf};

/// With so many waiting, a caller waits too.
const MAX_ERRANDS: usize = 64;

type Errand = Box<dyn FnMut() -> Result<()> + Send>;

/// The thread starts with the first errand, and ends when this is closed or dropped.
#[derive(Default)]
pub(crate) struct Errands(Arc<Shared>);

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    has_work: Condvar,
    is_idle: Condvar,
    interruption: Arc<AtomicBool>,
}

#[derive(Default)]
struct State {
    queue: VecDeque<Errand>,
    /// Those in the queue, and any that is running.
    unfinished: usize,
    /// A loss or a panic, which the next call that waits must report. It finds any lasting error by itself.
    untold: Option<Error>,
    /// Why the first in the queue has failed. None runs until this is taken.
    stall: Option<Error>,
    has_thread: bool,
    is_over: bool,
}

impl Errands {
    pub fn add(&self, interrupted: fn() -> bool, mut errand: Errand) -> Result<()> {
        if self.0.state.lock().unfinished >= MAX_ERRANDS {
            self.wait(interrupted)?;
        }
        let mut state = self.0.state.lock();
        if state.is_over {
            return Err(Error::Closed);
        } else if !state.has_thread {
            let shared = self.0.clone();
            state.has_thread =
                std::thread::Builder::new().name("embank-ahead".into()).spawn(move || shared.run()).is_ok();
        }
        if !state.has_thread {
            drop(state);
            return errand();
        }
        state.queue.push_back(errand);
        state.unfinished += 1;
        drop(state);
        self.0.has_work.notify_one();
        Ok(())
    }

    /// Waits until all have run. Each try is over within the client's timeout.
    pub fn wait(&self, interrupted: fn() -> bool) -> Result<()> {
        let mut state = self.0.state.lock();
        if state.stall.take().is_some() {
            self.0.has_work.notify_one();
        }
        while state.unfinished > 0 {
            if let Some(stall) = &state.stall {
                return Err(stall.clone());
            }
            let has_timed_out = self.0.is_idle.wait_for(&mut state, INTERRUPT_CHECK_INTERVAL).timed_out();
            if has_timed_out && MutexGuard::unlocked(&mut state, || is_interrupted(interrupted)) {
                return Err(Error::Interrupted);
            }
        }
        state.untold.take().map_or(Ok(()), Err)
    }

    /// Like [`Self::wait`], but cuts short any that is blocked. It returns the loss that one has heard of.
    pub fn hurry(&self) -> Result<()> {
        let mut state = self.0.state.lock();
        while state.unfinished > 0 {
            self.0.interruption.store(true, Relaxed);
            if state.stall.take().is_some() {
                self.0.has_work.notify_one();
            }
            self.0.is_idle.wait_for(&mut state, INTERRUPT_CHECK_INTERVAL);
        }
        self.0.interruption.store(false, Relaxed);
        let untold = state.untold.take();
        drop(state);
        untold.map_or(Ok(()), Err)
    }

    /// Takes no more.
    pub fn close(&self) {
        self.0.state.lock().is_over = true;
        self.0.has_work.notify_one();
    }
}

impl Drop for Errands {
    fn drop(&mut self) {
        self.close();
    }
}

impl Shared {
    fn run(&self) {
        wait_on_behalf(self.interruption.clone());
        stop_preempting();
        let mut state = self.state.lock();
        loop {
            let is_stalled = state.stall.is_some();
            let Some(mut errand) = state.queue.pop_front_if(|_| !is_stalled) else {
                self.is_idle.notify_all();
                if state.is_over {
                    (state.unfinished, state.stall) = (0, None);
                    let stalled = std::mem::take(&mut state.queue);
                    drop(state);
                    return drop(stalled);
                }
                self.has_work.wait(&mut state);
                continue;
            };
            let run = || std::panic::catch_unwind(std::panic::AssertUnwindSafe(&mut errand));
            let untold = match MutexGuard::unlocked(&mut state, run) {
                Ok(Err(stall @ Error::Unavailable(_))) if !self.interruption.load(Relaxed) => {
                    state.stall = Some(stall);
                    state.queue.push_front(errand);
                    continue;
                }
                Ok(Err(lost @ Error::UpdatesLost(_))) => Some(lost),
                Ok(_) => None,
                Err(_) => Some(Cause::Internal("the announcement of a batch has panicked".into()).into()),
            };
            // It may hold the last reference to the client, whose end takes this lock.
            MutexGuard::unlocked(&mut state, || drop(errand));
            state.untold = state.untold.take().into_iter().chain(untold).reduce(worse);
            state.unfinished -= 1;
        }
    }
}

/// On a host with no idle core, waking this thread would otherwise take the core of the trainer that it is to relieve.
#[allow(unsafe_code)]
fn stop_preempting() {
    #[cfg(target_os = "linux")]
    // SAFETY: all zeros are a valid priority, and the kernel only reads that. If it refuses, the thread merely preempts.
    let _ = unsafe { libc::sched_setscheduler(0, libc::SCHED_BATCH, &std::mem::zeroed()) };
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Adds one that times out so many times, and then notes its `name`.
    fn add(errands: &Errands, done: &Arc<Mutex<String>>, name: char, mut timeouts: u32) {
        let done = done.clone();
        let errand = move || match timeouts.checked_sub(1) {
            Some(left) => {
                timeouts = left;
                Err(Error::unavailable("the agent is paused"))
            }
            None => {
                done.lock().push(name);
                Ok(())
            }
        };
        errands.add(|| false, Box::new(errand)).unwrap();
    }

    #[test]
    fn one_that_times_out_fails_the_calls_that_wait_until_it_has_run_in_its_turn() {
        let (errands, done) = Default::default();
        add(&errands, &done, 'a', 3);
        add(&errands, &done, 'b', 0);
        let failures = (0..4).take_while(|_| errands.wait(|| false).is_err()).count();
        // The first try may have ended before the first wait began.
        assert!((2..=3).contains(&failures));
        assert_eq!(*done.lock(), "ab");
    }

    #[test]
    fn a_close_gives_up_one_that_keeps_timing_out() {
        let (errands, done) = Default::default();
        add(&errands, &done, 'a', u32::MAX);
        assert!(errands.wait(|| false).is_err());
        assert!(errands.hurry().is_ok() && errands.wait(|| false).is_ok());
    }

    #[test]
    fn a_panic_reaches_the_next_call_that_waits() {
        let errands = Errands::default();
        errands.add(|| false, Box::new(|| panic!("on purpose"))).unwrap();
        assert!(matches!(errands.wait(|| false), Err(Error::Refused(Cause::Internal(_)))));
        assert!(errands.wait(|| false).is_ok());
    }
}
