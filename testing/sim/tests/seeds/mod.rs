//! Runs seeds side by side. Each follows from its number alone, so the results are those of a plain loop.

#![allow(dead_code, reason = "no test uses all of it")]

use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use embank_sim::{Counters, Mode};

/// The lowest seed under `count` for which `is_wanted` holds.
pub fn first_seed(count: u64, is_wanted: impl Fn(u64) -> bool + Sync) -> Option<u64> {
    let (next, lowest) = (AtomicU64::new(0), AtomicU64::new(count));
    let search = || {
        while let Some(seed) = Some(next.fetch_add(1, Relaxed)).filter(|&seed| seed < lowest.load(Relaxed)) {
            if is_wanted(seed) {
                lowest.fetch_min(seed, Relaxed);
            }
        }
    };
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(search))));
    Some(lowest.into_inner()).filter(|&seed| seed < count)
}

/// Every seed under `count` must keep the promises. Returns what happened in all.
pub fn all_seeds(mode: Mode, count: u64) -> Counters {
    let total = Mutex::new(Counters::new());
    let is_broken = |seed| {
        let add = |counters: Counters| {
            let mut total = total.lock().expect("nothing panics under the lock");
            counters.into_iter().for_each(|(what, times)| *total.entry(what).or_default() += times);
        };
        mode.run(seed).map(add).inspect_err(|why| println!("seed {seed}: {why}")).is_err()
    };
    assert_eq!(first_seed(count, is_broken), None, "this seed breaks a promise");
    total.into_inner().expect("nothing panics under the lock")
}
