//! The thread on which a client prepares and announces batches, so that its trainer need not wait for that.
//!
//! Errands run in order, and every call whose result could depend on them first waits until they have run. A lookup does
//! not: a trainer makes one just after it has announced a later batch.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::error::{Error, Result, worse};
use crate::options::INTERRUPT_CHECK_INTERVAL;
use crate::side_by_side::{is_interrupted, wait_on_behalf};

/// With so many waiting, a caller waits too.
const MAX_ERRANDS: usize = 64;

type Errand = Box<dyn FnOnce() -> Result<()> + Send>;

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
    /// A loss is reported only once, so the next call that waits must do that. It finds other errors by itself.
    untold: Option<Error>,
    has_thread: bool,
    is_over: bool,
}

impl Errands {
    pub fn add(&self, interrupted: fn() -> bool, errand: Errand) -> Result<()> {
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

    /// Waits until all have run. Each is over within the client's timeout.
    pub fn wait(&self, interrupted: fn() -> bool) -> Result<()> {
        let mut state = self.0.state.lock();
        while state.unfinished > 0 {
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
            let Some(errand) = state.queue.pop_front() else {
                self.is_idle.notify_all();
                if state.is_over {
                    return;
                }
                self.has_work.wait(&mut state);
                continue;
            };
            let run = || std::panic::catch_unwind(std::panic::AssertUnwindSafe(errand));
            if let Ok(Err(lost @ Error::UpdatesLost(_))) = MutexGuard::unlocked(&mut state, run) {
                state.untold = state.untold.take().into_iter().chain([lost]).reduce(worse);
            }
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
