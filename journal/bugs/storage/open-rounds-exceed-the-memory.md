# A worker could take a server to five times its `--memory`

**How it showed.** One connection opened 16 rounds of 40,000 compact rows of zeros, 6 MB in all, and peeked at each. A server with 512 MiB took over 2 GiB.

**The cause.** Each open round was compared with the spare memory by itself, and a peek decodes a round's sums.

**The fix.** The rounds' sums, parts and stepped rows are added up, the oldest first. A round that would fit alone, but not beside older ones, is refused as busy, unless
[those have stalled](../jobs/stalled-job-blocks-other-jobs.md). The same requests now take the server to 206 MiB.

**What it cost.** Jobs whose rounds do not fit together take turns, and send a part again.

**The tests.** `the_sums_of_all_rounds_that_are_peeked_at_share_one_bound` in `crates/cli/tests/memory_budget`, which asks the kernel, as does the last in `tests/cluster/test_shared_room.py`, and
`open_rounds_share_the_spare_memory_and_the_oldest_goes_first` in `crates/replica/tests/rounds/stalled.rs`.
