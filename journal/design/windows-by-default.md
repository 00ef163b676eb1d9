# Which jobs train in windows by default

**This is built, and not applied.** It is the parent of the commit "Leave windows off by default". Four lines of [the gate](earned-stride.md) fail, NCCL has never run our sum,
and on 256 PyTorch ranks [windows were slower](windows-at-scale.md#3-pytorch-missed) than a round in every step.

**The problem.** Windows win where a round waits for the slowest of many hosts and servers. They lose on small jobs, where [the hot rows](earned-stride.md#the-cap) can be most of the bytes.
The choice may not follow from timing, since a job's bits would then depend on it.

**The rule.** A table that sets no stride allows 4 if the job passes two tests.

| Test | When it is made | Why |
|---|---|---|
| At least 16 hosts | When the job is declared | A job that fails it needs no all-reduce, and announces two steps ahead as before. Only the hosts count, since they may have unequal numbers of trainers and all must agree |
| A million floats in a host's batches of one step | In each vote, from the announcements | The hot rows cost a host up to 350 kB a step, in the all-reduce and the answers. A million floats of other rows cost about 1.2 MB without leases or sharing |

The number of hosts is a judgment and was not measured: we know only that [32 hosts on 32 servers gain](long-rounds-measured.md), and that jobs of two to four hosts gain only behind a delay.
Of the jobs that we have measured, 62 hosts of 8 trainers at batch 512 pass with 26 ids of 64 floats and with 200. 64 hosts of one such trainer, whose bytes rose to 1.85 times in windows, do not.
A job of 16 hosts or more that fails the second test still announces eight steps ahead, and votes in every 128th.

**Options that we did not take.** The hot rows' real size would be a sharper test than their cap, but is known only inside windows, and a try costs two drains. Counting the servers would make the bits depend on the cluster's size.

**Room in the cache.** The test for room took a host's trainers to share no rows, which kept the job with 200 ids out. Sharing would not have let it in: by our estimate its two windows have 3.6 million distinct rows, which the cache prices at 3.5 GB.
But a cache holds announced rows in any case, on top of its size if it must. So the test now asks only that one trainer's batches fit.
With the default cache of 1 GiB, the agent of such a host peaked at 2.8 GB in windows and 1.4 GB outside them, in one run each of 24 steps with no ramp.
