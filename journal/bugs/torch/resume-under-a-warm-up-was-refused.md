# A TorchRec script with a warm-up could not resume

## How it showed

A model that tested TorchRec found it. After `rows.restore` and `dcp.load`, the first batch raised `RowsMismatch`, which said that the fused optimizer had loaded nothing.

## The cause

The only sign of a load was `post_load_state_dict`, which `WarmupOptimizer` does not pass on.

## The fix

That of [the export under a wrapper](export-under-a-wrapper-lacked-the-state.md): any optimizer that holds a table notes its load. It cost nothing.

## The test

`check_resume` in `tests/pytorch/with_torchrec/test_wrapped_optimizers.py`.
