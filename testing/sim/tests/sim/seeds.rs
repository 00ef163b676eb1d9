//! Runs seeds side by side. Each follows from its number alone, so the results are those of a plain loop.

use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::resume_unwind;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use embank_planted::Bug;
use embank_sim::{Counters, Mode};

/// Far more than any planted bug needs, so that a change to the simulator does not make the search flaky.
const SEEDS_TO_SEARCH: u64 = 2000;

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
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(count as usize);
    std::thread::scope(|scope| {
        for thread in Vec::from_iter((0..threads).map(|_| scope.spawn(search))) {
            thread.join().unwrap_or_else(|panic| resume_unwind(panic));
        }
    });
    Some(lowest.into_inner()).filter(|&seed| seed < count)
}

/// What `run` gives for each seed under `count`, in order.
pub fn map_seeds<T: Send>(count: u64, run: impl Fn(u64) -> T + Sync) -> Vec<T> {
    struct NameOnPanic(u64);
    impl Drop for NameOnPanic {
        fn drop(&mut self) {
            if std::thread::panicking() {
                println!("seed {} has failed", self.0);
            }
        }
    }
    let results = Mutex::new(BTreeMap::new());
    first_seed(count, |seed| {
        let _name = NameOnPanic(seed);
        let result = run(seed);
        results.lock().expect("nothing panics under the lock").insert(seed, result);
        false
    });
    results.into_inner().expect("nothing panics under the lock").into_values().collect()
}

/// Every seed under `count` must keep the promises. Returns what happened in each.
pub fn each_seed(mode: Mode, count: u64) -> Vec<Counters> {
    map_seeds(count, |seed| mode.run(seed).unwrap_or_else(|why| panic!("{mode:?}, seed {seed}: {why}")))
}

/// Every seed under `count` must keep the promises. Returns what happened in all.
pub fn all_seeds(mode: Mode, count: u64) -> Counters {
    total(each_seed(mode, count))
}

pub fn total(runs: Vec<Counters>) -> Counters {
    let mut total = Counters::new();
    runs.into_iter().flatten().for_each(|(what, times)| *total.entry(what).or_default() += times);
    total
}

/// Some seed must fail under the `bug` for one of the `reasons`, and pass without it.
pub fn assert_caught_in(mode: Mode, bug: Bug, reasons: &[&str]) {
    assert_caught_within(0..SEEDS_TO_SEARCH, mode, bug, reasons);
}

/// The same, among these `seeds`.
pub fn assert_caught_within(seeds: Range<u64>, mode: Mode, bug: Bug, reasons: &[&str]) {
    let is_caught = |seed| {
        let result = embank_planted::with(bug, || mode.run(seed));
        result.is_err_and(|why| reasons.iter().any(|reason| why.contains(reason)))
    };
    let place = first_seed(seeds.end - seeds.start, |place| is_caught(seeds.start + place));
    let seed = seeds.start + place.unwrap_or_else(|| panic!("{bug:?} passed the seeds {seeds:?}"));
    println!("{bug:?} is caught by seed {seed}");
    assert_eq!(mode.run(seed).map(drop), Ok(()), "seed {seed} fails without {bug:?} too");
}
