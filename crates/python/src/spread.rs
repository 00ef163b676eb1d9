//! Spreads many tables' work over threads that end with the call, and so survive no fork.

use std::sync::Mutex;

/// Starting a thread costs about as much as so many ids do.
const IDS_A_THREAD: usize = 8192;

/// Does `work` on each of the `items`, which have so many `ids` in all, on `threads` at most.
pub(crate) fn for_each<T: Send>(items: &mut [T], ids: usize, threads: usize, work: impl Fn(&mut T) + Sync) {
    let threads = threads.min(items.len()).min(ids / IDS_A_THREAD);
    let left = Mutex::new(items.iter_mut());
    let next = || left.lock().expect("nothing panics while it is held").next();
    let run = || std::iter::from_fn(next).for_each(&work);
    std::thread::scope(|scope| {
        // If no thread can be had, this one does it all.
        (1..threads).for_each(|_| drop(std::thread::Builder::new().spawn_scoped(scope, run)));
        run();
    });
}
