# The tests that changed with the new rules

Watermarks, generations and the new PyTorch layer replaced the mechanisms that many tests were written against. A rewrite can hide a fault by asking less,
so the changes since `ab2880d4` got a second reading by a model that had written none of them. It read the diff up to `10ec28b7`, with the tests inside the crates' sources, and not only the authors' lists.

It found no fault in the product. No seed or threshold of the simulator's random runs was lowered, and no rule of the audit changed. Nine checks had become weaker for no good reason.

## Weaker, and restored

| What was lost | Now |
|---|---|
| `make test` failed only on the word `FAILED`, so a stage that was killed, or could not write its line, passed | Each of the eight stages must have its `ok`. They cover all that the old target ran, doc tests included |
| Forked ranks ignored a test's `PYTHONWARNINGS=error`, since their interpreter had started already | A test that sets a `PYTHON*` variable gets new interpreters |
| Forked ranks share one hash seed, which would hide collectives that go in the order of a set | The scripts of `test_under_ddp.py` run with a seed for each rank |
| After it failed, the test of disks that are put back expected `update` itself to raise. No accepted update met those disks any more | A third case accepts one during the outage, and demands the old errors from `flush` and `close` |
| The simulator's check that a ready trainer is woken was off for the whole of a first update | It is off only once that call has waited its second |
| A trainer that is paused in its first step had to be told only by a further step | Its `drain` must raise again, with no job and in a solo one. In the others that step may rightly land before the load |
| Two tests of a first step went with the function that they patched: a load amid a trainer's arrival, and which shards are asked | The first is a real race at six delays. The second stalls the other shards |
| A host that leaves without hearing that its first round closed was not among the new kinds of delay | Ported, with its timing |
| Clipping between two optimizers' steps, also with a bound that is not reached, and a distributed checkpoint of the wrong shape, were dropped from their tests | Each must raise |

## Looser, by a decision

| Test | Decision |
|---|---|
| Rows no longer outlast a cut of 180 s under a `ttl` of 200 s | One limit for silent hosts, who are then told |
| An unused row may go a lease late, not at exactly `ttl` + 1. A hung host's `ttl` starts again at a failover | All rows wait for the oldest update |
| "Not told when another row expired" is gone, and a cut of under a minute only warns | The report is cautious about rows. Within the limits, 14 kinds of delay must raise no alarm |
| The late host's test no longer waits for other rows to expire meanwhile | They cannot. It waits past their deadline, and adds a failover |
| A reader that is cut off at its first update is refused. Several fault tests read once before the fault | A first update needs a generation. The host that has heard none has its own test |
| The mode `fences` stops no push | An evaluator's load only announces. The mode `loads` must shut out over 1,000 |
| Two old disks with no witness; the `int8` bound; a lost delta; FSDP2's `zero_grad()` and gathered weights | Expected failures became stated limits, with tests of what does happen |
| One DDP script compares with tables that DDP ignores. Memory is measured after `zero_grad()` | A table is such a parameter, and its `.grad` stays as in PyTorch |
| PyTorch's clipping under FSDP2 on one rank, an optimizer with its own rule, and an all-reduce or deep copy of a large weight now raise | An operation is right, or raises |

Some tests went with abilities that the design had not set out to remove. A large table's state dict no longer passes through safetensors or `broadcast_from_rank0`, and old pickles of whole models do not load.
The changelog names these. DLPack now raises, and an array from `numpy()` no longer follows training.

## Changed seeds, timing or workload, and as strict

- **`shared_disk.rs` has other seeds.** That test must *fail*, to show an open bug. Larger log entries moved the bug to other seeds, and keeping the old ones would have passed it off as fixed.
- **The disk's growth is measured after 70,000 pushes, not 4,000,** since the manifest now keeps 65,536 checksums. As many pushes follow, with less slack, and the baseline has a cap.
- **Adam's moments get 100 ms** for refused rows to be sent again. The values that are demanded are the same.
- **The simulator's oracle is stricter.** A retry must be equal, where eight fields were blanked, and a solo job must equal plain training exactly.
- **The slow store's roll-back first changes a row.** Without that it reads nothing and takes 0.1 s, so it would not outlast the group's timeout.

## Two later changes

A reader who wrote neither checked their diffs.

- **The memory budget's count of pushes (`01ff4048`) is as strict, and in two ways stricter.** The old test counted every reply but `Full` as taken, and so failed on a starved core with 5 acknowledged and 3 `Busy`.
  The pushes, budgets and bounds are the same. A `Busy` push is sent again, so all eight still meet the budget. The lower bound now needs real acknowledgements, and any other reply fails.
  The retries have no limit, so a server that stayed `Busy` would hang the test. It could not pass it.
- **The twin's `trains=` (`55622474`) compares as strictly, and covers one case less.** Its seeds, draws and comparisons are the same, and it names all tables, so none is spared a roll-back.
  It names them only if one had no update at the save. There it no longer demands that `resume` find the tables unaided: `resume` may refuse, since a job may destroy only what it trains.
  The condition is wider than that refusal. It also holds for a save before the first step, which needs no `trains`, so the twin no longer checks that default.

## The old tests against the new layer

Five of the old files ran unchanged, and `test_shutting_out.py` could not be imported. In those five, 129 cases passed, 144 failed and 4 failed as expected. The failures were of four kinds: the stand-in is gone, a refusal now works,
a message or refusal is new, or an expected failure passes. None showed other weights than PyTorch's.

## Wrong guesses

- **That the slow store's test could go back to its old form,** once a restore no longer skipped its repeat. It still reads nothing in that form.
- **That a trainer's second update is accepted after its disks were put back.** The trainer has heard of the loss by then, and the call raises.

## Still thin

- The oracle's excuses for a changed retry, and for `Conflict`, last for the rest of a worker's run once a shard has given cause.
- Most tests of several ranks are forks, which skip Python's exit handlers. Those under `torchrun` do not.
