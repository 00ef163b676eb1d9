//! Under the compact wire too, replicas agree to the bit, a retry is the same bytes, and every update counts once.

use embank_sim::run_with_compact_wire;

#[test]
fn two_hundred_random_seeds_keep_the_promises() {
    for seed in 0..200 {
        run_with_compact_wire(seed, false).unwrap_or_else(|why| panic!("seed {seed}: {why}"));
    }
}
