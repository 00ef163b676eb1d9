# The packages of `embank.torch`

**The problem.** The layer was 82 files in one folder. Counting imports for types, about a third of them formed one circle, so no file could be read first.

**The order.** We first meant to put `tensors` at the bottom, then `modules`, `ranks`, `training`, `state` and `saves`. The real imports ran otherwise. A weight's
gradient has to know its job and its ranks, a module loads state dicts, and the optimizer tells saves of its steps. That order would have needed a registered hook for each
such import, which hides a circle and does not remove it. So we took the order that the imports nearly had, which [the architecture page](../../docs/internals/architecture.md#the-pytorch-layer) shows.
These imports still went upward:

| From, to | What changed |
|---|---|
| A job, to `Bank` | A protocol with the one property that it reads |
| torchft's quorums, to state dicts | The optimizer passes the function in |
| Moments, to the reader of old saves | Fingerprints are a file of their own |
| A bank and loads, to `TableModule` | A small base class, `BankModule` |
| A weight, to state dicts | `MomentTensor` and `Visit` moved down |
| Saves to prefetching, and the optimizer to saves | Prefetching is a package below both |

import-linter checks the order with no exceptions. It does not see circles inside a package, nor `Hollow.dispatch` and `Entry.load`, which are still set by assignment.

**Pickles.** Stub files at the old paths would have kept git from following the renames. So `serialization.py` registers the old paths at import, and gives the same objects its own
path for new pickles. The cost is that release 0.4 cannot read a state dict of a large table that this one wrote. A test loads a model, an optimizer and a state dict that 0.4 pickled.
A loader that `prefetch` has wrapped is left out. One of 0.4 names a class that was gone before this move, and today's name private files, which is enough to send one to a worker.

**Patches.** `_patches.py` lists every function of PyTorch and TorchRec that is replaced, and other files add hooks to them. That replaced three ways of not patching twice.

Two more had been left outside it: the ATen operator that `other.data = weight` asks, and the list of types that `_foreach_` operations accept. They are there now.
That makes 20 replaced functions and those two, against an aim of five.

## Decisions by the call stack

The aim was none. **One of the five is gone, and four remain,** all in `_callers.py`. Each check was turned off in turn, and the tests near it were run.

| Check | Without it | Outcome |
|---|---|---|
| A copy that comes from `orthogonal_` | The rows are [set before the call raises](../bugs/torch/orthogonal-init-raised-late.md) | **Replaced.** That function copies into `weight.view_as(q)`, and the dispatcher sees the view. So a copy into any `view()` of a weight now raises, as one into `view(-1)` already did. `weight.view_as(x).copy_(x)` has to become `weight.copy_(x)` |
| A Lightning hook that passes only a part of its module | `load_from_checkpoint` in an evaluator rolls a running job's rows back, with no error | Kept. Demanding `trains` whenever Lightning is imported would be safe, but breaks resumes that work today. A record of parent modules would be one more watcher, and would miss an unpickled model |
| `get_model_state_dict(full_state_dict=True)` | Under FSDP2, a best model that was kept in this way raises when it is loaded | Kept. The only other way in is a patch of `_maybe_full_or_cpu_state_dict`, and we add no patches |
| The file that `torch.distributed.checkpoint` is loading | Four tests fail, of a folder whose checkpoint is still plain TorchRec's | Kept. The planner, which is patched already, gets the metadata but not the reader, and only the file shows whether it has rows |
| Who calls a reordered `KeyedTensor.values()` | **No test failed.** But `KTRegroupAsDict` asks for the keys only once, so its second call is refused. A test now has that | Kept |

We had guessed that the last was needed for `KeyedTensor.regroup`, which asks for the keys first and so passes without it.

## The size

The mark was 14,000 lines, and **the layer has about 18,000.** Of those, 12,500 are code, 2,350 comments and docstrings, and 3,150 blank.
Searches with vulture and for repeated lines found three unused definitions, and four small steps that were written three or four times. Removing them saved about 40 lines.
Giving some 200 comments their subjects added about 300 lines.

The merges that had been proposed all cost users something, so none was made. That is from reading, and none was built.

| Merge | Lines | What users would lose |
|---|--:|---|
| Always count skipped steps on the shards (`_gaps.py`) | Under 160 | A model whose tables take turns would make a call to the shards in every step. Old saves' files would still have to be read |
| Have `save` take `trains=` (`_runs.py`) | Under 190 | A job that saves before its first step, as the quick start does, could not roll back without it |
| One lock for a folder of saves (`_save_lock.py`) | 115 | Trainers that save in turn would time out in their next step |
| `accept_current_rows()` only for loads and copies | About 10 | `Optimizer` has `rows_state` already, but released programs use the block |

So the mark needs features to go, and nearly all of these. The counts are of whole files, and each feature has some more lines elsewhere.

| Feature | Lines |
|---|--:|
| Scoring with a published version | 820 |
| Loading rows from state dicts, and keeping small tables' rows through an evaluation | 635 |
| FSDP2 and sharded dense state | 480 |
| torchft | 460 |
| Guessing where a batch keeps its ids | 350 |
| A loader's position under `prefetch` | 300 |
| Saves and pickles of earlier releases | 280 |
| The all-reduce of windows | 265 |
| `in_backward` | 220 |
| Forks | 210 |
| `torch.compile` without graph breaks | 170 |
| In all, against 4,000 that would have to go | 4,190 |

## Names

Four names each stood for several types. A *cut* is now only the snapshot with which a save begins, and expiry's is a *cutoff*. A *seat* is only a place in a job, and a connection has a *slot*.
The others took a qualifier or a name of their own, such as `CommitMark`, `PushAttempt` and `RunningCopy`. Nothing stored or sent changed, since fields go by their numbers.
Variables and a few variants, such as the simulator's `Fault::Cut`, keep the short words.

## The attack

A model that had not written it compared each patch with its earlier form, and found no difference in effect. A model that held a loader from `prefetch` did not load from a pickle of 0.4.
It does now, and the fixture has one for each kind of loader.
