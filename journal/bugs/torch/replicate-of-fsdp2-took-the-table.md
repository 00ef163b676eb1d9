# FSDP2's `replicate` failed with an error about pruning

## How it showed

The first lookup blamed `functional_call` or pruning.

## The cause

That `replicate` passes over modules that are marked `fully_shard`. Tables cannot have this mark, since the older `replicate` would pass over them too.

## The fix

The error names `replicate` and its `ignored_params`, with which the model trains as the plain one does. For a table that does not fit in memory, `replicate` itself still fails first, in PyTorch's allocator.

## The test

In `tests/pytorch/test_under_ddp.py`, `replicate_by_fsdp_with_the_tables_ignored`.
