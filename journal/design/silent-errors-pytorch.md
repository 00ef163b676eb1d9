# Wrong answers without an error in `embank.torch`

Version 0.1 matched `nn.Embedding` to 1e-5 in every test, and still gave users wrong models in silence:

| What a user did | What happened |
|---|---|
| Loaded a state dict, or resumed, where the rows were missing or had moved on | It succeeded. The loss went from 0.001 to 0.69 |
| Kept a `deepcopy` as the best model so far | The copy shared the live rows |
| Saved under FSDP2 | Every rank got rank 0's shard of the dense weights back |
| Called `autograd.grad` to log a norm | The rows took that gradient as well |
| Skipped a bad batch with `zero_grad()`, or built a new model in a notebook | The old gradient went into the next step |
| Forgot `sparse.step()` | The rows never trained, and steps became seven times slower |

## Why the first tests missed these

- **They compared one right loop with its twin.** Each test did what the guide said and checked the weights. None made a
  mistake and asked for an error, and none came back to a saved model after the cluster had changed.
- **They pinned the defects.** One test asserted that a deep copy returns the same rows, and another had the comment that
  `model.zero_grad()` "cannot reach the rows". We had written the limits into a table in the guide, and took a documented
  trap for a solved one.
- **They tried features one at a time.** `save` was tested under DDP, where every rank has the same weights, and every
  model had one table, opened once.
- **They ran on a CPU,** where a copy is complete when its call returns, and the one check of offsets lay in the CPU's own branch.

Of the 69 cases in `test_gradients.py`, `test_loading.py`, `test_sharded.py` and `test_devices.py` at the time, 58 fail on the old
code on a CPU, though some of those only because its error was worded differently. The others guard against overcorrecting, or can only fail on a GPU.

## The gradient: follow the anchor

The cause was that the gradient lived in a global dictionary keyed by table, where nothing in PyTorch could reach it. It now
belongs to the module. The harder question was how to hear of `zero_grad()`, which only writes to `parameter.grad`.

| Option | Outcome |
|---|---|
| Override `Module.zero_grad` | Reasoned about only. A parent does not call its children's, and optimizers call none |
| A `Parameter` subclass that watches `.grad` | Reasoned about only. FSDP2 replaces parameters with its own |
| Drop the rows' gradient whenever the anchor's is gone | Reasoned about only. The loop `for it in (dense, sparse): it.step(); it.zero_grad()`, which our own tests use, would never train the rows |
| **The same, unless an optimizer that holds the anchor has stepped since** | Chosen. A global pre-step hook tells us so, and the same hook notices a forgotten `sparse.step()` |

`zero_grad(set_to_none=False)` writes zeros over an anchor gradient that was already zero. So that gradient is now -2^-60, which no
norm or optimizer can feel. We first counted on the sign surviving underflow in `float16`, but +0 plus -0 is +0, and the test for that
dtype failed; there it is the smallest normal number instead. The value is read only after something has written to the tensor, so a GPU is
not made to wait in an ordinary step. The same value shows when `nn.utils.clip_grad_norm_` has scaled the anchor and missed the rows.

Under FSDP2 only one rank holds the anchor's one number. Ranks must not disagree, so none looks at it there.

## State dicts: a fingerprint

| What the state dict could hold | Outcome |
|---|---|
| The rows, or a checkpoint of them | Terabytes, and loaders call `state_dict()` before they load |
| The ids of the cluster, the table and the history | Accepts a table that has been trained on, and refuses the right rows after a restore |
| Those, and the counts of rows and updates | Accepts another run on the same data, which has the same counts |
| **Those, and a hash of 36 rows,** 32 of them the most used in the last batch | Chosen. The counts catch further training, the hash catches another run, and both survive a restore |

It is JSON in a `uint8` tensor of fixed size, because safetensors and much users' code accept only tensors. Loading never restores anything:
that would roll back a shared cluster from a call that everyone takes to be local. A deep copy warns rather than raises, since a teacher or
a moving average of the dense weights alone is a fair thing to want.

What remains: a worker's token cannot read the counts, so training that touches none of the 36 rows goes unseen with it.

We first let `resume("keep going")` refuse a table that had been rolled back and then trained on, guessing that nobody mixes the two.
The twin test did so on two of its first seeds. Rolling back now notes the tables' new ids beside the save.

## CUDA: by reading only

Reading the code showed four faults. A caller's pinned offsets and weights were copied to the GPU later, when the buffer might hold the next batch. A prefetch
uploaded indices on its own stream, which `forward` did not wait for. The last offset was checked only on the CPU. And the rows of eight past calls stayed on the device.

One rule removes the second and the fourth: a lookup stays in host memory, and only `forward` uploads, on the stream that will use the result. The caller's tensors are
staged in our own pinned memory, and offsets are checked on the host. **We asked twice for a GPU and got none,** so neither the races nor their fixes have been seen on one.
`test_devices.py` holds a test for each, which `make test-cuda` runs. Those for offsets and for kept rows fail on the old code on a CPU too.

## Siblings that the search found

| Where two features met | What happened |
|---|---|
| A table opened twice, and Adagrad or clipping | Two updates in place of one on the sum, and a norm that was too small |
| Several tables, and one NaN | The tables before it took the step, and the others did not |
| Activation checkpointing, and more than eight calls of a module | The earlier calls were recomputed with newer rows |
| A backward pass that runs out of memory, and `model.zero_grad()` | Half a gradient went into the next step |
| `prefetch`, and a loader that refills one buffer | Each step trained on the next batch's tensors. It now raises |
| `strict=False`, and an `nn.Embedding`'s state dict | The rows were skipped |
| `torch.save(model)` | As for a state dict. It now warns at first use |
| `resume`, and a URL that was emptied and used again | Another checkpoint with the same number was restored |
| A collection given weights, without `is_weighted` | The weights were ignored |

Schedulers, `GradScaler` with accumulation under DDP's `no_sync`, evaluation mode and `torch.compile` gave no wrong answer.
`GradScaler` under FSDP2 raises inside PyTorch, and we left it so.
