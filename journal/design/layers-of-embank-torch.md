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

**Decisions by the call stack** all remain, because none was free. Without them `orthogonal_` [sets the rows before it raises](../bugs/torch/orthogonal-init-raised-late.md), a Lightning evaluation
passes for a resumed fit, a full state dict of FSDP2 follows the rows but not the dense weights, and two checks of TorchRec's models cannot tell who calls. That is from reading, and no removal was tried.

## The attack

A model that had not written it compared each patch with its earlier form, and found no difference in effect. A model that held a loader from `prefetch` did not load from a pickle of 0.4.
It does now, and the fixture has one for each kind of loader.
