# A hot-row storm was refused as out of memory by servers that were 1% full

**How it showed.** 100 hosts stepped the same 10,000 rows, which took 3 MB, on servers of 512 MiB. The first step was refused, and the job ended.

**The cause.** A round's growth was the sum of its parts', each as if all its rows were new. That is too high by the number of hosts.

**The fix.** That sum stays as the first test. If it exceeds the spare memory, `Growth` in `crates/shard/src/sizes.rs` looks at each row: one sum for each
distinct row, and a stored row only if the shard lacks it. A plain push of rows that exist is counted in the same way. Under a `min_count` each host's
gradient of an id without a row still counts, because admission does decode them all.

**What it cost.** Two more probes for each pushed row, in the rounds that used to be refused.

**A corner, fixed later.** Under a `min_count` each new id counted as a row and a sum, though few may be admitted. So 60 hosts with 10,000 new ids each were refused by servers that
used 96 of 512 MiB. Now an id counts as a row only if its occurrences, in the table of candidates, in the log and in the round, reach `min_count`. Otherwise it counts as a candidate and its decoded gradients.
Other entries may raise those counts while the round is open, so it is counted again before it is logged. Those 60 hosts now take the servers to 200 MiB.

**The tests.** `a_row_that_every_host_pushes_counts_once_against_the_memory` and the five after it, in `crates/replica/tests/rounds/sizes.rs`.
