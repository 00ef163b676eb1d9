//! Roll-backs under random faults, and five ways to get one wrong.

use embank_planted::Bug;
use embank_sim::Mode;

use crate::seeds::{all_seeds, assert_caught_in};

#[test]
fn a_roll_back_gives_the_saved_rows_and_a_reader_follows_it() {
    let counters = all_seeds(Mode::RollBacks, 60);
    assert!(counters["shards rolled back"] > 100 && counters["steps beside a roll-back"] > 100);
}

#[test]
fn each_flaw_of_a_roll_back_is_caught() {
    for (bug, reason) in [
        (Bug::LoadedRowLooksUnchanged, "a reader differs"),
        (Bug::TwinServesOldId, "version fell:"),
        (Bug::RestoreSkipsRows, "differs from the save"),
        (Bug::LateLoadReachesNextTwin, "differs from the save"),
        (Bug::ReadsHalfLoadedTwin, "half a roll-back:"),
    ] {
        assert_caught_in(Mode::RollBacks, bug, &[reason]);
    }
}
