//! The promises hold while cold rows' pushes and prefetches give way to late reads.

use embank_sim::run_with_late_reads;

#[test]
fn two_hundred_random_seeds_keep_the_promises() {
    for seed in 0..200 {
        run_with_late_reads(seed, false).unwrap_or_else(|why| panic!("seed {seed}: {why}"));
    }
}
