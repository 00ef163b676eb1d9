# A second reading of the tests of 0.4

A model that had written none of them read the changes to existing tests from `8d9b02ae` to `dba7905e`, and judged older loosenings that the journal admits.
It judged by reading, unless a run is named.

## Tests that changed

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| Batches skipped by the dense `zero_grad()` alone; a second loop over `prefetch` | Yes, by [a new rule](cleared-gradients.md) | Yes. They demand a refusal, and the loops that remain legal are compared as before |
| A full catalog, overlapping restores, one host with a term, `twin-serves-old-id` | They had been weakened | Stricter |
| `test_no_room.py` | Yes: another test needs an unwritten shard to keep its log | Stricter than before: 2 s after a write or `forget`, and 7 s, not 10, with neither. 0.3 allowed 2 s there |
| The audit: a lookup is at most one step ahead | Yes: promise 7 lets a death cut a round short | Looser only for the last two steps, against reads after the death. Two stories pin both edges |
| A store that fails; TorchRec's skipped steps | Yes: the warning and the refusal have lost their cause | Yes. The counts are the same, and new tests have the old cases |
| `published.py` | Yes: it let one number name two versions | Yes. Only a number that was used twice may differ |
| `keep_training` | Yes: it aged rows by empty updates | Yes. The table must still become empty |
| A dropped table is named | Yes: it raced | Yes |
| `OneCycleLR` | Yes, for the rows' momentum | **No**: the dense momenta no longer cycled. Restored |
| Decay on several hosts, and its digests | Yes: they pinned a decay that could count twice | Stricter: one version for each used step. The new digests were not derived independently |
| A shard's header | The format grew | Stricter: it also loads the old bytes |
| TorchRec's delta tracker | No | It passes `[]` for `None`, which our check treats alike |
| The simulator's expiry: 200 seeds for 100, with doubled floors | Its floor measures coverage, and no invariant failed | Yes for each seed, and it keeps the old seeds. Those alone give 14 against the old floor of 15 |
| The sweep, examples, newcomers, moments, `shared_disk.rs` | No | Stricter: more cases |

## Older loosenings

| What | Verdict |
|---|---|
| `no-wait-for-backup` missed promise 1 | **Mended.** Its trainers now flush at every step. Caught in 3 of 3 trials |
| `no-dedup:leased` once missed promise 6 | Unchanged. It refuted 6 and 2 in 3 of 3 trials, but a race decides 6, so it can miss again |
| `loaded-row-looks-unchanged`, `copy-outlives-term` | Restored earlier. Caught under V and 11, in 3 of 3 trials each |
| Four planted bugs with no catcher in `make test` | **Mended**, in the shard's `leases.rs`, the cache's `copies.rs` and `test_deltas.py`. Old tests caught three, but nothing showed that |
| A large failover is timed by the thread's CPU | Sound: that code never waits, and the 3 s now cover all ticks together |
| The audit's full servers keep all rows in memory | The fault is as it was. `test_rows_on_disk.py` kills full servers under the default share. The audit still does not |
| More time for ranks to start; kinds of save in turn | [Judged and mended before](tests-changed-in-the-bug-round.md). The scene that excuses `torchrun`'s SIGTERM is not in the repository, and was not read |
| The simulator's excuses for changed retries, `Conflict` and uncounted updates | **Still loose.** The first two need a shard's refusal, but then last for the run. The third was not examined. No attempt was made to narrow them |
| Expiry beside silent hosts | Sound: the guide promises a wait of 2 minutes under that `ttl`, and then an error or a warning |
| Fault tests read before the fault; `fences` stops no push | Sound: the cache's `loads.rs` has the host that never heard, and the mode `loads` stops pushes |
| The twin passes `trains=` | **Mended**: no longer for a save from before the first step |
| The memory budget's test retries `Busy` for ever | **Mended**: it fails after 2 minutes |
| Forked ranks skip exit handlers | Left. Only tests with new interpreters cover exits |
| Longer warm-up, 4,096 checksums, softplus, 100 ms for Adam, other seeds in `shared_disk.rs` | Accepted on the two earlier readings' reasons, and not measured again. None changes what is demanded |
| The audit stops comparing reads one call before `UpdatesLost` | Sound: the refusal has happened by then, and only a full server excuses it |
| Two tests ignored `StalenessWarning` | Mended before |
| No test of a shard that missed a whole restore | `heirs.rs` now has one. On real processes, `accept-loss` took a copy from before a restore, which then served the rows that the restore had replaced. No test pins that |
| No test of the sync before a former copy is renamed | **Still none**, and not tried |
| A scenario's ranks load in turn | Sound: it tests warnings, and `test_generations.py` has loads at once |
| A rank aborted once in 90 runs | No check was loosened. The cause is still unproven |

## A later reading

Another model, which had written none of these changes, read them against `0b440a62`.

| Change | Is the test as strict? |
|---|---|
| The simulator's roll-backs fill a hidden table, between a first and a last `Resume` | Yes. The comparisons and late copies remain, and training now goes on meanwhile. Four planted bugs replace five: the undo that one was planted in is gone |
| The audit's roll-backs that are cut short | Stricter: the tables must now answer after the kill. The fault comes once a hidden table shows, or just after the swap if that is missed |
| `test_sharder.py` and `test_first_rows.py` expect a refusal for a warning | Stricter |
| `test_state_dicts.py` loads under `replace_current_rows()` | Yes. It only passes a new refusal, and a filter of warnings is narrower |
| Its load after a failover skips the wait for other jobs | **Mended.** It still pins the fence, but no longer ran the real wait. `test_a_failover_lets_no_load_past_an_earlier_attempt_that_stays` does |
| `test_promises.py` asserts "a wrong row" at the end | Yes. The condition is the same, and every wrong row is kept |
| `test_under_load.py` is refused a restore under a second name | Yes. The restore over the live table must succeed at the same 180 MB, and its rows are now compared |
| `test_full_shared_disk.py` makes ten changes, and cuts both spares | Yes. It waited for wear that the fix prevents, and an expected failure now has to pass |
| Numbers that begin again are published under a second name of the folder | Yes. Readers see the same folder, and a publisher that counts on has its own test |
| A host that has moved to another term stays departed; the shard's pinned header grows | Yes. Both are still exact, and the old bytes still load |
| `test_all_or_nothing.py` takes its victims from the status that it waited for | Yes. A rebalancing 2 s after a server's return lists one holder for about 30 ms. That holder was killed on sight 84 times, and each time the shard served with every update |
| `GLOO_SOCKET_IFNAME` is set once | Yes. No check changed |
| TorchRec's example seeds its weights (another reader) | Each run is as strict, but all now start from one set of weights. The cause was shown only on a like model |
| `test_full.py` waits until its server sees the freed disk (a third reader) | Yes. The wait follows the check of the drop, and only sets up the next turn |
