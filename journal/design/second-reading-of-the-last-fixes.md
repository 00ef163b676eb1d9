# The second reading of the last fixes

A model that had written none of them read every change of an existing test or checker from `fa3f4db3` to `8016df8f`, and the later change of the windows' gate. Then it read eight fixes, and tried most on real processes.

## What broke

| What happened | Now |
|---|---|
| `"skip ahead"` took the stride only from the save and from the notes of resumed programs. If the tables got theirs later, or an earlier release had saved, the margin was two steps. The test skipped too few of its 22 batches | The tables' present stride counts too |
| After a failed publication, a prune went on though the store had refused its notice. A pin succeeded, and its version went | [Without a notice no version goes](daily-training.md#a-pin-amid-a-prune) |
| A multi-grad hook with `mode="any"`, whose function has no `__module__`, was taken for one that waits for all tensors, and failed in a pass without its table | It is known by being a wrapper |

Wrapping the function in the closure of PyTorch's multi-grad hook replaces nothing for the whole process, but it does change a private part of another library. We found no other form: the hook's parts must all be called, and those on dense tensors never pass through us. So it is now in `_patches.py`. A PyTorch that names things differently is left alone, and at worst calls the function with nothing but `None`. The tests of hooks pass on PyTorch 2.6 too.

## What held

- **Pins.** A publisher was paused 69 times, nearly always at its notice or that file's draft, and one of the oldest versions was pinned. Then it went on, or 17 times was killed. 18 pins were refused, and the other 51 were served afterwards. No notice was left.
- **`warm_start`** on two ranks, beside a source that saved after every step: 44 calls from 43 saves, none raised, and all rows and dense weights were of one save.
- **`token revoke`** took 0.4 s with one server or all three killed. With all paused it failed at its timeout, and said that the token is revoked. Each wait on the coordinator is bounded.
- **Two sources of a token.** No file in `deploy/` and no page sets both. `embank.local()` starts with either, and names the clash of both. An empty `EMBANK_TOKEN` counts as set. An agent takes its trainer's credentials, which we only read.
- **Only read:** the days' checksums, cut text and the jobs' codes. A job that was running before the cluster's first namespace gets a code that is not logged until it reconnects.

## Changed tests

| Test | Verdict |
|---|---|
| `no_last_newline` | The behaviour changed on purpose. The same text must be refused, and read right after the advice. As strict |
| `skip_ahead_and_die` | Exact as before. The old numbers had pinned a replay |
| The expected failures of pins, days, tagged visits and regulars | Plain tests now, with the same limits or stricter. Regulars keep to the aim by leaving windows, and the test says so |
| `an_old_copy_waits_for_a_missing_third_holder_…` | A stalled disk stands in for the full one, whose rule changed and has two new tests. As strict |
| `replies_that_are_taken_slowly_…` | It has to pass over filler, or that would count as the answer. A slow caller may now count as begun by filler, but it gets that only while slow replies hold the pool. As strict for its purpose |
| The deleted case of large packets | **Its own direction, from the trainer alone, had no test any more. Restored** |
| The deleted case of a first large read | It was an expected failure, so it guarded nothing. Its successor asks for 20 reads in a row within a minute, on loopback. No test has its shaped link or its 4 s |
| The simulator's second thread | It now does what a real one does, which a new test on real processes shows. No check changed |
| The simulator's time for a recovery | Looser only where four copies of the largest shard need more than 120 s at the plan's rate. In return, plans with visits have their slow rates again. The new mode `moods` has a floor of 8 KiB/s |
| The simulator's loss of a last whole copy | Looser, within a stated limit. It needs one tolerated loss, a whole copy given up since the cluster was last whole, then a harmed disk, and no rows left anywhere. It is counted. It then excuses losses on all shards of that run |
| The twins' rounding | Looser, with a reason: only up to the median drift of plain PyTorch from itself, and tenfold at most. The wider limit stays for the rest of that program |
| The gate of windows | Looser: regulars may pass by staying out of windows, and the verdict then says so. The limit on log loss is the same. So that line no longer shows that windows suit such data, and they do not |

The other changes rename things, add cases, or fill in new fields.

## Still thin

- A store that refuses even an empty file, after the failed attempts' files have gone, gets no room from a lower `keep`. The warning says what to delete.
- `"skip ahead"` misses a stride that was set after the save, by a program that had not resumed, and was removed again before the restart.
