//! Roll-backs in place under random faults, and the six ways to get one wrong.

use embank_planted::Bug;
use embank_sim::Mode;

use crate::seeds::{all_seeds, assert_caught_in};

#[test]
fn a_roll_back_gives_the_saved_rows_and_a_reader_follows_it() {
    let counters = all_seeds(Mode::RollBacks, 60);
    assert!(counters["shards rolled back"] > 100 && counters["loads that spared unchanged rows"] > 100);
}

#[test]
fn each_flaw_of_a_roll_back_is_caught() {
    for (bug, reason) in [
        (Bug::LoadedRowLooksUnchanged, "a reader differs"),
        (Bug::HeirServesOldId, "version fell:"),
        (Bug::HigherVersionStays, "differs from the save"),
        (Bug::UndoSparesNewRows, "differs from the save"),
        (Bug::LateLoadReachesHeir, "differs from the save"),
        (Bug::DeltaOfClosedTable, "half a roll-back:"),
    ] {
        assert_caught_in(Mode::RollBacks, bug, &[reason]);
    }
}
