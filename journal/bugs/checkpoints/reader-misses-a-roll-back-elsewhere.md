# A reader misses a roll-back on another cluster

**Open. Found by** a model that tested saves, by reading. One that worked on serving reproduced it.

**How it shows.** A job goes back to an earlier save on a new cluster. `Reader(folder)` gives the later save's rows until the job saves again.

**Cause.** That roll-back leaves a mark which counts for its own cluster alone, and a reader has no cluster.

**Why no fix was built.** [An experiment beside a live job](../torch/roll-back-elsewhere-deletes-a-save.md) makes the same calls and leaves the same mark. A reader that heeded it, or raised, would let an experiment disturb production's evaluators. A fix needs a new argument that tells the reader its cluster.

**Since then** [saves have one order for readers and all clusters](../../design/order-of-saves.md). See `test_a_roll_back_elsewhere_counts_for_all_from_its_first_save_on`.
