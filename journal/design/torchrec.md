# Inside a TorchRec job

**The problem.** Most likely users have a TorchRec script. Its wrapper threw converted tables away, its pipeline could not trace them, `save` could not
keep its shards, and a team could not bring its optimizer state. They also want only the huge tables to leave their GPUs.

## A sharder, on `embank.torch`

A prototype on the NumPy interface had matched TorchRec's losses to 1e-7. Converting first had not: a mixed collection's other tables became DDP replicas,
and differed by 2e-2 with no error. The product is a sharder whose lookups, job, vote on NaNs, saves and roll-backs are all those of `embank.torch`.

| Question | Options | Chosen |
|---|---|---|
| Where the tables' module hangs | As a child of the sharded collection, DDP would average a signal for it, and `model.parameters()` would have its weight | Outside the model, under `Rows`. As with fused tables, no script sees a gradient |
| When a step ends | At the end of the backward pass, it would raise inside autograd | In the fused optimizer's `step()`, or else at the next use |
| Two batches ahead, and ids from the host | A wrapper of the loader is a sixth line, and matches batches by order, which a dropped batch breaks. Looking up the stack for the pipeline is a guess about TorchRec's insides | `KeyedJaggedTensor.to` is wrapped. A copy belongs to the very tensor that it came from, and the next batch is guessed from the numbers of the moves. A wrong guess costs time only |
| The silent checkpoint | Checking at the load forces an order on two calls, and misses `dcp.load` into a plain state dict, which never calls `load_state_dict` | Entries have TorchRec's keys and name a moment. Any write to one is noted, and the next use checks it |
| The order of outputs | TorchRec's depends on a plan that no longer has our tables | That of the configs |
| Ids beyond `num_embeddings` | Giving them rows would lose those rows on the way back | FBGEMM's meaning. `unbounded=True` gives that up, and refuses to export |

**Adam.** FBGEMM corrects the bias by the number of all steps, and ours by each row's own. Late in training, a rare row's first step is then
`0.1 / sqrt(0.001)`, or 3.2 times ours. `Adam(corrects_bias=False)` leaves the correction to the trainer, which folds it into the rate. That is exactly
`SparseAdam`, and differs from FBGEMM only in where `eps` goes. FBGEMM has no Adam on CPUs, and its CPU kernel ignored weight decay under all three rules and all three modes
that we tried. So those two are tested against their definitions, and never against FBGEMM itself.

## Moving

PyTorch's reader loads each saved shard whole, and a table-wise shard is the whole table. We find where a shard's numbers start in its file, by loading it
under `FakeTensorMode`, and deal pieces of 16 MiB over the ranks. So the plan and the number of ranks that saved do not matter. On the way out, an entry gives
`dcp.save` a list of pieces, and reads each from the cluster when it is asked.

`TMPDIR=/dev/shm python benchmarks moves` at `d7e8ce15` moved 20 million rows of 64 floats, with their sums, on 8 servers and 480 shards. Each rank had one core, and the files were in memory.
These are the seconds of two runs, in which the machine's virtual CPUs waited 192 and 116 s in all. The next step equalled TorchRec's within 1e-6 each time.

| Ranks | In | Out |
|---|--:|--:|
| 1 | 18.3, 13.8 | 66.1, 39.4 |
| 4 | 7.1, 4.9 | 16.6, 16.4 |

So four ranks import 2.6 and 2.8 times as fast as one, against a mark of 3. We have not profiled the rest.

## Our wrong guesses

Four differences that looked like ours were TorchRec's or PyTorch's own, with no embank in the process:

- On a CPU, a sharded `EmbeddingCollection` gives a variable batch no gradient at all. Ours trains.
- A row-wise table trained other rows than we had named when its ids were a strided view. That looked like a fault in importing the state, which was exact.
- `dcp.load` raises "Missing key" for a fused SGD's empty state beside table-wise shards. The example passes `flatten_sharded_tensors=False`.
- `dcp.async_save` cannot stage a `ShardedTensor`.

FBGEMM's last release does not load under PyTorch 2.16, so the tests pin a nightly build.

## `convert` beside TorchRec

A collection that is converted whole is now hidden from TorchRec's sharders, and the planner counts no memory for our weights. A mixed one is still refused.
Plain SGD and Adagrad from `apply_optimizer_in_backward` become the table's rule. We had refused them, since PyTorch steps in every pass. They now turn
`in_backward` on, under which a second pass raises.

## An optimizer's subclass

We had judged a subclass by whether its code named `step`. That refused one that calls the inherited step by another name, and accepted one with a rule of
its own that steps a scheduler. Now, until a step has reached PyTorch's rule, we keep a copy of the dense weights. A step that moves them without reaching it is undone and raises.
One case is less tidy than before: a separate optimizer whose own rule writes to a table raises there, and the weights that it moved first stay moved.

## What a second reader found

About 75 scripts, run beside plain TorchRec, showed four silent differences.

| What | Now |
|---|---|
| A sharded collection applies an input's weights even if it is not `is_weighted`. We had followed the unsharded one | We apply them |
| A warm start that loads only the model kept the rows' Adagrad sums | It raises unless the fused optimizer was loaded, or `restore` was told |
| An initialiser over `named_parameters()`, and `reset_parameters()`, passed our tables by | Each has an empty parameter, and a write raises |
| After an import and an evaluation, another of TorchRec's checkpoints loaded without its rows | An import vouches for a load only until the next use |

## TorchRec as a rival

In its usual form TorchRec sends a pooled vector for each sample and field, and on CPUs it cannot remove duplicates. Beating that proves little. So the scoreboard's
form merges the tables of a width, shards them by row, asks for distinct ids a batch ahead, and moves gradients and the next rows during the all-reduce. Both forms
have a codec of 8 bits with a scale for each row. Tests hold both equal to our own all-to-all. Neither shares rows within a host, which that one does.

Milliseconds a step at `776f4a10`, one run each on the quiet machine, with 8 ranks and 140 steps:

| Line | Usual TorchRec | With the tricks | `embank.torchrec` | `embank.torch` |
|---|--:|--:|--:|--:|
| `equal-250` | 155.8 | 61.2 | 33.8 | 32.6 |
| `equal-1000` | 64.5 | 37.1 | 27.4 | 26.4 |
| `uncapped`, with servers apart | 43.4 | 36.4 | 26.2 | 25.6 |

The sharder costs the trainer's thread 0.3 ms a step more than `embank.torch` (1.80 against 1.49 ms of CPU, on a busy machine). A profile spreads that over reading
the jagged tensor and TorchRec's own awaitables and optimizers, so we left it.
