# Checks that the rewrite had weakened

When rounds and leases replaced the training path, some checks were dropped with the code that they had been written against, and others
were loosened because a version no longer counts updates. This is what came back, and what it found.

## The old cache's scripted tests

They are now in `crates/cache/tests/cache`, and use only a cache's public calls. Those about the feed, late reads, the meter, budgets and
sharing bytes between caches have no meaning any more. Nor has the one in which a cache of no bytes stepped its own copy, since that now reads the row again.

**One found a defect.** A trainer that gave up on a batch during an outage, and went on to another, left that batch's read behind with an entry for each of its rows.
After 400 tries 16,020 rows were waiting to be read, against 4,020 after 100, and `Stats::bytes` counted none of them. Now a read is cancelled once no batch wants any of its rows.
A cap on pending reads was the other way. But a client that prefetches 400 tables one by one rightly has 400, so any cap would have slowed somebody down.

Three ports needed a change. A cache of no bytes is counted exactly only if no two announced batches share rows, since those are read only once.
The old cache let a row in at first sight while it had room, and this one waits for the second. Its memory of sightings is lossy, so two passes leave over 1% of the rows out, and the test of scans first warms them until all are in.
And a read that finds its writer closed is repeated after 2 ms, so the test of exactness lets that time pass.

Two tests on real processes are new. One holds an agent's growth, as the kernel counts it, against `bytes`: it was 45 and 43 MiB for 64. In the other a trainer
babbles on its sockets, scribbles on its shared memory, hangs up or dies at random moments, while another host of its job and another job must count every update.
It knows nothing of the agent's protocol, so that it will outlive it.

## The benchmark's check of each row

It once required a row's version to equal its updates. With rounds it allowed anything from 1 up to that.

| Option | |
|---|---|
| Keep a count of updates in every row | Memory on each server, for the sake of a check |
| Have workers list every step of each row | Unbounded for hot rows |
| **List a row's first six steps** | Chosen. In an exact job the version is the size of the union, which is then known for every row but the hot ones, and for those too if one worker has them |

Under leases, or with free-running hosts, the number of optimizer steps depends on what the shards decide. There the write bound still gives a floor: one step applies at most
S updates of a worker. So those jobs' rows are still checked less closely than before, and only the table's total is exact.

## The simulator

- A trainer that leaves now stops waiting for the others after half of its timeout, as a real one does. That happens about 20 times a seed in `restarts`.
- With each step a trainer is told how many updates are pending, and reports at most so many as in doubt if its agent dies. That count is again held against what is really unacknowledged.
- The mode `penalties` trains under weight decay and FTRL. It is a mode of its own so that the other modes' seeds keep their plans. Its plain loop adds the decay itself, and shares no code for that with the shards.

None of these found anything.

## Two planted bugs

The audit had tried `joint-step-ignores-bound` and `plain-push-leaves-twin` early on, missed both, and dropped them. Tried again with no change to its rules or scenarios, it caught each in five runs of five.
We do not know what changed in between. We expected the second to show as a round without a host. It shows as a peek that holds an update twice: once from the plain push, and once from the part that stayed.

## New fuzzers

HTTP requests, etcd's replies and the identity file are read by private code of the node, so its feature `fuzzing` opens a way in. etcd is played by a function inside the HTTP client, since a
socket for each input would use up the machine's ports. So that client's own parsing of responses is not covered. In ten minutes each, on a busy machine, they ran 5.7, 1.1 and 1.9 million inputs, and found nothing.
