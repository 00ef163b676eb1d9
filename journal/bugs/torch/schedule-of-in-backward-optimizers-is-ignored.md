# A schedule on the parameters' own in-backward optimizers never reaches the tables on the cluster

## Who found it

A model that tested TorchRec.

## How it showed

TorchRec gives each fused table's parameter an optimizer in `_in_backward_optimizers`, through which its rate is set. PyTorch's `_get_in_backward_optimizers(model)`, the counterpart of `_apply_optimizer_in_backward`, returns them for schedulers. For a moved table it returns one that does nothing. So TorchRec's tables follow the warm-up or decay, and the moved ones train on at their first rate, with no error.

## The cause

`absent_parameter` (python/embank/torchrec/_entries.py) attaches an `EmptyFusedOptimizer`.

## The fix

Each moved parameter has an optimizer that sets its table's rate. As in TorchRec, the one that is called last decides.

## What it cost

Nothing.

## The test

`tests/pytorch/with_torchrec/test_stand_ins.py`.
