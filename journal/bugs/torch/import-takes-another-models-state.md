# `import_from(folder, prefix=...)` ignores the prefix when it looks for the optimizer's state

## Who found it

A model that tested TorchRec.

## How it showed

A checkpoint has two models of one class, and only the second one's optimizer. Importing the first should raise `RowsMismatch`, as its state is missing. It succeeds, and gives its rows the second model's Adagrad sums. If both optimizers are there, it raises "Say which is the model's, as in prefix=", whatever the prefix is.

## The cause

`Checkpoint.read` (python/embank/torchrec/_moving.py) finds the state by the ending of its key alone.

## The fix

Among several models a state counts as one's own only if it is nested with no other's weights. Otherwise the import asks for `optimizer_prefix`.

## What it cost

Nothing.

## The test

`tests/pytorch/with_torchrec/test_matching_rows.py`.
