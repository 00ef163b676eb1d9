# Under `in_backward`, no row changes before `step()`

## The problem

`in_backward=True` pushed the rows' gradient during `backward()`. A loop that first clipped, accumulated or cleared in a later step got its error only after the rows had taken
that step unchanged. [Holding the first push back](read-only-gradients.md) helped only loops that do so from the start. A case among the known issues showed it: a row moved by 100 where the loop had clipped to 1.

## The options

All figures are milliseconds a step, with old and new run in turn on an idle machine of 32 cores:

    python benchmarks scoreboard equal-250 equal-1000 gpu-pace --seeds 11 --steps 160 --heldout 16384 --rivals none --why

**Hand over in `step()`, and delete the early push.** That is the simplest, so we timed it first. It needs no code: `benchmarks/ddp_job.py` dropped `in_backward=True`, and stepped the rows before the dense weights.

| Line | Early push | In `step()` | Medians |
|---|--:|--:|--:|
| `equal-250` | 32.4, 32.0, 34.1 | 33.5, 35.4, 38.1 | +9% |
| `equal-1000` | 25.9, 25.8, 29.0 | 28.5, 31.1, 31.4 | +20% |
| `gpu-pace` | 34.7, 28.2, 30.1 | 38.4, 37.1, 36.4 | +23% |

The machine was noisy, and the best pair of each line differs by 3%, 8% and 11%. But the wait for rows rose in every run: from about 1.4 to 3.4 ms, and on `gpu-pace` from 5 to 9. That is the peek's round trip, which the all-reduce had hidden.

**Only sum, copy and encode early.** Not built. The backward pass already sums the gradient into the cache's memory, and the round trip would still follow `step()`.

**Hand over early, and apply nothing until `step()` confirms.** Chosen. A [round](../../docs/internals/rounds.md) had the two halves already: first parts and peeks change no row, and a host can take them back until it has a verdict.
So the verdict on a *tentative* step now also waits for the host's own trainers, and with it the last part. A shard logs no round without every last part. No message between machines changed. These runs had 200 steps:

| Line | Early push | Tentative | Medians |
|---|--:|--:|--:|
| `equal-250` | 32.0, 32.9, 31.6, 32.5 | 31.2, 33.1, 32.9, 33.4 | +2% |
| `equal-1000` | 26.8, 28.2, 26.6, 26.7 | 27.0, 27.1, 27.6, 28.9 | +2% |
| `gpu-pace` | 30.7, 31.1, 29.8, 32.3 | 28.7, 29.5, 28.6, 34.0 | -6% |

All ranges overlap. In the last run of the new code the machine waited 21 s for its cores, against 0.3 to 4 s in the others. The one steady cost is 0.2 to 0.3 ms in `step()`, where a host's trainers now wait for each other.

## What it costs elsewhere

- **One host, and free-running jobs, have no rounds to stop.** There the push now waits for `step()`, so they lose the overlap. We did not time that. The refusals stay, so that a loop fails on a laptop as it would on a cluster.
- **Nothing can be read between `backward()` and `step()`** on several hosts, since a read follows the open round. A module's lookup and a drain raise at once. `Table.read` and `flush` raise at their timeout, with the same remedy. Other threads just wait.
- **A withdrawal ends the job.** `step()` withdraws after a clearing or a change of rate, and so does a trainer that leaves. The host leaves its rounds without a verdict, which the simulator has long exercised. Its mode `tentative` confirms steps through faults, and withdraws only by leaving.
  Turning it into an objection would keep the job, but another host may have confirmed and sent its last part by then, so the outcome would depend on a race.
  If only some hosts withdraw, the others' gradients, which their loops did ask for, are delivered when they close.
- TorchRec's tables, and those from `apply_optimizer_in_backward`, still step in the backward pass, as their originals do.

## Wrong guesses

- **"Waiting for a word from `step()` brings back the default's timing"** ([the earlier entry](skipping-a-batch-under-in-backward.md)). The round trip that trainers wait for is the peek, which needs no commit.
- **"A withdrawal should first hear whether the step is void anyway, to spare the job."** The first version did. But the first host to leave takes its first part with it, so a slower host's peek would never be answered. We found that by reading.

## The attack

A model that had not written it ran three ranks on two hosts, with leased rows that count their steps. It found no loss and no wrong answer.

- All ranks cleared or left after 2 or 17 steps, also with one rank half a second late. The rows had exactly the confirmed steps, the held ones included.
- If only one rank cleared, the other host either delivered its share of that step, or raised `HostMissing` and delivered none.
- One server was paused and another killed between `backward()` and `step()`. All 30 steps counted once.
- A roll-back, a save and a load in between left the right counts. `resume` without a roll-back raised there only at the client's timeout, since its flush waited for the caller's own `step()`. It is now refused at once, as a lookup is.

Three changed tests now mark their tables as fused, since no other table is pushed early on one host. They assert what they did. A late gradient has no test in a tentative step.

A second such model found nothing wrong either. A push that failed on one rank or on all, and ranks that ran out of data under `Join`, gave the weights of `in_backward=False`. That is now a regular test.
When one whole host cleared, the rows took only the other host's share of that step. When a rank of each host cleared, they took none. A withdrawal under `Join` was not tried.
