//! A store that lost the map, or holds an old one, costs no row and gives no table's id to another.

use embank_planted::Bug;
use embank_sim::Mode;

use crate::seeds::{all_seeds, assert_caught_within, each_seed};

#[test]
fn forty_power_cuts_with_an_old_or_lost_map_keep_the_promises() {
    assert!(each_seed(Mode::OldMap, 40).iter().all(|counters| counters["maps rewritten"] > 0));
}

#[test]
fn epochs_that_no_saved_map_has_are_found_in_the_logs() {
    all_seeds(Mode::LostEpochs, 20);
}

#[test]
fn each_of_the_three_defences_is_needed() {
    for bug in [Bug::ForgetsMap, Bug::ObeysUnsavedCatalog, Bug::TrustsStoredMap] {
        assert_caught_within(0..1000, Mode::OldMap, bug, &["reused:", "stranded:"]);
    }
}
