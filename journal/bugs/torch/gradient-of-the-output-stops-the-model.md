# On one rank, `torch.autograd.grad` for a collection's output makes every later use of the model raise

## Who found it

A model that tested TorchRec.

## How it showed

Saliency maps, feature importances and adversarial training ask for the gradient of the pooled embeddings. Under TorchRec no table steps in such a pass. With all of a collection's tables on the cluster, the next lookup raises a `WeightError` ("have already taken a step"). So do all later ones, and `rows.save`. The error's advice, `zero_grad()`, does not help. On two ranks the same script works.

## The cause

`Remote._on_gradient` (python/embank/torchrec/_sharded.py) takes the output's hook for a step, though the pass ends there. `Steps.finish` (_steps.py) then steps an optimizer that has no new gradient, and keeps `_unfinished` when that raises.

## The fix

A step begins when autograd runs the lookup's node, and not when the output gets a gradient.

## What it cost

Nothing.

## The test

`tests/pytorch/with_torchrec/test_stand_ins.py`.
