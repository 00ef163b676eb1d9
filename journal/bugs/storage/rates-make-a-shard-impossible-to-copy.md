# A worker could make a shard impossible to copy

**How it showed.** A worker gave each of 3,700 tables 1,025 learning rates. When a server was lost, the first block of each new copy was over the limit of a frame.

**The cause.** That block has every table's recent rates, and only each table's were bounded.

**The fix.** After a round, each table keeps at most 2^19 / tables rates, which comes to under 10 MB. That follows from the log, so replicas agree. No row changes: hosts send each row's own rate, and
the rounds of earlier releases, whose rows do step at the remembered ones, are replayed without the bound.

**What it cost.** With over 512 tables, a pass over them in each round.

**A corner, fixed later.** Restores bring rates too, and several of them could pass the limit before any round came. One that leaves more than twice the bound is now followed by an empty round.

**The tests.** `many_rates.rs`, in `crates/shard/tests` and in `crates/checkpoint/tests`.
