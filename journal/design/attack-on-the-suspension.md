# The attack on the suspension of the slack

Someone who had not written [the mechanism](tagged-visits.md) tried to break it on real processes. It lost nothing, and no fault changed a bit.

**What broke.**

- *A table at a rate of 0 suspended the slack of all that were trained with it.* Its rows never move, so their gradients keep their direction, and a sketch is of a step at rate 1.
  In a logistic regression with one of two tables frozen, 84% of the other's requested rows had no slack, for the same loss. Such tables are no longer measured, and the share is 0.
- *From step 2^20 on, a job that went back took its rows to have rested for a million steps.* With 20 bits, every gap was believed. The steps of a drain lie ahead of the next job's first, so this was easy to meet.
  It showed as one row that differed by 0.00001 from the last release's after an upgrade. Half of the numbers now count as lying ahead, as they did with 28 bits, and that run has the release's bits.
- *It fires on small tables with little noise, although their samples are independent.* This is a known issue. Rows that are still on their way to an optimum do ask again for unseen steps, and the echo does not say what that costs.

| Two hosts, one seed each | Requested rows without slack | Rows moved, over `slack=0.045` | Log loss against that |
|---|--:|--:|--:|
| The README's loop under DDP, 800 steps | 85% | 1.43, with 10 times the peeks and 1.09 times the bytes | +0.001% in training |
| Logistic regression on two tables of 2,000 rows, rate 0.05 | 28% | 1.06 | +0.002% |
| The same at 0.01, where it is right to fire | 83% | 1.36 | -0.19% |
| Matrix factorisation of that size | 14% | 1.04 | -0.06% |

It never fired for `examples/train.py`'s DeepFM on two hosts in five runs of 600 to 2,500 steps. Nor did it in twelve runs of 800 steps on four hosts of `clicks`, `shop` and `visits`, with low rates, warm-up, decay, rare clicks and free-running jobs.

**What held.**

- 26 runs with faults gave a calm run's rows and lookups. They had kills, restarts of all processes, rebuilds, two losses with archives, and rows on disk, on tables with `int16`, `min_count` and a given slack.
  Six had a slow copy that spanned a measurement or a suspension's end, and then took over. Four were in windows, and two of those left them. After 14 of the runs each server was killed in turn, and the rest gave the same rows.
  One more run stalled, as documented: its script removed a server for good and restarted the partners before the rebuild had ended.
- Pauses, drains around the verdict, and other ids for the tables changed no bit. Checkpoints at eight ages from 100 to 4,300 went on with the same bits, also table by table in another cluster. So did PyTorch saves at four ages, in the background or not, and in a fork.
- With changes of hosts amid a measurement and at the verdict, the updates applied were exactly those accepted, and versions only rose. No lookup lacked more than two steps.
- Folders and checkpoints of formats 9 and 10 went on with the bits that their own releases gave, at steps around 0, 2^20 and 5 x 2^20.
- Gradients of 0, 1e-40 and 4e10 left all rows finite and every checkpoint readable. One step of 4e10 amid a measurement kept the shard from a verdict for the rest of its 330 steps. By the rule, that can last for 2,048 rounds.

**Not tried:** power cuts, a `ttl` or `max_rows`, hundreds of tables, several trainers on a host, more than four hosts, a host that dies, and a second suspension's end.
