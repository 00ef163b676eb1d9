# A test of `salvage` met a flush that was half done

**Found by** a run of all tests on busy cores.

**How it showed.** Three cases of `test_every_row_that_damage_has_spared_comes_out_exactly` failed, since damage to an extent cost no row, and damage to the log left rows out.

**Cause.** The fixture took a manifest for the end of the first flush, and killed the server. A flush writes a manifest after each extent, so one shard still had its whole log, and only some of its rows in extents. `salvage` was right.

**Fix.** The fixture has a planned stop flush the log, checks that it did, and then adds the later updates. The assertions are unchanged.

**Test.** That test, eight at once on three cores.
