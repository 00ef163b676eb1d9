# A drain in one round trip

## The problem

[The audit](audit-runs.md#after-the-flat-step) refuted promises 6 and 9 by drains of 2.8 to 4.9 s, and nobody knew why. We repeated it with
`python -m testing.audit chaos OUT --seed 9200 --runs 3 --jobs 1 --deal`: a release build, one run at a time on 4 cores of a busy machine. Promise 9 was refuted 48 times, and promise 6 not at all.
The records show the cause. These are their drains of 62 steps:

| Meanwhile | Drains | Median | Longest | Longest single step |
|---|--:|--:|--:|--:|
| The calm runs, with no other load | 204 | 0.56 s | 1.5 s | 0.10 s |
| Full load and no fault | 44 | 2.9 s | 6.1 s | 0.26 s |
| A stranger's fault | 68 | 3.5 s | 8.4 s | 0.33 s |

So nobody waited for the stranger. A drain waited for 62 commits in a row, each of about 50 ms, and was blamed on whichever fault it overlapped.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Push all that is held in one ordinary round | A row's rounding, damping, decay and next lease depend on its step's number, so every digest would change. The round could be 62 times as large |
| One log entry with a step for each block | Two hosts may push a row in different steps, and a replay applies an entry to a row only once. It is a new format, too |
| **One part for each step, all sent at once** | No empty step depends on the answer to the one before. The log gets the rounds that it got before, but for the empty ones |

A shard logs a step once every host has sent that one or a later one. So hosts need not agree on which steps have rows, and each can keep only its share of one round on the way.

## Results

The same audit, with the same scripts, seeds, limits and cores: 146 faults, and every promise held. That is one run of each build.

The pinned `f32` and `int8` digests are unchanged. Two `compact` digests changed, both of FTRL. A drained step has one part where it had two, which we take to be the cause.

The simulator's calm run now takes each drain step by step, and must give the same bits. At first it did not, in 21 of 1,200 seeds. Each had a drain of at most two steps or the `compact` wire.
Single steps go on reading the batches that were announced, and a drain does not. Those cases are compared with a calm quick drain instead.

A trainer that drains while another takes plain steps used to be tolerated for 62 steps. It now gets an error.

The new timing made a simulated host take another for gone, 3 s after a partition. Its time to redial had begun with a connection that was made during the partition. It now begins with the first reply.
