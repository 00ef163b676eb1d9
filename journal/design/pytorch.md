# Making a remote table behave like a parameter

The problem: PyTorch's tools find gradients by walking `model.parameters()` or an optimizer's groups,
and a table's rows are in neither. Each tool that misses them fails in silence. Several still did
after this entry was written: [silent-errors-pytorch](silent-errors-pytorch.md) continues it.

## Where the gradient waits

| Option | Outcome |
|---|---|
| Push during `backward()`, as TorchRec does | Reasoned about only. No accumulation, no clipping, and a `GradScaler` would push scaled gradients |
| Each pull is a leaf tensor, added to the optimizer's group | Reasoned about only. The groups change length, which breaks `load_state_dict`, and the norm is wrong when two micro-batches share a row |
| **One holder tensor for each table, whose `.grad` is merged as gradients arrive** | Chosen. The groups never change, and `GradScaler` and clipping see an ordinary gradient |

The price is that k micro-batches are deduplicated about k/2 times over, at 0.1 ms for 13,000 ids.

## One real parameter

Under DDP, an overflow in one rank's rows is seen by that rank's `GradScaler` alone. Its scale halves
and the others' do not, and from then on the ranks unscale the same averaged gradient differently, so
their dense weights part. Agreeing inside `step()` is too late, since the scaler has taken its count
by then, and an all-reduce of our own in every backward pass would be paid by everyone.

So each module has one parameter, `anchor`, whose gradient is zero times the sum of the rows' gradient:
zero, or NaN. DDP averages it with the rest for nothing. It also carries the device, the dtype and
`requires_grad`. `test_ranks_agree_on_overflows_and_on_the_norm` pins this.

## Parity

With one worker, no cache and `f32`, ten kinds of `Embedding` and `EmbeddingBag` call match PyTorch
within 1e-5 in every output and in the weights after 100 steps, under SGD and Adagrad. So do two DDP
ranks under SGD against one process on the joint batch. Once, by hand, the collection was also run
against TorchRec 1.1's own on real `KeyedJaggedTensor`s, the tests against PyTorch 2.6 as well as 2.16,
and DeepFM under DDP through Inductor, whose loss after 20 steps equalled the eager one.

## Eight workers lost 0.27%, and the cache was not the cause

`make torch-quality` trains DeepFM on 8 workers of batch 512 for 1,000 steps (16 floats a row, row-wise
Adagrad at 0.05), against one process with an `nn.Embedding`. The mark is 0.1% in held-out log loss.

| Commit | Seed 0 | Seed 1 | Seed 2 | Mean | Fewer rows moved |
|---|--:|--:|--:|--:|--:|
| ac215cc | +0.188% | +0.385% | +0.231% | **+0.27%** | 3.8x |
| ef65a10 | +0.064% | -0.026% | -0.012% | **+0.008%** | 3.4x |
| 3ff0762 | +0.082% | +0.070% | -0.068% | **+0.028%** | 3.4x |

At the last of these, seeds 3 to 5 gave +0.086%, +0.051% and -0.082%. Single runs scatter by about 0.08%, and
depend on timing, so a mean of three can now and then miss the mark by chance.

Our guess was staleness. Taking it away made things worse (seed 0, before the fix):

| | Prefetch | No prefetch |
|---|--:|--:|
| Default cache | +0.19% | +0.19% |
| No cache | +0.69% | +0.59% |
| One worker, no cache, against its own reference | | +0.002% |

That left windows. A push that had missed no update took a step of its own and opened no window. Under
DDP the first push of every round is such a push, so a young row took two full-size Adagrad steps a
round where synchronous training takes one. The cache presumably hid part of that, as a buffered push is
seldom up to date. We replayed the rule in the one-process reference, with no cluster:

| Rule | Log loss |
|---|--:|
| One step for each push | +2.7% |
| The first push alone, the other seven merged | +1.25% |
| The same at rates 0.035 (the best of five tried) and 0.025 | +0.19%, +0.07% |
| The first push opens a window while the row's version is under 1, 4, 16, 64 | +0.17%, +0.05%, -0.00%, +0.00% |

So the fault barely shows at a low rate, and all of it is in a row's first few updates. Shards now open
a window for young rows. The second line of the first table includes that and tighter budgets, which
landed together. We did not lower the example's rate to pass.

## Resuming

- `state_dict()` starts no checkpoint, because loaders call it too. `save` is explicit.
- The dense file names its checkpoint and is replaced last. `resume` loads the dense state before it
  restores the tables, so a save that does not fit the model leaves the cluster alone.
- The example saves at step 0. Otherwise a crash before the first save would pair a new dense model with
  trained rows.
- The first test of a restart failed before it reached embank. `torchrun` keeps its store across
  restarts, and the new ranks dialled the dead ones' addresses. Prefixing keys with the restart count
  would do on one host, but each host counts for itself, so `examples/process_group.py` has the ranks agree
  on a fresh name.

The test kills a rank after step 220 of 600, and then requires each row's version to equal the number
of batches that held its id. By hand the same check passed with two `torchrun` agents on one machine,
and under Ray Train.
