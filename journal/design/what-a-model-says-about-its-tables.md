# Following or refusing what a model says about its tables

**The problem.** `convert` read a module's weight and a few options, and dropped whatever else the user had said. Running TorchRec's
own kind of script showed three cases, none with an error or a warning:

| The user said | What happened |
|---|---|
| `init_fn=normal_(std=0.01)` for 30 billion rows on `meta` | The rows started with the config's unused default range, 3,000 times smaller |
| `apply_optimizer_in_backward(SGD, ..., {"lr": 1})` | The rows took our default rule, and moved 0.40 in three steps where PyTorch's moved 3.12 |
| `DistributedModelParallel(converted)` | TorchRec built new tables from the configs. After 200 steps ours had had no update |

**The rule.** Whatever a model says about a table is followed, or refused before anything changes.

## First values

| Option | Outcome |
|---|---|
| Refuse any `init_fn` but the default | Safe, but refuses the commonest use, a normal distribution, which a table can follow |
| Recognise `functools.partial` of a few functions | Misses lambdas and `xavier_uniform_`, and the list would grow |
| Run it on a small tensor, and fit a distribution | Wrong for any function of the shape, and it cannot tell a truncated normal from a normal |
| **Run it on a `meta` tensor of the true shape, and record its operations** | Chosen. One `normal_`, `uniform_` or `fill_` of the whole tensor is followed exactly, and all else is refused |

The same trace covers a subclass's `reset_parameters`, which had been dropped in the same way. Our first version let the function's own
errors through. That broke a model on the CPU whose `init_fn` needs real memory, though its weights are simply imported.

An `init` that `convert` has only inferred used to be demanded of a table that exists, so a model could not take over its own imported
table. Now only the caller's `init=` is demanded, and another inferred one brings a warning.

## An attached optimizer

We considered translating the class and its arguments into a rule. PyTorch's function steps in every backward pass, TorchRec's
versions differ in whether they hook at all, and each table may have its own rate. Taking over only the rule would be a new silent
difference, so `convert` refuses. Afterwards the weight refuses the attribute that both libraries set on it.

## A table that is replaced

| Option | Outcome |
|---|---|
| Give the collection a class that TorchRec's sharders do not know | The collection's other tables become DDP replicas. A trial that skipped such collections differed by 2e-2 with no error |
| Have `Optimizer` look for tables that have left the model | Misses an optimizer that was made before the wrapper |
| **PyTorch's hook on the registration of a module** | Chosen. It runs before the replacement |

A sharded collection keeps its original's list of configs, which identifies it even when the collection is the whole model. `convert`
gives each collection a list of its own, so that a plain twin made from the same configs can still be sharded. Any other module that
takes a table's place brings a warning, since that may well be meant. Real support for TorchRec's sharding needs a sharder.
