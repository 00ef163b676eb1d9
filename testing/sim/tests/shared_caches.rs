//! The promises hold when the trainers of each host share a cache, and the checks catch the bugs planted there.

use embank_planted::Bug;
use embank_sim::run_with_shared_caches;

#[test]
fn two_hundred_random_seeds_keep_the_promises() {
    let mut joint_steps = 0;
    for seed in 0..200 {
        let counters = run_with_shared_caches(seed, false).unwrap_or_else(|why| panic!("seed {seed}: {why}"));
        joint_steps += counters.get("numbered steps").unwrap_or(&0);
    }
    assert!(joint_steps > 10_000);
    assert_eq!(run_with_shared_caches(0, false), run_with_shared_caches(0, false));
}

#[test]
fn each_bug_in_the_sharing_is_caught_for_its_own_reason() {
    for (bug, reason) in [
        (Bug::JointStepDropsGradient, "own updates:"),
        (Bug::JointStepIgnoresBound, "write bound:"),
        (Bug::LookupOvertakesStep, "own updates:"),
        (Bug::ServesEarlyRows, "read bound:"),
        (Bug::ServesDroppedCopy, "version fell:"),
        (Bug::WaitsForDeadTrainer, "stuck:"),
    ] {
        let run = |seed| embank_planted::with(bug, || run_with_shared_caches(seed, false));
        let seed = (0..2000).find(|&seed| run(seed).is_err_and(|why| why.contains(reason)));
        let seed = seed.unwrap_or_else(|| panic!("{bug:?} never failed with {reason}"));
        println!("{bug:?} is caught by seed {seed}");
        assert_eq!(
            run_with_shared_caches(seed, false).map(drop),
            Ok(()),
            "seed {seed} fails without {bug:?} too"
        );
    }
}
