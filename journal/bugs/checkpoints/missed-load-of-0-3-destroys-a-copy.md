# A copy that missed a load under 0.3 destroyed its rows

**Found by** a model that tested the latest fixes.

**How it showed.** A server was down during `restore --overwrite --storage int16` under 0.3, and until after the upgrade. Both holders were lost, and `accept-loss` left 0 of its 1,000 rows and no orphan. An import of the same shape did that too.

**The cause.** [A missed load](missed-change-of-shape-destroys-a-copy.md) was known only by ids that 0.3 did not store, so it passed for a drop.

**The fix.** A shard also keeps an orphan if one change drops a table with rows and brings a loaded one of that name, whose load it has missed. It hands no rows down on the name alone, since a drop may have come between.

**What it cost.** A copy that missed a real drop and a load under the same name leaves an orphan too.

**What is left.** `accept-loss` does not name such a table, and the runbook says so. The catalog cannot tell it from any other imported one, so the command would wait to count them all.

**The test.** `a_missed_load_of_release_0_3_strands_the_rows_of_its_namesake` in `crates/shard/tests/shard/heirs.rs`.
