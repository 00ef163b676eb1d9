# A last reading of old scripts and changed tests

After the fixes of 0.4, the scripts of 17 earlier bugs no longer passed, and several tests had been changed. A model that wrote none of the fixes judged both against release 0.3, `0b440a62`.

## The scripts

None of their bugs is back. Sixteen were outdated by a deliberate change, and their ports pass at `b39572b7`. L29 lacked a build.
To see that a port still strikes its trigger, it was also run on 0.3, if that release has its bug.

| Id | Outdated because | The port | On 0.3 |
|---|---|---|---|
| L10 | A restore needs room beside the live rows | One script's backup has 64 MiB, for 48. The other passes unchanged | Shows the bug |
| L29 | It is not: it needs a build of 0.2 | None. Release 0.2 refuses to prune, and both saves resume | Not run |
| R17 | Idle tables do not age | Eviction removes the rows, still with no update. `resume` raises | Shows the bug |
| O7 | A restore closes no table | Waits for the hidden table | Shows the bug |
| O11 | The same | Kills the restore once it has loaded a tenth of the rows | Shows the bug |
| O14 | The same | Kills the job while any table is loading | Shows the bug |
| O27 | `close()` raises a background failure | One more version must make up for it after the outage | Shows the bug |
| P25 | The same | Asks for `result()`. The script always let the version fail | Shows the bug |
| P12 | A load over another program's steps raises | Loads inside `replace_current_rows()` | Shows the bug |
| B16 | The same | The same | Fixed earlier |
| P30 | The warning is now `RowsMismatch` | Accepts that error, if it names the table | Shows the bug |
| P14, P44 | Idle tables do not age | Another row is trained meanwhile, with the same limits | Show the bug |
| A24, D7, D8 | The same | The same | Fixed earlier |
| A7 | The same | One script trains 20 other rows. The other passes unchanged | Fixed earlier |

**One new bug.** A7's first port trained only one row, and failed. On the shard that got no request, a new `ttl` of 8 s removed the old rows after 24 to 27 s, and not at once.
That fits the trainer's heartbeat of 30 s. It came with 0.4, since 0.3 passes. Nothing was lost, and [it is fixed](../bugs/retention/new-ttl-was-late-on-a-quiet-shard.md).

## The tests

Nothing was restored.

| Test | As strict? | Why |
|---|---|---|
| `decisions.rs` | Yes | A new field and three new tests. The full catalog is still restored whole, and must now fit with all its hidden tables too |
| `rounds/retention.rs` | Yes | Tables are kept in training, with the same limits. Three faults planted in the shard's clock each fail the same test as at 0.3 |
| `catalog.hex` | Yes | Pinned anew for six new fields. The old sample is kept byte for byte, and must still be read and written back |
| `test_timer_beside_a_restore.py` | Yes | It expected a checkpoint to leave a table out, which is now a bug. The checkpoint must wait and have both tables, so the older one may be pruned |
| `test_whom_a_job_waits_for.py` | Yes | The same fault, assertions and limits. Only [the number of quick steps before the fault](../bugs/testing/test-of-a-slow-disk-counted-quick-steps.md) is fixed, which was left to chance |
| `test_no_room.py` | Not while nobody writes | The old test was expected to fail, so its 2 s were never met. They now hold after a write or `forget`. With neither, the limit is 7 s, since the log is kept for 5 s on purpose. With 2 s that case failed its first run |
| `test_mistakes.py`, `test_oversized_steps.py` | Yes | An exact table's oversized step is now refused, which three new tests check. The two changed tests keep their sizes and assertions, on a leased table beside an exact one |

## The tests that changed after that

A model that wrote none of them read every change since `437dca6f`, and two earlier ones. Nothing had to be restored.

| Test | As strict? | Why |
|---|---|---|
| `test_salvage_of_logs.py`, at `a95a4321` | No, but it is again | It checked only its last try, and no test had the rows of the case that it replaced. Both have been put right |
| `test_end_of_a_job.py`, at `1c8ece17` | Yes | A client may hear of a drop before its next update. The loss must still be raised, and is after a wait of 3 s too |
| `test_salvage.py` | Yes | The fixture could meet a flush that was half done, and the flipped byte could lie in a record that no salvage needs. Sizes, limits and assertions are the same |
| `map.hex` | Yes | One new field. The old sample is kept byte for byte, as 0.3's |
| `tier.rs`, `test_missed_load.py`, `test_oversized_steps.py`, `test_import_of_named_parts.py`, `test_prefetch.py` | Stricter | More assertions or cases |
| `retention.rs` | Yes | A new test's unused rows have 100 occurrences, for 62. So they still get the favour that is tested, and are harder to evict |
| `pair.rs`, the simulator's server | Yes | They pass over a new output, as they do over its sibling. So only real servers test what becomes of a damaged copy |
| `conftest.py`, `test-everything` | Yes | Every stage must still pass, with the same limits. The Python tests have less load beside them |
| Six cases that were deleted, and two that were narrowed | Yes | All eight old scripts pass on real servers, and each has a test in its place |

The new tests were read for races, and the doubtful ones were run many at once on two busy cores, some with waits put in, or with logs that move on by themselves. None failed.
Three could have, by reading, and were mended with the same assertions: a version had 10 s to reach a restarted etcd, a planned stop had 25 s for its flush, and a thread could end while an agent's were listed.

## The tests that changed after `1553ffec`

Another model that wrote none of them read every change up to `2cc52ff2`. Nothing was restored.

| Test | As strict? | Why |
|---|---|---|
| `planted.rs` | Yes, of the product | The old test rested on [the luck of its seeds](../bugs/testing/planted-lease-bug-was-caught-by-luck.md). The new one needs the same report of a lost step, and each of its 30 seeds must pass without the planted bug, where one had to. It no longer shows that random faults find that bug |
| `Model.restart_publisher` | Yes | It relied on a bug that is now fixed. It still asserts that the number is used again, and its callers are unchanged |
| `test_prefetch.py` | **No** | 15 kinds of reused batch left it when [their fix was undone](../bugs/torch/prefetch-missed-reused-tensors.md). The tests were right, and each of the 15 fails now. The known issue's case has most of them, but shows only whether any is still missed |
| `test_prefetch_as_the_loader.py` | Yes, of another rule | Two tests went with an undone fix. Their successors still demand that a setting on a copy never reaches the original. `loader` is what was wrapped, as in 0.3 |
| `test_save.py`, `test_new_optimizers.py`, `test_order_of_savers.py`, four known issues' cases | Yes | More cases |

The new tests were read for races, and those with threads, faults or waits were run four to ten times, six or more at once on three cores. None failed.
One did with a wait of 1.9 s put in: `test_expiry_waits_for_a_gradient_though_another_is_gone` took a row that could still be read for one within its `ttl`. It now also goes by the clock, with the same waits and assertion.
