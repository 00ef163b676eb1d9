# One absent free-running host tripled the others' steps

**How it showed.** Eight free-running hosts trained on 32 shards until their rows had leases. One stopped, and the others then waited about half a second in every step.

**The cause.** The timer that keeps `flush_interval` made plain pushes between a host's parts. A plain push waits until the parts before it are acknowledged,
and the next part and the next read wait for it. So the host waited for its round, which without one host closes only by its timer.

**The fix.** A free-running host puts the timer's rows in its next part. The timer pushes plainly only while the host has no part unacknowledged, so a plain push
never waits for a round. Nothing is sent later than before, since such a push could not have gone until then either.

**What it cost.** Those rows now step in a round, as any row that is pushed early does, and not by themselves. Free-running jobs were never repeatable.

**A corner, fixed later.** What a step had beyond its host's share of a round went in plain pushes too. With hosts absent, a step of 9,000 rows took 0.48 s, and one of 7,000, which fit, 0.12 s.
The excess now goes in further parts of the same step, which name no rates. A shard counts them as one with the first until the round is half full, and not at all when it times a host's steps.
A row that alone is larger than a share, as the widest are with over 128 hosts, is a part by itself, and a round closes before it would have to refuse one. If all hosts are far beyond their shares, rounds close by size and so more often than the hosts step. Leases follow from rounds, and may then be longer, within the table's bounds.
A host still waits once it has 64 MiB / shards unacknowledged on a shard, however that came about.

**A fault of that fix.** Each part reserved memory for all the rows that were still to go, and kept it until it was acknowledged. A step of 26 MB, on one of 4,096 hosts, took 105 GB of address space.
Now a further part is offered at most twice as many rows as the one before it took.

**The tests.** `tests/jobs/test_oversized_steps.py`, `crates/cache/tests/cache/free_running.rs`, `a_free_round_of_rows_that_are_each_larger_...` in `crates/replica/tests/rounds/sizes.rs`, and `the_parts_of_an_oversized_step_count_as_one_towards_the_round_and_its_timer` in `crates/replica/tests/rounds/free.rs`.
