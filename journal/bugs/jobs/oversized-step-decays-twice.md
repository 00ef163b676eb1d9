# A step that was too large for its round decayed rows several times

**Found by** the model that fixed [early pushes](early-push-decays-twice.md), as a gap in that fix.

**How it showed.** Three synchronous hosts each had 17 MB of gradients for a shard, where their share of a round was 11. After three steps rows had decayed up to nine times.

**Cause.** What does not fit in the round follows in a plain push. That added the decay again, although the round or another host's excess already had.

**Fix.** Such a push is marked (`Contents::Excess`), and a shard remembers the log position of each writer's latest round. A row that has changed since then gets no more decay. Both follow from the log, so backups and replays agree.

**Cost.** One position for each synchronous writer, in memory and in a shard's header. A write from outside the job between a round and its excess makes that row miss one decay.

**What stays.** The excess still takes an optimizer step of its own, as any early push under a lease does, and it still warns. A job with an exact table still ends with an error, [before the step where its size is known](oversized-exact-step-was-applied.md). One step on the whole sum would need a round of several log entries that commit and apply as one. That was not built.

**Test.** `test_a_step_that_is_too_large_for_its_round_decays_each_row_once` in `tests/jobs/test_decay_under_leases.py`.
