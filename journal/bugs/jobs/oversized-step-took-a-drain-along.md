# A step that was too large took the rest of its drain along

**Found by** a review of 0.5.

**How it showed.** If one of a drain's steps passed the bound on a round, its host also reported all other unapplied steps on that shard as lost.

**Cause.** The refusal closes the writer, and the host gave up every pending push with it.

**Fix.** It strikes only that step's rows, and sends the others as plain pushes, like anything else that it holds when its job ends.

**Cost.** None. A drain that is refused for room is still given up whole, since its other steps would only wait for the same room.

**Test.** `a_drain_loses_only_the_step_that_was_too_large` in `crates/cache/tests/cache/large_steps.rs`.
