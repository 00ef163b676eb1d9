//! Values that a forked child must neither use nor drop.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Once};

use pyo3::prelude::*;

pyo3::import_exception!(embank, Error);

/// How many forks lie between this process and the one that first made a value. Asking for the process's id would take a
/// system call for each table in each step.
static FORKS: AtomicU64 = AtomicU64::new(0);

/// A value that works only in the process that made it.
///
/// A forked child has the client's memory and sockets but not its thread, and its locks may be held
/// for ever. So the child gets an error instead, and never runs the destructor.
pub(crate) struct Unforked<T> {
    forks: u64,
    value: Option<Arc<T>>,
}

impl<T> Unforked<T> {
    pub fn new(value: T) -> Self {
        static COUNTING: Once = Once::new();
        COUNTING.call_once(count_forks);
        Self { forks: FORKS.load(Relaxed), value: Some(value.into()) }
    }

    pub fn get(&self) -> PyResult<&T> {
        self.shared().map(Arc::as_ref)
    }

    pub fn shared(&self) -> PyResult<&Arc<T>> {
        self.value.as_ref().filter(|_| self.forks == FORKS.load(Relaxed)).ok_or_else(|| {
            Error::new_err(
                "this client was made before a fork and cannot be used in the child: \
                 call embank.connect there, or start the child with the \"spawn\" method",
            )
        })
    }
}

impl<T> Drop for Unforked<T> {
    fn drop(&mut self) {
        if self.forks != FORKS.load(Relaxed) {
            std::mem::forget(self.value.take());
        }
    }
}

#[allow(unsafe_code)]
fn count_forks() {
    extern "C" fn in_child() {
        FORKS.fetch_add(1, Relaxed);
    }
    // SAFETY: the handler only changes an atomic, and Python never unloads a module.
    let status = unsafe { libc::pthread_atfork(None, None, Some(in_child)) };
    assert_eq!(status, 0, "there is memory for a handler of forks");
}
