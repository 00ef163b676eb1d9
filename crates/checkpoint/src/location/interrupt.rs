//! Ends the waits for a store that is silent, on every thread of a call, once that call has been interrupted.
//!
//! A caller's `interrupted` answers only on its own thread, and only once. So the answer is kept here.

use std::cell::OnceCell;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::thread::{self, ThreadId};
use std::time::{Duration, Instant};

/// How often a wait asks whether to give up.
pub const INTERRUPT_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// What a request still gets after an interrupt, so that a store which answers is left with no lock and no upload.
const GRACE: Duration = Duration::from_millis(1500);

thread_local! {
    static STOP: OnceCell<Arc<AtomicBool>> = const { OnceCell::new() };
}

/// Makes this thread one of a pool whose work is given up once `stop` is set.
pub fn stop_with(stop: Arc<AtomicBool>) {
    STOP.with(|cell| _ = cell.set(stop));
}

/// Whether the pool that this thread belongs to should stop.
pub fn is_stopped() -> bool {
    STOP.with(|stop| stop.get().is_some_and(|stop| stop.load(Relaxed)))
}

/// What all users of one location share.
#[derive(Default)]
pub(super) struct Interrupt {
    caller: OnceLock<(ThreadId, fn() -> bool)>,
    has_come: AtomicBool,
    /// A request has used up its grace since, so no other gets any.
    is_hopeless: AtomicBool,
}

impl Interrupt {
    pub fn ask_on_this_thread(&self, interrupted: fn() -> bool) {
        let _ = self.caller.set((thread::current().id(), interrupted));
    }

    pub fn note(&self) {
        self.has_come.store(true, Relaxed);
    }

    pub fn has_come(&self) -> bool {
        if !self.has_come.load(Relaxed)
            && self.caller.get().is_some_and(|&(id, ask)| id == thread::current().id() && ask())
        {
            self.note();
        }
        self.has_come.load(Relaxed)
    }

    /// Whether to give up a request. The `grace` is that request's, and is none at first.
    pub fn ends(&self, grace: &mut Option<Instant>) -> bool {
        let has_come = self.has_come();
        let is_over = (has_come || is_stopped()) && grace.get_or_insert_with(Instant::now).elapsed() > GRACE;
        if has_come && is_over {
            self.is_hopeless.store(true, Relaxed);
        }
        is_over || self.is_hopeless.load(Relaxed)
    }
}
