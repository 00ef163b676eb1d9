//! Where callers and the router meet: one lock, one clock, and a way for each to wake the other.

use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use embank_wire::Time;
use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::sync::Notify;

use crate::connection::NetworkStats;
use crate::error::{Error, Result, timed_out};
use crate::options::{INTERRUPT_CHECK_INTERVAL, Options};
use crate::state::ClientState;

pub(crate) struct Shared {
    pub options: Options,
    pub state: Mutex<ClientState>,
    pub traffic: Arc<Mutex<NetworkStats>>,
    pub wake_router: Notify,
    pub wake_callers: Condvar,
    origin: Instant,
}

impl Shared {
    pub fn new(options: Options, state: ClientState) -> Self {
        Self {
            options,
            state: Mutex::new(state),
            traffic: Arc::default(),
            wake_router: Notify::new(),
            wake_callers: Condvar::new(),
            origin: Instant::now(),
        }
    }

    /// Read it with the lock held, so that the caches never see time run backwards.
    pub fn now(&self) -> Time {
        Time(0) + self.origin.elapsed()
    }

    /// Sends what the host asks, and wakes whoever a call has given something to do. Says whether there was news.
    pub fn finish_call(&self, state: &mut ClientState) -> bool {
        state.send(self.now());
        let has_news = state.host.take_news();
        if has_news {
            self.wake_callers.notify_all();
        }
        // The router would otherwise sleep through a timer.
        if let Some(due) =
            state.host.next_timer().filter(|&due| state.router_due.is_none_or(|planned| due < planned))
        {
            state.router_due = Some(due);
            self.wake_router.notify_one();
        }
        has_news
    }

    /// Calls `poll` now and after all news until it is ready, for `timeout` at most.
    pub fn wait<T>(
        &self,
        state: &mut MutexGuard<'_, ClientState>,
        timeout: Duration,
        mut poll: impl FnMut(&mut ClientState, Time) -> Poll<Result<T>>,
    ) -> Result<T> {
        let deadline = self.now() + timeout;
        let mut next_check = self.now() + INTERRUPT_CHECK_INTERVAL;
        loop {
            let now = self.now();
            let polled = poll(state, now);
            let has_news = self.finish_call(state);
            if let Poll::Ready(result) = polled {
                return result;
            } else if now >= deadline {
                return Err(timed_out(timeout, state.outage()));
            } else if now < next_check && has_news {
                // This thread was not waiting yet when the others were woken, and the news may be for it.
            } else if now < next_check {
                self.wake_callers.wait_for(state, next_check.min(deadline) - now);
            } else if MutexGuard::unlocked(state, self.options.interrupted) {
                return Err(Error::Interrupted);
            } else {
                next_check = self.now() + INTERRUPT_CHECK_INTERVAL;
            }
        }
    }
}
