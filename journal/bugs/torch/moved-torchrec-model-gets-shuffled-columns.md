# A trained TorchRec model that uses `values()` whole gives other predictions once its tables are moved, with no error

## Who found it

A model that tested TorchRec.

## How it showed

On two ranks, TorchRec's plan has `users` on rank 1, so its output has that table last. The tables are moved with `rows.import_from`, and the dense weights are copied. Every weight is equal, but the same batch has another loss, since the columns now come in the order of the configs. The guide states this. In the control the plan has the configs' order.

## The cause

The sharded collection (python/embank/torchrec/_sharded.py) orders its output by the configs, and `import_from` (_moving.py) does not compare that with the order of the model that it reads.

## The fix

After an import, `values()` without `keys()` raises if the source had another order. A checkpoint holds no plan, so its order is judged from its tables' kinds and writers. If that only makes the same order likely, it warns. Adopting the old order was rejected, since every later checkpoint would have to carry it.

## What it cost

A model that takes `values()` whole may have to join its outputs by name.

## The test

`tests/pytorch/with_torchrec/test_matching_rows.py`.
