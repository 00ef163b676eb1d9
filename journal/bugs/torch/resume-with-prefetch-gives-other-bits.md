# On two hosts, a loop with `embank.torch.prefetch(loader, rows)` does not repeat the job that saved and went on

## Who found it

A model that tested TorchRec.

## How it showed

The guide asks for that wrapper in a loop without a pipeline. From its second step, a new program that rolls back has other losses than the one that saved, and 20 steps later weights differ by about 1e-3. With a pipeline, or without the wrapper, the bits are equal.

## The cause

`Steps.begin_training` (python/embank/torchrec/_steps.py) declares the job only in the first lookup. So in a new program `_Prefetcher._announce` (python/embank/torch/prefetching/_prefetch.py) takes the second batch for the job's first, and reads rows at other moments.

## The fix

A job that appears while a batch is trained counts that batch as its first.

## What it cost

Nothing.

## The test

`tests/pytorch/with_torchrec/test_plans.py`.
