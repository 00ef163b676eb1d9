# Whatever is done to a converted weight works or raises

Public libraries trained well after `convert`, until one of their options was turned on. With a penalty on embeddings, torch-rechub's
DeepFM ended with 11% more log loss, and nothing said why. A search found twelve such defects at `9f143e4`, most of them silent:

| What a user did | What happened | Now |
|---|---|---|
| A penalty over `parameters()`, or `weight_decay` | It reached the anchor, and not the rows | Raises; the decay warns |
| Kept a module or its weight in a list, or tied it elsewhere | A dead copy was used and trained | The module works. The weight can be read, and training it raises |
| Converted two models on one client | They shared one live table | Warns, and the earlier model raises |
| `scaler.step(dense)`, then `sparse.step()` | Gradients 65,536 times too large | Works |
| PyTorch's own clipping | It missed the rows | Works in one process, and raises on several ranks |
| Two equal lookups in a compiled graph | Half the gradient | Works |
| A rate for the table's group, or a scheduler on the dense optimizer | It was ignored | Raises |
| Evaluated from several threads | Wrong rows, and `TypeError` | Works |
| Assigned, initialised, reset or hooked the weight | Nothing | Raises |
| Filled `.grad` from `autograd.grad` | The rows never trained | Raises |
| `if_exists="replace"` twice | `close()` raised `UpdatesLost` | Works |
| `SparseAdam(model.parameters())` | It refused the anchor's gradient | Works |

## Why the tests missed them

- **The twins did not run the same code.** The twin test has one class for plain PyTorch and one for embank, each written by someone who knew what
  the anchor is. Its `clip` calls embank's function on one side and PyTorch's on the other. It never called `convert`. A user has one script.
- **We tested the warnings on the cases that we had written them for.** The test of clipping had a large dense gradient, so the anchor's was scaled
  and the warning came. Without one the factor is 1. Every test of `GradScaler` stepped both optimizers through it, as the guide says, and we had
  assumed that `unscale_` raises a tensor's version.
- **The tests of `convert` looked at the model alone,** never at what else held its modules or weights. One asserted that no `nn.Embedding` is left,
  which is what hid tables from `isinstance`. Another converted one module again and again, and so pinned that a second model is silent.
- **The tests that replace a table had no cache,** so nothing was buffered. No test had two threads in one model, and no compiled model looked up the same ids twice.

`tests/twin/habits.py` now has 43 things that people do, each one function that runs on both models. Each is tried alone, and 40 at a time in a random
order, with one optimizer or two. A habit is marked as one that must work or one that may raise, so raising at everything does not pass.

## The options

Most of the twelve have one cause. Code that means the weight gets the anchor, or an object that `convert` left behind.

| Option | Outcome |
|---|---|
| More warnings, from the anchor's version and value | What we had. It cannot see `.grad.data.clamp_()`, and under FSDP operations on lists of tensors raise no version at all: we tried that, and its test failed |
| A tensor subclass as the anchor itself | Reasoned about only. FSDP2 replaces it, and every lookup would pay for `__torch_function__` |
| Make the anchor's gradient equal to the norm of the rows' | Reasoned about only. It costs a pass over the rows in every step, and is silently wrong for any norm but the 2-norm |
| Call the anchor `weight` | Reasoned about only. FSDP2 reads parameters by `getattr`, so `.weight` would have to be that one number |
| **Watch each way in which a parameter can be used** | Chosen |

- **Its gradient.** Between `backward()` and a step, `anchor.grad` has a class of ours. Scaling, clamping, norms and `GradScaler`'s operation go on to the rows'
  gradient, and the rest raises. The tensors that used to carry that gradient in the optimizer's groups are gone, and two heuristic warnings with them.
  An optimizer gets a plain tensor for the length of its step, so that its fused kernels still apply.
- **Its value.** The anchor is a 1 x 1 matrix near 4 whose name ends in `weight`, so code that picks weights by name or by shape finds it. It was 0, where a
  square's gradient, a decay and `zeros_` all leave no trace. Now a write changes the value, and a penalty leaves a positive gradient, which no lookup does.
- **Its optimizer's settings.** One rate for the whole model says nothing, since the README's own example has Adam at 0.001 beside rows at 0.05. A group that was
  singled out, or a rate that changes while the table's never does, raises. Following the dense rate in proportion would have been a guess.
- **What was left behind.** Nothing is. `convert` changes the class of the module and of its weight where they stand, and frees the weight's memory. That also gave
  a readable `.weight` and `revert` for little.

For two models on one table, raising in `convert` would stop a notebook whose old model is still bound to a name, and `if_exists="keep"` would bypass it. So the later
model takes the table, and the earlier one raises only if it is used.

## What we got wrong on the way

The first version (`20a25ff`) passed all twelve reproductions. The twins, written next (`a38f683`), failed on all 12 of their seeds, and showed three holes:

- A decay by hand between `backward()` and `step()` was wiped out, because we reset the anchor after the dense step without looking at it first.
- Copying saved parameters back, as early stopping and moving averages do, wrote the value that the anchor already had. It now moves to the next
  floating-point number in each step. Not under `torch.distributed`, where DDP may copy one rank's anchors over another's.
- If only a dense gradient overflowed, `GradScaler` skipped the dense step and the rows took theirs.

Trying another 21 uses by hand found three more that were silent: `functional_call`, and setting `padding_idx` or `max_norm` after `convert`. They now raise.
[The guide](../../docs/reference/pytorch-compatibility.md#what-you-do-with-a-weight) lists the four cases that stay silent.

## What it costs

Python's work for each table. We timed a step that is nearly all overhead: 26 tables, a batch of 16, one thread's CPU time, medians of 550 steps. It took 7.1 to 8.3 ms
before and 8.8 to 9.3 ms after, in three alternating runs on one `PROFILE=dev` build, or about 50 µs a table. **The machine was overloaded** (a load of about 100 on 32 cores),
so take that as rough. No pass over the rows was added. On a GPU the anchors are read once before a step, which waits for it; none of this has run on one.

torch-rechub's own trainer on DeepFM, under Adagrad with a penalty on the dense weights, had a mean loss of 0.1346886 over 30 steps both before and after converting. With its penalty on
embeddings it raises in the first step. A small BERT from `transformers`, under SGD with PyTorch's own clipping, had a loss of 0.6869556 at its 20th step both times.

Converting 400 tables took 21 s here, and 15 s from the `meta` device. Each table was an import of its own, with two changes of a catalog that every shard logs whole, and listed all
tables twice. They now share one import and two lists: 1.5 s and 0.8 s, in single runs on an overloaded machine.
