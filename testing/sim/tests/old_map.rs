//! A store that lost the map, or holds an old one, costs no row and gives no table's id to another.

mod seeds;

use embank_planted::Bug;
use embank_sim::Mode;

use crate::seeds::first_seed;

#[test]
fn forty_power_cuts_with_an_old_or_lost_map_keep_the_promises() {
    let outcome = |seed| Mode::OldMap.run(seed).unwrap_or_else(|why| panic!("seed {seed}: {why}"));
    assert!((0..40).map(outcome).all(|counters| counters["maps rewritten"] > 0));
}

#[test]
fn epochs_that_no_saved_map_has_are_found_in_the_logs() {
    for seed in 0..20 {
        assert_eq!(Mode::LostEpochs.run(seed).map(drop), Ok(()), "seed {seed}");
    }
}

#[test]
fn each_of_the_three_defences_is_needed() {
    for bug in [Bug::ForgetsMap, Bug::ObeysUnsavedCatalog, Bug::TrustsStoredMap] {
        let is_caught = |seed| {
            let outcome = embank_planted::with(bug, || Mode::OldMap.run(seed));
            outcome.is_err_and(|why| why.contains("reused:") || why.contains("stranded:"))
        };
        let seed = first_seed(1000, is_caught).unwrap_or_else(|| panic!("{bug:?} was not caught"));
        println!("{bug:?} is caught by seed {seed}");
        assert_eq!(Mode::OldMap.run(seed).map(drop), Ok(()), "seed {seed} fails without {bug:?} too");
    }
}
