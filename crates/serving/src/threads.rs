//! Works on several shards at once.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::thread;

use embank_checkpoint::Location;
use embank_checkpoint::interrupt::INTERRUPT_CHECK_INTERVAL;
use embank_wire::Result;
use parking_lot::Mutex;

/// Runs one of those steps of a delta that hold a reader's locks. None waits for a file or asks for an interrupt.
pub type Guard = fn(&mut dyn FnMut());

pub(crate) fn guarded<T>(guard: Guard, mut step: impl FnMut() -> T) -> T {
    let mut outcome = None;
    guard(&mut || outcome = Some(step()));
    outcome.expect("a guard runs its step")
}

/// Runs `work` for each of these `shards` on half of the cores, which leaves the others to lookups.
///
/// The caller's thread takes part, and the first failure ends the work.
pub(crate) fn for_each_shard<T: Send>(
    read_from: Option<&Location>,
    shards: Range<usize>,
    work: impl Fn(usize) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    let (next, done) = (AtomicUsize::new(shards.start), Mutex::new(BTreeMap::new()));
    let take_shards = || {
        for shard in std::iter::repeat_with(|| next.fetch_add(1, Relaxed)).take_while(|&it| it < shards.end) {
            let outcome = work(shard).inspect_err(|_| next.store(shards.end, Relaxed));
            done.lock().insert(shard, outcome);
        }
    };
    let (at_work, workers) = channel::<()>();
    thread::scope(|scope| {
        for _ in 1..shards.len().min(thread::available_parallelism().map_or(1, |cores| cores.get() / 2)) {
            let (at_work, take_shards) = (at_work.clone(), &take_shards);
            let help = move || {
                let _until_done = at_work;
                take_shards();
            };
            // Without another thread, the work only takes longer.
            let _ = thread::Builder::new().name("embank-reader".into()).spawn_scoped(scope, help);
        }
        take_shards();
        drop(at_work);
        // Only this thread can hear of an interrupt, which ends the others' waits for files.
        while workers.recv_timeout(INTERRUPT_CHECK_INTERVAL) == Err(RecvTimeoutError::Timeout) {
            let _ = read_from.map(Location::check_interrupt);
        }
    });
    done.into_inner().into_values().collect()
}
