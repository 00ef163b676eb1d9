//! Keeps a fork from copying a reader while a thread is inside it, with locks that nobody in the child would release.
//!
//! The gates are bare counters, since a child would inherit the queue of any real lock too.

use std::cell::Cell;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use pyo3::prelude::*;

const POLL_INTERVAL: Duration = Duration::from_micros(200);

/// In the order in which a fork shuts their gates, so that lookups go on while it waits for a delta.
#[derive(Clone, Copy)]
pub(crate) enum Work {
    Delta,
    Lookup,
}

struct Gate {
    calls: AtomicUsize,
    forks: AtomicUsize,
}

static GATES: [Gate; 2] = [const { Gate { calls: AtomicUsize::new(0), forks: AtomicUsize::new(0) } }; 2];

thread_local! {
    /// Other hooks of this thread's fork may use a reader.
    static IS_FORKING: Cell<bool> = const { Cell::new(false) };
}

/// Runs `call` between forks. The caller must not hold the GIL, and `call` must not wait for a file or run Python.
pub(crate) fn between_forks<T>(work: Work, call: impl FnOnce() -> T) -> T {
    let _inside = loop {
        let inside = Inside::new(work as usize);
        if IS_FORKING.get() || GATES[work as usize].forks.load(SeqCst) == 0 {
            break inside;
        }
        drop(inside);
        while GATES[work as usize].forks.load(SeqCst) > 0 {
            std::thread::sleep(POLL_INTERVAL);
        }
    };
    call()
}

#[pyfunction]
pub(crate) fn before_fork(py: Python<'_>) {
    IS_FORKING.set(true);
    py.detach(|| {
        for gate in &GATES {
            gate.forks.fetch_add(1, SeqCst);
            while gate.calls.load(SeqCst) > 0 {
                std::thread::sleep(POLL_INTERVAL);
            }
        }
    });
}

#[pyfunction]
pub(crate) fn after_fork_in_parent() {
    // The hooks may have been registered in the middle of this fork.
    if IS_FORKING.replace(false) {
        GATES.iter().for_each(|gate| _ = gate.forks.fetch_sub(1, SeqCst));
    }
}

#[pyfunction]
pub(crate) fn after_fork_in_child() {
    IS_FORKING.set(false);
    for gate in &GATES {
        gate.forks.store(0, SeqCst);
        gate.calls.store(0, SeqCst);
    }
}

/// One call, at the gate with this number.
struct Inside(usize);

impl Inside {
    fn new(gate: usize) -> Self {
        GATES[gate].calls.fetch_add(1, SeqCst);
        Self(gate)
    }
}

impl Drop for Inside {
    fn drop(&mut self) {
        GATES[self.0].calls.fetch_sub(1, SeqCst);
    }
}
