# What the trainer still pays for its rows

After [the flat step](speed-of-the-flat-step.md), three marks on the trainer's side were missed: the `uncapped` line, a converted model against PyTorch's sparse tables,
and the trainer's thread. This is where the time went, and what came of trying. **Most of those marks are still missed.**

## Figures

They are from a 32-core virtual machine that ran nothing else, though its host was not quiet: PyTorch's own step varied by up to four fifths between runs.
"Before" is one run at `a2aadd4d`. "After" is the median and range of three runs of the changes below, in turn with `ab2880d4`.

| `python benchmarks ordinary --steps 20` (mark: 1) | Attention | Ragged | Width 1 | Accumulation |
|---|--:|--:|--:|--:|
| SGD, before (40 steps) | 1.31 | 1.29 | 2.58 | 1.83 |
| SGD, after | **1.18** (1.15 to 1.22) | **1.06** (0.98 to 1.18) | **2.23** (2.06 to 2.54) | **1.46** (1.40 to 1.62) |
| Adagrad, before | 1.16 | 0.69 | 1.06 | 1.24 |
| Adagrad, after | 0.99 (0.92 to 1.02) | 0.60 (0.58 to 0.62) | **1.01** (0.80 to 1.12) | **1.07** (1.00 to 1.10) |

| `python benchmarks thread --batch 512 --prefetch 2`, ms | `ab2880d4` | Before | After | Share (mark) |
|---|--:|--:|--:|--:|
| 26 modules | 10.9 (10.0 to 14.2) | 4.8 | 3.7 (3.5 to 3.8) | **0.34** (0.33) |
| 400 tables, a dictionary | 138 (132 to 139) | 11.9 | 13.8 (13.0 to 15.3) | **0.100** (0.067) |
| 400 tables, jagged | 122 (122 to 127) | 10.8 | 11.2 (10.5 to 11.7) | **0.092** (0.067) |

The collections gained nothing, and the dictionary may have lost. On a busy machine, old and new Python in turn gave it 10.5 and 10.2 ms against 11.0 and 12.5.
The batch's new check took 40 samples of each tensor, where the old one took 11. It now takes 16, which has not been timed on the quiet machine.

**`uncapped`** took 36.3 ms a step (35.9 to 53.8) against free rows' 31.0 (28.6 to 35.3), over 120 steps. That is 0.86 by the medians, but the three pairs gave 0.65, 0.86 and 0.80,
the first while the machine lost its CPUs. A run before these changes gave 0.85. So the rise from 0.69 is not theirs, and the mark of 0.85 is not safely met.
A rank has about 3.5 ms more CPU than with free rows, and waits 1.3 to 1.9 ms for its rows.

## Where a lone trainer's time went

Milliseconds a step, before.

| | PyTorch | Converted | The trainer's CPU | In the lookup | The lanes' CPU |
|---|--:|--:|--:|--:|--:|
| Attention, SGD; Adagrad | 8.6; 11.1 | 10.8; 12.8 | 9.5; 10.0 | 1.5; 2.8 | 6; 7 |
| Ragged | 28.4; 59.6 | 36.0; 40.9 | 35.4; 35.4 | 0.8; 5.5 | 23; 31 |
| Width 1 | 2.4; 6.9 | 6.4; 7.3 | 3.9; 4.8 | 2.3; 2.4 | 20; 24 |
| Accumulation | 7.9; 12.1 | 14.5; 15.0 | 14.3; 13.6 | 0.6; 1.6 | 7; 7 |

## What was changed

Figures here are from a machine with a load of 60 to 190.

| Change | Why | By itself |
|---|---|---|
| A solo host reads a row again, with its state, when it is announced a second time | A row's first read has no state, and such a copy cannot be stepped. If the row came again within two steps, its gradient was pushed and the row read back, so the lookup waited for a commit. We take that for the gap between Adagrad's lookup and SGD's | Not timed alone. It costs one more read of such a row |
| Outside a job, both lookups of one table are gathered right after the step | The second queued behind the rest of the step and the next announcement | Not timed alone |
| A batch's check and bags' lengths are native, and the guess shares the check's arrays | They were a fifth of the ragged model's step | 26 modules: 5.1 to 3.7 ms, one pair. The loader's share of the ragged step: 21% to 16% |
| Hash slots are asked for 24 ids ahead, above 16,384 ids | The table outgrows the caches | With cold caches, 80,000 ids: 2.3 to 1.1 ms. 1.6 million: 91 to 54. At 13,000 it lost an eighth |
| Consecutive outputs are copied in one loop | At width 1 finding the place cost more than the copy | 80,000 ids: 0.25 to 0.05 ms |
| The backward pass asks for the next feature's gradient | A collection's is read with a long stride | 400 tables of 8 floats: 1.04 to 0.92 ms, near the noise |
| One listing opens all of a model's tables | Each table cost each trainer one or two connections, and the coordinator as many reads of its store | 30 tables take one connection. A coordinator lists nothing while a change is under way, and the old calls then decide |

## What failed, or was not built

| | |
|---|---|
| A hash table that starts small and grows | Three to five times slower at 80,000 and 200,000 ids. We had blamed the table's size, but a fuller one mispredicts more |
| Lanes at `nice` 10, so that they never take a rank's core | A rank's thread queued 2 ms a step, yet this gained 1% in each of two calm pairs. Not worth starving lanes beside busy loaders |
| A faster solo step | At width 1 a row costs the lanes about 500 ns, in a dozen passes that each wait for memory, and none is over a ninth. PyTorch's whole step is 60 ns a row. Only rows in the trainer's own array would match that |
| Pooling the next step's rows on the client's thread, during the all-reduce | It would hide 1.3 ms of 36. But a lookup would be made before anybody asks, past a drain, a void step or an evaluation |
| FSDP2's vote as an objection | The vote would stay for `GradScaler`, and for ranks whose tables are their own. And `step()` would wait for the servers after its gradient was taken, so an outage could no longer leave one that can be dropped. `in_backward=True` has no vote |
| A `step()` that does not wait for the GPU | It must raise for a NaN before the dense weights move, and only the device knows |

## A hook that got `None`

Tables share an autograd node, and PyTorch calls the hooks of all its outputs and weights. A node for each output would cost every step. Instead the node and the weight
wrap each hook as it is registered, and skip a `None`. That leans on the private `_register_hook_dict`.
