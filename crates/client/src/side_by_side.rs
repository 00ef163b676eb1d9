//! Blocking calls on several caches at once, so that they share one timeout and each has the whole of it.

use std::cell::OnceCell;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, mpsc};

use crate::error::{Result, worse};
use crate::options::INTERRUPT_CHECK_INTERVAL;

thread_local! {
    /// Set on a thread that waits on behalf of a caller. Only the caller's own can tell that it was interrupted.
    static INTERRUPTION: OnceCell<Arc<AtomicBool>> = const { OnceCell::new() };
}

/// Whether the call that this thread makes is to give up. `interrupted` is [`crate::Options::interrupted`].
pub(crate) fn is_interrupted(interrupted: fn() -> bool) -> bool {
    let passed_on = INTERRUPTION.try_with(|cell| cell.get().map(|it| it.swap(false, Relaxed)));
    passed_on.ok().flatten().unwrap_or_else(interrupted)
}

/// Has this thread's calls give up when the `flag` is set, and never otherwise.
pub(crate) fn wait_on_behalf(flag: Arc<AtomicBool>) {
    INTERRUPTION.with(|cell| drop(cell.set(flag)));
}

/// Makes a `call` for each of the `items`. If updates are lost, the error counts them all.
pub(crate) fn for_each<T: Sync>(
    items: &[T],
    interrupted: fn() -> bool,
    call: impl Fn(&T) -> Result<()> + Sync,
) -> Result<()> {
    if items.len() < 2 {
        return items.iter().try_for_each(call);
    }
    std::thread::scope(|scope| {
        let (running, ended) = mpsc::channel::<()>();
        let flags = Vec::from_iter(items.iter().map(|_| Arc::new(AtomicBool::new(false))));
        let threads = Vec::from_iter(items.iter().zip(&flags).map(|(item, flag)| {
            let (running, flag, call) = (running.clone(), flag.clone(), &call);
            std::thread::Builder::new().name("embank-close".into()).spawn_scoped(scope, move || {
                let _running = running;
                wait_on_behalf(flag);
                call(item)
            })
        }));
        drop(running);
        while ended.recv_timeout(INTERRUPT_CHECK_INTERVAL) == Err(mpsc::RecvTimeoutError::Timeout) {
            if interrupted() {
                flags.iter().for_each(|flag| flag.store(true, Relaxed));
            }
        }
        let results = threads.into_iter().zip(items).map(|(thread, item)| match thread {
            Ok(thread) => thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)),
            Err(_no_thread) => call(item),
        });
        results.filter_map(Result::err).reduce(worse).map_or(Ok(()), Err)
    })
}
