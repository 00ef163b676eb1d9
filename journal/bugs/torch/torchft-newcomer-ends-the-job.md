# Under torchft, one host's scheduler, second optimizer or death ended sound hosts

**How it showed.** Found by a model that tested torchft jobs. A new host with an unhealed scheduler, or one that made the script's second optimizer, gave the others `UpdatesLost`. A survivor that read a weight got `HostMissing`.

**The cause.** A shard refuses whichever part of a round comes later, if they disagree in rate or kind. A reset of the rows' state needs all replicas to meet. Only lookups, steps and flushes handled a missing host.

**The fix.** Replicas compare their rates before the commit, and one that differs from the longest-running raises. Adopting that rate was rejected: the schedule would jump back when the older host left. The rates travel before the step's first all-reduce, so a change after `backward()` is not compared. At first they travelled last, and a model that tested the fix showed that they then met the gradients of a host that had skipped its step. A reset is refused. A read leaves the rounds and tries again.

**What it cost.** An all-reduce of 16 bytes a replica in each step. A second optimizer needs `accept_current_rows()`.

**The test.** The style `unhealed scheduler` and the second and third tests of `tests/pytorch/test_torchft_newcomers.py`.
