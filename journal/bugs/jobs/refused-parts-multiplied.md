# A free-running host's refused parts multiplied

**Found by** a model that ran the scripts of earlier bugs on a build with checks, which is slower. `0b440a62` does the same in such a build.

**How it showed.** Two free-running hosts took five steps of 1.2 million new ids, or 156 MB in all. Their primary received 3 GB in 22 s, and both hosts ended with `UpdatesLost` at their timeout.

**Cause.** The pushes behind a refused one are refused too, and each refusal has a host send again. Plain pushes then go one at a time, but parts of rounds were exempt. If the refusals came further apart than a host's pause, as they do for large parts or on a slow link, each brought a new copy of all parts.

**Fix.** Only the parts of a synchronous round are exempt. A free-running round closes by its timer, and so does not need them all.

A first attempt had a host ignore the refusals behind the first. The primary still received 5 GB, probably because it does not refuse in order.

**Cost.** After a refusal, a free-running host has one part on its way, and one more for each acknowledgement.

**Test.** `parts_do_not_multiply_on_a_slow_link_while_their_shard_refuses_them` in `crates/cache/tests/cache/free_running.rs`.
