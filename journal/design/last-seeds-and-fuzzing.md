# A cheaper simulator, and the last runs of it and of the fuzzers

**The problem.** The aim was 50,000 unused seeds on the final code, in about an hour on a machine that the audit needed too. The simulator's tests were also the longest stage of `make test`.

## What a seed costs

CPU seconds for `embank-sim --first 5000 --seeds 4`, which is 120 seeds. Each pair ran once, on a busy machine, and gave the same counters.

| Change | Before | After | Kept? |
|---|--:|--:|---|
| Check a replica's invariants only if it was borrowed mutably since the last check, and allocate with mimalloc | 54 | 34 | Yes. They were not timed apart. The checks fell from 40% of the profile to 21%, and the allocator had taken about an eighth |
| Profile-guided `checked`, against the plain `dev` profile | 42 | 29 | Only for the long run, since it needs `llvm-profdata` of the compiler's own version |
| `checked` against `dev`, on slightly different code, so with other counters | 36 | 34 | No reason to build the tests twice |

The rest is flat: no function has over 6%. Reading a shard's rows only when it has applied an entry would save up to a fifth more, but would miss what spilling and fetching do, so it was not tried.
One test searched 1,716 seeds before its planted bug showed, and now begins there.

## Seeds

**28,350 seeds ran on the product code of `9afc272a`, against the aim of 50,000, and two failed.** That is 925 or 950 in each of 30 modes: `make sim SIM="--first 1700000000 --seeds 950"`. None gave a wrong row.
Of them 1,706 fetched rows from disk: 804 with slow reads, 522 with failed ones, 1,165 with damaged ones, and 196 with all three.

| Failure | Cause |
|---|---|
| `loads`, 1700000145: "needless" | The checker. It took a generation for announced once the backup had applied it, 0.2 s before the slow primary did and the loader was told. It now goes by serving primaries, and the seed is pinned |
| `half-broken`, 1700000913: "false alarm: unrepeatable events" | **Open.** An operator accepted a shard's loss while the job's last drain waited. Hosts left that round, and rightly counted it. But the drain returned without `HistoryChanged`, so the checker took the run for uncut. The bits were those of the calm run. Either such a drain should raise, or the checker should go by the history. It has no test or known issue |

Another 5,000 or so, from 1500000000 to 1540000199, ran on the day's earlier code. They found [one bug](../bugs/jobs/bits-after-a-drain-depended-on-timing.md), which the final code has fixed.

## Planted bugs

All 73 of the simulator's tests that plant a bug, replay an old failure or stage the tier passed at `7793e5b4`. Five bugs had no catcher in `make test`. A unit test of the timer now fails under `flushes-in-lockstep`.
`leases-in-phase` and `failover-forgets-copies` need `make bench CASE=scale`, and the two of deltas need `make chaos-planted`.

## Fuzzing

Versions, serving's requests, imported files, saves as a reader takes them, and a map that is stored as a change had no fuzzer. Now they have.

| CPU time | Targets, with millions of inputs |
|---|---|
| Ten minutes or more | `agent` 0.8, `blocks` 4.4, `disk` 3.0, `entries` 1.4, `etcd` 1.5, `export` 13, `import` 17, `lookup` 35, `manifest` 28, `messages` 13, `replies` 0.5, `row_file` 0.6, `segments` 17, `short_ids` 24, `version` 8.3 |
| One minute, since their decoders have hardly changed since `ab2880d4` | `compact`, `http`, `identity`, `safetensors`, `trace` |

None found a bug in the product. `etcd` failed at once, because it began with a blank map, which now rightly gives way to another cluster's. It begins with a created one instead.
The targets were built shortly before `10ca8e01`. A checkpoint's manifest has since gained one number, and was not fuzzed again. The JSON index of an export in parts, and what Python reads of a save, have no fuzzer.
